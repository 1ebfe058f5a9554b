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
from hypersum.protocol.witness import Lineage, Witness
from hypersum.store import layout
from hypersum.store.journal import Batch

ORPHANS = "orphan/"  # Before the key of a day's record that lost to another history's.
OF_DAYS = (layout.DAYS, layout.RECEIPTS, layout.RESENT)


@dataclass(frozen=True)
class History:
    entries: Mapping[str, bytes]
    whole: bool  # No batch is missing between its checkpoint and its end.
    told: bool = (
        True  # It has answered somebody since it parted from the first, and so has batches of its own.
    )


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
    told = any(_includes(current, b) and not any(_includes(head, b) for head in heads[1:]) for b in batches)
    return [*lost, History(current.changes.puts, whole=True, told=told)]


def _replay(batches: Sequence[Batch]) -> History:
    checkpoints = [batch for batch in batches if not batch.after]
    base = max(checkpoints, key=lambda batch: batch.through, default=None)
    state, reached, whole = (base.changes, base.through, True) if base else (Changes(), 0, False)
    for batch in sorted(batches, key=lambda batch: (batch.through, batch.after)):
        if batch.through > reached:
            whole &= batch.after <= reached
            state, reached = state.then(batch.changes), batch.through
    return History(state.puts, whole)


def merge(found: Sequence[History]) -> dict[str, bytes]:
    """The first history has the last word on nodes, taps and settings, and the only one on tokens."""
    found = [found[0], *(other for other in found[1:] if other.told or not found[0].whole)]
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
    key = layout.day_key(name)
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
    day, kept = (days[best], versions[best]) if sound[best] else (_start_of(days[best]), {})
    others = {tap for other in days if other.deleted == day.deleted for tap in other.signed_off}
    signed = tuple(sorted(others.difference(day.withdrawals).union(day.signed_off)))
    day = replace(day, last_version=max(other.last_version for other in days), signed_off=signed)
    losers = ((k, value) for entries in versions for k, value in entries.items() if kept.get(k) != value)
    orphans = {f"{ORPHANS}{k}/{records.digest(value).hex()}": value for k, value in losers}
    return {**kept, **orphans, key: records.encode(day)}


def _start_of(day: Day) -> Day:
    """Return as much of a day as needs none of the catalog's receipts."""
    if day.archived and day.newest:
        cutoff = day.newest.cutoff
        return replace(day, receipts=cutoff, archived=cutoff, packets=day.newest.packets, requested=0)
    return Day(day.day, signed_off=day.signed_off, deleted=day.deleted)
