"""One call each to many nodes, through relays, so that the caller has few peers."""

import asyncio
from collections.abc import Mapping, Sequence
from contextlib import suppress
from functools import partial
from typing import TypeVar

from hypersum.errors import HypersumError, Unavailable
from hypersum.node.follower import Follower
from hypersum.node.transport import Peers, first_answer, peer_route
from hypersum.plan import records
from hypersum.protocol.api import Call
from hypersum.protocol.messages import CountPieces, HasBlobs, Ping, Relay
from hypersum.store.pacing import paced

T = TypeVar("T")
RELAY_TRIES = 3
GREETING_S = 0.25  # For a handshake, which a paused node never ends.
DECODED_A_TURN = 8
ENCODED_A_TURN = 50  # A call may list thousands of captures to repair.
PATIENCE_S = 120.0  # Then a node is taken for absent, so that a crawling disk holds up no other's upkeep.
_UNBOUNDED = peer_route(CountPieces), peer_route(HasBlobs)  # These read any number of captures.


async def pass_on(peers: Peers, relay: Relay) -> list[bytes | None]:
    async def make(address: str, route: str, body: bytes) -> bytes | None:
        try:
            async with asyncio.timeout(None if route in _UNBOUNDED else PATIENCE_S):
                return bytes(await peers.post(address, route, body))
        except (HypersumError, TimeoutError):
            return None

    return await asyncio.gather(*(make(*call) for call in relay.calls))


def is_mostly_silent(team: Sequence[str], silent: Sequence[str]) -> bool:
    """Then the fault may be its relay's, which always hears itself."""
    return 2 * len(silent) > len(team) - 1


async def answering_first(peers: Peers, endpoints: Mapping[str, str]) -> list[str]:
    """Return these relays, from the first that answers a ping on, and then those before it.

    A relay answers for its team only after its silent nodes' time is up, so its own silence would show late.
    """

    async def greet(at: int) -> int:
        await peers.call(endpoints[relays[at]], Ping(padding=b""))
        return at

    relays, first = list(endpoints), 0
    with suppress(HypersumError, TimeoutError):
        async with asyncio.timeout(len(relays) * GREETING_S):
            first = await first_answer((partial(greet, at) for at in range(len(relays))), GREETING_S)
    return relays[first:] + relays[:first]


async def ask_each(follower: Follower, calls: Mapping[str, Call[T]]) -> dict[str, T]:
    """Return the replies of the nodes that gave one, by id."""
    members, has_relays, replies = follower.layout.members, follower.layout.has_relays, {}
    teams = follower.layout.teams(calls.keys() - follower.down)
    each = paced(calls.items(), stride=ENCODED_A_TURN)
    bodies = {node: records.encode(follower.signing.signed(call, node)) async for node, call in each}

    async def ask_through(address: str, team: Sequence[str]) -> tuple[str, list[bytes | None]]:
        relay = Relay(tuple((members[n].endpoint, peer_route(type(calls[n])), bodies[n]) for n in team))
        return address, await follower.peers.call(address, relay)

    async def ask(team: Sequence[str]) -> None:
        best = sorted(team, key=follower.quiet.__contains__)[:RELAY_TRIES]
        relays = [members[n].endpoint for n in best] if has_relays else [follower.me.address]
        while relays:
            try:
                # A relay that is merely slow is waiting for slow work, which another would only repeat.
                relay, answers = await first_answer((partial(ask_through, a, team) for a in relays), None)
            except Unavailable:
                return
            async for node, answer in paced(zip(team, answers, strict=True), stride=DECODED_A_TURN):
                if answer is not None:
                    replies[node] = records.decode(answer, calls[node].reply())
            if not is_mostly_silent(team, silent := [node for node in team if node not in replies]):
                return
            team, relays = silent, relays[relays.index(relay) + 1 :]

    await asyncio.gather(*map(ask, teams))
    return replies
