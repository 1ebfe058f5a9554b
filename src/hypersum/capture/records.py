"""Walk the records of a capture that arrives in chunks of any size.

The native loop reads packet records. This module reads the headers that describe them, joins
records that span chunks, and words every refusal. Offsets count decompressed bytes.
"""

import struct
from enum import IntEnum, auto

import numpy as np
import numpy.typing as npt

from hypersum.capture import tails
from hypersum.capture.compression import Chunk, codec_of
from hypersum.capture.formats import (
    MIN_SNIFF_BYTES,
    PCAP_MAGICS,
    SECTION_MAGIC,
    Format,
    NotACapture,
    format_of,
    sniff_size,
)
from hypersum.capture.window import Window
from hypersum.errors import Refused
from hypersum.native import _loops

MAX_INTERFACES = 65_536  # In one pcapng section.
USUAL_SNAP_LENGTH = 262_144

# What the walk can tell of each packet. `start` (of its record) and `frame` are offsets in `Records.data`.
DETAIL = np.dtype(
    [(name, np.int64) for name in ("start", "frame", "captured", "wire", "link", "second")]
    + [(name, np.uint64) for name in ("ticks", "ticks_per_s", "section")]
)
_NO_DETAILS = bytearray()
_NOTHING = memoryview(b"")
_PCAP_HEADER_BYTES = 24
_INTERFACE = struct.Struct("qqQq")  # Link type, snap length, ticks in a second, offset in seconds.

