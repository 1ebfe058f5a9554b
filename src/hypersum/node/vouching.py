"""Hearing from nodes what they hold. Copies are deleted on those replies, so no relay may make one up.

An enrolled asker has each node sign its reply. Where all have the authority's key, that would prove nothing.
"""

import logging
import os
from collections.abc import Mapping
from typing import Any, TypeVar

from hypersum.errors import Denied
from hypersum.node.follower import Follower
from hypersum.node.relay import DECODED_A_TURN, ask_each
from hypersum.plan import records
from hypersum.protocol.api import Call
from hypersum.protocol.messages import HasBlobs, Inventory, ListFolders
from hypersum.protocol.repairs import ListQuarantine, Survey, Vouch
from hypersum.store.pacing import paced

T = TypeVar("T")
log = logging.getLogger(__name__)

# Any node may ask these. Another call inside a `Vouch` would get round `server/rights.py`.
_QUESTIONS: dict[str, type[Call[Any]]] = {
    kind.route(): kind for kind in (Survey, HasBlobs, Inventory, ListFolders, ListQuarantine)
}


async def ask_holders(follower: Follower, calls: Mapping[str, Call[T]]) -> dict[str, T]:
    """Return the replies as `ask_each` does. A node whose reply isn't its own counts as silent."""
    if not (follower.me.enrolled_s and follower.layout.has_relays):
        return await ask_each(follower, calls)
    members, nonce, replies = follower.layout.members, os.urandom(16), {}
    asked = {
        node: Vouch(members[node].endpoint, nonce, call.route(), records.encode(call))
        async for node, call in paced(calls.items())
        if node in members
    }
    answers = await ask_each(follower, asked)
    async for node, (reply, signature) in paced(answers.items(), stride=DECODED_A_TURN):
        if follower.signing.has_vouched(members[node], asked[node], reply, signature):
            replies[node] = records.decode(reply, calls[node].reply())
        else:
            log.error("a relay has passed on a reply that node %s didn't sign", node)
    return replies


async def on_vouch(follower: Follower, call: Vouch) -> tuple[bytes, bytes]:
    me, kind = follower.me, _QUESTIONS.get(call.question)
    if not kind or call.endpoint not in (me.address, me.endpoint):
        raise Denied(f"node {me.id} signs only for what its own disk holds")
    reply = records.encode(await follower.peers.call(me.address, records.decode(call.body, kind)))
    return reply, follower.signing.vouch(call, reply)
