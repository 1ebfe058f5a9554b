"""A caller that leaves at the wrong moment puts no traceback in a node's log."""

import asyncio
import gc
from types import SimpleNamespace
from unittest.mock import AsyncMock, Mock

import pytest

from hypersum.errors import Unavailable
from hypersum.node import recounting
from hypersum.server.replies import _Reply


def test_a_reply_on_a_connection_without_its_socket_fails_as_any_lost_connection_does():
    request = SimpleNamespace(transport=Mock(get_extra_info=lambda _: None))
    response = AsyncMock(prepare=AsyncMock(side_effect=ConnectionResetError))
    with pytest.raises(ConnectionResetError):
        asyncio.run(_Reply(request).start(response, b"head"))


def test_a_carry_whose_remaking_fails_after_its_callers_have_gone_is_nobodys_error(monkeypatch):
    async def scenario():
        asyncio.get_running_loop().set_exception_handler(lambda _, context: logged.append(context))
        pieces = recounting.NodePieces(Mock(follower=Mock(me=Mock(cores=1))), None, None)
        gone = asyncio.Event()

        async def fail_later(*_):
            await gone.wait()
            raise Unavailable("no holder answers")

        pieces._remake = fail_later
        caller = asyncio.ensure_future(pieces.on_remake_carry(Mock()))
        await asyncio.sleep(0)
        caller.cancel()
        await asyncio.wait([caller])
        gone.set()
        await asyncio.wait(pieces._remaking.values())

    logged = []
    monkeypatch.setattr(recounting, "_remade_name", lambda _: "carry")
    asyncio.run(scenario())
    gc.collect()
    assert not logged
