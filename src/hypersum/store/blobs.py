"""One disk's immutable blobs. A blob is its payload, then a trailer with the payload's checksum.

A name is `<folder>/<owner>.<part>` and is never reused, so a blob that is there is the right one.
The folder is a day, `captures` or `journal`.
Every method blocks, and may be called from any thread.
"""

import errno
import io
import os
import re
import threading
from collections.abc import Collection, Iterator, Mapping
from contextlib import contextmanager, suppress
from pathlib import Path
from typing import BinaryIO

import xxhash

from hypersum.errors import Corrupt, HypersumError, NotFound
from hypersum.matrix.tile import slice_tile
from hypersum.plan.receipt import CAPTURES, Ref
from hypersum.store import durable
from hypersum.store.direct import aligned, bypassing_cache

MAGIC = b"hsblob01"
TRAILER_BYTES = 16 + len(MAGIC)
CHUNK_BYTES = 2**18
SYNC_BYTES = 2**24
DIRECT_BYTES = 2**19  # Smaller blobs go through the page cache.
DRAFT_SUFFIX = ".hypersum-draft"  # The root may be a folder of the user's, with drafts of their own.
PARTIAL = "partial"  # Starts the part of a blob that has one copy, and lasts only for its round.
SECTION_EPOCHS = 4096  # Half an hour of an idle cluster's commits.
JOURNAL = "journal"
SCRATCH = "scratch"  # Readers' passing results. It is no part of `folders`, so nothing audits or moves it.
_FOLDER = re.compile(rf"[0-9]{{4}}-[0-9]{{2}}-[0-9]{{2}}|{CAPTURES}|{JOURNAL}")
_NAME = re.compile(f"(?:{_FOLDER.pattern}|{SCRATCH})" r"/[0-9]{1,19}-[0-9a-f]{16}\.[a-z0-9-]{1,40}")


def new_owner(epoch: int) -> str:
    """Return an id for an upload or a round. `epoch` is the newest catalog commit known."""
    return f"{epoch}-{os.urandom(8).hex()}"


def folder_of(blob: str) -> str:
    return blob[: blob.index("/")]


def owner_of(blob: str) -> str:
    return blob[blob.index("/") + 1 : blob.index(".")]


def epoch_of(owner: str) -> int:
    return int(owner.partition("-")[0])


def section_of(blob: str) -> str:
    """Return the unit in which a blob is audited: its folder, or for captures a stretch of time."""
    folder = folder_of(blob)
    return capture_section(epoch_of(owner_of(blob))) if folder == CAPTURES else folder


def capture_section(epoch: int) -> str:
    return f"{CAPTURES}/{epoch // SECTION_EPOCHS}"


def trailer(checksum: bytes) -> bytes:
    return checksum + MAGIC


class Draft:
    """A blob being written. It can be read meanwhile, and has no name until it is committed."""

    def __init__(self, blobs: "Blobs", cached_bytes: int) -> None:
        self._blobs, self._cached_bytes = blobs, cached_bytes
        self.path = blobs.root / "drafts" / (os.urandom(8).hex() + DRAFT_SUFFIX)
        self._hash = xxhash.xxh3_128()
        self.size = 0
        self._opened: BinaryIO | None = None
        self._closed = self._committed = False

    @property
    def _file(self) -> BinaryIO:
        """Made by the first write, since a busy file system would keep an event loop waiting."""
        if self._opened is None:
            self._opened = self.path.open("x+b")
            if self._closed:  # Abandoned meanwhile, by another thread.
                self.close()
        return self._opened

    def write(self, data: bytes | memoryview) -> None:
        self._file.write(data)
        self._file.flush()
        self._hash.update(data)
        # Start writing back early, so that the fsync after the last byte has little left to do.
        if (self.size + len(data)) // SYNC_BYTES != self.size // SYNC_BYTES:
            os.fdatasync(self._file.fileno())
            # A capture is seldom read again, and filling recycled pages takes a third of the time.
            if self.size > self._cached_bytes:
                os.posix_fadvise(
                    self._file.fileno(), 0, self.size - self._cached_bytes, os.POSIX_FADV_DONTNEED
                )
        self.size += len(data)

    def write_direct(self, blocks: memoryview) -> None:
        """Write `aligned` memory past the page cache. No `write` may come before it."""
        with bypassing_cache(descriptor := self._file.fileno()):
            done = 0
            while done < len(blocks):
                done += os.pwrite(descriptor, blocks[done:], self.size + done)
        self._hash.update(blocks)
        self.size = self._file.seek(self.size + done)

    def read(self, offset: int, size: int) -> bytes:
        return os.pread(self._file.fileno(), max(0, min(size, self.size - offset)), offset)

    @property
    def checksum(self) -> bytes:
        return self._hash.digest()

    def open(self) -> "Payload":
        self._file.flush()
        return Payload(self.path.open("rb", buffering=0), trailer_bytes=0)

    def commit(self, name: str, *, synced: bool = True, alone: bool = True) -> None:
        path = self._blobs.path(name)
        replaced_bytes = path.stat().st_size if path.exists() else 0  # A repair may race with a retry.
        self._file.write(trailer(self.checksum))
        self._blobs.make_folder(path.parent)
        if synced:
            durable.settle(self._file, self.path, path, alone=alone)
        else:
            self._file.flush()
            self.path.replace(path)
        self._committed = True
        self._blobs.added(name, self.size + TRAILER_BYTES - replaced_bytes)

    def close(self) -> None:
        self._closed = True
        if self._opened:
            if not self._committed:
                self.path.unlink(missing_ok=True)
            with suppress(OSError):  # A full disk has already failed the write that this would flush.
                self._opened.close()


