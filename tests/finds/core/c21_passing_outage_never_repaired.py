"""C21: one disk fails all reads and writes for some seconds, as a network volume does, and then works.

Every blob must soon have all its copies again, and `health` must stop saying otherwise. Needs a C compiler.
--control   only the writes fail.
"""

import time

from bad_reads import bad_disk
from lib import CONTROL, Cluster, capture, run, say, until

DAY = "2026-03-01"


def case(folder):
    cluster = Cluster(folder, 3, start=False, audit_every_s=2)
    faults = bad_disk(cluster, 2)
    cluster.start_all()
    for number in range(4):
        capture(folder / "in" / "east" / f"{number}.pcap", DAY, 3000, seed=number)
    cluster.ok("send", folder / "in")
    cluster.ok("publish", DAY)
    cluster.wait_audited()
    switches = [faults / "changes", faults / "reads"][: 1 if CONTROL else 2]
    for switch in switches:
        switch.touch()
    time.sleep(10)
    for switch in reversed(switches):
        switch.unlink()
    time.sleep(6)

    def missing():
        return sum(usage["missing_copies"] for usage in cluster.status()["usage"])

    until(lambda: not missing(), 25)
    say("health:", cluster.health())
    return missing(), "no missing copy, half a minute after the disk is back", f"{missing()} missing"


run(case)
