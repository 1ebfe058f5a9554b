"""A high commit of one history says nothing of how much of another's journal has been found."""

import asyncio
from contextlib import nullcontext, suppress
from unittest.mock import patch

import pytest

from hypersum.errors import HypersumError, Unavailable
from hypersum.node.disk_memory import DiskMemory
from hypersum.protocol import api
from hypersum.protocol.config import Settings
from hypersum.store.blob_names import JOURNAL
from tests.simulation.loop import DAY, simulate
from tests.simulation.restores import Restored
from tests.simulation.whole_nodes import Cluster
from tests.support.simulation.old_catalogs import image_of, stop
from tests.support.simulation.restores import FILES, publish, started
from tests.support.simulation.side_histories import forked, packets
from tests.support.simulation.witnesses import lose_catalog, override, start


def journal(cluster):
    return {blob for blob in cluster.judge.copies.data if blob.startswith(JOURNAL)}


async def on_old_disks():
    """The control nodes have gone back. The two workers, which are off, know of a later term and file."""
    await publish(cluster := await started("abcab"), FILES[:1])
    cluster.judge.require = lambda *_: None  # It knows of only one history.
    go_back = image_of(cluster, *(control := cluster.members[:3]))
    await stop(cluster, control, 5)
    await start(cluster, control)
    await publish(cluster, FILES[1:2])
    await asyncio.sleep(1)
    await stop(cluster, cluster.members, 5)
    go_back()
    return cluster, control, cluster.members[3:]


async def is_whole_or_marked(cluster, files):
    assert (await cluster.ask(api.GetStatus())).halted
    try:
        await cluster.ask(api.Restore())
    except HypersumError:
        await override(cluster)
    status = await cluster.ask(api.GetDay(DAY))
    assert status.doubtful or status.receipts == files


def test_a_second_restore_does_not_take_the_first_ones_commits_for_the_journal_that_it_missed():
    async def scenario():
        cluster, control, _ = await on_old_disks()
        lose_catalog(cluster)
        await start(cluster, control)
        await override(cluster)
        await stop(cluster, control, 5)
        lose_catalog(cluster)
        await start(cluster, cluster.members)
        await is_whole_or_marked(cluster, 2)

    simulate(scenario(), 0)


def test_newer_disks_halt_the_cluster_again_though_the_old_ones_had_passed_their_commits():
    async def scenario():
        cluster, control, workers = await on_old_disks()
        await start(cluster, control, 100)
        await publish(cluster, FILES[2:3])
        await stop(cluster, control, 5)
        lose_catalog(cluster)
        await start(cluster, control)
        await override(cluster)
        await start(cluster, workers)
        await is_whole_or_marked(cluster, 3)

    simulate(scenario(), 0)


def test_a_term_whose_batches_are_all_lost_is_missed_though_an_old_catalog_has_passed_its_commits():
    async def scenario():
        cluster, fork = await forked()
        await fork.true_history()
        await stop(cluster, fork.old[:1], 5)
        before = journal(cluster)
        await start(cluster, fork.old[:1], 20)
        await cluster.send(FILES[0])
        lost = journal(cluster) - before
        await fork.side_history()
        cluster.lose_everywhere(*lost)
        await asyncio.sleep(100)
        await cluster.send(FILES[1])
        await fork.halt()
        await is_whole_or_marked(cluster, 2)

    simulate(scenario(), 0)


@pytest.mark.parametrize("lasts_s", [0, 2])
def test_a_last_batch_that_is_lost_from_every_disk_is_missed(lasts_s):
    async def scenario():
        cluster = await started()
        cluster.judge.require = lambda *_: None
        await cluster.send(FILES[0])
        await asyncio.sleep(10)
        before = journal(cluster)
        with patch.object(DiskMemory, "note") if not lasts_s else nullcontext():  # No heartbeat comes.
            await cluster.send(FILES[1])
            await asyncio.sleep(lasts_s)
            await stop(cluster, cluster.members, 5)
        cluster.lose_everywhere(*journal(cluster) - before)
        lose_catalog(cluster)
        await start(cluster, cluster.members)
        await is_whole_or_marked(cluster, 2)

    simulate(scenario(), 0)


