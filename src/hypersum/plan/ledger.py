"""A day's receipts, and the one rule that makes the day a function of its set of captures.

    Of a day's captures, drop each that is a proper prefix of another, and add up the rest.
    A beginning of 100 packets or more that several of them share is added once.

Whatever order captures are taken in, each adds its packets from some first one on, and the sum is the
rule's. So nothing is ever subtracted, and a round may choose the order that needs no lost capture.
A run that two of a tap's files have in common is a hole in the later one, in any order: see `overlaps.py`.
A capture that shares packets in any other way gets no receipt without its sender's word: see `sharing.py`.
"""

from bisect import bisect_left, insort
from collections import defaultdict
from collections.abc import Collection, Container, Iterable, Mapping, Sequence
from itertools import product, takewhile
from typing import NamedTuple

from hypersum.capture.census import SHARED_START
from hypersum.plan.receipt import VOID, Common, Receipt, Segment

ROTATION_S = 2  # A tap's consecutive files may share this much time.
MAX_OVERLAPS = 3  # Named in one receipt.
_Times = list[tuple[int, int, int]]  # The last second, the first second and the index of receipts, in order.


class _Span(NamedTuple):
    """The time in one hour that a file's packets cover."""

    first_s: int
    last_s: int
    file: bytes
    name: str


