"""Whether a capture has only packets that several others have between them, as a filter of a merge does.

No single one of those need have much of it, so `sharing.py` would let it through. A capture's *tracers* are
its lowest marks. Each receipt records the tracers that turned up twice when it came, and the upload that
would give a capture's last tracer a second time is refused. See journal/shared-packets.md.
"""

from collections import defaultdict
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence, Set

from msgspec import Struct

from hypersum.capture.census import SHARED_START
from hypersum.capture.holes import is_in
from hypersum.capture.sample import MARK, US, Mark, packed_marks, read_marks
from hypersum.plan.receipt import Receipt, Repeats, Segment
from hypersum.plan.sharing import ENOUGH_MARKS, SEPARATE, MayRepeat, share_ranks
from hypersum.plan.spans import HOUR_US, times_us

TRACERS = 16
# The lowest tracer is read for in a capture whose sample falls short of its rank by up to this factor.
# Otherwise it could be missed where the samples of some threads reach it, and those of busier ones don't.
NEAR = 4


class Lookup(Struct, frozen=True):
    """The job of reading one capture for some tracers of another."""

    sought: str  # The key of the capture that the tracers are from.
    holder: Segment
    first: int  # The holder's packets before this index are added by other receipts.
    tracers: bytes


class Sighting(Struct, frozen=True):
    """What a reading has shown. Packets are given by their indexes in the `sought` capture."""

    sought: str
    holder: str
    asked: tuple[int, ...]
    found: tuple[int, ...]
    is_copy: bool = False  # So many were found that the two share packets.
    is_near: bool = False  # One is there, if another writer may have stamped it.


def _marks(receipt: Receipt) -> bytes:
    sample = receipt.segment.census.sample
    return sample.marks or b"" if sample else b""


def _adds(receipt: Receipt, mark: Mark) -> bool:
    return mark.number >= receipt.first and not is_in(receipt.segment.holes, mark.number)


