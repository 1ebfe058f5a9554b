"""What an operator asks of the coordinator: taps, tokens, draining, deletion, backup and recovery."""

import asyncio
import math
import time
from contextlib import suppress

from msgspec.structs import replace

from hypersum.control.archive import archive
from hypersum.control.deletion import archive_neighbours, store_marker
from hypersum.control.heartbeat import Heartbeat
from hypersum.control.losses import Losses
from hypersum.control.recovery import Recovery
from hypersum.control.redundancy import Redundancy
from hypersum.control.rounds import Rounds
from hypersum.control.state import State
from hypersum.errors import Busy, HypersumError, NotFound
from hypersum.node.follower import token_digest
from hypersum.node.transport import as_error
from hypersum.protocol import api
from hypersum.protocol.bulletin import Grant
from hypersum.store.blobs import epoch_of
from hypersum.store.catalog import HEAD

RECOVERY_WAIT_S = 3.0


class Admin:
    def __init__(
        self, state: State, heartbeat: Heartbeat, rounds: Rounds, redundancy: Redundancy, admin_token: str
    ) -> None:
        self._state, self._heartbeat, self._rounds, self._redundancy = state, heartbeat, rounds, redundancy
        self._recoveries: asyncio.Queue[tuple[Recovery, api.Restore]] = asyncio.Queue()
        self._recovery_failure = ""
        self.recovery: Recovery | None = None  # From when it is asked for until it has ended.
        self._losses = Losses(state, rounds, redundancy)
        self._drained_dead: set[str] = set()  # Silent ever since their drains began.
        self._drained_at: dict[str, tuple[int, bool]] = {}
        if not state.grants:
            state.put_grant(
                "admin", Grant(api.Token("admin", "admin", None, time.time()), token_digest(admin_token))
            )

    async def run(self) -> None:
        """A recovery outlasts the calls that ask for it."""
        while True:
            recovery, call = await self._recoveries.get()
            try:
                await recovery.run(call.backup, call.without)
            except Exception as error:
                self._recovery_failure = str(as_error(error))
            self.recovery = None
            self._recoveries.task_done()

    async def recover(self, call: api.Restore) -> None:
        await self._heartbeat.reach(1)
        if not self.recovery and not self._recovery_failure:
            if not self._state.halted:
                return
            self.recovery = Recovery(self._state, self._heartbeat)
            self._recoveries.put_nowait((self.recovery, call))
        with suppress(TimeoutError):
            await asyncio.wait_for(self._recoveries.join(), RECOVERY_WAIT_S)
        if self.recovery:
            raise Busy("the catalog is being recovered")
        # Of several callers only the first gets the reason, but none may be told of success.
        failure, self._recovery_failure = self._recovery_failure, ""
        if self._state.halted:
            raise HypersumError(f"the catalog is not recovered: {failure or 'run the restore again'}")

    async def backup(self, _: api.Backup) -> dict[str, bytes]:
        await self._state.commits.flush()
        return {
            key: data for key, data in (await self._state.commits.catalog.read("")).items() if key != HEAD
        }

    async def set_tap(self, call: api.SetTap) -> None:
        if not (tap := self._state.taps.get(call.tap)) and not call.listed:
            raise NotFound(f"there is no tap {call.tap!r}: see `hypersum tap list`")
        self._state.put_tap(api.Tap(call.tap, call.listed, tap.last_heard_s if tap else 0))
        self._rounds.wake.set()

    async def create_token(self, call: api.CreateToken) -> None:
        digest = token_digest(call.secret)
        if (before := self._state.grants.get(call.name)) and before.digest != digest:
            raise HypersumError(f"there is already a token {call.name!r}: revoke it, or choose another name")
        self._state.put_grant(
            call.name, Grant(api.Token(call.name, call.grants, call.tap, time.time()), digest)
        )
        await self._heartbeat.fresh()

    async def list_tokens(self, _: api.ListTokens) -> list[api.Token]:
        return [grant.token for _, grant in sorted(self._state.grants.items())]

    async def revoke_token(self, call: api.RevokeToken) -> None:
        grants = self._state.grants
        if call.name not in grants:
            raise NotFound(f"there is no token {call.name!r}: see `hypersum token list`")
        if [name for name, grant in grants.items() if grant.token.role == "admin"] == [call.name]:
            raise HypersumError(f"{call.name!r} is the last admin token: create another before revoking it")
        self._state.put_grant(call.name, None)
        await self._heartbeat.fresh()

    async def drain(self, call: api.Drain) -> bool:
        state = self._state
        if not (member := state.members.get(call.node)):
            raise NotFound(f"there is no node {call.node!r}: see `hypersum status`")
        if member.drained:
            return True
        if member.state != "draining":
            staying = [m for m in state.members.values() if m.state == "in" and m.id != member.id]
            if len(staying) < state.layout.copies:
                raise HypersumError(
                    f"without node {member.id} too few are left for {state.layout.copies} copies: add one"
                )
            state.put_member(replace(member, state="draining", heirs=state.layout.heirs(member, state.down)))
            await self._heartbeat.fresh()
            self._drained_at.pop(member.id, None)
            self._drained_dead.add(member.id)
        if member.id not in state.down | state.quiet:
            self._drained_dead.discard(member.id)
        # Uploads and rounds from before every node had heard may yet leave a copy on it, so only
        # an audit from after they have ended will do.
        heard_at, ended = self._drained_at.get(member.id, (state.commits.head.commit, False))
        if not ended:
            await self._heartbeat.fresh()
            ended = all(epoch_of(owner) > heard_at for owner in state.open_ids())
            self._drained_at[member.id] = heard_at, ended
            state.disturbances += ended
            return False
        # What is written from now on goes elsewhere, so a day may have changed since its audit.
        usage = list(map(self._redundancy.usage, days := state.books.days.values()))
        # A dead node gives nothing, so waiting won't bring what others can't. One that fell silent
        # during its drain may only be rebooting, with the last copy.
        if member.id in self._drained_dead & state.down or self._heartbeat.is_long_gone(member.id):
            done = all(map(self._redundancy.has_done_its_best, days))
        else:
            done = all(day.audited and not day.missing_copies for day in usage)
        if done and not any(day.lost for day in usage if day.missing_copies):  # It may have the last copy.
            state.put_member(replace(member, drained=True))
        return done

    async def salvage(self, call: api.Salvage) -> api.Salvaged:
        self._require_day(call.day)
        return await self._losses.salvage(call.day)

    def _require_day(self, day: str) -> None:
        if not self._state.books.day(day).receipts:
            raise NotFound(f"{day} has no captures and no matrix: see `hypersum days`")

    async def delete(self, call: api.Delete) -> api.Deletion:
        await store_marker(self._state, call.day)  # This may be the retry of a call that got that far.
        self._require_day(call.day)
        if call.give_up and call.captures_only:
            raise HypersumError("a day is given up whole: leave out --captures")
        if call.give_up:
            deletion = await self._losses.give_up(call.day, dry_run=call.dry_run)
        else:
            deletion = await self._delete_published(call)
        if not call.dry_run:
            try:
                await store_marker(self._state, call.day)
            finally:
                self._redundancy.hurry(call.day)
            await self._heartbeat.fresh()  # An upload that begins after this is of the new day.
        return deletion

    async def _delete_published(self, call: api.Delete) -> api.Deletion:
        books = self._state.books
        kept = [r for r in (await books.ledger(call.day)).receipts if r.stored and r.days[0] == call.day]
        for other in sorted({call.day, *(day for receipt in kept for day in receipt.days)}):
            if (day := books.day(other)).published < day.receipts or day.awaited:
                raise HypersumError(
                    f"{call.day} has captures that are not yet published in {other}: "
                    f"run `hypersum publish {other}` first, or `hypersum salvage {other}` if some are lost"
                )
        usage = self._redundancy.usage(books.day(call.day))
        # Captures are what a matrix is restored from, so they wait until that is seen to be redundant.
        others = {day for receipt in kept for day in receipt.days[1:]} | (
            {call.day} if call.captures_only else set()
        )
        for other in sorted(others) if kept else ():
            if (day := books.day(other)).secured_before(math.inf) < day.receipts:
                self._redundancy.hurry(other)
                raise Busy(f"the matrix of {other} has not yet been seen at full redundancy")
        stored = sum(receipt.stored.whole.size for receipt in kept if receipt.stored)
        deletion = api.Deletion(
            len(kept), usage.capture_bytes or stored, 0 if call.captures_only else usage.matrix_bytes
        )
        if call.dry_run:
            return deletion
        # The checks above may be out of date by the time that the archive is written.
        await archive(self._state, call.day, expire=lambda day: 0 if day.awaited else day.published)
        edits = books.edits[call.day]
        if not call.captures_only:
            await archive_neighbours(self._state, call.day, unreadable=self._redundancy.unreadable())
        receipts, day = (await books.ledger(call.day)).receipts, books.day(call.day)
        if self._state.halted:
            raise Busy(self._state.halted)
        changed = edits != books.edits[call.day] or day.published < day.receipts
        if changed or any(r.stored and r.days[0] == call.day for r in receipts):
            raise Busy(f"{call.day} has just received a capture, or is being rebuilt")
        if not call.captures_only:
            self._rounds.forget(call.day)
            books.delete(call.day)
        return deletion
