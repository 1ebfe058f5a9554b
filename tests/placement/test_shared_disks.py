"""Nodes that share a file system, as under `cluster up`, make as much room as it lacks."""

import asyncio

import pytest
from msgspec.structs import replace

from hypersum.node.trials import request_for
from hypersum.protocol import api, volumes
from hypersum.store.blob_names import SCRATCH
from tests.placement.disks import until
from tests.placement.site import capture, day_after, run
from tests.support.placement.room import REPORT, expired, hold_leaves, offer
from tests.support.placement.shared_disks import resize, used


@pytest.mark.parametrize(("free", "days"), [(0.13, 1), (0.02, 3)])
def test_only_as_many_days_go_as_the_one_disk_needs(tmp_path, free, days):
    async def scenario(site):
        machines = await site.found("abcabc", volume="one")
        await site.fill(range(-8, 0), sizes=[3000])
        await asyncio.sleep(15)
        resize(machines, 2 * used(machines))
        for machine in machines:
            machine.foreign_bytes = int((0.5 - free) * machine.capacity)
        await asyncio.sleep(60)
        assert await expired(site) == [day_after(n - 8) for n in range(days)]
        await site.send(capture(day_after(0), 0))

    run(scenario, tmp_path)


def test_the_node_that_holds_least_has_not_lost_its_room(tmp_path):
    async def scenario(site):
        machines = await site.found("abcabc", volume="one", capacity=8_000_000)
        await site.fill([-2, -1], sizes=[3000])
        await asyncio.sleep(15)
        more = 0.86 * machines[0].capacity - used(machines)
        for machine in machines[:5]:
            await hold_leaves(site, machine, int(more / 5))
        await asyncio.sleep(3)
        await site.send(capture(day_after(0), 0))
        assert await expired(site) == [day_after(-2)]

    run(scenario, tmp_path)


def test_room_is_made_for_all_the_copies_of_a_file_that_would_fit_once(tmp_path):
    async def scenario(site):
        machines = await site.found("aaa", volume="one")
        await site.fill(range(-4, 0), sizes=[20_000])
        await asyncio.sleep(15)
        data = capture(day_after(0), 0, 16_000)
        resize(machines, (used(machines) + 1.5 * len(data)) / 0.8125)
        await asyncio.sleep(3)
        assert await offer(site, data) or await offer(site, data)
        assert await expired(site) == [day_after(-4)]

    run(scenario, tmp_path)


@pytest.mark.parametrize("grows", [False, True])
def test_another_programs_files_on_the_disk_that_most_nodes_share_cost_no_capture(tmp_path, grows):
    async def scenario(site):
        shared = await site.found("aaa", volume="one")
        await site.add("a")
        await site.fill([-2, -1], sizes=[20_000])
        await asyncio.sleep(15)
        for turn in range(12):  # If it grows, it takes the room that slots leave as they move away.
            for machine in shared if grows or not turn else ():
                machine.foreign_bytes = int(0.8125 * machine.capacity) - used(shared) + 100_000
            await asyncio.sleep(5)
        assert not await expired(site)
        if grows:
            assert "has lost much" in (await site.health())["full-disk"]
        else:
            await site.send(capture(day_after(0), 0))
            assert "full-disk" not in await site.health() and not await expired(site)

    run(scenario, tmp_path)


async def with_spare(site, zones, size):
    """Return machines on one disk, whose control nodes have this much for uploads."""
    machines = await site.found(zones, volume="one")
    await site.fill([-2, -1], sizes=[20_000])
    await asyncio.sleep(15)
    resize(machines, (used(machines) + size) / 0.8125)
    await asyncio.sleep(3)
    return machines


def test_a_whole_file_that_its_sender_has_stalled_costs_no_capture_by_its_neighbours(tmp_path):
    async def scenario(site):
        machines = await with_spare(site, "aaa", 100_000)
        machines[0].host.node.blobs.claim("spool", 200_000).note_written(200_000)
        await asyncio.sleep(40)
        assert not await expired(site)

    run(scenario, tmp_path)


def test_room_is_made_for_a_whole_file_that_is_in_the_way_of_its_neighbours_shards(tmp_path):
    async def scenario(site):
        data = capture(day_after(0), 0, 4000)
        await with_spare(site, "aaa", 3.3 * len(data))
        file = replace(request_for("tap", "file", iter([data])), held_by="0")
        assert await site.ask(replace(file, held_by=None)) == ""
        assert await site.ask(file) == api.MAKING_ROOM
        await until(lambda: site.ask(file), 45)
        assert await expired(site) == [day_after(-2)]

    run(scenario, tmp_path)


def test_control_nodes_are_no_odd_machines_on_a_disk_that_they_share_with_as_many_workers(tmp_path):
    async def scenario(site):
        machines = await site.found("aaaaaa", volume="one", capacity=20_000_000, foreign_bytes=11_000_000)
        await site.fill([-1], sizes=[20_000])
        await asyncio.sleep(15)
        file = replace(request_for("tap", "file", iter([capture(day_after(0), 0, 24_000)])), held_by="0")
        for machine in machines:
            machine.foreign_bytes = int(0.8125 * machine.capacity - used(machines) - 1.95 * file.size)
        await asyncio.sleep(3)
        assert await site.ask(file) == api.MAKING_ROOM

    run(scenario, tmp_path)


def test_the_scratch_on_a_worker_goes_before_a_control_node_costs_a_capture(tmp_path):
    async def scenario(site):
        *_, worker = await with_spare(site, "aaaa", 50_000)
        worker.host.node.blobs.put(f"{SCRATCH}/0-{16 * 'a'}.partial-1", bytes(100_000), "count")
        await asyncio.sleep(40)
        assert not await expired(site) and "full-disk" not in await site.health()

    run(scenario, tmp_path)


@pytest.mark.parametrize(("quota_left", "free", "size"), [(None, 900, 1200), (500, 900, 600), (20, 60, 120)])
def test_the_room_of_a_shared_disk_counts_once_and_within_the_quotas(quota_left, free, size):
    one = replace(REPORT, volume="one", used_bytes=100, volume_free_bytes=900, quota_left_bytes=quota_left)
    reports = dict.fromkeys("abc", replace(one, free_bytes=quota_left or 900))
    reports["d"] = replace(REPORT, volume="other", free_bytes=7, volume_free_bytes=7)
    assert sum(volumes.free_shares(reports).values()) == pytest.approx(free + 7)
    assert [r.used_bytes + r.free_bytes for r in volumes.wholes(reports).values()] == [size, size, size, 7]
