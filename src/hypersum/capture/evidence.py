"""Copies of chosen packets, and the pcapng file that they are written to."""

import struct
from collections.abc import Sequence
from typing import BinaryIO

import numpy as np
import numpy.typing as npt
from msgspec import Struct

from hypersum.capture.byte_order import NFLOG, PFLOG, SWAPPED_LINKS, in_other_order
from hypersum.capture.compression import Chunk
from hypersum.capture.cursor import Column, describe
from hypersum.capture.records import USUAL_SNAP_LENGTH
from hypersum.native import _loops

Numbers = npt.NDArray[np.int64]

APPLICATION = b"hypersum packets"  # Marks a file as a copy, which may be written over.
# The columns of `Copies.table`. The first four put packets in order: by time, and then as they were captured.
SECOND, NANOSECOND, CAPTURE, INDEX, LINK, WIRE, SIZE, OFFSET = range(COLUMNS := 8)
_END_OF_NANOSECONDS = 2**64 // 10**9  # The year 2554. Later times are written in microseconds.


class Copies(Struct, frozen=True):
    table: Numbers  # A row for each packet.
    frames: Chunk

    @classmethod
    def of(cls, data: Chunk, details: npt.NDArray[np.void], capture: int, indexes: Numbers) -> "Copies":
        """`capture` is any number that tells captures apart, and `indexes` are the packets' places in it."""
        size, wire = details["captured"], details["wire"]
        nanoseconds = describe(data, details)[Column.NANOSECOND].view(np.int64)
        columns = (details["second"], nanoseconds, capture, indexes, details["link"], np.maximum(wire, size))
        # Wireshark won't open a file with a longer frame.
        frames = np.minimum(size, USUAL_SNAP_LENGTH), details["frame"]
        copies = cls(np.column_stack(np.broadcast_arrays(*columns, *frames)), data)[:]
        links, has_no_ip = details["link"], details["ip"] == details["frame"]  # As CAN frames have none.
        swapped = np.isin(links, SWAPPED_LINKS) & (has_no_ip | np.isin(links, (PFLOG, NFLOG)))
        for at in np.flatnonzero(swapped).tolist():
            start, end, _, on_wire, link, *_ = details[at].tolist()
            length, offset = copies.table[at, [SIZE, OFFSET]].tolist()
            frame = memoryview(copies.frames)[offset : offset + length]
            if _is_big_endian(link, frame, bytes(data[start:end]), on_wire):
                frame[:] = in_other_order(link, bytes(frame))
        return copies

    @classmethod
    def in_order(cls, parts: Sequence["Copies"]) -> "Copies":
        table = np.concatenate([part.table for part in parts])
        starts = np.cumsum([0, *(len(part.frames) for part in parts[:-1])])
        table[:, OFFSET] += np.repeat(starts, list(map(len, parts)))
        order = np.lexsort(table[:, INDEX::-1].T)
        return cls(table.take(order, axis=0), b"".join(part.frames for part in parts))

    def __len__(self) -> int:
        return len(self.table)

    def __getitem__(self, which: slice) -> "Copies":
        """Return these packets, with only their own frames."""
        table = self.table[which].copy()
        places = np.cumsum(table[:, SIZE]) - table[:, SIZE]
        _copy_frames(self.frames, table, places, frames := bytearray(int(table[:, SIZE].sum())))
        table[:, OFFSET] = places
        return Copies(table, memoryview(frames))

    def to_bytes(self) -> bytes:
        return b"".join([struct.pack("<q", len(self)), self.table.astype("<i8").tobytes(), self.frames])

    @classmethod
    def from_bytes(cls, data: bytes) -> "Copies":
        table = np.frombuffer(data, "<i8", COLUMNS * struct.unpack_from("<q", data)[0], 8)
        return cls(table.reshape(-1, COLUMNS), memoryview(data)[8 + table.nbytes :])


class PcapngWriter:
    """Writes one section, with an interface for each link type and capture."""

    def __init__(self, file: BinaryIO, names: Sequence[str]) -> None:
        """Wireshark shows a capture's name as that of its interface."""
        self._file, self._names = file, names
        self._interfaces: dict[tuple[int, str, int], int] = {}
        self._block(
            0x0A0D0D0A, struct.pack("<IHHq", 0x1A2B3C4D, 1, 0, -1) + _option(4, APPLICATION) + _option(0, b"")
        )

    def write(self, copies: Copies) -> None:
        table = copies.table
        distant = table[:, SECOND] >= _END_OF_NANOSECONDS
        kinds, kind = np.unique(table[:, CAPTURE] << 17 | table[:, LINK] << 1 | distant, return_inverse=True)
        known = [self._interface(k >> 1 & 0xFFFF, k >> 17, 6 if k & 1 else 9) for k in kinds.tolist()]
        seconds, nanoseconds = table[:, [SECOND, NANOSECOND]].astype(np.uint64).T
        ticks = np.where(distant, seconds * 10**6 + nanoseconds // 1000, seconds * 10**9 + nanoseconds)
        words = 8 + (table[:, SIZE] + 3) // 4
        starts, blocks = np.cumsum(words) - words, bytearray(4 * int(words.sum()))
        out, lengths = np.frombuffer(blocks, "<u4"), table[:, [SIZE, WIRE]].T
        for at, field in enumerate([6, 4 * words, np.take(known, kind), ticks >> 32, ticks, *lengths]):
            out[starts + at] = field
        out[starts + words - 1] = 4 * words
        _copy_frames(copies.frames, table, 4 * starts + 28, blocks)
        self._file.write(blocks)

    def _interface(self, link: int, capture: int, digits: int) -> int:
        if (key := (link, self._names[capture], digits)) not in self._interfaces:
            self._interfaces[key] = len(self._interfaces)
            name = key[1].encode(errors="replace")[:4096].decode(errors="ignore").encode()
            options = (_option(2, name) if name else b"") + _option(9, bytes([digits])) + _option(0, b"")
            self._block(1, struct.pack("<H2xI", link, 0) + options)
        return self._interfaces[key]

    def _block(self, kind: int, body: bytes) -> None:
        size = struct.pack("<I", len(body) + 12)
        self._file.write(struct.pack("<I", kind) + size + body + size)


def _is_big_endian(link: int, frame: memoryview, header: bytes, wire: int) -> bool:
    """Some fields are in their file's byte order, which NFLOG's first type or a record's header shows."""
    if link == NFLOG:
        return len(frame) >= 8 and not frame[6]
    at = 24 if len(header) == 28 else 8 if len(header) == 12 else 12  # pcapng's two blocks, and pcap.
    return int.from_bytes(header[at : at + 4], "little") != wire == int.from_bytes(header[at : at + 4], "big")


def _copy_frames(frames: Chunk, table: Numbers, places: Numbers, out: bytearray) -> None:
    _loops.gather(len(table), frames, np.column_stack([table[:, OFFSET], places, table[:, SIZE]]), out)


def _option(code: int, value: bytes) -> bytes:
    return struct.pack("<HH", code, len(value)) + value + bytes(-len(value) % 4)
