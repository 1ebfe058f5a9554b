"""A published day whose files keep coming gets few versions, since each receipt writes their list."""

import asyncio

from hypersum.control import rounds
from hypersum.protocol import api
from tests.placement.site import capture, day_after, run

DAY = day_after(0)


def test_a_stream_of_late_files_makes_few_versions_and_all_are_published(tmp_path, monkeypatch):
    monkeypatch.setattr(rounds, "PROMPT_VERSIONS", 4)

    async def scenario(site):
        await site.found("aaa")
        await site.send(capture(DAY, 0, 2))
        site.sent[DAY] = 2
        await site.publish(DAY)
        for stream in range(1, 21):
            await site.send(capture(DAY, stream, 2))
            await asyncio.sleep(3)
            status = await site.ask(api.GetDay(DAY))
            assert status.receipts - status.published <= (0 if stream < 4 else 12)
        assert status.version <= 7

        await site.send(capture(DAY, 21, 2))
        await asyncio.sleep(12)
        assert (await site.ask(api.GetDay(DAY))).published == 22

        await site.send(capture(DAY, 22, 2))
        await site.ask(api.Publish(DAY))
        await asyncio.sleep(1)
        assert (await site.ask(api.GetDay(DAY))).published == 23

    run(scenario, tmp_path)
