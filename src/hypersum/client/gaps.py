"""Files that a watcher never saw, but whose numbers are missing among dumpcap's names. They hold their days.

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
from hypersum.client.tapfiles import day_at
from hypersum.paths import real_path

_NUMBERED = re.compile(r"_(\d{5})_(\d{14})(?!\d)")
_NUMBERS = 100_000  # Then they begin again at 0.
_HOUR = 10_000  # Between two names' times of one day, read as numbers.


class _Place(Struct, frozen=True, order=True):
    time: str  # Local, so it may be set back.
    number: int
    modified_ns: int
    day: str
    path: bytes
    first_us: int = 0  # Its first packet's time. An empty file may have that of the file before it.

    def follows(self, other: "_Place") -> bool:
        """Two of three decide: summer time ends, a packet's time may be a stray, and numbers begin again."""
        by_name = (self.time, self.number) > (other.time, other.number)
        if self.first_us and other.first_us:
            by_packet = (self.first_us, self.number) > (other.first_us, other.number)
            return by_name + by_packet + (self.number > other.number) >= 2
        return self._ends_summer_time(other) or (by_name and not other._ends_summer_time(self))

    def is_next_to(self, other: "_Place") -> bool:
        return self.number == (other.number + 1) % _NUMBERS

    def _ends_summer_time(self, other: "_Place") -> bool:
        is_set_back = 0 < int(other.time) - int(self.time) <= _HOUR
        return is_set_back and self.is_next_to(other) and self.modified_ns >= other.modified_ns


class _Gap(Struct, frozen=True):
    first: int
    last: int
    after: _Place
    before: _Place
    found_on: str


class _Series(Struct, frozen=True):
    last: _Place
    gaps: tuple[_Gap, ...] = ()

    def with_file(self, place: _Place, today: str) -> "_Series":
        last = self.last
        for gap in self.gaps:
            if (
                gap.first <= place.number <= gap.last
                and place.follows(gap.after)
                and gap.before.follows(place)
            ):
                rest = replace(gap, last=place.number - 1), replace(gap, first=place.number + 1)
                return _Series(last, _unfilled(*(one for one in self.gaps if one is not gap), *rest))
        if (place.time, place.number) == (last.time, last.number):
            return _Series(replace(last, first_us=place.first_us or last.first_us), self.gaps)
        if not place.follows(last):
            return self
        if place.is_next_to(last):
            return _Series(replace(place, first_us=place.first_us or last.first_us), self.gaps)
        # A dumpcap that is started again begins at 1.
        first = last.number + 1 if place.number > last.number else 1
        return _Series(place, _unfilled(*self.gaps, _Gap(first, place.number - 1, last, place, today)))


def _compare(one: _Place, other: _Place) -> int:
    return one.follows(other) - other.follows(one)


def _unfilled(*gaps: _Gap) -> tuple[_Gap, ...]:
    return tuple(gap for gap in gaps if gap.first <= gap.last)


class Gaps:
    def __init__(self, log: SentLog) -> None:
        self._series = Table(log, "series", tuple[str, bytes], _Series)  # By tap and writer.

    def note(self, sights: Iterable[Sight], now_s: float, is_elsewhere: Callable[[Sight], bool]) -> None:
        """Note files that are new or have changed. One that belongs to a series elsewhere begins none."""
        found = defaultdict[tuple[str, bytes], list[_Place]](list)
        for sight in sights:
            if name := _NUMBERED.search(sight.path.name):
                path, modified_ns = real_path(sight.path.parent) / sight.path.name, sight.stamp.modified_ns
                place = _Place(
                    name[2], int(name[1]), modified_ns, sight.day(now_s), os.fsencode(path), sight.key[1]
                )
                writer = sight.key[0], os.fsencode(writer_of(path))
                if writer in self._series or not is_elsewhere(sight):
                    found[writer].append(place)
        for writer, places in found.items():
            ordered = sorted(sorted(places), key=cmp_to_key(_compare))
            series = self._series.get(writer) or _Series(ordered[-1])
            for place in ordered:
                series = series.with_file(place, day_at(now_s))
            self._series.put(writer, series)

    def lost(self, tap: str, day: str) -> Iterator[str]:
        for (other, _), series in self._series.items():
            for gap in series.gaps:
                if other == tap and min(gap.after.day, gap.before.day) <= day <= gap.found_on:
                    yield (
                        f"file number {gap.first:05}, which came before "
                        f"{os.fsdecode(gap.before.path)}, was never seen"
                    )