def _tracers(receipt: Receipt, most: int = TRACERS) -> list[Mark]:
    """Return the lowest marks of the packets that a receipt adds to its day. Repeated frames come last."""
    hours, by_rank, repeated = {hour.epoch_hour for hour in receipt.main_hours}, dict[int, Mark](), []
    timely = (fields for fields in MARK.iter_unpack(_marks(receipt)) if fields[-1] // HOUR_US in hours)
    for mark in map(Mark._make, timely):
        if _adds(receipt, mark) and by_rank.setdefault(mark.rank, mark) is not mark:
            repeated.append(mark)
        if len(by_rank) == most:
            break
    return [*by_rank.values(), *repeated][:most]


def first_tracer(receipt: Receipt) -> Mark | None:
    return next(iter(_tracers(receipt, 1)), None)


def are_one_file(one: Segment, other: Segment) -> bool:
    """Whether they have a beginning that counts once. A short filter may merely begin like its source."""
    return one.key == other.key or (bool(one.start) and one.start == other.start)


def _beyond_sample(tracers: Iterable[Mark], holder: Receipt, factor: float) -> list[Mark]:
    """Return those that only a reading could find in it, up to `factor` times its sample's last rank."""
    first_us, last_us = times_us(holder.segment.census)
    if sample := holder.segment.census.sample:  # An earlier release kept none, so all are beyond it.
        if not sample.marks or sample.is_complete:
            return []
        last = Mark(*MARK.unpack_from(sample.marks, -MARK.size))
        tracers = (one for one in tracers if last.order <= one.order and one.rank <= factor * (last.rank + 1))
    elif factor == NEAR:  # Only its seconds are known, and the outer ones are its neighbours' too.
        first_us, last_us = first_us + US, last_us - US
    return [mark for mark in tracers if first_us <= mark.time_us <= last_us]


class Tracing:
    """The tracers of one day that are known to be there twice, if a `new` receipt is added."""

    def __init__(self, new: Receipt, recorded: Mapping[str, Set[int]], sightings: Iterable[Sighting]) -> None:
        self._new, self._recorded = new, recorded
        self._found = defaultdict[str, set[int]](set)
        self._asked = defaultdict[tuple[str, str], set[int]](set)
        self._found_in = defaultdict[tuple[str, str], set[int]](set)  # Both are by capture and holder.
        for one in sightings:
            self._asked[one.sought, one.holder].update(one.asked)
            self._note(one.sought, one.holder, one.found)

    @property
    def repeats(self) -> Repeats:
        """What the new receipt must record."""
        return tuple((key, tuple(sorted(found))) for key, found in sorted(self._found.items()))

    def lookups(
        self, beside: Sequence[Receipt], beside_of: Callable[[Receipt], Sequence[Receipt]]
    ) -> Iterator[Lookup]:
        """Yield the readings that are still needed. Raises Refused if some capture has nothing of its own.

        `beside_of` gives the receipts that cover one's time. `beside` are the new one's, after screening.
        """
        new = self._new
        for other in beside:
            if share_ranks(_marks(new), _marks(other)):
                self._compare(new, other)
                self._compare(other, new)
        for one in new, *beside:
            key, holders = one.segment.key, beside if one is new else [new]
            if key not in self._found and key not in self._recorded:
                yield from self._unasked(key, _tracers(one, 1), holders, NEAR)
                continue
            tracers, holders = _tracers(one), beside_of(new) if one is new else holders
            before = [mark for mark in tracers if mark.number not in self._recorded.get(key, ())]
            left = [mark for mark in before if mark.number not in self._found.get(key, ())]
            if before and not left and self._speak_for(tracers, one, holders):
                raise _refusal(one.segment, is_upload=one is new)
            if one is not new and key not in self._recorded:  # Those that came earlier weren't read for it.
                holders = [new, *beside_of(one)]
            yield from self._unasked(key, left, holders, float("inf"))

    def _speak_for(self, tracers: Sequence[Mark], one: Receipt, holders: Sequence[Receipt]) -> bool:
        """Whether a day's tracers stand for a file, and not only for a beginning that others have too.

        A day may have no more of a file than that. `sharing.py` then judges the two as a whole.
        """
        own, numbers = one.segment, {mark.number for mark in tracers}
        elsewhere = numbers
        for other in (other for other in holders if other.segment.head == own.head):
            elsewhere = {
                n for n in elsewhere - self._found_in[own.key, other.segment.key] if n >= other.first
            }
        are_enough = len(tracers) >= min(ENOUGH_MARKS, (own.end - one.first) / 2)
        return are_enough and (bool(elsewhere) or max(numbers) >= SHARED_START)

    def _note(self, key: str, holder: str, found: Sequence[int]) -> None:
        if found:
            self._found[key].update(found)
            self._found_in[key, holder].update(found)

    def _compare(self, sought: Receipt, holder: Receipt) -> None:
        theirs = [mark for mark in read_marks(_marks(holder)) if _adds(holder, mark)]
        orders = {mark.order for mark in theirs}
        alike = (mark for mark in _tracers(sought) if mark.order in orders)
        found = [mark.number for mark in alike if any(map(mark.is_same_as, theirs))]
        self._note(sought.segment.key, holder.segment.key, found)

    def _unasked(
        self, key: str, tracers: Sequence[Mark], holders: Iterable[Receipt], factor: float
    ) -> Iterator[Lookup]:
        for holder in holders:
            if unknown := _beyond_sample(tracers, holder, factor):
                asked = self._asked.get((key, holder.segment.key), ())
                if marks := packed_marks(mark for mark in unknown if mark.number not in asked):
                    yield Lookup(key, holder.segment, holder.first, marks)


def _refusal(copy: Segment, *, is_upload: bool) -> MayRepeat:
    if is_upload:
        return MayRepeat(
            "it shares packets with several files that have been counted, and has none of its own: "
            f"leave it out if it was made from those. {SEPARATE}"
        )
    return MayRepeat(
        f"it shares packets with {copy.origin} (receipt {copy.id}), whose other packets are in files that "
        f"have been counted too. If {copy.name} was made from those, they count twice: delete the day, and "
        f"fill it again without that file. {SEPARATE}"
    )
