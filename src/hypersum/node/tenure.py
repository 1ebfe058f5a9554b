"""Which folder may be a node's disk. Any other stores nothing, since it would vanish under the right one.

It is the very folder that the catalog lists, or has an operator's word that is newer than each disk that it
may stand for. Files can be copied, and left under a mount, so they don't say which folder it is.
See journal/empty-disks.md.
"""

import ctypes
import fcntl
import os
import struct
from collections.abc import Iterable
from pathlib import Path

from xxhash import xxh3_64_hexdigest

from hypersum.node.label import incarnation_of
from hypersum.protocol.api.nodes import Member, Title

_AT_FDCWD, _STATX_INO, _STATX_BTIME = -100, 0x100, 0x800
_STATX = struct.Struct("=32xQ40xqI164x")  # The inode, and its birth in seconds and nanoseconds.
_FS_IOC_GETFSUUID, _UUID_BYTES = 0x80111500, 17  # Its length comes first.


def place_of(folder: Path) -> str:
    """Name a folder by its time of birth, which no copy has and no reboot changes, or else by its inode.

    Devices are renumbered, and so are the ids of file systems such as XFS, and an overlay's inodes.
    `mkfs` dates a disk's root in whole seconds, so there the file system's UUID follows, if Linux gives it.
    """
    inode, *birth = _statx(folder)
    place = xxh3_64_hexdigest(repr(birth if any(birth) else inode).encode())
    return place if birth[1] or not (uuid := _uuid_of(folder)) else f"{place}+{uuid}"


def are_one_place(place: str, other: str) -> bool:
    """A UUID counts only if both have one, since kernels before 6.9 give none."""
    return all(one == two for one, two in zip(place.split("+"), other.split("+"), strict=False))


def _uuid_of(folder: Path) -> str:
    descriptor = os.open(folder, os.O_RDONLY | os.O_DIRECTORY)
    try:
        return xxh3_64_hexdigest(fcntl.ioctl(descriptor, _FS_IOC_GETFSUUID, bytes(_UUID_BYTES)))
    except OSError:
        return ""
    finally:
        os.close(descriptor)


def _statx(folder: Path) -> tuple[int, ...]:
    found, libc = ctypes.create_string_buffer(_STATX.size), ctypes.CDLL(None, use_errno=True)
    if libc.statx(_AT_FDCWD, bytes(folder), 0, _STATX_INO | _STATX_BTIME, found):
        raise OSError(code := ctypes.get_errno(), os.strerror(code), str(folder))
    return _STATX.unpack(found.raw)


def is_elsewhere(member: Member, old: Member) -> bool:
    """Whether it is known to have another folder than `old`. Release 0.10.0 didn't note that.

    A device and its image have one place. If one has replaced the other, that one is the older.
    """
    own, listed = member.tenure, old.tenure
    if not (own and listed):
        return False
    return own.since_s < listed.since_s or not are_one_place(own.place, listed.place)


def since_s(old: Member) -> float:
    return old.tenure.since_s if old.tenure else 0


def claims(member: Member, known: Iterable[Member]) -> list[Member]:
    """Return the known nodes whose id, address or label it has."""
    disk = incarnation_of(member.disk)
    return [
        old
        for old in known
        if old.id == member.id
        or (not old.drained and (old.address == member.address or incarnation_of(old.disk) == disk != ""))
    ]


def hidden_by(member: Member, title: Title, others: Iterable[Member]) -> list[Member]:
    """Return those whose disks it may not replace, the newest first. None, if it has the disk of one."""

    def is_own(old: Member) -> bool:
        has_label = not old.disk or incarnation_of(old.disk) == incarnation_of(member.disk)
        return not is_elsewhere(member, old) and (has_label or title.has_served)

    if any(map(is_own, others := list(others))):
        return []
    barred = (old for old in others if not (title.word_s and title.word_s >= since_s(old)))
    return sorted(barred, key=since_s, reverse=True)


def holder_of(old: Member, known: Iterable[Member]) -> Member | None:
    """Return another node that has this one's disk now, as when two were swapped."""
    others = (one for one in known if one.id != old.id and not one.drained and not is_elsewhere(one, old))
    return next((one for one in others if incarnation_of(one.disk) == incarnation_of(old.disk)), None)


def may_hide(member: Member, title: Title, known: Iterable[Member]) -> list[Member]:
    """For a folder that `claims` none. It may be in the place of any of these, unless that one runs."""
    return [old for old in known if not old.drained and hidden_by(member, title, [old])]
