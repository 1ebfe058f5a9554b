"""How the calls that every upload makes reach the coordinator: in batches, through the relay of each team.

So the coordinator has one peer for each team, however many nodes take uploads. In a backlog it also has
the relays pause between batches, which bounds its requests a second. Calls that it has no time for wait
their turn, and a request for a lease keeps its place if its caller gives up and asks again. Every call may be
repeated, so a relay can fail at any point.

Senders that get no lease make no backlog. So a node that has had to wait for one takes that for a queue too,
and spares the coordinator every call that it can. See journal/overload.md.
"""

import asyncio
from collections import defaultdict, deque
from dataclasses import dataclass, field
from functools import partial
from math import inf
from time import monotonic
from typing import TypeVar

from msgspec.structs import replace

from hypersum.errors import Busy, DiskFull, HypersumError, Unavailable
from hypersum.node.follower import Follower
from hypersum.node.transport import first_answer
from hypersum.plan import records
from hypersum.protocol.api import Call
from hypersum.protocol.messages import AskAll, Forward, Heartbeat, Place, PlaceMore
from hypersum.protocol.uploads import unwrap

T = TypeVar("T")

BATCH_CALLS, BATCH_BYTES = 256, 2**20
BATCHES_AT_ONCE = 3  # Of one kind. Each takes a connection.
WORTH_A_BATCH = 16  # Calls. In a queue, fewer wait for the batch before. More would lose their places.
SLOW_RELAY_S = 0.5  # Then a node tries some other team's too, unless there is a backlog.
SLOW_LEASE_S = 2.0  # It waits for no commit, so only a queue explains that within one term.
RETRY_S, MOST_RETRY_PAUSES = 0.1, 20
QUEUE_S = 15.0  # In a backlog, heartbeats may be nearly so far apart.
KEEP_PLACE_S = 5.0  # For a caller that has given up.
LEASES = Place.__name__, PlaceMore.__name__


@dataclass
class _Queue:
    """Each kind of call has its own, so that a lease never waits for a commit."""

    waiting: deque[tuple[Forward, asyncio.Future[bytes]]] = field(default_factory=deque)
    senders: set[asyncio.Task[None]] = field(default_factory=set)
    under_way: int = 0  # Batches.
    sent_s: float = -inf

    def take(self) -> list[tuple[Forward, asyncio.Future[bytes]]]:
        batch, size = list[tuple[Forward, asyncio.Future[bytes]]](), 0
        while self.waiting and len(batch) < BATCH_CALLS and size < BATCH_BYTES:
            if not (call := self.waiting.popleft())[1].done():  # Or its caller has gone.
                batch.append(call)
                size += len(call[0].body)
        return batch


@dataclass
class _Kept:
    """A request for a lease, which outlasts its callers for a while."""

    reply: asyncio.Task[bytes]
    callers: int = 0  # Also those that have only just gone.


