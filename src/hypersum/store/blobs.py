"""One disk's immutable blobs. Each is first written as a draft: see `drafts.py`.

Every method blocks, and may be called from any thread.
"""

import errno
import os
import threading
from collections.abc import Collection, Iterable, Iterator, Mapping
from contextlib import ExitStack, contextmanager, suppress
from pathlib import Path

from hypersum.errors import Corrupt, HypersumError, NotFound
from hypersum.matrix.tile import slice_tile
from hypersum.paths import exists, is_dir, is_file, listed, stat_of
from hypersum.plan.stored import CAPTURES, Ref
from hypersum.store import durable
from hypersum.store.blob_names import (
    FOLDER,
    JOURNAL,
    NAME,
    PARTIAL,
    SCRATCH,
    epoch_of,
    folder_of,
    owner_of,
    purpose_of,
    section_of,
)
from hypersum.store.calls import Calls
from hypersum.store.direct import aligned
from hypersum.store.drafts import DRAFT_SUFFIX, Draft
from hypersum.store.payload import (
    MAGIC,
    PROCESS_ERRORS,
    TRAILER_BYTES,
    Payload,
    matches_trailer,
    whole_of,
)
from hypersum.store.room import Claim, Claims, Purpose


class DiskGone(OSError):
    """The folder at a root's path is no longer the one that was opened there."""


