"""The coordinator's housekeeping: the one loop that keeps every copy in its place, and lets old data go.

Repair, draining, a change of zone and evening out are all the same thing here: `balancer.py` changes which
node has a slot, and the audits that this owes move the data. Nothing is done while the catalog is halted.
"""

import asyncio
import logging
import time
from collections import Counter, deque
from collections.abc import Iterator
from contextlib import suppress
from dataclasses import dataclass
from math import inf
from time import monotonic

from msgspec.structs import replace

from hypersum.control.audit import room_estimates
from hypersum.control.audit.auditor import Auditor
from hypersum.control.audit.blob_index import BATCH_BLOBS, BATCH_SECTIONS, Holdings
from hypersum.control.audit.compare import Trouble
from hypersum.control.audit.findings import Redundancy
from hypersum.control.audit.index_loader import CatalogReader
from hypersum.control.nodes.heartbeat import Heartbeats
from hypersum.control.rounds.scheduler import Rounds
from hypersum.control.state import events
from hypersum.control.state.term import Term
from hypersum.control.upkeep import expiry
from hypersum.control.upkeep.balancer import Balancer
from hypersum.control.upkeep.draining import Draining
from hypersum.control.upkeep.early_expiry import RoomMaker
from hypersum.control.upkeep.lost_bytes import mend_bytes
from hypersum.control.upkeep.report import upkeep
from hypersum.control.upkeep.thinner import Thinner
from hypersum.errors import HypersumError
from hypersum.node.relay import ask_each
from hypersum.node.transport import as_error
from hypersum.plan.day import Day
from hypersum.protocol import api
from hypersum.protocol.copies import Upkeep
from hypersum.protocol.repairs import ListSections
from hypersum.protocol.watermark import Watermark
from hypersum.store.blob_names import SECTION_EPOCHS, capture_section, owner_of
from hypersum.store.index import DayIndex
from hypersum.store.journal import Journal
from hypersum.store.waiting import wait_at_most

log = logging.getLogger(__name__)

TICK_S = 0.25
DISKS_A_SECOND = 200
ABORT_AFTER_S = 3.0  # An upload's id is leased, or in its nodes' reports, well within this.
REST_FACTOR = 10  # Routine audits take at most a tenth of a large cluster's coordinator.
LARGE_RECEIPTS = 2000  # Rebuilding so many takes the coordinator seconds of CPU.
MAX_BACKOFF_S = 3.0
YIELD_S = 30.0  # To a close or a backlog.
OVERDUE_S = 300.0  # For a routine pass.
BATCH_GROUPS, BATCH_NODES = 64, 48
GROUPS_A_TURN = 100  # With more than this waiting, each is looked at less often.
BATCHES_A_PASS = 16  # So that a newer and more urgent audit is never far back in the queue.


@dataclass(frozen=True)
class _Waiting:
    """A group that needs another audit, at the latest by `due_s`."""

    due_s: float
    beats: int
    eager: bool  # The next comes as soon as its nodes are done, unless their last work changed nothing.


