"""When the coordinator has the days' bytes and services added up. The passes run beside rounds.

A day is recorded as lacking them only for a cause that can't pass. Any other is a failed pass, which is
tried again for as long as the captures are kept.
"""

import asyncio
import logging
from collections import Counter, defaultdict
from collections.abc import Sequence
from contextlib import ExitStack, suppress
from dataclasses import dataclass, field
from functools import partial
from itertools import takewhile
from time import monotonic

from msgspec.structs import replace

from hypersum.capture.census import MEASURES
from hypersum.control.rounds.priority import STEP_TILES, Turns, step_of
from hypersum.control.rounds.scheduler import MAX_REST_S, QUICK_TRIES, TICK_S, Rounds
from hypersum.control.state.machine import shape_of
from hypersum.control.state.term import Term
from hypersum.errors import Busy, Corrupt, InvariantError, NotFound, Unavailable
from hypersum.node.transport import as_error
from hypersum.plan import records
from hypersum.plan.bands import Worker
from hypersum.plan.day import Day, Snapshot
from hypersum.plan.ledger import Ledger
from hypersum.plan.manifest import Measured
from hypersum.plan.receipt import Receipt
from hypersum.protocol.messages import Measure
from hypersum.protocol.placement import Layout
from hypersum.store.index import DayIndex
from hypersum.store.waiting import unless
from hypersum.work.gathering import CapturesMissing
from hypersum.work.measuring import UNRECORDED, Outcome, Step, check, reach_of, step_end
from hypersum.work.site import all_of

log = logging.getLogger(__name__)

GATHER_S = 60.0  # From a new snapshot to its pass, unless a reader waits. Few passes cost less than many.
PUBLISHED_S = 2.0  # The same for a publication, whose first readers have the nodes to themselves.
TINY_PACKETS, TINY_DAYS_AT_ONCE = 100, 8  # Such days hold the stray packets of a wrong clock.
RETRY_S, MAX_RETRY_S = 1.0, 300.0
LATE_S = 300.0  # Without a step, if a day is published or wanted. That is half of a reader's patience.
ANSWER_S = 1.0  # How long a reader's call is held.
GONE_S = 5.0  # A reader that hasn't asked again for so long has gone.


@dataclass
class _Owed:
    since_s: float = field(default_factory=lambda: monotonic())
    tried_s: float = field(default_factory=lambda: monotonic())  # The end of its last pass,
    moved_s: float = field(default_factory=lambda: monotonic())  # and of the last that succeeded.
    is_wanted: bool = False
    afresh: bool = False  # It no longer fits the receipts, as when other captures stand in for a lost one.
    steps: int = 1  # In its next pass. Two follow a success: one worker holds the list of all their leaves.
    tries: int = 0
    retry_s: float = 0
    reason: str = ""
    missing: frozenset[str] = frozenset()  # The keys of receipts whose captures a pass couldn't read.
    lost: Sequence[Receipt] = ()  # Those of them that the audits call lost, and for which none stands in,
    lost_at: int = 0  # as of the publication with this cutoff.


