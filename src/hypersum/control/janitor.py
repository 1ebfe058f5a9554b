"""The coordinator's housekeeping: restore missing copies, and delete what the catalog has let go.

A blob is deleted only if nothing in the catalog names it and its owner's id is aborted there. Then
nothing can ever name it again, so it doesn't matter how late the order arrives.
"""

import asyncio
import logging
import time
from collections import defaultdict, deque
from contextlib import suppress
from time import monotonic

from msgspec.structs import replace

from hypersum.control.audit import Findings, audit
from hypersum.control.deletion import adopt_old_deletion, store_marker
from hypersum.control.expiry import Expiry
from hypersum.control.heartbeat import Heartbeat
from hypersum.control.redundancy import Redundancy
from hypersum.control.rounds import Rounds
from hypersum.control.state import State
from hypersum.errors import Corrupt, NotFound, Unavailable
from hypersum.node.relay import ask_each
from hypersum.node.transport import as_error
from hypersum.plan import records
from hypersum.plan.day import Day
from hypersum.plan.ledger import Ledger
from hypersum.plan.manifest import Part
from hypersum.plan.receipt import Receipt, Ref, Stored
from hypersum.protocol.messages import Inventory, ListFolders, Regrow, Remove, Repair
from hypersum.work.round import read_contents

log = logging.getLogger(__name__)

TICK_S = 0.5
ABORT_AFTER_S = 3.0  # An upload's id is in its node's reports well within this.
REST_FACTOR = 10  # Audits take at most a tenth of the coordinator's time, unless copies are missing.
YIELD_TO_CLOSE_S = 30.0
REST_IN_CLOSE_S = 0.02  # Between the stretches of an audit that a close has overtaken.
MILESTONES = 8  # Captures outstay their time by at most an eighth.


