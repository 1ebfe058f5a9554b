"""Have TLS decrypt a large request body straight into the blocks that go to the disk.

Through aiohttp each byte is copied four more times, and Python runs for every read (journal/backlog.md).
So while the body arrives the connection has another protocol, and aiohttp's parser catches up afterwards.
"""

import asyncio
from collections import deque
from time import monotonic
from typing import cast

from aiohttp import web

from hypersum.node.receiving import SENDER_SILENCE_S, OnBlock, read_blocks
from hypersum.store.direct import aligned

BLOCK_BYTES = 2**21  # Each goes to a thread. With half as much, a file cost its nodes 7% more.
_FILLER = bytes(2**18)  # Too little to make aiohttp pause the connection.


async def read_body(request: web.Request, on_block: OnBlock) -> memoryview:
    """A `BlockReader`, given its request."""
    if not request.transport or (request.content_length or 0) < BLOCK_BYTES:
        return await read_blocks(request.content.iter_any(), on_block)
    body = _Body(request, request.transport, request.content_length or 0)
    try:
        while block := await body.next_block():
            await on_block(block)
        return body.rest()
    finally:
        body.give_back()


class _Body(asyncio.BufferedProtocol):
    def __init__(self, request: web.Request, transport: asyncio.Transport, size: int) -> None:
        self._content, self._transport, self._left = request.content, transport, size
        self._http = cast(asyncio.Protocol, transport.get_protocol())
        self._block, self._filled = aligned(BLOCK_BYTES), 0
        self._full: deque[memoryview] = deque()
        self._changed, self._heard_s = asyncio.Event(), monotonic()
        while early := memoryview(self._content.read_nowait()):
            while early:
                room = self.get_buffer(0)[: len(early)]
                room[:], early = early[: len(room)], early[len(room) :]
                self._advance(len(room))
        self._unparsed_from = self._left  # What was left when the parser last saw anything.
        self._has_connection = self._left > 0
        if self._has_connection:
            transport.set_protocol(self)

    def get_buffer(self, sizehint: int) -> memoryview:
        return self._block[self._filled :][: self._left]

    def _advance(self, size: int) -> None:
        self._filled, self._left, self._heard_s = self._filled + size, self._left - size, monotonic()
        if self._filled == BLOCK_BYTES:
            self._full.append(self._block)
            self._block, self._filled = aligned(BLOCK_BYTES), 0

    def buffer_updated(self, nbytes: int) -> None:
        self._advance(nbytes)
        if not self._left:
            self.give_back()
            self._changed.set()
        elif self._full:
            self._transport.pause_reading()
            self._changed.set()

    async def next_block(self) -> memoryview | None:
        while self._left and not self._full:
            if (patience_s := self._heard_s + SENDER_SILENCE_S - monotonic()) <= 0:
                raise TimeoutError
            self._changed.clear()
            timer = asyncio.get_running_loop().call_later(patience_s, self._changed.set)
            await self._changed.wait()
            timer.cancel()
        if self._has_connection and len(self._full) <= 1:  # The next one fills while this is written.
            self._heard_s = monotonic()
            self._transport.resume_reading()
        return self._full.popleft() if self._full else None

    def rest(self) -> memoryview:
        return self._block[: self._filled]

    def give_back(self) -> None:
        """The parser counts the body's bytes, to know where the next request begins. Any bytes will do."""
        if self._has_connection:
            self._has_connection = False
            self._transport.set_protocol(self._http)
            self._transport.resume_reading()
            if self._content.exception():  # The server is stopping, and its parser takes no more.
                return
            for left in range(self._unparsed_from - self._left, 0, -len(_FILLER)):
                self._http.data_received(_FILLER[:left])
                self._content.read_nowait()

    def pause_writing(self) -> None:
        self._http.pause_writing()

    def resume_writing(self) -> None:
        self._http.resume_writing()

    def eof_received(self) -> bool | None:
        return self._http.eof_received()

    def connection_lost(self, exc: Exception | None) -> None:
        self._has_connection = False
        self._http.connection_lost(exc)  # Which cancels the handler.
