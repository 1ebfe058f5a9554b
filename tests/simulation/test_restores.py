"""`cluster restore` brings back all that anyone was told, or refuses. The judge compares every receipt."""

import asyncio
import dataclasses
from contextlib import suppress
from types import SimpleNamespace
from unittest.mock import patch

import pytest
from msgspec.structs import replace

from hypersum.control.nodes.heartbeat import Heartbeats
from hypersum.control.restore import survey
from hypersum.control.restore.found_journal import FoundJournal
from hypersum.control.rounds.runner import Runner
from hypersum.errors import Busy, HypersumError, Unavailable
from hypersum.node.ingest import Ingest
from hypersum.node.transport import Peers
from hypersum.plan.stored import CAPTURES
from hypersum.protocol import api
from hypersum.protocol.config import Settings
from hypersum.protocol.messages import Admit, Join, Read
from hypersum.store.blob_names import JOURNAL
from hypersum.store.index import DayIndex
from tests.simulation.loop import DAY, simulate
from tests.simulation.restores import Restored
from tests.support.simulation.restores import FILES, GROWING, is_whole, publish, restored, started


async def published_without_captures(zones="abca"):
    await publish(cluster := await started(zones), FILES[:1], DAY)
    await cluster.ask(api.Delete(DAY, captures_only=True))
    return cluster


def test_an_offer_from_before_the_restore_that_comes_again_after_it_changes_nothing():
    async def scenario():
        cluster = await started()
        with patch.object(Ingest, "_offer", autospec=True, side_effect=Ingest._offer) as offers:
            await cluster.send(FILES[0])
        await cluster.lose_the_catalog({})
        kept = (judge := await restored(cluster)).receipts(DAY)
        with pytest.raises(Busy, match="given up on"):
            await cluster.ask_once(Admit("0", offers.call_args.args[1]))
        assert judge.receipts(DAY) == kept

    simulate(scenario(), 0)


def test_a_restore_that_fails_says_so_to_all_who_wait_for_it_and_can_be_run_again():
    async def fail(*_):
        await asyncio.sleep(1)
        raise Busy("a node didn't answer")

    async def scenario():
        await publish(cluster := await started(), FILES[:2])
        await cluster.lose_the_catalog({})
        await asyncio.sleep(5)  # Until every node has joined.
        with patch.object(FoundJournal, "catch_up", fail):
            calls = (cluster.ask_once(api.Restore()) for _ in range(2))
            answers = await asyncio.gather(*calls, return_exceptions=True)
        assert all("a node didn't answer" in str(answer) for answer in answers)
        await restored(cluster)
        await is_whole(cluster, 10)

    simulate(scenario(), 0)


@pytest.mark.parametrize("commits", range(1, 14))
@pytest.mark.parametrize("old", [False, True], ids=["empty", "old"])
def test_a_coordinator_is_killed_at_each_commit_of_a_restore(old, commits):
    async def scenario():
        await publish(cluster := await started(), FILES[:1], DAY)
        left = dict(cluster.stored.sealed) if old else {}
        await publish(cluster, [FILES[1], GROWING[9]], DAY)
        await asyncio.sleep(5)
        await cluster.lose_the_catalog(left)
        with patch("hypersum.store.commits.MAX_COMMIT_KEYS", 8):
            crash = asyncio.ensure_future(cluster.crash_in_restore(commits, lasting_s=3))
            await restored(cluster)
            await crash
        assert cluster.judge.day(DAY).publication.version == 2
        await is_whole(cluster, 15, api.Rebuild)

    simulate(scenario(), 0)


@pytest.mark.parametrize("emptied", [False, True])
def test_a_capture_is_restored_though_a_holders_disk_goes_bad_during_the_restore(emptied):
    async def scenario():
        await publish(cluster := await started(), FILES[:1])
        stripe, read = cluster.judge.receipts(DAY)[0].stored.stripes[0], FoundJournal.catch_up
        disk = cluster.judge.copies.disks[min(cluster.judge.copies.spared[stripe.shard(0)])]
        await cluster.lose_the_catalog({})

        async def spoil_first(*arguments):
            disk.lose("") if emptied else disk.rot()
            return await read(*arguments)

        with patch.object(FoundJournal, "catch_up", spoil_first):
            await restored(cluster)
        await is_whole(cluster, 5, api.Rebuild)

    simulate(scenario(), 0)


