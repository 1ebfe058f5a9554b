"""Deleting a day, and an operator's two ways out of one that waits for data which is gone.

No other day is consulted or changed: a capture's bytes last for as long as any day keeps them.
A lost capture keeps its receipt, so the day waits for it and names it until it is sent again.
"""

import asyncio
import logging
from contextlib import suppress
from time import monotonic

from msgspec.structs import replace

from hypersum.control.audit.findings import Loss, Redundancy
from hypersum.control.rounds.scheduler import Rounds
from hypersum.control.rounds.tabler import Tabler
from hypersum.control.state.machine import State
from hypersum.errors import Busy, HypersumError, NotFound
from hypersum.plan.day import Day
from hypersum.plan.manifest import Table
from hypersum.plan.old_holes import resting_on
from hypersum.plan.receipt import Receipt
from hypersum.protocol import api
from hypersum.store.index import DayIndex

log = logging.getLogger(__name__)

LEDGER_S = 10  # How long a deletion waits for the day's receipts.
READING_S = 3.0  # And one of captures for the day's matrix to be read. Then its caller asks again.


def _is_unfinished(day: Day) -> bool:
    """A day that is owed only a new number has nothing to lose by it."""
    return day.published < day.receipts or day.rebuild > day.last_version


def _without_bytes(day: Day) -> Day:
    return day.with_only(Table(lacks="its table was given up after a loss"))


