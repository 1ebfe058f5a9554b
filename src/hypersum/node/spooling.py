"""A node that is given a whole file keeps all of it until it is acknowledged, in room that it has claimed."""

import asyncio
from collections.abc import Awaitable, Callable, Iterable, Iterator

from msgspec.structs import replace

from hypersum.client.upload.bodies import SPOOL_MEMORY_BYTES, Spool, shard_chunks
from hypersum.client.upload.room_request import request_for
from hypersum.errors import DiskFull
from hypersum.node.receiving import SENDER_SILENCE_S, WRITE_BYTES
from hypersum.node.storage import Storage
from hypersum.protocol.api import AskForRoom
from hypersum.protocol.stripes import Bytes

ReadBody = Callable[[], Awaitable[bytes]]


class NodeSpool(Spool):
    def __init__(self, storage: Storage, announced: int | None) -> None:
        """Room is claimed as the bytes come, so that a slow sender holds only what it has sent."""
        storage.require_room()
        self._storage, self._announced = storage, announced
        self.require_room(storage.blobs.used_bytes)
        super().__init__(str(storage.blobs.root))
        self._calls, self._claim = storage.blobs.calls, storage.blobs.claim("spool")
        self._written, self._batch = 0, list[bytes]()  # What has been read is these bytes, and then those.

    def require_room(self, freed: int = 0) -> None:
        if self._announced and self._announced > max(SPOOL_MEMORY_BYTES, self._storage.spool_room() + freed):
            raise DiskFull(
                f"node {self._storage.follower.me.id} has no room to hold a whole file of "
                f"{self._announced:,} bytes: use `hypersum send`, which needs none, or another node"
            )

    def __exit__(self, *_: object) -> None:
        with self._claim:
            super().__exit__()

    def extend(self, chunks: Iterable[bytes]) -> None:
        with self._calls:
            super().extend(chunks)

    def read_into(self, offset: int, buffer: memoryview) -> None:
        with self._calls:
            super().read_into(offset, buffer)

    async def fill(self, read: ReadBody, end: int) -> int:
        """Read until it has `end` bytes, or the body has no more. Returns how many it has."""
        while self.size < end:
            batch, size = self._batch, 0
            while size < min(WRITE_BYTES, end - self.size) and all(batch[-1:]):
                batch.append(await _promptly(read))
                size += len(batch[-1])
            if self.size + size <= SPOOL_MEMORY_BYTES:
                self.extend(batch)
            else:
                self._claim.cover(self.size + size)
                await asyncio.to_thread(self.extend, batch)
                self._claim.note_written(self.size)
            self._written, self._batch = self.size, []
            if not batch[-1]:
                break
        return self.size

    async def request_for(self, tap: str, name: str, read: ReadBody) -> AskForRoom:
        """Once `fill` has ended in any way, read all of the body through, and keep no more of it."""
        chunks = self._whole(read, asyncio.get_running_loop())
        request = await asyncio.to_thread(request_for, tap, name, chunks)
        is_held = request.size > SPOOL_MEMORY_BYTES
        return replace(request, held_by=self._storage.follower.me.id if is_held else None)

    def _whole(self, read: ReadBody, loop: asyncio.AbstractEventLoop) -> Iterator[Bytes]:
        yield from shard_chunks(self, 0, [self._written], 0)
        yield from filter(None, self._batch)
        yield from iter(lambda: asyncio.run_coroutine_threadsafe(_promptly(read), loop).result(), b"")


async def _promptly(read: ReadBody) -> bytes:
    async with asyncio.timeout(SENDER_SILENCE_S):
        return await read()
