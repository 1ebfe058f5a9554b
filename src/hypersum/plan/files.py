"""A counted file as a whole, whatever appends, early copies, days and compactions have made of its receipts.

The receipts with one `start` are one file, unless some of them part later. Then each branch is a file, and
has the beginning that it shares. A capture that is too short for a `start` belongs to its longer copies.
"""

from collections import Counter, defaultdict
from collections.abc import Collection, Iterable, Iterator, Sequence
from functools import cached_property
from itertools import groupby
from typing import NamedTuple

from hypersum.capture import holes
from hypersum.capture.census import HourCount, Span
from hypersum.capture.sample import DAY_US
from hypersum.periods import DAY_S, day_of
from hypersum.plan.day import Day
from hypersum.plan.ledger import Ledger
from hypersum.plan.offers import Around
from hypersum.plan.receipt import Receipt, Segment
from hypersum.plan.stored import join_hours
from hypersum.plan.strays import consecutive, number_of, time_of
from hypersum.plan.tracks import reach_of_file

LAST_DAY = number_of("9999-12-31")  # That has a name.


class Counted(NamedTuple):
    """A receipt, and where it is."""

    day: Day
    ledger: Ledger
    at: int

    @property
    def receipt(self) -> Receipt:
        return self.ledger.receipts[self.at]


class Stretch(NamedTuple):
    """One day's records of a capture, from one of them to its end."""

    counted: Counted
    first: int
    hours: tuple[HourCount, ...]


class Times(NamedTuple):
    """A file's time, and that of each run of its strays."""

    main: Span | None
    strays: Sequence[Span]

    def crosses(self, other: "Times") -> bool:
        """One file may be cut out of the other's strays. But all of a writer's may have the same strays."""
        ours, theirs = self.main, other.main
        if ours and any(map(ours.crosses, filter(None, (theirs, *other.strays)))):
            return True
        return bool(theirs and any(map(theirs.crosses, self.strays)))


def stray_runs(hours: Iterable[HourCount], main: Collection[int]) -> Iterator[tuple[list[int], Span]]:
    """Yield each run of epoch hours that aren't among the `main` ones, and its time."""
    strays = {hour.epoch_hour: hour for hour in hours if hour.epoch_hour not in main}
    for run in consecutive(sorted(strays)):
        if span := time_of(tuple(strays[at] for at in run), ()):
            yield run, span


def times_of(hours: Collection[HourCount], main: Collection[int]) -> Times:
    real = tuple(hour for hour in hours if hour.epoch_hour in main)
    return Times(time_of(real, ()), [span for _, span in stray_runs(hours, main)])


def _days_beside(number: int) -> list[str]:
    return [day_of(24 * other) for other in (number - 1, number + 1) if 0 <= other <= LAST_DAY]


