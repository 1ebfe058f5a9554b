"""H505: a link is busy until 01:00 and from 07:00, with one burst between. Two slices both have it.

With --control the burst is too large to pass for stray times.
"""

import json

from lib import CONTROL, Cluster, run
from streams import write

DAY, HOUR, BUSY = "2026-03-02", 36_000, 30_000


def case(folder):
    cluster, burst = Cluster(folder, 3, zones=""), range(3 * HOUR, 3 * HOUR + (4000 if CONTROL else 2000))
    for name, numbers in ("a", [*range(BUSY), *burst]), ("b", [*burst, *range(7 * HOUR, 7 * HOUR + BUSY)]):
        cluster.ok("send", write(folder / f"east/{name}.pcap", DAY, numbers, 100_000))
    cluster.ok("publish", DAY)
    came, due = json.loads(cluster.ok("stats", DAY, "--json").stdout)["n_packets"], 2 * BUSY + len(burst)
    return came != due, f"{due:,} packets", f"{came:,}"


run(case)
