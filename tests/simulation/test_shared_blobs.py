"""A bundle's appends share one stored blob and summed leaves. Each must still count, and go, by itself."""

import asyncio
from unittest.mock import patch

import pytest

from hypersum.control.rounds.stand_ins import StandIns
from hypersum.node.recounting import NodePieces
from hypersum.plan import compaction
from hypersum.plan.ledger import Ledger
from hypersum.plan.retraction import files_of
from hypersum.protocol import api
from hypersum.protocol.uploads import Bundled
from hypersum.store.blob_names import owner_of
from hypersum.work import lists
from tests.simulation.captures import File
from tests.simulation.loop import DAY
from tests.support.simulation.lost_data import failing_rounds
from tests.support.simulation.threads import THREADS, with_threads


def blobs_of(cluster, owner):
    return {blob for disk in cluster.disks.values() for blob in disk.blobs if owner_of(blob) == owner}


async def with_batch(threads):
    """Return the receipts of one batch, which no round has added yet."""
    threads.grow(100)
    await threads.insist()
    await threads.cluster.publish(api.Publish, DAY)
    threads.grow(110)
    await threads.insist()
    return threads.cluster.judge.receipts(DAY)[THREADS:]


async def recounts_until_whole(cluster, packets):
    """Return how many pieces are counted again for a publication and its table. The judge checks those."""
    with patch.object(NodePieces, "count", autospec=True, side_effect=NodePieces.count) as counts:
        await cluster.publish(api.Publish, DAY)
        while not (found := cluster.judge.day(DAY).publication).is_whole:
            await asyncio.sleep(0.5)
    assert found.packets == packets and not cluster.judge.broken
    return sum(len(call.args[1]) for call in counts.call_args_list)


def test_a_batch_has_three_blobs_and_rounds_read_no_capture_of_it(tmp_path):
    async def scenario(threads, cluster):
        [owner] = {receipt.segment.owner for receipt in await with_batch(threads)}
        assert len(blobs_of(cluster, owner)) == 3
        assert await recounts_until_whole(cluster, 110 * THREADS) == 0
        await asyncio.sleep(15)
        assert len(blobs_of(cluster, owner)) == 2  # The table's leaves are spent.

    with_threads(scenario, tmp_path)


def test_a_repeat_within_a_batch_is_not_added_with_its_sum(tmp_path):
    async def scenario(threads, cluster):
        threads.grow(100)
        await threads.insist()
        threads.grow(110)
        first = cluster.taps[0]
        append, prefix = threads.cuts[first]
        await cluster.append("east", first.file.name, append, prefix)
        await threads.insist()
        assert await recounts_until_whole(cluster, 110 * THREADS) == 2 * (THREADS - 1)

    with_threads(scenario, tmp_path)


@pytest.mark.parametrize("stands_in", [True, False])
@pytest.mark.parametrize("loss", ["blobs", "node"])
def test_lost_summed_leaves_are_made_again_from_the_members(tmp_path, loss, stands_in):
    """A round goes on with a stand-in for the sum. If it gets none, the next try does without the sum."""

    async def sum_again(own, total):
        made.update(found := await usual(own, total) if stands_in else {})
        return found

    async def scenario(threads, cluster):
        leaves = (await with_batch(threads))[0].segment.batch.leaves
        [member] = (one for one in cluster.members if (one.id,) == leaves[0].ref.holders)
        if loss == "node":
            cluster.host(member).kill(silent=True)
        for disk in cluster.disks.values():
            for leaf in leaves:
                disk.blobs.pop(leaf.ref.blob, None)
        assert await recounts_until_whole(cluster, 110 * THREADS) >= 2 * THREADS
        assert loss == "node" or made.keys() == {leaf.ref for leaf in leaves if stands_in}

    made, usual = {}, StandIns._sum_again
    with patch.object(StandIns, "_sum_again", sum_again):
        with_threads(scenario, tmp_path)


