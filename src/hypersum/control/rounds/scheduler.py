"""When the coordinator runs rounds, and when it tries a failed one again."""

import asyncio
import logging
from collections import defaultdict
from collections.abc import Collection, Sequence
from contextlib import ExitStack
from math import inf
from time import monotonic

from msgspec.structs import replace

from hypersum.capture.census import TRUSTING_RULE
from hypersum.control.rounds.priority import LARGE_TILES, STEP_TILES, Need, choose, hold_of, spans, standing
from hypersum.control.rounds.runner import Failure, Runner, Running
from hypersum.control.state.term import Term
from hypersum.errors import Busy, Corrupt, DiskFull, HypersumError, InvariantError, NotFound, Unavailable
from hypersum.node.standing_back import StandingBack
from hypersum.node.transport import as_error
from hypersum.plan.bands import MANY_LEAVES
from hypersum.plan.day import Day
from hypersum.plan.receipt import Receipt
from hypersum.protocol.messages import Hold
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
# After so many failures in a row, a day rests for twice as long as its last try took, and is no close.
QUICK_TRIES, MAX_RETRY_S = 3, 30.0
SETTLE_S = 10.0  # Once a day has had no receipt for this long, its next version is prompt.
# Each kept version has its own copy of the tiles that it changed, and is in every audit of its day.
# So while files keep coming, only the first versions are prompt. The rest are spread over `keep_versions_s`.
PROMPT_VERSIONS, PACED_VERSIONS = 32, 120
ASKED_FACTOR = 3  # So many times more are prompt if somebody asks for them.


def _behind(day: Day) -> int:
    return day.packets - (day.newest.packets if day.newest else 0)


