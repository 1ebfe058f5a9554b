"""H502: a clock has whole seconds, and a restarted writer overlaps by 0.8 s behind a mirror that gives each
packet twice. With --control the mirror gives each once. With --flood a third of the packets are one frame.
"""

import json
import sys

import numpy as np
from lib import CONTROL, Cluster, run
from streams import write

DAY, RECORD = "2026-03-02", 44


def case(folder):
    cluster, has_flood = Cluster(folder, 3, zones=""), "--flood" in sys.argv
    copies = 1 if CONTROL or has_flood else 2
    for name, numbers in ("a", np.arange(10_900)), ("b", np.arange(10_100, 20_000)):
        path = write(folder / f"east/{name}.pcap", DAY, np.repeat(numbers, copies), 1000, tick_us=10**6)
        if has_flood and not CONTROL:
            records = np.memmap(path, np.uint8, "r+", offset=24).reshape(-1, RECORD)
            records[np.ix_(numbers % 3 == 0, [20, 21, 34, 35])] = 0  # The IP id and the destination's end.
            records.flush()
        done = cluster("send", path)
        if "shares packets" in done.stderr:
            return False, "no double count", "a refusal"
    cluster.ok("publish", DAY)
    came = json.loads(cluster.ok("stats", DAY, "--json").stdout)["n_packets"]
    return came != 20_000 * copies, f"{20_000 * copies:,} packets", f"{came:,}"


run(case)
