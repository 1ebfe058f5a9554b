"""Walk the records of a capture that arrives in chunks of any size.

The native loop reads packet records. This module reads the headers that describe them, joins
records that span chunks, and words every refusal. Offsets count decompressed bytes.

A power cut can leave zeros from any byte to the end of a file. So zeros at the end of a chunk are held
back, as a number, until something follows them. A record is held back until the next one's header has come,
and `doubts` judges it if that is unusual or never comes.
"""

import struct

import numpy as np
import numpy.typing as npt
from msgspec import Struct

from hypersum.capture.census import COUNTING_RULE, TRUSTING_RULE, Statement
from hypersum.capture.compression import Chunk, codec_of
from hypersum.capture.doubts import NONSENSE, Damage, Doubt, Verdict, check_left_over
from hypersum.capture.drops import read_statement
from hypersum.capture.formats import (
    MAX_SNIFF_BYTES,
    MIN_SNIFF_BYTES,
    PCAP_MAGICS,
    SECTION_MAGIC,
    Format,
    NotACapture,
    format_of,
    is_text,
    matrix_form,
    misread_form,
    other_form,
    sniff_size,
)
from hypersum.capture.framing import (
    DETAIL,
    INTERFACE,
    MAX_RECORD_BYTES,
    USUAL_SNAP_LENGTH,
    Framing,
    Stop,
    Trust,
)
from hypersum.capture.statements import MOST_STATEMENTS, bounded
from hypersum.capture.streams import without_zeros
from hypersum.capture.window import Position, Window
from hypersum.errors import Refused
from hypersum.native import _loops

__all__ = ["DETAIL", "NO_DETAILS", "USUAL_SNAP_LENGTH", "Bookmark", "Records"]

MAX_INTERFACES = 65_536  # In one pcapng section.
MAX_TEXT_BYTES = 64 << 10  # After the last record.

NO_DETAILS = bytearray()
_NOTHING = memoryview(b"")
_PCAP_HEADER_BYTES, _LINK_TYPE_AT = 24, 20

# Releases up to 0.7.0 stored such files, and those must still be read as they were.
_NO_WIRE_LENGTH = "damaged: a record holds a packet's headers, but has the wire length of 0 that marks filler"

_LINK_NAMES = {
    6: "Token Ring",
    8: "SLIP",
    10: "FDDI",
    105: "802.11",
    107: "Frame Relay",
    119: "802.11 with Prism header",
    127: "802.11 with radiotap",
    149: "private, and not PKTAP around a supported one",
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
    258: "PKTAP around another link type, such as 802.11",
    288: "USB 2.0",
}

