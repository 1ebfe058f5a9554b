"""H501: four hours of a file are sent before all of it. With --control the whole file comes first."""

from lib import CONTROL, Cluster, run
from streams import gaps, write

DAY, HOUR = "2026-03-02", 3600


def case(folder):
    cluster = Cluster(folder, 3, zones="")
    part = write(folder / "east/part.pcap", DAY, range(6 * HOUR, 10 * HOUR), 10**6)
    whole = write(folder / "east/whole.pcap", DAY, range(24 * HOUR), 10**6)
    for path in (whole, part) if CONTROL else (part, whole):
        cluster.ok("send", path)
    cluster.ok("publish", DAY)
    told = gaps(cluster, DAY)
    return told, "no gap in a day with a packet in every second", f"the gaps {told}"


run(case)