class Losses:
    def __init__(
        self, state: State, index: DayIndex, rounds: Rounds, tabler: Tabler, redundancy: Redundancy
    ) -> None:
        self._tabler = tabler
        self._state, self._index, self._rounds, self._redundancy = state, index, rounds, redundancy

    def _now_s(self) -> float:
        return self._state.clock.now_s(monotonic())

    def _day(self, name: str) -> Day:
        if (day := self._index.day(name)).off_site:
            raise NotFound(day.off_site_text)
        if not day.receipts:
            raise NotFound(f"{name} has no captures and no matrix: see `hypersum days`")
        return day

    def _require_loss(self, name: str) -> Loss:
        if (loss := self._redundancy.loss(name)) is None:
            raise Busy(f"the copies of {name} have not been counted since a node came or went")
        if loss == Loss():
            raise HypersumError(
                f"nothing of {name} is known to be lost. Start its silent nodes, "
                "or `hypersum cluster drain` those that are gone for good"
            )
        return loss

    async def salvage(self, call: api.Salvage) -> api.Salvaged:
        """Make a snapshot, which is no publication, of all but the captures that can't be counted."""
        name = self._day(call.day).day
        # A round leaves out only what it can't read, so this needs no audit of the newest receipts.
        found = None if self._redundancy.loss(name) else self._redundancy.lost_so_far(name)
        if (loss := found or self._require_loss(name)).receipts:
            raise HypersumError(f"the receipts of {name} are lost, so nothing can be added to it")
        receipts, day = (ledger := await self._index.ledger(name)).receipts, self._day(name)
        if loss.captures and (day.rebuild > day.last_version or day.retracting):
            self._rounds.forget(name)
            self._index.put(day := day.without_recount("`hypersum salvage` was run" * day.retracting))
        wanted = day.receipts if call.receipts is None else call.receipts
        if day.publication:  # Every later snapshot would be a publication, so it stays as it is.
            if loss.snapshot and (loss.captures or not day.keeps_all):
                raise HypersumError(f"the matrix of {name} is lost, with captures that it needs")
            left_out = [r for r in receipts[day.published :] if loss.has(r) and r.hours]
        elif (
            day.newest
            and day.included >= min(wanted, day.receipts)
            and not (loss.snapshot or any(map(loss.has, receipts[day.included :])))
        ):
            left_out = [receipts[number - 1] for number in day.newest.left_out]
        else:
            self._rounds.salvage(name, frozenset(r.segment.key for r in receipts if loss.has(r)))
            raise Busy(f"what is left of {name} is being added up")
        lost = tuple(
            api.LostCapture(r.id, r.tap, r.name, r.packets, loss.has(r) or not r.segment.parent)
            for r in left_out
        )
        partial = tuple(
            api.LostCapture(r.id, r.tap, r.name, packets, lost=False)
            for r, packets in resting_on(() if day.publication else left_out, ledger)
        )
        included = day.published or day.included - len(lost)
        return api.Salvaged(day.publication.version if day.publication else 0, included, lost, partial)

    async def delete(self, call: api.Delete) -> api.Deletion:
        if (day := self._index.day(call.day)).off_site and (call.give_up or call.wrong):
            if not call.dry_run:
                # Only a new tombstone ends the copy that another history may have taken back.
                tombstone = self._index.tombstone(day) if call.wrong else day.deleted
                self._index.put(day.after_deletion(tombstone, self._now_s()))
            return api.Deletion(0, 0, 0)
        day = self._day(call.day)
        if call.give_up and call.captures_only:
            raise HypersumError("a day is given up whole: leave out --captures")
        lacking = self._require_stuck(day) if call.give_up else []
        if lacking and await self._rounds.may_count(day.day, lacking):
            raise Busy(f"{day.day} may yet be published")
        if not call.give_up and _is_unfinished(day):
            raise HypersumError(
                f"{day.day} has captures that are not yet published: run `hypersum publish {day.day}` first, "
                f"or `hypersum salvage {day.day}` if some are lost"
            )
        if call.captures_only and self._redundancy.has_lost_only_bytes(day) and self._loses_bytes(day):
            if not call.dry_run:  # The captures go only once the rest has been audited.
                self._index.put(_without_bytes(day))
                raise Busy(f"the lost bytes and services of {day.day} are being given up")
        elif call.captures_only and day.expired < day.receipts:
            if not call.dry_run:
                await self._wait_for_reading(day)
            await self._require_redundant(day)
            if not (call.dry_run or self._redundancy.is_read(day, urgent=True)):
                raise Busy(f"the copies of the matrix of {day.day} are being read and checked first")
        if not (call.captures_only or call.dry_run):
            await self._load_ledger(day)
        # A file may have been sent again meanwhile, or a node come back. Neither changes the day's record.
        if call.give_up and self._require_stuck(self._day(day.day)) != lacking:
            raise Busy(f"{day.day} may yet be published")
        usage, captures = self._redundancy.usage(day), day.receipts - day.expired
        lacks_size = (captures and not usage.capture_bytes) or not (call.captures_only or usage.matrix_bytes)
        is_unmeasured = lacks_size and not self._redundancy.is_audited(day)
        if not call.dry_run:
            self._rounds.forget(day.day)
            if call.captures_only:  # A day without captures gets no table, so it must owe none.
                day = _without_bytes(day) if day.owes_table else day
                self._index.put(replace(day, expired=day.receipts))
            else:
                self._index.delete(day.day, self._now_s())
                log.info("deleted %s, with %d acknowledged captures", day.day, day.receipts)
            self._redundancy.hurry(day.day)
        matrix_bytes = 0 if call.captures_only else usage.matrix_bytes
        return api.Deletion(captures, usage.capture_bytes, matrix_bytes, int(is_unmeasured))

    def _loses_bytes(self, day: Day) -> bool:
        """Whether its bytes and services can't be had whole. Raises if a silent node may yet bring them."""
        if self._redundancy.has_lost_only_bytes(day) and day.newest and day.newest.roots[1:]:
            self._require_loss(day.day)
        elif not self._tabler.is_hopeless(day.day):
            return False
        if silent := sorted(
            node for node in self._state.down if self._state.members[node].state != "draining"
        ):
            raise HypersumError(
                f"{day.day} would lose its bytes and services, which node {silent[0]} may yet bring back: "
                "start that node, or `hypersum cluster drain` it if it is gone for good"
            )
        return True

    async def _wait_for_reading(self, day: Day) -> None:
        found, give_up_s = self._redundancy, monotonic() + READING_S
        while found.is_redundant(day) and not found.is_read(day, urgent=True) and monotonic() < give_up_s:
            await asyncio.sleep(READING_S / 30)

    async def _load_ledger(self, day: Day) -> None:
        """A deletion counts each tap's files. If they can't be read, the day goes all the same."""
        with suppress(HypersumError, TimeoutError):
            async with asyncio.timeout(LEDGER_S):
                await self._index.ledger(day.day)
        await self._index.count_files(day.day)
        if self._index.day(day.day) != day:
            raise Busy(f"{day.day} has changed while its receipts were read")

    def _require_stuck(self, day: Day) -> list[Receipt]:
        """Return the receipts that it can't do without, if they are why."""
        if day.fault or self._rounds.fault(day.day):
            return []
        name, loss = day.day, self._require_loss(day.day)
        if loss.receipts:
            return []
        if not _is_unfinished(day):
            if not loss.snapshot or self._redundancy.has_lost_only_bytes(day):
                raise HypersumError(
                    f"{name} is published, and its matrix has every packet: "
                    f"`hypersum delete {name} --captures` keeps that, and ends the alarm"
                )
            if day.can_be_remade and not loss.captures:
                raise Busy(f"the matrix of {name} is being made again")
            return []
        if not day.awaited:
            raise HypersumError(f"{name} may yet be published: run `hypersum publish {name}` first")
        if not (lacking := self._lacking(day, loss)):
            raise Busy(f"{name} may yet be published")
        if all(hopes := [self._silent_holders(receipt) for receipt in lacking]):
            raise HypersumError(
                f"{name} may yet be published, since node {hopes[0][0]} has counted its lost captures: "
                "start that node, or `hypersum cluster drain` it if it is gone for good"
            )
        return lacking

    def _silent_holders(self, receipt: Receipt) -> list[str]:
        """Return the nodes with its leaves that are down, and not yet given up on."""
        holders = (holder for leaf in receipt.segment.link_leaves for holder in leaf.ref.holders)
        members = filter(None, map(self._state.layout.member, holders))
        return [member.id for member in members if member.id in self._state.down and member.state == "in"]

    def _lacking(self, day: Day, loss: Loss) -> list[Receipt]:
        """Return those that a round has missed, the audits call gone, and no sound snapshot has.

        If only a rebuild needs it, `salvage` calls that off.
        """
        receipts = ledger.receipts if (ledger := self._index.loaded(day.day)) else []
        left_out, missing = day.newest.left_out if day.newest else (), self._rounds.missing(day.day)
        return [
            receipt
            for number, receipt in enumerate(receipts, 1)
            if loss.snapshot or number > day.included or number in left_out
            if receipt.segment.key in missing
            and (loss.has(receipt) or number <= day.expired or not receipt.stored)
        ]

    async def _require_redundant(self, day: Day) -> None:
        """Captures are what a matrix is restored from, so they go only while that has all its copies."""
        if (loss := self._redundancy.loss(day.day)) and loss.snapshot:
            raise HypersumError(
                f"a part of the matrix of {day.day} is lost, and only its captures can make it again: "
                "see `hypersum health`"
            )
        if day.owes_table and not self._loses_bytes(day):
            self._tabler.want(day.day)
            raise Busy(f"the table of {day.day} is still being added up: see `hypersum health`")
        if self._redundancy.is_redundant(day):
            await self._rounds.require_copies(day, all_copies=True)
        # The audits' findings, and the day itself, may have changed meanwhile.
        if not self._redundancy.is_redundant(day) or self._index.day(day.day) != day:
            self._redundancy.hurry(day.day)
            raise Busy(f"the matrix of {day.day} has not yet been seen at full redundancy")
