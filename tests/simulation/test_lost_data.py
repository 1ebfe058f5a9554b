"""`salvage` and `delete --give-up` at moments that real processes pass too quickly."""

import asyncio
from unittest.mock import patch

import pytest

from hypersum.control.rounds.runner import Runner
from hypersum.control.state.machine import State
from hypersum.errors import HypersumError, Unavailable
from hypersum.node.captures import Captures
from hypersum.plan.stored import CAPTURES
from hypersum.protocol import api
from hypersum.protocol.config import Settings
from tests.simulation.loop import DAY, simulate
from tests.simulation.whole_nodes import Cluster
from tests.support.simulation.lost_data import FILES, failing_rounds, lose, lose_the_last_file, started


def test_salvage_publishes_nothing_even_if_it_reaches_an_earlier_request():
    async def scenario():
        cluster = await started()
        with failing_rounds():
            await cluster.send(FILES[0])
            await cluster.ask(api.Publish(DAY))
            for file in FILES[1:]:
                await cluster.send(file)
            await lose_the_last_file(cluster)
        salvaged = await cluster.ask(api.Salvage(DAY))
        await asyncio.sleep(30)
        assert (salvaged.version, salvaged.included) == (0, 2)
        assert not cluster.judge.day(DAY).publication

        await cluster.send(FILES[-1])
        await cluster.publish(api.Publish, DAY)
        assert not cluster.judge.broken and cluster.judge.covered(DAY) == FILES

    simulate(scenario(), 0)


@pytest.mark.parametrize("added_by", ["snapshot", "salvage"])
def test_a_salvage_does_not_cost_the_lost_captures_that_had_been_added(added_by):
    async def scenario():
        cluster = await started(keep_snapshots_s=0)
        with failing_rounds():
            await cluster.send(FILES[0])
            if added_by == "salvage":
                await cluster.send(FILES[1])
                await lose_the_last_file(cluster)
        if added_by == "salvage":
            await cluster.ask(api.Salvage(DAY))
        while not cluster.judge.day(DAY).included:
            await asyncio.sleep(1)
        with failing_rounds():
            await cluster.send(FILES[2])
            await lose(cluster, CAPTURES)
            await asyncio.sleep(5)
        assert (await cluster.ask(api.Salvage(DAY))).included == 1
        await asyncio.sleep(30)
        await asyncio.gather(*map(cluster.send, FILES[1:]))
        await asyncio.wait_for(cluster.publish(api.Publish, DAY), 60)
        assert not cluster.judge.broken and set(cluster.judge.covered(DAY)) == set(FILES)

    simulate(scenario(), 0)


def test_a_salvage_leaves_out_no_capture_whose_nodes_are_only_silent():
    async def scenario():
        cluster = Cluster(FILES, "abcabc", Settings(audit_every_s=1))
        await cluster.start_all()
        with failing_rounds():
            for file in FILES:
                await cluster.send(file)
            await lose_the_last_file(cluster)
            cluster.lose_everywhere(".leaves-")
        silent = patch.object(Captures, "open_shard", side_effect=Unavailable("no holder answers"))
        with silent, pytest.raises(TimeoutError):
            await asyncio.wait_for(cluster.ask(api.Salvage(DAY)), 20)
        assert [lost.file for lost in (await cluster.ask(api.Salvage(DAY))).left_out] == [FILES[-1].name]

    simulate(scenario(), 0)


def test_a_crowded_cluster_salvages_and_then_publishes():
    async def scenario():
        cluster = await started()
        with patch.object(State, "crowded", property(lambda _: True, lambda *_: None), create=True):
            for file in FILES:
                await cluster.send(file)
            await lose_the_last_file(cluster)
            async with asyncio.timeout(60):
                assert (await cluster.ask(api.Salvage(DAY))).included == 2
                await cluster.send(FILES[-1])
                await cluster.publish(api.Publish, DAY)
        assert not cluster.judge.broken and cluster.judge.covered(DAY) == FILES

    simulate(scenario(), 0)


@pytest.mark.parametrize("lost", [".tile", CAPTURES])
def test_a_day_that_can_be_added_up_again_is_not_given_up(lost):
    async def scenario():
        cluster = await started()
        for file in FILES:
            await cluster.send(file)
        while cluster.judge.day(DAY).included < len(FILES):
            await asyncio.sleep(1)
        with failing_rounds():
            await lose(cluster, lost)
            await cluster.ask(api.Rebuild(DAY) if lost == CAPTURES else api.Publish(DAY))
            with patch.object(Runner, "_base", side_effect=Unavailable("no copy answers")):
                await asyncio.sleep(5)
                for _ in range(10):
                    await asyncio.sleep(1)
                    with pytest.raises(HypersumError) as refusal:
                        await cluster.ask_once(api.Delete(DAY, give_up=True))
                refusal.match("may yet be published")
        if lost == CAPTURES:
            await cluster.ask(api.Salvage(DAY))  # This calls the rebuild off.
        await cluster.publish(api.Publish, DAY)
        assert not cluster.judge.broken and cluster.judge.covered(DAY) == FILES

    simulate(scenario(), 0)


def test_a_published_day_whose_matrix_is_whole_is_not_given_up_for_a_lost_capture():
    async def scenario():
        cluster = await started()
        await cluster.send(FILES[0])
        await cluster.publish(api.Publish, DAY)
        await lose_the_last_file(cluster)
        with pytest.raises(HypersumError, match=f"delete {DAY} --captures"):
            await cluster.ask(api.Delete(DAY, give_up=True))
        assert cluster.judge.day(DAY).publication

    simulate(scenario(), 0)


def test_a_dead_machine_can_be_drained_though_a_capture_is_lost():
    """The manual's first step after a loss."""

    async def scenario():
        cluster = Cluster(FILES, "abca", Settings(audit_every_s=1))
        await cluster.start_all()
        await cluster.send(FILES[0])
        await lose_the_last_file(cluster)
        cluster.host(dead := cluster.members[-1]).kill(silent=True)
        async with asyncio.timeout(60):
            while not await cluster.ask(api.Drain(dead.id)):
                await asyncio.sleep(1)

    simulate(scenario(), 0)
