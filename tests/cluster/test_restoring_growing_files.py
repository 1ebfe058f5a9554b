"""Restores of a growing file that another tap re-sent, or whose first restore failed part way."""

import asyncio
from dataclasses import replace
from unittest.mock import patch

import pytest

from hypersum.errors import HypersumError, Unavailable
from hypersum.node.ingest import Ingest
from hypersum.protocol import api
from hypersum.protocol.config import Settings
from tests.cluster.test_restoring import DAY, GROWING, NEXT_DAY, publish, restored, started
from tests.simulation.captures import file_of
from tests.simulation.loop import simulate
from tests.simulation.restores import Restored

SHORT, LONG = (file_of(0, start_s=0, packets=count) for count in (9, 12))


@pytest.mark.parametrize("seed", range(5))
@pytest.mark.parametrize("backup", ["none", "older", "current"])
@pytest.mark.parametrize("relayed", [None, SHORT, LONG], ids=["control", "short", "long"])
def test_a_growing_file_that_another_tap_sent_again_counts_once_after_a_restore(relayed, backup, seed):
    async def scenario():
        cluster = Restored([SHORT, LONG], "abca", Settings(audit_every_s=1))
        await cluster.start_all()
        saved = {"none": {}, "older": await cluster.ask(api.Backup())}
        await publish(cluster, [SHORT, LONG], DAY)
        if relayed:
            assert (await cluster.send_once(replace(relayed, tap="other"))).duplicate
        await asyncio.sleep(30)
        saved["current"] = await cluster.ask(api.Backup())
        await cluster.lose_the_catalog({})
        judge = await restored(cluster, saved[backup])
        await publish(cluster, [], DAY)
        assert (judge.day(DAY).publication.packets, judge.broken) == (12, [])

    simulate(scenario(), seed)


@pytest.mark.parametrize("seed", range(5))
@pytest.mark.parametrize("days", [(), (DAY, NEXT_DAY)], ids=["unpublished", "published"])
@pytest.mark.parametrize("before", [(9,), (9, 12)], ids=str)
def test_a_restore_that_read_only_an_early_copy_is_run_again_with_a_backup(before, days, seed):
    async def scenario():
        cluster, readmit = await started(), Ingest._readmit
        await publish(cluster, map(GROWING.get, before), *days)
        backup = await cluster.ask(api.Backup())
        await cluster.send(GROWING[4])

        async def only_the_early_copy(ingest, note, absent):
            if note.stored.whole.size != len(GROWING[4].data):
                raise Unavailable("no answer")
            await readmit(ingest, note, absent)

        await cluster.lose_the_catalog({})
        await asyncio.sleep(5)  # Until every node has joined.
        with (
            patch.object(Ingest, "_readmit", only_the_early_copy),
            pytest.raises(HypersumError, match="run the restore again"),
        ):
            await cluster.ask(api.Restore())
        judge = await restored(cluster, backup)
        await publish(cluster, [], DAY, NEXT_DAY)
        published = [judge.day(day).publication.packets for day in (DAY, NEXT_DAY)]
        assert (published, judge.broken) == ([5, before[-1] - 5], [])

    simulate(scenario(), seed)
