"""C24: one of three nodes has its clock two hours behind. The coordinator dies, and the day gains a version.

The version before must be kept for `keep_versions_s`, an hour, also when the third node is back.
Needs faketime's library.
--control   no clock is wrong.
"""

import time
from pathlib import Path

from lib import CONTROL, Cluster, capture, need, run, say

DAY = "2026-03-01"


def case(folder):
    [library, *_] = need([*Path("/usr/lib").glob("*/faketime/libfaketime.so.1")], "no libfaketime")
    cluster = Cluster(folder, 3, audit_every_s=2)
    keys = [capture(path := folder / "east" / "a.pcap", DAY, 3000, seed=1)]
    cluster.ok("send", path)
    cluster.ok("publish", DAY)
    first = cluster.coordinator()
    if not CONTROL:
        cluster.kill(slow := (first + 1) % 3)
        cluster.launcher_of[slow] = [
            "env",
            f"LD_PRELOAD={library}",
            "FAKETIME=-7200",
            "DONT_FAKE_MONOTONIC=1",
        ]
        cluster.start(slow)
        need(cluster.ok("cluster", "wait", slow), "the node did not come back")
    say("health:", cluster.health())
    need(cluster.coordinator() == first, "the coordinator has changed")
    cluster.kill(first)
    cluster.wait_down([first])
    cluster.ok("rebuild", DAY)
    need(not cluster.wrong(DAY, keys, "--version", 1), "version 1 can't be read")
    cluster.start(first)
    cluster.wait_up()
    time.sleep(6)
    wrong = cluster.wrong(DAY, keys, "--version", 1)
    return wrong, "version 1, some seconds after it was replaced", wrong or "version 1"


run(case)
