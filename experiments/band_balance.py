"""The busiest team's share of a round, with work weighed in key words as the product does, or in cells.

    python -m experiments.band_balance [PACKETS [MACHINES [JOBS]]]

The real planner, scheduler and tasks add a day, and then the files of three closes. Files and tiles shrink
with the day, so that each machine has about as many tasks as in a full one.
journal/band-weights.md has the result.
"""

import asyncio
import sys
import time
from collections import Counter
from contextlib import ExitStack
from unittest.mock import patch

from msgspec.structs import replace

from experiments import memory_rounds
from experiments.memory_rounds import Counted, Memory, add_files, ingest
from hypersum.cli.common import print_table
from hypersum.generate.traffic import Late, Traffic, late_files, plan_files
from hypersum.matrix.keys import Section
from hypersum.plan import bands, cuts, tiling
from hypersum.plan.bands import Band, Shape
from hypersum.plan.receipt import Ref
from hypersum.plan.task import Order, Result
from hypersum.work import adding
from hypersum.work.band import drive
from hypersum.work.round import Contents

CLOSES, LAST_FILES = 3, 40
PACKETS_EACH = 60_000_000


class Machine(Memory):
    def __init__(self, blobs: dict[str, bytes], name: str) -> None:
        self.blobs, self.name = blobs, name

    def keep(self, blob: str, data: bytes) -> Ref:
        return replace(super().keep(blob, data), holders=(self.name,))


async def add(site: Memory, base: Contents, receipts: list[Counted], machines: int, shape: Shape):
    """Return the new snapshot, each band's CPU seconds and bytes, and the share of tiles that change team."""
    cpu_s, written, tiles = Counter(), Counter(), Counter()

    async def lead(band: Band):
        team = {worker.id for worker in band.team}

        async def dispatch(worker: str, order: Order) -> Result:
            async with turn:  # A task that ran beside others would be charged for them.
                started_s = time.thread_time()
                result = await adding.perform(Machine(site.blobs, worker), order)
                cpu_s[band.lo] += time.thread_time() - started_s
            old = {ref for tile in order.old for ref in tile.refs}
            written[band.lo] += sum(ref.size for tile in result.tiles for ref in tile.refs if ref not in old)
            tiles.update(tile.ref.holders[0] in team for tile in order.old)
            return result

        return await drive(band, dispatch, tuple)

    turn = asyncio.Lock()
    contents = await add_files(base, receipts, machines, lead, shape)
    return contents, cpu_s, written, tiles[False] / max(1, tiles.total())


def by_cells(stack: ExitStack, receipts: list[Counted]) -> list[Counted]:
    """Weigh every cell alike, which takes a quarter of the IPv6 samples."""
    for module in bands, cuts, tiling:
        stack.enter_context(patch.object(module, "tile_weight", lambda tile: tile.cells))
    stack.enter_context(patch.object(adding, "block_mark", lambda block: (block.first, block.cells)))

    def thinned(leaf, turn):
        kept = (key for at, key in enumerate(leaf.samples, turn) if at % Section(key[0]).words == 0)
        return replace(leaf, samples=tuple(kept))

    return [replace(r, leaves=tuple(thinned(leaf, at) for leaf in r.leaves)) for at, r in enumerate(receipts)]


def main(packets: int, machines: int, jobs: int) -> None:
    scale = packets / (PACKETS_EACH * machines)
    # A smaller day has more cells for each packet, and its files would be too small to repeat any.
    shape = memory_rounds.SHAPE = Shape(tile_cells=int(3 * scale * Shape().tile_cells))
    traffic = Traffic("2027-01-04", packets, file_packets=10**6)
    files, site, rows = plan_files(traffic), Memory(), []
    last = late_files(traffic, [Late(int(5_200_000 * scale), 5)] * CLOSES * LAST_FILES)
    counted = ingest(site, traffic, [*files, *last], jobs)
    for way in "cells", "words":
        with ExitStack() as stack:
            stack.enter_context(patch("hypersum.plan.schedule.SLOW_S", 1e9))  # No second attempts.
            receipts, contents = by_cells(stack, counted) if way == "cells" else counted, Contents()
            for close in range(CLOSES + 1):
                covered = receipts[: len(files) + close * LAST_FILES]
                contents, cpu_s, written, moved = asyncio.run(add(site, contents, covered, machines, shape))
                ratios = [max(each.values()) * len(each) / each.total() for each in (cpu_s, written)]
                rows.append([way, f"close {close}" if close else "the day", len(cpu_s), *ratios, moved])
    print_table(["weighed in", "round", "bands", "most CPU / mean", "most bytes / mean", "tiles moved"], rows)


if __name__ == "__main__":
    given = [int(float(word)) for word in sys.argv[1:]]
    main(*given, *[10**9, 1000, 8][len(given) :])
