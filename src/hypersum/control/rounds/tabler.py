"""When the coordinator adds to the days' tables. Its steps follow the links' rounds, and run beside them.

A day is recorded as lacking its table only for a cause that can't pass. Any other is a failed step, which is
tried again for as long as the captures are kept.
"""

import asyncio
import logging
from collections import Counter, defaultdict
from collections.abc import Sequence
from contextlib import suppress
from dataclasses import dataclass, field
from functools import partial
from itertools import takewhile
from math import inf
from time import monotonic

from msgspec.structs import replace

from hypersum.capture.census import Kind
from hypersum.control.audit.copy_check import require_roots
from hypersum.control.rounds.leaf_trust import LeafTrust
from hypersum.control.rounds.priority import MOST_STEPS, Turns, step_of, steps_in
from hypersum.control.rounds.scheduler import QUICK_TRIES, TICK_S, Rounds
from hypersum.control.rounds.stand_ins import StandIns
from hypersum.control.state.machine import shape_of
from hypersum.control.state.term import Term
from hypersum.errors import Busy, Corrupt, InvariantError, NotFound, Unavailable
from hypersum.node.giving_way import GivingWay
from hypersum.node.own_sums import OwnSums
from hypersum.node.standing_back import StandingBack
from hypersum.node.transport import as_error
from hypersum.plan.bands import Worker
from hypersum.plan.day import Day, Snapshot
from hypersum.plan.ledger import Ledger
from hypersum.plan.manifest import Table
from hypersum.plan.receipt import Receipt
from hypersum.plan.restamping import outdated
from hypersum.plan.stored import Ref
from hypersum.protocol.messages import Hold
from hypersum.store.index import DayIndex
from hypersum.store.waiting import unless
from hypersum.work.gathering import CapturesMissing
from hypersum.work.pieces import Pieces
from hypersum.work.round import Round
from hypersum.work.site import all_of
from hypersum.work.table import Misfit, Step

log = logging.getLogger(__name__)

GATHER_S = 20.0  # From a new snapshot to its step, unless a reader waits. Few steps cost less than many.
PUBLISHED_S = 1.0  # The same for a publication, whose first readers have the nodes to themselves.
LEAST_STEP = 1 / 4  # So much of one of the rounds' steps is worth adding without that wait.
TINY_PACKETS, TINY_DAYS_AT_ONCE = 100, 8  # Such days hold the stray packets of a wrong clock.
FITTED_DAYS = 4
RETRY_S, MAX_RETRY_S = 1.0, 300.0
LATE_S = 300.0  # Without a step, if a day is published or wanted. That is half of a reader's patience.
ANSWER_S = 1.0  # How long a reader's call is held.
GONE_S = 5.0  # A reader that hasn't asked again for so long has gone.
MOST_STILL_S = 75.0  # Longer than the last files of a backlog and a close straight after them.


@dataclass
class _Owed:
    since_s: float = field(default_factory=lambda: monotonic())
    tried_s: float = field(default_factory=lambda: monotonic())  # The end of its last step,
    moved_s: float = field(default_factory=lambda: monotonic())  # and of the last that succeeded.
    is_wanted: bool = False
    afresh: bool = False  # It no longer fits the receipts, as when other captures stand in for a lost one.
    is_wrong: bool = False  # Its last step didn't add up, so the next reads the captures again.
    tries: int = 0
    retry_s: float = 0
    reason: str = ""
    leaves: LeafTrust = field(default_factory=LeafTrust)
    missing: frozenset[str] = frozenset()  # The keys of receipts whose captures a step couldn't read.
    lost: Sequence[Receipt] = ()  # Those of them that the audits call lost, and for which none stands in,
    lost_at: int = 0  # as of the publication with this cutoff.


