"""Replies to readers, in bounded memory however many readers there are and however slowly they read.

A large reply is sent from a file, a piece at a time. So a reader that stalls holds a piece and a file,
and nothing that another reader or a round waits for. The limits are for each process.
"""

import asyncio
import socket
import tempfile
from collections.abc import Awaitable, Callable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import (
    AbstractAsyncContextManager,
    ExitStack,
    contextmanager,
    nullcontext,
)
from dataclasses import dataclass
from functools import partial
from math import inf
from time import monotonic
from typing import TypeVar

from aiohttp import web
from msgspec.structs import replace

from hypersum.errors import Corrupt, Unavailable
from hypersum.matrix.tile import slice_stretches
from hypersum.node.storage import MAX_OFFSET, Storage
from hypersum.node.transport import IS_STUCK, KEEPALIVE_S, unpooled_if_large
from hypersum.protocol.messages import Read
from hypersum.protocol.uploads import PAD
from hypersum.store.payload import Payload

T = TypeVar("T")
ReadAt = Callable[[int, int], bytes | memoryview]  # (offset, size)

# A connection keeps TLS buffers of a few writes, even when idle. A reply of one write is never held back.
TCP_NOTSENT_LOWAT = 25  # Linux's number. A Python built with old headers lacks the name.
WRITE_BYTES = 2**16
MAX_PIECE_BYTES = 2**20
PIECES_BYTES = 2**23  # Shared by the replies under way, down to one write each.
MAX_REPLIES = 1024  # Each costs about 0.3 MiB while it is stalled.
HELD_BYTES = 2**26  # Of jobs' answers. The rest are spooled to files.
SPOOLED_BYTES = 2**31
STALL_S = 2.0  # When there is no room, a reply that hasn't moved for this long gives up its place.
READ_THREADS = 4
LARGE_TILE_BYTES = 2**24  # A slice takes twice its size to verify, so larger tiles take turns.


@dataclass(eq=False)
class _Reply:
    request: web.Request
    answer_bytes: int = 0  # Of a job, which has no blob to be read from.
    answer_id: int = 0  # Replies that send the same object hold its bytes only once.
    spooled: bool = False  # That is in a file, and not in memory.
    blocked_s: float = inf  # Since when it has waited for its reader.

    async def start(self, response: web.StreamResponse, head: bytes) -> None:
        # A connection that has just been lost has no socket, and the first write will say so.
        if (transport := self.request.transport) and (connection := transport.get_extra_info("socket")):
            transport.set_write_buffer_limits(WRITE_BYTES)
            # The kernel would otherwise take megabytes for each reader that has stopped.
            if connection.family != socket.AF_UNIX:
                connection.setsockopt(socket.IPPROTO_TCP, TCP_NOTSENT_LOWAT, 2 * WRITE_BYTES)
        await response.prepare(self.request)
        await self.write(response, head)

    async def write(self, response: web.StreamResponse, piece: bytes | memoryview) -> None:
        for at in range(0, len(piece), WRITE_BYTES):
            self.blocked_s = monotonic()
            await response.write(_part_of(piece, at, WRITE_BYTES))
        self.blocked_s = inf

    def cut_off(self) -> None:
        if transport := self.request.transport:
            transport.abort()


