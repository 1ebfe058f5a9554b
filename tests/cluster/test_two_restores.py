"""A second restore, from a backup that is older than the first restore."""

import asyncio
from unittest.mock import patch

import pytest

from hypersum.control.recovery import Recovery
from hypersum.errors import Busy, HypersumError, Unavailable
from hypersum.node.ingest import Ingest
from hypersum.protocol import api
from tests.cluster.test_restoring import DAY, GROWING, NEXT_DAY, packets, publish, restored, started
from tests.simulation.loop import simulate


@pytest.mark.parametrize("seed", range(10))
@pytest.mark.parametrize("first", ["no backup", "older backup", "same backup"])
@pytest.mark.parametrize("published", [False, True])
def test_two_restores_count_a_growing_file_across_midnight_once(seed, first, published):
    async def scenario():
        cluster = await started()
        older = await cluster.ask(api.Backup())
        await publish(cluster, [GROWING[9], GROWING[12]])
        backup = await cluster.ask(api.Backup())
        await cluster.lose_the_catalog({})
        assert packets(
            await restored(cluster, {"no backup": {}, "older backup": older, "same backup": backup}[first])
        ) == [5, 7]
        if published:
            await publish(cluster, [], DAY, NEXT_DAY)
        await asyncio.sleep(30)
        await cluster.lose_the_catalog({})
        judge = await restored(cluster, backup)
        await publish(cluster, [], DAY, NEXT_DAY)
        assert ([judge.day(d).publication.packets for d in (DAY, NEXT_DAY)], judge.broken) == ([5, 7], [])

    simulate(scenario(), seed)


@pytest.mark.parametrize("seed", range(10))
def test_a_failed_restore_that_is_run_again_with_a_backup_counts_it_once(seed):
    async def scenario():
        cluster = await started()
        await publish(cluster, [GROWING[9], GROWING[12]])
        backup = await cluster.ask(api.Backup())
        await cluster.lose_the_catalog({})
        with (
            patch.object(Recovery, "_adopt_publication", side_effect=Busy("a node didn't answer")),
            pytest.raises(HypersumError, match="didn't answer"),
        ):
            await cluster.ask(api.Restore())
        judge = await restored(cluster, backup)
        await publish(cluster, [], DAY, NEXT_DAY)
        assert ([judge.day(d).publication.packets for d in (DAY, NEXT_DAY)], judge.broken) == ([5, 7], [])

    simulate(scenario(), seed)


def test_each_failed_restore_counts_a_capture_at_most_once_on_each_node():
    async def scenario():
        cluster, readmit, counted = await started(), Ingest._readmit, []
        await publish(cluster, [GROWING[9], GROWING[12]])

        async def count_and_fail(ingest, note, absent):
            counted.append((ingest.follower.me.id, note))
            await readmit(ingest, note, absent)
            raise Unavailable("no answer")

        await cluster.lose_the_catalog({})
        await asyncio.sleep(5)  # Until every node has joined.
        with patch.object(Ingest, "_readmit", count_and_fail):
            for _ in range(5):
                counted.clear()
                with pytest.raises(HypersumError, match="run the restore again"):
                    await cluster.ask(api.Restore())
                assert len(counted) == len(set(counted))
        assert packets(await restored(cluster)) == [5, 7]

    simulate(scenario(), 0)
