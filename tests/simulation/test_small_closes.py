"""A small close reads each leaf once, however many bands its day has."""

import asyncio
from collections import Counter
from unittest.mock import patch

import pytest

from hypersum.node.storage import Storage
from hypersum.periods import WHOLE_DAY
from hypersum.protocol import api
from hypersum.protocol.config import Settings
from tests.simulation.captures import file_of
from tests.simulation.loop import DAY, simulate
from tests.simulation.whole_nodes import Cluster


@pytest.mark.parametrize("fault", ["", "killed", "paused", "damaged"])
def test_each_leaf_is_read_once_and_one_that_does_not_come_is_added_as_usual(fault, monkeypatch):
    monkeypatch.setattr("hypersum.control.rounds.scheduler.GATHER_S", 1e9)
    read_local, reads = Storage.read_local, Counter()

    async def scenario():
        files = [file_of(stream, start_s=0, packets=100 if stream < 8 else 2) for stream in range(14)]
        await (cluster := Cluster(files, "abc" * 3, Settings(tile_cells=64, fan_in=3))).start_all()
        for file in files[:8]:
            await cluster.send(file)
        await cluster.publish(api.Publish, DAY)
        runner = cluster.host(await cluster.coordinator()).node.election.coordinator.rounds.runner
        assert len(runner._contents[DAY][1].periods[WHOLE_DAY].bands) > 1
        for file in files[8:]:
            await cluster.send(file)
        refs = [r.segment.pieces[0].leaves[0].ref for r in cluster.judge.receipts(DAY)[8:]]
        victim = next(m for ref in refs if not (m := cluster.members[int(ref.holders[0])]).control)
        if fault == "killed":
            cluster.host(victim).kill(silent=False)
        cluster.host(victim).process.paused = fault == "paused"

        def counted(storage, call):
            reads[call.ref] += 1
            data = read_local(storage, call)
            is_spoiled = fault == "damaged" and call.ref == refs[0] and reads[call.ref] == 1
            return data[:-1] + bytes([data[-1] ^ 1]) if is_spoiled else data

        with patch.object(Storage, "read_local", counted):
            async with asyncio.timeout(30):  # In virtual time.
                await cluster.publish(api.Publish, DAY)
        assert cluster.judge.day(DAY).published == 14 and not cluster.judge.broken
        assert fault == "damaged" or {reads[ref] for ref in refs if ref.holders != (victim.id,)} == {1}

    simulate(scenario(), 0)
