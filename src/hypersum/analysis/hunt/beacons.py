"""Finds links that carry about the same few packets, hour after hour.

A new link needs only to be fairly even, since few new links last at all. Any busy link is that,
so one that history can't call new must be more even than random arrivals would make it.
"""

from collections import defaultdict
from collections.abc import Iterator, Sequence
from math import comb, lgamma, log

import numpy as np
from msgspec.structs import replace
from numpy.lib.stride_tricks import sliding_window_view

from hypersum.analysis.addresses import Words, packed
from hypersum.analysis.hunt.events import (
    HOUR_RATIO,
    ONGOING_DAYS,
    PAUSE_HOURS,
    Event,
    Floats,
    Frame,
    Marks,
    hours_of,
)
from hypersum.analysis.hunt.tables import Layers
from hypersum.analysis.rows import column_of, look_up, range_sums, row_of
from hypersum.matrix.cells import Cells, add
from hypersum.periods import HOURS, WHOLE_DAY

MIN_HOURS = 6
VARIATION = 0.3  # Of a new link's counts over MIN_HOURS. It doubles with every MIN_HOURS more,
MOST_VARIATION = 1.1  # up to that of a call in every other hour.
LEAST_VARIATION = 0.1  # A more even link ranks no higher.
EXACT_HOURS = 8  # With fewer hours of traffic, evenness alone proves nothing.
SLIPS = 2  # Hours in which a beacon may be absent or off its count.
BURST_TIMES = 3  # So many times all but the SLIPS busiest hours is more than a beacon's calls.
MOST_PACKETS = 3600  # An hour. More than one a second is a stream.
KNOWN_CALLERS = 10  # On one earlier day.
HABIT_DAYS = 3
_STEP = 1 << 16  # Links that are tabulated at once.


def beacons(layers: Layers, frame: Frame) -> Iterator[Event]:
    """The layers are by destination, so they also show whether other days know the address called."""
    for day, periods in enumerate(layers.days):
        has_eve = day + 1 < len(frame.days) and frame.days[day + 1].age == frame.days[day].age + 1
        eve = layers.days[day + 1][:WHOLE_DAY] if has_eve else [periods[0][:0]] * len(HOURS)
        # What lasts six hours is in two of every third hour, and few other links are.
        sample = [*eve[-3::3], *periods[:WHOLE_DAY:3]]
        seen = add([Cells(hour.section, hour.keys, np.ones_like(hour.counts)) for hour in sample])
        at = np.flatnonzero(seen.counts >= 2)
        # Most are on every day. Those matter only on the hunted day, and only if they last all of it.
        is_wanted = layers.days_of(keys := seen.keys[at]) <= 1 + ONGOING_DAYS
        if day == 0:
            is_wanted |= seen.counts[at] + SLIPS >= sum(hour % 3 == 0 for hour in frame.full_hours)
        keys = keys[is_wanted]
        if day:  # An earlier day's beacons matter only if they were new.
            keys = keys[_counts(keys, [layers.days[day - 1][WHOLE_DAY]])[:, 0] == 0]
        for start in range(0, len(keys), _STEP):
            yield from _of_day(keys[start : start + _STEP], day, eve, layers, frame)


