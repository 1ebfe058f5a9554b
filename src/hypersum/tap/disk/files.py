"""Files in a tap's folder, which tcpdump or a compressor may be writing at any moment.

Sending a file early is harmless, since its longer self adds only the new packets. Removing one
early loses packets, so removal needs the kernel's word that nobody is writing it.
"""

import fcntl
import os
import re
import time
from collections.abc import Callable, Iterable, Iterator
from contextlib import ExitStack, suppress
from functools import lru_cache
from itertools import count, takewhile
from pathlib import Path
from typing import NamedTuple

from hypersum.errors import HypersumError, Refused
from hypersum.paths import real_path
from hypersum.periods import day_of
from hypersum.tap.disk.listing import chunks_of, uncompressed_name
from hypersum.tap.disk.writers import HEAD_BYTES, has_any_writer

# tcpdump rotates only when a packet comes, so a quiet tap's file can stay open for days. One that can't
# be followed is sent as it is after this long, and again if it grows.
IDLE_S = 300.0
SETTLE_S = 1.0  # A closed file must stay unchanged this long, in which `tcpdump -z` starts on it.
RETRY_S = 60.0  # For a file that couldn't be read or removed.
LATE_S = 1  # A writer with several queues may store a packet this long after a later one.
AHEAD_S = 60  # A capture card's clock may be this far ahead of the files'. TAI is, by 37 s.
HOLE_BYTES = 24  # The shortest capture, which has only a header.
READ_BYTES = 2**20
ANY_TAP = ""
_XFS_IOC_FSGEOMETRY_V1, _XFS_GEOMETRY_BYTES, _XFS_UUID = 0x80705864, 112, slice(64, 80)  # From xfs_fs.h.


class Stamp(NamedTuple):
    """Changes whenever a file's content does."""

    inode: int
    size: int
    modified_ns: int
    changed_ns: int  # `cp -p` can give another content all of the above, but not this.

    @classmethod
    def of(cls, status: os.stat_result) -> "Stamp":
        return cls(status.st_ino, status.st_size, status.st_mtime_ns, status.st_ctime_ns)


def is_being_written(path: Path) -> bool | None:
    """Return whether any process has the file open for writing, or None if the kernel won't say."""
    with path.open("rb", buffering=0) as file:
        return has_any_writer(file.fileno())


def changes_of(folders: Iterable[Path]) -> dict[Path, int]:
    """Return when each last gained or lost a file. One that can't be read is left out."""
    found = {}
    for folder in folders:
        with suppress(OSError):
            found[folder] = folder.stat().st_mtime_ns
    return found


class Disk(NamedTuple):
    """Without it, its mount point is an empty folder like any other, or a volume that shows such a one."""

    point: Path
    shown: str  # The folder that it shows there: see `identity_of`.

    @classmethod
    def at(cls, point: Path) -> "Disk | None":
        with suppress(OSError):
            return cls(point, identity_of(point)) if is_mounted(point) else None
        return None

    def is_there(self, folders: Iterable[Path]) -> bool:
        """If it was reached through a process, it is now reached through one that these folders are."""
        inner = split_at_process(self.point)[1]
        points = self.point, *(Path(split_at_process(real_path(folder))[0] + inner) for folder in folders)
        for point in filter(is_mounted, points):
            with suppress(OSError):
                if self.shown in (identity_of(point), numbers_of(point)):  # Notes of 0.6.0 have the second.
                    return True
        return False


def identity_of(folder: Path) -> str:
    """Return a name for a folder that outlasts a restart, in which disks may get other numbers."""
    status = folder.stat()
    if os.statvfs(folder).f_fsid == status.st_dev:  # XFS gives its device's number for its id.
        with suppress(OSError), ExitStack() as stack:
            stack.callback(os.close, descriptor := os.open(folder, os.O_RDONLY | os.O_DIRECTORY))
            geometry = fcntl.ioctl(descriptor, _XFS_IOC_FSGEOMETRY_V1, bytes(_XFS_GEOMETRY_BYTES))
            return f"{geometry[_XFS_UUID].hex()}:{status.st_ino}"
    return numbers_of(folder)


