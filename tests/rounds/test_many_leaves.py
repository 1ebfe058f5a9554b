"""A round of many small leaves is long, though it has few cells. journal/many-leaves.md has the story."""

import asyncio
from collections import Counter, defaultdict
from unittest.mock import patch

import pytest
from msgspec.structs import replace

from hypersum.matrix.keys import FIRST, LAST
from hypersum.plan.bands import GATHERERS, MANY_LEAVES, Plan, Shape, Worker
from hypersum.plan.cuts import Stretch
from hypersum.plan.schedule import TASKS_PER_CORE, Schedule
from hypersum.plan.stored import LeafEntry, Ref
from hypersum.plan.task import Result
from hypersum.plan.tree import Task, levels
from hypersum.work.band import drive, with_stand_ins
from hypersum.work.batching import Batching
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
        dispatch = with_stand_ins(
            band, lambda: lambda *_: asyncio.sleep(0, results.pop()), None, tuple, tuple
        )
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
            dispatch = with_stand_ins(band, lambda: perform, lambda _: asyncio.sleep(200), down, down)
            assert await dispatch("0", order) == Result()

    simulate(scenario(), 0)


def test_a_gatherer_gets_all_hours_in_one_call_and_so_does_whoever_attempts_them_again():
    async def scenario():
        band, calls = first_band(24 * NODES, hours=24), []

        async def send(worker, orders):
            calls.append((worker, len(orders)))
            if worker == "3":
                await asyncio.sleep(100)
            return [Result()] * len(orders)

        with patch("hypersum.work.band.levels", lambda *given: [next(levels(*given))]):
            await drive(band, Batching(send), tuple)
        assert [count for _, count in calls] == [24] * (TEAM + 1)

    simulate(scenario(), 0)


def reads_of_first_level(seconds_of, idle=""):
    """Return each call's worker and its number of holders. A few seats have all the samples."""
    refs = (Ref(f"leaf-{n}", (str(n % NODES),), 0, 9) for n in range(24 * NODES))
    leaves = [
        LeafEntry(n // NODES, ref, 1, (b"\0" + n.to_bytes(8),) * (n % NODES % 400 == 0))
        for n, ref in enumerate(refs)
    ]
    plan = Plan({}, leaves, [Worker(str(n), int(str(n) != idle)) for n in range(NODES)], Shape())
    band, calls = replace(plan.bands([FIRST, b"\x01"], "day", "1")[0], helpers=()), []

    async def send(worker, orders):
        calls.append((worker, len({one.ref.holders for order in orders for one in order.inputs})))
        await asyncio.sleep(seconds_of(worker))
        return [Result()] * len(orders)

    with patch("hypersum.work.band.levels", lambda *given: [next(levels(*given))]):
        simulate(drive(band, Batching(send), tuple), 0)
    return calls


@pytest.mark.parametrize("seconds", [0.1, 10])
def test_each_holder_is_called_once_however_the_samples_fall_and_however_slow_all_are(seconds):
    calls = reads_of_first_level(lambda _: seconds)
    assert len(calls) == TEAM and sum(holders for _, holders in calls) == NODES


def test_a_hung_gatherers_hours_go_to_one_other_once_that_has_room():
    assert len(reads_of_first_level(lambda worker: 1000 if worker == "3" else 10)) == TEAM + 1


def test_the_hours_of_a_seat_that_takes_no_work_are_not_scattered():
    """One worker then has two seats' 48 tasks, and room for 32. Two others take the rest, of both seats."""
    calls = reads_of_first_level(lambda _: 0.1, idle="3")
    assert sum(holders for _, holders in calls) < NODES + 5 * TEAM


def test_a_bursts_helpers_gather_it_too():
    def leaf(number):
        samples = tuple(b"\x01" + (at * 480 + number).to_bytes(8) for at in range(8))
        return LeafEntry(23, Ref(f"leaf-{number}", (str(number % 214),), 0, 9), 250_000, samples)

    plan = Plan({}, list(map(leaf, range(480))), [Worker(str(n), 1) for n in range(214)], Shape())
    band = plan.bands([FIRST, *(bytes([2, n]) for n in range(15))], "day", "1")[0]
    weights = Counter()
    for task in next(levels(band, {})):
        weights[task.near] += task.stretch.weight
    assert len(weights) == band.gatherers + len(band.helpers) > 4 * band.gatherers
    assert max(weights.values()) < 1.5 * weights.total() / len(weights)


@pytest.mark.parametrize(
    ("in_backlog", "silent_s", "asks"), [(True, 60, False), (False, 60, True), (True, 200, True)]
)
def test_a_silent_holder_that_is_up_is_asked_until_it_answers(in_backlog, silent_s, asks):
    async def scenario():
        band, clock = first_band(MANY_LEAVES + 1, hours=1), asyncio.get_running_loop().time
        order, back_s, asked = next(levels(band, {}))[0].order(band, {}), clock() + silent_s, []

        async def perform(*_):
            return Result(lost=order.inputs[0].ref, silent=True) if clock() < back_s else Result()

        async def find(leaves):
            asked.append(leaves)
            await asyncio.sleep(300)

        dispatch = with_stand_ins(replace(band, in_backlog=in_backlog), lambda: perform, find, tuple, tuple)
        async with asyncio.timeout(silent_s + 7):
            assert await dispatch("0", order) == Result()
        assert bool(asked) == asks

    simulate(scenario(), 0)


@pytest.mark.parametrize(
    ("case", "calls", "finds"), [("silent", 2, 1), ("pushed", 1, 1), ("slow", 1, 0), ("background", 1, 0)]
)
def test_a_close_waits_for_a_silent_nodes_leaf_only_until_it_is_made_again(case, calls, finds):
    async def scenario():
        band = first_band(100, hours=1)
        order = next(levels(band, {}))[0].order(band, {})
        leaf, sent, asked = order.inputs[0].ref, [], []
        again = replace(leaf, blob="again", holders=("spare",))
        band = replace(band, in_backlog=case == "background", idle=frozenset(leaf.holders * (case == "slow")))

        async def perform(_, order):
            sent.append(order.inputs[0].ref)
            await (asyncio.Future() if case == "silent" and sent[-1] == leaf else asyncio.sleep(0.5))
            return Result()

        async def find(leaves):
            asked.append(leaves)
            return await asyncio.sleep(1, [again if one == leaf else None for one in leaves])

        async with asyncio.timeout(2):
            dispatch = with_stand_ins(band, lambda: perform, find, tuple, lambda: leaf.holders)
            assert await dispatch("0", order) == Result()
        await asyncio.sleep(5)
        assert (sent, len(asked)) == ([leaf, again][:calls], finds)

    simulate(scenario(), 0)


def test_a_task_does_not_wait_with_another_of_its_worker_for_a_silent_nodes_leaf():
    async def scenario():
        band = first_band(100, hours=1)
        sound, doubted = (task.order(band, {}) for task in next(levels(band, {}))[:2])
        leaf = doubted.inputs[0].ref

        async def send(_, orders):
            if any(one.ref == leaf for order in orders for one in order.inputs):
                await asyncio.Future()
            return [Result()] * len(orders)

        async def find(leaves):
            return await asyncio.sleep(1, [replace(one, holders=("spare",)) for one in leaves])

        dispatch = with_stand_ins(band, lambda: Batching(send), find, tuple, lambda: leaf.holders)
        async with asyncio.timeout(2):
            assert await asyncio.gather(dispatch("0", doubted), dispatch("0", sound)) == [Result()] * 2

    simulate(scenario(), 0)
