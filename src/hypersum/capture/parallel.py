"""Read one capture's content on several cores. The bytes and the refusals are those of `Content`.

An uncompressed file's chunks are read side by side, and each is digested and walked where it was read.

Few formats say where their members start. So the input is cut wherever a member seems to start,
and the pieces are decoded at once. A piece counts only if all before it did, and it decodes to
exactly its own end: that proves that the next cut is real. Otherwise one core takes over.
"""

import io
import os
import threading
from collections import deque
from collections.abc import Callable, Generator, Iterable, Iterator, Sequence
from concurrent.futures import Executor, Future
from contextlib import closing
from functools import partial
from itertools import cycle
from typing import Any, cast

import numpy as np

from hypersum.capture.compression import (
    Buffers,
    Chunk,
    Codec,
    Content,
    Reader,
    Stream,
    is_compressed,
)
from hypersum.capture.threads import ahead, relay
from hypersum.errors import Refused
from hypersum.native import _loops

CHUNK_BYTES = 4 << 20  # Handing a chunk to another thread costs as much as walking 1 MB.
FILE_CHUNK_BYTES = 8 << 20  # Where nothing is decompressed, handing over is much of the time.
CHUNKS_AHEAD = 3
RELAY_THREADS = 3  # More would only wait their turn, while their chunks fell out of the cache.
PIECE_BYTES = 8 << 20
MAX_PIECE_BYTES = 32 << 20
MAX_PIECE_CONTENT = 96 << 20
_SOUGHT_BYTES = 3  # Every codec's members start with as many fixed ones.


class ParallelContent(Content):
    def __init__(self, stream: Stream, pool: Executor, threads: int) -> None:
        super().__init__(stream, _Ring(CHUNKS_AHEAD + RELAY_THREADS + 1))
        self.source.may_decline = False
        self._pool = pool
        self._threads = threads
        self._relay = partial(relay, min(threads, RELAY_THREADS))
        self._serial_until = 1  # Most files are one member, and looking for a second would delay them.

    def through(self, steps: Sequence[Callable[[Any], Any]]) -> Generator[Any, None, None]:
        """What `steps` make of each chunk, and then of empty ones until the result is closed."""
        file = self.source.stream
        compressed = is_compressed(self.source)
        if not compressed and isinstance(file, io.BufferedReader | io.FileIO) and file.seekable():
            start = file.tell() - len(self.source.take())
            yield from self._relay(_chunk_reader(file.fileno(), start, file.seek(0, os.SEEK_END)), steps)
            return
        reads = ahead(iter(partial(file.read, CHUNK_BYTES), b""), CHUNKS_AHEAD)
        if compressed:  # The decompressing thread is the slowest, so it is spared even the reading.
            self.source.stream = cast(Reader, _Parts(reads))
        with closing(reads), closing(ahead(iter(self), CHUNKS_AHEAD)) as chunks:
            yield from self._relay(int, [lambda _: next(chunks, b""), *steps])

    def members(self, codec: Codec) -> Iterator[Chunk]:
        if self.source.offset < self._serial_until:
            yield from super().members(codec)
            return
        pending: deque[tuple[list[Chunk], Future[memoryview | None]]] = deque()
        more = True
        while more or pending:
            while more and len(pending) < self._threads + CHUNKS_AHEAD:
                if more := bool(piece := self._cut(codec)):
                    pending.append((piece, self._pool.submit(_decode, piece, self._last_zeros())))
            if not pending or (content := pending[0][1].result()) is None:
                break
            pending.popleft()
            yield from (content[at : at + PIECE_BYTES] for at in range(0, len(content), PIECE_BYTES))
        # Nothing is searched or tried twice, so wrong guesses can at worst double the work.
        self._serial_until = self.source.offset + MAX_PIECE_BYTES
        self.source.unread(b"".join(part for piece, _ in pending for part in piece))

    def _last_zeros(self) -> int | None:
        """At the file's end, the zeros that the input holds back. Its last member may end in some."""
        return None if self.source.peek(1) else self.source.zeros

    def _cut(self, codec: Codec) -> list[Chunk]:
        """Take the input up to a likely start of a member, uncopied. Nothing, if no start is near."""
        piece: list[Chunk] = []
        size = 0
        while part := self.source.take(PIECE_BYTES):
            if size > PIECE_BYTES // 2 and (start := _find_start(codec, part)) is not None:
                self.source.unread(part[start:])
                return [*piece, part[:start]]
            piece.append(part)
            if (size := size + len(part)) > MAX_PIECE_BYTES:
                self.source.unread(b"".join(piece))
                return []
        return piece


def _find_start(codec: Codec, data: memoryview) -> int | None:
    # A search by regular expression would hold the GIL for milliseconds, and stall the decoders.
    at = -1
    while (at := _loops.find(data, codec.magics[0][:_SOUGHT_BYTES], at + 1)) >= 0:
        if codec.member_start.match(data, at):
            return at
    return None


class _Parts:
    """Chunks as a stream. It has no `readinto`, which only uncompressed content needs."""

    def __init__(self, parts: Iterable[Chunk]) -> None:
        self._parts = iter(parts)

    def read(self, _: int) -> Chunk:
        return next(self._parts, b"")


class _Ring(Buffers):
    """Lets `count` chunks be in use at once."""

    def __init__(self, count: int) -> None:
        self._ring = cycle(np.empty((count, CHUNK_BYTES), np.uint8))  # NumPy asks for huge pages.
        super().__init__(next(self._ring).data)

    def use(self, size: int) -> memoryview:
        chunk, self.free = self.free[:size], next(self._ring).data
        return chunk


def _chunk_reader(fd: int, start: int, end: int) -> Callable[[int], Chunk]:
    """Reads the chunk of a given number, into a buffer of the calling thread's own."""
    own = threading.local()

    def read(number: int) -> Chunk:
        if not hasattr(own, "buffer"):
            own.buffer = np.empty(FILE_CHUNK_BYTES, np.uint8).data
        offset = start + number * FILE_CHUNK_BYTES
        chunk: memoryview = own.buffer[: max(end - offset, 0)]
        if os.preadv(fd, [chunk], offset) < len(chunk):
            raise Refused(f"offset {offset}: the file shrank while it was being read")
        return chunk

    return read


def _decode(piece: list[Chunk], last_zeros: int | None) -> memoryview | None:
    """The content of a piece that is whole members and nothing else, if it is not too large."""
    out, size = np.empty(3 * sum(map(len, piece)), np.uint8), 0
    parts = [*piece, bytes(min(last_zeros or 0, MAX_PIECE_BYTES))]
    content = Content(cast(Stream, _Parts(parts)), Buffers(out.data))
    content.source.be_wary(0)
    try:
        for chunk in content.decoded():
            if (end := size + len(chunk)) > MAX_PIECE_CONTENT:
                return None
            if end >= len(out):  # A decoder that is given no room seems to have finished.
                out, filled = np.empty(2 * end, np.uint8), out[:size]
                out[:size] = filled
            # zstd has written it there already, and then NumPy copies nothing.
            out[size:end] = np.frombuffer(chunk, np.uint8)
            size, content.buffers.free = end, out[end:].data
    except Refused:
        return None
    is_padded = last_zeros is None and content.source.zeros
    return None if content.cut_short or content.source.peek(1) or is_padded else out[:size].data
