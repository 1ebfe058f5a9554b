"""Files that a watcher never saw, but whose numbers are missing among dumpcap's names. They hold their days.

It notes each stretch of files whose numbers and times rise without a break, in whatever order they come.
A stretch has a gap before it unless dumpcap was started there, or its clock was set back there.
It counts from the newest file that it first found, since the ones before may have been sent by other means.
"""

import os
import re
from collections import defaultdict
from collections.abc import Callable, Iterable, Iterator
from functools import cmp_to_key

from msgspec import Struct
from msgspec.structs import replace

from hypersum.client.owed import Sight
from hypersum.client.sent_log import SentLog, Table
from hypersum.client.series import writer_of
from hypersum.client.tapfiles import day_at, is_set_aside
from hypersum.paths import real_path
from hypersum.periods import DAY_S

_NUMBERED = re.compile(r"_(\d{5})_(\d{14})(?!\d)")
_FIRST = 1  # A dumpcap begins here. After 99,999 it goes on with 0.
# The latest files are kept apart, since one that comes late can show two of them to be of different runs.
LOOSE_FILES = 200
LOOSE_DAYS = 7  # Unless their writer has had no file for so long, as in an earlier day's folder.
_RECENT_STRETCHES = 20  # A file continues none that ended before so many others.

_Writer = tuple[str, bytes]  # Its tap, and what its paths have in common.
_Name = tuple[str, int]  # A file's time and number.


class _Place(Struct, frozen=True, order=True):
    time: str  # Local, so it may be set back.
    number: int
    modified_ns: int
    day: str
    path: bytes
    first_us: int = 0  # Its first packet's time, if it has one.

    @property
    def name(self) -> _Name:
        return self.time, self.number

    def follows(self, other: "_Place") -> bool:
        """Two of three decide: summer time ends, a packet's time may be a stray, and numbers begin again."""
        by_name = self.name > other.name
        if self.first_us and other.first_us:
            by_packet = (self.first_us, self.number) > (other.first_us, other.number)
            return by_name + by_packet + (self.number > other.number) >= 2
        return by_name

    def surely_follows(self, other: "_Place") -> bool:
        """Within one second, a lower number may be the later, if dumpcap was started again."""
        if self.time < other.time:
            return False
        if self.first_us and other.first_us:
            return (self.first_us, self.name) > (other.first_us, other.name)
        return (self.modified_ns, self.name) > (other.modified_ns, other.name)

    def nearness(self, other: "_Place") -> tuple[bool, int, _Name]:
        """Of the files that may be the one before it, that one has the highest."""
        return self.surely_follows(other), other.first_us * 1000 or other.modified_ns, other.name

    def seen_as(self, other: "_Place") -> "_Place":
        return replace(other, first_us=other.first_us or self.first_us) if other.name == self.name else self


class _Stretch(Struct, frozen=True):
    first: _Place
    last: _Place
    found_on: str

    def spans(self, place: _Place) -> bool:
        first, last = self.first, self.last
        return first.number < place.number < last.number and first.time <= place.time <= last.time


class _Series:
    """One writer's stretches."""

    def __init__(self, stretches: Iterable[_Stretch], files: Iterable[_Stretch]) -> None:
        """Each of the `files` is a stretch of one."""
        files, known = sorted(files, key=lambda file: file.first), sorted(stretches, key=lambda one: one.last)
        ended = sum(one.last.time < files[0].first.time for one in known) if files else 0
        self.stretches = known[(past := max(0, ended - _RECENT_STRETCHES)) :]
        for file in files:
            self._add(file)
        self.stretches += known[:past]

    def _add(self, file: _Stretch) -> None:
        place, known = file.first, self.stretches
        for index, one in enumerate(known):
            if place.name in (one.first.name, one.last.name):
                known[index] = replace(one, first=one.first.seen_as(place), last=one.last.seen_as(place))
                return
        earlier = (one for one in known if self._adjoins(one, place))
        before = max(earlier, key=lambda one: place.nearness(one.last), default=file)
        later = (one for one in known if self._adjoins(replace(before, last=place), one.first))
        after = min(later, key=lambda one: one.first, default=file)
        if before is not after or not any(self._has(one, place) for one in known):
            joined = _Stretch(before.first, after.last, min(before.found_on, file.found_on, after.found_on))
            self.stretches = [*(one for one in known if one is not before and one is not after), joined]

    def _adjoins(self, stretch: _Stretch, place: _Place) -> bool:
        """If the numbers have begun again between them, they are of different runs."""
        first, last = stretch.first, stretch.last
        if place.number != last.number + 1 or place.time < last.time:
            return False
        others = (one for one in self.stretches if not _is_set_back(one, first, goes_on=False))
        again = (end for one in others for end in (one.first, one.last) if end.number <= last.number)
        return not any(end.surely_follows(last) and place.surely_follows(end) for end in again)

    def _has(self, stretch: _Stretch, place: _Place) -> bool:
        """Once a clock has been set back, a later run's file may have a time that an earlier run spans."""
        return stretch.spans(place) and not any(
            one.first.follows(stretch.first)
            and one.last.number < place.number
            and place.surely_follows(one.last)
            for one in self.stretches
        )

    def after_gaps(self, start: _Place) -> Iterator[_Stretch]:
        """Yield the stretches after `start` that lack the file before their first."""
        ending = defaultdict[int, list[_Stretch]](list)
        for stretch in self.stretches:
            ending[stretch.last.number].append(stretch)
        before, was_counted = None, False
        for stretch in sorted(self.stretches, key=lambda stretch: stretch.first):
            first = stretch.first
            # Then it may be of the same run as the stretch before it in time.
            goes_on = before is not None and before.last.number < first.number
            origins = [one for one in ending[first.number - 1] if _is_set_back(one, first, goes_on=goes_on)]
            has_start = start.name in (first.name, stretch.last.name) or stretch.spans(start)
            is_counted = first.follows(start) or (was_counted and goes_on and not has_start)
            if is_counted and first.number > _FIRST and not origins:
                yield stretch
            before = stretch
            was_counted = is_counted or any(not start.follows(one.last) for one in origins)

    def first_day_of_gap(self, first: _Place) -> str:
        earlier = (one.last for one in self.stretches if first.follows(one.last))
        return min(first.day, max(earlier, default=first).day)


