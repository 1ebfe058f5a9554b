"""Count the kept captures again by address, port, protocol, tap or time, or else ask the table."""

from collections import deque
from collections.abc import Callable, Iterable, Iterator, Sequence
from contextlib import ExitStack, contextmanager, suppress
from dataclasses import dataclass
from functools import cache, partial
from itertools import islice, pairwise
from typing import Any, cast, get_args

import numpy as np
from numpy.typing import NDArray

from hypersum.analysis.export import text
from hypersum.analysis.kept import groups
from hypersum.analysis.kept.conditions import Conditions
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
from hypersum.analysis.kept.resuming import resumed
from hypersum.analysis.query import breakdown
from hypersum.analysis.reader.sites import Here
from hypersum.analysis.reader.view import View
from hypersum.analysis.shared.rows import column_of, row_of
from hypersum.analysis.shared.services import PROTOCOLS
from hypersum.analysis.shared.threads import each
from hypersum.capture.cursor import TRANSPORT_MASK, TRANSPORT_SHIFTS
from hypersum.errors import Denied, HypersumError, InvariantError, NotFound
from hypersum.matrix.cells import Words
from hypersum.matrix.keys import Section, reason_text

VALUES = ("packets", "bytes", "first", "last")
FETCHED_BYTES = 64 << 20  # Of ranked rows that wait to be merged.
BATCH_ROWS = 10_000
_ROW_BYTES = 8 * RANKED_WORDS
_RANKED = f"S{_ROW_BYTES}"  # With big-endian words, rows sort as strings do.
_PROTOCOL_NAMES = np.array([None, *(PROTOCOLS.get(number, str(number)) for number in range(256))])


Columns = dict[str, list[Any]]


@dataclass(frozen=True)
class Drilled:
    batches: Iterator[Columns]  # Of rows, largest first. None is empty.
    count: int  # Of all rows, with those that `top` leaves out.
    packets: int

    @property
    def rows(self) -> Iterator[dict[str, Any]]:
        return (row for columns in self.batches for row in as_rows(columns))


def as_rows(columns: Columns) -> list[dict[str, Any]]:
    return [dict(zip(columns, values, strict=False)) for values in zip(*columns.values(), strict=True)]


def parse_fields(items: str | Iterable[str]) -> tuple[str, ...]:
    names = [
        name.strip() for item in ([items] if isinstance(items, str) else items) for name in item.split(",")
    ]
    if unknown := [name for name in names or [""] if name not in (*FIELDS, "service")]:
        raise HypersumError(f"--by {unknown[0]!r}: the fields are {', '.join(FIELDS)}, service")
    return tuple(dict.fromkeys(names))


def _needs_table(view: View, by: Sequence[str], sort: breakdown.Sort) -> bool:
    return "service" in by or not view.selection.is_of_all_packets or sort not in get_args(Sort)


def _table_will_do(view: View, by: Sequence[str], conditions: Conditions) -> bool:
    """Its minutes have no destination for unaddressed packets, so those need a selected one."""
    lists_minutes = "dst" in by and breakdown.takes_minutes(by, conditions)
    is_whole = view.selection.filter.dst is not None or not lists_minutes
    return is_whole and breakdown.is_stored(view, by, conditions)


def prepared(view: View, by: Sequence[str], conditions: Conditions, sort: breakdown.Sort | None) -> View:
    """Move a view that nobody has read to snapshots with their tables, where the drill will need those."""
    if not _table_will_do(view, by, conditions):
        return view
    needs_table = _needs_table(view, by, sort or view.selection.column)
    return view.completed(may_move=True, only_expired=not needs_table)


