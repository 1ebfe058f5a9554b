"""What in a tap's folder shows that a day isn't all sent. `send --done` and `--watch` both ask here."""

import errno
import os
import stat
import time
from collections.abc import Callable, Iterable, Iterator
from contextlib import suppress
from dataclasses import dataclass
from pathlib import Path

from hypersum.paths import real_path
from hypersum.periods import DAY_S, start_s
from hypersum.tap.disk import files
from hypersum.tap.disk.files import IDLE_S, LATE_S, Stamp
from hypersum.tap.disk.listing import (
    DANGLING,
    is_like_a_capture,
    is_named_as_a_file,
    reason_to_skip,
    skipped_files,
)
from hypersum.tap.disk.openings import opening_of

VANISHED = "has just been renamed or removed: let the copying end"


@dataclass(frozen=True)
class Unfinished:
    """A file or folder whose packets may not all be acknowledged."""

    path: Path
    reason: str
    tap: str | None  # None for a folder that can't be listed, which may hold any tap's files.
    stamp: Stamp | None = None
    abandoned: bool = False  # It won't grow, so it has no packets from after its last change.

    def holds(self, tap: str, day: str, now_s: float) -> bool:
        """Return whether it may have packets of that tap and day, or may yet get some."""
        if self.tap not in (None, tap):
            return False
        if self.stamp is None:
            return True
        opening, end_s = opening_of(self.path, self.stamp), start_s(day) + DAY_S
        if self.abandoned:
            # Its packets may come from another clock than its time, and a copy may have reset that.
            written_s = self.stamp.modified_ns / 1e9
            if not opening:
                written_s = max(written_s, self.stamp.changed_ns / 1e9)
            if (opening.first_s if opening else 0) <= written_s < start_s(day):
                return False
        if not opening or opening.earliest_s < end_s or day in opening.stray_days:
            return True
        if self.abandoned or opening.is_complete or opening.first_s >= end_s + LATE_S:
            return False
        return opening.cut_short or now_s < end_s + LATE_S  # Late packets may be in its writer's buffer.

    def day_reached(self, now_s: float) -> str | None:
        """Judge it by its opening, as one that lies in one day."""
        if self.abandoned or not self.stamp or not (opening := opening_of(self.path, self.stamp)):
            return None
        day_s = opening.earliest_s - opening.earliest_s % DAY_S
        return files.day_reached(day_s, self.stamp.modified_ns / 1e9, now_s)


def survey(
    captures: Iterable[Path], others: Iterable[Path], tap_of: Callable[[Path], str]
) -> tuple[dict[Path, Stamp], list[Unfinished]]:
    """Return the regular files among `captures`, and what is unreadable there or half copied in `others`."""
    stamps, unfinished = {}, list(skipped_captures(others, tap_of, deep=True))
    for path in captures:
        try:
            status = path.stat()
        except FileNotFoundError:
            unfinished.append(Unfinished(path, VANISHED, tap_of(path)))
            continue
        except OSError as error:
            unfinished.append(Unfinished(path, f"can't be read: {error.strerror}", None))
            continue
        if stat.S_ISDIR(status.st_mode):
            unfinished.append(Unfinished(path, "is a folder that can't be read", None))
        elif stat.S_ISREG(status.st_mode):
            stamps[path] = Stamp.of(status)
    return stamps, unfinished


def skipped_captures(
    entries: Iterable[Path], tap_of: Callable[[Path], str], *, deep: bool
) -> Iterator[Unfinished]:
    """Yield what may be a capture on its way to a name that is sent. `deep` is for folders in hidden ones."""
    for entry in entries:
        if os.path.islink(entry) and reason_to_skip(entry) == DANGLING:  # noqa: PTH114
            with suppress(OSError):  # It has just gone.
                yield from _judge_dangling(entry, tap_of(entry))
        for path in skipped_files(entry, deep=deep):
            # Deeper in a hidden folder, there is no telling which tap's folder it is bound for.
            tap = tap_of(entry) if entry in (path, path.parent) else None
            try:
                item = _judge(path, tap)
            except OSError as error:
                reason = VANISHED if error.errno == errno.ENOENT else f"can't be read: {error.strerror}"
                item = Unfinished(path, reason, tap)
            if item:
                yield item


def _judge_dangling(link: Path, tap: str) -> Iterator[Unfinished]:
    """What it leads to may be on a disk that isn't mounted."""
    target, reason = real_path(link), f"is {DANGLING}: bring back what it leads to, or remove it"
    if target.parent == real_path(link.parent):
        return  # It was on the link's own disk.
    if not (is_named_as_a_file(link) or is_named_as_a_file(target)):
        yield Unfinished(link, reason, None)  # A folder may hold any tap's files.
        return
    with suppress(OSError):
        if any(target.parent.iterdir()):
            return  # The disk is there, so the file was removed, as `latest.pcap` often finds.
    yield Unfinished(link, reason, tap, Stamp.of(link.lstat()), abandoned=True)


def _judge(path: Path, tap: str | None) -> Unfinished | None:
    status = path.stat()
    if stat.S_ISDIR(status.st_mode):
        return Unfinished(path, "is a folder that can't be read", tap)
    if not stat.S_ISREG(status.st_mode) or (is_capture := is_like_a_capture(path)) is False:
        return None
    writing = None
    with suppress(PermissionError):
        writing = files.is_being_written(path)
    if is_capture:
        closed = writing is False
        reason = "is an unfinished copy: complete or remove it" if closed else "is still being copied"
        return Unfinished(path, reason, tap, Stamp.of(status), abandoned=closed)
    # All of a capture may still be in its writer's buffer.
    may_be_open = writing or (writing is None and time.time() - status.st_ctime < IDLE_S)
    if may_be_open and not _is_own_output(status):
        return Unfinished(path, "may be a capture that is still being written: let it be closed", tap)
    return None


def _is_own_output(status: os.stat_result) -> bool:
    with suppress(OSError):
        return any(os.path.samestat(status, os.fstat(descriptor)) for descriptor in (1, 2))
    return False
