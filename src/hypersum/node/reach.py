"""Finding links that work in only one direction. Heartbeats show only that a node can be called."""

import asyncio
import itertools
import random
from collections.abc import Callable, Sequence
from contextlib import suppress
from math import inf
from time import monotonic

from hypersum.errors import HypersumError, Unavailable
from hypersum.node.transport import SILENCE_S, Peers, first_answer
from hypersum.protocol.messages import Canvass, Ping

PING_S = 3.0
PING_EVERY_S = 1.0
BEAT_GAP_S = 3.0  # A node that is cut off altogether, or paused, is down anyway, and is back at once.


async def on_ping(peers: Peers, call: Ping) -> None:
    if call.back:
        await peers.call(call.back, Ping())


async def reaches(peers: Peers, endpoint: str, back: str = "") -> bool:
    """Whether that node can be called, and can call `back`."""
    with suppress(HypersumError, TimeoutError):
        async with asyncio.timeout(PING_S):
            await peers.call(endpoint, Ping(back))
            return True
    return False


async def on_canvass(peers: Peers, me: str, call: Canvass) -> bool:
    return not await reaches(peers, call.coordinator, me) and await reaches(peers, call.candidate)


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
            await first_answer(itertools.repeat(self._ping_one), PING_EVERY_S)
        finally:
            self._trying, self.is_mute, self._peers.has_failed = None, False, False

    async def _ping_one(self) -> None:
        if len(listeners := self._listeners()) < 2:  # Of two nodes, either may be at fault.
            return
        try:
            await self._peers.call(random.choice(listeners), Ping())
        except HypersumError as error:
            await asyncio.sleep(2 * PING_EVERY_S)
            raise Unavailable(str(error)) from error
