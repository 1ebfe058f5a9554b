"""What an upload sends. Any part of it can be read again, for parity or for another node."""

import os
import tempfile
import threading
from collections.abc import Callable, Iterable, Iterator, Sequence
from contextlib import AbstractContextManager
from dataclasses import dataclass
from itertools import accumulate
from typing import BinaryIO, Protocol, Self

from hypersum.native import _loops
from hypersum.protocol import stripes
from hypersum.tap.disk.writers import Overwritten, State

CHUNK_BYTES = 1 << 18  # Small enough to be still in the core's cache when it is encrypted.
SPOOL_MEMORY_BYTES = 1 << 20


class Source(Protocol):
    size: int  # So far.

    def read_into(self, offset: int, buffer: memoryview) -> None:
        """Fill the whole buffer. Any thread may call this."""


class Growing(Source, Protocol):
    def extend(self, chunks: Iterable[bytes]) -> None: ...


class FileSource:
    """The bytes that a regular file's writer has got past, however it grows."""

    form = ""  # How they are sent, if not as they are.

    def __init__(self, file: BinaryIO) -> None:
        self._file, self.state = file, State.of(file.fileno())
        self.status, self.size, self.head = self.state.status, self.state.size, self.state.head

    @property
    def is_whole(self) -> bool:
        """Whether `size` is final."""
        return True

    def reach(self, end: int) -> int:
        """Make so many bytes readable, if there are that many, and return `size`."""
        return self.size

    def read_into(self, offset: int, buffer: memoryview) -> None:
        if os.preadv(self._file.fileno(), [buffer], offset) < len(buffer):
            raise Overwritten
        self.state.require(self._file.fileno())  # tcpdump reuses a name by truncating.


class InMemory:
    def __init__(self, data: bytes) -> None:
        self._data, self.size = memoryview(data), len(data)

    def read_into(self, offset: int, buffer: memoryview) -> None:
        buffer[:] = self._data[offset : offset + len(buffer)]


class Spool:
    """Keeps bytes that can't be asked for twice, in a file without a name once they are many."""

    def __init__(self, folder: str | None = None) -> None:
        self._file = tempfile.SpooledTemporaryFile(SPOOL_MEMORY_BYTES, dir=folder)  # noqa: SIM115
        self._lock, self.size = threading.Lock(), 0

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        with self._lock:
            self._file.close()

    @property
    def in_memory(self) -> bool:
        return self.size <= SPOOL_MEMORY_BYTES

    def extend(self, chunks: Iterable[bytes]) -> None:
        with self._lock:
            self._file.seek(self.size)
            self.size += sum(map(self._file.write, chunks))

    def read_into(self, offset: int, buffer: memoryview) -> None:
        with self._lock:
            self._file.seek(offset)
            self._file.readinto(buffer)


@dataclass(frozen=True)
class Body:
    """Bytes as they come. They are asked for once."""

    chunks: Callable[[], Iterable[bytes]]
    size: int | None = None
    spool: Callable[[], AbstractContextManager[Growing]] = Spool  # Keeps them while the upload lasts.


def shard_chunks(
    source: Source, offset: int, sizes: Sequence[int], index: int, chunk_bytes: int = CHUNK_BYTES
) -> Iterator[memoryview]:
    """Yield one shard of the stripe whose data starts at `offset`. Parity is made as it is sent.

    A chunk lasts only until the next is asked for. Faulting in fresh ones was a tenth of a sender's time.
    """
    starts, size = list(accumulate(sizes, initial=offset)), stripes.shard_size(sizes, index)
    is_parity = index >= len(sizes) > 1
    total, other = (memoryview(bytearray(min(chunk_bytes, size) * used)) for used in (True, is_parity))

    def read(piece: int, at: int, buffer: memoryview) -> memoryview:
        source.read_into(starts[piece] + at, buffer := buffer[: max(0, sizes[piece] - at)])
        return buffer

    for at in range(0, size, chunk_bytes):
        chunk = total[: size - at]
        filled = len(read(0 if is_parity else index % len(sizes), at, chunk))  # Each parity weighs it by 1.
        chunk[filled:] = bytes(len(chunk) - filled)
        for piece in range(1, len(sizes) * is_parity):
            _loops.add_scaled(chunk, read(piece, at, other), stripes.ROWS[index][piece])
        yield chunk
