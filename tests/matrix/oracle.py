"""Matrices as plain dictionaries from key to count, and seeded awkward ones to compare."""

import random
from collections import Counter

import numpy as np

from hypersum.matrix.cells import Cells
from hypersum.matrix.keys import ALL_SECTIONS, Section
from hypersum.matrix.tile import decode

ADDRESSED = [Section.SRC4, Section.SRC6, Section.DST4, Section.DST6]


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


def random_services(rng):
    """Mostly two words in a row, as for packets and bytes."""
    first = int.from_bytes(random_address(rng, 8))
    return [((first + at) % 2**64).to_bytes(8) for at in range(rng.choice([1, 2, 2, 3]))]


def random_matrix(rng, cells, sections=tuple(Section)):
    """Has extreme addresses, long rows and columns, ties, and counts above 2**32."""
    matrix = Counter()
    for _ in range(cells):
        section = rng.choice(sections)
        row, column = (random_address(rng, section.address_size) for _ in range(2))
        for service in random_services(rng) if section.has_service else [b""]:
            count = rng.choice([1, 1, 2, 1 + rng.getrandbits(rng.randrange(1, 45))])
            matrix[section.prefix + row + column + service] += count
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
    return Cells(section, key_words(section, keys), np.array([matrix[key] for key in keys], np.uint64))


def to_chunks(matrix, rng=None):
    """The matrix in key order, cut at random if there is a generator."""
    chunks = []
    for section in ALL_SECTIONS:
        if not (cells := to_cells(matrix, section)) and section.has_service:
            continue
        cuts = sorted((rng or random).choices(range(len(cells) + 1), k=rng.randrange(12) if rng else 0))
        chunks += [cells[a:b] for a, b in zip([0, *cuts], [*cuts, len(cells)], strict=True)]
    return chunks


def items(chunks):
    return [(cells.key(i), int(cells.counts[i])) for cells in chunks for i in range(len(cells))]


def in_range(matrix, lo=b"", hi=b"\xff"):
    return sorted((key, count) for key, count in matrix.items() if lo <= key < hi)


def split(key):
    half = 1 + len(key) // 2
    return key[1:half], key[half:]


def transposed(matrix):
    return {Section(key[0]).transposed.prefix + b"".join(split(key)[::-1]): n for key, n in matrix.items()}


def summed(tiles):
    """The items of the tiles' sum, by Python's own addition. Each tile must be well formed by itself."""
    total = Counter()
    for tile in tiles:
        cells = items(decode(tile))
        assert cells == sorted((+Counter(dict(cells))).items()), "cells are out of order, repeated or zero"
        total.update(dict(cells))
    return sorted(total.items())
