"""A node that is asked for a piece which is still on its way."""

import asyncio
from contextlib import nullcontext
from types import SimpleNamespace

import pytest

from hypersum.errors import NotFound
from hypersum.node import parity
from hypersum.protocol.messages import NotePiece, ReadPiece
from hypersum.store.blobs import Blobs


def test_a_slow_piece_is_waited_for_though_it_has_no_file_yet(tmp_path, monkeypatch):
    monkeypatch.setattr(parity, "ABSENT_S", 0)
    (blobs := Blobs(tmp_path)).prepare()
    peers = SimpleNamespace(call=lambda _, call: holder.on_find_piece(call))
    follower = SimpleNamespace(me=SimpleNamespace(address=""), peers=peers)
    holder = parity.Parity(
        SimpleNamespace(blobs=blobs, follower=follower), SimpleNamespace(moving=nullcontext)
    )

    async def scenario():
        with pytest.raises(NotFound):
            await holder.on_read_piece(ReadPiece("stem", 0, 9))
        with blobs.draft() as draft:
            await holder.on_note_piece(NotePiece("stem", draft.path.name))
            asyncio.get_running_loop().call_later(0.1, draft.write, b"first")
            assert await holder.on_read_piece(ReadPiece("stem", 0, 9)) == b"first"

    asyncio.run(scenario())
