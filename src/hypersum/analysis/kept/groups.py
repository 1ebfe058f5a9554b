"""Sums of packets by any fields, in bounded memory: the jobs behind `drill`.

A row is a key, then packets, bytes, and the first and last time in microseconds. A key is the addresses if
any are wanted, then a word for the tap and the time, then one for the transport. Each section has its own
rows. A run's rows are dealt into buckets by a hash of the key, so a tree can add them bucket by bucket.
"""

import os
import struct
from collections.abc import Iterator, Sequence
from itertools import accumulate
from typing import Annotated, Literal, get_args

import numpy as np
from msgspec import Meta, Struct

from hypersum.analysis.jobs.job import Job
from hypersum.analysis.kept.batches import Batch
from hypersum.analysis.kept.jobs import (
    Chosen,
    Collector,
    Output,
    Run,
    packed,
    read_all,
    require_room,
    unpacked,
)
from hypersum.analysis.shared.selection import Count, Lengths, Rollup
from hypersum.capture.census import WINDOW_PACKETS
from hypersum.capture.cursor import TRANSPORT_MASK, TRANSPORT_SHIFTS
from hypersum.capture.window import SECTIONS
from hypersum.matrix.cells import Words
from hypersum.matrix.keys import Section
from hypersum.native import _loops
from hypersum.protocol.jobs import JobSite

Field = Literal["src", "dst", "sport", "dport", "proto", "tap", "hour", "minute"]
Sort = Literal["packets", "bytes", "time"]
FIELDS: tuple[Field, ...] = get_args(Field)

TABLE_ROWS = 400_000  # Of up to 80 bytes, in each section.
BUCKET_BITS = 5
MAX_DEPTH = 12  # Of the tree, by which the hash has no bits left.
MERGE_BYTES, MERGE_RUNS = 48 << 20, 128  # The most that one job adds, unpacked.
TAP_SHIFT = 40  # Minutes since 1970 take the bits below.
# A ranked row: its first time or the complement of a sum, the section, four words of addresses, the word of
# the tap and the time, that of the transport, and the four values. So rows sort as lists do.
RANKED_WORDS = 12
RANKED_ROWS = 1 << 16  # In a run, which takes 6 MB.
_NONE = np.empty(0, np.uint64)
_HEADER = struct.Struct("<4Q")  # A bucket's rows in each section, and their packed size.


class Group(Collector, frozen=True):
    by: tuple[Field, ...]
    rollup: Rollup = Rollup()

    def words(self, section: Section) -> tuple[int, int, int]:
        """Return the size of each of a key's three parts."""
        kinds = ({"src", "dst"}, {"tap", "hour", "minute"}, TRANSPORT_SHIFTS.keys())
        addresses, labels, transport = (int(bool(kind & set(self.by))) for kind in kinds)
        return addresses * section.words, labels, transport

    def collect(self, batches: Chosen, output: Output) -> None:
        table = _Table(self, [TABLE_ROWS] * len(SECTIONS))
        for stretch, batch in batches:
            for section, rows in self._rows(batch, stretch.tap):
                table.add(section, rows)
            if max(table.sizes) > TABLE_ROWS - WINDOW_PACKETS:
                table.empty_into(output, depth=0)
        table.empty_into(output, depth=0)

    def _rows(self, batch: Batch, tap: int) -> Iterator[tuple[Section, Words]]:
        by, (has_addresses, has_labels, has_transport) = self.by, self.words(Section.SRC4)
        transport, _, times_us, wire, sections = batch.columns
        labels = ports = _NONE
        if has_labels:
            step = 1 if "minute" in by else 60
            minutes = times_us // (step * 60 * 10**6) * step if {"hour", "minute"} & set(by) else times_us & 0
            labels = minutes | tap * ("tap" in by) << TAP_SHIFT
        if has_transport:
            ports = transport & sum(TRANSPORT_MASK << at for f, at in TRANSPORT_SHIFTS.items() if f in by)
        # An end that isn't wanted is rolled up into one prefix.
        rollup = Rollup(
            *(getattr(self.rollup, end) if end in by else Lengths(0, 0) for end in ("src", "dst"))
        )
        for section in batch.keys if has_addresses else [Section.UNADDRESSED]:
            keys = batch.rolled_up(section, rollup) if has_addresses else _NONE
            if not section and "dst" not in by:  # An unaddressed packet's reason stands for its destination.
                keys &= 0
            rows = np.empty(
                (len(keys) if has_addresses else len(batch), sum(self.words(section)) + 4), np.uint64
            )
            _loops.tabulate(
                section if has_addresses else -1, sections, wire, times_us, keys, labels, ports, rows
            )
            yield section, rows


class _Table:
    def __init__(self, group: Group, room: Sequence[int]) -> None:
        self._words = [sum(group.words(section)) for section in SECTIONS]
        self._rows = [
            np.empty((n + 1, words + 4), np.uint64) for n, words in zip(room, self._words, strict=True)
        ]
        self._clear()

    def _clear(self) -> None:
        self.sizes = [0] * len(SECTIONS)
        self._slots = [np.zeros(2 << len(rows).bit_length(), np.uint32) for rows in self._rows]
        for rows in self._rows:  # Senders choose addresses, so the seed is a secret.
            rows[0, :2] = 0, int.from_bytes(os.urandom(8))

    def add(self, section: Section, rows: Words) -> None:
        self.sizes[section] = _loops.group(
            self._words[section], rows, self._rows[section], self._slots[section]
        )

    def rows(self) -> list[Words]:
        return [rows[1 : size + 1] for rows, size in zip(self._rows, self.sizes, strict=True)]

    def empty_into(self, output: Output, depth: int) -> None:
        """A run's marks are where each bucket starts, and where the last ends."""
        if not any(self.sizes):
            return
        buckets = list(map(_packed, zip(*(_dealt(rows, depth) for rows in self.rows()), strict=True)))
        marks, weight = accumulate(map(len, buckets), initial=0), sum(rows.nbytes for rows in self.rows())
        output.put(b"".join(buckets), *marks, weight=weight)
        self._clear()