def _of_day(keys: Words, day: int, eve: Sequence[Cells], layers: Layers, frame: Frame) -> Iterator[Event]:
    wholes = [periods[WHOLE_DAY] for periods in layers.days]
    totals = _counts(keys, wholes)
    runs = np.cumprod(totals[:, day:] > 0, axis=1).sum(axis=1) - 1
    can_show = np.array([run <= ONGOING_DAYS and bool(frame.others(day, run)) for run in range(len(wholes))])
    is_new = (runs >= 0) & can_show[runs] & ((totals > 0).sum(axis=1) == runs + 1)
    kept = np.flatnonzero(is_new | ((day == 0) & (runs >= 0)))
    keys, totals, runs, is_new = keys[kept], totals[kept], runs[kept], is_new[kept]
    packets, score = _counts(keys, layers.days[day][:WHOLE_DAY]), np.zeros(len(keys))

    both = np.hstack([np.zeros_like(packets[is_new]), packets[is_new]])
    both[runs[is_new] > 0, : len(HOURS)] = _counts(keys[is_new & (runs > 0)], eve)
    packets[is_new] = _without_bursts(packets[is_new])
    ends = len(HOURS) + HOURS[-1] - (packets[is_new, ::-1] > 0).argmax(axis=1)
    last_hours = np.take_along_axis(both, ends[:, None] + np.arange(-HOURS[-1], 1), axis=1)
    score[is_new] = np.maximum(_evenness(packets[is_new]), _evenness(_without_bursts(last_hours)))
    packets[is_new], alone = _even_stretches(packets[is_new])
    score[is_new] = np.maximum(score[is_new], alone)
    if day == 0 and len(frame.full_hours) >= EXACT_HOURS:
        full = packets[:, frame.full_hours]
        lasting = np.flatnonzero(~is_new & ((full == 0).sum(axis=1) <= SLIPS))
        beyond = (log(frame.beacon_chance) - _log_chance(full[lasting])) / log(10)
        score[lasting] = np.where(beyond > 0, 1 + beyond, 0)

    found = np.flatnonzero(score >= 1)
    called, width = row_of(keys[found]), layers.section.address_size
    unique, which = np.unique(called, axis=0, return_inverse=True)
    callers = look_up(unique, 8 * width, wholes).degree[which.ravel()]
    is_inside, calls_inside = frame.inside.holds(column_of(keys[found])), frame.inside.holds(called)
    for n, at in enumerate(found.tolist()):
        own = np.sort(packets[at][packets[at] > 0])
        if (value := int(own[len(own) // 2])) <= MOST_PACKETS:
            run = int(runs[at]) if is_new[at] else 0
            others = int(callers[n, frame.others(day, run)].max(initial=0))
            # One more client of a well-known service is no news, nor is an old address on a second day.
            is_news = is_new[at] and others < KNOWN_CALLERS and not (run and others)
            if is_news and not calls_inside[n]:  # Nor is a service that has moved within its subnet.
                is_news = not _called_its_subnet(
                    keys[at : at + 1], [wholes[d] for d in frame.others(day, run)]
                )
            yield Event(
                "beacon",
                False,
                packed(column_of(keys[at : at + 1])),
                8 * width,
                day,
                hours_of(packets[at] > 0),
                WHOLE_DAY,
                value,
                0 if is_new[at] else round(totals[at, 1:].max(initial=0) / len(own)),
                float(score[at]),
                bool(is_inside[n]),
                packets=int(own.sum()),
                manner="slow" if 2 * len(own) > len(HOURS) else "",  # It outlasts a working day.
                is_resident=others > 0,
                has_inside_peers=bool(calls_inside[n]),
                run=run,
                is_recurring=len(wholes) > 1 and not is_news,
                peer=packed(called[n]),
            )


def with_habits(events: Sequence[Event], frame: Frame) -> list[Event]:
    """Mark as recurring the beacons of a host that began a new one on most earlier days."""
    began = defaultdict[bytes, set[int]](set)
    for event in events:
        if event.rule == "beacon" and (first_day := event.day + event.run):
            began[event.address].add(first_day)
    habitual = {
        host for host, days in began.items() if len(days) >= max(HABIT_DAYS, len(frame.others(0)) / 2)
    }
    return [
        replace(e, is_recurring=True) if e.rule == "beacon" and e.address in habitual else e for e in events
    ]


def _called_its_subnet(link: Words, days: Sequence[Cells]) -> bool:
    """Return whether a link's caller sent to any address of the called /24 or /48 on one of these days."""
    called, caller = packed(row_of(link)), column_of(link)
    subnet = called[: 3 if len(called) == 4 else 6]
    for cells in days:
        first = cells.section.prefix + subnet
        near = cells.between(first, first + b"\xff" * (2 * len(called) + 1))
        if (column_of(near.keys) == caller).all(axis=1).any():
            return True
    return False


def _counts(keys: Words, layers: Sequence[Cells]) -> Floats:
    return range_sums(np.hstack([keys, keys]), layers)[:, 0].T.astype(float, order="C")


def _without_bursts(packets: Floats) -> Floats:
    """Level the hours amid a row's others that are far above them, as when an implant gets a task.

    There may be SLIPS of them, or any number if MIN_HOURS others are even.
    """
    is_amid = _goes_on(packets) & _goes_on(packets[:, ::-1])[:, ::-1]
    floor = np.sort(np.where(is_amid, packets, np.inf), axis=1)[:, [MIN_HOURS - 1]]
    is_even = _variation(packets, is_amid & (packets <= BURST_TIMES * floor))[:, None] <= VARIATION
    level = np.minimum(np.where(is_even, floor, np.inf), np.sort(packets, axis=1)[:, [-1 - SLIPS]])
    return np.where((packets > BURST_TIMES * level) & (level > 0) & is_amid, level, packets)


def _goes_on(packets: Floats) -> Marks:
    """Mark the active hours that no pause parts from an earlier one."""
    before = np.pad(packets > 0, [(0, 0), (PAUSE_HOURS, 0)])[:, :-1]
    return np.asarray((packets > 0) & sliding_window_view(before, PAUSE_HOURS, axis=1).any(axis=2))


def _variation(packets: Floats, within: Marks) -> Floats:
    count = np.maximum(within.sum(axis=1), 1)
    mean = np.maximum((packets * within).sum(axis=1) / count, 1e-9)
    return np.asarray(np.sqrt(((packets - mean[:, None]) ** 2 * within).sum(axis=1) / count) / mean)


def _evenness(packets: Floats) -> Floats:
    """Return how many times more even than it need be each row is, from its first hour to its last."""
    is_active, hours = packets > 0, np.array(HOURS)
    first, last = is_active.argmax(axis=1), HOURS[-1] - is_active[:, ::-1].argmax(axis=1)
    within = (hours > first[:, None]) & (hours < last[:, None])  # The two at the ends are only parts.
    variation = _variation(packets, within)
    allowed = VARIATION * 2 ** ((last - first + 1) / MIN_HOURS - 1)
    is_lasting = (is_active.sum(axis=1) >= MIN_HOURS) & (variation <= MOST_VARIATION)
    return np.asarray(is_lasting * allowed / np.maximum(variation, LEAST_VARIATION))


def _even_stretches(packets: Floats) -> tuple[Floats, Floats]:
    """Judge each stretch of a row alone. Return the rows without far larger hours, and their best scores."""
    begins = (packets > 0) & ~_goes_on(packets)
    numbers, (most, best) = begins.cumsum(axis=1), np.zeros((2, len(packets)))
    for number in range(1, numbers.max(initial=0) + 1):
        score = _evenness(own := packets * (numbers == number))
        most = np.maximum(most, own.max(axis=1) * (score >= 1))
        best = np.maximum(best, score)
    return packets * (packets <= np.where(most, HOUR_RATIO * most, np.inf)[:, None]), best


def _log_chance(counts: Floats) -> Floats:
    """Return the log of the chance that random arrivals would give each row such even counts.

    The counts' index of dispersion is then chi-squared, and this is the leading term of its lower
    tail. Real traffic is burstier than random, so it errs towards silence.
    """
    deviation = np.abs(counts - np.median(counts, axis=1, keepdims=True))
    counts = np.take_along_axis(counts, np.argsort(deviation, axis=1), axis=1)
    chances = []
    for slips in range(SLIPS + 1):
        hours = counts.shape[1] - slips
        kept = counts[:, :hours]
        dispersion = hours * (kept.var(axis=1) + 1 / 12) / kept.mean(axis=1)  # 1/12: counts are whole.
        shape = (hours - 1) / 2
        chances.append(shape * np.log(dispersion / 2) - lgamma(shape + 1) + log(comb(hours + slips, slips)))
    return np.asarray(np.min(chances, axis=0))
