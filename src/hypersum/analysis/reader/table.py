"""A view's part of the table: its rows with all their sums, and its minutes.

Both come as `Cells` of the table's sections, in key order and in bounded memory. `matrix/table.py` reads
their fields, and `tap_names` names their taps.
"""

from collections.abc import Callable, Collection, Iterable, Iterator, Sequence
from itertools import chain
from typing import Literal, get_args

import numpy as np
from msgspec.structs import replace

from hypersum.analysis.jobs.reductions import Pair, Take, Tally, Total
from hypersum.analysis.jobs.row_choice import Kept
from hypersum.analysis.jobs.scan import Recipe
from hypersum.analysis.reader import measured
from hypersum.analysis.reader.asking import recipe_of, sweep, sweep_each
from hypersum.analysis.reader.outline import Outline
from hypersum.analysis.reader.spill import summed
from hypersum.analysis.reader.view import View, pages_of, reduce_each, totals_of
from hypersum.analysis.shared.rows import find, joined, link_keys, rolled_up, row_of, taken
from hypersum.analysis.shared.selection import COLUMNS, Column, Filter, Rollup, Selection
from hypersum.analysis.shared.threads import each
from hypersum.errors import HypersumError, NotFound
from hypersum.matrix.cells import Cells, Words
from hypersum.matrix.keys import Section, addressed_sections
from hypersum.matrix.table import NO_HOUR
from hypersum.periods import HOURS

# `ports` keeps the service as it is stored, with both ports. `service` keeps the lower of them, or the
# selected one, in the destination's field. `proto` keeps only the protocol.
Field = Literal["ports", "service", "proto", "tap", "hour"]

_NEEDS = {"ports": "ports", "service": "services", "proto": "services", "tap": "taps", "hour": "hours"}


def tap_names(view: View) -> list[str]:
    """Return the names of the taps in a view's rows and minutes, from number 1 on."""
    view = view.completed()
    measured.fetch_manifests(view.source, view.manifests.values())
    tables = filter(None, (measured.table_of(view.source, one) for one in view.manifests.values()))
    names = {name for table in tables for name in table.tap_names}
    return sorted(names.intersection(view.selection.taps or names))


def needs_of(chosen: Selection, by: Collection[str], columns: Collection[Column]) -> list[str]:
    """Return what a view's days must have for such rows, beyond what its selection needs."""
    if unknown := set(by) - set(get_args(Field)):
        raise HypersumError(f"the table has no field {min(unknown)!r}: use {', '.join(get_args(Field))}")
    needs = [*(name for name in columns if name != "packets"), *map(_NEEDS.__getitem__, by), "bytes"]
    has_service = chosen.service is not None or {"service", "proto"} & {*by}
    has_hours = "hour" in by or any(len(chosen.hours_of(day)) < len(HOURS) for day in chosen.days)
    return needs + ["services by hour"] * bool(has_service and has_hours) + ["taps"] * bool(chosen.taps)


def rows(
    view: View, by: Collection[str], columns: Collection[Column] = COLUMNS, *, names: Sequence[str] = ()
) -> Iterator[Cells]:
    """Stream a row for each link and each value of the `Field`s, with the days added up.

    Only the packets and these `columns` mean anything. A day that lacks a field or a column is refused
    before the first row. `min_packets` and `new_since` keep or drop a link with all its rows.
    `names` may be the `tap_names` of more days, so that each of those days numbers its taps alike.
    """
    chosen, view = view.selection, view.requiring(*needs_of(view.selection, by, columns))
    keep: list[Kept] = ["time" if name == "hour" else name for name in by]  # type: ignore[misc]
    # Scans drop most small links, so that few are sent. The links then settle those that a scan had in part.
    least = chosen.min_packets if chosen.column == "packets" and not view.earlier else 1
    plain = view.where(min_packets=least, new_since=None, rollup=Rollup() if view.earlier else chosen.rollup)
    sections = [section.rows for section in (Section.UNADDRESSED, *addressed_sections(False))]
    found: Iterator[Cells] = (cells for at in sections for cells in _read(plain, at, columns, keep, names))
    if view.earlier:
        found = _of_links(found, view.where(min_packets=1, rollup=Rollup(), column="packets").cells())
        if chosen.rollup != Rollup():
            found = summed(rolled_up(cells, *chosen.rollup.bits(cells.section)) for cells in found)
    return _of_links(found, view.cells()) if chosen.min_packets > 1 else found


def minutes(
    view: View,
    *,
    of: Literal["tap", "dst"],
    by_tap: bool = True,
    on_lack: Callable[[str], None] | None = None,
    may_lack_all: bool = False,
    names: Sequence[str] = (),
) -> Iterator[Cells]:
    """Stream one day's minutes of all packets, or of each selected destination.

    The minutes of quiet destinations are thinned away, so a destination has its own only if they add up to
    its packets. If any selected one has none, `on_lack` is told why. Without that, they are all refused.
    So they are if none has any, unless it `may_lack_all`.
    """
    chosen, (day,) = view.selection, view.manifests
    require_minutes(chosen, of=of)
    view = view.requiring("minutes").where(rollup=Rollup(dst=chosen.rollup.dst))
    keep: list[Kept] = ["time", "tap"] if by_tap else ["time"]
    if of == "tap":
        return _read(view, Section.TAP_MINUTES, COLUMNS, keep, names)
    sections = addressed_sections(True)
    if not view.lack("quiet minutes"):
        return (cells for at in sections for cells in _read(view, at.minutes, COLUMNS, keep, names))
    whole, quiet = zip(*(_whole_destinations(view, at) for at in sections), strict=True)
    if count := sum(quiet):
        text = f"{day} has kept only busy destinations' minutes, and lacks those of {count:,} selected"
        if not on_lack or not (may_lack_all or any(map(len, whole))):
            raise NotFound(text + ". `minutes --by dst` lists those" * any(map(len, whole)))
        on_lack(text)
    return (
        kept
        for at, own in zip(sections, whole, strict=True)
        for cells in _read(view, at.minutes, COLUMNS, keep, names)
        if (kept := _among(cells, row_of(link_keys(cells)), own))
    )


