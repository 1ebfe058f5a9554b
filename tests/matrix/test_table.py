"""The table's cells against plain dictionaries, and its fingerprint against docs/formats.md."""

import random
import struct
from collections import Counter

import numpy as np
import pytest

from hypersum.errors import Corrupt, InvariantError
from hypersum.matrix import add as adding
from hypersum.matrix import row_block
from hypersum.matrix.add import add_apart, add_tiles, sum_tiles, summarize_sum
from hypersum.matrix.block import BLOCK_CELLS, MAX_INPUTS
from hypersum.matrix.cells import Cells, add, concatenate, count_keys, fingerprint, transpose
from hypersum.matrix.keys import FIRST, LAST, TABLE_SECTIONS, Section
from hypersum.matrix.sieve import Sieve
from hypersum.matrix.summarize import summarize
from hypersum.matrix.summary import merge
from hypersum.matrix.table import (
    COLUMNS,
    FIELDS,
    NO_HOUR,
    NONE,
    factor,
    fields,
    folded,
    last_words,
    links_of,
    unstamped,
)
from hypersum.matrix.tile import assemble, decode, decode_links, encode, slice_tile, stored_blocks
from hypersum.native import _loops
from tests.matrix.fuzz import skewed_rows
from tests.matrix.oracle import (
    in_range,
    items,
    joined,
    key_words,
    parted,
    random_bound,
    random_matrix,
    stamped,
    to_cells,
    to_chunks,
    transposed,
)

ROWS = [Section.SRC4_ROWS, Section.SRC6_ROWS, Section.DST4_ROWS, Section.DST6_ROWS]
TOP = 2**64 - 1


@pytest.fixture(autouse=True)
def vectors_restored():
    yield
    _loops.use_vectors(512)


def mix(word):
    word = word + 0x9E3779B97F4A7C15 & TOP
    word = (word ^ word >> 30) * 0xBF58476D1CE4E5B9 & TOP
    word = (word ^ word >> 27) * 0x94D049BB133111EB & TOP
    return word ^ word >> 31


def odd(word):
    return mix(word) | 1


def documented_term(key, count):
    if key[0] in (12, 13):
        [key] = transposed({key: 1})
    packets, size, opens, accepts = parted(count)
    weight = packets + odd(2**32) * size + odd(2**33) * opens + odd(2**34) * accepts
    *link, last = (int.from_bytes(key[at : at + 8]) for at in range(1, len(key), 8))
    hashed = 0
    for word in link:
        hashed = mix(hashed ^ word)
    if key[0] < 14:
        return weight * mix(hashed ^ last >> 21) * factor(last >> 5 & 0xFFFF, last & 31)
    return weight * odd(last & 2047) * (1 if key[0] == 14 else hashed) * factor(last >> 11)


def documented_total(matrix, sections):
    own = {key: count for key, count in matrix.items() if key[0] in sections}
    packets = sum(parted(count)[0] for count in own.values())
    return packets, sum(map(documented_term, own, own.values())) & TOP


def rows_of(section, size, values):
    """Rows of one link, which all have these values."""
    keys = np.zeros((size, section.words), np.uint64)
    keys[:, -1] = np.arange(size) << 21
    values = np.tile(np.array(values, np.uint64), (size, 1))
    return Cells(section, keys, values[:, 0].copy(), values[:, 1:].copy())


def test_fields_come_back_as_they_were_given():
    given = {
        "protocol": [NONE, 0, 255],
        "source_port": [65535, NONE, 0],
        "destination_port": [0, 65535, NONE],
        "tap": [0, 65535, 1],
        "time": [23, 0, NO_HOUR],
    }
    cells = rows_of(Section.SRC4_ROWS, 3, [1, 0, 0, 0])
    cells.keys[:, 1] = last_words(cells.section, **given)
    assert cells.keys[0, 1] == 65536 << 38 | 1 << 21 | 23
    assert {name: getattr(fields(cells), name).tolist() for name in FIELDS} == given
    minutes = rows_of(Section.TAP_MINUTES, 1, [1, 0, 0, 0])
    minutes.keys[:, 1] = last_words(minutes.section, tap=65535, time=1439)
    assert [fields(minutes)[name][0] for name in FIELDS] == [NONE, NONE, NONE, 65535, 1439]
    with pytest.raises(InvariantError):
        last_words(cells.section, tap=65536)


