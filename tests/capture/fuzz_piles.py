"""Put drawn packets through a pile of tallies, and compare every section with sums in plain Python."""

from collections import defaultdict
from unittest.mock import patch

import numpy as np

from hypersum.capture import piles
from hypersum.capture.piles import Fold, TallyPile
from hypersum.matrix.keys import Section


def drawn(rng, size, bits):
    """Few or many values, which may share long prefixes, and of which some are far commoner than others."""
    mask = sum(1 << int(bit) for bit in rng.choice(bits, rng.choice([0, 2, 9, 3 * bits]))) % 2**bits
    base = rng.choice(np.array([0, 2**bits - 1, rng.integers(2 ** (bits - 1))], np.uint64))
    values = rng.integers(2**bits, size=rng.choice([1, 5, size]), dtype=np.uint64) & np.uint64(mask) ^ base
    return values[(rng.random(size) ** rng.choice([1, 6]) * len(values)).astype(int)].tolist()


def check(rng):
    section = Section(rng.choice([Section.SRC4, Section.SRC6]))
    size, hour, bits = rng.choice([1, 13, 200, 3000]), int(rng.integers(24)), 32 if section.words == 1 else 64
    ends = zip(*(drawn(rng, size, bits) for _ in range(max(2, section.words))), strict=True)
    others = (drawn(rng, size, own) for own in (15, 6, 32, 2))
    noted, right = [], defaultdict(lambda: defaultdict(lambda: np.zeros(4, object)))

    def key(words):
        return (words[0] << 32 | words[1],) if bits == 32 else words

    for link, port, minute, wire, sign in zip(ends, *others, strict=True):
        row, column, minute = link[: len(link) // 2], link[len(link) // 2 :], 60 * hour + minute % 60
        opens, accepts, ports = sign == 1, sign == 2, (2000 << 38, 3000 + port << 21)
        service = 7 << 55 | ports[0] * (not opens) | ports[1] * (not accepts)
        noted.append(
            [*key(link), 7 << 55 | sum(ports) | minute, wire | 1 << 34 | opens << 44 | accepts << 54]
        )
        values = 1, wire, int(opens), int(accepts)
        for own, words in (section, row + column), (section.transposed, column + row):
            right[own][key(words)] += values
            right[own.rows][*key(words), service | hour] += values
        right[section.minutes][*key(column + (0,) * len(row)), minute] += values
        right[Section.TAP_MINUTES][0, minute] += values

    with patch.multiple(piles, TABLE_BYTES=rng.choice([48, 480, 2**16]), CHUNK_BLOCKS=1, BLOCK_CELLS=70):
        pile = TallyPile(section)
        for part in np.split(np.array(noted, np.uint64), np.unique(rng.integers(size, size=3))):
            if len(part):
                pile.put(part)
        entries = pile.entries()
        chunks = [cells for fold in (Fold.LINKS, Fold.ROWS) for cells in entries.cells(fold, hour)]
        entries.transpose()
        chunks += (cells for fold in Fold for cells in entries.cells(fold, hour))
    found = defaultdict(list)
    for cells in chunks:
        values = np.column_stack([cells.counts, *cells.further]).tolist()
        found[cells.section] += zip(map(tuple, cells.keys.tolist()), values, strict=True)
    assert found == {
        own: sorted((words, values.tolist()[: 4 if own.in_table else 1]) for words, values in cells.items())
        for own, cells in right.items()
    }


def fuzz(seed, count):
    rng = np.random.default_rng(seed)
    for _ in range(count):
        check(rng)
