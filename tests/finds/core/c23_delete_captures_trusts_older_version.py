"""C23: a day is rebuilt while one of three nodes is off, so its new version has two copies.

`delete --captures` must wait for the third. If it doesn't, the loss of those two machines loses the day.
--control   the day isn't rebuilt.
"""

import shutil
import time

from lib import CONTROL, Cluster, capture, last_line, run, say

DAY = "2026-03-01"


def case(folder):
    cluster = Cluster(folder, 3, audit_every_s=2, keep_versions_s=5)
    keys = [capture(folder / "in" / "east" / f"{n}.pcap", DAY, 3000, seed=n) for n in range(3)]
    cluster.ok("send", folder / "in")
    cluster.ok("publish", DAY)
    cluster.wait_audited()
    time.sleep(3)
    cluster.kill(2)
    cluster.wait_down([2])
    if not CONTROL:
        cluster.ok("rebuild", DAY)
    deleted = cluster("delete", DAY, "--captures", seconds=10)
    say(f"delete --captures exits {deleted.returncode}: {last_line(deleted)}")
    time.sleep(8)
    cluster.kill(0, 1)
    for node in 0, 1:
        shutil.rmtree(cluster.disk(node))
    cluster.start_all()
    time.sleep(10)
    say("health:", cluster.health())
    say("version 1:", cluster.wrong(DAY, keys, "--version", 1, seconds=5) or "right")
    say("blobs of captures on node 2:", len(cluster.copies("captures/*", [2])))
    wrong = cluster.wrong(DAY, keys, seconds=10)
    return wrong, "the day, from the disk of node 2", wrong or "the day"


run(case)
