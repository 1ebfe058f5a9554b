"""A view's cells with further columns, as `query` and `export` list them."""

from collections.abc import Iterator, Sequence
from typing import NamedTuple

import numpy as np

from hypersum.analysis.export.workers import batches
from hypersum.analysis.jobs.row_choice import service_numbers
from hypersum.analysis.reader import table
from hypersum.analysis.reader.spill import Spill
from hypersum.analysis.reader.view import Each, View, with_cells
from hypersum.analysis.shared.rows import link_keys, taken
from hypersum.analysis.shared.selection import COLUMNS, Column
from hypersum.matrix.cells import Cells, Words
from hypersum.matrix.table import Fields, column_of
from hypersum.matrix.tile import decode, encode
from hypersum.plan.stored import Ref

Period = tuple[str, int | None]

SPILLED_WORDS = 1 << 20  # Of the keys that are parted by hour at once.


class Sized(NamedTuple):
    """Cells with their bytes, and perhaps their services."""

    cells: Cells  # With the view's column. A link comes once for each of its services, if those are given.
    bytes: Words | None = None
    services: Words | None = None


def names_of(
    counted: Column = "packets",
    *,
    with_bytes: bool,
    by_service: bool,
    with_opens: bool = False,
    by_tap: bool = False,
) -> list[str]:
    """Return the columns that follow a listed cell's addresses. What the view counts comes first."""
    sums = [counted, *["bytes"] * (with_bytes or by_service or by_tap), *["opens", "accepts"] * with_opens]
    return [*dict.fromkeys(sums), *["service"] * by_service, *["tap"] * by_tap]


def listed(view: View, names: Sequence[str]) -> Iterator[Cells]:
    """Stream a view's cells, or for further `names_of` the table's rows in which its column isn't 0."""
    if len(names) == 1:
        return view.cells()
    by, counted = [name for name in names if name not in COLUMNS], view.selection.column
    rows = table.rows(view, by, [name for name in COLUMNS if name in names])
    return filter(len, (taken(cells, column_of(cells, counted) > 0) for cells in rows))


def as_links(cells: Cells, column: str) -> Cells:
    """Return one column of `listed` cells under their links' keys, which may repeat."""
    if cells.section.has_links:
        return cells
    return Cells(cells.section.links, link_keys(cells), column_of(cells, column).copy())


def listed_apart(view: View, names: Sequence[str], each: Each) -> Iterator[tuple[Period, Iterator[Cells]]]:
    """Yield each day or hour with its `listed` cells, which must be read before the next is asked for."""
    parts, chosen = view.split(each), view.selection
    reads_table = len(names) > 1 or chosen.taps or not chosen.is_of_all_packets
    if each == "hour" and reads_table and chosen.min_packets <= 1 and not view.lack("taps"):
        for (day, _), part in view.split("day").items():
            yield from (((day, hour), cells) for hour, cells in _by_hour(part, names))
    else:
        views = with_cells([*parts.values()]) if len(names) == 1 else parts.values()
        yield from ((period, listed(part, names)) for period, part in zip(parts, views, strict=True))


def _by_hour(day: View, names: Sequence[str]) -> Iterator[tuple[int, Iterator[Cells]]]:
    """A table has a link's hours side by side. So it is read once, and they wait in a temporary file."""
    refs: dict[int, list[Ref]] = {hour: [] for hour in day.selection.hours_of(day.selection.days[0])}
    with Spill() as spill:
        for cells in batches(listed(day, [*names, "hour"]), SPILLED_WORDS):
            hours = Fields(cells).time
            for hour in np.flatnonzero(np.bincount(hours)).tolist():
                refs[hour].append(spill.put(encode([taken(cells, hours == hour)])))
        for hour, own in refs.items():
            yield hour, (cells for ref in own for cells in decode(spill.read(ref.offset, ref.size)))


def sized(cells: Cells, names: Sequence[str]) -> Sized:
    """Return `listed` cells as an export writes them."""
    sizes = column_of(cells, "bytes").copy() if "bytes" in names[1:] else None
    return Sized(as_links(cells, names[0]), sizes, service_numbers(cells) if "service" in names else None)
