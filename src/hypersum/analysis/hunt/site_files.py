"""Reads `--home`, `--known` and `--watch`, and reads each of their files again when it has changed."""

import time
from collections.abc import Callable, Hashable, Iterable, Sequence
from functools import partial
from pathlib import Path
from stat import S_ISREG
from threading import Lock
from typing import Generic, TypeVar

from hypersum.analysis.hunt.findings import Note
from hypersum.analysis.hunt.site import Known, Site
from hypersum.analysis.lists.cells import is_entries
from hypersum.analysis.lists.reader import split_choice
from hypersum.analysis.shared.addresses import Addresses
from hypersum.errors import HypersumError
from hypersum.paths import is_file

T = TypeVar("T")
SETTLED_S = 2.0  # A file that was written since may be only half there.


class SiteFiles:
    """A file that is unreadable at the start is an error. Later it gets a note, and what it had holds."""

    def __init__(
        self,
        home: Iterable[str] | None = None,
        known: Path | None = None,
        watch: Iterable[str] | None = None,
        on_note: Note = lambda _: None,
    ) -> None:
        """Take the options as a command gives them. A feed may be a file's name without its `@`."""
        feeds = [
            f"@{item}" if is_file(Path(item[:255])) and not is_entries(item) else item for item in watch or ()
        ]
        self._home, self._watch = (list(map(_listed, items)) for items in (home or (), feeds))
        self._known = _Watched(known, partial(Known.read, known) if known else Known)
        self._on_note, self._lock = on_note, Lock()
        self.site = self._joined(0)

    def current(self) -> Site:
        with self._lock:
            changes = [own.refresh(self._on_note) for own in (*self._home, *self._watch)]
            if self._known.refresh(self._on_note) or any(changes):
                self.site = self._joined(self.site.edition + 1)
            return self.site

    def _joined(self, edition: int) -> Site:
        return Site(_union(self._home), self._known.value, _union(self._watch), edition)


class _Watched(Generic[T]):
    def __init__(self, path: Path | None, read: Callable[[], T]) -> None:
        self._path, self._read = path and path.expanduser(), read
        self._stamp, _ = self._look()
        self.value = read()
        self._noted: Hashable = None  # The last failure.

    def refresh(self, on_note: Note) -> bool:
        """Say whether the value has changed."""
        stamp, is_settled = self._look()
        if stamp == self._stamp or not is_settled:
            return False
        before = self.value
        try:
            value = self._read()
        except (OSError, HypersumError) as error:
            if (failure := (stamp, str(error))) != self._noted:
                on_note(f"{error}; going on with what {self._path} had before")
            self._noted = failure
            # Only a fault of its contents lasts until it changes.
            self._stamp = object() if isinstance(error.__cause__ or error, OSError) else stamp
            return False
        self._stamp, self._noted = stamp, None
        if self._look()[0] == stamp:
            self.value = value
        return self.value != before

    def _look(self) -> tuple[Hashable, bool]:
        """Return what changes with the file, and whether it has settled. A pipe can be read only once."""
        try:
            if not self._path or not S_ISREG((own := self._path.stat()).st_mode):
                return None, True
        except OSError as error:
            return error.errno, True
        stamp = own.st_ino, own.st_size, own.st_mtime_ns, own.st_ctime_ns
        return stamp, abs(time.time() - own.st_mtime) >= SETTLED_S


def _listed(item: str) -> _Watched[Addresses]:
    path = Path(split_choice(item[1:])[0]) if item.startswith("@") else None
    return _Watched(path, partial(Addresses.parse, [item], files=True))


def _union(lists: Sequence[_Watched[Addresses]]) -> Addresses | None:
    if len(lists) > 1:
        return Addresses.of(ends for own in lists for ends in own.value.ranges())
    return lists[0].value if lists else None
