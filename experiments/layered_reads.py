"""Readers on a day whose tiles have additions, beside the same day in one layer.

    python -m experiments.layered_reads DIR [CELLS]

The layered folder gets the day's 96 files one by one. Of two clusters of four nodes, one gets its last
files in three closes, and the other adds the day up again. Runs alternate, and answers must agree.
journal/additions.md has the results.
"""

import shutil
import sys
import time
from collections.abc import Callable, Sequence
from contextlib import ExitStack
from functools import partial
from ipaddress import IPv4Address
from pathlib import Path
from statistics import mean, median

import numpy as np

from bench import queries_day as day
from bench.queries import ask_hypersum, source_of
from hypersum.analysis.export.files import export
from hypersum.analysis.query.top import top
from hypersum.analysis.reader.view import View
from hypersum.analysis.shared.selection import Selection
from hypersum.build import build
from hypersum.client.cluster import Cluster
from hypersum.deploy import local
from hypersum.matrix.cells import reuse_memory

ADDRESSES = day.hosts(np.random.default_rng(0).uniform(0.4, 0.9, 30)).tolist()


def prepare(folder: Path, cells: int) -> None:
    (captures := folder / "tap").mkdir(parents=True)
    for hour, tap in day.FILES:
        (path := captures / f"{hour:02}-{tap}.pcap.zst").write_bytes(day.capture(cells, hour, tap))
        build([path], folder / "layered", jobs=4)
    build([captures], folder / "flat", jobs=4)


def view_of(store: Path, **options: object) -> View:
    return View.open(source_of(store), Selection.parse(day.DAY, **options))


def exported(kind: str, store: Path) -> None:
    export(view_of(store), kind, store.parent / "export")


def each_address(query: str, store: Path) -> object:
    return [ask_hypersum(store, query, address) for address in ADDRESSES]


READERS: dict[str, Callable[[Path], object]] = {
    **{f"30 {query}s": partial(each_address, query) for query in ("row", "column", "host")},
    **{query: partial(ask_hypersum, query=query, address=0) for query in ("top", "hunt")},
    "top without a host": lambda store: top(view_of(store, exclude=[str(IPv4Address(1))]), "fan-out"),
    **{f"export {kind}": partial(exported, kind) for kind in ("csv", "parquet")},
}


def serve(folder: Path, name: str, stack: ExitStack) -> Path:
    """Return the client file of a new cluster that has the day."""
    client_file = local.up(folder / f"{name}-cluster", 4).client_file
    stack.callback(shutil.rmtree, client_file.parent)
    stack.callback(local.down, client_file.parent)
    paths = sorted((folder / "tap").iterdir())
    with Cluster(client_file) as client:
        for left, path in zip(range(len(paths))[::-1], paths, strict=True):
            client.upload(f"tap{path.name[3]}", path.name, path)
            if left in (0, 2, 4, 6):
                client.publish(day.DAY)
        if name == "flat":
            client.rebuild(day.DAY)
    return client_file


def compare(stores: Sequence[Path]) -> None:
    for name, options in ("day", {}), ("hours", {"hour": "0-22"}):
        tiles = [tile for page in view_of(stores[1], **options).pages() for tile in page.tiles]
        share = sum(tile.size for tile in tiles) / sum(tile.ref.size for tile in tiles) - 1
        print(
            f"{name}: {mean(len(tile.additions) for tile in tiles):.1f} additions, {share:.0%} of the bases"
        )
    for name, read in READERS.items():
        seconds, answers = ([], []), []
        for _ in range(7):
            for store, own in zip(stores, seconds, strict=True):
                started_s = time.perf_counter()
                answers.append(read(store))
                own.append(time.perf_counter() - started_s)
        assert all(answer == answers[0] for answer in answers), name
        flat, layered = map(median, seconds)
        print(f"{name} | {flat:.3f} | {layered:.3f} | {layered / flat - 1:+.0%}")


if __name__ == "__main__":
    folder = Path(sys.argv[1])
    if not folder.exists():
        prepare(folder, int(float(sys.argv[2])) if sys.argv[2:] else 40_000_000)
    reuse_memory()
    compare([folder / "flat", folder / "layered"])
    with ExitStack() as clusters:
        compare([serve(folder, name, clusters) for name in ("flat", "layered")])
