"""Commands that report what a store holds: days, manifest, verify, query, top and stats."""

import json
import sys
from enum import StrEnum
from itertools import chain, islice
from typing import TYPE_CHECKING, Annotated, Literal

import typer
from msgspec.structs import asdict, astuple

from hypersum.cli.common import (
    Json,
    Store,
    count_text,
    found_nothing,
    note,
    print_json,
    print_json_chunks,
    print_json_list,
    print_table,
    printable,
    told_caveats,
    told_lacks,
)
from hypersum.cli.selection import (
    CELL_OPTIONS,
    ByService,
    ByTap,
    Group,
    GroupDst,
    GroupSrc,
    LabelFiles,
    Length,
    WithBytes,
    WithOpens,
    announce,
    open_labels,
    print_lack_of_bytes,
    print_rows,
    selects,
    tell_of_unread_bytes,
)
from hypersum.errors import Corrupt, HypersumError

if TYPE_CHECKING:
    from collections.abc import Iterable, Sequence

    from hypersum.analysis.query.distributions import Distribution
    from hypersum.analysis.query.groups import Grouped
    from hypersum.analysis.query.listing import Batch
    from hypersum.analysis.query.stats import Report
    from hypersum.analysis.reader.labels import Labels
    from hypersum.analysis.reader.view import View


class By(StrEnum):
    FAN_OUT = "fan-out"
    FAN_IN = "fan-in"
    SRC_PACKETS = "src-packets"
    DST_PACKETS = "dst-packets"
    LINKS = "links"
    SRC_BYTES = "src-bytes"
    DST_BYTES = "dst-bytes"
    LINK_BYTES = "link-bytes"
    SRC_OPENS = "src-opens"
    DST_OPENS = "dst-opens"
    LINK_OPENS = "link-opens"
    SRC_ACCEPTS = "src-accepts"
    DST_ACCEPTS = "dst-accepts"
    LINK_ACCEPTS = "link-accepts"


def register(app: typer.Typer) -> None:
    for command in (days, manifest, verify, query, top, stats):
        app.command()(command)


def days(store: Store, as_json: Json = False) -> None:
    """List the published days."""
    from hypersum.analysis.query.days import caveats_of_days
    from hypersum.analysis.reader.store import open_source

    source = open_source(store)
    published = source.days()
    if not as_json:  # It needn't wait for a year's manifests.
        print_table(("day", "version", "packets"), ((d.day, d.version, d.packets) for d in published))
    try:
        for caveat in caveats_of_days(source, {one.day: one.version for one in published}):
            announce(caveat)
        if as_json:
            print_json(published)
    finally:
        told_caveats.clear()


@selects(without=("hour", *CELL_OPTIONS))
def manifest(view: "View", as_json: Json = False) -> None:
    """Show a day's version, its totals, and those of each hour."""
    from hypersum.analysis.query.overview import overview

    for day in view.manifests:
        shown = overview(view, day)
        if as_json:
            print_json(shown)
            continue
        name = f"version {shown.version}" if shown.version else "unpublished snapshot"
        sent = f"{count_text(shown.files, 'file')} from {count_text(len(shown.taps), 'tap')}"
        print(f"{day}, {name}, made {shown.created}: {sent}")
        rows = [astuple(hour) for hour in shown.hours]
        headers = ("hour", "packets", "cells", "unaddressed")
        print_table(headers, [*rows, ("day", shown.packets, shown.cells, shown.unaddressed)])
        if shown.lacks:
            note(f"{day} has no {', '.join(shown.lacks)}")


@selects(without=("hour", *CELL_OPTIONS))
def verify(
    view: "View",
    deep: Annotated[bool, typer.Option("--deep", help="Also count each kept capture again.")] = False,
    as_json: Json = False,
) -> None:
    """Read every tile again, and check it against the manifest and the receipts."""
    from hypersum.analysis.query.verify import verify as check

    problems = []
    for day in view.manifests:
        report = check(view, day, deep=deep)
        problems += report.problems
        if view.selection.taps:
            note(f"{day}: the published links were not read: verify the day without --tap for those")
        if report.expired:
            note(f"{day}: {report.expired:,} captures are no longer kept, and were not counted again")
        if as_json:
            print_json(report)
        elif report.ok and view.selection.taps:
            print(
                f"{day} version {report.version}: the {report.packets:,} packets of "
                f"{', '.join(view.selection.taps)} match {count_text(report.receipts, 'receipt')}"
                + f", {count_text(report.recounted, 'capture')} counted again"
                * deep
            )
        elif report.ok:
            recounted = f", {count_text(report.recounted, 'capture')} counted again" if deep else ""
            recounted += "" if report.bytes is None else f", as do {report.bytes:,} bytes and their services"
            lacks = any(caveat.day == day and caveat.text in told_lacks for caveat in told_caveats)
            verdict = "holds all that was sent, but may be incomplete" if lacks else "is sound"
            print(
                f"{day} version {report.version} {verdict}: {report.packets:,} packets in {report.tiles:,} "
                f"tiles match {count_text(report.receipts, 'receipt')}{recounted} (one copy of each was read)"
            )
    for problem in problems[1:]:
        note(problem)
    if problems:
        raise Corrupt(f"{problems[0]} (1 of {len(problems)}): restore the copies, or rebuild the day")