class Janitor:
    def __init__(self, state: State, heartbeat: Heartbeat, rounds: Rounds, redundancy: Redundancy) -> None:
        self._state, self._heartbeat, self._rounds = state, heartbeat, rounds
        self._redundancy, self._expiry = redundancy, Expiry(state, redundancy)
        self._refs: dict[str, dict[Part, list[Ref]]] = {}  # Of each kept snapshot of the days in flux.
        self._rotation: deque[str] = deque()
        self._floor: tuple[float, int] = monotonic(), state.commits.head.commit

    async def run(self) -> None:
        state, due_s, disturbances, hurry = self._state, 0.0, -1, False
        while True:
            await asyncio.sleep(TICK_S)
            if self._rounds.closing and monotonic() < due_s + YIELD_TO_CLOSE_S:
                continue
            if state.halted or not (
                hurry or self._redundancy.urgent or disturbances != state.disturbances or monotonic() > due_s
            ):
                continue
            disturbances, started_s, hurry = state.disturbances, time.process_time(), False
            try:
                hurry = await self._sweep()
            except Exception as error:
                log.warning("housekeeping failed: %s", as_error(error))
            rest_s = REST_FACTOR * (time.process_time() - started_s) if len(state.members) > 32 else 0
            due_s = monotonic() + max(state.settings.audit_every_s, rest_s)
            await asyncio.sleep(0 if hurry else rest_s / REST_FACTOR)

    async def _sweep(self) -> bool:
        """Audit the days in flux, and one other in turn. Returns whether repairs are making progress."""
        state = self._state
        if monotonic() - self._floor[0] > ABORT_AFTER_S:
            floor, self._floor = self._floor[1], (monotonic(), state.commits.head.commit)
            await self._heartbeat.fresh()
            state.put_horizon(state.horizon.raised(floor, state.open_ids()))
        if not self._rotation:
            # Refused uploads and deleted days leave folders that the catalog doesn't know.
            folders = await ask_each(state.follower, dict.fromkeys(state.members, ListFolders()))
            self._rotation.extend(
                {day for days in folders.values() for day in days} | state.books.days.keys()
            )
        names = self._redundancy.urgent | ({self._rotation.popleft()} if self._rotation else set())
        self._redundancy.urgent.clear()
        for day in state.books.days.values():
            if not self._redundancy.is_at_rest(day) or self._expiry.may_expire(day):
                names.add(day.day)
        progress = False
        for name in sorted(names, reverse=True):
            try:
                progress |= await self._tend(name)
            except (Unavailable, NotFound, Corrupt) as error:
                log.warning("can't audit %s: %s", name, error)
        return progress

    async def _tend(self, name: str) -> bool:
        state, settings = self._state, self._state.settings
        day = state.books.day(name)
        if day.snapshots:
            keep = {
                "keep_versions_s": settings.keep_versions_s,
                "keep_snapshots_s": settings.keep_snapshots_s,
            }
            state.books.put(day.pruned(time.time(), **keep))
        try:
            await adopt_old_deletion(state, name, unreadable=self._redundancy.unreadable)
            await store_marker(state, name)
            await self._expiry.archive_if_due(day)
        except (Unavailable, NotFound, Corrupt) as error:
            log.warning("can't archive %s: %s", name, error)

        day, ledger, unlisted = state.books.day(name), None, False
        try:
            ledger = await state.books.ledger(name) if day.expired < day.receipts else None
        except (Unavailable, NotFound, Corrupt) as error:
            # The audit goes on, to restore the matrix and to report the archive if it is lost.
            log.warning("can't read the receipts of %s: %s", name, error)
            unlisted = True
        shared = await self._shared_receipts(name) if unlisted else []
        day, horizon = state.books.day(name), state.horizon
        if ledger is None and not unlisted and day.expired < day.receipts:
            return True  # A late file has just come.
        key = self._redundancy.key(day)
        receipts = [receipt for receipt in ledger.receipts if receipt.days[0] == name] if ledger else shared
        await state.commits.flush()
        needed, lingering, unread = await self._snapshot_refs(day)
        inventories = await ask_each(state.follower, dict.fromkeys(state.members, Inventory(name)))
        found = await audit(
            receipts=receipts,
            needed=needed,
            lingering=lingering,
            inventories=inventories,
            layout=state.layout,
            horizon=horizon,
            rest_s=self._rest_s,
        )
        if state.halted:
            return False
        if day.marker and day.marker.ref.blob in found.lost_blobs:
            found.lost_blobs.remove(day.marker.ref.blob)
            if (now := state.books.day(name)).marker == day.marker:
                state.books.put(replace(now, marker=None))  # The next audit writes another.
                self._redundancy.hurry(name)
        if complete := not unread and not unlisted and not day.is_unmarked:
            reign = state.commits.head.reign
            await ask_each(
                state.follower, {n: Remove(reign, tuple(blobs)) for n, blobs in found.garbage.items()}
            )
        self._record(day, key, found, complete=complete)
        repairs = {
            node: Repair(tuple(found.blob_repairs[node]), tuple(found.capture_repairs[node]))
            for node in found.blob_repairs.keys() | found.capture_repairs.keys()
        }
        repaired = sum((await ask_each(state.follower, repairs)).values())
        if ledger and (regrowths := self._regrowths(ledger, found.lost_captures)):
            repaired += sum((await ask_each(state.follower, regrowths)).values())
        if repaired:
            log.info("restored %d of %d missing copies of %s", repaired, found.missing, name)
        return repaired > 0

    async def _shared_receipts(self, name: str) -> list[Receipt]:
        """Return what other days know of the captures in a day's folder, whose own receipts are lost."""
        books, shared = self._state.books, dict[str, Receipt]()
        for other in [
            day.day for day in books.days.values() if day.day != name and day.expired < day.receipts
        ]:
            with suppress(Unavailable, NotFound, Corrupt):
                shared |= {r.id: r for r in (await books.ledger(other)).receipts if r.days[0] == name}
        return list(shared.values())

    def _regrowths(self, ledger: Ledger, lost: list[Receipt]) -> dict[str, Regrow]:
        """Offer each lost capture to a holder of every longer one that may begin with it."""
        gone, pairs = {receipt.id for receipt in lost}, defaultdict[str, list[tuple[Receipt, Stored]]](list)
        for receipt in lost:
            for other in ledger.relatives(receipt):
                if other.stored and other.id not in gone and other.census.size > receipt.census.size:
                    homes = (node for _, node in self._state.layout.capture_homes(other.stored))
                    if node := next((node for node in homes if node not in self._state.down), None):
                        pairs[node].append((receipt.expired(), other.stored))
        return {node: Regrow(tuple(some)) for node, some in pairs.items()}

    def _rest_s(self) -> float:
        return REST_IN_CLOSE_S if self._rounds.closing else 0

    async def _snapshot_refs(self, day: Day) -> tuple[list[Ref], set[str], bool]:
        """Return what must be redundant, what is merely kept, and whether any snapshot is unreadable."""
        known, needed, lingering = self._refs.get(day.day, {}), list[Ref](), set[str]()
        self._refs[day.day] = kept = {}
        for snapshot in day.snapshots:
            root = snapshot.manifest
            try:
                refs = kept[root] = known.get(root) or (await read_contents(self._state.storage, root)).refs()
            except (Unavailable, NotFound, Corrupt):
                refs = await self._page_refs(root)
            if snapshot is day.newest:
                needed += [root.ref, *refs]
            else:
                lingering.update(ref.blob for ref in (root.ref, *refs))
        if day.newest and day.newest.manifest not in kept and not self._state.down:
            self._owe_round(day)
        needed += [part.ref for part in (day.archive, day.marker) if part]
        return needed, lingering, len(kept) < len(day.snapshots)

    async def _page_refs(self, root: Part) -> list[Ref]:
        """Return what is known of a snapshot that can't be read, so that the audit names what is lost."""
        try:
            manifest = records.decode_manifest(await self._state.storage.part(root))
        except (Unavailable, NotFound, Corrupt):
            return []
        return [manifest.coverage.ref, *(period.page.ref for period in manifest.periods.values())]

    def _owe_round(self, day: Day) -> None:
        if not day.expired and self._state.books.day(day.day).newest == day.newest:
            trouble = self._rounds.troubles[day.day]
            trouble.damaged = trouble.afresh = True

    def _record(self, day: Day, key: tuple[object, ...], found: Findings, *, complete: bool) -> None:
        name = day.day
        if found.lost_blobs - ({day.archive.ref.blob} if day.archive else set()):
            self._owe_round(day)
        if found.lost_leaves and (day.included < day.receipts or name in self._rounds.troubles):
            self._rounds.troubles[name].lost_leaves |= found.lost_leaves
        settled = self._redundancy.record(day, key, found, complete=complete)
        now = self._state.books.day(name)
        # An older version that is lost mustn't hold this up, since it is pruned only afterwards.
        # Nor must a lost capture, or an operator could never delete the others.
        whole = found.missing == found.hopeless and not found.lost_blobs
        redundant = day.newest and day.newest.manifest in self._refs[name] and whole
        if redundant and day.publication in now.snapshots:
            spacing_s = self._state.settings.keep_captures_s / MILESTONES
            self._state.books.put(now.secured_at(day.published, time.time(), spacing_s))
        if settled:
            self._refs.pop(name, None)
            if not self._rounds.is_running(name):
                self._state.books.ledgers.pop(name, None)