@pytest.mark.parametrize("section", TABLE_SECTIONS)
@pytest.mark.parametrize("seed", range(6))
def test_counting_adding_and_transposing(section, seed):
    rng = random.Random(seed)
    _loops.use_vectors(seed % 2 * 512)
    parts = [random_matrix(rng, rng.choice([0, 1, 5, 400]), [section]) for _ in range(rng.randint(1, 6))]
    parts += rng.choices(parts, k=2)
    total, cells = sum(parts, Counter()), [to_cells(part, section) for part in parts]
    assert items([add(cells)]) == in_range(total)
    heap = concatenate(cells)
    order = np.random.default_rng(seed).permutation(len(heap))
    counted = count_keys(section, heap.keys[order], heap.counts[order], heap.more[order])
    assert items([counted]) == in_range(total)
    if section in ROWS:
        assert items([transpose(counted)]) == in_range(transposed(total))
        assert fingerprint(transpose(counted)) == fingerprint(counted)


@pytest.mark.parametrize("section", TABLE_SECTIONS)
@pytest.mark.parametrize("seed", range(8))
def test_folding_and_links(section, seed):
    rng = random.Random(seed)
    matrix = random_matrix(rng, [0, 1, 300][min(seed, 2)], [section])
    matrix = Counter(dict(list(matrix.items())[: 1 if seed == 1 else None]))
    cells, keep = to_cells(matrix, section), rng.sample(FIELDS, rng.randrange(6))
    kept = {name: fields(cells)[name] for name in keep if name in FIELDS[3 * section.has_minutes :]}
    words = last_words(section, **{"time": np.full(len(cells), NO_HOUR * (not section.has_minutes))} | kept)
    expected = Counter()
    for (key, count), word in zip(in_range(matrix), words.tolist(), strict=True):
        expected[key[:-8] + word.to_bytes(8)] += count
    assert items([folded(cells, keep)]) == in_range(expected)
    for at, column in enumerate(COLUMNS):
        links = Counter()
        for key, count in matrix.items():
            links[section.links.prefix + key[1:-8]] += parted(count)[at]
        assert items([links_of(cells, column)]) == in_range(+links)


@pytest.mark.parametrize("seed", range(30))
def test_stamped_leaves_and_sums_add_up_over_any_range(seed, monkeypatch):
    rng = random.Random(seed)
    monkeypatch.setattr(adding, "ENCODED_SPAN_BLOCKS", rng.choice([3, 512]))
    taps = rng.choices([0, 1, 2, 2, 65535], k=MAX_INPUTS + 3 if seed < 2 else rng.randint(1, 6))
    sections = rng.sample(TABLE_SECTIONS, 3)
    common = random_matrix(rng, 10, sections, [0])
    parts = [
        common + random_matrix(rng, rng.choice([0, 60]), sections, [0] if tap else [1, 2]) for tap in taps
    ]
    total = sum(map(stamped, parts, taps), Counter())
    tiles = [encode(to_chunks(part, rng), is_leaf=rng.random() < 0.5) for part in parts]
    for lo, hi in [(FIRST, LAST), *(sorted(random_bound(rng, total) for _ in "ab") for _ in range(4))]:
        inputs = [
            slice_tile(lambda at, n, tile=tile: tile[at : at + n], len(tile), unstamped(lo), hi)
            for tile in tiles
        ]
        expected = in_range(total, lo, hi)
        assert items(sum_tiles(inputs, lo, hi, taps=taps)) == expected
        assert items(decode(assemble(add_apart(inputs, [lo, hi], taps=taps)))) == expected
        made = list(add_tiles(inputs, lo, hi, max_cells=rng.choice([40, 10**6]), summarize=True, taps=taps))
        assert items(cells for tile in made for cells in decode(tile.data)) == expected
        summary, own = merge(tile.summary for tile in made), dict(expected)
        assert summary == summarize_sum([tile.data for tile in made], FIRST, LAST)
        assert summary.stored_cells == len(expected)
        assert summary.total(by_destination=False) == documented_total(own, (9, 10, 11))
        assert summary.total(by_destination=True) == documented_total(own, (9, 12, 13))
        for minutes in (14,), (15, 16):
            parts = [part for at, part in summary.sections.items() if at in minutes]
            stated = sum(part.packets for part in parts), sum(part.fingerprint for part in parts) % 2**64
            assert stated == documented_total(own, minutes)


