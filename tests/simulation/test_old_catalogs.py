"""A catalog that has gone back with one old disk never answers, and is restored with no override."""

import asyncio

import pytest

from hypersum.errors import Busy, HypersumError
from hypersum.protocol import api
from tests.simulation.loop import DAY, simulate
from tests.simulation.network import CATALOG
from tests.support.simulation.old_catalogs import ask_at, image_of, stop
from tests.support.simulation.restores import FILES, is_whole, publish, restored, started


@pytest.mark.parametrize("busy", [False, True], ids=["idle", "busy"])
@pytest.mark.parametrize("lagging", [1, 3])
def test_disks_that_only_lagged_or_were_killed_are_not_taken_for_old_ones(lagging, busy):
    async def scenario():
        cluster = await started("abc" * 3)
        behind, old = [cluster.members[n] for n in (0, 4, 5)[:lagging]], cluster.members[1]
        await stop(cluster, behind, 10)
        await publish(cluster, FILES[:1], DAY)
        go_back = image_of(cluster, old)
        await publish(cluster, FILES[1 : 1 + busy], DAY)
        await asyncio.sleep(1.5)
        await stop(cluster, [member for member in cluster.members if member not in behind], 5)
        go_back()
        for member in cluster.members:
            cluster.start(member)
        await asyncio.sleep(10)
        [status] = await cluster.ask(api.Restore())
        assert (status.version, status.doubtful) == (1 + busy, False)
        await is_whole(cluster, 5 + 5 * busy)

    simulate(scenario(), 0)


def test_three_disks_that_went_back_with_the_catalog_are_refused_though_another_lagged():
    async def scenario():
        cluster = await started("abc" * 3)
        await stop(cluster, cluster.members[8:], 10)
        go_back = image_of(cluster, *cluster.members[:3])
        await asyncio.sleep(1.5)
        await stop(cluster, cluster.members[:8], 5)
        go_back()
        for member in cluster.members:
            cluster.start(member)
        await asyncio.sleep(10)
        with pytest.raises(HypersumError, match="may hold the journal's end"):
            await cluster.ask(api.Restore())

    simulate(scenario(), 0)


@pytest.mark.parametrize("cut", [False, True], ids=["killed", "cut off"])
@pytest.mark.parametrize("zones", ["abc", "aaa", "abca"])
def test_a_small_cluster_gives_no_answer_from_an_old_catalog_while_the_only_witness_is_off(zones, cut):
    async def scenario():
        cluster = await started(zones)
        holder, old, *behind = cluster.members
        await cluster.send(FILES[0])
        rest = holder.address, old.address, CATALOG
        cluster.network.cut = {
            link for m in behind for a in rest for link in ((m.address, a), (a, m.address))
        }
        await stop(cluster, behind * (not cut), 10)
        go_back = image_of(cluster, old)
        goal = await ask_at(cluster, old, api.Publish(DAY))
        while not goal.is_reached(await ask_at(cluster, old, api.GetDay(DAY, goal))):
            pass
        await stop(cluster, [holder, old], 15)  # So long does etcd wait for an absent member.
        go_back()
        cluster.network.cut = set()
        await asyncio.sleep(5)  # So that one which was only cut off is the next coordinator.
        for member in old, *behind * (not cut):
            cluster.start(member)
        await asyncio.sleep(20)
        with pytest.raises(Busy, match=r"may be an old one.*--without 1"):
            await ask_at(cluster, old, api.GetDay(DAY))
        cluster.start(holder)
        await asyncio.sleep(10)
        assert (await restored(cluster)).day(DAY).published == 1

    simulate(scenario(), 0)


@pytest.mark.parametrize(("zones", "off"), [("abc", 2), ("abca", 3), ("abcab", 2)])
def test_a_restart_with_one_node_off_needs_an_operator_only_if_that_is_a_control_node_of_a_small_cluster(
    zones, off
):
    async def scenario():
        await publish(cluster := await started(zones), FILES[:1], DAY)
        await stop(cluster, cluster.members, 5)
        absent = cluster.members.pop(off)
        for member in cluster.members:
            cluster.start(member)
        await asyncio.sleep(20)
        assert bool((await cluster.ask(api.GetStatus())).halted) == (zones == "abc")
        if zones == "abc":
            await cluster.ask(api.Restore(without=1))
        status = await cluster.ask(api.GetDay(DAY))
        assert (status.version, status.doubtful) == (1, zones == "abc")
        cluster.start(absent)
        await asyncio.sleep(10)
        assert not (await cluster.ask(api.GetDay(DAY))).doubtful

    simulate(scenario(), 0)
