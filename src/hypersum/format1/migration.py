"""A cluster's migration from format 1. It survives a kill at any step, since each can be done again.

The old records are first moved aside in the catalog, and the cluster halts, so that nothing is deleted.
Then each day is copied into placement groups, and committed in place of its old record. An old blob goes
only once the record of its new copies is in the journal, so none is ever less redundant than it was.
"""

import asyncio
import dataclasses
import logging
from collections import defaultdict
from collections.abc import Mapping
from contextlib import suppress
from math import inf
from time import monotonic

from msgspec.structs import replace

from hypersum.control.audit import room_estimates
from hypersum.control.audit.copy_check import require_whole
from hypersum.control.nodes.heartbeat import Heartbeats
from hypersum.control.restore.old_keys import FROM_DISKS, OLD
from hypersum.control.state import events
from hypersum.control.state.catalog_proof import is_tolerated
from hypersum.control.state.machine import MIGRATING
from hypersum.control.state.tables import MEMBERS, under
from hypersum.control.state.term import Term
from hypersum.errors import Busy, Corrupt, DiskFull, HypersumError, NotFound, Unavailable
from hypersum.format1.migrating import migrate_day, migrate_matrix
from hypersum.format1.old_disks import ADOPTED, IMPORTED, OldDisks, absence
from hypersum.format1.old_records import Noted, noted_receipts, recovered_day
from hypersum.periods import day_of, start_s
from hypersum.plan import records
from hypersum.plan.day import Day
from hypersum.plan.receipt import Segment
from hypersum.protocol import api
from hypersum.store import layout
from hypersum.store.blob_names import new_owner
from hypersum.store.format1 import OldDay, OldReceipt, old_receipts
from hypersum.store.index import DayIndex
from hypersum.store.journal import Journal
from hypersum.work.pieces import Pieces
from hypersum.work.round import read_contents

log = logging.getLogger(__name__)

JOIN_S = 30.0  # For the last one or two nodes, which can't hold the only copy of anything.
RETRY_S = 1.0
CROWDED_S = 10.0
MEND_S = 30.0  # Between checkpoints that may fail to get all their copies. Nothing deletes them meanwhile.
GO_EARLY = "the disks are full, so the published captures of %s go early"
NO_ROOM = "the disks of node {nodes} are full: free space on them, raise `disk_bytes`, or add nodes"


