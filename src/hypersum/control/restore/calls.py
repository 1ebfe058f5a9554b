"""The coordinator's answers to `cluster restore`."""

import asyncio
from time import monotonic
from typing import NoReturn

from hypersum.control.nodes.heartbeat import Heartbeats
from hypersum.control.restore.reoffer import Orphans
from hypersum.control.restore.restored import RESTORING, Restored
from hypersum.control.restore.spill import Layer, Spill
from hypersum.control.restore.startup import Opening
from hypersum.control.restore.survey import plan_restore
from hypersum.control.state import events
from hypersum.control.state.machine import MIGRATING
from hypersum.control.state.tables import revoked_key
from hypersum.control.state.term import Term
from hypersum.errors import BackupMissing, Busy, Denied, HypersumError
from hypersum.plan.changes import Changes
from hypersum.protocol import api
from hypersum.store.journal import Journal
from hypersum.store.waiting import wait_at_most

RESTORE_WAIT_S = 3.0


class Restoring:
    def __init__(
        self,
        term: Term,
        heartbeats: Heartbeats,
        journal: Journal,
        opening: Opening,
        orphans: Orphans,
        admin_token: str,
    ) -> None:
        self._term, self._state, self._heartbeats = term, term.state, heartbeats
        self._opening, self._orphans, self._admin_token = opening, orphans, admin_token
        self._journal, self._asked = journal, asyncio.Event()
        self._spill, self._backups = Spill(term.storage.blobs.root), dict[tuple[str, int], Layer]()
        self.is_planned = False  # Nothing that the halted catalog learns from now on is carried over.
        self._planning: asyncio.Task[None] | None = None
        self.restored: asyncio.Future[Restored] = asyncio.get_running_loop().create_future()

    @property
    def obstacle(self) -> str:
        """What holds up the proof of the catalog or the end of its restore, until an operator acts."""
        if stuck := self._orphans.obstacle:
            return f"{RESTORING}, but {stuck}"
        return self._opening.obstacle

    async def finish(self, *, migration_owed: bool) -> None:
        await self._orphans.take_in()
        # For the operator's next call, which may be their token's last.
        self._asked.clear()
        await wait_at_most(self._asked, RESTORE_WAIT_S)
        self._term.handle(events.Resumed(RESTORING, migration_owed))

    async def end_term(self) -> NoReturn:
        """Raise Restored once there is a catalog for the next term to start from."""
        try:
            raise await self.restored
        finally:
            if self._planning:
                self._planning.cancel()

    async def take_part(self, call: api.SendBackup) -> None:
        changes = Changes(call.part.puts, call.part.deletes)
        self._backups[call.id, call.number] = await asyncio.to_thread(self._spill.layer, changes)

    async def restore(self, call: api.Restore) -> None:
        """Return once the catalog serves. The work outlasts the calls that ask for it, and their term."""
        state = self._state
        self._opening.give_up(call.without)
        self._orphans.give_up(call.without)
        if call.trust_unsigned and state.doubted:
            await self._halt_for_claims()
        if state.founded or not state.is_trusted:
            await self._opening.wait()
        give_up_s = monotonic() + RESTORE_WAIT_S
        while state.halted == RESTORING and monotonic() < give_up_s:
            self._orphans.refuse_if_stuck()
            self._asked.set()
            await self._heartbeats.fresh()
        if state.founded and not state.halted:
            return await self._heartbeats.fresh()
        if state.halted not in (RESTORING, MIGRATING) and not self.restored.done():
            work = self._planning = self._planning or asyncio.create_task(self._plan(call))
            if (await asyncio.wait([work], timeout=RESTORE_WAIT_S))[0]:
                self._planning = None
                work.result()
        raise Busy(state.halted if state.halted == MIGRATING else RESTORING)

    async def _halt_for_claims(self) -> None:
        while self._state.doubted and self._state.is_trusted:
            self._term.handle(events.ClaimsTrusted())
            await self._heartbeats.fresh()
        if self._state.is_trusted:
            raise HypersumError("the node that told of a loss has fallen silent: see `hypersum health`")

    async def _plan(self, call: api.Restore) -> None:
        parts = [(call.backup_id, number) for number in range(call.backup_parts)]
        if not all(part in self._backups for part in parts):
            raise BackupMissing(
                "the coordinator lacks a part of the backup, as a new one does: send it again"
            )
        backup = [*map(self._backups.__getitem__, parts), self._spill.layer(Changes(call.backup))]
        try:
            restored = await plan_restore(self._term, self._heartbeats, call, backup, self._admin_token)
        except HypersumError as error:
            raise HypersumError(f"the catalog is not recovered: {error}") from error
        if revoked_key(call.grant) in restored.entries:  # An empty catalog takes the first token unchecked.
            raise Denied("the token was revoked before the catalog was lost: restore with another admin's")
        if self._state.is_trusted and not self._state.founded:  # Its term would never take the plan up.
            raise HypersumError(
                "no disk remembers this cluster, and a backup holds no matrices: start the nodes that have "
                "its data, or make a new cluster with `hypersum cluster init` and `hypersum archive --from`"
            )
        self.is_planned = True
        self._journal.abandon()
        await restored.add_receipts(self._term.commits)
        if not self.restored.done():
            self.restored.set_result(restored)
