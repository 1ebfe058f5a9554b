"""What in a tap's folder shows that a day isn't all sent. `send --done` and `--watch` both ask here."""

import stat
from collections.abc import Callable, Iterable, Iterator
from contextlib import suppress
from dataclasses import dataclass
from pathlib import Path

from hypersum.capture.files import partial_copies
from hypersum.client import tapfiles
from hypersum.client.tapfiles import Stamp


@dataclass(frozen=True)
class Unfinished:
    """A file or folder whose packets may not all be acknowledged."""

    path: Path
    reason: str
    tap: str | None  # None for a folder that can't be listed, which may hold any tap's files.
    stamp: Stamp | None = None
    abandoned: bool = False  # It won't grow, so it has no packets from after its last change.

    def holds(self, tap: str, day: str) -> bool:
        """Return whether it may have packets of that tap and day."""
        if self.tap not in (None, tap):
            return False
        if self.stamp is None:
            return True
        if self.abandoned and tapfiles.day_at(self.stamp.modified_ns / 1e9) < day:
            return False
        first_day = tapfiles.first_day(self.path, self.stamp)
        return first_day is None or first_day <= day


def survey(
    captures: Iterable[Path], others: Iterable[Path], tap_of: Callable[[Path], str]
) -> tuple[dict[Path, Stamp], list[Unfinished]]:
    """Return the regular files among `captures`, and what is unreadable there or half copied in `others`."""
    stamps, unfinished = {}, list(_copies(others, tap_of))
    for path in captures:
        try:
            status = path.stat()
        except FileNotFoundError:
            continue
        except OSError as error:
            unfinished.append(Unfinished(path, f"can't be read: {error.strerror}", None))
            continue
        if stat.S_ISDIR(status.st_mode):
            unfinished.append(Unfinished(path, "is a folder that can't be read", None))
        elif stat.S_ISREG(status.st_mode):
            stamps[path] = Stamp.of(status)
    return stamps, unfinished


def _copies(others: Iterable[Path], tap_of: Callable[[Path], str]) -> Iterator[Unfinished]:
    for entry in others:
        for path in partial_copies(entry):
            # One that has just been renamed has no stamp, and holds every day until the next look.
            stamp, abandoned = None, False
            with suppress(OSError):
                stamp, abandoned = Stamp.of(path.stat()), tapfiles.is_being_written(path) is False
            reason = "is an unfinished copy: complete or remove it" if abandoned else "is still being copied"
            yield Unfinished(path, reason, tap_of(entry), stamp, abandoned)
