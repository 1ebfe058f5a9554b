"""Step through a piece's packets without counting them, by the same walk that counts them."""

import pickle
from collections.abc import Iterator
from dataclasses import dataclass
from enum import IntEnum, auto
from itertools import chain
from tempfile import SpooledTemporaryFile

import numpy as np
import numpy.typing as npt

from hypersum.capture.carry import open_carry
from hypersum.capture.census import WINDOW_PACKETS
from hypersum.capture.compression import Buffers, Chunk, Content, Stream
from hypersum.capture.holes import Holes, stretch_at
from hypersum.capture.records import DETAIL, NO_DETAILS, Records
from hypersum.capture.window import UNTIMED, Sampler, Window
from hypersum.matrix.cells import Words
from hypersum.matrix.keys import Section
from hypersum.native import _loops

_SPOOL_BYTES = 32 << 20
_STEP_PACKETS = 1 << 13  # Their records and details stay in a core's own cache.
# Where each field starts in a word from `describe`. It holds one more than its value, or 0 for none.
TRANSPORT_SHIFTS = {"proto": 34, "sport": 17, "dport": 0}
TRANSPORT_MASK = 2**17 - 1


class Column(IntEnum):
    """What `describe` tells of each packet."""

    TRANSPORT = 0
    NANOSECOND = auto()  # Past its second.
    TIME_US = auto()
    WIRE = auto()
    SECTION = auto()


class Cursor:
    def __init__(
        self,
        stream: Stream,
        carry: bytes | None,
        *,
        last: bool,
        buffers: Buffers | None = None,
        sampler: Sampler | None = None,
    ) -> None:
        start = open_carry(carry)
        self._chunks: Iterator[Chunk] = chain(
            Content(stream, buffers, carry=start.decoder, last=last, rule=start.rule), [b""] * last
        )
        self.records = Records(start.bookmark, start.rule, mirror=start.mirror)
        self.window = Window(start.position, sampler=sampler)

    def step(self, limit: int, details: npt.NDArray[np.void] | bytearray = NO_DETAILS) -> bool:
        """Replace the window's packets with the next 1 to `limit`. False at the piece's end."""
        self.window.clear()
        while not len(self.window):
            if not self.records.ready:
                if (chunk := next(self._chunks, None)) is None:
                    return False
                self.records.feed(chunk)
            self.records.walk(self.window, limit, details)
        return True


@dataclass(frozen=True, slots=True)
class Packets:
    """Consecutive packets, in the file's order. They last only until the next are asked for."""

    first: int  # The index of the first in the whole capture.
    data: Chunk
    details: npt.NDArray[np.void]  # A `records.DETAIL` for each, with offsets in `data`.
    keys: dict[Section, Words]  # For each section, the keys of those whose `section` it is.
    identity: bytes  # The capture's, after these.


def read_packets(
    stream: Stream,
    carry: bytes | None,
    *,
    last: bool,
    skip: int,
    end: int,
    holes: Holes = (),
    chunk_bytes: int | None = None,
) -> Iterator[Packets]:
    """A piece's packets with indexes from `skip` up to `end`. Each has the second by which it was counted.

    Those in `holes` come too, for their identity, but never together with others.
    With `chunk_bytes` the content is copied into chunks of that size, and each is walked at once.
    """
    buffers = Buffers(np.empty(chunk_bytes, np.uint8).data) if chunk_bytes else None
    most = WINDOW_PACKETS if chunk_bytes else _STEP_PACKETS
    cursor, room = Cursor(stream, carry, last=last, buffers=buffers), np.empty(most, DETAIL)
    window = cursor.window
    # Packets before a capture's first timestamp take its second, so they wait for it. There may be gigabytes.
    with SpooledTemporaryFile(_SPOOL_BYTES) as spool:
        waiting = 0
        while (first := window.packets) < end or waiting:
            stop = min(
                edge for edge in (skip, end, first + most, stretch_at(holes, first)[1]) if edge > first
            )
            if not cursor.step(stop - first, room):
                return
            details, wanted, identity = room[: len(window)], skip <= first < end, window.position.identity
            if window.latest_s == UNTIMED:
                if wanted:
                    data = bytes(cursor.records.data[: cursor.records.at])
                    pickle.dump(Packets(first, data, details, window.keys(), identity), spool)
                    waiting += 1
                continue
            if waiting or window.seconds[0] == UNTIMED:
                first_s = window.seconds[window.seconds != UNTIMED][0]
                details["second"][details["second"] == UNTIMED] = first_s
                spool.seek(0)
                for _ in range(waiting):
                    (early := pickle.load(spool)).details["second"] = first_s
                    yield early
                waiting = 0
            if wanted:
                yield Packets(first, cursor.records.data, details, window.keys(), identity)


def describe(data: Chunk, details: npt.NDArray[np.void], columns: Words | None = None, at: int = 0) -> Words:
    """Fill in each `Column` from `at` on. A transport word has the packet's protocol and ports.

    The protocol is what follows any extension or authentication headers, as far as they were captured.
    Only TCP, UDP, UDP-Lite, SCTP and DCCP have ports, and of a fragmented packet only the first fragment.
    """
    columns = np.empty((len(Column), len(details)), np.uint64) if columns is None else columns
    _loops.describe(at, data, details, columns)
    return columns
