"""A round goes on without workers that are down or that hang."""

import asyncio
from functools import partial

import pytest
from msgspec.structs import replace

from hypersum.matrix.keys import FIRST, LAST
from hypersum.plan import schedule
from hypersum.plan.bands import Worker
from hypersum.plan.cuts import Stretch
from hypersum.plan.manifest import TileEntry
from hypersum.plan.stored import Ref
from hypersum.plan.task import Result
from hypersum.plan.tree import Task
from hypersum.work.band import lead
from tests.rounds.memory import Day, Site


def test_others_gather_the_leaves_and_add_to_the_tiles_of_workers_that_are_down():
    (day := Day()).add(40_000, merge=False)
    assert not day.run(day.plan([day.leaf(300, holder=holder) for holder in "abcdef" * 2], down="ae"))
    day.check()


def test_the_tasks_of_a_worker_that_hangs_without_being_down_go_to_others(monkeypatch):
    def hanging(_, dispatch):
        return lambda worker, order: asyncio.Event().wait() if worker == "b" else dispatch(worker, order)

    monkeypatch.setattr(schedule, "SLOW_S", 0.01)
    (day := Day()).run(day.plan([day.leaf(60_000)]), hanging)
    day.check()


def test_tiles_keep_their_owners_when_their_slots_move_or_others_stand_in(monkeypatch):
    async def save(site, *given, real=Site.save, **named):
        return replace(await real(site, *given, **named), holders=(f"slot of {site.name}",))

    def adders(**absent):
        assert not day.run(day.plan([day.leaf(1000)], **absent))
        return [tile.additions[-1].holders for tile in day.tiles]

    monkeypatch.setattr(Site, "save", save)
    (day := Day()).homes = {f"slot of {name}": name for name in "abcdef"}
    day.add(40_000, merge=False)
    before = adders()
    day.homes |= {"slot of a": "b", "slot of e": "f"}
    assert adders() == before and ("slot of a",) in before
    assert adders(down="a") != before
    assert adders() == before
    day.check()


def test_a_stragglers_additions_go_to_others_soon_unless_nobody_waits():
    def overtakes(merge):
        async def lagging(dispatch, worker, order):
            await asyncio.sleep(0.6 * (worker == "b" and order.final))  # Of simulated time.
            return await dispatch(worker, order)

        (day := Day()).add(40_000, merge=False)
        assert not day.run(day.plan([day.leaf(1000)], merge=merge), lambda _, one: partial(lagging, one))
        day.check()
        return {tile.refs[-1].holders != ("b",) for tile in day.tiles if tile.owner == "b"}

    assert (overtakes(merge=False), overtakes(merge=True)) == ({True}, {False})


def test_the_other_holders_share_an_absent_owners_tiles():
    tile = TileEntry(FIRST, LAST, Ref("day/tile", ("a", "b", "c"), 0, 1), 1, owner="a")
    stretch, plan = Stretch(FIRST, LAST, 1), schedule.Schedule([Worker(name, 1) for name in "bcd"])
    plan.add([Task(n, 1, 0, stretch, (), (), ("b", "c"), (tile,), (1,), pinned=True) for n in range(6)])
    assert sorted(attempt.worker for attempt in plan.start(0, ())) == list("bbbccc")


def test_tiles_are_still_added_to_by_their_owners_after_a_partial_was_lost():
    async def losing(dispatch, worker, order):
        if order.final and not lost:
            lost.append(order.inputs[0].ref.blob)
            del day.blobs[lost[0]]
        return await dispatch(worker, order)

    (day := Day()).add(40_000, merge=False)
    lost, leaves = [], [day.leaf(300, holder=holder) for holder in "abcdef" * 2]
    assert not day.run(day.plan(leaves), lambda _, one: partial(losing, one))
    day.check()
    # The worker that lost it rests for a second, in which others may take its tiles.
    assert len({tile.owner for tile in day.tiles if tile.refs[-1].holders != (tile.owner,)}) <= len(lost) == 1


@pytest.mark.parametrize(("ended", "again"), [(4, 0), (6, 2)])
def test_a_closes_last_additions_are_attempted_again_sooner(ended, again):
    plan = schedule.Schedule([Worker(str(n), 1) for n in range(8)])
    tile, stretch = TileEntry(FIRST, LAST, Ref("day/tile", (), 0, 1), 1), Stretch(FIRST, LAST, 1)
    plan.add([Task(n, 1, 0, stretch, (), (), (str(n),), (tile,), (1,), pinned=True) for n in range(8)])
    for attempt in plan.start(0, ())[:ended]:
        plan.on_result(attempt, Result((tile,)), 0.3)
    assert len(plan.start(0.7, ())) == again


def test_workers_that_have_only_missed_a_heartbeat_leave_their_tasks_to_several_others():
    tile = TileEntry(FIRST, LAST, Ref("day/tile", ("a", "b", "c"), 0, 1), 1, owner="a")
    stretch, workers = Stretch(FIRST, LAST, 1), [Worker(name, 1) for name in "abcdef"]
    additions = [Task(n, 1, 0, stretch, (), (), tuple("abc"), (tile,), (1,), pinned=True) for n in range(6)]
    partials = [Task(n, 1, None, stretch, (), (), (one,), is_slight=True) for n, one in enumerate("ade")]
    for tasks, takers in (additions, "bbbccc"), (partials, "bcf"):
        (plan := schedule.Schedule(workers)).add(tasks, "ade")
        assert sorted(attempt.worker for attempt in plan.start(0, "ade")) == list(takers)


def test_a_round_shares_out_a_silent_owners_tiles(monkeypatch):
    async def save(site, *given, real=Site.save, **named):
        return replace(await real(site, *given, **named), holders=(site.name, *set("abc") - {site.name}))

    def adders():
        return {tile.additions[-1].holders[0] for tile in day.tiles if tile.owner == "b"}

    monkeypatch.setattr(Site, "save", save)
    (day := Day()).add(200_000, merge=False)
    monkeypatch.setattr("tests.rounds.memory.lead", partial(lead, down=lambda: {"b"}))
    assert not day.run(day.plan([day.leaf(1000)]))
    day.check()
    assert adders() == {"a", "c"}


@pytest.mark.parametrize(("ended", "again"), [(10, 0), (60, 40)])
def test_a_levels_quickest_tasks_do_not_make_all_the_others_look_slow(ended, again):
    plan = schedule.Schedule([Worker(str(n), 1) for n in range(100)])
    tile, stretch = TileEntry(FIRST, LAST, Ref("day/tile", (), 0, 1), 1), Stretch(FIRST, LAST, 1)
    plan.add([Task(n, 1, 0, stretch, (), (), (str(n),), (tile,), (1,), pinned=True) for n in range(100)])
    for attempt in plan.start(0, ())[:ended]:
        plan.on_result(attempt, Result((tile,)), 0.05)
    assert len(plan.start(0.5, ())) == again
    assert len(plan.start(2, ())) == 100 - ended
