"""What a close does after its last acknowledgement, hop by hop, on a cluster of traced nodes on loopback.

    python -m experiments.close_hops DIR [--nodes 67] [--cells-each 1e6] [--set control.rounds.GATHER_S=1e9]

DIR keeps the day between runs. A close has as many leaves and cells for each node as 40 files on 120 nodes,
in captures of bare headers. Loopback hides what bytes and handshakes cost, so they are counted.
The total is checked, and the round checks its fingerprints as always. journal/pushing-slices.md has results.
"""

import argparse
import json
import os
import sys
import time
from collections import Counter, defaultdict
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from itertools import count
from multiprocessing import Process
from pathlib import Path
from statistics import median
from typing import Any
from unittest.mock import patch

from msgspec.structs import replace

from bench import queries_day as day
from bench.queries import ask_hypersum, source_of
from hypersum.analysis.query.top import top
from hypersum.analysis.reader.view import View
from hypersum.analysis.shared.selection import Selection
from hypersum.deploy import local
from hypersum.deploy.local_processes import stop
from hypersum.protocol import cutting

PIECES = 16
SIZE_AT = {"copy": 5, "commit": 4}  # Where a span has its bytes, if not last.
Span = list[Any]


def send(client: Path, cells: int, hour: int, tap: int) -> int:
    data = day.capture(cells, hour, tap)
    cutting.PIECE_BYTES = max(2**17, len(data) // PIECES)
    return source_of(client).upload(f"tap{tap % 40}", f"{hour}-{tap}", data).packets


def send_last_files(pool: ProcessPoolExecutor, cluster: local.LocalCluster, taps: range, cells: float) -> int:
    return sum(pool.map(partial(send, cluster.client_file, int(cells) * len(day.FILES), 23), taps))


def start(folder: Path, nodes: int, changes: list[str]) -> local.LocalCluster:
    def traced(*arguments: Any, describe: Any = local._describe) -> local.LocalNode:
        node = describe(*arguments)
        command = (sys.executable, "-m", "experiments.traced", *node.command[4:-1], "1")
        return replace(node, command=command)

    (traces := folder / "traces").mkdir(parents=True, exist_ok=True)
    os.environ |= {"HYPERSUM_TRACE": f"{traces}/{{pid}}", "HYPERSUM_SET": " ".join(changes)}
    os.environ["PYTHONPATH"] = f"{Path.cwd()}:{Path.cwd() / 'src'}"
    with patch.object(local, "_describe", traced):
        return local.up(folder / "cluster", nodes)


def read_heavily(client: Path, number: int) -> None:
    """Each question differs from the others, so that no answer is remembered."""
    for turn in count():
        chosen = Selection.parse(day.DAY, exclude=[f"0.{number}.{turn >> 8}.{turn & 255}"])
        top(View.open(source_of(client), chosen), "fan-out")


def start_readers(cluster: local.LocalCluster, readers: int) -> list[Process]:
    for node, core in zip(cluster.nodes, sorted(os.sched_getaffinity(0)), strict=False):
        for thread in Path(f"/proc/{node.pid}/task").iterdir():
            os.sched_setaffinity(int(thread.name), [core])
    started = [Process(target=read_heavily, args=[cluster.client_file, n]) for n in range(readers)]
    for process in started:
        process.start()
    time.sleep(3)
    return started


def cpu_s(cluster: local.LocalCluster) -> list[float]:
    return [time.clock_gettime(~node.pid << 3 | 2) for node in cluster.nodes]


def spans_of(folder: Path, start_s: float, end_s: float) -> list[Span]:
    time.sleep(0.6)
    spans = []
    for path in (folder / "traces").iterdir():
        spans += [json.loads(line) for line in path.read_text().replace("\0", "").splitlines()]
        path.write_text("")
    return [span for span in spans if start_s <= span[1] <= end_s and span[0] != "cpu"]


def report(spans: list[Span], start_s: float, nodes: int) -> None:
    kinds = defaultdict[str, list[Span]](list)
    for span in spans:
        kinds[f"{span[0]} {span[4]}" if span[0] in ("call", "perform") else span[0]].append(span)
    print("  Span | For each node | First start | Last end | Median, ms | Worst, ms | kB for each node")
    for kind, own in sorted(kinds.items(), key=lambda pair: min(span[1] for span in pair[1])):
        took = [1000 * (span[2] - span[1]) for span in own]
        sizes = (span[SIZE_AT.get(kind, -1)] for span in own)
        size = sum(size for size in sizes if isinstance(size, int)) / nodes / 1000
        first, last = min(span[1] for span in own) - start_s, max(span[2] for span in own) - start_s
        times = f"{first:.3f} | {last:.3f} | {median(took):.1f} | {max(took):.0f}"
        print(f"  {kind} | {len(own) / nodes:.1f} | {times} | {size:.0f}")
    cpu = Counter[str]()
    for span in kinds["compute"]:
        cpu[span[3].partition(" ")[0] or "other"] += 1000 * span[5] / nodes
    print("  computing, ms for each node:", {kind: round(ms) for kind, ms in cpu.items()})


def main() -> None:
    parser = argparse.ArgumentParser()
    parser.add_argument("folder", type=Path)
    parser.add_argument("--nodes", type=int, default=67)
    parser.add_argument("--cells-each", type=float, default=1e6)
    parser.add_argument("--file-cells", type=float, default=9e5)
    parser.add_argument("--closes", type=int, default=3)
    parser.add_argument("--small-closes", type=int, default=0, help="after those, of 1,000 cells a file")
    parser.add_argument("--rest", type=float, default=0, help="seconds before the first")
    parser.add_argument("--readers", type=int, help="who scan the whole day. Even 0 pins each node to a core")
    parser.add_argument("--rebuild", action="store_true", help="also trace a rebuild")
    parser.add_argument("--set", action="append", default=[])
    options = parser.parse_args()
    cluster, files = start(options.folder, options.nodes, options.set), options.nodes // 3
    readers = list[Process]()
    try:
        with ProcessPoolExecutor(6) as pool:
            client = source_of(cluster.client_file)
            if not client.days():
                cells = int(options.cells_each * options.nodes)
                list(
                    pool.map(send, *zip(*((cluster.client_file, cells, *f) for f in day.FILES), strict=True))
                )
                send_last_files(pool, cluster, range(day.TAPS, day.TAPS + 3 * files // 2), options.file_cells)
                client.publish(day.DAY)
            readers += [] if options.readers is None else start_readers(cluster, options.readers)
            time.sleep(options.rest)
            for cells in [options.file_cells] * options.closes + [1000] * options.small_closes:
                before, began_s = client.publish(day.DAY), time.time()
                packets = send_last_files(
                    pool, cluster, range(before.receipts, before.receipts + files), cells
                )
                used_s, start_s = cpu_s(cluster), time.time()
                client.publish(day.DAY)
                published_s = time.time() - start_s
                answers = [ask_hypersum(cluster.client_file, query, 1 << 27) for query in ("stats", "row")]
                end_s, used = time.time(), [b - a for a, b in zip(used_s, cpu_s(cluster), strict=True)]
                assert answers[0][0] == before.packets + packets
                times = (
                    f"{start_s - began_s:.2f} s, published {published_s:.2f}, answers {end_s - start_s:.2f}"
                )
                cpu = f"median {1000 * median(used):.0f}, worst {1000 * max(used):.0f}"
                print(f"sent in {times}; CPU ms for each node: {cpu}", client.manifest(day.DAY).timeline)
                spans = spans_of(options.folder, start_s, end_s)
                remote = (
                    span for span in spans if span[0] == "call" and span[4].startswith("Read for leaves")
                )
                print("  new connections:", dict(Counter(s[4] for s in spans if s[0] == "connect")), end=", ")
                print("reads from the holders of leaves:", sum(1 for _ in remote))
            report(spans, start_s, options.nodes)
            if options.rebuild:
                start_s = time.time()
                client.rebuild(day.DAY)
                print("rebuilt", client.manifest(day.DAY).timeline)
                report(spans_of(options.folder, start_s, time.time()), start_s, options.nodes)
    finally:
        for reader in readers:
            reader.kill()
        stop([node.pid for node in cluster.nodes])


if __name__ == "__main__":
    main()