def numbers_of(folder: Path) -> str:
    """Return its file system's id and its inode. Some file systems have no id, and give 0."""
    return f"{os.statvfs(folder).f_fsid}:{folder.stat().st_ino}"


def split_at_process(real: Path) -> tuple[str, str]:
    """Return a path's /proc/PID/root or /proc/PID/cwd, if it has one, and the rest."""
    found = re.match(r".*?/\d+/(root|cwd)(?=/|$)", text := str(real))
    if found and os.path.lexists(Path(found[0]).parents[1] / "self"):
        return found[0], text[found.end() :]
    return "", text


def disks_of(folder: Path) -> Iterator[Disk]:
    """Yield those that a folder lies under."""
    return filter(None, map(Disk.at, ((real := real_path(folder)), *real.parents)))


def is_mounted(point: Path) -> bool:
    with suppress(OSError):  # `os.path.ismount` would compare a container's folder with the host's.
        return point.stat().st_dev != (point / "..").stat().st_dev
    return False


def is_compressed_copy(compressed: Path, of: Path) -> bool:
    """Return whether one file decompresses to exactly the other's bytes."""
    from hypersum.capture.compression import Content

    with suppress(HypersumError, OSError), compressed.open("rb") as packed, of.open("rb") as plain:
        return all(plain.read(len(chunk)) == bytes(chunk) for chunk in Content(packed)) and not plain.read(1)
    return False


