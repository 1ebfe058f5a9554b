"""What in a tap's folder shows that a day isn't all sent. `send --done` and `--watch` both ask here."""

import errno
import os
import stat
import time
from collections.abc import Callable, Iterable, Iterator
from contextlib import suppress
from pathlib import Path

from hypersum.paths import real_path
from hypersum.tap.disk import writers
from hypersum.tap.disk.facts import IDLE_S, Stamp, Unfinished
from hypersum.tap.disk.listing import (
    DANGLING,
    POSTS,
    is_like_a_capture,
    is_link,
    is_named_as_a_file,
    reason_to_skip,
    skipped_files,
)
from hypersum.tap.disk.openings import opening_of

VANISHED = "has just been renamed or removed: let the copying end"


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
        if is_link(entry) and reason_to_skip(entry) == DANGLING:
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
        if any(path.name != POSTS for path in target.parent.iterdir()):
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
        writing = writers.is_being_written(path)
    if is_capture:
        closed = writing is False
        reason = "is an unfinished copy: complete or remove it" if closed else "is still being copied"
        try:
            return Unfinished(path, reason, tap, stamp := Stamp.of(status), opening_of(path, stamp), closed)
        except PermissionError as error:
            return Unfinished(path, f"can't be read: {error.strerror}", tap, Stamp.of(status))
    # All of a capture may still be in its writer's buffer.
    may_be_open = writing or (writing is None and time.time() - status.st_ctime < IDLE_S)
    if may_be_open and not _is_own_output(status):
        return Unfinished(path, "may be a capture that is still being written: let it be closed", tap)
    return None


def _is_own_output(status: os.stat_result) -> bool:
    with suppress(OSError):
        return any(os.path.samestat(status, os.fstat(descriptor)) for descriptor in (1, 2))
    return False
