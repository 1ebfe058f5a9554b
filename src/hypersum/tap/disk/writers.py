"""Whether a file is being written, and how much of it is then final.

Most writers only append. But `rsync --inplace` writes over an older capture, and some recorders write into
room that they have reserved. What lies beyond such a writer is no part of its capture.
"""

import ctypes
import errno
import fcntl
import os
import signal
import threading
import time
from collections import defaultdict
from collections.abc import Iterator
from contextlib import suppress
from enum import Enum, auto
from pathlib import Path
from typing import NamedTuple

from hypersum.errors import HypersumError
from hypersum.paths import unescaped_path
from hypersum.tap.disk import nfs

# A lease knows only of writers that come through the same kernel inode. On NFS, SMB and FUSE, others may not.
LOCAL_FILE_SYSTEMS = {
    *("ext2", "ext3", "ext4", "xfs", "btrfs", "zfs", "f2fs", "bcachefs", "jfs", "reiserfs", "nilfs2"),
    *("tmpfs", "ramfs", "rootfs", "overlay", "vfat", "exfat", "ntfs3", "ubifs", "jffs2"),
}
MOUNTS = Path("/proc/self/mountinfo")
PROCESSES = Path("/proc")
HEAD_BYTES = 4096  # They hold timestamps, so another capture has others.
STILL_S = 2.0  # A busy writer writes again within this time.
_PCAP_HEADER_BYTES = 24
_READ_BYTES = 2**20
_AT_EMPTY_PATH, _AT_STATX_FORCE_SYNC, _STATX_BASIC_STATS, _STATX_BYTES = 0x1000, 0x2000, 0x7FF, 256
_other_tables: dict[str | None, Path] = {}  # By a mount's id, where it was last found.


class Overwritten(HypersumError):
    """A file was replaced in place while it was being read."""

    def __init__(self, message: str = "it was overwritten while it was being sent: send it again") -> None:
        super().__init__(message)


class _Mount(NamedTuple):
    id: str
    device: str
    root: Path  # The folder of its file system that it shows.
    point: Path
    kind: str

    @classmethod
    def parse(cls, line: str) -> "_Mount":
        mount_id, _, device, root, point, _ = line.split(" ", 5)
        kind = line.partition(" - ")[2].split()[0]
        return cls(mount_id, device, unescaped_path(root), unescaped_path(point), kind)


def _lines(table: Path) -> list[str]:
    return list(filter(None, os.fsdecode(table.read_bytes()).split("\n")))


def is_local(descriptor: int) -> bool:
    return bool((mount := _mount_of(descriptor)) and mount.kind in LOCAL_FILE_SYSTEMS)


def _mount_of(descriptor: int) -> _Mount | None:
    # By the mount's id, since the files of btrfs and overlayfs have other devices than their mounts.
    mount_id = _facts(Path(f"/proc/self/fdinfo/{descriptor}")).get("mnt_id")
    for table in _mount_tables(mount_id):
        with suppress(OSError):  # Its process has ended, or is hidden.
            for line in _lines(table):
                if line.startswith(f"{mount_id} "):
                    if table != MOUNTS:
                        _other_tables[mount_id] = table
                    return _Mount.parse(line)
    return None


def _mount_tables(mount_id: str | None) -> Iterator[Path]:
    """A container's mounts are only in its own processes' tables. No two mounts anywhere share an id."""
    yield MOUNTS
    if known := _other_tables.get(mount_id):
        yield known
    yield from (PROCESSES / name / "mountinfo" for name in os.listdir(PROCESSES) if name.isdigit())  # noqa: PTH208


def has_writer(descriptor: int) -> bool | None:
    """Return whether any process has the file open for writing, or None if the kernel won't say.

    Linux grants a read lease only on a file with no writers, and only to its owner or to root.
    """
    if not is_local(descriptor):
        _refresh(descriptor)  # Its callers go by its size and time instead.
        return None
    return is_refused_a_lease(descriptor)


def is_refused_a_lease(descriptor: int) -> bool | None:
    """The same, for a file that is known to be on a local file system."""
    # A writer that opens the file during the lease signals us, by default with a fatal SIGIO.
    fcntl.fcntl(descriptor, fcntl.F_SETSIG, signal.SIGURG)
    try:
        fcntl.fcntl(descriptor, fcntl.F_SETLEASE, fcntl.F_RDLCK)
    except OSError as error:
        return True if error.errno == errno.EAGAIN else None
    with suppress(BlockingIOError):  # The kernel has taken it back, if this process was paused meanwhile.
        fcntl.fcntl(descriptor, fcntl.F_SETLEASE, fcntl.F_UNLCK)
    return False


