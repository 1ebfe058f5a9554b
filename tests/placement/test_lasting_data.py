"""Captures go early only if lasting data fills the most room that the disks have been known to have."""

import asyncio
from unittest.mock import patch

import pytest
from msgspec.structs import replace

from hypersum.control.state.capacities import Capacities
from hypersum.node.trials import request_for
from hypersum.protocol import api
from hypersum.store.blob_names import SCRATCH
from tests.placement.site import capture, day_after, run
from tests.support.placement.room import (
    expired,
    fill_to,
    hold_leaves,
    leave_spare,
    restart_with_quota,
    stocked,
)
from tests.support.placement.shared_disks import resize, used

RESULT = f"{SCRATCH}/0-{16 * 'a'}.partial-1"


def request(packets, held_by=None):
    return replace(request_for("tap", "file", iter([capture(day_after(0), 1, packets)])), held_by=held_by)


async def keep_asking(site, file):
    for _ in range(12):
        answer = await site.ask(file)
        await asyncio.sleep(2)
    return answer


def test_a_file_that_only_scratch_keeps_out_waits_for_that_to_go(tmp_path):
    async def scenario(site):
        machines, file = await stocked(site, "aaa", [-2, -1], [10_000]), request(4000)
        leave_spare(int(1.3 * file.size), machines)
        for machine in machines:
            machine.host.node.blobs.put(RESULT, bytes(file.size // 2))
        await asyncio.sleep(5)
        answer = await keep_asking(site, file)
        assert not await expired(site) and "scratch" in answer
        for machine in machines:
            machine.host.node.blobs.delete(RESULT)
        await asyncio.sleep(5)
        assert await site.ask(file) == ""

    run(scenario, tmp_path)


def test_a_worker_with_a_quota_gives_its_scratch_up_for_the_control_nodes_on_its_disk(tmp_path):
    async def scenario(site):
        machines = await site.found("aaaa", volume="one", capacity=20_000_000, foreign_bytes=14_000_000)
        await site.fill([-2, -1], sizes=[3000])
        await asyncio.sleep(15)
        for machine in machines:  # The catalog's room goes by the disk, and the reserve by the quota.
            machine.foreign_bytes = 20_000_000 - 750_000 - 300_000 - used(machines) - 50_000
        machines[3].host.node.blobs.put(RESULT, bytes(100_000), "count")
        await asyncio.sleep(40)
        assert not await expired(site) and RESULT not in machines[3].blobs()

    run(scenario, tmp_path, disk_bytes=2_000_000)


@pytest.mark.parametrize(("other", "quota"), [(2_000_000, 0), (6_000_000, 2_000_000), (0, 0)])
def test_other_files_cost_no_capture_whatever_the_other_disks_are_like(tmp_path, other, quota):
    async def scenario(site):
        shared = await site.found("aaa", volume="one", capacity=6_000_000)
        await site.add("a" * bool(other), capacity=other)
        await site.fill([-2, -1], sizes=[7000])
        await asyncio.sleep(15)
        for _ in range(40):  # It also takes the room of copies that move away.
            for machine in shared:
                machine.foreign_bytes = 6_000_000 - (525_000 if quota else 1_125_000) - used(shared) + 50_000
            await asyncio.sleep(1)
        assert not await expired(site) and "has lost much" in (await site.health())["full-disk"]
        await restart_with_quota(site, site.machines, quota, meant=True)
        await asyncio.sleep(40)
        assert await expired(site) == ([] if other else [day_after(-2)])

    run(scenario, tmp_path, disk_bytes=quota)


def test_other_files_cost_no_capture_where_they_make_the_file_system_look_smaller(tmp_path):
    """On ZFS, a dataset's size is what it holds and what its pool has free."""

    async def scenario(site):
        site.sizes_late = False
        machines = await site.found("aaa", volume="one", capacity=20_000_000)
        await site.fill([-2, -1], sizes=[7000])
        await asyncio.sleep(15)
        resize(machines, used(machines) / 0.83)
        await asyncio.sleep(40)
        assert not await expired(site) and "has lost much" in (await site.health())["full-disk"]
        await restart_with_quota(site, machines, 0, meant=True)
        await asyncio.sleep(40)
        assert await expired(site) == [day_after(-2)]

    run(scenario, tmp_path)


def test_room_is_made_on_a_disk_that_has_always_had_other_files(tmp_path):
    async def scenario(site):
        await site.found("aaa", volume="one", capacity=12_000_000, foreign_bytes=7_000_000)
        await site.fill([-2, -1], sizes=[5000])
        for stream in range(10):
            await site.send(capture(day_after(0), stream, 1000))
        assert day_after(-2) in await expired(site)

    run(scenario, tmp_path)


def test_what_a_neighbour_deletes_does_not_pass_for_more_room(tmp_path):
    async def scenario(site):
        machines = await site.found("aaa", volume="one", capacity=12_000_000, foreign_bytes=7_000_000)
        for _ in range(5):
            for machine in machines:
                machine.host.node.blobs.put(RESULT, bytes(2_000_000))
                await asyncio.sleep(1.3)
                machine.host.node.blobs.delete(RESULT)
        await asyncio.sleep(15)
        coordinator = (await site.coordinator()).host.node.election.coordinator
        assert not coordinator.term.capacities.why_short()

    run(scenario, tmp_path)


def test_a_restore_remembers_that_a_quota_was_lowered(tmp_path):
    async def scenario(site):
        machines = await stocked(site, "aaa", [-2, -1], [5000])
        await restart_with_quota(site, machines, quota := int(used(machines) / 3 / 0.7))
        site.stop(*machines)
        site.stored.sealed = {}
        await site.start(*machines)
        await site.ask(api.Restore())
        await asyncio.sleep(15)
        answer = await keep_asking(site, request(quota // 200))
        assert not await expired(site) and "has been lowered" in answer

    run(scenario, tmp_path)


def test_a_quota_that_is_full_at_an_upgrade_costs_no_capture_until_it_is_meant(tmp_path):
    async def scenario(site):
        with patch.object(Capacities, "note"):  # Earlier releases kept no such record.
            machines = await stocked(site, "aaa", [-2, -1], [5000])
            site.stop(*machines)
        await restart_with_quota(site, machines, quota := int(used(machines) / 3 / 0.9))
        await asyncio.sleep(40)
        assert not await expired(site) and "has been lowered" in (await site.health())["full-disk"]
        await restart_with_quota(site, machines, quota, meant=True)
        await asyncio.sleep(40)
        assert await expired(site) == [day_after(-2)]

    run(scenario, tmp_path)


def test_a_file_that_fits_on_a_usual_node_costs_no_day_on_a_smaller_one(tmp_path):
    async def scenario(site):
        small, *others = await stocked(site, "aaa", [-2, -1], [14_000])
        leave_spare(1.3 * request(7500).size, [small])
        for machine in others:
            machine.capacity = int(1.15 * small.capacity)
        await asyncio.sleep(3)
        assert await site.ask(request(7500, "1")) == ""
        answer = await keep_asking(site, request(7500, "0"))
        assert not await expired(site) and "or another node" in answer

    run(scenario, tmp_path)


@pytest.mark.parametrize("files_come_first", [False, True])
def test_a_shorter_retention_accepts_only_the_other_files_that_are_there(tmp_path, files_come_first):
    async def scenario(site):
        machines = await stocked(site, "aaa", range(-2, 0), [600] * 4)
        await asyncio.sleep(60)

        def crowd():
            for machine in machines:
                machine.foreign_bytes = int(0.86 * machine.capacity) - machine.used_bytes()

        fill_to(0.3, machines)
        await asyncio.sleep(5)
        if files_come_first:
            crowd()
        await restart_with_quota(site, machines, 0, meant=True)
        await asyncio.sleep(10)
        site.stop(*machines)
        crowd()
        await site.start(*machines)
        await asyncio.sleep(60)
        assert bool(await expired(site)) == files_come_first

    run(scenario, tmp_path)


def test_a_full_node_that_is_back_from_a_drain_has_no_lowered_quota(tmp_path):
    quota = 10**6

    async def scenario(site):
        *_, last = machines = await site.found("aaaa")
        await site.fill([-1], [600] * 4)
        await asyncio.sleep(30)
        for machine in machines:
            await hold_leaves(site, machine, int(0.86 * quota) - machine.used_bytes())
        await site.ask(api.Drain(last.id))
        await asyncio.sleep(1)
        site.stop(last)
        await site.start(last)
        await asyncio.sleep(60)
        assert await expired(site) and "lowered" not in str(await site.health())

    run(scenario, tmp_path, disk_bytes=quota)
