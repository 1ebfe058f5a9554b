"""Which runs of appends are to be stored again as one segment, and the receipt that then stands for each.

A run is consecutive among the receipts that may share its packets, so their order stays as it was. Its
receipt takes the last one's number, so no cutoff covers it sooner. It adds just what they added: no tile
changes, and a day's records grow with its files and not with its appends.
"""

from collections.abc import Container, Iterator, Sequence

from msgspec import Struct
from msgspec.structs import replace

from hypersum.plan.day import Day
from hypersum.plan.ledger import Ledger
from hypersum.plan.receipt import VOID, Comparison, Receipt, Segment
from hypersum.plan.stored import agree, join_hours

RUN_APPENDS, RUN_BYTES = 128, 2**28  # A run that reaches either is full.
SMALL_BYTES = 2**24  # A compacted segment below this may begin another run, so a quiet tap's file has one.
IDLE_S = 30.0  # A run that hasn't grown for this long has ended.


class Compaction(Struct, frozen=True):
    indexes: tuple[int, ...]
    receipt: Receipt


def runs(ledger: Ledger, head: bytes, day: Day, skipped: Container[str]) -> Iterator[tuple[list[int], float]]:
    """Yield the runs of one capture, each with the time from which it is due. `skipped` names uploads."""
    # Files that begin together would all fall due together, so each one's first run has a size of its own.
    run, size, first_bytes = list[int](), 0, SMALL_BYTES + (RUN_BYTES - SMALL_BYTES) * sum(head[:1]) // 255
    for index in [*_kin(ledger, head), None]:
        receipt = VOID if index is None else ledger.receipts[index]
        most = RUN_BYTES if run and ledger.receipts[run[0]].segment.parent else first_bytes
        segment, is_full = receipt.segment, len(run) >= RUN_APPENDS or size >= most
        own_size = segment.stored.size if segment.stored else SMALL_BYTES
        fits = own_size < SMALL_BYTES and _adds_all(receipt) and segment.upload not in skipped
        fits &= segment.head == head
        if run and (is_full or not fits or not _continues(ledger.receipts[run[-1]], receipt)):
            # If the finished file came too, one receipt already has that key.
            while run and ledger.index_of(_key_of(ledger, run)) is not None:
                run.pop()
            if run:
                yield run, 0 if is_full else ledger.receipts[run[-1]].segment.received_s + IDLE_S
            run, size = [], 0
        if fits and index is not None and index >= day.expired:
            run, size = [*run, index], size + own_size


def _kin(ledger: Ledger, head: bytes) -> list[int]:
    """Return the indexes of a family, and of the copies with another head that share its packets."""
    family = ledger.family(head)
    keys = {key for index in family for key, _ in ledger.shared_with(ledger.receipts[index].segment.key)}
    return sorted({*family, *(index for index in map(ledger.index_of, keys) if index is not None)})


def _adds_all(receipt: Receipt) -> bool:
    return receipt.packets == receipt.segment.end - receipt.segment.first > 0


def _continues(before: Receipt, receipt: Receipt) -> bool:
    parent, alike = receipt.segment.parent, (before.tap, before.rules) == (receipt.tap, receipt.rules)
    return bool(alike and parent and parent.identity == before.segment.identity)


def _key_of(ledger: Ledger, run: Sequence[int]) -> str:
    first, last = ledger.receipts[run[0]].segment, ledger.receipts[run[-1]].segment
    return f"{last.id}+{first.first}" if first.parent else last.id


def compaction(ledger: Ledger, day: Day, indexes: Sequence[int], segment: Segment) -> Compaction | None:
    """Return None unless the receipts are still such a run, and `segment` counts as just what they add."""
    family = [index for index in _kin(ledger, segment.head) if indexes[0] <= index <= indexes[-1]]
    if family != list(indexes) or not day.expired <= indexes[0] < indexes[-1] < day.included:
        return None
    members = [ledger.receipts[index] for index in indexes]
    first, last = members[0], members[-1]
    is_run = all(map(_adds_all, members)) and all(map(_continues, members, members[1:]))
    if not is_run or segment.key != _key_of(ledger, indexes) or ledger.index_of(segment.key) is not None:
        return None
    # An identity stands for all the packets before it, so the run shares as many as any of its members.
    shared: dict[str, int] = {}
    for key, packets in (fact for member in members for fact in ledger.shared_with(member.segment.key)):
        shared[key] = max(packets, shared.get(key, 0))
    facts = tuple(Comparison(*fact) for fact in sorted(shared.items()))
    labelled = replace(
        segment,
        tap=last.tap,
        name=last.name,
        received_s=last.segment.received_s,
        comparisons=facts,
        separate=last.segment.separate,
    )
    receipt = Receipt(
        labelled,
        epoch=max(member.epoch for member in members),
        first=first.first,
        hours=join_hours(hour for member in members for hour in member.hours),
        rules=first.rules,
        compacts_from=first.compacts_from or indexes[0] + 1,
    )
    again = receipt.adding(first.first, segment.pieces)
    is_same = again.rules == receipt.rules and agree(receipt.hours, again.hours)
    return Compaction(tuple(indexes), receipt) if is_same else None
