"""Histories of compacted appends that random ones seldom reach."""

import asyncio
from unittest.mock import patch

import pytest
from msgspec.structs import replace

from hypersum.archive.columns import begin_with
from hypersum.plan import records
from hypersum.plan.compaction import RUN_APPENDS, compaction, runs
from hypersum.plan.receipt import VOID
from hypersum.plan.stored import pack
from hypersum.work.gathering import CapturesMissing, gather
from tests.records.model import DAYS
from tests.support.records.chains import PACKETS, chain_of


async def compact(world):
    """Compact the first run, and return the day's receipts."""
    ledger = await world.index.ledger(DAYS[0])
    run, _ = next(runs(ledger, ledger.receipts[-1].segment.chain, world.index.day(DAYS[0]), ()))
    first, last = ledger.receipts[run[0]].segment, ledger.receipts[run[-1]].segment
    for _ in range(20):  # A round that starts afresh lists no compaction.
        world.stored[0][first.head] = run, world.pieces.segment(PACKETS[: last.end], [], parent=first.parent)
        await world.round(0)
        if ledger.receipts[run[0]] is VOID:
            return ledger.receipts
    pytest.fail("no round listed the compaction")


def test_a_fork_from_within_a_lost_run_is_no_proof_of_the_packets_before_it():
    async def history():
        async with chain_of(100, 200, 300) as world:
            await world.upload(PACKETS[:200] + ((0, "b"),) * 50, world.acknowledged[1][1])
            await world.round(0)
            lost = (await compact(world))[2]
            world.pieces.lost.add(lost.segment.upload)
            day, ledger = world.index.day(DAYS[0]), await world.index.ledger(DAYS[0])
            options = {"start": 0, "prefix": "", "distrusts": lambda _: True}
            with pytest.raises(CapturesMissing):
                await gather(world.pieces, day, ledger, **options)
            assert (
                await gather(world.pieces, day, ledger, may_leave_out={lost.segment.key}, **options)
            ).left_out == (
                3,
                4,
            )

    asyncio.run(history())


def test_a_run_is_compacted_only_once_the_table_has_its_last_append():
    async def history():
        async with chain_of(100, 200) as world:
            with patch.object(world, "add_table"):
                await world.upload(PACKETS[:300], world.acknowledged[-1][1])
                await world.round(0)
            day, ledger = world.index.day(DAYS[0]), await world.index.ledger(DAYS[0])
            joined = world.pieces.segment(PACKETS[:300], [])
            assert day.included == 3 and not compaction(ledger, day, [0, 1, 2], joined)
            world.add_table(DAYS[0])
            assert compaction(ledger, world.index.day(DAYS[0]), [0, 1, 2], joined)

    asyncio.run(history())


def test_a_run_has_the_tunnelled_packets_of_appends_that_an_earlier_release_kept_only_by_piece():
    async def history():
        async with chain_of(100, 200, 300) as world:
            world.add_table(DAYS[0])
            day, ledger = world.index.day(DAYS[0]), await world.index.ledger(DAYS[0])
            joined = world.pieces.segment(PACKETS[:300], [])
            pieces = [replace(one, census=in_tunnels(one.census)) for one in joined.pieces]
            found = compaction(ledger, day, [0, 1, 2], replace(joined, packed=pack(pieces)))
            assert sum(hour.tunnelled[0] for hour in found.receipt.hours) == 300

    def in_tunnels(census):
        return replace(census, hours=tuple(replace(one, tunnelled=(one.packets,)) for one in census.hours))

    asyncio.run(history())


def test_the_new_bytes_of_a_runs_last_append_do_not_stand_in_for_the_whole_run():
    async def history():
        async with chain_of(100, 200, 300) as world:
            world.pieces.lost.add((await world.index.ledger(DAYS[0])).receipts[2].segment.upload)
            await world.upload(PACKETS[:300], world.acknowledged[1][1])
            before = list(await compact(world))
            await world.fail_over()
            assert (await world.index.ledger(DAYS[0])).receipts == before
            assert [receipt.packets for receipt in before] == [0, 0, 300]

    asyncio.run(history())


def test_archived_bytes_fit_the_same_appends_once_those_are_compacted_and_no_others():
    async def receipts_of(*ends):
        async with chain_of(*ends) as world:
            return list((await world.index.ledger(DAYS[0])).receipts), list(await compact(world))

    appends, compacted = asyncio.run(receipts_of(100, 200, 300))
    others, other_run = asyncio.run(receipts_of(100, 200, 250))
    assert all(begin_with(later, appends[:end]) for later in (appends, compacted) for end in (1, 2, 3))
    assert not any(begin_with(one, other) for one in (appends, compacted) for other in (others, other_run))
    assert not begin_with(appends[:2], appends)


def test_a_quiet_taps_file_ends_as_one_receipt_however_many_appends_it_had():
    async def history():
        async with chain_of(*range(100, 100 + 3 * RUN_APPENDS)) as world:
            for _ in range(4):
                receipts = await compact(world)
            [receipt] = [receipt for receipt in receipts if receipt is not VOID]
            assert (receipt.packets, receipt.compacts_from) == (99 + 3 * RUN_APPENDS, 1)
            [listed] = world.lists[0]
            assert await world.read(listed.part) == records.encode([3 * RUN_APPENDS - 1, receipt])

    asyncio.run(history())
