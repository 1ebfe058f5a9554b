"""Which disk a folder is on, and whether that disk is still there."""

import fcntl
import os
import re
from collections.abc import Iterable, Iterator
from contextlib import ExitStack, suppress
from pathlib import Path
from typing import NamedTuple

from hypersum import paths
from hypersum.paths import real_path

_XFS_IOC_FSGEOMETRY_V1, _XFS_GEOMETRY_BYTES, _XFS_UUID = 0x80705864, 112, slice(64, 80)  # From xfs_fs.h.


class Disk(NamedTuple):
    """Without it, its mount point is an empty folder like any other, or a volume that shows such a one."""

    point: Path
    shown: str  # The folder that it shows there: see `identity_of`.

    @classmethod
    def at(cls, point: Path) -> "Disk | None":
        with suppress(OSError):
            return cls(point, identity_of(point)) if is_mounted(point) else None
        return None

    def points_from(self, folders: Iterable[Path]) -> list[Path]:
        """If it was reached through a process, it is now reached through one that these real folders are."""
        inner = re.sub(r"^/proc/\d+/(root|cwd)", "", str(self.point))
        return [self.point, *(Path(split_at_process(folder)[0] + inner) for folder in folders)]

    def is_there(self, folders: Iterable[Path]) -> bool:
        """A disk that can't be asked counts as missing."""
        for point in filter(is_mounted, self.points_from(folders)):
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
    if found and paths.exists(Path(found[0]).parents[1] / "self", follow_links=False):
        return found[0], text[found.end() :]
    return "", text


def disks_of(folder: Path) -> Iterator[Disk]:
    """Yield those that a folder lies under."""
    return filter(None, map(Disk.at, ((real := real_path(folder)), *real.parents)))


def is_mounted(point: Path) -> bool:
    with suppress(OSError):  # `os.path.ismount` would compare a container's folder with the host's.
        return point.stat().st_dev != (point / "..").stat().st_dev
    return False