@pytest.mark.parametrize("gap", ["true", "side", "none"])
def test_a_gap_in_either_of_two_lost_histories_is_noticed(gap):
    async def set_two_taps(cluster, name):
        before = journal(cluster)
        await cluster.ask(api.SetTap(name, True))
        lost = journal(cluster) - before
        await cluster.ask(api.SetTap("later", True))
        await cluster.send(FILES[name == "side"])
        return lost

    async def scenario():
        cluster, fork = await forked()
        await fork.true_history()
        batches = {"true": await set_two_taps(cluster, "true")}
        await fork.side_history()
        batches["side"] = await set_two_taps(cluster, "side")
        await stop(cluster, fork.old, 5)
        cluster.lose_everywhere(*batches.get(gap, ()))
        lose_catalog(cluster)
        await start(cluster, cluster.members)
        await (cluster.ask(api.Restore()) if gap == "none" else override(cluster))
        assert (await cluster.ask(api.GetDay(DAY))).doubtful == (gap != "none")

    simulate(scenario(), 0)


@pytest.mark.parametrize("then", ["nothing", "a takeover", "a restart"])
def test_an_old_catalogs_checkpoint_leaves_the_journal_that_the_lost_history_rests_on(then):
    async def scenario():
        cluster = await started("abc" * 3, give_up_node_s=60)
        cluster.judge.require = lambda *_: None
        old, new = cluster.members[:5], cluster.members[5:]
        await stop(cluster, new, 10)
        await publish(cluster, FILES[:1], DAY)  # Its batches are only on the five.
        await asyncio.sleep(6)
        go_back = image_of(cluster, *old)
        await start(cluster, new)
        await stop(cluster, old[1:], 10)
        await cluster.send(FILES[1])
        await stop(cluster, [old[0], *new], 5)
        go_back()
        await start(cluster, old)
        if then != "nothing":
            await stop(cluster, some := old if then == "a restart" else old[:1], 20)
            await start(cluster, some)
        with patch("hypersum.store.journal.MAX_BATCHES", 3):
            for file in FILES[2:6]:
                await cluster.send(file)
            await asyncio.sleep(120)
        await start(cluster, new)
        assert "gone backwards" in (await cluster.ask(api.GetStatus())).halted
        await cluster.ask(api.Restore())
        assert await packets(cluster) == 30
        assert not (await cluster.ask(api.GetDay(DAY))).doubtful
        await asyncio.sleep(30)
        assert (
            len({blob for disk in cluster.disks.values() for blob in disk.blobs if ".checkpoint" in blob})
            == 1
        )

    simulate(scenario(), 0)


@pytest.mark.parametrize("case", ["new", "drained", "new, and too soon"])
def test_an_old_catalogs_checkpoint_leaves_no_gap_in_a_history_that_only_later_nodes_know(case):
    were_drained = case == "drained"

    async def scenario():
        cluster = Restored(FILES, "abc" * 3, Settings(audit_every_s=1, give_up_node_s=60), piece_bytes=1024)
        cluster.judge.require = lambda *_: None
        old, new = cluster.members[:5], cluster.members[5:]
        cluster.members = old + new * were_drained
        await cluster.start_all()
        for member in new * were_drained:
            while not await cluster.ask(api.Drain(member.id)):
                await asyncio.sleep(1)
            await stop(cluster, [member], 5)
        await publish(cluster, FILES[:1], DAY)
        await asyncio.sleep(6)
        go_back, before = image_of(cluster, *old), journal(cluster)
        await stop(cluster, old[3:], 10)  # Three must be up to record the joins.
        cluster.members = old + new
        never_due = patch("hypersum.store.journal.LAZY_S", 10**6)
        with never_due if "too soon" in case else nullcontext():
            await asyncio.sleep(6 * ("too soon" in case))
            await start(cluster, new, 20)
            if "too soon" in case:
                await cluster.ask(api.ListTokens())  # It has the joins written.
            await stop(cluster, old[1:3], 10)  # So each later blob has a copy on a new node.
            await cluster.send(FILES[1])
            await stop(cluster, [old[0], *new], 5)
        # A checkpoint from before that may be on three old nodes alone. It would then be lost outright.
        for member in old:
            later = {blob: data for blob, data in cluster.disks[member].blobs.items() if blob not in before}
            cluster.disks[new[0]].blobs |= {blob: later[blob] for blob in later if ".checkpoint" in blob}
        go_back()
        await start(cluster, old)
        with patch("hypersum.store.journal.MAX_BATCHES", 3):
            for file in FILES[2:6]:
                await cluster.send(file)
            await asyncio.sleep(120)
        await start(cluster, new)
        await cluster.ask(api.Restore())
        assert await packets(cluster) == 30
        assert not (await cluster.ask(api.GetDay(DAY))).doubtful

    simulate(scenario(), 0)


