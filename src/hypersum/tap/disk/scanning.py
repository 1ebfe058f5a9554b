"""Looks at a tap's folders again and again, at a cost that hardly depends on how many sent files they keep.

A file *rests* once its caller has no more to do with it. A scan lists a folder only if that has changed, and
asks about only a share of the resting files, since a write in place doesn't show in their folder.
"""

import os
import time
from collections import defaultdict
from collections.abc import Callable, Iterable, Sequence
from contextlib import suppress
from heapq import nlargest
from io import FileIO
from itertools import islice
from pathlib import Path
from typing import NamedTuple

from hypersum.tap.disk.facts import Stamp, Unfinished
from hypersum.tap.disk.listing import READ_ANYWAY, find_captures, is_folder, is_missing, place_of
from hypersum.tap.disk.unfinished import survey
from hypersum.tap.disk.writers import has_any_writer, is_refused_a_lease

CHECKED_FILES = 500  # Of the resting ones, in each scan.
SAME_TIME_S = 2.0  # On some file systems, changes so far apart give a folder the same time.


class Scan(NamedTuple):
    """What one look at the folders found."""

    stamps: dict[Path, Stamp]  # Of the captures that aren't resting.
    gone: set[Path]  # Captures that the scan before had, or that were resting.
    skipped: list[tuple[Path, str]]  # What is no capture, with the reason.
    unfinished: list[Unfinished]


class _Listing(NamedTuple):
    stamp: Stamp  # The folder's.
    since_s: float  # When that was first found.
    is_final: bool  # It was made so long after that, that any later change gives another stamp.
    inodes: dict[str, int]  # By name.


class Scanner:
    """Scans the same paths each time. Those that are folders at first are missed if they go."""

    def __init__(self, paths: Sequence[Path], tap_of: Callable[[Path], str]) -> None:
        self._paths, self._tap_of, self._tops = paths, tap_of, set(filter(is_folder, paths))
        self.folders: dict[Path, _Listing] = {}  # All that the last scan reached.
        self._before: dict[Path, _Listing] = {}
        self._awake: set[Path] = set()
        self._resting: dict[Path, Stamp] = {}  # In the order in which they are checked.
        self._names = defaultdict[Path, dict[str, Stamp]](dict)  # The same, by folder and name,
        self._inodes: dict[int, Path] = {}  # and by inode.

    def rest(self, path: Path, stamp: Stamp) -> None:
        """Leave a file out of the scans, until it changes or goes."""
        if path in self._awake:
            self._awake.remove(path)
            self._resting[path], self._inodes[stamp.inode] = stamp, path
            self._names[path.parent][path.name] = stamp

    def wake(self, path: Path) -> None:
        """Have the next scans tell of a file again."""
        if stamp := self._resting.pop(path, None):
            self._awake.add(path)
            self._inodes.pop(stamp.inode, None)
            self._names[path.parent].pop(path.name, None)

    def resting_in(self, folder: Path) -> list[Stamp]:
        """Return the stamps of a folder's resting files."""
        return list(self._names[folder].values())

    def scan(self, *, is_thorough: bool = False) -> Scan:
        """Look once. A thorough scan trusts nothing from earlier ones."""
        leasing = dict[str, bool]()
        for path in list(islice(self._resting, None if is_thorough else CHECKED_FILES)):
            self._resting[path] = stamp = self._resting.pop(path)
            if stamp_of(path) != stamp or (is_thorough and _may_be_open(path, leasing)):
                self.wake(path)
        missing = [top for top in self._tops if not is_folder(top)]
        present = [path for path in self._paths if path not in missing and not is_missing(path)]
        self._before, self.folders = self.folders, {}
        captures, skipped = find_captures(present, lambda folder: self._entries(folder, is_thorough))
        for folder in self._names.keys() - self.folders.keys():
            self._wake_all(folder, self._names[folder])
            del self._names[folder]
        stamps, unfinished = survey(captures, dict(skipped), self._tap_of)
        for link, stamp in list(stamps.items()):
            if (target := self._inodes.get(stamp.inode)) and place_of(target) == place_of(link):
                del stamps[link]
                skipped.append((link, READ_ANYWAY))
        unfinished += (Unfinished(top, "is missing or can't be read", None) for top in missing)
        gone, self._awake = self._awake - stamps.keys(), set(stamps)
        return Scan(stamps, gone, skipped, unfinished)

    def _wake_all(self, folder: Path, names: Iterable[str]) -> None:
        for name in list(names):
            self.wake(folder / name)

    def _entries(self, folder: Path, is_thorough: bool) -> list[Path]:
        """Return what is in a folder, but for the resting files."""
        descriptor = os.open(folder, os.O_RDONLY | os.O_DIRECTORY)  # NFS answers a plain `stat` from a cache.
        try:
            stamp, now_s = Stamp.of(os.fstat(descriptor)), time.monotonic()
        finally:
            os.close(descriptor)
        listing, resting = (before := self._before.get(folder)), self._names[folder]
        if is_thorough or not (listing and listing.is_final and listing.stamp == stamp):
            with os.scandir(folder) as entries:
                inodes = {entry.name: entry.inode() for entry in entries}
            since_s = before.since_s if before and before.stamp == stamp else now_s
            listing = _Listing(stamp, since_s, now_s - since_s > SAME_TIME_S, inodes)
            earlier = before.inodes if before else {}
            self._wake_all(folder, (name for name in resting if inodes.get(name) != earlier.get(name)))
        self.folders[folder] = listing
        return [folder / name for name in listing.inodes.keys() - resting.keys()]

    def changed_last(self, most: int) -> list[Path]:
        """Return so many folders, the latest first."""
        return nlargest(most, self.folders, key=lambda folder: self.folders[folder].stamp.changed_ns)

    def has_changed(self, most: int) -> bool:
        """Return whether one of the folders that changed last has done so again since the last scan."""
        return any(stamp_of(folder) != self.folders[folder].stamp for folder in self.changed_last(most))


def _may_be_open(path: Path, leasing: dict[str, bool]) -> bool:
    """`leasing` has whether a lease tells in each folder, since finding that out costs ten times as much."""
    with suppress(OSError), FileIO(path) as file:
        if (folder := str(path).rpartition("/")[0]) not in leasing:
            leasing[folder] = has_any_writer(file.fileno()) is not None
        return not leasing[folder] or is_refused_a_lease(file.fileno()) is not False
    return True


def stamp_of(path: Path) -> Stamp | None:
    """Return None if it is absent or can't be asked about. Either way it is not as it was."""
    with suppress(OSError):
        return Stamp.of(path.stat())
    return None
