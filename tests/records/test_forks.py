"""Two histories of one catalog are joined, and each capture keeps the bytes that still exist."""

import asyncio
from collections import Counter

import pytest
from msgspec.structs import replace

from hypersum.errors import Unavailable
from tests.records.model import DAYS
from tests.support.records.chains import PACKETS, chain_of
from tests.support.records.forks import join, take_in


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
            await join(world, common, ends)
            assert not await take_in(world, world.read)
            [receipt] = (await world.index.ledger(DAYS[0])).receipts
            assert [receipt.segment.upload] == list(uploads.values())
            assert world.index.day(DAYS[0]).packets == 200

    asyncio.run(history())


@pytest.mark.parametrize("readable", [False, True])
def test_the_archived_receipts_of_a_side_history_are_taken_in_or_leave_a_doubt(readable):
    async def history():
        async with chain_of() as world:
            await world.commits.flush()
            common, ends = dict(world.catalog.entries), {}
            for name, rounds in ("side", 1), ("main", 2):
                world.catalog.entries, world.truth, world.cells = dict(common), [set()], [Counter()]
                await world.take_over()
                await world.upload(((0, name),) * 200)
                for _ in range(rounds):
                    await world.round(0, afresh=True)
                world.index.put(replace(world.index.day(DAYS[0]), archived=1))
                await world.commits.flush()
                ends[name] = dict(world.catalog.entries)
                if name == "side" and not readable:
                    world.blobs.clear()

            async def read(part):
                if part.digest not in world.blobs:
                    raise Unavailable("no holder answers")
                return await world.read(part)

            await join(world, common, ends)
            assert await take_in(world, read) != readable
            day = world.index.day(DAYS[0])
            assert (day.packets, day.doubtful) == ((400, False) if readable else (200, True))

    asyncio.run(history())
