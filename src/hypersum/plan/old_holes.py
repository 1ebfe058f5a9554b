"""The records that releases 0.8.0 and 0.9.0 left out of a file, since another file of its tap had them too.

What a receipt leaves out are its *holes*, and a `Common` names the other file. No upload gets a new hole, but
the stored ones stay, so that their days keep their totals. See journal/counting-records.md.
"""

from collections import defaultdict
from collections.abc import Iterable, Iterator

from hypersum.capture import holes
from hypersum.capture.holes import Holes
from hypersum.plan.ledger import Ledger
from hypersum.plan.receipt import Receipt, Segment


def inherited(segment: Segment, first: int, ledger: Ledger) -> Holes:
    """Return the holes of the beginning that others add. If those are lost, it is added in their place."""
    found = ((ledger.index_of(fact.other), min(fact.shared, first)) for fact in segment.comparisons)
    own = ((ledger.receipts[at].segment.holes, end) for at, end in found if at is not None)
    return holes.joined(hole for theirs, end in own for hole in holes.within(theirs, segment.first, end))


def resting_on(lost: Iterable[Receipt], ledger: Ledger) -> Iterator[tuple[Receipt, int]]:
    """Yield the other receipts that leave packets to these, and how many at most."""
    keys, ranges = {one.segment.key for one in lost}, defaultdict[int, list[tuple[int, int]]](list)
    for common in (one for key in keys for one in ledger.commons.get(key, ())):
        if common.other not in keys and (index := ledger.index_of(common.other)) is not None:
            ranges[index] += common.theirs
    for index, own in sorted(ranges.items()):
        left = (receipt := ledger.receipts[index]).segment.holes
        if packets := sum(holes.size(holes.within(left, *one)) for one in holes.joined(own)):
            yield receipt, packets
