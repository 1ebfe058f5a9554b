"""Which counted files an upload must be read against, to learn whether it is a copy or a merge.

    Two files *cross* if each ends over a second after the other begins, which one writer's files never do.
    An upload that crosses a counted file is a *copy* if all the records that it would add are counted
    already, some of them in that file. It is a *merge* if it has all of that file's, anywhere in it,
    and doesn't merely go on from that file.

Either is turned away whole, and any other upload counts whole. Receipts can show only that it is neither.
What they leave open is a `Suspicion`, which a worker settles by reading (`work/proving.py`).
See journal/counting-records.md.
"""

from collections import Counter
from collections.abc import Collection, Generator, Iterable, Iterator, Mapping, Sequence
from functools import cached_property
from itertools import islice
from typing import NamedTuple

from msgspec.structs import replace

from hypersum.capture import holes
from hypersum.capture.census import SHARED_START, HourCount, Span
from hypersum.capture.sample import DAY_US, HOUR_US, US, Mark, packed_marks, read_marks
from hypersum.plan.day import Day
from hypersum.plan.ledger import Ledger
from hypersum.plan.offers import Around, Offer, as_kept, is_kept
from hypersum.plan.receipt import Receipt, Segment
from hypersum.plan.stored import join_hours
from hypersum.plan.strays import consecutive, number_of, stray_hours, time_of
from hypersum.plan.suspicion import CopyTest, MergeTest, Portion, Suspicion

TRIED_MARKS = 16  # Of one receipt. If none of so many settles a question, a reading does.


class _Counted(NamedTuple):
    """A receipt, and where it is."""

    day: Day
    ledger: Ledger
    at: int

    @property
    def receipt(self) -> Receipt:
        return self.ledger.receipts[self.at]


def _marks_added(receipt: Receipt) -> Iterator[Mark]:
    """Yield the marks of the records that a receipt adds, lowest first."""
    segment, hours = receipt.segment, {hour.epoch_hour for hour in receipt.hours}
    for mark in read_marks(segment.marks):
        is_added = mark.number >= receipt.first and not holes.is_in(segment.holes, mark.number)
        if is_added and mark.time_us // HOUR_US in hours:
            yield mark


def _ranges(day: str, receipt: Receipt, *, with_holes: bool = False) -> dict[int, holes.Holes]:
    whole = ((receipt.first, receipt.segment.end),)
    return {number_of(day): whole if with_holes else holes.without(whole, receipt.segment.holes)}


def _portions(counted: Iterable[_Counted], *, with_holes: bool = False) -> tuple[Portion, ...]:
    """Return what some receipts add, with all the days of one upload together."""
    found: dict[str, Portion] = {}
    for one in counted:
        upload, ranges = one.receipt.segment.upload, _ranges(one.day.day, one.receipt, with_holes=with_holes)
        before = found.get(upload) or Portion(as_kept(*one), {})
        found[upload] = replace(before, ranges=before.ranges | ranges)
    return tuple(found.values())


def _time_of_file(receipts: Sequence[Receipt]) -> Span | None:
    """Return the time of what some of a file's receipts add, with what it has beyond their midnights."""
    if not (span := time_of(join_hours(hour for one in receipts for hour in one.covered_hours))):
        return None
    first_us, last_us = span.first_us, span.last_us
    day_us, next_day_us = first_us // DAY_US * DAY_US, (last_us // DAY_US + 1) * DAY_US
    for one in receipts:
        beyond = {number_of(day) * DAY_US for day in one.segment.strays.real(one.other_days)}
        if (sample := one.segment.census.sample) and one.first == one.segment.first:
            first_us = min(first_us, sample.first_us) if day_us - DAY_US in beyond else first_us
            last_us = max(last_us, sample.last_us) if next_day_us in beyond else last_us
    return Span(first_us, last_us, 0)


def _stray_runs(hours: Iterable[HourCount], main: Collection[int]) -> Iterator[tuple[list[int], Span]]:
    """Yield each run of epoch hours that aren't among the `main` ones, and its time."""
    strays = {hour.epoch_hour: hour for hour in hours if hour.epoch_hour not in main}
    for run in consecutive(sorted(strays)):
        if span := time_of(tuple(strays[at] for at in run), ()):
            yield run, span


def _days_without(file: Sequence[_Counted]) -> set[str]:
    """Return the days in which a file has packets, but none of these receipts."""
    days = set[str]()
    for receipt in (one.receipt for one in file):
        days.update(receipt.other_days, dict(receipt.segment.parent.days if receipt.segment.parent else ()))
    return days - {one.day.day for one in file}


def _is_held_elsewhere(own: Segment, receipts: Mapping[str, Receipt], around: Around) -> bool:
    """Whether some day already counts records of this very file, as when another has been deleted.

    Then the file as a whole is no copy, whatever it has in the days that it fills again.
    """
    ledgers = (around[name][1] for name in own.days if name in around)
    equals = [ledger.receipts[at] for ledger in ledgers if (at := ledger.index_of(own.key)) is not None]
    return any(one.packets for one in equals) or any(
        one.first >= own.end and not one.segment.holes for one in (*equals, *receipts.values())
    )


