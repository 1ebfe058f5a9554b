"""How a capture's records are laid out, and what one of them holds, by the same walk that counts them."""

import struct
from dataclasses import dataclass
from enum import IntEnum, auto
from typing import NamedTuple

import numpy as np

from hypersum.capture.formats import ERF_TYPES, Format, header_size, record_size
from hypersum.capture.window import Position, Window
from hypersum.matrix.keys import Section
from hypersum.native import _loops

MAX_RECORD_BYTES = 16 << 20
USUAL_SNAP_LENGTH = 262_144
MAX_FOOTER_BYTES = 256
INTERFACE = struct.Struct("qqQq")  # Link type, snap length, ticks in a second, offset in seconds.
# What the walk can tell of each packet. `start` (of its record), `frame` and `ip` (the IP header that
# counts, if `section` says that it has one) are offsets in `Records.data`. It counts as so many `bytes`:
# its `wire` length, without any mirror's headers.
DETAIL = np.dtype(
    [(name, np.int64) for name in ("start", "frame", "captured", "wire", "link", "second")]
    + [(name, np.uint64) for name in ("ticks", "ticks_per_s", "section")]
    + [("ip", np.int64), ("bytes", np.int64)]
)
EARLIER_S, LATER_S = 86_400, 366 * 86_400  # The steps of a clock that the walk takes for usual.
_LINK_ERF = 197
_RARE_BLOCKS = (0x0A0D0D0A, 0xBAD, 0x40000BAD)  # Beside those with small numbers, and those for local use.


class Stop(IntEnum):
    """Why the native walk returned. It knows these numbers."""

    FULL = 0
    SHORT = auto()
    DOUBT = auto()
    HEADER = auto()
    STATISTICS = auto()
    TOO_LARGE = auto()
    DAMAGED = auto()
    NO_INTERFACE = auto()
    BAD_LINK = auto()
    BAD_ERF_TYPE = auto()
    DEEP = auto()
    NO_WIRE_LENGTH = auto()


class Trust(IntEnum):
    """Which records the native walk counts without a look at what follows them. It knows these numbers."""

    NONE = 0
    FIRST = auto()
    ALL = auto()


class Packet(NamedTuple):
    """Offsets are in its record."""

    record: bytes
    frame: int
    end: int  # Of the frame's captured bytes.
    wire: int
    ip: int | None
    reason: int  # Why it is unaddressed, if it has no `ip`.
    second: int


@dataclass(frozen=True)
class Framing:
    format: Format
    big_endian: bool
    interfaces: bytes

    @property
    def order(self) -> str:
        return ">" if self.big_endian else "<"

    @property
    def header_bytes(self) -> int:
        """What the walk needs of a record to go on."""
        return 12 if self.format == Format.PCAPNG else header_size(self.format)

    @property
    def time_bytes(self) -> int:
        """How much of a pcap or ERF record gives its second."""
        return 8 if self.format == Format.ERF else 4

    @property
    def snap_length(self) -> int:
        """That of a pcap file, or 0."""
        return int(INTERFACE.unpack(self.interfaces)[1])

    def size(self, head: bytes) -> int:
        return record_size(self.format, self.order, head[:16].ljust(16, b"\0"))

    def time_s(self, head: bytes) -> float:
        """That of a pcap or ERF record."""
        first, second = map(int, struct.unpack(self.order + "II", head[:8].ljust(8, b"\0")))
        if self.format == Format.ERF:
            return second + first / 2**32
        return first + min(second / int(INTERFACE.unpack(self.interfaces)[2]), 1)

    def is_header(self, head: bytes) -> bool:
        """Whether a writer could have begun a record so."""
        if len(head) < self.header_bytes or (size := self.size(head)) > MAX_RECORD_BYTES:
            return False
        if self.format == Format.ERF:
            return head[8] & 0x7F in ERF_TYPES and size >= 16
        if self.format == Format.PCAPNG:
            (kind,) = struct.unpack_from(self.order + "I", head)
            return size >= 12 and not size % 4 and (0 < kind < 0x400 or kind >= 2**31 or kind in _RARE_BLOCKS)
        captured, wire = size - self.header_bytes, struct.unpack_from(self.order + "I", head, 12)[0]
        has_erf = (
            INTERFACE.unpack(self.interfaces)[0] == _LINK_ERF
        )  # Its headers and padding aren't on the wire.
        most = wire + MAX_FOOTER_BYTES if wire and not has_erf else USUAL_SNAP_LENGTH
        return bool(captured or wire) and wire <= MAX_RECORD_BYTES and captured <= most

    def is_no_start(self, start: bytes) -> bool:
        """Whether a part of a pcap or ERF record's header shows that no writer gave it."""
        if self.format == Format.ERF:
            return len(start) > 8 and start[8] & 0x7F not in ERF_TYPES
        return self.size(start) > MAX_RECORD_BYTES

    def completed(self, start: bytes) -> Packet | None:
        """What a record would count as, with zeros for any of it that is missing."""
        size = min(self.size(start), MAX_RECORD_BYTES)
        record = start[:size].ljust(size, b"\0")
        return self.packet(record[:-4] + record[4:8] if self.format == Format.PCAPNG else record)

    def packet(self, record: bytes) -> Packet | None:
        """What a whole record would count as."""
        window, detail = Window(Position(), room=1), np.zeros(1, DETAIL)
        data, interfaces = memoryview(record), bytearray(self.interfaces)
        _loops.walk(self.format, self.big_endian, 0, 1, data, interfaces, detail, *window.views, Trust.ALL)
        if not len(window):
            return None
        fields = ["frame", "captured", "wire", "section", "ip", "second"]
        frame, captured, wire, section, ip, second = detail[fields].item()
        if section == Section.UNADDRESSED:
            return Packet(record, frame, frame + captured, wire, None, int(window.buffers[0][0, 0]), second)
        return Packet(record, frame, frame + captured, wire, ip, 0, second)
