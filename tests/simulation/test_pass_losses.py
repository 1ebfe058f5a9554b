"""A capture that is lost before its second reading costs its day's bytes only if the operator says so."""

import asyncio
from unittest.mock import patch

import pytest
from msgspec.structs import replace

from hypersum.client.health import judge
from hypersum.protocol import api
from hypersum.protocol.config import Settings
from hypersum.work.measuring import Pass, reach_of
from tests.simulation.captures import File, file_of
from tests.simulation.loop import DAY, simulate
from tests.simulation.whole_nodes import Cluster
from tests.support.simulation.days import is_readable
from tests.support.simulation.passes import failing_passes, published


async def index_of(cluster):
    return cluster.host(await cluster.coordinator()).node.election.coordinator.index


def test_a_day_that_is_healed_gets_its_bytes_before_its_captures_expire():
    async def scenario():
        with failing_passes():
            cluster = await published(keep_captures_s=0)
            cluster.lose_everywhere(cluster.judge.receipts(DAY)[0].segment.upload)
        await asyncio.sleep(100)
        await cluster.send(cluster.files[0])
        await asyncio.sleep(10)
        assert cluster.judge.day(DAY).newest.is_measured

    simulate(scenario(), 0)


def test_a_loss_that_an_earlier_release_stored_is_forgotten_while_the_captures_are_kept():
    async def scenario():
        with failing_passes():
            day = (index := await index_of(cluster := await published())).day(DAY)
            lost = replace(day.newest.measured, lacks="east/1 was lost before they were counted")
            index.put(day.with_measured(day, lost))
        await asyncio.sleep(10)
        assert cluster.judge.day(DAY).newest.is_measured

    simulate(scenario(), 0)


def test_the_captures_can_be_deleted_once_the_machines_with_one_have_died():
    async def scenario():
        files = [file_of(number, start_s=60 * number, packets=5) for number in range(12)]
        cluster = Cluster(files, "a" * 9, Settings(audit_every_s=2, data_stripes=1))
        await cluster.start_all()
        with failing_passes():
            await asyncio.gather(*map(cluster.send, files))
            await cluster.publish(api.Publish, DAY)
            blobs = [one.segment.stored.stripes[0].shard(0) for one in cluster.judge.receipts(DAY)]
            dead, blob = next(
                (m, b) for m in cluster.members[3:] for b in blobs if b in cluster.disks[m].blobs
            )
            cluster.host(dead).kill(silent=False)
            cluster.lose_everywhere(blob)
        async with asyncio.timeout(150):
            while not await cluster.ask(api.Drain(dead.id)):
                await asyncio.sleep(1)
            await cluster.ask(api.Delete(DAY, captures_only=True))
        assert cluster.judge.day(DAY).expired == len(files) and not cluster.judge.day(DAY).owes_measures
        await asyncio.sleep(15)
        status = await cluster.ask(api.GetStatus())
        assert not status.usage[0].lost and not status.days[0].measuring_waits_for

    simulate(scenario(), 0)


@pytest.mark.parametrize("publishes", [False, True])
def test_a_longer_copy_stands_in_for_a_lost_one(publishes):
    async def scenario():
        longer = file_of(1, start_s=0, packets=200)
        shorter = File("shorter", longer.packets[:120])
        cluster = Cluster([shorter, longer], "abca", Settings(audit_every_s=2))
        await cluster.start_all()
        with failing_passes():
            for file in cluster.files:
                await cluster.send(file)
            await (cluster.publish(api.Publish, DAY) if publishes else asyncio.sleep(10))
            cluster.lose_everywhere(cluster.judge.receipts(DAY)[0].segment.upload)
        await asyncio.sleep(80)
        assert cluster.judge.day(DAY).newest.is_measured and not cluster.judge.broken

    simulate(scenario(), 0)


def test_bytes_that_never_add_up_can_be_given_up_if_they_cannot_start_afresh():
    async def scenario():
        first, late = file_of(1, start_s=0, packets=20), file_of(2, start_s=7200, packets=20)
        cluster = Cluster([first, late], "abca", Settings(audit_every_s=2, keep_captures_s=0))
        list_jobs = Pass._list_jobs

        async def twice(*given):
            await list_jobs(*given)
            await list_jobs(*given)

        await cluster.start_all()
        await cluster.send(first)
        await cluster.publish(api.Publish, DAY)
        await asyncio.sleep(30)
        with patch.object(Pass, "_list_jobs", twice):
            await cluster.send(late)
            await asyncio.sleep(30)
            assert f"delete {DAY} --captures" in (await cluster.ask(api.GetDay(DAY))).measuring_waits_for
            await asyncio.wait_for(cluster.ask(api.Delete(DAY, captures_only=True)), 60)
        assert cluster.judge.day(DAY).expired == 2 and cluster.judge.day(DAY).newest.measured.lacks

    simulate(scenario(), 0)


@pytest.mark.parametrize("part", ["tile", "manifest"])
@pytest.mark.parametrize("has_late_file", [False, True])
def test_a_lost_blob_of_bytes_costs_no_packets(has_late_file, part):
    """A late file's capture and the version before give them again. Otherwise they can be given up."""

    async def scenario():
        first, late = file_of(1, start_s=0, packets=20), file_of(2, start_s=7200, packets=20)
        cluster = Cluster([first, late], "abca", Settings(audit_every_s=2))
        await cluster.start_all()
        await cluster.send(first)
        await cluster.publish(api.Publish, DAY)
        await cluster.ask(api.Delete(DAY, captures_only=True))
        await (cluster.send(late) if has_late_file else asyncio.sleep(0))
        await asyncio.sleep(20)
        owner = cluster.judge.day(DAY).newest.measured.roots[0].ref.blob.partition(".")[0]
        cluster.lose_everywhere(f"{owner}.{part}")
        await cluster.crash(cluster.members[3], 1)  # So that every copy is counted.
        await asyncio.sleep(40)
        if not has_late_file:
            (reason,) = (r for r in judge(await cluster.ask(api.GetStatus()), [], 0) if r.kind == "lost-data")
            assert f"delete {DAY} --captures" in reason.message
            for dry_run in True, False:
                await cluster.ask(api.Delete(DAY, captures_only=True, dry_run=dry_run))
            await asyncio.sleep(15)
        assert not (await cluster.ask(api.GetStatus())).usage[0].lost and is_readable(cluster)
        assert cluster.judge.day(DAY).newest.is_measured == has_late_file

    simulate(scenario(), 0)


def test_a_pass_notes_where_a_large_capture_ends_since_a_smaller_form_may_be_compacted():
    async def scenario():
        (receipt,) = (await published()).judge.receipts(DAY)
        stored = receipt.segment.stored
        large = replace(stored, stripes=tuple(replace(one, sizes=(2**25,)) for one in stored.stripes))
        assert reach_of([replace(receipt, segment=replace(receipt.segment, stored=large))]) == {1: 20}

    simulate(scenario(), 0)