@selects(new_since=True)
def query(
    view: "View",
    limit: Annotated[int | None, typer.Option(min=1, metavar="N", help="Stop after N cells.")] = None,
    group: Group = None,
    group_src: GroupSrc = None,
    group_dst: GroupDst = None,
    with_bytes: WithBytes = False,
    with_opens: WithOpens = False,
    by_service: ByService = False,
    by_tap: ByTap = False,
    labels: LabelFiles = None,
    as_json: Json = False,
) -> None:
    """Print the selected cells, in order of source and then destination."""
    from hypersum.analysis.query import listing
    from hypersum.analysis.reader.columns import listed, names_of
    from hypersum.analysis.reader.table import tap_names

    if group or group_src or group_dst:
        from hypersum.analysis.query.groups import Grouped

        if with_bytes or with_opens or by_service or by_tap:
            raise HypersumError("groups are listed with one sum: choose it with --count, as in --count bytes")
        grouped = Grouped.of(view, group, group_src, group_dst)
        return _print_grouped(grouped, limit, open_labels(labels), as_json=as_json)
    names = names_of(
        view.selection.column,
        with_bytes=with_bytes,
        with_opens=with_opens,
        by_service=by_service,
        by_tap=by_tap,
    )
    chunks = listed(view, names) if limit is None else listing.first(listed(view, names), limit)
    taps = [json.dumps(name) if as_json else printable(name) for name in tap_names(view)] if by_tap else []
    print_cells(listing.counted(chunks, names, taps), view, names, open_labels(labels), as_json=as_json)


def _print_grouped(grouped: "Grouped", limit: int | None, labels: "Labels", *, as_json: bool) -> None:
    """A long table comes in parts, each with its own widths."""
    fields = "src", "dst", grouped.view.selection.column
    cells = islice(chain.from_iterable(zip(*batch, strict=True) for batch in grouped.batches()), limit)
    batches = iter(lambda: [dict(zip(fields, cell, strict=True)) for cell in islice(cells, 100_000)], [])
    if as_json:
        return print_json_list(map(labels.added_to, batches))
    for batch in chain([next(batches, [])], batches):
        print_rows(batch, fields, labels, as_json=False)


def print_cells(
    batches: "Iterable[Batch]", view: "View", names: "Sequence[str]", labels: "Labels", *, as_json: bool
) -> None:
    from hypersum.analysis.query import listing

    def label(address: bytes, bits: int) -> str | None:
        name = labels.find(address, bits)
        return printable(name) if name and not as_json else name

    write = listing.as_json if as_json else listing.as_table
    chunks = write(batches, view.selection.rollup, names, label if labels else None)
    if as_json:
        return print_json_chunks(chunks)
    sys.stdout.buffer.write(next(chunks))  # The headings.
    if not sum(map(sys.stdout.buffer.write, chunks)):
        found_nothing()


@selects(new_since=True)
def top(
    view: "View",
    by: Annotated[By, typer.Option(help="Fan-out and fan-in count distinct peers.")] = By.FAN_OUT,
    n: Length = 20,
    group: Group = None,
    group_src: GroupSrc = None,
    group_dst: GroupDst = None,
    labels: LabelFiles = None,
    as_json: Json = False,
) -> None:
    """Rank sources, destinations or links."""
    from hypersum.analysis.query.top import top as rank

    name = by.value.replace("links", "link-packets").replace("packets", view.selection.column)
    headers = ("src", "dst", name.removeprefix("link-")) if "link" in name else ("address", name)
    names = open_labels(labels)
    if group or group_src or group_dst:
        from hypersum.analysis.query.groups import Grouped

        grouped = Grouped.of(view, group, group_src, group_dst)
        return print_rows(grouped.top(by.value, n), headers, names, as_json=as_json)
    print_rows(rank(view, by.value, n), headers, names, as_json=as_json)


