"""Uploads and rounds come before wide scans, which could otherwise take half of a node's core."""

import asyncio
from collections.abc import AsyncIterator, Iterator
from contextlib import asynccontextmanager, contextmanager
from math import inf
from time import monotonic

from hypersum.protocol.messages import Heartbeat, Hold

PAUSE_S = 0.3  # A shorter gap is only a wait for the next level, or for other nodes' copies and reads.
POLL_S = 0.02
GIVE_WAY_S = 0.4  # At a time, so that shards and rounds move however many walks there are.
REST_FACTOR = 9  # So scans keep a tenth of the time, however long the work goes on.
MAX_REST_S = 1.0
REQUEST_S = 0.005  # What a scan costs beside its computing, which is nothing if its answer is remembered.
HOLD_S = 2.0  # Longer than a close's round.
BETWEEN_LEVELS_S = 0.15
LONGEST_ROUND_S = 4.0  # That compaction waits for at a time.
STUCK_S = 10.0  # With no task begun or ended for so long, those that are left wait for another node.


class Precedence:
    """One for each process. Use it only on the event loop."""

    def __init__(self) -> None:
        self._jobs = self._tasks = 0
        self._added_s = self._begun_s = -inf
        self._worked_s = self._rest_until_s = -inf
        self._held_for, self._held_until_s = "", -inf
        self.walks: set[asyncio.Future[None]] = (
            set()
        )  # And carries on their way. A whole file waits for each.

    @property
    def is_working(self) -> bool:
        return self._jobs > 0

    def note_work(self) -> None:
        self._worked_s = monotonic()

    def hold_for(self, round_id: str) -> None:
        """Start no scan during the first moments of a round that somebody waits for."""
        if round_id != self._held_for:
            self._held_for = round_id
            self._held_until_s = self._rest_until_s = monotonic() + HOLD_S

    @property
    def is_held(self) -> bool:
        """Whether such a round has just begun, of which no heartbeat may have told yet."""
        return monotonic() < self._held_until_s

    @contextmanager
    def working(self) -> Iterator[None]:
        self._jobs += 1
        try:
            yield
        finally:
            self._jobs -= 1
            self.note_work()

    @contextmanager
    def adding(self) -> Iterator[None]:
        """Work on a round's tasks."""
        self._tasks, self._begun_s = self._tasks + 1, monotonic()
        try:
            with self.working():
                yield
        finally:
            self._tasks, self._added_s = self._tasks - 1, monotonic()

    def holds_shards(self, beat: Heartbeat) -> bool:
        """Whether new ones wait for a backlog's round. A close's don't: it would wait for both in turn."""
        if beat.stands_back or beat.hold is Hold.NONE:
            return False
        rested_s = monotonic() - max(self._begun_s, self._added_s)
        return beat.hold is Hold.ALL or rested_s < (STUCK_S if self._tasks else BETWEEN_LEVELS_S)

    async def after_walks(self) -> None:
        if self.walks:
            await asyncio.wait(self.walks, timeout=GIVE_WAY_S)

    async def after_round(self) -> None:
        """Wait until this process has done its part of a round, but not for long."""
        until_s = monotonic() + LONGEST_ROUND_S
        while (self._tasks or monotonic() < self._added_s + BETWEEN_LEVELS_S) and monotonic() < until_s:
            await asyncio.sleep(2 * POLL_S)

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
