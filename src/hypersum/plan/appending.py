"""The short way to judge a bundle's appends, which takes the plain ones and decides nothing on the others.

An append is *plain* if it goes on from the end of its file within one day, and its sample shows at once that
it is no copy or merge. `admission.judge` gives such an append the same receipt, and is asked about any other.
"""

from collections.abc import Collection, Iterator, Mapping, Sequence

import numpy as np

from hypersum.capture.sample import HOUR_US, MARK, US, Mark, Sample
from hypersum.errors import ChainEnded
from hypersum.plan.admission import Offer, require_parent
from hypersum.plan.day import Day
from hypersum.plan.ledger import Ledger
from hypersum.plan.odd_appends import has_only_repeated, is_odd
from hypersum.plan.receipt import Receipt, Segment
from hypersum.plan.retracted import Retracted
from hypersum.plan.strays import stray_hours
from hypersum.plan.tracks import notices


def plain_receipts(
    appends: Sequence[Segment],
    day: Day,
    ledgers: Mapping[str, Ledger],
    retracted: Sequence[Retracted],
    epoch: int,
    listed_taps: Collection[str],
) -> dict[int, Receipt]:
    """Return the receipts of the plain ones, by their places. No two of those begin alike.

    They are one tap's. `ledgers` has this day's, and those of their files' earlier days.
    `retracted` has the files that stand retracted from those.
    """
    ledger, days = ledgers[day.day], (day.day,)
    if day.off_site or day.neighbours or ledger.olds:
        return {}
    found, starts = dict[int, Receipt](), set[bytes]()
    own = {at: one for at, one in enumerate(appends) if one.days == days and _is_as_sent(one)}
    for at in _with_new_marks(own, ledger):
        segment = own[at]
        if any(file.begins_like(segment) for file in retracted) or not _has_parent(segment, ledgers):
            continue
        is_known = (
            segment.start in starts or ledger.relatives(segment) or ledger.index_of(segment.key) is not None
        )
        if is_known or any(notices(segment, ledgers)) or any(one.packets for one in segment.census.stated):
            continue
        census = segment.packed.census
        if has_only_repeated(segment, ledgers) or is_odd(segment, census.hours, ledger, listed_taps):
            continue
        found[at] = Receipt(
            segment, max(epoch, day.deleted), census.first, census.hours, segment.packed.rules
        )
        starts.add(segment.start)
    return found


def recorded_before(appends: Sequence[Segment], day: str, ledgers: Mapping[str, Ledger]) -> list[int]:
    """Return the places of those that an earlier try of their call has had recorded just as they are."""
    ledger = ledgers[day]
    known = ((at, one, ledger.index_of(one.key)) for at, one in enumerate(appends))
    pairs = ((at, one, ledger.receipts[index]) for at, one, index in known if index is not None)
    return [
        at
        for at, one, receipt in pairs
        if (receipt.segment.upload, receipt.tap, receipt.hours) == (one.upload, one.tap, one.census.hours)
        if one.days == (day,) and not receipt.resent and _has_parent(one, ledgers)
    ]


def _has_parent(append: Segment, ledgers: Mapping[str, Ledger]) -> bool:
    try:
        require_parent(Offer(append), ledgers)
    except ChainEnded:
        return False
    return True


def _is_as_sent(segment: Segment) -> bool:
    """Whether it is an append that nobody has had to compare, and that has no doubtful time."""
    census = segment.packed.census
    if not segment.parent or segment.comparisons or segment.trimmed or segment.holes or segment.old:
        return False
    has_strays = segment.strays_so_far or (len(census.hours) > 1 and stray_hours(census.hours))
    return not (has_strays or census.first_at_midnight or census.misread_form or segment.refusal)


def _with_new_marks(appends: Mapping[int, Segment], ledger: Ledger) -> Iterator[int]:
    """Yield those whose lowest mark no other capture of that second has, as in `Guard._scout`.

    A sample has every record below its last mark. So a low rank that is only once among all of theirs is new.
    """
    lowest = {at: Mark._make(MARK.unpack_from(marks)) for at, one in appends.items() if (marks := one.marks)}
    taps, seconds = {one.tap for one in appends.values()}, {mark.time_us // US for mark in lowest.values()}
    near = {at: ledger.receipts[at].segment for second in seconds for at in ledger.in_second(second, taps)}
    samples, known, below = list[Sample](), list[bytes](), 2**32
    for other in *near.values(), *appends.values():
        if not (sample := other.packed.census.sample) or sample.marks is None:
            return
        samples.append(sample)
        known.append(sample.marks)
        if not sample.is_complete:
            below = min(below, MARK.unpack_from(sample.marks, -MARK.size)[0])
    ranks = np.sort(np.frombuffer(b"".join(known), "<u4")[:: MARK.size // 4])
    sought = np.array([mark.rank for mark in lowest.values()], "<u4")
    counts = (ranks.searchsorted(sought, "right") - ranks.searchsorted(sought)).tolist()
    for (at, mark), count in zip(lowest.items(), counts, strict=True):
        census = appends[at].packed.census
        if mark.number < census.first or all(mark.time_us // HOUR_US != h.epoch_hour for h in census.hours):
            continue
        # Its own sample has it.
        if (count == 1 and mark.rank < below) or sum(one.has(mark) is not False for one in samples) == 1:
            yield at
