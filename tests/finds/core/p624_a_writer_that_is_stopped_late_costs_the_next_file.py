"""P624: two writers rotate every five minutes, and the old one is stopped 12 minutes after the new one began.

Each stamps its own packets. With --control the overlap has seven minutes.
"""

import json

from lib import CONTROL, Cluster, last_line, need, run
from streams import write

DAY, STEP_US, MINUTE = "2026-03-02", 100_000, 600
PACKETS = 17 * MINUTE


def case(folder):
    cluster = Cluster(folder, 3, zones="")
    old = [(0, 5, 0), (5, 9, 0)] if CONTROL else [(0, 5, 0), (5, 10, 0), (10, 14, 0)]
    for first, end, late_us in sorted([*old, (2, 7, 1), (7, 12, 1), (12, 17, 1)]):
        path = folder / f"east/20260302-{first // 60:02}{first % 60:02}00.pcap"
        write(path, DAY, range(first * MINUTE, end * MINUTE), STEP_US, late_us=late_us)
        done = cluster("send", path)
        need(done.returncode == 0 or "shares packets" in done.stderr, last_line(done))
    cluster.ok("publish", DAY)
    packets = json.loads(cluster.ok("manifest", DAY, "--json").stdout)["packets"]
    return packets != PACKETS, f"{PACKETS:,} packets", f"{packets:,}"


run(case)