class Added(Struct, frozen=True, array_like=True):
    runs: list[Run]
    rows: int = 0  # Before `top` was applied.
    packets: int = 0  # In all that were added.


class Merge(Job[Added], frozen=True):
    """Add runs whose hashes agree in their first `depth` buckets, into one that is dealt by the next."""

    group: Group
    runs: Annotated[tuple[Run, ...], Meta(max_length=MERGE_RUNS)]
    depth: Annotated[int, Meta(ge=0, lt=MAX_DEPTH)]

    def run(self, site: JobSite) -> Added:
        _added(site, self.group, self.runs).empty_into(output := Output(site), self.depth)
        return Added(output.runs)


class Rank(Job[Added], frozen=True):
    """Add runs that have all there is of their keys, and sort the rows.

    Each section gives a sorted series of runs, of which the first is marked with 1.
    """

    group: Group
    runs: Annotated[tuple[Run, ...], Meta(max_length=MERGE_RUNS)]
    sort: Sort
    top: Count | None
    min_packets: Count

    def run(self, site: JobSite) -> Added:
        output, packets, count = Output(site), 0, 0
        for section, rows in zip(SECTIONS, _added(site, self.group, self.runs).rows(), strict=True):
            packets += int(rows[:, -4].sum())
            rows = rows[rows[:, -4] >= self.min_packets] if self.min_packets > 1 else rows
            count += len(rows)
            addresses, labels, transport = self.group.words(section)
            places = [*range(2, 2 + addresses), *[6] * labels, *[7] * transport, 8, 9, 10, 11]
            lead = rows[:, -2] if self.sort == "time" else ~rows[:, -4 if self.sort == "packets" else -3]
            columns = [lead, *rows[:, :-4].T]
            order = _least(columns, len(rows) if self.top is None else self.top)
            for start in range(0, len(order), RANKED_ROWS):
                site.pause()
                ranked = np.zeros((len(own := order[start : start + RANKED_ROWS]), RANKED_WORDS), np.uint64)
                ranked[:, 0], ranked[:, 1], ranked[:, places] = columns[0][own], section, rows[own]
                output.put(ranked.tobytes(), int(start == 0))
        return Added(output.runs, count, packets)


def _packed(sections: Sequence[Words]) -> bytes:
    """Overwrites the rows. Most of a column's bytes are alike, so each byte of a row gets a plane."""
    for rows in sections:
        rows[:, -1] -= rows[:, -2]
    data = packed(b"".join(rows.view(np.uint8).T.tobytes() for rows in sections))
    return _HEADER.pack(*map(len, sections), len(data)) + data if any(map(len, sections)) else b""


def _added(site: JobSite, group: Group, runs: Sequence[Run]) -> _Table:
    buckets, widths = [], [sum(group.words(section)) + 4 for section in SECTIONS]
    for run in read_all(site, runs):
        data = memoryview(run)
        while data:
            *counts, size = _HEADER.unpack_from(data)
            if size > len(data) - _HEADER.size:
                raise ValueError("a bucket is cut short")
            buckets.append((counts, data[_HEADER.size :][:size]))
            data = data[_HEADER.size + size :]
    room = [sum(counts[section] for counts, _ in buckets) for section in SECTIONS]
    require_room(8 * count * width for count, width in zip(room, widths, strict=True))
    table = _Table(group, room)
    for counts, data in buckets:
        site.pause()
        planes = np.frombuffer(unpacked(data), np.uint8)
        for section, count, width in zip(SECTIONS, counts, widths, strict=True):
            own, planes = planes[: 8 * count * width], planes[8 * count * width :]
            if count:
                rows = own.reshape(8 * width, count).T.copy().view(np.uint64)
                rows[:, -1] += rows[:, -2]
                table.add(section, rows)
    return table


def _dealt(rows: Words, depth: int) -> list[Words]:
    hashes = np.zeros(len(rows), np.uint64)
    for column in rows[:, :-4].T:
        hashes = (hashes ^ column) * np.uint64(0xBF58476D1CE4E5B9)
        hashes = (hashes ^ hashes >> 31) * np.uint64(0x94D049BB133111EB)
    buckets = (hashes << BUCKET_BITS * depth >> 64 - BUCKET_BITS).astype(np.uint8)
    ends = np.bincount(buckets, minlength=1 << BUCKET_BITS).cumsum()
    return np.split(rows.take(np.argsort(buckets, kind="stable"), axis=0), ends[:-1])


def _least(columns: Sequence[Words], count: int) -> np.ndarray:
    """Return the positions of the least rows, in order. Most rows tie, so only those kept are sorted."""
    sure, tied = [], np.arange(len(columns[0]))
    for column in columns:
        if 0 < count < len(tied):
            edge = np.partition(values := column[tied], count - 1)[count - 1]
            sure.append(tied[values < edge])
            tied, count = tied[values == edge], count - len(sure[-1])
    kept = np.concatenate([*sure, tied[:count]])
    return kept[np.lexsort([column[kept] for column in reversed(columns)])]
