"""Finding links that work in only one direction. Heartbeats show only that a node can be called."""

import asyncio
import itertools
import random
from collections.abc import Callable, Sequence
from contextlib import suppress
from functools import partial
from math import inf
from time import monotonic
from typing import TypeVar

from hypersum.errors import HypersumError, Unavailable
from hypersum.node.transport import SILENCE_S, SUSPECT_S, Peers, first_answer, peer_route
from hypersum.plan import records
from hypersum.protocol.api import Call
from hypersum.protocol.messages import Canvass, PassOn, Ping

T = TypeVar("T")

PING_S = 3.0
BUSY_S = 60.0  # For so long after a late answer, a node's silence shows no fault of its links.
PING_EVERY_S = 1.0
DETOURS_TRIED = 3
LINK_REST_S = 5.0  # Between one process's pings of doubted links. By then a node that has died is down.
BAD_LINK_S = 15.0
BEAT_GAP_S = 3.0  # A node that is cut off altogether, or paused, is down anyway, and is back at once.


async def on_ping(peers: Peers, call: Ping) -> bytes:
    if call.back:
        await peers.call(call.back, Ping())
    return call.padding


async def on_pass_on(peers: Peers, call: PassOn) -> bytes:
    return bytes(await peers.post(call.address, call.path, call.body))


async def reaches(peers: Peers, endpoint: str, back: str = "") -> bool:
    """Whether that node can be called, and can call `back`."""
    with suppress(HypersumError, TimeoutError):
        async with asyncio.timeout(PING_S):
            await peers.call(endpoint, Ping(back))
            return True
    return False


async def way_through(peers: Peers, other: str, endpoint: str) -> str:
    """Return `other` if it passes a ping on to that node."""
    if not await reaches(peers, other, endpoint):
        raise Unavailable(f"no way to {endpoint} leads through {other}")
    return other


class Pings:
    """Tells a busy coordinator from one that is out of reach.

    A late ping is left running and shared, since each new one would cost the busy node a handshake.
    """

    def __init__(self, peers: Peers, back: str = "") -> None:
        self._peers, self._call = peers, Ping(back)
        self._running: dict[str, asyncio.Task[bool]] = {}
        self._late_s: dict[str, float] = {}  # When each last answered late.

    async def reaches(self, endpoint: str) -> bool:
        if endpoint not in self._running:
            self._running[endpoint] = asyncio.create_task(self._ping(endpoint))
        done, _ = await asyncio.wait([self._running[endpoint]], timeout=PING_S)
        return any(ping.result() for ping in done) or monotonic() < self._late_s.get(endpoint, -inf) + BUSY_S

    async def _ping(self, endpoint: str) -> bool:
        began_s = monotonic()
        try:
            await self._peers.call(endpoint, self._call)
        except HypersumError:
            return False
        finally:
            del self._running[endpoint]
        if monotonic() - began_s >= PING_S:
            self._late_s[endpoint] = monotonic()
        return True


async def on_canvass(peers: Peers, pings: Pings, call: Canvass) -> bool:
    return not await pings.reaches(call.coordinator) and await reaches(peers, call.candidate)


class Voice:
    """Whether this process's own calls go through. It asks only after one has failed."""

    def __init__(self, peers: Peers, listeners: Callable[[], Sequence[str]]) -> None:
        """`listeners` gives the endpoints of the nodes that should answer."""
        self.is_mute = False
        self._peers, self._listeners = peers, listeners
        self._trying: asyncio.Task[None] | None = None
        self._since_s = self._beat_s = -inf

    def on_heartbeat(self) -> None:
        now_s = monotonic()
        if not self._trying or now_s - self._beat_s > BEAT_GAP_S:
            self._since_s = now_s
        self._beat_s = now_s
        self.is_mute |= now_s - self._since_s > SILENCE_S
        if self._peers.has_failed and not self._trying:
            self._trying = asyncio.create_task(self._try())

    async def _try(self) -> None:
        try:
            await first_answer(itertools.repeat(partial(self._ping_one, set())), PING_EVERY_S)
        finally:
            self._trying, self.is_mute, self._peers.has_failed = None, False, False

    async def _ping_one(self, tried: set[str]) -> None:
        """Each gets a turn, or by chance one bad link would pass for all."""
        if len(listeners := self._listeners()) < 2:  # Of two nodes, either may be at fault.
            return
        tried.add(listener := random.choice([one for one in listeners if one not in tried] or listeners))
        try:
            await self._peers.call(listener, Ping())
        except HypersumError as error:
            await asyncio.sleep(2 * PING_EVERY_S)
            raise Unavailable(str(error)) from error


