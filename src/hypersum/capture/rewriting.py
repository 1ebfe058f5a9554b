"""What `editcap` may have done to a packet over several copies, where no identity foresees it.

Each copy takes a binary time down to a nanosecond, and down again to a tick. So all times fall in step,
while those of two taps on one link differ by chance. See journal/rewritten-copies.md.
"""

import struct
from collections.abc import Iterable, Iterator, Sequence
from itertools import dropwhile
from typing import NamedTuple

import numpy as np
import numpy.typing as npt
from xxhash import xxh3_64_intdigest

from hypersum.capture.census import PCAP_END_S
from hypersum.capture.compression import Chunk
from hypersum.capture.formats import Format
from hypersum.capture.framing import INTERFACE, Framing, Trust
from hypersum.capture.window import Position, Window
from hypersum.native import _loops

GENERATIONS = 8  # Copies of copies. With no limit, any steady difference between two clocks would pass.
PFLOG, NFLOG = 117, 239
_PFLOG_NUMBERS = range(44, 60, 4)  # Where its header has numbers of users and processes.
_COOKED = {113: (14, 16), 276: (0, 20)}  # By link type, where the protocol is, and where the header ends.
SWAPPED_LINKS = (PFLOG, NFLOG, *_COOKED)  # Their frames may depend on the writer's byte order.
_CAN = b"\0\x0c", b"\0\x0d"  # These frames begin with an id in the writer's byte order.
_US, _NS = 10**6, 10**9
_EXACT_PER_S = 512  # These parts of a second are whole nanoseconds, so no rounding crosses one.
_OVERFLOWING_PER_S = 2**64 // _NS + 1
_NO_TIME = 2**64 - 1
_OBSOLETE_BLOCK, _SIMPLE_BLOCK = 2, 3


