"""What a tap's other files, and the names of two, show of those two's writers.

A restart is one writer's end and another's beginning. Two interfaces or threads both go on, and may get
some of the same frames. Two files alone can't always tell these apart. See journal/telling-writers-apart.md.
"""

import re
from collections.abc import Callable, Iterable, Iterator, Set
from enum import IntEnum
from functools import lru_cache
from itertools import chain, islice

from hypersum.capture.sample import NEVER_US, US, Mark, read_marks
from hypersum.plan.ledger import Ledger
from hypersum.plan.receipt import Receipt
from hypersum.plan.spans import HOUR_US, Span, meet, own_span

SKEW_US = 10_000  # At worst. Linux reads the clock anew for each writer.
PAUSE = 8  # A writer goes on if its pause is at most so many times as long as it was seen beside the other.
LEAD = 4  # Two files keep in step if their common time is so many times as long as the elder's lead.
RESTART_US, RESTART_FILES = (
    600 * US,
    12,
)  # The most that a restart's overlap takes, if it goes through several.
FOLLOWED_FILES = 128  # It bounds the work. Two writers that rotate every 10 s have fewer in that time.
RESTART_TURNS = 1  # Under two patterns of names, one of a restart's writers rotates at most so often in it.
OWN_MARKS = 2  # More in the pause between two files show that their writer was off.
NEAR_US = 5 * US  # A file's neighbour is sought at least so far from it.
DATE_DIGITS = 6
WRONG_TIMES = 1 / 16  # At most, as a share of a file's marks.
_NUMBER = rf"(?:\d(?=\d{{{DATE_DIGITS}}})|\d+)"  # A time may follow it at once.
# So may a counter, as with `tcpdump -C -w eth0`. A kernel pads no number with zeros, but an operator may.
_INTERFACE = rf"(?:v?eth|en[ops]|em|bond|br|wlan|igb|ixl?)(?:0|{_NUMBER})(?:[a-z]+(?:0|{_NUMBER}))*"
_LABEL = rf"(?:vlan|port|if|iface|thread){_NUMBER}(?:[a-z]+{_NUMBER})*"
_SOURCE = re.compile(rf"(?<![a-z0-9])(?:{_INTERFACE}|{_LABEL})")
_COUNTER = re.compile(r"\d{3,}(?:\D?\d\d+)*|\d+(?=(?:\.[a-z][a-z0-9]*)*$)")  # A time, or the last number.


class Writers(IntEnum):
    """Each overrules those before it."""

    UNKNOWN = 0
    ABREAST = 1  # They may run side by side: the files keep in step, or are named in two patterns.
    BESIDE = 2  # They do: a third file of one has other packets than the other's, at the same time.
    RESTARTED = 3  # One takes over from the other: their files before or after have a run in common.
    LASTING = 4  # The same, but for longer than a restart takes.
    NAMED_APART = 5  # The names give two interfaces or threads, or two patterns that both keep rotating.


@lru_cache(1024)
def _pattern(name: str) -> tuple[str, list[str]]:
    """Return what stays of a name when its writer rotates, and its file is compressed."""
    return _COUNTER.sub("", name).partition(".pcap")[0], _SOURCE.findall(name)


def _are_named_apart(*names: str) -> bool:
    ours, theirs = ({*_SOURCE.findall(name)} for name in names)
    return bool(ours - theirs and theirs - ours)


def _is_dated(name: str) -> bool:
    return sum(map(str.isdigit, name)) >= DATE_DIGITS


def _length(span: Span) -> int:
    """It is negative for the pause between two that don't meet."""
    return span[1] - span[0]


def _sure_span(receipt: Receipt) -> Span:
    """A stray leaves only the second of an end known, and a file's neighbours would seem to lie beside it."""
    (first_us, last_us), sample = own_span(receipt, HOUR_US), receipt.segment.census.sample
    if not (sample and receipt.strays):
        return first_us, last_us
    times_us = sample.first_us, sample.last_us, *(mark.time_us for mark in _marks(receipt))
    within = [time_us for time_us in times_us if first_us <= time_us <= last_us]
    return min(within, default=first_us), max(within, default=last_us)


def _marks(receipt: Receipt) -> Iterable[Mark]:
    return read_marks(sample.marks or b"") if (sample := receipt.segment.census.sample) else ()


def _lies_in(receipt: Receipt, span: Span) -> bool:
    """Whether its marks do. One wrong time that is too near for a stray stretches it over other files."""
    times_us = [mark.time_us for mark in _marks(receipt)]
    outside = sum(not span[0] <= time_us <= span[1] for time_us in times_us)
    return outside < WRONG_TIMES * len(times_us)


