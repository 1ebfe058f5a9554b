"""Time the analysts' queries with many clients at once, beside DuckDB on sorted Parquet.

    python -m bench.queries DIR [--cells 2e8] [--nodes 16] [--clients 30] [--seconds 10]

DIR keeps the day between runs. With `--nodes 0` it is a `build` folder. Each client is a process that
asks one query after another, by default without a pause, and opens the day afresh for each.
DuckDB's clients are threads of one process, which is how it shares its cores and its cache of footers.
Answers to the same question must be equal.
"""

import argparse
import multiprocessing
import os
import shutil
import time
from collections.abc import Callable
from concurrent.futures import Executor, ProcessPoolExecutor, ThreadPoolExecutor
from functools import cache, partial
from ipaddress import IPv4Address
from itertools import chain
from pathlib import Path
from typing import Any, NamedTuple

import duckdb
import numpy as np
from msgspec.structs import astuple

from bench import queries_day as day
from hypersum.analysis.hunt.search import hunt
from hypersum.analysis.query.host import host
from hypersum.analysis.query.stats import stats
from hypersum.analysis.query.top import top
from hypersum.analysis.reader.store import open_source
from hypersum.analysis.reader.view import View
from hypersum.analysis.shared.selection import Selection
from hypersum.build import build
from hypersum.client.cluster import Cluster
from hypersum.deploy import local
from hypersum.matrix.cells import reuse_memory
from hypersum.protocol.config import Settings

BY_ADDRESS = ("row", "column", "host")
QUERIES = (*BY_ADDRESS, "top", "stats")
Ask = Callable[[str, int], Any]
Samples = list[tuple[int, float, Any]]  # The address asked about, the seconds taken, and the answer.

source_of = cache(open_source)


def ask_hypersum(store: Path, query: str, address: int) -> Any:
    name = str(IPv4Address(address))
    only = {"row": {"src": [name]}, "column": {"dst": [name]}}.get(query, {})
    view = View.open(source_of(store), Selection.parse(day.DAY, **only))
    if query == "top":
        return [(int(IPv4Address(entry.address)), entry.value) for entry in top(view, "fan-out")]
    if query == "stats":
        return astuple(stats(view))
    if query == "hunt":
        return [(finding.kind, finding.address, finding.hours) for finding in hunt(view)]
    if query == "host":
        found = host(view, name)
        peers = [[peer.value for peer in side] for side in (found.top_destinations, found.top_sources)]
        return [astuple(row)[2:] for row in (found.total, *found.hours)], peers
    chunks = list(view.cells())
    keys = np.concatenate([np.empty(0, np.uint64), *(cells.keys[:, 0] for cells in chunks)])
    return _digest(keys, np.concatenate([keys[:0], *(cells.counts for cells in chunks)]))


def ask_duckdb(db: duckdb.DuckDBPyConnection, query: str, address: int) -> Any:
    with db.cursor() as cursor:

        def rows(sql: str) -> list[tuple[int, ...]]:
            return cursor.execute(sql).fetchall()

        if query == "top":
            return rows("SELECT src, count(*) n FROM day_src GROUP BY src ORDER BY n DESC, src LIMIT 20")
        if query == "stats":
            answer = rows("SELECT sum(packets), count(*), max(packets) FROM day_src")[0]
            for end in "src", "dst":
                each = f"SELECT sum(packets) p, count(*) n FROM day_{end} GROUP BY {end}"
                answer += rows(f"SELECT count(*), max(p), max(n) FROM ({each})")[0]
            return answer
        if query == "host":
            table, peers = np.zeros((25, 4), np.int64), []
            for at, end in (0, "src"), (2, "dst"):
                where = f"{end} WHERE {end} = {address}"
                for hour, *values in rows(
                    f"SELECT hour, sum(packets), count(*) FROM hours_{where} GROUP BY hour"
                ):
                    table[1 + hour, at : at + 2] = values
                columns = "packets, sum(packets) OVER (), count(*) OVER ()"
                best = rows(f"SELECT {columns} FROM day_{where} ORDER BY 1 DESC LIMIT 10")
                table[0, at : at + 2] = best[0][1:] if best else 0
                peers.append([row[0] for row in best])
            return list(map(tuple, table.tolist())), peers
        end = "src" if query == "row" else "dst"
        cells = cursor.execute(f"FROM day_{end} WHERE {end} = {address}").fetchnumpy()
        return _digest(cells["src"].astype(np.uint64) << np.uint64(32) | cells["dst"], cells["packets"])