@pytest.mark.parametrize("is_added", [False, True])
def test_one_file_is_retracted_from_its_batches_and_the_others_stay(tmp_path, is_added):
    async def scenario(threads, cluster):
        await with_batch(threads)
        if is_added:
            await recounts_until_whole(cluster, 110 * THREADS)
        name = cluster.taps[0].file.name  # Its appends' ids own the blobs.
        files = files_of(Ledger(cluster.judge.receipts(DAY)))
        await cluster.ask(api.Retract(DAY, tuple(file.id for file in files if file.name == name)))
        await asyncio.sleep(20)
        threads.grow(120)
        assert await threads.send() == THREADS - 1
        await cluster.publish(api.Rebuild, DAY)
        assert cluster.judge.day(DAY).publication.packets == 120 * (THREADS - 1)

    with_threads(scenario, tmp_path)


def test_a_file_takes_no_append_while_its_retraction_waits_for_a_round(tmp_path):
    async def scenario(threads, cluster):
        await with_batch(threads)
        await recounts_until_whole(cluster, 110 * THREADS)
        first, receipts = cluster.taps[0], cluster.judge.day(DAY).receipts
        ids = tuple(f.id for f in files_of(Ledger(cluster.judge.receipts(DAY))) if f.name == first.file.name)
        with failing_rounds():
            await cluster.ask(api.Retract(DAY, ids))
            threads.grow(120)
            assert (await threads.send(), [*threads.cuts]) == (THREADS - 1, [first])
            assert cluster.judge.day(DAY).receipts == receipts + THREADS - 1

    with_threads(scenario, tmp_path)


@pytest.mark.parametrize("has_takeover", [False, True])
def test_a_shared_blob_stays_until_its_last_append_is_compacted(tmp_path, has_takeover):
    async def grow_last(threads, packets):
        tap = threads.cluster.taps[-1]
        tap.path.write_bytes((prefix := File("east", tap.file.packets[:packets])).data)
        threads.cuts[tap] = tap.chain.cut(closed=True), prefix
        await threads.insist()

    async def scenario(threads, cluster):
        for packets in 100, 101, 102, 103:
            threads.grow(packets)
            await threads.insist()
        owner = cluster.judge.receipts(DAY)[-1].segment.owner
        for packets in range(104, 116):  # The other files are idle, and so are compacted.
            await asyncio.sleep(10)
            await grow_last(threads, packets)
            if has_takeover and packets == 112:
                await cluster.crash(await cluster.coordinator(), 4)
        assert sum(bool(receipt.compacts_from) for receipt in cluster.judge.receipts(DAY)) == THREADS - 1
        assert blobs_of(cluster, owner) and cluster.judge.tally["amended lists"]
        await asyncio.sleep(120)
        assert sum(bool(receipt.name) for receipt in cluster.judge.receipts(DAY)) == THREADS
        assert not blobs_of(cluster, owner)
        await cluster.publish(api.Rebuild, DAY)
        assert cluster.judge.day(DAY).publication.packets == 103 * THREADS + 12 and not cluster.judge.broken

    with patch.object(lists, "LIST_RECEIPTS", 2), patch.object(compaction, "IDLE_S", 25):
        with_threads(scenario, tmp_path)


@pytest.mark.parametrize("has_leaves", [True, False])
def test_a_lost_batch_is_published_from_its_leaves_or_healed_by_its_appends(tmp_path, has_leaves):
    async def scenario(threads, cluster):
        threads.grow(100)
        await threads.insist()
        await cluster.publish(api.Publish, DAY)
        with failing_rounds():
            threads.grow(110)
            again = [
                (Bundled(tap.file.name, x.body, x.parent), file) for tap, (x, file) in threads.cuts.items()
            ]
            await threads.insist()
            cluster.lose_everywhere(cluster.judge.receipts(DAY)[-1].segment.owner + ".piece" * has_leaves)
            await asyncio.sleep(10)
        if not has_leaves:
            salvaged = await asyncio.wait_for(cluster.ask(api.Salvage(DAY)), 60)
            assert [one.packets for one in salvaged.left_out] == [10] * THREADS
            assert all(await cluster.bundle("east", again))
        await asyncio.wait_for(recounts_until_whole(cluster, 110 * THREADS), 120)

    with_threads(scenario, tmp_path)
