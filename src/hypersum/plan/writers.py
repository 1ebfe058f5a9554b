"""What a tap's other files, and the names of two, show of those two's writers.

A restart is one writer's end and another's beginning. Two interfaces or threads both go on, and may get
some of the same frames. Two files alone can't always tell these apart. See journal/telling-writers-apart.md.
"""

import re
from collections.abc import Iterable, Iterator
from enum import IntEnum
from functools import lru_cache

from hypersum.capture.sample import US
from hypersum.plan.ledger import Ledger
from hypersum.plan.receipt import Receipt
from hypersum.plan.spans import HOUR_US, Span, meet, own_span

SKEW_US = 10_000  # At worst. Linux reads the clock anew for each writer.
PAUSE = 8  # A writer goes on if its pause is at most so many times as long as it was seen beside the other.
LEAD = 4  # Two files keep in step if their common time is so many times as long as the elder's lead.
RESTART_US = 600 * US
DATE_DIGITS = 6
_SOURCE = re.compile(
    r"(?<![a-z0-9])(?:v?eth|en[ops]|em|bond|br|[vw]lan|igb|ixl?|port|if|iface|thread)\d+(?:[a-z]+\d+)*"
)
_COUNTER = re.compile(r"\d{3,}(?:\D?\d\d+)*|\d+(?=(?:\.[a-z][a-z0-9]*)*$)")  # A time, or the last number.


class Writers(IntEnum):
    """Each overrules those before it."""

    UNKNOWN = 0
    ABREAST = 1  # They may run side by side: the files keep in step, or are named in two patterns.
    BESIDE = 2  # They do: a third file of one has other packets than the other's, at the same time.
    RESTARTED = 3  # One takes over from the other: their files before or after have a run in common.
    LASTING = 4  # The same, but for longer than a restart takes.
    NAMED_APART = 5  # The names give two interfaces or threads.


@lru_cache(1024)
def _pattern(name: str) -> tuple[str, list[str]]:
    """Return what stays of a name when its writer rotates, and its file is compressed."""
    return _COUNTER.sub("", name).partition(".pcap")[0], _SOURCE.findall(name)


def _are_named_apart(*names: str) -> bool:
    ours, theirs = ({*_SOURCE.findall(name)} for name in names)
    return bool(ours - theirs and theirs - ours)


def _length(span: Span) -> int:
    """It is negative for the pause between two that don't meet."""
    return span[1] - span[0]


class _File:
    """A receipt with the others of its file, in one day."""

    def __init__(self, receipt: Receipt, ledger: Ledger) -> None:
        own = receipt.segment
        family = (ledger.receipts[at] for at in ledger.family(own.head))
        self.parts = [receipt, *(one for one in family if own.begins_like(one.segment))]
        self.keys = {one.segment.key for one in self.parts}
        commons = *own.commons, *(one for key in self.keys for one in ledger.commons.get(key, ()))
        self.joined = {one.other for one in commons}  # The keys of those with which it has a run.
        firsts_us, lasts_us = zip(*(own_span(one, HOUR_US) for one in self.parts), strict=True)
        self.span: Span = min(firsts_us), max(lasts_us)
        self.name, self.pattern, self._tap, self._ledger = own.name, _pattern(own.name), own.tap, ledger

    def _may_have_written(self, name: str, other: "_File") -> bool:
        """A short number may be a counter too, unless the other's pattern has it."""
        if other.pattern in (self.pattern, pattern := _pattern(name)):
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

    def goes_on_beside(self, other: "_File") -> bool:
        """Whether its writer has a file before or after it, in the other's time but with other packets."""
        indexes = {at for one in other.parts for at in self._ledger.at_same_time(one, (), self._tap)}
        found = self._neighbours((self._ledger.receipts[at] for at in sorted(indexes)), other)
        return any(third.keys.isdisjoint(self.joined | other.joined) for third in found)

    def joined_with(self, other: "_File") -> list["_File"]:
        """Return its writer's files before and after it, if the other has a run with them."""
        found = (self._ledger.index_of(key) for key in sorted(other.joined))
        return list(self._neighbours((self._ledger.receipts[at] for at in found if at is not None), other))

    def is_rotated(self) -> bool:
        """Whether its name has a time, or its pattern has other files."""
        others = (one.name for one in reversed(self._ledger.receipts) if one.tap == self._tap)
        is_dated = sum(map(str.isdigit, self.name)) >= DATE_DIGITS
        return is_dated or any(name != self.name and _pattern(name) == self.pattern for name in others)

    def follows_a_run(self) -> bool:
        """Whether two of its tap's files ended with one run, within the hour before it."""

        def ends_before(key: str, end: int) -> bool:
            if (index := self._ledger.index_of(key)) is None:
                return False
            one = self._ledger.receipts[index]
            is_its_end = one.tap == self._tap and end == one.segment.end
            return is_its_end and 0 <= self.span[0] - own_span(one, HOUR_US)[1] <= HOUR_US

        return any(
            ends_before(key, one.ours[-1][1]) and ends_before(one.other, one.theirs[-1][1])
            for key, commons in self._ledger.commons.items()
            for one in commons
        )


def _is_lasting(one: _File, other: _File) -> bool:
    """Whether their writers have had the same packets, from file to file, for longer than a restart takes."""
    end_us = min(one.span[1], other.span[1])
    while True:
        one, later = sorted((one, other), key=lambda own: own.span)
        if not (before := [own for own in later.joined_with(one) if own.span[0] < later.span[0]]):
            return False
        if end_us - max(one.span[0], (other := before[0]).span[0]) > RESTART_US:
            return True


def writers_of(new: Receipt, earlier: Receipt, ledger: Ledger) -> Writers:
    if _are_named_apart(new.name, earlier.name):
        return Writers.NAMED_APART
    one, other = _File(new, ledger), _File(earlier, ledger)
    lead_us, common_us = abs(one.span[0] - other.span[0]), _length(meet(one.span, other.span))
    rotate_together = lead_us <= SKEW_US and one.follows_a_run()  # As `tcpdump -G` may on a quiet link.
    if rotate_together or one.joined_with(other) or other.joined_with(one):
        return Writers.LASTING if _is_lasting(one, other) else Writers.RESTARTED
    if one.goes_on_beside(other) or other.goes_on_beside(one):
        return Writers.BESIDE
    have_two_patterns = one.pattern != other.pattern and (one.is_rotated() or other.is_rotated())
    return Writers.ABREAST if LEAD * lead_us <= common_us or have_two_patterns else Writers.UNKNOWN
