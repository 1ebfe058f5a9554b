"""Moving receipts from the catalog to the blob store, and letting their captures expire."""

import logging
from collections.abc import Callable

from hypersum.cluster.control.state import State
from hypersum.errors import Busy
from hypersum.plan import records
from hypersum.plan.day import Day
from hypersum.plan.manifest import Part
from hypersum.plan.receipt import Receipt
from hypersum.work.round import save_parts

log = logging.getLogger(__name__)


async def save_receipts(
    state: State, day: str, owner: str, receipts: list[Receipt], *, ignoring: frozenset[str]
) -> Part:
    """Write an archive, after those of the days that its captures begin in, but for `ignoring`.

    Only a capture's first day lists all its versions. A recovery that found just another day's receipt
    could share out a growing file's packets differently in each.
    """
    books = state.books
    for first in sorted({r.days[0] for r in receipts if r.stored} - ignoring - {day}):
        ledger = await books.ledger(first)
        if max(ledger.number(r.census.digest) or 0 for r in receipts) > books.day(first).archived and (
            not await archive(state, first, expire=None, ignoring=ignoring | {day})
        ):
            raise Busy(f"{first} has just changed")
    [part] = await save_parts(state.storage, f"{day}/{owner}.archive", [records.encode(receipts)])
    state.require_all_copies([part.ref])
    return part


async def archive(
    state: State, name: str, *, expire: Callable[[Day], int] | None, ignoring: frozenset[str] = frozenset()
) -> bool:
    """Archive a day's receipts. Returns False if they changed meanwhile, so that nothing was done.

    `expire` says how many of a day's first receipts it is done with. A capture goes when its first
    day is done with it, and every other day that it touches has been published with it, and audited.
    """
    books = state.books
    receipts = (await books.ledger(name)).receipts
    days = {name, *(day for receipt in receipts if expire and receipt.stored for day in receipt.days)}
    await books.load(days)
    before = list(books.ledgers[name].receipts)

    def is_needed_by(other: str, receipt: Receipt) -> bool:
        day, ledger = books.day(other), books.ledgers.get(other)
        number = ledger.number(receipt.census.digest) or 0 if ledger else day.receipts + 1
        return number > day.secured_before(float("inf")) or day.rebuild > day.last_version

    def is_needed(receipt: Receipt) -> bool:
        # Only its relatives' receipts name the days of the packets that it skipped.
        family = books.ledgers[name].relatives(receipt) if receipt.census.skipped else []
        return any(is_needed_by(day, r) for r in (receipt, *family) if r.stored for day in r.days[1:])

    def going() -> list[Receipt]:
        done = before[: expire(books.day(name))] if expire else []
        return [r for r in done if r.stored and r.days[0] == name and not is_needed(r)]

    gone = going()
    if expire and not gone:
        return True
    # With the capture gone, a lost catalog could get its other days' receipts only from their archives.
    unarchived = {
        other
        for receipt in gone
        for other in receipt.days[1:]
        if (books.ledgers[other].number(receipt.census.digest) or 0) > books.day(other).archived
    }
    for other in unarchived:
        if not await archive(state, other, expire=None):
            return False
    digests = {receipt.census.digest for receipt in gone}
    after = [receipt.expired() if receipt.census.digest in digests else receipt for receipt in before]
    with state.owner() as owner:
        part = await save_receipts(state, name, owner, after, ignoring=ignoring)
        await books.load(days)
        unchanged = books.ledgers[name].receipts[: len(before)] == before
        if state.halted or not unchanged or not digests <= {receipt.census.digest for receipt in going()}:
            return False
        for receipt in gone:
            for other in receipt.days[1:]:
                books.expire_copy(other, receipt.census.digest)
        books.archived(name, part, after)
    log.info("archived %d receipts of %s, and let %d captures go", len(after), name, len(gone))
    return True
