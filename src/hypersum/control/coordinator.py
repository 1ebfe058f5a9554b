"""The coordinator of one term. Every answer that it gives was true of the catalog during the call.

It only connects the parts and passes each call to one of them. No answer leaves before what it rests on is
committed, and none about data before that is on the nodes too.
"""

import asyncio
from collections.abc import Awaitable, Callable, Sequence
from contextlib import suppress
from functools import partial
from time import monotonic
from typing import Any, Protocol, TypeVar, cast

from msgspec.structs import replace

from hypersum.control.calls.admin import Admin
from hypersum.control.calls.archiving import Archiving
from hypersum.control.calls.days import Days
from hypersum.control.calls.delete_and_salvage import Losses
from hypersum.control.calls.expired_files import ExpiredFiles
from hypersum.control.calls.readers import Readers, Steps, each
from hypersum.control.calls.retracting import Retracting
from hypersum.control.calls.signers import Signers
from hypersum.control.nodes.heartbeat import Heartbeats
from hypersum.control.nodes.pulse import FeelPulse
from hypersum.control.ready_lists import FILLING_S
from hypersum.control.restore.backing_up import Backups
from hypersum.control.restore.calls import Restoring
from hypersum.control.restore.first_token import settle_first_token
from hypersum.control.restore.journal_holders import JournalHolders
from hypersum.control.restore.reoffer import Orphans
from hypersum.control.restore.restored import RESTORING
from hypersum.control.restore.startup import Opening
from hypersum.control.rounds.scheduler import Rounds
from hypersum.control.rounds.tabler import Tabler
from hypersum.control.state import archive_records
from hypersum.control.state.call_outcomes import DECIDED, Decisions
from hypersum.control.state.events import Late
from hypersum.control.state.incomplete_days import DOUBT, Doubts
from hypersum.control.state.machine import LINEAGE, MIGRATING
from hypersum.control.state.term import Term
from hypersum.control.upkeep.janitor import Janitor
from hypersum.control.uploads.offers import Imports, Offers
from hypersum.control.uploads.stripe_placement import Slots
from hypersum.errors import Busy, HypersumError, NotFound
from hypersum.node.follower import first_digest
from hypersum.node.storage import Storage
from hypersum.node.transport import encoded_outcome, outcome
from hypersum.plan import records
from hypersum.plan.receipt import Segment
from hypersum.protocol import api
from hypersum.protocol.messages import (
    Admit,
    AdmitAppends,
    AskAll,
    FindStandIns,
    Foresee,
    FoundCatalog,
    Join,
    Place,
    PlaceMore,
    Refusal,
    Release,
    ReserveFrom,
    WantNoRoom,
    WantRoom,
)
from hypersum.protocol.uploads import Lease
from hypersum.store.commits import Commits
from hypersum.store.index import DayIndex, PartReader
from hypersum.store.journal import Journal
from hypersum.work.pieces import Pieces

T = TypeVar("T")
Handler = Callable[[Any], Awaitable[Any]]

CALLS_AT_ONCE = 200  # Of a kind: two commits' worth. Each heartbeat waits for all that was staged before it.
CALLS_A_TURN = 16  # A commit or a handshake takes several turns of the loop, so those must be short.

