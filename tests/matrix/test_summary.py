import random
from collections import Counter

import msgspec
import pytest

from hypersum.errors import InvariantError
from hypersum.matrix.keys import Section
from hypersum.matrix.summarize import summarize
from hypersum.matrix.summary import TOP, RisingFloors, Summary, merge
from tests.matrix.oracle import random_matrix, split, to_chunks, transposed


def ranked(values):
    return sorted(values.items(), key=lambda item: (-item[1], len(item[0]), item[0]))[:TOP]


def merge_in_a_random_tree(summaries, rng):
    while len(summaries) > 1:
        at = rng.randrange(len(summaries) - 1)
        stop = at + rng.randrange(2, 5)
        summaries[at:stop] = [merge(summaries[at:stop])]
    return summaries[0]


@pytest.mark.parametrize("seed", range(30))
def test_summaries_match_a_dictionary_however_they_are_cut_and_merged(seed):
    rng = random.Random(seed)
    addressed = random_matrix(rng, rng.choice([0, 1, 3, 30, 3000]), [Section.SRC4, Section.SRC6])
    unaddressed = random_matrix(rng, seed % 4, [Section.UNADDRESSED])
    matrix = {**addressed, **transposed(addressed), **unaddressed}
    summary = summarize(to_chunks(matrix))

    assert summarize(to_chunks(matrix, rng)) == summary
    assert merge_in_a_random_tree([summarize([cells]) for cells in to_chunks(matrix, rng)], rng) == summary
    assert msgspec.msgpack.decode(msgspec.msgpack.encode(summary), type=Summary) == summary

    assert summary.total(by_destination=False) == summary.total(by_destination=True)
    assert summary.packets == addressed.total() + unaddressed.total()
    assert (summary.cells, summary.unaddressed) == (len(addressed), unaddressed.total())
    assert summary.top_cells() == [(*split(key), count) for key, count in ranked(addressed)]
    for by_destination in False, True:
        packets, degrees = Counter(), Counter()
        for key, count in addressed.items():
            packets[split(key)[by_destination]] += count
            degrees[split(key)[by_destination]] += 1
        rows = summary.rows(by_destination)
        assert (list(rows.by_packets), list(rows.by_degree)) == (ranked(packets), ranked(degrees))
        assert sum(rows.histogram) == len(degrees)
        bins = Counter(degree.bit_length() - 1 for degree in degrees.values())
        assert rows.histogram == tuple(bins[i] for i in range(max(bins, default=-1) + 1))


def test_summaries_that_are_trimmed_in_any_order_are_short_and_merge_to_the_same():
    rng = random.Random(0)
    matrix = {b"\x01" + rng.randbytes(8): rng.randrange(1, 5000) for _ in range(30 * TOP)}
    cells = to_chunks(matrix)[Section.SRC4]
    starts, floors = rng.sample(range(0, len(cells), TOP), 30), RisingFloors()
    trimmed = {start: floors.trimmed(summarize([cells[start : start + TOP]])) for start in starts}
    assert merge(trimmed[start] for start in sorted(starts)) == summarize([cells])
    assert sum(len(one.sections[Section.SRC4].top_cells) for one in trimmed.values()) < 5 * TOP


def test_a_row_too_small_to_rank_in_any_piece_wins_once_joined():
    scanner = {b"\x01\x80\0\0\0" + column.to_bytes(4): 1 for column in range(50)}
    others = {
        b"\x01" + row.to_bytes(4) + bytes([0, 0, 0, column]): 1 for row in range(300) for column in range(9)
    }
    cells = to_chunks(scanner | others)[Section.SRC4]
    pieces = [cells[:-49], *(cells[i : i + 1] for i in range(len(cells) - 49, len(cells)))]
    assert merge(summarize([piece]) for piece in pieces).rows(False).by_degree[0] == (b"\x80\0\0\0", 50)


def test_nothing_is_the_empty_summary():
    assert merge([]) == Summary() == summarize([])
    assert set(Summary().quantities().values()) == {0}


def test_disorder_and_overflow_raise():
    low, high = ({b"\x01" + bytes([byte]) * 8: 2**63} for byte in (1, 2))
    with pytest.raises(InvariantError, match="64 bits"):
        summarize(to_chunks(low | high))
    with pytest.raises(InvariantError, match="64 bits"):
        merge([summarize(to_chunks(low)), summarize(to_chunks(high))])
    with pytest.raises(InvariantError, match="order"):
        merge([summarize(to_chunks(dict.fromkeys(part, 1))) for part in (high, low)])
