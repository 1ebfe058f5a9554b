"""A term ends only once all its tasks have, so none may miss its cancellation."""

import asyncio
from unittest.mock import AsyncMock, MagicMock

import pytest

from hypersum.control.nodes.heartbeat import Heartbeats
from tests.simulation.loop import simulate


@pytest.mark.parametrize("turns", range(1, 5))
def test_heartbeats_stop_even_if_one_has_just_been_asked_for(turns):
    async def scenario():
        heartbeats = Heartbeats(MagicMock(**{"state.quiet": set()}), MagicMock())
        heartbeats._beat = AsyncMock()
        running = asyncio.create_task(heartbeats.run())
        await heartbeats.reach(1)
        asking = asyncio.create_task(heartbeats.fresh())
        for _ in range(turns):
            await asyncio.sleep(0)
        running.cancel()
        await asyncio.wait([running], timeout=2)
        asking.cancel()
        assert running.cancelled()

    simulate(scenario(), 0)