@pytest.mark.parametrize("seed", range(20))
def test_a_column_is_read_by_link_between_any_links_and_through_any_sieve(seed):
    rng = random.Random(seed)
    matrix = random_matrix(rng, rng.choice([1, 30, 300]), rng.sample(TABLE_SECTIONS[:5], 2))
    heavy = rows_of(Section.SRC4_ROWS, 40, [1, 0, 2, 2**63 // 40])
    matrix += Counter(dict(items([heavy]))) + Counter(
        {b"\x0a" + bytes([n] * 16): joined([1, 2**63]) for n in (7, 8)}
    )
    cuts = [part for cells in to_chunks(matrix, rng) for part in (cells[:9], cells[9:20], cells[20:])]
    tile = encode(cuts, is_leaf=seed % 2 == 0)

    def between_links():
        bound = random_bound(rng, matrix)
        return bound[: 33 if bound[:1] in (b"\x0b", b"\x0d") else 9]

    def fields_of(key):
        word = int.from_bytes(key[-8:])
        return word >> 55, word >> 38 & 2**17 - 1, word >> 21 & 2**17 - 1, word >> 5 & 2**16 - 1, word & 31

    def passes(key, sieve):
        protocol, *ports, tap, hour = fields_of(key)
        own, port = divmod(sieve.service or 0, 2**17)
        is_served = sieve.service is None or (own == protocol and (port in ports if port else not any(ports)))
        return is_served and tap in (sieve.taps or [tap]) and hour in (sieve.hours or [hour])

    for lo, hi in [(FIRST, LAST), *(sorted(between_links() for _ in "ab") for _ in range(5))] * 3:
        protocol, *ports, tap, hour = fields_of(rng.choice(list(matrix)))
        wanted = protocol << 17 | rng.choice(ports), (tap, 1), (hour, 3)
        sieve = Sieve(*(rng.choice([None, own]) for own in wanted))
        for at, column in enumerate(COLUMNS):
            links = Counter()
            for key, count in in_range(matrix, lo, hi):
                links[Section(key[0]).links.prefix + key[1:-8]] += parted(count)[at] * passes(key, sieve)
            assert items(decode_links(tile, lo, hi, column, sieve)) == in_range(+links)


def test_a_large_block_of_a_leaf_is_stamped_though_nothing_is_added_to_it():
    leaf = rows_of(Section.SRC4_ROWS, 2 * BLOCK_CELLS, [1, 60, 1, 0])
    [tile] = add_tiles([encode([leaf])], FIRST, LAST, max_cells=10**6, summarize=False, taps=[9])
    assert items(decode(tile.data)) == in_range(stamped(dict(items([leaf])), 9))


@pytest.mark.parametrize(("at", "error"), [(0, InvariantError), (50, Corrupt), (99, InvariantError)])
def test_a_row_is_never_stamped_twice(at, error):
    leaf = rows_of(Section.SRC4_ROWS, 100, [1, 60, 0, 0])
    leaf.keys[at, 1] |= np.uint64(2 << 5)
    with pytest.raises(error):
        list(sum_tiles([encode([leaf])], FIRST, LAST, taps=[1]))


@pytest.mark.parametrize("columns", [(), ("bytes",), ("packets", "accepts"), ("opens", "bytes")])
def test_strips_that_are_not_wanted_read_as_zeros(columns):
    tile = encode([rows_of(Section.DST6_ROWS, 100, [1, 2, 3, 4])])
    values = joined([1, *(value * (name in columns) for value, name in enumerate(COLUMNS[1:], 2))])
    assert {count for _, count in items(decode(tile, columns=columns))} == {values}
    assert {count for _, count in items(sum_tiles([tile, tile], FIRST, LAST, columns=columns))} == {
        2 * values
    }


@pytest.mark.parametrize("section", ROWS[:2])
@pytest.mark.parametrize("column", range(4))
@pytest.mark.parametrize("at", [0, 17, 40, 99])
def test_an_overflow_in_any_column_stops_every_sum(section, column, at):
    cells = rows_of(section, 100, [1, 1, 1, 1])
    (cells.more[:, column - 1] if column else cells.counts)[at] = TOP
    ones = rows_of(section, 100, [1, 1, 1, 1])
    both = concatenate([cells, ones])
    assert items(decode(encode([cells]))) == items([cells])
    for overflow in (
        lambda: add([cells, ones]),
        lambda: add([cells, ones[at : at + 1]]),
        lambda: count_keys(section, both.keys, both.counts, both.more),
        lambda: list(sum_tiles([encode([cells]), encode([ones])], FIRST, LAST)),
        lambda: folded(cells, ["tap"]),
        lambda: links_of(cells, COLUMNS[column]),
        lambda: list(decode_links(encode([cells]), FIRST, LAST, COLUMNS[column])),
        lambda: list(
            decode_links(encode([cells[n : n + 1] for n in range(100)]), FIRST, LAST, COLUMNS[column])
        ),
        *([] if column else [lambda: summarize([cells])]),
    ):
        with pytest.raises(InvariantError, match="64 bits"):
            overflow()


@pytest.mark.parametrize("section", ROWS[:2])
@pytest.mark.parametrize("bits", [1, 14, 33, 64])
def test_full_blocks_of_every_width_are_the_same_on_every_processor(section, bits):
    rng, size = np.random.default_rng(bits), BLOCK_CELLS + 77

    def edges(*shape):
        return rng.integers(0, 2**bits, shape, np.uint64) >> rng.integers(0, bits, shape, np.uint64)

    cells = count_keys(
        section, rng.integers(0, 2**64, (size, section.words), np.uint64), None, edges(size, 3)
    )
    cells.keys[:, -1] = edges(size)
    cells.counts[:] = edges(size) | np.uint64(1)
    tiles = set()
    for wanted in 0, 256, 512:
        _loops.use_vectors(wanted)
        tiles.add(tile := encode([cells]))
        read = concatenate(list(decode(tile)))
        assert all(map(np.array_equal, read.run, cells.run))
    assert len(tiles) == 1


@pytest.mark.parametrize("section", ROWS[:2])
@pytest.mark.parametrize("key", [0, TOP])
@pytest.mark.parametrize("size", [1, 7, 8, 9, 40])
def test_the_lowest_and_the_highest_key_add_like_any_other(section, key, size):
    cells = rows_of(section, size, [1, 2, 3, 4])
    cells.keys[-1 if key else 0] = key
    expected = [(own, 3 * count) for own, count in items([cells])]
    assert items([add([cells] * 3)]) == items(sum_tiles([encode([cells])] * 3, FIRST, LAST)) == expected


@pytest.mark.parametrize("section", ROWS[:2])
@pytest.mark.parametrize("vectors", [0, 512])
@pytest.mark.parametrize("links", [0, 1, 3 << 40, 2**20 - 1 << 32, 2**63 | 0xFF, TOP])
@pytest.mark.parametrize("words", [0, 2047, 2**17 - 1 << 21, TOP])
def test_rows_are_sorted_whichever_of_their_bits_differ(section, vectors, links, words):
    _loops.use_vectors(vectors)
    rng, size = np.random.default_rng(links % 97 + words % 89), 2100
    keys = np.full((size, section.words), TOP, np.uint64)
    for at, differing in (-2, links), (-1, words):
        choices = rng.integers(0, 2**64, size, np.uint64) & np.uint64(differing)
        keys[:, at] ^= np.append(np.uint64(0), choices)[rng.zipf(1.3, size) % size - 1]
    values, expected = rng.integers(1, 2**40, (size, 4), np.uint64), Counter()
    for key, count in items([Cells(section, keys, values[:, 0], values[:, 1:])]):
        expected[key] += count
    found = count_keys(section, keys, values[:, 0], values[:, 1:])
    assert items([found]) == in_range(expected)
    assert items([transpose(found)]) == in_range(transposed(expected))


def test_common_values_take_no_bits():
    cells = rows_of(Section.SRC4_ROWS, BLOCK_CELLS, [1, 0, 0, 0])
    cells.more[:, 0] = np.random.default_rng(0).choice([64, 576, 1500, 2**40 + 1], BLOCK_CELLS)
    assert items(decode(tile := encode([cells]))) == items([cells])
    assert len(tile) < BLOCK_CELLS / 2


def test_cells_have_further_values_just_in_the_table():
    keys = key_words(Section.SRC4_ROWS, [bytes(17)])
    with pytest.raises(InvariantError):
        count_keys(Section.SRC4_ROWS, keys)
    with pytest.raises(InvariantError):
        count_keys(Section.SRC4_SERVICE, keys, None, np.ones((1, 3), np.uint64))
    with pytest.raises(TypeError):
        count_keys(Section.SRC4_ROWS, keys, None, np.ones((1, 2), np.uint64))


@pytest.mark.parametrize("seed", range(40))
def test_a_leafs_strips_take_little_more_than_their_entropy(seed):
    leaf, rows = skewed_rows(seed)
    [(_, data)] = stored_blocks(leaf, FIRST, LAST)
    [(_, *streams)] = row_block.expanded([(len(rows), data)], 2, row_block.STREAMS)
    for size, symbols in [*zip(struct.unpack_from("<8H", data, 2), streams, strict=True)][3:]:
        counts = np.unique(np.frombuffer(symbols, np.uint8), return_counts=True)[1]
        assert size <= (counts * (np.log2(len(rows) / counts) + 1)).sum() / 8 + 100
