"""Nodes that share a file system, as under `cluster up`, make as much room as it lacks."""

import asyncio

import pytest
from msgspec.structs import replace

from hypersum.protocol import volumes
from tests.placement.site import capture, day_after, run
from tests.placement.test_room import REPORT, expired, hold_leaves, offer


def resize(machines, capacity):
    for machine in machines:
        machine.capacity = int(capacity)


def used(machines):
    return sum(machine.used_bytes() for machine in machines)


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


@pytest.mark.parametrize(("quota_left", "free", "size"), [(None, 900, 1200), (500, 900, 600), (20, 60, 120)])
def test_the_room_of_a_shared_disk_counts_once_and_within_the_quotas(quota_left, free, size):
    one = replace(REPORT, volume="one", used_bytes=100, volume_free_bytes=900, quota_left_bytes=quota_left)
    reports = dict.fromkeys("abc", replace(one, free_bytes=quota_left or 900))
    reports["d"] = replace(REPORT, volume="other", free_bytes=7, volume_free_bytes=7)
    assert sum(volumes.free_shares(reports).values()) == pytest.approx(free + 7)
    assert [r.used_bytes + r.free_bytes for r in volumes.wholes(reports).values()] == [size, size, size, 7]