@pytest.mark.parametrize("is_up", [True, False])
def test_a_node_that_only_the_old_catalog_knew_is_no_bad_disk_of_the_lost_history(is_up):
    async def scenario():
        cluster = Restored(FILES, "abcabc", Settings(audit_every_s=1, give_up_node_s=10**6), piece_bytes=1024)
        cluster.judge.require = lambda *_: None
        control, workers, added = cluster.members[:3], cluster.members[3:5], cluster.members[5:]
        cluster.members = control + workers
        await cluster.start_all()
        await asyncio.sleep(6)
        await stop(cluster, control[2:], 0)
        go_back = image_of(cluster, *control[:2])
        await asyncio.sleep(20)
        await cluster.send(FILES[0])
        await stop(cluster, control[:2] + workers, 5)
        go_back()
        await start(cluster, control, 30)
        cluster.members = control + workers + added
        await start(cluster, added, 20)
        await cluster.send(FILES[1])
        await stop(cluster, added * (not is_up), 5)
        await start(cluster, workers)
        with nullcontext() if is_up else pytest.raises(HypersumError, match="start them"):
            await cluster.ask(api.Restore())
            assert await packets(cluster) == 10
            assert not (await cluster.ask(api.GetDay(DAY))).doubtful

    simulate(scenario(), 0)


async def with_a_newcomer(give_up_node_s):
    """A worker has joined while only two of five nodes were up. Those two have images from before."""
    settings = Settings(audit_every_s=1, give_up_node_s=give_up_node_s)
    cluster = Restored(FILES, "abcabc", settings, piece_bytes=1024)
    cluster.judge.require = lambda *_: None
    control, workers, added = cluster.members[:3], cluster.members[3:5], cluster.members[5:]
    cluster.members = control + workers
    await cluster.start_all()
    await asyncio.sleep(6)
    await stop(cluster, control[2:], 0)
    go_back = image_of(cluster, *control[:2])
    await asyncio.sleep(20)
    await cluster.send(FILES[0])
    await stop(cluster, workers, 20)
    cluster.members = control + workers + added
    await start(cluster, added, 20)
    return cluster, control, workers, added, go_back


async def is_acknowledged(cluster, file):
    with suppress(TimeoutError):
        return bool(await asyncio.wait_for(cluster.send(file), 120))
    return False


@pytest.mark.parametrize("give_up_node_s", [10**6, 60])
@pytest.mark.parametrize("returns", [True, False])
def test_a_restore_misses_nothing_that_was_acknowledged_with_a_newcomer(returns, give_up_node_s):
    async def scenario():
        cluster, control, workers, added, go_back = await with_a_newcomer(give_up_node_s)
        files = 1 + await is_acknowledged(cluster, FILES[1])
        await stop(cluster, control[:2] + added, 5)
        go_back()
        cluster.disks[added[0]].empty()
        await start(cluster, control + added * returns, 30)
        await start(cluster, workers)
        await is_whole_or_marked(cluster, files)

    simulate(scenario(), 0)


@pytest.mark.parametrize("remedy", ["start", "drain"])
def test_a_newcomer_counts_once_an_absent_node_is_back_or_drained(remedy):
    async def scenario():
        cluster, control, workers, *_ = await with_a_newcomer(10**6)
        await stop(cluster, control[:1], 5)  # The next term must know whom the journal names.
        await start(cluster, control[:1], 20)
        with pytest.raises(Unavailable, match="start the absent ones, or replace or drain"):
            await Cluster.ask_once(cluster, api.ListTaps(), through=control[1])
        if remedy == "start":
            await start(cluster, workers[:1], 10)
            await cluster.ask(api.ListTaps())
            await stop(cluster, workers[:1], 10)
        else:
            await cluster.ask(api.Drain(workers[0].id))
        assert await is_acknowledged(cluster, FILES[1])

    simulate(scenario(), 0)
