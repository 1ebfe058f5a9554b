"""When the coordinator runs rounds, and when it tries a failed one again."""

import asyncio
import logging
from collections import defaultdict
from contextlib import ExitStack
from math import inf
from time import monotonic

from msgspec.structs import replace

from hypersum.capture.census import COUNTING_RULE
from hypersum.control.round_order import STEP_TILES, Need, choose
from hypersum.control.running import Failure, Runner, Running
from hypersum.control.term import Term
from hypersum.errors import InvariantError
from hypersum.node.transport import as_error
from hypersum.plan.day import Day
from hypersum.store.index import DayIndex
from hypersum.store.waiting import wait_at_most
from hypersum.work.gathering import CapturesMissing
from hypersum.work.pieces import Pieces

log = logging.getLogger(__name__)

TICK_S = 0.25
GATHER_S = 2.0  # From a day's first new file, or from the start of its last round, to a background round.
# A publication waits for one that has run this long, since adding the rest takes less than starting again.
KEEP_AFTER_S = 2.0
# While taps are signing off, a background round would most likely be cancelled. So unless there is much more
# than a close to add, it waits for such a gap between them, but for no longer than twice that.
SIGNING_S = 3.0
CLOSING_S = 60.0  # No tile is merged for this long after a sign-off.
# While the nodes are saturated, background rounds rest until a step is waiting, for up to so long. A few
# large rounds cost less than many small ones (journal/backlog.md).
MAX_REST_S = 120.0
RETRY_S = 1.0
SETTLE_S = 10.0  # Once a day has had no receipt for this long, its bare pages get their summaries.


