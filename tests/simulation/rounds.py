"""A cheap schedule: the planner, leads, rounds, index and commits, with rival writers and flaky workers."""

import asyncio
import io
import os
import random
from contextlib import suppress
from functools import cache

from hypersum.capture.pieces import count_piece, identities
from hypersum.capture.searching import search
from hypersum.errors import NotFound, Unavailable
from hypersum.matrix.tile import slice_tile
from hypersum.plan import records
from hypersum.plan.bands import Shape, Worker
from hypersum.plan.receipt import Receipt, Segment
from hypersum.plan.stored import LeafEntry, Piece, Ref, pack
from hypersum.store.catalog import HEAD
from hypersum.store.commits import Commits
from hypersum.store.index import DayIndex
from hypersum.work.adding import perform
from hypersum.work.band import lead
from hypersum.work.gathering import Gathered, gather
from hypersum.work.intake import admit
from hypersum.work.round import Contents, Round, read_contents
from tests.simulation.captures import draw_files
from tests.simulation.judge import Judge
from tests.simulation.loop import DAY, Process
from tests.simulation.network import CATALOG, MemoryCatalog, Network, Records

STORM_S = 6
RECOVERY_S = 120


@cache
def _count(data, skip):
    leaves = []
    return count_piece(
        io.BytesIO(data), None, last=True, on_leaf=leaves.append, skip=skip, sample_stride=1
    ), leaves


class Site:
    """One worker's view of the blobs. Its partials go when it crashes, and durable blobs never do."""

    def __init__(self, world, name):
        self.world, self.name, self.process, self.partials = world, name, Process(name), []

    def crash(self):
        self.process.dead, self.process = True, Process(self.name)
        for blob in self.partials:
            self.world.blobs.pop(blob, None)

    async def _read(self, ref):
        await asyncio.sleep(self.world.network.delay_s())
        if ref.blob not in self.world.blobs:
            self.world.judge.tally["reads of lost partials"] += 1
            raise NotFound(ref.blob)
        return self.world.blobs[ref.blob][ref.offset : ref.offset + ref.size]

    async def slice(self, ref, lo, hi):
        data = await self._read(ref)
        return slice_tile(lambda offset, size: data[offset : offset + size], ref.size, lo, hi)

    async def part(self, part):
        return records.checked(part, await self._read(part.ref))

    async def save(self, blob, data, *, durable):
        await asyncio.sleep(self.world.network.delay_s())
        self.world.blobs[blob] = data
        self.world.judge.written(self.name, blob, data, durable)
        self.partials += [] if durable else [blob]
        return Ref(blob, (self.name,), 0, len(data))

    async def compute(self, function):
        return function()


class Pieces:
    """Each file is one piece, and its bytes are never lost."""

    def __init__(self, world):
        self.world, self._data = world, {}

    async def segment(self, file):
        self._data[file.name], upload = file.data, os.urandom(8).hex()
        pieces = (await self._piece(file.data, 0),)
        return Segment(upload, file.tap, file.name, random.random(), pack(pieces), path=b"path")

    async def _piece(self, data, skip):
        (census, leaves), entries = _count(data, skip), []
        for leaf in leaves:
            ref = await self.world.anywhere().save(os.urandom(8).hex(), leaf.data, durable=True)
            entries.append(LeafEntry(leaf.epoch_hour, ref, leaf.cells, leaf.samples))
        return Piece(0, len(data), census, tuple(entries), skip=skip)

    async def count(self, jobs, prefix):
        return [await self._piece(self._data[job.segment.name], job.skip) for job in jobs]

    async def identities(self, segment, index, after):
        await asyncio.sleep(self.world.network.delay_s())
        return identities(io.BytesIO(self._data[segment.name]), None, last=True, after=after)

    async def search(self, segment, index, query):
        return search(io.BytesIO(self._data[segment.name]), None, query, last=True, is_ordered=False)

    async def is_whole(self, segment):
        return True


