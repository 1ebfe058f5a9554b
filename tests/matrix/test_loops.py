"""The native loops' own guards, and the seams between their batches."""

import random
from collections import Counter

import numpy as np
import pytest

from hypersum.errors import Corrupt, InvariantError
from hypersum.matrix import block, frames
from hypersum.matrix.add import add_tiles
from hypersum.matrix.cells import Cells, Stop, add, count_keys
from hypersum.matrix.keys import FIRST, LAST, Section
from hypersum.matrix.summarize import summarize
from hypersum.matrix.summary import TOP
from hypersum.matrix.tile import decode, encode
from hypersum.native import _loops
from tests.matrix.fuzz import fuzz
from tests.matrix.oracle import items


@pytest.fixture(autouse=True)
def vectors_restored():
    yield
    _loops.use_vectors(512)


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


def planned(*sizes):
    plan = np.zeros(len(sizes), block.PLAN)
    plan["cells"] = sizes
    return plan


@pytest.mark.parametrize("plan", [planned(), planned(2), planned(block.BLOCK_CELLS + 1, 0)])
def test_pack_refuses_a_plan_without_an_end_or_with_too_large_a_block(plan):
    with pytest.raises(TypeError):
        _loops.pack(*run(2), plan, bytearray(1000))


@pytest.mark.parametrize(("plan", "room"), [(planned(2, 0), 1000), (planned(2, 50, 0), 100)])
def test_pack_names_the_next_key_when_its_plan_or_room_runs_out(plan, room):
    assert _loops.pack(*run(52), plan, bytearray(room)) == Stop.MORE
    assert (plan["size"] > 0).tolist()[:2] == [True, False]
    assert plan["first"][1].tobytes()[:8] == (2).to_bytes(8)


@pytest.mark.parametrize(
    "misfit",
    [
        {0: run(3)},
        {1: run(3)},
        {2: run(3)},
        {2: run(4, words=4)},
        {4: (1, planned(4), bytearray(1000), bytearray())},
        {4: (1, bytearray(), bytearray(), bytearray(8))},
        {6: (1, bytes(9), bytes(9), bytes(1), bytes(2), bytes(16))},
        {6: (1, bytes(9), bytes(9), bytes(1), bytes(1), bytes(7))},
        {6: (1, bytes(9), bytes(8), bytes(1), bytes(1), bytes(16))},
    ],
)
def test_sum_blocks_refuses_buffers_that_do_not_fit(misfit):
    tags = bytearray([1])
    stored = 1, bytes(9), (1).to_bytes(9), tags, bytes(1), bytes(16)
    sound = [run(4), run(4), run(4), (1, b"", b"\xff"), (1, *[bytearray()] * 3), stored, stored]
    assert _loops.sum_blocks(*sound) == 2
    with pytest.raises(TypeError):
        _loops.sum_blocks(*(dict(enumerate(sound)) | misfit).values())
    tags.append(0)  # A buffer that was still borrowed couldn't grow.


@pytest.mark.parametrize("section", [Section.SRC4, Section.DST6])
@pytest.mark.parametrize("seed", range(12))
def test_vector_and_plain_loops_give_the_same_tiles(section, seed):
    rng, parts = np.random.default_rng(seed), []
    for size in rng.choice([5, 17, 300, 9000, 30_000], rng.integers(2, 6)):
        halves = rng.zipf(1.05 + seed / 20, (size, 2 * section.words)) * (seed % 2 * 0x9E3779B1 + 1)
        counts = np.minimum(rng.zipf(1.5, size), 2**20) << (rng.random(size) < 0.001) * 30
        parts.append(count_keys(section, halves.astype(np.uint32).view(np.uint64), counts))
    results = []
    for wanted in 0, 256, 512:
        _loops.use_vectors(wanted)
        inputs = [encode([part]) for part in parts]
        results.append((inputs, list(add_tiles(inputs, FIRST, LAST, max_cells=20_000, summarize=True))))
    assert results[0] == results[1] == results[2]
    expected = sum((Counter(dict(items([part]))) for part in parts), Counter())
    assert items(cells for tile in results[1][1] for cells in decode(tile.data)) == sorted(expected.items())


def test_vector_and_plain_loops_refuse_the_same_tiles():
    outcomes = []
    for wanted in 0, 256, 512:
        _loops.use_vectors(wanted)
        outcomes.append(fuzz(2, lambda number: number < 3000))
    assert outcomes[0] == outcomes[1] == outcomes[2]


@pytest.mark.parametrize("section", [Section.SRC4, Section.SRC6])
@pytest.mark.parametrize("at", range(300, 316))
@pytest.mark.parametrize("back", [1, 2])
def test_a_key_that_does_not_rise_is_refused_in_any_lane(section, at, back):
    cells = count_keys(section, np.random.default_rng(0).integers(0, 2**64, (600, section.words), np.uint64))
    cells.keys[at] = cells.keys[at - back]
    with pytest.raises(Corrupt):
        list(decode(encode([cells])))


@pytest.mark.parametrize("section", [Section.SRC4, Section.SRC6])
@pytest.mark.parametrize("count_bits", [15, 16, 64])
def test_values_of_every_length_give_the_same_bytes_on_every_processor(section, count_bits):
    rng, tiles = random.Random(count_bits), {}

    def edge(bits):
        length = rng.randint(1, bits)
        return rng.choice([2**length - 1, 2 ** (length - 1), 2 ** (length - 1) | rng.getrandbits(length)])

    for _ in range(40):
        keys = [[edge(64) for _ in range(section.words)] for _ in range(200)]
        cells = count_keys(section, np.array(keys, np.uint64))
        cells.counts[:] = [edge(count_bits) for _ in range(len(cells))]
        for wanted in 0, 256, 512:
            _loops.use_vectors(wanted)
            tiles[wanted] = encode([cells])
            assert items(decode(tiles[wanted])) == items([cells])
        assert len(set(tiles.values())) == 1


@pytest.mark.parametrize("at", range(0, 64, 3))
def test_an_overflow_is_noticed_in_any_lane(at):
    counts = [2**63 if i == at else 1 for i in range(64)]
    with pytest.raises(InvariantError, match="64 bits"):
        add([cells_of(range(1, 65), counts), cells_of(range(65), [1, *counts])])
    with pytest.raises(InvariantError, match="64 bits"):
        summarize([cells_of(range(128), counts * 2)])


def test_chunks_out_of_order_are_not_summarized():
    with pytest.raises(InvariantError, match="order"):
        summarize([cells_of([5], [1]), cells_of([5], [1])])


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
    monkeypatch.setattr(frames.Frames, "together", False)
    assert encode(chunks) == together
    assert items(decode(together)) == items(chunks)
    assert fuzz(1, lambda number: number < 300) == outcomes


@pytest.mark.parametrize("short", range(1, 6))
def test_sort_refuses_buffers_that_do_not_fit_and_positions_past_the_end(short):
    sizes = [20, 5, 5, 20, 5, 25]
    with pytest.raises(TypeError):
        _loops.sort(4, *(np.ones(size - (n == short), np.uint64) for n, size in enumerate(sizes)))
    assert _loops.sort(4, *(np.full(size, 5, np.uint64) for size in sizes)) == Stop.MALFORMED
