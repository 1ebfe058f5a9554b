"""A restore of two histories, when the old catalog has replaced what the two had in common."""

import asyncio
from contextlib import closing, nullcontext
from itertools import product
from unittest.mock import patch

import pytest

from hypersum.control.rounds.compactor import Compactor
from hypersum.control.rounds.tabler import Tabler
from hypersum.protocol import api
from hypersum.protocol.config import Settings
from hypersum.store.blob_names import JOURNAL
from tests.simulation.captures import File, file_of
from tests.simulation.live import Followed
from tests.simulation.loop import DAY, simulate
from tests.support.simulation.days import is_sound
from tests.support.simulation.expiry import no_rounds
from tests.support.simulation.old_catalogs import stop
from tests.support.simulation.restores import FILES
from tests.support.simulation.side_histories import Fork, packets
from tests.support.simulation.witnesses import holding, start

LIVE = file_of(23, start_s=0, packets=140, cells=5)


def no_compaction():
    return patch.object(Compactor, "_due", return_value=[])


async def append_up_to(cluster, count, *, noted=True):
    (tap := cluster.taps[0]).path.write_bytes((prefix := File("live", LIVE.packets[:count])).data)
    ack = await cluster.append("live", LIVE.name, append := tap.chain.cut(closed=True), prefix)
    if noted:
        tap.chain.advance(append, ack)


async def with_appends(tmp_path, keep_versions_s=0):
    """Only the nodes that will go back have them."""
    settings = Settings(
        audit_every_s=1, give_up_node_s=10**6, keep_snapshots_s=0, keep_versions_s=keep_versions_s
    )
    cluster = Followed([LIVE], tmp_path, [LIVE, *FILES], "abc" * 3, settings)
    asyncio.get_running_loop().patches.enter_context(closing(cluster.taps[0].chain))
    await cluster.start_all()
    cluster.judge.require = lambda *_: None  # It knows of only one history.
    await stop(cluster, (fork := Fork(cluster)).new, 10)
    for count in 100, 110, 120:
        await append_up_to(cluster, count)
    await asyncio.sleep(5)
    return cluster, fork


async def part(cluster, fork, *files):
    """The true history takes the `files`."""
    await start(cluster, fork.new)
    await fork.true_history()
    await cluster.ask(api.SetTap("new", True))
    for file in files:
        await cluster.send(file)
    await asyncio.sleep(10)
    await fork.side_history()


async def can_be_rebuilt(cluster, expected):
    await is_sound(cluster, expected)
    goal = await cluster.ask(api.Rebuild(DAY))
    await asyncio.sleep(60)
    assert goal.is_reached(await cluster.ask(api.GetDay(DAY))) and await packets(cluster) == expected


@pytest.mark.parametrize(("true_files", "published"), [(0, False), (1, False), (1, True)])
def test_appends_that_only_the_old_catalog_has_compacted_are_kept(tmp_path, true_files, published):
    async def scenario():
        with no_compaction():
            cluster, fork = await with_appends(tmp_path, keep_versions_s=3600)
            if published:  # The old catalog then keeps the snapshot that they shared.
                await packets(cluster)
            uploads = [one.record.segment.upload for one in await cluster.ask(api.ListReceipts(DAY))]
            await part(cluster, fork, *FILES[:true_files])
        if published:
            with no_rounds():  # Only this file's round can list the compaction, so that must be ready first.
                await cluster.send(FILES[1])
                await asyncio.sleep(5)
        await asyncio.sleep(90)
        assert not any(up in blob for up in uploads for disk in cluster.disks.values() for blob in disk.blobs)
        await fork.restore()
        await can_be_rebuilt(cluster, 120 + 5 * true_files + 5 * published)
        listed = await cluster.ask(api.ListReceipts(DAY))
        assert published or all(holding(cluster, one.record.segment.upload) for one in listed)

    simulate(scenario(), 0)


@pytest.mark.parametrize("true_files", [0, 1])
@pytest.mark.parametrize("added", [False, True])
def test_a_restore_needs_no_list_that_the_old_catalog_has_replaced(tmp_path, true_files, added):
    async def scenario():
        cluster, fork = await with_appends(tmp_path)
        await asyncio.sleep(90)
        shared = {blob for blob in cluster.judge.copies.data if blob.startswith(DAY)}
        with nullcontext() if added else no_rounds():
            await part(cluster, fork, *FILES[1 : 1 + true_files])
        await cluster.send(FILES[0])
        await packets(cluster)
        await cluster.ask(api.Rebuild(DAY))
        await asyncio.sleep(60)
        assert not any(blob in disk.blobs for blob in shared for disk in map(cluster.disks.get, fork.old))
        cluster.lose_everywhere(*shared)
        await fork.restore()
        await can_be_rebuilt(cluster, 125 + 5 * true_files)

    simulate(scenario(), 0)


@pytest.mark.parametrize("true_files", [0, 1])
@pytest.mark.parametrize("shares_table", [False, True])
def test_appends_that_the_old_catalog_has_compacted_and_let_go_are_not_taken_for_lost(
    tmp_path, true_files, shares_table
):
    """A shared table with copies on the four would rightly keep the captures while those are away."""

    async def scenario():
        with no_compaction():
            cluster, fork = await with_appends(tmp_path)
            while shares_table and cluster.judge.day(DAY).owes_table:
                await asyncio.sleep(1)
            is_due = Tabler._is_due
            with patch.object(Tabler, "_is_due", lambda *given: fork.go_back and is_due(*given)):
                await part(cluster, fork, *FILES[:true_files])
        await asyncio.sleep(90)
        await packets(cluster)
        await cluster.ask(api.Delete(DAY, captures_only=True))
        await asyncio.sleep(20)
        await fork.restore()
        await is_sound(cluster, 120 + 5 * true_files)

    simulate(scenario(), 0)


def test_an_append_is_taken_in_though_the_other_history_has_compacted_past_its_parent(tmp_path):
    async def scenario():
        with no_compaction():
            cluster, fork = await with_appends(tmp_path)
            await start(cluster, fork.new)
            await fork.true_history()
            for own, new in product((cluster.disks[old].blobs for old in fork.old), fork.new):
                cluster.disks[new].blobs |= {b: own[b] for b in own if not b.startswith(JOURNAL)}
            await append_up_to(cluster, 130, noted=False)
        await asyncio.sleep(90)
        assert len(await cluster.ask(api.ListReceipts(DAY))) == 1
        with no_compaction(), no_rounds():
            await fork.side_history()
            await append_up_to(cluster, 140)
            await fork.halt()
        await cluster.ask(api.Restore(without=5))
        await is_sound(cluster, 140)

    simulate(scenario(), 0)
