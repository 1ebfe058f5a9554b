"""The catalog that a restore makes of the journal, a backup and what is left of the old one. No I/O.

Each of those is a state of some history. Usually one history holds all the others. If a catalog went
backwards and was used before anyone noticed, there are two, and their days are joined: the later deletion
wins, and a receipt that only the other history has is offered again by the ordinary rules.
"""

from collections.abc import Mapping, Sequence
from dataclasses import dataclass

from msgspec.structs import replace

from hypersum.control.tables import TOKENS
from hypersum.plan import records
from hypersum.plan.changes import Changes
from hypersum.plan.day import Day
from hypersum.plan.receipt import Receipt, Segment
from hypersum.protocol.witness import Lineage, Witness
from hypersum.store import layout
from hypersum.store.journal import Batch

ORPHAN_RECEIPTS, ORPHAN_DAYS = "orphan/receipt/", "orphan/day/"
OF_DAYS = (layout.DAYS, layout.RECEIPTS, layout.RESENT)


@dataclass(frozen=True)
class History:
    entries: Mapping[str, bytes]
    whole: bool  # No batch is missing between its checkpoint and its end.


def _includes(head: Batch, batch: Batch) -> bool:
    lineage = records.decode(head.lineage, Lineage)
    return batch.through <= head.through and lineage.includes(
        Witness(batch.term_id, batch.through), head.term_id
    )


def histories(current: Batch, batches: Sequence[Batch]) -> list[History]:
    """Return the longest first. The catalog that went backwards comes last, however far it has idled on."""
    heads = [current]
    for batch in sorted(batches, key=lambda batch: -batch.through):
        if not any(_includes(head, batch) for head in heads):
            heads.append(batch)
    lost = [_replay([batch for batch in batches if _includes(head, batch)]) for head in heads[1:]]
    return [*lost, History(current.changes.puts, whole=True)]


def _replay(batches: Sequence[Batch]) -> History:
    checkpoints = [batch for batch in batches if not batch.after]
    base = max(checkpoints, key=lambda batch: batch.through, default=None)
    state, reached, whole = (base.changes, base.through, True) if base else (Changes(), 0, False)
    for batch in sorted(batches, key=lambda batch: (batch.through, batch.after)):
        if batch.through > reached:
            whole &= batch.after <= reached
            state, reached = state.then(batch.changes.puts, batch.changes.deletes), batch.through
    return History(state.puts, whole)


def merge(found: Sequence[History]) -> dict[str, bytes]:
    """The first history has the last word on nodes, taps and settings, and the only one on tokens."""
    merged = {
        key: value
        for history in reversed(found)
        for key, value in history.entries.items()
        if not key.startswith(OF_DAYS) and (history is found[0] or not key.startswith(TOKENS))
    }
    versions = [_by_day(history.entries) for history in found]
    for name in {name for days in versions for name in days}:
        merged |= _merge_day(name, [days[name] for days in versions if name in days])
    return merged


def _by_day(entries: Mapping[str, bytes]) -> dict[str, dict[str, bytes]]:
    days: dict[str, dict[str, bytes]] = {}
    for key, value in entries.items():
        if key.startswith(OF_DAYS):
            days.setdefault(key.split("/")[1], {})[key] = value
    return days


def _merge_day(name: str, versions: Sequence[Mapping[str, bytes]]) -> dict[str, bytes]:
    key, prefix, resent = layout.day_key(name), layout.receipts_prefix(name), layout.resent_prefix(name)
    days = [records.decode(entries[key], Day) if key in entries else Day(name) for entries in versions]
    # A history with a gap may have a day without some of its receipts, which then can't be numbered.
    sound = [
        all(
            layout.receipt_key(name, number) in entries
            for number in range(day.archived + 1, day.receipts + 1)
        )
        for day, entries in zip(days, versions, strict=True)
    ]
    best = max(
        range(len(days)),
        key=lambda at: (days[at].deleted, sound[at], days[at].last_version, days[at].receipts),
    )
    day, merged = days[best], dict(versions[best])
    if not sound[best]:
        day, merged = _start_of(day), {}
    others = {tap for other in days if other.deleted == day.deleted for tap in other.signed_off}
    signed = others.difference(day.withdrawals).union(day.signed_off)
    last_version = max(other.last_version for other in days)
    merged[key] = records.encode(replace(day, last_version=last_version, signed_off=tuple(sorted(signed))))
    for other, entries in zip(days, versions, strict=True):
        for value in (
            value for k, value in entries.items() if k.startswith(prefix) and merged.get(k) != value
        ):
            if (receipt := records.decode(value, Receipt)).epoch >= day.deleted:
                merged[f"{ORPHAN_RECEIPTS}{name}/{receipt.epoch:020}-{receipt.segment.upload}"] = value
        for value in (
            value for k, value in entries.items() if k.startswith(resent) and merged.get(k) != value
        ):
            if other.deleted == day.deleted:  # It sorts after the receipts, whose bytes it may replace.
                copy = Receipt(records.decode(value, Segment), day.deleted, 0, (), ())
                merged[f"{ORPHAN_RECEIPTS}{name}/resent-{copy.segment.upload}"] = records.encode(copy)
        if other.archived and other.deleted == day.deleted and other.newest not in day.snapshots:
            merged[f"{ORPHAN_DAYS}{name}/{records.digest(entries[key]).hex()}"] = entries[key]
    return merged


def _start_of(day: Day) -> Day:
    """Return as much of a day as needs none of the catalog's receipts."""
    if day.archived and day.newest:
        cutoff = day.newest.cutoff
        return replace(day, receipts=cutoff, archived=cutoff, packets=day.newest.packets, requested=0)
    return Day(day.day, signed_off=day.signed_off, deleted=day.deleted)