class Payload(io.RawIOBase):
    """A blob without its trailer, as a file."""

    def __init__(self, file: BinaryIO, trailer_bytes: int = TRAILER_BYTES) -> None:
        self._file = file
        self.size = os.fstat(file.fileno()).st_size - trailer_bytes
        self._position = 0

    def at(self, offset: int, size: int) -> bytes:
        return os.pread(self._file.fileno(), max(0, min(size, self.size - offset)), offset)

    def direct(self, offset: int, size: int) -> memoryview:
        """The same as `at`, but past the page cache. The offset must be aligned."""
        if self.size < DIRECT_BYTES:
            return memoryview(self.at(offset, size))
        room = aligned(size := max(0, min(size, self.size - offset)))
        with bypassing_cache(descriptor := self._file.fileno()):
            return room[: min(size, os.preadv(descriptor, [room], offset))]

    def recorded_trailer(self) -> bytes:
        return os.pread(self._file.fileno(), TRAILER_BYTES, max(0, self.size))

    def readable(self) -> bool:
        return True

    def readinto(self, buffer: memoryview) -> int:  # type: ignore[override]
        self._position += (count := self.read_at(self._position, buffer))
        return count

    def read_at(self, offset: int, buffer: memoryview) -> int:
        return os.preadv(self._file.fileno(), [memoryview(buffer)[: max(0, self.size - offset)]], offset)

    def close(self) -> None:
        self._file.close()
        super().close()


def whole_of(payload: Payload, checksum: bytes, size: int) -> memoryview | None:
    """Read a payload once, past the page cache. Returns None unless it is the one described."""
    try:
        data = payload.direct(0, size)
    except OSError as error:
        if error.errno != errno.EIO:
            raise
        return None
    return data if payload.size == size and xxhash.xxh3_128_digest(data) == checksum else None


