"""Uploads and rounds come before wide scans, which could otherwise take half of a node's core."""

import asyncio
from collections.abc import AsyncIterator, Callable, Iterator
from contextlib import asynccontextmanager, contextmanager
from math import inf
from time import monotonic

PAUSE_S = 0.3  # A shorter gap is only a wait for the next level, or for other nodes' copies and reads.
POLL_S = 0.02
GIVE_WAY_S = 0.4  # At a time, so that shards and rounds move however many walks there are.
REST_FACTOR = 9  # So scans keep a tenth of the time, however long the work goes on.
MAX_REST_S = 1.0
REQUEST_S = 0.005  # What a scan costs beside its computing, which is nothing if its answer is remembered.
BACKLOG_LOAD = 2  # So no new shard begins. Beside uploads, a step took seven times as long.
HOLD_S = 2.0  # Longer than a close's round.
BETWEEN_LEVELS_S = 0.15
LONGEST_ROUND_S = 4.0  # That compaction waits for at a time.
MOST_CREDIT_S = 30.0  # The longest that a pass waits for this process's work.


class Precedence:
    """One for each process. Use it only on the event loop."""

    def __init__(self) -> None:
        self._jobs = self._tasks = self._ahead = 0
        self._added_s = -inf
        self._worked_s = self._rest_until_s = -inf
        self._held_for = ""
        self._waiting, self._credit_s, self._waited_s = asyncio.Lock(), 0.0, -inf
        self.walks: set[asyncio.Future[None]] = (
            set()
        )  # And carries on their way. A whole file waits for each.

    @property
    def is_working(self) -> bool:
        return self._jobs > 0

    @property
    def load(self) -> int:
        """As many shards as its work counts for, when senders ask whether it is ready."""
        return self.is_working + BACKLOG_LOAD * bool(self._ahead)

    def note_work(self) -> None:
        self._worked_s = monotonic()

    def hold_for(self, round_id: str) -> None:
        """Start no scan during the first moments of a round that somebody waits for."""
        if round_id != self._held_for:
            self._held_for, self._rest_until_s = round_id, monotonic() + HOLD_S

    @contextmanager
    def working(self) -> Iterator[None]:
        self._jobs += 1
        try:
            yield
        finally:
            self._jobs -= 1
            self.note_work()

    @contextmanager
    def adding(self, *, ahead_of_uploads: bool = False) -> Iterator[None]:
        """Work on a round's tasks."""
        self._tasks += 1
        self._ahead += ahead_of_uploads
        try:
            with self.working():
                yield
        finally:
            self._tasks, self._added_s = self._tasks - 1, monotonic()
            self._ahead -= ahead_of_uploads

    async def after_walks(self) -> None:
        if self.walks:
            await asyncio.wait(self.walks, timeout=GIVE_WAY_S)

    async def after_round(self) -> None:
        """Wait until this process has done its part of a round, but not for long."""
        until_s = monotonic() + LONGEST_ROUND_S
        while (self._tasks or monotonic() < self._added_s + BETWEEN_LEVELS_S) and monotonic() < until_s:
            await asyncio.sleep(2 * POLL_S)

    async def after_work(
        self, stands_back: Callable[[], bool], is_hurried: Callable[[], bool] = lambda: False
    ) -> None:
        """Wait while the cluster stands back, and for a pause in this process's uploads and rounds.

        That pause may never come, so it is waited for only as long as has been spent in not waiting.
        """
        async with self._waiting:
            self._credit_s = min(MOST_CREDIT_S, self._credit_s + monotonic() - self._waited_s)
            while not is_hurried() and (stands_back() or (self._credit_s > 0 and self._is_busy())):
                self._credit_s -= 5 * POLL_S * (not stands_back())
                await asyncio.sleep(5 * POLL_S)
            self._waited_s = monotonic()

    def _is_busy(self) -> bool:
        return self.is_working or monotonic() < self._worked_s + PAUSE_S

    @asynccontextmanager
    async def giving_way(self) -> AsyncIterator[None]:
        """Wait while there is work, but only for a rest in proportion to the last such block."""
        while monotonic() < self._rest_until_s and self._is_busy():
            await asyncio.sleep(POLL_S)
        started_s = monotonic()
        try:
            yield
        finally:
            rest_s = min(MAX_REST_S, REST_FACTOR * (monotonic() - started_s + REQUEST_S))
            self._rest_until_s = max(self._rest_until_s, monotonic() + rest_s)
