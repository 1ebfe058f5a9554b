"""An upload against captures that expired in format 1, of which only digests of their bytes are left.

Those can prove just one thing: that all of an old capture's bytes begin the upload. Any other sign that
the two hold the same packets refuses the upload, since nothing can say which of its packets are new.
"""

import re
from collections.abc import Mapping, Sequence
from functools import partial

from hypersum.capture.census import SHARED_START
from hypersum.capture.old_digest import converted_heads, digest_prefix, read_start
from hypersum.errors import Refused
from hypersum.periods import DAY_S
from hypersum.plan.ledger import ROTATION_S
from hypersum.plan.manifest import Part
from hypersum.plan.receipt import UNTIMED_DAY, Comparison, Segment
from hypersum.work.old_cells import CellEvidence
from hypersum.work.pieces import Pieces

# In these forms a record may hold more than its packet, so its digest can't always be made from a copy.
_RICH_FORM = re.compile(r"\.(pcapng|ntar|erf)", re.IGNORECASE)


async def compare_with_old(
    pieces: Pieces, segment: Segment, olds: Sequence[Segment], matrices: Mapping[str, Part]
) -> list[Comparison]:
    if not olds:
        return []
    (head, second, _), heads = (
        await pieces.read(segment, read_start),
        await pieces.read(segment, converted_heads),
    )
    has_own_form = any(other.head == head for other in olds)
    facts, cells = [], CellEvidence(pieces, segment, matrices)
    for other in olds:
        assert other.old
        if other.head == head:
            if await pieces.read(segment, partial(digest_prefix, size=other.old.size)) != other.old.digest:
                raise _refusal(other, "it starts like")
        elif other.head in heads:
            raise _refusal(other, "it has, in another form, the first packet of")
        elif not has_own_form and (
            _looks_alike(segment, second, other, matrices) or await cells.shows_copy_of(other)
        ):
            raise _refusal(other, "it looks like a conversion of")
        facts.append(Comparison(other.key, min(segment.end, other.end) if other.head == head else 0))
    return facts


def _looks_alike(segment: Segment, second: int, other: Segment, matrices: Mapping[str, Part]) -> bool:
    """Whether they have an hour of the same cells and times, or one tap began it during the other."""
    ours, theirs = (
        {
            (h.packets, h.fingerprint, h.first_s, h.last_s)
            for h in one.census.hours
            if h.packets >= SHARED_START
        }
        for one in (segment, other)
    )
    spans = ((hour.first_s, max(hour.first_s, hour.last_s - ROTATION_S)) for hour in other.census.hours)
    during = other.tap == segment.tap and any(first_s <= second <= last_s for first_s, last_s in spans)
    # Every boot passes the same seconds of 1970, so there the cells decide, if they can be compared.
    is_left_to_cells = second < DAY_S and (segment.end >= other.end or UNTIMED_DAY in matrices)
    return bool(ours & theirs or (during and not is_left_to_cells and _RICH_FORM.search(other.name)))


def _refusal(other: Segment, likeness: str) -> Refused:
    return Refused(
        f"{likeness} {other.name} (receipt {other.id}), which is no longer kept to compare with, and which "
        "an earlier release knew only by its bytes. A copy of that file has been counted already. "
        "If it has grown since, send it in its first form"
    )
