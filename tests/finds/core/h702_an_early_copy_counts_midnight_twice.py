"""H702: two writers overlap through midnight, and stamp 20 µs apart. One rotates there.

The first day is deleted and filled again, and an early copy of the other's file comes before the whole one.
With --control there is no early copy.
"""

import json

from lib import CONTROL, Cluster, run
from streams import write

DAYS, STEP_US, MIDNIGHT = ("2026-03-02", "2026-03-03"), 10, 8_640_000_000


def case(folder):
    cluster = Cluster(folder, 3, zones="")

    def file(name, first, end, late_us):
        numbers = range(MIDNIGHT + first, MIDNIGHT + end)
        return write(folder / "east" / name, DAYS[0], numbers, STEP_US, late_us=late_us)

    before, after = file("2359.pcap", -30_000, -2, 20), file("0000.pcap", -2, 20_000, 20)
    whole, early = file("new.pcap", -10_000, 30_000, 0), file("early.pcap", -10_000, 25_000, 0)
    for path in before, after, whole:
        cluster.ok("send", path)
    cluster.ok("publish", DAYS[0])
    cluster.ok("delete", DAYS[0])
    for path in before, after, whole if CONTROL else early, whole:
        cluster.ok("send", path)
    packets = sum(json.loads(cluster.ok("publish", day, "--json").stdout)["included_packets"] for day in DAYS)
    return packets != 60_000, "60,000 packets", f"{packets:,}"


run(case)
