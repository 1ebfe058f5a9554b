"""A followed file's runs of consecutive hours, by which an append's times are judged as a whole file's are.

An append alone can't show that it has nothing but strays. So each acknowledgement gives the file's runs so
far, and the next append brings them back. See `strays.py` for the rule.
"""

from collections.abc import Sequence

from hypersum.capture.census import HourCount
from hypersum.periods import DAY_S
from hypersum.plan.strays import may_be_burst, stray_hours

Runs = tuple[tuple[int, int, int], ...]  # Each one's first and last epoch hour, and its packets. They rise.
MOST_RUNS = 16
LIVE_S = 300  # A time that the cluster's clock bears out so nearly is no stray.
RESUMED = 100  # A run that is still growing counts from so many packets on, since none is judged again.


def runs_with(runs: Runs, hours: Sequence[HourCount]) -> Runs:
    joined = list[tuple[int, int, int]]()
    for first, last, packets in sorted((*runs, *((h.epoch_hour, h.epoch_hour, h.packets) for h in hours))):
        if joined and first <= joined[-1][1] + 1:
            earlier = joined.pop()
            first, last, packets = earlier[0], max(last, earlier[1]), packets + earlier[2]
        joined.append((first, last, packets))
    return tuple(joined)


def kept_runs(runs: Runs, hours: Sequence[HourCount]) -> Runs:
    """Return the largest, and that of the busiest of the new `hours`, which may be only beginning."""
    busiest = max(hours, key=lambda hour: hour.packets).epoch_hour if hours else -1
    ranked = sorted(runs_with(runs, hours), key=lambda run: (run[0] <= busiest <= run[1], run[2], run))
    return tuple(sorted(ranked[-MOST_RUNS:]))


def real_runs(runs: Runs) -> Runs:
    if len(runs) < 2:
        return runs
    strays = stray_hours(tuple(HourCount(last, packets, 0, (), 0, 0) for _, last, packets in runs))
    return tuple(run for run in runs if run[1] not in strays or (run[2] >= RESUMED and run[1] >= 24))


def strays_among(runs: Runs, hours: Sequence[HourCount], received_s: float) -> frozenset[int]:
    """Return those of an append's hours that are stray in its file so far, and can't be real traffic."""
    real = real_runs(runs_with(runs, hours))
    doubted = (hour for hour in hours if hour.last_s < DAY_S or abs(received_s - hour.last_s) > LIVE_S)
    few = (hour.epoch_hour for hour in doubted if not may_be_burst(hour))
    return frozenset(hour for hour in few if not any(first <= hour <= last for first, last, _ in real))


def real_days(runs: Runs, among: Sequence[int]) -> set[int]:
    """Return those of some days' numbers in which a file has more than strays."""
    return {day for first, last, _ in real_runs(runs) for day in among if first // 24 <= day <= last // 24}


def are_sound(runs: Runs, packets: int) -> bool:
    """Whether they may be what `kept_runs` gave for a file of so many packets."""
    is_each = all(0 <= first <= last < 2**32 and count > 0 for first, last, count in runs[:MOST_RUNS])
    return len(runs) <= MOST_RUNS and is_each and sum(run[2] for run in runs) <= packets