class _File:
    """A receipt with the others of its file, in one day."""

    def __init__(self, receipt: Receipt, ledger: Ledger) -> None:
        own = receipt.segment
        family = (ledger.receipts[at] for at in ledger.family(own.head))
        self.parts = [receipt, *(one for one in family if own.begins_like(one.segment))]
        self.keys = {one.segment.key for one in self.parts}
        commons = *own.commons, *(one for key in self.keys for one in ledger.commons.get(key, ()))
        self.joined = {one.other for one in commons}  # The keys of those with which it has a run.
        firsts_us, lasts_us = zip(*map(_sure_span, self.parts), strict=True)
        self.span: Span = min(firsts_us), max(lasts_us)
        self.name, self.pattern, self._tap, self._ledger = own.name, _pattern(own.name), own.tap, ledger

    def _may_have_written(self, name: str, other: "_File") -> bool:
        """In a name without a time, any number may be the counter, unless the other's pattern has it."""
        pattern = _pattern(name)
        if _is_dated(name) or other.pattern in (self.pattern, pattern) or _are_named_apart(name, self.name):
            return pattern == self.pattern
        return re.split(r"\d+", pattern[0]) == re.split(r"\d+", self.pattern[0])

    def _neighbours(self, receipts: Iterable[Receipt], other: "_File") -> Iterator["_File"]:
        """Yield those files of some receipts that may be just before or after it, in the other's time."""
        alike = (one for one in receipts if self._may_have_written(one.name, other))
        files = {one.segment.file: one for one in alike if one.segment.key not in self.keys | other.keys}
        for third in (_File(one, self._ledger) for one in files.values()):
            pause_us, seen_us = -_length(meet(third.span, self.span)), _length(meet(third.span, other.span))
            if seen_us > 0 and -min(SKEW_US, seen_us / PAUSE) <= pause_us <= PAUSE * seen_us:
                yield third

    def goes_on_beside(self, other: "_File", alike: Set[str]) -> bool:
        """Whether its writer has a file before or after it, in the other's time but with other packets."""
        indexes = {at for one in other.parts for at in self._ledger.at_same_time(one, (), self._tap)}
        found = self._neighbours((self._ledger.receipts[at] for at in sorted(indexes)), other)
        unjoined = (third for third in found if third.keys.isdisjoint(self.joined | other.joined))
        return not all(one._has_only(alike, other.span) or other._lies_between(one, self) for one in unjoined)

    def _lies_between(self, one: "_File", other: "_File") -> bool:
        return all(_lies_in(part, meet(one.span, other.span)[::-1]) for part in self.parts)

    def _has_only(self, uploads: Set[str], span: Span) -> bool:
        """Whether it has parts in some time, and all are of these uploads."""
        timely = {one.segment.upload for one in self.parts if _length(meet(_sure_span(one), span)) >= 0}
        return bool(timely) and timely <= uploads

    def joined_with(self, other: "_File") -> list["_File"]:
        """Return its writer's files before and after it, if the other has a run with them."""
        found = (self._ledger.index_of(key) for key in sorted(other.joined))
        return list(self._neighbours((self._ledger.receipts[at] for at in found if at is not None), other))

    def is_rotated(self) -> bool:
        """Whether its name has a time, or its pattern has other files."""
        return _is_dated(self.name) or any(
            one.name != self.name and _pattern(one.name) == self.pattern
            for one in self._within((0, NEVER_US))
        )

    def _within(self, span: Span) -> list[Receipt]:
        return self._ledger.of_tap(self._tap, span[0] // US, span[1] // US)

    def has_packets_between(self, one: "_File", other: "_File") -> bool:
        """Whether the writer of those two was off for a while, as between two restarts."""
        last_us, first_us = meet(one.span, other.span)
        marks = (mark for part in self.parts for mark in _marks(part))
        between = {mark.rank for mark in marks if first_us + SKEW_US < mark.time_us < last_us - SKEW_US}
        return len(between) > OWN_MARKS

    def _row(self, way: int) -> Iterator[Span]:
        """Yield the times of its pattern's files that follow each other closely, on (1) or back (-1)."""
        span: Span | None = self.span
        while span:
            yield span
            edge_us, reach_us = span[way > 0], NEAR_US + _length(span) // LEAD
            near = self._within((edge_us - reach_us, edge_us + reach_us))
            alike = {one.segment.file: one for one in near if _pattern(one.name) == self.pattern}
            spans = sorted(_File(one, self._ledger).span for one in alike.values())[::way]
            span = next((one for one in spans if _follows(*(span, one)[::way])), None)

    def in_a_row(self) -> list[Span]:
        return sorted({span for way in (-1, 1) for span in islice(self._row(way), RESTART_FILES // 2)})

    def rotated_with(self, other: "_File") -> tuple["_File", "_File"] | None:
        """If they begin together, return their writers' files that ended with one run in the hour before."""

        def ending_before(key: str, end: int, own: _File, its: _File) -> Receipt | None:
            if (index := ledger.index_of(key)) is None:
                return None
            one = ledger.receipts[index]
            ends_before = (
                (one.tap, one.segment.end) == (self._tap, end)
                and 0 <= self.span[0] - own_span(one, HOUR_US)[1] <= HOUR_US
                and own._may_have_written(one.name, its)
                and ledger.sequel(one.segment) is None
            )
            return one if ends_before else None

        if abs(self.span[0] - other.span[0]) > SKEW_US or not (ledger := self._ledger).commons:
            return None
        earlier = (one.segment for one in reversed(self._within((self.span[0] - HOUR_US, self.span[0]))))
        for key in (key for one in earlier for run in one.commons for key in (one.key, run.other)):
            for run in ledger.commons[key]:
                ours = ending_before(key, run.ours[-1][1], self, other)
                if ours and (theirs := ending_before(run.other, run.theirs[-1][1], other, self)):
                    return _File(ours, ledger), _File(theirs, ledger)
        return None


def _follows(span: Span, later: Span) -> bool:
    pause_us = later[0] - span[1]
    return span[0] < later[0] and 0 <= LEAD * pause_us <= max(_length(span), _length(later))


def _along(one: _File, other: _File, reach: Callable[[_File], int]) -> Iterator[Span]:
    """Yield the common time of each further pair of files that their run goes through, in one direction."""
    while True:
        short, one = sorted((one, other), key=reach)
        further = (own for own in short.joined_with(one) if reach(own) > reach(short))
        if third := next((own for own in further if not one.has_packets_between(short, own)), None):
            other = third
        elif (
            (before := short.rotated_with(one))
            and reach(before[0]) > reach(short)
            and _follows(before[0].span, (short.span[0], one.span[1]))
        ):
            one, other = before
        else:
            return
        yield meet(one.span, other.span)


def _is_lasting(one: _File, other: _File) -> bool:
    """Whether their writers have had the same packets, from file to file, for longer than a restart takes."""
    ways = _along(one, other, lambda own: -own.span[0]), _along(one, other, lambda own: own.span[1])
    first_us, last_us = meet(one.span, other.span)
    for files, span in enumerate(islice(chain(*ways), FOLLOWED_FILES), 3):
        first_us, last_us = min(first_us, *span), max(last_us, *span)
        if last_us - first_us > RESTART_US or (files > RESTART_FILES and one.pattern != other.pattern):
            return True
    return False


def _both_keep_rotating(one: _File, other: _File) -> bool:
    """Whether two patterns of names have each rotated beside the other more often than in a restart."""
    if one.pattern == other.pattern:
        return False
    rows = one.in_a_row(), other.in_a_row()
    both = meet(*((row[0][0], row[-1][1]) for row in rows))
    return all(sum(_length(meet(span, both)) >= 0 for span in row) > RESTART_TURNS + 1 for row in rows)


def writers_of(new: Receipt, earlier: Receipt, ledger: Ledger, alike: Set[str]) -> Writers:
    """The uploads that are `alike` have the new one's packets in its time, though too few to prove a run."""
    if _are_named_apart(new.name, earlier.name):
        return Writers.NAMED_APART
    one, other = _File(new, ledger), _File(earlier, ledger)
    lead_us, common_us = abs(one.span[0] - other.span[0]), _length(meet(one.span, other.span))
    if one.rotated_with(other) or one.joined_with(other) or other.joined_with(one):
        is_lasting = _both_keep_rotating(one, other) or _is_lasting(one, other)
        return Writers.LASTING if is_lasting else Writers.RESTARTED
    if _both_keep_rotating(one, other):
        return Writers.NAMED_APART
    if one.goes_on_beside(other, frozenset()) or other.goes_on_beside(one, alike):
        return Writers.BESIDE
    have_two_patterns = one.pattern != other.pattern and (one.is_rotated() or other.is_rotated())
    return Writers.ABREAST if LEAD * lead_us <= common_us or have_two_patterns else Writers.UNKNOWN
