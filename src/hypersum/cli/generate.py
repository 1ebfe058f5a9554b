"""`hypersum generate`."""

import re
from collections.abc import Callable
from functools import partial
from pathlib import Path
from typing import Annotated, Any, NamedTuple

import typer

from hypersum.cli.common import count_text, note, size_text
from hypersum.errors import HypersumError
from hypersum.periods import parse_day

MAX_CSV_PACKETS = 10**8  # About 10 million lines.


def parse_count(text: str) -> int:
    """Read a number such as 5000000, 5,000,000 or 5e6."""
    try:
        return round(float(text.replace(",", "")))
    except (ValueError, OverflowError):
        raise HypersumError(f"{text!r} is not a number of packets: write it as 5000000 or 5e6") from None


def _parse_part(text: str) -> tuple[int, int]:
    match = re.fullmatch(r"(\d+)/([1-9]\d*)", text)
    if not match or int(match[1]) > int(match[2]):
        raise HypersumError(f"{text!r} is not a part: write I/N, with I from 0 to N-1 or from 1 to N")
    return int(match[1]) % int(match[2]), int(match[2])


def generate(
    folder: Annotated[Path, typer.Argument(metavar="DIR", help="Gets DIR/<tap>/<file>, and truth.json.")],
    packets: Annotated[str, typer.Option(metavar="N", help="Packets in the whole day, such as 1e8.")],
    profile: Annotated[
        str, typer.Option(metavar="backbone|lifelike", help="One-way traffic, or offices whose hosts reply.")
    ] = "backbone",
    incidents: Annotated[
        str | None,
        typer.Option(metavar="KINDS", help="What to plant in a lifelike day: all, or sweep,beacon."),
    ] = None,
    taps: int = 40,
    day: Annotated[str, typer.Option("--day", metavar="DAY")] = "yesterday",
    seed: Annotated[int, typer.Option(help="Days with one seed have the same hosts.")] = 0,
    part: Annotated[
        str, typer.Option(metavar="I/N", help="Write one of N parts. Part N is the same as part 0.")
    ] = "0/1",
    scanner: Annotated[
        str | None,
        typer.Option(
            metavar="WHEN", help="When the scanner runs: 9-14, 23:55-24:00 or none.", show_default="14"
        ),
    ] = None,
    flood: Annotated[
        str | None,
        typer.Option(metavar="WHEN", help="When a spoofed flood puts half of all cells in one column."),
    ] = None,
    file_packets: Annotated[str, typer.Option(metavar="N", help="About this many go in a file.")] = "5.2e6",
    compression: Annotated[str, typer.Option(metavar="zstd|gzip|none")] = "zstd",
    cells: Annotated[bool, typer.Option("--cells", help="Also write every cell to truth.csv.")] = False,
    jobs: Annotated[int | None, typer.Option(min=1, help="Cores to use. The default is all.")] = None,
) -> None:
    """Write a synthetic day of captures, and the truth about it."""
    from rich.console import Console
    from rich.progress import Progress

    from hypersum.generate.folder import on_all_cores, path_of, write_truth
    from hypersum.generate.records import Compression

    if compression not in list(Compression):
        raise HypersumError(f"{compression!r} is not a compression: choose zstd, gzip or none")
    day, (index, parts) = parse_day(day), _parse_part(part)
    common = {"packets": parse_count(packets), "taps": taps, "seed": seed}
    common["file_packets"] = parse_count(file_packets)
    plan = _plan(profile, day, common, scanner=scanner, flood=flood, incidents=incidents)
    files = plan.files(plan.options, index, parts)
    total = sum(file.packets for file in files)
    if cells and total > MAX_CSV_PACKETS:
        raise HypersumError(f"--cells takes {MAX_CSV_PACKETS:,} packets at most: use --part, or truth.json")

    folder.mkdir(parents=True, exist_ok=True)
    write = partial(plan.write_file, plan.options, folder, Compression(compression))
    console = Console(stderr=True)
    with Progress(console=console, transient=True, disable=not console.is_terminal) as progress:
        bar = progress.add_task("generating", total=total)
        for file, files_truth in on_all_cores(write, files, jobs):
            plan.truth.add(files_truth)
            progress.advance(bar, file.packets)
    stem = "truth" if parts == 1 else f"truth-{index}-of-{parts}"
    write_truth(plan.truth, folder / f"{stem}.json")
    if cells:
        plan.write_cells(plan.options, files, folder / f"{stem}.csv")
    size = sum(path_of(folder, file, Compression(compression)).stat().st_size for file in files)
    written = f"{count_text(len(files), 'file')}, {size_text(size)}"
    note(f"{folder}: {sum(plan.truth.packets):,} packets of {day} in {written}")


class _Plan(NamedTuple):
    """A profile's options for one day, and its functions, which each take those first."""

    options: object
    files: Callable[..., list[Any]]
    write_file: Callable[..., Any]
    write_cells: Callable[..., None]
    truth: Any  # Each file's is added to it.


def _plan(
    profile: str,
    day: str,
    common: dict[str, Any],
    *,
    scanner: str | None,
    flood: str | None,
    incidents: str | None,
) -> _Plan:
    if profile == "backbone":
        from hypersum.generate.folder import write_cells, write_file
        from hypersum.generate.traffic import Traffic, parse_minutes, plan_files
        from hypersum.generate.truth import Truth

        if incidents is not None:
            raise HypersumError("--incidents needs --profile lifelike")
        scans, floods = parse_minutes(scanner or "14"), parse_minutes(flood or "none")
        traffic = Traffic(day, scanner=scans, flood=floods, **common)
        return _Plan(traffic, plan_files, write_file, write_cells, Truth(traffic))
    if profile == "lifelike":
        from hypersum.generate.lifelike import day as lifelike
        from hypersum.generate.lifelike.incidents import parse_kinds
        from hypersum.generate.lifelike.site import Site

        if scanner is not None or flood is not None:
            raise HypersumError("a lifelike day takes --incidents, and not --scanner or --flood")
        site = Site(day, incidents=parse_kinds(incidents or "none"), **common)
        return _Plan(
            site, lifelike.plan_files, lifelike.write_file, lifelike.write_cells, lifelike.empty_truth(site)
        )
    raise HypersumError(f"{profile!r} is not a profile: choose backbone or lifelike")


def register(app: typer.Typer) -> None:
    app.command()(generate)
