"""Lets a crowd of readers who ask a node the same thing share its calls to the coordinator.

A *convoy* is the callers who share one call. It leaves when the one before it is back, so nobody gets an
answer from before they asked. See journal/where-the-time-goes.md.
"""

import asyncio
from collections.abc import Awaitable, Callable, Hashable

from hypersum.work.site import shielded

Trip = Callable[[], Awaitable[bytes]]


class Convoys:
    def __init__(self) -> None:
        self._gathering: dict[Hashable, asyncio.Task[bytes]] = {}
        self._away: dict[Hashable, asyncio.Task[bytes]] = {}

    async def join(self, question: Hashable, trip: Trip) -> bytes:
        """Return the outcome of the next convoy, which makes the `trip` of its first caller."""
        if question not in self._gathering:
            self._gathering[question] = asyncio.create_task(self._travel(question, trip))
        return await shielded(self._gathering[question])

    async def _travel(self, question: Hashable, trip: Trip) -> bytes:
        if before := self._away.get(question):
            await asyncio.wait([before])
        self._away[question] = self._gathering.pop(question)
        try:
            return await trip()
        finally:
            del self._away[question]
