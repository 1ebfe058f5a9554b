"""Keeps a capture of format 1 from counting again in another form, if it has gone before it got an identity.

Its receipt knows it only by its bytes. So any file of its time may be the same capture, and needs its
sender's word. Later receipts have identities, and no file is refused for its time beside those.
"""

from collections.abc import Collection, Mapping

from hypersum.capture.census import HourCount
from hypersum.errors import Refused
from hypersum.plan.offers import SEPARATE, Around, Offer, is_kept
from hypersum.plan.receipt import Receipt

ROTATION_S = 2  # A tap's consecutive files may share this much time.


def require_other_time(
    offer: Offer, receipts: Mapping[str, Receipt], around: Around, listed_taps: Collection[str]
) -> None:
    """Refuse a whole file that would add records in the time of such a capture, unless it begins with it."""
    own = offer.segment
    known = {fact.other for fact in own.comparisons if fact.shared}
    for name, new in () if own.parent else receipts.items():
        day, ledger = around[name]
        gone = (at for at in ledger.olds if new.hours and not is_kept(day, ledger, at, offer.findings))
        for old in (ledger.receipts[at].segment for at in gone):
            are_observers = own.tap != old.tap and own.tap in listed_taps and old.tap in listed_taps
            if old.key not in known and not are_observers and _meet(new.hours, old.census.hours):
                raise Refused(
                    f"it covers the same time as {old.origin} (receipt {old.id}), which release 0.4.0 or an "
                    "earlier one took, and which is no longer kept to compare with: if it is a copy of that "
                    f"file, it has been counted already. {SEPARATE}"
                )


def _meet(ours: tuple[HourCount, ...], theirs: tuple[HourCount, ...]) -> bool:
    """Whether two have more time in common than rotations have, or one has no other."""
    if not theirs:
        return False
    spans = [(hours[0].first_s, hours[-1].last_s) for hours in (ours, theirs)]
    first_s, last_s = max(first for first, _ in spans), min(last for _, last in spans)
    return last_s - first_s > ROTATION_S or (first_s, last_s) in spans
