"""The catalog is read in parts while it changes, and a restore holds one day's receipts at a time."""

import asyncio
import os
import random
import tracemalloc

import pytest

from hypersum.control.restore import spill
from hypersum.control.restore.histories import FoundBatch, histories
from hypersum.control.restore.merge_histories import merge
from hypersum.control.restore.restored import Restored
from hypersum.deploy import backups
from hypersum.errors import Corrupt
from hypersum.periods import day_of, ranges_text
from hypersum.plan import records
from hypersum.plan.changes import Changes, in_turn
from hypersum.plan.day import Day
from hypersum.protocol import api
from hypersum.protocol.witness import Lineage
from hypersum.store import journal, layout, parts
from hypersum.store.catalog import HEAD
from hypersum.store.commits import Commits
from tests.records.model import MemoryCatalog
from tests.support.ops.backups import read_backup

PART_BYTES, VALUE_BYTES = 1000, 100


class Restless(MemoryCatalog):
    """Its replies come some turns late, so a page can show a commit of which the writer hasn't heard."""

    def __init__(self, chance):
        super().__init__()
        self.chance, self.states = chance, {}

    async def _late(self, reply):
        for _ in range(self.chance.randrange(20)):
            await asyncio.sleep(0)
        return reply

    async def read_from(self, start, enough_bytes):
        return await self._late(await super().read_from(start, enough_bytes))

    async def commit(self, **change):
        won = await super().commit(**change)
        self.states[self.entries[HEAD]] = self.entries
        return await self._late(won)


@pytest.mark.parametrize("seed", range(40))
def test_the_parts_make_the_catalog_of_one_commit_while_others_go_on(seed, monkeypatch):
    monkeypatch.setattr(parts, "PART_BYTES", PART_BYTES)
    catalog = Restless(chance := random.Random(seed))

    def key():
        return f"{chance.choice(['a', 'receipt', 'z'])}/{chance.randrange(100):02}"

    async def change(commits):
        while True:
            commits.stage_encoded({}, [key()[:-1]] * (chance.random() < 0.1))
            commits.stage_encoded({key(): chance.randbytes(VALUE_BYTES) for _ in range(2)})
            await commits.flush()

    async def read():
        first = {key(): chance.randbytes(VALUE_BYTES) for _ in range(300)}
        commits = await Commits.take_over(catalog, None, "writer", first)
        tasks = [asyncio.create_task(commits.run()), asyncio.create_task(change(commits))]
        found = [one async for one in parts.read_parts(commits)]
        assert not commits.listeners
        for task in tasks:
            task.cancel()
        return found

    found = asyncio.run(read())
    assert len(found) > 10 and [is_last for _, is_last in found] == [False] * (len(found) - 1) + [True]
    assert max(part.size for part, _ in found) < 2 * PART_BYTES
    whole = in_turn(part for part, _ in found).puts
    assert whole == catalog.states[whole[HEAD]]


