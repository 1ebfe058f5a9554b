"""Add the same tiles in four threads and in four processes, with one choice undone at a time.

It prints the median wall nanoseconds that each of the four spends on a cell, so it needs four idle cores.
"""

import multiprocessing
import statistics
import time
from collections import defaultdict
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from itertools import product

import numpy as np

from bench.matrix import INPUTS, add_all, packets
from hypersum.matrix import add, block
from hypersum.matrix.cells import count_keys, reuse_memory
from hypersum.matrix.keys import Section
from hypersum.matrix.tile import block_index, encode

WORKERS, REPEATS = 4, 5
VARIANTS = {  # Whether frames are coded together, and the blocks in a span.
    "as it is": (block._Zstd.together, add.ENCODED_SPAN_BLOCKS),
    "spans of 64 blocks": (block._Zstd.together, 64),
    "a zstd call for each frame": (False, add.ENCODED_SPAN_BLOCKS),
}
tasks: dict[str, list[bytes]] = {}


def perform(variant: str, task: str) -> int:
    block._Zstd.together, add.ENCODED_SPAN_BLOCKS = VARIANTS[variant]
    return sum(tile.cells for tile in add_all(tasks[task]))


def main() -> None:
    reuse_memory()
    keys = [packets("plain", number) for number in range(INPUTS)]
    tasks["32 alike"] = [encode([count_keys(Section.SRC4, part)]) for part in keys]
    tasks["old tile + 4 small"] = [
        encode([count_keys(Section.SRC4, part)])
        for part in (np.concatenate(keys), *(k[:40_000] for k in keys[:4]))
    ]
    pools = {
        "processes": ProcessPoolExecutor(WORKERS, multiprocessing.get_context("fork")),
        "threads": ThreadPoolExecutor(WORKERS),
    }
    for task, inputs in tasks.items():
        cells, times, sums = (
            sum(b.cells for tile in inputs for b in block_index(tile)),
            defaultdict(list),
            set(),
        )
        for _, variant, (name, pool) in product(range(REPEATS), VARIANTS, pools.items()):
            started = time.perf_counter_ns()
            sums.update(pool.map(perform, [variant] * WORKERS, [task] * WORKERS))
            times[variant, name].append((time.perf_counter_ns() - started) / cells)
        if len(sums) > 1:
            raise SystemExit("the variants disagree")
        for (variant, name), runs in times.items():
            print(f"{task:20} {variant:28} {name:10} {statistics.median(runs):6.1f}")


if __name__ == "__main__":
    main()