class Guard:
    """The questions about one offer, which would give its days some new `receipts`."""

    def __init__(
        self, offer: Offer, receipts: Mapping[str, Receipt], around: Around, listed_taps: Collection[str]
    ) -> None:
        self._own, self._findings = offer.segment, offer.findings
        self._is_held_elsewhere = _is_held_elsewhere(offer.segment, receipts, around)
        self._receipts = {name: new for name, new in receipts.items() if new.hours}
        self._all_days = {*offer.segment.days, *offer.all_days}
        self._around, self._listed_taps = around, listed_taps
        self._hours = {hour.epoch_hour: hour for new in self._receipts.values() for hour in new.hours}
        self._all_hours = {hour.epoch_hour: hour for hour in offer.segment.census.hours}  # Added or not.
        self._packets = sum(hour.packets for hour in self._hours.values())

    @cached_property
    def _main_hours(self) -> dict[int, HourCount]:
        """The hours that it adds, without strays."""
        strays = stray_hours(tuple(self._hours.values())) | self._own.strays_so_far
        return {at: hour for at, hour in self._hours.items() if at not in strays}

    def suspicion(self, *, is_excused: bool) -> Generator[None, None, Suspicion | None]:
        """Return the readings that are still needed. It yields before each day."""
        near = yield from self._beside(self._main_hours)
        merges = () if self._own.parent else tuple(self._merge_tests(near + (yield from self._in_strays())))
        kept = [one for one in near if self._is_kept(one)]
        copy = None if self._is_held_elsewhere or not kept else (yield from self._copy_test(kept))
        return Suspicion(copy, merges, is_excused) if merges or copy else None

    def _beside(self, hours: Mapping[int, HourCount]) -> Generator[None, None, list[_Counted]]:
        """Return the receipts that it is compared with, if they have records in some hours' seconds."""
        own, found = self._own, list[_Counted]()
        for name, new in self._receipts.items():
            yield
            day, ledger = self._around[name]
            wanted = [hour for hour in new.hours if hour.epoch_hour in hours]
            for at in ledger.at_same_time(wanted, self._compared_taps(ledger)):
                other = (receipt := ledger.receipts[at]).segment
                size = other.end if other.head in ledger.chains else other.end - receipt.first
                if other.tap != own.tap and size < SHARED_START:
                    continue
                if receipt.first < other.end and not (own.parent and own.begins_like(other)):
                    found.append(_Counted(day, ledger, at))
        return found

    def _in_strays(self) -> Generator[None, None, list[_Counted]]:
        """Return those that may be of files cut out of its strays. A run of one instant can cross none."""
        runs = (
            run for run, span in _stray_runs(self._hours.values(), self._main_hours) if span.crosses(span)
        )
        if not (hours := {at: self._hours[at] for run in runs for at in run}):
            return []
        return [one for one in (yield from self._beside(hours)) if not one.receipt.is_stray]

    def _compared_taps(self, ledger: Ledger) -> Collection[str]:
        """To list two taps is the operator's word that they are two observers."""
        if self._own.parent or self._packets < SHARED_START:
            return (self._own.tap,)
        if self._own.tap in self._listed_taps:
            return self._own.tap, *ledger.taps_outside(self._listed_taps)
        return ledger.taps

    def _is_kept(self, one: _Counted) -> bool:
        return is_kept(*one, self._findings)

    def _files(self, counted: Iterable[_Counted]) -> Iterator[list[_Counted]]:
        """Yield the file of each, once, as all its receipts in the upload's days."""
        days, seen = [self._around[name] for name in self._own.days if name in self._around], set[str]()
        for segment in (one.receipt.segment for one in counted):
            if segment.key not in seen:
                seen |= (keys := {key for _, ledger in days for key in ledger.parts_of(segment)})
                found = ((day, ledger, ledger.index_of(key)) for day, ledger in days for key in sorted(keys))
                yield [_Counted(day, ledger, at) for day, ledger, at in found if at is not None]

    def _crosses(self, file: Sequence[_Counted]) -> bool:
        """One file may be cut out of the other's strays. But all of a writer's may have the same strays."""
        receipts = [one.receipt for one in file]
        ours, theirs = time_of(tuple(self._main_hours.values()), frozenset()), _time_of_file(receipts)
        our_strays = _stray_runs(self._hours.values(), self._main_hours)
        their_strays = _stray_runs(
            join_hours(hour for one in receipts for hour in one.hours),
            {hour.epoch_hour for one in receipts for hour in one.covered_hours},
        )
        pairs = [(ours, theirs), *((ours, one) for _, one in their_strays)]
        pairs += ((one, theirs) for _, one in our_strays)
        return any(one and other and one.crosses(other) for one, other in pairs)

    def _copy_test(self, near: Sequence[_Counted]) -> Generator[None, None, CopyTest | None]:
        """One record that no counted file has shows that it is no copy. A *scout* is the likeliest to.

        The days that a file which it crosses has lost are left out, since that file may fill them again.
        """
        spanning = self._files(near if len(self._receipts) > 1 else ())
        lost = {day for file in spanning for day in _days_without(file) if self._crosses(file)}
        receipts = {name: new for name, new in self._receipts.items() if name not in lost}
        hours = {hour.epoch_hour: hour for new in receipts.values() for hour in new.hours}
        main = {at: hour for at, hour in hours.items() if at in self._main_hours}
        scout, unread = None, list[str]()
        marks = (mark for new in receipts.values() for mark in _marks_added(new))
        for mark in islice((one for one in marks if one.time_us // HOUR_US in main), TRIED_MARKS):
            answers = [(one.receipt.segment.upload, self._has(one.receipt, mark)) for one in near]
            if any(has for _, has in answers):
                continue
            if not (unknown := [upload for upload, has in answers if has is None]):
                return None
            if not scout or len(unknown) < len(unread):
                scout, unread = mark, unknown
        held = Counter[int]()
        for hour in (hour for one in near for hour in one.receipt.segment.census.hours):
            held[hour.epoch_hour] += hour.packets
        if not main or any(hour.packets > held[at] for at, hour in main.items()):
            return None
        files = [file for file in self._files(near) if self._crosses(file)]
        if not (crossing := frozenset(one.receipt.segment.upload for file in files for one in file)):
            return None
        holders = [one for one in (yield from self._beside(self._hours)) if self._is_kept(one)]
        if self._findings.compared.issuperset(one.receipt.segment.upload for one in holders):
            return None
        return CopyTest(
            ranges={day: own for name, new in receipts.items() for day, own in _ranges(name, new).items()},
            hours=tuple(hours.values()),
            lost_days=tuple(name for name in self._receipts if name in lost),
            holders=_portions(holders, with_holes=True),  # Another file has what is in a hole.
            crossing=crossing,
            scout=scout,
            unread=frozenset(unread),
        )

    def _has(self, receipt: Receipt, mark: Mark) -> bool | None:
        """Whether its capture has a marked record of the upload. None if only a reading can tell."""
        segment, second = receipt.segment, mark.time_us // US
        if (mark.number, segment.upload) in self._findings.absent:
            return False
        if not any(hour.first_s <= second <= hour.last_s for hour in segment.census.hours):
            return False
        return segment.census.sample.has(mark) if segment.census.sample else None

    def _merge_tests(self, near: Sequence[_Counted]) -> Iterator[MergeTest]:
        """Yield those for the files whose records it may all have.

        A file's marks stand for what can't be read: all of it, or its part in a day that has lost it.
        """
        covered = (one for one in near if one.receipt.hours and self._covers(one.receipt.hours))
        for file in self._files(covered):
            file.sort(key=lambda one: (one.day.day, one.receipt.first, one.at))
            receipts, lost = [one.receipt for one in file], _days_without(file)
            name = receipts[0].segment.upload
            if lost - self._all_days or name in self._findings.unmerged or self._goes_on_from(receipts):
                continue
            hours = join_hours(hour for one in receipts for hour in one.hours)
            if not (self._covers(hours) and self._crosses(file)):
                continue
            scouts = sorted(mark for one in receipts for mark in islice(_marks_added(one), TRIED_MARKS))
            sample = self._own.census.sample
            if sample and any(sample.has(mark) is False for mark in scouts[:TRIED_MARKS]):
                continue
            adding = [one for one in file if one.receipt.hours]
            is_kept = all(map(self._is_kept, adding))
            unread = {*map(number_of, lost.intersection(self._own.days) if is_kept else self._own.days)}
            marks = (mark for one in adding if unread for mark in read_marks(one.receipt.segment.marks))
            sought = {*scouts[:1], *(mark for mark in marks if mark.time_us // DAY_US in unread)}
            # Marks in a shared beginning say nothing of the rest, which a power cut may have spoiled.
            shared = self._shared_with(receipts)
            if is_kept or any(mark.number >= shared for mark in sought):
                portions = _portions(adding if is_kept else adding[:1])
                yield MergeTest(name, portions, hours, packed_marks(sorted(sought)), is_kept=is_kept)

    def _goes_on_from(self, file: Sequence[Receipt]) -> bool:
        """Whether it is the same file: one of the two is the other's beginning."""
        return self._shared_with(file) >= min(self._own.end, max(one.segment.end for one in file))

    def _shared_with(self, file: Sequence[Receipt]) -> int:
        """Return how many records begin both the upload and this file."""
        shared = {fact.other: fact.shared for fact in self._own.comparisons} | {self._own.key: self._own.end}
        return max(shared.get(one.segment.key, 0) for one in file)

    def _covers(self, hours: Iterable[HourCount]) -> bool:
        """Whether it has as many records as these hours have, over all their seconds."""
        pairs = ((self._all_hours.get(hour.epoch_hour), hour) for hour in hours)
        return all(
            own and own.packets >= its.packets and own.first_s <= its.first_s and its.last_s <= own.last_s
            for own, its in pairs
        )
