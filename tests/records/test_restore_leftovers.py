"""What a restore does with records of another history that it can neither take nor explain."""

import asyncio
from unittest.mock import Mock

import pytest
from msgspec.structs import replace

from hypersum.control.restore.histories import History, Past
from hypersum.control.restore.merge_histories import merge
from hypersum.control.restore.reoffer import ORPHANS, Orphans
from hypersum.control.state.tables import GROUPS, under
from hypersum.plan import records
from hypersum.plan.day import Day
from hypersum.plan.receipt import VOID
from hypersum.protocol.api import Group
from hypersum.protocol.witness import Lineage, Witness
from hypersum.store import layout

DAY = "2027-01-04"


def test_a_group_names_every_node_on_which_either_history_has_put_its_copies():
    def history(term, *nodes, leaving=()):
        entries = {GROUPS + "g": records.encode(Group("g", nodes, leaving))}
        return History(entries, Past(Lineage((Witness("shared", 5),)), Witness(term, 9)))

    merged = merge(
        [history("true", "a", "b", "c"), history("side", "a", "d", "", leaving=("b", "e"))], 10**6
    ).entries
    assert under(merged, GROUPS, Group) == [Group("g", ("a", "b", "c"), ("d", "e"))]


@pytest.mark.parametrize("bounds", ["", "@50-0"], ids=["0.5.0", "this release"])
@pytest.mark.parametrize(
    ("key", "record"),
    [
        (layout.receipt_key(DAY, 1), replace(VOID, epoch=40)),
        (layout.day_key(DAY), Day(DAY, receipts=1, deleted=30)),
    ],
)
def test_a_deletion_that_an_earlier_restore_chose_by_its_number_leaves_a_doubt(key, record, bounds):
    """It may have been the other history's, and so not have covered a file that this one took later."""
    term, index = Mock(), Mock(day=lambda name: Day(name, deleted=50))
    offer = Orphans(term, index, None)._offer({f"{ORPHANS}{key}/digest{bounds}": records.encode(record)})
    assert asyncio.run(offer) == {}
    assert [call.args[0].doubtful for call in index.put.mock_calls] == [True] * (not bounds)
    assert term.unexplained.add.called == (not bounds)
