"""P621: a new writer starts three packets before the old one rotates, and the old one stops four after.

The files come in the order in which they were closed. With --control the new writer's comes first.
"""

import json

from lib import CONTROL, Cluster, last_line, need, run
from streams import write

DAY, STEP_US, PACKETS = "2026-03-02", 500_000, 1197


def case(folder):
    cluster = Cluster(folder, 3, zones="")
    old = write(folder / "east/20260302-000000.pcap", DAY, range(600), STEP_US)
    last = write(folder / "east/20260302-000500.pcap", DAY, range(600, 604), STEP_US)
    new = write(folder / "east/20260302-000458.pcap", DAY, range(597, PACKETS), STEP_US)
    for path in (new, old, last) if CONTROL else (old, last, new):
        done = cluster("send", path)
        need(done.returncode == 0 or "shares packets" in done.stderr, last_line(done))
    cluster.ok("publish", DAY)
    packets = json.loads(cluster.ok("manifest", DAY, "--json").stdout)["packets"]
    return packets != PACKETS, f"{PACKETS:,} packets", f"{packets:,}"


run(case)
