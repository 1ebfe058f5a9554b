"""Bringing stored data apart over machines takes only spare room, and costs no capture."""

import asyncio
from functools import cache
from unittest.mock import patch

import pytest

from hypersum.control.audit.copy_check import are_in_place
from hypersum.control.state.spreading import SpreadingRoom
from hypersum.control.upkeep.janitor import Janitor
from hypersum.node.storage import Storage
from hypersum.paths import listed
from hypersum.protocol.placement import Layout
from hypersum.store.blob_names import new_owner
from hypersum.store.blobs import Blobs
from tests.placement.disks import at_risk, promised, sound_copies
from tests.placement.site import CAPACITY, STRIPED, Site, day_after, run
from tests.support.placement.room import DAY, expired, fill_to
from tests.support.placement.shared_machines import found, on_disks, stated, until_both_are


async def upgraded(site, shape, share, capacity=None):
    """Return the machines of a cluster that was filled by node, and now knows its machines.

    Its disks have this `capacity`, or else one that the fullest fills to this `share`.
    """
    machines = await found(site, shape, named=False)
    await site.fill(range(-9, -1), sizes=(STRIPED, STRIPED))
    await asyncio.sleep(15)
    fill_to(share, site.machines)
    for node in site.machines:
        node.capacity = capacity or node.capacity
    await asyncio.sleep(5)
    site.stop(*site.machines)
    for number, nodes in enumerate(machines):
        for node in nodes:
            node.runs_on = f"m{number}"
    await site.start(*site.machines)
    return machines


@pytest.mark.slow
@pytest.mark.parametrize("shape", ["aa aa aa", "aa a a", "aaa bbb ccc"])
def test_data_waits_for_room_to_move_apart_and_health_says_so(tmp_path, shape):
    async def scenario(site):
        machines = await upgraded(site, shape, 0.79)
        await asyncio.sleep(60)
        assert not await expired(site)
        assert await stated(site) == await on_disks(site, machines) == 1
        assert not at_risk(await promised(site), site.running)
        with patch.object(Storage, "fetch") as fetch:
            await asyncio.sleep(30)
        assert not fetch.called  # No copy comes and goes at the edge of the room.
        health = await site.health()
        assert list(health) == ["shared-machine"], health
        assert (
            "loss of 1 of 3 machines" in health["shared-machine"] and "add disks" in health["shared-machine"]
        )
        for node in site.machines:
            node.capacity = CAPACITY
        await until_both_are(site, machines, 2)

    run(scenario, tmp_path, keep_captures_s=1e8)


@pytest.mark.slow
def test_a_stripes_added_copies_are_all_given_back_before_a_capture_goes_early(tmp_path):
    async def scenario(site):
        machines = await upgraded(site, "aa aa aa", 0.45)
        await until_both_are(site, machines, 2)
        expire, shard_copies = Janitor._expire, set()

        def noting(janitor, day):
            copies = sound_copies(site.running)
            shard_copies.update(len(nodes) for blob, nodes in copies.items() if ".stripe" in blob)
            expire(janitor, day)

        with patch.object(Janitor, "_expire", noting):
            while not shard_copies:
                await site.fill([-1], sizes=[STRIPED])
                await asyncio.sleep(10)
        assert shard_copies == {1}
        assert not at_risk(await promised(site), site.running)

    run(scenario, tmp_path, keep_captures_s=1e8)


