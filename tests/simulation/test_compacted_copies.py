"""Appends make way only for an upload that is there."""

import asyncio
from contextlib import closing
from unittest.mock import patch

from hypersum.control.compactor import Compactor
from hypersum.protocol import api
from hypersum.protocol.config import Settings
from tests.simulation.captures import File, file_of
from tests.simulation.live import Followed
from tests.simulation.loop import DAY, simulate


def test_appends_stay_if_their_compaction_is_lost_before_it_is_listed(tmp_path):
    async def scenario():
        file, store, lost = file_of(23, start_s=0, packets=130, cells=5), Compactor._store, []
        cluster = Followed([file], tmp_path, [file], "abca", Settings(audit_every_s=1, keep_snapshots_s=0))

        async def store_and_lose_the_first(*arguments):
            segment = await store(*arguments)
            if not lost:
                lost.append(segment.upload)
                cluster.lose_everywhere(segment.upload)
            return segment

        await cluster.start_all()
        with closing((tap := cluster.taps[0]).chain):
            for packets in 100, 110, 120, 130:
                tap.path.write_bytes((prefix := File("live", file.packets[:packets])).data)
                append = tap.chain.cut(closed=True)
                tap.chain.advance(append, await cluster.append("live", file.name, append, prefix))
        with patch.object(Compactor, "_store", store_and_lose_the_first):
            await asyncio.sleep(90)
        assert lost and not cluster.judge.receipts(DAY)[0].name, "a second compaction was listed"
        await asyncio.wait_for(cluster.publish(api.Rebuild, DAY), 60)

    simulate(scenario(), 0)
