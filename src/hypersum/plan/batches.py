"""When a round may add a batch's summed leaves in place of its members'. No I/O.

A *batch* is the appends of one bundle that lie in one day. Each member has its own receipt, but no leaves of
its own. Nothing can be taken out of a sum, so a round that doesn't add just all the members' packets counts
again those that it needs. See journal/coordinator-batches.md.
"""

from collections import defaultdict
from collections.abc import Callable, Iterable
from typing import NamedTuple

from hypersum.capture.census import Kind
from hypersum.plan.receipt import Receipt
from hypersum.plan.stored import LeafEntry, Ref


class WholeBatch(NamedTuple):
    places: list[int]  # Those of its members, as the caller numbers them.
    members: list[Receipt]
    leaves: list[LeafEntry]  # Of one kind.


def whole_batches(
    receipts: Iterable[tuple[int, Receipt, int]], kind: Kind, trusts: Callable[[Ref], bool]
) -> list[WholeBatch]:
    """Return those whose leaves are the sum of their members. Each receipt has its place and first packet."""
    found = defaultdict[tuple[str, str], WholeBatch](lambda: WholeBatch([], [], []))
    for place, receipt, first in receipts:
        segment = receipt.segment
        adds_all = first == receipt.first == segment.packed.census.first and not segment.holes
        # A receipt without hours only brings news of a member to another day.
        if (batch := segment.batch) and adds_all and receipt.hours and not receipt.resent:
            own = found[batch.leaves[0].ref.blob, segment.tap]
            own.places.append(place)
            own.members.append(receipt)
    for own in found.values():
        if (batch := own.members[0].segment.batch) and batch.members == len(own.members):
            own.leaves.extend(leaf for leaf in batch.leaves if leaf.kind is kind)
    return [own for own in found.values() if own.leaves and all(trusts(leaf.ref) for leaf in own.leaves)]
