"""Whether there is room for the copies whose only use is to keep machines apart. No I/O.

A blob has two sets of homes: by machine, and by node, where it would lie if each node were a machine.
They differ for data of 0.6.0 or earlier, and for what was written while too few machines could take it.
The homes by machine are safer, but they may take more room, and no capture may expire early for that.
So they get only room that the disks can spare, and give it back before the disks are full.
"""

from collections import Counter
from collections.abc import Collection, Mapping, Sequence
from typing import cast

from msgspec import Struct

from hypersum.plan.stored import Stripe
from hypersum.protocol import volumes
from hypersum.protocol.api import NodeReport
from hypersum.protocol.placement import Homes
from hypersum.protocol.stripes import shard_size

MARGIN = 0.025  # Of a disk. Such copies leave it so much room for uploads.


class SpreadingRoom(Struct):
    """The room that one audit may give to such copies. It shrinks and grows with each decision."""

    margins: dict[str, int]  # By node, as is the room.
    room: dict[str, int]
    lends: bool

    @classmethod
    def of(
        cls, reports: Mapping[str, NodeReport], inflow: Mapping[str, int], *, lends: bool
    ) -> "SpreadingRoom":
        """`inflow` is the bytes that other audits have ordered. If it `lends` nothing, all is given back."""
        spares, frees = volumes.spare_shares(reports), volumes.free_shares(reports)
        margins = {n: int(MARGIN * (r.used_bytes + frees[n])) for n, r in reports.items()}
        return cls(margins, {n: int(spares[n]) - inflow.get(n, 0) - margins[n] for n in reports}, lends)

    def __post_init__(self) -> None:
        self.room = Counter(self.room)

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
        grows, room = len(new) > len(old), cast(Counter[str], self.room)
        held, lacking = _held_and_lacking(stripe, new, have)
        _, left = _held_and_lacking(stripe, old, have)
        if not grows and held:  # It has begun to move. Going back only shifts room, so that is a last resort.
            is_pressed = not self.lends and any(room[node] < 0 for node in held)
            if not is_pressed or any(size > room[node] for node, size in left.items()):
                return True
            room.subtract(left)
        elif not grows and any(node in answering for node in left):
            return True  # It needs a new copy either way.
        # A second margin keeps added copies from coming and going, and leaves room for those that only move.
        fits = all(size + grows * self.margins.get(node, 0) <= room[node] for node, size in lacking.items())
        if self.lends and fits and all(room[node] >= 0 for node in held):
            room.subtract(lacking)
            return True
        room.update(held)
        return False


def _beyond(homes: Homes, others: Homes) -> list[tuple[int, str]]:
    """Return each shard's number and node that is in `homes` and not in the `others`."""
    return [(index, node) for index, nodes in enumerate(homes) for node in nodes if node not in others[index]]


def _held_and_lacking(
    stripe: Stripe, copies: Sequence[tuple[int, str]], have: Sequence[Collection[str]]
) -> tuple[Counter[str], Counter[str]]:
    """Return by node the bytes of those of these copies that exist, and of those that don't."""
    held, lacking = Counter[str](), Counter[str]()
    for index, node in copies:
        (held if node in have[index] else lacking)[node] += shard_size(stripe.sizes, index)
    return held, lacking