# Their answers promise nothing.
ADVISORY = (ReserveFrom, Place, Release, FindStandIns, WantRoom, WantNoRoom)
BATCHED: dict[str, type[api.Call[Any]]] = {
    kind.__name__: kind
    for kind in (Place, PlaceMore, Release, Admit, AdmitAppends, api.GetStamp, api.SignOff)
}
CALLS: tuple[type[api.Call[Any]], ...] = (
    *(Join, FoundCatalog, api.GetStatus, api.GetStamp, api.Restore),
    *ADVISORY,
    *(AskAll, FeelPulse, Foresee),
    *(Admit, api.SignOff, api.WithdrawSignOff, api.ListDays, api.GetDay, api.FindManifest, api.ListReceipts),
    *(api.ListTaps, api.Publish, api.Rebuild, api.SetTap, api.CreateToken, api.ListTokens, api.RevokeToken),
    *(api.Backup, api.Drain, api.Delete, api.Salvage, api.Discard, api.RevokeMachine, api.RequireMatrix),
    *(api.ListVersions, api.Expire, api.HoldBlobs, api.TakeBack, api.TakeCaveats, api.GetHome, api.SetHome),
    *(api.TakeTaps, api.NoteRun, api.NoteArchived, api.CheckIn, api.ListExpired, api.NoteAged),
    *(api.ReadBackup, api.SendBackup, api.Retract, api.ListRetracted, api.RetireWatcher, api.ListArchives),
)


class Migrator(Protocol):
    """What a coordinator needs of `format1/migration.py`, which is in a layer above it."""

    waits_for: str

    @property
    def disks(self) -> Imports | None: ...

    async def is_owed(self) -> bool: ...

    async def run(self) -> None: ...

    async def give_up(self, call: api.Drain) -> bool: ...


NewMigration = Callable[[Term, Heartbeats, DayIndex, Journal, Pieces], Migrator]


