"""A capture with untimed packets never shares them with a copy that `editcap` has dated 1970.

The two have those packets in different days, and each day adds up its own receipts, in any order. So the
later file gets no receipt: it is a duplicate if the earlier one has all of it, and is refused otherwise.
See journal/rewritten-copies.md.
"""

from collections.abc import Callable, Iterator, Mapping
from typing import NamedTuple

from hypersum.errors import ChainEnded, Refused
from hypersum.plan.ledger import Ledger
from hypersum.plan.receipt import UNTIMED_DAY, Receipt, Segment

REFILL = "send that file again, or delete the days of both and fill them again"


class Clash(NamedTuple):
    """A receipt that has a segment's first packets, with the untimed ones in other days."""

    other: Segment
    packets: int
    is_all: bool  # Whether the days have just so many of the segment's packets.

    def refusal(self, segment: Segment) -> Refused:
        what = (
            f"its first {self.packets:,} packets are those of {self.other.name} (receipt {self.other.id}), "
            f"but `editcap` has dated the untimed ones {UNTIMED_DAY} in one of the two"
        )
        if segment.parent:
            return ChainEnded(f"{what}: send the file again from its beginning")
        if self.is_all:
            return Refused(f"{what}. Send just the rest, from `editcap IN OUT 1-{self.packets}`")
        return Refused(f"{what}, and a day has been deleted since: {REFILL}")


def is_dated(segment: Segment, *other_days: str) -> bool:
    """Whether its file has packets in 1970."""
    return UNTIMED_DAY in (*segment.days, *other_days, *dict(segment.parent.days if segment.parent else ()))


def holds(ledger: Ledger, segment: Segment) -> bool:
    return ledger.index_of(segment.key) is not None or ledger.in_other_form(segment) is not None


def lacks_a_day(receipt: Receipt, ledgers: Mapping[str, Ledger]) -> bool:
    """Whether one of these days had packets of its file, and has been deleted since."""
    segment = receipt.segment
    own = (ledgers[day] for day in receipt.other_days if day in ledgers)
    ends = segment.parent.days if segment.parent else ()
    earlier = (ledgers[day].ending_with(segment.head, identity) for day, identity in ends if day in ledgers)
    return not (all(holds(one, segment) for one in own) and all(earlier))


def find_clash(
    segment: Segment, ledgers: Mapping[str, Ledger], dates_any_before: Callable[[int], bool]
) -> Clash | None:
    """Return the longest, as far as the segment has been compared. `ledgers` must include that of 1970."""
    if UNTIMED_DAY not in ledgers:
        return None
    sharing, dated = list(_sharing(segment, ledgers)), is_dated(segment)
    found = [
        Clash(one.segment, packets, not lacks_a_day(one, ledgers))
        for one, packets in sharing
        if is_dated(one.segment, *one.other_days) != dated
        if (len(one.segment.keys) > 1 if dated else _may_be_copy(one.segment, segment))
    ]
    clash = max(found, key=lambda one: (one.packets, one.is_all), default=None)
    if not clash or (dated and not dates_any_before(clash.packets)):
        return None
    return clash._replace(is_all=clash.is_all and all(packets <= clash.packets for _, packets in sharing))


def _may_be_copy(other: Segment, segment: Segment) -> bool:
    return not other.old and ((True, False) in segment.forms_like(other) or segment.copy_key in other.keys)


def _sharing(segment: Segment, ledgers: Mapping[str, Ledger]) -> Iterator[tuple[Receipt, int]]:
    """Yield each receipt that has some of a segment's packets, in any form, and how many."""
    compared = {fact.other: fact.shared for fact in segment.comparisons if fact.shared}
    for ledger in ledgers.values():
        yield from ledger.receipts_of(compared)
        for index in ledger.index_of(segment.key), ledger.in_other_form(segment):
            if index is not None:
                yield ledger.receipts[index], segment.end
