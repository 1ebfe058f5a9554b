"""Time the matrix core on one core, and size its tiles against Parquet: python -m bench.matrix [SHAPE...]

Times are the least CPU time of several runs, in nanoseconds. Every sum is checked by its fingerprint.
"""

import io
import sys
import time
from collections.abc import Callable

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

from bench.plain_captures import draw_pairs
from hypersum.generate.flows import Network
from hypersum.generate.traffic import Traffic, late_files
from hypersum.matrix.add import Tile, add_tiles
from hypersum.matrix.cells import Cells, Words, add, count_keys, fingerprint_keys, reuse_memory, transpose
from hypersum.matrix.keys import FIRST, LAST, Section
from hypersum.matrix.summarize import summarize
from hypersum.matrix.summary import merge
from hypersum.matrix.tile import decode, encode

INPUTS, PACKETS, WINDOW = 32, 1_000_000, 100_000
SHAPES = {"plain": Section.SRC4, "generated": Section.SRC4, "ipv6": Section.SRC6, "flood": Section.SRC4}


def packets(shape: str, number: int) -> Words:
    """One input's packets, a key each."""
    rng = np.random.default_rng(number)
    if shape == "plain":
        src, dst = draw_pairs(rng)
        return (src << 32 | dst)[:PACKETS, None]
    if shape == "flood":
        return rng.integers(0, 2**32, (PACKETS, 1), np.uint64) << 32 | 0xC0000250
    traffic = Traffic("2027-01-04", 200_000_000)
    network, file = (
        Network(traffic),
        list(late_files(traffic, [(PACKETS * (8 if shape == "ipv6" else 1), 5)] * (number + 1)))[-1],
    )
    flows = [flow for batch in file.batches() for flow in network.draw(batch)]
    words = SHAPES[shape].words
    return np.concatenate([f.keys.repeat(f.packets, axis=0) for f in flows if f.keys.shape[1] == words])


def least_ns(run: Callable[[], object], per: int, repeats: int = 5) -> float:
    times = []
    for _ in range(repeats):
        started = time.thread_time_ns()
        run()
        times.append(time.thread_time_ns() - started)
    return min(times) / per


def parquet_size(cells: Cells) -> int:
    """The smallest sorted zstd Parquet, over the ways to encode its columns."""
    if cells.section.words == 1:
        halves = cells.keys.view(np.uint32)
        columns = [halves[:, 1], halves[:, 0], cells.counts]
    else:
        addresses = cells.keys.astype(">u8").view("V16")
        columns = [*(pa.array(addresses[:, side].tolist(), pa.binary(16)) for side in (0, 1)), cells.counts]

    def size(column: object, **options: object) -> int:
        pq.write_table(pa.table({"c": column}), out := io.BytesIO(), compression="zstd", **options)
        return out.tell()

    total = 0
    for column in columns:
        delta = "DELTA_BINARY_PACKED" if isinstance(column, np.ndarray) else "DELTA_BYTE_ARRAY"
        encodings = ("PLAIN", "BYTE_STREAM_SPLIT", delta)
        total += min(
            size(column), *(size(column, use_dictionary=False, column_encoding=e) for e in encodings)
        )
    return total


def add_all(inputs: list[bytes]) -> list[Tile]:
    return list(add_tiles(inputs, FIRST, LAST, max_cells=2_000_000, summarize=True))


def measure(shape: str) -> dict[str, float]:
    section, keys = SHAPES[shape], [packets(shape, number) for number in range(INPUTS)]
    parts = [count_keys(section, part) for part in keys]
    total, inputs = add(parts), [encode([part]) for part in parts]
    expected = sum(map(len, keys)), sum(fingerprint_keys(section, part) for part in keys) % 2**64
    if merge(tile.summary for tile in add_all(inputs) if tile.summary).total(False) != expected:
        sys.exit(f"{shape}: the sum is wrong")
    tile, flipped, chunks = encode([total]), transpose(total), list(decode(encode([total])))
    late = [tile, *(encode([count_keys(section, part[: len(total) // 100])]) for part in keys[:4])]
    windows = [keys[0][start : start + WINDOW] for start in range(0, len(keys[0]), WINDOW)]
    return {
        "million cells": len(total) / 1e6,
        "count, a packet": least_ns(lambda: [count_keys(section, w) for w in windows], len(keys[0])),
        "transpose": least_ns(lambda: transpose(parts[0]), len(parts[0])),
        "encode": least_ns(lambda: encode(chunks), len(total)),
        "decode": least_ns(lambda: sum(map(len, decode(tile))), len(total)),
        "summarize": least_ns(lambda: summarize(chunks), len(total)),
        "old tile + 4 small": least_ns(lambda: add_all(late), len(total)),
        "32 alike, an input cell": least_ns(lambda: add_all(inputs), sum(map(len, parts)), repeats=3),
        "bytes by source": len(tile) / len(total),
        "  Parquet": parquet_size(total) / len(total),
        "bytes by destination": len(encode([flipped])) / len(total),
        "  Parquet ": parquet_size(flipped) / len(total),
    }


if __name__ == "__main__":
    reuse_memory()
    results = {shape: measure(shape) for shape in sys.argv[1:] or SHAPES}
    print(" " * 24, *(f"{shape:>10}" for shape in results))
    for name in next(iter(results.values())):
        print(f"{name:24}", *(f"{result[name]:10.2f}" for result in results.values()))
