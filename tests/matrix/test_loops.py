"""The native loops' own guards, and the seams between their batches."""

import random
from collections import Counter

import numpy as np
import pytest

from hypersum.errors import InvariantError
from hypersum.matrix import block
from hypersum.matrix.cells import Cells, add
from hypersum.matrix.keys import Section
from hypersum.matrix.summarize import summarize
from hypersum.matrix.summary import TOP
from hypersum.matrix.tile import decode, encode
from hypersum.native import _loops
from tests.matrix.fuzz import fuzz
from tests.matrix.oracle import items


def run(size, words=1):
    return words, np.arange(size * words, dtype=np.uint64), np.ones(size, np.uint64)


def cells_of(keys, counts):
    return Cells(Section.SRC4, np.array(keys, np.uint64).reshape(-1, 1), np.array(counts, np.uint64))


@pytest.mark.parametrize(
    "runs",
    [
        [],
        [run(4), run(4), run(2)],
        [run(3), run(4), run(2), run(2)],
        [run(4), run(3), run(2), run(2)],
        [run(4), run(4), run(2), run(0)],
        [run(4), run(4), run(2), run(2, words=4)],
        [run(4), run(4), run(2), (1, run(2)[1], run(1)[2])],
        [run(4), run(4), run(2), (1, run(2)[1])],
    ],
)
def test_add_refuses_runs_that_do_not_fit(runs):
    with pytest.raises(TypeError):
        _loops.add(*runs)


def test_one_misfit_block_stops_a_batch_before_anything_is_written():
    sound = (*run(2), bytearray(1), bytearray(1), bytearray(100))
    with pytest.raises(TypeError):
        _loops.pack(sound, (*run(2), bytearray(1), bytearray(1), bytearray(10)))
    assert not any(sound[3])
    sound[3].append(0)  # A buffer that was still borrowed couldn't grow.


@pytest.mark.parametrize("seed", range(10))
def test_parts_of_very_different_sizes_add_up(seed):
    rng, expected, parts = random.Random(seed), Counter(), []
    for _ in range(rng.choice([3, 7, 70])):
        keys = sorted(rng.sample(range(5000), rng.choice([0, 1, 2, 50, 3000])))
        parts.append(cells_of(keys, counts := [rng.randint(1, 9) for _ in keys]))
        expected.update(dict(zip(keys, counts, strict=True)))
    total = add(parts)
    assert list(zip(total.keys[:, 0].tolist(), total.counts.tolist(), strict=True)) == sorted(
        expected.items()
    )


@pytest.mark.parametrize(
    "degrees", [[1024], [1025], [1024, 1024, 1], [1023, 1, 1, 3000, 1], [1] * 2049, list(range(1, 150))]
)
def test_rows_are_summarized_wherever_they_meet_a_batchs_end(degrees):
    keys = [row << 32 | column for row, degree in enumerate(degrees) for column in range(degree)]
    packets = Counter()
    for count, key in enumerate(keys, 1):
        packets[(key >> 32).to_bytes(4)] += count
    summary = summarize([cells_of(keys, range(1, len(keys) + 1))])
    rows = summary.rows(by_destination=False)
    assert list(rows.by_packets) == packets.most_common(TOP)
    assert list(rows.by_degree) == Counter(dict(zip(packets, degrees, strict=True))).most_common(TOP)
    assert (summary.packets, sum(rows.histogram)) == (packets.total(), len(degrees))


def test_a_total_that_overflows_only_across_batches_is_refused():
    with pytest.raises(InvariantError, match="64 bits"):
        summarize([cells_of(range(3000), [2**63] + [1] * 2998 + [2**63])])


def test_frames_coded_one_by_one_give_the_same_tiles_and_refusals(monkeypatch):
    chunks = [cells_of([7], [1]), *(cells_of(range(at, at + 20_000), [3] * 20_000) for at in (10, 10**9))]
    together, outcomes = encode(chunks), fuzz(1, lambda number: number < 300)
    monkeypatch.setattr(block._Zstd, "together", False)
    assert encode(chunks) == together
    assert items(decode(together)) == items(chunks)
    assert fuzz(1, lambda number: number < 300) == outcomes
