"""Three teams of whole nodes. Their calls reach the coordinator through relays, and a crowd upsets nobody."""

import asyncio
import os
from collections import Counter
from contextlib import suppress
from itertools import cycle, islice
from unittest.mock import patch

import pytest
from msgspec.structs import replace

from hypersum.capture import loaded
from hypersum.control.coordinator import Coordinator
from hypersum.control.rounds.tabler import GATHER_S
from hypersum.control.state.leases import BACKLOG_LEASES, Leases
from hypersum.errors import Busy
from hypersum.plan.admission import Offer
from hypersum.plan.receipt import VOID
from hypersum.protocol import api
from hypersum.protocol.config import Settings
from hypersum.protocol.messages import Admit, Heartbeat
from hypersum.protocol.uploads import OpenUpload
from tests.simulation.captures import file_of
from tests.simulation.loop import DAY, simulate
from tests.simulation.whole_nodes import Cluster
from tests.support.simulation.backlogs import Site, in_backlog, with_one_file

TEAMS = 3


def test_only_relays_call_the_coordinator_and_a_crowd_shares_its_calls():
    async def scenario():
        site, batches = await Site().start(), Counter()
        coordinator = site.leader.node.me.address

        def note(sender, receiver, route, _):
            if receiver == coordinator and route in ("/peer/ask-all", "/peer/place"):
                batches[sender] += 1

        site.cluster.network.note = note
        await site.crowd()
        assert len(site.relays) == TEAMS and batches.keys() == site.relays
        assert batches.total() < BACKLOG_LEASES / 3

    simulate(scenario(), 0)


@pytest.mark.slow
def test_more_senders_than_the_coordinator_can_answer_in_time_all_get_their_leases():
    senders, each_s, placed = 2000, 0.006, []

    async def slowly(self, call):
        async with core:
            await asyncio.sleep(each_s)
        placed.append(call)
        return await place(self, call)

    async def keep_asking(host):
        call = OpenUpload("tap", (4,), nonce=os.urandom(16))
        while True:
            with suppress(TimeoutError):
                async with asyncio.timeout(api.CALL_S):
                    return await host.node.ingest.open(call, b"")

    async def scenario():
        site = await Site().start()
        await site.crowd()
        hosts = islice(cycle(site.workers), senders)
        async with asyncio.timeout(3 * senders * each_s):
            leases = await asyncio.gather(*(host.process.spawn(keep_asking(host)) for host in hosts))
        assert len({lease.upload for lease in leases}) == senders and len(placed) < 2 * senders

    core, place = asyncio.Lock(), Coordinator._place
    # Three relays may have as much under way as the 63 of 2,000 nodes.
    with patch.object(Coordinator, "_place", slowly), patch("hypersum.node.funnel.BATCHES_AT_ONCE", 63):
        simulate(scenario(), 0)


@pytest.mark.slow
def test_more_senders_than_the_coordinator_can_answer_in_time_get_their_leases_once_and_in_order():
    senders, each_s, placed = 1000, 0.012, []

    async def slowly(self, call):
        async with core:
            await asyncio.sleep(each_s)
        placed.append(call.request.nonce)
        return await place(self, call)

    async def scenario():
        site, asking = await Site().start(), []
        assert not any(host.node.ingest.funnel.has_queue for host in site.workers)
        await site.crowd()
        placed.clear()
        for number, host in zip(range(senders), cycle(site.workers)):
            assert host.node.ingest.funnel.has_queue  # So its sender is kept waiting, and doesn't ask again.
            call = OpenUpload("tap", (4,), nonce=number.to_bytes(2))
            asking.append(host.process.spawn(host.node.ingest.open(call, b"")))
            await asyncio.sleep(0.001)
        async with asyncio.timeout(1.5 * senders * each_s):
            assert len({lease.upload for lease in await asyncio.gather(*asking)}) == senders == len(placed)
        assert all(abs(int.from_bytes(nonce) - turn) < senders / 10 for turn, nonce in enumerate(placed))

    core, place = asyncio.Lock(), Coordinator._place
    # Three relays may have as much under way as the 63 of 2,000 nodes.
    with patch.object(Coordinator, "_place", slowly), patch("hypersum.node.funnel.BATCHES_AT_ONCE", 63):
        simulate(scenario(), 0)


def test_a_refusal_in_a_batch_reaches_only_its_own_caller():
    async def scenario():
        site = await Site().start()
        host, lease = site.others[0], await site.lease(site.others[0])
        offers = (
            Offer(replace(VOID.segment, upload=one, tap="tap")) for one in ("0-" + "0" * 16, lease.upload)
        )
        aborted, leased = (
            host.process.spawn(host.node.ingest.funnel.ask(Admit("", one), 0)) for one in offers
        )
        assert (await leased).verdict.ack.packets == 0
        with pytest.raises(Busy, match="given up on"):
            await aborted

    simulate(scenario(), 0)


