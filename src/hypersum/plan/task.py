"""The one kind of task: add these inputs over this key range.

A task is a pure function of immutable inputs, so its attempts are interchangeable.
"""

from collections.abc import Sequence

from msgspec import Struct

from hypersum.errors import InvariantError
from hypersum.matrix.summary import Floors, Summary
from hypersum.plan.cuts import Mark
from hypersum.plan.manifest import TileEntry
from hypersum.plan.stored import Ref

# A half-open run of the round's contributions: number 0 is the old snapshot, and the leaves follow.
Coverage = tuple[int, int]
OLD: Coverage = (0, 1)
HELD = ".held-"  # In the name of a partial that is stored nowhere.


class Input(Struct, frozen=True, array_like=True):
    """Stored cells with keys in [lo, hi), and what they are the sum of."""

    lo: bytes
    hi: bytes
    ref: Ref
    covers: Coverage
    data: bytes = b""  # A *carried* partial has its cells here, and is stored nowhere.
    tap: int = 0  # Of a leaf of the table: the number that its rows are stamped with as they are read.
    pushed_to: str = ""  # Of a leaf: the node that was probably sent its slice while its upload ran.

    @property
    def is_held(self) -> bool:
        """Whether it is a partial in its holder's memory, which was named before it had a size."""
        return HELD in self.ref.blob


class Order(Struct, frozen=True):
    """A task as its worker gets it."""

    day: str
    round_id: str
    lo: bytes
    hi: bytes
    inputs: tuple[Input, ...]
    tile_cells: int
    sample_stride: int
    final: bool  # Its tiles are summarised and made durable. A partial is neither.
    old: tuple[TileEntry, ...] = ()
    # For each old tile, how many of its layers stay. Without it they are all written again, as new tiles.
    kept: tuple[int, ...] = ()
    readers: int = 1  # About how many tasks will each read a slice of a partial.
    floors: Floors = {}  # The top lists of its tiles' summaries end at these.
    has_lists: bool = False  # The lead has the last top lists of its keys, so it needs only what changes.
    is_open: bool = (
        True  # Its period is expected to gain more cells, so the tiles that it writes get indexes.
    )
    cuts: tuple[bytes, ...] = ()  # A partial with these is carried, and none of its blocks lies across one.
    held: Ref | None = None  # Such a partial stays in its worker's memory instead, under this name.
    is_burst: bool = False  # Its leaves' gatherers have much to hand on, and are waited for.


class Result(Struct, frozen=True):
    tiles: tuple[TileEntry, ...] = ()
    summaries: tuple[Summary, ...] = ()  # One for each tile, unless they are partials.
    marks: tuple[Mark, ...] = ()
    lost: Ref | None = None  # Instead of all that: an input of which no copy answered.
    silent: bool = False  # Some holder of it didn't answer at all, and may only be busy.
    data: bytes = b""  # Of a carried partial, whose `marks` are then those of all its blocks.


def ranges_of(orders: Sequence[Order]) -> list[tuple[bytes, bytes]]:
    """Return the unbroken runs of keys that they cover together."""
    ranges = list[tuple[bytes, bytes]]()
    for order in sorted(orders, key=lambda order: order.lo):
        lo, hi = ranges.pop() if ranges and order.lo <= ranges[-1][1] else (order.lo, order.hi)
        ranges.append((lo, max(hi, order.hi)))
    return ranges


def refuse_overlap(inputs: Sequence[Input]) -> None:
    """Raise if any key could get one contribution from two inputs."""
    inputs = sorted(inputs, key=lambda one: one.covers)
    for index, one in enumerate(inputs):
        for other in inputs[index + 1 :]:
            if other.covers[0] >= one.covers[1]:
                break
            if one.lo < other.hi and other.lo < one.hi:
                raise InvariantError(f"{one.ref.blob} and {other.ref.blob} would count packets twice")