@pytest.mark.parametrize("with_backup", [False, True])
@pytest.mark.parametrize("expired", [False, True])
def test_copies_are_found_after_every_worker_was_replaced(expired, with_backup):
    async def scenario():
        cluster = Restored(FILES, "abc" * 5, Settings(audit_every_s=1), piece_bytes=1024)
        everyone, old = cluster.members, cluster.members[3:12]
        cluster.members = everyone[:12]
        await cluster.start_all()
        await publish(cluster, FILES, DAY)
        if expired:
            await cluster.ask(api.Delete(DAY, captures_only=True))
        backup = await cluster.ask(api.Backup()) if with_backup else {}
        for member in everyone[12:]:
            cluster.start(member)
        for member in old:
            await cluster.retire(member)
            cluster.members.remove(member)
        cluster.members += everyone[12:]
        await cluster.lose_the_catalog({})
        judge = await restored(cluster, backup)
        assert (judge.day(DAY).published, judge.day(DAY).last_version) == (len(FILES), 1)
        await is_whole(cluster, 40, api.Publish if expired else api.Rebuild)
        await asyncio.wait_for(cluster.all_copies_are_back(), 90)

    simulate(scenario(), 0)


def test_nothing_is_dropped_because_its_holders_are_silent_for_a_moment():
    async def scenario():
        cluster, call, reads = await published_without_captures(), Peers.call, []

        async def failing(peers, address, message):
            if isinstance(message, Read) and reads.count(message.ref.blob) < 3:
                reads.append(message.ref.blob)
                raise Unavailable("no answer")
            return await call(peers, address, message)

        await cluster.lose_the_catalog({})
        with patch.object(Peers, "call", failing):
            judge = await restored(cluster)
        assert reads and judge.day(DAY).published == 1

    simulate(scenario(), 0)


def test_a_restore_waits_for_no_node_that_is_gone_because_of_blobs_that_were_let_go():
    async def scenario():
        await publish(cluster := await started("abcabc"), FILES[:1], DAY)
        leftovers = {disk: dict(disk.blobs) for disk in cluster.disks.values()}
        await cluster.ask(api.Delete(DAY, captures_only=True))
        await asyncio.sleep(20)
        backup = await cluster.ask(api.Backup())
        cluster.host(cluster.members[5]).kill(silent=True)
        await cluster.lose_the_catalog({})
        for disk, blobs in leftovers.items():
            disk.blobs |= blobs
        day = (await restored(cluster, backup)).day(DAY)
        assert (day.published, day.expired) == (1, 1)

    simulate(scenario(), 0)


@pytest.mark.parametrize("is_told", [False, True])
@pytest.mark.parametrize("emptied", [False, True])
def test_a_restore_waits_for_the_last_holder_when_two_disks_are_spoiled(emptied, is_told):
    async def scenario():
        await publish(cluster := await started("abcabc"), FILES[:1], DAY)
        heartbeats = cluster.host(await cluster.coordinator()).node.election.coordinator.heartbeats
        if not is_told:  # No heartbeat tells the nodes of the journal's last batch.
            heartbeats._journal = SimpleNamespace(written=heartbeats._journal.written)
        await cluster.ask(api.Delete(DAY, captures_only=True))
        await cluster.lose_the_catalog({})
        spared = cluster.judge.copies.spared
        *earlier, end = (blob for blob in spared if blob.startswith(JOURNAL))
        last, *spoiled = (cluster.members[int(node)] for node in sorted(spared[end], reverse=True))
        if not is_told:  # Nor does a gap before it show that something is missing.
            other = next(member for member in cluster.members if member.id not in spared[end])
            cluster.disks[other].blobs |= {
                b: own for b, own in cluster.disks[last].blobs.items() if b in earlier
            }
        for member in last, *spoiled:
            cluster.host(member).kill(silent=False)
        for member in spoiled:
            cluster.disks[member].empty() if emptied else cluster.disks[member].rot()
            cluster.start(member)
        await asyncio.sleep(10)
        with pytest.raises(HypersumError, match="absent, or have new or old disks"):
            await cluster.ask(api.Restore())
        cluster.start(last)
        assert (await restored(cluster)).day(DAY).published == 1

    simulate(scenario(), 0)


