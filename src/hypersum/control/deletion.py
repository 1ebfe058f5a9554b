"""Deleting a day so that no restore brings it back, or mixes it with what was sent since.

One commit divides the old day from the new. Every id of the old day has an epoch below `Day.deleted`, and
no id of the new day has. A small blob, the marker, keeps that number where a restore finds it.
Until the marker is stored, the day takes no upload and loses no blob, so a restore finds it as it was.

A capture that crosses midnight may be in one of its days and deleted from another, which its note doesn't
say. So the archives say it, and a restore adds such a capture only if it is plainly new to all its days.
"""

import asyncio
from collections import defaultdict
from collections.abc import Callable, Iterable

from msgspec.structs import replace

from hypersum.control.archive import archive
from hypersum.control.state import State
from hypersum.errors import Busy
from hypersum.plan import records
from hypersum.plan.day import Day
from hypersum.plan.receipt import Receipt
from hypersum.store.blobs import epoch_of
from hypersum.store.books import Books
from hypersum.work.round import save_parts

MARKER = "deleted"


async def archive_neighbours(state: State, name: str, *, unreadable: frozenset[str]) -> None:
    """Archive what other days share with one that is about to be deleted."""
    books = state.books
    others = {day.day for day in books.days.values() if day.archived < day.receipts} - unreadable - {name}
    for other in sorted(others):
        receipts = (await books.ledger(other)).receipts[books.day(other).archived :]
        if any(name in receipt.days for receipt in receipts) and (
            not await archive(state, other, expire=None, ignoring=unreadable)
        ):
            raise Busy(f"{other} has just changed")


async def store_marker(state: State, name: str) -> None:
    """Store a deleted day's marker if it has none."""
    if not (day := state.books.day(name)).is_unmarked:
        return
    await state.commits.flush()  # The marker of a deletion that never committed would lose the day.
    with state.owner() as owner:
        marker = records.encode(Day(name, last_version=day.last_version, deleted=day.deleted))
        [part] = await save_parts(state.storage, f"{name}/{owner}.{MARKER}", [marker])
        state.require_all_copies([part.ref])
        if (now := state.books.day(name)).is_unmarked and now.deleted == day.deleted:
            state.books.put(replace(now, marker=part))


async def adopt_old_deletion(state: State, name: str, *, unreadable: Callable[[], frozenset[str]]) -> None:
    """Releases up to 0.2.0 left only an empty record, which a deletion now would leave too."""
    day = state.books.days.get(name)
    if day and not day.receipts and not day.deleted and (day.last_version or not day.signed_off):
        await archive_neighbours(state, name, unreadable=unreadable())
        if state.books.day(name) == day and not state.halted:
            state.books.put(replace(day, deleted=state.commits.head.commit + 1))


def is_crossing(books: Books, receipt: Receipt) -> bool:
    """Whether a capture crosses midnight, into or out of a day that was once deleted."""
    return len(receipt.days) > 1 and any(books.day(day).deleted for day in receipt.days)


def require_later(upload: str, days: Iterable[Day]) -> None:
    for day in days:
        if day.is_unmarked or epoch_of(upload) < day.deleted:
            raise Busy(f"{day.day} was being deleted while the file came: send it again")


class Crossings:
    """Archives such captures, and any other whose note would mislead a restore."""

    def __init__(self, state: State, unreadable: Callable[[], frozenset[str]]) -> None:
        self._state, self._unreadable, self._turn = state, unreadable, asyncio.Lock()
        # How many of each day's edits are. Those of an earlier coordinator may not be.
        self._archived: dict[str, int] = defaultdict(lambda: -1)

    async def give_way(self) -> None:
        """Wait for those under way. A re-send would spoil the archive that is being written."""
        async with self._turn:
            pass

    async def archive(self, receipt: Receipt) -> None:
        """Return once its days' archives have it. Those that come together share the writes."""
        state = self._state
        wanted = {day: state.books.edits[day] for day in receipt.days}
        async with self._turn:
            for day in receipt.days:
                while self._archived[day] < wanted[day] and state.books.day(day).receipts:
                    if state.halted:
                        raise Busy(state.halted)
                    edits = state.books.edits[day]
                    if await archive(state, day, expire=None, ignoring=self._unreadable()):
                        self._archived[day] = edits
        await state.commits.flush()
