"""Matrices as plain dictionaries from key to count, and seeded awkward ones to compare.

The four values of a cell of the table are one number here, with VALUE_BITS for each, so that they add alike.
"""

import random
from collections import Counter

import numpy as np

from hypersum.matrix.cells import Cells
from hypersum.matrix.keys import ALL_SECTIONS, Section
from hypersum.matrix.tile import decode

ADDRESSED = [Section.SRC4, Section.SRC6, Section.DST4, Section.DST6]
VALUE_BITS = 80


def random_address(rng, size):
    top = 256**size - 1
    value = rng.choice(
        [
            rng.choice([0, 1, top - 1, top]),
            rng.randrange(40),
            rng.randrange(40) * 0x9E3779B97F4A7C15F39CC0605CEDC835 & top,
            top ^ rng.getrandbits(rng.randrange(1, 8 * size)),
            rng.getrandbits(8 * size),
        ]
    )
    return value.to_bytes(size)


def joined(values):
    return sum(int(value) << VALUE_BITS * at for at, value in enumerate(values))


def parted(count):
    return [count >> VALUE_BITS * at & 2**VALUE_BITS - 1 for at in range(4)]


def random_services(rng):
    """Mostly two words in a row, as for packets and bytes."""
    first = int.from_bytes(random_address(rng, 8))
    return [((first + at) % 2**64).to_bytes(8) for at in range(rng.choice([1, 2, 2, 3]))]


def random_last_words(rng, section, taps):
    if section.in_table:
        return [random_last_word(rng, section, taps) for _ in range(rng.choice([1, 2, 2, 5]))]
    return random_services(rng) if Section.DST6 < section <= Section.DST6_SERVICE else [b""]


def random_last_word(rng, section, taps):
    if section.has_minutes:
        return (rng.choice(taps) << 11 | rng.choice([0, 1, 1439, rng.randrange(1440)])).to_bytes(8)
    source, destination = (rng.choice([0, 0, 1, 444, 2**16, rng.randrange(2**16)]) for _ in range(2))
    service = rng.choice([0, 7, 18, 256]) << 34 | source << 17 | destination
    return (service << 21 | rng.choice(taps) << 5 | rng.randrange(25)).to_bytes(8)


def random_matrix(rng, cells, sections=tuple(Section), taps=(0, 1, 2, 2**16 - 1)):
    """Has extreme addresses, long rows and columns, ties, and counts above 2**32."""
    matrix = Counter()
    bits = [rng.choice([0, 2, 20, 45, 45]) for _ in range(3)] if max(sections).in_table else []
    for _ in range(cells):
        section = rng.choice(sections)
        row, column = (random_address(rng, section.address_size) for _ in range(2))
        for last in random_last_words(rng, section, taps):
            count = rng.choice([1, 1, 2, 1 + rng.getrandbits(rng.randrange(1, 45))])
            more = [rng.getrandbits(rng.randint(0, most)) for most in bits if section.in_table]
            matrix[section.prefix + row + column + last] += joined([count, *more])
    return matrix


def random_bound(rng, matrix):
    """A key, a key cut short or made longer, or any bytes."""
    key = rng.choice(list(matrix) or [b"\x01"])
    return rng.choice([key, key, key[: rng.randrange(len(key))], key + b"\0", rng.randbytes(3), b"", b"\xff"])


def key_words(section, keys):
    words = np.frombuffer(b"".join(key[1:] for key in keys), ">u8")
    return words.astype(np.uint64).reshape(-1, section.words)


def to_cells(matrix, section):
    keys = sorted(key for key in matrix if key[0] == section)
    values = np.array([parted(matrix[key]) for key in keys], np.uint64).reshape(-1, 4)
    more = values[:, 1:].copy() if section.in_table else None
    return Cells(section, key_words(section, keys), values[:, 0].copy(), more)


def to_chunks(matrix, rng=None):
    """The matrix in key order, cut at random if there is a generator."""
    chunks = []
    for section in ALL_SECTIONS:
        if not (cells := to_cells(matrix, section)) and not section.has_links:
            continue
        cuts = sorted((rng or random).choices(range(len(cells) + 1), k=rng.randrange(12) if rng else 0))
        chunks += [cells[a:b] for a, b in zip([0, *cuts], [*cuts, len(cells)], strict=True)]
    return chunks


def items(chunks):
    return [
        (cells.key(i), joined(values) if cells.section.in_table else values[0])
        for cells in chunks
        for i, values in enumerate(np.column_stack([cells.counts, *cells.further]).tolist())
    ]


def in_range(matrix, lo=b"", hi=b"\xff"):
    return sorted((key, count) for key, count in matrix.items() if lo <= key < hi)


def split(key):
    half = 1 + len(key) // 2
    return key[1:half], key[half:]


def transposed(matrix):
    def swapped(key):
        section = Section(key[0])
        end = 1 + 2 * section.address_size
        return section.transposed.prefix + b"".join(split(key[:end])[::-1]) + key[end:]

    return {swapped(key): count for key, count in matrix.items()}


def stamped(leaf, tap):
    def moved(key):
        return (int.from_bytes(key) | tap << (11 if key[0] >= 14 else 5)).to_bytes(len(key))

    return Counter({moved(key): count for key, count in leaf.items()})


def summed(tiles):
    """The items of the tiles' sum, by Python's own addition. Each tile must be well formed by itself."""
    total = Counter()
    for tile in tiles:
        cells = items(decode(tile))
        assert cells == sorted((+Counter(dict(cells))).items()), "cells are out of order, repeated or zero"
        total.update(dict(cells))
    return sorted(total.items())
