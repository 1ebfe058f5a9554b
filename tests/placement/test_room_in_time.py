"""What a day's captures wait for, such as its bytes or a repair, doesn't keep full disks waiting for good."""

import asyncio
from unittest.mock import patch

import pytest

from hypersum.control.audit.auditor import Auditor
from hypersum.control.rounds.tabler import Tabler
from hypersum.control.upkeep.janitor import Janitor
from hypersum.errors import DiskFull
from hypersum.periods import start_s
from hypersum.protocol import api
from hypersum.protocol.uploads import OpenUpload
from tests.faults.captures import FILE_HEADER, record
from tests.placement.disks import at_risk, promised, until_safe
from tests.placement.site import STRIPED, capture, day_after, run
from tests.support.placement.room import expired, fill_evenly, fill_to, stocked
from tests.support.placement.rot import rot_a_tile


def without_tables():
    return patch.object(Tabler, "_is_due", return_value=False)


async def measured(site):
    days = (await site.coordinator()).host.node.election.coordinator.index.days
    return [name for name, day in days.items() if day.publication and not day.owes_table]


@pytest.mark.slow
def test_full_disks_add_the_bytes_of_no_more_days_than_must_lose_their_captures(tmp_path):
    async def scenario(site):
        with without_tables():
            machines = await stocked(site, "aaa", range(-12, 0), [STRIPED])
            await fill_evenly(site, machines)
            await asyncio.sleep(3)
        async with asyncio.timeout(60):
            while not await expired(site):
                first = await measured(site)
                await asyncio.sleep(0.25)
        assert await expired(site) == first and len(first) < 4
        await site.send(capture(day_after(0), 0))

    run(scenario, tmp_path)


async def slow_survey(*given, survey=Auditor._survey):
    await asyncio.sleep(0.3)  # As real disks take.
    return await survey(*given)


@pytest.mark.parametrize("matrix", [0, 1])
@patch.object(Auditor, "_survey", slow_survey)
def test_a_day_with_a_rotten_tile_keeps_its_captures_and_the_next_makes_room(tmp_path, matrix):
    async def scenario(site):
        machines = await stocked(site, "aaa", [-2, -1], [STRIPED])
        await rot_a_tile(site, matrix, day_after(-2))
        fill_to(0.94, machines)
        async with asyncio.timeout(90):
            while not await expired(site):
                await asyncio.sleep(0.25)
        assert await expired(site) == [day_after(-1)]
        await site.send(capture(day_after(0), 0))
        await asyncio.sleep(60)
        assert (await site.ask(api.GetDay(day_after(-2)))).version == 2

    run(scenario, tmp_path, scrub_bytes_per_s=1)


async def fill_until_uploads_stop(site, machines, least_share=0.8):
    def has_room():
        return machines[-1].host.node.storage.room()[1] >= 0

    await fill_evenly(site, machines)
    fill_to(least_share, machines)
    while has_room():  # Full disks let replaced snapshots go at once, which may be room enough.
        while has_room():
            for machine in machines:
                machine.capacity -= 500
        await asyncio.sleep(3)


@pytest.mark.parametrize("lacks", ["bytes", "copies"])
@patch("hypersum.node.storage.MAX_RESERVE_BYTES", 8000)
def test_disks_that_dwarf_the_reserve_keep_room_for_what_the_oldest_day_lacks(tmp_path, lacks):
    async def scenario(site):
        with patch.object(Tabler, "_is_due", Tabler._is_due if lacks == "copies" else lambda *_: False):
            machines = await stocked(site, "aaaa", [-2, -1], [6000] * 2)
            await fill_until_uploads_stop(site, machines)
        if lacks == "copies":
            site.stop(machines[-1])
            await site.ask(api.Drain(machines[-1].id))
        await asyncio.sleep(60)
        assert day_after(-2) in await expired(site), await site.health()
        await site.send(capture(day_after(0), 0))

    run(scenario, tmp_path)


def with_many_cells(day, file, packets, cells):
    hour = file % 4
    second = start_s(day) + 3600 * hour + file
    pairs = ((f"10.{hour}.0.{n % cells}", f"11.{n % cells}.0.1") for n in range(packets))
    return FILE_HEADER + b"".join(record(second, n, p) for n, p in enumerate(pairs))


FULL_ALREADY = pytest.mark.xfail(strict=True, raises=DiskFull, reason="J316: no room was kept for the bytes")


@pytest.mark.slow
@pytest.mark.parametrize("least_share", [0.3, 0.8, pytest.param(0.95, marks=FULL_ALREADY)])
def test_captures_make_room_though_the_bytes_that_their_day_owes_are_large(tmp_path, least_share):
    async def scenario(site):
        with without_tables():
            machines = await site.found("aaa")
            await site.send(with_many_cells(day := day_after(-1), 0, 1000, 250))
            site.sent[day] += 1000
            await site.publish(day)
            await asyncio.sleep(20)
            await fill_until_uploads_stop(site, machines, least_share)
        await asyncio.sleep(90)
        if not await measured(site):
            raise DiskFull((await site.health())["late-bytes"])
        if not await expired(site):  # They took less than was kept for them.
            await fill_until_uploads_stop(site, machines)
            await asyncio.sleep(60)
        assert await expired(site)
        await site.send(capture(day_after(0), 0))

    with patch("hypersum.node.storage.MAX_RESERVE_BYTES", 8000):  # A small one is as on large disks.
        run(scenario, tmp_path, keep_snapshots_s=1)


@pytest.mark.slow
@pytest.mark.parametrize(
    ("zones", "files", "packets", "cells", "most_reserve"),
    [("abcabc", 12, 3300, 10, 2**32), ("aaaa", 4, 3000, 250, 8000), ("abcabc", 4, 7000, 30, 8000)],
)
def test_captures_make_room_after_a_lost_node_though_their_matrices_are_large(
    tmp_path, zones, files, packets, cells, most_reserve
):
    day, expire, risks = day_after(-1), Janitor._expire, []

    async def scenario(site):
        machines = await site.found(zones)
        for file in range(files):
            await site.send(with_many_cells(day, file, packets, cells))
            site.sent[day] += packets
        await site.publish(day)
        await asyncio.sleep(40)
        await fill_until_uploads_stop(site, machines[::-1])  # The control nodes are the first to be full.
        matrices = [thing for thing in await promised(site) if thing[0][0].startswith(day)]
        assert not await expired(site)

        def noting_risks(*given):
            risks.append(at_risk(matrices, site.running))
            expire(*given)

        with patch.object(Janitor, "_expire", noting_risks):
            site.destroy(machines[-1])
            await site.ask(api.Drain(machines[-1].id))
            await asyncio.sleep(60)
        assert matrices and risks == [[]], await site.health()
        await site.send(capture(day_after(0), 0))
        await until_safe(site)

    with patch("hypersum.node.storage.MAX_RESERVE_BYTES", most_reserve):  # A small one is as on large disks.
        run(scenario, tmp_path, seed=2, keep_snapshots_s=1, tile_cells=200)


def test_a_new_files_sender_hears_at_once_that_the_disks_are_full(tmp_path):
    async def scenario(site):
        machines = await stocked(site, "aaa", [-1], [20])
        fill_to(0.95, machines)
        await asyncio.sleep(3)
        with pytest.raises(DiskFull, match="disks are full"):
            async with asyncio.timeout(0.25):  # The least that a sender waits, in simulated seconds.
                await site.on(
                    machines[0], machines[0].host.node.ingest.open_or_refer(OpenUpload("tap", (1,)), b"")
                )

    run(scenario, tmp_path)
