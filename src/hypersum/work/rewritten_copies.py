"""Refuses a copy by `editcap` that the identities took for another capture.

Where two captures seem to part, their next packets show whether they really do. If those differ only by
rewriting, no identity says how much more is shared, so nothing can say which packets are new.
"""

from collections.abc import Collection
from functools import partial

from hypersum.capture.census import SHARED_START
from hypersum.capture.rewriting import Sample, are_forms, read_samples
from hypersum.errors import NotFound, Refused
from hypersum.periods import day_of
from hypersum.plan.admission import Verdict
from hypersum.plan.dated_copies import REFILL, is_dated
from hypersum.plan.receipt import Segment
from hypersum.work.pieces import Pieces, first_carry


async def require_distinct(
    pieces: Pieces, segment: Segment, verdict: Verdict, compared: Collection[Segment]
) -> None:
    """Check it against the verdict's relatives, which are among those that it has been `compared` with."""
    shared = {fact.other: fact.shared for fact in segment.comparisons}
    known = max((packets for key, packets in shared.items() if key not in verdict.partial), default=0)
    wholly_shared = {one.identity for one in compared if shared[one.key] == one.end}
    forms: list[tuple[Segment, bool]] = []  # Each with whether that is sure.
    for other in verdict.relatives:
        fork = shared[other.key]
        if other.old or max(known, fork) >= min(segment.end, other.end):
            continue
        if other.parent and not fork:
            # It has all the packets before this append, and yet not their identity.
            if other.parent.identity in wholly_shared:
                forms.append((other, True))
        elif fork >= segment.first and segment.may_be_form_of(other):
            run = fork, min(segment.end, other.end, fork + SHARED_START)
            try:
                theirs = await _samples(pieces, other, *run)
            except NotFound:
                is_one_dated = is_dated(segment) != (other.key in verdict.dated)
                if not fork and (other.head != segment.head or is_one_dated or _has_cells_of(segment, other)):
                    forms.append((other, False))
            else:
                if are_forms(await _samples(pieces, segment, *run), theirs):
                    forms.append((other, True))
    if forms:
        beginnings = {(one.head, one.start) for one, _ in forms}
        appends = (one for one in compared if one.parent and (one.head, one.start) in beginnings)
        counted = [*(one for one, _ in forms), *appends]
        is_partial = any(one.key in verdict.partial for one in compared if one in counted or shared[one.key])
        other, is_sure = max(forms, key=lambda form: form[0].end)
        raise _refusal(other, None if is_partial else max(one.end for one in counted), is_sure=is_sure)


async def _samples(pieces: Pieces, segment: Segment, first: int, end: int) -> list[Sample]:
    if not segment.is_readable:
        raise NotFound(f"{segment.origin} is no longer kept")
    if segment.path:  # Another file may lie there by now.
        await pieces.identities(segment, 0, ())
    carry = first_carry(segment.parent, segment.census.rule)
    return await pieces.read(segment, partial(read_samples, carry=carry, first=first, end=end))


def _has_cells_of(segment: Segment, other: Segment) -> bool:
    """Whether it has the same in the other's day."""
    ours = (hour.fingerprint for hour in segment.census.hours if day_of(hour.epoch_hour) in other.days)
    return (sum(ours) - sum(hour.fingerprint for hour in other.census.hours)) % 2**64 == 0


def _refusal(other: Segment, counted: int | None, *, is_sure: bool) -> Refused:
    verb, state = ("it is", "") if is_sure else ("it may be", ", which is no longer kept to compare with")
    advice = (
        f"That file's {counted:,} packets have been counted. If this one has more, send just those, from "
        f"`editcap IN OUT 1-{counted}`"
        if counted
        else f"A day has been deleted since: {REFILL}"
    )
    return Refused(
        f"{verb} another form of {other.name} (receipt {other.id}){state}: `editcap` rewrites some times "
        f"and headers. {advice}. If this is another tap's own capture, shift its times with "
        "`editcap -t 0.01 IN OUT`"
    )
