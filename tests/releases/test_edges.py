"""The migration keeps every capture that it has room for, whether or not it can read it."""

import asyncio
from types import SimpleNamespace

import pytest
import xxhash

from hypersum.errors import DiskFull, HypersumError, Refused
from hypersum.format1.importing import Importer
from hypersum.format1.migration import Migration
from hypersum.plan.stored import Ref
from hypersum.protocol import api
from hypersum.protocol.messages import ImportCapture
from hypersum.store.blob_names import owner_of
from tests.client.commands import Traffic
from tests.releases import edges
from tests.releases.edges import AFTER, AMBIGUOUS, BEFORE, EARLY, FILES, LARGE, LATE, PACKETS
from tests.releases.history import EXPIRED, MISCOUNTED, NEXT
from tests.releases.simulated import OldCluster
from tests.simulation.disks import _Draft
from tests.simulation.loop import simulate
from tests.support.releases.edges import EDGES, folder, send  # noqa: F401


def with_disks_used(share, zones="abc"):
    sizes = OldCluster(EDGES, "abc").disks.values()
    used = max(sum(len(data) for data, _ in disk.blobs.values()) for disk in sizes)
    cluster = OldCluster(EDGES, zones, disk_bytes=int(used / share))
    cluster.start_some(range(3))
    return cluster


def test_it_needs_room_for_a_few_files_and_not_for_a_day():
    async def scenario():
        await (cluster := with_disks_used(0.68)).migrated()
        assert [await cluster.kept(day) for day in (EARLY, LARGE, LATE)] == [[True] * FILES] * 3

    simulate(scenario(), 0)


def test_full_disks_cost_only_the_oldest_published_captures():
    async def scenario():
        await (cluster := with_disks_used(0.92)).migrated()
        assert [sum(await cluster.kept(day)) for day in (EARLY, LARGE, LATE)] == [0, FILES, FILES]
        for request in api.Publish(EARLY), api.Rebuild(LARGE), api.Rebuild(LATE):
            assert (await cluster.reach(request)).included_packets == FILES * PACKETS

    simulate(scenario(), 0)


@pytest.mark.parametrize(("share", "zones"), [(0.92, "abca"), (1.02, "abc")])
def test_disks_that_are_full_with_a_node_absent_or_a_quota_too_low_cost_no_capture(share, zones, caplog):
    async def scenario():
        assert "are full" in await with_disks_used(share, zones).halt_after(90)
        assert "go early" not in caplog.text

    simulate(scenario(), 0)


def test_a_capture_that_expired_out_of_turn_takes_no_other_with_it():
    async def scenario():
        await (cluster := with_disks_used(0.1)).migrated()
        await asyncio.sleep(60)
        assert await cluster.kept(AFTER) == [True, False, True]
        assert not any(usage.lost for usage in (await cluster.migrated()).usage)
        with pytest.raises(HypersumError, match="no longer kept"):
            await cluster.ask(api.Rebuild(AFTER))
        await send(cluster, "late.pcap", Traffic(AFTER, seed=2).pcap())
        assert (await cluster.reach(api.Publish(AFTER))).included_packets == 910

    simulate(scenario(), 0)


def test_a_receipt_that_had_expired_before_it_fails_no_housekeeping(caplog):
    """Such a receipt names no upload."""

    async def scenario():
        await (cluster := with_disks_used(0.1)).migrated()
        assert await cluster.kept(AFTER) == [True, False, True]
        await cluster.ask(api.Delete(AFTER, captures_only=True))
        await asyncio.sleep(60)
        assert "housekeeping failed" not in caplog.text

    simulate(scenario(), 0)


def test_a_capture_that_this_release_refuses_is_kept_and_counts_as_it_did():
    async def scenario():
        await (cluster := with_disks_used(0.1)).migrated()
        with pytest.raises(Refused):
            await send(cluster, "again.pcap", edges.ambiguous())
        await cluster.crash(cluster.members[2], 1, cluster.disks[cluster.members[2]].empty)
        await asyncio.sleep(120)
        assert cluster.copies_of(edges.ambiguous()) == 3
        assert not any(usage.lost for usage in (await cluster.migrated()).usage)
        assert (await cluster.reach(api.Rebuild(AMBIGUOUS))).included_packets == 201

    simulate(scenario(), 0)


def test_a_capture_that_was_lost_before_it_is_healed_by_its_tap():
    async def scenario():
        cluster, data = OldCluster(EDGES, "abc"), edges.padded(EARLY, 3)
        for disk in cluster.disks.values():
            disk.swap({name: blob for name, blob in disk.blobs.items() if blob[0] != data})
        cluster.start_some(range(3))
        assert [usage.day for usage in (await cluster.migrated()).usage if usage.lost] == [EARLY]
        assert (await send(cluster, "again.pcap", data)).duplicate
        await cluster.crash(await cluster.coordinator(), 5)
        await asyncio.sleep(60)
        assert cluster.copies_of(data) == 3
        assert not any(usage.lost for usage in (await cluster.migrated()).usage)
        assert (await cluster.reach(api.Rebuild(EARLY))).included_packets == FILES * PACKETS

    simulate(scenario(), 0)