class Tabler:
    """Brings each day's table up to its newest snapshot, one day at a time."""

    def __init__(self, term: Term, index: DayIndex, rounds: Rounds, pieces: Pieces) -> None:
        self._term, self._index, self._rounds, self._pieces = term, index, rounds, pieces
        self._owed = defaultdict[str, _Owed](_Owed)
        # By day, the table that its last step checked, and `DayIndex.reshared` then. While both stand, the
        # next step needs only its new receipts. A day of appends has millions.
        self._fitted: dict[str, tuple[Table, int]] = {}
        self._ended = asyncio.Event()
        self._turns = Turns()
        self._wanted_until_s = -inf
        self._standing_back = StandingBack(MOST_STILL_S)
        term.table_waits = self.stands_still

    def _failure(self, name: str) -> str:
        """Return why the day's steps keep failing, if they do."""
        if not (owed := self._owed.get(name)) or owed.tries < QUICK_TRIES:
            return ""
        remedy = (
            f". If an archive has them, run `hypersum archive {name} --from ARCHIVE`. "
            f"If not, `hypersum delete {name} --captures` does without it, and keeps the packets' matrix"
        )
        return owed.reason + remedy * bool(self.is_hopeless(name) and self._index.day(name).publication)

    def obstacle(self, name: str) -> str:
        """Return why the day's table is late, if it is."""
        if (failure := self._failure(name)) or not (owed := self._owed.get(name)):
            return failure
        if (waited_s := monotonic() - owed.moved_s) > LATE_S and (
            owed.is_wanted or self._index.day(name).publication
        ):
            return f"no step of it has ended for {waited_s / 60:.0f} minutes"
        return ""

    def is_hopeless(self, name: str) -> bool:
        """Whether waiting won't bring it: a capture is lost, or sums that can't start afresh are wrong."""
        if not (owed := self._owed.get(name)):
            return False
        day = self._index.day(name)
        return self._is_still_lost(day, owed) or (
            (owed.afresh or owed.is_wrong) and owed.tries >= QUICK_TRIES and not day.keeps_all
        )

    def _is_still_lost(self, day: Day, owed: _Owed) -> bool:
        is_lost = partial(self._rounds.runner.is_lost, day.day)
        return bool(owed.lost) and owed.lost_at == day.published and all(map(is_lost, owed.lost))

    def want(self, name: str) -> None:
        """One step runs at a time, so those of other days are hurried too."""
        self._owed[name].is_wanted = True
        self._wanted_until_s = monotonic() + GONE_S

    async def first_whole(self, name: str, since: tuple[int, int]) -> Snapshot | None:
        """Wait a moment for a snapshot, of at least this version and cutoff, to have its table."""
        with suppress(TimeoutError):
            async with asyncio.timeout(ANSWER_S):
                while True:
                    day = self._index.day(name)
                    whole = (s for s in day.snapshots if s.is_whole and (s.version, s.cutoff) >= since)
                    if (found := next(whole, None)) or not _can_go_on(day):
                        return found
                    self.want(name)
                    await self._ended.wait()
        if failure := self._failure(name):
            raise Busy(f"the table of {name} is not ready, since {failure}")
        return None

    async def run(self) -> None:
        while True:
            for name in list(self._owed):
                if not _can_go_on(day := self._index.day(name)) or _is_rebuilding(day):
                    del self._owed[name]
            due = []
            for name, day in list(self._index.unsettled_days.items()):
                with self._term.day_faults.kept_in(name, "table"):
                    if not self._term.state.halted:
                        self._take_over(day)
                    due += [name] * self._is_due(self._index.day(name))
            # On full disks a step may take room only if no captures can go without it.
            state = self._term.state
            is_full = due and state.crowded and self._term.has_captures_to_expire()
            if due and not (state.halted or is_full or self.stands_still()):
                self._rounds.is_adding_table = True
                await all_of(map(self._attempt, self._next_days(due)))
                self._rounds.is_adding_table = False
            else:
                await asyncio.sleep(TICK_S)

    def _take_over(self, day: Day) -> None:
        """Give a table to a day whose bytes and services an earlier release left unfinished.

        Release 0.7.0 recorded a lost capture as final, though it may have come back since.
        """
        if not (newest := day.newest) or not newest.measured or newest.table or newest.is_whole:
            return
        if not newest.measured.lacks or newest.measured.cutoff >= max(day.expired, day.unkept):
            self._index.put(day.with_table(day, day.next_table))

    def _next_days(self, due: list[str]) -> list[str]:
        """Return the most urgent day. Tiny ones go together, since their steps mostly wait for replies."""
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
        is_large = self._lag(day) > LEAST_STEP
        return owed.is_wanted or now_s >= owed.since_s + GATHER_S or self._is_out(day) or is_large

    def _is_out(self, day: Day) -> bool:
        """Whether it is published, and its first readers have had their time."""
        own = day.publication
        return bool(own and not self._term.now_s() < own.committed_s + PUBLISHED_S < inf)

    def stands_still(self) -> bool:
        """Return whether the steps give way to the links now: to a close, or to a round that stops uploads.

        While a reader waits for a table, only a publication comes first.
        A sifting is a round that adds a table, so it would wait for itself.
        """
        rounds = self._rounds
        if rounds.is_sifting:
            return self._standing_back.holds(-inf, is_awaited=False)
        if monotonic() < self._wanted_until_s:
            sign_s = -inf
        else:
            sign_s = monotonic() if self._term.hold() is Hold.ALL else rounds.sign_s
        return self._standing_back.holds(sign_s, is_awaited=rounds.closing)

    def _lag(self, day: Day) -> float:
        """Return about how many of the rounds' steps its table lacks, by their packets."""
        if not (day.newest and (receipts := day.included - day.next_table.cutoff)):
            return 0
        state, packets = self._term.state, day.newest.packets * receipts // day.included
        return steps_in(0, packets, state.layout.cores, state.settings.tile_cells)

    async def _attempt(self, name: str) -> None:
        owed, rank, started_s = self._owed[name], self._rank(name), monotonic()
        try:
            if await self._add(name, owed):
                del self._owed[name]
            owed.tries, owed.afresh, owed.is_wrong, owed.moved_s = 0, False, False, monotonic()
        except Exception as error:
            owed.tries, owed.reason = owed.tries + 1, str(as_error(error))
            owed.afresh, owed.is_wrong = isinstance(error, Misfit), isinstance(error, InvariantError)
            owed.missing |= error.keys if isinstance(error, CapturesMissing) else frozenset()
            rest_s = max(RETRY_S, monotonic() - started_s) * owed.tries
            owed.retry_s = monotonic() + min(rest_s, MAX_RETRY_S)
            log.warning("the table of %s waits: %s", name, owed.reason)
        owed.tried_s = monotonic()
        self._turns.on_served(rank, owed.tried_s)
        self._rounds.ended.add(name)
        self._ended.set()
        self._ended.clear()

    async def _add(self, name: str, owed: _Owed) -> bool:
        """Add one step. Return whether that reached the snapshot that was newest at its start."""
        term, index, started_s = self._term, self._index, monotonic()
        ledger = await index.ledger(name)
        if not _can_go_on(day := index.day(name)):
            return True
        # Taken together, since a round may change what each receipt adds.
        reshared, fitted = index.reshared[name], self._fitted.pop(name, None)
        start = day.next_table.cutoff if fitted == (day.next_table, reshared) and not owed.tries else 0
        receipts = ledger.receipts[start : day.included]
        base = await self._base(day, owed)
        if base.cutoff < max(day.expired, day.unkept):
            return self._end(day, replace(base, lacks="some of its captures were let go without it"))
        shape, cores = shape_of(term.state.settings), term.state.layout.cores
        count = partial(step_of, receipts[base.cutoff - start :], cores, shape.tile_cells)
        try:
            firsts = self._firsts(day, ledger, base.cutoff, owed)
        except CapturesMissing:
            if self._falls_back(day, base):
                return False
            raise
        # One that may fail again, or reads captures, mustn't keep other days waiting for long.
        steps = 1 if owed.tries or base.cutoff < base.spent else MOST_STEPS
        takes_all = firsts or (not start and outdated(base, receipts))  # Any may have the packets it needs.
        cutoff = day.included if takes_all else base.cutoff + count(steps * count())
        del receipts[cutoff - start :]
        with term.owner() as round_id:
            site, layout = GivingWay(term.storage, term.storage), term.state.layout
            round_, runner = Round(site, day=name, round_id=round_id, shape=shape), self._rounds.runner
            sums = OwnSums(term.follower, name, shape)
            is_background = not day.publication or cutoff < day.included  # Only later steps gain by merges.
            merge, lead = runner.merging(is_background, base.cutoff, cutoff - base.cutoff)
            step = Step(
                round_,
                self._pieces,
                base,
                receipts,
                self._workers,
                lead,
                trusts=partial(self._trusts, owed),
                merge=merge,
                start=start,
                firsts=firsts,
                fewer=sums.fewer,
                standing_in=lambda sources, batches: runner.standing_in(
                    round_id, StandIns(self._pieces, sums, sources, round_, Kind.TABLE, batches)
                ),
                give_way=term.storage.give_way,
                on_lost=owed.leaves.on_lost,
            )
            table = await unless(lambda: _is_rebuilding(index.day(name)), "it is being rebuilt", step.run())
            # Once captures have gone, its new blobs may replace all that is left of their rows.
            if not (index.day(name).keeps_all or term.state.layout.were_solid(step.holders, layout)):
                raise term.state.lack_of_copies()
            now = (await index.ledger(name)).receipts[base.cutoff : cutoff]
            if [one.hours for one in now] != [one.hours for one in receipts[base.cutoff - start :]]:
                return False  # A round has changed them, so the step is taken again.
            has_reached = self._end(day, table)
            self._fitted = dict([*self._fitted.items(), (name, (table, reshared))][-FITTED_DAYS:])
        fields = {"day": name, "cutoff": table.cutoff, "seconds": round(monotonic() - started_s, 3)}
        fields |= {"recounted": step.recounted, "lacks": table.lacks, "merge": step.merge}
        log.info("table", extra={"fields": fields | round_.trace})
        return has_reached

    async def _base(self, day: Day, owed: _Owed) -> Table:
        """Return the table that the step adds to. A damaged one starts afresh, if it can."""
        base = day.next_table
        if day.table_afresh and owed.tries and base.root:
            try:
                await require_roots(self._term, day.day, [base.root])
            except (Unavailable, NotFound, Corrupt):
                owed.afresh = True
        return (day.table_afresh if owed.afresh else None) or base

    def _end(self, began: Day, table: Table) -> bool:
        """Record a step's result, and return whether no other need follow it."""
        if self._term.state.halted:
            raise Unavailable(self._term.state.halted)
        if table.lacks and self._falls_back(began, table):
            return False
        self._index.put(self._index.day(began.day).with_table(began, table))
        return bool(table.lacks) or table.cutoff == began.included

    def _falls_back(self, began: Day, stuck: Table) -> bool:
        """Go on from an earlier release's bytes and services, if a table can't get as far as those."""
        if not (table := began.table_after_measured) or table.after <= stuck.cutoff:
            return False
        self._index.put(self._index.day(began.day).with_table(began, table))
        return True

    def _trusts(self, owed: _Owed, leaf: Ref) -> bool:
        state = self._term.state
        is_absent = all(not one or one.id in state.down for one in map(state.layout.member, leaf.holders))
        return not owed.is_wrong and owed.leaves.allows(leaf, is_absent=is_absent)

    def _firsts(self, day: Day, ledger: Ledger, start: int, owed: _Owed) -> dict[int, int]:
        """If a capture from `start` on is lost, return where receipts begin once others add its packets."""
        own = dict(enumerate(ledger.receipts[start : day.included], start)) if owed.missing else {}
        missing = (at for at, one in own.items() if one.segment.key in owed.missing)
        if not (lost := [at for at in missing if self._rounds.runner.is_lost(day.day, own[at])]):
            return {}
        firsts = ledger.share_out(start, day.included, lost, adds_last=False)
        if needed := [own[at] for at in lost if own[at].segment.added_from(firsts[at])]:
            owed.lost, owed.lost_at = needed, day.published
            raise CapturesMissing(needed)
        return {at: first for at, first in firsts.items() if first != own[at].first}

    def _workers(self) -> list[Worker]:
        cut_off = self._cut_off(all_ := self._rounds.runner.workers())
        return [replace(one, cores=0) if one.id in cut_off else one for one in all_]

    def _cut_off(self, workers: Sequence[Worker]) -> set[str]:
        """Return the ends of bad links. If that would leave under a third, only those that have the most.

        Either end may be unable to store a blob, and a background task waits long for a second attempt.
        """
        state, links = self._term.state, Counter[str]()
        ids = {state.members[worker.id].address: worker.id for worker in workers if worker.cores}
        for node in state.reports.keys() & ids.values():
            for address in state.reports[node].unreached:
                links.update([node, ids.get(address, "")])
        most = sorted(links[node] for node in ids.values())[(len(ids) - 1) // 3]
        return {node for node in ids.values() if links[node] > most}


def _is_rebuilding(day: Day) -> bool:
    """After a rebuild or a retraction the table starts afresh, so a step would only take their cores."""
    return day.rebuild > day.last_version or day.retracting


def _can_go_on(day: Day) -> bool:
    return day.owes_table and not (day.newest and day.newest.left_out)
