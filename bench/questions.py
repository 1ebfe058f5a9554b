"""Time each kind of question from one running Python process, beside DuckDB and ClickHouse.

    pip install chdb
    python -m bench.questions DIR [--cells 5e7] [--nodes 0] [--repeats 5]

DIR keeps the day of `bench.queries` between runs. DuckDB reads sorted Parquet, and ClickHouse MergeTree
tables, both of the day and of its hours, ordered both ways. Each repeat asks about other addresses, so that
no system can remember an answer. The three must agree.
"""

import argparse
import os
import re
import time
from collections.abc import Callable, Iterator
from ipaddress import IPv4Address
from itertools import permutations
from pathlib import Path
from statistics import median
from typing import Any, NamedTuple

import duckdb
import numpy as np
from msgspec.structs import astuple

import hypersum
from bench import queries_day
from bench.queries import connect_duckdb, prepare
from hypersum.deploy import local

Rows = list[tuple[int, ...]]


class Question(NamedTuple):
    name: str
    ours: Callable[[Any], Any]  # Of a day. It gives rows, in which addresses may be text.
    sql: list[str]  # Whose rows are joined.


def questions(seed: int) -> Iterator[Question]:
    random = np.random.default_rng(seed)
    host, *feed = dict.fromkeys(queries_day.hosts(random.uniform(0.4, 0.95, 5001)).tolist())
    feed.append(int(queries_day.SCANNER))
    name, names, numbers = str(IPv4Address(host)), list(map(IPv4Address, feed)), ",".join(map(str, feed))
    eighth = int(random.integers(1, 6)) << 29

    def stats(where: str) -> list[str]:
        rows = "SELECT sum(packets) p, count(*) n FROM day_{0} WHERE {1} GROUP BY {0}"
        ends = [f"SELECT count(*), max(p), max(n) FROM ({rows.format(end, where)})" for end in ("src", "dst")]
        return [f"SELECT sum(packets), count(*), max(packets) FROM day_src WHERE {where}", *ends]

    def fan_out(cells: str, n: int) -> list[str]:
        return [f"SELECT src, count(*) n FROM {cells} GROUP BY src ORDER BY n DESC, src LIMIT {n}"]

    def in_threes(found: Any) -> Any:
        return np.reshape(astuple(found), (3, 3)).tolist()

    def by_hour(found: Any) -> Any:
        sides = (
            (row.hour, *astuple(row)[at : at + 2], astuple(row)[5 + at // 2])
            for at in (2, 4)
            for row in found.hours
        )
        total, best = astuple(found.total), (*found.top_destinations, *found.top_sources)
        return [*(row for row in sides if row[1]), total[2:4], total[4:6], *([one.value] for one in best)]

    def hours_of(address: int) -> list[str]:
        text = (
            "SELECT hour, sum(packets), count(*), sum(bytes) FROM hours_{0} "
            "WHERE {0} = {1} GROUP BY hour ORDER BY hour"
        )
        day = "SELECT coalesce(sum(packets), 0), count(*) FROM day_{0} WHERE {0} = {1}"
        best = "SELECT packets FROM day_{0} WHERE {0} = {1} ORDER BY packets DESC LIMIT 10"
        return [own.format(end, address) for own in (text, day, best) for end in ("src", "dst")]

    cells = "SELECT src, dst, packets FROM day_{0} WHERE {0} = {1} ORDER BY src, dst"
    peers = "SELECT {0} a, {1} peer, packets, hour FROM hours_{0} WHERE {0} IN ({2})"
    both = " AND src != dst UNION ALL ".join(
        peers.format(*ends, numbers) for ends in permutations(("src", "dst"))
    )
    links = "SELECT src, dst FROM hours_src WHERE hour BETWEEN {} AND {} GROUP BY src, dst"
    yield Question("row", lambda day: list(day[name, :]), [cells.format("src", host)])
    yield Question("column", lambda day: list(day[:, name]), [cells.format("dst", host)])
    yield Question("host", lambda day: by_hour(day.host(name)), hours_of(host))
    yield Question("the scanner's host", lambda day: by_hour(day.host(names[-1])), hours_of(feed[-1]))
    yield Question(
        "top -n 1000", lambda day: map(astuple, day.top("fan-out", 1000)), fan_out("day_src", 1000)
    )
    yield Question(
        "stats of a /3",
        lambda day: in_threes(day[f"{IPv4Address(eighth)}/3", :].stats()),
        stats(f"src BETWEEN {eighth} AND {eighth + 2**29 - 1}"),
    )
    yield Question(
        "stats of 5,000",
        lambda day: in_threes(day.either(names).stats()),
        stats(f"src IN ({numbers}) OR dst IN ({numbers})"),
    )
    yield Question(
        "seen of 5,000",
        lambda day: [
            (one.address, one.packets, one.peers, int(one.first[-2:]), int(one.last[-2:]))
            for one in day.seen(names)
        ],
        [
            f"SELECT a, sum(packets), count(DISTINCT peer), min(hour), max(hour) "
            f"FROM ({both}) GROUP BY a ORDER BY a"
        ],
    )
    yield Question(
        "top of six hours",
        lambda day: map(astuple, day.hour(range(9 + seed % 6, 15 + seed % 6)).top("fan-out")),
        fan_out(f"({links.format(9 + seed % 6, 14 + seed % 6)})", 20),
    )
    yield Question(
        "top of new links",
        lambda day: map(astuple, day.hour(18 + seed % 6).new("12h").top("fan-out")),
        fan_out(f"({links.format(6 + seed % 6, 18 + seed % 6)} HAVING min(hour) = {18 + seed % 6})", 20),
    )


def as_joins(sql: str) -> str:
    """DuckDB compares each row with every item of a written list, but hashes a subquery."""
    return re.sub(r"IN \(([0-9,]+)\)", r"IN (SELECT unnest('[\1]'::UINTEGER[]))", sql)


def connect_clickhouse(folder: Path, threads: int) -> Callable[[str], Rows]:
    from chdb import session

    is_new = not (folder / "clickhouse").exists()
    db = session.Session(str(folder / "clickhouse"))
    db.query(f"SET max_threads = {threads}, max_query_size = 10000000, use_query_condition_cache = 0")
    db.query("CREATE DATABASE IF NOT EXISTS days; USE days")
    for path in folder.glob("parquet/*-*.parquet") if is_new else ():
        table, order = path.stem.replace("-", "_"), "src, dst" if path.stem.endswith("src") else "dst, src"
        columns = "src UInt32, dst UInt32, packets UInt64" + ", hour UInt8, bytes UInt64" * table.startswith(
            "hours"
        )
        db.query(f"CREATE TABLE {table} ({columns}) ENGINE MergeTree ORDER BY ({order})")
        duckdb.read_parquet(str(path)).write_parquet(plain := f"{folder}/plain.parquet")  # In version 1.
        db.query(f"INSERT INTO {table} SELECT * FROM file('{plain}', Parquet, '{columns}')")
        db.query(f"OPTIMIZE TABLE {table} FINAL")
    return lambda sql: [tuple(map(int, line.split())) for line in db.query(sql, "TSV").bytes().splitlines()]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("dir", type=Path)
    parser.add_argument("--cells", type=lambda text: int(float(text)), default=50_000_000)
    parser.add_argument("--nodes", type=int, default=0)
    parser.add_argument("--repeats", type=int, default=5)
    options, cores = parser.parse_args(), len(os.sched_getaffinity(0))
    options.dir.mkdir(parents=True, exist_ok=True)
    times: dict[str, list[list[float]]] = {}
    try:
        store = hypersum.open(prepare(options.dir, options.cells, options.nodes, min(cores, 8)))
        duck = connect_duckdb(options.dir / "parquet", options.cells, cores)
        peers = [lambda sql: duck.execute(as_joins(sql)).fetchall(), connect_clickhouse(options.dir, cores)]
        for seed in range(options.repeats + 1):  # The first warms all three up.
            for name, ours, sql in questions(seed):
                answers = []
                for own, peer in zip(times.setdefault(name, [[], [], []]), [None, *peers], strict=True):
                    began_s = time.perf_counter()
                    rows = (
                        [r for text in sql for r in peer(text)]
                        if peer
                        else [*ours(store.day(queries_day.DAY))]
                    )
                    own += [1000 * (time.perf_counter() - began_s)] * bool(seed)
                    answers.append(
                        [[int(IPv4Address(v)) if isinstance(v, str) else v for v in r] for r in rows]
                    )
                if not answers[0] == answers[1] == answers[2]:
                    raise SystemExit(f"{name}: the answers differ")
    finally:
        if options.nodes:
            local.down(options.dir / "cluster")
    print(f"Milliseconds on {cores} cores, median (worst), at a load of {os.getloadavg()[0]:.0f}")
    print(f"{'':20}{'hypersum':>20}{'DuckDB':>20}{'ClickHouse':>20}")
    for name, systems in times.items():
        print(f"{name:20}" + "".join(f"{median(own):,.1f} ({max(own):,.0f})".rjust(20) for own in systems))


if __name__ == "__main__":
    main()
