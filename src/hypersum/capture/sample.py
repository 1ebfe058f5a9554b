"""A few of a capture's packets, chosen by their content, by which another capture is seen to share them.

Each packet with a time has a rank, which is a hash of its IP header and its second. A sample has the marks
of those with the lowest ranks. So it tells, for any packet below its last mark, whether the capture has it.
"""

import struct
from bisect import bisect_left
from collections.abc import Iterable, Iterator, Sequence
from typing import NamedTuple

from msgspec import Struct

from hypersum.capture.holes import Holes

SAMPLE_MARKS = 64
MARK = struct.Struct("<3IQ")
US = 10**6  # In a second.
HOUR_US, DAY_US = 3600 * US, 86400 * US
NEVER_US = 2**63 - 1
Ranges = dict[int, Holes]  # Some of a capture's records: by a day's number, the ranges of their indexes.


class Mark(NamedTuple):
    """What is remembered of a packet. native/walk_sample.h makes it."""

    rank: int
    content: int  # A hash of the captured bytes from the IP header on. 0 if it has no addresses.
    number: int  # Its index in the capture.
    time_us: int

    @property
    def record(self) -> tuple[int, int, int]:
        """What is the same in every capture that has this very record."""
        return self.rank, self.content, self.time_us


class Sample(Struct, frozen=True, array_like=True, gc=False):
    first_us: int  # NEVER_US if no packet has a time.
    last_us: int
    is_ordered: bool  # No packet's second is two or more before that of an earlier packet.
    marks: bytes | None  # In their order. A stored piece has None, since its file has the marks of all.

    @property
    def is_complete(self) -> bool:
        """Whether it marks every packet that has a time."""
        return self.marks is not None and len(self.marks) < SAMPLE_MARKS * MARK.size

    def has(self, mark: Mark) -> bool | None:
        """Whether its capture has a record with another capture's mark. None if it can't tell."""
        if not self.first_us <= mark.time_us <= self.last_us:
            return False
        if self.marks is None:
            return None
        marks = self.marks
        if MARK.pack(*mark)[:8] in marks and any(mark.record == one.record for one in read_marks(marks)):
            return True
        is_below = self.is_complete or mark[::3] < MARK.unpack_from(marks, -MARK.size)[::3]
        return False if is_below else None


class Ranks(Struct, frozen=True, array_like=True, gc=False):
    """All of a capture's ranks below a bound, which tell of far more records than its sample does."""

    below: int = 0
    rising: bytes = b""  # Of 32 bits each.

    def lacks(self, mark: Mark) -> bool:
        ranks = memoryview(self.rising).cast("I")
        at = bisect_left(ranks, mark.rank)
        return mark.rank < self.below and (at == len(ranks) or ranks[at] != mark.rank)


class Query(Struct, frozen=True):
    """Asks about a piece's records in some times: for their prints, some marks, or their ranks."""

    times: Holes  # Half-open ranges of microseconds, at least one.
    ranges: Ranges = {}
    probes: bytes = b""  # Marks. Each is answered once at most.
    ranks_below: int = 0  # It asks for each of those once, in order.


def read_marks(data: bytes) -> Iterator[Mark]:
    return map(Mark._make, MARK.iter_unpack(data))


def packed_marks(marks: Iterable[Mark]) -> bytes:
    return b"".join(MARK.pack(*mark) for mark in marks)


def lowest(data: bytes) -> bytes:
    """Return the marks that a sample keeps of these."""
    marks = sorted(
        (rank, time_us, number, content) for rank, content, number, time_us in MARK.iter_unpack(data)
    )
    return b"".join(
        MARK.pack(rank, content, at, time_us) for rank, time_us, at, content in marks[:SAMPLE_MARKS]
    )


def joined(samples: Sequence[Sample | None]) -> Sample | None:
    """Return the sample of a file, from those of its pieces in their order."""
    whole, marks = Sample(NEVER_US, 0, True, None), list[bytes | None]()
    for one in samples:
        if one is None:
            return None
        is_ordered = whole.is_ordered and one.is_ordered and one.first_us // US + 2 > whole.last_us // US
        whole = Sample(min(whole.first_us, one.first_us), max(whole.last_us, one.last_us), is_ordered, None)
        marks.append(one.marks)
    if len(samples) == 1:
        return samples[0]
    kept = None if None in marks else lowest(b"".join(filter(None, marks)))
    return Sample(whole.first_us, whole.last_us, whole.is_ordered, kept)