class Ledger:
    """Receipt n is at index n - 1. Any two of them that are relatives have been compared."""

    def __init__(self, receipts: Iterable[Receipt] = ()) -> None:
        self.receipts: list[Receipt] = []
        self.olds: list[int] = []  # The indexes of those that have only the digest of format 1.
        self.crossing: list[int] = []  # The indexes of those that have packets in other days too.
        self.chains: set[bytes] = set()  # The heads of captures whose appends may yet be compacted.
        self.repeats: dict[str, set[int]] = {}  # Those of all the receipts, by capture: see `scattered.py`.
        self.commons: dict[str, list[Common]] = {}  # By key, and both ways round: see `overlaps.py`.
        self.between: dict[tuple[bytes, bytes], list[Common]] = {}  # The same, by the two files.
        self._indexes: dict[str, int] = {}
        self._families: dict[bytes, list[int]] = defaultdict(list)
        # By hour and whether it has lone strays, and by tap.
        self._times: dict[tuple[int, bool], dict[str, _Times]] = defaultdict(lambda: defaultdict(list))
        self._shared: dict[str, dict[str, int]] = {}  # The comparisons, by key and both ways round.
        self._spans: dict[tuple[str, int], dict[bytes | str, _Span]] = defaultdict(dict)  # By tap and hour.
        for receipt in receipts:
            self.append(receipt)

    def append(self, receipt: Receipt) -> None:
        self.receipts.append(receipt)
        if receipt is not VOID:
            self._note(len(self.receipts) - 1)

    def append_voids(self, count: int) -> None:
        self.receipts += [VOID] * count

    def real_from(self, start: int) -> list[int]:
        """Return the indexes from `start` on that aren't void. In a day of appends, nearly all are."""
        return sorted(index for family in self._families.values() for index in family if index >= start)

    def _note(self, index: int) -> None:
        segment = (receipt := self.receipts[index]).segment
        if segment.parent:
            self.chains.add(segment.head)
        self._indexes[key := segment.key] = index
        strays, lone = receipt.strays, receipt.lone_strays
        for hour in segment.census.hours:
            times = self._times[hour.epoch_hour, hour.epoch_hour in lone][segment.tap]
            insort(times, (hour.last_s, hour.first_s, index))
        insort(self._families[segment.head], index)
        if segment.old and segment.head:
            self.olds.append(index)
        if receipt.other_days:
            self.crossing.append(index)
        for sought, numbers in receipt.repeats:
            self.repeats.setdefault(sought, set()).update(numbers)
        for one in segment.commons:
            for own_key, own_file, common in (
                (key, segment.sure_file, one),
                (one.other, one.file, one.seen_from(segment)),
            ):
                self.commons.setdefault(own_key, []).append(common)
                self.between.setdefault((own_file, common.file), []).append(common)
        for fact in segment.comparisons:
            if fact.shared and fact.other != key:
                self._shared.setdefault(key, {})[fact.other] = fact.shared
                self._shared.setdefault(fact.other, {})[key] = fact.shared
        file = segment.file if segment.parent else key  # All of a file's appends have one span.
        for hour in (hour for hour in receipt.hours if hour.epoch_hour not in strays):
            spans = self._spans[segment.tap, hour.epoch_hour]
            own = spans.get(file, hour)
            times_s = min(own.first_s, hour.first_s), max(own.last_s, hour.last_s)
            spans[file] = _Span(*times_s, segment.file, segment.name)

    def relocate(self, index: int, copy: Segment) -> None:
        self.receipts[index] = self.receipts[index].relocated(copy)

    def compact(self, indexes: Sequence[int], receipt: Receipt) -> None:
        """Put one receipt in the place of a run's last, and leave the others' void."""
        gone, head = set(indexes), receipt.segment.head
        for index in indexes:
            del self._indexes[key := self.receipts[index].segment.key]
            for other in self._shared.pop(key, ()):
                self._shared[other].pop(key)
            self.receipts[index] = VOID
        self._families[head] = [index for index in self._families[head] if index not in gone]
        for hour, is_stray in product(receipt.segment.census.hours, (False, True)):
            times = self._times[hour.epoch_hour, is_stray][receipt.tap]
            times[:] = (entry for entry in times if entry[2] not in gone)
        self.receipts[indexes[-1]] = receipt
        self._note(indexes[-1])

    def family(self, head: bytes) -> Sequence[int]:
        """Return the indexes of the receipts whose captures have one first packet."""
        return self._families.get(head, ())

    def shared_with(self, key: str) -> list[tuple[str, int]]:
        """Return the key of each receipt that has packets in common with one, and how many."""
        return [fact for fact in self._shared.get(key, {}).items() if fact[0] in self._indexes]

    def index_of(self, key: str) -> int | None:
        return self._indexes.get(key)

    def may_hold(self, key: str, head: bytes, start: bytes, end: int) -> bool:
        """Whether a capture that hasn't been compared with these might add nothing to them."""
        family = (self.receipts[index].segment for index in self.family(head))
        return (
            bool(self.olds)
            or key in self._indexes
            or any(other.end >= end and (not start or other.start in (start, b"")) for other in family)
        )

    def ending_with(self, head: bytes, identity: bytes) -> Receipt | None:
        """If there is one, the day has all its own packets of the capture up to there."""
        family = (self.receipts[index] for index in reversed(self.family(head)))
        return next((receipt for receipt in family if receipt.segment.identity == identity), None)

    def sequel(self, segment: Segment) -> int | None:
        """Return the index of the append that continues a segment."""
        family = ((index, self.receipts[index].segment.parent) for index in self.family(segment.head))
        return next(
            (index for index, parent in family if parent and parent.identity == segment.identity), None
        )

    def relatives(self, segment: Segment) -> list[int]:
        """Return the indexes of the receipts that begin like a segment, and whose ranges meet its range."""
        family = ((index, self.receipts[index].segment) for index in self.family(segment.head))
        return [
            index
            for index, other in family
            if other.end > segment.first and other.first < segment.end and segment.begins_like(other)
        ]

    def at_same_time(
        self, receipt: Receipt, except_taps: Container[str] = (), only_tap: str = ""
    ) -> list[int]:
        """Return the indexes of those whose time meets a receipt's, unless both have lone strays there.

        Strays that end one and begin the other may be a quiet link's. A recorder's fillers have one place.
        """
        found, strays = set[int](), receipt.lone_strays
        for hour, is_stray in product(receipt.segment.census.hours, (False, True)):
            side = None
            if is_stray and hour.epoch_hour in strays and not (side := receipt.side_of(hour.epoch_hour)):
                continue
            for tap, times in self._times.get((hour.epoch_hour, is_stray), {}).items():
                if tap == only_tap if only_tap else tap not in except_taps:
                    later = times[bisect_left(times, (hour.first_s,)) :]
                    found.update(
                        index
                        for _, first_s, index in later
                        if first_s <= hour.last_s
                        if not side or self.receipts[index].side_of(hour.epoch_hour) == -side
                    )
        found = (
            {index for index in found if not self._has_only_such_strays(index, receipt)} if strays else found
        )
        return sorted(index for index in found if self.receipts[index] is not VOID)

    def _has_only_such_strays(self, index: int, receipt: Receipt) -> bool:
        """Whether it is a short early copy, whose times here are lone strays in a longer copy and in another.

        The longer one has all its packets, and is compared in its place.
        """
        early = self.receipts[index].segment
        hours = {hour.epoch_hour for hour in early.census.hours}
        if early.start or not receipt.lone_strays >= hours:
            return False
        copies = (self._indexes[key] for key, packets in self.shared_with(early.key) if packets >= early.end)
        return any(self.receipts[at].lone_strays >= hours for at in copies)

    def of_tap(self, tap: str, first_s: int, last_s: int) -> list[Receipt]:
        """Return a tap's receipts that have packets in some time."""
        hours = (taps for (hour, _), taps in self._times.items() if first_s // 3600 <= hour <= last_s // 3600)
        each = (times[bisect_left(times, (first_s,)) :] for taps in hours if (times := taps.get(tap)))
        found = {index for later in each for _, own_s, index in later if own_s <= last_s}
        return [one for index in sorted(found) if (one := self.receipts[index]) is not VOID]

    def first_new(self, segment: Segment) -> int:
        """Return where the own packets begin of a segment that comes after all these."""
        shared = {fact.other: fact.shared for fact in segment.comparisons}
        return self._first_new(segment, shared, ())

    def _first_new(self, segment: Segment, shared: Mapping[str, int], waiting: Container[int]) -> int:
        def ends(facts: Mapping[str, int]) -> list[tuple[str, int, int]]:
            """For each counted one: its key, the packets in common, and its length."""
            found = ((key, packets, self._indexes.get(key)) for key, packets in facts.items())
            return [
                (key, packets, self.receipts[index].segment.end)
                for key, packets, index in found
                if index is not None and index not in waiting
            ]

        def is_continued(key: str, end: int) -> bool:
            """A short prefix is the start of just one of the captures that go on from it in other ways."""
            return any(
                packets == end < other_end for _, packets, other_end in ends(self._shared.get(key, {}))
            )

        first = segment.first
        if segment.refusal and not any(self.index_of(fact.other) in waiting for fact in segment.comparisons):
            first = segment.pieces[0].skip  # Format 1 has the packets before that in those, or in other days.
        for key, packets, end in ends(shared):
            if packets >= min(SHARED_START, segment.end) or (packets == end and not is_continued(key, end)):
                first = max(first, packets)
        return first

    def share_out(
        self, start: int, cutoff: int, last: Collection[int], *, adds_last: bool, owed: Collection[int] = ()
    ) -> dict[int, int]:
        """Return, by index, the first packet that each receipt from `start` adds to those before `start`.

        Those in `last` come last, with the appends that may continue them. Unless it `adds_last`, each of
        these is judged as if the others weren't there. The `owed` are below `start`, and yet to be added.
        """
        waiting, firsts = {*owed, *range(start, len(self.receipts))}, dict[int, int]()
        late = self.with_appends(last, cutoff)
        indexes = [index for index in (*owed, *range(start, cutoff)) if self.receipts[index] is not VOID]
        for index in sorted(indexes, key=late.__contains__):
            segment = self.receipts[index].segment
            firsts[index] = self._first_new(segment, self._shared.get(segment.key, {}), waiting)
            if adds_last or index not in late:
                waiting.discard(index)
        return firsts

    def with_appends(self, indexes: Collection[int], cutoff: int) -> set[int]:
        """An append counts as evidence of all the packets before it, so it can't precede its parent.

        That matters only if some other capture has been compared with one of them.
        """
        found = set(indexes)
        for index in indexes:
            segment = (receipt := self.receipts[index]).segment
            first_end = segment.first + 1 if receipt.compacts_from else segment.end
            family = (other for other in self.family(segment.head) if index < other < cutoff)
            later = [other for other in family if self.receipts[other].segment.first >= first_end]
            if any(self.shared_with(self.receipts[other].segment.key) for other in later):
                found.update(later)
        return found

    def overlaps(self, receipt: Receipt) -> tuple[str, ...]:
        """Name the tap's files whose packets fall in the same time, which rotation can't explain."""
        names = (
            span.name
            for hour in receipt.main_hours
            for span in self._spans.get((receipt.tap, hour.epoch_hour), {}).values()
            if min(span.last_s, hour.last_s) - max(span.first_s, hour.first_s) > ROTATION_S
            if span.file not in (receipt.segment.file, receipt.segment.head)
        )
        found: dict[str, None] = {}
        for name in takewhile(lambda _: len(found) < MAX_OVERLAPS, names):
            found[name] = None
        return tuple(found)
