"""Count the cells of a generated day without making it: PACKETS [JOBS].

Every flow is drawn. The cells whose hash is a multiple of `SAMPLE` are kept and counted exactly.
"""

import json
import sys
from concurrent.futures import ProcessPoolExecutor
from functools import partial

import numpy as np

from hypersum.generate.flows import SCANNER, SERVER, Network
from hypersum.generate.laws import Words, scramble
from hypersum.generate.traffic import Kind, Traffic, plan_files, totals

SAMPLE, PARTS = 1024, 64


def sample(traffic: Traffic, part: int) -> tuple[Words, Words]:
    """Return the sampled IPv4 keys, and hashes of the sampled IPv6 keys."""
    network = Network(traffic)
    kept: dict[int, list[Words]] = {0: [], 1: [], 4: []}
    for file in plan_files(traffic, part, PARTS):
        for batch in file.batches():
            for flows in network.draw(batch):
                words = flows.keys.shape[1]
                keys = flows.keys[:, 1] * 3 + flows.keys[:, 3] if words == 4 else flows.keys.ravel()
                kept[words].append(keys[scramble(keys) % SAMPLE == 0])
    v4, v6 = (np.unique(np.concatenate([np.empty(0, np.uint64), *kept[words]])) for words in (1, 4))
    return v4, v6


if __name__ == "__main__":
    traffic = Traffic("2027-01-04", int(float(sys.argv[1])))
    with ProcessPoolExecutor(int(sys.argv[2]) if sys.argv[2:] else None) as pool:
        parts = list(pool.map(partial(sample, traffic), range(PARTS)))
    v4, v6 = (np.unique(np.concatenate(family)) for family in zip(*parts, strict=True))
    ends = {"row": (v4 >> 32, SCANNER), "column": (v4 & 0xFFFFFFFF, SERVER)}
    report = {"cells": (len(v4) + len(v6)) * SAMPLE, "ipv6_cells": len(v6) * SAMPLE}
    for name, (hosts, planted) in ends.items():
        report[f"planted_{name}"] = int((hosts == int(planted)).sum()) * SAMPLE
        degrees = np.unique(hosts[hosts != int(planted)], return_counts=True)[1]
        report[f"next_{name}"] = int(degrees.max()) * SAMPLE
    planned = totals(traffic)
    report |= {"planned_row": planned[Kind.SCAN], "planned_column": planned[Kind.NEW_CLIENT]}
    print(json.dumps(report))
