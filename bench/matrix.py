"""Time the matrix core on one core, and size its tiles against Parquet: python -m bench.matrix [SHAPE...]

Times are the least CPU time of several runs, in nanoseconds. Every sum is checked by its fingerprint.
"""

import io
import sys
import time
from collections.abc import Callable
from functools import partial

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

from bench.plain_captures import draw_pairs
from hypersum.generate.flows import Network
from hypersum.generate.traffic import Late, Traffic, late_files
from hypersum.matrix.add import Tile, add_tiles
from hypersum.matrix.cells import (
    Cells,
    Words,
    add,
    count_keys,
    fingerprint,
    fingerprint_keys,
    reuse_memory,
    transpose,
)
from hypersum.matrix.keys import FIRST, LAST, Section
from hypersum.matrix.summarize import summarize
from hypersum.matrix.summary import merge
from hypersum.matrix.tile import decode, encode, slice_tile

INPUTS, PACKETS, OLD_CELLS = 32, 1_000_000, 1_200_000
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
        list(late_files(traffic, [Late(PACKETS * (8 if shape == "ipv6" else 1), 5)] * (number + 1)))[-1],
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


def task_ns(parts: list[Cells], lo: bytes = FIRST, hi: bytes = LAST, *, final: bool, per: int = 0) -> float:
    """Time one task on slices of the parts, for each input cell in its range unless `per` is given."""
    tiles, parts = [encode([part]) for part in parts], [part.between(lo, hi) for part in parts]
    inputs = [slice_tile(lambda at, n, tile=tile: tile[at : at + n], len(tile), lo, hi) for tile in tiles]
    task = partial(add_tiles, inputs, lo, hi, max_cells=2_000_000, summarize=final)
    found = [cells for tile in task() for cells in decode(tile.data)]
    if (sum(map(fingerprint, found)) - sum(map(fingerprint, parts))) % 2**64:
        sys.exit("a task's sum is wrong")
    return least_ns(lambda: list(task()), per or sum(map(len, parts)))


def measure(shape: str) -> dict[str, float]:
    section, keys = SHAPES[shape], [packets(shape, number) for number in range(INPUTS)]
    parts = [count_keys(section, part) for part in keys]
    total, inputs = add(parts), [encode([part]) for part in parts]
    expected = sum(map(len, keys)), sum(fingerprint_keys(section, part) for part in keys) % 2**64
    if merge(tile.summary for tile in add_all(inputs) if tile.summary).total(False) != expected:
        sys.exit(f"{shape}: the sum is wrong")
    tile, flipped, chunks = encode([total]), transpose(total), list(decode(encode([total])))
    old, hours = add(parts[2:])[:OLD_CELLS], [add(parts[:8]), add(parts[8:16])]
    close, leaf = [old, parts[0].between(FIRST, old.key(-1))], add(parts[:5])
    sliver = total.key(len(total) // 3), total.key(len(total) // 3 + len(total) // 50)
    return {
        "million cells": len(total) / 1e6,
        "encode": least_ns(lambda: encode(chunks), len(total)),
        "decode": least_ns(lambda: sum(map(len, decode(tile))), len(total)),
        "summarize": least_ns(lambda: summarize(chunks), len(total)),
        "a leaf, both ways": least_ns(lambda: encode([leaf, transpose(leaf)]), len(leaf)),
        "close, an old cell": task_ns(close, final=True, per=len(old)),
        "  on another holder": task_ns(close, final=False, per=len(old)),
        "2 alike, an input cell": task_ns(hours, final=True),
        "32 alike": task_ns(parts, final=False),
        "32 slivers": task_ns(parts, *sliver, final=False),
        "3 of 20 cells, in us": task_ns([part[:20] for part in parts[:3]], final=True, per=1000),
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
