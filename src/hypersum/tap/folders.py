"""A watcher's folders and all that it reaches from them, known by what they are as well as by their paths."""

import os
from collections import defaultdict, deque
from collections.abc import Iterator, Sequence
from contextlib import suppress
from pathlib import Path
from typing import NamedTuple

from hypersum.capture import names
from hypersum.paths import real_path
from hypersum.tap.disk.files import identity_of


class Folder(NamedTuple):
    path: Path  # As it was reached.
    real: Path
    identity: str  # Empty if it isn't there.

    @classmethod
    def at(cls, path: Path) -> "Folder":
        identity = ""
        with suppress(OSError):
            identity = identity_of(path)
        return cls(path.absolute(), real_path(path), identity)

    def is_in_place(self) -> bool:
        return bool(self.identity) and Folder.at(self.real).identity == self.identity


class Folders:
    def __init__(self, given: Sequence[Path], tap: str | None) -> None:
        self.tap, self._given, self.all = tap, list(map(Folder.at, given)), list(_reached_from(given))
        self.above = [Folder.at(path) for path in {path for one in self._given for path in one.real.parents}]
        self.taps = set(map(self.tap_of, self.all))
        self.names = self.taps | {names.tap_in(path) for one in self.all for path in (one.path, one.real)}
        self._known_as = defaultdict[object, list[Folder]](list)
        for one in self.all:
            for name in (one.identity, one.real) if one.identity else ():
                self._known_as[name].append(one)

    def tap_of(self, folder: Folder) -> str:
        return self.tap or names.tap_in(folder.path)

    def find(self, noted: Folder) -> list[Folder]:
        """Return those that it may be: first itself wherever it is now, then whatever has its path."""
        paths = dict.fromkeys((noted.path, noted.real, real_path(noted.path), real_path(noted.real)))
        found = [one for name in (noted.identity, *paths) for one in self._known_as.get(name, ())]
        for path in paths:  # It may have been removed.
            for given in self._given:
                for top in filter(path.is_relative_to, (given.real, given.path)):
                    if ".." not in (inner := path.relative_to(top)).parts:
                        found.append(Folder.at(given.path / inner))
        return found


def _reached_from(given: Sequence[Path]) -> Iterator[Folder]:
    """Links come last, as in a scan, so that a tap is named for its real folder."""
    waiting, entered = deque(sorted(given, key=os.path.islink)), set[tuple[Path, str]]()
    while waiting:
        yield (folder := Folder.at(waiting.popleft()))
        if (place := (folder.real, folder.identity)) in entered:
            continue
        entered.add(place)
        for name in next(os.walk(folder.path), ("", list[str]()))[1]:
            if not name.startswith("."):
                path = folder.path / name
                waiting.append(path) if os.path.islink(path) else waiting.appendleft(path)  # noqa: PTH114
