"""A node passes on a caller's plain request, and a partition delivers it long after its repeat."""

import asyncio
import time
from contextlib import contextmanager, suppress
from unittest.mock import patch

import pytest

from hypersum.errors import HypersumError
from hypersum.node.ingest import Ingest
from hypersum.node.transport import peer_route
from hypersum.protocol import api
from tests.simulation.loop import DAY, simulate
from tests.support.calls.held import FIRST, SECOND, started


@contextmanager
def noting(cluster, kind):
    sent, request = [], cluster.network.request

    def noted(sender, address, method, route, body, disk=""):
        sent.extend([(address, route, body)] * (route == peer_route(kind)))
        return request(sender, address, method, route, body, disk)

    with patch.object(cluster.network, "request", noted):
        yield sent


async def held_up(cluster, call):
    """Make a call through a worker, and return a function that delivers the worker's request again."""
    worker = cluster.host(cluster.members[-1])
    with noting(cluster, type(call)) as sent, suppress(HypersumError):
        await cluster.on(worker, worker.node.follower.ask(call, patience_s=2))

    async def deliver():
        (address, route, body), *_ = sent
        host = cluster.network.hosts[address]
        with suppress(HypersumError):
            await cluster.on(host, host.serve("POST", route, body))

    return deliver


@pytest.mark.parametrize("late_s", [0, 40, 4000])
def test_a_late_sign_off_does_not_undo_its_withdrawal(late_s):
    async def scenario():
        cluster = await started()
        deliver = await held_up(cluster, api.SignOff(FIRST.tap, DAY))
        await cluster.ask(api.WithdrawSignOff(FIRST.tap, DAY))
        with patch("hypersum.control.state.term.Term.now_s", lambda _: time.time() + late_s):
            await asyncio.sleep(min(late_s, 40))
            await cluster.ask(api.SetTap("other", listed=True))
            await deliver()
        assert (await cluster.ask(api.GetDay(DAY))).signed_off == ()

    simulate(scenario(), 0)


def test_a_late_drain_leaves_a_node_that_is_back_in_service():
    async def scenario():
        cluster = await started()
        deliver = await held_up(cluster, api.Drain((member := cluster.members[3]).id))
        await cluster.crash(member, 1)
        await asyncio.sleep(5)
        await deliver()
        assert {one.state for one in (await cluster.ask(api.GetStatus())).roster.members} == {"in"}

    simulate(scenario(), 0)


def test_a_late_salvage_does_not_call_a_later_rebuild_off():
    async def scenario():
        cluster = await started()
        await cluster.publish(api.Publish, DAY)
        cluster.judge.unkept.add(FIRST.name)
        cluster.lose_everywhere("captures/")
        while not (await cluster.ask(api.GetStatus())).usage[0].lost:
            await asyncio.sleep(1)
        deliver = await held_up(cluster, api.Salvage(DAY))
        await cluster.ask(api.Rebuild(DAY))
        await deliver()
        assert (await cluster.ask(api.GetDay(DAY))).requested

    simulate(scenario(), 0)


@pytest.mark.parametrize("step", ["open", "_offer"])
def test_an_upload_that_began_before_its_day_was_deleted_is_not_recorded_after(step):
    """The node that took the file is cut off, and doesn't hear that the tap has given up."""

    async def scenario():
        cluster, held, healed, call = await started(), [], asyncio.Event(), getattr(Ingest, step)

        async def hold(*arguments):
            held.append(arguments)
            await healed.wait()
            return await call(*arguments)

        with patch.object(Ingest, step, hold):
            sending = asyncio.ensure_future(cluster.send_once(SECOND))
            while not held:
                await asyncio.sleep(0.1)
        await cluster.publish(api.Publish, DAY)
        await asyncio.sleep(3)
        await cluster.ask(api.Delete(DAY))
        healed.set()
        assert not await sending
        assert not (await cluster.ask(api.GetDay(DAY))).receipts

    simulate(scenario(), 0)
