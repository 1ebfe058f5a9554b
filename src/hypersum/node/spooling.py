"""A node that is given a whole file keeps all of it until it is acknowledged, in room that it has claimed."""

import asyncio
from collections.abc import Awaitable, Callable, Iterable

from hypersum.client.bodies import SPOOL_MEMORY_BYTES, Spool
from hypersum.errors import DiskFull
from hypersum.node.receiving import SENDER_SILENCE_S, WRITE_BYTES
from hypersum.node.storage import Storage

ReadBody = Callable[[], Awaitable[bytes]]


class NodeSpool(Spool):
    def __init__(self, storage: Storage, announced: int | None) -> None:
        """Room is claimed as the bytes come, so that a slow sender holds only what it has sent."""
        storage.require_room()
        if announced and announced > max(SPOOL_MEMORY_BYTES, storage.spool_room()):
            raise DiskFull(
                f"node {storage.follower.me.id} has no room to hold a whole file of {announced:,} bytes: "
                "use `hypersum send`, which needs none, or another node"
            )
        super().__init__(str(storage.blobs.root))
        self._calls, self._claim = storage.blobs.calls, storage.blobs.claim("spool")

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
            batch, size = list[bytes](), 0
            while size < min(WRITE_BYTES, end - self.size) and all(batch[-1:]):
                async with asyncio.timeout(SENDER_SILENCE_S):
                    batch.append(await read())
                size += len(batch[-1])
            if self.size + size <= SPOOL_MEMORY_BYTES:
                self.extend(batch)
            else:
                self._claim.cover(self.size + size)
                await asyncio.to_thread(self.extend, batch)
                self._claim.note_written(self.size)
            if not batch[-1]:
                break
        return self.size
