"""A published day whose files keep coming gets few versions, since each receipt writes their list."""

import asyncio

import pytest

from hypersum.control import rounds
from hypersum.protocol import api
from tests.placement.site import capture, day_after, run

DAY = day_after(0)


async def seconds_until_published(site):
    began_s = (clock := asyncio.get_running_loop().time)()
    while (status := await site.ask(api.GetDay(DAY))).published < status.receipts:
        await asyncio.sleep(0.25)
    return clock() - began_s


def test_a_stream_of_late_files_makes_few_versions_and_all_are_published(tmp_path, monkeypatch):
    monkeypatch.setattr(rounds, "PROMPT_VERSIONS", 4)

    async def scenario(site):
        await site.found("aaa")
        await site.send(capture(DAY, 0, 2))
        site.sent[DAY] = 2
        await site.publish(DAY)
        for stream in range(1, 4):
            await site.send(capture(DAY, stream, 2))
            assert await seconds_until_published(site) < rounds.SETTLE_S / 2

        for stream in range(4, 24):
            await site.send(capture(DAY, stream, 2))
            await asyncio.sleep(3)
        assert 5 <= (await site.ask(api.GetDay(DAY))).version <= 7

        await site.send(capture(DAY, 24, 2))
        assert await seconds_until_published(site) < 1.5 * rounds.SETTLE_S

        await site.send(capture(DAY, 25, 2))
        await site.ask(api.Publish(DAY))
        assert await seconds_until_published(site) < rounds.SETTLE_S / 2

    run(scenario, tmp_path)


def test_a_day_keeps_few_versions_however_often_it_is_published(tmp_path, monkeypatch):
    monkeypatch.setattr(rounds, "PROMPT_VERSIONS", 2)

    async def scenario(site):
        await site.found("aaa")
        for stream in range(40):
            await site.send(capture(DAY, stream, 2))
            await site.ask(api.Publish(DAY))
            await asyncio.sleep(2)
        assert await seconds_until_published(site) < 1.5 * rounds.SETTLE_S
        assert 7 <= (await site.ask(api.GetDay(DAY))).version <= 10

    run(scenario, tmp_path)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="S6: a day's record lists every kept version")
def test_a_days_record_stays_small_however_often_it_is_published(tmp_path):
    async def scenario(site):
        await site.found("aaa")
        for stream in range(20):
            await site.send(capture(DAY, stream, 2))
            await site.ask(api.Publish(DAY))
            await seconds_until_published(site)
        assert len((await site.ask(api.Backup()))[f"day/{DAY}"]) < 1000

    run(scenario, tmp_path)