def require_minutes(chosen: Selection, *, of: Literal["tap", "dst"]) -> None:
    """Refuse a selection for which these minutes can't answer."""
    if not has_minutes(chosen) or (of == "tap" and chosen.filter != Filter()):
        raise HypersumError(
            "minutes are kept by tap and by destination, so select only those and hours: "
            "`drill --by minute` counts others from the kept captures"
        )


def has_minutes(chosen: Selection) -> bool:
    """Whether the stored minutes can answer for a selection."""
    is_of_destinations = chosen.filter == Filter(dst=chosen.filter.dst)
    return (
        is_of_destinations and chosen.service is None and chosen.new_since is None and chosen.min_packets <= 1
    )


def addressed_sums(views: Sequence[View]) -> list[int]:
    """Return the sum of each view's addressed cells. They differ only in their periods."""
    if not views:
        return []
    source, chosen = views[0].source, replace(views[0].selection, rollup=Rollup())
    tables = (one.table for view in views for one in view.manifests.values())
    if not all(map(chosen.keeps_all, Section)) or any(own and "minutes" in own.without for own in tables):
        if chosen.min_packets > 1 or all(view.is_stored for view in views):
            return [totals.packets - totals.unaddressed for totals in totals_of(views)]
        # Either orientation has the same sum, so read the one whose rows are selected.
        sections = addressed_sections(chosen.filter.src is None and chosen.filter.dst is not None)
        plain = [view.where(rollup=Rollup()) for view in views]
        found = each(lambda section: reduce_each(plain, section, Total()), sections)
        return [sum(chain(*own)) for own in zip(*found, strict=True)]
    # No link is read: the taps' minutes have the sum of all, and few rows are unaddressed.
    pages, recipe = pages_of(views), Recipe(Section.UNADDRESSED, Take())
    sums = [sum(p.period.packets - p.period.unaddressed for p in own if not p.choice) for own in pages]
    for form, sign in ("tap minutes", 1), ("rows", -1):
        layers = [
            [Outline(source, p.period, replace(p.choice, form=form)) for p in own if p.choice]
            for own in pages
        ]
        for at, pieces in enumerate(sweep_each(source, layers, recipe)):
            sums[at] += sign * sum(int(cells.counts.sum()) for piece in pieces for cells in piece.cells())
    return sums


def _read(
    view: View,
    section: Section,
    columns: Collection[Column],
    keep: Collection[Kept],
    names: Sequence[str] = (),
) -> Iterator[Cells]:
    source, chosen = view.source, view.selection
    measured.fetch_manifests(source, days := view.manifests.values())
    has_service = section.links and (chosen.service is not None or {"service", "proto"} & {*keep})
    if not has_service and any(measured.older_matrices(source, day) for day in days):
        hours = (
            {hour: view.where(hours=(hour,)) for hour in chosen.hours} if "time" in keep else {NO_HOUR: view}
        )
        layers = pages_of([own.where(column=column) for own in hours.values() for column in COLUMNS[:2]])
        recipe = recipe_of(replace(chosen, min_packets=1), section.links, Pair(hours=tuple(hours)))
    else:
        names = (names or tap_names(view)) if "tap" in keep else []
        layers = [
            [page for day in days for page in measured.row_pages(source, day, chosen, columns, keep, names)]
        ]
        recipe = recipe_of(chosen, section, Take())
    return (cells for piece in sweep(source, layers, recipe) for cells in piece.cells())


def _whole_destinations(view: View, section: Section) -> tuple[Words, int]:
    """Return one family's selected destinations that have all their minutes, and how many don't."""
    (day,), chosen = view.manifests, view.selection
    chosen = Selection((day,), filter=chosen.filter, rollup=chosen.rollup)
    whole = View(view.store, chosen, {day: view.whole(day)})
    found = [np.empty((0, 2 if section.words == 1 else 3), np.uint64)]
    found += (
        np.column_stack([row_of(link_keys(one)), one.counts]) for one in _read(whole, section.minutes, (), ())
    )
    held, count, kept = np.concatenate(found), 0, [found[0][:, :-1]]
    for links in joined(whole.reduce(section, Tally())):
        own, at = find(links.addresses, np.ascontiguousarray(held[:, :-1]))
        kept.append(links.addresses[own[links.packets[own] == held[at, -1]]])
        count += len(links) - len(kept[-1])
    return np.concatenate(kept), count


def _among(cells: Cells, keys: Words, wanted: Words) -> Cells:
    marks = np.zeros(len(cells), bool)
    marks[find(np.ascontiguousarray(keys), wanted)[0]] = True
    return taken(cells, marks)


def _of_links(chunks: Iterable[Cells], links: Iterator[Cells]) -> Iterator[Cells]:
    """Keep the rows of these links. Both come in key order."""
    wanted = next(links, None)
    for cells in chunks:
        while cells and wanted is not None:
            last = wanted.section.rows.prefix + wanted.key(-1)[1:] + b"\xff" * 9  # Above that link's rows.
            own, cells = cells[: (end := cells.position(last))], cells[end:]
            if (
                own
                and own.section.links is wanted.section
                and (own := _among(own, link_keys(own), wanted.keys))
            ):
                yield own
            if cells:
                wanted = next(links, None)
        if wanted is None:
            return
