"""A node makes a stripe's parity in its sender's place, while the pieces are still arriving on other nodes.

It reads each piece from its holder's disk, as far as that has been written. So however slow this node is,
it holds up no piece. Wrong bytes show in a sketch or a checksum, when the upload ends.
"""

import asyncio
from collections.abc import AsyncIterator, Awaitable, Callable, Sequence
from itertools import cycle
from time import monotonic
from typing import Any

from hypersum.errors import Corrupt, NotFound
from hypersum.native import _loops
from hypersum.node.counting import Counting
from hypersum.node.storage import Storage
from hypersum.protocol.api import Member
from hypersum.protocol.messages import FindPiece, NotePiece, ReadPiece
from hypersum.protocol.stripes import DATA_SHARDS, ROWS, Bytes
from hypersum.store.drafts import DRAFT_SUFFIX
from hypersum.store.payload import CHUNK_BYTES
from hypersum.work.site import all_of

REMEMBERED_PIECES = 1024
READ_BYTES = 2**21
POLL_S, SLOWEST_POLL_S = 0.02, 0.2
ABSENT_S = 3.0  # A piece's request may come after its first reader.
UNWRITTEN_S = 60.0  # A draft has no file until its first block has come, which is slow on a poor link.

Send = Callable[[AsyncIterator[Bytes]], Awaitable[bytes]]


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

    async def make(self, pieces: Sequence[tuple[Member, str, int]], sends: Sequence[Send]) -> list[bytes]:
        """Given each piece's holder, stem and size, pass each parity shard or copy to one of `sends`."""
        size, rows = max(size for *_, size in pieces), ROWS[DATA_SHARDS:] if len(pieces) > 1 else [(1,)]
        sums = [memoryview(bytearray(size)) for _ in rows]
        added, changed = [0] * len(pieces), asyncio.Condition()

        async def add(index: int, holder: Member, stem: str, own_size: int) -> None:
            while (at := added[index]) < size:
                call = ReadPiece(stem, at, min(READ_BYTES, own_size - at))
                data = await self._follower.peers.call(holder.endpoint, call) if call.size else b""
                async with self._counting.moving():
                    for row, total in zip(rows, sums, strict=True):
                        _loops.add_scaled(total[at:], data, row[index])
                async with changed:
                    added[index] = at + len(data) if data else size  # A short piece goes on as zeros.
                    changed.notify_all()

        async def finished_beyond(offset: int) -> int:
            async with changed:
                await changed.wait_for(lambda: min(added) > offset)
            return min(added)

        async def chunks(total: memoryview) -> AsyncIterator[Bytes]:
            at = 0
            while at < size:
                end = min(at + CHUNK_BYTES, await finished_beyond(at))
                yield total[at:end]
                at = end

        async def pass_on(send: Send, total: memoryview) -> bytes:
            await finished_beyond(0)  # A request's head leaves with its first bytes.
            return await send(chunks(total))

        work: list[Awaitable[Any]] = list(map(pass_on, sends, cycle(sums)))
        work += (add(index, *piece) for index, piece in enumerate(pieces))
        return (await all_of(work))[: len(sends)]