@contextmanager
def drill(
    view: View,
    by: Sequence[str],
    conditions: Conditions,
    sort: breakdown.Sort | None = None,
    top: int | None = None,
) -> Iterator[Drilled]:
    """The rows can be read until the block ends. Raises NotFound if a capture that matters is gone.

    They are sorted by the view's column unless told otherwise. The table has no first and last times, so it
    answers only what the captures can't.
    """
    if top is not None and not 0 < top < 2**63:
        raise HypersumError(f"-n {top}: ask for at least one row, or leave it out for all")
    sort, will_do = sort or view.selection.column, _table_will_do(view, by, conditions)
    if _needs_table(view, by, sort):
        if not will_do:
            raise HypersumError(
                "services, other counts, opens and accepts are only in the table, which has "
                f"{', '.join(breakdown.FIELDS)}, and minutes by tap or of a selected destination: "
                "for anything else, go by ports and sort by packets or bytes"
            )
        yield _from_table(view, by, conditions, sort, top)
        return
    may_do, will_do = will_do, will_do and not breakdown.lack_of(view, by, conditions)
    with ExitStack() as stack:
        found, are_gone = None, all(0 < one.cutoff <= one.expired for one in view.manifests.values())
        try:
            with suppress(*[NotFound] * will_do):
                if not (will_do and are_gone):
                    found = stack.enter_context(_from_captures(view, by, conditions, cast(Sort, sort), top))
        except Denied:  # A token that may not read captures waits for the table.
            if not may_do or breakdown.lack_of(view := view.completed(), by, conditions):
                raise
        yield found or _from_table(view, by, conditions, sort, top)


def _from_table(
    view: View, by: Sequence[str], conditions: Conditions, sort: breakdown.Sort, top: int | None
) -> Drilled:
    stored = breakdown.Breakdown(view, by, conditions, sort, top)
    batches = stored.batches()
    untimed = (own | {name: [None] * len(own["bytes"]) for name in VALUES[2:]} for own in batches)
    return Drilled(untimed, stored.count, stored.packets)


@contextmanager
def _from_captures(
    view: View, by: Sequence[str], conditions: Conditions, sort: Sort, top: int | None
) -> Iterator[Drilled]:
    fields = tuple(FIELDS[FIELDS.index(name)] for name in by)
    group, min_packets = Group(fields, view.selection.rollup), view.selection.min_packets

    def work() -> list[Added]:
        (found := reading.read(group)).require_all()
        ranked = _add(
            reading.site,
            group,
            found.runs,
            partial(Rank, sort=sort, top=top, min_packets=min_packets),
        )
        if (packets := sum(part.packets for part in ranked)) != found.chosen:
            raise InvariantError(f"{found.chosen:,} packets were read, and their rows add up to {packets:,}")
        return ranked

    with Reading(view, conditions) as reading:
        ranked = twice_if_need_be(work)
        merged = resumed(ranked, lambda: twice_if_need_be(work), lambda own: _merged(reading.site, own, top))
        named = (_named(rows, group, reading.taps) for rows in merged)
        yield Drilled(named, sum(part.rows for part in ranked), sum(part.packets for part in ranked))


def _add(site: Here, group: Group, runs: list[Run], rank: Callable[..., Rank]) -> list[Added]:
    """Add up a tree whose ranges of hashes narrow as it rises, until each range fits one job."""
    if (
        all(isinstance(run.data, bytes) for run in runs)
        and sum(run.weight for run in runs) <= groups.MERGE_BYTES
    ):
        return [rank(group, tuple(runs)).run(site)]
    ranges, last = [runs], list[Rank]()
    for depth in range(1, groups.MAX_DEPTH + 1):
        batches = [_batches(part) for own in ranges for part in _narrower(own) if part]
        last += [rank(group, own[0]) for own in batches if len(own) == 1]
        if not (batches := [own for own in batches if len(own) > 1]):
            break
        merged = iter(site.run_all([Merge(group, batch, depth) for own in batches for batch in own]))
        ranges = [[run for added in islice(merged, len(own)) for run in added.runs] for own in batches]
    return site.run_all(last)


