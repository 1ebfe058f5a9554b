"""Tells senders when this node can take another shard, so that shards queue nowhere while others idle.

It is advice. A sender that doesn't ask is served all the same.
"""

import asyncio
from collections.abc import Callable
from time import monotonic

from hypersum.protocol.uploads import AwaitReady, Load

MOST_LOAD = 3  # With 2, cores idled between round trips, and a close took 0.3 s longer.
HEAD_START_S = 0.04  # For the idle nodes that a sender has asked too.
CLAIM_S = 0.04  # A sender that was told to go ahead counts as load until its shard should have begun.
PARITY_BEHIND_S = 1.0  # A file's counting waits for each piece, but for no parity.
POLL_S = 0.01


class Readiness:
    def __init__(self, load: Callable[[], int]) -> None:
        self._load = load
        # With their places in the queue. Only the first is woken, or a crowd would cost its square.
        self._waiting: dict[asyncio.Event, float] = {}
        self._claimed_until_s = 0.0

    async def on_await_ready(self, call: AwaitReady) -> Load:
        if call.wait:
            await self._await_turn(PARITY_BEHIND_S * call.for_parity)
        # A node keeps a planned shard unless it is crowded. In a close, idle nodes are mostly the slow ones.
        elif self._waiting or self._load() >= MOST_LOAD:
            return "busy"
        is_idle = not self._load() and monotonic() >= self._claimed_until_s
        self._claimed_until_s = monotonic() + CLAIM_S
        return "idle" if is_idle else "ready"

    async def _await_turn(self, behind_s: float) -> None:
        began_s = monotonic()
        self._waiting[me := asyncio.Event()] = began_s + behind_s
        try:
            while not self._is_ready(me, MOST_LOAD if monotonic() > began_s + HEAD_START_S else 1):
                me.clear()
                await (asyncio.sleep(POLL_S) if self._first() is me else me.wait())
        finally:
            del self._waiting[me]
            if self._waiting:
                self._first().set()

    @property
    def waiting(self) -> int:
        return len(self._waiting)

    def _first(self) -> asyncio.Event:
        return min(self._waiting, key=self._waiting.__getitem__)

    def _is_ready(self, waiter: object, most_load: int) -> bool:
        return self._first() is waiter and monotonic() >= self._claimed_until_s and self._load() < most_load
