"""Refuses a copy by `editcap` that the identities took for another capture.

Where two captures seem to part, their next packets show whether they really do. If those differ only by
rewriting, no identity says how much more is shared, so nothing can say which packets are new.
A refusal advises a cut only if the days are shown to have just the packets that it drops.
"""

from collections.abc import Collection, Sequence
from functools import partial

from hypersum.capture.census import SHARED_START
from hypersum.capture.cursor import read_samples
from hypersum.capture.rewriting import Sample, are_forms, frames_sum, shows_rewriting
from hypersum.errors import ChainEnded, NotFound, Refused
from hypersum.plan.admission import Verdict
from hypersum.plan.dated_copies import REFILL
from hypersum.plan.receipt import Segment
from hypersum.work.pieces import Pieces, first_carry, sums_before

SHIFT = "shift its times with `editcap -t 0.01 IN OUT`"


async def require_distinct(
    pieces: Pieces, segment: Segment, verdict: Verdict, compared: Collection[Segment]
) -> None:
    """Check it against the verdict's relatives, which are among those that it has been `compared` with.

    Sharing its packets with one is no excuse with another, since a round may leave the first one out.
    """
    shared = {fact.other: fact.shared for fact in segment.comparisons}
    is_shared = {one.identity: shared[one.key] == one.end for one in compared}
    forms: list[tuple[Segment, bool]] = []  # Each with whether that is sure.
    for other in verdict.relatives:
        fork, end = shared[other.key], min(segment.end, other.end)
        if other.old or fork >= end:
            continue
        if other.parent and not fork and other.parent.identity in is_shared:
            # It may have all the packets before this append, and yet not their identity.
            forms += [(other, True)] * is_shared[other.parent.identity]
        elif fork >= segment.first and segment.may_be_form_of(other):
            # Two taps don't share a beginning, so after one a single packet tells.
            run = (first := max(fork, other.first)), min(end, first + (1 if fork else SHARED_START))
            ours = await _samples(pieces, segment, *run)
            try:
                forms += [(other, True)] * are_forms(ours, await _samples(pieces, other, *run))
            except NotFound:
                if fork:
                    last = await _samples(pieces, segment, max(segment.first, fork - 1), fork + 1)
                    forms += [(other, False)] * _may_part_at(fork, segment, last, other)
                elif not _begins_otherwise(segment, other, compared):
                    forms += [(other, False)] * _may_be_form(segment, ours, other)
    if forms:
        beginnings = {(one.head, one.start) for one, _ in forms}
        appends = (one for one in compared if one.parent and (one.head, one.start) in beginnings)
        keys = {one.key for one in (*(one for one, _ in forms), *appends)}
        keys.update(one.key for one in compared if shared[one.key])
        other, is_sure = max(forms, key=lambda form: form[0].end)
        if segment.parent:
            raise ChainEnded(
                f"it may be another form of {other.name}: send the file again from its beginning"
            )
        cut = await _safe_cut(pieces, segment, verdict, [one for one in compared if one.key in keys])
        raise _refusal(other, cut, is_sure=is_sure)


async def _samples(pieces: Pieces, segment: Segment, first: int, end: int) -> list[Sample]:
    if not segment.is_readable:
        raise NotFound(f"{segment.origin} is no longer kept")
    if segment.path:  # Another file may lie there by now.
        await pieces.identities(segment, 0, ())
    carry = first_carry(segment.parent, segment.census.rule)
    return await pieces.read(segment, partial(read_samples, carry=carry, first=first, end=end))


def _begins_otherwise(segment: Segment, append: Segment, compared: Collection[Segment]) -> bool:
    """Whether the capture that an append continues has other first frames, which no rewriting explains."""
    if not (append.parent and segment.start and (ours := segment.census.start_frames)):
        return False
    firsts = (one for one in compared if not one.parent and one.start == append.start)
    return any(one.census.start_frames not in (0, ours) for one in firsts)


def _may_be_form(segment: Segment, start: Sequence[Sample], gone: Segment) -> bool:
    """Judge by the receipt of a segment, and the upload's packets at that one's `start`, which differ."""
    is_comparable = gone.census.start_frames and len(start) == min(gone.end, SHARED_START)
    if is_comparable and frames_sum(start) != gone.census.start_frames:
        return False
    has_untimed = any(one.has_untimed(gone.first + len(start)) for one in (segment, gone))
    if gone.parent and segment.is_dated_1970:  # They may have parted at any earlier packet.
        return True
    return has_untimed or gone.census.changeable or gone.head != segment.head or shows_rewriting(start)


def _may_part_at(fork: int, segment: Segment, last: Sequence[Sample], gone: Segment) -> bool:
    """Whether rewriting may be why the upload's `last` packets end with one that differs.

    Stored identities can point at that one. What earlier packets have too would have parted the two there.
    """
    *before, packet = last
    if gone.census.changeable and not (gone.census.near_heads or segment.census.changeable):
        return True
    is_untimed = gone.has_untimed(fork + 1) or (segment.has_untimed(fork + 1) and not packet.ticks)
    return is_untimed or packet.is_dated_1970 or (shows_rewriting([packet]) and not shows_rewriting(before))


async def _safe_cut(pieces: Pieces, segment: Segment, verdict: Verdict, kin: Sequence[Segment]) -> int:
    """Return how many packets these relatives have added, if those are just its first ones. Otherwise 0.

    Any stretch of steady traffic has the same cells, so they must also be as many as the longest one has,
    and end with its packets.
    """
    longest, keys = max(kin, key=lambda one: one.end), {one.key for one in kin}
    hours = [hour for key in keys for hour in verdict.added.get(key, ())]
    packets = sum(hour.packets for hour in hours)
    if not (keys <= verdict.added.keys() and packets == longest.end <= segment.end):
        return 0
    run = max(longest.first, packets - SHARED_START), packets
    try:
        if not are_forms(await _samples(pieces, longest, *run), await _samples(pieces, segment, *run)):
            return 0
    except NotFound:
        return 0
    ours = sum(fingerprint for _, fingerprint in (await sums_before(pieces, segment, packets)).values())
    return packets if (ours - sum(hour.fingerprint for hour in hours)) % 2**64 == 0 else 0


def _refusal(other: Segment, cut: int, *, is_sure: bool) -> Refused:
    verb, state = ("it is", "") if is_sure else ("it may be", ", which is no longer kept to compare with")
    advice = (
        f"Its first {cut:,} packets have been counted. If it has more, send just those, from "
        f"`editcap IN OUT 1-{cut}`"
        if cut
        else "No cut is known to leave just its new packets. It has none if it is a copy of that file or of "
        f"its beginning, unless a day has been deleted since. Otherwise {REFILL}"
    )
    return Refused(
        f"{verb} another form of {other.name} (receipt {other.id}){state}: `editcap` rewrites some times "
        f"and headers. {advice}. If this is another tap's own capture, {SHIFT}"
    )
