"""The time that a file covers, and that two files both do, without their stray times (`strays.py`).

A span is a first and a last microsecond. Hours have only whole seconds, so a sample narrows it where it can.
"""

from collections import Counter
from functools import lru_cache

from hypersum.capture.census import HourCount, PieceCensus
from hypersum.capture.sample import US, read_marks
from hypersum.periods import DAY_S
from hypersum.plan.receipt import Receipt
from hypersum.plan.strays import ELSEWHERE, consecutive, numbers_of, stray_hours

Span = tuple[int, int]
NO_TIME: Span = 1, 0
HOUR_US, DAY_US = 3600 * US, DAY_S * US


def times_us(census: PieceCensus) -> Span:
    """Return the span of all of some packets, even the stray ones."""
    if census.sample:
        return census.sample.first_us, census.sample.last_us
    return of_seconds(census.hours[0].first_s, census.hours[-1].last_s) if census.hours else NO_TIME


def of_seconds(first_s: int, last_s: int) -> Span:
    return first_s * US, (last_s + 1) * US - 1


def meet(*spans: Span) -> Span:
    """The first is the later one if they don't."""
    firsts_us, lasts_us = zip(*spans, strict=True)
    return max(firsts_us), min(lasts_us)


def days_of(receipt: Receipt) -> frozenset[int]:
    """Return the numbers of the days that its file has had packets in."""
    parent = receipt.segment.parent
    return _days_of(receipt.segment.census.hours, receipt.other_days, parent.days if parent else ())


@lru_cache(256)
def _days_of(
    hours: tuple[HourCount, ...], others: tuple[str, ...], earlier: tuple[tuple[str, bytes], ...]
) -> frozenset[int]:
    return numbers_of(others).union(numbers_of((*dict(earlier),)), (hour.epoch_hour // 24 for hour in hours))


@lru_cache(64)  # A file from a wrong clock asks once for each of its 400 days, and each file beside it.
def _runs_of(days: frozenset[int]) -> dict[int, list[int]]:
    """Return for each day the consecutive ones that it is among."""
    return {day: run for run in consecutive(sorted(days)) for day in run}


def _past_midnights(span: Span, days: frozenset[int]) -> Span:
    """Stretch a span within one of these days over those that adjoin it."""
    run = _runs_of(days)[day := span[0] // DAY_US]
    return run[0] * DAY_US if run[0] < day else span[0], (run[-1] + 1) * DAY_US - 1 if day < run[
        -1
    ] else span[1]


def own_span(receipt: Receipt, margin_us: int = 0) -> Span:
    """Return its file's time. In a day that has only its strays, its marks tell that, with a margin.

    A margin asks for all the time that it may have. With no sample, that includes the days that it runs into.
    """
    census, strays = receipt.segment.census, receipt.strays
    if not (hours := [hour for hour in census.hours if hour.epoch_hour not in strays]):
        marks = read_marks(census.sample.marks or b"" if census.sample else b"")
        elsewhere = sorted(mark.time_us for mark in marks if mark.time_us // HOUR_US not in strays)
        counts = Counter(time_us // HOUR_US for time_us in elsewhere)
        more = stray_hours(tuple(HourCount(hour, packets, 0, (), 0, 0) for hour, packets in counts.items()))
        elsewhere = [time_us for time_us in elsewhere if time_us // HOUR_US not in more]
        if not elsewhere:
            return times_us(census)
        return meet((min(elsewhere) - margin_us, max(elsewhere) + margin_us), times_us(census))
    span = of_seconds(hours[0].first_s, hours[-1].last_s)
    if receipt.other_days and ELSEWHERE not in strays:
        days, apart = days_of(receipt), receipt.segment.strays.days
        span = _past_midnights(span, days.difference(apart) if apart else days)
    return span if margin_us and not census.sample else meet(span, times_us(census))


def _common_hours(one: Receipt, other: Receipt) -> Span:
    """Return the time of their day in which two may have the same packets.

    An hour is passed over only if both have lone strays. A whole small file may be a stray run of a merge.
    """
    ours, theirs = one.segment.census, other.segment.census
    strays = (lone := one.lone_strays) and lone & other.lone_strays
    strays = frozenset(hour for hour in strays if one.side_of(hour) * other.side_of(hour) >= 0)
    hours = {hour.epoch_hour: hour for hour in theirs.hours}
    pairs = ((hour, hours.get(hour.epoch_hour)) for hour in ours.hours if hour.epoch_hour not in strays)
    each = (meet((own.first_s, own.last_s), (its.first_s, its.last_s)) for own, its in pairs if its)
    if not (seconds := [(first_s, last_s) for first_s, last_s in each if first_s <= last_s]):
        return NO_TIME
    return meet(of_seconds(seconds[0][0], seconds[-1][1]), times_us(ours), times_us(theirs))


def common_span(one: Receipt, other: Receipt, spans: tuple[Span, Span]) -> Span:
    """Return the time in which their own `spans` meet, with any in which the strays of one meet the other.

    The `other` may also be what is left, in another day, of a file that was deleted from this one.
    """
    if one.segment.days != other.segment.days:
        if not other.segment.census.sample:  # Its strays may be all that is known of it.
            return meet(times_us(one.segment.census), times_us(other.segment.census))
        return NO_TIME if one.is_stray and other.is_stray else meet(*spans)
    spans = (
        _common_hours(one, other),
        NO_TIME if one.is_stray or other.is_stray else meet(*spans),
    )
    times = [time_us for span in spans if span[0] <= span[1] for time_us in span]
    return (min(times), max(times)) if times else NO_TIME
