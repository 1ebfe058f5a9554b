"""Reads an upload and counted captures, for proof that it is a copy or a merge (`plan/guard.py`).

A few marked records are sought first, which clears nearly every upload in one reading of a piece. A proof
compares the print of every record, one slice of time after another, so its memory has a bound.
"""

import asyncio
from bisect import bisect_left
from collections import Counter, defaultdict, deque
from collections.abc import AsyncIterator, Iterable, Sequence
from itertools import chain, islice

import numpy as np
from msgspec.structs import replace

from hypersum.capture import holes
from hypersum.capture.census import HourCount
from hypersum.capture.holes import Holes
from hypersum.capture.prints import MOST_PRINTS, Prints
from hypersum.capture.sample import MARK, US, Query, Ranges, Ranks, Sample, packed_marks, read_marks
from hypersum.capture.window import MARK_FIELDS
from hypersum.errors import CopiedAppend, Copy, NotFound, Refused
from hypersum.plan.offers import REPLACE, SEPARATE
from hypersum.plan.receipt import Segment
from hypersum.plan.strays import number_of
from hypersum.plan.suspicion import (
    CopyTest,
    Findings,
    Holder,
    MergeTest,
    Place,
    Portion,
    ScoutTest,
    Suspect,
    Suspicion,
)
from hypersum.store.originals import Unreadable
from hypersum.store.pacing import paced
from hypersum.work.pieces import Pieces
from hypersum.work.site import all_of

AT_ONCE, MARKS_AT_ONCE = 16, 256  # Pieces that are read side by side, for prints and for marks.
WANTED_AT_ONCE = 100  # More files than a page has room for.
MOST_RANKS = 2**18  # That an offer brings, which is a MiB.
_Job = tuple[Portion, int, Query]  # With the index of a piece.


class Inquiry:
    """The pages of one upload's `Suspicion`. Nearly all reading waits for the last, so that it is done once.

    A caller that can try again later `insists` on reading each capture, and is refused if one has gone.
    """

    def __init__(self, pieces: Pieces, *, insists: bool = False) -> None:
        self._pieces, self._insists, self._known = pieces, insists, Findings()
        self.source_taps: tuple[str, ...] = ()  # Those that have its packets, once it is proved a copy.
        self._seekings = 0  # Readings of the upload for suspects.
        self._begin()

    def _begin(self) -> None:
        self._copy: CopyTest | None = None  # It has yet to be answered.
        self._holders, self._suspects = list[Holder](), list[Suspect]()
        self._marked = set[Suspect]()  # The upload has their marks.
        self._wanted, self._unmerged = deque[Place](), set[object]()
        self._tests = list[MergeTest]()  # They wait for those of the other wanted files.

    async def answer(self, segment: Segment, page: Suspicion) -> Findings:
        """Return what is to be offered with it next. Raises Refused if the upload is a copy or a merge."""
        if page.is_first:
            self._begin()
        lost_days = self._known.progress.lost_days
        self._known = replace(self._known, progress=page.progress)
        self._suspects += page.suspects
        if page.progress.gathered is None or page.progress.lost_days != lost_days:
            self._copy, self._holders = None, []
        if page.copy:
            self._copy = page.copy
            self._holders += page.copy.holders
        reader, is_open = _Reader(self._pieces, segment), True
        try:
            if page.scouting and await self._is_scout_counted(reader, page.scouting):
                self._gather_afresh()
            elif page.is_last:
                await self._require_no_copy(reader, page)
                await self._require_no_merge(reader, page)
                await self._seek_suspects(reader)
                is_open = bool(self._wanted)
        except _Gone as gone:
            if self._insists:
                raise Refused(f"it can't be compared yet, since {gone.__cause__}") from gone.__cause__
            self._known = replace(self._known, gone=self._known.gone | reader.gone)
            if self._copy:
                self._gather_afresh()
            self._wanted += dict.fromkeys(one.suspect.place for one in self._tests)
            self._tests = []
        # One merge is proof enough, so the first file is sent for by itself.
        wanted = tuple(islice(self._wanted, WANTED_AT_ONCE if self._unmerged else 1))
        self._known = replace(self._known, is_open=is_open, wanted=wanted)
        return self._known

    def _gather_afresh(self) -> None:
        self._copy, self._holders = None, []
        self._known = replace(self._known, progress=replace(self._known.progress, gathered={}))

    async def _is_scout_counted(self, reader: "_Reader", test: ScoutTest) -> bool:
        if await reader.marks(test.unread, packed_marks([test.scout])):
            return True
        absent = {(test.scout.number, one.segment.upload) for one in test.unread}
        self._known = replace(self._known, absent=self._known.absent | absent)
        return False

    async def _require_no_copy(self, reader: "_Reader", page: Suspicion) -> None:
        if not (test := self._copy):
            return
        held, crossing, portions = Counter[int](), set[str](), dict[str, Portion]()
        replaced = dict[object, int]()  # By day and chain: later holders stand for the receipts from it on.
        async for holder in paced(reversed(self._holders)):
            segment, ranges = holder.portion.segment, holder.portion.ranges
            if holder.number >= replaced.get(family := (*ranges, segment.chain), holes.NO_END):
                continue
            replaced[family] = holder.compacts_from or holder.number
            held.update({hour.epoch_hour: hour.packets for hour in segment.census.hours})
            crossing.update([segment.upload] * holder.crosses)
            portions.setdefault(segment.upload, Portion(segment, {})).ranges.update(ranges)
        if crossing and all(hour.packets <= held[hour.epoch_hour] for hour in test.hours):
            own = Portion(reader.own, test.ranges)
            sharing = await reader.holders_of_all([own], test.hours, [*reversed(portions.values())]) or []
            if source := next((one for one in sharing if one.upload in crossing), None):
                self.source_taps = tuple(sorted({one.tap for one in sharing}))
                raise _copy_refusal(reader.own, source, page.progress.lost_days, is_excused=page.is_excused)
        self._copy = None

    async def _seek_suspects(self, reader: "_Reader") -> None:
        self._seekings += bool(self._suspects)
        if self._seekings > 1 and not self._known.ranks.below:  # Otherwise more may come during each reading.
            self._known = replace(self._known, ranks=await reader.own_ranks())
        marked = await reader.with_marks_in_upload(self._suspects)
        self._marked.update(marked)
        self._wanted += dict.fromkeys(one.place for one in marked)
        self._suspects = []

    async def _require_no_merge(self, reader: "_Reader", page: Suspicion) -> None:
        self._tests += page.merges
        for _ in range(page.served):
            self._wanted.popleft()
        if self._wanted and self._unmerged:
            return
        tests = {(one.name, one.reached_us): one for one in self._tests}
        new = [one for name, one in tests.items() if name not in self._unmerged]
        self._marked.update(
            await reader.with_marks_in_upload([one.suspect for one in new if one.suspect not in self._marked])
        )
        if merge := await reader.first_merge([one for one in new if one.suspect in self._marked]):
            raise _merge_refusal(merge)
        self._unmerged.update(tests)
        self._tests = []