class Sample(NamedTuple):
    """All that an identity takes from a packet. One with no time has the second before it, and no ticks."""

    link: int
    wire: int
    second: int
    ticks: int
    ticks_per_s: int
    frame: bytes

    @property
    def is_rounded(self) -> bool:
        """Whether `editcap` changes some times of this resolution."""
        return self.ticks_per_s > _EXACT_PER_S and self.ticks_per_s.bit_count() == 1

    @property
    def is_dated_1970(self) -> bool:
        return not (self.second or self.ticks)

    @property
    def overflows(self) -> bool:
        """Whether its ticks are so fine that `editcap` 4.0 loses their high bits."""
        return self.ticks_per_s >= _OVERFLOWING_PER_S

    def overflowed(self, per_s: int) -> int:
        """The ticks that it then has in a copy."""
        return self.ticks * _NS % 2**64 // self.ticks_per_s * per_s // _NS

    def ticks_at(self, per_s: int) -> tuple[int, int]:
        """The first and the last tick of another resolution that would be written as its own."""
        first, end = (-(-ticks * per_s // self.ticks_per_s) for ticks in (self.ticks, self.ticks + 1))
        return first, end - 1


def samples(data: Chunk, details: npt.NDArray[np.void]) -> Iterator[Sample]:
    for _, at, size, wire, link, second, ticks, per_s, *_ in details.tolist():
        yield Sample(link, wire, second, ticks, per_s, bytes(data[at : at + size]))


def in_other_order(link: int, frame: bytes) -> bytes:
    """Return a frame with its log header or CAN id as a machine of the other byte order has it."""
    if link not in SWAPPED_LINKS:
        return frame
    other = bytearray(frame)
    for at in _PFLOG_NUMBERS if link == PFLOG and frame else ():
        if at + 4 <= min(len(frame), frame[0]):
            other[at : at + 4] = frame[at : at + 4][::-1]
    protocol, at = _COOKED.get(link, (0, len(frame)))
    if frame[protocol : protocol + 2] in _CAN and at + 4 <= len(frame):
        other[at : at + 4] = frame[at : at + 4][::-1]
    if link == NFLOG and len(frame) >= 8:
        own, wanted = ("<HH", ">HH") if frame[6] else (">HH", "<HH")  # The first attribute's type is small.
        at = length = 4
        while length >= 4 and at + 4 <= len(frame):
            length, kind = struct.unpack_from(own, frame, at)
            struct.pack_into(wanted, other, at, length, kind)
            at += length + -length % 4
    return bytes(other)


def frames_sum(packets: Iterable[Sample], first: int = 0) -> int:
    """Return a hash of the packets from an index on, without their times and their writer's byte order."""
    frames = (min(one.frame, in_other_order(one.link, one.frame)) for one in packets)
    return sum(xxh3_64_intdigest(frame, index) for index, frame in enumerate(frames, first)) % 2**64


def shows_rewriting(packets: Sequence[Sample]) -> bool:
    """Whether `editcap` may change one of these, or may have. A clock can start at 0, but doesn't return."""
    return any(
        one.is_rounded or one.overflows or one.frame != in_other_order(one.link, one.frame) for one in packets
    ) or any(one.is_dated_1970 for one in dropwhile(lambda one: one.is_dated_1970, packets))


def is_changeable(interfaces: bytes | bytearray) -> bool:
    """Whether a copy may change the packets of one of these in ways that no identity foresees."""
    each = (Sample(link, 0, 0, 0, per_s, b"") for link, _, per_s, _ in INTERFACE.iter_unpack(interfaces))
    return any(one.link in SWAPPED_LINKS or one.is_rounded or one.overflows for one in each)


def wrapped_heads(first: Sample, block: Chunk, framing: Framing) -> tuple[bytes, ...]:
    """Return the head of a copy as pcap, if the first packet's `block` has a time that doesn't fit in one."""
    if framing.format != Format.PCAPNG or 0 <= first.second < PCAP_END_S:
        return ()
    order = framing.order
    if (kind := struct.unpack_from(f"{order}I", block)[0]) == _SIMPLE_BLOCK:
        return ()
    number, high, low = struct.unpack_from(order + ("H2xII" if kind == _OBSOLETE_BLOCK else "III"), block, 8)
    *_, per_s, offset_s = INTERFACE.unpack_from(framing.interfaces, number * INTERFACE.size)
    time_us = (high << 32 | low) * _US // per_s + offset_s * _US
    return (_head(first, time_us % (PCAP_END_S * _US), first.frame),)


def near_heads(first: Sample) -> tuple[bytes, ...]:
    """Return the heads that a capture's copies and originals may have, or none if there is no sign of any."""
    frames = {first.frame, in_other_order(first.link, first.frame)}
    if not (first.is_rounded or first.is_dated_1970 or first.overflows or first.link in SWAPPED_LINKS):
        return ()
    per_s, reach = first.ticks_per_s, GENERATIONS * first.is_rounded
    near = (first.ticks + steps * (1 + per_s // _NS) for steps in range(-reach, reach + 1))
    times = {
        first.second * _US + ticks * _US // per_s if first.second >= 0 else _NO_TIME
        for ticks in near
        if ticks * _EXACT_PER_S // per_s == first.ticks * _EXACT_PER_S // per_s
    }
    if first.overflows and first.second >= 0:
        times.update(first.second * _US + first.overflowed(one) * _US // one for one in (per_s, _US))
    times.update([_NO_TIME] * first.is_dated_1970)
    return tuple(sorted({_head(first, time_us, frame) for time_us in times for frame in frames}))


def _head(packet: Sample, time_us: int, frame: bytes) -> bytes:
    """Only the walk makes identities, so it is given a pcapng block with this packet."""
    padded, window = frame + bytes(-len(frame) % 4), Window(Position(), 1)
    size = len(padded) + 32
    fields = struct.pack("<7I", 6, size, 0, *divmod(time_us, 2**32), len(frame), packet.wire)
    block, interface = fields + padded + struct.pack("<I", size), INTERFACE.pack(packet.link, 0, _US, 0)
    _loops.walk(
        Format.PCAPNG,
        False,
        0,
        1,
        memoryview(block),
        bytearray(interface),
        bytearray(),
        *window.views,
        Trust.ALL,
    )
    return window.position.identity


def are_forms(ours: Sequence[Sample], theirs: Sequence[Sample]) -> bool:
    """Whether two runs of packets differ only as copies of one original do."""
    pairs = zip(ours, theirs, strict=True)
    if any(a.wire != b.wire or a.frame not in (b.frame, in_other_order(b.link, b.frame)) for a, b in pairs):
        return False
    return any(
        all(_becomes(a, b, copies) for a, b in zip(*order, strict=True))
        for copies in range(GENERATIONS + 1)
        for order in ((ours, theirs), (theirs, ours))
    )


def _becomes(earlier: Sample, later: Sample, copies: int) -> bool:
    """Whether one's time is the other's after so many copies. Either may since have been made decimal."""
    pair = earlier, later
    if not earlier.ticks:  # It may be untimed. A copy of an impossible time has whatever fits in a pcap.
        return True
    if earlier.second % PCAP_END_S != later.second % PCAP_END_S:
        return False
    if earlier.overflows and earlier.overflowed(later.ticks_per_s) == later.ticks:
        return True
    if not (per_s := max(one.ticks_per_s * one.is_rounded for one in pair)):
        return earlier.ticks * _US // earlier.ticks_per_s == later.ticks * _US // later.ticks_per_s
    (lo, hi), (later_lo, later_hi) = earlier.ticks_at(per_s), later.ticks_at(per_s)
    for _ in range(copies):
        lo, hi = (ticks * _NS // per_s * per_s // _NS for ticks in (lo, hi))
    return max(lo, later_lo) <= min(hi, later_hi)
