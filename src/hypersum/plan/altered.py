"""Copies that differ in too few packets for a sample to show. The sums in their receipts do."""

import struct

from hypersum.capture.sample import read_marks
from hypersum.plan.receipt import Receipt, Segment

_SUMS = struct.Struct("<2Q")  # An identity: see native/walk_identity.h.


def is_altered_copy(new: Receipt, earlier: Receipt, shared: int) -> bool:
    """The two begin with the same `shared` packets."""
    own, other = new.segment, earlier.segment
    if own.parent or other.parent or other.old or not new.hours:
        return False
    if own.days != other.days:  # A deletion may have left just a first packet that a conversion has moved.
        return not other.census.sample and own.head != other.head and bool(_rests(own) & _rests(other))
    # The end of one is the other's in another order. A last packet alone may have been spoiled by a cut.
    return 0 < shared < own.end - 1 and own.end == other.end and _have_same_packets(own, other)


def _rests(segment: Segment) -> set[tuple[int, ...]]:
    """Return its `start` and its identity as they would be without its first packet."""
    identities = filter(None, (segment.start, segment.identity)) if segment.end > 1 and segment.head else ()
    pairs = (zip(_SUMS.unpack(one), _SUMS.unpack(segment.head), strict=True) for one in identities)
    return {tuple((whole - first) % 2**64 for whole, first in own) for own in pairs}


def _have_same_packets(*segments: Segment) -> bool:
    """Whether two agree in all that their receipts know and no order changes."""
    hours = {
        tuple((h.first_s, h.last_s, h.packets, h.fingerprint) for h in one.census.hours) for one in segments
    }
    samples = [sample for one in segments if (sample := one.census.sample) and sample.marks]
    marks = {(one.first_us, one.last_us, *(m.order for m in read_marks(one.marks or b""))) for one in samples}
    return len(samples) == len(segments) and len(hours) == len(marks) == 1
