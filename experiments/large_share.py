"""One worker's CPU in a close, when it has ten times a full share of cells, with each way to make that less.

    python -m experiments.large_share DIR

Its 40 tiles have 1.1 million scattered cells each, on disk, and a close adds one new cell for every hundred.
The ways take turns, and each figure is the least of five. journal/last-second.md has the results.
"""

import asyncio
import sys
import time
from contextlib import nullcontext
from itertools import pairwise
from pathlib import Path
from unittest.mock import patch

import numpy as np

from hypersum.matrix import add
from hypersum.matrix.block import Block
from hypersum.matrix.cells import count_keys, reuse_memory
from hypersum.matrix.keys import Section
from hypersum.matrix.tile import decode, encode
from hypersum.plan.manifest import TileEntry
from hypersum.plan.stored import Ref
from hypersum.plan.task import Input, Order
from hypersum.store.blob_names import new_owner
from hypersum.store.blobs import Blobs
from hypersum.work.adding import perform_together
from hypersum.work.summaries import HELD_BYTES, Summaries

DAY, OWNER = "2027-01-04", new_owner(0)
TILES, CELLS, ROW_STEP = 40, 1_100_000, 1 << 20
CUTS = [Section.SRC4.prefix + (at * ROW_STEP).to_bytes(4) for at in range(TILES + 1)]


class Disk:
    def __init__(self, folder: Path) -> None:
        self.blobs = Blobs(folder)
        self.blobs.prepare()

    async def slice(self, ref: Ref, lo: bytes, hi: bytes) -> bytes:
        return self.blobs.slice(ref, lo, hi)

    async def save(self, blob: str, data: bytes, *, durable: bool) -> Ref:
        self.blobs.put(blob, data, synced=False)
        return Ref(blob, ("here",), 0, len(data))

    async def compute(self, function):
        return function()


async def scattered(disk: Disk, name: str, cells: int, first: int, end: int) -> Ref:
    keys = np.random.default_rng(list(name.encode())).integers(first << 52, end << 52, cells, np.uint64)
    return await disk.save(f"{DAY}/{OWNER}.{name}", encode([count_keys(Section.SRC4, keys)]), durable=False)


async def close(
    disk: Disk, tiles: tuple[TileEntry, ...], new: Ref, known: Summaries
) -> tuple[TileEntry, ...]:
    inputs, kept = (Input(CUTS[0], CUTS[-1], new, (1, 2)),), tuple(len(tile.refs) for tile in tiles)
    order = Order(DAY, OWNER, CUTS[0], CUTS[-1], inputs, 2 * CELLS, 1 << 15, True, tiles, kept)
    [result] = await perform_together(disk, [order], known)
    return result.tiles


async def main(folder: Path) -> None:
    reuse_memory()
    disk, tiles = Disk(folder), ()
    for at, (lo, hi) in enumerate(pairwise(CUTS)):
        tiles += (TileEntry(lo, hi, await scattered(disk, f"tile-{at}", CELLS, at, at + 1), CELLS),)
    earlier, new = [await scattered(disk, name, TILES * CELLS // 100, 0, TILES) for name in ("a", "b")]
    ways = {
        "as it is": (HELD_BYTES, nullcontext),
        "twice the memory for decoded tiles": (2 * HELD_BYTES, nullcontext),
        "none of it": (0, nullcontext),
        "no block's checksum": (HELD_BYTES, lambda: patch.object(Block, "verify", lambda *_: None)),
        "spans of 32 blocks": (HELD_BYTES, lambda: patch.object(add, "ENCODED_SPAN_BLOCKS", 32)),
    }
    least_s, sums = dict.fromkeys([*ways, "decoding alone"], float("inf")), set()
    for _ in range(5):
        for name, (held_bytes, changed) in ways.items():
            grown = await close(disk, tiles, earlier, known := Summaries(held_bytes))
            with changed():
                started_s = time.thread_time()
                sums.add(sum(tile.cells for tile in await close(disk, grown, new, known)))
                least_s[name] = min(least_s[name], time.thread_time() - started_s)
        started_s = time.thread_time()
        assert (
            sum(len(cells) for tile in tiles for cells in decode(disk.blobs.read(tile.ref))) == TILES * CELLS
        )
        least_s["decoding alone"] = min(least_s["decoding alone"], time.thread_time() - started_s)
    assert len(sums) == 1
    for name, seconds in least_s.items():
        print(f"{name}: {seconds:.3f} s, {seconds / least_s['as it is'] - 1:+.1%}")


if __name__ == "__main__":
    asyncio.run(main(Path(sys.argv[1])))
