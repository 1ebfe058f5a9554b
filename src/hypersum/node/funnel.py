"""How the calls that every upload makes reach the coordinator: in batches, through the relay of each team.

So the coordinator has one peer for each team, however many nodes take uploads. While there are many calls it
has the relays pause between batches, which bounds its requests a second. In a large cluster it then names
a few *collectors*, which join the relays' batches and do the pausing. Calls that it has no time for wait
their turn, and a request for a lease keeps its place if its caller gives up and asks again. Every call may be
repeated, so a relay or a collector can fail at any point.

Senders that get no lease make no backlog. So a node that has had to wait for one takes that for a queue too,
and spares the coordinator every call that it can. See journal/overload.md.
"""

import asyncio
from collections import defaultdict, deque
from contextlib import suppress
from dataclasses import dataclass, field
from functools import partial
from math import inf
from time import monotonic
from typing import TypeVar
from zlib import crc32

from msgspec.structs import replace

from hypersum.errors import Busy, DiskFull, HypersumError, Unavailable
from hypersum.node.follower import Follower
from hypersum.node.transport import first_answer
from hypersum.plan import records
from hypersum.protocol.api import Call
from hypersum.protocol.messages import Admit, AskAll, Forward, Heartbeat, Place, PlaceMore
from hypersum.protocol.uploads import unwrap
from hypersum.work.site import shielded

T = TypeVar("T")

BATCH_CALLS, BATCH_BYTES = 256, 2**20
BATCHES_AT_ONCE = 3  # Of one kind. Each takes a connection.
WORTH_A_BATCH = 16  # Calls. In a queue, fewer wait for the batch before. More would lose their places.
SLOW_RELAY_S = 0.5  # Then a node tries some other team's too, unless there is a backlog.
PACED_GAPS = 4  # It waits so many more, since an offer that is paced takes two or three.
SLOW_LEASE_S = 2.0  # It waits for no commit, so only a queue explains that within one term.
RETRY_S, MOST_RETRY_PAUSES = 0.1, 20
QUEUE_S = 15.0  # In a backlog, heartbeats may be nearly so far apart.
KEEP_PLACE_S = 5.0  # For a caller that has given up.
LEASES = Place.__name__, PlaceMore.__name__

_Waiting = tuple[Forward, asyncio.Future[list[bytes]]]


@dataclass
class _Queue:
    """Each kind of call has its own, so that a lease never waits for a commit."""

    waiting: deque[_Waiting] = field(default_factory=deque)
    senders: set[asyncio.Task[None]] = field(default_factory=set)
    under_way: int = 0  # Batches.
    sent_s: float = -inf

    def take(self) -> list[_Waiting]:
        batch, calls, size = list[_Waiting](), 0, 0
        while self.waiting and calls < BATCH_CALLS and size < BATCH_BYTES:
            if not (call := self.waiting.popleft())[1].done():  # Or its caller has gone.
                batch.append(call)
                calls, size = calls + len(call[0].bodies), size + sum(map(len, call[0].bodies))
        return batch


@dataclass
class _Kept:
    """A request for a lease, which outlasts its callers for a while."""

    reply: asyncio.Task[list[bytes]]
    callers: int = 0  # Also those that have only just gone.


@dataclass
class _Party:
    """The offers that a node makes in one turn of its loop, such as a bundle's. They travel together."""

    reply: asyncio.Task[list[bytes]]
    bodies: list[bytes]
    callers: int = 0


