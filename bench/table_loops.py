"""Time the table's loops on one core, on the leaves of real counts: python -m bench.table_loops FOLDER...

A folder has one day's captures, loose or in a folder for each tap. Times are the least CPU time of several
runs, in nanoseconds for each row that goes in. Every sum is checked by its fingerprint.
"""

import sys
from collections import defaultdict
from functools import partial
from pathlib import Path
from unittest import mock

from bench.matrix import least_ns
from hypersum.capture import piles
from hypersum.capture.census import ONLY_TABLE
from hypersum.capture.pieces import count_piece
from hypersum.matrix.add import add_tiles, sum_tiles, summarize_sum
from hypersum.matrix.cells import concatenate, count_keys, fingerprint, reuse_memory, transpose
from hypersum.matrix.keys import Section
from hypersum.matrix.table import folded
from hypersum.matrix.tile import decode, decode_links, encode

SECTIONS = Section.SRC4_ROWS, Section.DST4_ROWS, Section.DST4_MINUTES, Section.SRC6_ROWS, Section.DST6_MINUTES


def count(folder):
    """Return the table's leaves, their taps, and what each section's piles gave to be sorted."""
    leaves, taps, unsorted, numbers = [], [], defaultdict(list), {}

    def sort(section, *arrays):
        unsorted[section].append([array.copy() for array in arrays])
        return count_keys(section, *arrays)

    for path in sorted(folder.rglob("*.pcap*")):
        with path.open("rb") as file, mock.patch.object(piles, "count_keys", sort):
            count_piece(file, None, last=True, on_leaf=leaves.append, sample_stride=4096, kinds=ONLY_TABLE)
        taps += [numbers.setdefault(path.parent, len(numbers) + 1)] * (len(leaves) - len(taps))
    return [leaf.data for leaf in leaves], taps, unsorted


def measure(section, leaves, taps, unsorted):
    bounds = section.prefix, bytes([section + 1])
    parts = [concatenate(own) for leaf in leaves if (own := list(decode(leaf, *bounds)))]
    if not (rows := sum(map(len, parts))):
        return {}
    task = partial(add_tiles, leaves, *bounds, max_cells=2_000_000, summarize=True, taps=taps)
    tiles = [tile.data for tile in task()]
    expected = sum(
        fingerprint(cells)
        for leaf, tap in zip(leaves, taps, strict=True)
        for cells in sum_tiles([leaf], *bounds, taps=[tap])
    )
    if (summarize_sum(tiles, *bounds).sections[section].fingerprint - expected) % 2**64:
        sys.exit(f"{section.name}: the sum is wrong")
    total = [cells for tile in tiles for cells in decode(tile)]
    summed = sum(map(len, total))

    def each(function, items, per):
        return least_ns(lambda: sum(1 for _ in map(function, items)), per, 3)

    found = {"leaves": len(parts), "million rows": rows / 1e6, "million in the sum": summed / 1e6}
    if piled := unsorted[section]:
        found["sort"] = each(
            lambda arrays: count_keys(section, *arrays), piled, sum(len(a[0]) for a in piled)
        )
    if section in (Section.SRC4_ROWS, Section.SRC6_ROWS):
        found["transpose"] = each(transpose, parts, rows)
    return found | {
        "encode leaves": each(lambda cells: encode([cells], is_leaf=True), parts, rows),
        "decode leaves": each(lambda leaf: sum(map(len, decode(leaf, *bounds))), leaves, rows),
        "decode and add": least_ns(lambda: sum(map(len, sum_tiles(leaves, *bounds, taps=taps))), rows, 3),
        "the whole task": least_ns(lambda: list(task()), rows, 3),
        "decode the sum": each(lambda tile: sum(map(len, decode(tile))), tiles, summed),
        "  only its packets": each(lambda tile: sum(map(len, decode(tile, columns=()))), tiles, summed),
        "  bytes by link": each(
            lambda tile: sum(map(len, decode_links(tile, *bounds, "bytes"))), tiles, summed
        ),
        "fold hours": each(partial(folded, keep=["tap"] if section.has_minutes else []), total, summed),
        "fingerprint": each(fingerprint, total, summed),
        "bytes, leaves": sum(len(encode([cells], is_leaf=True)) for cells in parts) / rows,
        "bytes, the sum": sum(map(len, tiles)) / summed,
    }


def main():
    reuse_memory()
    for folder in map(Path, sys.argv[1:]):
        counted = count(folder)
        found = {section.name: own for section in SECTIONS if (own := measure(section, *counted))}
        print(f"{folder.name:20}", *(f"{name:>13}" for name in found))
        for line in max(found.values(), key=len):
            print(
                f"{line:20}", *(f"{own[line]:13.1f}" if line in own else " " * 13 for own in found.values())
            )


if __name__ == "__main__":
    main()
