"""From Python 3.14 on, a thread's result may be taken before the calls that it has left for the loop."""

import asyncio
from unittest.mock import AsyncMock, MagicMock

from hypersum.errors import NotFound
from hypersum.node import recounting


def test_a_carry_that_comes_after_its_count_has_ended_is_kept(monkeypatch):
    async def count(*_, on_carry, **__):
        asyncio.get_running_loop().call_soon(on_carry, b"carry")

    monkeypatch.setattr(recounting, "_require_carries", lambda _: None)
    node = MagicMock(_carry=AsyncMock())
    node._storage.on_read, node._counting.count = AsyncMock(side_effect=NotFound("gone")), count
    assert asyncio.run(recounting.NodePieces._remake(node, MagicMock(), "blob")) == b"carry"
    node._storage.blobs.put.assert_called_once_with("blob", b"carry", synced=False)
