"""Copy chosen packets out of captures into one pcapng file.

Packets are found by the same walk that counted them, so a selection copies exactly the packets
that the matrix holds for it.
"""

import struct
from collections.abc import Callable
from typing import BinaryIO

import numpy as np
import numpy.typing as npt

from hypersum.capture.compression import Chunk, Stream
from hypersum.capture.cursor import read_packets
from hypersum.capture.records import USUAL_SNAP_LENGTH
from hypersum.matrix.cells import Words
from hypersum.matrix.keys import Section

# Given one section's keys and epoch hours, one of each for every packet, say which packets to copy.
Wanted = Callable[[Section, Words, npt.NDArray[np.int64]], npt.NDArray[np.bool_]]

APPLICATION = b"hypersum packets"  # Marks a file as a copy, which may be written over.
_END_OF_NANOSECONDS = 2**64 // 10**9  # The year 2554. Later times are written in microseconds.


class PcapngWriter:
    """Writes one section, with an interface for each link type and comment."""

    def __init__(self, file: BinaryIO) -> None:
        self._file = file
        self._interfaces: dict[tuple[int, str, int], int] = {}
        self._block(
            0x0A0D0D0A, struct.pack("<IHHq", 0x1A2B3C4D, 1, 0, -1) + _option(4, APPLICATION) + _option(0, b"")
        )

    def write(self, frame: Chunk, *, link: int, comment: str, time_ns: int, wire_length: int) -> None:
        digits = 9 if time_ns // 10**9 < _END_OF_NANOSECONDS else 6
        if (key := (link, comment, digits)) not in self._interfaces:
            self._interfaces[key] = len(self._interfaces)
            name = comment.encode(errors="replace")[:4096].decode(errors="ignore").encode()
            options = (_option(2, name) if name else b"") + _option(9, bytes([digits])) + _option(0, b"")
            self._block(1, struct.pack("<H2xI", link, 0) + options)
        high, low = divmod(time_ns // 10 ** (9 - digits), 2**32)
        kept = frame[:USUAL_SNAP_LENGTH]  # Wireshark won't open a file with a longer one.
        fields = self._interfaces[key], high, low, len(kept), max(wire_length, len(frame))
        self._block(6, struct.pack("<5I", *fields) + kept + bytes(-len(kept) % 4))

    def _block(self, kind: int, body: bytes) -> None:
        size = struct.pack("<I", len(body) + 12)
        self._file.write(struct.pack("<I", kind) + size + body + size)


def copy_piece(
    stream: Stream,
    carry: bytes | None,
    *,
    last: bool,
    skip: int,
    end: int,
    writer: PcapngWriter,
    wanted: Wanted,
    comment: str = "",
) -> int:
    """Copy a piece's wanted packets with indexes from `skip` up to `end`, in order, and return how many.

    Wireshark shows `comment` as the interface's name.
    """
    copied = 0
    for packets in read_packets(stream, carry, last=last, skip=skip, end=end):
        details = packets.details
        chosen = np.empty(len(details), np.bool_)
        for section, keys in packets.keys.items():
            within = details["section"] == section
            chosen[within] = wanted(section, keys, details["second"][within] // 3600)
        for _, frame, captured, wire, link, second, ticks, ticks_per_s, *_ in details[chosen].tolist():
            # A pcap's fraction can be a whole second or more. It must not move a packet out of its hour.
            time_ns = second * 10**9 + min(ticks * 10**9 // ticks_per_s, 10**9 - 1)
            data = packets.data[frame : frame + captured]
            writer.write(data, link=link, comment=comment, time_ns=time_ns, wire_length=wire)
            copied += 1
    return copied


def _option(code: int, value: bytes) -> bytes:
    return struct.pack("<HH", code, len(value)) + value + bytes(-len(value) % 4)
