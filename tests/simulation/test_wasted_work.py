"""An overloaded cluster must not throw work away, since doing it again adds to the load."""

import asyncio
from itertools import cycle, islice
from unittest.mock import AsyncMock, patch

import pytest

from hypersum.control.coordinator import Coordinator
from hypersum.control.nodes.heartbeat import Heartbeats
from hypersum.control.restore.journal_holders import JournalHolders
from hypersum.control.state.offer_gate import LATE_S, MANY_OFFERS
from hypersum.control.uploads.offers import Offers
from hypersum.errors import Refused, Unavailable
from hypersum.node import steps
from hypersum.node.follower import PROMPT_NODES
from hypersum.node.ingest import COMMIT_PATIENCE_S
from hypersum.plan.offers import Offer
from hypersum.plan.receipt import VOID
from hypersum.protocol.messages import Admit, AskAll, Forward, Heartbeat
from hypersum.protocol.uploads import LEASE_S, OpenUpload
from hypersum.store.journal import PATIENCE_S
from tests.simulation.loop import simulate
from tests.support.simulation.backlogs import Site, in_backlog, with_one_file


def test_a_begun_upload_keeps_its_lease_however_many_new_ones_wait():
    async def slowly(self, call):
        async with core:
            await asyncio.sleep(0.04 * is_saturated.is_set())
        return await place(self, call)

    async def scenario():
        site = await Site().start()
        await site.crowd()
        lease = await site.lease(host := site.others[0])
        is_saturated.set()
        new = [site.lease(other) for other in islice(cycle(site.workers), 1500)]
        await asyncio.sleep(LEASE_S / 3)
        renewed = await host.process.spawn(host.node.ingest.open(OpenUpload("tap", (), lease.ticket), b""))
        assert renewed.upload == lease.upload
        assert len({one.upload for one in await asyncio.gather(*new)}) == len(new)

    core, place, is_saturated = asyncio.Lock(), Coordinator._place, asyncio.Event()
    with patch.object(Coordinator, "_place", slowly):
        simulate(scenario(), 0)


def test_a_recorded_file_is_not_sent_again_because_its_acknowledgement_was_missed():
    async def scenario():
        cluster = await with_one_file()
        await asyncio.sleep(10)  # Its sender gives a busy node up, and has another end the upload.
        host = cluster.host(cluster.members[0])
        assert (await host.process.spawn(host.node.ingest.funnel.ask(admit.call_args.args[1], 0))).verdict.ack

    with (
        in_backlog(),
        patch.object(Offers, "_admit", autospec=True, side_effect=Offers._admit) as admit,
    ):
        simulate(scenario(), 0)


def test_a_call_that_has_long_been_in_a_queue_outlasts_its_coordinator():
    async def scenario():
        site = await Site().start(zones="abcabc")
        site.leader.handlers[AskAll] = lambda _: asyncio.Event().wait()
        host, call = site.others[0], OpenUpload("tap", (4,))
        asking = host.process.spawn(host.node.ingest.open(call, b"", COMMIT_PATIENCE_S))
        await asyncio.sleep(COMMIT_PATIENCE_S + 1)
        assert not asking.done()
        site.leader.kill(silent=False)
        assert (await asking).upload

    simulate(scenario(), 0)


def test_an_offer_is_not_made_again_because_the_journal_is_slow():
    async def slowly(*args):
        await asyncio.sleep(3 * PATIENCE_S * admit.called)
        return await save(*args)

    save = JournalHolders.save
    with (
        in_backlog(),
        patch.object(JournalHolders, "save", slowly),
        patch.object(Offers, "_admit", autospec=True, side_effect=Offers._admit) as admit,
        patch.object(steps, "note") as note,
    ):
        simulate(with_one_file(), 0)
    assert admit.call_count == note.call_count == 1


