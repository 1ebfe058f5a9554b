"""No offer can cost the coordinator its term or its memory."""

import asyncio
import sys

import pytest
from msgspec.structs import replace

from hypersum.capture.census import HourCount, PieceCensus
from hypersum.errors import ChainEnded, Refused
from hypersum.plan.admission import Offer
from hypersum.plan.receipt import Segment
from hypersum.plan.stored import LeafEntry, Piece, Ref, Stored, Stripe, pack
from hypersum.store.catalog import MAX_COMMIT_BYTES
from tests.records.model import DAYS
from tests.support.records.chains import PACKETS, chain_of


def test_a_file_whose_receipts_fit_in_no_commit_is_refused():
    async def history():
        async with chain_of(100) as world:
            segment = world.pieces.segment(((0, "x"), (1, "y")), [])
            stripe = Stripe("", (), (1,), (bytes(1000),))
            large = Stored((stripe,) * (MAX_COMMIT_BYTES // 2000))  # Each of its two days records them all.
            with pytest.raises(Refused, match="split it"):
                await world.index.offer(Offer(replace(segment, stored=large)))
            assert [world.index.day(day).receipts for day in DAYS] == [1, 0]
            assert (await world.index.offer(Offer(segment))).ack.new_packets == 2

    asyncio.run(history())


def test_the_days_that_a_parent_makes_up_are_not_loaded():
    async def history():
        async with chain_of(100) as world:
            parent = world.acknowledged[0][1]
            parent = replace(parent, days=(*parent.days, ("made up", parent.identity)))
            with pytest.raises(ChainEnded):
                await world.index.offer(Offer(world.pieces.segment(PACKETS[:200], [], parent=parent)))
            assert not world.index.is_loaded("made up")

    asyncio.run(history())


def test_a_file_from_a_wrong_clock_never_holds_the_coordinator_for_long():
    """Work is counted in calls of Python functions. Two million take as long as being replaced does."""
    hours = [HourCount(24 * (at // 5) + at % 5, 1, 0, ((0, 1),), 0, 0) for at in range(2000)]
    leaves = [LeafEntry(hour.epoch_hour, Ref("", (), 0, 0), 1, ()) for hour in hours]
    census = PieceCensus(0, 2000, b"identity", b"head", b"start", tuple(hours), {}, False, {})
    stray, turns = Segment("1-a", "east", "stray.pcap", 0, pack([Piece(0, 1, census, tuple(leaves))])), [0]

    def count_call(*_):
        turns[-1] += 1

    async def history():
        async with chain_of(100) as world:
            offering = asyncio.ensure_future(world.index.offer(Offer(stray)))
            sys.settrace(count_call)
            try:
                while not offering.done():
                    turns.append(0)
                    await asyncio.sleep(0)
            finally:
                sys.settrace(None)
            assert offering.result().ack.new_packets == 2000

    asyncio.run(history())
    assert max(turns) < 400_000


def test_a_file_whose_days_have_records_that_fit_in_no_commit_is_refused():
    async def history():
        async with chain_of(100) as world:
            for day in DAYS:
                world.index.days[day] = replace(
                    world.index.day(day), signed_off=("t" * (MAX_COMMIT_BYTES // 2),)
                )
            with pytest.raises(Refused, match="split it"):
                await world.index.offer(Offer(world.pieces.segment(((0, "x"), (1, "y")), [])))
            await world.commits.flush()

    asyncio.run(history())
