"""A day of many cells for each core, as on a few large machines: closes, late files and live taps.

    python -m bench.dense DIR --shapes 4x1 1x4 --cells-a-core 5e7
    python -m bench.dense DIR --shapes 6x1 --cells-a-core 1.7e7 --peers duckdb clickhouse

A shape is nodes x cores, and is run with a tenth of the cells first. A close brings the same share of the
day's cells as a real one. Its clock runs from the last acknowledgement until a new client has the count of
cells, and the top 1,000 by fan-out and by fan-in. CPU is that of all nodes in that time. Live taps send a
file every second, whose age runs from then until a snapshot has it. Memory leaves mapped files out.
A cell needs about 50 bytes of disk for each copy.

The last version must pass `verify`, and have the packets and the fingerprint of all that was drawn. With
`--peers` the day is IPv4 alone, and their answers must equal the cluster's. ClickHouse needs `chdb`.
"""

import argparse
import itertools
import os
import re
import statistics
import tempfile
import threading
import time
from collections.abc import Iterator
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from contextlib import contextmanager, suppress
from functools import partial
from multiprocessing import get_context
from pathlib import Path

from bench import dense_peers, drawn
from bench.live import written_bytes
from hypersum.analysis.query.top import top
from hypersum.analysis.query.verify import verify
from hypersum.analysis.reader.view import View
from hypersum.analysis.shared.selection import Selection
from hypersum.client.cluster import Cluster
from hypersum.deploy import local
from hypersum.matrix.cells import Cells, fingerprint
from hypersum.matrix.keys import Section
from hypersum.protocol import api
from hypersum.protocol.config import Settings

CLOSE_PACKETS = 0.051  # For each cell of the day. A 150th of its cells are then in the close.
CLOSE_FILES, FILE_CELLS = 8, 1_000_000
ATTACK_CELLS = 0.005  # Of a late scanner or flood, for each cell of the day.
LIVE_PACKETS = 135_000  # A second, for each core.
REST_S = 7  # After the backlog.
Sent = tuple[int, int]  # Packets and fingerprint.


def send(client: Path, hour: int, number: int, parts: list[Cells], data: bytes = b"") -> Sent:
    with Cluster(client) as cluster:
        cluster.upload(
            f"tap{number % CLOSE_FILES}", f"{hour}-{number}", data or drawn.capture(parts, hour, number)
        )
    return sum(int(cells.counts.sum()) for cells in parts), sum(map(fingerprint, parts))


def send_hour(client: Path, cells: float, ipv6: bool, hour: int) -> list[Sent]:
    parts = drawn.hour(cells, hour, ipv6=ipv6)
    files = 1 + len(parts[0]) // FILE_CELLS
    shares = (
        [Cells(c.section, c.keys[at::files].copy(), c.counts[at::files].copy()) for c in parts]
        for at in range(files)
    )
    return [send(client, hour, number, share) for number, share in enumerate(shares)]