def test_nodes_that_have_waited_for_a_lease_spare_the_coordinator_though_it_tells_of_no_backlog():
    async def scenario():
        async def slowly(call):
            batches.append(len(call.bodies))
            return await asyncio.sleep(6, await answer(call))

        site, batches = await Site().start(), []
        answer, site.leader.handlers[AskAll], host = site.leader.handlers[AskAll], slowly, site.others[0]
        await site.lease(host)
        batches.clear()
        await asyncio.gather(*[await asyncio.sleep(0.5, site.lease(host)) for _ in range(10)])
        assert batches == [1, 9] and not host.node.follower.heartbeat.pause_s

    simulate(scenario(), 0)


def test_a_call_that_finds_no_coordinator_is_repeated_ever_more_seldom():
    async def scenario():
        site = await Site().start(zones="abcabc")
        for member in site.cluster.members[:3]:
            site.cluster.host(member).kill(silent=False)
        host, call = site.others[0], OpenUpload("tap", (4,))
        tries = host.handlers[Forward] = AsyncMock(side_effect=host.handlers[Forward])
        with pytest.raises(Unavailable):
            await host.process.spawn(host.node.ingest.open(call, b"", COMMIT_PATIENCE_S))
        assert 0 < tries.call_count < 30

    simulate(scenario(), 0)


def test_a_slow_coordinator_whose_heartbeat_is_late_does_not_get_a_join_from_every_node():
    async def slowly(self):
        await asyncio.sleep(pauses_s.pop() if pauses_s else 0)
        await beat(self)

    async def scenario():
        site, joining = await Site().start(zones="abc" * 12), set()
        site.cluster.network.note = lambda sender, _, route, __: route == "/peer/join" and joining.add(sender)
        pauses_s.extend([6.5, 3, 3])
        await asyncio.sleep(15)
        assert not pauses_s and sum(host.node.me.address in joining for host in site.workers) == PROMPT_NODES

    beat, pauses_s = Heartbeats._beat, []
    with patch.object(Heartbeats, "_beat", slowly):
        simulate(scenario(), 0)


def test_no_upload_begins_while_many_offers_are_late_but_begun_ones_go_on():
    async def admit(*_):
        await has_time.wait()
        raise Refused("at last")

    async def scenario():
        site = await Site().start(zones="abcabc")
        begun, ingest = await site.lease(host := site.others[0]), host.node.ingest
        call = Admit("", Offer(VOID.segment))
        offers = [host.process.spawn(ingest.funnel.ask(call, 0)) for _ in range(MANY_OFFERS)]
        await asyncio.sleep(LATE_S + 1)
        new = site.lease(host)
        assert (await host.process.spawn(ingest.open(OpenUpload("tap", (), begun.ticket), b""))).upload
        await asyncio.sleep(5)
        assert not new.done() and ingest.funnel.has_queue
        has_time.set()
        await asyncio.gather(*offers, return_exceptions=True)
        assert (await new).upload

    has_time = asyncio.Event()
    with patch.object(Offers, "_admit", admit):
        simulate(scenario(), 0)


def test_a_node_whose_echoes_lag_is_not_called_down_while_its_calls_arrive():
    async def scenario():
        site = await Site().start()
        await site.crowd()
        busy, state = site.others[0], site.leader.node.election.coordinator.term.state
        echo = busy.handlers[Heartbeat]

        async def echo_late(heartbeat):
            return await asyncio.sleep(15, await echo(heartbeat))

        busy.handlers[Heartbeat] = echo_late
        for _ in range(20):
            await site.lease(busy)
            await asyncio.sleep(1)
            assert busy.node.me.id not in state.down

    simulate(scenario(), 0)


def test_a_node_that_no_heartbeat_reaches_is_called_down_though_its_calls_arrive():
    async def scenario():
        site = await Site().start()
        deaf, state = site.others[0], site.leader.node.election.coordinator.term.state
        deaf.handlers[Heartbeat] = lambda _: asyncio.Event().wait()
        async with asyncio.timeout(60):
            while deaf.node.me.id not in state.down:
                await site.lease(deaf)
                await asyncio.sleep(1)

    with in_backlog():
        simulate(scenario(), 0)
