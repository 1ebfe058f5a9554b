"""R505: a server is silent in hours 3 and 4, and again from hour 15. A follower tells only of the first.

With --sweep, a host tries 14 new inside addresses in each of those hours instead.
With --control, the first time is left out.
"""

import json
import subprocess
import sys

from common import CLEANUP, CONTROL, DAY, HYPERSUM, USUAL, need, ok, pcap, run, scan, until

FIRST, SECOND = [] if CONTROL else [3, 4], [15, 16, 17]
HOST, IS_SWEEP = "10.2.0.1", "--sweep" in sys.argv


def add(folder, day, hours, odd=()):
    """Add these hours. A scan in the last of them shows when the follower has hunted them."""
    for hour in hours:
        packets = [one for one in USUAL if one[0] // 3600 == hour] * 5
        if hour in odd and IS_SWEEP:
            packets += [(3600 * hour + n, HOST, f"10.{20 + hour}.0.{n}") for n in range(1, 15)]
        if hour not in odd and not IS_SWEEP:
            packets += [(3600 * hour + 3 * n, HOST, "10.0.0.5") for n in range(1200)]
        mark = scan(hour, 300) if day == DAY and hour == hours[-1] else []
        pcap(folder / f"east/{day}-{hour}.pcap", packets + mark, day)
    ok("build", folder / "east", "--out", folder / "store")


def case(folder):
    add(folder, "2027-01-04", range(24))
    add(folder, DAY, range(10), FIRST)
    words = ["--store", folder / "store", "hunt", DAY, "--home", "10.0.0.0/8"]
    with (out := folder / "findings").open("w") as file:
        follow = [HYPERSUM, *words, "--follow", "--state", folder / "state"]
        CLEANUP.callback(subprocess.Popen(follow, stdout=file, stderr=subprocess.DEVNULL).kill)

    def printed(hour, address=HOST):
        found = map(json.loads, out.read_text().split("\n")[:-1])
        return [
            (one["kind"], one["hours"]) for one in found if one["address"] == address and hour in one["hours"]
        ]

    need(until(lambda: printed(9, "10.0.1.7"), 60), "the follower printed nothing")
    add(folder, DAY, range(10, 24), SECOND)
    need(until(lambda: printed(23, "10.0.1.7"), 60), "the follower did not hunt the later hours")
    is_told = until(lambda: printed(15), 2)
    return not is_told, f"a finding of {HOST} with hour 15", printed(3) + printed(15)


run(case)
