"""Two uploads of one file, of which the earlier commits last."""

import asyncio

import pytest

from hypersum.node.ingest import Ingest
from hypersum.protocol import api
from hypersum.protocol.config import Settings
from tests.simulation.captures import file_of
from tests.simulation.loop import DAY, simulate
from tests.simulation.whole_nodes import Cluster


@pytest.mark.parametrize("sent_once_more", [False, True])
def test_an_upload_that_commits_late_does_not_replace_a_resends_sound_copies(monkeypatch, sent_once_more):
    async def scenario():
        file, held, resent = file_of(0, start_s=0, packets=5), asyncio.Event(), asyncio.Event()
        cluster, offer = Cluster([file], "abca", Settings()), Ingest._offer

        async def hold_the_first(*arguments, **options):
            if not held.is_set():
                held.set()
                await resent.wait()
            return await offer(*arguments, **options)

        monkeypatch.setattr(Ingest, "_offer", hold_the_first)
        await cluster.start_all()
        first = asyncio.ensure_future(cluster.send(file))
        await held.wait()
        cluster.lose_everywhere("")
        await asyncio.sleep(3)
        await cluster.send(file)
        resent.set()
        await first
        if sent_once_more:
            await asyncio.sleep(60)
            await cluster.send(file)
        async with asyncio.timeout(120):
            await cluster.publish(api.Publish, DAY)
            await cluster.publish(api.Rebuild, DAY)
        assert not cluster.judge.broken

    simulate(scenario(), 0)
