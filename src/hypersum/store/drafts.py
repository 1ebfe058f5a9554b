"""A blob while it is being written. `Blobs.draft` makes one.

Every method blocks, and may be called from any thread.
"""

import os
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path
from typing import TYPE_CHECKING, BinaryIO

import xxhash

from hypersum.paths import exists
from hypersum.store import durable
from hypersum.store.calls import InUse
from hypersum.store.direct import bypassing_cache
from hypersum.store.payload import (
    TRAILER_BYTES,
    Payload,
    trailer,
)
from hypersum.store.room import Claim

if TYPE_CHECKING:
    from hypersum.store.blobs import Blobs

SYNC_BYTES = 2**24
DRAFT_SUFFIX = ".hypersum-draft"  # The root may be a folder of the user's, with drafts of their own.


class Draft:
    """A blob being written. It can be read meanwhile, and has no name until it is committed."""

    def __init__(self, blobs: "Blobs", claim: Claim, cached_bytes: int) -> None:
        self._blobs, self._claim, self._cached_bytes = blobs, claim, cached_bytes
        self.path = blobs.root / "drafts" / (os.urandom(8).hex() + DRAFT_SUFFIX)
        self._hash = xxhash.xxh3_128()
        self.size = 0
        self._opened: BinaryIO | None = None
        self._committed = False
        self._in_use = InUse(blobs.calls, self._release)

    @property
    def _file(self) -> BinaryIO:
        """Made by the first write, since a busy file system would keep an event loop waiting."""
        if self._opened is None:
            try:
                self._opened = self.path.open("x+b")
            except FileNotFoundError:  # Somebody has removed the folder.
                self._blobs.require_disk()
                self.path.parent.mkdir(exist_ok=True)
                self._opened = self.path.open("x+b")
        return self._opened

    @contextmanager
    def _growing(self, size: int) -> Iterator[BinaryIO]:
        with self._in_use:
            self._claim.cover(self.size + size + TRAILER_BYTES)
            yield self._file
            self.size += size
            self._claim.note_written(self.size)

    def write(self, data: bytes | memoryview) -> None:
        for at in range(0, len(data) or 1, SYNC_BYTES):  # Each part is a call of bounded size.
            self._write(memoryview(data)[at : at + SYNC_BYTES])

    def _write(self, data: memoryview) -> None:
        with self._growing(len(data)) as file:
            file.write(data)
            file.flush()
            self._hash.update(data)
            # Start writing back early, so that the fsync after the last byte has little left to do.
            if (self.size + len(data)) // SYNC_BYTES != self.size // SYNC_BYTES:
                os.fdatasync(file.fileno())
                # A capture is seldom read again, and filling recycled pages takes a third of the time.
                if self.size > self._cached_bytes:
                    os.posix_fadvise(file.fileno(), 0, self.size - self._cached_bytes, os.POSIX_FADV_DONTNEED)

    def write_direct(self, blocks: memoryview) -> None:
        """Write `aligned` memory past the page cache. No `write` may come before it."""
        with self._growing(len(blocks)) as file:
            with bypassing_cache(descriptor := file.fileno()):
                done = 0
                while done < len(blocks):
                    done += os.pwrite(descriptor, blocks[done:], self.size + done)
            self._hash.update(blocks)
            file.seek(self.size + done)

    def read(self, offset: int, size: int) -> bytes:
        with self._in_use:
            return os.pread(self._file.fileno(), max(0, min(size, self.size - offset)), offset)

    @property
    def checksum(self) -> bytes:
        return self._hash.digest()

    def open(self) -> Payload:
        with self._in_use:
            self._file.flush()
            return Payload(self.path.open("rb", buffering=0), self._blobs.calls, trailer_bytes=0)

    def finish(self) -> None:
        """Have the kernel begin to write it out, so that several drafts' commits wait for one flush."""
        with self._growing(0) as file:
            self._end(file)
            os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)

    def _end(self, file: BinaryIO) -> None:
        if file.tell() == self.size:
            file.write(trailer(self.checksum))
            file.flush()

    def commit(self, name: str, *, synced: bool = True, alone: bool = True) -> None:
        path = self._blobs.path(name)
        with self._growing(0) as file, self._blobs.writing_in(path.parent):
            replaced_bytes = path.stat().st_size if exists(path) else 0  # A repair may race with a retry.
            self._end(file)
            durable.settle(file, self.path, path, alone=False) if synced else self.path.replace(path)
            self._committed = True
            self._blobs.added(name, self.size + TRAILER_BYTES - replaced_bytes)
            if synced and alone:
                self._blobs.sync_names(path.parent, () if replaced_bytes else [name])

    def try_in(self, folder: Path) -> None:
        """Do all that a commit does, under a name that is no blob's, and leave nothing."""
        with self._growing(0) as file:
            durable.settle(file, self.path, path := folder / f"probe{DRAFT_SUFFIX}")
            path.unlink()

    def sync(self) -> None:
        with self._in_use:
            os.fdatasync(self._file.fileno())

    def close(self) -> None:
        self._in_use.close()

    def _release(self) -> None:
        # Whatever makes these fail has failed a write, or will fail the next probe.
        if self._opened:
            if not self._committed:
                with suppress(OSError):
                    self.path.unlink()
            with suppress(OSError):
                self._opened.close()
        self._claim.release()