class Funnel:
    def __init__(self, follower: Follower) -> None:
        self._follower = follower
        self._queues: dict[tuple[str, bool], _Queue] = defaultdict(_Queue)  # By kind, and `collected`.
        self._party: _Party | None = None  # It has yet to leave.
        self._kept: dict[tuple[Forward, str, str], _Kept] = {}
        self._slow_s = -inf  # When a lease last came late.

    async def ask(self, call: Call[T], patience_s: float, *, awaits_room: bool = True) -> T:
        """Return the coordinator's answer, waiting up to `patience_s` for a new coordinator, or for room.

        That time begins with the first failure, however long the call has been in a queue.
        """
        follower, give_up_s, failures = self._follower, inf, 0
        is_reached = follower.heartbeat and follower.heartbeat.strained and follower.has_followed(2 * QUEUE_S)
        callers = frozenset([follower.me.id] if is_reached else ())
        forward = Forward(type(call).__name__, (records.encode(call),), callers=callers)
        while True:
            heard = follower.heartbeat
            try:
                [reply] = await (self._in_party if isinstance(call, Admit) else self._hand_in)(forward)
                return records.decode(unwrap(reply), call.reply())
            except Unavailable as error:
                give_up_s = min(give_up_s, monotonic() + patience_s)
                if isinstance(error, Busy if awaits_room else Busy | DiskFull) or monotonic() >= give_up_s:
                    raise
            for _ in range(failures := min(failures + 1, MOST_RETRY_PAUSES)):
                await asyncio.sleep(RETRY_S)
                if follower.heartbeat is not heard:  # Only that can name another coordinator or relay.
                    break

    async def _hand_in(self, call: Forward) -> list[bytes]:
        """A call to itself, since only one of a node's processes has the queues."""
        return await self._follower.peers.call(self._follower.me.address, call)

    async def _in_party(self, call: Forward) -> list[bytes]:
        async def leave(bodies: list[bytes]) -> list[bytes]:
            self._party = None
            return await self._hand_in(replace(call, bodies=tuple(bodies)))

        party = self._party
        if not (party and party.callers) or sum(map(len, party.bodies)) > BATCH_BYTES:
            bodies = list[bytes]()
            party = self._party = _Party(asyncio.create_task(leave(bodies)), bodies)
        at, party.callers = len(party.bodies), party.callers + 1
        party.bodies += call.bodies
        try:
            return (await shielded(party.reply))[at : at + 1]
        finally:
            party.callers -= 1
            if not party.callers:
                party.reply.cancel()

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

    async def on_forward(self, call: Forward) -> list[bytes]:
        """Only a lease promises nothing, so no other call may get the answer to an earlier one."""
        if call.kind not in LEASES or call.collected or not self.has_queue:
            return await self._forward(call)
        if not ((place := records.decode(call.bodies[0], Place)).upload or place.request.nonce):
            return await self._forward(call)  # An equal call may be another sender's.
        return await self._keep_place(call)

    async def _keep_place(self, call: Forward) -> list[bytes]:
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

    async def _forward(self, call: Forward) -> list[bytes]:
        began_s, term_id = monotonic(), self._follower.term_id
        reply = await self._pass_on(call)
        if call.kind in LEASES and monotonic() > began_s + SLOW_LEASE_S and term_id == self._follower.term_id:
            self._slow_s = monotonic()
        return reply

    async def _pass_on(self, call: Forward) -> list[bytes]:
        follower, heartbeat = self._follower, self._heartbeat()
        if call.relayed or follower.me.control or heartbeat.via in (heartbeat.coordinator, call.slow_relay):
            return await self._enqueue(call)
        ways = [partial(follower.peers.call, heartbeat.via, replace(call, relayed=True))]
        if not call.slow_relay:
            others = [other for other in follower.some_workers(2) if other.address != heartbeat.via]
            again = replace(call, slow_relay=heartbeat.via)
            ways += (partial(follower.peers.call, other.endpoint, again) for other in others[:1])
        patience_s = SLOW_RELAY_S + PACED_GAPS * heartbeat.gap_s
        return await first_answer(ways, None if heartbeat.pause_s or self._is_slow else patience_s)

    async def _enqueue(self, call: Forward) -> list[bytes]:
        queue, reply = self._queues[call.kind, call.collected], asyncio.Future[list[bytes]]()
        queue.waiting.append((call, reply))
        queue.senders = {sender for sender in queue.senders if not sender.done()}
        if len(queue.senders) < BATCHES_AT_ONCE and self._may_send(queue):
            queue.senders.add(asyncio.create_task(self._send(call.kind, queue, collected=call.collected)))
        return await reply

    def _may_send(self, queue: _Queue) -> bool:
        """Each batch costs the coordinator far more than a call in it. In a backlog it sets their pace."""
        holds_back = self._is_slow and queue.under_way and not self._heartbeat().pause_s
        return not holds_back or len(queue.waiting) >= WORTH_A_BATCH

    async def _send(self, kind: str, queue: _Queue, *, collected: bool) -> None:
        while queue.waiting and self._may_send(queue):
            heartbeat = self._heartbeat()
            collectors = () if collected or self._follower.me.control else heartbeat.collectors
            pause_s = 0 if collectors else max(heartbeat.pause_s, heartbeat.gap_s)
            if (early_s := queue.sent_s + pause_s - monotonic()) > 0.001:
                await asyncio.sleep(early_s)
            elif batch := queue.take():
                bodies = tuple(body for one, _ in batch for body in one.bodies)
                call = AskAll(kind, bodies, frozenset[str]().union(*(one.callers for one, _ in batch)))
                queue.sent_s, queue.under_way = monotonic(), queue.under_way + 1
                try:
                    replies = iter(await self._deliver(call, heartbeat.coordinator, collectors))
                finally:
                    queue.under_way -= 1
                for one, waiter in batch:
                    own = [next(replies) for _ in one.bodies]
                    if not waiter.done():
                        waiter.set_result(own)

    async def _deliver(self, call: AskAll, coordinator: str, collectors: tuple[str, ...]) -> list[bytes]:
        """Return a reply or a failure for each. If its collector fails, it goes straight on."""
        follower = self._follower
        if collectors:
            own = collectors[crc32(follower.me.id.encode()) % len(collectors)]
            batch = Forward(call.kind, call.bodies, relayed=True, callers=call.callers, collected=True)
            with suppress(HypersumError):
                return await follower.peers.call(own, batch)
        try:
            return await follower.way.call(coordinator, call)
        except HypersumError as error:
            return [records.encode((error.status, str(error)))] * len(call.bodies)
