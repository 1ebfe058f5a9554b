"""Reads two of a tap's captures side by side, in bounded memory, for what they have in common.

`plan/overlaps.py` asks for that, and `plan/matching.py` judges what is read.
"""

import asyncio
from collections.abc import Sequence
from contextlib import suppress
from functools import partial

import numpy as np
from msgspec.structs import replace

from hypersum.capture.holes import Holes, joined
from hypersum.capture.prints import PRINT
from hypersum.capture.sample import NEVER_US, US, End, Query
from hypersum.errors import NotFound
from hypersum.plan.matching import Matching, Side, alignment, are_parted_copies, are_shared, share_a_stray
from hypersum.plan.overlaps import DISORDER_US, Collated, Collation, known_between, paired_elsewhere
from hypersum.plan.receipt import Common, Segment
from hypersum.plan.sharing import Doubtful, MayRepeat, refusal
from hypersum.plan.spans import DAY_US, HOUR_US, Span, meet, of_seconds, times_us
from hypersum.plan.strays import consecutive
from hypersum.plan.writers import SKEW_US, Writers
from hypersum.work.pieces import Pieces
from hypersum.work.searching import ask
from hypersum.work.site import all_of

BATCH = 2**20  # Prints of 40 bytes, from one reading.
FIRST_BATCH = 2**17  # Most readings show no run, and need no more.


async def collate(
    pieces: Pieces, segment: Segment, jobs: Sequence[Collation], *, insists: bool, restored: bool
) -> list[Collated]:
    """If the other is gone, raises Refused only if there is a sign of common packets, or if it `insists`.

    For one that is `restored`, it only reports that sign, since its own history may have read the two.
    If it `insists`, it also raises Doubtful for an answer that the tap's other files could change.
    """
    found = list[Collated]()
    for asked in jobs:
        commons = *asked.known, *(one.common for one in found if one.common)
        job = replace(asked, known=known_between(segment, asked.other, commons, ()))
        try:
            found.append(await _collate(pieces, segment, job))
        except (MayRepeat, NotFound) as error:  # The second is for its own bytes, which a restore may lack.
            if insists or not (restored or isinstance(error, MayRepeat)):
                raise
            if job.sign_us is not None and not restored:
                raise refusal(job.other) from error.__cause__
            ends = () if restored else await _find_ends(pieces, segment, job)
            found.append(replace(_nothing(job), is_shared=job.sign_us is not None, ends=ends))
        if insists and job.writers < Writers.BESIDE and (found[-1].is_doubtful or found[-1].is_shared):
            raise Doubtful(f"it has packets in common with {job.other.origin}")
    return found


async def _find_ends(pieces: Pieces, segment: Segment, job: Collation) -> tuple[int, ...]:
    """Return where it has the other's first or last packet, unless a flood or a second link explains that."""
    found = list[int]()
    for end in job.ends if job.writers < Writers.BESIDE or job.writers == Writers.RESTARTED else ():
        around_us = max(0, end.time_us - SKEW_US), end.time_us + SKEW_US
        reader = _Reader(pieces, segment, segment, around_us, (0, NEVER_US), (), (end,))
        await reader.fill()
        own = reader.rare(reader.timely)
        found += own["number"][own["is_end"] & (own["content"] != 0) & ~own["is_broadcast"]][:1].tolist()
    return tuple(found)


def _nothing(job: Collation) -> Collated:
    return Collated(job.other.upload, bool(job.known), writers=job.writers)


