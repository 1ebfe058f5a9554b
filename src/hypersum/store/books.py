"""The days and their receipts, as the catalog's writer holds them in memory.

A `build` and a cluster's coordinator both keep their books here. Changes are staged in `commits`.
"""

import asyncio
from collections import defaultdict
from collections.abc import Awaitable, Callable, Collection

from msgspec.structs import replace

from hypersum.plan.day import Day
from hypersum.plan.ledger import Ledger, Verdict, judge
from hypersum.plan.manifest import Part
from hypersum.plan.receipt import Receipt, Stored
from hypersum.store import layout
from hypersum.store.commits import Commits
from hypersum.store.pacing import paced

PartReader = Callable[[Part], Awaitable[bytes]]


class Books:
    def __init__(self, commits: Commits, days: dict[str, Day], read_part: PartReader) -> None:
        self.commits, self.days, self._read_part = commits, days, read_part
        self.ledgers: dict[str, Ledger] = {}
        self.edits: dict[str, int] = defaultdict(int)  # Changes to each day's receipts in this term.
        self.archiving = asyncio.Lock()
        self._loading: dict[str, asyncio.Lock] = defaultdict(asyncio.Lock)

    def day(self, day: str) -> Day:
        return self.days.get(day) or Day(day)

    def put(self, day: Day) -> None:
        if day != self.days.get(day.day):
            self.days[day.day] = day
            self.commits.stage({layout.day_key(day.day): day})

    async def ledger(self, day: str) -> Ledger:
        """Return the day's ledger. It stays current only until the caller next awaits."""
        while day not in self.ledgers:
            async with self._loading[day]:
                if day not in self.ledgers:
                    edits = self.edits[day]
                    await self.commits.flush()
                    record = self.day(day)
                    archive = await self._read_part(record.archive) if record.archive else None
                    entries = await self.commits.catalog.read(layout.receipts_prefix(day))
                    if edits != self.edits[day]:
                        continue
                    ledger = Ledger()
                    async for receipt in paced(layout.each_receipt(record, archive, entries)):
                        ledger.append(receipt)
                    if edits == self.edits[day]:
                        self.ledgers[day] = ledger
        return self.ledgers[day]

    async def load(self, days: Collection[str]) -> None:
        """Have all these days' ledgers in memory at once."""
        while missing := [day for day in days if day not in self.ledgers]:
            await self.ledger(missing[0])

    async def offer(
        self,
        receipt: Receipt,
        compared: Collection[bytes],
        check: Callable[[], None],
        *,
        outlived: frozenset[str] | None = None,
        adds: bool = True,
    ) -> Verdict:
        """Record a receipt if it stands. `check` may refuse it at the moment of decision.

        With `outlived`, it replaces no copies but those, whose commit its own were seen to outlive.
        An upload that was held up may have lost every copy, and would otherwise undo a sound one.
        Unless it `adds`, it only replaces copies, and so can't bring back a day that has been deleted.
        """
        await self.load(receipt.days)
        check()
        kept = self.kept(receipt)
        if not adds:
            receipt = replace(receipt, days=tuple(kept))
        verdict = judge(receipt, compared, [self.ledgers[day] for day in receipt.days])
        others = frozenset(stored.whole.blob for stored in kept.values() if stored != receipt.stored)
        if verdict.ack and outlived is not None and not others <= outlived:
            verdict = Verdict(kept=others)
        if verdict.ack:
            self._record(receipt)
        # Even to name a relative: if that were never committed, both files would skip what they share.
        await self.commits.flush()
        return verdict

    def firsts(self, receipt: Receipt) -> dict[str, Receipt]:
        """Return the receipt that each of its days already has of the same capture. They must be loaded."""
        digest = receipt.census.digest
        return {day: first for day in receipt.days if (first := self.ledgers[day].find(digest))}

    def kept(self, receipt: Receipt) -> dict[str, Stored]:
        """Return, by day, the copies of an earlier upload of the same capture. They must be loaded."""
        return {day: first.stored for day, first in self.firsts(receipt).items() if first.stored}

    def _record(self, receipt: Receipt) -> None:
        puts: dict[str, object] = {}
        # A day that was deleted needs the capture again, and only its first day's receipt can keep it.
        needed = not all(self.ledgers[day].number(receipt.census.digest) for day in receipt.days)
        for day in receipt.days:
            ledger, own = self.ledgers[day], receipt.within(day)
            if number := ledger.number(own.census.digest):
                first = ledger.receipts[number - 1]
                if first.stored is None and first.path is None:
                    if not needed:
                        continue  # It has expired, and only its identity is kept.
                    record = replace(self.days[day], expired=self.days[day].expired - 1)
                    self.days[day] = puts[layout.day_key(day)] = record
                # The copies just made replace the first ones, which restores any that are missing.
                own = replace(first, leaves=own.leaves, packs=own.packs, stored=own.stored, path=own.path)
                ledger.receipts[number - 1] = own
            else:
                number = ledger.append(own)
                self.days[day] = puts[layout.day_key(day)] = self.day(day).received(
                    own.packets, own.received_s
                )
            self.edits[day] += 1
            puts[layout.receipt_key(day, number)] = own
        self.commits.stage(puts)

    def expire_copy(self, day: str, digest: bytes) -> None:
        """Mark a capture as no longer kept in a day other than its first. The ledger must be loaded."""
        ledger = self.ledgers[day]
        if (number := ledger.number(digest)) and ledger.receipts[number - 1].stored:
            receipt = ledger.receipts[number - 1] = ledger.receipts[number - 1].expired()
            record = self.days[day] = replace(self.days[day], expired=self.days[day].expired + 1)
            self.edits[day] += 1
            self.commits.stage({layout.day_key(day): record, layout.receipt_key(day, number): receipt})

    def archived(self, name: str, archive: Part, first: list[Receipt]) -> None:
        """Take the day's `first` receipts from `archive` from now on. The ledger must be loaded."""
        receipts = self.ledgers[name].receipts
        receipts[: len(first)] = first
        expired = sum(receipt.stored is None for receipt in receipts)
        day = self.days[name] = replace(
            self.days[name], archive=archive, archived=len(first), expired=expired
        )
        self.edits[name] += 1
        self.commits.stage({layout.day_key(name): day}, layout.prefixes_up_to(name, len(first)))

    def delete(self, name: str) -> None:
        last_version = self.day(name).last_version
        self.rewrite(Day(name, last_version=last_version, deleted=self.commits.head.commit + 1))

    def rewrite(self, day: Day) -> None:
        """Replace a day's record, and drop its receipts from the catalog: `day.archive` has them all."""
        self.days[day.day] = day
        self.edits[day.day] += 1
        self.ledgers.pop(day.day, None)
        self.commits.stage({layout.day_key(day.day): day}, [layout.receipts_prefix(day.day)])
