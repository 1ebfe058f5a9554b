"""An upload whose answer was lost is told the same again."""

import asyncio

from msgspec.structs import replace

from hypersum.work.intake import admit
from tests.records.test_compaction import PACKETS, chain_of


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
