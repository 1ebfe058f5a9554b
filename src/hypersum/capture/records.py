"""Walk the records of a capture that arrives in chunks of any size.

The native loop reads packet records. This module reads the headers that describe them, joins
records that span chunks, and words every refusal. Offsets count decompressed bytes.

A power cut can leave zeros from any byte to the end of a file, and the record in which they begin must
not be counted. So zeros at the end of a chunk are held back, as a number, until something follows them.
"""

import struct
from enum import IntEnum, auto

import numpy as np
import numpy.typing as npt
from msgspec import Struct

from hypersum.capture import tails
from hypersum.capture.compression import Chunk, codec_of
from hypersum.capture.formats import (
    MAX_SNIFF_BYTES,
    MIN_SNIFF_BYTES,
    PCAP_MAGICS,
    SECTION_MAGIC,
    Format,
    NotACapture,
    format_of,
    header_size,
    is_text,
    matrix_form,
    other_form,
    record_size,
    sniff_size,
)
from hypersum.capture.window import Window
from hypersum.errors import Refused
from hypersum.native import _loops

MAX_INTERFACES = 65_536  # In one pcapng section.
MAX_RECORD_BYTES = 16 << 20
MAX_TEXT_BYTES = 64 << 10  # After the last record.
USUAL_SNAP_LENGTH = 262_144

# What the walk can tell of each packet. `start` (of its record), `frame` and `ip` (its outermost
# IP header, if `section` says that it has one) are offsets in `Records.data`.
DETAIL = np.dtype(
    [(name, np.int64) for name in ("start", "frame", "captured", "wire", "link", "second")]
    + [(name, np.uint64) for name in ("ticks", "ticks_per_s", "section")]
    + [("ip", np.int64)]
)
NO_DETAILS = bytearray()
_NOTHING = memoryview(b"")
_PCAP_HEADER_BYTES = 24
_INTERFACE = struct.Struct("qqQq")  # Link type, snap length, ticks in a second, offset in seconds.

_LINK_NAMES = {
    6: "Token Ring",
    8: "SLIP",
    10: "FDDI",
    105: "802.11",
    107: "Frame Relay",
    119: "802.11 with Prism header",
    127: "802.11 with radiotap",
    187: "Bluetooth HCI",
    189: "Linux USB",
    192: "PPI around another link type, such as 802.11",
    195: "802.15.4",
    201: "Bluetooth HCI",
    220: "Linux USB",
    227: "SocketCAN",
    249: "USBPcap",
    252: "Wireshark upper PDU",
    253: "Netlink",
    258: "PKTAP",
    288: "USB 2.0",
}


class Stop(IntEnum):
    """Why the native walk returned. It knows these numbers."""

    FULL = 0
    SHORT = auto()
    HEADER = auto()
    TOO_LARGE = auto()
    DAMAGED = auto()
    NO_INTERFACE = auto()
    BAD_LINK = auto()
    BAD_ERF_TYPE = auto()
    ADRIFT = auto()
    DEEP = auto()


_SHORT, _HEADER = int(Stop.SHORT), int(Stop.HEADER)  # An enum's members are slow to look up.
_CAUSES = {
    Stop.TOO_LARGE: "a record claims {size:,} bytes, over the limit of 16 MiB: the file is damaged",
    Stop.DAMAGED: "a record's lengths make no sense: the file is damaged",
    Stop.NO_INTERFACE: "a packet names an interface that was never described: the file is damaged",
    Stop.BAD_LINK: "link type {link} ({name}) is not supported: capture on an Ethernet or IP interface",
    Stop.BAD_ERF_TYPE: "ERF record type {link} is not supported: only Ethernet, POS and IP records are",
    Stop.ADRIFT: "the record before this one runs into what follows it: the file is damaged, "
    "or another capture was appended to one that was cut short",
    Stop.DEEP: "a packet has more than the limit of 4,096 VLAN tags and MPLS labels",
}


