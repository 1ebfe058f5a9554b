"""Restores after machines were replaced or days deleted, on simulated nodes."""

import asyncio
from unittest.mock import patch

import pytest

from hypersum.control import admin, janitor
from hypersum.control.deletion import Crossings
from hypersum.control.expiry import Expiry
from hypersum.control.recovery import Recovery
from hypersum.errors import Busy, HypersumError, Refused, Unavailable
from hypersum.node.transport import Peers
from hypersum.plan.day import Day
from hypersum.protocol import api
from hypersum.protocol.config import Settings
from hypersum.protocol.messages import Join
from hypersum.store.books import Books
from tests.simulation.captures import file_of
from tests.simulation.loop import DAY, simulate
from tests.simulation.restores import Restored

NEXT_DAY = "2027-01-05"
FILES = [file_of(stream, start_s=0, packets=5) for stream in range(1, 9)]
GROWING = {count: file_of(0, start_s=86400 - 5, packets=count) for count in (4, 7, 9, 12)}


async def started(zones="abca", **settings):
    cluster = Restored([*FILES, *GROWING.values()], zones, Settings(audit_every_s=1, **settings))
    await cluster.start_all()
    return cluster


async def publish(cluster, files, *days):
    for file in files:
        await cluster.send(file)
    for day in days:
        await cluster.publish(api.Publish, day)


async def delete(cluster, day):
    await cluster.ask(api.Delete(day))
    cluster.judge.acknowledged.clear()


async def restored(cluster, backup=None):
    async with asyncio.timeout(90):
        await cluster.restore(backup or {})
    cluster.judge.on_restored()
    return cluster.judge


def packets(judge):
    return [judge.day(day).packets for day in (DAY, NEXT_DAY)]


@pytest.mark.parametrize("with_backup", [False, True])
@pytest.mark.parametrize("expired", [False, True])
def test_copies_are_found_on_the_heirs_of_nodes_that_the_catalog_has_forgotten(expired, with_backup):
    async def scenario():
        cluster = Restored(FILES, "abc" * 5, Settings(audit_every_s=1, data_stripes=2))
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
            while not await cluster.ask(api.Drain(member.id)):
                await asyncio.sleep(0.5)
            cluster.host(member).kill(silent=False)
            cluster.members.remove(member)
        cluster.members += everyone[12:]
        await asyncio.sleep(10)  # Until the nodes have noted how many they are.
        await cluster.lose_the_catalog({})
        judge = await restored(cluster, backup)
        assert (judge.day(DAY).published, judge.day(DAY).last_version) == (len(FILES), 1)
        async with asyncio.timeout(90):
            for member in old if with_backup else ():  # The backup has them in service.
                await cluster.ask(api.Drain(member.id))
            if not expired:
                await cluster.publish(api.Rebuild, DAY)
            await asyncio.sleep(5)
            await cluster.all_copies_are_back()
        assert not judge.broken

    simulate(scenario(), 0)


def test_a_matrix_is_not_dropped_because_its_holders_are_silent_for_a_moment():
    async def scenario():
        cluster, call, reads = await started(), Peers.call, []

        async def failing(peers, address, message, *arguments, **options):
            if ".pages" in repr(message) and len(reads) < 3:
                reads.append(address)
                raise Unavailable("no answer")
            return await call(peers, address, message, *arguments, **options)

        await publish(cluster, FILES[:1], DAY)
        await cluster.ask(api.Delete(DAY, captures_only=True))
        await cluster.lose_the_catalog({})
        with patch.object(Peers, "call", failing):
            judge = await restored(cluster)
        assert reads and judge.day(DAY).published == 1

    simulate(scenario(), 0)


@pytest.mark.parametrize("data_stripes", [1, 4])
def test_a_leftover_note_does_not_wait_for_a_node_that_is_gone(data_stripes):
    async def scenario():
        cluster = await started("abcabc", data_stripes=data_stripes)
        while "5" not in str(
            cluster.judge.receipts(DAY) and cluster.judge.receipts(DAY)[0].stored.whole.holders
        ):
            await cluster.send(FILES[0])
        notes = {
            disk: {name: blob for name, blob in disk.blobs.items() if ".noted" in name}
            for disk in cluster.disks.values()
        }
        await publish(cluster, [], DAY)
        await cluster.ask(api.Delete(DAY, captures_only=True))
        await asyncio.sleep(20)
        backup = await cluster.ask(api.Backup())
        cluster.host(cluster.members[5]).kill(silent=True)
        await cluster.lose_the_catalog({})
        for disk, blobs in notes.items():
            disk.blobs |= blobs
        assert (await restored(cluster, backup)).day(DAY).published == 1

    simulate(scenario(), 0)