class World:
    def __init__(self):
        self.network, self.stored = Network(), Records(Process(CATALOG))
        self.files = draw_files(random.randint(2, 5), midnight=False)
        self.judge = Judge(self.stored, self.files)
        self.shape = Shape(tile_cells=random.choice([8, 32, 120, 120, 120]), fan_in=random.randint(2, 3))
        self.sites = {str(n): Site(self, str(n)) for n in range(random.randint(1, 5))}
        self.blobs, self.writers, self.down = {}, [], set()
        self.pieces = Pieces(self)

    def anywhere(self):
        return random.choice(list(self.sites.values()))

    async def dispatch(self, worker, order):
        site = self.sites[worker]
        attempt = (process := site.process).spawn(perform(site, order))
        if self.network.happens("doubled"):
            process.spawn(perform(site, order))
        while not attempt.done() and not process.dead:
            await asyncio.wait([attempt], timeout=0.5)
        if not attempt.done() or self.network.happens("lost"):
            raise Unavailable(f"{worker} doesn't answer")
        if self.network.happens("lost"):
            site.crash()  # With the partial that it has just reported.
        return attempt.result()

    async def gathered(self, files):
        """Return what a round adds of unrelated files."""
        segments = [await self.pieces.segment(file) for file in files]
        receipts = [Receipt(segment, 0, 0, (), ()).adding(0, segment.pieces) for segment in segments]
        return Gathered(receipts, [leaf for segment in segments for leaf in segment.pieces[0].leaves], ())

    async def offer(self, offer):
        async def answer(index):
            verdict = await index.offer(offer)
            await index.commits.flush()
            return verdict

        while True:
            with suppress(Unavailable, TimeoutError):
                process, index = random.choice(self.writers[-2:])
                verdict = await asyncio.wait_for(asyncio.shield(process.spawn(answer(index))), 2)
                if not self.network.happens("lost"):
                    return verdict
            await asyncio.sleep(0.2)

    async def add(self, index):
        ledger, day = await index.ledger(DAY), index.day(DAY)
        site, workers = self.anywhere(), [Worker(name, 1) for name in self.sites]
        round_ = Round(site, day=DAY, round_id=os.urandom(8).hex(), shape=self.shape)
        base = await read_contents(site, day.newest.manifest) if day.newest else Contents()
        new = await gather(
            self.pieces, day, ledger, start=base.cutoff, prefix=round_.prefix, distrusts=lambda _: False
        )
        contents = await round_.add(
            base,
            ledger.receipts[: base.cutoff],
            new,
            workers,
            lambda band: lead(self.anywhere(), band, self.dispatch, lambda: self.down),
            merge=day.receipts % 2 == 1,
        )
        pointer, _ = await round_.write(contents, version=day.last_version + 1)
        index.point(DAY, pointer, new.receipts)
        for band in round_.bands:
            self.judge.tally["second attempts"] += band.attempts - sum(level.tasks for level in band.levels)
            self.judge.tally["trees of three or more levels"] += len(band.levels) >= 3
        self.judge.tally["rounds of several bands"] += len(round_.bands) > 1

    async def write(self, process, pace_s):
        """Take the catalog over, whether or not its writer is alive, and publish whatever it lacks."""
        catalog = MemoryCatalog(self.network, process.name, self.stored)
        with suppress(Unavailable):
            commits = await Commits.take_over(catalog, (await catalog.read(HEAD)).get(HEAD), "writer", {})
            index = await DayIndex.load(commits, self.anywhere().part)
            self.writers.append((process, index))
            committing = asyncio.create_task(commits.run())
            while not committing.done():
                await asyncio.sleep(pace_s)
                with suppress(Unavailable):
                    if index.day(DAY).included < index.day(DAY).receipts:
                        await self.add(index)

    async def replace_writer(self):
        count = len(self.writers)
        while len(self.writers) == count:
            process = Process("writer")
            process.spawn(self.write(process, random.choice([0.5, 3, 3])))
            await asyncio.sleep(0.5)

    async def strike(self):
        await asyncio.sleep(random.uniform(0, STORM_S))
        site, (writer, _) = self.anywhere(), self.writers[-1]
        kind = random.choice(["worker crash", "worker pause", "writer crash", "writer pause", "rival"])
        self.judge.tally[kind] += 1
        paused = {"worker pause": site.process, "writer pause": writer}.get(kind, Process("nobody"))
        paused.paused = True
        if kind == "worker crash":
            site.crash()
        writer.dead |= kind == "writer crash"
        if kind.startswith("worker"):
            self.down.update(random.sample([site.name], random.randrange(2)))
        else:
            await self.replace_writer()
        await asyncio.sleep(random.uniform(0, 4))
        paused.resume()
        self.down.discard(site.name)

    async def send(self, file):
        await asyncio.sleep(random.uniform(0, STORM_S))
        ack = await admit(await self.pieces.segment(file), self.pieces, self.offer)
        self.judge.on_ack(file, ack, 0, {})


async def run():
    world = World()
    network, judge = world.network, world.judge
    await world.replace_writer()
    network.late, network.lost, network.doubled = (random.choice([0.01, 0.1]) for _ in range(3))
    sending = asyncio.gather(*map(world.send, [*world.files, random.choice(world.files)]))
    await asyncio.gather(asyncio.sleep(STORM_S), *(world.strike() for _ in range(random.randint(1, 5))))
    network.late = network.lost = network.doubled = 0
    await asyncio.sleep(1)
    await world.replace_writer()
    try:
        async with asyncio.timeout(RECOVERY_S):
            await sending
            while judge.day(DAY).published < judge.day(DAY).receipts:
                await asyncio.sleep(0.5)
        judge.on_published(DAY, world.files)
    except TimeoutError:
        judge.require(False, "progress", "the day is never published")
    judge.tally += network.tally
    return judge