def day_at(time_s: float) -> str:
    return day_of(int(time_s // 3600))


def day_reached(last_s: int, written_s: float, now_s: float) -> str | None:
    """Return the day that a file shows its tap to have reached: its last packet's, if that time had come.

    Any other packet may be a stray with a wrong time. So is one that was written before its time.
    """
    has_come = day_at(last_s) <= day_at(min(written_s, now_s)) and last_s <= written_s + AHEAD_S
    return day_at(last_s) if has_come else None


def last_time_s(path: Path, stamp: Stamp) -> int | None:
    """Return the second of a file's last packet, unless the file has changed. This reads all of it."""
    from hypersum.capture.census import WINDOW_PACKETS
    from hypersum.capture.cursor import Cursor
    from hypersum.capture.window import UNTIMED

    with suppress(HypersumError, OSError), path.open("rb") as file:
        cursor = Cursor(file, None, last=True)
        while cursor.step(WINDOW_PACKETS):
            pass
        if cursor.window.latest_s != UNTIMED and Stamp.of(os.fstat(file.fileno())) == stamp:
            return cursor.window.latest_s
    return None


def start_of(path: Path, stamp: Stamp) -> bytes | None:
    """Return the identity of a file's first packets, if it has enough."""
    with suppress(OSError):
        return _start_of(path, stamp)
    return None


@lru_cache(maxsize=1024)
def _start_of(path: Path, _: Stamp) -> bytes | None:
    from hypersum.capture.pieces import SHARED_START, identities

    with suppress(HypersumError), path.open("rb") as file:
        return identities(file, None, last=True, after=[SHARED_START])[0]
    return None


_OnHoled = Callable[[Path, Stamp], None]


def remove_sent(
    path: Path, sent: Stamp, *, confirmed: bool = True, on_holed: _OnHoled = lambda *_: None
) -> bool:
    """Remove a file if it is closed and just as it was sent. Return whether it is gone.

    Unless the cluster has just `confirmed` it, it only gets a new name, under which it is sent again.
    So a file that can't be removed isn't sent over and over.
    Its holed copies go first, and `on_holed` is told of each once all its bytes are known to be sent.
    """
    try:
        if not (before := _closed(path)) or before[0] != sent:
            return False
        if confirmed:
            _remove_holed_copies(path, sent, on_holed)
        # tcpdump may reuse the name between a check and an unlink, so the last check is made under
        # a name that it won't open. A file left under that name is sent like any other.
        aside = path.with_name(f"kept-{time.time_ns()}{path.suffix}")
        path.rename(aside)
        if not confirmed or not (after := _closed(aside)):
            return False
        # Renaming moves the change time, so the first bytes stand in for it.
        if (after[0]._replace(changed_ns=sent.changed_ns), after[1]) != before:
            return False
        aside.unlink()
    except FileNotFoundError:
        pass  # gzip removes what it has compressed.
    except OSError as error:
        raise HypersumError(f"{path}: sent, but not removed: {error.strerror}") from error
    return True


def set_aside_if_holed(path: Path, refused: Stamp) -> str | None:
    """Free the name of a closed file that has zeros for its beginning, and return a note that says so.

    `rsync --append` makes one if a file is removed after rsync has noted its length, and then only adds to
    it. Its packets may be nowhere else, so it is kept until a sent file of its old name has all its bytes,
    once decompressed if need be.
    """
    with suppress(OSError, HypersumError):
        stamp, head = _closed(path) or (None, b"")
        if stamp != refused or any(head[:HOLE_BYTES]) or is_set_aside(path):
            return None
        path.rename(aside := next(name for name in _holed_names(path) if not os.path.lexists(name)))
        return f"{path}: it begins with zeros, so it is renamed to {aside.name} until it has been copied anew"
    return None


def is_set_aside(path: Path) -> bool:
    return bool(re.match(r"holed-\d+-", path.name))


def _holed_names(path: Path) -> Iterator[Path]:
    return (path.with_name(f"holed-{number}-{path.name}") for number in count(1))


def _remove_holed_copies(path: Path, sent: Stamp, on_holed: _OnHoled) -> None:
    """Its source may have been compressed since. The last goes first, so that their numbers have no gap."""
    for name in filter(None, (path, uncompressed_name(path))):
        with suppress(OSError):
            copies = list(takewhile(os.path.lexists, _holed_names(name)))
            for holed in [name] * (name != path and _begins_with_a_hole(name)) + copies[::-1]:
                stamp, is_part = Stamp.of(holed.stat()), _is_part(holed, of=path, unpacked=name != path)
                if is_sent := is_part and Stamp.of(path.stat()) == sent:
                    on_holed(holed, stamp)
                is_gone = is_sent and remove_sent(holed, stamp)
                if not is_gone and holed != name:
                    break


def _begins_with_a_hole(path: Path) -> bool:
    with suppress(OSError):
        if path.is_file():
            with path.open("rb") as file:
                return file.read(HOLE_BYTES) == bytes(HOLE_BYTES)
    return False


def _is_part(holed: Path, of: Path, *, unpacked: bool) -> bool:
    """Return whether all that follows a file's leading zeros is at the same place in another."""
    from hypersum.capture.compression import Content

    with suppress(Refused), holed.open("rb") as part, of.open("rb") as whole:
        in_hole = True
        for expected in Content(whole) if unpacked else chunks_of(whole, READ_BYTES):
            chunk = part.read(len(expected))
            data = chunk.lstrip(b"\0") if in_hole else chunk
            if bytes(expected[len(chunk) - len(data) : len(chunk)]) != data:
                return False
            in_hole &= not data
        return not part.read(1)
    return False


def _closed(path: Path) -> tuple[Stamp, bytes] | None:
    """Return a file's stamp and first bytes, or None if it is being written."""
    with path.open("rb", buffering=0) as file:
        if (writing := has_any_writer(file.fileno())) is None:
            raise HypersumError(
                f"{path}: sent, but not removed, since there is no telling whether it is still being "
                "written: run as the file's owner (see tcpdump -Z), on a local file system "
                "that isn't exported for writing over NFS, and not beside an NFS server that shows no exports"
            )
        head = file.read(HEAD_BYTES)
        return None if writing else (Stamp.of(os.fstat(file.fileno())), head)
