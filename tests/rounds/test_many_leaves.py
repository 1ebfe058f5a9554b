"""A round of many small leaves is long, though it has few cells. journal/many-leaves.md has the story."""

import asyncio
from collections import defaultdict
from unittest.mock import patch

from hypersum.matrix.keys import FIRST, LAST
from hypersum.plan.bands import GATHERERS, MANY_LEAVES, Plan, Shape, Worker
from hypersum.plan.cuts import Stretch
from hypersum.plan.schedule import TASKS_PER_CORE, Schedule
from hypersum.plan.stored import LeafEntry, Ref
from hypersum.plan.task import Result
from hypersum.plan.tree import Task, levels
from hypersum.work.band import with_stand_ins
from tests.simulation.loop import simulate

NODES, TEAM = 2000, 45


def first_band(count, hours):
    refs = (Ref(f"leaf-{n}", (str(n % NODES),), 0, 9) for n in range(count))
    leaves = [LeafEntry(n * hours // count, ref, 1, ()) for n, ref in enumerate(refs)]
    plan = Plan({}, leaves, [Worker(str(n), 1) for n in range(NODES)], Shape())
    return plan.bands([FIRST, b"\x01"], "day", "1")[0]


def test_the_whole_team_gathers_them_and_each_worker_from_one_team():
    band, holders = first_band(2 * MANY_LEAVES, hours=4), defaultdict(set)
    for task in next(levels(band, {})):
        holders[task.near].update(one.ref.holders for one in task.stored)
    assert len(holders) == TEAM and max(map(len, holders.values())) < 1.1 * TEAM


def test_a_close_of_three_hundred_taps_is_still_short():
    band = first_band(300 * 12, hours=1)
    assert band.gatherers == GATHERERS and not band.is_long


def test_a_busy_holder_is_waited_for_though_a_publication_is():
    async def scenario():
        band = first_band(MANY_LEAVES + 1, hours=1)
        order = next(levels(band, {}))[0].order(band, {})
        results = [Result(), Result(lost=order.inputs[0].ref, silent=True)]
        dispatch = with_stand_ins(band, lambda *_: asyncio.sleep(0, results.pop()), None, tuple, tuple)
        assert not band.merge and await dispatch("0", order) == Result()

    simulate(scenario(), 0)


def test_idle_guests_do_not_each_look_through_the_queues():
    schedule, count = Schedule([Worker("own", 1)], [Worker(f"guest{n}", 1) for n in range(50)]), 100
    schedule.add([Task(n, 0, None, Stretch(FIRST, LAST, 1), (), (), ("own",)) for n in range(count)])
    with patch.object(Schedule, "_takers", autospec=True, side_effect=Schedule._takers) as looks:
        assert len(schedule.start(0, ())) == TASKS_PER_CORE
    assert 0 < looks.call_count <= 2 * count


def test_nobody_waits_for_stand_ins_once_the_holder_is_back():
    async def scenario():
        band, clock = first_band(100, hours=1), asyncio.get_running_loop().time
        order, back_s = next(levels(band, {}))[0].order(band, {}), clock() + 3
        lost = order.inputs[0].ref

        def down():
            return lost.holders if clock() < back_s else ()

        async def perform(*_):
            return Result(lost=lost, silent=True) if down() else Result()

        async with asyncio.timeout(4):
            dispatch = with_stand_ins(band, perform, lambda _: asyncio.sleep(200), down, down)
            assert await dispatch("0", order) == Result()

    simulate(scenario(), 0)
