"""What every decoder reads from and writes to."""

import mmap
import sys
from collections.abc import Callable, Iterator
from typing import BinaryIO, Protocol, cast

import zstandard

from hypersum.capture.recipes import ROOM_BYTES, Recipe
from hypersum.errors import Refused, Unavailable
from hypersum.forks import cached
from hypersum.native import _loops

CHUNK_BYTES = 1 << 19  # A chunk is digested and walked while it is still in a core's own cache.
READ_BYTES, MOST_READ_BYTES = 1 << 18, 1 << 21  # Reads grow, since many callers want only a file's head.
MAX_WINDOW_BYTES = 128 << 20  # What `zstd --long` and `zstd --ultra -22` use. `xz -9` uses half.

Chunk = bytes | memoryview


class Reader(Protocol):
    """Blocking and binary. Either call may be short, and gives nothing only at the end."""

    def read(self, size: int, /) -> bytes: ...
    def readinto(self, buffer: memoryview, /) -> int: ...


Stream = Reader | BinaryIO  # Every real binary file has `readinto`, though that type leaves it out.


class StoredPiece:
    """A piece that is read again. `file` runs from the file's first byte up to the piece's end."""

    def __init__(self, piece: Stream, file: Stream | None) -> None:
        self.read, self.readinto, self._file = piece.read, cast(Reader, piece).readinto, file

    def from_start(self) -> Stream:
        if not self._file:
            raise Unavailable("the piece can be read only with its file's earlier pieces")
        return self._file


class CutShort(Exception):
    """The input ended inside a member."""

    def __init__(self, recent: Chunk = b"", undecoded: int = 0) -> None:
        self.recent = recent  # The member's last bytes, as far back as its decoder may have passed over any.
        self.undecoded = undecoded  # How many of those gave no content.


class Input:
    """A file or a piece of one, with look-ahead. It begins with `held`, at `offset` in the file."""

    def __init__(self, stream: Stream, *, held: bytes = b"", offset: int = 0, last: bool = True) -> None:
        self.stream = cast(Reader, stream)
        self.offset = offset
        self.last = last
        self.wary = False  # Whether its end is questioned.
        self.zeros = 0  # Held back, after all the rest.
        self.may_decline = False  # Whether the library could still read the file from its start.
        self.was_in_pieces = False  # Whether it is a stored file that has been counted so.
        # Recipes that were made ahead, as `LoadedPiece` gives them, and the offset that they count from.
        self.next_recipe: Callable[[str, int], Recipe | None] = lambda codec, position: None
        self.piece_start = 0
        self._data = memoryview(held)
        self._at = 0
        self._ahead: Chunk = b""  # Read, but not yet in `_data`.
        self._owed, self._after = 0, memoryview(b"")  # Zeros that were held back, and what has followed them.

    def be_wary(self, zeros: int) -> None:
        """Hold back the zeros at the input's end, since a decoder would make content of a power cut's.

        So many have been held back before what is yet to be read.
        """
        read = b"".join((self._data[self._at :], self._ahead))
        self._data, self._at, self._ahead = without_zeros(memoryview(read)), 0, b""
        self.wary, self.zeros = True, zeros + len(read) - len(self._data)

    def release(self, most: int) -> None:
        """At the file's end, let so many of those zeros be read, since they may be a member's own."""
        if self.last and (count := min(most, self.zeros)) > 0:
            self._data, self._at = memoryview(b"".join((self.peek(sys.maxsize), bytes(count)))), 0
            self.zeros -= count

    def _read(self) -> memoryview:
        wanted = min(max(self.offset, READ_BYTES), MOST_READ_BYTES)
        if not self.wary:
            return memoryview(self.stream.read(wanted))
        while not self._after and (data := memoryview(self.stream.read(wanted))):
            if after := without_zeros(data):
                self._owed, self._after, self.zeros = self.zeros, after, 0
            self.zeros += len(data) - len(after)
        if size := min(self._owed, READ_BYTES):
            self._owed -= size
            return memoryview(bytes(size))
        data, self._after = self._after, memoryview(b"")
        return data

    def peek(self, size: int) -> memoryview:
        """The next `size` bytes or more. There are fewer only at the end."""
        if (have := len(self._data) - self._at) < size:
            parts: list[Chunk] = [self._data[self._at :]] if have else []
            spare = bool(have)  # Then only what is missing is copied, to join it to the rest.
            while have < size and (data := self._ahead or self._read()):
                data, self._ahead = (data[: size - have], data[size - have :]) if spare else (data, b"")
                parts.append(data)
                have += len(data)
            self._data, self._at = memoryview(parts[0] if len(parts) == 1 else b"".join(parts)), 0
        return self._data[self._at :]

    def need(self, size: int) -> memoryview:
        """The same, with any zeros that were held back, for a header or a trailer."""
        self.release(size - len(self.peek(size)))
        return self.peek(size)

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
        self._is_chosen = bool(memory)

    @cached
    def zstd(self) -> zstandard.ZstdDecompressor:
        """A decoder, kept for the sake of its window's pages."""
        return zstandard.ZstdDecompressor(max_window_size=MAX_WINDOW_BYTES)

    @cached
    def recipe_room(self) -> bytearray:
        """For a recipe that is followed at once."""
        return _loops.blank(ROOM_BYTES)

    def fill(self, readinto: Callable[[memoryview], int]) -> Iterator[memoryview]:
        while size := readinto(self.free):
            yield self.use(size)

    def adopt(self, chunks: Iterator[memoryview]) -> Iterator[memoryview]:
        """Chunks from a decoder's own memory. They are copied only if the caller has chosen where to."""
        rest = memoryview(b"")

        def readinto(buffer: memoryview) -> int:
            nonlocal rest
            size = 0
            while size < len(buffer) and (rest := rest or next(chunks, rest)):
                part, rest = rest[: len(buffer) - size], rest[len(buffer) - size :]
                buffer[size : size + len(part)] = part
                size += len(part)
            return size

        return self.fill(readinto) if self._is_chosen else chunks

    def use(self, size: int) -> memoryview:
        return self.free[:size]


def without_zeros(chunk: memoryview) -> memoryview:
    """A chunk up to its last byte that isn't zero."""
    step = 256
    while chunk and not chunk[-1]:
        start = max(len(chunk) - step, 0)
        chunk, step = chunk[: start + len(bytes(chunk[start:]).rstrip(b"\0"))], 8 * step
    return chunk


def other_sizes(size: int, last: int) -> list[int]:
    """What a block's damaged size may have been, the likeliest first. At `last` it ends the member."""
    sizes = {size & ~(0xFF << shift) | byte << shift for shift in (0, 8, 16) for byte in range(256)} | {last}
    return sorted((s for s in sizes if 0 < s <= last and s != size), key=lambda s: (s ^ size).bit_count())


def not_cut(source: Input) -> Refused:
    return undecodable(source, "it ends as a finished file does, but its decoder expects more")


def undecodable(source: Input, error: Exception | str) -> Refused:
    if "memory" in str(error).lower():
        return Refused(
            f"offset {source.offset}: it needs a decompression window over the limit of "
            f"{MAX_WINDOW_BYTES >> 20} MiB: compress it again with a smaller one"
        )
    return Refused(f"offset {source.offset}: the compressed data is damaged at or before here ({error})")