@pytest.mark.parametrize("finished", [False, True])
@pytest.mark.parametrize("zones", ["abc" * 3, "abc" * 3 + "a"])
def test_drained_nodes_that_are_still_on_do_not_hide_absent_ones(zones, finished):
    async def scenario():
        await publish(cluster := await started(zones), FILES[:1])
        for member in cluster.members[3:6]:
            await (cluster.drain(member) if finished else cluster.ask(api.Drain(member.id)))
        await asyncio.sleep(10)
        await cluster.lose_the_catalog({})
        for member in cluster.members[6:9]:
            cluster.host(member).kill(silent=False)
        await asyncio.sleep(10)
        with pytest.raises(HypersumError, match=r"3 of the cluster's \d+ nodes are absent"):
            await cluster.ask(api.Restore())

    simulate(scenario(), 0)


@pytest.mark.parametrize("seed", range(3))
@pytest.mark.parametrize("with_backup", [False, True])
def test_a_restore_after_all_control_disks_were_emptied_is_refused_or_says_that_it_may_lack_some(
    with_backup, seed
):
    async def scenario():
        cluster = await started("abc" * 3)
        backup = await cluster.ask(api.Backup()) if with_backup else {}
        await publish(cluster, FILES, DAY)
        await cluster.lose_the_catalog({}, change_disk=lambda disk: disk.empty())
        with pytest.raises(HypersumError, match="--without"):
            await cluster.ask(api.Restore(backup))
        await cluster.ask(api.Restore(backup, without=3))
        status = await cluster.ask(api.GetDay(DAY))
        assert status.doubtful or (status.packets, cluster.judge.broken) == (40, [])

    simulate(scenario(), seed)


def test_a_catalog_that_has_gone_back_only_a_moment_is_restored_unaided():
    async def scenario():
        await publish(cluster := await started("abcabc"), FILES[:1])
        old = dict(cluster.stored.sealed)
        await cluster.send(FILES[1])
        await asyncio.sleep(1)
        await cluster.lose_the_catalog(old)
        await restored(cluster)
        await is_whole(cluster, 10)

    simulate(scenario(), 0)


def test_a_catalog_that_lacks_only_a_publication_since_the_last_heartbeat_is_noticed():
    async def scenario():
        await publish(cluster := await started(), FILES[:1])
        coordinator = cluster.host(await cluster.coordinator()).node.election.coordinator
        await coordinator.heartbeats.reach(coordinator.heartbeats.beats + 1)
        old = dict(cluster.stored.sealed)
        with patch.object(Heartbeats, "_beat", lambda _: asyncio.sleep(10)):
            await publish(cluster, [], DAY)
        await cluster.lose_the_catalog(old)
        assert (await restored(cluster)).day(DAY).last_version == 1

    simulate(scenario(), 0)


def test_a_node_may_join_while_a_restore_reads_the_journal():
    async def scenario():
        cluster, take = await started(), survey.list_blobs
        await publish(cluster, FILES[:1], DAY)
        cluster.host(late := cluster.members[3]).kill(silent=False)
        await cluster.lose_the_catalog({})

        async def join_first(state, folder):
            if cluster.host(late).process.dead:
                cluster.start(late)
                await state.follower.ask(Join(cluster.host(late).node.follower.me, restarted=True), 5)
            return await take(state, folder)

        with patch.object(survey, "list_blobs", join_first):
            [status] = await cluster.ask(api.Restore())
        assert status.published == 1 and not cluster.judge.broken

    simulate(scenario(), 0)