class Replies:
    def __init__(self, storage: Storage) -> None:
        self._storage = storage
        # Readers get threads of their own, so that a queue of them doesn't hold up a round.
        self._large = ThreadPoolExecutor(1, "large")
        self._readers = ThreadPoolExecutor(READ_THREADS, "read")
        self._senders = ThreadPoolExecutor(READ_THREADS, "send")  # Ending replies comes before starting more.
        self._under_way: set[_Reply] = set()

    async def read(self, request: web.Request, call: Read) -> web.StreamResponse:
        large = call.keys and call.ref.size > LARGE_TILE_BYTES
        head, runs = await _on(self._large if large else self._readers, partial(self._locate, call))
        if not runs:
            return web.Response(body=head)
        with self._storage.blobs.open(call.ref.blob) as payload, self._place(reply := _Reply(request)):
            runs = [(call.ref.offset + at, size) for at, size in runs]
            runs = [(at, max(0, min(size, payload.size - at))) for at, size in runs]
            length = len(head) + sum(size for _, size in runs)
            await reply.start(response := web.StreamResponse(headers={"Content-Length": str(length)}), head)
            for at, size in runs:
                await self._send(reply, response, payload.at, at, size)
            return response

    async def whole(self, request: web.Request, blob: str) -> web.StreamResponse:
        """Send a blob with the checksum that it was stored with."""
        with self._storage.blobs.open(blob) as payload, self._place(reply := _Reply(request)):
            trailer, size = payload.recorded_trailer(), max(0, payload.size)
            response = web.StreamResponse(headers={"Content-Length": str(size + len(trailer))})
            await reply.start(response, b"")
            await self._send(reply, response, payload.at, 0, size)
            await reply.write(response, trailer)
            return response

    def _locate(self, call: Read) -> tuple[bytes, list[tuple[int, int]]]:
        """Return how a reply starts, and the offset and size in `call.ref` of each further part."""
        ref = call.ref
        if call.keys is None:
            if not WRITE_BYTES < ref.size <= MAX_OFFSET:
                return self._storage.read_local(call), []
            return self._storage.read_local(Read(replace(ref, size=0))), [(0, ref.size)]  # That checks it.
        tile = self._storage.read_local(call)
        if len(tile) <= WRITE_BYTES:
            return tile, []
        with self._storage.blobs.open(ref.blob) as payload:
            runs = slice_stretches(lambda at, size: payload.at(ref.offset + at, size), ref.size, *call.keys)
        return tile[: -sum(size for _, size in runs)], runs

    async def stretches(
        self,
        request: web.Request,
        parts: Sequence[tuple[Callable[[], AbstractAsyncContextManager[Payload]], int, int]],
    ) -> web.StreamResponse:
        """Send a stretch of each of several payloads, which are opened in turn."""
        response = web.StreamResponse(headers={"Content-Length": str(sum(size for *_, size in parts))})
        with self._place(reply := _Reply(request)):
            for open_payload, offset, size in parts:
                async with open_payload() as payload:
                    with self._borrowing(reply, payload.size) if payload.is_temporary else nullcontext():
                        await reply.start(response, b"")
                        await self._send(reply, response, payload.at, offset, size)
        return response

    async def answer(
        self, request: web.Request, work: Awaitable[bytes], content_type: str = "application/octet-stream"
    ) -> web.StreamResponse:
        """Send what a job returns, and padding now and then until it does."""
        task, response = asyncio.ensure_future(work), unpooled_if_large(request, web.StreamResponse())
        response.content_type = content_type
        try:
            while not (await asyncio.wait([task], timeout=KEEPALIVE_S))[0]:
                if IS_STUCK in request.app and request.app[IS_STUCK]():
                    raise Unavailable("this node's disk hangs, or it can call no other")
                await response.prepare(request)
                await response.write(PAD)
        finally:
            task.cancel()
        sending = self.send(request, response, task.result())
        del task
        return await sending

    async def send(
        self, request: web.Request, response: web.StreamResponse, answer: bytes
    ) -> web.StreamResponse:
        """Send bytes that are in memory, which many readers may share."""
        size = len(answer)
        if not response.prepared:
            if size <= WRITE_BYTES:
                return unpooled_if_large(request, web.Response(body=answer, headers=response.headers))
            response.content_length = size
        with ExitStack() as stack:
            reply = _Reply(request, answer_bytes=size, answer_id=id(answer))
            # What is left of a full disk is for publication.
            reply.spooled = bool(self._rivals(reply)) and self._storage.room()[1] >= 0
            stack.enter_context(self._place(reply))
            if not reply.spooled:
                await reply.start(response, answer)
                return response
            stack.enter_context(self._storage.blobs.claim("read", size))
            stack.enter_context(self._borrowing(reply, size))
            read_at = stack.enter_context(await _on(self._senders, partial(self._spool, answer))).at
            del answer
            await reply.start(response, b"")
            return await self._send(reply, response, read_at, 0, size)

    def _spool(self, answer: bytes) -> Payload:
        """The file has no name and is never synced, so a crash leaves nothing."""
        with ExitStack() as unless_written:
            file = unless_written.enter_context(tempfile.TemporaryFile(dir=self._storage.blobs.root))
            file.write(answer)
            file.flush()
            unless_written.pop_all()
        return Payload(file, self._storage.blobs.calls, trailer_bytes=0)

    @contextmanager
    def _borrowing(self, reply: _Reply, size: int) -> Iterator[None]:
        """A reader that has stalled keeps a temporary file only while there is room for another like it."""

        async def watch() -> None:
            while monotonic() - reply.blocked_s < STALL_S or self._storage.room(claimed=True)[1] > size:
                await asyncio.sleep(STALL_S)
            reply.cut_off()

        watching = asyncio.create_task(watch())
        try:
            yield
        finally:
            watching.cancel()

    def _rivals(self, reply: _Reply) -> list[_Reply]:
        """Return the replies that leave no room for this one."""
        if len(self._under_way) >= MAX_REPLIES:
            return list(self._under_way)
        if not reply.answer_bytes:
            return []
        alike = [other for other in self._under_way if other.answer_bytes and other.spooled == reply.spooled]
        held = {id(one) if one.spooled else one.answer_id: one.answer_bytes for one in (reply, *alike)}
        total = sum(held.values())
        return alike if total > (SPOOLED_BYTES if reply.spooled else HELD_BYTES) else []

    @contextmanager
    def _place(self, reply: _Reply) -> Iterator[None]:
        """Count a reply as under way, in the place of those that have stalled longest if need be."""
        while rivals := self._rivals(reply):
            slowest = min(rivals, key=lambda other: other.blocked_s)
            if monotonic() - slowest.blocked_s < STALL_S:
                raise Unavailable(f"node {self._storage.follower.me.id} has too many readers: try again")
            self._under_way.remove(slowest)
            slowest.cut_off()
        self._under_way.add(reply)
        try:
            yield
        finally:
            self._under_way.discard(reply)

    async def _send(
        self, reply: _Reply, response: web.StreamResponse, read_at: ReadAt, offset: int, size: int
    ) -> web.StreamResponse:
        end = offset + size
        while offset < end:
            share = min(max(WRITE_BYTES, PIECES_BYTES // (len(self._under_way) or 1)), MAX_PIECE_BYTES)
            piece = await _on(self._senders, partial(read_at, offset, min(share, end - offset)))
            if not piece:
                raise Corrupt("a blob has been cut short while it was read")
            await reply.write(response, piece)
            offset += len(piece)
        return response


async def _on(threads: ThreadPoolExecutor, work: Callable[[], T]) -> T:
    """Python 3.14 doesn't suspend if the work has ended, and keeps each result until the loop's next turn."""
    if (outcome := asyncio.wrap_future(threads.submit(work))).done():
        await asyncio.sleep(0)
    return await outcome


def _part_of(data: bytes | memoryview, offset: int, size: int) -> memoryview:
    return memoryview(data)[offset : offset + size]
