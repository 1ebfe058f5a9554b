"""A capture with untimed packets never shares them with a copy that `editcap` has dated 1970.

The two have those packets in different days, and each day adds up its own receipts, in any order. So the
later file gets no receipt: it is a duplicate if the earlier one has all of it, and is refused otherwise.
See journal/rewritten-copies.md.
"""

from collections.abc import Iterator, Mapping
from typing import NamedTuple

from hypersum.capture.census import COUNTING_RULE
from hypersum.errors import ChainEnded, Refused
from hypersum.plan.ledger import Ledger
from hypersum.plan.receipt import UNTIMED_DAY, Receipt, Segment

REFILL = "send that file again, or delete the days of both if you have all the files to fill them again"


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


def holds(ledger: Ledger, segment: Segment) -> bool:
    return ledger.index_of(segment.key) is not None or ledger.in_other_form(segment) is not None


def lacks_a_day(receipt: Receipt, ledgers: Mapping[str, Ledger]) -> bool:
    """Whether one of these days had packets of its file, and has been deleted since."""
    segment = receipt.segment
    own = (ledgers[day] for day in receipt.other_days if day in ledgers)
    ends = segment.parent.days if segment.parent else ()
    earlier = (ledgers[day].ending_with(segment.head, identity) for day, identity in ends if day in ledgers)
    return not (all(holds(one, segment) for one in own) and all(earlier))


def find_clash(segment: Segment, ledgers: Mapping[str, Ledger]) -> Clash | None:
    """Return the longest, as far as the segment has been compared. `ledgers` must include that of 1970."""
    if UNTIMED_DAY not in ledgers:
        return None
    sharing = list(_sharing(segment, ledgers))
    found = (
        Clash(
            one.segment, packets, not lacks_a_day(one, ledgers) and all(n <= packets for _, n, _ in sharing)
        )
        for one, packets, is_rewritten in sharing
        if is_rewritten and (segment.has_untimed(packets) or _may_have_untimed(one.segment, packets))
    )
    return max(found, key=lambda one: (one.packets, one.is_all), default=None)


def _may_have_untimed(segment: Segment, packets: int) -> bool:
    """An earlier release didn't note it. A receipt of that release learns of copies from a re-send."""
    return segment.has_untimed(packets) or (segment.census.rule < COUNTING_RULE and bool(segment.other_forms))


def _sharing(segment: Segment, ledgers: Mapping[str, Ledger]) -> Iterator[tuple[Receipt, int, bool]]:
    """Yield each receipt that has some of a segment's packets, how many, and whether in another form."""
    for ledger in ledgers.values():
        found = [(ledger.index_of(fact.other), fact.shared, fact.rewritten) for fact in segment.comparisons]
        found.append((ledger.index_of(segment.key), segment.end, False))
        found.append((ledger.in_other_form(segment), segment.end, True))
        yield from ((ledger.receipts[at], n, form) for at, n, form in found if n and at is not None)
