"""What every decoder reads from and writes to."""

import mmap
import sys
from collections.abc import Callable, Iterator
from typing import BinaryIO, Protocol, cast

import zstandard

from hypersum.errors import Refused
from hypersum.forks import cached

CHUNK_BYTES = 1 << 19  # A chunk is digested and walked while it is still in a core's own cache.
READ_BYTES = 1 << 18
MAX_WINDOW_BYTES = 128 << 20  # What `zstd --long` and `zstd --ultra -22` use. `xz -9` uses half.

Chunk = bytes | memoryview


class Reader(Protocol):
    """Blocking and binary. Either call may be short, and gives nothing only at the end."""

    def read(self, size: int, /) -> bytes: ...
    def readinto(self, buffer: memoryview, /) -> int: ...


Stream = Reader | BinaryIO  # Every real binary file has `readinto`, though that type leaves it out.


class CutShort(Exception):
    """The input ended inside a member."""


class Input:
    """A file or a piece of one, with look-ahead. It begins with `held`, at `offset` in the file."""

    def __init__(self, stream: Stream, *, held: bytes = b"", offset: int = 0, last: bool = True) -> None:
        self.stream = cast(Reader, stream)
        self.offset = offset
        self.last = last
        self._data = memoryview(held)
        self._at = 0
        self._ahead: Chunk = b""  # Read, but not yet in `_data`.

    def peek(self, size: int) -> memoryview:
        """The next `size` bytes or more. There are fewer only at the end."""
        if (have := len(self._data) - self._at) < size:
            parts: list[Chunk] = [self._data[self._at :]] if have else []
            spare = bool(have)  # Then only what is missing is copied, to join it to the rest.
            while have < size and (data := self._ahead or memoryview(self.stream.read(READ_BYTES))):
                data, self._ahead = (data[: size - have], data[size - have :]) if spare else (data, b"")
                parts.append(data)
                have += len(data)
            self._data, self._at = memoryview(parts[0] if len(parts) == 1 else b"".join(parts)), 0
        return self._data[self._at :]

    def ends_before(self, size: int) -> bool:
        """Whether some of the next `size` bytes belong to the next piece."""
        return len(self.peek(size)) < size and not self.last

    def take(self, most: int = sys.maxsize) -> memoryview:
        """Up to `most` bytes, without waiting for more than one read. Empty at the end."""
        data = self.peek(1)[:most]
        self._at += len(data)
        self.offset += len(data)
        return data

    def take_read(self) -> Iterator[Chunk]:
        """All that has been read from the stream, after which the caller may read on by itself."""
        while (data := self.take()) and self._ahead:
            yield data
        if data:
            yield data

    def unread(self, data: Chunk) -> None:
        """Give back the last bytes that were taken."""
        if len(data) <= self._at:
            self._at -= len(data)
        else:
            self._data, self._at = memoryview(b"".join((data, self._data[self._at :]))), 0
        self.offset -= len(data)

    def skip_zeros(self) -> None:
        while bytes(self.peek(1)[:1]) == b"\0":
            self.unread(bytes(self.take(4096)).lstrip(b"\0"))


class Buffers:
    """Where chunks are put. This reuses one, since faulting in fresh pages costs more than walking them."""

    def __init__(self, memory: memoryview | None = None) -> None:
        self.free = memory or memoryview(mmap.mmap(-1, CHUNK_BYTES, mmap.MAP_PRIVATE))
        self._scratch = bytearray()

    @cached
    def zstd(self) -> zstandard.ZstdDecompressor:
        """A decoder, kept for the sake of its window's pages."""
        return zstandard.ZstdDecompressor(max_window_size=MAX_WINDOW_BYTES)

    def scratch(self, size: int) -> memoryview:
        if len(self._scratch) < size:
            self._scratch = bytearray(size)
        return memoryview(self._scratch)[:size]

    def fill(self, readinto: Callable[[memoryview], int]) -> Iterator[memoryview]:
        while size := readinto(self.free):
            yield self.use(size)

    def use(self, size: int) -> memoryview:
        return self.free[:size]


def undecodable(source: Input, error: Exception | str) -> Refused:
    if "memory" in str(error).lower():
        return Refused(
            f"offset {source.offset}: it needs a decompression window over the limit of "
            f"{MAX_WINDOW_BYTES >> 20} MiB: compress it again with a smaller one"
        )
    return Refused(f"offset {source.offset}: the compressed data is damaged at or before here ({error})")
