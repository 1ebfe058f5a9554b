"""A catalog and its model, changed together."""

import asyncio
import random
from collections import Counter
from contextlib import suppress

from msgspec.structs import astuple, replace

from hypersum.control.restore.histories import FoundBatch, histories
from hypersum.control.restore.merge_histories import joined, merge
from hypersum.errors import ChainEnded, Refused, Unavailable
from hypersum.plan import records
from hypersum.plan.compaction import compaction
from hypersum.plan.day import Snapshot
from hypersum.plan.manifest import Manifest, Part
from hypersum.plan.stored import Ref
from hypersum.protocol.witness import Lineage, Witness
from hypersum.store.blob_names import new_owner
from hypersum.store.catalog import HEAD
from hypersum.store.commits import Commits, decode_head
from hypersum.store.index import DayIndex, read_list
from hypersum.store.journal import Batch, Journal
from hypersum.work.gathering import CapturesMissing, gather
from hypersum.work.intake import admit
from hypersum.work.lists import write_lists
from tests.records.model import DAYS, MemoryCatalog, MemoryPieces, oracle, packets_of, parent_after


class World:
    taps = "ab"
    meddles = 0.3  # How often a capture comes while a round is listing a compaction.

    def __init__(self, seed):
        self.random, self.pieces, self.catalog = random.Random(seed), MemoryPieces(), MemoryCatalog()
        self.blobs, self.journalled, self.tasks, self.lineage = {}, [], [], Lineage()
        self.truth, self.cells = [set(), set()], [Counter(), Counter()]
        self.lists, self.stored, self.compacted = [(), ()], [{}, {}], set()
        self.acknowledged = []  # Contents, each with its Parent and the days not deleted since.

    async def take_over(self):
        for task in self.tasks:
            task.cancel()
        await asyncio.gather(*self.tasks, return_exceptions=True)
        if old := self.catalog.entries.get(HEAD):
            self.lineage = self.lineage.after(Witness(decode_head(old).term_id, decode_head(old).commit))
        self.commits = await Commits.take_over(self.catalog, old, "", {})
        self.journal = await Journal.attach(self.commits, records.encode(self.lineage))
        self.stored = [{}, {}]
        self.index = await DayIndex.load(self.commits, self.read)
        self.tasks = list(map(asyncio.create_task, (self.commits.run(), self.journal.run(self.save_batch))))

    async def save(self, blob, data, durable):
        self.blobs[records.digest(data)] = data
        return Ref(blob, (), 0, len(data))

    async def save_batch(self, part, data):
        self.journalled.append(FoundBatch(*astuple(Batch.decode(data))))
        return Ref(part, (), 0, len(data))

    async def read(self, part):
        return self.blobs[part.digest]

    def part(self, value):
        data = records.encode(value)
        self.blobs[digest := records.digest(data)] = data
        return Part(Ref(f"{DAYS[0]}/{new_owner(self.commits.head.commit)}.part", (), 0, 0), digest)

    def draw(self, start=()):
        packets, day = list(start), start[-1][0] if start else int(self.random.random() < 0.2)
        for _ in range(self.random.randint(1, 4)):
            day = 1 - day if self.random.random() < (0.05 if day else 0.25) else day
            packets += [(day, self.random.choice("aaab"))] * self.random.choice([1, 33, 49, 50, 50, 51])
        return tuple(packets)

    async def upload(self, packets, parent=None):
        first = parent.packets if parent else 0
        cuts = [self.random.randint(0, len(packets)) for _ in range(self.random.randint(0, 3))]
        segment = self.pieces.segment(packets, cuts, parent=parent, tap=self.random.choice(self.taps))
        try:
            await admit(segment, self.pieces, self.index.offer)
        except ChainEnded:
            raise
        except Refused:
            expired = any(day.expired for day in self.index.days.values())
            assert self.pieces.lost or expired, "nothing is gone, so every comparison can be made"
            return
        self.acknowledged.append((packets, parent_after(packets, parent), {day for day, _ in packets}))
        for day in {day for day, _ in packets[first:]}:
            self.truth[day].add(packets)

    async def send(self):
        olds = list(self.pieces.contents.values())
        base = self.random.choice(olds) if olds and self.random.random() < 0.8 else ()
        cut = base[: self.random.randint(0, len(base))] if self.random.random() < 0.6 else base
        await self.upload(cut if cut and self.random.random() < 0.35 else self.draw(cut))

    async def append(self):
        """From any point, as after a power cut, a deletion, or an upload that was never acknowledged."""
        if not self.acknowledged:
            return
        packets, parent, days = self.random.choice(self.acknowledged)
        is_open = len(packets) >= 100 and days == {day for day, _ in packets}
        is_open &= self.compacted.isdisjoint(identity for _, identity in parent.days)
        if self.random.random() < 0.1:
            parent, is_open = parent_after(packets := self.draw(packets), parent), False
        try:
            await self.upload(self.draw(packets), parent)
        except ChainEnded:
            assert not is_open
        else:
            assert len(packets) >= 100

    async def round(self, number=None, afresh=False):
        number = self.random.randrange(2) if number is None else number
        day, ledger = self.index.day(name := DAYS[number]), await self.index.ledger(name)
        start = 0 if not day.expired and (afresh or self.random.random() < 0.2) else day.included
        lost = self.pieces.lost
        try:
            new = await gather(
                self.pieces, day, ledger, start=start, prefix="", distrusts=lambda r: r.blob in lost
            )
        except CapturesMissing:
            assert any(receipt.segment.upload in lost for receipt in ledger.receipts[start:])
            return
        cells_before = self.cells[number]
        self.cells[number] = (self.cells[number] if start else Counter()) + packets_of(new.leaves)
        assert self.cells[number] == oracle(self.truth[number], number)
        if not day.receipts:
            return
        stored, self.stored[number] = self.stored[number].values(), {}
        found = (compaction(ledger, day, *one) for one in stored if one[1].upload not in lost)
        compactions, base = [one for one in found if one and start], self.lists[number] if start else ()
        lists = await write_lists(self, "", base, ledger.receipts[:start], new.receipts, compactions)
        root = self.part(Manifest(name, 0, day.receipts, 0, {}, lists, {}, (), {}))
        members = [ledger.receipts[index].segment for one in compactions for index in one.indexes]
        if compactions and self.random.random() < self.meddles:
            await self.send()
        pointer = Snapshot(root, day.last_version + 1, day.receipts, 0, 0.0)
        try:
            self.index.point(name, pointer, new.receipts, compactions)
        except Unavailable:
            self.cells[number] = cells_before
            return
        self.add_table(name)
        self.lists[number] = lists
        self.compacted |= {member.identity for member in members} - {
            one.receipt.segment.identity for one in compactions
        }
        self.pieces.deleted |= {member.upload for member in members}
        listed = [
            receipt for run in lists for receipt in records.each_listed(await read_list(self.read, run))
        ]
        assert sum(receipt.packets for receipt in listed) == self.cells[number].total()
        assert self.index.day(name).packets == sum(receipt.packets for receipt in ledger.receipts)
        assert (
            self.index.day(name).packets == oracle(self.truth[number], number).total()
            or self.index.day(name).is_behind
        )

    def add_table(self, name):
        """Record a step that brings the day's table up to its links, without which nothing is compacted."""
        day = self.index.day(name)
        self.index.put(day.with_table(day, replace(day.next_table, cutoff=day.included)))

    async def expire(self):
        day = self.index.day(self.random.choice(DAYS))
        self.index.put(replace(day, expired=day.published))
        kept = set()
        for name in DAYS:
            receipts = (await self.index.ledger(name)).receipts[self.index.day(name).expired :]
            kept |= {receipt.segment.upload for receipt in receipts}
        self.pieces.lost |= self.pieces.contents.keys() - kept

    async def lose(self):
        if self.pieces.contents:
            self.pieces.lost.add(self.random.choice(list(self.pieces.contents)))

    async def delete(self):
        self.index.delete(DAYS[number := self.random.randrange(2)])
        self.truth[number], self.cells[number] = set(), Counter()
        for _, _, days in self.acknowledged:
            days.discard(number)

    async def restore(self):
        """The journal alone must give back the catalog."""
        await self.journal.secure()
        empty = FoundBatch(
            "new", 0, 1, records.encode(Lineage()), Batch.of_catalog(self.catalog.entries, b"").changes
        )
        found = histories(
            replace(empty, changes=type(empty.changes)()),
            self.random.sample(self.journalled, len(self.journalled)),
            witnesses=(),
        )
        assert found[0].whole
        assert merge(joined(found), 0).entries == empty.changes.puts

    async def fail_over(self):
        await self.commits.flush()  # Committed, and perhaps not yet journalled.
        await self.take_over()

    def steps(self):
        steps = [self.send] * 7 + [self.append] * 3 + [self.round] * 4
        return [*steps, self.expire, self.lose, self.delete, self.restore, self.fail_over]

    async def run(self):
        await self.take_over()
        steps = self.steps()
        try:
            for _ in range(16):
                await self.random.choice(steps)()
            for number in 0, 1:
                await self.round(number)
                if self.pieces.deleted:  # What was compacted must load, and count again, as it was.
                    self.index.evict(DAYS[number])
                    await self.round(number, afresh=True)
        finally:
            for task in self.tasks:
                task.cancel()
                with suppress(asyncio.CancelledError):
                    await task
