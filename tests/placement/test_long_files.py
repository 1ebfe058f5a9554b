"""Counting a file of many pieces again."""

import asyncio
from unittest.mock import patch

from hypersum.node.recounting import NodePieces
from hypersum.protocol import api
from tests.placement.site import STRIPED, capture, day_after, run

DAY, PIECES = day_after(-1), 10


def test_a_file_that_lacks_its_carries_and_its_first_piece_is_named_after_few_tries(tmp_path):
    remake, tries = NodePieces._remake, []

    async def counted(pieces, source, blob):
        tries.append(blob)
        return await remake(pieces, source, blob)

    async def scenario(site):
        machines = await site.found("aaa")
        await site.fill([-1], sizes=[PIECES * STRIPED])
        for machine in machines:
            for name, path in machine.blobs().items():
                if ".carry-" in name or ".piece-0-" in name:
                    path.unlink()
        await site.ask(api.Rebuild(DAY))
        while not (status := await site.ask(api.GetDay(DAY))).waiting_for:
            assert len(tries) < 10 * PIECES**2, "the tries multiply"
            await asyncio.sleep(0.1)
        assert "no copy can be reached" in status.waiting_for and len(set(tries)) >= PIECES - 1
        await site.send(capture(DAY, 0, PIECES * STRIPED))
        await site.publish(DAY, api.Rebuild)

    with patch.object(NodePieces, "_remake", counted), patch("tests.placement.site.PIECE_BYTES", 2**15):
        run(scenario, tmp_path)


def test_a_rebuild_ends_though_no_coordinator_lasts_as_long_as_it_takes(tmp_path):
    count = NodePieces._count_here

    async def slowly(pieces, job):
        async with turns.setdefault(pieces, asyncio.Lock()):
            await asyncio.sleep(10)
        return await count(pieces, job)

    async def scenario(site):
        await site.found("aaa")
        await site.fill([-1], sizes=[20] * 12)
        with patch.object(NodePieces, "_count_here", slowly):
            goal = await site.ask(api.Rebuild(DAY))
            for _ in range(10):
                await asyncio.sleep(25)
                site.stop(leader := await site.coordinator())
                await site.start(leader)
            assert goal.is_reached(await site.ask(api.GetDay(DAY)))

    turns = {}
    run(scenario, tmp_path)