class _Reader(Side):
    def __init__(
        self,
        pieces: Pieces,
        segment: Segment,
        upload: Segment,
        common_us: Span,
        own_us: Span,
        taken: Holes,
        ends: tuple[End, ...] = (),
    ) -> None:
        super().__init__(segment.first, segment.end, common_us, own_us, taken)
        self._pieces, self._segment, self._upload = pieces, segment, upload
        near_us = meet(own_us, _around(segment, common_us))
        self._query = Query(*common_us, prints=min(FIRST_BATCH, BATCH), own_us=near_us, ends=ends)
        self.unread = _pieces_for(segment, common_us, near_us)

    @property
    def is_short(self) -> bool:
        """Whether it has more to read, and under half a batch is at hand."""
        return bool(self.unread) and len(self.ahead) < self._query.prints // 2

    def is_past(self, other: "_Reader") -> bool:
        """Whether it has been read as far as the other's packets go."""
        return not self.unread or bool((other.ahead["time_us"] < self.ahead["time_us"][-1]).all())

    async def fill(self) -> None:
        while self.is_short:
            data = await ask(self._pieces, self._segment, self.unread[0], self._query, self._upload)
            self.take(prints := np.frombuffer(data, PRINT))
            if len(prints) < self._query.prints:
                del self.unread[0]
            else:
                self._query = replace(self._query, first=int(prints["number"][-1]) + 1)

    async def reach(self, other: "_Reader") -> None:
        """Read on until the other's first packets are amid those at hand, even if a few are out of order."""
        first_us = np.median(other.timely["time_us"][: (batch := self._query.prints) // 16])
        while self.unread and (early := np.count_nonzero(self.timely["time_us"] < first_us) - batch // 4) > 0:
            self.drop(int(early))
            await self.fill_amply()

    async def fill_amply(self) -> None:
        """Each reading decodes its piece from the start, and a folder's file is one piece."""
        self._query = replace(self._query, prints=BATCH)
        await self.fill()


def _around(segment: Segment, common_us: Span) -> Span:
    """Return some time with the hours that run into it. A receipt can't tell if the others are stray."""
    times_us = [common_us[0] - HOUR_US, common_us[1] + HOUR_US]
    for run in consecutive(hour.epoch_hour for hour in segment.census.hours):
        if run[0] <= common_us[1] // HOUR_US and common_us[0] // HOUR_US <= run[-1]:
            times_us += run[0] * HOUR_US, (run[-1] + 1) * HOUR_US - 1
    return min(times_us), max(times_us)


def _pieces_for(segment: Segment, common_us: Span, own_us: Span) -> list[int]:
    """Return the pieces that may have packets in some time, and those beside them that have strays."""
    pieces = {
        at: piece.census for at, piece in enumerate(segment.pieces) if piece.census.end > piece.census.first
    }
    # Strays stretch a piece's sample, but a receipt has only its own day's hours.
    days = {hour.epoch_hour // 24 for hour in segment.census.hours}
    by_hours = all(day in days for day in range(common_us[0] // DAY_US, common_us[1] // DAY_US + 1))

    def is_timely(at: int) -> bool:
        hours = (of_seconds(hour.first_s, hour.last_s) for hour in pieces[at].hours)
        spans = (meet(span, common_us) for span in (hours if by_hours else [times_us(pieces[at])]))
        return any(first_us <= last_us for first_us, last_us in spans)

    timely = [False, *map(is_timely, pieces), False]
    return [
        at
        for place, (at, census) in enumerate(pieces.items())
        if timely[place + 1]
        or (any(timely[place : place + 3]) and meet(own_us, span := times_us(census)) != span)
    ]


async def _collate(pieces: Pieces, segment: Segment, job: Collation) -> Collated:
    async def begin(common_us: Span) -> tuple[_Reader, _Reader] | None:
        own = _Reader(pieces, segment, segment, common_us, job.own_us, taken[0])
        other = _Reader(pieces, job.other, segment, common_us, job.other_us, taken[1])
        # The later one has that time at its beginning, which is the cheaper to read.
        for reader in (own, other) if job.own_us > job.other_us else (other, own):
            await reader.fill()
            if not len(reader.timely):
                return None
        await own.reach(other)
        await other.reach(own)
        return own, other

    nothing, taken = _nothing(job), paired_elsewhere(segment, job)
    share = partial(are_shared, writers=job.writers, begin_alike=segment.head == job.other.head)
    # With a margin for each writer's own timestamps, and for the next tick of a coarse clock.
    first_us, last_us = job.common_us
    margin_us = SKEW_US if first_us % US or last_us % US else US
    if not (readers := await begin((max(0, first_us - margin_us), last_us + margin_us))):
        return replace(nothing, is_apart=True)
    own, other = readers
    may_be_rotation = last_us - first_us <= DISORDER_US and not job.known and job.writers != Writers.RESTARTED
    if may_be_rotation and await asyncio.to_thread(
        are_parted_copies, own.timely, other.timely, job.common_us
    ):
        return replace(nothing, is_apart=True, is_doubtful=True)
    ours, theirs = (
        one[(first_us <= one["time_us"]) & (one["time_us"] <= last_us)] for one in (own.timely, other.timely)
    )
    is_all = not (own.unread or other.unread)
    if starts := await asyncio.to_thread(_starts, own, other, job.known):
        holds = await _follow(matching := Matching(own, other, starts, job), own, other)
        is_known = bool(job.known and own.common)
        if is_known or (holds and matching.is_whole()):
            nothing = replace(nothing, is_doubtful=not is_known and matching.is_short())
            is_proven = is_known or await asyncio.to_thread(matching.is_telling)
            common = Common(
                job.other.key, job.other.sure_file, own.common, other.common, (*matching.crossings,)
            )
            if not is_proven and matching.is_one_packet():
                is_proven = await _goes_on_beside(pieces, segment, job, common)
            if holds and is_proven and not (matching.is_converted or job.other.separate):
                return replace(nothing, common=common)
            if is_proven or matching.is_long() or matching.goes_on_from_a_run():
                return replace(nothing, is_shared=True)
    if await asyncio.to_thread(share_a_stray, ours, theirs, job.own_us, job.other_us):
        return replace(nothing, is_shared=True)
    if first_us == last_us:  # A rotation may part a mirror's two copies of some packets.
        return nothing
    if await asyncio.to_thread(share, ours, theirs):
        return replace(nothing, is_shared=True)
    if is_all:
        return replace(nothing, is_apart=not np.isin(ours["rank"], theirs["rank"]).any())
    if job.sign_us is not None and (readers := await begin((job.sign_us // US * US, job.common_us[1]))):
        return replace(nothing, is_shared=await asyncio.to_thread(share, *(one.timely for one in readers)))
    return nothing


async def _goes_on_beside(pieces: Pieces, segment: Segment, job: Collation, common: Common) -> bool:
    """Whether the packet beside one in each file is common too. A quiet link's appends have few packets."""
    if not (neighbour := job.sequel or job.prequel):
        return False
    its_us, own = times_us(neighbour.census), job.prequel or segment
    spans = (job.own_us, its_us) if job.sequel else (its_us, job.other_us)
    with suppress(NotFound):
        found = await _collate(
            pieces, own, Collation(job.sequel or job.other, its_us, *spans, None, (common,))
        )
        if more := found.common:
            return len(joined(common.ours + more.ours)) == len(joined(common.theirs + more.theirs)) == 1
    return False


def _starts(own: Side, other: Side, known: Sequence[Common]) -> tuple[int, int] | None:
    """Return the index in each file at which their overlap begins, if they may have one."""
    if not known:
        return alignment(own, other)
    first, its = known[0].ours[0][0], known[0].theirs[0][0]
    is_sure = not (first and its) or (first < own.end and its < other.end)
    return (first, its) if is_sure else alignment(own, other) or (0, 0)


async def _follow(matching: Matching, own: _Reader, other: _Reader) -> bool:
    """Pair their packets until one has no more in the common time. Return whether it came to that."""
    while await asyncio.to_thread(matching.goes_on) and own.common:
        if not (own.is_short or other.is_short):
            await asyncio.to_thread(matching.finish)
            return own.is_past(other) and other.is_past(own)
        await all_of(reader.fill_amply() for reader in (own, other))
    return False
