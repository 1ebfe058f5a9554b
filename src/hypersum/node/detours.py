"""Reads of what only one node has, while that node is up but this one's calls don't reach it.

A leaf that is made again lands on the same node, so without a way round a bad link would stop every round.
"""

import asyncio
import random
from collections.abc import Awaitable
from functools import partial
from typing import Any, TypeVar

from hypersum.errors import Unavailable
from hypersum.node.follower import Follower
from hypersum.node.reach import way_through
from hypersum.node.transport import first_answer, peer_route
from hypersum.plan import records
from hypersum.protocol.api import Call, Member
from hypersum.protocol.messages import PassOn

T = TypeVar("T")
LOOK_S = 0.25  # Also between two pings through other nodes.
STRANGERS = 2


def _go_betweens(follower: Follower, holder: Member) -> list[str]:
    """A link mostly fails for whole machines, so nodes of others come first.

    Then come the holder's relay and the control nodes, since its heartbeats have some way to it.
    """
    layout, ends = follower.layout, {holder.machine, follower.me.machine}
    passed_over = {holder.id, follower.me.id, *follower.asked_last}
    others = [one for one in layout.ring if one.id not in passed_over and not one.control]
    strangers, team = [one for one in others if one.machine not in ends], layout.team_of(holder.id)
    found = {
        one.endpoint: one.address in follower.peers.failing_since_s
        for one in (
            *random.sample(strangers, min(STRANGERS, len(strangers))),
            *[one for one in others if one.id in team][:1],
            *(one for one in layout.members.values() if one.control and one.id not in passed_over),
        )
    }
    return sorted(found, key=found.__getitem__)


async def _round_about(follower: Follower, holder: Member, call: Call[T]) -> T:
    """Only pings are tried side by side, since a holder that is merely busy would have to read for each."""
    peers = follower.peers
    ways = (partial(way_through, peers, other, holder.endpoint) for other in _go_betweens(follower, holder))
    passed = PassOn(holder.endpoint, peer_route(type(call)), records.encode(call))
    return records.decode(await peers.call(await first_answer(ways, LOOK_S), passed), call.reply())


async def or_round_about(follower: Follower, holder: Member, call: Call[T], direct: Awaitable[T]) -> T:
    """Return what `direct` gives, or what the holder answers to that call through another node."""
    peers, reads = follower.peers, [own := asyncio.ensure_future(direct)]

    def is_settled(read: asyncio.Future[Any]) -> bool:
        return read.done() and not isinstance(read.exception(), Unavailable)

    try:
        while not any(map(is_settled, reads)):
            if (
                len(reads) == 1
                and holder.address in peers.failing_since_s
                and not peers.doubts(holder.address)
            ):
                reads.append(asyncio.ensure_future(_round_about(follower, holder, call)))
            running = [read for read in reads if not read.done()]
            if not running or (own.done() and peers.doubts(holder.address)):
                break
            await asyncio.wait(running, timeout=LOOK_S, return_when=asyncio.FIRST_COMPLETED)
        return next(filter(is_settled, reads), own).result()
    finally:
        for read in reads:
            read.cancel()
            read.add_done_callback(lambda done: done.cancelled() or done.exception())
