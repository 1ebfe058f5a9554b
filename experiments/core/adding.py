"""Time ways to add 32 sorted runs, and to count packets: python -m experiments.core.adding

Each figure is the least CPU time of alternated runs, in nanoseconds an input cell or a packet.
"""

from collections.abc import Callable
from functools import partial, reduce

import numpy as np

from bench.matrix import INPUTS, least_ns, packets
from bench.peers import sum_cells, tree_sum
from experiments.core import load
from hypersum.matrix.cells import Cells, Words, add, count_keys, reuse_memory, transpose
from hypersum.matrix.keys import Section

SRC4 = Section.SRC4
native = load("adding.c")


def as_cells(keys: Words, counts: np.ndarray) -> Cells:
    return Cells(SRC4, keys.reshape(-1, 1), counts)


def by_numpy(parts: list[Cells]) -> Cells:
    return as_cells(*sum_cells([(part.keys[:, 0], part.counts) for part in parts]))


def many_way(parts: list[Cells]) -> Cells:
    end = np.array([2**64 - 1], np.uint64)
    keys = np.concatenate([array for part in parts for array in (part.keys[:, 0], end)])
    counts = np.concatenate([array for part in parts for array in (part.counts, end)])
    starts = np.cumsum([0, *(len(part) + 1 for part in parts)], dtype=np.uint64)
    out = Cells.allocate(SRC4, len(keys))
    return out[: native("add_many_way", keys, counts, starts, out.keys, out.counts)]


def by_hash(parts: list[Cells]) -> Cells:
    bits = (sum(map(len, parts)) * 3 // 2).bit_length()
    table = np.zeros((1 << bits, 2), np.uint64)
    for part in parts:
        native("add_to_table", part.keys, part.counts, len(part), table, bits)
    used = table.take(np.flatnonzero(table[:, 1] != 0), axis=0)
    order = np.argsort(used[:, 0])
    return as_cells(used[:, 0].take(order), used[:, 1].take(order))


def one_chain(a: Cells, b: Cells) -> Cells:
    out = as_cells(np.empty(len(a) + len(b), np.uint64), np.empty(len(a) + len(b), a.counts.dtype))
    name = f"add_two_{8 * a.counts.itemsize}"
    return out[: native(name, a.keys, a.counts, len(a), b.keys, b.counts, len(b), out.keys, out.counts)]


def count_holding_repeats(keys: Words, bits: int = 14) -> Cells:
    table, rest = np.zeros((1 << bits, 2), np.uint64), np.empty_like(keys)
    table[0, 0] = 1  # A key that doesn't belong in that slot, so the all-zero key is no false hit.
    cells = count_keys(SRC4, rest[: native("hold_repeats", keys, len(keys), rest, table, bits)])
    native("return_repeats", cells.keys, cells.counts, len(cells), table, bits)
    return cells


def count_by_windows(keys: Words) -> Cells:
    return add([count_keys(SRC4, keys[start : start + 100_000]) for start in range(0, len(keys), 100_000)])


def transpose_by_argsort(cells: Cells) -> Cells:
    keys = cells.keys[:, 0] << 32 | cells.keys[:, 0] >> 32
    order = np.argsort(keys)
    return as_cells(keys.take(order), cells.counts.take(order))


def compare(title: str, ways: dict[str, Callable[[], Cells]], per: int) -> None:
    first, *others = (way() for way in ways.values())
    if not all(np.array_equal(first.keys, c.keys) and np.array_equal(first.counts, c.counts) for c in others):
        raise SystemExit(f"{title}: the ways disagree")
    rounds = [[least_ns(way, per, repeats=2) for way in ways.values()] for _ in range(10)]
    print(
        f"  {title}:", ", ".join(f"{name} {ns:.1f}" for name, ns in zip(ways, np.min(rounds, 0), strict=True))
    )


def main() -> None:
    reuse_memory()
    for shape in "plain", "generated", "flood":
        print(shape)
        keys = [packets(shape, number) for number in range(INPUTS)]
        whole = [count_keys(SRC4, part) for part in keys]
        # What one step of the streaming addition sees: about two blocks of each input.
        parts = [part.between(whole[0].key(50_000), whole[0].key(66_384)) for part in whole]
        narrow = [as_cells(part.keys, part.counts.astype(np.uint32)) for part in parts]
        adding = {
            "package": partial(add, parts),
            "NumPy": partial(by_numpy, parts),
            "running sum": partial(reduce, lambda a, b: add([a, b]), parts),
            "many-way": partial(many_way, parts),
            "hash": partial(by_hash, parts),
            "one chain": partial(tree_sum, parts, one_chain),
            "one chain, 32-bit counts": partial(tree_sum, narrow, one_chain),
        }
        compare("add", adding, sum(map(len, parts)))
        counting = {
            "package": partial(count_keys, SRC4, keys[0]),
            "by windows": partial(count_by_windows, keys[0]),
            "holding repeats": partial(count_holding_repeats, keys[0]),
        }
        compare("count", counting, len(keys[0]))
        cells = add(whole[:5])
        ways = {"package": partial(transpose, cells), "argsort": partial(transpose_by_argsort, cells)}
        compare("transpose", ways, len(cells))


if __name__ == "__main__":
    main()
