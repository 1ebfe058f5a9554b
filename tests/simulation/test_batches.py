"""A bundle's appends are judged as one batch. Whatever strikes in the middle of it, each counts just once."""

import asyncio
from contextlib import ExitStack
from itertools import count
from unittest.mock import patch

import pytest

from hypersum.control.coordinator import Coordinator
from hypersum.control.nodes import heartbeat
from hypersum.control.state import pace
from hypersum.control.uploads.offers import Offers
from hypersum.plan.appending import plain_receipts
from hypersum.protocol import api
from hypersum.protocol.watermark import Watermark
from hypersum.store.blob_names import owner_of
from tests.simulation.loop import DAY, simulate
from tests.support.simulation.backlogs import Site, in_backlog
from tests.support.simulation.threads import THREADS, with_threads

STRUCK_AT = 3


def in_the_middle(fault, moment="within"):
    """Hold the next batch up until the fault is over or the coordinator dead.

    That is just before or after the step that records its plain appends. Or it is within the batch, of which
    only the first are then plain, before one of its offers.
    """

    async def hold():
        reached.set()
        await is_over.wait()

    async def admit(own, call):
        if moment == "within" and next(offers) == STRUCK_AT:
            await hold()
        return await usual[0](own, call)

    async def take(own, call):
        if moment == "before":
            await hold()
        taken = await usual[1](own, call)
        if moment == "after":
            await hold()
        return taken

    def plain(*arguments):
        found = plain_receipts(*arguments)
        if moment != "within" or reached.is_set():
            return found
        return {at: one for at, one, _ in zip([*found][:STRUCK_AT], found.values(), offers, strict=False)}

    async def strike():
        await reached.wait()
        await fault()
        is_over.set()

    offers, usual = count(), (Offers._admit, Offers._take)
    reached, is_over, stack = asyncio.Event(), asyncio.Event(), ExitStack()
    stack.enter_context(patch.multiple(Offers, _admit=admit, _take=take))
    stack.enter_context(patch("hypersum.store.index.plain_receipts", plain))
    return stack, asyncio.ensure_future(strike())


@pytest.mark.parametrize(("moment", "seed"), [("within", 0), ("within", 1), ("before", 0), ("after", 0)])
@pytest.mark.parametrize("fault", ["kill", "pause", "restore"])
def test_each_append_counts_once_if_the_coordinator_is_lost_within_their_batch(tmp_path, fault, moment, seed):
    async def scenario(threads, cluster):
        async def restore():
            await cluster.lose_the_catalog({})
            await cluster.restore()

        threads.grow(100)
        await threads.insist()
        leader = await cluster.coordinator()
        faults = {"kill": lambda: cluster.crash(leader, 4), "pause": lambda: cluster.pause(leader, 8)}
        holding, striking = in_the_middle(faults.get(fault, restore), moment)
        with holding:
            threads.grow(110)
            await asyncio.gather(threads.insist(), striking)
        assert (await cluster.ask(api.GetStatus())).term > 1
        threads.grow(120)
        await threads.insist()
        await threads.require_packets(120)

    with_threads(scenario, tmp_path, seed)


def test_nothing_of_a_batch_outlasts_a_deletion_in_its_middle(tmp_path):
    async def scenario(threads, cluster):
        threads.grow(100)
        await threads.insist()
        for tap in cluster.taps:
            tap.chain.restart()  # Beginnings have no parent whose absence would stop them.
        holding, striking = in_the_middle(threads.delete)
        with holding:
            threads.grow(110)
            await asyncio.gather(threads.send(), striking)
        assert not cluster.judge.day(DAY).receipts and len(threads.cuts) >= THREADS - STRUCK_AT
        assert not cluster.judge.broken

    with_threads(scenario, tmp_path)


def test_a_bundle_that_may_be_older_than_a_deletion_needs_a_new_lease(tmp_path):
    async def scenario(threads, cluster):
        threads.grow(100)
        await threads.insist()
        await threads.delete()
        await asyncio.sleep(5)  # Every node knows a later commit.
        for tap in cluster.taps:
            tap.chain.restart()
        threads.grow(110)
        assert (await threads.send(), cluster.judge.day(DAY).receipts) == (0, 0)
        assert await threads.send() == THREADS
        await threads.require_packets(110)

    with_threads(scenario, tmp_path)


@pytest.mark.parametrize("moment", ["before", "within", "after"])
def test_no_append_outlasts_a_deletion_that_strikes_its_batch(tmp_path, moment):
    async def scenario(threads, cluster):
        threads.grow(100)
        await threads.insist()
        holding, striking = in_the_middle(threads.delete, moment)
        with holding:
            threads.grow(110)
            await asyncio.gather(threads.send(), striking)
        assert not cluster.judge.day(DAY).receipts and not cluster.judge.broken
        await asyncio.sleep(60)
        assert not any(blob.startswith("captures/") for disk in cluster.disks.values() for blob in disk.blobs)

    with_threads(scenario, tmp_path)


