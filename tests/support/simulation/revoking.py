"""Shutting a machine out of a simulated cluster."""

import asyncio

from hypersum.control.state import events
from hypersum.protocol import api
from hypersum.protocol.view import Grant
from tests.support.simulation.side_histories import create


async def revoke(cluster):
    """Leave the record of `cluster revoke`, which itself needs enrolled nodes."""
    term = cluster.host(await cluster.coordinator()).node.election.coordinator.term
    term.handle(events.TokenMade(Grant(api.Token.revoking("stolen", 7), bytes(32))))
    await create(cluster, "ana")  # It returns once both are in the journal.


async def is_shut_out(cluster):
    await asyncio.sleep(3)
    return all(cluster.host(one).node.follower.revoked_s == {"stolen": 7} for one in cluster.members)
