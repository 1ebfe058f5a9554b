"""What captures cost in pieces on one core: counting them, slicing their leaves for bands, and adding those.

    python -m bench.piece_leaves CAPTURE... [--bands 16] [--vectors 256]

Each file is one tap's. Figures are CPU nanoseconds and bytes for each packet. The sums are checked against
the walk's packets. On a busy machine, run two versions at once on one core to compare them.
"""

import argparse
import time
from itertools import pairwise
from pathlib import Path

from hypersum.capture.census import WITH_TABLE
from hypersum.capture.loaded import LoadedPiece
from hypersum.capture.pieces import count_piece
from hypersum.matrix.add import add_tiles
from hypersum.matrix.cells import reuse_memory
from hypersum.matrix.keys import FIRST, LAST
from hypersum.matrix.tile import slice_tile
from hypersum.native import _loops

PIECE_BYTES = 16 << 20
GATHERERS = 4


def count(data, kinds):
    """Return the leaves, the packets, and the seconds."""
    made, carries, start_s = [], [None], time.process_time()
    for at in range(0, len(data), PIECE_BYTES):
        piece, last = LoadedPiece(lambda at=at: data[at : at + PIECE_BYTES]), at + PIECE_BYTES >= len(data)
        callbacks = {"on_leaf": made.append, "on_carry": carries.append}
        census = count_piece(piece, carries[-1], last=last, sample_stride=997, kinds=kinds, **callbacks)
    return made, census.end, time.process_time() - start_s


def add(leaves, lo, hi):
    """Add one band of (leaf, tap) in two levels. Return the bytes of its slices, and its packets."""
    partials, moved = [], 0
    for own in filter(None, (leaves[at::GATHERERS] for at in range(GATHERERS))):
        whole = [leaf.data for leaf, _ in own]
        slices = [slice_tile(lambda at, size, x=x: x[at : at + size], len(x), lo, hi) for x in whole]
        taps, moved = [tap for _, tap in own], moved + sum(map(len, slices))
        partials += add_tiles(slices, lo, hi, max_cells=2**40, summarize=False, taps=taps)
    tiles = add_tiles([tile.data for tile in partials], lo, hi, max_cells=2_000_000, summarize=True)
    found = (item for tile in tiles for item in tile.summary.sections.items())
    return moved, sum(sums.packets for own, sums in found if not (own.by_destination or own.has_minutes))


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("captures", nargs="+", type=Path)
    parser.add_argument("--bands", type=int, default=16)
    parser.add_argument("--vectors", type=int, default=512, choices=[0, 256, 512])
    args = parser.parse_args()
    reuse_memory()
    _loops.use_vectors(args.vectors)
    leaves, packets, bare_s, whole_s = [], 0, 0, 0
    for tap, path in enumerate(args.captures, 1):
        bare_s += count(data := memoryview(path.read_bytes()), ())[2]
        made, own, spent_s = count(data, WITH_TABLE)
        leaves += ((leaf, tap * bool(leaf.kind)) for leaf in made)
        packets, whole_s = packets + own, whole_s + spent_s
    print(f"counting: {whole_s * 1e9 / packets:.0f} ns, and {bare_s * 1e9 / packets:.0f} without leaves")
    for kind in WITH_TABLE:
        own = [(leaf, tap) for leaf, tap in leaves if leaf.kind is kind]
        keys, start_s = sorted(key for leaf, _ in own for key in leaf.samples), time.process_time()
        cuts = [FIRST, *(keys[len(keys) * at // args.bands] for at in range(1, args.bands)), LAST]
        moved, found = map(sum, zip(*(add(own, lo, hi) for lo, hi in pairwise(cuts)), strict=True))
        spent_ns, stored = (time.process_time() - start_s) * 1e9, sum(len(leaf.data) for leaf, _ in own)
        assert found == packets
        sizes = f"{stored / packets:.1f} bytes of leaves, {moved / packets:.1f} of slices"
        print(f"{kind.name.lower()}: {sizes}, {spent_ns / packets:.0f} ns of adding")


if __name__ == "__main__":
    main()