class Bookmark(Struct, frozen=True, array_like=True):
    """Where `Records` stands between two chunks. It depends only on the bytes so far."""

    offset: int = 0  # Of `split`.
    split: bytes = b""
    zeros: int = 0
    format: Format | None = None
    begun: bool = False
    big_endian: bool = False
    interfaces: bytes = b""

    def is_possible(self) -> bool:
        """Whether it is safe to go on from. The native walk divides by each interface's ticks in a second."""
        count, odd = divmod(len(self.interfaces), _INTERFACE.size)
        if self.format in (Format.PCAPNG, Format.ERF):
            fits = self.begun
        elif self.format is None:
            fits = not self.begun and not count
        else:
            fits = count == self.begun and (self.begun or _has_pcap_magic(self.split))
        if odd or not fits or min(self.offset, self.zeros) < 0:
            return False
        return all(min(snap, ticks - 1) >= 0 for _, snap, ticks, _ in _INTERFACE.iter_unpack(self.interfaces))


class Records:
    """A cursor over a capture's packets. It needs each chunk only until it is no longer `ready`."""

    def __init__(self, start: Bookmark) -> None:
        self.data = _NOTHING  # Holds the records of the latest `walk`, which end at `at`.
        self.at = 0
        self._rest = _NOTHING  # What follows `data` in the latest chunk.
        self._split = bytearray(start.split)  # The start of a record whose end has not come yet.
        self._zeros = start.zeros  # Held back, after all of those.
        self._data_offset = start.offset
        self._format = Format.PCAPNG if start.format is None else start.format
        self._sniffed = start.format is not None
        self._begun = start.begun  # Whether records come next, and not a pcap's file header.
        self._needed = 1 if self._begun else _PCAP_HEADER_BYTES if self._sniffed else MIN_SNIFF_BYTES
        self._big_endian = start.big_endian
        self._interfaces = bytearray(start.interfaces)
        self._fed_all = False
        self.ready = False  # Whether `walk` can go on without another chunk.
        self.ended = False
        self.cut_short = False

    @property
    def offset(self) -> int:
        return self._data_offset + self.at

    def bookmark(self) -> Bookmark:
        """For a cursor that is not `ready`."""
        return Bookmark(
            offset=self.offset,
            split=bytes(self._split),
            zeros=self._zeros,
            format=self._format if self._sniffed else None,
            begun=self._begun,
            big_endian=self._big_endian,
            interfaces=bytes(self._interfaces),
        )

    def feed(self, chunk: Chunk) -> None:
        """Take the next chunk. An empty one is the capture's end."""
        self._rest, self._fed_all, self.ready = _without_zeros(memoryview(chunk)), not chunk, not self.ended
        if self._rest:
            self._split += self._held_zeros()
            self._zeros = 0
        self._zeros += len(chunk) - len(self._rest)

    def _held_zeros(self, most: int = MAX_RECORD_BYTES + 64) -> bytes:
        """By default, as many as could matter: more would fill any record, and the header after it."""
        return bytes(min(self._zeros, most))

    def walk(
        self, window: Window, limit: int, details: npt.NDArray[np.void] | bytearray = NO_DETAILS
    ) -> None:
        """Append from 0 to `limit` packets that lie together in `data`. Call again while `ready`."""
        if not (whole := self._gather(self._needed)) or not self._begun:
            self._at_an_edge(window, whole=whole)
            return
        stop, self.at, size, link = _loops.walk(
            self._format,
            self._big_endian,
            self.at,
            limit,
            self.data,
            self._interfaces,
            details,
            *window.views,
        )
        self._needed = size if stop == _SHORT and self.at < len(self.data) else 1
        if stop == _SHORT and not self._rest and not self._fed_all:
            self._split += self.data[self.at :]
            self.data, self.ready = self.data[: self.at], False
        elif stop == _HEADER:
            self._read_block(self.data[self.at : self.at + size])
            self.at += size
        elif stop > _HEADER:
            if len(tail := self.data[self.at :]) > MAX_TEXT_BYTES or not is_text(bytes(tail[:12])):
                raise self.refusal(self._explain(Stop(stop), size, link))
            self._needed = MAX_TEXT_BYTES + 1  # It may be text to the end.

    def fill(self, window: Window, packets: int) -> None:
        """Append until the window has `packets`, or for as long as the chunk lasts."""
        while self.ready and (room := packets - len(window)):
            self.walk(window, room)

    def _gather(self, size: int) -> bool:
        """Make `data` hold `size` bytes from `at`, if they have come. Only a split record is copied."""
        if self.at == len(self.data) and not self._split:
            self._data_offset, self.at, self.data, self._rest = self.offset, 0, self._rest, _NOTHING
        if len(self.data) - self.at >= size:
            return True
        self._split += self.data[self.at :]
        missing = max(size - len(self._split), 0)
        self._split += self._rest[:missing]
        self._data_offset, self.at, self.data, self._rest = self.offset, 0, _NOTHING, self._rest[missing:]
        if len(self._split) >= size or self._fed_all:
            self.data, self._split = memoryview(self._split), bytearray()
        return len(self.data) >= size

    def _at_an_edge(self, window: Window, *, whole: bool) -> None:
        """Deal with the file's start, its end, or a chunk's."""
        if not whole and not self._fed_all:
            self.ready = False
        elif not self._sniffed:
            self._sniff()
        elif whole:
            self._read_pcap_header()
        elif not self._complete_with_zeros():
            self._end(window.latest_s)

    def _sniff(self) -> None:
        head = bytes(self.data[:MAX_SNIFF_BYTES]) + self._held_zeros(MAX_SNIFF_BYTES * self._fed_all)
        self._needed = sniff_size(head[:MIN_SNIFF_BYTES])
        if len(head) < self._needed and not self._fed_all:
            return
        head = head[: self._needed]
        if form := matrix_form(head):
            raise NotACapture(f"it is {form}, and no capture: read it with `hypersum.read` in Python")
        if form := other_form(head):
            raise self.refusal(f"it is {form}")
        if (format := format_of(head)) is None:
            if codec_of(head):
                raise self.refusal("it is compressed twice: decompress it once")
            raise NotACapture("offset 0: it is not a pcap, pcapng or ERF capture, or its start is damaged")
        self._format, self._sniffed, self._begun = format, True, format in (Format.PCAPNG, Format.ERF)
        self._needed = 1 if self._begun else _PCAP_HEADER_BYTES

    def _complete_with_zeros(self) -> bool:
        """At the file's end, give the last record the zeros that are held back, if they are its own."""
        tail = bytes(self.data[self.at :])
        if not tail or not self._zeros:
            return False
        size = _PCAP_HEADER_BYTES
        if self._begun:
            size = record_size(self._format, self._order, tail[:16].ljust(16, b"\0"))
        if not 0 < (missing := size - len(tail)) <= self._zeros or size > MAX_RECORD_BYTES:
            return False
        record = tail + bytes(missing)
        # More zeros may have begun anywhere in it. Only a pcapng block's second length rules that out.
        intact = not self._begun or (self._format == Format.PCAPNG and record[4:8] == record[-4:])
        if missing < self._zeros and not intact:
            return False
        self._data_offset, self.at, self.data, self._needed = self.offset, 0, memoryview(record), size
        self._zeros -= missing
        return True

    def _end(self, latest_s: int) -> None:
        """Tell a record that was cut off from one whose damaged length points past the end."""
        rest = bytes(self.data[self.at :])
        self.ready, self.ended, self.cut_short = False, True, bool(rest or self._zeros)
        if len(rest) < 16 or not self._begun or is_text(rest):
            return
        tail = memoryview(rest + self._held_zeros())
        if self._needed > MAX_TEXT_BYTES and is_text(rest[:12]):
            damaged = True
        elif self._format == Format.ERF:
            damaged = tails.erf_is_damaged(tail)
        elif self._format == Format.PCAPNG:
            damaged = tails.pcapng_is_damaged(tail, self._order)
        else:
            damaged = tails.pcap_is_damaged(
                tail,
                self._order,
                header_size=header_size(self._format),
                most_captured=max(_INTERFACE.unpack(self._interfaces)[1], USUAL_SNAP_LENGTH),
                latest_s=latest_s,
            )
        if damaged:
            raise self.refusal(_CAUSES[Stop.DAMAGED])

    def _read_pcap_header(self) -> None:
        magic = bytes(self.data[:4])
        self._big_endian = magic in PCAP_MAGICS
        _, ticks_per_s = PCAP_MAGICS[magic if self._big_endian else magic[::-1]]
        major, minor, snap_length, link = self._unpack("HH8xII", self.data, 4)
        if major != 2:
            raise self.refusal(f"pcap version {major} is not supported")
        if minor < 4 and self._format == Format.PCAP:
            self._format = Format.PCAP_OLD
        # The field's high bits describe the frame check sequence.
        self._interfaces += _INTERFACE.pack(link & 0xFFFF, snap_length, ticks_per_s, 0)
        self.at, self._needed, self._begun = _PCAP_HEADER_BYTES, 1, True

    def _read_block(self, block: memoryview) -> None:
        """Take in a pcapng section header or interface description, whose two lengths agree."""
        if len(block) < 20:
            raise self.refusal(_CAUSES[Stop.DAMAGED])
        if block[:4] == SECTION_MAGIC:
            self._big_endian = block[8] == 0x1A
            if self._unpack("IH", block, 8) != (0x1A2B3C4D, 1):
                raise self.refusal("a section header is damaged, or is not of pcapng version 1")
            self._interfaces.clear()
            return
        if len(self._interfaces) == MAX_INTERFACES * _INTERFACE.size:
            raise self.refusal(f"a section has more than the limit of {MAX_INTERFACES:,} interfaces")
        ticks_per_s, offset_s, at = 10**6, 0, 16
        while at < len(block) - 4 and (option := self._unpack("HH", block, at))[0]:
            value = block[at + 4 : -4][: option[1]]
            if len(value) < option[1]:
                raise self.refusal(_CAUSES[Stop.DAMAGED])
            if option == (9, 1):  # if_tsresol
                ticks_per_s = (2 if value[0] & 0x80 else 10) ** (value[0] & 0x7F)
            elif option == (14, 8):  # if_tsoffset
                (offset_s,) = self._unpack("q", value)
            at += 4 + (len(value) + 3) // 4 * 4
        if ticks_per_s >> 64:
            raise self.refusal(
                "an interface's time resolution is too fine for its timestamps to hold a second"
            )
        self._interfaces += _INTERFACE.pack(*self._unpack("H2xI", block, 8), ticks_per_s, offset_s)

    @property
    def _order(self) -> str:
        return ">" if self._big_endian else "<"

    def _unpack(self, layout: str, data: memoryview, at: int = 0) -> tuple[int, ...]:
        return struct.unpack_from(self._order + layout, data, at)

    def _explain(self, stop: Stop, size: int, link: int) -> str:
        head = bytes(self.data[self.at : self.at + 12])
        if not any(head):
            return "zeros stand where a record should, and more data follows: the file is damaged"
        if self._format != Format.PCAPNG and format_of(head) is not None:
            return "another capture's header follows: give the files one by one, or join them with mergecap"
        return _CAUSES[stop].format(size=size, link=link, name=_LINK_NAMES.get(link, "unknown"))

    def refusal(self, cause: str) -> Refused:
        return Refused(f"offset {self.offset}: {cause}")


def _has_pcap_magic(head: bytes) -> bool:
    return head[:4] in PCAP_MAGICS or head[3::-1] in PCAP_MAGICS


def _without_zeros(chunk: memoryview) -> memoryview:
    """A chunk up to its last byte that isn't zero."""
    step = 256
    while chunk and not chunk[-1]:
        start = max(len(chunk) - step, 0)
        chunk, step = chunk[: start + len(bytes(chunk[start:]).rstrip(b"\0"))], 8 * step
    return chunk
