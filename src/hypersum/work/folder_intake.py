"""Takes a file that `build` has read into a folder, and keeps the folder's paths pointing at its captures."""

from collections.abc import Callable, Mapping, Sequence
from functools import partial
from typing import BinaryIO, TypeVar

from msgspec.structs import replace

from hypersum.capture.census import ONLY_PACKETS, WITH_TABLE
from hypersum.capture.sample import Query
from hypersum.plan.admission import Offer
from hypersum.plan.ledger import Ledger
from hypersum.plan.receipt import Ack, Recount, Segment
from hypersum.plan.stored import Piece
from hypersum.store.blob_names import new_owner
from hypersum.store.index import DayIndex
from hypersum.work.crew import Crew
from hypersum.work.intake import admit
from hypersum.work.scouts import Scouts

T = TypeVar("T")


async def take_in(
    segment: Segment,
    crew: Crew,
    scouts: Scouts,
    index: DayIndex,
    writers: Mapping[str, int],
    *,
    lasts: bool,
    separate: bool,
    insists: bool = False,
) -> Ack:
    """A pipe's copy doesn't last, so it never takes the place of an earlier reading."""
    offer = partial(index.offer, writers=writers)
    pieces, kinds = (
        _Reading(segment, crew, scouts, lasts),
        WITH_TABLE if segment.pieces[0].table else ONLY_PACKETS,
    )
    ack = await admit(segment, pieces, offer, separate=separate, insists=insists, kinds=kinds)
    for day in ack.days if lasts else ():
        await _adopt_beginnings(segment, day, crew, index)
    return ack


class _Reading:
    """The `Pieces` of a folder, as one new reading sees them."""

    def __init__(self, segment: Segment, crew: Crew, scouts: Scouts, lasts: bool) -> None:
        self._segment, self._crew, self._scouts, self._lasts = segment, crew, scouts, lasts

    async def count(self, jobs: Sequence[Recount], prefix: str | None) -> list[Piece | None]:
        return await self._crew.count(jobs, prefix)

    async def identities(self, segment: Segment, index: int, after: Sequence[int]) -> list[bytes]:
        return await self._crew.identities(segment, index, after)

    async def search(self, segment: Segment, index: int, query: Query) -> bytes:
        return await self._scouts.search(self._segment, segment, index, query)

    async def read(self, segment: Segment, reader: Callable[[BinaryIO], T]) -> T:
        return await self._crew.read(segment, reader)

    async def is_whole(self, segment: Segment) -> bool:
        """An earlier reading gives way to one of the same path, and otherwise only if its file has gone."""
        if segment.upload == self._segment.upload or not self._lasts:
            return True
        return segment.path != self._segment.path and await self._crew.is_whole(segment)


def _old_beginnings(segment: Segment, ledger: Ledger) -> dict[str, int]:
    """Return the lengths of those of format 1 that it may begin with. An equal file is compared with none."""
    olds = [ledger.receipts[index].segment for index in ledger.olds]
    heads = {old.head for old in olds if old.path == segment.path}
    return {old.key: old.end for old in olds if old.head in heads and old.end < segment.end}


async def _adopt_beginnings(segment: Segment, day: str, crew: Crew, index: DayIndex) -> None:
    """What was read while the file grew lies in this one, if it has been moved or compressed since."""
    ledger, has_only_grown = await index.ledger(day), False
    facts = _old_beginnings(segment, ledger) | dict(ledger.shared_with(segment.key))
    own = [ledger.receipts[at].segment for at in ledger.family(segment.head)]
    for key, shared in sorted(facts.items(), key=lambda fact: -fact[1]):
        at = ledger.index_of(key)
        assert at is not None
        early = ledger.receipts[at].segment
        is_here = early.path == segment.path
        if shared != early.end or (is_here and (early.in_longer or has_only_grown)):
            continue
        if await crew.is_whole(early):
            has_only_grown |= is_here  # So the shorter readings of it needn't be checked.
            continue
        moved = replace(early, upload=new_owner(0), path=segment.path, in_longer=not early.old)
        if early.old and not (early.path and await crew.is_whole(moved)):  # It is known by its bytes.
            continue
        is_rewritten = any(fact.rewritten for one in (early, *own) for fact in one.comparisons)
        if is_rewritten and not early.old and await crew.identities(segment, 0, [shared]) != [early.identity]:
            continue  # Release 0.6.0 also took some copies with other identities for beginnings.
        # It is equal to a receipt, so it isn't compared with those of format 1, and any `old_head` will do.
        await index.offer(Offer(moved, whole={early.upload: False}, old_head=b""))
