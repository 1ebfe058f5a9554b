"""P706: a writer is replaced by one with another pattern of names, and stopped four minutes later.

Both rotate every minute, and stamp a packet every five seconds 1 µs apart.
With --control they have one pattern.
"""

import json

from lib import CONTROL, Cluster, run
from streams import write

DAY, STEP_US, MINUTE = "2026-03-02", 5_000_000, 12
PACKETS = 12 * MINUTE + 6


def case(folder):
    cluster = Cluster(folder, 3, zones="")
    old = [(first, "old", 0) for first in range(0, 8 * MINUTE, MINUTE)]
    new = [(first, "old" if CONTROL else "new", 1) for first in range(4 * MINUTE + 6, PACKETS, MINUTE)]
    paths = [
        write(
            folder / f"east/{name}-{100_000 + first}.pcap",
            DAY,
            range(first, first + MINUTE),
            STEP_US,
            1,
            late,
        )
        for first, name, late in sorted([*old, *new])
    ]
    refused = sum(cluster("send", path).returncode != 0 for path in paths)
    cluster.ok("publish", DAY)
    packets = json.loads(cluster.ok("manifest", DAY, "--json").stdout)["packets"]
    return packets != PACKETS, f"{PACKETS} packets", f"{packets}, with {refused} files refused"


run(case)
