"""Two histories of one catalog are joined, and each capture keeps the bytes that still exist."""

import asyncio
from types import SimpleNamespace

import pytest

from hypersum.control.merging import History, merge
from hypersum.control.recovery import Doubt, finish_restore
from tests.records.model import DAYS
from tests.records.test_compaction import PACKETS, chain_of


@pytest.mark.parametrize("sent_before_the_fork", [False, True])
@pytest.mark.parametrize("lost", ["main", "side"])
def test_a_capture_that_both_histories_took_keeps_its_whole_copy(sent_before_the_fork, lost):
    async def history():
        async with chain_of(*[200] * sent_before_the_fork) as world:
            await world.commits.flush()
            common, ends, uploads = dict(world.catalog.entries), {}, {}
            world.pieces.lost |= world.pieces.contents.keys()
            for name in "side", "main":
                world.catalog.entries = dict(common)
                await world.take_over()
                await world.upload(PACKETS[:200])
                await world.commits.flush()
                ends[name], uploads[name] = dict(world.catalog.entries), list(world.pieces.contents)[-1]
            world.pieces.lost.add(uploads.pop(lost))
            world.catalog.entries |= merge([History(ends[name], True) for name in ("main", "side")])
            await world.take_over()
            term = SimpleNamespace(commits=world.commits, now_s=lambda: 0)
            assert await finish_restore(term, world.index, world.pieces, Doubt()) == Doubt()
            [receipt] = (await world.index.ledger(DAYS[0])).receipts
            assert [receipt.segment.upload] == list(uploads.values())
            assert world.index.day(DAYS[0]).packets == 200

    asyncio.run(history())