def _merge_refusal(test: MergeTest) -> Refused:
    if test.reached_us:
        return CopiedAppend(
            f"so far it has every packet of {test.source}, so it may be a merge. "
            "Send it again with what follows it, or whole once it has ended"
        )
    return Refused(
        f"it has every packet of {test.source}, which has been counted: leave it out if "
        "it was merged from counted files, or cut that file's time out of it with `editcap -A` and `-B`. "
        f"{REPLACE}. {SEPARATE}"
    )


def _copy_refusal(
    segment: Segment, source: Segment, lost_days: Sequence[str], *, is_excused: bool
) -> Refused:
    where = " there" if lost_days else ""
    proof = f"all its packets{where} have been counted, some or all as {source.origin} (receipt {source.id})"
    if segment.parent:
        return CopiedAppend(f"this append is a copy: {proof}. Send it again with what follows it")
    if lost_days:  # Nothing else has its packets there now, so it can't be left out.
        lost = ", ".join(lost_days)
        remedy = f"First send again the files that were deleted with {lost}"
        return Refused(f"it is a copy outside {lost}: {proof}. {remedy}. {REPLACE}. {SEPARATE}")
    return (Copy if is_excused else Refused)(f"it is a copy: {proof}, so it can be left out. {SEPARATE}")


class _Gone(Exception):
    """A counted capture can't be read. The days may know of other bytes for it by now."""


