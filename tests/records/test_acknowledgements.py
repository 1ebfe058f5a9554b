"""An upload keeps the credit for what it added, whatever fails afterwards."""

import asyncio

import pytest
from msgspec.structs import replace

from hypersum.work.gathering import CapturesMissing, gather
from hypersum.work.intake import admit
from tests.records.model import DAYS
from tests.support.records.chains import PACKETS, chain_of


def test_an_upload_that_is_mended_and_ended_again_is_told_what_it_added():
    async def history():
        async with chain_of() as world:
            first, again = (world.pieces.segment(PACKETS, [400]) for _ in range(2))
            for segment, added in (first, len(PACKETS)), (again, 0):
                for mended_s in 0, 1:
                    mended = replace(segment, received_s=segment.received_s + mended_s)
                    assert (await admit(mended, world.pieces, world.index.offer)).new_packets == added
                    await world.fail_over()
                world.pieces.lost.add(segment.upload)
            [receipt] = (await world.index.ledger(first.days[0])).receipts
            assert receipt.segment.upload == again.upload

    asyncio.run(history())


def test_a_later_copy_gets_no_credit_for_a_capture_that_is_only_out_of_reach():
    async def history():
        async with chain_of() as world:
            for tap, packets in ("a", 600), ("b", 1000):
                await admit(
                    world.pieces.segment(PACKETS[:packets], [], tap=tap), world.pieces, world.index.offer
                )
            day, ledger = world.index.day(DAYS[0]), await world.index.ledger(DAYS[0])

            async def credits(is_lost):
                options = {"start": 0, "prefix": "", "distrusts": lambda _: True}
                found = await gather(world.pieces, day, ledger, is_lost=lambda _: is_lost, **options)
                return [receipt.packets for receipt in found.receipts]

            assert await credits(False) == [600, 400]
            world.pieces.lost.add(ledger.receipts[0].segment.upload)
            with pytest.raises(CapturesMissing):
                await credits(False)
            assert await credits(True) == [0, 1000]

    asyncio.run(history())