class Coordinator:
    def __init__(
        self,
        term: Term,
        index: DayIndex,
        journal: Journal,
        pieces: Pieces,
        doubts: Doubts,
        decisions: Decisions,
        home: dict[str, bytes],
        admin_token: str,
        new_migration: NewMigration,
    ) -> None:
        self.term, self.state = term, term.state
        self.index, self.journal, self._pieces = index, journal, pieces
        self.heartbeats, self.rounds, self.slots = (
            Heartbeats(term, journal),
            Rounds(term, index, pieces),
            Slots(term),
        )
        self.tabler = Tabler(term, index, self.rounds, pieces)
        self.janitor = Janitor(term, self.heartbeats, index, journal, self.rounds)
        self._admin = admin = Admin(term, admin_token)
        self.taps = admin.taps
        self._decisions, self._holders = decisions, JournalHolders(term, journal)
        self.readers = readers = Readers()
        self._days = days = Days(term, index, self.rounds, self.tabler, doubts, self.janitor.room, readers)
        self._signers = signers = Signers(term, index, days)
        retracting = Retracting(term, index, self.rounds, self.janitor.room)
        losses = Losses(term.state, index, self.rounds, self.tabler, self.janitor.redundancy)
        self._archiving = archiving = Archiving(
            term, index, self.rounds, self.janitor.redundancy, doubts, home
        )
        self._migration = new_migration(term, self.heartbeats, index, journal, pieces)
        self._opening = Opening(term, self.heartbeats, doubts)
        orphans = Orphans(term, index, pieces)
        self._restoring = Restoring(term, self.heartbeats, journal, self._opening, orphans, admin_token)
        backups = Backups(term.commits)
        self._starting = {kind: asyncio.Semaphore(CALLS_A_TURN) for kind in BATCHED}
        self._begun = {kind: asyncio.Semaphore(CALLS_AT_ONCE) for kind in BATCHED}
        self.offers = Offers(
            term,
            index,
            journal,
            admin,
            imports=lambda: self._migration.disks,
            require_open=self._require_open,
            require_packets=ExpiredFiles(index, self.rounds, self.janitor.redundancy).require_packets,
            on_acks=self._on_acks,
        )
        self.restored = self._restoring.restored
        self._handlers: dict[type[api.Call[Any]], Handler] = {
            Join: self._join,
            FoundCatalog: self._opening.found,
            Admit: self.offers.admit_one,
            ReserveFrom: self._reserve,
            Place: self._place,
            PlaceMore: self._place,
            Release: self._release,
            FindStandIns: self.rounds.runner.find_stand_ins,
            Foresee: self.janitor.room.requests.foresee,
            WantRoom: self.janitor.room.requests.ask,
            WantNoRoom: self.janitor.room.requests.withdraw,
            api.GetStatus: self._status,
            api.GetStamp: self._decisions.stamp,
            api.Backup: backups.whole,
            api.ReadBackup: backups.part,
            api.SendBackup: self._restoring.take_part,
            api.Restore: self._restore,
            api.SignOff: self._sign_off,
            api.WithdrawSignOff: signers.withdraw,
            api.RetireWatcher: signers.retire,
            api.ListDays: partial(self._in_steps, days.list_days),
            api.GetDay: days.get_day,
            api.FindManifest: days.find_manifest,
            api.ListReceipts: days.list_receipts,
            api.Publish: days.publish,
            api.Rebuild: days.rebuild,
            api.Retract: retracting.retract,
            api.ListRetracted: retracting.list_retracted,
            api.ListTaps: partial(self._in_steps, admin.list_taps),
            api.SetTap: admin.set_tap,
            api.CreateToken: admin.create_token,
            api.ListTokens: admin.list_tokens,
            api.RevokeToken: admin.revoke_token,
            api.RevokeMachine: self._revoke_machine,
            api.ListVersions: partial(self._in_steps, archiving.list_versions),
            api.ListExpired: partial(self._in_steps, archiving.list_expired),
            api.NoteAged: archiving.note_aged,
            api.GetHome: archiving.get_home,
            api.SetHome: archiving.set_home,
            api.Expire: archiving.expire,
            api.HoldBlobs: archiving.hold_blobs,
            api.TakeBack: archiving.take_back,
            api.TakeCaveats: archiving.take_caveats,
            api.TakeTaps: archiving.take_taps,
            api.NoteRun: archiving.note_run,
            api.ListArchives: archiving.list_archives,
            api.NoteArchived: archiving.note_archived,
            api.CheckIn: partial(admin.check_in, archiving.may_free, signers),
            api.RequireMatrix: archiving.require_matrix,
            api.Drain: self._drain,
            api.Delete: partial(archiving.delete, losses.delete),
            api.Salvage: losses.salvage,
            api.Discard: self.janitor.discard,
        }

    @classmethod
    async def load(
        cls,
        storage: Storage,
        pieces: Pieces,
        commits: Commits,
        admin_token: str,
        absent: str | None,
        new_migration: NewMigration,
        read_part: PartReader,
    ) -> "Coordinator":
        """`absent` is the last coordinator, if that was another node."""
        lineage = (await commits.catalog.read(LINEAGE))[LINEAGE]
        journal = await Journal.attach(commits, lineage, storage.follower.signing.journal_authority)
        await settle_first_token(commits, first_digest(admin_token))
        term, index = await asyncio.gather(
            Term.load(storage, commits, absent), DayIndex.load(commits, read_part)
        )
        doubts = Doubts(term, await commits.catalog.read(DOUBT))
        decisions = Decisions(term, await commits.catalog.read(DECIDED))
        home = await commits.catalog.read(archive_records.PREFIX)
        return cls(term, index, journal, pieces, doubts, decisions, home, admin_token, new_migration)

    async def run(self) -> None:
        """Raises Restored to have the next term start from another catalog."""
        async with asyncio.TaskGroup() as group:
            group.create_task(self.heartbeats.run())
            group.create_task(self._load_filling_day())
            await self._opening.run()
            if self.state.halted == RESTORING:
                await self._restoring.finish(migration_owed=await self._migration.is_owed())
            group.create_task(self._opening.lift_doubts())
            group.create_task(self.journal.run(self._holders.save, self._holders.on_written))
            if self.state.halted == MIGRATING:
                group.create_task(self._migration.run())
            group.create_task(self.rounds.run())
            group.create_task(self.rounds.compactor.run())
            group.create_task(self.rounds.runner.head_start.run())
            group.create_task(self.tabler.run())
            group.create_task(self.janitor.run())
            await self._restoring.end_term()

    async def _load_filling_day(self) -> None:
        """The first offer will need its receipts. They are read while the first heartbeat is out."""
        day = max(self.index.days.values(), key=lambda day: day.last_received_s, default=None)
        if day and not self.state.halted and self.term.now_s() - day.last_received_s < FILLING_S:
            with suppress(HypersumError):
                await self.index.ledger(day.day)

    async def _answer_all(self, call: AskAll) -> list[bytes]:
        """Calls of a kind start in order, a few in each turn of the loop, so commits and heartbeats go on."""

        async def answer(body: bytes) -> object:
            if kind is Place:
                await gate.wait()
            async with self._begun[call.kind]:
                async with self._starting[call.kind]:
                    await asyncio.sleep(0)
                return await self.answer(records.decode(body, BATCHED[call.kind]))

        kind, gate = BATCHED.get(call.kind), self.term.leases.gate
        for node in sorted((call.callers & self.state.quiet) - self.state.down):
            self.term.handle(Late(node))
        if kind is Admit or kind is AdmitAppends:
            with gate.answering(len(call.bodies)):
                return list(map(encoded_outcome, await self.offers.admit_all(call.bodies, kind)))
        return await asyncio.gather(*(outcome(partial(answer, body)) for body in call.bodies))

    async def answer(self, call: api.Call[T]) -> T:
        if isinstance(call, AskAll):
            return cast(T, await self._answer_all(call))
        if call.role == "read":
            await self.readers.start()
        await self._require_open(call)
        try:
            if isinstance(call, api.Change) and not isinstance(call, api.Restore):
                return cast(T, await self._change(call))
            return await self._handlers[type(call)](call)  # type: ignore[no-any-return]
        finally:
            # Even a refusal may rest on memory that is stale or not yet committed.
            if not isinstance(call, (*ADVISORY, Admit, api.GetStamp)):
                is_journalled = call.in_halt != "any" or (
                    isinstance(call, api.RevokeMachine) and not (self.state.halted or self.state.unproven)
                )
                await (self.journal.secure() if is_journalled else self.term.commits.flush())

    async def _require_open(self, call: api.Call[Any]) -> None:
        if call.in_halt != "any":
            await self._opening.wait()
            migrates = call.in_halt == "migration" and self.state.halted == MIGRATING
            if self.state.halted and not (migrates or self._is_import(call)):
                raise Busy(self._halt())

    async def _change(self, call: api.Change[T]) -> T:
        async def carry_out() -> T:
            self._admin.require_grant(call.grant)
            began = call.stamp.since.commit if call.stamp and call.stamp.since else None
            since, day = (began, getattr(call, "since", None)), getattr(call, "day", "")
            if any(self.index.day(day).was_erased_after(commit) for commit in since if commit is not None):
                if isinstance(call, api.Delete) and not call.dry_run:  # What it meant is gone.
                    return cast(T, api.Deletion(0, 0, 0))
                raise NotFound(f"{day} has been deleted since this command began: run it again if need be")
            return await self._handlers[type(call)](call)  # type: ignore[no-any-return]

        reply = await self._decisions.once(call, carry_out)
        # The nodes have heard of it, also when this is a repeat.
        if isinstance(call, api.CreateToken | api.RevokeToken | api.RevokeMachine):
            await self.heartbeats.tell_all()
        return reply

    def _halt(self) -> str:
        waits_for = self._migration.waits_for * (self.state.halted == MIGRATING)
        return (
            f"the data of format 1 is being migrated, which waits: {waits_for}"
            if waits_for
            else self.state.halted
        )

    async def _join(self, call: Join) -> Refusal | None:
        """An old catalog keeps no journal for an unknown or drained node, so that needs a checkpoint."""
        known = self.state.members.get(call.member.id)
        is_new, refusal = not known or known.drained, await self.heartbeats.join(call)
        if is_new and not refusal and self.journal.written:
            self.journal.mend()
        return refusal

    async def _revoke_machine(self, call: api.RevokeMachine) -> list[str]:
        """A restore carries over those that were made before its plan."""
        await self._opening.wait()
        if self._restoring.is_planned:
            raise Busy(RESTORING)
        return await self._admin.revoke_machine(call)

    async def _drain(self, call: api.Drain) -> bool:
        return await (self._migration.give_up if self.state.halted else self.janitor.drain)(call)

    def _is_import(self, call: api.Call[Any]) -> bool:
        tap = (
            call.request.tap
            if isinstance(call, Place)
            else isinstance(call, Admit) and call.offer.segment.tap
        )
        return bool(self._migration.disks and tap == self._migration.disks.tap)

    async def _reserve(self, call: ReserveFrom) -> str:
        return self.slots.reserve(call.avoid)

    async def _place(self, call: Place) -> Lease:
        lease = self.slots.lease(call)
        return replace(lease, mirror=True) if self.state.is_mirror(call.request.tap) else lease

    async def _release(self, call: Release) -> None:
        self.term.leases.end(call.upload)

    def _on_acks(self, segments: Sequence[Segment], days: Sequence[str]) -> None:
        """They are one tap's, and all appends or all files."""
        for segment in segments:
            self.term.leases.end(segment.upload)
            self.janitor.room.requests.end(segment.key)
            if len(days) == 1:
                self.rounds.runner.head_start.on_receipt(segment, days[0])
        self._decisions.on_receipts(days)
        if segment.parent:
            self.slots.lasting.on_append(segment.tap)
            self.term.appended_s = monotonic()
        self.rounds.wake.set()

    async def _sign_off(self, call: api.SignOff) -> list[str] | None:
        if self.term.leases.holds_up(call):
            raise Busy(f"an upload from {call.tap} is still under way")
        self._admin.heard(call.tap)
        return self._signers.sign_off(call)

    async def _in_steps(self, steps: Callable[[Any], Steps[T]], call: api.Call[T]) -> T:
        return await self.readers.run(type(call), steps(call))

    async def _status(self, call: api.GetStatus) -> api.ClusterStatus:
        kind = call.all_days, call.days, call.first is not None and call.first == call.last, call.tap_names
        return await self.readers.run(kind, self._status_steps(call))

    def _status_steps(self, call: api.GetStatus) -> Steps[api.ClusterStatus]:
        redundancy = self.janitor.redundancy
        days, following = yield from self._days.statuses(call, redundancy.troubled_days())
        usage = yield from each(days, lambda status: redundancy.usage(self.index.day(status.day)))
        state, roster = self.state, self.state.present()
        return api.ClusterStatus(
            coordinator=self.term.follower.me.id,
            term=self.term.commits.head.term,
            roster=roster,
            reports={m.id: state.reports[m.id] for m in roster.members if m.id in state.reports},
            copies=state.layout.copies,
            days=tuple(days),
            usage=tuple(usage),
            halted=self._restoring.obstacle or self._halt(),
            upkeep=self.janitor.upkeep(),
            closes=self._days.closes(),
            slow=state.slowness.named,
            empty_disks=self.heartbeats.empty_disks(),
            archive_troubles=self._archiving.troubles(),
            home=self._archiving.home_place,
            unarchived_s=self._archiving.unarchived_s(),
            next=following,
        )

    async def _restore(self, call: api.Restore) -> list[api.DayStatus]:
        """Its outcome isn't recorded: it can be repeated, and spans terms."""
        self._decisions.require_current(call)
        self._admin.require_grant(call.grant)
        await self._restoring.restore(call)
        await self.journal.secure()
        marked = (day for day in self.index.days.values() if day.off_site and day.doubtful)
        days = sorted((*self._days.present(), *marked), key=lambda day: day.day)
        return await self.readers.run(type(call), each(days, self._days.status))