class _Reader:
    """Asks the pieces of an upload and of counted captures."""

    def __init__(self, pieces: Pieces, upload: Segment) -> None:
        self._pieces, self.own, self.gone = pieces, upload, set[str]()

    def own_from(self, first: int) -> Portion:
        """Return the upload's records from one on."""
        ranges: Ranges = {number_of(day): ((first, self.own.end),) for day in self.own.days}
        return Portion(self.own, ranges)

    async def _ask(self, jobs: Sequence[_Job]) -> list[bytes]:
        errors = list[Exception]()

        async def ask(portion: Portion, index: int, query: Query) -> bytes:
            try:
                return await self._pieces.search(
                    portion.segment, index, replace(query, ranges=portion.ranges)
                )
            except (NotFound, Refused) as error:  # This release may refuse a file that format 1 took.
                if portion.segment is self.own:
                    raise
                if isinstance(error, Unreadable):
                    raise Refused(f"it can't be compared yet, since {error}. {SEPARATE}") from error
                self.gone.add(portion.segment.upload)
                errors.append(error)
                return b""

        found = await all_of(ask(*job) for job in jobs)
        if errors:
            raise _Gone from errors[0]
        return found

    async def marks(self, portions: Sequence[Portion], probes: bytes) -> Counter[object]:
        """Count the records like some marks. Each piece is asked only for those of its time."""
        ordered = np.frombuffer(probes, MARK_FIELDS)
        ordered = ordered[np.argsort(ordered["time_us"])]
        times_us, packed, found = (
            ordered["time_us"].tolist(),
            memoryview(ordered.tobytes()),
            Counter[object](),
        )
        jobs = list[_Job]()

        async def ask() -> None:
            async for mark in paced(chain(*map(read_marks, await self._ask(jobs)))):
                found[mark.record] += 1
            jobs.clear()

        async for portion, index, (first_us, end_us) in _pieces_of(portions):
            if (lo := bisect_left(times_us, first_us)) < (hi := bisect_left(times_us, end_us)):
                own = bytes(packed[lo * MARK.size : hi * MARK.size])
                jobs.append((portion, index, Query(((times_us[lo], times_us[hi - 1] + 1),), probes=own)))
                if len(jobs) == MARKS_AT_ONCE:
                    await ask()
        await ask()
        return found

    async def with_marks_in_upload(self, suspects: Sequence[Suspect]) -> list[Suspect]:
        """Return those whose marks it all has. The ones that search the same records share a reading."""
        by_first, marked = defaultdict[int, list[Suspect]](list), list[Suspect]()
        async for one in paced(suspects):
            by_first[one.first].append(one)
        for first, own in sorted(by_first.items()):
            found = await self.marks([self.own_from(first)], b"".join(one.marks for one in own))
            async for one in paced(own):
                sought = Counter(mark.record for mark in read_marks(one.marks))
                marked += [one] * all(found[record] >= count for record, count in sought.items())
        return marked

    async def own_ranks(self) -> Ranks:
        below = min(2**32, 2**32 * MOST_RANKS // (self.own.end - self.own.first))
        query = Query(((0, holes.NO_END),), ranks_below=below)
        jobs = [(own, index, query) async for own, index, _ in _pieces_of([self.own_from(0)])]
        found = [
            data
            for at in range(0, len(jobs), MARKS_AT_ONCE)
            for data in await self._ask(jobs[at : at + MARKS_AT_ONCE])
        ]
        ranks = await asyncio.to_thread(np.unique, np.frombuffer(b"".join(found), np.uint32))
        below = below if len(ranks) <= MOST_RANKS else int(ranks[MOST_RANKS])
        return Ranks(below, ranks[:MOST_RANKS].tobytes())

    async def first_merge(self, tests: Sequence[MergeTest]) -> MergeTest | None:
        """Those of files that lie together share one reading of the upload, which clears nearly all."""
        alone = [one for one in tests if one.reached_us or not one.portions]
        whole = [one for one in tests if one.portions and not one.reached_us]
        waiting = [sorted(whole, key=lambda one: one.hours[0].first_s)]
        while waiting:
            some = waiting.pop()
            if len(some) > 1:
                if (uncleared := await self._uncleared(some)) is None:
                    waiting += some[len(some) // 2 :], some[: len(some) // 2]
                    continue
                some = uncleared
            for test in some:
                if await self._is_merge(test):
                    return test
        for test in alone:
            if not test.portions or await self._is_merge(test):
                return test
        return None

    async def _uncleared(self, tests: Sequence[MergeTest]) -> list[MergeTest] | None:
        """Return those of whose records it lacks none, or None if they are too many to compare at once."""
        hours = [hour async for one in paced(tests) for hour in one.hours]
        if 2 * sum(hour.packets for hour in hours) > MOST_PRINTS:
            return None
        portions = [self.own_from(0), *(portion for one in tests for portion in one.portions)]
        if (found := await self._prints(portions, _times_of(hours))) is None:
            return None
        each = iter(await asyncio.to_thread(_have_all, found[0], found[1:]))
        return [one for one in tests if all([*islice(each, len(one.portions))])]

    async def _is_merge(self, test: MergeTest) -> bool:
        """Whether the upload has some of the file's records, and lacks none that it must have."""
        searched, reached = self.own_from(test.suspect.first), test.reached_us
        until_us = reached[0] if reached else None
        sharing = await self.holders_of_all(test.portions, test.hours, [searched], until_us)
        if sharing or sharing is None or not reached:
            return bool(sharing)
        found = await self._prints([searched, *test.portions], (reached,))
        return found is None or await asyncio.to_thread(_have_any, found[0], found[1:])

    async def holders_of_all(
        self,
        inner: Sequence[Portion],
        hours: Sequence[HourCount],
        outer: Sequence[Portion],
        until_us: int | None = None,
    ) -> list[Segment] | None:
        """Return those of the `outer` that have records of the `inner`, or None unless they have them all.

        A proof needs as many pairs as its `hours` have packets. So a record that a reading misses, for
        whatever reason, can only let the upload count. With `until_us`, the later ones are left out.
        """
        unpaired, sharing = sum(hour.packets for hour in hours), set[int]()
        every = holes.within(_times_of(hours), 0, holes.NO_END if until_us is None else until_us)
        waiting = [(every, unpaired, inner, outer)] if every else []
        while waiting:
            times, likely, *both = waiting.pop()
            ours, theirs = [[one async for one in paced(some) if _is_timely(one, times)] for some in both]
            halves = _halves(times)
            is_large = halves and 2 * likely > MOST_PRINTS
            if is_large or (found := await self._prints([*ours, *theirs], times)) is None:
                waiting += ((half, likely // 2, ours, theirs) for half in reversed(halves))
                continue
            if count := sum(map(len, own := found[: len(ours)])):
                if not (
                    holders := await asyncio.to_thread(_holders, np.concatenate(own), found[len(ours) :])
                ):
                    return None
                unpaired -= count
                sharing.update(id(theirs[at]) for at in holders)
        return None if unpaired and until_us is None else [one.segment for one in outer if id(one) in sharing]

    async def _prints(self, portions: Sequence[Portion], times: Holes) -> list[Prints] | None:
        """Return those that each has in some times, or None if they are too many to hold."""
        found, room = defaultdict[int, list[bytes]](list), MOST_PRINTS
        jobs = [
            (portion, index, Query(times))
            async for portion, index, span in _pieces_of(portions)
            if _meets(times, *span)
        ]
        for some in (jobs[at : at + AT_ONCE] for at in range(0, len(jobs), AT_ONCE)):
            for (portion, _, _), data in zip(some, await self._ask(some), strict=True):
                found[id(portion)].append(data)
                room -= len(data) // 8
            if room < 0:
                return None
        return [np.frombuffer(b"".join(found[id(one)]), np.uint64) async for one in paced(portions)]


def _span_of(sample: Sample | None) -> tuple[int, int]:
    """Return the times that its records may have. One without a time takes the second of another."""
    if sample and sample.first_us <= sample.last_us:
        return sample.first_us // US * US, sample.last_us + 1
    return 0, holes.NO_END


def _meets(times: Holes, first_us: int, end_us: int) -> bool:
    is_in, until_us = holes.stretch_at(times, first_us)
    return is_in or until_us < end_us


def _is_timely(portion: Portion, times: Holes) -> bool:
    return _meets(times, *_span_of(portion.segment.census.sample))


async def _pieces_of(portions: Sequence[Portion]) -> AsyncIterator[tuple[Portion, int, tuple[int, int]]]:
    """Yield the index of each piece that may have some of their records, and its times."""
    firsts = (
        (one, min((own[0][0] for own in one.ranges.values() if own), default=one.segment.end))
        for one in portions
    )
    pieces = ((one, first, *piece) for one, first in firsts for piece in enumerate(one.segment.pieces))
    async for portion, first, index, piece in paced(pieces):
        if piece.census.end > max(first, piece.census.first):
            yield portion, index, _span_of(piece.census.sample)


def _holders(ours: Prints, theirs: Sequence[Prints]) -> set[int]:
    """Return the places of those that have some of our records, if each of ours has a pair of its own."""
    own, counts = np.unique(ours, return_counts=True)
    held = np.sort(np.concatenate([ours[:0], *theirs]))
    if not len(own) or (np.searchsorted(held, own, "right") - np.searchsorted(held, own) < counts).any():
        return set()
    return {
        at for at, its in enumerate(theirs) if (own.take(np.searchsorted(own, its), mode="clip") == its).any()
    }


def _times_of(hours: Iterable[HourCount]) -> Holes:
    return holes.joined((hour.first_s * US, (hour.last_s + 1) * US) for hour in hours)


def _have_all(ours: Prints, theirs: Sequence[Prints]) -> list[bool]:
    own = np.sort(ours)
    return [bool((own.searchsorted(its, "right") > own.searchsorted(its)).all()) for its in theirs]


def _have_any(ours: Prints, theirs: Sequence[Prints]) -> bool:
    return bool(np.isin(np.concatenate(theirs), ours).any())


def _halves(times: Holes) -> list[Holes]:
    if len(times) > 1:
        return [times[: len(times) // 2], times[len(times) // 2 :]]
    [(first_us, end_us)] = times
    middle_us = (first_us + end_us) // 2
    return [((first_us, middle_us),), ((middle_us, end_us),)] if middle_us > first_us else []
