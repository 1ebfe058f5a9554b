"""H508: a tap's file of 12:00 is lost. Of the file before it, all but 10 s at each end was sent first.

With --control that file is sent before its part.
"""

from lib import CONTROL, Cluster, run
from streams import gaps, write

DAY, NOON, ROTATION = "2026-03-02", 43_200, 300


def case(folder):
    cluster = Cluster(folder, 3, zones="")
    for first in set(range(0, 2 * NOON, ROTATION)) - {NOON}:
        write(folder / f"east/{first}.pcap", DAY, range(first, first + ROTATION), 10**6)
    part = write(folder / "part.pcap", DAY, range(NOON - ROTATION + 10, NOON - 10), 10**6)
    for path in (folder / "east", part) if CONTROL else (part, folder / "east"):
        cluster.ok("send", path, "--tap", "east")
    cluster.ok("publish", DAY)
    told = gaps(cluster, DAY)
    return not told, "a gap from 12:00 to 12:05", f"the gaps {told}"


run(case)
