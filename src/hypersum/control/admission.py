"""Which offers of a receipt the coordinator lets through to the books, and which of them may add to a day.

A tap's upload may add to its days, and so may a capture that a restore asks for. Any other offer only
replaces copies. Nothing is awaited between an offer's checks and the recording of its receipt.
"""

from collections.abc import Callable

from msgspec.structs import replace

from hypersum.control.deletion import Crossings, is_crossing, require_later
from hypersum.control.recovery import Recovery
from hypersum.control.state import State
from hypersum.errors import Busy, Refused
from hypersum.plan.ledger import Verdict
from hypersum.plan.receipt import Receipt
from hypersum.protocol.messages import Offer
from hypersum.store.blobs import epoch_of, owner_of
from hypersum.store.books import Books


class Admission:
    def __init__(self, state: State, recovery: Callable[[], Recovery | None], crossings: Crossings) -> None:
        """`recovery` returns the one that is under way, if any."""
        self._state, self._books, self._recovery = state, state.books, recovery
        self._crossings = crossings

    async def judge(self, call: Offer) -> Verdict:
        if call.recovering:
            return await self._judge_recovered(call)
        if call.from_tap:
            return await self._judge_upload(call)
        return await self._offer(call, adds=False)

    async def _judge_recovered(self, call: Offer) -> Verdict:
        books = self._books
        await books.load(call.receipt.days)
        if recovery := self._recovery():
            call = replace(call, receipt=recovery.with_best_copies(call.receipt))
        # A coordinator of release 0.2.0 removes a deletion's marker, and then archives no such capture.
        marked = any(books.day(day).marker for day in call.receipt.days)
        archived = marked and is_crossing(books, call.receipt) and not _is_plainly_new(books, call.receipt)
        return await self._offer(call, adds=not archived)

    async def _archive_if_relayed(self, receipt: Receipt) -> None:
        """The new copies will name another tap, and a restore needs the first to find a file's versions."""
        books = self._books
        while True:
            await books.load(receipt.days)
            if not any(
                first.tap != receipt.tap
                and (books.ledgers[day].number(first.census.digest) or 0) > books.day(day).archived
                for day, first in books.firsts(receipt).items()
            ):
                return
            await self._crossings.archive(receipt)

    async def _judge_upload(self, call: Offer) -> Verdict:
        await self._books.load(call.receipt.days)
        if self._books.firsts(call.receipt):
            await self._crossings.give_way()
        await self._archive_if_relayed(call.receipt)
        try:
            verdict = await self._offer(call, adds=True)
        except Refused:
            # It can't be counted again, but a day that has it may be waiting for these very bytes.
            if not self._may_heal(call.receipt) or (verdict := await self._offer(call, adds=False)).ack:
                raise
        if verdict.ack:
            # An early copy rests on a longer version, whose own upload may have failed before its archive.
            books, receipt = self._books, call.receipt
            family = [other for day in receipt.days for other in (await books.ledger(day)).relatives(receipt)]
            for capture in (receipt, *family):
                if is_crossing(books, capture):
                    await self._crossings.archive(capture)
        return verdict

    def _may_heal(self, receipt: Receipt) -> bool:
        """Not if it skips all its packets of a day: counted so, it would be acknowledged for that day too."""
        return any(
            first.stored and first.days == receipt.days for first in self._books.firsts(receipt).values()
        )

    async def _offer(self, call: Offer, *, adds: bool) -> Verdict:
        def check() -> None:
            if self._state.horizon.is_aborted(call.upload):
                raise Busy("the upload was given up on while its node was silent: send the file again")
            if call.recovering:
                # A late one would point a receipt at copies that have since been replaced and deleted.
                if not ((recovery := self._recovery()) and recovery.readmitting):
                    raise Busy("the restore that asked for this capture has moved on")
                return  # A recovery fills the days one capture at a time, so theirs are meant to differ.
            require_later(call.upload, map(self._books.day, call.receipt.days))
            if call.outlived is None and self._is_overtaken(call):
                raise Busy("a later upload of this file has overtaken this one: send the file again")
            if adds:
                _require_whole_family(self._books, call.receipt)

        return await self._books.offer(call.receipt, call.compared, check, outlived=call.outlived, adds=adds)

    def _is_overtaken(self, call: Offer) -> bool:
        """A node of release 0.2.0 doesn't confirm its copies, so they never replace newer ones."""
        kept = self._books.kept(call.receipt).values()
        return any(epoch_of(owner_of(stored.whole.blob)) > epoch_of(call.upload) for stored in kept)


def _is_plainly_new(books: Books, receipt: Receipt) -> bool:
    """Whether a stored capture came after its days' deletions, and no version in them crosses midnight.

    With such a version, it may be one that was refused.
    """
    if not receipt.stored or books.firsts(receipt):
        return False
    epoch = epoch_of(owner_of(receipt.stored.whole.blob))
    return all(
        epoch >= books.day(day).deleted
        and all(len(r.days) == 1 for r in books.ledgers[day].relatives(receipt))
        for day in receipt.days
    )


def _require_whole_family(books: Books, receipt: Receipt) -> None:
    """Refuse a file if a deleted day has taken away part of what its other versions added.

    A receipt skips the same packets in each of its days, so those days must agree on what they hold.
    """
    digest, skipped = receipt.census.digest, receipt.census.skipped
    firsts, ledgers = books.firsts(receipt).values(), [books.ledgers[day] for day in receipt.days]
    family = [other for ledger in ledgers for own in (receipt, *firsts) for other in ledger.relatives(own)]
    for day, ledger in zip(receipt.days, ledgers, strict=True):
        for other in family:
            if day not in other.days or ledger.number(other.census.digest):
                continue
            # The file itself can fill its own gap, if none of its packets there were ever another's.
            lacks_start = other.census.skipped and day == other.days[0]
            if other.census.digest != digest or lacks_start or any(map(ledger.relatives, (receipt, other))):
                kept = " and ".join(name for name in other.days if name != day)
                raise Refused(
                    f"it has grown, or has a longer version, and {day} was deleted with a part of that "
                    f"(receipt {other.id}). To count it again, first delete {kept} too"
                )
    if (
        skipped
        and not firsts
        and all(min(o.census.packets, receipt.census.packets) != skipped for o in family)
    ):
        raise Busy("an earlier version of the file has just been deleted: send it again")
