"""Which of a file's packets have a stray time. They are counted, but are no part of the file's time.

    A file's hours with packets form runs of consecutive hours. A run is stray if the largest has ten times
    as many packets. So is one in 1970-01-01, where no clock was set, if the file has any other.

So a wrong time in the hour next to a file's own still stretches it. See journal/stray-times.md.
"""

from collections.abc import Iterable
from functools import lru_cache
from itertools import chain, groupby

from hypersum.capture.census import HourCount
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


def may_be_burst(hour: HourCount) -> bool:
    return hour.packets >= BURST and DAY_S <= hour.first_s < hour.last_s


def consecutive(rising: Iterable[int]) -> list[list[int]]:
    groups = groupby(enumerate(rising), lambda pair: pair[1] - pair[0])
    return [[number for _, number in group] for _, group in groups]


@lru_cache(4096)  # Each comparison of two receipts asks several times, and a file may have 400 receipts.
def stray_hours(
    hours: tuple[HourCount, ...], *, before: int = 0, elsewhere: int = 0, other_days: tuple[str, ...] = ()
) -> frozenset[int]:
    """Return the epoch hours of a file's stray runs. An append has so many packets `before` it.

    A receipt has only one day's hours. The packets `elsewhere`, in `other_days`, are taken for one run.
    """
    if len(hours) + bool(other_days) < 2:
        return frozenset()
    packets = {hour.epoch_hour: hour.packets for hour in hours}
    runs = consecutive(packets)
    if days := numbers_of(other_days):
        crossing = [run for run in runs if days & {(run[0] - 1) // 24, (run[-1] + 1) // 24}]
        runs = [*(run for run in runs if run not in crossing), [ELSEWHERE, *chain(*crossing)]]
        packets[ELSEWHERE] = elsewhere

    def weight(run: list[int]) -> tuple[bool, int]:
        is_unset = days == {0} if run == [ELSEWHERE] else ELSEWHERE not in run and run[-1] < 24
        return not is_unset, sum(packets[hour] for hour in run)

    has_clock, most = max(map(weight, runs))

    def is_stray(own: tuple[bool, int]) -> bool:
        return own[0] != has_clock or (own[1] < most and SMALLER * own[1] <= most + before)

    return frozenset(hour for run in runs if is_stray(weight(run)) for hour in run)
