"""Peers that make all of `build`'s sums, for the files of `plain_captures.py`.

    python table_peers.py PEER FILES... --threads N --out DIR

They write each hour's and the day's links and the table's rows, all by source and by destination, and the
minutes of the tap and of its destinations. Like `build`, they group a file's packets once, by link, service
and minute, and add the rest up from that. No two files have one hour, so they needn't add rows across files.
They are flattered as those of `peers.py` are, and this takes those too.
"""

import os
import sys
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from pathlib import Path

import numpy as np

sys.path.insert(0, str(Path(__file__).parents[1]))

from bench import peers

FIELDS = {
    "names": ["wire", "protocol", "source", "destination", "flags"],
    "formats": ["<u4", "u1", ">u2", ">u2", "u1"],
    "offsets": [12, 39, 50, 52, 63],
}
VALUES = "packets", "bytes", "opens", "accepts"
MINUTE_BITS = 11
MINUTES = 2**MINUTE_BITS


def packets_of(path):
    """Return the file's one hour, and chunks of columns. `place` is the service, above the minute."""
    chunks = []
    for records in peers.read_records(path):
        more = records.view(np.dtype({**FIELDS, "itemsize": records.itemsize}))
        source, destination = more["source"].astype(np.uint32), more["destination"].astype(np.uint32)
        sign, low_source, low_destination = more["flags"] & 0x12, source < 1024, destination < 1024
        opens, accepts = sign == 0x02, sign == 0x12
        source = (source + 1) * ~(opens | (~accepts & low_destination & ~low_source))
        destination = (destination + 1) * ~(accepts | (~opens & low_source & ~low_destination))
        place = (more["protocol"].astype(np.uint32) << 17 | source).astype(np.uint64) << 17 + MINUTE_BITS
        place |= destination << MINUTE_BITS | records["second"] // 60 % 1440
        columns = {"key": records["key"].astype(np.uint64), "place": place, "wire": more["wire"].copy()}
        chunks.append({**columns, "opens": opens.view(np.uint8), "accepts": accepts.view(np.uint8)})
        hour = int(records["second"][0]) // 3600 % 24
    return hour, chunks


@contextmanager
def polars_table(threads):
    """Keys of one column are quicker than those of two, and the streaming engine groups twice as fast."""
    os.environ["POLARS_MAX_THREADS"] = str(threads)
    import polars as pl

    key, place, both = pl.col("key"), pl.col("place"), pl.col("both")

    def add(table, by, *values):
        return table.lazy().group_by(by).agg(*values or [pl.sum(*VALUES)]).collect(engine="streaming")

    def write(table, path):
        table.write_parquet(path, compression="lz4", statistics=False)

    def both_ways(table, path, *more):
        write(table.sort("key", *more), f"{path}.src")
        write(
            table.with_columns(key=(key & 2**32 - 1) * 2**32 + key // 2**32).sort("key", *more), f"{path}.dst"
        )

    def job(files, out):
        def one(path):
            hour, chunks = packets_of(path)
            packets = pl.concat(map(pl.DataFrame, chunks), rechunk=False)
            sums = pl.len().alias("packets"), pl.col("wire").cast(pl.UInt64).sum().alias("bytes")
            joined = (key.cast(pl.UInt128) * 2**64 + place).alias("both")
            entries = add(packets, joined, *sums, pl.sum("opens", "accepts"))
            parted = {"key": (both // 2**64).cast(pl.UInt64), "place": (both & 2**64 - 1).cast(pl.UInt64)}
            rows = add(entries, both - (both & MINUTES - 1)).with_columns(**parted).drop("both")
            minute = (key & 2**32 - 1) * MINUTES + (place & MINUTES - 1)
            minutes = add(entries.with_columns(**parted), minute)
            both_ways(links := add(rows, key, pl.sum("packets")).sort("key"), out / str(hour))
            return links, rows.with_columns(place + hour), minutes

        with ThreadPoolExecutor(threads) as pool:
            links, rows, minutes = map(pl.concat, zip(*pool.map(one, files), strict=True))
        both_ways(day := add(links, key, pl.col("packets").cast(pl.UInt64).sum()), out / "day")
        both_ways(rows, out / "rows", "place")
        write(minutes.sort("key"), out / "minutes")
        write(add(minutes, key & MINUTES - 1).sort("key"), out / "tap")
        return peers.Totals(int(day["packets"].sum()), len(day))

    yield job


@contextmanager
def duckdb_table(threads):
    import duckdb
    import pyarrow as pa

    database = duckdb.connect(config={"threads": threads, "autoinstall_known_extensions": False})
    destination, minute = "(key & 4294967295::UBIGINT)", f"(place & {MINUTES - 1}::UBIGINT)"

    def add(table, keys, values=VALUES):
        sums = ", ".join(f"sum({value})::BIGINT AS {value}" for value in values)
        return database.cursor().from_arrow(table).aggregate(f"{keys}, {sums}").to_arrow_table()

    def write(table, path, order):
        options = "FORMAT parquet, COMPRESSION lz4, DICTIONARY_SIZE_LIMIT 0"
        query = f"COPY (SELECT * FROM t ORDER BY {order}) TO '{path}' ({options})"
        database.cursor().register("t", table).execute(query)

    def both_ways(table, path, order="key"):
        write(table, f"{path}.src", order)
        write(table, f"{path}.dst", f"{destination}::UINTEGER, {order}")

    def job(files, out):
        def one(path):
            hour, chunks = packets_of(path)
            packets = pa.Table.from_batches(list(map(pa.record_batch, chunks)))
            entries = add(packets, "key, place, count(*) AS packets, sum(wire)::BIGINT AS bytes", VALUES[2:])
            rows = add(entries, f"key, place - {minute} + {hour} AS place")
            both_ways(links := add(rows, "key", VALUES[:1]), out / str(hour))
            return links, rows, add(entries, f"{destination} * {MINUTES} + {minute} AS place")

        with ThreadPoolExecutor(threads) as pool:
            links, rows, minutes = map(pa.concat_tables, zip(*pool.map(one, files), strict=True))
        both_ways(day := add(links, "key", VALUES[:1]), out / "day")
        both_ways(rows, out / "rows", "key, place")
        write(minutes, out / "minutes", "place")
        write(add(minutes, f"{minute} AS minute"), out / "tap", "minute")
        return peers.Totals(int(day["packets"].to_numpy().sum()), len(day))

    yield job


PEERS = {"polars-table": polars_table, "duckdb-table": duckdb_table}

if __name__ == "__main__":
    peers.PEERS.update(PEERS)
    peers.main()
