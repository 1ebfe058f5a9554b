"""Reads a piece for a print of each packet in some time, by which two captures are matched one by one."""

import numpy as np
import numpy.typing as npt

from hypersum.capture.census import WINDOW_PACKETS
from hypersum.capture.compression import Chunk, Stream
from hypersum.capture.cursor import Column, Cursor, describe
from hypersum.capture.records import DETAIL
from hypersum.capture.sample import US, Query
from hypersum.capture.window import MARK_FIELDS, Sampler
from hypersum.native import _loops

# `frame` is a hash of the link type, the wire length and all the captured bytes. The last two are a mark's.
PRINT = np.dtype(
    [("number", "<i8"), ("time_us", "<i8"), ("frame", "<u8"), ("rank", "<u4"), ("content", "<u4")]
)
Prints = npt.NDArray[np.void]
_Words = npt.NDArray[np.uint64]


def read_prints(stream: Stream, carry: bytes | None, query: Query, *, last: bool, is_ordered: bool) -> bytes:
    """Return, in order, the first prints that a query asks for, with those of the strays near them."""
    sampler = Sampler(WINDOW_PACKETS + 1, times_us=(query.first_us, query.last_us))
    cursor, room = Cursor(stream, carry, last=last, sampler=sampler), np.empty(WINDOW_PACKETS, DETAIL)
    found, count, waiting, latest = list[Prints](), 0, np.empty(0, PRINT), -WINDOW_PACKETS
    while count < query.prints and cursor.step(WINDOW_PACKETS, room):
        details, marks = room[: len(cursor.window)], np.frombuffer(sampler.marks, MARK_FIELDS)
        sampler.clear()
        own = _prints(cursor.records.data, details, cursor.window.packets - len(details), marks, query)
        waiting = np.concatenate([waiting[-WINDOW_PACKETS:], own])
        if ((query.first_us <= own["time_us"]) & (own["time_us"] <= query.last_us)).any():
            latest = cursor.window.packets
        if cursor.window.packets - len(details) < latest + WINDOW_PACKETS:
            found.append(waiting)
            count, waiting = count + len(waiting), waiting[:0]
        if is_ordered and cursor.window.latest_s >= query.last_us // US + 2:
            break
    return np.concatenate(found or [waiting])[: query.prints].tobytes()


def _prints(data: Chunk, details: Prints, first: int, marks: Prints, query: Query) -> Prints:
    times_us = describe(data, details)[Column.TIME_US].view(np.int64)
    is_within = (query.first_us <= times_us) & (times_us <= query.last_us)
    is_stray = (times_us < query.own_us[0]) | (query.own_us[1] < times_us)
    at = np.flatnonzero(is_within | is_stray)
    prints = np.zeros(len(at), PRINT)
    prints["number"], prints["time_us"], prints["frame"] = (
        first + at,
        times_us[at],
        _hashes(data, details[at]),
    )
    _, own, marked = np.intersect1d(prints["number"], marks["number"], return_indices=True)
    prints["rank"][own], prints["content"][own] = marks["rank"][marked], marks["content"][marked]
    return prints[prints["number"] >= query.first]


def _hashes(data: Chunk, details: Prints) -> _Words:
    """Each is a sum over the frame's words, mixed with their places. Its other fields make two more words."""
    if not len(details):
        return np.empty(0, np.uint64)
    sizes = 2 + (details["captured"] + 7) // 8
    starts, padded = np.cumsum(sizes) - sizes, bytearray(8 * int(sizes.sum()))
    copies = np.column_stack([details["frame"], 8 * (starts + 2), details["captured"]])
    _loops.gather(len(details), data, copies, padded)
    words = np.frombuffer(padded, np.uint64)
    words[starts], words[starts + 1] = details["link"], details["wire"] << 32 | details["captured"]
    places = (np.arange(1, len(words) + 1) - np.repeat(starts, sizes)).view(np.uint64)
    words += places * np.uint64(0x9E3779B97F4A7C15)
    for shift, factor in (30, 0xBF58476D1CE4E5B9), (27, 0x94D049BB133111EB), (31, 1):  # SplitMix64
        words ^= words >> np.uint64(shift)
        words *= np.uint64(factor)
    return np.add.reduceat(words, starts)