class Funnel:
    def __init__(self, follower: Follower) -> None:
        self._follower = follower
        self._queues: dict[str, _Queue] = defaultdict(_Queue)
        self._kept: dict[tuple[Forward, str, str], _Kept] = {}
        self._slow_s = -inf  # When a lease last came late.

    async def ask(self, call: Call[T], patience_s: float, *, awaits_room: bool = True) -> T:
        """Return the coordinator's answer, waiting up to `patience_s` for a new coordinator, or for room.

        That time begins with the first failure, however long the call has been in a queue.
        """
        follower, give_up_s, failures = self._follower, inf, 0
        is_reached = follower.heartbeat and follower.heartbeat.strained and follower.has_followed(2 * QUEUE_S)
        caller = follower.me.id if is_reached else ""
        forward = Forward(type(call).__name__, records.encode(call), caller=caller)
        while True:
            heard = follower.heartbeat
            try:  # A call to itself, since only one of a node's processes has the queues.
                reply = await follower.peers.call(follower.me.address, forward)
                return records.decode(unwrap(reply), call.reply())
            except Unavailable as error:
                give_up_s = min(give_up_s, monotonic() + patience_s)
                if isinstance(error, Busy if awaits_room else Busy | DiskFull) or monotonic() >= give_up_s:
                    raise
            for _ in range(failures := min(failures + 1, MOST_RETRY_PAUSES)):
                await asyncio.sleep(RETRY_S)
                if follower.heartbeat is not heard:  # Only that can name another coordinator or relay.
                    break

    @property
    def _is_slow(self) -> bool:
        return monotonic() < self._slow_s + 2 * QUEUE_S

    @property
    def has_queue(self) -> bool:
        """Whether it has lately met one or been told of a backlog, so that a slow answer is no fault."""
        heartbeat = self._follower.heartbeat
        return self._is_slow or bool(heartbeat and heartbeat.pause_s and self._follower.has_followed(QUEUE_S))

    def _heartbeat(self) -> Heartbeat:
        if self._follower.heartbeat is None:
            raise Unavailable("the cluster has no coordinator yet")
        return self._follower.heartbeat

    async def on_forward(self, call: Forward) -> bytes:
        """Only a lease promises nothing, so no other call may get the answer to an earlier one."""
        if call.kind not in LEASES or not self.has_queue:
            return await self._forward(call)
        if not ((place := records.decode(call.body, Place)).upload or place.request.nonce):
            return await self._forward(call)  # An equal call may be another sender's.
        return await self._keep_place(call)

    async def _keep_place(self, call: Forward) -> bytes:
        """Were a repeat to go last in a long queue, each answer would come just after its caller had gone."""

        def drop() -> None:
            kept.reply.cancel()
            if self._kept.get(key) is kept:
                del self._kept[key]

        def leave() -> None:
            kept.callers -= 1
            if not kept.callers:
                drop()

        heartbeat = self._heartbeat()
        if (key := (call, heartbeat.coordinator, heartbeat.via)) not in self._kept:
            self._kept[key] = _Kept(asyncio.create_task(self._forward(call)))
        (kept := self._kept[key]).callers += 1
        try:
            await asyncio.wait([kept.reply])
        except asyncio.CancelledError:
            asyncio.get_running_loop().call_later(KEEP_PLACE_S, leave)
            raise
        drop()
        return kept.reply.result()

    async def _forward(self, call: Forward) -> bytes:
        began_s, term_id = monotonic(), self._follower.term_id
        reply = await self._pass_on(call)
        if call.kind in LEASES and monotonic() > began_s + SLOW_LEASE_S and term_id == self._follower.term_id:
            self._slow_s = monotonic()
        return reply

    async def _pass_on(self, call: Forward) -> bytes:
        follower, heartbeat = self._follower, self._heartbeat()
        if call.relayed or follower.me.control or heartbeat.via in (heartbeat.coordinator, call.slow_relay):
            return await self._enqueue(call)
        ways = [partial(follower.peers.call, heartbeat.via, replace(call, relayed=True))]
        if not call.slow_relay:
            others = [other for other in follower.some_workers(2) if other.address != heartbeat.via]
            again = replace(call, slow_relay=heartbeat.via)
            ways += (partial(follower.peers.call, other.endpoint, again) for other in others[:1])
        return await first_answer(ways, None if heartbeat.pause_s or self._is_slow else SLOW_RELAY_S)

    async def _enqueue(self, call: Forward) -> bytes:
        queue, reply = self._queues[call.kind], asyncio.Future[bytes]()
        queue.waiting.append((call, reply))
        queue.senders = {sender for sender in queue.senders if not sender.done()}
        if len(queue.senders) < BATCHES_AT_ONCE and self._may_send(queue):
            queue.senders.add(asyncio.create_task(self._send(call.kind, queue)))
        return await reply

    def _may_send(self, queue: _Queue) -> bool:
        """Each batch costs the coordinator far more than a call in it. In a backlog it sets their pace."""
        holds_back = self._is_slow and queue.under_way and not self._heartbeat().pause_s
        return not holds_back or len(queue.waiting) >= WORTH_A_BATCH

    async def _send(self, kind: str, queue: _Queue) -> None:
        while queue.waiting and self._may_send(queue):
            heartbeat = self._heartbeat()
            if (early_s := queue.sent_s + heartbeat.pause_s - monotonic()) > 0.001:
                await asyncio.sleep(early_s)
            elif batch := queue.take():
                callers = frozenset(one.caller for one, _ in batch if one.caller)
                queue.sent_s, call = monotonic(), AskAll(kind, tuple(one.body for one, _ in batch), callers)
                queue.under_way += 1
                try:
                    replies = await self._follower.way.call(heartbeat.coordinator, call)
                except HypersumError as error:
                    replies = [records.encode((error.status, str(error)))] * len(batch)
                finally:
                    queue.under_way -= 1
                for (_, waiter), reply in zip(batch, replies, strict=True):
                    if not waiter.done():
                        waiter.set_result(reply)