class Links:
    """Which nodes this process can't call, though they are up. It asks only after a call has failed."""

    def __init__(self, peers: Peers) -> None:
        self.unreached: set[str] = set()  # Addresses.
        self._peers, self._pinged_s = peers, -inf
        self._pinging: asyncio.Task[None] | None = None

    def on_heartbeat(self, is_up: Callable[[str], bool]) -> None:
        """`is_up` takes an address."""
        failing, now_s = self._peers.failing_since_s, monotonic()
        for address in [address for address in failing if not is_up(address)]:
            del failing[address]
        self.unreached &= failing.keys()
        due = next((a for a, since_s in failing.items() if now_s - since_s > LINK_REST_S), None)
        if due and now_s - self._pinged_s > LINK_REST_S:
            self._pinging, self._pinged_s = asyncio.create_task(self._ping(due)), now_s

    async def _ping(self, address: str) -> None:
        failing, began_s = self._peers.failing_since_s, monotonic()
        works = await reaches(self._peers, address)
        since_s = failing.pop(address, None)
        if works:
            self._pinged_s = -inf
        elif since_s is not None:
            failing[address] = since_s  # It now comes last.
            self.unreached.update([address] * (began_s - since_s > BAD_LINK_S))


class Way:
    """This process's way to the coordinator: through another node while only that one's calls arrive."""

    def __init__(self, peers: Peers, listeners: Callable[[], Sequence[str]]) -> None:
        self.via = ""  # That node's endpoint.
        self._peers, self._listeners = peers, listeners
        self._coordinator, self._unanswered_s, self._pings = "", inf, Pings(peers)
        self._checking: asyncio.Task[None] | None = None

    async def call(self, coordinator: str, call: Call[T]) -> T:
        if self.via and coordinator == self._coordinator:
            passed = PassOn(coordinator, peer_route(type(call)), records.encode(call))
            return records.decode(await self._peers.call(self.via, passed), call.reply())
        self._unanswered_s = min(self._unanswered_s, monotonic())
        try:
            reply = await self._peers.call(coordinator, call)
        except HypersumError as error:
            if error.status != Unavailable.status:  # Then it is the coordinator's own.
                self._unanswered_s = inf
            raise
        self._unanswered_s = inf
        return reply

    def on_heartbeat(self, coordinator: str) -> None:
        if coordinator != self._coordinator:
            self._coordinator, self.via, self._unanswered_s = coordinator, "", inf
        is_doubted = self.via or monotonic() - self._unanswered_s > SUSPECT_S
        if is_doubted and (not self._checking or self._checking.done()):
            self._checking = asyncio.create_task(self._check(coordinator))

    async def _check(self, coordinator: str) -> None:
        # A ping that a cut link has swallowed wouldn't show that the link is back.
        ping = partial(reaches, self._peers) if self.via else self._pings.reaches
        is_direct, via = await ping(coordinator), ""
        if not is_direct:
            others = list(self._listeners())
            others = [self.via] * bool(self.via) + random.sample(others, min(DETOURS_TRIED, len(others)))
            with suppress(Unavailable):
                via = await first_answer(
                    (partial(way_through, self._peers, one, coordinator) for one in others), PING_EVERY_S
                )
        if coordinator == self._coordinator:
            self.via = via
            self._unanswered_s = inf if is_direct else self._unanswered_s
        await asyncio.sleep(PING_EVERY_S)
