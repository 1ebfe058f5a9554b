"""A task goes only to a worker of its round, whichever nodes have its inputs, and only if it fits."""

import pytest

from hypersum.matrix.keys import FIRST, LAST
from hypersum.plan.bands import Worker
from hypersum.plan.cuts import READ_SHARE, Stretch
from hypersum.plan.manifest import TileEntry
from hypersum.plan.schedule import Schedule
from hypersum.plan.stored import Ref
from hypersum.plan.tree import Task


@pytest.mark.parametrize("pinned", [False, True])
def test_a_task_that_is_near_a_node_outside_its_round_goes_to_the_team(pinned):
    schedule = Schedule([Worker("up", 1)])
    schedule.add([Task(0, 0, None, Stretch(FIRST, LAST, 1), (), (), ("down",), pinned=pinned)])
    assert [attempt.worker for attempt in schedule.start(0, ())] == ["up"]


@pytest.mark.parametrize(("gain", "at_once"), [(20_000, 400), (2**20, 16)])
def test_a_closes_additions_all_start_together_but_a_backlogs_would_not_fit_in_memory(gain, at_once):
    schedule, tile = Schedule([Worker("a", 1)]), TileEntry(FIRST, LAST, Ref("tile", ("a",), 0, 1), 1_500_000)
    stretch = Stretch(FIRST, LAST, gain + tile.cells // READ_SHARE)
    schedule.add([Task(n, 0, 0, stretch, (), (), ("a",), (tile,), (1,), pinned=True) for n in range(400)])
    assert len(schedule.start(0, ())) == at_once


@pytest.mark.parametrize(("weight", "at_once"), [(1_200_000, 4), (2**22, 2)])
def test_fewer_large_partials_are_in_memory_at_once(weight, at_once):
    schedule = Schedule([Worker("a", 1)])
    schedule.add([Task(n, 0, None, Stretch(FIRST, LAST, weight), (), (), ("a",)) for n in range(9)])
    assert len(schedule.start(0, ())) == at_once
