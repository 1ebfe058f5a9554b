"""Which of a file's packets have a stray time. They are counted, but are no part of the file's time.

    A file's hours with packets form runs of consecutive hours. A run is stray if the largest has ten times
    as many packets. So is one in 1970-01-01, where no clock was set, if the file has any other.

So a wrong time in the hour next to a file's own still stretches it. See journal/stray-times.md.
"""

from collections.abc import Container, Iterable
from functools import lru_cache
from itertools import chain, groupby

from msgspec import Struct

from hypersum.capture.census import HourCount, Span
from hypersum.capture.sample import US
from hypersum.periods import DAY_S, start_s

SMALLER = 10
BURST = 8  # So many packets in several seconds may be a quiet link's real traffic.
ELSEWHERE = -1  # Stands for all of a file's hours in other days.


@lru_cache(4096)  # Each receipt of a file from a wrong clock names hundreds of other days.
def number_of(day: str) -> int:
    return start_s(day) // DAY_S


@lru_cache(256)
def numbers_of(days: tuple[str, ...]) -> frozenset[int]:
    return frozenset(map(number_of, days))


def consecutive(rising: Iterable[int]) -> list[list[int]]:
    groups = groupby(enumerate(rising), lambda pair: pair[1] - pair[0])
    return [[number for _, number in group] for _, group in groups]


@lru_cache(4096)  # Each comparison of two receipts asks several times, and a file may have 400 receipts.
def stray_hours(
    hours: tuple[HourCount, ...],
    *,
    before: int = 0,
    elsewhere: int = 0,
    other_days: tuple[str, ...] = (),
    apart: tuple[int, ...] = (),
) -> frozenset[int]:
    """Return the epoch hours of a file's stray runs. An append has so many packets `before` it.

    A receipt has only one day's hours. The packets `elsewhere`, in `other_days`, are taken for one run.
    No run goes on into the days that are known to be `apart`.
    """
    if len(hours) + bool(other_days) < 2:
        return frozenset()
    packets = {hour.epoch_hour: hour.packets for hour in hours}
    runs = consecutive(packets)
    if days := numbers_of(other_days):
        near = days.difference(apart)
        crossing = [run for run in runs if near & {(run[0] - 1) // 24, (run[-1] + 1) // 24}]
        runs = [*(run for run in runs if run not in crossing), [ELSEWHERE, *chain(*crossing)]]
        packets[ELSEWHERE] = elsewhere

    def weight(run: list[int]) -> tuple[bool, int]:
        is_unset = days == {0} if run == [ELSEWHERE] else ELSEWHERE not in run and run[-1] < 24
        return not is_unset, sum(packets[hour] for hour in run)

    has_clock, most = max(map(weight, runs))

    def is_stray(own: tuple[bool, int]) -> bool:
        return own[0] != has_clock or (own[1] < most and SMALLER * own[1] <= most + before)

    return frozenset(hour for run in runs if is_stray(weight(run)) for hour in run)


def time_of(hours: tuple[HourCount, ...], strays: Container[int] | None = None) -> Span | None:
    """Return the time that a file's hours cover without its `strays`, which by default they show themselves.

    An hour from before release 0.10.0 has only whole seconds. It gets the time that it surely covers, and a
    second's disorder.
    """
    strays = stray_hours(hours) if strays is None else strays
    whole = Span()
    for hour in (hour for hour in hours if hour.epoch_hour not in strays):
        first_us = (hour.first_s + 1) * US - 1
        whole = whole.then(hour.span or Span(first_us, max(first_us, hour.last_s * US), US))
    return whole if whole.first_us <= whole.last_us else None


class Reach(Struct, frozen=True, array_like=True, gc=False):
    """What a file covers of one day."""

    hours: tuple[int, ...] = ()  # The epoch hours there that it has, without its strays.
    before: bool = False  # Whether it also has such hours in the day before, and so passes that midnight.
    after: bool = False

    def joined(self, other: "Reach") -> "Reach":
        hours = tuple(sorted({*self.hours, *other.hours}))
        return Reach(hours, self.before or other.before, self.after or other.after)


class Strays(Struct, frozen=True, array_like=True, gc=False):
    """What a whole file shows, and its part in one day can't."""

    hours: tuple[int, ...] = ()  # The stray epoch hours of that day.
    days: tuple[int, ...] = ()  # The numbers of the days next to it that have only strays.
    reach: Reach | None = (
        None  # Only of an append: that of its file so far. Releases before 0.10.0 noted none.
    )

    def real(self, days: tuple[str, ...]) -> tuple[str, ...]:
        return tuple(day for day in days if number_of(day) not in self.days) if self.days else days


def strays_by_day(hours: tuple[HourCount, ...], *, before: int, known: frozenset[int]) -> dict[int, Strays]:
    """Judge a whole file or append, for the number of each of its days. Some strays may be `known`."""
    strays = stray_hours(hours, before=before) | known
    days = {day: list(own) for day, own in groupby((h.epoch_hour for h in hours), lambda hour: hour // 24)}
    only_strays = {day for day, own in days.items() if strays.issuperset(own)}
    return {
        day: Strays(tuple(sorted(strays.intersection(own))), tuple(sorted(only_strays & {day - 1, day + 1})))
        for day, own in days.items()
    }
