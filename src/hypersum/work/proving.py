"""Reads an upload and counted captures, for proof that it is a copy or a merge (`plan/guard.py`).

A few marked records are sought first, which clears nearly every upload in one reading of a piece. A proof
compares the print of every record, one slice of time after another, so its memory has a bound.
"""

import asyncio
from collections import Counter
from collections.abc import Iterator, Sequence

import numpy as np
from msgspec.structs import replace

from hypersum.capture import holes
from hypersum.capture.census import HourCount
from hypersum.capture.holes import Holes
from hypersum.capture.prints import MOST_PRINTS, Prints
from hypersum.capture.sample import US, Mark, Query, Ranges, packed_marks, read_marks
from hypersum.errors import CopiedAppend, Copy, NotFound, Refused
from hypersum.plan.offers import REPLACE, SEPARATE
from hypersum.plan.receipt import Segment
from hypersum.plan.strays import number_of
from hypersum.plan.suspicion import CopyTest, Findings, MergeTest, Portion, Suspicion
from hypersum.work.pieces import Pieces
from hypersum.work.site import all_of

AT_ONCE = 16  # Pieces that are read for prints side by side.


async def examine(
    pieces: Pieces, segment: Segment, suspicion: Suspicion, known: Findings, *, insists: bool = False
) -> Findings:
    """Return all that is known after the readings. Raises Refused if the upload is a copy or a merge.

    A caller that can try again later `insists` on reading each capture, and is refused if one has gone.
    """
    reader, copy = _Reader(pieces, segment), suspicion.copy
    try:
        if copy and copy.scout and not await reader.is_scout_counted(copy.scout, copy):
            known = replace(known, absent=known.absent | {(copy.scout.number, one) for one in copy.unread})
        elif copy:
            sharing = await reader.holders_of_all([Portion(segment, copy.ranges)], copy.hours, copy.holders)
            if source := next((one for one in sharing if one.upload in copy.crossing), None):
                raise _copy_refusal(segment, source, copy.lost_days, is_excused=suspicion.is_excused)
            known = replace(known, compared=frozenset(one.segment.upload for one in copy.holders))
        for test in await reader.with_marks_in_upload(suspicion.merges):
            searched = [reader.own_from(test.first)]
            if not test.is_kept or await reader.holders_of_all(test.portions, test.hours, searched):
                raise _merge_refusal(test.portions[0].segment)
    except _Gone as gone:
        if insists:
            raise Refused(f"it can't be compared yet, since {gone.__cause__}") from gone.__cause__
        return replace(known, gone=known.gone | reader.gone)
    return replace(known, unmerged=known.unmerged | {one.name for one in suspicion.merges})