def has_any_writer(descriptor: int) -> bool | None:
    """The same, but for other machines too. One that writes over NFSv3 keeps no file open on the server."""
    writing = has_writer(descriptor)
    return None if writing is False and _is_exported(descriptor) else writing


def is_being_written(path: Path) -> bool | None:
    """The same, for a path."""
    with path.open("rb", buffering=0) as file:
        return has_any_writer(file.fileno())


def _is_exported(descriptor: int) -> bool:
    folders = nfs.SERVER.folders()
    return bool(folders) and any(
        path.is_relative_to(one) for path in _paths_to(descriptor) for one in folders
    )


def _paths_to(descriptor: int) -> Iterator[Path]:
    """Yield a file's own path, and those that bind mounts give it."""
    yield (path := Path(f"/proc/self/fd/{descriptor}").readlink())
    if (own := _mount_of(descriptor)) and path.is_relative_to(own.point):
        inner = own.root / path.relative_to(own.point)
        for mount in map(_Mount.parse, _lines(MOUNTS)):
            if mount.device == own.device and inner.is_relative_to(mount.root):
                yield mount.point / inner.relative_to(mount.root)


def _refresh(descriptor: int) -> None:
    """FUSE and network file systems otherwise answer `stat` from a cache, which may lack the last packets."""
    flags, room = _AT_EMPTY_PATH | _AT_STATX_FORCE_SYNC, ctypes.create_string_buffer(_STATX_BYTES)
    ctypes.CDLL(None).statx(descriptor, b"", flags, _STATX_BASIC_STATS, room)


def _facts(fdinfo: Path) -> dict[str, str]:
    lines = (line.partition(":") for line in fdinfo.read_text().splitlines())
    return {name: value.strip() for name, _, value in lines}


class _Holder(NamedTuple):
    process: str
    writes: bool
    offset: int


class Descriptors:
    """All processes' open files, but for hidden ones such as other users'.

    They are listed once, when first asked for, since that takes long beside thousands of processes. So one
    serves all the files that were open when it was made.
    """

    def __init__(self) -> None:
        self._lock = threading.Lock()
        self._by_name: dict[str, list[tuple[str, str]]] | None = None

    def _named(self, name: str) -> list[tuple[str, str]]:
        with self._lock:
            if self._by_name is None:
                found = defaultdict[str, list[tuple[str, str]]](list)
                for process in filter(str.isdigit, os.listdir(PROCESSES)):  # noqa: PTH208
                    with suppress(OSError), os.scandir(PROCESSES / process / "fd") as links:
                        for link in links:
                            with suppress(OSError):
                                if (target := os.readlink(link)).startswith("/"):  # noqa: PTH115
                                    found[target.rpartition("/")[2]].append((process, link.name))
                self._by_name = found
        return self._by_name.get(name, [])

    def holders(self, descriptor: int) -> Iterator[_Holder]:
        """Yield those that still have a file open, and where they stand now."""
        status = os.fstat(descriptor)
        # By name first: asking about a file on a dead mount would hang.
        for process, number in self._named(name := Path(f"/proc/self/fd/{descriptor}").readlink().name):
            with suppress(OSError, KeyError):
                link = PROCESSES / process / "fd" / number
                if link.readlink().name == name and os.path.samestat(link.stat(), status):
                    facts = _facts(PROCESSES / process / "fdinfo" / number)
                    flags = int(facts["flags"], 8)
                    offset = status.st_size if flags & os.O_APPEND else int(facts["pos"])
                    yield _Holder(process, flags & os.O_ACCMODE != os.O_RDONLY, offset)

    def writers_offset(self, descriptor: int) -> int | None:
        """Return where the file's writers stand, or None if they are hidden."""
        return min((holder.offset for holder in self.holders(descriptor) if holder.writes), default=None)


def is_written_from(target: Path, source: Path) -> bool:
    """Return whether a process is seen to write one file with the other open, as a compressor does."""
    with suppress(OSError), target.open("rb") as file, source.open("rb") as other:
        descriptors = Descriptors()
        writing = {holder.process for holder in descriptors.holders(file.fileno()) if holder.writes}
        # Its own descriptor of the source is left out, since a program may both watch and write.
        reading = [holder.process for holder in descriptors.holders(other.fileno())]
        with suppress(ValueError):
            reading.remove(str(os.getpid()))
        return not writing.isdisjoint(reading)
    return False


