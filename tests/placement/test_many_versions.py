"""A published day whose files keep coming gets few versions, and its record stays small."""

import asyncio

from hypersum.control.restore.histories import History, Past
from hypersum.control.restore.merge_histories import merge
from hypersum.control.rounds import scheduler
from hypersum.plan import records
from hypersum.plan.day import Day
from hypersum.protocol import api
from hypersum.protocol.witness import Lineage, Witness
from hypersum.store import layout
from tests.placement.site import capture, day_after, run

DAY = day_after(0)


async def seconds_until_published(site):
    began_s = (clock := asyncio.get_running_loop().time)()
    while (status := await site.ask(api.GetDay(DAY))).published < status.receipts:
        await asyncio.sleep(0.25)
    return clock() - began_s


async def publish_often(site, count):
    for stream in range(count):
        await site.send(capture(DAY, stream, 2))
        await site.ask(api.Publish(DAY))
        await seconds_until_published(site)


def test_a_stream_of_late_files_makes_few_versions_and_all_are_published(tmp_path, monkeypatch):
    monkeypatch.setattr(scheduler, "PROMPT_VERSIONS", 4)

    async def scenario(site):
        await site.found("aaa")
        await site.send(capture(DAY, 0, 2))
        site.sent[DAY] = 2
        await site.publish(DAY)
        for stream in range(1, 4):
            await site.send(capture(DAY, stream, 2))
            assert await seconds_until_published(site) < scheduler.SETTLE_S / 2

        for stream in range(4, 24):
            await site.send(capture(DAY, stream, 2))
            await asyncio.sleep(3)
        assert 5 <= (await site.ask(api.GetDay(DAY))).version <= 7

        await site.send(capture(DAY, 24, 2))
        assert await seconds_until_published(site) < 1.5 * scheduler.SETTLE_S

        await site.send(capture(DAY, 25, 2))
        await site.ask(api.Publish(DAY))
        assert await seconds_until_published(site) < scheduler.SETTLE_S / 2

    run(scenario, tmp_path)


def test_a_day_keeps_few_versions_however_often_it_is_published(tmp_path, monkeypatch):
    monkeypatch.setattr(scheduler, "PROMPT_VERSIONS", 2)

    async def scenario(site):
        await site.found("aaa")
        for stream in range(40):
            await site.send(capture(DAY, stream, 2))
            await site.ask(api.Publish(DAY))
            await asyncio.sleep(2)
        assert await seconds_until_published(site) < 1.5 * scheduler.SETTLE_S
        assert 7 <= (await site.ask(api.GetDay(DAY))).version <= 10

    run(scenario, tmp_path)


def test_a_days_record_stays_small_however_often_it_is_published(tmp_path, monkeypatch):
    monkeypatch.setattr(layout, "SHELF_VERSIONS", 8)

    async def scenario(site):
        await site.found("aaa")
        await publish_often(site, 20)
        day = records.decode(record := (backup := await site.ask(api.Backup()))[f"day/{DAY}"], Day)
        # Its first close, and each snapshot's table, add a fixed size.
        fixed = [len(records.encode(one)) for one in (day.first_close, *(s.table for s in day.snapshots))]
        assert len(record) - sum(fixed) < 800 and max(fixed) < 300
        assert len([key for key in backup if key.startswith(layout.SHELVES)]) == 3
        async with asyncio.timeout(15):  # The last gains its bytes, though simulated threads may stall.
            while (await site.ask(api.FindManifest(DAY, version=20))).table.cutoff < 20:
                await asyncio.sleep(0.25)
        found = [await site.ask(api.FindManifest(DAY, version=number)) for number in range(1, 21)]
        site.stop(coordinator := await site.coordinator())
        await site.start(coordinator)
        await asyncio.sleep(20)
        assert found == [await site.ask(api.FindManifest(DAY, version=number)) for number in range(1, 21)]
        assert all(one.ref.blob in coordinator.blobs() for one in found)
        await site.ask(api.Delete(DAY))
        assert not [key for key in await site.ask(api.Backup()) if key.startswith(layout.SHELVES)]

    run(scenario, tmp_path)


def test_the_shelves_of_versions_go_with_them(tmp_path):
    async def scenario(site):
        await site.found("aaa")
        await publish_often(site, 6)
        assert len(layout.days(await site.ask(api.Backup()))[DAY].snapshots) >= 6
        await asyncio.sleep(90)
        assert not [key for key in await site.ask(api.Backup()) if key.startswith(layout.SHELVES)]

    run(scenario, tmp_path, keep_versions_s=60)


def test_a_restore_keeps_the_older_versions_and_no_shelf_brings_back_a_deleted_one(tmp_path):
    async def scenario(site):
        await site.found("aaa")
        await publish_often(site, 6)
        backup = await site.ask(api.Backup())
        await site.ask(api.Delete(DAY))
        stale = backup | await site.ask(api.Backup())
        assert not layout.days(stale)[DAY].snapshots
        history = History(backup, Past(Lineage(), Witness("term", 1)))
        assert (
            layout.days(merge([history], 10**6).entries)[DAY].snapshots == layout.days(backup)[DAY].snapshots
        )

    run(scenario, tmp_path)
