"""A restore finds three histories, which have each deleted a day since they parted."""

from dataclasses import replace
from itertools import permutations

import pytest

from hypersum.control.restore.histories import FoundBatch, History, Past
from hypersum.control.restore.merge_histories import merge
from hypersum.plan import records
from hypersum.plan.changes import Changes
from hypersum.plan.day import Day
from hypersum.protocol.witness import Lineage, Witness
from hypersum.store import layout

DAY = "2027-01-04"


def history(number, lost):
    day = Day(DAY, deleted=20 + number, lost={"east": lost}, lost_digests={"east": number})
    past = Past(Lineage((Witness("shared", 10),)), Witness(f"term {number}", 30))
    return History({layout.day_key(DAY): records.encode(day)}, past)


@pytest.mark.parametrize(
    ("losses", "total"),
    [([(1, 5), (2, 10), (2, 10)], (5, 25)), ([(1, 5), (2, 10), (3, 15)], (6, 30)), ([(1, 5)] * 3, (3, 15))],
)
def test_each_historys_count_of_deleted_files_is_added_once_in_any_order(losses, total):
    for order in permutations(losses):
        merged = merge([history(number, lost) for number, lost in enumerate(order)], 100).entries
        assert layout.days(merged)[DAY].lost == {"east": total}
        assert not layout.days(merged)[DAY].lost_digests


def test_files_that_all_three_histories_began_with_and_deleted_count_once():
    common = {layout.day_key(DAY): records.encode(Day(DAY, deleted=5, lost={"east": (2, 10)}))}
    shared = FoundBatch("shared", 0, 10, records.encode(Lineage()), Changes(common))
    found = [replace(history(number, (2, 10)), batches=[shared]) for number in range(3)]
    assert layout.days(merge(found, 100).entries)[DAY].lost == {"east": (2, 10)}
