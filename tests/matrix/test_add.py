import random
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from itertools import pairwise

import numpy as np
import pytest

from hypersum.errors import InvariantError
from hypersum.matrix.add import MAX_INPUTS, add_tiles, sum_tiles
from hypersum.matrix.cells import concatenate, count_keys
from hypersum.matrix.keys import FIRST, LAST, Section
from hypersum.matrix.summarize import summarize
from hypersum.matrix.summary import Summary, merge
from hypersum.matrix.tile import block_index, decode, encode, slice_tile
from tests.matrix.oracle import in_range, items, random_bound, random_matrix, to_chunks


@pytest.mark.parametrize("seed", range(60))
def test_tiles_hold_the_sum_and_cover_the_range(seed):
    rng = random.Random(seed)
    count = rng.choice([1, 2, 5, 33, 2 * MAX_INPUTS + 1])
    matrices = [random_matrix(rng, rng.choice([0, 1, 20, 2000 // count])) for _ in range(count)]
    total = sum(matrices, Counter())
    lo, hi = sorted([random_bound(rng, total), random_bound(rng, total)]) if seed % 2 else (FIRST, LAST)
    inputs = [encode(to_chunks(matrix, rng)) for matrix in matrices]
    max_cells = rng.choice([7, 150, 10**6])

    tiles = list(add_tiles(inputs, lo, hi, max_cells=max_cells, summarize=True))

    assert (tiles[0].lo, tiles[-1].hi) == (lo, hi)
    assert all(a.hi == b.lo for a, b in pairwise(tiles))
    for tile in tiles:
        expected = in_range(total, tile.lo, tile.hi)
        assert items(decode(tile.data)) == expected
        assert tile.cells == len(expected) <= max_cells
    assert merge(tile.summary for tile in tiles) == summarize(to_chunks(dict(in_range(total, lo, hi))))

    sliced = [slice_tile(lambda at, n, tile=tile: tile[at : at + n], len(tile), lo, hi) for tile in inputs]
    assert list(add_tiles(sliced, lo, hi, max_cells=max_cells, summarize=True)) == tiles


def test_no_inputs_give_one_empty_tile():
    (tile,) = add_tiles([], b"\x01", b"\x02", max_cells=5, summarize=True)
    assert (tile.lo, tile.hi, tile.cells, tile.summary) == (b"\x01", b"\x02", 0, Summary())
    assert list(decode(tile.data)) == []


def test_overflow_raises():
    tile = encode(to_chunks({b"\x01" + bytes(8): 2**63}))
    with pytest.raises(InvariantError, match="64 bits"):
        list(add_tiles([tile, tile], FIRST, LAST, max_cells=5, summarize=False))


@pytest.mark.parametrize("sizes", [[300_000, 900, 40, 5000], [40_000] * 12])
def test_threads_add_many_blocks_to_the_same_bytes(sizes):
    rng = np.random.default_rng(len(sizes))
    packets = [
        (rng.zipf(1.3, size).astype(np.uint64) << 32) | rng.zipf(1.1, size).astype(np.uint32)
        for size in sizes
    ]
    inputs = [encode([count_keys(Section.SRC4, keys)]) for keys in packets]

    def run(_):
        return list(add_tiles(inputs, FIRST, LAST, max_cells=50_000, summarize=True))

    with ThreadPoolExecutor(4) as pool:
        tiles, *others = pool.map(run, range(4))
    assert all(other == tiles for other in others)
    chunks = [cells for tile in tiles for cells in decode(tile.data)]
    keys, counts = np.unique(np.concatenate(packets), return_counts=True)
    assert np.array_equal(np.concatenate([cells.keys[:, 0] for cells in chunks]), keys)
    assert np.array_equal(np.concatenate([cells.counts for cells in chunks]), counts)


@pytest.mark.parametrize("max_cells", [10**6, 70_000, 8192, 5000])
def test_blocks_that_nothing_touches_are_passed_through(max_cells):
    old_keys = np.arange(200_000, dtype=np.uint64) * 3
    new_keys = np.array([90_000, 90_001, 90_002, 200_000], np.uint64)
    old, new = (encode([count_keys(Section.SRC4, keys)]) for keys in (old_keys, new_keys))
    lo, hi = (b"\x01" + bound.to_bytes(8) for bound in (10, 599_990))

    tiles = list(add_tiles([old, new], lo, hi, max_cells=max_cells, summarize=True))

    expected = count_keys(Section.SRC4, np.concatenate([old_keys, new_keys])).between(lo, hi)
    total = concatenate([cells for tile in tiles for cells in decode(tile.data)])
    assert np.array_equal(total.keys, expected.keys)
    assert np.array_equal(total.counts, expected.counts)
    assert merge(tile.summary for tile in tiles) == summarize([expected])
    assert max(tile.cells for tile in tiles) <= max_cells
    if len(tiles) == 1:
        assert len(set(block_index(old)) & set(block_index(tiles[0].data))) >= 15


@pytest.mark.parametrize("seed", range(20))
def test_the_sum_is_the_same_wherever_spans_end(seed, monkeypatch):
    rng = random.Random(seed)
    monkeypatch.setattr("hypersum.matrix.add.ENCODED_SPAN_BLOCKS", rng.choice([1, 2, 7]))
    monkeypatch.setattr("hypersum.matrix.add.DECODED_SPAN_BLOCKS", 1)
    matrices = [random_matrix(rng, 400) for _ in range(rng.choice([2, 3, 9]))]
    total = sum(matrices, Counter())
    lo, hi = sorted([random_bound(rng, total), random_bound(rng, total)]) if seed % 2 else (FIRST, LAST)
    inputs = [encode(to_chunks(matrix, rng)) for matrix in matrices]
    (tile,) = add_tiles(inputs, lo, hi, max_cells=10**6, summarize=True)
    assert items(decode(tile.data)) == items(sum_tiles(inputs, lo, hi)) == in_range(total, lo, hi)
    assert tile.summary == summarize(to_chunks(dict(in_range(total, lo, hi))))


def test_a_sum_goes_on_when_its_room_is_full(monkeypatch):
    keys = np.random.default_rng(0).integers(0, 2**64, (2, 60_000), np.uint64)
    inputs = [encode([count_keys(Section.SRC4, part)]) for part in keys]
    expected = list(add_tiles(inputs, FIRST, LAST, max_cells=10**6, summarize=True))
    monkeypatch.setattr("hypersum.matrix.block._ROOM_CELLS", 16_384)
    assert list(add_tiles(inputs, FIRST, LAST, max_cells=10**6, summarize=True)) == expected
