"""The four sums by address, protocol, service, tap and time, from the table and with no capture read."""

from collections.abc import Callable, Collection, Iterable, Iterator, Sequence
from typing import Any, Literal, NamedTuple, get_args

import numpy as np

from hypersum.analysis.export import text
from hypersum.analysis.jobs.row_choice import service_numbers
from hypersum.analysis.kept.conditions import Conditions
from hypersum.analysis.reader import table
from hypersum.analysis.reader.columns import as_links
from hypersum.analysis.reader.view import View
from hypersum.analysis.shared.rows import largest, link_keys, row_of, run_starts, taken
from hypersum.analysis.shared.selection import COLUMNS, Filter, Lengths, Rollup
from hypersum.analysis.shared.services import NONE
from hypersum.errors import HypersumError
from hypersum.matrix.cells import Cells, Words, add, concatenate, count_keys
from hypersum.matrix.keys import Section
from hypersum.matrix.table import Fields, column_of, folded
from hypersum.periods import start_s

FIELDS = ("src", "dst", "proto", "service", "tap", "hour")
MINUTE_FIELDS = ("dst", "tap", "hour", "minute")
MAX_ROWS = 20_000_000  # They are held here, in about 1 GB.
BATCH_ROWS = 10_000

Sort = Literal["packets", "bytes", "opens", "accepts", "time"]
Columns = dict[str, list[Any]]


class _Part(NamedTuple):
    day: str  # Of its times.
    taps: Sequence[str]
    rows: Cells


def is_stored(view: View, by: Collection[str], conditions: Conditions) -> bool:
    """Whether a table has what this asks for. Its days may still lack some of that."""
    if not takes_minutes(by, conditions):
        return {*by} <= {*FIELDS} and not conditions.ports
    ends_us = (end for end in (conditions.from_us, conditions.to_us) if end != Conditions().to_us)
    return (
        {*by} <= {*MINUTE_FIELDS}
        and not (conditions.ports or conditions.protocols or any(end % 60_000_000 for end in ends_us))
        and table.has_minutes(view.where(min_packets=1).selection)
    )


def lack_of(view: View, by: Collection[str], conditions: Conditions) -> str:
    """Say why a view's days can't give such a breakdown now, if they can't."""
    if takes_minutes(by, conditions):
        return view.lack("minutes")
    return view.lack(*table.needs_of(view.selection, _row_fields(by, conditions), ()))


def takes_minutes(by: Collection[str], conditions: Conditions) -> bool:
    return "minute" in by or conditions != Conditions(conditions.protocols, conditions.ports)


def _row_fields(by: Collection[str], conditions: Conditions) -> list[str]:
    return [name for name in FIELDS[2:] if name in by or (name == "proto" and conditions.protocols)]


