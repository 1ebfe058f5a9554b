"""H607: a tap's files end at 23:05. The last has one packet that is dated at noon of the next day.

With --control it is dated at noon of the day after that.
"""

from lib import CONTROL, Cluster, run
from streams import gaps, write

DAY, STEP_US, HOUR = "2026-03-02", 10**6, 3600


def case(folder):
    cluster = Cluster(folder, 3, zones="")
    cluster.ok("tap", "add", "east")
    last = list(range(22 * HOUR, 23 * HOUR + 300))
    last[2000] = (60 if CONTROL else 36) * HOUR
    write(folder / "east/0.pcap", DAY, range(22 * HOUR), STEP_US)
    write(folder / "east/1.pcap", DAY, last, STEP_US)
    cluster.ok("send", folder / "east", "--done", DAY)
    cluster.ok("publish", DAY)
    told = gaps(cluster, DAY)
    return not told, "a gap from 23:05 to midnight", told


run(case)
