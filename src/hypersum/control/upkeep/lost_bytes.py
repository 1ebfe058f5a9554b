"""A day without all its captures may lose a blob of its table, and still have every packet."""

from contextlib import suppress

from msgspec.structs import replace

from hypersum.control.audit.copy_check import require_roots
from hypersum.control.audit.findings import Redundancy
from hypersum.control.state.term import Term
from hypersum.errors import HypersumError
from hypersum.plan.columns import Columns
from hypersum.plan.day import Day
from hypersum.plan.manifest import Part
from hypersum.store.index import DayIndex
from hypersum.work.pages import snapshot_refs


def _stays_damaged(day: Day, redundancy: Redundancy) -> bool:
    kinds = {kept.kind for kept in redundancy.lost(day.day)}
    return "matrix" in kinds and ("capture" in kinds or not day.can_be_remade)


async def mend_bytes(term: Term, index: DayIndex, redundancy: Redundancy) -> None:
    """Tell such days from those that have lost packets, and have the bytes counted again if they can be."""
    days = [day for day in map(index.day, redundancy.damaged_days()) if _stays_damaged(day, redundancy)]
    blobs = dict[Part, frozenset[str]]()
    for root in (day.newest.manifest for day in days if day.newest):
        with suppress(HypersumError):
            known = redundancy.packet_blobs.get(root)
            blobs[root] = known or frozenset(ref.blob for ref in await snapshot_refs(term.storage, root))
    redundancy.packet_blobs = blobs
    for day in days:
        if redundancy.has_lost_only_bytes(day) and redundancy.is_audited(day):
            await _go_back(term, index, day)


async def _go_back(term: Term, index: DayIndex, day: Day) -> None:
    """Have the table go on from an earlier version, if that is whole and all captures since are kept."""
    *earlier, own = day.snapshots
    for columns in filter(None, map(Columns.of, earlier)):
        if max(day.expired, day.unkept) <= columns.cutoff < Columns.of(own).cutoff:
            with suppress(HypersumError):
                await require_roots(term, day.day, columns.roots)
                if index.day(day.day) == day and not term.state.halted:
                    index.put(replace(day, snapshots=(*earlier, columns.spent(own.cutoff).given_to(own))))
            return
