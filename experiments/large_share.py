"""One worker's CPU for its tiles of a day in one round, with each way to get their summaries.

    python -m experiments.large_share DIR CELLS [ipv4] [TILE_CELLS]

A close brings 10 million packets, and a late file 2,000. The ways take turns and must agree, and each figure
is the median of five rounds. journal/tile-index.md has the results.
"""

import asyncio
import os
import statistics
import sys
import time
from collections import defaultdict
from math import inf
from pathlib import Path

from bench import drawn
from hypersum.matrix.add import sum_tiles
from hypersum.matrix.cells import Cells, add, concatenate, reuse_memory, transpose
from hypersum.matrix.keys import FIRST, LAST, Section
from hypersum.matrix.summarize import summarize
from hypersum.matrix.summary import Summary, merge
from hypersum.matrix.tile import assemble, encode
from hypersum.plan.stored import Ref
from hypersum.plan.task import Input, Order, Result
from hypersum.store.blob_names import new_owner
from hypersum.store.blobs import Blobs
from hypersum.store.cache import Cache
from hypersum.work.adding import perform_together
from hypersum.work.indexes import Due, Growth, Indexes

OWNER = new_owner(0)


class Disk:
    def __init__(self, folder: Path) -> None:
        self.blobs = Blobs(folder)
        self.blobs.prepare()

    async def slice(self, ref: Ref, lo: bytes, hi: bytes) -> bytes:
        return self.blobs.slice(ref, lo, hi)

    async def save(self, blob: str, data: bytes, *, durable: bool) -> Ref:
        self.blobs.put(blob, data, synced=False)
        return Ref(blob, ("here",), 0, len(data))

    async def compute(self, function):
        return function()

    async def leaf(self, number: int, parts: list[Cells]) -> Input:
        data = encode([*parts, *map(transpose, parts)])
        ref = await self.save(f"{drawn.DAY}/{OWNER}.leaf-{number}", data, durable=False)
        return Input(FIRST, LAST, ref, (number + 1, number + 2))


class Decoded:
    """In place of indexes, it holds every tile's cells decoded, as 0.6.0 did with 96 MiB of them."""

    def __init__(self, disk: Disk) -> None:
        self.disk, self.held = disk, {}

    def summary(self, growth: Growth) -> Summary:
        def sections(layers: list[bytes]) -> list[Cells]:
            chunks = list(sum_tiles(layers, tile.lo, tile.hi))
            own = ([c for c in chunks if c.section == at] or [Cells.allocate(at, 0)] for at in Section)
            return list(map(concatenate, own))

        [tile] = growth.step.old
        if tile.ref not in self.held:
            cells = sections([self.disk.blobs.slice(ref, FIRST, LAST) for ref in tile.refs])
            self.held[tile.ref] = cells, summarize(cells)
        if growth.blocks:
            pairs = zip(self.held[tile.ref][0], sections([assemble(growth.blocks)]), strict=True)
            self.held[tile.ref] = (cells := list(map(add, pairs))), summarize(cells)
        return self.held[tile.ref][1].above(growth.step.floors)

    async def note(self, *_) -> None:
        pass


def leave_page_cache(folder: Path) -> None:
    for path in folder.glob("*/*"):
        with path.open("rb") as file:
            os.fdatasync(file)
            os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)


async def main(folder: Path, cells: float, ipv6: bool, tile_cells: int) -> None:
    reuse_memory()
    disk, packets = Disk(folder), drawn.packets_for(cells)
    hours = tuple([await disk.leaf(hour, drawn.hour(cells, hour, ipv6=ipv6)) for hour in range(24)])
    [day] = await perform_together(
        disk, [Order(drawn.DAY, OWNER, FIRST, LAST, hours, tile_cells, 1 << 15, True)]
    )
    stored = sum(tile.cells for tile in day.tiles)
    ways = {"reading": None, "decoded": Decoded(disk)}
    for name in "index", "uncached":
        ways[name] = indexes = Indexes(Cache(folder / name, disk.blobs.claims, disk.blobs.calls))
        started_s = time.process_time()
        await indexes.note([Due(tile, 0) for tile in day.tiles], ())
        await indexes.catch_up(disk, inf)
    size = disk.blobs.claims.cached_bytes / 2
    print(
        f"{stored:,} stored cells in {len(day.tiles)} tiles. An index takes {size / stored:.1f} bytes", end=""
    )
    print(f" and {(time.process_time() - started_s) / stored * 1e9:.0f} ns for each.")
    states: dict[str, Result] = dict.fromkeys(ways, day)
    for first, kind, brought in (100, "close", 1e7), (200, "late file", 2000):
        taken = defaultdict[str, list[tuple[float, ...]]](list)
        for number in range(first, first + 5):
            leaf = await disk.leaf(number, new := drawn.traffic(brought, [1, number], packets, ipv6=ipv6))
            floors = (before := merge(states["reading"].summaries)).floors()
            for name, indexes in ways.items():
                old = states[name].tiles
                kept = tuple(len(tile.refs) for tile in old)
                order = Order(
                    drawn.DAY,
                    OWNER,
                    FIRST,
                    LAST,
                    (leaf,),
                    10**9,
                    1,
                    True,
                    old,
                    kept,
                    floors=floors,
                    has_lists=True,
                )
                wall_s, cpu_s = time.monotonic(), time.process_time()
                [states[name]] = await perform_together(disk, [order], indexes)
                wall_s, ended_s = time.monotonic() - wall_s, time.process_time()
                if isinstance(indexes, Indexes):
                    await indexes.catch_up(disk, inf)
                taken[name].append((ended_s - cpu_s, wall_s, time.process_time() - ended_s))
                own, right = (merge(states[way].summaries).sections for way in (name, "reading"))
                assert {at: own[at].after(before.sections[at]) for at in own} == right
            leave_page_cache(folder / "uncached")
        print(f"A {kind} of {2 * sum(map(len, new)):,} stored cells: ms of CPU, in all, and of CPU later")
        for name, runs in taken.items():
            print(
                f"  {name:10}", *(f"{1000 * statistics.median(own):6.0f}" for own in zip(*runs, strict=True))
            )


if __name__ == "__main__":
    numbers = [float(word) for word in sys.argv[2:] if word != "ipv4"]
    asyncio.run(main(Path(sys.argv[1]), numbers[0], "ipv4" not in sys.argv, int([*numbers, 1.2e6][1])))
