"""`hypersum demo`: the whole job on a small cluster that lives only as long as the command."""

import tempfile
import time
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

from hypersum.cli.common import print_table
from hypersum.cli.generate import parse_count
from hypersum.periods import HOURS, parse_day

if TYPE_CHECKING:
    from hypersum.analysis.reader.view import View


@contextmanager
def _step(text: str) -> Iterator[None]:
    print(f"{text} ...", end=" ", flush=True)
    started = time.monotonic()
    try:
        yield
    except BaseException:
        print(flush=True)
        raise
    print(f"{time.monotonic() - started:.1f} s", flush=True)


def _run(folder: Path, packets: int, nodes: int) -> None:
    from hypersum.analysis.reader.view import View
    from hypersum.analysis.shared.selection import Selection
    from hypersum.client.cluster import Cluster
    from hypersum.deploy import local
    from hypersum.generate.check import compare_cells
    from hypersum.generate.folder import write_files
    from hypersum.generate.traffic import Traffic, plan_files
    from hypersum.tap.sender import Sender
    from hypersum.tap.sending import send

    # An earlier day would be overdue, and the cluster would publish it without being asked.
    traffic = Traffic(parse_day("today"), packets)
    files = plan_files(traffic)
    with _step(f"Generating {packets:,} packets from {traffic.taps} taps"):
        truth = write_files(traffic, files, folder / "taps")
    with _step(f"Starting {nodes} nodes"):
        running = local.up(folder / "cluster", nodes, "sqlite")
    try:
        with Cluster(running.client_file) as cluster:
            with _step(f"Sending {len(files)} captures"):
                for failure in send(
                    Sender(cluster), sorted({folder / "taps" / f.tap for f in files})
                ).failures:
                    raise failure
            with _step(f"Publishing {traffic.day}"):
                cluster.publish(traffic.day)
            view = View.open(cluster, Selection((traffic.day,)))
            with _step("Comparing the day and its 24 hours with the truth"):
                compared = compare_cells(cluster, view.manifests[traffic.day], truth, files)
            print(f"\nAll {compared:,} cells are right, counting every hour and both orientations.")
            _show_scanner(view)
    finally:
        local.down(running.directory)


def _show_scanner(view: "View") -> None:
    from msgspec.structs import astuple

    from hypersum.analysis.query.top import top
    from hypersum.analysis.shared.selection import Selection

    (day,), totals = view.selection.days, view.totals()
    print(f"{day} has {totals.packets:,} packets in {totals.cells:,} cells. Its widest sources are:\n")
    widest = [astuple(ranked) for ranked in top(view, "fan-out", 5)]
    print_table(["source", "destinations"], widest)
    for scanner, _ in widest[:1]:
        its_row = Selection.parse(day, src=[scanner]).filter
        active = [str(hour) for hour in HOURS if view.where(hours=(hour,), filter=its_row).totals().packets]
        print(f"\n{scanner} is the scanner. It was active in hour {', '.join(active)}.")


def demo(
    packets: Annotated[str, typer.Option(metavar="N", help="Packets in the day.")] = "5e6",
    nodes: Annotated[int, typer.Option(min=1)] = 3,
) -> None:
    """Start a cluster here, send it a day, publish, check every cell, and clean up."""
    with tempfile.TemporaryDirectory(prefix="hypersum-demo-") as folder:
        _run(Path(folder), parse_count(packets), nodes)
    print("The cluster has been removed. To keep one: hypersum cluster up --dir DIR")


def register(app: typer.Typer) -> None:
    app.command()(demo)