@pytest.mark.parametrize(("moment", "before"), [("before", 0), ("within", STRUCK_AT), ("after", THREADS)])
def test_no_offer_of_a_batch_is_taken_after_its_token_is_revoked(tmp_path, moment, before):
    async def scenario(threads, cluster):
        threads.grow(100)
        await threads.insist()
        holding, striking = in_the_middle(lambda: cluster.ask(api.RevokeToken("east")), moment)
        with holding:
            threads.grow(110)
            taken, _ = await asyncio.gather(threads.send(), striking)
        assert (taken, cluster.judge.day(DAY).receipts) == (before, THREADS + before)

    with_threads(scenario, tmp_path)


def test_a_batch_that_was_given_up_on_is_not_taken(tmp_path):
    """Audits may have deleted its blobs."""

    async def scenario(threads, cluster):
        async def give_up():
            patches.enter_context(patch.object(Watermark, "is_aborted", lambda _, one: one in owners))
            owners.update(owners_now() - before)

        def owners_now():
            return {owner_of(b) for disk in cluster.disks.values() for b in disk.blobs if ".piece" in b}

        threads.grow(100)
        await threads.insist()
        before, owners = owners_now(), set()
        patches, striking = in_the_middle(give_up, "before")
        with patches:
            threads.grow(110)
            taken, _ = await asyncio.gather(threads.send(), striking)
        assert (len(owners), taken, cluster.judge.day(DAY).receipts) == (1, 0, THREADS)
        await threads.insist()
        await threads.require_packets(110)

    with_threads(scenario, tmp_path)


def test_appends_under_an_old_standing_placement_make_one_call_and_share_a_commit(tmp_path):
    async def scenario(threads, cluster):
        threads.grow(100)
        await threads.insist()
        await asyncio.sleep(14)  # The lease's own epoch has long been aborted.
        threads.grow(110)
        with patch.object(
            Coordinator, "_answer_all", autospec=True, side_effect=Coordinator._answer_all
        ) as asked:
            assert await threads.send() == THREADS
        assert [(one.args[1].kind, len(one.args[1].bodies)) for one in asked.call_args_list] == [
            ("AdmitAppends", 1)
        ]
        assert len({receipt.epoch for receipt in cluster.judge.receipts(DAY)[THREADS:]}) == 1
        await threads.require_packets(110)

    with_threads(scenario, tmp_path)


@pytest.mark.parametrize("change", ["drained", "down"])
def test_a_standing_placement_lapses_with_one_of_its_nodes(tmp_path, change):
    async def scenario(threads, cluster):
        threads.grow(100)
        await threads.insist()
        leader, targets = await cluster.coordinator(), cluster.standing["east"].placements[0][0].targets
        member = next(one for one in cluster.members if one != leader and one.id in {t.node for t in targets})
        if change == "drained":
            await cluster.drain(member)
        else:
            cluster.host(member).kill(silent=True)
        await asyncio.sleep(5)
        threads.grow(110)
        before = [dict(disk.blobs) for disk in cluster.disks.values()]
        assert not await threads.send()
        stored = {
            blob
            for disk, old in zip(cluster.disks.values(), before, strict=True)
            for blob in disk.blobs.keys() - old
        }
        assert not any(blob.startswith("captures/") for blob in stored)
        assert await threads.send() == THREADS

    with_threads(scenario, tmp_path)


@pytest.mark.parametrize("fault", [None, "killed", "silent"])
def test_a_large_clusters_relays_go_through_collectors_and_do_without_one_that_fails(fault):
    async def scenario():
        site, callers = await Site().start(), set()
        network, leader = site.cluster.network, site.leader.node.me.address
        collectors = [at.partition("@")[2] for at in site.others[0].node.follower.heartbeat.collectors]
        assert len(collectors) == 2 and not site.relays & {*collectors}
        for address in collectors if fault else ():
            network.hosts[address].kill(silent=fault == "silent")
        network.note = lambda sender, to, route, _: (
            (to, route) == (leader, "/peer/ask-all") and callers.add(sender)
        )
        hosts = [host for host in site.workers if not host.process.dead]
        async with asyncio.timeout(10):
            leases = await asyncio.gather(*map(site.lease, hosts))
        assert len({lease.upload for lease in leases}) == len(hosts)
        assert fault or callers <= {*collectors}

    with in_backlog(), patch.object(heartbeat, "COLLECTORS", 2):
        simulate(scenario(), 0)


def test_only_many_taps_are_paced_and_only_while_they_send():
    gaps_s, own = [], pace.Pace()
    for taps in pace.FEW_TAPS, 300, 3000:
        for number in [*range(taps)] * 3:
            own.on_offer(f"tap{number}", 10)
        gaps_s.append(own.gap_s(11))
    assert (*gaps_s, own.gap_s(11 + pace.SENDING_S)) == pytest.approx((0, 0.2, pace.LONGEST_GAP_S, 0))


def test_heartbeats_grow_fewer_from_500_nodes_on():
    assert [*map(heartbeat.interval_s, (3, 500, 750, 2000, 16_000))] == [0.5, 0.5, 0.75, 1, 2]
