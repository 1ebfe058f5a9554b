"""A late scanner lands inside one old tile, whose own cells then lie wholly to one side of it."""

import pytest

from hypersum.matrix.keys import FIRST, LAST
from hypersum.plan.cuts import marks_within, recut, weight
from hypersum.plan.manifest import TileEntry
from hypersum.plan.stored import Ref

TARGET = 1000


@pytest.mark.parametrize("old_row", [b"\x01a", b"\x01z"])
def test_the_part_with_the_old_cells_gets_fewer_new_ones(old_row):
    old = TileEntry(FIRST, LAST, Ref("day/old", ("0",), 0, 1), TARGET)
    scan = [(b"\x01m" + column.to_bytes(4), 10) for column in range(2000)]
    everything = sorted([*scan, (old_row, old.cells)])
    stretches = recut(FIRST, LAST, [old], scan, TARGET)
    assert max(weight(marks_within(everything, lo, hi)) for lo, hi, _ in stretches) <= 1.5 * TARGET
