"""Refuses a copy by `editcap` that the identities took for another capture.

Where two captures seem to part, their next packets show whether they really do. If those differ only by
rewriting, no identity says how much more is shared, so nothing can say which packets are new.
"""

from collections.abc import Collection, Iterable, Sequence
from functools import partial

from hypersum.capture.census import SHARED_START, HourCount
from hypersum.capture.rewriting import Sample, are_forms, read_samples
from hypersum.errors import NotFound, Refused
from hypersum.periods import day_of
from hypersum.plan.receipt import UNTIMED_DAY, Segment
from hypersum.work.pieces import Pieces, first_carry


async def require_distinct(
    pieces: Pieces, segment: Segment, relatives: Sequence[Segment], compared: Collection[Segment]
) -> None:
    """Check it against `relatives`. Those are among the `compared`, for each of which it has a comparison."""
    shared = {fact.other: fact.shared for fact in segment.comparisons}
    known = max(shared.values(), default=0)
    wholly_shared = {one.identity for one in compared if shared[one.key] == one.end}
    for other in relatives:
        fork = shared[other.key]
        if other.old or known >= min(segment.end, other.end):
            continue
        if other.parent and not fork:
            # It has all the packets before this append, and yet not their identity.
            if other.parent.identity in wholly_shared:
                raise _refusal(other, compared, is_sure=True)
        elif fork >= segment.first and segment.may_be_form_of(other):
            run = fork, min(segment.end, other.end, fork + SHARED_START)
            try:
                theirs = await _samples(pieces, other, *run)
            except NotFound:
                if not fork and (other.head != segment.head or _has_cells_of(segment, other)):
                    raise _refusal(other, compared, is_sure=False) from None
            else:
                if are_forms(await _samples(pieces, segment, *run), theirs):
                    raise _refusal(other, compared, is_sure=True)


async def _samples(pieces: Pieces, segment: Segment, first: int, end: int) -> list[Sample]:
    if not segment.is_readable:
        raise NotFound(f"{segment.origin} is no longer kept")
    if segment.path:  # Another file may lie there by now.
        await pieces.identities(segment, 0, ())
    carry = first_carry(segment.parent, segment.census.rule)
    return await pieces.read(segment, partial(read_samples, carry=carry, first=first, end=end))


def _has_cells_of(segment: Segment, other: Segment) -> bool:
    """Whether it has the same in the other's day, perhaps with those that it dates 1970."""

    def total(hours: Iterable[HourCount], days: Collection[str]) -> int:
        return sum(hour.fingerprint for hour in hours if day_of(hour.epoch_hour) in days) % 2**64

    ours = (total(segment.census.hours, days) for days in (other.days, (*other.days, UNTIMED_DAY)))
    return total(other.census.hours, other.days) in ours


def _refusal(other: Segment, compared: Iterable[Segment], *, is_sure: bool) -> Refused:
    end = max(one.end for one in compared if (one.head, one.start) == (other.head, other.start))
    verb, state = ("it is", "") if is_sure else ("it may be", ", which is no longer kept to compare with")
    return Refused(
        f"{verb} another form of {other.name} (receipt {other.id}){state}: `editcap` rewrites some times "
        f"and headers. That file's {end:,} packets have been counted. If this one has more, send "
        f"just those, from `editcap IN OUT 1-{end}`. If it is another tap's own capture, shift its "
        "times with `editcap -t 0.01 IN OUT`"
    )
