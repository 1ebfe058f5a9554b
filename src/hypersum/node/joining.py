"""How often a node asks a control node to let it join, and how long it waits for the answer.

Thousands start together after a power cut. The control nodes must ask each other before etcd may start,
and their requests wait in the same queues as the workers'.
So the more they are, the longer each one waits. A new node learns how many from the refusals.
"""

import random
from collections import OrderedDict

from hypersum.errors import Denied
from hypersum.node.transport import Peers, Unwelcome, peer_route
from hypersum.plan import records
from hypersum.protocol.messages import Join, Refusal

ASKS_A_SECOND = 40  # From all nodes together, to one control node.
SHORTEST_S = 0.2
ACCEPTS_A_SECOND = 20  # The fewest that a control node is assumed to manage.
PRESUMED_NODES = 1000  # Until a refusal or the disk's label gives the number.
FORGET_S = 150.0  # Twice the longest pause of 2,000 nodes.


class Crowd:
    """The nodes that one control node has lately refused."""

    def __init__(self) -> None:
        self._asked_s: OrderedDict[str, float] = OrderedDict()

    def refuse(self, node: str, reason: str, now_s: float) -> Refusal:
        self._asked_s[node] = now_s
        self._asked_s.move_to_end(node)
        while next(iter(self._asked_s.values())) < now_s - FORGET_S:
            self._asked_s.popitem(last=False)
        return Refusal(reason, crowd=len(self._asked_s))


def pause_s(nodes: int) -> float:
    """Return how long to wait after a refusal, if that many nodes may be asking."""
    return max(SHORTEST_S, nodes / ASKS_A_SECOND * random.uniform(0.5, 1.5))


async def ask_in_turn(peers: Peers, address: str, call: Join, nodes: int) -> Refusal | None:
    """Ask, and allow for that many nodes ahead in the queue. 0 means that their number is unknown.

    A connection that is given up still costs its handshake. With a queue longer than the callers'
    patience, a control node would do nothing else.
    """
    if address == call.member.address:
        return await peers.call(address, call)
    async with peers.line(address) as line:
        line.heard_s += (nodes or PRESUMED_NODES) / ACCEPTS_A_SECOND
        try:
            reply = await peers.finish(line, "POST", peer_route(Join), records.encode(call))
        except Unwelcome as error:
            raise Denied(str(error)) from error
    return records.decode(reply, Join.reply())
