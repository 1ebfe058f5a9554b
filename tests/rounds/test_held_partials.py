"""A gatherer that fails or is late in a close costs its own task, and not those of the whole band."""

import asyncio
from functools import partial

import pytest

from hypersum.errors import Unavailable
from hypersum.matrix.keys import FIRST
from hypersum.node import pushing
from hypersum.work.adding import perform_together
from hypersum.work.band import lead
from tests.rounds.pushes import Cluster


@pytest.fixture
def cluster():
    return Cluster()


def close_with(cluster, monkeypatch, send_first, send_second=lambda send: send()):
    """Add a scanner's row and a few other cells. Each function is given what sends a call of its level."""
    monkeypatch.setattr("tests.rounds.memory.lead", partial(lead, can_hold=True))
    monkeypatch.setattr("hypersum.plan.bands.choose_helpers", lambda starts, *_: [()] * len(starts))
    day, orders = cluster.day, []

    async def perform(worker, own):
        with (node := cluster.nodes[worker]).site_for(own) as site:
            return await node.hold(own, await perform_together(site, own))

    def send(worker, own):
        orders.extend(own)
        return (send_second if own[0].final else send_first)(partial(perform, worker, own))

    day.send = send
    assert not day.run(day.plan([cluster.leaf("a", 1200, row=1), cluster.leaf("b", 3), cluster.leaf("c", 3)]))
    day.check()
    return orders


def test_tiles_that_gain_nothing_are_left_alone_after_a_gatherer_has_failed(cluster, monkeypatch):
    async def failing_once(send):
        if not failed:
            failed.append(send)
            raise Unavailable("it was killed")
        return await send()

    before, failed = cluster.day.tiles, []
    orders = close_with(cluster, monkeypatch, failing_once)
    band = [tile for tile in before if tile.lo < cluster.day.starts[1]]
    assert failed[0].args[1][0].lo == FIRST
    assert 0 < len({tile.lo for order in orders for tile in order.old if tile in band}) < len(band) / 2


def test_a_partial_that_was_asked_for_too_soon_is_not_made_again(cluster, monkeypatch):
    """The owners give up on it just before it is there, and the lead hears of that just after."""

    async def late(send):
        await asyncio.sleep(pushing.WAIT_S + 0.1)
        return await send()

    async def with_late_reply(send):
        return await asyncio.sleep(0.2, await send())

    monkeypatch.setattr("hypersum.plan.schedule.SLOW_S", 10)
    orders = close_with(cluster, monkeypatch, late, with_late_reply)
    partials = [(order.lo, order.hi, order.inputs) for order in orders if not order.final]
    assert len(partials) == len(set(partials)) and any(order.held for order in orders)


def test_the_orders_that_wait_for_an_overtaken_gatherer_never_run(cluster, monkeypatch):
    """It ends just after its second attempt, while the owners are still at the new orders."""

    async def late_once(send):
        late.append(send)
        await asyncio.sleep(1.55 * (len(late) == 1))
        return await send()

    async def noted(send):
        results = await send()
        added.extend(tile for order in send.args[1] for tile in order.old if not results[0].lost)
        return await asyncio.sleep(0.3, results)

    late, added = [], []
    monkeypatch.setattr(pushing, "WAIT_S", 10)
    close_with(cluster, monkeypatch, late_once, noted)
    assert added and len(added) == len(set(added))
