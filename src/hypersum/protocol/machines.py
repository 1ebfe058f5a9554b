"""How many machines can be lost, whichever they are, before data is lost or the catalog stops. No I/O."""

from collections import Counter
from collections.abc import Collection, Iterable, Sequence
from itertools import accumulate, combinations

from hypersum.protocol.api import Member
from hypersum.protocol.placement import PARITY, Layout


def survived(layout: Layout, places: Sequence[Collection[str]], needed: int) -> int:
    """Return that number, up to two, for a blob that needs so many of the shards on these nodes."""
    members = layout.members
    shards = [{members[node].machine for node in nodes} for nodes in places if nodes]
    machines = set[str]().union(*shards)
    if len(places) == 1 or len(machines) == len(shards) == sum(map(len, shards)):  # As nearly all are.
        return max(0, min(PARITY, len(machines) - needed))
    for count in range(1, PARITY + 1):
        losses = map(set, combinations(machines, min(count, len(machines))))
        if any(sum(not shard <= lost for shard in shards) < needed for lost in losses):
            return count - 1
    return PARITY


def most_survived(layout: Layout, down: Collection[str]) -> int:
    """Return what that number would be with the data spread over the nodes in service that are up."""
    return max(0, min(PARITY, len({m.machine for m in layout.ring if m.id not in down}) - 1))


def catalog_survived(control: Iterable[Member]) -> int:
    """Return how many machines can be lost with a majority of these control nodes left."""
    counts = sorted(Counter(member.machine for member in control).values(), reverse=True)
    return sum(2 * lost < sum(counts) for lost in accumulate(counts))
