"""Where readers' requests wait, with no thread, until a process has a place for their jobs.

Hundreds of jobs' threads would starve the event loop, and with it uploads and heartbeats. The parts of a
job that has a place never wait here, or jobs could wait for each other.
"""

import asyncio
from collections import Counter
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager

from hypersum.protocol.jobs import TOKEN_DIGITS

SHARED = 16  # Places that any request may take.
# Beyond those, each question may have one, so that none waits for another's long jobs.
FOR_A_TOKEN, MOST = 32, 96


class WaitingRoom:
    """The next place goes to the token that has the fewest, and there to the request that came first."""

    def __init__(self) -> None:
        self._waiting: dict[asyncio.Event, str] = {}  # Each one's query, in order of arrival.
        self._queries, self._tokens = Counter[str](), Counter[str]()  # Their places.

    @asynccontextmanager
    async def place(self, query: str) -> AsyncIterator[None]:
        self._waiting[granted := asyncio.Event()] = query
        try:
            self._grant()
            await granted.wait()
            yield
        finally:
            if self._waiting.pop(granted, None) is None:
                self._queries -= Counter([query])
                self._tokens -= Counter([query[:TOKEN_DIGITS]])
                self._grant()

    def _grant(self) -> None:
        def held(waiter: asyncio.Event) -> int:
            return self._tokens[self._waiting[waiter][:TOKEN_DIGITS]]

        def may_begin(waiter: asyncio.Event) -> bool:
            return taken < SHARED or (
                self._waiting[waiter] not in self._queries and held(waiter) < FOR_A_TOKEN
            )

        while (taken := self._tokens.total()) < MOST:
            if not (waiter := min(filter(may_begin, self._waiting), key=held, default=None)):
                return
            self._queries[query := self._waiting.pop(waiter)] += 1
            self._tokens[query[:TOKEN_DIGITS]] += 1
            waiter.set()
