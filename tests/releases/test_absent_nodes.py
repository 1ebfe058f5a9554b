"""The migration takes nothing for lost that a node which it hasn't heard may have."""

import asyncio
from contextlib import suppress
from unittest.mock import patch

import pytest

from hypersum.errors import Busy
from hypersum.format1.old_disks import OldDisks
from hypersum.protocol import api
from tests.releases.history import MISCOUNTED
from tests.releases.simulated import OldCluster
from tests.simulation.loop import simulate
from tests.support.releases.absent_nodes import HISTORY, folder, is_whole  # noqa: F401
from tests.support.simulation.old_catalogs import stop


def test_it_waits_for_workers_that_were_given_up_on():
    async def scenario():
        cluster = OldCluster(HISTORY, "abcabc", out=(3, 4, 5))
        cluster.start_some(range(3))
        halt = await cluster.halt_after(120)
        cluster.start_some(range(3, 6))
        await is_whole(cluster)
        assert "node 3, 4, 5 alone may have" in halt

    simulate(scenario(), 0)


def test_nodes_that_fall_silent_as_a_day_begins_lose_it_nothing():
    async def scenario():
        cluster, folder, pauses = OldCluster(HISTORY, "abcabc"), OldDisks.folder, []  # noqa: F811

        async def listed_late(disks, name):
            if name == MISCOUNTED and not pauses:
                pauses.extend(asyncio.ensure_future(pause(member)) for member in cluster.members[3:])
                pauses.append(asyncio.ensure_future(asyncio.sleep(6)))  # Until they are down.
            await asyncio.gather(*pauses[3:])
            return await folder(disks, name)

        async def pause(member):
            await cluster.pause(member, 60)

        with patch.object(OldDisks, "folder", listed_late):
            cluster.start_some(range(6))
            await is_whole(cluster)
        assert pauses

    simulate(scenario(), 0)


def test_a_node_that_is_gone_for_good_can_be_given_up_and_loses_nothing_if_it_returns():
    async def scenario():
        cluster = OldCluster(HISTORY, "abcabc", out=(3, 4, 5))
        cluster.start_some(range(3))
        await asyncio.sleep(60)
        for node in "345":
            assert await cluster.ask(api.Drain(node))
        assert any(usage.lost for usage in (await cluster.migrated()).usage)
        brought = {m: {b for b in cluster.disks[m].blobs if ".capture" in b} for m in cluster.members[3:]}
        cluster.start_some(range(3, 6))
        await asyncio.sleep(300)
        assert all(blobs <= cluster.disks[member].blobs.keys() for member, blobs in brought.items())

    simulate(scenario(), 0)


def test_it_ends_though_one_zone_starts_first():
    async def scenario():
        cluster = OldCluster(HISTORY, "a" * 9 + "b" * 9)
        cluster.start_some(range(9))
        await asyncio.sleep(15)
        cluster.start_some(range(9, 18))
        await is_whole(cluster)

    simulate(scenario(), 0)


def test_nodes_that_miss_it_stay_members():
    async def scenario():
        cluster = OldCluster(HISTORY, "abcabc")
        cluster.start_some(range(5))
        roster = (await cluster.migrated()).roster
        assert (len(roster.members), roster.down) == (6, {"5"})

    simulate(scenario(), 0)


@pytest.mark.parametrize("release, zones, absent", [(HISTORY, "aaaabb", "4, 5"), ("0.4.0-edges", "abc", "2")])
def test_it_names_the_nodes_without_which_a_copy_would_not_be_safe(release, zones, absent):
    async def scenario():
        cluster = OldCluster(release, zones)
        cluster.start_some(at for at in range(len(zones)) if str(at) not in absent)
        assert f"node {absent} " in await cluster.halt_after(120)
        cluster.disks[cluster.members[-1]].empty()
        cluster.start_some(map(int, absent.split(", ")))
        assert not any(usage.lost for usage in (await cluster.migrated()).usage)

    simulate(scenario(), 0)


@pytest.mark.parametrize("returns", [True, False])
def test_it_names_the_only_node_of_a_zone_though_that_was_given_up_on(returns):
    async def scenario():
        cluster = OldCluster(HISTORY, "aaaaab", out=(5,))
        cluster.start_some(range(5))
        assert "node 5 " in await cluster.halt_after(120)
        cluster.start_some([5]) if returns else await cluster.ask(api.Drain("5"))
        assert not any(usage.lost for usage in (await cluster.migrated()).usage)

    simulate(scenario(), 0)


def test_one_that_the_last_release_left_half_done_goes_on():
    async def scenario():
        cluster = OldCluster("0.5.0-migrating", "abcabc")
        cluster.start_some(range(6))
        await is_whole(cluster)

    simulate(scenario(), 0)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="O24: each new copy needs three nodes")
def test_a_cluster_of_three_migrates_with_one_node_off():
    async def scenario():
        cluster = OldCluster("0.4.0-edges", "abc")
        cluster.start_some(range(2))
        await asyncio.sleep(10)
        with suppress(Busy):  # Any start of so small a cluster waits for all three.
            await cluster.ask_once(api.Restore(without=1))
        assert not await cluster.halt_after(120)

    simulate(scenario(), 0)


def test_a_journal_that_began_without_a_node_gets_its_third_copy_before_anything_is_migrated():
    async def scenario():
        cluster = OldCluster("0.4.0-edges", "abc")
        lost, last = cluster.members[:2], cluster.disks[cluster.members[2]]
        cluster.start_some(range(2))
        await asyncio.sleep(10)
        with suppress(Busy):
            await cluster.ask_once(api.Restore(without=1))
        await asyncio.sleep(40)
        old = set(last.blobs)
        cluster.start_some([2])
        while len(old - last.blobs.keys()) < 6:  # Until it is well under way.
            await asyncio.sleep(0.1)
        await stop(cluster, cluster.members, 5)
        cluster.stored.sealed = {}
        for member in lost:
            cluster.disks[member].empty()
        cluster.start_some(range(3))
        await asyncio.sleep(20)
        await cluster.ask(api.Restore(without=2, no_backup=True))
        status = await cluster.migrated()
        assert [day.packets for day in status.days] == [10, 610, 600, 600, 600, 201]
        assert not any(usage.lost for usage in status.usage)

    simulate(scenario(), 0)
