"""DuckDB and ClickHouse on the cells of `bench.dense`: add a close, and get the same answers.

They keep the day alone, in one copy and ordered both ways, and run in this process. Each gets a close as
one Parquet file of distinct, sorted cells. Where a question can be put in two ways, the quicker counts.
"""

import time
from collections.abc import Callable, Iterable, Sequence
from ipaddress import IPv4Address
from pathlib import Path

import numpy as np

from bench import drawn
from hypersum.matrix.cells import Cells, add

ORDERS = {"src": "src, dst", "dst": "dst, src"}


class DuckDB:
    def __init__(self, folder: Path, cores: int, day: Path) -> None:
        import duckdb

        self.db = duckdb.connect(
            folder / "duck.db", config={"threads": cores, "memory_limit": f"{2 * cores}GB"}
        )
        self.run("SET enable_progress_bar = false")
        for side, order in ORDERS.items():
            self.run(f"CREATE TABLE by_{side} AS FROM '{day}' ORDER BY {order}")
        self.run("CHECKPOINT")
        self.final, self.settings = "", [""]

    def run(self, statement: str) -> list[tuple[int, ...]]:
        return self.db.execute(statement).fetchall()

    def add(self, table: str, file: Path) -> None:
        self.run(
            f"MERGE INTO {table} USING '{file}' new USING (src, dst) WHEN MATCHED THEN "
            f"UPDATE SET packets = {table}.packets + new.packets WHEN NOT MATCHED THEN INSERT"
        )


class ClickHouse:
    def __init__(self, folder: Path, cores: int, day: Path) -> None:
        from chdb.session import Session

        self.db = Session(str(folder / "clickhouse"))
        self.run(f"SET max_threads = {cores}, max_insert_threads = {cores}")
        self.run("CREATE DATABASE m")
        self.run("USE m")
        for side, order in ORDERS.items():
            keys = (f"{name} UInt32 CODEC(Delta, {'ZSTD(1)' if name == side else 'LZ4'})" for name in ORDERS)
            self.run(
                f"CREATE TABLE by_{side} ({', '.join(keys)}, packets UInt64 CODEC(T64, LZ4)) "
                f"ENGINE SummingMergeTree(packets) ORDER BY ({order})"
            )
            self.add(f"by_{side}", day)
            self.run(f"OPTIMIZE TABLE by_{side} FINAL")
        self.final, self.settings = "FINAL", ["", "SETTINGS optimize_aggregation_in_order = 1"]

    def run(self, statement: str) -> list[tuple[int, ...]]:
        lines = self.db.query(statement, "CSV").bytes().decode().split()
        return [tuple(map(int, line.split(","))) for line in lines]

    def add(self, table: str, file: Path) -> None:
        self.run(f"INSERT INTO {table} SELECT * FROM file('{file}')")


PEERS = {"duckdb": DuckDB, "clickhouse": ClickHouse}


def saved(path: Path, parts: Iterable[Cells]) -> Path:
    import pyarrow as pa
    import pyarrow.parquet as pq

    keys = (cells := add(list(parts))).keys[:, 0]
    table = {"src": (keys >> 32).astype(np.uint32), "dst": keys.astype(np.uint32), "packets": cells.counts}
    pq.write_table(pa.table(table), path, compression="zstd", use_dictionary=False)
    return path


def timed(function: Callable, *arguments) -> tuple[float, float, object]:
    wall_s, cpu_s = time.monotonic(), time.process_time()
    result = function(*arguments)
    return time.monotonic() - wall_s, time.process_time() - cpu_s, result


def compare(
    name: str,
    folder: Path,
    cores: int,
    cells: float,
    later: Sequence[tuple[str, list[Cells]]],
    answers: tuple,
) -> None:
    """All that isn't an ordinary close goes into the day beforehand, so that the sums end up equal."""
    hours = (part for hour in range(24) for part in drawn.hour(cells, hour, ipv6=False))
    others = (part for kind, parts in later if kind != "close" for part in parts)
    peer = PEERS[name](folder, cores, saved(folder / "day.parquet", [*hours, *others]))
    for number, parts in enumerate(parts for kind, parts in later if kind == "close"):
        file = saved(folder / f"close-{number}.parquet", parts)
        steps = [timed(peer.add, f"by_{side}", file) for side in ORDERS]
        steps.append(timed(peer.run, f"SELECT count(*) FROM by_src {peer.final}"))
        for side in ORDERS:
            query = f"SELECT {side}, count(*) n FROM by_{side} {peer.final} GROUP BY 1 ORDER BY n DESC, 1"
            steps.append(min(timed(peer.run, f"{query} LIMIT 1000 {setting}") for setting in peer.settings))
        wall_s, cpu_s, found = zip(*steps, strict=True)
        print(f"  {name}: {sum(wall_s):.2f} s, {sum(wall_s[:2]):.2f} of them to add; {sum(cpu_s):.1f} CPU s")
    peer.db.close()
    tops = [[(int(IPv4Address(one.address)), one.value) for one in ranking] for ranking in answers[1:]]
    if list(found[2:]) != [[(answers[0],)], *tops]:
        raise SystemExit(f"{name} and the cluster disagree")
