"""Range cuts against hashing the pair, on the real core: python -m experiments.hash_or_range [PARTS]

A day's tiles exist, and eight late leaves arrive. The last holds a scanner with a quarter of all
cells. Each part is one task, timed alone, so the slowest stands for a cluster with a node a part.
No network is involved. Both layouts keep both orientations, and must give the same answers.
"""

import sys
import time
from collections import Counter
from collections.abc import Callable, Sequence
from functools import partial
from typing import TypeVar

import numpy as np

from bench.plain_captures import draw_pairs, mix
from hypersum.matrix.add import Tile, add_tiles, sum_tiles
from hypersum.matrix.cells import Cells, add, count_keys, reuse_memory, sample_keys, transpose
from hypersum.matrix.keys import FIRST, LAST, Section
from hypersum.matrix.summarize import summarize
from hypersum.matrix.summary import merge
from hypersum.matrix.tile import decode, encode, slice_tile
from hypersum.plan.cuts import split

T = TypeVar("T")
OLD_FILES, LATE_FILES, SCANNER = 24, 8, 0xCB007109
Leaf = list[Cells]  # Both orientations.


def timed(run: Callable[[], T]) -> tuple[T, float]:
    """The result, and the least CPU milliseconds of three runs."""
    times = []
    for _ in range(3):
        started = time.thread_time()
        result = run()
        times.append(1000 * (time.thread_time() - started))
    return result, min(times)


def sliced(tile: bytes, lo: bytes, hi: bytes) -> bytes:
    return slice_tile(lambda at, size: tile[at : at + size], len(tile), lo, hi)


def make_leaves() -> tuple[Leaf, list[Leaf]]:
    pairs = (draw_pairs(np.random.default_rng(seed)) for seed in range(OLD_FILES + LATE_FILES))
    files = [count_keys(Section.SRC4, src << 32 | dst) for src, dst in pairs]
    targets = np.random.default_rng(0).integers(0, 2**32, len(add(files)) // 3, np.uint64)
    files[-1] = add([files[-1], count_keys(Section.SRC4, (SCANNER + 1) << 32 | targets)])
    old = add(files[:OLD_FILES])
    return [old, transpose(old)], [[cells, transpose(cells)] for cells in files[OLD_FILES:]]


def by_hash(leaf: Leaf, parts: int) -> list[bytes]:
    pieces = []
    for cells in leaf:
        part = (mix(cells.keys[:, 0]) % parts).astype(np.uint16)
        order, ends = np.argsort(part, kind="stable"), np.bincount(part, minlength=parts).cumsum()
        grouped = Cells(cells.section, cells.keys.take(order, axis=0), cells.counts.take(order))
        pieces.append([grouped[start:end] for start, end in zip([0, *ends], ends, strict=False)])
    return [encode(chunks) for chunks in zip(*pieces, strict=True)]


def range_cuts(old: Leaf, late: Sequence[Leaf], parts: int) -> list[tuple[bytes, bytes]]:
    """The planner's cuts, from 32 samples a part."""
    stride = sum(len(cells) for leaf in (old, *late) for cells in leaf) // (32 * parts)
    offsets = np.random.default_rng(1).integers(stride, size=1 + len(late)).tolist()
    leaves = zip((old, *late), offsets, strict=True)
    marks = sorted((key, stride) for leaf, offset in leaves for key in sample_keys(leaf, stride, offset))
    return [(lo, hi) for lo, hi, _ in split(FIRST, LAST, marks, parts)]


def close(tasks: list[tuple[list[bytes], bytes, bytes]], *, summaries: bool) -> tuple[list[Tile], dict]:
    def run(inputs: list[bytes], lo: bytes, hi: bytes) -> Tile:
        return next(add_tiles(inputs, lo, hi, max_cells=10**9, summarize=summaries))

    tiles, times = zip(*(timed(partial(run, *task)) for task in tasks), strict=True)
    cells = [tile.cells for tile in tiles]
    return list(tiles), {
        "largest tile over the mean": max(cells) / np.mean(cells),
        "mean task, ms": np.mean(times),
        "slowest task, ms": max(times),
        "MB read by the tasks": sum(len(data) for inputs, _, _ in tasks for data in inputs) / 1e6,
        "bytes a cell": sum(len(tile.data) for tile in tiles) / sum(cells),
    }


def query(name: str, tiles: Sequence[Tile], lo: bytes, hi: bytes) -> tuple[int, dict]:
    def run() -> tuple[list[bytes], int]:
        parts = [sliced(tile.data, lo, hi) for tile in tiles if tile.lo < hi and lo < tile.hi]
        return parts, sum(int(cells.counts.sum()) for part in parts for cells in decode(part, lo, hi))

    (parts, packets), ms = timed(run)
    return packets, {
        f"{name}: tiles": len(parts),
        f"{name}: kB": sum(map(len, parts)) / 1e3,
        f"{name}: ms": ms,
    }


def main(parts: int) -> None:
    reuse_memory()
    old, late = make_leaves()
    rows: dict[str, dict] = {"ranges": {}, "stale ranges": {}, "hash": {}}
    tiles, answers = {}, Counter()

    leaves, leaf_ms = timed(lambda: [encode(leaf) for leaf in late])
    inputs = [encode(old), *leaves]
    for name, cuts in ("ranges", range_cuts(old, late, parts)), ("stale ranges", range_cuts(old, [], parts)):
        tasks = [([sliced(data, lo, hi) for data in inputs], lo, hi) for lo, hi in cuts]
        tiles[name], rows[name] = close(tasks, summaries=True)
        summary, top_ms = timed(partial(merge, [tile.summary for tile in tiles[name]]))
        rows[name] |= {"writing a leaf, ms": leaf_ms / LATE_FILES, "top lists, ms": top_ms}

    leaves, leaf_ms = timed(lambda: [by_hash(leaf, parts) for leaf in late])
    tasks = [(list(pieces), FIRST, LAST) for pieces in zip(by_hash(old, parts), *leaves, strict=True)]
    tiles["hash"], rows["hash"] = close(tasks, summaries=False)
    # Every row is spread over the parts, so exact top lists need a second pass over all cells.
    gathered, top_ms = timed(lambda: summarize(sum_tiles([tile.data for tile in tiles["hash"]], FIRST, LAST)))
    rows["hash"] |= {"writing a leaf, ms": leaf_ms / LATE_FILES, "top lists, ms": top_ms}

    key = old[0].key(int(np.searchsorted(old[0].keys[:, 0], np.uint64(0x51 << 56))))
    for layout in rows:
        for name, prefix in ("a row", key[:5]), ("a /16", key[:3]), ("a /8", key[:2]):
            packets, figures = query(name, tiles[layout], prefix, prefix + b"\xff" * 9)
            answers[name, packets] += 1
            rows[layout] |= figures
    if gathered != summary or set(answers.values()) != {len(rows)}:
        sys.exit("the layouts disagree")
    print(f"{summary.cells:,} cells in {parts} parts\n{'':28}", *(f"{layout:>13}" for layout in rows))
    for name in rows["hash"]:
        print(f"{name:28}", *(f"{figures[name]:13.2f}" for figures in rows.values()))


if __name__ == "__main__":
    main(int(sys.argv[1]) if sys.argv[1:] else 64)
