"""Removes a sent file, which tcpdump or a copier may be about to write again.

Sending a file early is harmless, since its longer self adds only the new packets. Removing one
early loses packets, so removal needs the kernel's word that nobody is writing it.
"""

import fcntl
import os
import re
import signal
import time
from collections.abc import Callable, Iterator
from contextlib import suppress
from io import FileIO
from itertools import count, takewhile
from pathlib import Path

from hypersum import paths
from hypersum.errors import HypersumError, Refused
from hypersum.tap.disk.facts import Stamp
from hypersum.tap.disk.listing import chunks_of, uncompressed_name
from hypersum.tap.disk.room import NO_ROOM
from hypersum.tap.disk.writers import HEAD_BYTES, has_any_writer

HOLE_BYTES = 24  # The shortest capture, which has only a header.
READ_BYTES = 2**20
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
        try:
            path.rename(aside)
        except OSError as error:
            if not (confirmed and error.errno in NO_ROOM and _empty(path, sent)):
                raise
            return False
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


def _empty(path: Path, sent: Stamp) -> bool:
    """Free a file's room where even a new name finds none, and return whether that was done.

    The lease makes any writer wait, and the file keeps its name, so no later write can be lost.
    """
    with suppress(OSError), FileIO(os.open(path, os.O_RDWR | os.O_NOFOLLOW), "r+") as file:
        fcntl.fcntl(file, fcntl.F_SETSIG, signal.SIGURG)  # As in `is_refused_a_lease`.
        fcntl.fcntl(file, fcntl.F_SETLEASE, fcntl.F_WRLCK)
        if sent.size and Stamp.of(status := os.fstat(file.fileno())) == sent and status.st_nlink == 1:
            file.truncate(0)
            return True
    return False


def set_aside_if_holed(path: Path, refused: Stamp) -> str | None:
    """Free the name of a closed file that has zeros for its beginning, and return a note that says so.

    `rsync --append` makes one if a file is removed after rsync has noted its length, and then only adds to
    it. Its packets may be nowhere else, so it is kept until a sent file of its old name has all its bytes,
    once decompressed if need be.
    """
    with suppress(OSError, HypersumError):
        stamp, head = _closed(path) or (None, b"")
        if stamp != refused or any(head[:HOLE_BYTES]) or _is_set_aside(path):
            return None
        path.rename(aside := next(name for name in _holed_names(path) if not _is_there(name)))
        return f"{path}: it begins with zeros, so it is renamed to {aside.name} until it has been copied anew"
    return None


def _is_set_aside(path: Path) -> bool:
    return bool(re.match(r"holed-\d+-", path.name))


def _is_there(path: Path) -> bool:
    return paths.exists(path, follow_links=False)


def _holed_names(path: Path) -> Iterator[Path]:
    return (path.with_name(f"holed-{number}-{path.name}") for number in count(1))


def _remove_holed_copies(path: Path, sent: Stamp, on_holed: _OnHoled) -> None:
    """Its source may have been compressed since. The last goes first, so that their numbers have no gap."""
    for name in filter(None, (path, uncompressed_name(path))):
        with suppress(OSError):
            copies = list(takewhile(_is_there, _holed_names(name)))
            for holed in [name] * (name != path and _begins_with_a_hole(name)) + copies[::-1]:
                stamp, is_part = Stamp.of(holed.stat()), _is_part(holed, of=path, unpacked=name != path)
                if is_sent := is_part and Stamp.of(path.stat()) == sent:
                    on_holed(holed, stamp)
                is_gone = is_sent and remove_sent(holed, stamp)
                if not is_gone and holed != name:
                    break


def _begins_with_a_hole(path: Path) -> bool:
    with suppress(OSError):
        if paths.is_file(path):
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
