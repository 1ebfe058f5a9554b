"""Bugs that a seed once found, as short schedules that don't depend on one."""

import asyncio

from hypersum.cluster import api, janitor
from hypersum.cluster.config import Settings
from tests.simulation.captures import file_of
from tests.simulation.loop import DAY, simulate
from tests.simulation.whole_nodes import Cluster

FILES = [file_of(stream, start_s=0, packets=5) for stream in range(2)]


async def late_file_after_expiry():
    cluster = Cluster(FILES, "aaa", Settings(keep_captures_s=0, keep_versions_s=5, audit_every_s=1))
    await cluster.start_all()
    await cluster.send(FILES[0])
    await cluster.publish(api.Publish, DAY)
    while not cluster.judge.day(DAY).expired:
        await asyncio.sleep(1)
    await cluster.send(FILES[1])
    return cluster


async def lose_the_survivors_disk(cluster, lasting_s):
    """Only the coordinator is up for a while. Then the others return, and its own disk is gone."""
    survivor = cluster.members[int((await cluster.ask(api.GetStatus())).coordinator)]
    await asyncio.gather(
        *(cluster.crash(member, lasting_s) for member in cluster.members if member != survivor)
    )
    cluster.disks[survivor].blobs = {}
    await cluster.crash(survivor, 1)
    async with asyncio.timeout(60):
        await cluster.publish(api.Publish, DAY)
        await cluster.all_copies_are_back()
    assert not cluster.judge.broken and cluster.judge.covered(DAY) == FILES


def test_a_version_that_cannot_be_counted_again_waits_for_all_its_copies():
    async def scenario():
        await lose_the_survivors_disk(await late_file_after_expiry(), 20)

    simulate(scenario(), 0)


def test_a_lost_older_version_does_not_stop_housekeeping_for_ever():
    async def scenario():
        cluster = await late_file_after_expiry()
        lost = cluster.judge.day(DAY).newest.manifest.ref.blob
        await cluster.publish(api.Publish, DAY)
        for disk in cluster.disks.values():
            del disk.blobs[lost]
        await cluster.blackout(None, 1)
        async with asyncio.timeout(60):
            await cluster.all_copies_are_back()
        assert [snapshot.version for snapshot in cluster.judge.day(DAY).snapshots] == [2]

    simulate(scenario(), 0)


def test_receipts_leave_the_catalog_only_for_a_full_set_of_copies(monkeypatch):
    monkeypatch.setattr(janitor, "ARCHIVE_RECEIPTS", 1)

    async def scenario():
        cluster = Cluster(FILES, "aaa", Settings(keep_versions_s=10, audit_every_s=1))
        await cluster.start_all()
        for file in FILES:
            await cluster.send(file)
        await cluster.publish(api.Publish, DAY)
        await lose_the_survivors_disk(cluster, 20)

    simulate(scenario(), 0)
