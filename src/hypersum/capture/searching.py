"""Reads a piece for the packets that its sample can't speak for."""

from collections import Counter, defaultdict

import numpy as np

from hypersum.capture.census import WINDOW_PACKETS
from hypersum.capture.compression import Stream
from hypersum.capture.cursor import Cursor
from hypersum.capture.prints import read_prints
from hypersum.capture.sample import SAMPLE_MARKS, US, Mark, Query, packed_marks, read_marks
from hypersum.capture.window import MARK_FIELDS, Sampler


def search(stream: Stream, carry: bytes | None, query: Query, *, last: bool, is_ordered: bool) -> bytes:
    """Return the marks that the query asks for. A piece that `is_ordered` is read only up to its time."""
    if query.prints:
        return read_prints(stream, carry, query, last=last, is_ordered=is_ordered)
    probes = np.frombuffer(query.probes, MARK_FIELDS)
    most_rank, seconds = int(probes["rank"].max(initial=0)), (probes["time_us"] // US).tolist()
    first_us = min([query.first_us, *(second * US for second in seconds)])
    last_us = max([query.last_us, *((second + 1) * US - 1 for second in seconds)])
    few = SAMPLE_MARKS if query.first_us <= query.last_us else 0  # How many of the first are still wanted.
    sampler = Sampler(WINDOW_PACKETS + 1, 2**32 - 1 if few else most_rank, (first_us, last_us))
    cursor, found = Cursor(stream, carry, last=last, sampler=sampler), list[Mark]()
    numbers, taken = set(probes["number"].tolist()), Counter[int]()
    contents = set(probes["content"].tolist())
    missing = defaultdict[tuple[int, int], list[Mark]](list)  # The probes not yet found, by their order.
    for probe in read_marks(query.probes):
        missing[probe.order].append(probe)
    while cursor.step(WINDOW_PACKETS):
        marks = np.frombuffer(sampler.marks, MARK_FIELDS)
        sampler.clear()
        if few:
            is_within = (query.first_us <= marks["time_us"]) & (marks["time_us"] <= query.last_us)
            firsts = marks[is_within & (marks["number"] >= query.first)][:few]
            found += read_marks(firsts.tobytes())
            few -= len(firsts)
        if not few:
            if not len(probes):
                break
            sampler.limit(most_rank)
        is_alike = np.isin(marks["content"], probes["content"]) | np.isin(marks["time_us"], probes["time_us"])
        for mark in read_marks(marks[is_alike & np.isin(marks["rank"], probes["rank"])].tobytes()):
            is_sought = any(map(mark.is_same_as, missing.get(mark.order, ())))
            if is_sought:
                missing[mark.order] = [probe for probe in missing[mark.order] if not mark.is_same_as(probe)]
            # Two of a kind show that it repeats, and a flood has millions.
            if is_sought or (
                mark.content in contents and (mark.number in numbers or taken[mark.content] < 2)
            ):
                taken[mark.content] += 1
                found.append(mark)
        if is_ordered and cursor.window.latest_s >= last_us // US + 2:
            break
    return packed_marks(dict.fromkeys(found))
