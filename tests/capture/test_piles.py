"""A pile gives each key's exact count, whatever its table holds."""

from collections import Counter

import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from hypersum.capture import piles
from hypersum.matrix.keys import Section
from hypersum.native import _loops
from tests.capture import fuzz_piles

WORDS = st.sampled_from([0, 0, 1, 2, 2**32, 2**63, 2**64 - 1])


def counted(section, parts):
    pile = piles.Pile(section)
    for part in parts:
        pile.put(keys := np.array(part, np.uint64).reshape(-1, section.words))
        keys[:] = 7  # The window's buffers are reused.
    cells = pile.cells()
    return list(zip(map(tuple, cells.keys.tolist()), cells.counts.tolist(), strict=True))


@settings(max_examples=200, deadline=None, derandomize=True)
@given(st.sampled_from([Section.SRC4, Section.SRC6]), st.sampled_from([80, 120, 4096]), st.data())
def test_extreme_keys_in_a_crowded_table(section, table_bytes, data):
    key = st.sampled_from(data.draw(st.lists(st.tuples(*[WORDS] * section.words), min_size=1)))
    parts = data.draw(st.lists(st.lists(key, min_size=1, max_size=40), min_size=1, max_size=12))
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(piles, "MIN_SIFTED", data.draw(st.integers(0, 20)))
        patch.setattr(piles, "TABLE_BYTES", table_bytes)
        assert counted(section, parts) == sorted(Counter(key for part in parts for key in part).items())


@pytest.mark.parametrize("section", [Section.SRC4, Section.SRC6])
def test_skewed_traffic_around_a_flood(section):
    rng = np.random.default_rng(0)
    numbers = [
        rng.zipf(1.2, 30_001) - 1 if n % 12 != 3 else rng.integers(0, 2**63, 30_001) for n in range(14)
    ]
    parts = [np.repeat(part[:, None], section.words, axis=1) for part in numbers]
    keys, counts = np.unique(np.concatenate(numbers), return_counts=True)
    expected = [((key,) * section.words, n) for key, n in zip(keys.tolist(), counts.tolist(), strict=True)]
    assert counted(section, parts) == expected


@pytest.mark.parametrize("loop", [_loops.sift, _loops.add_repeats])
@pytest.mark.parametrize(("words", "table", "out"), [(2, 64, 8), (4, 9, 8), (1, 64, 7), (4, 64, 1)])
def test_buffers_that_do_not_fit_are_refused(loop, words, table, out):
    with pytest.raises(TypeError):
        loop(words, *(np.zeros(size, np.uint64) for size in (table, 8, out)))


def test_tallies_give_every_section_of_both_leaves():
    fuzz_piles.fuzz(1, 60)


@pytest.mark.parametrize("loop", [_loops.gather_entries, _loops.sort_entries, _loops.transpose_entries])
@pytest.mark.parametrize(("words", "entries", "out"), [(2, 8, 8), (1, 8, 9), (4, 12, 6)])
def test_entries_that_do_not_fit_are_refused(loop, words, entries, out):
    with pytest.raises(TypeError):
        loop(words, np.zeros(entries, np.uint64), np.zeros(out, np.uint64))


@pytest.mark.parametrize("sizes", [(127, 64, 192), (128, 64, 191), (128, 64), (126, 63, 189)])
def test_cells_that_do_not_fit_are_refused(sizes):
    with pytest.raises(TypeError):
        _loops.fold_entries(1, piles.Fold.ROWS, 0, *(np.ones(size, np.uint64) for size in (3, *sizes)))