def test_a_half_deleted_upload_does_not_replace_a_whole_one():
    async def scenario():
        await publish(cluster := await started(data_stripes=1), FILES[:1])
        first = cluster.judge.receipts(DAY)[0].stored
        disk = cluster.judge.copies.disks[min(cluster.judge.copies.spared[first.stripes[0].shard(0)])]
        missed, old = dict(disk.blobs), dict(cluster.stored.sealed)
        cluster.lose_everywhere(CAPTURES)
        await cluster.send(FILES[0])
        await asyncio.sleep(20)
        assert (kept := cluster.judge.receipts(DAY)[0].stored) != first
        await cluster.lose_the_catalog(old)
        disk.blobs |= missed
        assert (await restored(cluster)).receipts(DAY)[0].stored == kept

    simulate(scenario(), 0)


async def reads_version_1(cluster):
    """After a while, in which the janitor would have deleted it."""
    await asyncio.sleep(60)
    judge, found = cluster.judge, await cluster.ask(api.FindManifest(DAY, version=1))
    [first] = (snapshot for snapshot in judge.day(DAY).snapshots if snapshot.manifest.ref == found.ref)
    assert first.packets == 5 and judge.blobs_of(first) <= judge.held() and not judge.broken


@pytest.mark.parametrize("seed", range(2))
def test_a_restore_keeps_the_last_sound_version_when_the_newest_has_lost_its_tiles(seed):
    async def scenario():
        cluster = await published_without_captures()
        judge, members = cluster.judge, cluster.members
        with patch("hypersum.control.upkeep.expiry.secured", return_value=[]):
            await publish(cluster, FILES[1:2], DAY)
            older, newer = map(judge.blobs_of, judge.day(DAY).snapshots[-2:])
            cluster.lose_everywhere(*(blob for blob in newer - older if ".tile" in blob))
            await cluster.lose_the_catalog({})
        for member in members:  # No time at all is promised to a version that a sound one has replaced.
            cluster.host(member).kill(silent=False)
        cluster.config = replace(cluster.config, settings=Settings(audit_every_s=1, keep_versions_s=0))
        for member in members:
            cluster.start(member)
        await restored(cluster)
        await reads_version_1(cluster)

    simulate(scenario(), seed)


@pytest.mark.parametrize("seed", range(2))
def test_a_restore_does_not_adopt_a_manifest_that_never_committed(seed):
    async def scenario():
        cluster = await published_without_captures()
        with patch.object(DayIndex, "point", side_effect=Unavailable("the pointer isn't swapped")):
            await cluster.send(FILES[1])
            await asyncio.sleep(5)
            missed = dict((disk := cluster.disks[cluster.members[0]]).blobs)
            assert sum(".manifest" in blob for blob in cluster.judge.copies.data) > 1
            with patch.object(Runner, "lead", side_effect=Unavailable("no lead answers")):
                await asyncio.sleep(30)  # The other holders delete that round's blobs.
                await cluster.lose_the_catalog({})
                disk.blobs |= missed
                assert (await restored(cluster)).day(DAY).last_version == 1
                await reads_version_1(cluster)
        await is_whole(cluster, 10)

    simulate(scenario(), seed)


def test_a_re_send_that_the_halted_cluster_refused_counts_once():
    async def scenario():
        await publish(cluster := await started(), FILES[:1], DAY)
        await cluster.lose_the_catalog({})
        with suppress(TimeoutError):
            assert not await asyncio.wait_for(
                cluster.send_once(dataclasses.replace(FILES[0], tap="other")), 10
            )
        await restored(cluster)
        assert (await cluster.send(dataclasses.replace(FILES[0], tap="other"))).duplicate
        await is_whole(cluster, 5)

    simulate(scenario(), 0)


def test_lost_pages_are_reported():
    async def scenario():
        cluster = await published_without_captures()
        cluster.lose_everywhere(".pages")
        await cluster.blackout(None, 1)
        await asyncio.sleep(15)
        [usage] = (await cluster.ask(api.GetStatus())).usage
        assert [name.partition(".")[2].partition("-")[0] for name in usage.lost] == ["pages"] * 2

    simulate(scenario(), 0)
