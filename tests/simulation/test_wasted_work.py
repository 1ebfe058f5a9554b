"""An overloaded cluster must not throw work away, since doing it again adds to the load."""

import asyncio
from itertools import cycle, islice
from unittest.mock import patch

from hypersum.control.coordinator import Coordinator
from hypersum.protocol.messages import Heartbeat
from hypersum.protocol.uploads import LEASE_S, OpenUpload
from tests.simulation.loop import simulate
from tests.simulation.test_backlogs import Site, in_backlog, with_one_file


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
        patch.object(Coordinator, "_admit", autospec=True, side_effect=Coordinator._admit) as admit,
    ):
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
