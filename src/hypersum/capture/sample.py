"""A few of a capture's packets, chosen by their content, by which another capture is seen to share them.

Each packet with a time has a rank, which is a hash of its IP header and its second. A sample has the marks
of those with the lowest ranks. So it tells, for any packet below its last mark, whether the capture has it.
"""

import struct
from collections.abc import Iterable, Iterator, Sequence
from typing import NamedTuple

from msgspec import Struct

SAMPLE_MARKS = 64
MARK = struct.Struct("<3IQ")
US = 10**6  # In a second.
NEVER_US = 2**63 - 1


class Mark(NamedTuple):
    """What is remembered of a packet. native/walk_sample.h makes it."""

    rank: int
    content: int  # A hash of the captured bytes from the IP header on. 0 if it has no addresses.
    number: int  # Its index in the capture.
    time_us: int

    @property
    def order(self) -> tuple[int, int]:
        return self.rank, self.time_us

    @property
    def opening(self) -> int:
        """A hash of the 8 bytes after the IP header, such as the ports. 0 if they weren't captured."""
        return self.content >> 16

    def is_same_as(self, other: "Mark") -> bool:
        """Whether two have one header and microsecond, and one opening if both have any.

        The threads of a tap may each get a flood's header in every microsecond, but with other ports.
        """
        return self.order == other.order and (
            self.opening == other.opening or not (self.opening and other.opening)
        )


class Sample(Struct, frozen=True, array_like=True, gc=False):
    first_us: int  # NEVER_US if no packet has a time.
    last_us: int
    is_ordered: bool  # No packet's second is two or more before that of an earlier packet.
    marks: bytes | None  # In their order. A stored piece has None, since its file has the marks of all.

    @property
    def is_complete(self) -> bool:
        """Whether it marks every packet that has a time."""
        return self.marks is not None and len(self.marks) < SAMPLE_MARKS * MARK.size


class End(Struct, frozen=True, array_like=True):
    """A capture's first or last packet, as far as its receipt knows it. See `ends.py`."""

    number: int
    time_us: int  # The capture's earliest or latest.
    before: bytes  # The identity before it,
    after: bytes  # and after it.


class Query(Struct, frozen=True):
    """Asks for the marks of a capture's first few packets within a time, from an index on."""

    first_us: int = NEVER_US  # By default no packet is within it.
    last_us: int = 0
    first: int = 0
    probes: bytes = b""  # It also asks for the packets, of any time, that may be the same as these.
    # In place of marks, it may ask for so many of `prints.py`: those within the time, and strays near them.
    prints: int = 0
    own_us: tuple[int, int] = 0, NEVER_US  # Packets outside this time are strays.
    ends: tuple[End, ...] = ()  # Each print says whether it is one of these.

    def covers(self, mark: Mark) -> bool:
        return mark.number >= self.first and self.first_us <= mark.time_us <= self.last_us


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