class Measurer:
    def __init__(self, term: Term, index: DayIndex, rounds: Rounds) -> None:
        self._term, self._index, self._rounds = term, index, rounds
        self._owed = defaultdict[str, _Owed](_Owed)
        self._ended = asyncio.Event()
        self._turns = Turns()
        self._failures = 0  # Each gives the passes another driver.

    def _failure(self, name: str) -> str:
        """Return why the day's passes keep failing, if they do."""
        if not (owed := self._owed.get(name)) or owed.tries < QUICK_TRIES:
            return ""
        remedy = (
            f". If an archive has them, run `hypersum archive {name} --from ARCHIVE`. "
            f"If not, `hypersum delete {name} --captures` does without them, and keeps the packets' matrix"
        )
        return owed.reason + remedy * bool(self.is_hopeless(name) and self._index.day(name).publication)

    def obstacle(self, name: str) -> str:
        """Return why the day's bytes and services are late, if they are."""
        if (failure := self._failure(name)) or not (owed := self._owed.get(name)):
            return failure
        if (waited_s := monotonic() - owed.moved_s) > LATE_S and (
            owed.is_wanted or self._index.day(name).publication
        ):
            return f"no pass over its captures has ended for {waited_s / 60:.0f} minutes"
        return ""

    def is_hopeless(self, name: str) -> bool:
        """Whether waiting won't bring them: a capture is lost, or sums that can't start afresh are wrong."""
        if not (owed := self._owed.get(name)):
            return False
        day = self._index.day(name)
        return self._is_still_lost(day, owed) or (
            owed.afresh and owed.tries >= QUICK_TRIES and not day.keeps_all
        )

    def _is_still_lost(self, day: Day, owed: _Owed) -> bool:
        is_lost = partial(self._rounds.runner.is_lost, day.day)
        return bool(owed.lost) and owed.lost_at == day.published and all(map(is_lost, owed.lost))

    def want(self, name: str) -> None:
        """One pass runs at a time, so those of other days are hurried too."""
        self._owed[name].is_wanted = True
        self._rounds.pass_wanted_until_s = monotonic() + GONE_S

    async def first_whole(self, name: str, since: tuple[int, int]) -> Snapshot | None:
        """Wait a moment for a snapshot, of at least this version and cutoff, to have its bytes."""
        with suppress(TimeoutError):
            async with asyncio.timeout(ANSWER_S):
                while True:
                    day = self._index.day(name)
                    whole = (s for s in day.snapshots if s.is_measured and (s.version, s.cutoff) >= since)
                    if (found := next(whole, None)) or not _can_go_on(day):
                        return found
                    self.want(name)
                    await self._ended.wait()
        if failure := self._failure(name):
            raise Busy(f"the bytes and services of {name} are not ready, since {failure}")
        return None

    async def run(self) -> None:
        while True:
            for name in list(self._owed):
                if not _can_go_on(day := self._index.day(name)) or _is_rebuilding(day):
                    del self._owed[name]
            for day in [] if self._term.state.halted else list(self._index.unsettled_days.values()):
                self._reopen(day)
            due = [day.day for day in self._index.unsettled_days.values() if self._is_due(day)]
            # On full disks a pass may take room only if no captures can go without it.
            state = self._term.state
            if due and not state.halted and not (state.crowded and self._term.has_captures_to_expire()):
                self._rounds.is_measuring = True
                await all_of(map(self._attempt, self._next_days(due)))
                self._rounds.is_measuring = False
            else:
                await asyncio.sleep(TICK_S)

    def _reopen(self, day: Day) -> None:
        """Release 0.7.0 recorded a lost capture as final, though it may have come back since."""
        measured = day.newest and day.newest.measured
        if (
            measured
            and measured.lacks not in ("", UNRECORDED)
            and measured.cutoff >= max(day.expired, day.unkept)
        ):
            self._index.put(day.with_measured(day, replace(measured, lacks="")))

    def _next_days(self, due: list[str]) -> list[str]:
        """Return the most urgent day. Tiny ones go together, since their passes mostly wait for replies."""
        if self._term.state.crowded:  # The oldest day's captures are the first to go.
            return [min(due, key=lambda name: (self._owed[name].tries, name))]
        first = sorted(due, key=lambda name: self._turns.place(self._rank(name), self._owed[name].tried_s))
        del first[TINY_DAYS_AT_ONCE:]
        return list(takewhile(lambda name: self._index.day(name).packets <= TINY_PACKETS, first)) or first[:1]

    def _rank(self, name: str) -> int:
        return 2 if self._owed[name].is_wanted else int(self._index.day(name).packets > TINY_PACKETS)

    def _is_due(self, day: Day) -> bool:
        if not _can_go_on(day) or _is_rebuilding(day):
            return False
        owed, now_s = self._owed[day.day], monotonic()
        if owed.lost and not self._is_still_lost(day, owed):
            owed.lost, owed.retry_s = (), 0
        if now_s < owed.retry_s or (self._term.is_crowded and not day.publication):
            return False
        if owed.is_wanted and self._term.state.hurries_pass:
            return True
        is_backlog = self._term.leases.backlog or self._term.saturation.has_lasted(0, now_s)
        if self._rounds.closing or self._term.state.stands_back or is_backlog:
            return bool(owed.is_wanted or day.publication) and now_s >= owed.since_s + MAX_REST_S
        if owed.is_wanted or day.publication:
            return owed.is_wanted or now_s >= owed.since_s + PUBLISHED_S
        return now_s >= owed.since_s + GATHER_S and not self._is_catching_up(day)

    def _is_catching_up(self, day: Day) -> bool:
        """Whether its rounds have over a step of packets left to add, and so need the cores."""
        if not (day.newest and day.is_behind) or day.day in self._rounds.failing:
            return False
        cores = sum(member.cores for member in self._term.state.layout.ring)
        return day.packets - day.newest.packets > STEP_TILES * self._term.state.settings.tile_cells * cores

    async def _attempt(self, name: str) -> None:
        owed, rank, started_s = self._owed[name], self._rank(name), monotonic()
        try:
            if await self._pass(name, owed):
                del self._owed[name]
            owed.tries, owed.afresh, owed.steps, owed.moved_s = 0, False, 2, monotonic()
        except Exception as error:
            owed.tries, owed.reason = owed.tries + 1, str(as_error(error))
            owed.afresh, owed.steps = isinstance(error, InvariantError), 1
            owed.missing |= error.keys if isinstance(error, CapturesMissing) else frozenset()
            self._failures += not owed.lost
            rest_s = max(RETRY_S, monotonic() - started_s) * owed.tries
            owed.retry_s = monotonic() + min(rest_s, MAX_RETRY_S)
            log.warning("the bytes and services of %s wait: %s", name, owed.reason)
        owed.tried_s = monotonic()
        self._turns.on_served(rank, owed.tried_s)
        self._rounds.ended.add(name)
        self._ended.set()
        self._ended.clear()

    async def _pass(self, name: str, owed: _Owed) -> bool:
        """Add one step. Return whether that reached the snapshot that was newest at its start."""
        term, runner, started_s = self._term, self._rounds.runner, monotonic()
        ledger = await self._index.ledger(name)
        # Taken together, since a round may change what each receipt adds.
        receipts = ledger.receipts[: (day := self._index.day(name)).included]
        if not (day.newest and (base := day.newest.measured)) or day.newest.left_out:
            return True
        if day.keeps_all and owed.tries:
            try:
                await runner.require_measures(name, base, 1)
            except (Unavailable, NotFound, Corrupt):
                owed.afresh = True
        start = Measured() if owed.afresh and day.keeps_all else base
        if start.lacks or start.cutoff == day.included:
            return True
        shape, cores = shape_of(term.state.settings), sum(member.cores for member in term.state.layout.ring)
        count = partial(step_of, receipts[start.cutoff :], cores, shape.tile_cells)
        if not (added := self._with_stand_ins(day, ledger, start.cutoff, owed)):
            receipts = receipts[
                : step_end(receipts, start.cutoff, start.cutoff + count(owed.steps * count()))
            ]
            added = receipts[start.cutoff :]
        with ExitStack() as owners:
            if start.cutoff < max(day.expired, day.unkept):
                measured = replace(base, lacks="some of its captures were let go without them")
            else:
                ids = tuple(owners.enter_context(term.owner()) for _ in MEASURES)
                reach = await term.storage.compute(lambda: reach_of(receipts))
                merge = not day.publication or len(receipts) < day.included  # Only later passes gain by that.
                step = Step(name, ids, shape, start, added, reach, merge)
                layout = term.state.layout
                outcome = step.foregone() or await self._hand_over(step)
                measured = await self._accepted(name, outcome, receipts, layout)
            if term.state.halted:
                raise Unavailable(term.state.halted)
            self._index.put(self._index.day(name).with_measured(day, measured))
        fields = {"day": name, "cutoff": measured.cutoff, "seconds": round(monotonic() - started_s, 3)}
        log.info("measured", extra={"fields": fields | {"lacks": measured.lacks}})
        return measured.cutoff == day.included

    def _with_stand_ins(self, day: Day, ledger: Ledger, start: int, owed: _Owed) -> list[Receipt]:
        """If a capture from `start` on is lost, return all those receipts, with others adding its packets.

        Their sums stay the same, and `check` holds them to that.
        """
        own = dict(enumerate(ledger.receipts[start : day.included], start)) if owed.missing else {}
        missing = (at for at, one in own.items() if one.segment.key in owed.missing)
        if not (lost := [at for at in missing if self._rounds.runner.is_lost(day.day, own[at])]):
            return []
        firsts = ledger.share_out(start, day.included, lost, adds_last=False)
        if needed := [own[at] for at in lost if own[at].segment.added_from(firsts[at])]:
            owed.lost, owed.lost_at = needed, day.published
            raise CapturesMissing(needed)
        return [replace(one, first=firsts[at]) if at in firsts else one for at, one in own.items()]

    def _cut_off(self, workers: Sequence[Worker]) -> set[str]:
        """Return the ends of bad links. If that would leave under a third, only those that have the most.

        Either end may be unable to store a blob, and nothing overtakes a pass's task for half a minute.
        """
        state, links = self._term.state, Counter[str]()
        ids = {state.members[worker.id].address: worker.id for worker in workers if worker.cores}
        for node in state.reports.keys() & ids.values():
            for address in state.reports[node].unreached:
                links.update([node, ids.get(address, "")])
        most = sorted(links[node] for node in ids.values())[(len(ids) - 1) // 3]
        return {node for node in ids.values() if links[node] > most}

    async def _hand_over(self, step: Step) -> Outcome:
        """Have a worker drive it, and another after a failure. The last of the ring lead no team."""
        follower, state, all_ = self._term.follower, self._term.state, self._rounds.runner.workers()
        cut_off = self._cut_off(all_)
        workers = tuple(replace(one, cores=0) if one.id in cut_off else one for one in all_)
        able = [state.members[worker.id] for worker in reversed(workers) if worker.cores]
        able.sort(key=lambda member: (member.control, member.id == follower.me.id))
        driver = able[self._failures % len(able)]

        def is_cut_off() -> bool:
            report = state.reports.get(driver.id)
            return bool(report and report.unreached) and driver.id in self._cut_off(all_)

        call = follower.peers.call(driver.endpoint, Measure(records.encode(step), workers))
        call = unless(is_cut_off, f"node {driver.id}, which drove the pass, has a bad link", call)
        reply = await unless(lambda: _is_rebuilding(self._index.day(step.day)), "it is being rebuilt", call)
        return records.decode(reply, Outcome)

    async def _accepted(
        self, name: str, outcome: Outcome, receipts: Sequence[Receipt], layout: Layout
    ) -> Measured:
        """Return what the pass has made, or raise if it must be tried again."""
        if outcome.missing:
            raise CapturesMissing(outcome.missing)
        await check(self._term.storage, name, outcome.measured, receipts)
        # Once captures have gone, its new blobs may replace all that is left of their bytes.
        if not (
            self._index.day(name).keeps_all or self._term.state.layout.were_solid(outcome.holders, layout)
        ):
            raise self._term.state.lack_of_copies()
        return outcome.measured


def _is_rebuilding(day: Day) -> bool:
    """A rebuilt day's bytes and services start afresh, so a pass would only take the rebuild's cores."""
    return day.rebuild > day.last_version


def _can_go_on(day: Day) -> bool:
    return day.owes_measures and not (day.newest and day.newest.left_out)
