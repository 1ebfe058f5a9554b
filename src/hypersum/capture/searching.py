"""Reads a piece for the records that its sample can't speak for."""

from collections import Counter

import numpy as np

from hypersum.capture.census import WINDOW_PACKETS
from hypersum.capture.compression import Stream
from hypersum.capture.cursor import Cursor
from hypersum.capture.prints import are_wanted, read_prints
from hypersum.capture.sample import US, Mark, Query, packed_marks, read_marks
from hypersum.capture.window import MARK_FIELDS, Sampler


def search(stream: Stream, carry: bytes | None, query: Query, *, last: bool, is_ordered: bool) -> bytes:
    """Return what a query asks for. A piece that `is_ordered` is read only so far."""
    if query.ranks_below:
        return _read_ranks(stream, carry, query.ranks_below, last=last)
    if not query.probes:
        return read_prints(stream, carry, query, last=last, is_ordered=is_ordered)
    ranks, last_us = np.sort(np.frombuffer(query.probes, MARK_FIELDS)["rank"]), query.times[-1][1] - 1
    sampler = Sampler(WINDOW_PACKETS + 1, int(ranks.max()), (query.times[0][0], last_us))
    cursor, found = Cursor(stream, carry, last=last, sampler=sampler), list[Mark]()
    missing = Counter(mark.record for mark in read_marks(query.probes))
    while missing.total() and cursor.step(WINDOW_PACKETS):
        marks = np.frombuffer(sampler.marks, MARK_FIELDS)
        sampler.clear()
        marks = marks[ranks.take(ranks.searchsorted(marks["rank"]), mode="clip") == marks["rank"]]
        wanted = are_wanted(query, marks["number"].astype(np.int64), marks["time_us"].astype(np.int64))
        for mark in read_marks(marks[wanted].tobytes()):
            if missing[mark.record]:
                missing[mark.record] -= 1
                found.append(mark)
        if is_ordered and cursor.window.latest_s >= last_us // US + 2:
            break
    return packed_marks(found)


def _read_ranks(stream: Stream, carry: bytes | None, below: int, *, last: bool) -> bytes:
    sampler, found = Sampler(WINDOW_PACKETS + 1, below - 1), [np.empty(0, np.uint32)]
    cursor = Cursor(stream, carry, last=last, sampler=sampler)
    while cursor.step(WINDOW_PACKETS):
        found.append(np.unique(np.frombuffer(sampler.marks, MARK_FIELDS)["rank"]))
        sampler.clear()
    return np.unique(np.concatenate(found)).tobytes()
