"""A followed file's runs of consecutive hours, by which its appends are judged as the whole file would be.

An append alone can't show which of its file's times are stray. So each acknowledgement gives the file's runs
so far, and the next append brings them back. See `strays.py` for the rule.
"""

from collections.abc import Sequence
from functools import lru_cache

from hypersum.capture.census import HourCount
from hypersum.periods import DAY_S
from hypersum.plan.strays import Reach, stray_hours

Runs = tuple[tuple[int, int, int], ...]  # Each one's first and last epoch hour, and its packets. They rise.
MOST_RUNS = 16
LIVE_S = 300  # A time that the cluster's clock bears out so nearly is no stray.


def runs_with(runs: Runs, hours: Sequence[HourCount]) -> Runs:
    """Return a file's runs once it has these hours too."""
    if len(runs) == len(hours) == 1 and runs[0][1] == hours[0].epoch_hour:  # As with nearly every append.
        return ((runs[0][0], runs[0][1], runs[0][2] + hours[0].packets),)
    joined = list[tuple[int, int, int]]()
    for first, last, packets in sorted((*runs, *((h.epoch_hour, h.epoch_hour, h.packets) for h in hours))):
        if joined and first <= joined[-1][1] + 1:
            earlier = joined.pop()
            first, last, packets = earlier[0], max(last, earlier[1]), packets + earlier[2]
        joined.append((first, last, packets))
    return tuple(joined)


def kept_runs(runs: Runs, hours: Sequence[HourCount]) -> Runs:
    """Return the largest, and that of the busiest of the new `hours`, which may be only beginning."""
    if len(every := runs_with(runs, hours)) <= MOST_RUNS:
        return every
    busiest = max(hours, key=lambda hour: hour.packets).epoch_hour if hours else -1
    ranked = sorted(every, key=lambda run: (run[0] <= busiest <= run[1], run[2], run))
    return tuple(sorted(ranked[-MOST_RUNS:]))


def live_hours(hours: Sequence[HourCount], received_s: float) -> list[int]:
    """Return the epoch hours whose last packets reached the cluster at about their own time."""
    return [h.epoch_hour for h in hours if h.last_s >= DAY_S and abs(received_s - h.last_s) <= LIVE_S]


def real_runs(runs: Runs, live: Sequence[int] = ()) -> Runs:
    """Return those that aren't stray, or have one of the `live` hours."""
    if len(runs) < 2:
        return runs
    strays = stray_hours(tuple(HourCount(last, packets, 0, (), 0, 0) for _, last, packets in runs))
    return tuple(run for run in runs if run[1] not in strays or any(run[0] <= at <= run[1] for at in live))


def reach_in(real: Runs, day: int) -> Reach:
    """Return what a file with these real runs covers of the day with this number."""
    return _reach_in(tuple([run[:2] for run in real]), day)


@lru_cache(1024)
def _reach_in(real: tuple[tuple[int, int], ...], day: int) -> Reach:
    def hours_in(day: int) -> tuple[int, ...]:
        each = (range(max(first, 24 * day), min(last + 1, 24 * day + 24)) for first, last in real)
        return tuple(hour for own in each for hour in own)

    return (
        Reach(hours, bool(hours_in(day - 1)), bool(hours_in(day + 1)))
        if (hours := hours_in(day))
        else Reach()
    )


def are_sound(runs: Runs, packets: int) -> bool:
    """Whether they may be what `kept_runs` gave for a file of so many packets."""
    is_each = all(0 <= first <= last < 2**32 and count > 0 for first, last, count in runs[:MOST_RUNS])
    return len(runs) <= MOST_RUNS and is_each and sum(run[2] for run in runs) <= packets
