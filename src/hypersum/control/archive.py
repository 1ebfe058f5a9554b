"""Moving receipts from the catalog to the blob store, and letting their captures expire.

A restore believes the archive with the highest epoch. So they are written in turn, with a commit between.
"""

import logging
from collections.abc import AsyncIterator, Callable
from contextlib import asynccontextmanager

from hypersum.control.state import State
from hypersum.errors import Busy
from hypersum.plan import records
from hypersum.plan.day import Day
from hypersum.plan.manifest import Part
from hypersum.plan.receipt import Receipt
from hypersum.work.round import save_parts

log = logging.getLogger(__name__)

ARCHIVE = "archive"


async def write_archive(state: State, name: str, owner: str, receipts: list[Receipt]) -> Part:
    """Just write the blob. That is enough only for a restore: all others use `saved_receipts`."""
    [part] = await save_parts(state.storage, f"{name}/{owner}.{ARCHIVE}", [records.encode(receipts)])
    return part


@asynccontextmanager
async def saved_receipts(
    state: State, day: Day, receipts: list[Receipt], *, ignoring: frozenset[str]
) -> AsyncIterator[Part]:
    """Write an archive, after those of the days that its captures begin in, but for `ignoring`.

    Only a capture's first day lists all its versions. A recovery that found just another day's receipt
    could share out a growing file's packets differently in each. The caller holds `books.archiving`.
    """
    books, name = state.books, day.day
    for first in sorted({r.days[0] for r in receipts if r.stored} - ignoring - {name}):
        ledger = await books.ledger(first)
        newest = max(ledger.number(r.census.digest) or 0 for r in receipts)
        # A capture that fills a deleted day is kept again, though its first day's archive says otherwise.
        stale = newest > books.day(first).archived or day.deleted
        if stale and not await _archive(state, first, None, ignoring | {name}):
            raise Busy(f"{first} has just changed")
    await state.commits.flush()
    if books.day(name).deleted != day.deleted:  # With an id from now, these would pass for the new day's.
        raise Busy(f"{name} has just been deleted")
    with state.owner() as owner:
        part = await write_archive(state, name, owner, receipts)
        state.require_all_copies([part.ref])
        yield part


async def archive(
    state: State, name: str, *, expire: Callable[[Day], int] | None, ignoring: frozenset[str] = frozenset()
) -> bool:
    """Archive a day's receipts. Returns False if they changed meanwhile, so that nothing was done.

    `expire` says how many of a day's first receipts it is done with. A capture goes when its first
    day is done with it, and every other day that it touches has been published with it, and audited.
    """
    async with state.books.archiving:
        return await _archive(state, name, expire, ignoring)


async def _archive(
    state: State, name: str, expire: Callable[[Day], int] | None, ignoring: frozenset[str]
) -> bool:
    books = state.books
    receipts = (await books.ledger(name)).receipts
    days = {name, *(day for receipt in receipts if expire and receipt.stored for day in receipt.days)}
    await books.load(days)
    record, before = books.day(name), list(books.ledgers[name].receipts)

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
    for other in sorted(unarchived):
        if not await _archive(state, other, None, frozenset()):
            return False
    digests = {receipt.census.digest for receipt in gone}
    after = [receipt.expired() if receipt.census.digest in digests else receipt for receipt in before]
    if books.day(name).archived > len(before):
        return False  # They had this day archived first, with a receipt that has come since.
    async with saved_receipts(state, record, after, ignoring=ignoring) as part:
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
