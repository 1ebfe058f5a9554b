"""Search bytes that should be one record, or the start of one, for what a cut can't have left there.

Calling damage a cut would drop the packets that lie hidden in such bytes. Each search tries every offset,
since the reader may be out of step, and asks for more than a packet's own bytes would show by chance.
"""

import re
import struct
from collections.abc import Iterator, Sequence
from itertools import pairwise

import numpy as np
import numpy.typing as npt

from hypersum.capture.formats import ERF_ETHERNET, ERF_TYPES, FILE_HEADER, Format
from hypersum.capture.framing import EARLIER_S, LATER_S, MAX_FOOTER_BYTES, USUAL_SNAP_LENGTH, Framing
from hypersum.capture.proofs import is_real, proof_of

MOST_TICKS = 10**9  # Some writers put nanoseconds under the magic for microseconds.
OWN_FIELDS_BYTES = 12  # Read from a few bytes on, a header can look like another.
_LEAST_TIME_S = 2**29  # A clock that was never set gives small numbers, of which any packet is full.
_LEAST_BLOCK_BYTES = 20
_PCAP_HEADER_BYTES = 24

Numbers = npt.NDArray[np.int64]


def file_headers(data: bytes) -> Iterator[re.Match[bytes]]:
    return FILE_HEADER.finditer(data, 1)


def whole_records(
    framing: Framing, data: bytes, times_s: Sequence[float], *, any_time: bool = False
) -> Iterator[int]:
    """The offsets, but for 0, of whole pcap or ERF records that could go with packets at these times."""
    starts, sizes = _candidates(framing, data)
    for at, end in zip(starts.tolist(), (starts + sizes).tolist(), strict=True):
        if end > len(data):
            continue
        own_s, after = framing.time_s(data[at : at + 8]), data[end : end + framing.header_bytes]
        near = any(_is_likely(framing, time_s, own_s) for time_s in times_s)
        # Nothing marks a restarted writer's first ERF record, and its clock may be anywhere.
        if not (near or any_time or framing.format == Format.ERF):
            continue
        goes_on = not any(after) or abs(framing.time_s(after) - own_s) < EARLIER_S
        goes_on &= own_s > _LEAST_TIME_S and at >= OWN_FIELDS_BYTES
        if (near and goes_on) or proof_of(framing.packet(data[at:end])).fits:
            yield at


def begun_records(framing: Framing, data: bytes, times_s: Sequence[float]) -> Iterator[int]:
    """The offsets of pcap or ERF records of likely times that hold a packet, wherever they end."""
    for at, size in zip(*(numbers.tolist() for numbers in _candidates(framing, data)), strict=True):
        own_s = framing.time_s(data[at : at + 8])
        if any(_is_likely(framing, time_s, own_s) for time_s in times_s) and is_real(
            framing.completed(data[at : at + size])
        ):
            yield at


def last_records(framing: Framing, record: bytes, times_s: Sequence[float]) -> list[int]:
    """The offsets of the chain of records with which a pcap or ERF record ends, if it does."""
    starts, sizes = _candidates(framing, record)
    chain = [len(record)]
    for at, size in zip(starts[::-1].tolist(), sizes[::-1].tolist(), strict=True):
        own_s = framing.time_s(record[at : at + 8])
        near = any(
            _is_likely(framing, time_s, own_s) or _is_likely(framing, own_s, time_s) for time_s in times_s
        )
        if near and at >= OWN_FIELDS_BYTES and at + size == chain[-1]:
            chain.append(at)
    starts_file = header_before(record, chain[-1]) is not None
    holds_packets = any(is_real(framing.packet(record[at:end])) for end, at in pairwise(chain))
    return chain[:0:-1] if starts_file or holds_packets else []


def header_before(record: bytes, at: int) -> int | None:
    """The offset of a pcap file's header that ends at `at`."""
    start = at - _PCAP_HEADER_BYTES
    return start if start > 0 and FILE_HEADER.match(record, start) else None


def _is_likely(framing: Framing, before_s: float, after_s: float) -> bool:
    """Far more bytes pass for ERF's lengths than for pcap's, so its times must be nearer."""
    return -EARLIER_S < after_s - before_s < (EARLIER_S if framing.format == Format.ERF else LATER_S)


def _everywhere(data: bytes, kind: str, offset: int, count: int) -> Numbers:
    """A field at every offset, uncopied."""
    return np.ndarray(count, kind, data, offset, (1,))


def _candidates(framing: Framing, data: bytes) -> tuple[Numbers, Numbers]:
    """The offsets and sizes of all that has the lengths of a pcap or ERF record with a packet."""
    header = framing.header_bytes
    if (count := len(data) - header) <= 0:
        return np.empty(0, np.int64), np.empty(0, np.int64)
    if framing.format == Format.ERF:
        sizes, wire = (_everywhere(data, ">u2", offset, count) for offset in (10, 14))
        # Other types than Ethernet's have too little in their frames to tell them from chance.
        kinds = [*ERF_ETHERNET, *{data[8] & 0x7F}.intersection(ERF_TYPES)]
        likely = np.isin(_everywhere(data, "u1", 8, count) & 0x7F, kinds) & (sizes > header) & (wire > 0)
    else:
        ticks, captured, wire = (_everywhere(data, framing.order + "u4", at, count) for at in (4, 8, 12))
        sizes, likely = header + captured, (ticks <= MOST_TICKS) & (captured > 0) & (wire > 0)
        likely &= (captured <= wire + MAX_FOOTER_BYTES) & (wire <= USUAL_SNAP_LENGTH)
    starts = 1 + np.flatnonzero(likely[1:])
    return starts, sizes[starts].astype(np.int64)


def blocks(order: str, data: bytes) -> Iterator[int]:
    """Blocks of a usual type whose two lengths agree."""
    for match in re.finditer(b"(?=[\1-\6]\0\0\0)" if order == "<" else b"(?=\0\0\0[\1-\6])", data[:-8]):
        (size,) = struct.unpack_from(order + "I", data, (at := match.start()) + 4)
        agree = data[at + size - 4 : at + size] == data[at + 4 : at + 8]
        if at and size >= _LEAST_BLOCK_BYTES and not size % 4 and agree:
            yield at