class Breakdown:
    """A row for each value of some fields, the largest or earliest first. The lower key wins a tie.

    It has opens and accepts if all its days do. `on_lack` is as for `table.minutes`.
    """

    def __init__(
        self,
        view: View,
        by: Sequence[str],
        conditions: Conditions,
        sort: Sort,
        top: int | None,
        on_lack: Callable[[str], None] | None = None,
    ) -> None:
        if sort not in get_args(Sort):
            raise HypersumError(f"can't sort by {sort!r}: use {', '.join(get_args(Sort))}")
        if sort == "time" and not {"hour", "minute"} & {*by}:
            raise HypersumError("rows have a time only by hour or by minute: add one of those fields")
        view = view.requiring(sort) if sort in ("opens", "accepts") else view.completed()
        self._by, self._conditions, self._sort, self._top = by, conditions, sort, top
        self._chosen, whole = view.selection, Lengths(0, 0)
        self._rollup = Rollup(
            *(getattr(self._chosen.rollup, end) if end in by else whole for end in ("src", "dst"))
        )
        self._columns = COLUMNS[:2] if view.lack("opens") else COLUMNS
        self.count = self.packets = 0  # Of all rows, with those that `top` leaves out.
        self._parts, unfinished, held = list[_Part](), list[_Part](), 0
        for part in self._read(
            view.where(rollup=self._rollup, min_packets=1), on_lack if "dst" in by else None
        ):
            if self._is_finished(part.rows):
                held += self._keep(part)
                if top and sum(len(own.rows) for own in self._parts) > 2 * top:
                    held -= self._drop_the_rest(top)
            else:
                unfinished.append(part)
                held += len(part.rows)
            if held > MAX_ROWS:
                remedy = "select fewer, or use `export`" if top else "select fewer, give -n, or use `export`"
                raise HypersumError(f"over {MAX_ROWS:,} rows would have to be ranked: {remedy}")
        for part in _merged(unfinished):
            self._keep(part)
        self._parts.sort(key=lambda part: (part.day, part.rows.section))

    def _read(self, view: View, on_lack: Callable[[str], None] | None) -> Iterator[_Part]:
        by, conditions = self._by, self._conditions
        names, by_minute = table.tap_names(view) if "tap" in by else [], takes_minutes(by, conditions)
        for own in view.split("day").values() if by_minute or "hour" in by else [view]:
            if by_minute:
                of: Literal["tap", "dst"] = (
                    "dst" if "dst" in by or own.selection.filter != Filter() else "tap"
                )
                # One day without a busy destination must not hide the others.
                chunks = table.minutes(
                    own,
                    of=of,
                    by_tap="tap" in by,
                    on_lack=on_lack,
                    may_lack_all=len(view.manifests) > 1,
                    names=names,
                )
            else:
                chunks = table.rows(own, _row_fields(by, conditions), self._columns, names=names)
            day = own.selection.days[0]
            if conditions.protocols and not {"proto", "service"} & {*by}:
                chunks = _of_protocols(chunks, conditions.protocols)
            elif conditions.protocols:
                chunks = (_with_protocols(rows, conditions.protocols) for rows in chunks)
            for rows in filter(len, (self._narrowed(rows, day) for rows in chunks)):
                yield _Part(day if {"hour", "minute"} & {*by} else "", names, rows)

    def _is_finished(self, rows: Cells) -> bool:
        """Whether the table's rows are listed as they come, so that no later one adds to them."""
        return bool(rows.section.links) and (not rows.section.has_minutes or "minute" in self._by)

    def _keep(self, part: _Part) -> int:
        """Count some finished rows, and keep those that may be listed. Return how many that is."""
        rows = taken(part.rows, column_of(part.rows, self._chosen.column) >= max(self._chosen.min_packets, 1))
        self.count, self.packets = self.count + len(rows), self.packets + int(rows.counts.sum())
        if self._top:
            rows = rows[largest(self._ranks(part._replace(rows=rows)), self._top)]  # type: ignore[index]
        self._parts.append(part._replace(rows=rows))
        return len(rows)

    def _drop_the_rest(self, top: int) -> int:
        """Keep only the first rows of all the parts so far. Return how many have gone."""
        self._parts.sort(key=lambda part: (part.day, part.rows.section))
        values, parts = np.concatenate(list(map(self._ranks, self._parts))), self._parts
        marks = np.zeros(len(values), bool)
        marks[largest(values, top)] = True
        each = np.split(marks, np.cumsum([len(part.rows) for part in parts])[:-1])
        kept = zip(parts, each, strict=True)
        self._parts = [part._replace(rows=taken(part.rows, own)) for part, own in kept if own.any()]
        return len(values) - top

    def _ranks(self, part: _Part) -> Words:
        return ~_seconds(part) if self._sort == "time" else column_of(part.rows, self._sort)

    def _narrowed(self, rows: Cells, day: str) -> Cells:
        """Apply the times, and leave in the keys only what is listed."""
        by, conditions, section = self._by, self._conditions, rows.section
        if section.has_minutes:
            times_us = (start_s(day) + 60 * Fields(rows).time.astype(np.int64)) * 10**6
            rows = taken(rows, (conditions.from_us <= times_us) & (times_us < conditions.to_us))
        keys = rows.keys.copy()
        if section.has_minutes and "minute" not in by:
            keys[:, -1] -= (Fields(rows).time % (60 if "hour" in by else 24 * 60)).astype(np.uint64)
        if "dst" not in by and ("src" not in by or section is Section.UNADDRESSED_ROWS):
            section = Section.TAP_MINUTES if section.has_minutes else Section.UNADDRESSED_ROWS
            keys = np.column_stack([np.zeros(len(rows), np.uint64), keys[:, -1]])
        return Cells(section, keys, rows.counts, rows.more)

    def batches(self) -> Iterator[Columns]:
        """Return the first `top` rows in order, as batches of columns."""
        values = np.concatenate([np.empty(0, np.uint64), *map(self._ranks, self._parts)])
        order = largest(values, self._top or len(values))
        order = order[np.argsort(~values[order], kind="stable")]
        return (self._batch(order[at : at + BATCH_ROWS]) for at in range(0, len(order), BATCH_ROWS))

    def _batch(self, places: Any) -> Columns:
        columns = {name: np.empty(len(places), object) for name in (*self._by, *self._columns)}
        for part in self._parts:
            if (own := (places >= 0) & (places < len(part.rows))).any():
                some = part._replace(rows=part.rows[places[own]])
                for name, column in columns.items():
                    column[own] = self._named(some, name)
            places = places - len(part.rows)
        return {name: column.tolist() for name, column in columns.items()}

    def _named(self, part: _Part, name: str) -> list[Any]:
        rows = part.rows
        if name in COLUMNS:
            return list(column_of(rows, name).tolist())
        if name in ("src", "dst"):
            if rows.section.has_minutes:  # Their rows are the destinations.
                return text.to_list(
                    text.prefix_text(row_of(link_keys(rows)), self._rollup.bits(rows.section)[0])
                )
            return text.to_list(text.key_text(as_links(rows, "packets"), self._rollup)[name == "dst"])
        if name == "tap":
            return [part.taps[number - 1] for number in Fields(rows).tap.tolist()]
        if name in ("hour", "minute"):
            starts = _seconds(part).astype("M8[s]").astype("M8[h]" if name == "hour" else "M8[m]")
            return list(np.datetime_as_string(starts, "s", "UTC").tolist())
        services = text.to_list(text.services(service_numbers(rows)))
        return (
            services
            if name == "service"
            else [None if one == NONE else one.partition("/")[0] for one in services]
        )