class Migration:
    def __init__(
        self, term: Term, heartbeats: Heartbeats, index: DayIndex, journal: Journal, pieces: Pieces
    ) -> None:
        self.disks: OldDisks | None = None
        self.waits_for = ""
        self._term, self._state, self._heartbeats, self._index = term, term.state, heartbeats, index
        self._journal, self._pieces, self._catalog = journal, pieces, self._term.commits.catalog
        # One for each day, as for a round. Nothing is aborted while the cluster is halted.
        self._owners = defaultdict[str, str](lambda: new_owner(term.commits.head.commit))
        self._stuck = (-1, -1), inf  # How far it had got when it last found no room, and since when.
        self._mended_s = -inf

    async def is_owed(self) -> bool:
        return any([await self._catalog.read(key) for key in (OLD + MEMBERS, OLD + layout.DAYS, FROM_DISKS)])

    async def run(self) -> None:
        """Return when it is done, or the catalog has turned out to be an old one."""
        state, from_disks = self._state, bool(await self._catalog.read(FROM_DISKS))
        made = await self._catalog.read(IMPORTED) | await self._catalog.read(ADOPTED)
        self.disks = disks = OldDisks(self._term, made, self._secure)
        members = under(await self._catalog.read(OLD + MEMBERS), OLD, api.Member)
        absent = [member for member in members if member.id not in state.members and not member.drained]
        # More than that, a restore has given up.
        self._term.handle(
            events.Remembered(() if from_disks and not is_tolerated(absent, members) else absent)
        )
        while state.halted == MIGRATING:
            try:
                await self._migrate(disks, from_disks=from_disks)
                if state.halted == MIGRATING:
                    self._term.commits.stage({}, [OLD])
                    self._term.handle(events.Resumed(MIGRATING))
            except HypersumError as error:
                if str(error) != self.waits_for:
                    log.warning("the migration waits: %s", error)
                self.waits_for = str(error)
                await asyncio.sleep(RETRY_S)
        self.disks, self.waits_for = None, ""

    async def give_up(self, call: api.Drain) -> bool:
        """Go on without a node that is gone for good. Should it return, nothing that it brings is deleted."""
        if not (member := self._state.members.get(call.node)):
            raise NotFound(f"there is no node {call.node!r}: see `hypersum status`")
        if member.id not in self._state.down:
            raise Busy(self._state.halted)
        if not member.drained:
            self._term.handle(events.DrainAsked(member.id))
            reason = f"the upgrade went on without node {member.id}, so the old format's files are kept"
            self._term.unexplained.add(reason, below=self._term.commits.head.commit)
            self._term.handle(events.Emptied(member.id))
        return True

    async def _await_nodes(self) -> None:
        await self._heartbeats.fresh()
        state, members = (
            self._state,
            [member for member in self._state.members.values() if not member.drained],
        )
        absent = [m for m in members if m.id not in state.reports or m.id in state.down]
        if any(state.silence_s(member.id, monotonic()) <= JOIN_S for member in absent):
            raise absence(absent, "has not started")
        serving = [member for member in members if member.state != "out"]
        missed = [member for member in absent if member.state != "out"]
        # The new copies need what an upload needs.
        others = [member for member in state.layout.ring if member not in missed]
        if missed and not (is_tolerated(missed, serving) and state.layout.is_safe(others)):
            raise absence(missed, "has not started, and the others are too few")

    async def _secure(self) -> None:
        """The journal may have been written while nodes were absent, and no audit makes up its copies now."""
        await self._journal.secure()
        layout = self._state.layout
        if not all(
            layout.is_safe([*filter(None, map(layout.member, r.holders))]) for r in self._journal.refs()
        ):
            if monotonic() > self._mended_s + MEND_S:
                self._mended_s = monotonic()
                self._journal.mend()
            members = self._state.members.values()
            if absent := [
                member for member in members if member.id in self._state.down and not member.drained
            ]:
                raise absence(absent, "has not started, and the journal has too few copies")
            raise Unavailable("the journal has too few copies, and needs nodes that are up and have room")

    async def _migrate(self, disks: OldDisks, *, from_disks: bool) -> None:
        await self._await_nodes()
        disks.forget_listings()
        names = {key.removeprefix(OLD + layout.DAYS) for key in await self._catalog.read(OLD + layout.DAYS)}
        noted, full = None, None
        if from_disks:
            folders = {name for name in await disks.folders() if name[:1].isdigit()}
            noted = await noted_receipts(disks, self._pieces, sorted(folders))
            names |= folders | noted.receipts.keys()
        for name in sorted(names - self._index.days.keys()):
            await self._await_nodes()
            if self._state.halted != MIGRATING:
                return
            await self._secure()
            try:
                await self._migrate_day(disks, name, noted)
            except DiskFull as error:
                if not self._is_stuck(disks):
                    raise self._no_room() from error
                if await self._let_oldest_go(disks):
                    raise DiskFull("room has been made, which the nodes have yet to report") from error
                try:
                    await self._migrate_day(disks, name, noted, makes_room=True)
                except DiskFull:
                    full = error  # A later day may have captures to let go.
        if full:
            raise self._no_room() from full

    def _no_room(self) -> DiskFull:
        why = f"; no capture is deleted early: {why}" if (why := room_estimates.displaced(self._term)) else ""
        return DiskFull(NO_ROOM.format(nodes=", ".join(sorted(self._state.full))) + why)

    def _is_stuck(self, disks: OldDisks) -> bool:
        """Whether the cluster has stayed out of room, and by no fault, so that published captures may go."""
        state, progress = self._state, (disks.drops, len(self._index.days))
        could_help = room_estimates.would_make_room(state, dict.fromkeys(state.reports, inf))
        if (
            not state.crowded
            or room_estimates.displaced(self._term)
            or not could_help
            or progress != self._stuck[0]
        ):
            self._stuck = progress, monotonic()
        return monotonic() > self._stuck[1] + CROWDED_S

    async def _let_oldest_go(self, disks: OldDisks) -> bool:
        """Expire the captures of one day that has been migrated, if there is one whose matrix is whole."""
        for name, day in sorted(self._index.days.items()):
            count = day.secured_before(inf)
            if count > day.expired and not day.awaited and await self._has_all_copies(day):
                receipts = (await self._index.ledger(name)).receipts[:count]
                log.warning(GO_EARLY, name)
                self._index.put(replace(day, expired=count))
                await disks.drop_uploads({one.segment.upload for one in receipts if not one.other_days})
                return True
        return False

    async def _has_all_copies(self, day: Day) -> bool:
        """Its note of a clean audit may be of format 1's copies, and no audit runs during the migration."""
        with suppress(Unavailable, NotFound, Corrupt):
            if day.newest:
                root = day.newest.manifest
                contents = await read_contents(self._term.storage, root)
                await require_whole(self._term, day.day, contents, self._state.layout.copies, root)
                return True
        return False

    async def _migrate_day(
        self, disks: OldDisks, name: str, noted: Noted | None, *, makes_room: bool = False
    ) -> None:
        await disks.drop_unfinished()
        disks.forget_listings()
        prefixes = [OLD + layout.day_key(name), OLD + layout.receipts_prefix(name)]
        found = await self._catalog.read(prefixes[0]) | await self._catalog.read(prefixes[1])
        entries = {key.removeprefix(OLD): value for key, value in found.items()}
        old, olds, left_out = await self._records(disks, name, entries, noted)
        let_go = max((count for count, _ in old.secured), default=0) * makes_room
        site, now_s = self._term.storage, self._term.now_s()
        if olds is None:
            done = await migrate_matrix(old, disks, site, self._owners[name])
        else:
            done = await migrate_day(old, olds, disks, site, self._pieces, self._owners[name], now_s, let_go)
        if let_go and not done.is_whole:
            raise DiskFull(f"the matrix of {name} needs its captures")
        if uploads := [segment.upload for segment in left_out if segment]:
            self._term.unexplained.add(
                f"this release can't read captures of {name} that have lost their receipts", uploads
            )
        # Its note of a clean audit lets captures go, so it holds only for a matrix that is still whole.
        day = replace(done.day, secured=done.day.secured * done.is_whole)
        done = dataclasses.replace(done, day=replace(day, doubtful=day.doubtful or bool(left_out)))
        for key, value in done.entries().items():
            self._term.commits.stage({key: value}, prefixes * (key == layout.day_key(name)))
        self._index.remember(done.day)
        self.waits_for = ""
        await self._journal.secure()
        log.log(logging.WARNING if done.notice else logging.INFO, done.notice or f"{name} is migrated")
        await disks.drop_tiles(name)
        if let_go and olds:
            log.warning(GO_EARLY, name)
            await disks.drop_captures(
                one for one in olds[: min(let_go, done.day.expired)] if len(one.days) < 2
            )

    async def _records(
        self, disks: OldDisks, name: str, entries: Mapping[str, bytes], noted: Noted | None
    ) -> tuple[OldDay, list[OldReceipt] | None, list[Segment | None]]:
        """Return a day, its receipts unless they are lost, and `Noted.left_out`."""
        if noted:
            old, olds = await recovered_day(disks, self._pieces, name, entries, noted.receipts[name])
            return old, olds, noted.left_out(old, olds)
        old = records.decode(entries[layout.day_key(name)], OldDay)
        with suppress(NotFound, Corrupt):
            return old, old_receipts(old, await disks.part(old.archive) if old.archive else None, entries), []
        # Each kept capture has a note, in the folder of the day that it begins in.
        noted = await noted_receipts(disks, self._pieces, [day_of(start_s(name) // 3600 - 1), name])
        found, olds = await recovered_day(disks, self._pieces, name, entries, noted.receipts[name])
        if len(olds) < old.receipts or any(s.version for s in old.snapshots) > bool(found.snapshots):
            kept = [
                *noted.uncounted[name].values(),
                *[await disks.capture(one) for one in noted.receipts[name]],
            ]
            if uploads := [segment.upload for segment in kept if segment]:
                self._term.unexplained.add(f"{name} has lost its receipts, but not these captures", uploads)
            return old, None, []
        return found, olds, []