class Blobs:
    def __init__(self, root: Path) -> None:
        self.root, self.calls, self.claims = root, Calls(), Claims()
        self.used_bytes = 0  # With the quarantine's.
        self.damaged = 0
        self._disk: os.stat_result | None = None  # The root, as `keep_to_disk` found it.
        self._folders: set[Path] = set()
        self._stuck: dict[str, set[str]] = {}  # By folder, the names whose inodes are damaged, or its own.
        self._undeletable: set[str] = set()
        self._refusing: set[Path] = set()  # Folders in which a commit has failed.
        # Those that can't be read, or are damaged and can't be moved. They are in no inventory.
        self.condemned: set[str] = set()
        self._lock = threading.Lock()

    @property
    def is_hung(self) -> bool:
        return self.calls.are_hung

    def prepare(self) -> None:
        """Take inventory before the first write. Only one process may write to a root."""
        # A partial was never synced, so after a power loss it would pass for damage to the disk.
        with suppress(PermissionError):  # The probe finds a folder that takes no draft.
            for path in listed(self.root / "drafts", f"*{DRAFT_SUFFIX}"):
                path.unlink()
        for folder in listed(self.root / "blobs"):
            with suppress(OSError):  # The survey notes a folder that can't be listed.
                for path in *listed(folder, f"*{DRAFT_SUFFIX}"), *listed(folder, f"*-*.{PARTIAL}-*"):
                    path.unlink()
        durable.start_in(self.root / "drafts")
        durable.start_in(self.root / "blobs")
        self.survey(None)

    def keep_to_disk(self) -> None:
        """Have `require_disk` insist on the present root. Keep a file open there, so its inode lasts."""
        self._disk = stat_of(self.root)

    def require_disk(self) -> None:
        """Raise DiskGone if the root has been unmounted, mounted over or moved away since then."""
        if self._disk and not ((now := stat_of(self.root)) and os.path.samestat(now, self._disk)):
            raise DiskGone(errno.ESTALE, f"the disk at {self.root} has been unmounted, or mounted over")

    def path(self, name: str) -> Path:
        if not NAME.fullmatch(name):
            raise HypersumError(f"{name[:80]!r} is not a blob's name")
        return self.root / "blobs" / name

    def make_folder(self, folder: Path) -> None:
        if folder not in self._folders or not is_dir(folder):  # Somebody may have removed it.
            durable.make_folder(folder)
            self._folders.add(folder)

    @contextmanager
    def writing_in(self, folder: Path) -> Iterator[None]:
        """If the block fails, the probe tries this folder from then on."""
        self.require_disk()
        try:
            self.make_folder(folder)
            yield
        except OSError:
            self._refusing.add(folder)
            raise

    def sync_names(self, folder: Path, new: Collection[str]) -> None:
        """If that fails the `new` blobs go, since they would pass for copies until a power loss."""
        try:
            with self.calls:
                durable.sync_folder(folder)
        except OSError:
            for name in new:
                self.delete(name)
            raise

    def added(self, name: str, size: int) -> None:
        self.condemned.discard(name)
        self._account(size)

    def _account(self, size: int) -> None:
        with self._lock:
            self.used_bytes += size

    def claim(self, purpose: Purpose, size: int = 0) -> Claim:
        """Take room for a file that is no draft."""
        return Claim(self.claims, purpose, size)

    @contextmanager
    def draft(self, purpose: Purpose = "round", size: int = 0, *, cached_bytes: int = 0) -> Iterator[Draft]:
        """It claims room for `size` bytes at once, and for more as it grows.

        Of a large draft, only the last `cached_bytes` are sure to stay in the page cache.
        """
        draft = Draft(self, self.claim(purpose, size and size + TRAILER_BYTES), cached_bytes)
        try:
            yield draft
        finally:
            draft.close()

    def put(self, name: str, data: bytes, purpose: Purpose | None = None, *, synced: bool = True) -> None:
        with self.draft(purpose or purpose_of(name), len(data)) as draft:
            draft.write(data)
            draft.commit(name, synced=synced)

    def put_all(self, blobs: Mapping[str, bytes], purpose: Purpose) -> None:
        """Put them all durably. They are written out together, and each folder is synced once."""
        with self.calls:
            new = [name for name in blobs if not exists(self.path(name))]
        with ExitStack() as stack:
            drafts = {name: stack.enter_context(self.draft(purpose, len(blobs[name]))) for name in blobs}
            for name, draft in drafts.items():
                draft.write(blobs[name])
                draft.finish()
            for name, draft in drafts.items():
                draft.commit(name, alone=False)
        for folder in set(map(folder_of, blobs)):
            self.sync_names(self.root / "blobs" / folder, new)

    def _open(self, path: Path) -> Payload:
        with self.calls:
            return Payload(path.open("rb", buffering=0), self.calls)

    def open(self, name: str) -> Payload:
        try:
            return self._open(self.path(name))
        except FileNotFoundError:
            raise NotFound(
                f"{name} is not here: open the day again, in case its version has been replaced. "
                "If that doesn't help, `hypersum health` says what is lost"
            ) from None

    def open_draft(self, name: str) -> Payload:
        """Return what any process has so far written to a draft."""
        with self.calls, suppress(FileNotFoundError):
            return Payload((self.root / "drafts" / name).open("rb", buffering=0), self.calls, trailer_bytes=0)
        raise NotFound(f"the draft {name} is not here")

    def evict(self, name: str) -> None:
        """Drop a synced blob from the page cache, so that the next write recycles its pages."""
        with self.calls, suppress(FileNotFoundError), self.path(name).open("rb", buffering=0) as file:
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

    def is_sound(self, name: str, *, from_disk: bool = False) -> bool:
        """`from_disk` reads past the page cache, though not past ZFS's own cache: see `direct`."""
        with self.open(name) as payload:
            return matches_trailer(payload, from_disk)

    def verify(self, name: str, *, from_disk: bool = False) -> None:
        """Raise Corrupt for a blob that is no sound copy, and hide it so that the next audit restores it.

        One that can't be read stays where it is, since a wrong owner or a loose cable can be put right.
        """
        try:
            sound = self.is_sound(name, from_disk=from_disk)
        except NotFound:
            self.condemned.discard(name)
            raise
        except OSError as error:
            if error.errno in PROCESS_ERRORS:
                raise
            self._condemn(name)
            raise Corrupt(f"{name} can't be read, so it counts as no copy: {error.strerror}") from error
        if sound:
            self.condemned.discard(name)
            return
        self._condemn(name)
        with suppress(OSError), self.calls:  # The disk may be read-only or full.
            (self.root / "quarantine").mkdir(exist_ok=True)
            self._remove(name, self._in_quarantine(name))
        raise Corrupt(f"{name} fails its checksum, and has been quarantined")

    def _condemn(self, name: str) -> None:
        self.damaged += name not in self.condemned
        self.condemned.add(name)

    def delete(self, name: str) -> None:
        self._remove(name, None)

    def delete_all(self, names: Iterable[str]) -> None:
        """One that can't be deleted counts as damage, once, and keeps no other."""
        for name in names:
            try:
                self.delete(name)
            except OSError as error:
                if error.errno in (*PROCESS_ERRORS, errno.EROFS):  # The probe finds a read-only disk.
                    raise
                self.damaged += name not in self._undeletable
                self._undeletable.add(name)

    def _remove(self, name: str, destination: Path | None) -> None:
        path = self.path(name)
        with self.calls, suppress(FileNotFoundError):
            if destination:
                path.replace(destination)
            else:
                size = path.stat().st_size
                path.unlink()
                self._account(-size)
        self.condemned.discard(name)

    def probe(self) -> None:
        """Raise OSError unless a blob could be committed. A write alone would reach only the page cache."""
        with self.calls:
            self.require_disk()
        for folder in self.root / "drafts", *list(self._refusing):
            with self.draft("journal") as draft:
                draft.write(MAGIC)
                with self.calls:
                    self.make_folder(folder)
                draft.try_in(folder)
            self._refusing.discard(folder)

    def exercise(self, size: int) -> None:
        """Write, sync and read so many bytes, past the page cache, and leave nothing."""
        blocks = aligned(size)
        blocks[:] = bytes(len(blocks))  # The memory may have held secrets.
        with self.draft("spare", size) as draft:
            draft.write_direct(blocks)
            draft.sync()
            with draft.open() as payload:
                payload.from_disk(0, size)

    def _in_quarantine(self, name: str) -> Path:
        return self.root / "quarantine" / name.replace("/", "_")

    def _quarantined(self) -> dict[Path, os.stat_result]:
        found = {}
        with self.calls:
            try:
                paths = listed(self.root / "quarantine")
            except PermissionError:  # No copy there counts, so it mustn't stop the node.
                return {}
            for path in (path for path in paths if path.match("*_*-????????????????.*")):
                self.calls.note_progress()
                with suppress(FileNotFoundError):
                    found[path] = path.stat()
        return found

    def quarantined_in(self, folder: str) -> list[str]:
        names = (path.name.replace("_", "/", 1) for path in self._quarantined())
        return sorted(name for name in names if NAME.fullmatch(name) and name.startswith(f"{folder}/"))

    def empty_quarantine(self, before_s: float) -> None:
        """Release those from before a time, and those that a new copy has replaced and that count twice.

        The journal's latest keeps its name, since nothing else may show a restore that it was written.
        """
        latest = max(self.quarantined_in(JOURNAL), key=lambda name: epoch_of(owner_of(name)), default=None)
        for path, status in self._quarantined().items():
            is_back = self._is_back(name := path.name.replace("_", "/", 1))
            keeps_name = name == latest and not is_back
            if is_back or (status.st_ctime < before_s and (status.st_size or not keeps_name)):
                self.release(name, keeps_name=keeps_name)

    def _is_back(self, name: str) -> bool:
        with self.calls, suppress(OSError):  # One that can't be looked at is no copy.
            return is_file(self.root / "blobs" / name) and name not in self.condemned
        return False

    def release(self, name: str, *, keeps_name: bool = False) -> None:
        """Delete a blob's quarantined copy, if it has one.

        One that is sound after all goes back, since only its read was damaged and it may be the last.
        """
        path, sound = self._in_quarantine(name), False
        if not self._is_back(name):
            try:
                with self._open(path) as payload:
                    sound = matches_trailer(payload, from_disk=True)
            except OSError as error:
                if error.errno in PROCESS_ERRORS:
                    raise
        with self.calls, suppress(FileNotFoundError):
            if sound and NAME.fullmatch(name) and not exists(self.path(name)):
                self.make_folder(self.path(name).parent)
                path.replace(self.path(name))
            else:
                size = path.stat().st_size
                os.truncate(path, 0) if keeps_name else path.unlink()
                self._account(-size)

    def folders(self) -> list[str]:
        """Return those that hold anything, or can't be listed and so may."""

        def holds_any(path: Path) -> bool:
            self.calls.note_progress()
            try:
                with os.scandir(path) as entries:
                    return any(entries)
            except OSError as error:
                return error.errno != errno.ENOENT

        with self.calls:
            paths = (path for path in listed(self.root / "blobs") if FOLDER.fullmatch(path.name))
            return sorted(path.name for path in paths if holds_any(path))

    def inventory(self, folder: str) -> dict[str, int]:
        """Return the size of each of a folder's blobs, in the order of their names."""
        sizes, stuck = {}, set[str]()
        with self.calls, suppress(FileNotFoundError), os.scandir(self.root / "blobs" / folder) as entries:
            for entry in entries:
                self.calls.note_progress()
                if NAME.fullmatch(name := f"{folder}/{entry.name}"):
                    try:
                        size = entry.stat().st_size
                    except OSError as error:
                        if error.errno in PROCESS_ERRORS:
                            raise
                        stuck.update([name] if error.errno != errno.ENOENT else ())
                    else:
                        if name not in self.condemned:
                            sizes[name] = size
        self.damaged += len(stuck.difference(self._stuck.get(folder, ())))
        self._stuck[folder] = stuck
        return dict(sorted(sizes.items()))

    def _readable_in(self, folder: str) -> dict[str, int]:
        """To an audit, a folder that can't be listed has no copies. A restore must not take it for empty."""
        try:
            return self.inventory(folder)
        except OSError as error:
            if error.errno in PROCESS_ERRORS:
                raise
            self.damaged += folder not in self._stuck.get(folder, ())
            self._stuck[folder] = {folder}
            return {}

    @property
    def stuck_names(self) -> frozenset[str]:
        """The blobs and folders that can't even be looked at, and so can't be replaced on this disk."""
        return frozenset[str]().union(*self._stuck.copy().values())

    def survey(self, sections: Collection[str] | None) -> dict[str, int]:
        """Return the size of each blob in these sections, or in all.

        A condemned one has size 0. So it passes for no copy, but is deleted once no record needs it.
        """
        sizes, before = {}, self.used_bytes
        if sections is None:  # One with stuck names may have been removed since.
            folders = sorted({*self.folders(), *(name for name, stuck in list(self._stuck.items()) if stuck)})
        else:
            folders = sorted({section.partition("/")[0] for section in sections})
        for folder in filter(FOLDER.fullmatch, folders):
            found = {name: 0 for name in sorted(self.condemned) if folder_of(name) == folder}
            found |= self._readable_in(folder)
            whole = sections is None or folder != CAPTURES
            sizes.update({b: size for b, size in found.items() if whole or section_of(b) in (sections or ())})
        if sections is None and not self.condemned:
            self._recount(sum(sizes.values()), before)
        return sizes

    def _recount(self, listed_bytes: int, before: int) -> None:
        """Somebody may have removed files. The list is believed only if nothing was written meanwhile."""
        others = *self._readable_in(SCRATCH).values(), *(one.st_size for one in self._quarantined().values())
        with self._lock:
            if self.used_bytes == before:
                self.used_bytes = listed_bytes + sum(others)
