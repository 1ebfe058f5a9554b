"""A node that is given a whole file keeps all of it until it is acknowledged, in room that it has claimed."""

import asyncio
import threading
from collections.abc import Awaitable, Callable, Iterable, Iterator
from contextlib import suppress
from itertools import chain, count

from hypersum.client.upload.bodies import SPOOL_MEMORY_BYTES, Spool, shard_chunks
from hypersum.errors import DiskFull
from hypersum.node.receiving import SENDER_SILENCE_S, WRITE_BYTES
from hypersum.node.storage import Storage
from hypersum.node.trials import Rounds
from hypersum.protocol.cutting import MAX_FILE_BYTES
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
        self._writing = threading.Lock()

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

    def _write(self, offset: int, chunks: Iterable[bytes]) -> None:
        """The thread of a `fill` that was cancelled may write some of the same bytes, before or after."""
        with self._writing:
            self.extend(chunks if self.size == offset else [b"".join(chunks)[self.size - offset :]])

    async def fill(self, read: ReadBody, end: int) -> int:
        """Read until it has `end` bytes, or the body has no more. Returns how many it has."""
        while (written := self._written) < end:
            batch, size = self._batch, sum(map(len, self._batch))
            while size < min(WRITE_BYTES, end - written) and all(batch[-1:]):
                batch.append(await _promptly(read))
                size += len(batch[-1])
            if written + size <= SPOOL_MEMORY_BYTES:
                self.extend(batch)
            else:
                self._claim.cover(written + size)
                await asyncio.to_thread(self._write, written, tuple(batch))
                self._claim.note_written(self.size)
            self._written, self._batch = self.size, []
            if not batch[-1]:
                break
        return self._written

    async def rounds(self, read: ReadBody) -> Rounds:
        """Once `fill` has ended in any way, give the body for a trial: only once, if it can't be held."""
        with suppress(DiskFull):
            self.require_room(self.size)
            size = await self.fill(read, MAX_FILE_BYTES + 1)
            return (shard_chunks(self, 0, [size], 0) for _ in count())
        held = shard_chunks(self, 0, [self._written], 0)
        return iter([chain(held, filter(None, self._batch), blocking_chunks(read))])


def is_held(size: int) -> bool:
    """Whether a whole file takes room on the disk of the node that is given it."""
    return size > SPOOL_MEMORY_BYTES


def blocking_chunks(read: ReadBody) -> Iterator[Bytes]:
    """Return the rest of a body, for any thread but the event loop's."""
    loop = asyncio.get_running_loop()
    return iter(lambda: asyncio.run_coroutine_threadsafe(_promptly(read), loop).result(), b"")


async def _promptly(read: ReadBody) -> bytes:
    async with asyncio.timeout(SENDER_SILENCE_S):
        return await read()
