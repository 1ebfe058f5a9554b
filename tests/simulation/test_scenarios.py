"""Bugs that a seed once found, as short schedules that don't depend on one."""

import asyncio
import lzma
from collections import Counter
from unittest.mock import patch

import pytest

from hypersum.client.upload.machine import NODE_FAULTS
from hypersum.control.rounds.runner import Runner
from hypersum.errors import Unavailable
from hypersum.node.ingest import Ingest
from hypersum.plan.stored import CAPTURES
from hypersum.protocol import api
from hypersum.protocol.config import Settings
from hypersum.protocol.uploads import CountPiece
from tests.simulation.captures import file_of
from tests.simulation.loop import DAY, simulate
from tests.simulation.network import CATALOG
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
    survivor = await cluster.coordinator()
    await asyncio.gather(
        *(cluster.crash(member, lasting_s) for member in cluster.members if member != survivor)
    )
    cluster.disks[survivor].swap({})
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
        cluster.lose_everywhere(lost)
        await cluster.blackout(None, 1)
        async with asyncio.timeout(60):
            while [snapshot.version for snapshot in cluster.judge.day(DAY).snapshots] != [2]:
                await asyncio.sleep(1)
            await cluster.all_copies_are_back()

    simulate(scenario(), 0)


def test_receipts_leave_the_catalog_only_for_a_full_set_of_copies(monkeypatch):
    monkeypatch.setattr("hypersum.store.index.ARCHIVE_RECEIPTS", 1)

    async def scenario():
        cluster = Cluster(FILES, "aaa", Settings(keep_versions_s=10, audit_every_s=1))
        await cluster.start_all()
        for file in FILES:
            await cluster.send(file)
        await lose_the_survivors_disk(cluster, 20)

    simulate(scenario(), 0)


def test_a_coordinator_deposed_while_a_round_waits_for_the_catalog_steps_down():
    async def scenario():
        cluster = Cluster(FILES, "aaa", Settings())
        await cluster.start_all()
        await cluster.send(FILES[0])
        member = await cluster.coordinator()
        election = cluster.host(member).node.election
        cluster.network.cut.add((member.address, CATALOG))
        election.coordinator.index.evict(DAY)
        await asyncio.sleep(15)
        assert election.coordinator is None

    simulate(scenario(), 0)


def test_lost_leaves_do_not_keep_their_capture_for_ever():
    async def scenario():
        cluster = Cluster(FILES, "aaa", Settings(keep_captures_s=0, audit_every_s=1))
        await cluster.start_all()
        await cluster.send(FILES[0])
        cluster.lose_everywhere(".leaves-")
        async with asyncio.timeout(60):
            await cluster.publish(api.Publish, DAY)
            while not cluster.judge.day(DAY).expired:
                await asyncio.sleep(1)
        assert not cluster.judge.broken

    simulate(scenario(), 0)


def test_an_upload_that_loses_its_copies_before_a_recount_is_sent_again():
    async def scenario():
        longer = file_of(0, start_s=0, packets=9)
        cluster = Cluster([FILES[0], longer], "aaa", Settings())
        await cluster.start_all()
        await cluster.send(FILES[0])
        offer, spoiled = Ingest._offer, []

        async def lose_its_copies_once(ingest, call, *rest):
            verdict = await offer(ingest, call, *rest)
            if verdict.recounts and not spoiled:
                cluster.lose_everywhere(call.segment.upload)
                spoiled.append(call.segment.upload)
            return verdict

        with patch.object(Ingest, "_offer", lose_its_copies_once):
            await cluster.send(longer)
        assert cluster.judge.receipts(DAY)[-1].segment.upload != spoiled[0]
        await cluster.publish(api.Publish, DAY)
        assert not cluster.judge.broken and cluster.judge.covered(DAY) == [FILES[0], longer]

    simulate(scenario(), 0)


@pytest.mark.parametrize("fault", ["empty", "rot"])
def test_an_upload_goes_on_though_a_disk_loses_many_of_its_pieces(fault):
    async def scenario():
        file = file_of(0, start_s=0, packets=130, cells=5)
        await (cluster := Cluster([file], "abcabc", Settings(), piece_bytes=256)).start_all()
        host, disk = cluster.host(cluster.members[4]), cluster.disks[cluster.members[4]]
        count, failures = host.handlers[CountPiece], []

        async def spoil_first(call):
            if len(failures) < NODE_FAULTS:
                failures.append(disk.lose(CAPTURES) if fault == "empty" else disk.rot())
            return await count(call)

        host.handlers[CountPiece] = spoil_first
        assert (await cluster.send_once(file)).packets == 130 and len(failures) == NODE_FAULTS
        await cluster.publish(api.Rebuild, DAY)
        assert not cluster.judge.broken

    simulate(scenario(), 0)


def test_a_rebuild_counts_a_capture_whole_that_is_sent_again_in_other_pieces_between_two_of_its_tries():
    async def scenario():
        file, lead, tries = file_of(0, start_s=0, packets=130, cells=5), Runner.lead, []
        await (cluster := Cluster([file], "abcabc", Settings(), piece_bytes=1024)).start_all()
        await cluster.send(file)

        async def fail_once(rounds, band):
            tries.append(band)
            if len(tries) > 1:
                return await lead(rounds, band)
            cluster.lose_everywhere(CAPTURES)
            await cluster.send(file, form=lzma.compress)
            raise Unavailable("no lead answers")

        with patch.object(Runner, "lead", fail_once):
            await asyncio.wait_for(cluster.publish(api.Rebuild, DAY), 60)
        assert (cluster.judge.day(DAY).publication.packets, cluster.judge.broken) == (130, [])

    simulate(scenario(), 0)


def test_uploads_that_end_together_share_their_commits():
    async def scenario():
        files = [file_of(stream, start_s=0, packets=1) for stream in range(40)]
        await (cluster := Cluster(files, "abcabc", Settings())).start_all()
        routes = Counter()
        cluster.network.note = lambda _, __, route, ___: routes.update([route])
        await asyncio.gather(*map(cluster.send, files))
        assert routes["commit"] < len(files) and not cluster.judge.broken

    simulate(scenario(), 0)


def test_a_node_that_is_cut_off_stops_taking_tokens_within_a_minute():
    async def scenario():
        cluster = Cluster(FILES, "abca", Settings())
        await cluster.start_all()
        *others, own = (member.address for member in cluster.members)
        follower = cluster.network.hosts[own].node.follower
        assert follower.token("token").role == "admin"
        cluster.network.cut |= {link for other in others for link in ((own, other), (other, own))}
        await asyncio.sleep(60.1)
        with pytest.raises(Unavailable):
            follower.token("token")

    simulate(scenario(), 0)