def _narrower(runs: Sequence[Run]) -> list[list[Run]]:
    """Cut the runs between buckets, into as few ranges as are likely to fit a job each."""
    buckets = 1 << groups.BUCKET_BITS
    ways = min(2 * sum(run.weight for run in runs) // groups.MERGE_BYTES + 1, buckets)
    edges = pairwise(buckets * n // ways for n in range(ways + 1))
    parts = ([run.part(run.marks[lo], run.marks[hi]) for run in runs] for lo, hi in edges)
    return [[part for part in own if part.size] for own in parts]


def _batches(runs: Sequence[Run]) -> list[tuple[Run, ...]]:
    batches, size = list[list[Run]](), 0
    for run in runs:
        size += run.weight
        if not batches or size > groups.MERGE_BYTES or len(batches[-1]) == groups.MERGE_RUNS:
            batches.append([])
            size = run.weight
        batches[-1].append(run)
    return list(map(tuple, batches))


def _merged(site: Here, ranked: Sequence[Added], top: int | None) -> Iterator[Words]:
    """Merge sorted series of runs of ranked rows, holding a stretch of each."""
    series = list[deque[Run]]()
    for run in (run for part in ranked for run in part.runs):
        series += [deque()] * run.marks[0]
        series[-1].append(run)
    step = min(max(FETCHED_BYTES // _ROW_BYTES // (len(series) or 1) // 2, 64), BATCH_ROWS) * _ROW_BYTES
    held, left = [np.empty(0, _RANKED)] * len(series), top

    def top_up(at: int) -> None:
        if (run := series[at].popleft()).size > step:
            series[at].appendleft(run.part(step, run.size))
        more = np.frombuffer(run.part(0, step).read(site), np.uint64).astype(">u8").view(_RANKED)
        held[at] = np.concatenate([held[at], more])

    while left != 0:
        each(top_up, [at for at, runs in enumerate(series) if runs and held[at].nbytes < step])
        if not any(map(len, held)):
            return
        # No row that is still to be fetched comes before the least of these.
        lasts = [own[-1] for own, runs in zip(held, series, strict=True) if runs]
        ends = [own.searchsorted(edge, "right") for edge in [min(lasts)] for own in held] if lasts else []
        parts = [np.split(own, [end]) for own, end in zip(held, ends or map(len, held), strict=True)]
        ready, held[:] = np.concatenate([part[0] for part in parts]), [part[1] for part in parts]
        ready.sort(kind="stable")
        rows = ready[:left].view(">u8").astype(np.uint64).reshape(-1, RANKED_WORDS)
        yield from (rows[at : at + BATCH_ROWS] for at in range(0, len(rows), BATCH_ROWS))
        left = left and left - len(rows)


def _named(rows: Words, group: Group, taps: Sequence[str]) -> Columns:
    columns: Columns = {name: _field(name, rows, group, taps) for name in group.by}
    packets, sizes, firsts, lasts = rows[:, -4:].T
    times = (np.datetime_as_string(own.astype("M8[us]"), timezone="UTC").tolist() for own in (firsts, lasts))
    return columns | dict(zip(VALUES, [packets.tolist(), sizes.tolist(), *times], strict=True))


def _field(name: Field, rows: Words, group: Group, taps: Sequence[str]) -> list[Any]:
    """Read one field from ranked rows."""
    if name in TRANSPORT_SHIFTS:
        names = _PROTOCOL_NAMES if name == "proto" else _port_names()
        return list(names[rows[:, 7] >> TRANSPORT_SHIFTS[name] & TRANSPORT_MASK])
    if name == "tap":
        return [taps[number] for number in (rows[:, 6] >> TAP_SHIFT).tolist()]
    if name in ("hour", "minute"):
        minutes = (rows[:, 6] % (1 << TAP_SHIFT)).astype("M8[m]")
        starts = minutes.astype("M8[h]") if name == "hour" else minutes
        return list(np.datetime_as_string(starts, "s", "UTC").tolist())
    found = np.empty(len(rows), object)
    for section in map(Section, np.unique(rows[:, 1]).tolist()):
        keys = rows[own := rows[:, 1] == int(section), 2 : 2 + section.words]
        if section is Section.UNADDRESSED:
            found[own] = "unaddressed" if name == "src" else list(map(reason_text, keys[:, 0].tolist()))
        else:
            addresses, bits = (row_of if name == "src" else column_of)(keys), group.rollup.bits(section)
            found[own] = text.to_list(text.prefix_text(addresses, bits[name == "dst"]))
    return list(found)


@cache
def _port_names() -> NDArray[np.object_]:
    return np.array([None, *range(1 << 16)])
