"""Commands that report what a store holds: days, manifest, verify, query, top and stats."""

import sys
from enum import StrEnum
from typing import TYPE_CHECKING, Annotated

import typer
from msgspec.structs import asdict, astuple

from hypersum.cli.common import Json, Store, note, overlap_text, print_json, print_table
from hypersum.cli.selection import CELL_OPTIONS, Length, selects
from hypersum.errors import Corrupt, HypersumError

if TYPE_CHECKING:
    from hypersum.analysis.query.stats import Distribution
    from hypersum.analysis.view import View


class By(StrEnum):
    FAN_OUT = "fan-out"
    FAN_IN = "fan-in"
    SRC_PACKETS = "src-packets"
    DST_PACKETS = "dst-packets"
    LINKS = "links"


def register(app: typer.Typer) -> None:
    for command in (days, manifest, verify, query, top, stats):
        app.command()(command)


def days(store: Store, as_json: Json = False) -> None:
    """List the published days."""
    from hypersum.analysis.store import open_source

    published = open_source(store).days()
    if as_json:
        print_json(published)
    else:
        print_table(("day", "version", "packets"), ((d.day, d.version, d.packets) for d in published))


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
        print(f"{day}, {name}, made {shown.created}: {shown.files:,} files from {len(shown.taps):,} taps")
        rows = [astuple(hour) for hour in shown.hours]
        headers = ("hour", "packets", "cells", "unaddressed")
        print_table(headers, [*rows, ("day", shown.packets, shown.cells, shown.unaddressed)])
        for overlap in shown.overlaps:
            note(f"{overlap.tap}: {overlap_text(overlap.file, overlap.other)}")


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
        if report.expired:
            note(f"{day}: {report.expired:,} captures are no longer kept, and were not counted again")
        if as_json:
            print_json(report)
        elif report.ok:
            recounted = f", {report.recounted:,} captures counted again" if deep else ""
            print(
                f"{day} version {report.version} is sound: {report.packets:,} packets in {report.tiles:,} "
                f"tiles match {report.receipts:,} receipts{recounted}"
            )
    for problem in problems[1:]:
        note(problem)
    if problems:
        raise Corrupt(f"{problems[0]} (1 of {len(problems)}): restore the copies, or rebuild the day")


@selects()
def query(
    view: "View",
    limit: Annotated[int | None, typer.Option(min=1, metavar="N", help="Stop after N cells.")] = None,
    as_json: Json = False,
) -> None:
    """Print the selected cells, in order of source and then destination."""
    from hypersum.analysis.query import listing

    chunks = view.cells() if limit is None else listing.first(view.cells(), limit)
    parts = (listing.as_json if as_json else listing.as_table)(
        listing.counted(chunks), view.selection.rollup, ["packets"]
    )
    sys.stdout.buffer.writelines(parts)


@selects()
def top(
    view: "View",
    by: Annotated[By, typer.Option(help="Fan-out and fan-in count distinct peers.")] = By.FAN_OUT,
    n: Length = 20,
    as_json: Json = False,
) -> None:
    """Rank sources, destinations or links."""
    from hypersum.analysis.query.top import top as rank

    ranking = rank(view, by.value, n)
    if as_json:
        print_json(ranking)
    else:
        headers = ("src", "dst", "packets") if by is By.LINKS else ("address", by.value)
        print_table(headers, map(astuple, ranking))


@selects()
def stats(
    view: "View",
    zone: Annotated[
        list[str] | None,
        typer.Option(metavar="NAME=PREFIX,...|NAME=@FILE", help="Also report between zones. Repeat it."),
    ] = None,
    degrees: Annotated[bool, typer.Option("--degrees", help="Add the degree distributions.")] = False,
    tsv: Annotated[bool, typer.Option("--tsv", help="Print the Graph Challenge's stats.tsv.")] = False,
    as_json: Json = False,
) -> None:
    """Print the Graph Challenge's nine quantities, over addressed packets."""
    from hypersum.analysis.query import stats as measures

    if tsv and (as_json or degrees):
        raise HypersumError("stats.tsv has a fixed form: use --tsv without --json and --degrees")
    pairs = measures.between(view, measures.parse_zones(zone, files=True)) if zone else {}
    whole, distributions = measures.describe(view, degrees=degrees)
    if tsv:
        first, last = view.selection.days[0], view.selection.days[-1]
        print(measures.tsv(first if first == last else f"{first}..{last}", whole, pairs), end="")
    elif as_json:
        zones = [{"src": src, "dst": dst, **asdict(part)} for (src, dst), part in pairs.items()]
        extras = {"zones": zones, "degrees": distributions}
        print_json(asdict(whole) | {name: value for name, value in extras.items() if value})
    else:
        print_table(("quantity", "value"), asdict(whole).items())
        if pairs:
            print()
            print_table(("from", "to", *asdict(whole)), ((*pair, *astuple(p)) for pair, p in pairs.items()))
        for name, distribution in distributions.items():
            _print_distribution(name, distribution)


def _print_distribution(name: str, distribution: "Distribution") -> None:
    print()
    rows = ((f"{lo:,}-{hi:,}" if lo < hi else str(lo), count) for lo, hi, count in distribution.bins)
    print_table((name, "addresses"), rows)
    if distribution.alpha is not None:
        print(f"Zipf-Mandelbrot fit: alpha {distribution.alpha}, delta {distribution.delta}")
