"""Common packets that two overlapping writers have stamped on different sides of a midnight.

No receipt of its own day has the pair of such a packet. So it is left out only if the other day adds that.
"""

from collections.abc import Iterable, Iterator, Mapping
from itertools import product

import numpy as np
from msgspec.structs import replace

from hypersum.capture import holes
from hypersum.capture.holes import Holes
from hypersum.capture.prints import Prints
from hypersum.plan.ledger import Ledger
from hypersum.plan.receipt import Common, Crossing, Segment
from hypersum.plan.spans import DAY_US


def crossings_of(ours: Prints, theirs: Prints) -> list[Crossing]:
    """Return those among some pairs."""
    days, its_days = ours["time_us"] // DAY_US, theirs["time_us"] // DAY_US
    at = np.flatnonzero((days != its_days) & (np.minimum(days, its_days) >= 0))  # Both must have a time.
    at = at[np.argsort(ours["number"][at])]
    pairs = np.column_stack([ours["number"][at], theirs["number"][at], days[at], its_days[at]])
    runs = np.split(pairs, 1 + np.flatnonzero((np.diff(pairs, axis=0) != (1, 1, 0, 0)).any(axis=1)))
    return [Crossing(len(run), *run[0].tolist()) for run in runs if len(run)]


def of_relatives(segment: Segment, ledgers: Iterable[Ledger]) -> Iterator[Common]:
    """Yield just the crossings that are known of a beginning which it shares with another capture."""
    for ledger, fact in product(ledgers, segment.comparisons):
        for common in ledger.commons.get(fact.other, ()):
            begun = (one for one in common.crossings if one.ours < fact.shared)
            if own := [replace(one, packets=min(one.packets, fact.shared - one.ours)) for one in begun]:
                yield Common(common.other, common.file, (), (), tuple(own))


def left_to(common: Common, day: int, ledgers: Mapping[int, Ledger]) -> Holes:
    """Return the common packets that a day's receipt leaves to the other file. Days go by their numbers.

    A day that isn't among the `ledgers` has left nothing to this one, or it would be a neighbour.
    """
    crossings = [one for one in common.crossings if one.our_day == day and one.their_day in ledgers]
    alike = common.ours if ledgers[day].index_of(common.other) is not None else ()
    apart = holes.joined((one.ours, one.ours + one.packets) for one in crossings)
    added = (hole for one in crossings for hole in _added(one, common.other, ledgers[one.their_day]))
    return holes.joined((*holes.without(alike, apart), *added))


def _added(crossing: Crossing, other: str, ledger: Ledger) -> Iterator[tuple[int, int]]:
    """Yield the ranges of those whose pairs are added by the other file's receipt in a ledger."""
    if (index := ledger.index_of(other)) is not None:
        pairs, shift = (crossing.theirs, crossing.theirs + crossing.packets), crossing.ours - crossing.theirs
        for first, end in holes.without((pairs,), ledger.receipts[index].segment.holes):
            yield first + shift, end + shift
