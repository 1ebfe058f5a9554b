"""What a look at a tap's disk finds, as plain values. Nothing here touches a disk."""

import hashlib
import os
from pathlib import Path
from typing import NamedTuple

from msgspec import Struct

from hypersum.periods import DAY_S, day_of, start_s

# tcpdump rotates only when a packet comes, so a quiet tap's file can stay open for days. One that can't
# be followed is sent as it is after this long, and again if it grows.
IDLE_S = 300.0
SETTLE_S = 1.0  # A closed file must stay unchanged this long, in which `tcpdump -z` starts on it.
RETRY_S = 60.0  # For a file that couldn't be read or removed.
LATE_S = 1  # A writer with several queues may store a packet this long after a later one.
AHEAD_S = 60  # A capture card's clock may be this far ahead of the files'. TAI is, by 37 s.
IDENTITY_DIGITS = 32
ROOM_BYTES = 2048  # More zeros than a usual packet can end with.


class Stamp(NamedTuple):
    """A file's numbers, which change whenever its content does."""

    inode: int = 0
    size: int = 0
    modified_ns: int = 0
    changed_ns: int = 0  # `cp -p` can give another content all of the above, but not this.

    @classmethod
    def of(cls, status: os.stat_result) -> "Stamp":
        return cls(status.st_ino, status.st_size, status.st_mtime_ns, status.st_ctime_ns)

    @property
    def modified_s(self) -> float:
        return self.modified_ns / 1e9


class Opening(NamedTuple):
    """The times of a file's first packets, as far as any of the day before could follow them.

    One may be a stray with a wrong time, so it rests on a hundred at least, and names the strays' days apart.
    """

    first_s: int
    earliest_s: int
    is_complete: bool  # A packet has come that is too late for any of the day before to follow it.
    stray_days: frozenset[str]
    cut_short: bool = True


class Sight(Struct, frozen=True, omit_defaults=True):
    """What a file's first packets and last bytes say of it. Packets without a time don't count."""

    codec: str = ""
    first_us: int = 0  # The first packet's time, or 0 if it has none.
    # A capture is known by its *head*: the identity after its first packet, since two threads may begin in
    # one microsecond. A recorder may begin each file with the same *filler* record, so the identities after
    # the second, after the first jump in time and after a hundred more follow. A head grows with its file.
    head: str = ""
    earliest_us: int = 0  # Of the first packet and the one after that jump.
    is_steady: bool = False  # Each has a time, and none jumps. So the first is no filler.
    start: bytes = b""  # The identity of its first 100 packets, by which the cluster knows it.
    opening: Opening | None = None
    has_room: bool = False  # It ends in reserved zeros, so it can gain packets without growing.
    zeros: int = 0  # How many bytes at its end are zeros. Of reserved ones, it may be too many.
    length: int = 0  # Of its content, or 0 if it is compressed and hasn't been measured.
    is_broken: bool = False  # Its compression ends early.


class Unfinished(NamedTuple):
    """A file or folder whose packets may not all be acknowledged."""

    path: Path
    reason: str
    tap: str | None  # None for a folder that can't be listed, which may hold any tap's files.
    stamp: Stamp | None = None
    opening: Opening | None = None
    abandoned: bool = False  # It won't grow, so it has no packets from after its last change.

    def holds(self, day: str, now_s: float) -> bool:
        """Return whether it may have packets of that day, or may yet get some."""
        if self.stamp is None:
            return True
        opening, end_s = self.opening, start_s(day) + DAY_S
        if self.abandoned:
            # Its packets may come from another clock than its time, and a copy may have reset that.
            written_s = max(self.stamp.modified_s, 0 if opening else self.stamp.changed_ns / 1e9)
            if (opening.first_s if opening else 0) <= written_s < start_s(day):
                return False
        if not opening or opening.earliest_s < end_s or day in opening.stray_days:
            return True
        if self.abandoned or opening.is_complete or opening.first_s >= end_s + LATE_S:
            return False
        return opening.cut_short or now_s < end_s + LATE_S  # Late packets may be in its writer's buffer.


def day_at(time_s: float) -> str:
    """Return the UTC day of a time."""
    return day_of(int(time_s // 3600))


def forms_of(head: str) -> list[str]:
    """Return the heads that a capture has had as it grew, from this one back to the empty one."""
    return [head[:digits] for digits in range(len(head), -1, -IDENTITY_DIGITS)]


def may_be_one(head: str, other: str) -> bool:
    """Return whether two heads can be one capture's. An empty one is unknown."""
    return head.startswith(other) or other.startswith(head)


def digest_of(value: object) -> str:
    """Return a short name for a value."""
    return hashlib.sha256(repr(value).encode()).hexdigest()[:16]
