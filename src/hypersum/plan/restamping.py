"""How a table follows a change of credit (`plan/credit.py`), without subtracting or starting again. No I/O.

A tap gives up an early copy only once a later receipt of its own adds the same packets again. So the table
keeps the early copy's rows where they are, and stamps the later receipt's equal rows with the new tap.
The sum is the same as if the early rows had moved, and the early capture isn't needed.
"""

from collections.abc import Collection, Sequence

from msgspec.structs import replace

from hypersum.capture import holes
from hypersum.errors import InvariantError
from hypersum.plan.manifest import Table
from hypersum.plan.receipt import Receipt


def credits_of(receipts: Sequence[Receipt], start: int = 0) -> tuple[tuple[int, str], ...]:
    """Return the `credits` of a table for the day's receipts after the first `start`, as they are now."""
    return tuple((number, one.tap) for number, one in enumerate(receipts, start + 1) if one.sent_by)


def outdated(table: Table, receipts: Sequence[Receipt]) -> dict[int, str]:
    """Return the index of each receipt that a table has under another tap than its own, and that tap."""
    stamps = {at: one.sent_by for at, one in enumerate(receipts[: table.cutoff]) if one.sent_by}
    stamps |= {number - 1: tap for number, tap in table.credits}
    own = ((at, tap, receipts[at]) for at, tap in stamps.items() if at >= table.after)
    return {at: tap for at, tap, one in own if one.hours and one.tap != tap}


def exchange(
    moves: Sequence[tuple[Receipt, str]], new: Sequence[Receipt], unusable: Collection[int]
) -> dict[int, Receipt]:
    """Return what a step adds in place of some of its `new` receipts, by their places, and after them.

    Each move is an early copy and the tap that the table has it under. The hours must be counted again.
    """
    found, parts = dict[int, Receipt](), list[Receipt]()
    for early, tap in moves:
        first, end = early.first, early.segment.end
        for at, one in enumerate(new):
            own = found.get(at, one).segment
            has_them = any((x.other, x.shared) == (early.segment.key, end) for x in own.comparisons)
            adds_them = one.first <= first and not holes.within(own.holes, first, end)
            if one.tap == tap and has_them and adds_them and at not in unusable:
                found[at] = replace(one, segment=replace(own, holes=holes.joined((*own.holes, (first, end)))))
                only = replace(own, tap=early.tap, holes=((end, own.end),) if end < own.end else ())
                parts.append(replace(one, segment=only, first=first))
                break
        else:
            raise InvariantError(f"the table has {early.name} under {tap}, and no new file has it again")
    return found | dict(enumerate(parts, len(new)))
