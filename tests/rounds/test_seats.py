"""A task goes only to a worker of its round, whichever nodes have its inputs."""

import pytest

from hypersum.matrix.keys import FIRST, LAST
from hypersum.plan.bands import Worker
from hypersum.plan.cuts import Stretch
from hypersum.plan.schedule import Schedule
from hypersum.plan.tree import Task


@pytest.mark.parametrize("pinned", [False, True])
def test_a_task_that_is_near_a_node_outside_its_round_goes_to_the_team(pinned):
    schedule = Schedule([Worker("up", 1)])
    schedule.add([Task(0, 0, None, Stretch(FIRST, LAST, 1), (), (), ("down",), pinned=pinned)])
    assert [attempt.worker for attempt in schedule.start(0, ())] == ["up"]
