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
from hypersum.plan.receipt import VOID, Chain, Comparison, Receipt, Segment
from hypersum.plan.stored import agree, join_hours

RUN_APPENDS, RUN_BYTES = 128, 2**28  # A run that reaches either is full.
SMALL_BYTES = 2**24  # A compacted segment below this may begin another run, so a quiet tap's file has one.
IDLE_S = 30.0  # A run that hasn't grown for this long has ended.


class Compaction(Struct, frozen=True):
    indexes: tuple[int, ...]
    receipt: Receipt
    members: tuple[Receipt, ...] = ()  # As they were when it was found to stand for them.


def runs(
    ledger: Ledger, chain: Chain, day: Day, skipped: Container[str]
) -> Iterator[tuple[list[int], float]]:
    """Yield the runs of one capture, each with the time from which it is due. `skipped` names uploads."""
    run, size, most = list[int](), 0, RUN_BYTES
    for index in [*_kin(ledger, chain), None]:
        receipt = VOID if index is None else ledger.receipts[index]
        segment, is_full = receipt.segment, len(run) >= RUN_APPENDS or size >= most
        own_size = segment.stored.size if segment.stored else SMALL_BYTES
        fits = own_size < SMALL_BYTES and _adds_all(receipt) and segment.upload not in skipped
        fits &= segment.chain == chain
        if run and (is_full or not fits or not _continues(ledger.receipts[run[-1]], receipt)):
            # If the finished file came too, one receipt already has that key.
            while run and ledger.index_of(_key_of(ledger, run)) is not None:
                run.pop()
            if run:
                yield run, 0 if is_full else ledger.receipts[run[-1]].segment.received_s + IDLE_S
            run, size = [], 0
        if fits and index is not None and index >= day.expired:
            most = most if run else _full_bytes(segment)
            run.append(index)
            size += own_size


def _full_bytes(first: Segment) -> int:
    """Files that begin together would all fall due together, so each first run has a size of its own."""
    return (
        RUN_BYTES if first.parent else SMALL_BYTES + (RUN_BYTES - SMALL_BYTES) * sum(first.start[:1]) // 255
    )


def room_in(ledger: Ledger, run: Sequence[int]) -> int:
    """Return how many more appends a run takes before it is full, if they are as large as those so far."""
    size = sum(stored.size for at in run if (stored := ledger.receipts[at].stored))
    return min(RUN_APPENDS, len(run) * _full_bytes(ledger.receipts[run[0]].segment) // max(size, 1)) - len(
        run
    )


def _kin(ledger: Ledger, chain: Chain) -> list[int]:
    """Return the indexes of a chain's receipts, and of the others that share its packets."""
    family = ledger.of_chain(chain)
    if not ledger.shares_any:
        return list(family)
    keys = {key for index in family for key, _ in ledger.shared_with(ledger.receipts[index].segment.key)}
    return sorted({*family, *(index for index in map(ledger.index_of, keys) if index is not None)})


def _adds_all(receipt: Receipt) -> bool:
    census = receipt.segment.packed.census
    return receipt.packets == census.end - census.first > 0


def _continues(before: Receipt, receipt: Receipt) -> bool:
    last, own = before.segment, receipt.segment
    alike = (last.tap, before.sent_by, before.rules) == (own.tap, receipt.sent_by, receipt.rules)
    alike &= last.packed.census.mirror == own.packed.census.mirror
    return bool(alike and own.parent and own.parent.identity == last.identity)


def _key_of(ledger: Ledger, run: Sequence[int]) -> str:
    first, last = ledger.receipts[run[0]].segment, ledger.receipts[run[-1]].segment
    return f"{last.id}+{first.first}" if first.parent else last.id


def is_in_table(day: Day, indexes: Sequence[int]) -> bool:
    """Whether the day's table has had all of a run, if it ever will. It takes each receipt whole."""
    if not (table := day.newest and day.newest.table):
        return False
    return bool(table.lacks) or (indexes[-1] < table.cutoff and not indexes[0] < table.after <= indexes[-1])


def _may_replace(ledger: Ledger, day: Day, indexes: Sequence[int], segment: Segment) -> bool:
    """Whether they are consecutive among their kin and in the day's matrices, and the segment is new."""
    family = [index for index in _kin(ledger, segment.chain) if indexes[0] <= index <= indexes[-1]]
    if family != list(indexes) or not day.expired <= indexes[0] < indexes[-1] < day.included:
        return False
    return is_in_table(day, indexes) and ledger.index_of(segment.key) is None


def renewed(ledger: Ledger, day: Day, one: Compaction) -> Compaction | None:
    """Return it as `compaction` would now. Mostly nothing has changed, which is far quicker to see."""
    indexes, segment = one.indexes, one.receipt.segment
    if not _may_replace(ledger, day, indexes, segment):
        return None
    members = tuple(map(ledger.receipts.__getitem__, indexes))
    if members == one.members and _facts(ledger, members) == segment.comparisons:
        return one
    now = compaction(ledger, day, indexes, segment)
    return one if now and now.receipt == one.receipt else now


def _facts(ledger: Ledger, members: Sequence[Receipt]) -> tuple[Comparison, ...]:
    """An identity stands for all the packets before it, so a run shares as many as any of its members."""
    shared: dict[str, int] = {}
    for member in members if ledger.shares_any else ():
        for key, packets in ledger.shared_with(member.segment.key):
            shared[key] = max(packets, shared.get(key, 0))
    return tuple(Comparison(*fact) for fact in sorted(shared.items()))


def compaction(ledger: Ledger, day: Day, indexes: Sequence[int], segment: Segment) -> Compaction | None:
    """Return None unless the receipts are still such a run, and `segment` counts as just what they add."""
    if not _may_replace(ledger, day, indexes, segment):
        return None
    members = tuple(map(ledger.receipts.__getitem__, indexes))
    first, last = members[0], members[-1]
    is_run = all(map(_adds_all, members)) and all(map(_continues, members, members[1:]))
    if not is_run or segment.key != _key_of(ledger, indexes):
        return None
    labelled = replace(
        segment,
        tap=last.tap,
        name=last.name,
        received_s=last.segment.received_s,
        comparisons=_facts(ledger, members),
        separate=last.segment.separate,
    )
    receipt = Receipt(
        labelled,
        epoch=max(member.epoch for member in members),
        first=first.first,
        hours=join_hours(hour for member in members for hour in member.hours),
        rules=first.rules,
        compacts_from=first.compacts_from or indexes[0] + 1,
        sent_by=last.sent_by,
    )
    again = receipt.adding(first.first, segment.pieces)
    if again.rules != receipt.rules or not agree(receipt.hours, again.hours):
        return None
    # Appends of an earlier release lack their tunnelled packets by hour.
    hours = (
        replace(own, tunnelled=new.tunnelled) for own, new in zip(receipt.hours, again.hours, strict=True)
    )
    return Compaction(tuple(indexes), replace(receipt, hours=tuple(hours)), members)