class Rounds:
    def __init__(self, term: Term, index: DayIndex, pieces: Pieces) -> None:
        self.wake = asyncio.Event()
        self.swapped = asyncio.Event()  # Set and cleared at once, whenever a pointer has been swapped.
        self.stirred = asyncio.Event()  # By what may be the first sign of a close.
        self._term, self._state, self._index = term, term.state, index
        self._failures = defaultdict[str, Failure](Failure)
        self.runner = Runner(term, index, pieces, self._failures)
        self.compactor = self.runner.compactor
        self.is_adding_table = False  # A step of one is under way, whose partials take room as a round's do.
        self._running: dict[str, Running] = {}
        self.ended: set[str] = set()  # Days whose folders may have gained garbage, for the janitor to take.
        self._asked: set[str] = set()
        self._unfit: set[str] = set()  # Days whose rebuilds this term has called off.
        self._ready_s: dict[str, float] = {}  # Since when each day has waited for its turn.
        self._failed_s = self._ended_s = self._answered_s = -inf
        self._due_s: dict[str, float] = {}  # When each day's next background round may start.
        self._signed_s: dict[str, float] = {}  # Of each day's latest sign-off, while that counts.
        self._first_signed = ""  # A day whose close has just begun.
        self._standing_back = StandingBack()
        term.hold, term.leases.on_large = self._hold, self.stirred.set

    @property
    def closing(self) -> bool:
        hopeful = (one for name, one in self._running.items() if self.failure(name).tries < QUICK_TRIES)
        return any(one.is_early or (one.need.asked and not one.salvage) for one in hopeful)

    @property
    def is_sifting(self) -> bool:
        return any(one.sifts for one in self._running.values())

    @property
    def has_many_leaves(self) -> bool:
        return any(one.leaves > MANY_LEAVES for one in self._running.values())

    @property
    def sign_s(self) -> float:
        """When a close last seemed to be under way. A backlog's uploads are no sign of one."""
        leases = self._term.leases
        file_s = monotonic() if leases.has_large_file else leases.large_ended_s
        return max(
            -inf if self.runner.backlog.goes_on else file_s, self._answered_s, *self._signed_s.values()
        )

    def stands_back(self) -> bool:
        """Return whether work that can wait should do so now."""
        return self._standing_back.holds(self.sign_s, is_awaited=self.closing)

    def _hold(self) -> Hold:
        """A round that has failed before holds nothing, since it may never end."""
        holds = (
            hold_of(
                self._tiles(one.need.packets),
                self._tiles(_behind(self._index.day(name))),
                monotonic() - one.started_s,
            )
            for name, one in self._running.items()
            if not self.failure(name).tries
        )
        return max(holds, default=Hold.NONE)

    def _tiles(self, packets: int) -> float:
        """Return how many tiles for each core have as many cells as these are packets."""
        return packets / self._state.settings.tile_cells / max(1, self._state.layout.cores)

    @property
    def is_idle(self) -> bool:
        return not (self._running or self.is_adding_table)

    def is_running(self, day: str) -> bool:
        return day in self._running

    @property
    def failing(self) -> Collection[str]:
        """The days whose next round has something to work around."""
        return self._failures.keys()

    def failure(self, day: str) -> Failure:
        return self._failures.get(day) or Failure()

    def fault(self, day: str) -> str:
        """Return why the day keeps failing, if no node, disk or file that comes back would mend that."""
        failure = self.failure(day)
        is_broken = failure.alarm or (failure.is_unforeseen and failure.tries >= QUICK_TRIES)
        return failure.reason if is_broken else self._term.day_faults.of(day)

    def missing(self, day: str) -> frozenset[str]:
        """Return the keys of the receipts that its rounds can't read, unless a node has come back since."""
        failure = self.failure(day)
        return failure.missing if failure.absent <= self._state.down else frozenset()

    def ask(self, day: Day) -> None:
        """Record an operator's request, which also has a round tried again after an alarm."""
        self._index.put(day)
        self._asked.add(day.day)
        if self.failure(day.day).alarm:
            del self._failures[day.day]
        elif failure := self._failures.get(day.day):
            failure.tries, failure.retry_s = 0, min(failure.retry_s, monotonic() + RETRY_S)
        self.wake.set()

    async def require_copies(self, day: Day, *, all_copies: bool = False) -> None:
        """For an operator who counts on the day's newest snapshot."""
        try:
            await self.runner.require_copies(day, self._state.layout.copies if all_copies else 1)
        except (Unavailable, NotFound, Corrupt) as error:
            self.ended.add(day.day)  # Its next audit tells whether it must be made again.
            raise Busy(f"{day.day} is not whole: {error}") from error

    async def may_count(self, day: str, missing: Sequence[Receipt]) -> bool:
        return await self.failure(day).leaves.has_hope(self._term, missing)

    def on_sign_off(self, day: str) -> None:
        recent = {name: at_s for name, at_s in self._signed_s.items() if at_s > monotonic() - CLOSING_S}
        self._signed_s = recent | {day: monotonic()}
        if not recent:
            self._first_signed = day
        self.stirred.set()
        self.wake.set()

    def cancel(self, day: str) -> None:
        if running := self._running.pop(day, None):
            running.task.cancel()

    def forget(self, day: str) -> None:
        self.cancel(day)
        self._failures.pop(day, None)
        self._term.day_faults.forget(day)
        self.runner.forget(day)

    def on_damage(self, day: str) -> None:
        """The newest snapshot has lost a blob. Make it again, if all that it was made of is kept."""
        if self._index.day(day).can_be_remade:
            self._failures[day].damaged = self._failures[day].afresh = True

    def salvage(self, day: str, lost: frozenset[str]) -> None:
        """Have the day's next snapshot leave out the lost captures, though a publication waits for them."""
        if (failure := self._failures[day]).salvage != lost:
            self.cancel(day)
            failure.salvage, failure.tries, failure.retry_s = lost, 0, 0
        failure.salvage_tries = 0

    async def run(self) -> None:
        async with asyncio.TaskGroup() as group:
            while True:
                self.wake.clear()
                self.runner.backlog.watch()
                if signed := self._first_signed:
                    self._first_signed, _ = "", group.create_task(self.runner.rehearse(signed))
                names = () if self._state.halted else dict.fromkeys((*self._index.open_days, *self._failures))
                self._asked.intersection_update(self._index.open_days)
                days = list(map(self._index.day, names))
                ready = self._needs([day.day for day in days if self._may_start(day)])
                for name in choose(ready.values(), [one.need for one in self._running.values()], monotonic()):
                    del self._ready_s[name]
                    day, salvage = self._index.day(name), self.failure(name).salvage is not None
                    task, awaited = group.create_task(self._attempt(name)), day.awaited and not salvage
                    closing = (now_s := monotonic()) < self._signed_s.get(name, -inf) + CLOSING_S
                    flags = closing, not (awaited or salvage) and self._has_last_file(name)
                    self._running[name] = Running(task, day, ready[name], awaited, salvage, now_s, *flags)
                await wait_at_most(self.wake, TICK_S)

    def _needs(self, names: list[str]) -> dict[str, Need]:
        steady_s, now_s, needs = monotonic(), self._term.now_s(), {}
        self._ready_s = {name: self._ready_s.get(name, steady_s) for name in names}
        spanned = spans(self._index.open_days.values() if names else ())
        for day in map(self._index.day, names):
            rank = standing(day, spanned, now_s, asked=(asked := self._is_asked(day)))
            needs[day.day] = Need(rank, asked, _behind(day), self._ready_s[day.day], day.day)
        return needs

    def _is_asked(self, day: Day) -> bool:
        return day.awaited and (day.day in self._asked or bool(day.signed_off))

    def _end_unfit_rebuild(self, day: Day, failure: Failure) -> Day:
        """Each try would fill the disks again, and so stop the uploads. The version before stays."""
        state = self._state
        # With a node down, that may be why it failed, and the next try may fit.
        is_cause = failure.full or not state.down or failure.tries >= QUICK_TRIES
        if day.rebuild > day.last_version and failure.tries and state.short_of_room and is_cause:
            cause = "for it" if failure.full else f"for another try ({failure.reason})"
            reason = f"the disks had no room {cause}: add nodes, or free space with `hypersum delete`"
            log.warning("the rebuild of %s is called off, since %s", day.day, reason)
            self._index.put(day := replace(day, rebuild=0, recounted_for=0, called_off=reason))
            self._unfit.add(day.day)
            self.forget(day.day)
        return day

    def _may_start(self, day: Day) -> bool:
        with self._term.day_faults.kept_in(day.day, "scheduling"):
            return self._consider(day)
        return False

    def _consider(self, day: Day) -> bool:
        """Return whether a day's round may start now."""
        state, name = self._state, day.day
        if name in self._failures and name not in self._running:
            day = self._end_unfit_rebuild(day, self._failures[name])
        # A later rule changes the keys of few taps' packets, so it is for an operator to ask for a rebuild.
        if day.has_old_rule(TRUSTING_RULE) and name not in self._unfit:
            self._index.put(
                day := replace(day.request_rebuild(self._term.now_s()), recounted_for=TRUSTING_RULE)
            )
        if day.published == day.receipts and not day.awaited and name not in self._failures:
            return False
        failure, now_s = self.failure(name), monotonic()
        agreed_s = self._term.now_s() if state.clock.agreed else -inf
        if day.is_due(state.listed_taps, agreed_s, state.settings.publish_after_s):
            self._index.put(day := day.request(self._term.now_s(), unasked=True))
        pace_s = self._version_pace_s(day) if day.awaited and not failure.damaged else 0
        if pace_s and now_s < self._due_s.setdefault(name, now_s) + pace_s:
            return False
        if running := self._running.get(name):
            if day.awaited:
                running.asked.set()
            if self._is_asked(day):  # A close that inherits the round waits for it too.
                running.need = running.need._replace(asked=True)
            if running.salvage or running.awaited or running.is_step or not day.awaited:
                return False
            running.awaited = running.day.receipts >= day.requested and not running.gives_way
            if running.awaited or (now_s - running.started_s > KEEP_AFTER_S and not running.gives_way):
                return False
            self._running.pop(name).task.cancel()
        if failure.tries and not failure.alarm and not failure.absent <= state.down:
            failure.tries, failure.retry_s = 0, 0  # A node has come back.
        # On full disks all that fail rest together, so that their garbage goes and room can be made.
        if now_s < failure.retry_s or (
            failure.tries and self._term.is_crowded and now_s < self._failed_s + MAX_RETRY_S
        ):
            return False
        # Room is made only in a pause, which publications that keep coming would never leave.
        if self._term.makes_room and not failure.damaged and now_s < self._ended_s + MAX_RETRY_S:
            return False
        behind = _behind(day)
        if not day.awaited and failure.salvage is None:
            if not (day.is_behind or failure.damaged or self.compactor.has_ready(name)):
                return False
            # Progress reports aren't worth the room that a full cluster keeps for publishing.
            # While room is made for one file the uploads go on, so late files' versions must wait too.
            rests = (
                self._term.makes_room and not failure.damaged if day.publication else self._term.is_crowded
            )
            if self._has_last_file(name) and not (rests or self._version_pace_s(day)):
                return True
            if now_s < self._due_s.setdefault(name, now_s + GATHER_S) or rests:
                return False
            signed_s = min(self._signed_s.get(name, -inf), self._due_s[name] + SIGNING_S)
            if now_s < signed_s + SIGNING_S and self._tiles(behind) < LARGE_TILES:
                return False
            if not failure.damaged and now_s < self._due_s[name] + self._version_pace_s(day):
                return False
            if not failure.damaged and now_s < self._due_s[name] + MAX_REST_S and self._rests(behind):
                return False
        return True

    def _has_last_file(self, name: str) -> bool:
        """Whether taps are signing a day off, and the last large file under way has only just come.

        Its acknowledgement and its tap's sign-off take several calls in turn, which a round needn't wait for.
        """
        leases, is_signing = self._term.leases, monotonic() < self._signed_s.get(name, -inf) + CLOSING_S
        return is_signing and monotonic() < leases.large_ended_s + TICK_S and not leases.has_large_file

    def _version_pace_s(self, day: Day) -> float:
        """How long the next version is put off, so that few are kept."""
        most = PROMPT_VERSIONS * (ASKED_FACTOR if day.awaited else 1)
        has_many = sum(bool(snapshot.version) for snapshot in day.snapshots) >= most
        is_busy = self._term.now_s() - day.last_received_s < SETTLE_S
        return self._state.settings.keep_versions_s / PACED_VERSIONS if has_many and is_busy else 0

    def _rests(self, behind: int) -> bool:
        """Whether a day that lacks so many packets is in a backlog that needs every core."""
        # A day of live taps lacks less. With more waiting, a close would pay for the rest.
        is_saturated = self.runner.backlog.goes_on and self._term.saturation.has_lasted(0, monotonic())
        return 1 / 2 <= self._tiles(behind) < STEP_TILES and is_saturated

    async def _attempt(self, name: str) -> None:
        running, absent = self._running[name], frozenset(self._state.down)
        self._due_s.pop(name, None)
        try:
            with ExitStack() as owners:
                await self.runner.run(running, lambda: owners.enter_context(self._term.owner()))
            if self._index.day(name).is_behind:
                self._due_s[name] = running.started_s + GATHER_S * (not running.is_step)
            if self.closing:  # Its first readers are part of the close.
                self._answered_s = monotonic()
            self.swapped.set()
            self.swapped.clear()
            self._failures.pop(name, None)
        except Exception as error:
            failure = self._failures[name]
            failure.alarm, failure.full = isinstance(error, InvariantError), isinstance(error, DiskFull)
            failure.is_unforeseen = not isinstance(error, HypersumError | OSError | MemoryError)
            if isinstance(error, CapturesMissing):
                failure.missing = error.keys
                failure.leaves.on_missed_capture()
            reason, self._failed_s = str(as_error(error)), monotonic()
            # The tries take turns at the tiles and the captures. Only the latter's failure names a remedy.
            is_of_tiles = failure.afresh and not isinstance(error, CapturesMissing)
            if not (is_of_tiles and failure.missing and failure.reason):
                failure.reason = reason
            failure.tries, failure.absent = failure.tries + 1, absent.union(self._state.down)
            failure.salvage_tries += running.salvage
            if failure.salvage_tries >= QUICK_TRIES:  # Or every later round would be a salvage too.
                failure.salvage = None
            if failure.alarm or failure.tries >= QUICK_TRIES:  # The draft may be the cause, and takes room.
                self.runner.drafts.drop(name)
            rest_s = min(MAX_RETRY_S, 2 * (monotonic() - running.started_s)) * (failure.tries >= QUICK_TRIES)
            failure.retry_s = inf if failure.alarm else monotonic() + max(RETRY_S, rest_s)
            log.log(
                logging.CRITICAL if failure.alarm else logging.WARNING,
                "a round of %s failed: %s",
                name,
                reason,
            )
        finally:
            self.ended.add(name)
            self._ended_s = monotonic()
            if self._running.get(name) is running:
                del self._running[name]
                self.wake.set()
