"""A tap's files that are counted under another tap's name, since that one sent them first.

They have no receipt of their own, so a day notes them. The tap's later files can then leave out an overlap.
"""

from collections.abc import Collection, Iterable

from hypersum.capture import holes
from hypersum.capture.holes import Holes
from hypersum.plan.day import Day
from hypersum.plan.ledger import Ledger
from hypersum.plan.offers import Around, Offer
from hypersum.plan.receipt import Common, Receipt
from hypersum.plan.sharing import MayRepeat


def unnoted(offer: Offer, around: Around, listed_taps: Collection[str]) -> dict[str, Receipt]:
    """Return, by day and as its own tap's, the receipts that have a file under another tap's name.

    A listed tap's file is its own observation, whoever sends it again.
    """
    own, found = offer.segment, dict[str, Receipt]()
    for name, (day, ledger) in () if own.parent or offer.restored else around.items():
        if (index := ledger.index_of(own.key)) is None or (own.tap, own.key) in day.duplicates:
            continue
        equal = ledger.receipts[index]
        if equal.tap not in (own.tap, *listed_taps) and not (
            equal.segment.separate or offer.separate or day.expired
        ):
            found[name] = equal.credited_to(own.tap)
    return found


def also_sent_by(tap: str, day: Day, ledger: Ledger) -> set[int]:
    """Return the indexes of other taps' receipts whose files a tap has sent too."""
    indexes = (ledger.index_of(key) for sender, key in day.duplicates if sender == tap)
    return {index for index in indexes if index is not None}


def _added(receipt: Receipt, ranges: Holes) -> int:
    return holes.size(
        holes.without(holes.within(ranges, receipt.first, receipt.segment.end), receipt.segment.holes)
    )


def require_counted_once(name: str, equal: Receipt, commons: Iterable[Common], ledger: Ledger) -> None:
    """Refuse a duplicate that shows two of a day's files to be one tap's, if both add their overlap."""
    for common in commons:
        if (index := ledger.index_of(common.other)) is None:
            continue
        other, apart = ledger.receipts[index], sum(one.packets for one in common.crossings)
        if _added(equal, common.ours) + _added(other, common.theirs) > holes.size(common.ours) + apart:
            raise MayRepeat(
                f"it has been counted under another tap's name (receipt {equal.id}), so its overlap with "
                f"{other.segment.origin} has counted twice: delete {name}, and send this tap's files before "
                "any copies. To leave the day as it is, give --separate"
            )