def _is_set_back(stretch: _Stretch, place: _Place, *, goes_on: bool) -> bool:
    """Return whether a file came just after a stretch's last file, though it has an earlier name."""
    last = stretch.last
    if place.number != last.number + 1 or place.time >= last.time:
        return False
    if place.follows(last):  # Summer time has ended.
        return True
    is_before_the_run = stretch.first.number == _FIRST and stretch.first.follows(place)
    may_be_of_an_earlier_run = goes_on and is_before_the_run and place.first_us and last.first_us
    return place.modified_ns >= last.modified_ns and not may_be_of_an_earlier_run


def _compare(one: _Place, other: _Place) -> int:
    return one.follows(other) - other.follows(one)


def _numbered(sights: Iterable[Sight], now_s: float) -> Iterator[tuple[Sight, _Writer, _Place]]:
    for sight in sights:
        if (name := _NUMBERED.search(sight.path.name)) and not is_set_aside(sight.path):
            path, modified_ns = real_path(sight.path.parent) / sight.path.name, sight.stamp.modified_ns
            place = _Place(
                name[2], int(name[1]), modified_ns, sight.day(now_s), os.fsencode(path), sight.key[1]
            )
            yield sight, (sight.key[0], os.fsencode(writer_of(path))), place


class Gaps:
    def __init__(self, log: SentLog) -> None:
        self._starts = Table(log, "starts", tuple[str, bytes], _Place)  # By writer, where it counts from.
        self._joined = Table(log, "stretches", tuple[str, bytes], tuple[_Stretch, ...])
        self._loose = Table(log, "numbered", tuple[tuple[str, bytes], tuple[str, int]], _Stretch)

    def note(
        self,
        sights: Iterable[Sight],
        now_s: float,
        is_elsewhere: Callable[[Sight], bool],
        present: Iterable[Sight] = (),
    ) -> None:
        """Note files that are new or have changed. One that belongs to a series elsewhere begins none.

        A series begins at the newest of its files that are `present`, even if that has been sent.
        """
        found = defaultdict[_Writer, list[_Place]](list)
        for sight, writer, place in _numbered(sights, now_s):
            if writer in self._starts or not is_elsewhere(sight):
                found[writer].append(place)
        if unbegun := {writer for writer in found if writer not in self._starts}:
            for _, writer, place in _numbered(present, now_s):
                if writer in unbegun:
                    found[writer].append(place)
        for writer, places in found.items():
            ordered = sorted(sorted(set(places)), key=cmp_to_key(_compare))
            start = self._starts.get(writer)
            for place in ordered if start else ordered[-1:]:
                self._starts.put(writer, start := (start or place).seen_as(place))
                file = self._loose.get((writer, place.name)) or _Stretch(place, place, day_at(now_s))
                seen = file.first.seen_as(place)
                self._loose.put((writer, place.name), replace(file, first=seen, last=seen))
        if found:
            self._join(idle_since=day_at(now_s - LOOSE_DAYS * DAY_S))

    def _join(self, idle_since: str) -> None:
        for writer, files in self._loose_files().items():
            is_idle = all(file.found_on < idle_since for file in files)
            if earliest := files if is_idle else files[:-LOOSE_FILES]:
                self._joined.put(writer, tuple(_Series(self._joined.get(writer, ()), earliest).stretches))
                for file in earliest:
                    self._loose.put((writer, file.first.name), None)

    def _loose_files(self) -> defaultdict[_Writer, list[_Stretch]]:
        files = defaultdict[_Writer, list[_Stretch]](list)
        for key in sorted(self._loose):
            files[key[0]].append(self._loose[key])
        return files

    def lost(self, tap: str, day: str) -> Iterator[str]:
        loose = self._loose_files()
        for writer, start in self._starts.items():
            joined, files = self._joined.get(writer, ()), loose[writer]
            if writer[0] != tap or all(one.found_on < day for one in (*joined, *files)):
                continue
            series = _Series(joined, files)
            for stretch in series.after_gaps(start):
                if day <= stretch.found_on and series.first_day_of_gap(stretch.first) <= day:
                    yield (
                        f"file number {stretch.first.number - 1:05}, which came before "
                        f"{os.fsdecode(stretch.first.path)}, was never seen"
                    )
