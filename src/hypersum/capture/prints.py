"""Reads a piece for the *print* of each record in some times: a hash of all that makes it that packet.

Two records that differ have one print by a chance of about 1 in 2^64. Prints are never stored.
"""

import numpy as np
import numpy.typing as npt

from hypersum.capture.compression import Chunk, Stream
from hypersum.capture.cursor import Column, describe, read_packets
from hypersum.capture.holes import NO_END, Holes
from hypersum.capture.sample import DAY_US, US, Query
from hypersum.native import _loops

MOST_PRINTS = 2**23  # That are compared at once.
_USUAL_LINKS = {12: 101, 14: 101, 50: 9, 149: 258}  # As in a capture's identity. Converters change these.
Prints = npt.NDArray[np.uint64]
_Numbers = npt.NDArray[np.int64]


def read_prints(stream: Stream, carry: bytes | None, query: Query, *, last: bool, is_ordered: bool) -> bytes:
    """Return the prints that a query asks for. It stops once it has more than `MOST_PRINTS`."""
    found, count = list[bytes](), 0
    for run in read_packets(stream, carry, last=last, skip=0, end=NO_END):
        times_us = describe(run.data, run.details)[Column.TIME_US].view(np.int64)
        wanted = are_wanted(query, run.first + np.arange(len(times_us)), times_us)
        found.append(_prints(run.data, run.details[wanted], times_us[wanted]).tobytes())
        count += int(wanted.sum())
        if count > MOST_PRINTS or (is_ordered and times_us[-1] >= query.times[-1][1] + 3 * US):
            break
    return b"".join(found)


def are_wanted(query: Query, numbers: _Numbers, times_us: _Numbers) -> npt.NDArray[np.bool_]:
    """Whether each record, given by its index and its time, is within a query's times and ranges."""
    wanted, days = _are_in(query.times, times_us), times_us // DAY_US
    for day in np.unique(days[wanted]).tolist():
        wanted &= (days != day) | _are_in(query.ranges.get(day, ()), numbers)
    return wanted


def _are_in(ranges: Holes, values: _Numbers) -> npt.NDArray[np.bool_]:
    return np.asarray(np.searchsorted(np.array(ranges, np.int64).ravel(), values, side="right") % 2 == 1)


def _prints(data: Chunk, details: npt.NDArray[np.void], times_us: _Numbers) -> Prints:
    """Each is a sum over the frame's words, mixed with their places. Its other fields make three more."""
    if not len(details):
        return np.empty(0, np.uint64)
    sizes = 3 + (details["captured"] + 7) // 8
    starts, padded = np.cumsum(sizes) - sizes, bytearray(8 * int(sizes.sum()))
    copies = np.column_stack([details["frame"], 8 * (starts + 3), details["captured"]])
    _loops.gather(len(details), data, copies, padded)
    words = np.frombuffer(padded, np.uint64)
    words[starts], words[starts + 1] = times_us, details["link"]
    for link, usual in _USUAL_LINKS.items():
        words[starts[details["link"] == link] + 1] = usual
    words[starts + 2] = details["wire"] << 32 | details["captured"]
    places = (np.arange(1, len(words) + 1) - np.repeat(starts, sizes)).view(np.uint64)
    words += places * np.uint64(0x9E3779B97F4A7C15)
    for shift, factor in (30, 0xBF58476D1CE4E5B9), (27, 0x94D049BB133111EB), (31, 1):  # SplitMix64
        words ^= words >> np.uint64(shift)
        words *= np.uint64(factor)
    return np.add.reduceat(words, starts)
