import random
from collections import Counter

import numpy as np
import pytest

from hypersum.errors import InvariantError
from hypersum.matrix.cells import add, count_keys, fingerprint, fingerprint_keys, sample_keys, transpose
from hypersum.matrix.keys import Reason, Section, reason_text
from tests.matrix.oracle import (
    ADDRESSED,
    in_range,
    items,
    key_words,
    random_bound,
    random_matrix,
    to_cells,
    to_chunks,
    transposed,
)

seeds = pytest.mark.parametrize("seed", range(6))


@pytest.fixture(params=[0, 10**9], ids=["ranked", "unranked"])
def either_sort(request, monkeypatch):
    monkeypatch.setattr("hypersum.matrix.cells._LEAST_RANKED", (request.param,) * 2)


def random_packets(rng, section):
    keys = list(random_matrix(rng, 300, [section]))
    return rng.choices(keys, k=rng.choice([0, 1, 2, 3000]))


@seeds
@pytest.mark.parametrize("section", Section)
def test_counting_matches_a_counter_and_leaves_its_input(seed, section):
    packets = random_packets(random.Random(seed), section)
    keys = key_words(section, packets)
    assert items([count_keys(section, keys)]) == in_range(Counter(packets))
    weights = np.full(len(packets), 2**33, np.uint64)
    assert items([count_keys(section, keys, weights)]) == [
        (k, n << 33) for k, n in in_range(Counter(packets))
    ]
    assert np.array_equal(keys, key_words(section, packets))
    assert (weights == 2**33).all()


@seeds
@pytest.mark.parametrize("section", Section)
def test_addition_matches_a_counter(seed, section):
    rng = random.Random(seed)
    matrices = [random_matrix(rng, rng.choice([0, 1, 30, 1500]), [section]) for _ in range(1 + 2 * seed)]
    total = add([to_cells(matrix, section) for matrix in matrices])
    assert items([total]) == in_range(sum(matrices, Counter()))


@pytest.mark.parametrize("section", Section)
@pytest.mark.parametrize("others", [0, 20, 3000])
def test_the_largest_count_fits_and_one_more_raises(section, others):
    matrix = random_matrix(random.Random(0), others, [section])
    for key in {min(matrix, default=None), max(matrix, default=None)} - {None} | {
        section.prefix + b"\x80" * 8 * section.words
    }:
        large = to_cells({**matrix, key: 2**64 - 2}, section)
        assert (key, 2**64 - 1) in items([add([large, to_cells({key: 1}, section)])])
        with pytest.raises(InvariantError, match="64 bits"):
            add([large, to_cells({key: 2}, section)])
        with pytest.raises(InvariantError, match="64 bits"):
            add([large, large])
        with pytest.raises(InvariantError, match="64 bits"):
            count_keys(section, key_words(section, [key, key]), np.array([2**63, 2**63], np.uint64))


def test_sections_are_not_mixed():
    with pytest.raises(InvariantError, match="sections"):
        add([to_cells({}, Section.SRC4), to_cells({}, Section.DST4)])


@seeds
@pytest.mark.parametrize("section", ADDRESSED)
def test_transposing_swaps_addresses_and_keeps_the_fingerprint(seed, section):
    matrix = random_matrix(random.Random(seed), 200 * seed, [section])
    cells = to_cells(matrix, section)
    assert items([transpose(cells)]) == in_range(transposed(matrix))
    assert fingerprint(transpose(cells)) == fingerprint(cells)


@seeds
@pytest.mark.parametrize("section", [Section.UNADDRESSED, Section.SRC4, Section.SRC6])
def test_packets_and_their_cells_have_one_fingerprint(seed, section):
    keys = key_words(section, random_packets(random.Random(seed), section))
    assert fingerprint_keys(section, keys) == fingerprint(count_keys(section, keys))


@pytest.mark.parametrize("section", [Section.SRC4, Section.SRC6])
def test_the_fingerprint_is_the_documented_one(section):
    def mix(x):
        x = (x + 0x9E3779B97F4A7C15) % 2**64
        x = (x ^ x >> 30) * 0xBF58476D1CE4E5B9 % 2**64
        x = (x ^ x >> 27) * 0x94D049BB133111EB % 2**64
        return x ^ x >> 31

    matrix, expected = random_matrix(random.Random(0), 300, [section]), 0
    for key, count in matrix.items():
        hashed = 0
        for at in range(1, len(key), 8):
            hashed = mix(hashed ^ int.from_bytes(key[at : at + 8]))
        expected += hashed * count
    assert fingerprint(to_cells(matrix, section)) == expected % 2**64


@seeds
def test_any_bytes_are_a_bound(seed):
    rng = random.Random(seed)
    matrix = random_matrix(rng, 200)
    chunks = to_chunks(matrix)
    for _ in range(50):
        lo, hi = random_bound(rng, matrix), random_bound(rng, matrix)
        assert items(cells.between(lo, hi) for cells in chunks) == in_range(matrix, lo, hi)


@seeds
def test_samples_run_on_across_chunks(seed):
    rng = random.Random(seed)
    matrix = random_matrix(rng, 500)
    words = [key for key in sorted(matrix) for _ in range(len(key) // 8)]
    assert sample_keys(to_chunks(matrix, rng), 37, 20 * seed) == tuple(words[20 * seed % 37 :: 37])


def test_every_reason_has_a_name_of_its_own():
    assert len({reason_text(reason << 32) for reason in Reason}) == len(Reason)
    assert reason_text(Reason.ETHERTYPE << 32 | 0x0806) == "ethertype-0x0806"


@pytest.mark.parametrize("shared_bytes", [(0, 0), (4, 4), (8, 8), (15, 3), (16, 12), (13, 16), (16, 16)])
@pytest.mark.parametrize("stray", [[], [b"\x02" + b"\xfe" * 32]])
def test_ipv6_addresses_that_share_a_long_prefix(shared_bytes, stray, either_sort):
    rng = random.Random(0)
    rows, columns = ([b"\x20" * size + rng.randbytes(16 - size) for _ in range(60)] for size in shared_bytes)
    packets = [b"\x02" + rng.choice(rows) + rng.choice(columns) for _ in range(3000)] + stray
    cells = count_keys(Section.SRC6, key_words(Section.SRC6, packets))
    assert items([cells]) == in_range(Counter(packets))
    assert items([transpose(cells)]) == in_range(transposed(Counter(packets)))


def test_counts_beyond_32_bits_survive_a_transpose():
    counts = np.array([2**32 - 2, 2**32 - 1, 2**32, 2**64 - 1], np.uint64)
    keys = np.array([row << 32 | 9 - row for row in range(4)], np.uint64)
    assert transpose(count_keys(Section.SRC4, keys, counts)).counts.tolist() == counts.tolist()[::-1]


@pytest.mark.parametrize("seed", range(20))
def test_ipv6_addresses_that_tie_at_many_depths(seed, either_sort):
    rng = np.random.default_rng(seed)
    # Each bit that varies splits the addresses further on.
    varying = np.packbits(rng.random(128) < rng.choice([0.03, 0.1, 0.3])).view(np.uint64)
    hosts = rng.integers(0, 2**64, (300, 2), np.uint64) & varying
    keys = hosts[rng.zipf(1.3, (3000, 2)) % 300].reshape(-1, 4)
    cells = count_keys(Section.SRC6, keys)
    for found, packets in (cells, keys), (transpose(cells), np.roll(keys, 2, axis=1)):
        expected, counts = np.unique(packets, axis=0, return_counts=True)
        assert np.array_equal(found.keys, expected) and np.array_equal(found.counts, counts)
