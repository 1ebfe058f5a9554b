"""Before a large round, each node adds up its own leaves of each hour.

Every band reads a slice of every leaf, so without this a full day would cost bands times pieces in reads.
It is best effort: leaves whose sum doesn't come are added as they are.
"""

from collections import defaultdict
from collections.abc import Iterator, Sequence

from hypersum.matrix.keys import FIRST, LAST
from hypersum.plan.bands import Shape
from hypersum.plan.stored import LeafEntry
from hypersum.plan.task import Input, Order, Result

MIN_LEAVES_A_NODE = 16  # A close has about five, whose slices have been pushed already.
MAX_TILES = 2  # A sum has at most this many tiles' cells, which bounds a node's memory.

Group = tuple[LeafEntry, ...]


def are_many(leaves: Sequence[LeafEntry], nodes: int) -> bool:
    return len(leaves) >= MIN_LEAVES_A_NODE * nodes


def groups_to_sum(leaves: Sequence[LeafEntry], nodes: int, shape: Shape) -> list[Group]:
    """Return groups of leaves that each lie on one node and are of one hour."""
    if not are_many(leaves, nodes):
        return []
    alike: dict[tuple[tuple[str, ...], int], list[LeafEntry]] = defaultdict(list)
    for leaf in leaves:
        alike[leaf.ref.holders, leaf.epoch_hour].append(leaf)
    return [group for own in alike.values() for group in _bounded(own, shape) if len(group) > 1]


def _bounded(leaves: Sequence[LeafEntry], shape: Shape) -> Iterator[Group]:
    start = cells = 0
    for at, leaf in enumerate(leaves):
        if at - start == shape.fan_in or cells + leaf.cells > MAX_TILES * shape.tile_cells:
            yield tuple(leaves[start:at])
            start, cells = at, 0
        cells += leaf.cells
    yield tuple(leaves[start:])


def order_of(group: Group, day: str, round_id: str, shape: Shape) -> Order:
    inputs = tuple(Input(FIRST, LAST, leaf.ref, (n, n + 1), tap=leaf.tap) for n, leaf in enumerate(group, 1))
    return Order(day, round_id, FIRST, LAST, inputs, MAX_TILES * shape.tile_cells, shape.sample_stride, False)


def sum_of(group: Group, result: Result) -> LeafEntry | None:
    if len(result.tiles) != 1:
        return None
    [tile], samples = result.tiles, sorted(key for leaf in group for key in leaf.samples)
    count = len(samples) * tile.cells // sum(leaf.cells for leaf in group)
    kept = tuple(samples[(2 * at + 1) * len(samples) // (2 * count)] for at in range(count))
    return LeafEntry(group[0].epoch_hour, tile.ref, tile.cells, kept, group[0].kind)
