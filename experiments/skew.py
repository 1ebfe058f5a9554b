"""The busiest task of a closing round over the mean, beside partitioning by source.

    python -m experiments.skew [PACKETS [MACHINES [JOBS]]]

The scanner, or a spoofed flood, comes only in the day's last five minutes, after the cuts of all
earlier files have been made. The naive variants deal the day's own inputs (its old tiles and the new
leaves) to as many tasks as the planner gave the day, by a hash of the row.
"""

import gc
import sys
import time
from operator import attrgetter

import numpy as np

from experiments.memory_cluster import MemoryCluster, unevenness
from experiments.memory_rounds import SHAPE, Memory, ingest
from hypersum.cli.common import print_table
from hypersum.generate.laws import Words, scramble
from hypersum.generate.traffic import Traffic, plan_files
from hypersum.matrix.add import add_tiles
from hypersum.matrix.cells import Cells
from hypersum.matrix.keys import FIRST, LAST
from hypersum.matrix.tile import decode, encode
from hypersum.periods import WHOLE_DAY

LATE = (1435, 1440)


def part_of(cells: Cells, parts: int, by_row: bool) -> Words:
    """With `by_row`, the transposed cells go by destination, as they must for a column to be in one place."""
    first = by_row or not cells.section.by_destination
    if cells.keys.shape[1] == 4:
        return scramble(cells.keys[:, 1 if first else 3]) % parts
    return scramble(cells.keys[:, 0] >> 32 if first else cells.keys[:, 0] % 2**32) % parts


def naive(inputs: list[list[bytes]], parts: int, by_row: bool) -> tuple[int, int, float]:
    """Return the mean and the largest input, and the CPU time of the largest. An input is a run of tiles."""
    sizes = np.zeros(parts, np.int64)
    for cells in (cells for run in inputs for tile in run for cells in decode(tile)):
        sizes += np.bincount(part_of(cells, parts, by_row).view(np.int64), minlength=parts)
    busiest = int(sizes.argmax())
    mine = [
        encode(c[part_of(c, parts, by_row) == busiest] for tile in run for c in decode(tile))
        for run in inputs
    ]
    started_s = time.thread_time()
    list(add_tiles(mine, FIRST, LAST, max_cells=2**62, summarize=True))
    return int(sizes.mean()), int(sizes.max()), time.thread_time() - started_s


def measure(name: str, traffic: Traffic, machines: int, jobs: int) -> list[list[object]]:
    gc.disable()  # A task would be charged for a pass over the whole day.
    site, files = Memory(), plan_files(traffic)
    early = sum(file.stretches[-1].end_us <= LATE[0] * 60_000_000 for file in files)
    if not early:
        sys.exit("every file of so small a day is a late one: use 1e8 packets or more")
    receipts = ingest(site, traffic, files, jobs)
    cluster = MemoryCluster(site, machines, SHAPE)
    cluster.add(receipts[:early])
    inputs = [[site.blobs[tile.ref.blob] for tile in cluster.contents.pages[WHOLE_DAY].tiles]]
    inputs += [[site.blobs[leaf.ref.blob]] for receipt in receipts[early:] for leaf in receipt.leaves]
    calls, after, rows = cluster.add(receipts), cluster.contents, list[list[object]]()
    for level, final in ("gathering", False), ("adding", True):
        own = [call for call in calls if call.orders[0].final == final]
        sizes = [cells for call in own for cells in call.inputs]
        mean, cpu_s = sum(sizes) // len(sizes), max(call.cpu_s for call in own)
        rows.append([name, f"ranges, {level}", len(sizes), mean, max(sizes), max(sizes) / mean, cpu_s])
    busiest = (unevenness(calls, what, attrgetter("worker"), machines) for what in ("cells", "cpu_s"))
    print(
        "{}: the busiest machine reads {:.2f} times the mean, in {:.2f} times the CPU".format(name, *busiest)
    )

    parts = len(after.pages[WHOLE_DAY].tiles)
    for variant, by_row in ("by source", False), ("by row in each orientation", True):
        mean, largest, cpu_s = naive(inputs, parts, by_row)
        rows.append([name, variant, parts, mean, largest, largest / mean, cpu_s])
    print(
        f"{name}: {after.pages[WHOLE_DAY].summary.cells:,} cells, {len(files) - early} late files", flush=True
    )
    return rows


if __name__ == "__main__":
    given = [int(float(word)) for word in sys.argv[1:]]
    packets, machines, jobs = given + [10**9, 64, 4][len(given) :]
    days = {
        "late scanner": Traffic("2027-01-04", packets, scanner=LATE, file_packets=10**6),
        "late flood": Traffic("2027-01-04", packets, scanner=None, flood=LATE, file_packets=10**6),
    }
    table = [row for name, traffic in days.items() for row in measure(name, traffic, machines, jobs)]
    print_table(["day", "partition", "tasks", "mean input", "largest", "ratio", "slowest CPU s"], table)
