"""Reading and checking one blob's file, which is its payload and then a trailer with the checksum of that."""

import errno
import io
import os
from typing import BinaryIO

import xxhash

from hypersum.store.calls import Calls, InUse
from hypersum.store.direct import ALIGNMENT, aligned, bypassing_cache

MAGIC = b"hsblob01"
TRAILER_BYTES = 16 + len(MAGIC)
CHUNK_BYTES = 2**18
DIRECT_BYTES = 2**19  # Smaller blobs go through the page cache.
PROCESS_ERRORS = errno.EMFILE, errno.ENFILE, errno.ENOMEM  # These say nothing of a disk or a blob.


def trailer(checksum: bytes) -> bytes:
    return checksum + MAGIC


class Payload(io.RawIOBase):
    """A blob without its trailer, as a file."""

    def __init__(self, file: BinaryIO, calls: Calls, trailer_bytes: int = TRAILER_BYTES) -> None:
        self._file, self._in_use = file, InUse(calls, file.close)
        self.size = os.fstat(file.fileno()).st_size - trailer_bytes
        self.is_temporary = not trailer_bytes
        self._position = 0

    def at(self, offset: int, size: int) -> bytes:
        with self._in_use:
            return os.pread(self._file.fileno(), max(0, min(size, self.size - offset)), offset)

    def direct(self, offset: int, size: int) -> memoryview:
        """The same as `at`, but past the page cache if the blob is large."""
        if self.size < DIRECT_BYTES:
            return memoryview(self.at(offset, size))
        return self.from_disk(offset, max(0, min(size, self.size - offset)))

    def from_disk(self, offset: int, size: int) -> memoryview:
        """Read the file, trailer and all, past the page cache."""
        room = aligned((skipped := offset % ALIGNMENT) + size)
        with self._in_use, bypassing_cache(descriptor := self._file.fileno()):
            done = os.preadv(descriptor, [room], offset - skipped)
        return room[skipped : min(skipped + size, done)]

    def recorded_trailer(self) -> bytes:
        with self._in_use:
            return os.pread(self._file.fileno(), TRAILER_BYTES, max(0, self.size))

    def readable(self) -> bool:
        return True

    def readinto(self, buffer: memoryview) -> int:  # type: ignore[override]
        self._position += (count := self.read_at(self._position, buffer))
        return count

    def read_at(self, offset: int, buffer: memoryview) -> int:
        with self._in_use:
            return os.preadv(self._file.fileno(), [memoryview(buffer)[: max(0, self.size - offset)]], offset)

    def close(self) -> None:
        self._in_use.close()
        super().close()


def whole_of(payload: Payload, checksum: bytes, size: int) -> memoryview | None:
    """Read a payload once, past the page cache. Returns None unless it is the one described."""
    try:
        data = payload.direct(0, size)
    except OSError as error:
        if error.errno in PROCESS_ERRORS:
            raise
        return None
    return data if payload.size == size and xxhash.xxh3_128_digest(data) == checksum else None


def matches_trailer(payload: Payload, from_disk: bool) -> bool:
    if (size := payload.size) < 0:
        return False
    read, digest = payload.from_disk if from_disk else payload.at, xxhash.xxh3_128()
    for offset in range(0, size, step := 4 * CHUNK_BYTES):
        digest.update(read(offset, min(step, size - offset)))
    recorded = payload.from_disk(size, TRAILER_BYTES) if from_disk else payload.recorded_trailer()
    return recorded == trailer(digest.digest())