class Rounds:
    def __init__(self, term: Term, index: DayIndex, pieces: Pieces) -> None:
        self.wake = asyncio.Event()
        self.swapped = asyncio.Event()  # Set and cleared at once, whenever a pointer has been swapped.
        self._term, self._state, self._index = term, term.state, index
        self._failures = defaultdict[str, Failure](Failure)
        self.runner = Runner(term, index, pieces, self._failures)
        self.compactor = self.runner.compactor
        self._running: dict[str, Running] = {}
        self._asked: set[str] = set()
        self._due_s: dict[str, float] = {}  # When each day's next background round may start.
        self._signed_s: dict[str, float] = {}  # Of each day's latest sign-off, while that counts.

    @property
    def closing(self) -> bool:
        return any((one.awaited or one.is_step) and one.need.asked for one in self._running.values())

    def is_running(self, day: str) -> bool:
        return day in self._running

    def failure(self, day: str) -> Failure:
        return self._failures.get(day) or Failure()

    def ask(self, day: Day) -> None:
        """Record an operator's request, which also has a round tried again after an alarm."""
        self._index.put(day)
        self._asked.add(day.day)
        if self.failure(day.day).alarm:
            del self._failures[day.day]
        self.wake.set()

    def on_sign_off(self, day: str) -> None:
        recent = {name: at_s for name, at_s in self._signed_s.items() if at_s > monotonic() - CLOSING_S}
        self._signed_s = recent | {day: monotonic()}
        self.wake.set()

    def cancel(self, day: str) -> None:
        if running := self._running.pop(day, None):
            running.task.cancel()

    def forget(self, day: str) -> None:
        self.cancel(day)
        self._failures.pop(day, None)
        self.runner.forget(day)

    def on_damage(self, day: str) -> None:
        """The newest snapshot has lost a blob. Make it again, if all its captures are kept."""
        if not self._index.day(day).expired:
            self._failures[day].damaged = self._failures[day].afresh = True

    def salvage(self, day: str, lost: frozenset[str]) -> None:
        """Have the day's next snapshot leave out the lost captures, though a publication waits for them."""
        if (failure := self._failures[day]).salvage != lost:
            self.cancel(day)
            failure.salvage, failure.retry_s = lost, 0

    async def run(self) -> None:
        async with asyncio.TaskGroup() as group:
            while True:
                self.wake.clear()
                days = [] if self._state.halted else [*self._index.days.values()]
                ready = {need.day: need for day in days if (need := self._consider(day))}
                for name in choose(ready.values(), [running.need for running in self._running.values()]):
                    day, salvage = self._index.day(name), self.failure(name).salvage is not None
                    task, awaited = group.create_task(self._attempt(name)), day.awaited and not salvage
                    closing = (now_s := monotonic()) < self._signed_s.get(name, -inf) + CLOSING_S
                    self._running[name] = Running(task, day, ready[name], awaited, salvage, now_s, closing)
                await wait_at_most(self.wake, TICK_S)

    def _consider(self, day: Day) -> Need | None:
        """Return how urgent a day's round is, if one may start now."""
        state, name = self._state, day.day
        if day.has_old_rule(COUNTING_RULE):
            self._index.put(
                day := replace(day.request_rebuild(self._term.now_s()), recounted_for=COUNTING_RULE)
            )
        if day.published == day.receipts and not day.awaited and name not in self._failures:
            self._asked.discard(name)
            return None
        failure, now_s = self.failure(name), monotonic()
        agreed_s = self._term.now_s() if state.clock.agreed else -inf
        if day.is_due(state.listed_taps, agreed_s, state.settings.publish_after_s):
            self._index.put(day := day.request(self._term.now_s(), unasked=True))
        if running := self._running.get(name):
            if running.salvage or running.awaited or running.is_step or not day.awaited:
                return None
            running.awaited = running.day.receipts >= day.requested and not running.is_quick
            if running.awaited or (now_s - running.started_s > KEEP_AFTER_S and not running.is_quick):
                return None
            self._running.pop(name).task.cancel()
        if now_s < failure.retry_s:
            return None
        behind = day.packets - (day.newest.packets if day.newest else 0)
        if not day.awaited and failure.salvage is None:
            unsettled = self.runner.is_bare(name) and self._term.now_s() - day.last_received_s > SETTLE_S
            if not (day.is_behind or failure.damaged or unsettled or self.compactor.has_ready(name)):
                return None
            # Progress reports aren't worth the room that a full cluster keeps for publishing.
            if now_s < self._due_s.setdefault(name, now_s + GATHER_S) or (
                state.crowded and not day.publication
            ):
                return None
            if now_s < min(self._signed_s.get(name, -inf), self._due_s[name] + SIGNING_S) + SIGNING_S:
                cores = sum(member.cores for member in state.layout.ring)
                if behind < 2 * state.settings.tile_cells * cores:
                    return None
            if not failure.damaged and now_s < self._due_s[name] + MAX_REST_S and self._rests(behind):
                return None
        asked = day.awaited and (name in self._asked or bool(day.signed_off))
        return Need(asked, behind, name)

    def _rests(self, behind: int) -> bool:
        """Whether a day that lacks so many packets is in a backlog that needs every core."""
        tiles = (
            behind / self._state.settings.tile_cells / max(1, sum(m.cores for m in self._state.layout.ring))
        )
        # A day of live taps lacks less. With more than a step waiting, a close would pay for the rest.
        return 1 / 2 <= tiles < STEP_TILES and self._term.saturation.has_lasted(0, monotonic())

    async def _attempt(self, name: str) -> None:
        running = self._running[name]
        self._due_s.pop(name, None)
        try:
            with ExitStack() as owners:
                await self.runner.run(running, lambda: owners.enter_context(self._term.owner()))
            if self._index.day(name).is_behind:
                self._due_s[name] = running.started_s + GATHER_S * (not running.is_step)
            self.swapped.set()
            self.swapped.clear()
            self._failures.pop(name, None)
        except Exception as error:
            failure = self._failures[name]
            failure.alarm, failure.missing = (
                isinstance(error, InvariantError),
                isinstance(error, CapturesMissing),
            )
            failure.reason, failure.retry_s = (
                str(as_error(error)),
                inf if failure.alarm else monotonic() + RETRY_S,
            )
            log.log(
                logging.CRITICAL if failure.alarm else logging.WARNING,
                "a round of %s failed: %s",
                name,
                failure.reason,
            )
        finally:
            if self._running.get(name) is running:
                del self._running[name]
                self.wake.set()
