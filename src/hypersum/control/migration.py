"""A cluster's migration from format 1. It survives a kill at any step, since each can be done again.

The old records are first moved aside in the catalog, and the cluster halts, so that nothing is deleted.
Then each day is copied into placement groups, and committed in place of its old record. Its old blobs go
only once that is in the journal, so no blob is ever less redundant than it was.
"""

import asyncio
import logging
from collections.abc import Mapping
from time import monotonic

from msgspec.structs import replace

from hypersum.control import events
from hypersum.control.heartbeat import Heartbeats
from hypersum.control.listing import list_folders
from hypersum.control.old_disks import IMPORTED, OldDisks
from hypersum.control.old_records import noted_receipts, recovered_day
from hypersum.control.proving import is_tolerated
from hypersum.control.state import HALTED, MIGRATING
from hypersum.control.tables import MEMBERS
from hypersum.control.term import Term
from hypersum.errors import Corrupt, HypersumError, NotFound, Unavailable
from hypersum.periods import day_of, start_s
from hypersum.plan import records
from hypersum.protocol import api
from hypersum.store import layout
from hypersum.store.commits import Commits
from hypersum.store.format1 import OldDay, OldReceipt, old_receipts
from hypersum.store.index import DayIndex
from hypersum.store.journal import UNJOURNALLED, Journal
from hypersum.work.migrating import Migrated, migrate_day, migrate_matrix
from hypersum.work.pieces import Pieces

log = logging.getLogger(__name__)

UNMOVED = "state/format-1"  # Put with the first head of today's format.
OLD = "old/"
MOVED = layout.DAYS, layout.RECEIPTS, MEMBERS
FROM_DISKS = "old/from-disks"  # The old records are a backup's or an old catalog's, so the disks have more.
JOIN_S = 30.0  # For the last one or two nodes, which can't hold the only copy of anything.
RETRY_S = 1.0


def moved_aside(entries: Mapping[str, bytes]) -> dict[str, bytes]:
    return {OLD + key if key.startswith(MOVED) else key: value for key, value in entries.items()}


async def old_catalog(term: Term, backup: Mapping[str, bytes]) -> dict[str, bytes]:
    """Return what a restore starts from if the disks are of format 1, which had no journal."""
    disks = OldDisks(term, {})
    for folder in sorted((await list_folders(term)).found, reverse=True):
        if any(".noted-" in blob or blob.endswith(".archive") for blob in await disks.folder(folder)):
            kept = {key: value for key, value in backup.items() if not key.startswith(UNJOURNALLED)}
            return moved_aside(kept) | {FROM_DISKS: b""}
    return {}


async def move_aside(commits: Commits) -> None:
    """Do this before anything reads the catalog's days or members."""
    if await commits.catalog.read(UNMOVED):
        for prefix in MOVED:
            for key, value in moved_aside(await commits.catalog.read(prefix)).items():
                commits.stage_encoded({key: value})
        halted = records.decode(found[HALTED], str) if (found := await commits.catalog.read(HALTED)) else ""
        commits.stage({HALTED: halted or MIGRATING}, [*MOVED, UNMOVED])
        await commits.flush()