class Past(Enum):
    """What has been seen of an open file."""

    UNKNOWN = auto()
    REUSED = auto()  # It may have older bytes beyond its writer.
    EMPTIED = auto()  # It was new or cut short, so it can have only zeros there.
    GROWING = auto()  # Its writer is at its end.


class _Look(NamedTuple):
    size: int
    modified_ns: int
    head: bytes


class Progress:
    """Follows how far a file's writer has got."""

    def __init__(self, descriptor: int, past: Past = Past.UNKNOWN) -> None:
        self._descriptor, self._past = descriptor, past
        self._look, self._final = self._look_now(), -1

    def _look_now(self) -> _Look:
        status = os.fstat(self._descriptor)
        head = os.pread(self._descriptor, min(status.st_size, HEAD_BYTES), 0)
        return _Look(status.st_size, status.st_mtime_ns, head)

    def _look_again(self) -> bool:
        """Return whether it has changed."""
        before, self._look = self._look, (now := self._look_now())
        if now == before:
            return False
        if now.size > before.size and now.head.startswith(before.head):
            self._past = Past.GROWING if before.size > _PCAP_HEADER_BYTES else Past.EMPTIED
        else:
            self._past = Past.EMPTIED if now.size < before.size else Past.REUSED
        self._final = -1
        return True

    def final_size(self, still_s: float, descriptors: Descriptors | None = None) -> int | None:
        """Return how many of an open file's bytes its writer has passed, or None if there is no telling.

        With no other sign, a file that hasn't changed for `still_s` is taken to be one that is appended to.
        """
        self._look_again()
        size, modified_ns, head = self._look
        if self._final == size:
            return size
        self._final = -1
        if not size or (self._past is Past.GROWING and size - self._without_zeros(size) < HEAD_BYTES):
            self._final = size
        elif (offset := (descriptors or Descriptors()).writers_offset(self._descriptor)) is not None:
            if offset or not any(head):  # `pwrite` and `mmap` leave it at 0, however much they write.
                self._final = min(offset, size)
        elif self._past in (Past.GROWING, Past.EMPTIED) or (
            self._past is Past.UNKNOWN and abs(time.time() - modified_ns / 1e9) >= still_s
        ):
            self._final = self._without_zeros(size)
        # All this was said of the capture that the look found.
        if os.pread(self._descriptor, len(head), 0) != head:
            self._final = -1
        return self._final if self._final >= 0 else None

    def watch(self) -> Past:
        """Wait until a file that has just changed does so again, or has been still for a while."""
        left_s = STILL_S - abs(time.time() - self._look.modified_ns / 1e9)
        until_s = time.monotonic() + left_s
        while self._past in (Past.UNKNOWN, Past.REUSED) and time.monotonic() < until_s:
            time.sleep(STILL_S / 100)
            self._look_again()
        return self._past

    def written_size(self) -> int:
        """Return the size at the last look, without any zeros at the end."""
        return self._without_zeros(self._look.size)

    def _without_zeros(self, end: int) -> int:
        step = HEAD_BYTES
        while end:
            start, step = max(0, end - step), _READ_BYTES
            if data := os.pread(self._descriptor, end - start, start).rstrip(b"\0"):
                return start + len(data)
            end = start
        return 0


class State(NamedTuple):
    """One consistent state of a file: its first `size` bytes, for as long as it begins with `head`."""

    status: os.stat_result
    size: int
    head: bytes
    is_open: bool  # So `size` may leave out bytes that turn out to be its own.

    @classmethod
    def of(cls, descriptor: int) -> "State":
        """Raises Overwritten unless all of the file is known to be final, but for zeros at its end."""
        writing, status = has_writer(descriptor), os.fstat(descriptor)
        head, size = os.pread(descriptor, min(status.st_size, HEAD_BYTES), 0), status.st_size
        if writing is False:
            writing = has_writer(descriptor)  # One may have come before `head` was read.
        if writing is not False:
            progress = Progress(descriptor)
            # Bytes beyond a writer may be an older capture's, or its own if it doesn't move its offset.
            written = progress.written_size()
            final = progress.final_size(STILL_S) if writing else None
            if final is None or final < written:
                past = progress.watch()
                final = progress.final_size(0) if writing or past is not Past.UNKNOWN else size
            if final is None or final < min(size, written):
                raise Overwritten("it is being written in place: try again once it is closed")
            size = min(size, final)
        state = cls(status, size, head[:size], bool(writing))
        state.require(descriptor)
        return state

    def require(self, descriptor: int) -> None:
        """Call this after reading. The start of one capture and the end of another could pass for a third."""
        if os.pread(descriptor, len(self.head), 0) != self.head:
            raise Overwritten
