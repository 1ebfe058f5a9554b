"""An operator's two ways out of a day that waits for data which is gone: read the rest, or give it up.

Neither publishes anything, and both need an audit that found a loss. A lost capture keeps its receipt,
so the day waits for it and names it until it is sent again or the day is deleted.
"""

import logging
import math

from msgspec.structs import replace

from hypersum.control.archive import saved_receipts
from hypersum.control.deletion import archive_neighbours
from hypersum.control.redundancy import Loss, Redundancy
from hypersum.control.rounds import Rounds
from hypersum.control.state import State
from hypersum.errors import Busy, HypersumError
from hypersum.plan.day import Day
from hypersum.plan.receipt import Receipt
from hypersum.protocol import api

log = logging.getLogger(__name__)


class Losses:
    def __init__(self, state: State, rounds: Rounds, redundancy: Redundancy) -> None:
        self._state, self._books, self._rounds, self._redundancy = state, state.books, rounds, redundancy

    def _require_loss(self, name: str) -> Loss:
        if (loss := self._redundancy.loss(name)) is None:
            raise Busy(f"the copies of {name} have not been counted since a node came or went")
        if loss == Loss():
            raise HypersumError(
                f"nothing of {name} is known to be lost. Start its silent nodes, "
                "or `hypersum cluster drain` those that are gone for good"
            )
        return loss

    async def salvage(self, name: str) -> api.Salvaged:
        """Make a snapshot, which is no publication, of all but the captures that can't be counted."""
        books, loss = self._books, self._require_loss(name)
        if loss.receipts:
            raise HypersumError(f"the receipts of {name} are lost, so nothing can be added to it")
        receipts, day = list((await books.ledger(name)).receipts), books.day(name)
        if loss.captures and day.rebuild > day.last_version:
            self._rounds.forget(name)
            books.put(day := replace(day, rebuild=0))

        # What a snapshot includes stays in it, unless the snapshot is lost too and can't be made again.
        lacking = _lacking(day, receipts, loss)
        afresh = any(at < day.included for at in lacking)
        if afresh and day.publication:
            raise HypersumError(f"the matrix of {name} is lost, with captures that it needs")
        left_out = list(lacking.values())
        cutoff = len(receipts) - len(left_out)
        # Every snapshot of a published day is a publication, and without losses the day needs no help.
        if left_out and not day.publication:
            # A snapshot covers the first so many receipts, so those that it leaves out must come last.
            if afresh or receipts[cutoff:] != left_out:
                kept = [receipt for at, receipt in enumerate(receipts) if at not in lacking]
                await self._renumber(day, kept + left_out, afresh=afresh)
            if books.day(name).included < cutoff or (loss.snapshot and cutoff):
                self._rounds.salvage(name, cutoff)
                raise Busy(f"what is left of {name} is being added up")
        lost = tuple(api.LostCapture(r.id, r.tap, r.name, r.packets) for r in left_out)
        return api.Salvaged(day.publication.version if day.publication else 0, books.day(name).included, lost)

    async def _renumber(self, before: Day, receipts: list[Receipt], *, afresh: bool) -> None:
        books, name = self._books, before.day
        edits = books.edits[name]
        saving = saved_receipts(self._state, before, receipts, ignoring=self._redundancy.unreadable())
        async with books.archiving, saving as part:
            day = books.day(name)
            if self._state.halted or (edits, before.newest) != (books.edits[name], day.newest):
                raise Busy(f"{name} has just changed")
            self._rounds.forget(name)
            # An earlier request's cutoff might no longer reach a receipt that it was meant to cover.
            day = replace(
                day, archive=part, archived=len(receipts), requested=day.requested and len(receipts)
            )
            books.rewrite(replace(day, snapshots=()) if afresh else day)

    async def give_up(self, name: str, *, dry_run: bool) -> api.Deletion:
        """Delete a day that can't be published, with the captures that are left of it."""
        books, loss, edits = self._books, self._require_loss(name), self._books.edits[name]
        receipts = [] if loss.receipts else list((await books.ledger(name)).receipts)
        if loss.receipts:
            others = {day.day for day in books.days.values() if day.expired < day.receipts}
        else:
            others = {day for r in receipts if r.stored for day in r.days}
        unreadable = self._redundancy.unreadable()
        if (later := max(others & unreadable, default="")) > name:
            raise HypersumError(
                f"{later} may need captures of {name}, and has lost its receipts: give it up first"
            )
        others -= {name, *unreadable}
        await books.load(others)
        self._require_stuck(name, receipts)
        self._shared(name, others)
        if not dry_run:
            await archive_neighbours(self._state, name, unreadable=unreadable)
        await books.load(others)
        if edits != books.edits[name]:
            raise Busy(f"{name} has just received a capture")
        self._require_stuck(name, receipts)
        shared, day = self._shared(name, others), books.day(name)
        usage = self._redundancy.usage(day)
        deletion = api.Deletion(day.receipts - day.expired, usage.capture_bytes, usage.matrix_bytes)
        if not dry_run:
            for other, receipt in shared:
                books.expire_copy(other, receipt.census.digest)
            self._rounds.forget(name)
            books.delete(name)
            log.warning("gave up %s, with %d acknowledged captures", name, day.receipts)
        return deletion

    def _require_stuck(self, name: str, receipts: list[Receipt]) -> None:
        if self._state.halted:
            raise Busy(self._state.halted)
        day, loss = self._books.day(name), self._require_loss(name)
        if not loss.receipts and (day.published < day.receipts or day.awaited):
            # A failed round proves little: after the loss of a tile one fails, and the next heals it.
            if not _lacking(day, receipts, loss):
                raise HypersumError(f"{name} can still be published: run `hypersum salvage {name}`")
            if not day.awaited:
                raise HypersumError(f"{name} may yet be published: run `hypersum publish {name}` first")
            if not (trouble := self._rounds.troubles.get(name)) or not trouble.reason:
                raise Busy(f"{name} may yet be published")

    def _shared(self, name: str, others: set[str]) -> list[tuple[str, Receipt]]:
        """Return other days' receipts of captures in this day's folder. Raise if one is still needed."""
        shared = []
        for other in sorted(others):
            secured = self._books.day(other).secured_before(math.inf)
            for number, receipt in enumerate(self._books.ledgers[other].receipts, 1):
                if receipt.stored and receipt.days[0] == name:
                    if number > self._books.day(other).published:
                        raise HypersumError(
                            f"{name} has captures that are not yet published in {other}: "
                            "publish that day first, or give it up"
                        )
                    if number > secured:
                        self._redundancy.hurry(other)
                        raise Busy(f"the matrix of {other} has not yet been seen at full redundancy")
                    shared.append((other, receipt))
        return shared


def _lacking(day: Day, receipts: list[Receipt], loss: Loss) -> dict[int, Receipt]:
    """Return, by their places, the receipts whose packets are in no sound snapshot, leaf or capture."""
    return {
        at: receipt
        for at, receipt in enumerate(receipts)
        if (loss.snapshot or at >= day.included) and receipt.census.hours
        if not receipt.stored or receipt.id in loss.uncountable
    }
