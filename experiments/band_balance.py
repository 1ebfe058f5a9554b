"""The busiest team's share of a round, with work weighed in key words as the product does, or in cells.

    python -m experiments.band_balance [PACKETS [MACHINES [JOBS]]]

The real planner, scheduler and tasks add a day in four rounds, and then three closes. Files and tiles shrink
with the day, so that each machine has about as many tasks as in a full one.
journal/band-weights.md has the result.
"""

import gc
import sys
from contextlib import ExitStack
from unittest.mock import patch

from msgspec.structs import replace

from experiments import memory_rounds
from experiments.memory_cluster import Call, MemoryCluster, unevenness
from experiments.memory_rounds import Counted, Memory, ingest
from hypersum.cli.common import print_table
from hypersum.generate.traffic import Late, Traffic, late_files, plan_files
from hypersum.matrix.keys import Section
from hypersum.periods import WHOLE_DAY
from hypersum.plan import bands, cuts, edges, tiling
from hypersum.plan.bands import Shape
from hypersum.work import adding

STEPS, CLOSES, LAST_FILES = 4, 3, 40
PACKETS_EACH = 60_000_000


def figures(calls: list[Call]) -> list[object]:
    """Return the bands, the busiest's CPU and bytes over the mean, and the share of tiles outside theirs."""
    planned = {call.band.lo: call.band for call in calls}.values()
    ratios = [unevenness(calls, what, lambda call: call.band.lo) for what in ("cpu_s", "stored")]
    home = [tile.ref.holders[0] in band.seats for band in planned for tile in band.old[WHOLE_DAY]]
    return [len(planned), *ratios, home.count(False) / max(1, len(home))]


def by_cells(stack: ExitStack, receipts: list[Counted]) -> list[Counted]:
    """Weigh every cell alike, which takes a quarter of the IPv6 samples."""
    for module in bands, cuts, edges, tiling:
        stack.enter_context(patch.object(module, "tile_weight", lambda tile: tile.cells))
    for module in edges, tiling:
        stack.enter_context(patch.object(module, "stored_weight", lambda tile: tile.cells))
    stack.enter_context(patch.object(adding, "block_mark", lambda block: (block.first, block.cells)))

    def thinned(leaf, turn):
        kept = (key for at, key in enumerate(leaf.samples, turn) if at % Section(key[0]).words == 0)
        return replace(leaf, samples=tuple(kept))

    return [replace(r, leaves=tuple(thinned(leaf, at) for leaf in r.leaves)) for at, r in enumerate(receipts)]


def main(packets: int, machines: int, jobs: int) -> None:
    gc.disable()  # A task would be charged for a pass over the whole day.
    scale = packets / (PACKETS_EACH * machines)
    # A smaller day has more cells for each packet, and its files would be too small to repeat any.
    shape = memory_rounds.SHAPE = Shape(tile_cells=int(3 * scale * Shape().tile_cells))
    traffic = Traffic("2027-01-04", packets, file_packets=10**6)
    files, site, rows = plan_files(traffic), Memory(), []
    last = late_files(traffic, [Late(int(5_200_000 * scale), 5)] * CLOSES * LAST_FILES)
    counted = ingest(site, traffic, [*files, *last], jobs)
    for way in "cells", "words":
        with ExitStack() as stack:
            receipts = by_cells(stack, counted) if way == "cells" else counted
            cluster = MemoryCluster(site, machines, shape)
            for step in range(1, STEPS + 1):
                calls = cluster.add(receipts[: len(files) * step // STEPS], merge=True)
            rows.append([way, "the day's last", *figures(calls)])
            for close in range(1, CLOSES + 1):
                calls = cluster.add(receipts[: len(files) + close * LAST_FILES])
                rows.append([way, f"close {close}", *figures(calls)])
    print_table(["weighed in", "round", "bands", "most CPU / mean", "most bytes / mean", "tiles away"], rows)


if __name__ == "__main__":
    given = [int(float(word)) for word in sys.argv[1:]]
    main(*given, *[10**9, 1000, 8][len(given) :])