class Blobs:
    def __init__(self, root: Path) -> None:
        self.root = root
        self.used_bytes = 0
        self.damaged = 0
        self._folders: set[Path] = set()
        self._condemned: set[str] = set()  # Damaged, but can't be moved. They are in no inventory.
        self._lock = threading.Lock()

    def prepare(self) -> None:
        """Take inventory before the first write. Only one process may write to a root."""
        # A partial was never synced, so after a power loss it would pass for damage to the disk.
        for path in *self.root.glob(f"drafts/*{DRAFT_SUFFIX}"), *self.root.glob(f"blobs/*/*-*.{PARTIAL}-*"):
            path.unlink()
        durable.make_folder(self.root / "drafts")
        durable.make_folder(self.root / "blobs")
        self.used_bytes = sum(sum(self.inventory(folder).values()) for folder in self.folders())

    def path(self, name: str) -> Path:
        if not _NAME.fullmatch(name):
            raise HypersumError(f"{name[:80]!r} is not a blob's name")
        return self.root / "blobs" / name

    def make_folder(self, folder: Path) -> None:
        if folder not in self._folders:
            durable.make_folder(folder)
            self._folders.add(folder)

    def added(self, name: str, size: int) -> None:
        self._condemned.discard(name)
        self._account(size)

    def _account(self, size: int) -> None:
        with self._lock:
            self.used_bytes += size

    @contextmanager
    def draft(self, cached_bytes: int = 0) -> Iterator[Draft]:
        """Of a large draft, only the last `cached_bytes` are sure to stay in the page cache."""
        draft = Draft(self, cached_bytes)
        try:
            yield draft
        finally:
            draft.close()

    def put(self, name: str, data: bytes, *, synced: bool = True) -> None:
        with self.draft() as draft:
            draft.write(data)
            draft.commit(name, synced=synced)

    def put_all(self, blobs: Mapping[str, bytes]) -> None:
        """Put them all durably, and sync each folder once."""
        for name, data in blobs.items():
            with self.draft() as draft:
                draft.write(data)
                draft.commit(name, alone=False)
        for folder in set(map(folder_of, blobs)):
            durable.sync_folder(self.root / "blobs" / folder)

    def open(self, name: str) -> Payload:
        try:
            return Payload(self.path(name).open("rb", buffering=0))
        except FileNotFoundError:
            raise NotFound(
                f"{name} is not here: its version may have expired, so open the day again"
            ) from None

    def evict(self, name: str) -> None:
        """Drop a synced blob from the page cache, so that the next write recycles its pages."""
        with suppress(FileNotFoundError), self.path(name).open("rb", buffering=0) as file:
            os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)

    def read(self, ref: Ref) -> bytes:
        with self.open(ref.blob) as payload:
            return payload.at(ref.offset, ref.size)

    def load(self, name: str, checksum: bytes, size: int) -> memoryview:
        """Return a whole payload, or raise Corrupt unless it is the one described."""
        with self.open(name) as payload:
            if (data := whole_of(payload, checksum, size)) is not None:
                return data
        self.verify(name)
        raise Corrupt(f"{name} is not the blob that its record names")

    def slice(self, ref: Ref, lo: bytes, hi: bytes) -> bytes:
        """Return the blocks of a tile that may hold keys in [lo, hi), or raise Corrupt."""
        with self.open(ref.blob) as payload:
            try:
                return slice_tile(lambda at, size: payload.at(ref.offset + at, size), ref.size, lo, hi)
            except Corrupt as error:
                raise Corrupt(f"{ref.blob}: {error}") from error

    def is_sound(self, name: str) -> bool:
        try:
            with self.open(name) as payload:
                digest = xxhash.xxh3_128()
                while chunk := payload.read(4 * CHUNK_BYTES):
                    digest.update(chunk)
                return payload.size >= 0 and payload.recorded_trailer() == trailer(digest.digest())
        except OSError as error:
            if error.errno != errno.EIO:
                raise
            return False  # A bad sector. Left in the inventory, it would pass for a copy.

    def verify(self, name: str) -> None:
        """Raise Corrupt for a damaged blob, and set it aside so that the next audit restores it."""
        if not self.is_sound(name):
            self.damaged += 1
            try:
                (self.root / "quarantine").mkdir(exist_ok=True)
                self._remove(name, self.root / "quarantine" / name.replace("/", "_"))
            except OSError:  # The disk is read-only or full.
                self._condemned.add(name)
            raise Corrupt(f"{name} fails its checksum, and has been quarantined")

    def delete(self, name: str) -> None:
        self._remove(name, None)

    def _remove(self, name: str, destination: Path | None) -> None:
        path = self.path(name)
        with suppress(FileNotFoundError):
            size = path.stat().st_size
            path.replace(destination) if destination else path.unlink()
            self._account(-size)

    def is_writable(self) -> bool:
        """Try a small write. A disk that is merely full passes."""
        try:
            with self.draft() as draft:
                draft.write(MAGIC)
        except OSError as error:
            return error.errno not in (errno.EROFS, errno.EIO, errno.EACCES, errno.EPERM)
        return True

    def empty_quarantine(self, before_s: float) -> None:
        for path in self.root.glob("quarantine/*_*-????????????????.*"):
            if path.stat().st_ctime < before_s:
                path.unlink()

    def folders(self) -> list[str]:
        """Return those that hold anything."""
        paths = (path for path in self.root.glob("blobs/*") if _FOLDER.fullmatch(path.name))
        return sorted(path.name for path in paths if any(path.iterdir()))

    def inventory(self, folder: str) -> dict[str, int]:
        """Return the size of each of a folder's blobs."""
        sizes = {}
        with suppress(FileNotFoundError), os.scandir(self.root / "blobs" / folder) as entries:
            for entry in entries:
                with suppress(FileNotFoundError):
                    if _NAME.fullmatch(name := f"{folder}/{entry.name}") and name not in self._condemned:
                        sizes[name] = entry.stat().st_size
        return sizes

    def survey(self, sections: Collection[str] | None) -> dict[str, int]:
        """Return the size of each blob in these sections, or in all."""
        sizes = {}
        for folder in self.folders() if sections is None else {s.partition("/")[0] for s in sections}:
            found = self.inventory(folder) if _FOLDER.fullmatch(folder) else {}
            whole = sections is None or folder != CAPTURES
            sizes.update({b: size for b, size in found.items() if whole or section_of(b) in (sections or ())})
        return sizes
