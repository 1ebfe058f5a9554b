"""Real plans, leads and tasks over blobs in memory."""

import asyncio
import random
from collections import Counter, defaultdict

import numpy as np

from hypersum.errors import NotFound
from hypersum.matrix.cells import count_keys, sample_keys
from hypersum.matrix.keys import Section
from hypersum.matrix.summarize import summarize
from hypersum.matrix.tile import encode, slice_tile
from hypersum.periods import WHOLE_DAY
from hypersum.plan.bands import Shape, Worker, plan_bands
from hypersum.plan.merging import HARD
from hypersum.plan.snapshot import join_pages, with_bands
from hypersum.plan.stored import LeafEntry, Ref
from hypersum.work.adding import perform_together
from hypersum.work.band import drive
from hypersum.work.batching import Batching
from hypersum.work.summaries import Summaries
from tests.matrix.oracle import summed

SHAPE = Shape(tile_cells=4000, fan_in=3)


def read(blobs, ref):
    if ref.blob not in blobs:
        raise NotFound(ref.blob)
    return blobs[ref.blob][ref.offset :][: ref.size]


class Site:
    def __init__(self, blobs, name):
        self.blobs, self.name = blobs, name

    async def slice(self, ref, lo, hi):
        data = read(self.blobs, ref)
        return slice_tile(lambda offset, size: data[offset : offset + size], ref.size, lo, hi)

    async def save(self, blob, data, *, durable):
        self.blobs[blob] = data
        return Ref(blob, (self.name,), 0, len(data))

    async def compute(self, function):
        return function()


class Day:
    """Six workers in two teams, which add cells with a few busy rows to one hour."""

    def __init__(self, seed=0, held_bytes=200_000):
        self.blobs, self.pages, self.truth, self.orders = {}, {}, Counter(), []
        self.calls, self.summaries = 0, defaultdict(lambda: Summaries(held_bytes))
        self._random = random.Random(seed)

    @property
    def tiles(self):
        return self.pages[WHOLE_DAY].tiles

    def leaf(self, packets, *, row=None, holder="a"):
        draw = self._random
        keys = [(row or int(4000 ** draw.random())) << 32 | draw.randrange(1 << 16) for _ in range(packets)]
        self.truth.update(keys)
        cells = count_keys(Section.SRC4, np.array(keys, np.uint64))
        self.blobs[blob := f"leaf-{len(self.blobs)}"] = data = encode([cells])
        samples = sample_keys([cells], SHAPE.sample_stride, draw.randrange(1000))
        return LeafEntry(0, Ref(blob, (holder,), 0, len(data)), len(cells), samples)

    def plan(self, leaves, round_id="1", down="", **options):
        workers = [Worker(name, int(name not in down)) for name in "abcdef"]
        return plan_bands(
            day="day",
            round_id=round_id,
            old=self.pages,
            leaves=leaves,
            workers=workers,
            shape=SHAPE,
            **options,
        )

    def send(self, worker, orders):
        self.orders += orders
        self.calls += 1
        return perform_together(Site(self.blobs, worker), orders, self.summaries[worker])

    def run(self, bands, wrap=lambda band, dispatch: dispatch):
        """Return the inputs that were lost. With none, the day has the bands' result."""

        async def drive_all():
            return await asyncio.gather(
                *(drive(band, wrap(band, Batching(self.send)), frozenset) for band in bands)
            )

        results = asyncio.run(drive_all())
        if not (lost := {result.lost for result in results if result.lost}):
            pages = join_pages(part for result in results for part in result.pages.items())
            self.pages = with_bands(pages, tuple(band.lo for band in bands))
        return lost

    def add(self, packets, *, merge, row=None):
        """Return the durable bytes that the round wrote."""
        before = set(self.blobs)
        assert not self.run(self.plan([self.leaf(packets, row=row)], merge=merge))
        return sum(len(self.blobs[blob]) for blob in self.blobs.keys() - before if ".tile" in blob)

    def check(self):
        keys, counts = np.array(sorted(self.truth.items()), np.uint64).T
        cells = count_keys(Section.SRC4, keys, counts)
        for page in self.pages.values():
            found = [summed(read(self.blobs, ref) for ref in tile.refs) for tile in page.tiles]
            assert [cell for tile in found for cell in tile] == summed([encode([cells])])
            assert page.summary == summarize([cells])
            for tile, own in zip(page.tiles, found, strict=True):
                assert tile.cells == len(own) <= SHAPE.tile_cells
                assert all(tile.lo <= key < tile.hi for key, _ in own)
                assert len(tile.additions) <= HARD.additions
