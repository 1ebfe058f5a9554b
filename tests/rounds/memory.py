"""Real plans, leads and tasks over blobs in memory."""

import asyncio
import random
import time
from collections import Counter
from unittest.mock import patch

import numpy as np

from hypersum.errors import NotFound
from hypersum.matrix.cells import count_keys, sample_keys
from hypersum.matrix.keys import Section
from hypersum.matrix.summarize import summarize
from hypersum.matrix.summary import merge
from hypersum.matrix.tile import encode, slice_tile
from hypersum.periods import WHOLE_DAY
from hypersum.plan.bands import Plan, Shape, Worker
from hypersum.plan.manifest import Page, Period
from hypersum.plan.merging import HARD
from hypersum.plan.pages import read_tiles, summary_of
from hypersum.plan.stored import LeafEntry, Ref
from hypersum.store.cache import Cache
from hypersum.store.calls import Calls
from hypersum.store.room import Claims
from hypersum.work.adding import perform_together
from hypersum.work.band import lead
from hypersum.work.batching import Batching
from hypersum.work.indexes import Indexes
from tests.matrix.oracle import summed
from tests.simulation.loop import Loop

SHAPE = Shape(tile_cells=4000, fan_in=3)


class SteadyLoop(Loop):
    """Its threads never stall, which would give a task a second attempt at random."""

    def thread_delay_s(self):
        return 0.003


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

    async def part(self, part):
        return read(self.blobs, part.ref)

    async def save(self, blob, data, *, durable):
        self.blobs[blob] = data
        return Ref(blob, (self.name,), 0, len(data))

    async def compute(self, function):
        return function()


class Day:
    """Six workers in two teams, which add cells with a few busy rows to one hour."""

    def __init__(self, seed=0, folder=None):
        """With a `folder`, the workers keep indexes there."""
        self.blobs, self.periods, self.truth, self.orders = {}, {}, Counter(), []
        self.calls, self.indexes = 0, folder and Indexes(Cache(folder, Claims(), Calls()))
        self.homes = {}  # The node of each slot, where their names differ.
        self.pause_s = 60  # Between rounds.
        self._random = random.Random(seed)

    def part(self, part):
        return read(self.blobs, part.ref)

    @property
    def pages(self):
        """With the long top lists."""
        return {
            number: Page(
                merge(summary_of(self.part(band.summary)) for band in period.bands),
                read_tiles(self.part, period),
            )
            for number, period in self.periods.items()
        }

    @property
    def tiles(self):
        return read_tiles(self.part, self.periods[WHOLE_DAY]) if self.periods else ()

    @property
    def layers(self):
        return {ref for page in self.pages.values() for tile in page.tiles for ref in tile.refs}

    @property
    def starts(self):
        return tuple(band.lo for band in self.periods[WHOLE_DAY].bands)

    def leaf(self, packets, *, row=None, holder="a"):
        draw = self._random
        keys = [(row or int(4000 ** draw.random())) << 32 | draw.randrange(1 << 16) for _ in range(packets)]
        self.truth.update(keys)
        cells = count_keys(Section.SRC4, np.array(keys, np.uint64))
        self.blobs[blob := f"leaf-{len(self.blobs)}"] = data = encode([cells])
        samples = sample_keys([cells], SHAPE.sample_stride, draw.randrange(1000))
        return LeafEntry(0, Ref(blob, (holder,), 0, len(data)), len(cells), samples)

    def plan(self, leaves, round_id="1", down="", merge=False):
        workers = [Worker(name, int(name not in down)) for name in "abcdef"]
        plan = Plan(self.periods, leaves, workers, SHAPE, merge=merge)
        return plan.bands(plan.kept_starts() or plan.new_starts(self.tiles), "day", round_id)

    def worker_of(self, holder):
        return Worker(self.homes.get(holder, holder), 1)

    def send(self, worker, orders):
        self.orders += orders
        self.calls += 1
        return perform_together(Site(self.blobs, worker), orders, self.indexes)

    def run(self, bands, wrap=lambda band, dispatch: dispatch):
        """Return the inputs that were lost. With none, the day has the bands' result."""

        def run(band):
            site, dispatch = Site(self.blobs, band.team[0].id), wrap(band, Batching(self.send))
            return lead(site, band, dispatch, worker_of=self.worker_of)

        async def drive_all():
            return await asyncio.gather(*map(run, bands))

        # On virtual time, since a lead repeats the tasks that a slow machine holds up.
        with asyncio.Runner(loop_factory=SteadyLoop) as runner:
            results = runner.run(drive_all())
        if self.indexes:
            with patch("hypersum.work.indexes.monotonic", lambda: time.monotonic() + self.pause_s):
                asyncio.run(self.indexes.catch_up(Site(self.blobs, "a"), 60))
        if not (lost := {result.lost for result in results if result.lost}):
            for number in results[0].stored:
                self.periods[number] = Period(0, 0, 0, bands=tuple(one.stored[number] for one in results))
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
