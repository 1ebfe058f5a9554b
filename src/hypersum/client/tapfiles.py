"""Files in a tap's folder, which tcpdump or a compressor may be writing at any moment.

Sending a file early is harmless, since its longer self adds only the new packets. Removing one
early loses packets, so removal needs the kernel's word that nobody is writing it.
"""

import errno
import fcntl
import os
import signal
import time
from collections.abc import Iterable
from contextlib import suppress
from functools import lru_cache
from pathlib import Path
from typing import NamedTuple

from hypersum.errors import HypersumError
from hypersum.periods import day_of

# tcpdump rotates only when a packet comes, so a quiet tap's file can stay open for days. One that can't
# be followed is sent as it is after this long, and again if it grows.
IDLE_S = 300.0
SETTLE_S = 1.0  # A closed file must stay unchanged this long, in which `tcpdump -z` starts on it.
RETRY_S = 60.0  # For a file that couldn't be read or removed.
NETWORK_FILE_SYSTEMS = {"nfs", "nfs4", "cifs", "smb3", "ceph", "9p", "lustre", "fuse.sshfs", "fuse.glusterfs"}
MOUNTS = Path("/proc/self/mountinfo")


class Stamp(NamedTuple):
    """Changes whenever a file's content does."""

    inode: int
    size: int
    modified_ns: int

    @classmethod
    def of(cls, status: os.stat_result) -> "Stamp":
        return cls(status.st_ino, status.st_size, status.st_mtime_ns)


def is_being_written(path: Path) -> bool | None:
    """Return whether any process has the file open for writing, or None if the kernel won't say.

    Linux grants a read lease only on a file with no writers, and only to its owner or to root.
    """
    with path.open("rb", buffering=0) as file:
        # NFS and SMB answer EAGAIN for any file that the server hasn't delegated, and the other
        # network file systems know nothing of writers on other machines.
        if not is_local(os.fstat(file.fileno()).st_dev):
            return None
        # A writer that opens the file during the lease signals us, by default with a fatal SIGIO.
        fcntl.fcntl(file, fcntl.F_SETSIG, signal.SIGURG)
        try:
            fcntl.fcntl(file, fcntl.F_SETLEASE, fcntl.F_RDLCK)
        except OSError as error:
            return True if error.errno == errno.EAGAIN else None
    return False


def changes_of(folders: Iterable[Path]) -> dict[Path, int]:
    """Return when each last gained or lost a file. One that can't be read is left out."""
    found = {}
    for folder in folders:
        with suppress(OSError):
            found[folder] = folder.stat().st_mtime_ns
    return found


def is_local(device: int) -> bool:
    for mount in MOUNTS.read_text(errors="replace").splitlines():
        if mount.split()[2] == f"{os.major(device)}:{os.minor(device)}":
            return mount.partition(" - ")[2].split()[0] not in NETWORK_FILE_SYSTEMS
    return True


def is_compressed_copy(compressed: Path, of: Path) -> bool:
    """Return whether one file decompresses to exactly the other's bytes."""
    from hypersum.capture.compression import Content

    with suppress(HypersumError, OSError), compressed.open("rb") as packed, of.open("rb") as plain:
        return all(plain.read(len(chunk)) == bytes(chunk) for chunk in Content(packed)) and not plain.read(1)
    return False


def day_at(time_s: float) -> str:
    return day_of(int(time_s // 3600))


@lru_cache(maxsize=1024)
def first_day(path: Path, stamp: Stamp) -> str | None:
    """Return the day of a file's first packet, or None if none can be read. `stamp` keys the cache."""
    from hypersum.capture.cursor import read_packets

    with suppress(HypersumError, OSError), path.open("rb") as file:
        for packets in read_packets(file, None, last=True, skip=0, end=1):
            return day_at(int(packets.details["second"][0]))
    return None


@lru_cache(maxsize=1024)
def start_of(path: Path, stamp: Stamp) -> bytes | None:
    """Return the identity of a file's first packets, if it has enough. `stamp` keys the cache."""
    from hypersum.capture.pieces import SHARED_START, identities

    with suppress(HypersumError, OSError), path.open("rb") as file:
        return identities(file, None, last=True, after=[SHARED_START])[0]
    return None


def remove_sent(path: Path, sent: Stamp) -> bool:
    """Remove a file if it is closed and just as it was sent. Return whether it is gone."""
    try:
        if not _is_finished(path, sent):
            return False
        # tcpdump may reuse the name between a check and an unlink, so the last check is made under
        # a name that it won't open. A file left under that name is sent like any other.
        aside = path.with_name(f"kept-{time.time_ns()}{path.suffix}")
        path.rename(aside)
        if not _is_finished(aside, sent):
            return False
        aside.unlink()
    except FileNotFoundError:
        pass  # gzip removes what it has compressed.
    except OSError as error:
        raise HypersumError(f"{path}: sent, but not removed: {error.strerror}") from error
    return True


def _is_finished(path: Path, sent: Stamp) -> bool:
    writing = is_being_written(path)
    if writing is None:
        raise HypersumError(
            f"{path}: sent, but not removed, since there is no telling whether it is still being written: "
            "run as the file's owner (see tcpdump -Z), on a local file system"
        )
    return not writing and Stamp.of(path.stat()) == sent
