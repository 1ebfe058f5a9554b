"""A flood goes on through midnight, and its first day is still waiting for its publication.

In the control that day is published before the next one's packets come. A scan after midnight shows when
the follower has hunted that day.
"""

import json
import subprocess

from traffic import CLEANUP, CONTROL, HOME, HYPERSUM, ROUTINE, Cluster, day, need, run, until, write

VICTIM, SCANNER = "10.9.0.1", "10.0.1.1"


def flood(*hours):
    return [(h, f"60.0.{n // 200}.{n % 200 + 1}", VICTIM, 3) for h in hours for n in range(1500)]


def scan(hour):
    return [(hour, SCANNER, f"70.0.{n // 200}.{n % 200 + 1}", 1) for n in range(1500)]


def case(folder):
    cluster, west, out = Cluster(folder, 3), folder / "west", folder / "findings.jsonl"
    cluster.ok("send", *(write(west / f"{n}.pcap", n, ROUTINE) for n in range(-5, 0)))
    cluster.ok("publish", f"{day(-5)}..{day(-1)}")
    words = ["hunt", f"{day(0)}..{day(1)}", "--follow", *HOME, "--state", folder / "state"]
    with out.open("wb") as file:
        follower = subprocess.Popen(
            [HYPERSUM, *words, "--store", cluster.dir / "client.toml"], stdout=file, stderr=subprocess.DEVNULL
        )
    CLEANUP.callback(follower.kill)

    def reports(address):
        return [one for one in map(json.loads, out.read_text().split("\n")[:-1]) if one["address"] == address]

    cluster.ok("send", write(west / "eve.pcap", 0, ROUTINE + flood(22, 23)))
    need(until(lambda: reports(VICTIM), 120), "the flood was not reported")
    if CONTROL:
        cluster.ok("publish", day(0))
    cluster.ok("send", write(west / "night.pcap", 1, ROUTINE[:10] + flood(0) + scan(0)))
    need(until(lambda: reports(SCANNER), 120), "the second day was not hunted")
    until(lambda: len(reports(VICTIM)) > 1, 3)
    came = [(one["id"], one["day"], one["since"]) for one in reports(VICTIM)]
    return len(came) != 1, "one report of the flood", came


run(case)
