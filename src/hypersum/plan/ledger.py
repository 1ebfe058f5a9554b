"""A day's receipts, and the one rule that makes the day a function of its set of captures.

    Of a day's captures, drop each that is a proper prefix of another, and add up the rest.
    A beginning of 100 packets or more that several of them share is added once.

Whatever order captures are taken in, each adds its packets from some first one on, and the sum is the
rule's. So nothing is ever subtracted, and a round may choose the order that needs no lost capture.
"""

from bisect import insort
from collections import defaultdict
from collections.abc import Collection, Container, Iterable, Iterator, Mapping, Sequence
from itertools import takewhile
from typing import NamedTuple

from hypersum.capture.pieces import SHARED_START
from hypersum.plan.receipt import UNTIMED_DAY, VOID, Parent, Receipt, Segment

ROTATION_S = 2  # A tap's consecutive files may share this much time.
MAX_OVERLAPS = 3  # Named in one receipt.


class _Span(NamedTuple):
    """The time in one hour that a file's packets cover."""

    first_s: int
    last_s: int
    head: bytes
    name: str


def _is_other_boot(segment: Segment, receipt: Receipt) -> bool:
    """Whether two files have no day in common but 1970, and too few packets there to share a beginning."""
    if not receipt.other_days or receipt.segment.days != (UNTIMED_DAY,):
        return False
    days, unset = set(segment.days) - {UNTIMED_DAY}, (h for h in segment.census.hours if h.epoch_hour < 24)
    return bool(days) and days.isdisjoint(receipt.other_days) and sum(h.packets for h in unset) < SHARED_START