class Run:
    def __init__(self, cluster: local.LocalCluster, client: Path, cells: float, ipv6: bool) -> None:
        self.client, self.cells, self.ipv6 = client, cells, ipv6
        self.nodes = [
            [node.pid, *map(int, Path(f"/proc/{node.pid}/task/{node.pid}/children").read_text().split())]
            for node in cluster.nodes
        ]
        self.sent: list[Sent] = []
        self.later: list[tuple[str, list[Cells]]] = []  # All but the hours, for the peers.
        self.numbers, self.peak_mib = itertools.count(1000), 0

    def cpu_s(self) -> float:
        return sum(time.clock_gettime(~pid << 3 | 2) for node in self.nodes for pid in node)

    def settle(self) -> None:
        """Wait until the nodes are idle, as they are between a site's files."""
        for _ in range(60):
            before_s = self.cpu_s()
            time.sleep(1)
            if self.cpu_s() - before_s < 0.1 + 0.02 * sum(map(len, self.nodes)):
                return

    @contextmanager
    def watching_memory(self) -> Iterator[None]:
        def mib(pid: int) -> int:
            return int(re.findall(r"RssAnon:\s*(\d+)", Path(f"/proc/{pid}/status").read_text())[0]) >> 10

        def watch() -> None:
            while not ended.wait(0.1):
                with suppress(OSError):
                    self.peak_mib = max(self.peak_mib, *(sum(map(mib, node)) for node in self.nodes))

        ended = threading.Event()
        threading.Thread(target=watch).start()
        try:
            yield
        finally:
            ended.set()

    def files(self, kind: str, count: int, packets: float) -> list[partial[Sent]]:
        """Return uploads whose bytes are ready."""
        files, each = [], int(ATTACK_CELLS * self.cells / count)
        self.later.append((kind, []))
        for number in itertools.islice(self.numbers, count):
            peers = range(start := 2**31 + (number - 1000) * each, start + each)
            attack = {kind: peers} if kind in ("scan", "flood") else {}
            parts = drawn.traffic(
                packets / count, [1, number], drawn.packets_for(self.cells), ipv6=self.ipv6, **attack
            )
            files.append(partial(send, self.client, 23, number, parts, drawn.capture(parts, 23, number)))
            self.later[-1][1].extend(parts)
        return files

    def live(self, seconds: int, cores: int) -> str:
        files, ages_s, waiting = self.files("live", seconds, LIVE_PACKETS * cores * seconds), [], []
        with Cluster(self.client) as cluster, ThreadPoolExecutor(1) as tap:
            due_s, total = time.monotonic(), sum(packets for packets, _ in self.sent)
            while files or waiting:
                if files and time.monotonic() >= due_s:
                    waiting.append((due_s, tap.submit(files.pop())))
                    due_s += 1
                included = cluster.call(api.GetDay(drawn.DAY)).included_packets
                while waiting and waiting[0][1].done() and total + waiting[0][1].result()[0] <= included:
                    began_s, upload = waiting.pop(0)
                    self.sent.append(upload.result())
                    total += upload.result()[0]
                    ages_s.append(time.monotonic() - began_s)
                time.sleep(0.1)
        return f"{statistics.median(ages_s):.1f} s at the median, and {max(ages_s):.1f} at worst"

    def close(self, kind: str, count: int, packets: float) -> tuple[float, float]:
        files = self.files(kind, count, packets)
        self.settle()
        with Cluster(self.client) as cluster, ThreadPoolExecutor(count) as taps:
            cluster.call(api.GetDay(drawn.DAY))
            self.sent += taps.map(lambda upload: upload(), files)
            started_s, before_s = time.monotonic(), self.cpu_s()
            cluster.publish(drawn.DAY)
        with Cluster(self.client) as reader:
            view = View.open(reader, Selection((drawn.DAY,)))
            self.answers = view.totals().cells, top(view, "fan-out", 1000), top(view, "fan-in", 1000)
            return time.monotonic() - started_s, self.cpu_s() - before_s

    def late_writes(self) -> str:
        """Return what the nodes write for forty late files. A file system in memory counts nothing."""

        def rest() -> None:
            while (day := cluster.call(api.GetDay(drawn.DAY))).measured < day.included:
                time.sleep(0.5)
            time.sleep(REST_S)
            self.settle()

        files, sizes = self.files("late file", 40, 80_000), []
        with Cluster(self.client) as cluster, ThreadPoolExecutor(len(files)) as taps:
            for step in (
                rest,
                lambda: self.sent.extend(taps.map(lambda upload: upload(), files)),
                lambda: cluster.publish(drawn.DAY),
                rest,
            ):
                step()
                sizes.append(sum(written_bytes(pid) for node in self.nodes for pid in node))
        each = ", ".join(f"{(after - before) / 1e6:.1f}" for before, after in itertools.pairwise(sizes))
        return f"{each} MB in the uploads, the round, and afterwards"

    def check(self) -> None:
        packets, mark = map(sum, zip(*self.sent, strict=True))
        with Cluster(self.client) as cluster:
            view = View.open(cluster, Selection((drawn.DAY,)))
            if problems := verify(view, drawn.DAY).problems:
                raise SystemExit(problems[0])
            if view.summary(list(Section)).total(by_destination=False) != (packets, mark % 2**64):
                raise SystemExit("the day doesn't hold what was sent")


