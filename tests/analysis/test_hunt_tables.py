"""The native walks give the tables that plain counting does."""

from collections import Counter

import numpy as np
import pytest

from hypersum.analysis.addresses import Addresses, words_of
from hypersum.analysis.hunt.tables import PROBE_PACKETS, Layers
from hypersum.analysis.rows import join
from hypersum.matrix.cells import count_keys
from hypersum.matrix.keys import Section


@pytest.mark.parametrize("section", [Section.SRC4, Section.SRC6])
@pytest.mark.parametrize("spare", [0, 2])
def test_tables_equal_a_plain_count(section, spare):
    random, width = np.random.default_rng(spare), section.address_size

    def words(numbers):
        return words_of(b"".join(n.to_bytes(width) for n in numbers), width)

    def hour(size):
        links = zip(
            (random.zipf(1.5, size) % 40).tolist(), random.integers(900, size=size).tolist(), strict=True
        )
        return Counter({link: int(random.integers(1, 9)) for link in links})

    def layer(own):
        keys = join(*(words(link[end] for link in own) for end in (0, 1)))
        return count_keys(section, keys, np.array([*own.values()], np.uint64))

    days = [[hour(size) for size in [900, 0, *[9] * 22]] for _ in range(3)]
    wholes, inside = [sum(day, Counter()) for day in days], Addresses.covering([(words([0]), words([299]))])
    cells, bits = Layers([layer(own) for day in days for own in day], inside), 8 * width - spare
    prefixes = [0, 2, 3, 7, 9, 30]
    table = cells.with_hours(cells.table(words(n << spare for n in prefixes), bits), bits)
    for at, day in np.ndindex(len(prefixes), len(days)):
        for period, own in enumerate([*days[day], wholes[day]]):
            links = {link: n for link, n in own.items() if link[0] >> spare == prefixes[at]}
            rows = [[n for (src, _), n in links.items() if src == row] for row in {src for src, _ in links}]
            inner = [n for (_, dst), n in links.items() if dst < 300]
            rest = [max(links.values(), default=0), 0, 0, sum(inner), len(inner)]
            if spare:
                rest = [max(map(sum, rows), default=0), max(map(len, rows), default=0), len(rows), 0, 0]
            assert table.counts[:, day, period, at].tolist() == [sum(links.values()), len(links), *rest]
        new = [(link[1] < 300, n) for link, n in links.items() if sum(link in own for own in wholes) == 1]
        each = [(n, 1, is_in, n <= PROBE_PACKETS, is_in and n <= PROBE_PACKETS) for is_in, n in new]
        assert table.new[:, day, at].tolist() == [sum(one[n] for one in each) for n in range(5)]
