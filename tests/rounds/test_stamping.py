"""A task stamps the table's leaves as it reads them, wherever its range is cut."""

import asyncio

import numpy as np
import pytest

from hypersum.matrix.cells import count_keys
from hypersum.matrix.keys import FIRST, LAST, Section
from hypersum.matrix.table import last_words
from hypersum.matrix.tile import decode, encode
from hypersum.plan.stored import Ref
from hypersum.plan.task import Input, Order
from hypersum.work.adding import perform
from tests.matrix.oracle import items
from tests.rounds.memory import Site, read


def rows(section, tap):
    """Return one link's rows for three hours or minutes, which differ only below their tap."""
    keys = np.zeros((3, section.words), np.uint64)
    keys[:, -1] = last_words(section, tap=tap, time=[3, 4, 5])
    return count_keys(section, keys, np.ones(3, np.uint64), np.ones((3, 3), np.uint64))


@pytest.mark.parametrize("section", [Section.SRC4_ROWS, Section.DST6_ROWS, Section.TAP_MINUTES])
@pytest.mark.parametrize("cut_at", range(3))
def test_a_range_that_begins_among_one_tap_s_rows_gets_those_of_its_leaf(section, cut_at):
    """Such a range begins above every key that the leaf has stored."""
    blobs, expected, found = {"leaf": encode([rows(section, 0)], is_leaf=True)}, rows(section, 7), []
    leaf, cut = Ref("leaf", ("a",), 0, len(blobs["leaf"])), expected.key(cut_at)
    for lo, hi in (FIRST, cut), (cut, LAST):
        order = Order("day", "1", lo, hi, (Input(FIRST, LAST, leaf, (1, 2), tap=7),), 100, 1, final=True)
        result = asyncio.run(perform(Site(blobs, "a"), order))
        found += (cells for tile in result.tiles for cells in decode(read(blobs, tile.ref)))
    assert items(found) == items([expected])
