"""Why a restore refuses after a power cut that followed a very short rollback: see journal/bugs/J26.md."""

import asyncio

import pytest

from hypersum.errors import HypersumError
from hypersum.protocol import api
from tests.simulation.loop import DAY, simulate
from tests.support.simulation.old_catalogs import image_of, stop
from tests.support.simulation.restores import FILES, publish, started
from tests.support.simulation.witnesses import refusal, start


async def power_cut():
    """Only one node has seen the last commit."""
    await publish(cluster := await started("abc" * 3), FILES[:1])
    coordinator = cluster.host(await cluster.coordinator()).node.election.coordinator
    await coordinator.heartbeats.reach(coordinator.heartbeats.beats + 1)
    catalog_goes_back = image_of(cluster)
    coordinator.heartbeats._beat = lambda: asyncio.sleep(60)
    await coordinator.term.commits.flush()
    host = cluster.host(witness := cluster.members[4])
    await cluster.on(host, host.node.follower.remember(coordinator.term.witness))
    await stop(cluster, cluster.members, 5)
    return cluster, witness, catalog_goes_back


@pytest.mark.xfail(
    strict=True, raises=HypersumError, reason="J26: restarted disks that missed one heartbeat look old"
)
def test_a_power_cut_just_after_a_commit_that_the_catalog_lost_needs_no_override():
    async def scenario():
        cluster, _, catalog_goes_back = await power_cut()
        catalog_goes_back()
        await start(cluster, cluster.members)
        await cluster.ask(api.Restore())

    simulate(scenario(), 0)


def test_the_same_disks_are_left_by_a_history_with_more_acknowledged_files():
    async def scenario():
        cluster, witness, catalog_goes_back = await power_cut()
        after_the_cut = [(dict(disk.blobs), disk.label) for disk in cluster.disks.values()]

        others = [member for member in cluster.members if member != witness]
        disks_go_back = image_of(cluster, *others)
        await start(cluster, others)
        before = await cluster.ask(api.GetDay(DAY))
        await publish(cluster, FILES[1:2])
        assert (await cluster.ask(api.GetDay(DAY))).receipts > before.receipts
        await stop(cluster, others, 5)
        disks_go_back()
        catalog_goes_back()
        assert [(dict(disk.blobs), disk.label) for disk in cluster.disks.values()] == after_the_cut
        await start(cluster, cluster.members)
        assert "--without" in await refusal(cluster)

    simulate(scenario(), 0)
