"""A close's round waits for no node that stalls, and repeats nothing for a team that is only crowded."""

import asyncio
from collections import Counter
from types import SimpleNamespace
from unittest.mock import patch

import pytest

from hypersum.control.state.liveness import Liveness
from hypersum.matrix.keys import FIRST, LAST
from hypersum.node import pushing
from hypersum.node.sending import Copier
from hypersum.node.slices import Slices
from hypersum.node.storage import SLOW_READ_S, Storage
from hypersum.plan.bands import Worker
from hypersum.plan.cuts import Stretch
from hypersum.plan.manifest import TileEntry
from hypersum.plan.schedule import SLOW_S, Schedule
from hypersum.plan.stored import Ref
from hypersum.plan.task import Result
from hypersum.plan.tree import Task
from hypersum.protocol import api
from hypersum.protocol.config import Settings
from hypersum.server import node
from hypersum.work.stopwatch import LONGEST_S, Stopwatch
from tests.simulation.captures import file_of
from tests.simulation.loop import DAY, running_process, simulate
from tests.simulation.whole_nodes import Cluster

EARLY, LATE = 8, 12  # Files.


@pytest.fixture(autouse=True)
def two_gatherers_in_each_team(monkeypatch):
    """The heartbeats notice no stall, as with one of under a second."""
    monkeypatch.setattr("hypersum.control.rounds.scheduler.GATHER_S", 1e9)
    monkeypatch.setattr(pushing, "MIN_LEAF_BYTES", 0)
    monkeypatch.setattr(Liveness, "on_miss", lambda *_: iter(()))
    for module in "plan.bands", "plan.tree", "node.pushing":
        monkeypatch.setattr(f"hypersum.{module}.GATHERERS", 2)


async def before_a_close(before_late_files=lambda *_: None):
    """Return a cluster with three bands, and the last band's lead and gatherers."""
    files = [file_of(n, start_s=0, packets=100 if n < EARLY else 6) for n in range(EARLY + LATE)]
    asyncio.get_running_loop().thread_delay_s = lambda: 0.003
    await (cluster := Cluster(files, "abc" * 3, Settings(tile_cells=64, fan_in=3))).start_all()
    for file in files[:EARLY]:
        await cluster.send(file)
    await cluster.publish(api.Publish, DAY)
    await asyncio.sleep(2)
    *others, (*_, team) = cluster.host(cluster.members[0]).node.pushing.shares(DAY)
    assert len(others) == 2 and not any(member.control for member in team)
    before_late_files(cluster, team)
    for file in files[EARLY:]:
        await cluster.send(file)
    for leaf in (leaf for one in cluster.judge.receipts(DAY)[EARLY:] for leaf in one.segment.link_leaves):
        host = cluster.host(cluster.members[int(leaf.ref.holders[0])])
        host.process.context.run(host.node.pushing.push, [leaf])  # As for the pieces of a large file.
        await asyncio.sleep(0.02)
    return cluster, team


async def close(cluster, within_s):
    await cluster.ask_once(api.Publish(DAY), through=cluster.members[0])
    async with asyncio.timeout(within_s):  # In virtual time.
        while cluster.judge.day(DAY).published < EARLY + LATE:
            await asyncio.sleep(0.01)
    assert not cluster.judge.broken


def noting_leaves(fetched):
    async def read(slices, ref, *keys, real=Slices.read):
        is_of_links = ref.blob.startswith("captures/") and ".table-" not in ref.blob  # Only those are pushed.
        fetched.extend([running_process().name] * is_of_links)
        return await real(slices, ref, *keys)

    return patch.object(Slices, "read", read)


@pytest.mark.parametrize("stalls", ["before its sum", "after its sum"])
def test_a_stalled_gatherers_twin_serves_the_owners(stalls):
    """No leaf is fetched, and no owner is given an order twice."""
    hold, perform, orders, fetched = pushing.Pushing.hold, node.perform_together, Counter(), []

    async def scenario():
        cluster, (_, gatherer, _) = await before_a_close()
        process = cluster.host(gatherer).process
        process.paused = stalls == "before its sum"

        async def holding(own, orders, results):
            results = await hold(own, orders, results)
            if running_process() is process and orders[0].held:
                process.paused = True
            return results

        async def noted(site, own, *rest):
            orders.update((running_process().name, one.old, one.lo) for one in own if one.final and rest)
            return await perform(site, own, *rest)

        with (
            patch.object(pushing.Pushing, "hold", holding),
            patch.object(node, "perform_together", noted),
            noting_leaves(fetched),
        ):
            await close(cluster, 1.4)
        assert process.paused and not fetched and set(orders.values()) == {1}

    simulate(scenario(), 0)


def test_a_twin_that_nobody_asks_adds_nothing():
    async def scenario():
        cluster, _ = await before_a_close()
        with patch.object(node, "perform_together", wraps=node.perform_together) as perform:
            await close(cluster, 1.4)
        held = [one.held for call in perform.call_args_list for one in call.args[1] if one.held]
        assert len(held) == len(set(held)) >= 6 and {len(ref.holders) for ref in held} == {2}

    simulate(scenario(), 0)


