"""The few nodes that take readers' jobs, and that keep their links to all teams open for them."""

import asyncio
from functools import lru_cache

from hypersum.node.follower import Follower
from hypersum.protocol import api
from hypersum.protocol.messages import Ping
from hypersum.protocol.placement import Layout

ROOTS = 8  # About.
PING_S = 10.0  # Tunnels and firewalls are slow to wake a link that has been idle for half a minute.

_working_teams = lru_cache(maxsize=2)(Layout.working_teams)


def working_teams(follower: Follower) -> list[dict[str, int]]:
    return _working_teams(follower.layout, follower.down | follower.slow)


def prompt_teams(follower: Follower) -> list[dict[str, int]]:
    """The same without the quiet nodes, which may be paused, unless that leaves none."""
    return _working_teams(follower.layout, follower.asked_last) or working_teams(follower)


def find_roots(follower: Follower) -> api.Roots:
    """Each stretch of the ring has one, so a node that fails changes no other root."""
    ring, absent, addresses = follower.layout.ring, follower.asked_last, []
    for first in range(0, len(ring), step := max(len(ring) // ROOTS, 1)):
        sound = (member.address for member in ring[first : first + step] if member.id not in absent)
        addresses += [address for address in sound if address not in follower.peers.barred][-1:]
    return api.Roots(tuple(addresses), sum(sum(team.values()) for team in working_teams(follower)))


async def keep_links(follower: Follower) -> None:
    """A relay's links to its team carry heartbeats, so a question then wakes no link on its way down."""
    while True:
        await asyncio.sleep(PING_S)
        if (
            follower.view
            and follower.layout.has_relays
            and follower.me.address in find_roots(follower).addresses
        ):
            relays = (follower.layout.members[next(iter(team))] for team in prompt_teams(follower))
            pings = (follower.peers.call(relay.endpoint, Ping(padding=b"")) for relay in relays)
            await asyncio.gather(*pings, return_exceptions=True)
