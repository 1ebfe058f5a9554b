"""H605: a tap sends 08:00 to 16:00, then a merge of its day until 16:00, and then one of its whole day.

With --control the first merge is left out.
"""

from lib import CONTROL, Cluster, run
from streams import gaps, write

DAY, STEP_US, HOUR = "2026-03-02", 2 * 10**6, 1800


def case(folder):
    cluster = Cluster(folder, 3, zones="")
    cluster.ok("tap", "add", "east")
    for first, end in ((8, 16), (0, 24)) if CONTROL else ((8, 16), (0, 16), (0, 24)):
        numbers = range(first * HOUR, end * HOUR)
        cluster.ok("send", write(folder / f"east/{first}-{end}.pcap", DAY, numbers, STEP_US))
    cluster.ok("publish", DAY)
    told = gaps(cluster, DAY)
    return told, "no gaps", told


run(case)