@pytest.mark.parametrize(("backlog", "most_s"), [(False, 1.5), (True, 7)])
def test_a_paused_relay_is_passed_over(backlog, most_s):
    async def scenario():
        site = await Site().start()
        if backlog:
            await site.crowd()
        host = site.others[0]
        site.cluster.network.hosts[host.node.follower.heartbeat.via].process.paused = True
        async with asyncio.timeout(most_s):
            ask = host.node.ingest.open(OpenUpload("tap", (4,), nonce=b"once"), b"", patience_s=most_s)
            assert (await host.process.spawn(ask)).upload

    simulate(scenario(), 0)


def test_in_a_backlog_control_nodes_send_senders_on_and_only_a_silent_node_is_called_down():
    async def scenario():
        site = await Site().start()
        assert (await site.lease(site.leader)).upload
        await site.crowd()
        referral = await site.lease(site.leader)
        assert not referral.upload and referral.ask.items() <= {
            (h.node.me.id, h.node.me.address) for h in site.workers
        }
        assert referral.ask

        busy, silent = site.others[:2]
        echo, state = busy.handlers[Heartbeat], site.leader.node.election.coordinator.term.state

        async def echo_late(heartbeat):
            await asyncio.sleep(3)
            return await echo(heartbeat)

        busy.handlers[Heartbeat], silent.process.paused = echo_late, True
        for _ in range(20):
            assert (await site.lease(site.others[2])).upload
            await asyncio.sleep(1)
            assert busy.node.me.id not in state.down
        assert (await site.cluster.ask(api.GetStatus())).roster.down == {silent.node.me.id}

    simulate(scenario(), 0)


@pytest.mark.parametrize(
    ("backlog", "stall_s", "stays"), [(False, 4, False), (True, 4, True), (True, 8, False)]
)
def test_a_coordinator_that_stands_still_keeps_its_place_for_longer_in_a_backlog(backlog, stall_s, stays):
    async def scenario():
        site = await Site().start()
        if backlog:
            await site.crowd()
        site.leader.process.paused = True
        await asyncio.sleep(stall_s)
        site.leader.process.resume()
        await asyncio.sleep(3)
        assert (site.cluster.host(await site.cluster.coordinator()) is site.leader) == stays

    simulate(scenario(), 0)


def test_a_lease_says_that_the_cluster_is_roomy_while_it_has_twenty_nodes_for_each_upload():
    async def scenario():
        site = await Site().start("abc" * 15)
        assert [(await site.lease(site.workers[0])).is_roomy for _ in range(3)] == [True, True, False]

    simulate(scenario(), 0)


@pytest.mark.parametrize("backlog", [False, True])
def test_recipes_are_made_ahead_only_outside_a_backlog(backlog):
    stopped = []

    class Piece(loaded.LoadedPiece):
        @property
        def prepare(self):  # It is looked up before any carry can have come, which stops it too.
            stopped.append(self.is_awaited)
            return super().prepare

    class Arriving(Piece, loaded.ArrivingPiece):
        def extend(self, block):
            stopped.append(False)
            super().extend(block)

    with (
        in_backlog(backlog),
        patch("hypersum.node.chain.LoadedPiece", Piece),
        patch("hypersum.node.arrivals.ArrivingPiece", Arriving),
    ):
        simulate(with_one_file(), 0)
    assert set(stopped) == {backlog}


@pytest.mark.parametrize("lags", [False, True])
def test_a_table_that_lags_in_a_backlog_stands_back_for_no_upload(lags):
    async def scenario():
        with in_backlog(), patch.object(Leases, "has_large_file", True):
            cluster = await with_one_file()
            await asyncio.sleep(GATHER_S / 2)
            assert cluster.judge.day(DAY).newest.is_whole == lags

    with patch("hypersum.control.rounds.tabler.steps_in", return_value=1 / 3 if lags else 1 / 4):
        simulate(scenario(), 0)


@pytest.mark.parametrize("is_long", [False, True])
def test_a_round_of_many_leaves_excuses_a_silence_as_a_backlog_does(is_long):
    async def scenario():
        cluster = Cluster([file := file_of(23, start_s=0, packets=9)], "abcabc", Settings())
        await cluster.start_all()
        await asyncio.sleep(12)
        await cluster.send(file)
        await asyncio.sleep(5)
        state = cluster.host(await cluster.coordinator()).node.election.coordinator.term.state
        cluster.host(cluster.members[-1]).process.paused = True
        await asyncio.sleep(6)
        assert len(state.down) == (not is_long)
        await asyncio.sleep(6)
        assert len(state.down) == 1

    with (
        patch("hypersum.control.rounds.scheduler.MANY_LEAVES", 0 if is_long else 9),
        patch("hypersum.control.rounds.runner.Runner.lead", lambda *_: asyncio.sleep(100)),
    ):
        simulate(scenario(), 0)
