"""`hypersum generate`."""

import re
from pathlib import Path
from typing import Annotated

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
    taps: int = 40,
    day: Annotated[str, typer.Option("--day", metavar="DAY")] = "yesterday",
    seed: Annotated[int, typer.Option(help="Days with one seed have the same hosts.")] = 0,
    part: Annotated[
        str, typer.Option(metavar="I/N", help="Write one of N parts. Part N is the same as part 0.")
    ] = "0/1",
    scanner: Annotated[
        str, typer.Option(metavar="WHEN", help="When the scanner runs: 14, 9-14, 23:55-24:00 or none.")
    ] = "14",
    flood: Annotated[
        str, typer.Option(metavar="WHEN", help="When a spoofed flood puts half of all cells in one column.")
    ] = "none",
    file_packets: Annotated[str, typer.Option(metavar="N", help="About this many go in a file.")] = "5.2e6",
    compression: Annotated[str, typer.Option(metavar="zstd|gzip|none")] = "zstd",
    cells: Annotated[bool, typer.Option("--cells", help="Also write every cell to truth.csv.")] = False,
    jobs: Annotated[int | None, typer.Option(min=1, help="Cores to use. The default is all.")] = None,
) -> None:
    """Write a synthetic day of captures, and the truth about it."""
    from rich.console import Console
    from rich.progress import Progress

    from hypersum.generate.folder import path_of, write_cells, write_files, write_truth
    from hypersum.generate.records import Compression
    from hypersum.generate.traffic import Traffic, parse_minutes, plan_files

    if compression not in list(Compression):
        raise HypersumError(f"{compression!r} is not a compression: choose zstd, gzip or none")
    traffic = Traffic(
        day=parse_day(day),
        packets=parse_count(packets),
        taps=taps,
        seed=seed,
        scanner=parse_minutes(scanner),
        flood=parse_minutes(flood),
        file_packets=parse_count(file_packets),
    )
    index, parts = _parse_part(part)
    files = plan_files(traffic, index, parts)
    total = sum(file.packets for file in files)
    if cells and total > MAX_CSV_PACKETS:
        raise HypersumError(f"--cells takes {MAX_CSV_PACKETS:,} packets at most: use --part, or truth.json")

    console = Console(stderr=True)
    with Progress(console=console, transient=True, disable=not console.is_terminal) as progress:
        bar = progress.add_task("generating", total=total)
        truth = write_files(
            traffic,
            files,
            folder,
            compression=Compression(compression),
            jobs=jobs,
            on_file=lambda file: progress.advance(bar, file.packets),
        )
    stem = "truth" if parts == 1 else f"truth-{index}-of-{parts}"
    write_truth(truth, folder / f"{stem}.json")
    if cells:
        write_cells(truth, files, folder / f"{stem}.csv")
    size = sum(path_of(folder, file, Compression(compression)).stat().st_size for file in files)
    written = f"{count_text(len(files), 'file')}, {size_text(size)}"
    note(f"{folder}: {total:,} packets of {traffic.day} in {written}")


def register(app: typer.Typer) -> None:
    app.command()(generate)
