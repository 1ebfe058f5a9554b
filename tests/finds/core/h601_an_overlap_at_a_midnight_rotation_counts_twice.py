"""H601: two writers overlap through midnight, and stamp each packet 20 µs apart. One rotates at midnight.

With --control it rotates a second later.
"""

import json

from lib import CONTROL, Cluster, run
from streams import write

DAYS, STEP_US, LATE_US = ("2026-03-02", "2026-03-03"), 10, 20
MIDNIGHT, SECOND = 86_400 * 10**6 // STEP_US, 10**6 // STEP_US


def case(folder):
    cluster, rotation = Cluster(folder, 3, zones=""), MIDNIGHT + SECOND * CONTROL
    files = {
        "old-1": (range(MIDNIGHT - 3 * SECOND, rotation), 0),
        "old-2": (range(rotation, MIDNIGHT + 2 * SECOND), 0),
        "new": (range(MIDNIGHT - SECOND, MIDNIGHT + 3 * SECOND), LATE_US),
    }
    for name, (numbers, late_us) in files.items():
        path = write(folder / f"{name}.pcap", DAYS[0], numbers, STEP_US, late_us=late_us)
        cluster.ok("send", path, "--tap", "east")
    packets = 0
    for day in DAYS:
        cluster.ok("publish", day)
        packets += json.loads(cluster.ok("manifest", day, "--json").stdout)["packets"]
    return packets != 6 * SECOND, f"{6 * SECOND:,} packets in the two days", f"{packets:,}"


run(case)