def test_a_restores_memory_follows_its_largest_day(tmp_path, monkeypatch):
    monkeypatch.setattr(spill, "IN_MEMORY_BYTES", 1)
    days, receipts, size = [day_of(24 * number) for number in range(200)], 100, 1000
    lineage, own = records.encode(Lineage()), spill.Spill(tmp_path)

    def part(day):
        puts = {layout.receipt_key(day, at + 1): day.encode() * (size // 10) for at in range(receipts)}
        return Changes(puts | {layout.day_key(day): records.encode(Day(day, receipts))})

    tracemalloc.start()
    try:
        lost = FoundBatch.of(
            journal.Batch("lost", 0, 9, lineage, Changes()), [own.layer(part(day)) for day in days]
        )
        merged = merge(histories(FoundBatch("new", 0, 1, lineage, Changes()), [lost], ())[:1], 10**6)
        for day in days:
            found = spill.receipts_in(merged.receipts[day], day)
            assert {**found, layout.day_key(day): merged.entries[layout.day_key(day)]} == part(day).puts
        _, peak = tracemalloc.get_traced_memory()
    finally:
        tracemalloc.stop()
    assert peak < len(days) * receipts * size / 10


def test_no_commit_of_a_restore_leaves_one_historys_record_with_the_others_receipts(tmp_path, monkeypatch):
    monkeypatch.setattr("hypersum.store.commits.FULL_BYTES", 1)  # So each change has a commit of its own.
    catalog, own, days = Restless(random.Random(0)), spill.Spill(tmp_path), ["2027-01-04", "2027-01-05"]

    def records_of(history, count):
        keys = [layout.day_key(day) for day in days] + [layout.resent_key(day, count) for day in days]
        keys += [layout.receipt_key(day, number + 1) for day in days for number in range(count)]
        return dict.fromkeys(keys, history)

    async def restore():
        commits = await Commits.take_over(catalog, None, "writer", side := records_of(b"side", 3))
        running, layers = asyncio.create_task(commits.run()), [own.layer(Changes(records_of(b"true", 4)))]
        receipts = dict.fromkeys(days, layers)
        restored = Restored(dict(layers[0].rest.puts), 10**6, Lineage(), receipts, [own.layer(Changes(side))])
        await restored.add_receipts(commits)
        await restored.write(commits)
        running.cancel()

    asyncio.run(restore())
    assert len(catalog.states) > 10
    for state, day in ((state, day) for state in catalog.states.values() for day in days):
        count = {b"side": 3, b"true": 4}[history := state[layout.day_key(day)]]
        numbered = [key(day, n + 1) for n in range(count) for key in (layout.receipt_key, layout.resent_key)]
        if all(key in state for key in numbered[::2]):
            assert {state[key] for key in numbered if key in state} == {history}
    assert {key: value for key, value in catalog.entries.items() if "2027" in key} == records_of(b"true", 4)


@pytest.mark.parametrize(("after", "gap", "value"), [(10, 0, b"old"), (50, 50, b"newer")])
def test_a_checkpoint_that_lacks_a_part_is_used_only_to_narrow_a_gap(after, gap, value):
    lineage = records.encode(Lineage())
    batches = [
        FoundBatch("lost", 0, 10, lineage, Changes({"key": b"old"})),
        FoundBatch("lost", 0, 50, lineage, Changes({"key": b"newer"}), lacks_parts=True),
        FoundBatch("lost", after, 60, lineage, Changes({"other": b""})),
    ]
    found, _ = histories(FoundBatch("new", 0, 1, lineage, Changes()), batches, ())
    assert (found.gap, found.entries) == (gap, {"key": value, "other": b""})


def test_a_backup_that_is_cut_anywhere_is_damaged(tmp_path):
    saved = [api.BackupPart({"a": os.urandom(9)}), api.BackupPart({"b": b"2"}, ("a",), is_last=True)]
    path = tmp_path / "backup"
    assert backups.write(path, saved, "authority") == 2
    assert read_backup(path, "authority") == {"b": b"2"}
    whole = path.read_bytes()
    for end in range(whole.index(b"\n") + 1, len(whole)):
        path.write_bytes(whole[:end])
        with pytest.raises(Corrupt, match="is damaged"):
            backups.check(path, "authority")


def test_the_note_of_what_the_journal_lacks_is_bounded_and_then_asks_for_a_checkpoint():
    async def note(keys):
        commits = await Commits.take_over(MemoryCatalog(), None, "writer", {})
        own = journal.Journal(commits, b"", 1, Changes())
        noted = own.before(2, {f"receipt/day/{at}": b"" for at in range(keys)}, ())
        await commits.catalog.load(None)
        commits.stage_encoded(noted)
        running = asyncio.create_task(commits.run())
        await commits.flush()
        successor = await journal.Journal.attach(commits, b"")
        running.cancel()
        return successor.written

    assert (asyncio.run(note(10)), asyncio.run(note(300_000))) == (1, 0)


def test_every_day_is_named_in_few_words():
    days = ["2027-01-01", "2026-12-31", "2027-01-02", "2027-01-04", "2027-03-01", "2027-02-28"]
    assert ranges_text(days) == "2026-12-31..2027-01-02, 2027-01-04, 2027-02-28..2027-03-01"
