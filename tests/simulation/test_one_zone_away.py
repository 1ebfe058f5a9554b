"""A snapshot that is made while one of two zones is away is never the only place of anything."""

import asyncio

import pytest

from hypersum.protocol import api
from hypersum.protocol.config import Settings
from hypersum.store import index
from tests.simulation.loop import DAY, simulate
from tests.simulation.whole_nodes import Cluster
from tests.support.simulation.days import is_readable
from tests.support.simulation.lost_data import FILES, failing_rounds


@pytest.mark.parametrize("keep_captures_s", [0, 10**6])
@pytest.mark.parametrize("give_up_node_s", [5, 300])
def test_the_day_outlasts_the_loss_of_the_zone_that_stayed(monkeypatch, keep_captures_s, give_up_node_s):
    async def scenario():
        kept = {"keep_snapshots_s": 0, "keep_versions_s": 0, "keep_captures_s": keep_captures_s}
        cluster = Cluster(FILES, "aaabb", Settings(audit_every_s=1, give_up_node_s=give_up_node_s, **kept))
        stayed, away = cluster.members[:3], cluster.members[3:]
        await cluster.start_all()
        for file in FILES[:-1]:
            await cluster.send(file)
        await cluster.publish(api.Publish, DAY)
        await asyncio.sleep(25)
        assert cluster.judge.day(DAY).archived == len(FILES) - 1
        with failing_rounds():
            await cluster.send(FILES[-1])
            for member in away:
                cluster.host(member).kill(silent=False)
            await asyncio.sleep(15)
        await asyncio.wait_for(cluster.publish(api.Publish, DAY), 30)
        await asyncio.sleep(20)
        for member in stayed:
            cluster.host(member).kill(silent=False)
            cluster.disks[member].lose(DAY, "captures")
        for member in cluster.members:
            cluster.start(member)
        await asyncio.wait_for(cluster.publish(api.Publish, DAY), 90)
        await asyncio.wait_for(cluster.all_copies_are_back(), 90)
        await asyncio.sleep(15)
        assert is_readable(cluster) and cluster.judge.covered(DAY) == FILES and not cluster.judge.broken
        assert cluster.judge.day(DAY).newest.is_whole

    monkeypatch.setattr(index, "ARCHIVE_RECEIPTS", 1)
    simulate(scenario(), 0)