@pytest.mark.parametrize("emptied", [False, True])
def test_a_restore_waits_for_the_last_holder_when_two_disks_are_spoiled(emptied):
    async def scenario():
        cluster = await started("abcabc")
        await publish(cluster, FILES[:1], DAY)
        await cluster.ask(api.Delete(DAY, captures_only=True))
        await asyncio.sleep(20)
        last, *spoiled = (cluster.members[int(node)] for node in cluster.judge.day(DAY).archive.ref.holders)
        await cluster.lose_the_catalog({})
        for member in last, *spoiled:
            cluster.host(member).kill(silent=False)
        for disk in map(cluster.disks.get, spoiled):
            disk.blobs = {
                name: (b"?" + data[1:], end) for name, (data, end) in disk.blobs.items() if not emptied
            }
            disk.label = None if emptied else disk.label
        for member in spoiled:
            cluster.start(member)
        await asyncio.sleep(10)
        with pytest.raises(HypersumError, match="2 more have new, old or damaged disks"):
            await cluster.ask(api.Restore())
        cluster.start(last)
        assert (await restored(cluster)).day(DAY).published == 1

    simulate(scenario(), 0)


@pytest.mark.parametrize("finished", [False, True])
def test_drained_nodes_that_are_still_on_do_not_hide_absent_ones(finished):
    async def scenario():
        cluster = await started("abc" * 3)
        await cluster.send(FILES[0])
        for member in cluster.members[3:6]:
            while not await cluster.ask(api.Drain(member.id)) and finished:
                await asyncio.sleep(0.5)
        await asyncio.sleep(10)
        await cluster.lose_the_catalog({})
        for member in cluster.members[6:]:
            cluster.host(member).kill(silent=False)
        await asyncio.sleep(10)
        with pytest.raises(HypersumError, match=r"3 of the cluster's \d nodes are absent"):
            await cluster.ask(api.Restore())

    simulate(scenario(), 0)


def test_a_node_may_join_while_a_restore_takes_its_inventory():
    async def scenario():
        cluster, take = await started(), Recovery._take_inventory
        await publish(cluster, FILES[:1], DAY)
        cluster.host(late := cluster.members[3]).kill(silent=False)
        await cluster.lose_the_catalog({})

        async def join_first(recovery):
            if cluster.host(late).process.dead:
                recovery._heartbeat.join(Join(late, restarted=True))
                cluster.start(late)
            await take(recovery)

        with patch.object(Recovery, "_take_inventory", join_first):
            [status] = await cluster.ask(api.Restore())
        assert status.published == 1

    simulate(scenario(), 0)


def test_lost_pages_are_reported():
    async def scenario():
        cluster = await started()
        await publish(cluster, FILES[:1], DAY)
        await cluster.ask(api.Delete(DAY, captures_only=True))
        for disk in cluster.disks.values():
            disk.blobs = {name: blob for name, blob in disk.blobs.items() if ".pages" not in name}
        await cluster.blackout(None, 1)
        await asyncio.sleep(15)
        [usage] = (await cluster.ask(api.GetStatus())).usage
        assert [name.partition(".")[2] for name in usage.lost] == ["pages"]

    simulate(scenario(), 0)


def test_an_early_copy_is_not_acknowledged_for_a_day_that_was_deleted_with_its_packets():
    async def scenario():
        cluster = await started()
        await publish(cluster, [GROWING[9], GROWING[7]], DAY, NEXT_DAY)
        await delete(cluster, NEXT_DAY)
        assert isinstance(await cluster.send_once(GROWING[7]), Refused)

    simulate(scenario(), 0)


def test_a_half_deleted_upload_does_not_replace_a_whole_one():
    async def scenario():
        cluster = await started(data_stripes=1)
        await cluster.send(FILES[0])
        first = cluster.judge.receipts(DAY)[0].stored.whole
        disk = cluster.judge.disks[first.holders[0]]
        missed = dict(disk.blobs)
        await cluster.send(FILES[0])
        await asyncio.sleep(20)
        kept, old = cluster.judge.receipts(DAY)[0].stored, dict(cluster.stored.sealed)
        await asyncio.sleep(5)
        await cluster.lose_the_catalog(old)
        disk.blobs |= missed
        assert (await restored(cluster)).receipts(DAY)[0].stored == kept

    simulate(scenario(), 0)


@pytest.mark.parametrize(("day", "left"), [(DAY, [0, 4]), (NEXT_DAY, [5, 0])])
def test_a_capture_across_midnight_does_not_bring_back_the_day_that_was_deleted(day, left):
    async def scenario():
        cluster = await started()
        await publish(cluster, [GROWING[7], GROWING[9]], DAY, NEXT_DAY)
        backup = await cluster.ask(api.Backup())
        await delete(cluster, day)
        assert isinstance(await cluster.send_once(GROWING[9]), Refused)  # This leaves a note too.
        await cluster.lose_the_catalog({})
        judge = await restored(cluster, backup)
        assert packets(judge) == left and judge.day(day).last_version == 1 and not judge.broken

    simulate(scenario(), 0)


