"""Count the kept captures again, by address, port, protocol, tap or time."""

import heapq
from collections.abc import Callable, Iterable, Iterator, Sequence
from contextlib import contextmanager
from dataclasses import dataclass
from functools import partial
from itertools import islice, pairwise
from typing import Any

import numpy as np

from hypersum.analysis.kept import groups
from hypersum.analysis.kept.conditions import PROTOCOLS, Conditions, second_text, time_text
from hypersum.analysis.kept.groups import (
    FIELDS,
    RANKED_WORDS,
    TAP_SHIFT,
    Added,
    Field,
    Group,
    Merge,
    Rank,
    Sort,
)
from hypersum.analysis.kept.jobs import Run
from hypersum.analysis.kept.reading import Reading, twice_if_need_be
from hypersum.analysis.kept.sites import Here
from hypersum.analysis.notation import address_text
from hypersum.analysis.view import View
from hypersum.capture.cursor import TRANSPORT_MASK, TRANSPORT_SHIFTS
from hypersum.errors import HypersumError, InvariantError
from hypersum.matrix.keys import Section, reason_text

VALUES = ("packets", "bytes", "first", "last")
FETCHED_BYTES = 64 << 20  # Of ranked rows that wait to be merged.
_ROW_BYTES = 8 * RANKED_WORDS


@dataclass(frozen=True)
class Drilled:
    rows: Iterator[dict[str, Any]]  # Largest first.
    count: int  # Of all rows, with those that `top` leaves out.
    packets: int


def parse_fields(items: str | Iterable[str]) -> tuple[Field, ...]:
    names = [
        name.strip() for item in ([items] if isinstance(items, str) else items) for name in item.split(",")
    ]
    if unknown := [name for name in names or [""] if name not in FIELDS]:
        raise HypersumError(f"--by {unknown[0]!r}: the fields are {', '.join(FIELDS)}")
    return tuple(FIELDS[FIELDS.index(name)] for name in dict.fromkeys(names))


@contextmanager
def drill(
    view: View, by: Sequence[Field], conditions: Conditions, sort: Sort = "packets", top: int | None = None
) -> Iterator[Drilled]:
    """The rows can be read until the block ends. Raises NotFound if a capture that matters is gone."""
    if top is not None and not 0 < top < 2**63:
        raise HypersumError(f"-n {top}: ask for at least one row, or leave it out for all")
    group, min_packets = Group(tuple(by), view.selection.rollup), view.selection.min_packets

    def work() -> list[Added]:
        (found := reading.read(group)).require_all()
        ranked = _add(
            reading.site, group, found.runs, partial(Rank, sort=sort, top=top, min_packets=min_packets)
        )
        if (packets := sum(part.packets for part in ranked)) != found.chosen:
            raise InvariantError(f"{found.chosen:,} packets were read, and their rows add up to {packets:,}")
        return ranked

    with Reading(view, conditions) as reading:
        ranked = twice_if_need_be(work)
        runs = [run for part in ranked for run in part.runs]
        step = min(max(FETCHED_BYTES // _ROW_BYTES // (len(runs) or 1), 64), 1 << 14)
        rows = islice(heapq.merge(*(_fetched(reading.site, run, step) for run in runs)), top)
        named = map(_namer(group, reading.taps), rows)
        yield Drilled(named, sum(part.rows for part in ranked), sum(part.packets for part in ranked))


def _add(site: Here, group: Group, runs: list[Run], rank: Callable[..., Rank]) -> list[Added]:
    """Add up a tree whose ranges of hashes narrow as it rises, until each range fits one job."""
    if (
        all(isinstance(run.data, bytes) for run in runs)
        and sum(run.size for run in runs) <= groups.MERGE_BYTES
    ):
        return [rank(group, tuple(runs)).run(site)]
    ranges, last = [runs], list[Rank]()
    for depth in range(1, groups.MAX_DEPTH + 1):
        batches = [_batches(part) for own in ranges for part in _narrower(own) if part]
        last += [rank(group, own[0]) for own in batches if len(own) == 1]
        if not (batches := [own for own in batches if len(own) > 1]):
            break
        merged = iter(site.everyone.run_all([Merge(group, batch, depth) for own in batches for batch in own]))
        ranges = [[run for added in islice(merged, len(own)) for run in added.runs] for own in batches]
    return site.everyone.run_all(last)


def _narrower(runs: Sequence[Run]) -> list[list[Run]]:
    """Cut the runs between buckets, into as few ranges as are likely to fit a job each."""
    buckets = 1 << groups.BUCKET_BITS
    ways = min(2 * sum(run.size for run in runs) // groups.MERGE_BYTES + 1, buckets)
    edges = pairwise(buckets * n // ways for n in range(ways + 1))
    parts = ([run.part(run.marks[lo], run.marks[hi]) for run in runs] for lo, hi in edges)
    return [[part for part in own if part.size] for own in parts]


def _batches(runs: Sequence[Run]) -> list[tuple[Run, ...]]:
    batches, size = list[list[Run]](), 0
    for run in runs:
        size += run.size
        if not batches or size > groups.MERGE_BYTES or len(batches[-1]) == groups.MERGE_RUNS:
            batches.append([])
            size = run.size
        batches[-1].append(run)
    return list(map(tuple, batches))


def _fetched(site: Here, run: Run, step: int) -> Iterator[list[int]]:
    for at in range(0, run.size, step * _ROW_BYTES):
        data = run.part(at, at + step * _ROW_BYTES).read(site)
        yield from map(np.ndarray.tolist, np.frombuffer(data, np.uint64).reshape(-1, RANKED_WORDS))


def _namer(group: Group, taps: Sequence[str]) -> Callable[[list[int]], dict[str, Any]]:
    fields = [(name, _reader(name, group, taps)) for name in group.by]

    def named(row: list[int]) -> dict[str, Any]:
        found: dict[str, Any] = {name: read(row) for name, read in fields}
        found.update(packets=row[8], bytes=row[9], first=time_text(row[10]), last=time_text(row[11]))
        return found

    return named


def _reader(name: Field, group: Group, taps: Sequence[str]) -> Callable[[list[int]], str | int | None]:
    """Return what reads one field from a ranked row."""

    def transport(row: list[int]) -> str | int | None:
        value = (row[7] >> TRANSPORT_SHIFTS[name] & TRANSPORT_MASK) - 1
        return None if value < 0 else PROTOCOLS.get(value, str(value)) if name == "proto" else value

    def address(row: list[int]) -> str:
        if row[1] == ipv4:
            return address_text((row[2] >> 32 * is_src & 0xFFFFFFFF).to_bytes(4), lengths.v4)
        if row[1]:
            high, low = row[2:4] if is_src else row[4:6]
            return address_text((high << 64 | low).to_bytes(16), lengths.v6)
        return "unaddressed" if is_src else reason_text(row[2])

    if name in TRANSPORT_SHIFTS:
        return transport
    if name == "tap":
        return lambda row: taps[row[6] >> TAP_SHIFT]
    if name in ("hour", "minute"):
        end = len("2027-01-04T14" if name == "hour" else "2027-01-04T14:03")
        return lambda row: second_text(row[6] % (1 << TAP_SHIFT) * 60)[:end]
    is_src, lengths, ipv4 = name == "src", group.rollup.rows(name == "dst"), int(Section.SRC4)
    return address