def _with_protocols(rows: Cells, protocols: Sequence[int]) -> Cells:
    return taken(rows, np.isin(Fields(rows).protocol, protocols))


def _of_protocols(chunks: Iterable[Cells], protocols: Sequence[int]) -> Iterator[Cells]:
    """Add up these protocols' rows of each link. A chunk's last link may go on, so it waits for the next."""
    last: Cells | None = None
    for rows in filter(len, (_with_protocols(rows, protocols) for rows in chunks)):
        rows = folded(rows, ("tap", "time"))
        if last and last.section is rows.section and (last.keys[0, :-1] == rows.keys[0, :-1]).all():
            rows = add([last, rows])
        elif last:
            yield last
        start = run_starts(rows.keys[:, :-1])[-1]
        yield rows[:start]
        last = rows[start:]
    yield from [last] if last else ()


def _merged(parts: list[_Part]) -> Iterator[_Part]:
    """Empty the list, and add up its rows that have the same day and key."""
    groups = dict[tuple[str, Section], list[_Part]]()
    while parts:
        groups.setdefault(((part := parts.pop()).day, part.rows.section), []).append(part)
    while groups:
        _, alike = groups.popitem()
        rows = concatenate([own.rows for own in reversed(alike)])
        yield alike[0]._replace(rows=count_keys(rows.section, rows.keys, rows.counts, rows.more))


def _seconds(part: _Part) -> Words:
    """Return when each row's hour or minute begins."""
    unit = 60 if part.rows.section.has_minutes else 3600
    return Fields(part.rows).time.astype(np.uint64) * np.uint64(unit) + np.uint64(start_s(part.day))