def _digest(keys: np.ndarray, counts: np.ndarray) -> tuple[int, int]:
    return len(keys), hash(
        tuple((keys * np.uint64(2**61 - 1) + counts).cumsum()[:: len(keys) // 8 + 1].tolist())
    )


class Load(NamedTuple):
    query: str
    clients: int
    seconds: float
    pause_s: float = 0  # The mean, between one answer and the next question.


def client(ask: Ask, load: Load, start_s: float, number: int) -> Samples:
    """An ordinary host is one drawn by its traffic from below the thousand busiest."""
    random = np.random.default_rng([number, *load.query.encode()])
    addresses = day.hosts(random.uniform(0.4, 0.9, 100_000)).tolist()
    time.sleep(max(0, start_s - time.time()))
    samples: Samples = []
    for address in addresses:
        time.sleep(random.uniform(0, 2 * load.pause_s))
        began = time.perf_counter()
        answer = ask(load.query, address)
        samples.append((address if load.query in BY_ADDRESS else 0, time.perf_counter() - began, answer))
        if time.time() > start_s + load.seconds:
            break
    return samples


def prepare(folder: Path, cells: int, nodes: int, jobs: int) -> Path:
    """Publish the day, unless an earlier run has. Return the store."""
    store = folder / "store"
    if nodes:
        settings = Settings(keep_captures_s=0, keep_snapshots_s=5)
        store = local.up(folder / "cluster", nodes, "sqlite", settings).client_file
    if store.exists() and open_source(store).days():
        return store
    with ThreadPoolExecutor(jobs) as pool:
        if nodes:
            with Cluster(store) as cluster:
                list(
                    pool.map(
                        lambda f: cluster.upload(f"tap{f[1]}", f"{f[0]}.pcap.zst", day.capture(cells, *f)),
                        day.FILES,
                    )
                )
                cluster.publish(day.DAY)
            return store
        for tap in range(day.TAPS):
            (folder / f"captures/tap{tap}").mkdir(parents=True, exist_ok=True)
        list(
            pool.map(
                lambda f: (folder / f"captures/tap{f[1]}/{f[0]}.pcap.zst").write_bytes(
                    day.capture(cells, *f)
                ),
                day.FILES,
            )
        )
    build([folder / "captures"], store, jobs=jobs)
    shutil.rmtree(folder / "captures")
    return store


def connect_duckdb(folder: Path, cells: int, threads: int) -> duckdb.DuckDBPyConnection:
    if not (folder / "day-dst.parquet").exists():
        day.write_parquet(cells, folder, threads)
    db = duckdb.connect(config={"threads": threads, "temp_directory": str(folder / "spill")})
    db.execute("SET GLOBAL parquet_metadata_cache = true; SET enable_progress_bar = false")
    for path in folder.glob("*.parquet"):
        db.read_parquet(str(path)).create_view(path.stem.replace("-", "_"))
    return db


def measure(pool: Executor, ask: Ask, load: Load, system: str | None = None) -> Samples:
    """Run the clients. Print a line if the system is named."""
    samples = list(chain(*pool.map(partial(client, ask, load, time.time() + 1), range(load.clients))))
    if system:
        p50, p99 = np.percentile([seconds * 1000 for _, seconds, _ in samples], [50, 99])
        times = f"p50 {p50:9.1f} ms  p99 {p99:9.1f} ms  load average {os.getloadavg()[0]:.0f}"
        print(
            f"{load.query:7}{system:9}{load.clients:3} clients {len(samples):7,} answers  {times}", flush=True
        )
    return samples


def check(query: str, found: Samples, expected: Samples) -> None:
    answers = {address: answer for address, _, answer in expected}
    common = [(answer, answers[address]) for address, _, answer in found if address in answers]
    if not common or any(ours != theirs for ours, theirs in common):
        raise SystemExit(f"{query}: the answers differ")


def time_hunt(pool: Executor, store: Path, nodes: int, clients: int) -> None:
    """Nodes remember costly answers, so they are restarted first, and the last run is the warm one."""
    ask = partial(ask_hypersum, store)
    runs = [("cold", 1), ("cold", clients), ("warm", 1)] if nodes else [("folder", 1)]
    for state, count in runs:
        if state == "cold":
            local.down(store.parent)
            local.up(store.parent)
            measure(pool, ask, Load("host", clients, 2))  # Opens connections again.
        for *_, answer in measure(pool, ask, Load("hunt", count, 0), state):
            if answer != [("scan", str(day.SCANNER), [day.SCAN_HOUR])]:
                raise SystemExit("hunt didn't find just the scanner")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("dir", type=Path)
    parser.add_argument("--cells", type=lambda text: int(float(text)), default=200_000_000)
    parser.add_argument("--nodes", type=int, default=16)
    parser.add_argument("--clients", type=int, default=30)
    parser.add_argument("--seconds", type=float, default=10)
    parser.add_argument("--pause", type=float, default=0, help="mean seconds between a client's queries")
    parser.add_argument("--queries", nargs="*", default=[*QUERIES, "hunt"], choices=[*QUERIES, "hunt"])
    parser.add_argument(
        "--scan-clients", type=int, default=1, help="for DuckDB's top and stats, which read all"
    )
    options = parser.parse_args()
    cores = len(os.sched_getaffinity(0))
    options.dir.mkdir(parents=True, exist_ok=True)
    try:
        store = prepare(options.dir, options.cells, options.nodes, min(cores, 8))
        db = connect_duckdb(options.dir / "parquet", options.cells, cores)
        totals = View.open(open_source(store), Selection.parse(day.DAY)).totals()
        print(f"{totals.cells:,} cells, {totals.packets:,} packets, {options.nodes} nodes, {cores} cores")
        ours, theirs = partial(ask_hypersum, store), partial(ask_duckdb, db)
        with (
            ProcessPoolExecutor(
                options.clients, multiprocessing.get_context("spawn"), reuse_memory
            ) as processes,
            ThreadPoolExecutor(options.clients) as threads,
        ):
            for _ in range(2):  # Starts the processes, and opens their connections.
                measure(processes, ours, Load("top", options.clients, 1))
            for query in options.queries:
                if query == "hunt":
                    time_hunt(processes, store, options.nodes, options.clients)
                    continue
                load = Load(query, options.clients, options.seconds, options.pause)
                found = measure(processes, ours, load, "hypersum")
                if query not in BY_ADDRESS:
                    load = load._replace(clients=options.scan_clients)
                check(query, found, measure(threads, theirs, load, "DuckDB"))
    finally:
        if options.nodes:
            local.down(options.dir / "cluster")


if __name__ == "__main__":
    main()