_LINK_NAMES = {
    6: "Token Ring",
    8: "SLIP",
    10: "FDDI",
    105: "802.11",
    107: "Frame Relay",
    117: "pflog",
    119: "802.11 with Prism header",
    127: "802.11 with radiotap",
    187: "Bluetooth HCI",
    189: "Linux USB",
    192: "PPI",
    195: "802.15.4",
    201: "Bluetooth HCI",
    220: "Linux USB",
    227: "SocketCAN",
    239: "NFLOG",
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
    BAD_TIME = auto()
    DEEP = auto()


_SHORT, _HEADER = int(Stop.SHORT), int(Stop.HEADER)  # An enum's members are slow to look up.
_CAUSES = {
    Stop.TOO_LARGE: "a record claims {size:,} bytes, over the limit of 16 MiB: the file is damaged",
    Stop.DAMAGED: "a record's lengths make no sense: the file is damaged",
    Stop.NO_INTERFACE: "a packet names an interface that was never described: the file is damaged",
    Stop.BAD_LINK: "link type {link} ({name}) is not supported: capture on an Ethernet or IP interface",
    Stop.BAD_ERF_TYPE: "ERF record type {link} is not supported: only Ethernet, POS and IP records are",
    Stop.BAD_TIME: "a timestamp is outside the years 1970 to 9999",
    Stop.DEEP: "a packet has more than the limit of 4,096 VLAN tags and MPLS labels",
}


class Records:
    """A cursor over a capture's packets. It needs each chunk only until it is no longer `ready`."""

    def __init__(self) -> None:
        self.data = _NOTHING  # Holds the records of the latest `walk`, which end at `at`.
        self.at = 0
        self._rest = _NOTHING  # What follows `data` in the latest chunk.
        self._split = bytearray()  # The start of a record whose end has not come yet.
        self._data_offset = 0
        self._needed = MIN_SNIFF_BYTES
        self._format = Format.PCAPNG
        self._sniffed = self._begun = False  # Whether the format is known, and a pcap's header read.
        self._big_endian = False
        self._interfaces = bytearray()
        self._fed_all = False
        self.ready = False  # Whether `walk` can go on without another chunk.
        self.ended = False
        self.cut_short = False

    @property
    def offset(self) -> int:
        return self._data_offset + self.at

    @property
    def size(self) -> int:
        """All the bytes of a capture that has ended."""
        return self._data_offset + len(self.data)

    def feed(self, chunk: Chunk) -> None:
        """Take the next chunk. An empty one is the capture's end."""
        self._rest, self._fed_all, self.ready = memoryview(chunk), not chunk, not self.ended

    def walk(
        self, window: Window, limit: int, details: npt.NDArray[np.void] | bytearray = _NO_DETAILS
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
            raise self.refusal(self._explain(Stop(stop), size, link))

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
        missing = size - len(self._split)
        self._split += self._rest[:missing]
        self._data_offset, self.at, self.data, self._rest = self.offset, 0, _NOTHING, self._rest[missing:]
        if len(self._split) == size or self._fed_all:
            self.data, self._split = memoryview(self._split), bytearray()
        return len(self.data) == size

    def _at_an_edge(self, window: Window, *, whole: bool) -> None:
        """Deal with the file's start, its end, or a chunk's."""
        if not whole and not self._fed_all:
            self.ready = False
        elif not self._sniffed:
            self._sniff()
        elif whole:
            self._read_pcap_header()
        else:
            self._end(window.latest_s)

    def _sniff(self) -> None:
        self._needed = sniff_size(bytes(self.data[:MIN_SNIFF_BYTES]))
        if len(self.data) < self._needed and not self._fed_all:
            return
        if (format := format_of(head := bytes(self.data[: self._needed]))) is None:
            if codec_of(head):
                raise self.refusal("it is compressed twice: decompress it once")
            raise NotACapture("offset 0: it is not a pcap, pcapng or ERF capture, or its start is damaged")
        self._format, self._sniffed, self._begun = format, True, format in (Format.PCAPNG, Format.ERF)
        self._needed = 1 if self._begun else _PCAP_HEADER_BYTES

    def _end(self, latest_s: int) -> None:
        """Tell a record that was cut off from one whose damaged length points past the end."""
        tail = self.data[self.at :]
        self.ready, self.ended, self.cut_short = False, True, len(tail) > 0
        if len(tail) < 16 or not self._begun:
            return
        order = ">" if self._big_endian else "<"
        if self._format == Format.ERF:
            damaged = tails.erf_is_damaged(tail)
        elif self._format == Format.PCAPNG:
            damaged = tails.pcapng_is_damaged(tail, order)
        else:
            _, snap_length, ticks_per_s, _ = _INTERFACE.unpack(self._interfaces)
            damaged = tails.pcap_is_damaged(
                tail,
                order,
                header_size=16 if self._format == Format.PCAP else 24,
                most_captured=max(snap_length, USUAL_SNAP_LENGTH),
                ticks_per_s=ticks_per_s,
                latest_s=latest_s,
            )
        if damaged:
            raise self.refusal(_CAUSES[Stop.DAMAGED])

    def _read_pcap_header(self) -> None:
        magic = bytes(self.data[:4])
        self._big_endian = magic in PCAP_MAGICS
        _, ticks_per_s = PCAP_MAGICS[magic if self._big_endian else magic[::-1]]
        major, snap_length, link = self._unpack("H10xII", self.data, 4)
        if major != 2:
            raise self.refusal(f"pcap version {major} is not supported")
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

    def _unpack(self, layout: str, data: memoryview, at: int = 0) -> tuple[int, ...]:
        return struct.unpack_from((">" if self._big_endian else "<") + layout, data, at)

    def _explain(self, stop: Stop, size: int, link: int) -> str:
        head = bytes(self.data[self.at : self.at + 12])
        if not any(head):
            return "zeros stand where a record should: the file is damaged, as after a power cut"
        if self._format != Format.PCAPNG and format_of(head) is not None:
            return "another capture's header follows: give the files one by one, or join them with mergecap"
        return _CAUSES[stop].format(size=size, link=link, name=_LINK_NAMES.get(link, "unknown"))

    def refusal(self, cause: str) -> Refused:
        return Refused(f"offset {self.offset}: {cause}")