def days_in_doubt(segment: Segment) -> list[str]:
    """Return the days that may be needed to tell whether a followed file crosses an upload by a second."""
    hours = segment.census.hours
    before = (hour.last_s // DAY_S - 1 for hour in hours if hour.last_s % DAY_S < 2)
    after = (hour.first_s // DAY_S + 1 for hour in hours if hour.first_s % DAY_S >= DAY_S - 2)
    return [day_of(24 * number) for number in sorted({*before, *after}) if 0 <= number <= LAST_DAY]


class File:
    """Its receipts in some days."""

    def __init__(self, counted: Iterable[Counted]) -> None:
        """They are then in the order of their days, and in each the longest comes first."""
        self.counted = sorted(counted, key=lambda one: (one.day.day, -one.receipt.segment.end, one.at))
        self.longest = max((one.receipt.segment for one in self.counted), key=lambda one: one.end)

    @property
    def title(self) -> str:
        """Its name and its first receipt. A branch may share that with another, so it gives its last."""
        adding = (one for one in self.counted if one.receipt.hours)
        first = min(adding, key=lambda one: (one.day.day, one.receipt.first, one.at), default=self.counted[0])
        named = self.longest if first.ledger.has_forked(self.longest) else first.receipt.segment
        return f"{named.origin} (receipt {named.id})"

    def _by_day(self) -> Iterator[tuple[str, list[Counted]]]:
        return ((name, list(own)) for name, own in groupby(self.counted, lambda one: one.day.day))

    @cached_property
    def stretches(self) -> list[Stretch]:
        """Each of its records once."""
        return [one for _, own in self._by_day() for one in _stretches(own)]

    @cached_property
    def hours(self) -> tuple[HourCount, ...]:
        return join_hours(hour for one in self.stretches for hour in one.hours)

    @cached_property
    def times(self) -> Times:
        """Its time reaches into the days that it is known to have, even if those weren't given."""
        main, beyond_us = set[int](), list[int]()
        days = dict(self._by_day())
        for name, own in days.items():
            reach = reach_of_file([one.receipt for one in own], number := number_of(name))
            main.update(reach.hours)
            for passes, other, sure_us in (
                (reach.before, number - 1, number * DAY_US - 1),
                (reach.after, number + 1, (number + 1) * DAY_US),
            ):
                if passes and (other_name := day_of(24 * other)) not in days:
                    over = (
                        one.receipt.segment.census.sample
                        for one in own
                        if other_name in one.receipt.other_days
                    )
                    beyond_us += sure_us, *(s.first_us if other < number else s.last_us for s in over if s)
        span, strays = times_of(self.hours, main)
        if span and beyond_us:
            span = Span(min(span.first_us, *beyond_us), max(span.last_us, *beyond_us))
        return Times(span, strays)

    @cached_property
    def days_without(self) -> set[str]:
        """The days in which it has packets that these receipts may lack.

        A deleted day has them again only when the parts that it has taken since reach as far as the lost.
        """
        days, owed_by = set[str](), dict[tuple[int, int], set[str]]()
        before = defaultdict[str, list[tuple[int, int]]](list)  # By day, records that later days go on from.
        for one in self.counted:
            segment, others = one.receipt.segment, one.receipt.other_days
            for day, end in parent.days if (parent := segment.parent) else ():
                if parent and end == parent.identity and day != one.day.day:
                    before[day].append((segment.first - 1, segment.first))
            days.update(one.receipt.file_days)
            # A range of records is owed to the days that every one of its receipts names as another.
            records = segment.first, segment.end
            owed_by[records] = owed_by[records].intersection(others) if records in owed_by else set(others)
        lost = days - {name for name, (longest, *_) in self._by_day() if not _has_lost_end(longest)}
        for day in set[str]().union(*owed_by.values(), before) - lost:
            owed = holes.joined((*before[day], *(records for records, its in owed_by.items() if day in its)))
            if holes.without(
                owed, holes.joined(records for records, its in owed_by.items() if day not in its)
            ):
                lost.add(day)
        return lost


def _has_lost_end(one: Counted) -> bool:
    """Whether a receipt's file went further in its day before that was deleted."""
    return (segment := one.receipt.segment).end < one.day.lost_ends.get(segment.start, 0)


def _stretches(longest_first: Sequence[Counted]) -> list[Stretch]:
    """Go back from a file's end in one day. An append whose parent is compacted away gives what it adds."""
    found, until = list[Stretch](), holes.NO_END
    ends = Counter(one.receipt.segment.end for one in longest_first)
    for one in longest_first:
        segment = (receipt := one.receipt).segment
        if segment.census.hours and segment.end <= until:
            is_orphan = (
                segment.parent and not ends[segment.first] and ends[receipt.first] > (not receipt.hours)
            )
            if segment.refusal or is_orphan or (receipt.first == segment.first and not segment.holes):
                found.append(Stretch(one, until := receipt.first, receipt.hours))
            else:
                found.append(Stretch(one, until := segment.first, segment.census.hours))
    return [one for one in reversed(found) if one.hours]


def files_with(one: Counted, around: Around) -> list[File]:
    """Return the files that a receipt is a part of. They are several only if they begin alike."""
    if not (longer := {each.receipt.segment.sure_file: each for each in grown_from(one, around)}):
        return _branches(_kin(one, around), one.receipt.segment.identity)
    whole = (each for each in longer.values() if not grown_from(each, around))
    return [file for each in whole for file in _branches(_kin(each, around))]


def grown_from(one: Counted, around: Around) -> list[Counted]:
    """Return the longer copies of a capture that has no `start`. A deletion may have left them in one day."""
    if (segment := one.receipt.segment).start:
        return []
    days = (around[name] for name in (one.day.day, *one.receipt.other_days) if name in around)
    return [Counted(day, ledger, at) for day, ledger in days for at in ledger.longer_copies(segment)]


def was_sent_by(tap: str, one: Counted, around: Around) -> bool:
    """Whether a tap has a part of the file with which another has filled a deleted day again."""
    segment = one.receipt.segment
    for ledger in (around[name][1] for name in one.day.neighbours if name in around):
        places = ledger.with_start(segment) if segment.start else [ledger.index_of(segment.key)]
        if any(at is not None and ledger.receipts[at].tap == tap for at in places):
            return True
    return False


def beginning_of(append: Segment, one: Counted, around: Around) -> set[bytes]:
    """Return the identities of the captures that an append goes on from, among one that has its `start`."""
    return _beginnings(_parents(append), _earlier(_kin(one, around)))


def first_times_us(append: Segment, around: Around) -> Iterator[int]:
    """Yield the time at which an append's file begins in each of its days."""
    for name, _ in append.parent.days if append.parent else ():
        for at in (ledger := around[name][1]).with_start(append)[:1] if name in around else ():
            if span := time_of(ledger.receipts[at].segment.census.hours):
                yield span.first_us


def shared_before(append: Segment, file: File, around: Around) -> int:
    """Return how many records begin both a file and the captures that an append goes on from."""
    if not (append.parent and append.begins_like(file.longest)):
        return 0
    ours = beginning_of(append, file.counted[0], around)
    facts = (
        (one.ledger, *fact)
        for one in file.counted
        for fact in one.ledger.shared_with(one.receipt.segment.key)
    )
    found = ((ledger, ledger.index_of(key), shared) for ledger, key, shared in facts)
    return max(
        (
            shared
            for ledger, at, shared in found
            if at is not None and ledger.receipts[at].segment.identity in ours
        ),
        default=0,
    )


def _kin(one: Counted, around: Around) -> list[Counted]:
    """Return the receipts that have its `start`, or else its key, in all the days that they lead to."""
    segment, found = one.receipt.segment, list[Counted]()
    seen, waiting = {one.day.day}, [one.day.day]
    while waiting:
        day, ledger = around[name := waiting.pop()]
        places = ledger.with_start(segment) if segment.start else [ledger.index_of(segment.key)]
        own = [Counted(day, ledger, at) for at in places if at is not None]
        named = set(_days_beside(number_of(name)) if own else ())
        named.update(*(each.receipt.file_days for each in own))
        waiting += sorted(other for other in named - seen if other in around)
        seen |= named
        found += own
    return found


def _branches(kin: list[Counted], through: bytes = b"") -> list[File]:
    """Return their files, or only those that have a capture with some identity."""
    if not any(one.ledger.has_forked(one.receipt.segment) for one in kin):
        return [File(kin)]
    earlier = _earlier(kin)
    ends = {one.receipt.segment.identity for one in kin if one.receipt.segment.census.hours}
    tips = ends.difference(*(earlier[end] for end in ends))
    chosen = [through] if through in tips else sorted(tips)
    branches = ((tip, _beginnings([tip], earlier)) for tip in chosen)
    # What goes on from a tip is a notice, which has no packets here but tells of the file's next day.
    return [
        File(
            one for one in kin if one.receipt.segment.identity in own or tip in _parents(one.receipt.segment)
        )
        for tip, own in branches
        if not through or through in own
    ]


def _parents(segment: Segment) -> list[bytes]:
    return [segment.parent.identity, *dict(segment.parent.days).values()] if segment.parent else []


def _earlier(kin: Iterable[Counted]) -> dict[bytes, set[bytes]]:
    """Return, by identity, those of the shorter captures that it is known to begin with."""
    earlier = defaultdict[bytes, set[bytes]](set)
    for one in kin:
        segment, ledger = one.receipt.segment, one.ledger
        earlier[segment.identity].update(_parents(segment))
        for at in ledger.longer_copies(segment):
            earlier[ledger.receipts[at].segment.identity].add(segment.identity)
    return earlier


def _beginnings(ends: Iterable[bytes], earlier: dict[bytes, set[bytes]]) -> set[bytes]:
    found = set(waiting := list(ends))
    while waiting:
        waiting += (new := earlier.get(waiting.pop(), set()) - found)
        found |= new
    return found