class Ledger:
    """Receipt n is at index n - 1. Any two of them that are relatives have been compared."""

    def __init__(self, receipts: Iterable[Receipt] = ()) -> None:
        self.receipts: list[Receipt] = []
        self.olds: list[int] = []  # The indexes of those that have only the digest of format 1.
        self.chains: set[bytes] = set()  # The heads of captures whose appends may yet be compacted.
        self._indexes: dict[str, int] = {}
        self._copies: dict[str, str] = {}  # For the key of a capture's other form, that of its receipt.
        self._families: dict[bytes, list[int]] = defaultdict(list)
        self._near: dict[bytes, set[bytes]] = {}  # The families' heads, by each of their `other_heads`.
        self._shared: dict[str, dict[str, int]] = {}  # The comparisons, by key and both ways round.
        self._spans: dict[tuple[str, int], dict[bytes | str, _Span]] = defaultdict(dict)  # By tap and hour.
        for receipt in receipts:
            self.append(receipt)

    def append(self, receipt: Receipt) -> None:
        self.receipts.append(receipt)
        if receipt is not VOID:
            self._note(len(self.receipts) - 1)

    def _note(self, index: int) -> None:
        segment = (receipt := self.receipts[index]).segment
        if segment.parent:
            self.chains.add(segment.head)
        self._indexes[key := segment.key] = index
        self._note_forms(index)
        insort(self._families[segment.head], index)
        if segment.old and segment.head:
            self.olds.append(index)
        for fact in segment.comparisons:
            if fact.shared and fact.other != key:
                self._shared.setdefault(key, {})[fact.other] = fact.shared
                self._shared.setdefault(fact.other, {})[key] = fact.shared
        file = segment.head if segment.parent else key  # All of a file's appends have one span.
        for hour in receipt.hours:
            spans = self._spans[segment.tap, hour.epoch_hour]
            own = spans.get(file, hour)
            times_s = min(own.first_s, hour.first_s), max(own.last_s, hour.last_s)
            spans[file] = _Span(*times_s, segment.head, segment.name)

    def _note_forms(self, index: int) -> None:
        segment = self.receipts[index].segment
        if segment.has_rewritten_copy or segment.other_forms:
            self._copies |= dict.fromkeys(segment.keys - {segment.key}, segment.key)
        for head in segment.other_heads:
            self._near.setdefault(head, set()).add(segment.head)

    def relocate(self, index: int, copy: Segment) -> None:
        self.receipts[index] = self.receipts[index].relocated(copy)
        self._note_forms(index)

    def compact(self, indexes: Sequence[int], receipt: Receipt) -> None:
        """Put one receipt in the place of a run's last, and leave the others' void."""
        gone, head = set(indexes), receipt.segment.head
        for index in indexes:
            del self._indexes[key := self.receipts[index].segment.key]
            for other in self._shared.pop(key, ()):
                self._shared[other].pop(key)
            self.receipts[index] = VOID
        self._families[head] = [index for index in self._families[head] if index not in gone]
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

    def in_other_form(self, segment: Segment) -> int | None:
        """The index of a capture that `editcap` makes of this one, or makes this one of."""
        keys = segment.copy_key, self._copies.get(segment.key), self._copies.get(segment.copy_key)
        return next((self._indexes[key] for key in keys if key != segment.key and key in self._indexes), None)

    def may_hold(self, keys: Iterable[str], head: bytes, start: bytes, end: int) -> bool:
        """Whether a capture that hasn't been compared with these might add nothing to them."""
        family = (self.receipts[index].segment for index in self.family(head))
        return (
            bool(self.olds)
            or any(key in self._indexes or key in self._copies for key in keys)
            or any(other.end >= end and (not start or other.start in (start, b"")) for other in family)
        )

    def ending_with(self, head: bytes, identity: bytes) -> Receipt | None:
        """If there is one, the day has all its own packets of the capture up to there."""
        family = (self.receipts[index] for index in reversed(self.family(head)))
        return next((receipt for receipt in family if receipt.segment.identity == identity), None)

    def relatives(self, segment: Segment) -> list[int]:
        """Return the indexes of the receipts that may hold some of a segment's packets."""
        near = self._near_to(segment, going_on := self.going_on(segment.parent))
        if segment.parent:
            return [at for at, one in near if segment.forms_like(one) or at in going_on]
        like = {at: one for at, one in near if segment.forms_like(one) or segment.may_be_form_of(one)}
        # An append's census doesn't show what the packets before it have to rewrite.
        chains = {(one.head, one.start) for one in like.values()}
        return [at for at, one in near if at in like or (one.parent and (one.head, one.start) in chains)]

    def unlike_forms(self, append: Segment, earlier: Sequence["Ledger"]) -> list[Segment]:
        """Return those that may have its packets in a form that no identity of either foresees.

        `earlier` are the days of the packets before it.
        """
        chain = list(_chain(append, earlier))
        own = _beginning(chain) or append
        is_dated = any(one.has_untimed(append.end) or one.is_dated_1970 for one in (*chain, append))
        near = self._near_forms(append, own)
        alike = (other for other in near if _may_be_form(append, other, earlier, is_dated=is_dated))
        return [other for other in alike if not _is_distinct(own, other, earlier)]

    def appends_of_copies(self, append: Segment, earlier: Sequence["Ledger"]) -> list[Segment]:
        """Return those in its range that continue another form of its capture, in a day of its parent."""
        chain = list(_chain(append, earlier))
        own = _beginning(chain) or append
        has_untimed = any(one.has_untimed(append.end) for one in (*chain, append))
        parted = {fact.other for fact in append.comparisons if not fact.shared}
        found = []
        for other in self._near_forms(append, own):
            if not other.parent:
                continue
            if append.forms_like(other):  # The append at which a dated copy parts may have gone with 1970.
                is_form = has_untimed and other.key in parted and UNTIMED_DAY in dict(other.parent.days)
            else:  # Only beginnings know their identities in another form.
                is_form = bool((theirs := _beginning(_chain(other, earlier))) and own.forms_like(theirs))
            found += [other] * is_form
        return found

    def _near_forms(self, append: Segment, beginning: Segment) -> list[Segment]:
        further = (index for head in beginning.other_heads for index in self.family(head))
        return [other for _, other in self._near_to(append, further)]

    def _near_to(self, segment: Segment, further: Iterable[int] = ()) -> list[tuple[int, Segment]]:
        """Return those with a head like its own, and these further ones, if their ranges meet its range."""
        heads = {segment.head, *segment.other_heads, *self._near.get(segment.head, ())}
        indexes = sorted({*further, *(index for head in heads for index in self.family(head))})
        found = ((at, self.receipts[at].segment) for at in indexes)
        return [(at, other) for at, other in found if other.end > segment.first and other.first < segment.end]

    def going_on(self, parent: Parent | None) -> list[int]:
        """Return the indexes of those that have all of a parent's packets, in any form, and more."""
        if not (parent and (receipt := self.ending_with(parent.head, parent.identity))):
            return []
        facts = self.shared_with(receipt.segment.key)
        indexes = (self._indexes[key] for key, packets in facts if packets == parent.packets)
        return [index for index in indexes if self.receipts[index].segment.end > parent.packets]

    def old_relatives(
        self, segment: Segment, head: bytes, second: int, untimed_heads: Collection[bytes] = ()
    ) -> list[int]:
        """The same among those of format 1, for a first packet. A conversion keeps only its time, if any."""
        olds = ((index, self.receipts[index]) for index in self.olds)
        return [
            index
            for index, old in olds
            if not _is_other_boot(segment, old)
            if old.segment.head in (head, *untimed_heads)
            or old.other_days
            or any(hour.first_s <= second <= hour.last_s for hour in old.segment.census.hours)
        ]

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
            for hour in receipt.hours
            for span in self._spans.get((receipt.tap, hour.epoch_hour), {}).values()
            if min(span.last_s, hour.last_s) - max(span.first_s, hour.first_s) > ROTATION_S
            if span.head != receipt.segment.head
        )
        found: dict[str, None] = {}
        for name in takewhile(lambda _: len(found) < MAX_OVERLAPS, names):
            found[name] = None
        return tuple(found)


def _chain(segment: Segment, ledgers: Iterable[Ledger]) -> Iterator[Segment]:
    """Yield the files and appends in these days whose captures begin as this one's does."""
    family = (ledger.receipts[at].segment for ledger in ledgers for at in ledger.family(segment.head))
    return (one for one in family if one.start == segment.start)


def _beginning(chain: Iterable[Segment]) -> Segment | None:
    return next((one for one in chain if not one.parent), None)


def _may_be_form(append: Segment, other: Segment, earlier: Sequence[Ledger], *, is_dated: bool) -> bool:
    """Its chain `is_dated` if it has a packet that `editcap` dates 1970, or may have. A copy parts there."""
    if not append.forms_like(other):
        return is_dated or append.may_be_form_of(other)
    ends = other.identity, *dict(other.parent.days if other.parent else ()).values()
    met = (ledger.ending_with(other.head, identity) for ledger in earlier for identity in ends)
    # Their first packets may be of an interface that a copy leaves as it is, and later ones of another.
    return (is_dated or append.census.changeable or other.census.changeable) and not any(met)


def _is_distinct(beginning: Segment, other: Segment, earlier: Sequence[Ledger]) -> bool:
    """Two beginnings in one day have been told apart, and no rewriting changes their first frames."""
    if (theirs := _beginning(_chain(other, earlier))) and not beginning.forms_like(theirs):
        return True
    return len({beginning.census.start_frames, other.census.start_frames} - {0}) > 1
