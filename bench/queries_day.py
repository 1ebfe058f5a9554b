"""A day with many cells for its packets, as captures for hypersum and as sorted Parquet for DuckDB.

`hypersum generate` needs billions of packets for 200 million cells. This day has the same hosts, scanner
and server, but most links occur once, and records are bare IPv4 headers. The two forms share only the
drawn addresses, so each system checks the other's answers.
"""

import struct
from pathlib import Path

import duckdb
import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import zstandard

from hypersum.generate.flows import SCANNER, SERVER, Network
from hypersum.generate.laws import SOURCES
from hypersum.generate.traffic import Traffic
from hypersum.periods import HOURS, start_s

DAY = "2027-01-04"
TAPS = 4
SCAN_HOUR = 14
FILES = [(hour, tap) for hour in HOURS for tap in range(TAPS)]
DRAWS_PER_CELL = 1.48  # Drawn links for each ordinary cell, at 200 million cells.
NETWORK = Network(Traffic(DAY, 10**6))

_RECORD = np.dtype(
    [("second", "<u4"), ("micro", "<u4"), ("sizes", "<u4", 2), ("ip", "S12"), ("src", ">u4"), ("dst", ">u4")]
)


def hosts(uniform: np.ndarray) -> np.ndarray:
    """Turn numbers in [0, 1) into addresses, which both send and receive. Small numbers give busy hosts."""
    return NETWORK.hosts(SOURCES.ranks(uniform), 0, ipv6=False)[:, 0]


def draw(cells: int, hour: int, tap: int) -> tuple[np.ndarray, np.ndarray]:
    random = np.random.default_rng([hour, tap])
    count = int(0.75 * cells * DRAWS_PER_CELL / len(FILES) * (1 + 0.3 * np.cos((hour - 17) * np.pi / 12)))
    src, dst = hosts(random.random(count)), hosts(random.random(count))
    dst[random.random(count) < 0.08] = int(SERVER)
    repeats = np.where(random.random(count) < 0.3, 3, 1)  # So that no ordinary host looks like a scanner.
    src, dst = np.repeat(src, repeats), np.repeat(dst, repeats)
    if hour == SCAN_HOUR:
        targets = random.integers(1 << 24, 224 << 24, cells // 4 // TAPS, dtype=np.uint64)
        src, dst = np.append(src, np.full(len(targets), int(SCANNER), np.uint64)), np.append(dst, targets)
    return src.astype(np.uint32), dst.astype(np.uint32)


def capture(cells: int, hour: int, tap: int) -> bytes:
    src, dst = draw(cells, hour, tap)
    records = np.zeros(len(src), _RECORD)
    records["second"] = start_s(DAY) + 3600 * hour + np.arange(len(src)) * 3600 // len(src)
    records["sizes"], records["ip"] = 20, bytes.fromhex("450000140000000040fd0000")
    records["src"], records["dst"] = src, dst
    return zstandard.compress(struct.pack("<IHHiIII", 0xA1B2C3D4, 2, 4, 0, 0, 20, 101) + records.tobytes(), 1)


def write_parquet(cells: int, folder: Path, threads: int) -> None:
    """Write the day and its hours, each sorted by source and by destination, in DuckDB's row groups."""
    folder.mkdir(exist_ok=True)
    schema = pa.schema([("hour", pa.uint8()), ("src", pa.uint32()), ("dst", pa.uint32())])
    with pq.ParquetWriter(folder / "packets.parquet", schema, compression="zstd") as writer:
        for hour, tap in FILES:
            src, dst = draw(cells, hour, tap)
            writer.write_table(pa.table([np.full(len(src), hour, np.uint8), src, dst], schema=schema))
    with duckdb.connect(config={"threads": threads, "temp_directory": str(folder / "spill")}) as db:
        db.execute("SET enable_progress_bar = false")
        for name, keys in ("hours", "src, dst, hour"), ("day", "src, dst"):
            sizes = ", 20 * count(*)::UBIGINT bytes" * (name == "hours")  # `host` gives each hour's.
            db.execute(
                f"CREATE OR REPLACE TABLE cells AS SELECT {keys}, count(*)::UBIGINT packets{sizes} "
                "FROM read_parquet(?) GROUP BY ALL",
                [str(folder / "packets.parquet")],
            )
            for first, second in ("src", "dst"), ("dst", "src"):
                db.execute(
                    f"COPY (FROM cells ORDER BY {first}, {second}) TO ? "
                    "(COMPRESSION zstd, PARQUET_VERSION v2)",
                    [str(folder / f"{name}-{first}.parquet")],
                )
    (folder / "packets.parquet").unlink()
