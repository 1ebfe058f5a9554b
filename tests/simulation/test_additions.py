"""A round stores only what is new, and merging keeps the additions few without a close paying for it."""

import asyncio
import random
from collections import Counter

import numpy as np
import pytest
from msgspec.structs import replace

from hypersum.matrix.cells import count_keys, sample_keys
from hypersum.matrix.keys import Section
from hypersum.matrix.summarize import summarize
from hypersum.matrix.tile import encode
from hypersum.periods import WHOLE_DAY
from hypersum.plan.bands import Shape, Worker, plan_bands
from hypersum.plan.merging import HARD, PACE, SOFT
from hypersum.plan.receipt import LeafEntry
from hypersum.plan.snapshot import join_pages
from hypersum.work.adding import perform
from hypersum.work.band import drive
from tests.matrix.oracle import summed
from tests.simulation.loop import DAY, simulate
from tests.simulation.rounds import Site, World

SHAPE = Shape(tile_cells=4000, fan_in=3)


class Day:
    """Six workers in two teams, which add cells with a few busy rows to one hour."""

    def __init__(self):
        self.world, self.pages, self.truth = World(), {}, Counter()
        self.sites = {name: Site(self.world, name) for name in "abcdef"}

    @property
    def tiles(self):
        return self.pages[WHOLE_DAY].tiles

    async def add(self, packets, *, merge, row=None):
        """Return the durable bytes that the round wrote."""
        keys = [
            (row or int(4000 ** random.random())) << 32 | random.randrange(1 << 16) for _ in range(packets)
        ]
        cells = count_keys(Section.SRC4, np.array(keys, np.uint64))
        ref = await self.sites["a"].save(f"leaf-{len(self.world.blobs)}", encode([cells]), durable=True)
        samples = sample_keys([cells], SHAPE.sample_stride, random.randrange(1000))
        workers, before = [Worker(name, 1) for name in self.sites], set(self.world.blobs)
        leaves = [LeafEntry(0, ref, len(cells), samples)]
        bands = plan_bands(
            day=DAY, round_id="1", old=self.pages, leaves=leaves, workers=workers, shape=SHAPE, merge=merge
        )
        results = await asyncio.gather(*(drive(band, self._dispatch, frozenset) for band in bands))
        self.pages = join_pages(part for result in results for part in result.pages.items())
        self.pages[WHOLE_DAY] = replace(self.pages[WHOLE_DAY], bands=tuple(band.lo for band in bands))
        self.truth.update(keys)
        return sum(
            len(self.world.blobs[blob]) for blob in self.world.blobs.keys() - before if ".tile" in blob
        )

    def _dispatch(self, worker, order):
        return perform(self.sites[worker], order)

    def check(self):
        keys, counts = np.array(sorted(self.truth.items()), np.uint64).T
        cells = count_keys(Section.SRC4, keys, counts)
        for page in self.pages.values():
            found = [summed(self._read(ref) for ref in tile.refs) for tile in page.tiles]
            assert [cell for tile in found for cell in tile] == summed([encode([cells])])
            assert page.summary == summarize([cells])
            for tile, own in zip(page.tiles, found, strict=True):
                assert tile.cells == len(own) <= SHAPE.tile_cells
                assert all(tile.lo <= key < tile.hi for key, _ in own)
                assert len(tile.additions) <= HARD.additions

    def _read(self, ref):
        return self.world.blobs[ref.blob][ref.offset :][: ref.size]


def test_a_late_file_writes_in_proportion_to_itself_and_shares_the_rest():
    async def scenario():
        whole = await (day := Day()).add(60_000, merge=False)
        before = day.tiles
        assert await day.add(600, merge=False) < whole / 10
        assert [tile.ref for tile in day.tiles] == [tile.ref for tile in before]
        before = day.tiles
        assert await day.add(1, merge=False) < 400
        assert sum(old != new for old, new in zip(before, day.tiles, strict=True)) == 1
        day.check()

    simulate(scenario(), 0)


@pytest.mark.parametrize("seed", range(2))
def test_a_steady_day_writes_at_a_level_rate_and_leaves_room_for_a_close(seed):
    async def scenario():
        first = await (day := Day()).add(20_000, merge=True)
        new = first * 1000 / 20_000
        written = [await day.add(1000, merge=True) for _ in range(60)]
        day.check()
        assert sum(written[40:]) < 1.3 * sum(written[20:40]) and sum(written) < 60 * PACE * new
        assert max(len(tile.additions) for tile in day.tiles) <= SOFT.additions + 2
        before = {ref for tile in day.tiles if tile.cells > SHAPE.tile_cells / 4 for ref in tile.refs}
        await day.add(2000, merge=False)
        assert before <= {ref for tile in day.tiles for ref in tile.refs}
        day.check()

    simulate(scenario(), seed)


def test_closes_alone_stay_within_the_hard_limits():
    async def scenario():
        await (day := Day()).add(20_000, merge=False)
        for _ in range(30):
            await day.add(1500, merge=False)
            assert all(tile.size <= (1 + HARD.share) * tile.ref.size for tile in day.tiles)
        day.check()

    simulate(scenario(), 0)


def test_a_scanner_in_a_close_rewrites_only_the_tile_that_it_swamps():
    async def scenario():
        await (day := Day()).add(60_000, merge=False)
        before = {tile.ref for tile in day.tiles}
        await day.add(30_000, merge=False, row=3000)
        assert len(before - {tile.ref for tile in day.tiles}) == 1
        day.check()

    simulate(scenario(), 0)
