"""A holder lets other nodes read a piece while it is still arriving, so that they can make its parity.

They read it from the disk, as far as it has been written. So however slow they are, they hold up no piece.
"""

import asyncio
from time import monotonic

from hypersum.errors import Corrupt, NotFound
from hypersum.node.counting import Counting
from hypersum.node.storage import Storage
from hypersum.protocol.messages import FindPiece, NotePiece, ReadPiece
from hypersum.store.drafts import DRAFT_SUFFIX

REMEMBERED_PIECES = 1024
POLL_S, SLOWEST_POLL_S = 0.02, 0.2
ABSENT_S = 3.0  # A piece's request may come after its first reader.
UNWRITTEN_S = 60.0  # A draft has no file until its first block has come, which is slow on a poor link.


class Parity:
    def __init__(self, storage: Storage, counting: Counting) -> None:
        self._blobs, self._follower, self._counting = storage.blobs, storage.follower, counting
        # By stem, the oldest first. Only one of a node's processes has this, so it is reached by calls.
        self._names: dict[str, str] = {}

    async def note(self, stem: str, name: str) -> None:
        """Say which draft or blob has a piece now."""
        await self._follower.peers.call(self._follower.me.address, NotePiece(stem, name))

    async def on_note_piece(self, call: NotePiece) -> None:
        self._names[call.stem] = call.name
        if len(self._names) > REMEMBERED_PIECES:
            del self._names[next(iter(self._names))]

    async def on_find_piece(self, call: FindPiece) -> str:
        if call.stem not in self._names:
            raise NotFound(f"{call.stem} hasn't come to this node")
        return self._names[call.stem]

    async def on_read_piece(self, call: ReadPiece) -> memoryview:
        began_s = seen_s = monotonic()
        name = ""
        while True:
            try:
                name = await self._follower.peers.call(self._follower.me.address, FindPiece(call.stem))
                if data := await asyncio.to_thread(self._read, name, call):
                    async with self._counting.moving():
                        return data
                seen_s = monotonic()
            except NotFound:
                if monotonic() > seen_s + (UNWRITTEN_S if name.endswith(DRAFT_SUFFIX) else ABSENT_S):
                    raise
            await asyncio.sleep(min(SLOWEST_POLL_S, POLL_S + (monotonic() - began_s) / 4))

    def _read(self, name: str, call: ReadPiece) -> memoryview:
        is_draft = name.endswith(DRAFT_SUFFIX)
        with self._blobs.open_draft(name) if is_draft else self._blobs.open(name) as payload:
            if payload.size <= call.offset and not is_draft:
                raise Corrupt(f"{name} is shorter than its sender says")
            return payload.direct(call.offset, call.size)
