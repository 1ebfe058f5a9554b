"""Whether there is room for the copies whose only use is to keep machines apart. No I/O.

A blob has two sets of homes: by machine, and by node, where it would lie if each node were a machine.
They differ for data of 0.6.0 or earlier, and for what was written while too few machines could take it.
The homes by machine are safer, but they may take more room, and no capture may expire early for that.
So they get only room that the disks can spare, and give it back before the disks are full.
"""

from collections import Counter
from collections.abc import Collection, Mapping, Sequence

from hypersum.plan.stored import Stripe
from hypersum.protocol import volumes
from hypersum.protocol.api import NodeReport
from hypersum.protocol.placement import Homes
from hypersum.protocol.stripes import shard_size

MARGIN = 0.025  # Of a disk. Such copies leave it so much room for uploads.


class SpreadingRoom:
    """The room that one audit may give to such copies. It shrinks and grows with each decision."""

    def __init__(self, reports: Mapping[str, NodeReport], inflow: Mapping[str, int], *, lends: bool) -> None:
        """`inflow` is the bytes that other audits have ordered. If it `lends` nothing, all is given back."""
        spares, frees, self._lends = volumes.spare_shares(reports), volumes.free_shares(reports), lends
        self._margins = Counter({n: int(MARGIN * (r.used_bytes + frees[n])) for n, r in reports.items()})
        self._room = Counter({n: int(spares[n]) - inflow.get(n, 0) - self._margins[n] for n in reports})

    def spreads(
        self,
        stripe: Stripe,
        by_machine: Homes,
        by_node: Homes,
        have: Sequence[Collection[str]],
        answering: Collection[str],
    ) -> bool:
        """Return whether a blob, whose shards these nodes `have`, belongs at its homes by machine."""
        new, old = _beyond(by_machine, by_node), _beyond(by_node, by_machine)
        grows = len(new) > len(old)
        lacking, held = Counter[str](), Counter[str]()
        for index, node in new:
            (held if node in have[index] else lacking)[node] += shard_size(stripe.sizes, index)
        if not grows and (held or any(node not in have[i] and node in answering for i, node in old)):
            return (
                True  # It has begun to move, or needs a new copy either way. Its homes by node save no room.
            )
        # A second margin keeps added copies from coming and going, and leaves room for those that only move.
        fits = all(size + grows * self._margins[node] <= self._room[node] for node, size in lacking.items())
        if self._lends and fits and all(self._room[node] >= 0 for node in held):
            self._room.subtract(lacking)
            return True
        self._room.update(held)
        return False


def _beyond(homes: Homes, others: Homes) -> list[tuple[int, str]]:
    """Return each shard's number and node that is in `homes` and not in the `others`."""
    return [(index, node) for index, nodes in enumerate(homes) for node in nodes if node not in others[index]]