@selects(new_since=True)
def stats(
    view: "View",
    zone: Annotated[
        list[str] | None,
        typer.Option(metavar="NAME=PREFIX,...|NAME=@FILE", help="Also report between zones. Repeat it."),
    ] = None,
    degrees: Annotated[bool, typer.Option("--degrees", help="Add the five distributions.")] = False,
    each: Annotated[Literal["hour", "day"] | None, typer.Option(help="One row for each of these.")] = None,
    window: Annotated[
        list[str] | None,
        typer.Option(metavar="N", help="One row for each N addressed packets of a tap, as in 2^17..2^27."),
    ] = None,
    tsv: Annotated[bool, typer.Option("--tsv", help="Print the Graph Challenge's stats.tsv.")] = False,
    group: Group = None,
    group_src: GroupSrc = None,
    group_dst: GroupDst = None,
    with_bytes: WithBytes = False,
    as_json: Json = False,
) -> None:
    """Print the Graph Challenge's nine quantities, and the wire bytes, over addressed packets."""
    from hypersum.analysis.query import stats as measures
    from hypersum.analysis.shared.times import period_text

    if tsv and (as_json or degrees or with_bytes):
        raise HypersumError("stats.tsv has a fixed form: use --tsv without --json, --degrees and --bytes")
    if window and (zone or each):
        raise HypersumError("--window makes its own rows: drop --each, and for a zone use --src and --dst")
    if with_bytes and (window or view.lack_of_bytes):
        raise HypersumError(view.lack_of_bytes or "windows have no bytes: drop --bytes")
    if (is_grouped := group or group_src or group_dst) and (zone or degrees or window):
        raise HypersumError("groups have only the nine quantities: drop --zone, --degrees and --window")
    if window:
        return _print_windows(view, window, degrees=degrees, tsv=tsv, as_json=as_json)
    zones = measures.parse_zones(zone, files=True) if zone else {}
    parts = view.split(each) if each else {(view.selection.range_text, None): view}
    if is_grouped:
        from hypersum.analysis.query.groups import Grouped

        found = Grouped.of(view, group, group_src, group_dst).reports(list(parts.values()))
    else:
        found = measures.reports(list(parts.values()), zones, degrees=degrees, with_bytes=not tsv)
    tell_of_unread_bytes(view, are_read=tsv or all(one.has_bytes for one in found), are_asked=with_bytes)
    names = [period_text(day, hour) for day, hour in parts]
    if (column := view.selection.column) != "packets":
        note(f"the quantities that name packets count {column}")
    if tsv:
        print(measures.tsv(dict(zip(names, found, strict=True))), end="")
    elif as_json and each:
        periods = ({"day": day} if hour is None else {"day": day, "hour": hour} for day, hour in parts)
        print_json([period | report.as_json() for period, report in zip(periods, found, strict=True)])
    elif as_json:
        print_json(found[0].as_json())
    else:
        _print_reports(dict(zip(names, found, strict=True)), each)
        print_lack_of_bytes(view)
    if not as_json and not any(report.stats.n_packets for report in found):
        found_nothing()


def _print_windows(view: "View", sizes: list[str], *, degrees: bool, tsv: bool, as_json: bool) -> None:
    from hypersum.analysis.kept.windows import parse_sizes, windows
    from hypersum.analysis.query import stats as measures

    found = windows(view, parse_sizes(sizes), degrees=degrees)
    if as_json:
        return print_json_list([window.as_json()] for window in found)
    if not (rows := list(found)):
        note("no tap has a whole window of selected, addressed packets")
        return found_nothing()
    reports = {f"{w.tap}/{w.window}/{w.index}": measures.Report(w.stats, w.degrees, {}) for w in rows}
    if tsv:
        return print(measures.tsv(reports), end="")
    headers = ["tap", "window", "index", "first", *asdict(rows[0].stats)]
    print_table(headers, ([w.tap, w.window, w.index, w.first, *astuple(w.stats)] for w in rows))
    for title, report in reports.items():
        for name, distribution in report.degrees.items():
            _print_distribution(f"{name} {printable(title)}", distribution)


def _print_reports(reports: "dict[str, Report]", each: str | None) -> None:
    first = next(iter(reports.values()))
    quantities, lead = first.quantities(), [each] if each else []
    rows = [([name] if each else [], report) for name, report in reports.items()]
    if each:
        print_table([each, *quantities], ([*when, *report.quantities().values()] for when, report in rows))
    else:
        print_table(("quantity", "value"), quantities.items())
    zoned = [([*when, *pair], part) for when, report in rows for pair, part in report.zones.items()]
    if zoned:
        print()
        print_table(
            [*lead, "from", "to", *quantities], ([*key, *part.quantities().values()] for key, part in zoned)
        )
    titled = [(when, report) for when, report in rows]
    titled += [
        ([*key[:-2], f"from {key[-2]} to {key[-1]}"], part) for key, part in zoned if part.stats.n_links
    ]
    for title, report in titled:
        for name, distribution in report.degrees.items():
            _print_distribution(" ".join([name, *title]), distribution)


def _print_distribution(title: str, found: "Distribution") -> None:
    print()
    headers = [title, "links" if title.startswith("link") else "addresses"]
    rows = [[f"{lo:,}-{hi:,}" if lo < hi else str(lo), count] for lo, hi, count in found.bins]
    if found.alpha is None:
        print_table(headers, rows)
        return
    print_table([*headers, "fitted"], ([*row, due] for row, due in zip(rows, found.expected, strict=True)))
    print(
        f"Zipf-Mandelbrot fit: alpha {found.alpha}, delta {found.delta}, "
        f"truncated at {found.truncated_at:,}; KS distance {found.ks}, log error {found.log_error}"
    )