class Janitor:
    def __init__(
        self, term: Term, heartbeats: Heartbeats, index: DayIndex, journal: Journal, rounds: Rounds
    ) -> None:
        self._term, self._state, self._heartbeats, self._index = term, term.state, heartbeats, index
        self._journal, self._rounds, self._holdings = journal, rounds, (holdings := Holdings())
        self._reader = CatalogReader(self._term.storage, index, holdings, rounds.is_running, self._give_way)
        self.redundancy = Redundancy(term, index, holdings, self._reader)
        rounds.runner.is_lost = self.redundancy.is_lost
        rounds.runner.is_matrix_lost = lambda day: bool((loss := self.redundancy.loss(day)) and loss.snapshot)
        self._auditor = Auditor(
            term, journal, holdings, self._reader, self.redundancy, self._needs_room, index.retractions.held
        )
        self._balancer = Balancer(term, holdings, self._auditor.settled, self.redundancy)
        self._thinner = Thinner(term, index, self.redundancy)
        self._draining = Draining(term, index, heartbeats, self.redundancy, self._auditor)
        self.drain = self._draining.drain
        self.room = RoomMaker(term, index, journal, rounds, self._reader, self.redundancy)
        self._waiting: dict[str, _Waiting] = {}
        self._moved_at: dict[str, int] = {}  # By group, a commit by which every node knew its placement.
        self._runs: dict[str, tuple[str, int]] = {}  # How each node was when last searched for strays.
        self._rotation: deque[str] = deque()
        self._litter: dict[str, Counter[str]] = {}  # By section and node.
        self._sections_due: list[str] = []
        self._inherits_uploads = bool(len(term.leases))
        self._is_urgent = False  # Somebody waits for the pass that is under way.
        # Audits give way to nothing while lost copies are being made, or if the last term ended owing one.
        self._is_mending = bool(term.follower.heartbeat and term.follower.heartbeat.owes_audit)
        self._batch_sections, self._has_seen_own = 1, False  # Those that aren't left to workers.
        self._routine_s = self._swept_s = self._passed_s = monotonic()
        self._epoch = self._term.commits.head.commit

    def upkeep(self) -> Upkeep:
        found = upkeep(self._state, self.redundancy.troubles)
        unchecked = self.redundancy.unchecked()
        if monotonic() > self._routine_s + OVERDUE_S:
            unchecked = "no audit has ended for minutes, and the coordinator's log says why"
        return replace(
            found,
            unexplained=self._term.unexplained.report(),
            unchecked=unchecked,
            kept_though_full=self._why_kept() if self.room.is_short or self._state.fullness.stopped else "",
            uploads_stopped=self._state.fullness.stopped,
            unfit_files=self.room.requests.refusals(),
            machines_survived=self.redundancy.machines_survived(),
        )

    def _needs_room(self) -> bool:
        return self._state.crowded or bool(self.room.requests.largest())

    def _why_kept(self) -> str:
        if why := self.room.why_captures_stay():
            return why
        days, next_matrix = self._index.unsettled_days.values(), self.redundancy.next_matrix()
        if next_matrix and not any(d.expired < d.published and self.redundancy.is_redundant(d) for d in days):
            return f"the matrix of {next_matrix} lacks copies"
        return ""

    async def discard(self, call: api.Discard) -> None:
        self.redundancy.sections_to_audit.update(self._term.unexplained.sections())
        self._term.unexplained.discard(call.ids)

    async def run(self) -> None:
        async with asyncio.TaskGroup() as group:
            group.create_task(self._balancer.run())
            group.create_task(self._auditor.count_settled_days())
            group.create_task(self._raise_watermark())
            group.create_task(self._thinner.run())
            group.create_task(self._watch())
            group.create_task(self._note_disks())
            while True:
                await asyncio.sleep(TICK_S)
                yielding = self._term.leases.backlog and monotonic() < self._passed_s + YIELD_S
                if not ((yielding and not self._is_mending) or self._stands_back() or self._state.halted):
                    started_s = monotonic()
                    try:
                        await self._pass()
                    except Exception as error:
                        log.warning("housekeeping failed: %s", as_error(error))
                    self._passed_s, self._is_urgent = monotonic(), False
                    repairs = any(t.repairs.total() for t in self.redundancy.troubles.values())
                    self._is_mending = repairs or (self._is_mending and not self._has_seen_own)
                    self._term.owes_audit = repairs or not self._has_seen_own
                    # Slow surveys mean busy nodes, which also miss heartbeats and so owe more surveys.
                    if not any(trouble.orders for trouble in self.redundancy.troubles.values()):
                        await asyncio.sleep(min(MAX_BACKOFF_S, self._passed_s - started_s))

    def _stands_back(self) -> bool:
        """Uploads may be waiting for room, and a loss mustn't wait for what only looks like a close."""
        if self._is_mending:
            return False
        # To a new coordinator every node is news, which is no reason to hold up the uploads that it inherits.
        is_taking_over = self._inherits_uploads and not self.redundancy.has_begun
        may_have_lost = not (self.redundancy.is_current or is_taking_over)
        is_wanted = self._is_urgent or self.redundancy.urgent or may_have_lost
        return self._state.stands_back and (self._state.closing or not (is_wanted or self._needs_room()))

    async def _give_way(self) -> None:
        """Halt a pass that a close has overtaken."""
        while self._stands_back():
            await asyncio.sleep(TICK_S)

    async def _watch(self) -> None:
        """The nodes hear of a close's first sign at once. The next beat may be a second away."""
        waiting = 0
        while True:
            self._rounds.stirred.clear()
            rebuilt = [day for day in self._index.open_days.values() if day.rebuild > day.last_version]
            large = self._rounds.has_many_leaves or any(day.receipts >= LARGE_RECEIPTS for day in rebuilt)
            closing, stands_back = self._rounds.closing, self._rounds.stands_back()
            self._term.handle(events.CloseAwaited(closing, bool(rebuilt), large, stands_back))
            waited, waiting = waiting, stands_back + self._term.table_waits()
            if waiting > waited:
                self._heartbeats.hurry()
            self.room.watch()
            await wait_at_most(self._rounds.stirred, TICK_S)

    async def _note_disks(self) -> None:
        """Note which have held a blob, and the most room that each has had. Neither is urgent."""
        while True:
            reports, holders = self._state.reports, self.redundancy.holders
            new = reports.keys() - holders - self._term.disturbed_nodes
            members = self._state.members
            holders.update(node for node in new if reports[node].used_bytes and not members[node].drained)
            if not self._state.halted:
                self._term.capacities.note(self._term.now_s())
            await asyncio.sleep(max(TICK_S, len(reports) / DISKS_A_SECOND))

    async def _raise_watermark(self) -> None:
        while True:
            floor = self._term.commits.head.commit
            await asyncio.sleep(ABORT_AFTER_S)
            await self._heartbeats.reach(self._heartbeats.beats + 2)
            self._term.handle(events.OwnersListed(floor, self._term.open_ids()))

    async def _pass(self) -> None:
        state, redundancy, started_s = self._state, self.redundancy, time.process_time()
        await self._take_disturbances()
        redundancy.follow_reading()
        urgent, redundancy.urgent = redundancy.urgent | redundancy.remade_days(), set()
        self._is_urgent = bool(urgent)
        routine = monotonic() > min(self._routine_s, self._swept_s + 1 if self.room.is_short else inf)
        due = [group for group, waiting in self._waiting.items() if self._is_due(group, waiting)]
        if not (routine or urgent or due or self._sections_due or not redundancy.is_current):
            return
        if routine and self._has_seen_own:  # What no audit has seen named might pass for unexplained.
            self._prune()
        if routine and self.room.is_short and not room_estimates.is_cut_down(state):
            redundancy.groups_to_audit |= redundancy.thin_groups  # Their extra copies may have expired.
        # A day must not count as read before its audit is owed, so the reader adds to that very set.
        watermark, owed = state.watermark, redundancy.sections_to_audit
        retry = bool(routine or urgent or redundancy.nodes_to_audit)
        await self._reader.catch_up(owed, retry=retry, reads_all=self._term.unexplained.goes_by_names)
        owed |= self._holdings.put_journal(self._journal.refs())
        if routine or urgent:
            extra = await self._routine_sections() if routine else set()
            owed -= self._reader.settled.keys()
            self._sections_due = sorted(
                {*self._sections_due, *owed, *extra, *urgent} - self._reader.settled.keys()
            )
        await self._audit(due, watermark)
        for name in [name for name in redundancy.damaged_days() if name not in self._reader.unread]:
            with suppress(HypersumError):  # Its receipts tell which lost captures it needs.
                await self._index.ledger(name)
        await mend_bytes(self._term, self._index, redundancy)
        self._draining.finish()
        self.room.size_reserves()
        self.room.is_letting_go &= bool(self._sections_due)
        self._let_go()
        for day in [] if self._sections_due else await self.room.days_to_expire():
            log.warning("the disks are full, so the published captures of %s go early", day.day)
            self._expire(day)
        if routine:
            for group in redundancy.doubled_groups():  # The blobs that shared a machine may have gone.
                if group not in self._waiting:
                    self._look_again(group, eager=False)
            self._leave_settled_days()
            self.room.note_routine_pass()
            rest_s = REST_FACTOR * (time.process_time() - started_s) if len(state.members) > 32 else 0
            self._swept_s = monotonic() + rest_s
            self._routine_s = monotonic() + max(state.settings.audit_every_s, rest_s)

    async def _take_disturbances(self) -> None:
        state, redundancy = self._state, self.redundancy
        if not self._term.disturbed:
            return
        nodes, groups = self._term.take_disturbed()
        if redundancy.has_begun:  # Until then, the sections' first audits will see it all.
            # A node that joins may bring a second zone, or a third copy, to every group.
            small = len(state.members) <= BATCH_NODES
            # A node that only missed some heartbeats has no copies that it hadn't before.
            runs = {n: (r.boot, state.members[n].changed) for n in nodes if (r := state.reports.get(n))}
            changed = (node for node, run in runs.items() if self._runs.get(node) != run)
            redundancy.nodes_to_audit.update(node for node in changed if state.reports[node].used_bytes)
            self._runs |= {node: run for node, run in runs.items() if node not in state.down}
            owed = {
                group.id
                for group in state.groups.values()
                if (small and nodes) or not nodes.isdisjoint((*group.nodes, *group.leaving))
            }
            redundancy.groups_to_audit |= owed
            redundancy.suspect_groups.update(owed if redundancy.could_lose(nodes) else ())
        else:
            groups |= {group.id for group in state.groups.values() if group.leaving}
        redundancy.groups_to_audit |= groups
        self._moved_at |= dict.fromkeys(groups, 2**63)
        await self._heartbeats.reach(self._heartbeats.beats + 2)
        self._moved_at |= dict.fromkeys(groups, self._term.commits.head.commit)

    def _is_settled(self, group: str, watermark: Watermark) -> bool:
        """Whether every writer has ended that knew another placement than its present one."""
        return not self._term.has_moved(group) and watermark.oldest_open > self._moved_at.get(group, 0)

    def _is_done(self, group: str) -> bool:
        """Whether its nodes have reported, since its last audit, that they have no repairs left."""
        trouble, waiting = self.redundancy.troubles.get(group), self._waiting.get(group)
        if not trouble or not waiting or self._heartbeats.beats <= waiting.beats + 1:
            return False
        return not any(self._state.reports[node].repairs for node in trouble.busy)

    def _is_due(self, group: str, waiting: _Waiting) -> bool:
        if monotonic() > waiting.due_s:
            return True
        if group in self.redundancy.troubles:
            return waiting.eager and self._is_done(group)
        return waiting.eager and self._is_settled(group, self._state.watermark)

    async def _routine_sections(self) -> set[str]:
        """Return those where garbage may have appeared, and the next few in turn."""
        state, commit = self._state, self._term.commits.head.commit
        if not self._rotation:
            # Refused uploads and deleted days leave sections that the catalog doesn't know.
            call = ListSections.without(self._reader.settled)
            lists = await ask_each(self._term.follower, dict.fromkeys(state.members, call))
            self._rotation.extend(sorted(set(self._holdings.sections()).union(*lists.values())))
            if not self.redundancy.has_begun:  # So that what is unexplained is reported at once.
                self.redundancy.sections_to_audit.update(self._rotation)
        turn = [self._rotation.pop() for _ in range(min(self._batch_sections, len(self._rotation)))]
        epochs, self._epoch = (
            (*range(self._epoch, commit, SECTION_EPOCHS), commit),
            state.watermark.floor or commit,
        )
        failing = (name for name in self._rounds.failing if self._rounds.failure(name).reason)
        ended, self._rounds.ended = self._rounds.ended, set()
        return {*turn, *self._litter, *map(capture_section, epochs), *failing, *ended}

    def _group_batches(self, names: list[str]) -> Iterator[list[str]]:
        """Groups on the same nodes share one survey of them."""
        groups, batch, nodes = self._state.groups, list[str](), set[str]()
        for name in sorted(names, key=lambda name: sorted(groups[name].nodes) if name in groups else []):
            own = {*groups[name].nodes, *groups[name].leaving} if name in groups else set()
            if batch and (len(batch) == BATCH_GROUPS or len(nodes | own) > BATCH_NODES):
                yield batch
                batch, nodes = [], set()
            batch.append(name)
            nodes |= own
        if batch:
            yield batch

    async def _audit(self, due: list[str], watermark: Watermark) -> None:
        redundancy = self.redundancy
        for _ in range(BATCHES_A_PASS):
            if not (sections := self._sections_due[-self._batch_sections :]):
                break
            await self._give_way()
            redundancy.has_begun = True
            count, litter = await self._auditor.audit_sections(sections, watermark)
            del self._sections_due[-len(sections) :]
            self._litter = {name: by for name, by in self._litter.items() if name not in sections} | litter
            self.room.litter = Counter()
            for by_node in self._litter.values():
                self.room.litter.update(by_node)
            fitting = len(sections) * BATCH_BLOBS // max(1, count)
            self._batch_sections = max(1, min(BATCH_SECTIONS, 4 * self._batch_sections, fitting))
        self._has_seen_own |= redundancy.has_begun and not self._sections_due
        redundancy.has_seen_all |= self._has_seen_own and not self._reader.uncounted
        if nodes := sorted(redundancy.nodes_to_audit)[:BATCH_NODES]:
            await self._auditor.find_strays(nodes)
            redundancy.nodes_to_audit.difference_update(nodes)
        batches = [*self._group_batches(sorted(redundancy.groups_to_audit))]
        batches += self._group_batches([group for group in due if group not in redundancy.groups_to_audit])
        for batch in batches[:BATCHES_A_PASS]:
            await self._give_way()
            settled = {group for group in batch if self._is_settled(group, watermark)}
            done = set(filter(self._is_done, batch))
            troubles = await self._auditor.audit_groups(batch, settled)
            for group in batch:
                self._record(group, troubles.get(group), settled=group in settled, done=group in done)

    def _record(self, group: str, trouble: Trouble | None, *, settled: bool, done: bool) -> None:
        state, before = self._state, self.redundancy.troubles.get(group)
        self.redundancy.record_group(group, trouble)
        self._waiting.pop(group, None)
        if trouble or (group in state.groups and state.groups[group].leaving):
            eager = bool(trouble.orders) and not (done and trouble == before) if trouble else not settled
            self._look_again(group, eager=eager)
        lost = Counter((kept.kind, kept.days) for kept in (trouble.lost if trouble else ()))
        # With strays yet to be looked for, it may only be somewhere else.
        for kind, days in lost if not self.redundancy.nodes_to_audit and not self._term.disturbed else ():
            if kind == "journal":
                self._journal.mend()
            elif kind == "matrix" and self._reader.has_read(self._index.day(days[0])):
                self._rounds.on_damage(days[0])

    def _look_again(self, group: str, *, eager: bool) -> None:
        rest_s = self._state.settings.audit_every_s * max(1, len(self._waiting) / GROUPS_A_TURN)
        self._waiting[group] = _Waiting(monotonic() + rest_s, self._heartbeats.beats, eager)

    def _holds_versions(self, day: Day) -> bool:
        """Whether one may be all that is left of a retracted file, on which an unheard history may rest."""
        owners = (owner_of(one.manifest.ref.blob) for one in day.snapshots)
        is_held = day.retractions and not self._index.retractions.held.isdisjoint(owners)
        return bool(is_held and self._state.forkable) and not (self.room.is_short or self._needs_room())

    def _prune(self) -> None:
        state, index = self._state, self._index
        if self._term.may_expire:
            now_s, settings = self._term.now_s(), self.room.settings()
            for day in expiry.dated(index.unsettled_days.values(), now_s):
                index.put(day)
            days = [day for day in index.unsettled_days.values() if not self._holds_versions(day)]
            for day in expiry.pruned(days, now_s, settings, self.redundancy.is_redundant):
                index.put(day)
                self.room.wait_afresh()
        for name in index.loaded_days():
            day = index.day(name)
            idle = self._term.now_s() - day.last_received_s > state.settings.keep_snapshots_s
            needed = (
                self._rounds.is_running(name)
                or name in self.redundancy.damaged_days()
                or day.published < day.receipts
            )
            if idle and not needed and self._reader.has_read(day):
                index.evict(name)

    def _leave_settled_days(self) -> None:
        """Leave to the workers those in which the audits have nothing more to do."""
        redundancy, reader, unexplained = self.redundancy, self._reader, self._term.unexplained
        busy = {*self._litter, *unexplained.sections(), *reader.unread_snapshots, *self._sections_due}
        busy |= {*redundancy.damaged_days(), *redundancy.urgent, *redundancy.to_read}
        for name in () if unexplained.goes_by_names else self._holdings.sections():
            if name not in busy and (day := self._index.days.get(name)) and redundancy.is_audited(day):
                reader.leave_to_workers(day)

    def _let_go(self) -> None:
        state, index = self._state, self._index
        if not self._term.may_expire:
            return
        has_machines = state.layout.is_solid(state.layout.ring)

        def is_redundant(day: Day) -> bool:
            """An audit is content with the machines that are left, once one has been given up on."""
            return self.redundancy.is_redundant(day) and (
                has_machines or not (day.newest and day.newest.weak)
            )

        now_s, days = self._term.now_s(), index.unsettled_days.values()
        for day in expiry.strengthened(days, is_redundant):
            index.put(day)
        for day in expiry.secured(days, now_s, state.settings, is_redundant):
            index.put(day)
        for day in expiry.only_listed(index.days, self._journal.receipt_bytes, is_redundant):
            index.put(day)
            del self._journal.receipt_bytes[day.day]
        before_s = now_s - state.settings.keep_captures_s
        held = self._thinner.take(expiry.to_thin(days, before_s))
        going = [day for day in days if day.day not in held]
        for day in expiry.expired(going, before_s, self.redundancy.is_read, now_s=now_s):
            self._expire(day)

    def _expire(self, day: Day) -> None:
        self._index.put(day)
        self.redundancy.hurry(day.day)
        self.room.is_letting_go = True
        self.room.wait_afresh()