def _merge_refusal(part: Segment) -> Refused:
    return Refused(
        f"it has every packet of {part.origin} (receipt {part.id}), which has been counted: leave it out if "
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
        self._pieces, self._own, self.gone = pieces, upload, set[str]()

    def own_from(self, first: int) -> Portion:
        """Return the upload's records from one on."""
        ranges: Ranges = {number_of(day): ((first, self._own.end),) for day in self._own.days}
        return Portion(self._own, ranges)

    async def _ask(self, jobs: Sequence[tuple[Portion, int]], query: Query) -> list[bytes]:
        errors = list[Exception]()

        async def ask(portion: Portion, index: int) -> bytes:
            try:
                return await self._pieces.search(
                    portion.segment, index, replace(query, ranges=portion.ranges)
                )
            except (NotFound, Refused) as error:  # This release may refuse a file that format 1 took.
                if portion.segment is self._own:
                    raise
                self.gone.add(portion.segment.upload)
                errors.append(error)
                return b""

        found = await all_of(ask(*job) for job in jobs)
        if errors:
            raise _Gone from errors[0]
        return found

    async def _marks(self, portions: Sequence[Portion], probes: Sequence[Mark]) -> Counter[object]:
        """Count the records like these."""
        times = holes.joined((mark.time_us, mark.time_us + 1) for mark in probes)
        found = await self._ask([*_pieces_in(portions, times)], Query(times, probes=packed_marks(probes)))
        return Counter(mark.record for data in found for mark in read_marks(data))

    async def is_scout_counted(self, scout: Mark, test: CopyTest) -> bool:
        return bool(await self._marks([p for p in test.holders if p.segment.upload in test.unread], [scout]))

    async def with_marks_in_upload(self, tests: Sequence[MergeTest]) -> list[MergeTest]:
        """Return those whose marks it all has. The tests that search the same records share a reading."""
        found = dict[int, Counter[object]]()
        for first in sorted({one.first for one in tests}):
            marks = [mark for one in tests if one.first == first for mark in read_marks(one.marks)]
            found[first] = await self._marks([self.own_from(first)], marks)
        return [one for one in tests if Counter(m.record for m in read_marks(one.marks)) <= found[one.first]]

    async def holders_of_all(
        self, inner: Sequence[Portion], hours: Sequence[HourCount], outer: Sequence[Portion]
    ) -> list[Segment]:
        """Return those of the `outer` that have records of the `inner`, if together they have them all.

        A proof needs as many pairs as its `hours` have packets. So a record that a reading misses, for
        whatever reason, can only let the upload count.
        """
        unpaired, sharing = sum(hour.packets for hour in hours), set[int]()
        waiting = [(holes.joined((h.first_s * US, (h.last_s + 1) * US) for h in hours), unpaired)]
        while waiting:
            times, likely = waiting.pop()
            halves = _halves(times)
            is_large = halves and 2 * likely > MOST_PRINTS
            if is_large or (found := await self._prints([*inner, *outer], times)) is None:
                waiting += ((half, likely // 2) for half in reversed(halves))
                continue
            ours, theirs = np.concatenate(found[: len(inner)]), found[len(inner) :]
            if not (holders := await asyncio.to_thread(_holders, ours, theirs)) and len(ours):
                return []
            unpaired, sharing = unpaired - len(ours), sharing | holders
        return [] if unpaired else [outer[at].segment for at in sorted(sharing)]

    async def _prints(self, portions: Sequence[Portion], times: Holes) -> list[Prints] | None:
        """Return those that each has in some times, or None if they are too many to hold."""
        found = {id(portion): list[bytes]() for portion in portions}
        jobs, room = [*_pieces_in(portions, times)], MOST_PRINTS
        for some in (jobs[at : at + AT_ONCE] for at in range(0, len(jobs), AT_ONCE)):
            for (portion, _), data in zip(some, await self._ask(some, Query(times)), strict=True):
                found[id(portion)].append(data)
                room -= len(data) // 8
            if room < 0:
                return None
        return [np.frombuffer(b"".join(found[id(portion)]), np.uint64) for portion in portions]


def _pieces_in(portions: Sequence[Portion], times: Holes) -> Iterator[tuple[Portion, int]]:
    """Yield the index of each piece that may have a record in some times."""
    for portion in portions if times else ():
        first = min((own[0][0] for own in portion.ranges.values() if own), default=portion.segment.end)
        for index, census in enumerate(piece.census for piece in portion.segment.pieces):
            # A record without a time takes the second of another.
            sample = (
                census.sample if census.sample and census.sample.first_us <= census.sample.last_us else None
            )
            is_timely = not sample or holes.within(times, sample.first_us // US * US, sample.last_us + 1)
            if is_timely and census.end > max(first, census.first):
                yield portion, index


def _holders(ours: Prints, theirs: Sequence[Prints]) -> set[int]:
    """Return the places of those that have some of our records, if each of ours has a pair of its own."""
    own, counts = np.unique(ours, return_counts=True)
    held = np.sort(np.concatenate(theirs))
    if not len(own) or (np.searchsorted(held, own, "right") - np.searchsorted(held, own) < counts).any():
        return set()
    return {
        at for at, its in enumerate(theirs) if (own.take(np.searchsorted(own, its), mode="clip") == its).any()
    }


def _halves(times: Holes) -> list[Holes]:
    if len(times) > 1:
        return [times[: len(times) // 2], times[len(times) // 2 :]]
    [(first_us, end_us)] = times
    middle_us = (first_us + end_us) // 2
    return [((first_us, middle_us),), ((middle_us, end_us),)] if middle_us > first_us else []