class Migration:
    def __init__(
        self, term: Term, heartbeats: Heartbeats, index: DayIndex, journal: Journal, pieces: Pieces
    ) -> None:
        self.disks: OldDisks | None = None
        self._term, self._state, self._heartbeats, self._index = term, term.state, heartbeats, index
        self._journal, self._pieces, self._catalog = journal, pieces, self._term.commits.catalog

    async def is_owed(self) -> bool:
        return any([await self._catalog.read(key) for key in (OLD + MEMBERS, OLD + layout.DAYS, FROM_DISKS)])

    async def run(self) -> None:
        """Return when it is done, or the catalog has turned out to be an old one."""
        state, told = self._state, ""
        self.disks = disks = OldDisks(self._term, await self._catalog.read(IMPORTED))
        while state.halted == MIGRATING:
            try:
                await self._await_nodes()
                if state.halted == MIGRATING:
                    await self._migrate(disks)
                    self._term.commits.stage({}, [OLD])
                    self._term.handle(events.Resumed(MIGRATING))
            except HypersumError as error:
                if str(error) != told:
                    log.warning("the migration waits: %s", told := str(error))
                await asyncio.sleep(RETRY_S)
        self.disks = None

    async def _await_nodes(self) -> list[str]:
        """Return those that it can go on without."""
        state, stored = self._state, await self._catalog.read(OLD + MEMBERS)
        members = [records.decode(value, api.Member) for value in stored.values()]
        await self._heartbeats.fresh()
        members = [state.members.get(member.id, member) for member in members]  # Some may have left since.
        serving = [member for member in members if member.state != "out" and not member.drained]
        absent = [m for m in serving if m.id not in state.reports or m.id in state.down]
        late = all(state.silence_s(member.id, monotonic()) > JOIN_S for member in absent)
        if absent and not (late and len(absent) < len(serving) and is_tolerated(absent, serving)):
            raise Unavailable(
                f"{len(absent)} nodes have not started with this release, such as {absent[0].id}"
            )
        return [member.id for member in absent]

    async def _migrate(self, disks: OldDisks) -> None:
        disks.forget_listings()
        names = {key.removeprefix(OLD + layout.DAYS) for key in await self._catalog.read(OLD + layout.DAYS)}
        noted: dict[str, list[OldReceipt]] | None = None
        if await self._catalog.read(FROM_DISKS):
            folders = {name for name in (await list_folders(self._term)).found if name[:1].isdigit()}
            noted = await noted_receipts(disks, self._pieces, sorted(folders))
            names |= folders | noted.keys()
        for name in sorted(names - self._index.days.keys()):
            absent = await self._await_nodes()
            disks.absent = absent if noted is None else ()  # A restore has given those up.
            disks.forget_listings()
            prefixes = [OLD + layout.day_key(name), OLD + layout.receipts_prefix(name)]
            found = await self._catalog.read(prefixes[0]) | await self._catalog.read(prefixes[1])
            entries = {key.removeprefix(OLD): value for key, value in found.items()}
            with self._term.owner() as owner:
                done = await self._migrate_day(disks, name, entries, noted, owner)
            for key, value in done.entries().items():
                self._term.commits.stage({key: value}, prefixes * (key == layout.day_key(name)))
            self._index.days[name] = done.day
            if let_go := [n for n, r in enumerate(done.receipts, 1) if r.segment.identity in disks.let_go]:
                self._index.put(replace(done.day, expired=min(max(let_go), done.day.included)))
            await self._journal.secure()
            log.log(logging.WARNING if done.notice else logging.INFO, done.notice or f"{name} is migrated")
            await disks.drop_replaced()

    async def _migrate_day(
        self,
        disks: OldDisks,
        name: str,
        entries: Mapping[str, bytes],
        noted: Mapping[str, list[OldReceipt]] | None,
        owner: str,
    ) -> Migrated:
        if noted is not None:
            old, olds = await recovered_day(disks, name, entries, noted.get(name, []))
        else:
            old = records.decode(entries[layout.day_key(name)], OldDay)
            try:
                olds = old_receipts(old, await disks.part(old.archive) if old.archive else None, entries)
            except (NotFound, Corrupt):
                # Each kept capture has a note, in the folder of the day that it begins in.
                notes = await noted_receipts(disks, self._pieces, [day_of(start_s(name) // 3600 - 1), name])
                found, olds = await recovered_day(disks, name, entries, notes.get(name, []))
                if len(olds) < old.receipts or any(s.version for s in old.snapshots) > bool(found.snapshots):
                    return await migrate_matrix(old, disks, self._term.storage, owner)
                old = found
        disks.expendable = {r.census.digest for r in olds[: max((n for n, _ in old.secured), default=0)]}
        return await migrate_day(
            old, olds, disks, self._term.storage, self._pieces, owner, self._term.now_s()
        )
