"""R422: a follower never prints a host's first scan of a day, if it first meets one that passed midnight.

With --control, the second scan ends at midnight.
"""

import json
import subprocess

from common import CLEANUP, CONTROL, DAY, HYPERSUM, USUAL, built, need, ok, run, scan, until

NEXT = "2027-01-06"


def scans(findings):
    return [(one["day"], one["hours"], one["value"]) for one in findings if one["kind"] == "scan"]


def case(folder):
    built(folder, USUAL, "2027-01-04")
    built(folder, USUAL + scan(3, 5000) + scan(23, 700))
    store = built(folder, USUAL + scan(0, 0 if CONTROL else 700), NEXT)
    words, first = ["--store", store, "hunt", f"{DAY}..{NEXT}"], (DAY, [3], 5000)
    need(first in scans(json.loads(ok(*words, "--json"))), "a plain hunt lacks the first scan")
    with (out := folder / "findings").open("w") as file:
        follower = subprocess.Popen(
            [HYPERSUM, *words, "--follow", "--state", folder / "state"],
            stdout=file,
            stderr=subprocess.DEVNULL,
        )
    CLEANUP.callback(follower.kill)

    def printed():
        return scans(map(json.loads, out.read_text().split("\n")[:-1]))

    need(until(printed, 60), "the follower printed nothing")
    has_first = until(lambda: first in printed(), 15)
    need(follower.poll() is None, "the follower has ended")
    return not has_first, f"{first} among the scans", printed()


run(case)