def measure(run: Run, cores: int, options: argparse.Namespace) -> None:
    started_s = time.monotonic()
    with ProcessPoolExecutor(min(4, cores), get_context("spawn")) as taps:
        for sent in taps.map(partial(send_hour, run.client, run.cells, run.ipv6), range(24)):
            run.sent += sent
    with Cluster(run.client) as cluster:
        while cluster.call(api.GetDay(drawn.DAY)).included_packets < sum(packets for packets, _ in run.sent):
            time.sleep(0.5)
    print(f"  backlog: {time.monotonic() - started_s:.0f} s, {run.cpu_s():.0f} CPU s", flush=True)
    time.sleep(REST_S)
    run.settle()
    if options.live_s:
        print(f"  age in --so-far: {run.live(options.live_s, cores)}", flush=True)
    close = CLOSE_FILES, CLOSE_PACKETS * run.cells
    for kind, shape in {"close": close, "late file": (1, 2000), "scan": close, "flood": close}.items():
        took_s, cpu_s = zip(*(run.close(kind, *shape) for _ in range(options.repeats)), strict=True)
        each = ", ".join(f"{seconds:.2f}" for seconds in took_s)
        print(f"  {kind}: {each} s; {statistics.median(cpu_s):.2f} CPU s at the median", flush=True)
    print(f"  written for 40 files of 2,000 packets: {run.late_writes()}", flush=True)
    run.check()
    print(f"  {run.answers[0]:,} cells, verified; at most {run.peak_mib} MiB a node", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("dir", type=Path)
    parser.add_argument("--shapes", nargs="+", default=["4x1", "1x4"])
    parser.add_argument("--cells-a-core", type=float, default=5e7)
    parser.add_argument(
        "--shares", nargs="+", type=float, default=[0.1, 1], help="of those cells, to run with"
    )
    parser.add_argument("--tile-cells", type=float, default=Settings().tile_cells)
    parser.add_argument("--live-s", type=int, default=30)
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--peers", nargs="+", choices=list(dense_peers.PEERS), default=[])
    options, cpus = parser.parse_args(), sorted(os.sched_getaffinity(0))
    options.dir.mkdir(parents=True, exist_ok=True)
    for shape, share in itertools.product(options.shapes, options.shares):
        nodes, each = map(int, shape.split("x"))
        if (cores := nodes * each) > len(cpus):
            parser.error(f"{shape} needs {cores} cores, and there are {len(cpus)}")
        print(f"{shape}, with {share * options.cells_a_core:,.0f} cells a core", flush=True)
        with tempfile.TemporaryDirectory(dir=options.dir) as name:
            os.sched_setaffinity(0, cpus[:cores])
            cluster = local.up(
                Path(name), nodes, settings=Settings(tile_cells=int(options.tile_cells), keep_snapshots_s=5)
            )
            try:
                os.sched_setaffinity(0, cpus[cores:] if len(cpus) >= cores + 4 else cpus)
                run = Run(
                    cluster,
                    Path(name, "client.toml"),
                    share * options.cells_a_core * cores,
                    not options.peers,
                )
                with run.watching_memory():
                    measure(run, cores, options)
            finally:
                local.down(Path(name))
        for peer in options.peers if share == options.shares[-1] else ():
            os.sched_setaffinity(0, cpus[:cores])
            with tempfile.TemporaryDirectory(dir=options.dir) as name:
                dense_peers.compare(peer, Path(name), cores, run.cells, run.later, run.answers)


if __name__ == "__main__":
    main()