@pytest.mark.parametrize("seed", range(3))
@pytest.mark.parametrize("day", [DAY, NEXT_DAY])
def test_a_capture_across_midnight_that_filled_a_deleted_day_is_restored_with_its_relatives(day, seed):
    async def scenario():
        cluster = await started()
        await publish(cluster, [GROWING[9]], DAY, NEXT_DAY)
        await cluster.ask(api.Delete(DAY, captures_only=True))
        await delete(cluster, day)
        await publish(cluster, map(GROWING.get, (9, 4, 12)))
        await cluster.lose_the_catalog({})
        judge = await restored(cluster)
        async with asyncio.timeout(60):
            await publish(cluster, [], DAY, NEXT_DAY)
        assert packets(judge) == [5, 7] and not judge.broken

    simulate(scenario(), seed)


def test_a_day_that_an_earlier_release_deleted_gets_its_marker():
    def as_released(books, name):
        books.rewrite(Day(name, last_version=books.day(name).last_version))

    async def scenario():
        cluster = await started()
        await publish(cluster, [GROWING[9]], DAY, NEXT_DAY)
        backup = await cluster.ask(api.Backup())
        with patch.object(Books, "delete", as_released):
            await delete(cluster, NEXT_DAY)
        await asyncio.sleep(10)
        await cluster.lose_the_catalog({})
        assert packets(await restored(cluster, backup)) == [5, 0]

    simulate(scenario(), 0)


def test_a_capture_across_midnight_is_archived_though_its_upload_was_cut_short():
    async def scenario():
        cluster = await started()
        await publish(cluster, FILES[:1], DAY)
        await delete(cluster, DAY)
        with patch.object(Crossings, "archive", side_effect=Busy("the coordinator has changed")):
            assert await cluster.send_once(GROWING[9]) is None
        await publish(cluster, [], DAY, NEXT_DAY)
        await asyncio.sleep(10)
        await cluster.lose_the_catalog({})
        judge = await restored(cluster)
        assert packets(judge) == [5, 4] and judge.day(NEXT_DAY).published == 1

    simulate(scenario(), 0)


async def refilled_but_not_archived(day):
    """Return a cluster in which the longest version has filled a deleted day, and its upload then failed."""
    cluster = await started()
    await publish(cluster, [GROWING[12]], DAY, NEXT_DAY)
    await delete(cluster, day)
    with patch.object(Crossings, "archive", side_effect=Busy("the coordinator has changed")):
        assert await cluster.send_once(GROWING[12]) is None
    return cluster


@pytest.mark.parametrize("seed", range(5))
@pytest.mark.parametrize("early", [4, 9])
def test_an_early_copy_is_restored_with_the_unacknowledged_longer_file_that_it_rests_on(early, seed):
    async def scenario():
        cluster = await refilled_but_not_archived(DAY)
        await cluster.send(GROWING[early])
        await cluster.lose_the_catalog({})
        assert packets(await restored(cluster)) == [5, 7]

    simulate(scenario(), seed)


@pytest.mark.parametrize("seed", range(3))
def test_a_new_coordinator_archives_the_longer_file_in_a_day_that_the_early_copy_skips(seed, monkeypatch):
    monkeypatch.setattr(Expiry, "archive_if_due", lambda *_: asyncio.sleep(0))  # It might come first.

    async def scenario():
        cluster = await refilled_but_not_archived(NEXT_DAY)
        await cluster.crash(await cluster.coordinator(), 5)
        await cluster.send(GROWING[9])
        await cluster.lose_the_catalog({})
        assert packets(await restored(cluster)) == [5, 7]

    simulate(scenario(), seed)


def test_a_day_takes_no_file_and_loses_no_blob_until_its_deletion_is_marked():
    async def fail(state, name):
        if state.books.day(name).is_unmarked:
            raise Unavailable("too few nodes are up")

    async def scenario():
        cluster = await started()
        await publish(cluster, FILES[:1], DAY)
        with patch.object(admin, "store_marker", fail), patch.object(janitor, "store_marker", fail):
            while cluster.judge.day(DAY).receipts:
                with pytest.raises(Unavailable):
                    await cluster.ask_once(api.Delete(DAY))
                await asyncio.sleep(1)
            await asyncio.sleep(20)
            assert await cluster.send_once(FILES[1]) is None
            assert any(".manifest" in name for name in cluster.judge.held())
        for _ in range(2):  # The janitor writes it, and again when every copy is lost.
            await asyncio.sleep(20)
            assert [name.partition(".")[2] for name in cluster.judge.held()] == ["deleted"]
            for disk in cluster.disks.values():
                disk.blobs = {}

    simulate(scenario(), 0)
