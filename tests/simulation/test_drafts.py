"""A rebuild in steps gives what one round would, and its draft is kept just as long as it is of use."""

import asyncio
from unittest.mock import patch

import pytest

from hypersum.control.rounds.rebuild_steps import Drafts
from hypersum.protocol import api
from hypersum.protocol.config import Settings
from hypersum.store.blob_names import owner_of
from tests.simulation.captures import file_of
from tests.simulation.drafts import in_steps
from tests.simulation.loop import DAY, simulate
from tests.simulation.whole_nodes import Cluster

OTHERS = [file_of(n, start_s=0, packets=5) for n in range(1, 6)]


async def published(files):
    cluster = Cluster(files, "abcabc", Settings(audit_every_s=1, keep_captures_s=10**6))
    await cluster.start_all()
    for file in files:
        await cluster.send(file)
    await cluster.publish(api.Publish, DAY)
    return cluster


def test_the_ledger_hears_what_an_early_step_has_counted_otherwise():
    """The second step has the longer file stand in for its lost beginning."""

    async def scenario():
        short, long = (file_of(0, start_s=0, packets=count) for count in (4, 12))
        cluster = await published([OTHERS[0], short, long, *OTHERS[1:]])
        cluster.lose_everywhere((before := cluster.judge.receipts(DAY))[1].segment.upload)
        await asyncio.sleep(30)
        with in_steps(), patch.object(Drafts, "keep", autospec=True, side_effect=Drafts.keep) as keep:
            await asyncio.wait_for(cluster.publish(api.Rebuild, DAY), 60)
        assert [call.args[2].cutoff for call in keep.call_args_list] == [1, 3]
        assert [r.packets for r in before[1:3]] == [4, 8]
        assert [r.packets for r in cluster.judge.receipts(DAY)[1:3]] == [0, 12]
        assert not cluster.judge.broken

    simulate(scenario(), 0)


@pytest.mark.parametrize("lost", [None, "", "manifest", "receipts", "tile"])
def test_a_draft_outlasts_audits_unseen_and_one_that_is_lost_costs_only_time(lost):
    read, go = Drafts.read, asyncio.Event()

    async def held(drafts, draft):
        while not go.is_set():
            await asyncio.sleep(1)
        return await read(drafts, draft)

    async def scenario():
        cluster = await published(OTHERS)

        def blobs():
            return {name for disk in cluster.disks.values() for name in disk.blobs if owner_of(name) == owner}

        with in_steps(), patch.object(Drafts, "read", held):
            rebuilding = asyncio.ensure_future(cluster.publish(api.Rebuild, DAY))
            await asyncio.sleep(30)
            day = cluster.judge.day(DAY)
            owner = owner_of(day.draft.manifest.ref.blob)
            assert (day.draft.cutoff, day.newest.cutoff, day.newest.version) == (1, len(OTHERS), 1)
            if lost is not None:
                doomed = [name for name in blobs() if lost in name]
                assert doomed
                cluster.lose_everywhere(*doomed)
            go.set()
            await asyncio.wait_for(rebuilding, 90)
        await asyncio.wait_for(cluster.all_copies_are_back(), 60)
        await asyncio.sleep(30)
        day = cluster.judge.day(DAY)
        assert (day.rebuilt, day.draft, day.step) == (2, None, 0)
        assert blobs() <= cluster.judge.blobs_of(day.newest) and bool(blobs()) == (lost is None)
        assert not cluster.judge.broken

    simulate(scenario(), 0)