def files_until_a_capture_goes(folder, shape, capacity=None):
    """Return how many had been taken when the first went. One that waited for that room doesn't count."""
    expire, taken = Janitor._expire, []

    async def scenario(site):
        def noting(janitor, day):
            taken.append(site.sent[day_after(-1)] // 300)
            expire(janitor, day)

        with patch.object(Janitor, "_expire", noting):
            await upgraded(site, shape, 0.62, capacity)
            await asyncio.sleep(60)
            while not await expired(site):
                await site.fill([-1], sizes=[300])
                await asyncio.sleep(25)

    folder.mkdir()
    run(scenario, folder, keep_captures_s=1e8)
    return taken[0]


@pytest.mark.slow
def test_uploads_get_the_room_that_they_would_have_had_and_then_go_on(tmp_path):
    """When the first capture goes, no full disk holds a byte that moving has brought it (C801)."""
    expire, boot, before, kept = Janitor._expire, Site.boot, {}, []

    def booting(site, machine):
        before[machine] = machine.blobs().keys() if machine.host else set()  # As the upgrade finds it.
        boot(site, machine)

    def moved_to(machine):
        stored = set().union(*before.values())
        return {blob for blob in machine.blobs() if blob in stored and blob not in before[machine]}

    async def scenario(site):
        def noting(janitor, day):
            full = [machine for machine in site.machines if machine.id in janitor._state.full]
            kept.append(({machine: moved_to(machine) for machine in full}, site.sent[day_after(-1)] // 300))
            expire(janitor, day)

        await upgraded(site, "aa a a", 0.62)
        await asyncio.sleep(60)
        gained = {machine for machine in site.machines if moved_to(machine)}
        with patch.object(Janitor, "_expire", noting):
            while not await expired(site):
                await site.fill([-1], sizes=[300])
                await asyncio.sleep(25)
        on_full_disks, files = kept[0]
        assert on_full_disks.keys() & gained and not any(on_full_disks.values()) and files >= 9
        assert files >= with_nothing_moved - 1  # The runs' new tiles fall differently, which may cost one.

    with patch.object(SpreadingRoom, "spreads", lambda *_: False):
        with_nothing_moved = files_until_a_capture_goes(tmp_path / "unmoved", "aa a a")
    with patch.object(Site, "boot", booting):
        run(scenario, tmp_path, keep_captures_s=1e8)


@pytest.mark.slow
def test_moving_apart_costs_not_one_file_if_what_falls_by_chance_takes_no_room(tmp_path):
    """That is the new files' tiles and leaves, and the journal, whose batches have a test below (C801)."""

    @cache
    def by_chance(blobs, _used):
        paths = *listed(blobs / DAY), *listed(blobs / "journal"), *listed(blobs / "captures", "*.leaves-*")
        return sum(path.stat().st_size for path in paths)

    def without_chance(site, folder, usage=Site._disk_usage):
        total, used, free = usage(site, folder)
        size = by_chance(folder / "blobs", used)
        return total, used - size, free + size

    with patch.object(Site, "_disk_usage", without_chance):
        with patch.object(SpreadingRoom, "spreads", lambda *_: False):
            with_nothing_moved = files_until_a_capture_goes(tmp_path / "unmoved", "aa a a")
        assert files_until_a_capture_goes(tmp_path / "moved", "aa a a") >= with_nothing_moved >= 9


@pytest.mark.slow
def test_uploads_get_the_room_of_added_copies_and_then_go_on(tmp_path):
    """The disks have a fixed size. Sized by the fullest, they shrink if the first files fall more evenly."""
    assert files_until_a_capture_goes(tmp_path / "even", "aa aa aa", capacity=545_000) >= 14


def test_the_journals_batches_give_their_room_back_before_a_capture_goes_early(tmp_path):
    """Each move of a copy makes the journal longer, so that its batches would cost captures (C801)."""
    expire, left = Janitor._expire, []

    async def scenario(site):
        def journal():
            return {blob for machine in site.machines for blob in machine.blobs() if "batch" in blob}

        def noting(janitor, day):
            left.append(journal() & earlier)
            expire(janitor, day)

        await found(site, "aa a a")
        await site.fill([-2, -1], sizes=[300])
        await asyncio.sleep(15)
        earlier = journal()
        assert earlier
        with patch.object(Janitor, "_expire", noting):
            fill_to(0.8, site.machines)
            while not left:
                await site.fill([-1], sizes=[300])
                await asyncio.sleep(25)

    run(scenario, tmp_path, keep_captures_s=1e8)
    assert left[0] == set()


def test_blobs_are_listed_by_name_in_whatever_order_the_file_system_has_them(tmp_path):
    blobs, names = Blobs(tmp_path), [f"{DAY}/{new_owner(1)}.tile" for _ in range(20)]
    for name in names:
        blobs.put(name, b"x")
    assert list(blobs.inventory(DAY)) == sorted(names)
    assert (found := listed(tmp_path / "blobs" / DAY)) == sorted(found)


def test_copies_that_had_to_share_a_machine_count_as_stored_for_a_compaction(tmp_path):
    async def scenario(site):
        machines = await found(site, "aaa aaa")
        site.stop(*machines[1])
        await asyncio.sleep(15)
        with patch.object(Layout, "is_solid", Layout.is_safe):  # As earlier releases acknowledged it.
            await site.fill([-1], sizes=[20])
        node = await site.coordinator()
        coordinator = node.host.node.election.coordinator
        (receipt,) = (await site.on(node, coordinator.index.ledger(day_after(-1)))).receipts
        assert await site.on(node, are_in_place(coordinator.term, receipt.segment.stored.stripes))

    run(scenario, tmp_path, give_up_node_s=600)