def test_a_copy_whose_damage_the_parser_meets_first_gives_way_to_the_next():
    sound, taken = bytes(range(256)) * 20_000, []
    copies = {"0": b"damage" + sound[6:], "1": sound}

    async def upload(_tap, _name, read, _size, **_):
        chunks = [await read()]
        if chunks[0].startswith(b"damage"):
            raise Refused("a record's lengths make no sense")
        while chunks[-1]:
            chunks.append(await read())
        taken.append(b"".join(chunks))

    async def read(nodes, call):
        return copies[nodes[0]][call.ref.offset :][: call.ref.size]

    importer = Importer(SimpleNamespace(upload=upload, storage=None, follower=None))
    importer._read = read
    call = ImportCapture(
        "", "", Ref("day/1-a.capture", ("0", "1"), 0, len(sound)), (), xxhash.xxh3_128_digest(sound)
    )
    assert asyncio.run(importer.on_import_capture(call)) is None
    assert taken == [sound]


async def without_room_for_the_second_matrix(monkeypatch):
    """Return a cluster that has copied some of that day's tiles, and what makes room for the rest."""
    cluster, copy, copied = OldCluster("0.4.0-history", "abcabc"), Importer.on_copy_old_blob, []

    async def copy_a_few(importer, call):
        if call.blob.startswith(MISCOUNTED) and len(copied) >= 3:
            await asyncio.sleep(0.1)
            raise DiskFull("no room")
        copied.extend([call] * call.blob.startswith(MISCOUNTED))
        return await copy(importer, call)

    async def copy_all(importer, call):
        copied.extend([call] * call.blob.startswith(MISCOUNTED))
        return await copy(importer, call)

    way = [copy_a_few]
    monkeypatch.setattr(Importer, "on_copy_old_blob", lambda *arguments: way[0](*arguments))
    monkeypatch.setattr(Migration, "_is_stuck", lambda *_: True)
    cluster.start_some(range(6))
    assert "full" in await cluster.halt_after(30)
    return cluster, lambda: way.insert(0, copy_all), copied


def test_a_day_that_waits_for_room_keeps_its_old_tiles_while_later_days_go_on(monkeypatch):
    async def scenario():
        old = tiles_of(OldCluster("0.4.0-history", "abcabc"), MISCOUNTED)
        cluster, *_ = await without_room_for_the_second_matrix(monkeypatch)
        assert NEXT in [day.day for day in (await cluster.ask(api.GetStatus())).days]
        assert old <= tiles_of(cluster, MISCOUNTED)

    simulate(scenario(), 0)


def test_the_next_coordinator_uses_the_copies_that_the_last_one_made(monkeypatch):
    async def scenario():
        cluster, make_room, copied = await without_room_for_the_second_matrix(monkeypatch)
        await cluster.crash(await cluster.coordinator(), 5)
        make_room()
        assert not any(usage.lost for usage in (await cluster.migrated()).usage)
        assert len({call.ref.blob for call in copied}) == len(copied) > 3

    simulate(scenario(), 0)


def test_no_two_days_share_an_owner_since_one_would_explain_the_other_away_after_a_restore():
    async def scenario():
        (cluster := OldCluster("0.4.0-history", "abcabc")).start_some(range(6))
        await cluster.migrated()
        owners = [set(map(owner_of, tiles_of(cluster, day))) for day in (EXPIRED, MISCOUNTED, NEXT)]
        assert all(owners) and len(set().union(*owners)) == sum(map(len, owners))

    simulate(scenario(), 0)


def tiles_of(cluster, day):
    names = (name for disk in cluster.disks.values() for name in disk.blobs)
    return {name for name in names if name.startswith(day) and ".tile" in name}


def test_waiting_for_one_full_disk_does_not_fill_the_others(monkeypatch):
    async def scenario():
        cluster, commit = OldCluster(EDGES, "abc"), _Draft.commit

        def commit_unless_full(draft, name, **options):
            if ".tile" in name and draft._disk.node == "2":
                raise DiskFull("no room")
            commit(draft, name, **options)

        monkeypatch.setattr(_Draft, "commit", commit_unless_full)
        old = tiles_of(cluster, BEFORE)
        cluster.start_some(range(3))
        assert "waits" in await cluster.halt_after(60)
        assert len(tiles_of(cluster, BEFORE)) <= 2 * len(old)

    simulate(scenario(), 0)


def test_a_migrated_day_that_lacks_a_tile_keeps_its_captures_on_full_disks(monkeypatch):
    """0.5.0 left such a day its note of a clean audit, and no audit runs until the migration ends."""

    async def scenario():
        migrate_day, stuck = Migration._migrate_day, []

        async def all_but_one(migration, disks, name, *rest, **named):
            if name == LATE:
                raise DiskFull("no room")
            await migrate_day(migration, disks, name, *rest, **named)

        monkeypatch.setattr(Migration, "_migrate_day", all_but_one)
        monkeypatch.setattr(Migration, "_is_stuck", lambda *_: bool(stuck))
        cluster = with_disks_used(0.1)
        assert "are full" in await cluster.halt_after(60)
        lost = min(tiles_of(cluster, EARLY))
        for disk in cluster.disks.values():
            disk.swap({name: blob for name, blob in disk.blobs.items() if name != lost})
        stuck.append(True)
        await asyncio.sleep(30)
        monkeypatch.setattr(Migration, "_migrate_day", migrate_day)
        await cluster.migrated()
        assert [sum(await cluster.kept(day)) for day in (EARLY, LARGE)] == [FILES, 0]
        assert (await cluster.reach(api.Rebuild(EARLY))).included_packets == FILES * PACKETS

    simulate(scenario(), 0)