def test_a_dead_gatherers_slices_go_to_its_twin():
    def kill(cluster, team):
        cluster.host(team[1]).kill(silent=False)

    async def scenario():
        cluster, _ = await before_a_close(kill)
        with noting_leaves(fetched := []):
            await close(cluster, 1.4)
        assert not fetched

    simulate(scenario(), 0)


def test_a_twin_fetches_no_leaves_that_were_never_pushed(monkeypatch):
    """Even if it is asked for the sum, since the gatherer is then fetching them."""
    monkeypatch.setattr(pushing, "MAX_PUSHING", 0)
    monkeypatch.setattr(pushing.Pushing, "until_wanted", lambda *_: asyncio.sleep(0))

    async def scenario():
        cluster, _ = await before_a_close()
        with noting_leaves(fetched := []):
            await close(cluster, 1.4)
        assert len(fetched) == 3 * LATE

    simulate(scenario(), 0)


@pytest.mark.parametrize(("trouble", "leads"), [("one stalls", 4), ("one is slow", 3), ("all stall", 3)])
def test_only_a_lead_that_is_silent_after_others_have_ended_gets_a_deputy(trouble, leads):
    real, led = node.lead, []

    async def scenario():
        cluster, (last, *_) = await before_a_close()

        async def lead(*given, **named):
            led.append(process := running_process())
            if trouble == "all stall":  # They say nothing meanwhile.
                await asyncio.sleep(1.6)
            elif process.name == last.id:
                process.paused = trouble == "one stalls"
                await asyncio.sleep(2)
            return await real(*given, **named)

        with (
            patch.object(node, "lead", lead),
            patch("tests.simulation.network.KEEPALIVE_S", 100 if trouble == "all stall" else 0.5),
        ):
            await close(cluster, 2 if trouble == "one stalls" else 4)
        assert len(led) == leads

    simulate(scenario(), 0)


def repeats(ended, *, kept=True):
    """Eight workers each have a task, whose tile the next two hold. Return who repeats whose."""
    names, plan = "abcdefgh" * 2, Schedule([Worker(name, 1) for name in "abcdefgh"])
    tile, stretch = TileEntry(FIRST, LAST, Ref("day/tile", (), 0, 1), 1), Stretch(FIRST, LAST, 1)
    layers = [(1,) * (kept or name in ended) for name in names]
    plan.add(
        [
            Task(n, 1, 0, stretch, (), (), tuple(names[n : n + 3]), (tile,), layers[n], pinned=True)
            for n in range(8)
        ]
    )
    for attempt in plan.start(0, ()):
        if attempt.worker in ended:
            plan.on_result(attempt, Result((tile,)), 0.3 * SLOW_S)
    again = plan.start((1.1 if ended else 10) * SLOW_S, ())
    return {names[attempt.task.id]: attempt.worker for attempt in again}


@pytest.mark.parametrize("kept", [True, False])
def test_a_late_task_is_repeated_soon_and_only_by_a_worker_that_is_not_late(kept):
    found = repeats("defgh", kept=kept)
    assert found.keys() == set("abc") and found["b"] == "d" and set(found.values()) <= set("defgh")


def test_a_team_that_is_late_as_a_whole_repeats_nothing():
    assert not repeats("")


def test_a_leads_own_stall_counts_against_no_attempt():
    async def scenario():
        began_s = (clock := Stopwatch())()
        asyncio.get_running_loop().now_s += 5
        assert clock() - began_s == pytest.approx(LONGEST_S)

    simulate(scenario(), 0)


def test_a_stalled_copy_is_replaced_on_another_machine():
    async def put(member):
        asked.append(member.id)
        return await asyncio.sleep(0.7 if member.machine == "c" else 0.01, True)

    async def scenario():
        slots = {name: api.Member(name, name, "", 1, machine=name.lower()) for name in "abcCd"}
        copier = Copier(SimpleNamespace(doubts=lambda _: False), lambda: True)
        await copier.spread("blob", b"", slots, count=3, zone_limit=3, machine_limit=1, shortcut=put)

    asked = []
    simulate(scenario(), 0)
    assert "".join(asked) == "abcd"


@pytest.mark.parametrize(("is_closing", "size", "is_soon"), [(1, 2**16, 1), (0, 2**16, 0), (1, 2**24, 0)])
def test_in_a_close_a_small_read_soon_asks_another_holder(is_closing, size, is_soon):
    async def scenario():
        cluster, (reader, *holders) = await before_a_close()
        host, clock = cluster.host(reader), asyncio.get_running_loop().time
        cluster.host(holders[0]).process.paused = True
        with patch.multiple(
            Storage, sources=lambda *_: holders, read_local=lambda *_: b"", is_hurried=lambda _: is_closing
        ):
            began_s, ref = clock(), Ref("day/tile", (), 0, size)
            await host.process.spawn(host.node.storage.slice(ref, FIRST, LAST))
        assert (clock() - began_s < SLOW_READ_S / 2) == is_soon

    simulate(scenario(), 0)
