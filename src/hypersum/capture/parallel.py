"""Read one capture's content on several cores. The bytes and the refusals are those of `Content`.

Few formats say where their members start. So the input is cut wherever a member seems to start,
and the pieces are decoded at once. A piece counts only if all before it did, and it decodes to
exactly its own end: that proves that the next cut is real. Otherwise one core takes over.
"""

import io
import os
from collections import deque
from collections.abc import Callable, Generator, Iterator
from concurrent.futures import Executor, Future
from contextlib import closing
from itertools import cycle

import numpy as np

from hypersum.capture.compression import MAGIC_BYTES, Buffers, Chunk, Codec, Content, Stream, codec_of
from hypersum.capture.threads import ahead
from hypersum.errors import Refused

CHUNK_BYTES = 4 << 20  # Handing a chunk to another thread costs as much as walking 1 MB.
CHUNKS_AHEAD = 4
PIECE_BYTES = 2 << 20
MAX_PIECE_BYTES = 32 << 20
MAX_PIECE_CONTENT = 96 << 20


class ParallelContent(Content):
    def __init__(self, stream: Stream, pool: Executor, threads: int) -> None:
        super().__init__(stream, _Ring(CHUNKS_AHEAD + 1))
        self._pool = pool
        self._threads = threads
        self._serial_until = 1  # Most files are one member, and looking for a second would delay them.

    def digested(self, update: Callable[[Chunk], None]) -> Generator[Chunk, None, None]:
        file = self.source.stream
        compressed = codec_of(self.source.peek(MAGIC_BYTES))
        if compressed or not (isinstance(file, io.BufferedReader | io.FileIO) and file.seekable()):
            yield from ahead(super().digested(update), CHUNKS_AHEAD)
            return
        # Reading a file twice is faster than passing its bytes from one core's cache to another's.
        start = file.tell() - len(self.source.take())
        offsets = range(start, file.seek(0, os.SEEK_END), CHUNK_BYTES)
        with closing(ahead(map(update, _read(file.fileno(), offsets)), CHUNKS_AHEAD)) as digesting:
            for _, chunk in zip(digesting, _read(file.fileno(), offsets), strict=True):
                yield chunk

    def members(self, codec: Codec) -> Iterator[Chunk]:
        if self.source.offset < self._serial_until:
            yield from super().members(codec)
            return
        pending: deque[tuple[Chunk, Future[memoryview | None]]] = deque()
        more = True
        while more or pending:
            while more and len(pending) < self._threads:
                if more := bool(piece := self._cut(codec)):
                    pending.append((piece, self._pool.submit(_decode, piece)))
            if not pending or (content := pending[0][1].result()) is None:
                break
            pending.popleft()
            yield from (content[at : at + CHUNK_BYTES] for at in range(0, len(content), CHUNK_BYTES))
        # Nothing is searched or tried twice, so wrong guesses can at worst double the work.
        self._serial_until = self.source.offset + MAX_PIECE_BYTES
        self.source.unread(b"".join(piece for piece, _ in pending))

    def _cut(self, codec: Codec) -> Chunk:
        """Take the input up to a likely start of a member, or nothing if none is near."""
        searched = PIECE_BYTES
        while searched < MAX_PIECE_BYTES:
            wanted = searched + searched // 2
            data = self.source.peek(wanted)
            if found := codec.member_start.search(data, searched):
                return self.source.take(found.start())
            if len(data) < wanted:
                return self.source.take()
            searched = len(data)
        return b""


class _Ring(Buffers):
    """Lets `count` chunks be in use at once."""

    def __init__(self, count: int) -> None:
        self._ring = cycle(np.empty((count, CHUNK_BYTES), np.uint8))  # NumPy asks for huge pages.
        super().__init__(next(self._ring).data)

    def use(self, size: int) -> memoryview:
        chunk, self.free = self.free[:size], next(self._ring).data
        return chunk


def _read(fd: int, offsets: range) -> Iterator[Chunk]:
    buffer = _Ring(1).free
    for offset in offsets:
        chunk = buffer[: offsets.stop - offset]
        if os.preadv(fd, [chunk], offset) < len(chunk):
            raise Refused(f"offset {offset}: the file shrank while it was being read")
        yield chunk


def _decode(piece: Chunk) -> memoryview | None:
    """The content of a piece that is whole members and nothing else, if it is not too large."""
    out, size = np.empty(3 * len(piece), np.uint8), 0
    content = Content(io.BytesIO(), Buffers(out.data))
    content.source.unread(piece)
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
    return None if content.cut_short or content.source.peek(1) else out[:size].data