_SHORT, _DOUBT, _HEADER = int(Stop.SHORT), int(Stop.DOUBT), int(Stop.HEADER)  # An enum's are slow to look up.
_STATISTICS = int(Stop.STATISTICS)
_CAUSES = {
    Stop.TOO_LARGE: "a record claims {size:,} bytes, over the limit of 16 MiB: the file is damaged",
    Stop.DAMAGED: NONSENSE,
    Stop.NO_INTERFACE: "a packet names an interface that was never described: the file is damaged",
    Stop.BAD_LINK: "link type {link} ({name}) is not supported: capture on an Ethernet or IP interface",
    Stop.BAD_ERF_TYPE: "ERF record type {link} is not supported: only Ethernet, POS and IP records are",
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
        count, odd = divmod(len(self.interfaces), INTERFACE.size)
        if self.format in (Format.PCAPNG, Format.ERF):
            fits = self.begun
        elif self.format is None:
            fits = not self.begun and not count
        else:
            fits = count == self.begun and (self.begun or _has_pcap_magic(self.split))
        if odd or not fits or min(self.offset, self.zeros) < 0:
            return False
        return all(min(snap, ticks - 1) >= 0 for _, snap, ticks, _ in INTERFACE.iter_unpack(self.interfaces))


class Records:
    """A cursor over a capture's packets. It needs each chunk only until it is no longer `ready`."""

    def __init__(self, start: Bookmark, rule: int = COUNTING_RULE, *, mirror: bool = False) -> None:
        self._mirror = mirror
        self._trusting = rule <= TRUSTING_RULE
        self._trust = self._usual_trust = int(Trust.ALL if self._trusting else Trust.NONE)
        self._chunk = _NOTHING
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
        self.misread_form = ""  # Why it is refused if it is new, though a stored one is read.
        self.left_over = 0  # The bytes at the file's end that are no whole record.
        self.sure = b""  # The identity before the last packet, if that one's payload may be overwritten.
        self.before_last = Position()  # Before the last record.
        self._stated = list[Statement]()
        self.may_grow = False  # Whether the file's writer may yet fill in the zeros at its end.

    @property
    def cut_short(self) -> bool:
        return self.left_over > 0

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
        self._rest, self._fed_all, self.ready = without_zeros(memoryview(chunk)), not chunk, not self.ended
        self._chunk = self._rest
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
        start = self.at
        stop, self.at, size, link = _loops.walk(
            self._format,
            self._big_endian,
            self.at,
            limit,
            self.data,
            self._interfaces,
            details,
            *window.views,
            self._trust,
            self._mirror,
        )
        judged, self._trust = self._trust == Trust.FIRST and self.at == start, self._usual_trust
        self._needed = size if stop == _SHORT and self.at < len(self.data) else 1
        if stop == _SHORT and not self._rest and not self._fed_all:
            self._split += self.data[self.at :]
            self.data, self.ready = self.data[: self.at], False
        elif stop == _DOUBT:
            self._settle(window)
        elif stop == _HEADER:
            self._read_block(self.data[self.at : self.at + size])
            self.at += size
        elif stop == _STATISTICS:
            block = bytes(self.data[self.at : self.at + size])
            if statement := read_statement(block, self.framing, window.latest_s):
                self._stated.append(statement)
                if len(self._stated) > 4 * MOST_STATEMENTS:  # So few steps are spent on each.
                    self._stated = [*self.stated]
            self.at += size
        elif stop == Stop.NO_WIRE_LENGTH:
            self.misread_form = self.misread_form or _NO_WIRE_LENGTH
            self.at += size
        elif stop > _HEADER:
            if judged or len(tail := self.data[self.at :]) > MAX_TEXT_BYTES or not is_text(bytes(tail[:12])):
                raise self.refusal(self._explain(Stop(stop), size, link))
            self._needed = MAX_TEXT_BYTES + 1  # It may be text to the end.

    @property
    def stated(self) -> tuple[Statement, ...]:
        """The statements since its bookmark."""
        return bounded(self._stated)

    def fill(self, window: Window, packets: int) -> None:
        """Append until the window has `packets`, or for as long as the chunk lasts."""
        while self.ready and (room := packets - len(window)):
            self.walk(window, room)

    def _gather(self, size: int) -> bool:
        """Make `data` hold `size` bytes from `at`, if they have come. Only a split record is copied."""
        if self.at == len(self.data) and not self._split:
            self._data_offset, self.at, self.data, self._rest = self.offset, 0, self._rest, _NOTHING
        if (left := len(self.data) - self.at) >= size:
            return True
        if self._rest and not self._split and left <= (taken := len(self._chunk) - len(self._rest)):
            # What is left of the copy came from the chunk, so the walk can go on in that.
            self._data_offset, self.at = self.offset, 0
            self.data, self._rest = self._chunk[taken - left :], _NOTHING
            return self._gather(size)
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
        elif not self._take_last(window):
            self._end(window)

    def _sniff(self) -> None:
        head = bytes(self.data[:MAX_SNIFF_BYTES])
        if self._fed_all and len(head) >= len(SECTION_MAGIC):  # Zeros may have taken a magic, or all of it.
            head += self._held_zeros(MAX_SNIFF_BYTES)
        self._needed = sniff_size(head[:MIN_SNIFF_BYTES], trusting=self._trusting)
        if len(head) < self._needed and not self._fed_all:
            return
        head = head[: self._needed]
        if form := matrix_form(head):
            raise NotACapture(
                f"offset 0: it is {form}, and no capture: read it with `hypersum.read` in Python"
            )
        if form := other_form(head):
            raise self.refusal(f"it is {form}")
        if (format := format_of(head, trusting=self._trusting)) is None:
            if codec_of(head):
                raise self.refusal("it is compressed twice: decompress it once")
            raise NotACapture("offset 0: it is not a pcap, pcapng or ERF capture, or its start is damaged")
        self._format, self._sniffed, self._begun = format, True, format in (Format.PCAPNG, Format.ERF)
        self._needed = 1 if self._begun else _PCAP_HEADER_BYTES

    @property
    def framing(self) -> Framing:
        return Framing(self._format, self._big_endian, bytes(self._interfaces))

    def _settle(self, window: Window) -> None:
        """Have the walk count the whole record at `at`, unless more must come first, or the file's end."""
        framing, data = self.framing, self.data[self.at :]
        size = framing.size(bytes(data[:16]))
        head = bytes(data[size : size + 24][: framing.header_bytes])
        wanted = size + (max(framing.size(head), len(head)) if framing.is_header(head) else len(head))
        self._needed = max(wanted, size + MAX_TEXT_BYTES + 1) if is_text(head) else wanted
        if len(data) >= self._needed:
            try:
                Doubt(framing, bytes(data[:size]), window.position).check_before(bytes(data[size:wanted]))
            except Damage as damage:
                raise self.refusal(damage.cause, damage.at) from None
            self._trust, self._needed = Trust.FIRST, 1

    def _take_last(self, window: Window) -> bool:
        """At the file's end, have the walk count one more record, with any zeros that are its own."""
        tail, framing = bytes(self.data[self.at :]), self.framing
        size = framing.size(tail) if self._begun else _PCAP_HEADER_BYTES
        missing = size - len(tail)
        if not tail or missing > self._zeros or not framing.header_bytes <= size <= MAX_RECORD_BYTES:
            return False
        record = tail[:size].ljust(size, b"\0")
        # Only a pcapng block's second length shows that the zeros didn't begin earlier.
        intact = not self._begun or (self._format == Format.PCAPNG and record[4:8] == record[-4:])
        if self._trusting:
            if missing <= 0 or (missing < self._zeros and not intact):
                return False
        elif not self._begun:
            if len(tail) <= _LINK_TYPE_AT and missing < self._zeros:
                return False
        else:
            if (is_text(tail[:12]) and is_text(tail)) or not (intact or self._is_record(record, missing)):
                return False
            if not self._counts_last(window, record, tail[size:] + self._held_zeros()[max(missing, 0) :]):
                return False
            self._trust = Trust.FIRST
        if missing > 0:
            self._data_offset, self.at, self.data = self.offset, 0, memoryview(record)
            self._zeros -= missing
        self._needed = size
        return True

    def _is_record(self, record: bytes, missing: int) -> bool:
        """Whether bytes of the size that their header claims can be a whole pcap or ERF record."""
        is_empty = len(record) == self.framing.header_bytes and any(record) and missing == self._zeros
        return self._format != Format.PCAPNG and (self.framing.is_header(record) or is_empty)

    def _counts_last(self, window: Window, record: bytes, rest: bytes) -> bool:
        framing, before = self.framing, window.position
        doubt, size = Doubt(framing, record, before), framing.size(rest)
        try:
            # Its follower ends in zeros, and is judged next.
            if framing.is_header(rest) and size <= len(rest) and not is_text(rest.rstrip(b"\0")):
                doubt.check_before(rest[:size])
                return True
            verdict = doubt.judge_last(rest[: len(rest.rstrip(b"\0")) + USUAL_SNAP_LENGTH])
        except Damage as damage:
            raise self.refusal(damage.cause, damage.at) from None
        if verdict == Verdict.UNSURE and self.may_grow and rest:
            return False
        self.sure = before.identity if verdict == Verdict.UNSURE else b""
        self.before_last = before
        return verdict != Verdict.SPOILED

    def _end(self, window: Window) -> None:
        """Tell a record that was cut off from damage that points past the end."""
        rest = bytes(self.data[self.at :])
        self.ready, self.ended, self.left_over = False, True, len(rest) + self._zeros
        if self._trusting or not self._begun or is_text(rest):
            return
        try:
            check_left_over(self.framing, rest, self._zeros, window.position)
        except Damage as damage:
            raise self.refusal(damage.cause, damage.at) from None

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
        self.misread_form = misread_form(magic, link & 0xFFFF)
        self._interfaces += INTERFACE.pack(link & 0xFFFF, snap_length, ticks_per_s, 0)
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
        if len(self._interfaces) == MAX_INTERFACES * INTERFACE.size:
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
        self._interfaces += INTERFACE.pack(*self._unpack("H2xI", block, 8), ticks_per_s, offset_s)

    def _unpack(self, layout: str, data: memoryview, at: int = 0) -> tuple[int, ...]:
        return struct.unpack_from("<>"[self._big_endian] + layout, data, at)

    def _explain(self, stop: Stop, size: int, link: int) -> str:
        head = bytes(self.data[self.at : self.at + 12])
        if not any(head):
            return "zeros stand where a record should, and more data follows: the file is damaged"
        if self._format != Format.PCAPNG and format_of(head) is not None:
            return "another capture's header follows: give the files one by one, or join them with mergecap"
        if self._format not in (Format.PCAPNG, Format.ERF) and size > 16 and self._lacks_wire_length():
            return (
                "a record holds a packet, but has the wire length of 0 that marks filler: the file is damaged"
            )
        return _CAUSES[stop].format(size=size, link=link, name=_LINK_NAMES.get(link, "unknown"))

    def _lacks_wire_length(self) -> bool:
        return bytes(self.data[self.at + 12 : self.at + 16]) == bytes(4)

    def refusal(self, cause: str, further: int = 0) -> Refused:
        return Refused(f"offset {self.offset + further}: {cause}")


def _has_pcap_magic(head: bytes) -> bool:
    return head[:4] in PCAP_MAGICS or head[3::-1] in PCAP_MAGICS
