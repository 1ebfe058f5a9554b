"""A file that comes again after its capture has expired is not stored, since the matrix has its packets.

Its tap may remove it once it is acknowledged. So that waits until the nodes have shown the matrix.
A tap also removes a file once an empty append to it is acknowledged, so that is refused while it is lost.
"""

import asyncio

from msgspec.structs import replace

from hypersum.control.audit.findings import Loss, Redundancy
from hypersum.control.rounds.scheduler import Rounds
from hypersum.errors import Busy, ChainEnded, Refused
from hypersum.plan.day import Day
from hypersum.plan.ledger import Ledger
from hypersum.plan.receipt import Parent, Segment
from hypersum.store.index import DayIndex
from hypersum.work.site import shielded


def _has_let_go(day: Day, ledger: Ledger, segment: Segment) -> bool:
    """A receipt of format 1 has another key, so any of the same length may be the file's."""
    indexes = (at for at in ledger.olds if ledger.receipts[at].segment.end == segment.end)
    equals = (at for at in (ledger.index_of(segment.key), *indexes) if at is not None)
    return any(at < day.expired or not ledger.receipts[at].stored for at in equals)


class ExpiredFiles:
    def __init__(self, index: DayIndex, rounds: Rounds, redundancy: Redundancy) -> None:
        self._index, self._rounds, self._redundancy = index, rounds, redundancy
        self._looks: dict[str, asyncio.Future[str]] = {}  # By day. Files that come together share one.

    async def require_packets(self, segment: Segment) -> None:
        if segment.parent and segment.end == segment.parent.packets:
            await self._require_sound(segment.parent)
        for name in segment.days:
            if (day := self._index.day(name)).keeps_all or not day.newest:
                continue
            if not _has_let_go(day, await self._index.ledger(name), segment):
                continue
            if name not in self._looks:
                self._looks[name] = asyncio.ensure_future(self._look(day))
            if not (why := await shielded(self._looks[name])):
                continue
            if not ((loss := self._redundancy.loss(name)) and loss.snapshot):
                raise Busy(why)
            raise Refused(
                f"{name} has lost a part of its matrix, which this file can't mend since it has expired. "
                f"Keep the file. Bring the nodes back, run `hypersum archive {name} --from ARCHIVE`, "
                "or `delete --unarchived` the day and send all its files again"
            )

    async def _require_sound(self, parent: Parent) -> None:
        for name in (name for name, _ in parent.days if name in self._redundancy.damaged_days()):
            ledger, day, lost = (
                await self._index.ledger(name),
                self._index.day(name),
                self._redundancy.lost(name),
            )
            loss = Loss(frozenset(kept.stripe for kept in lost if kept.receipt))
            is_remade = day.can_be_remade or all(kept.kind != "matrix" for kept in lost)
            for at in ledger.family(parent.head):
                one = ledger.receipts[at]
                is_gone = loss.has(one) or (not is_remade and (at < day.expired or not one.stored))
                if is_gone and one.segment.start in (parent.start, b""):
                    raise ChainEnded(f"{name} has lost packets of this file: send it again")

    async def _look(self, day: Day) -> str:
        """Return why no snapshot with the packets of its expired captures can be read, if none can."""
        why = ""
        try:
            for snapshot in dict.fromkeys(filter(None, (day.newest, day.footing))):
                try:
                    await self._rounds.require_copies(replace(day, snapshots=(snapshot,)))
                    return ""
                except Busy as error:
                    why = str(error)
            return why
        finally:
            del self._looks[day.day]
