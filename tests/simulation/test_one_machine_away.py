"""A snapshot that is made while one of three machines is away is never the only place of anything."""

import asyncio
from unittest.mock import patch

import pytest
from msgspec.structs import replace

from hypersum.node.storage import Storage
from hypersum.plan.ledger import Ledger
from hypersum.plan.retraction import files_of
from hypersum.protocol import api
from hypersum.protocol.config import Settings
from tests.simulation.captures import file_of
from tests.simulation.judge import Judge
from tests.simulation.loop import DAY, simulate
from tests.simulation.whole_nodes import Cluster
from tests.support.simulation.days import is_readable
from tests.support.simulation.fork_judge import RetractingJudge
from tests.support.simulation.lost_data import failing_rounds

FILES = [file_of(hour, start_s=3600 * hour, packets=5) for hour in range(3)]


async def three_machines(judge=Judge, **settings):
    kept = {"keep_snapshots_s": 0, "keep_versions_s": 0, "keep_captures_s": 0}
    cluster = Cluster(FILES, "a" * 6, Settings(audit_every_s=1, **kept | settings), judge=judge)
    cluster.disks = {replace(m, machine=f"m{int(m.id) % 3}"): disk for m, disk in cluster.disks.items()}
    cluster.members = list(cluster.disks)
    await cluster.start_all()
    await asyncio.sleep(10)
    return cluster


async def published_without_a_machine(give_up_node_s=300):
    cluster = await three_machines(give_up_node_s=give_up_node_s)
    await cluster.send(FILES[0])
    await cluster.publish(api.Publish, DAY)
    await asyncio.sleep(25)
    assert cluster.judge.day(DAY).expired
    with failing_rounds():
        await cluster.send(FILES[1])
        for member in cluster.members[2::3]:
            cluster.host(member).kill(silent=False)
        await asyncio.sleep(15)
    await asyncio.wait_for(cluster.publish(api.Publish, DAY), 30)
    await asyncio.sleep(20)
    return cluster


@pytest.mark.parametrize("give_up_node_s", [5, 300])
def test_the_day_outlasts_the_loss_of_the_other_two(give_up_node_s):
    async def scenario():
        cluster = await published_without_a_machine(give_up_node_s)
        for member in (member for member in cluster.members if member.machine != "m2"):
            cluster.host(member).kill(silent=False)
            cluster.disks[member].lose(DAY, "captures")
        for member in cluster.members:
            cluster.start(member)
        await asyncio.wait_for(cluster.publish(api.Publish, DAY), 90)
        assert is_readable(cluster) and cluster.judge.covered(DAY) == FILES[:2] and not cluster.judge.broken

    simulate(scenario(), 0)


def test_a_later_snapshot_is_weak_too_until_the_older_blobs_have_moved_apart():
    async def scenario():
        cluster = await published_without_a_machine()
        with patch.object(Storage, "fetch", lambda *_: asyncio.sleep(1)):
            for member in cluster.members[2::3]:
                cluster.start(member)
            await asyncio.sleep(10)
            await cluster.send(FILES[2])
            await cluster.publish(api.Publish, DAY)
            assert cluster.judge.day(DAY).newest.weak
        await asyncio.sleep(40)
        assert not cluster.judge.day(DAY).newest.weak and cluster.judge.day(DAY).expired == len(FILES)

    simulate(scenario(), 0)


def test_a_retraction_waits_for_the_third_machine_since_its_version_would_be_the_only_list_of_receipts():
    async def scenario():
        cluster = await three_machines(RetractingJudge, keep_captures_s=10**6)
        for file in FILES[:2]:
            await cluster.send(file)
        await cluster.publish(api.Publish, DAY)
        for member in cluster.members[2::3]:
            cluster.host(member).kill(silent=False)
        await asyncio.sleep(15)
        cluster.judge.retracted.add(FILES[0].name)
        ids = tuple(one.id for one in files_of(Ledger(cluster.judge.receipts(DAY)[:1])))
        goal = await cluster.ask(api.Retract(DAY, ids))
        await asyncio.sleep(60)
        status = await cluster.ask(api.GetDay(DAY))
        assert not goal.is_reached(status) and "3 copies that are kept apart" in status.waiting_for
        for member in cluster.members[2::3]:
            cluster.start(member)
        await asyncio.sleep(60)
        assert cluster.judge.covered(DAY) == FILES[1:2] and not cluster.judge.broken

    simulate(scenario(), 0)
