"""What a scan is, and what it answers. `scanning.py` runs it.

A *scan* reads some ranges of keys from a few tiles, and applies a *recipe* to their cells: which to select,
and how to reduce them. It holds a few tiles' worth of cells: given more, it answers with the keys at which
to split it instead.

A scan of links may read them from a table. It is then split only between links, so each has its whole sum
before any threshold or ranking. The rows of a link that fills many tiles are added up as they come.
"""

from collections.abc import Iterable, Sequence
from itertools import chain
from typing import Annotated, Any

import msgspec
from msgspec import Meta, Struct

from hypersum.analysis.hunt.survey import Survey
from hypersum.analysis.hunt.traffic import Describe
from hypersum.analysis.jobs.grouping import GroupTable, Regroup
from hypersum.analysis.jobs.job import pack, unpack
from hypersum.analysis.jobs.key_spans import Span
from hypersum.analysis.jobs.reductions import (
    Bin,
    Compare,
    Pair,
    Reduction,
    Sight,
    Summarize,
    Tabulate,
    Take,
    Tally,
    Total,
)
from hypersum.analysis.jobs.row_choice import RowChoice
from hypersum.analysis.shared.addresses import Addresses
from hypersum.analysis.shared.selection import Count, Filter, Rollup
from hypersum.analysis.shared.times import MAX_DAYS
from hypersum.errors import HypersumError
from hypersum.matrix.cells import Cells
from hypersum.matrix.keys import Section, is_narrow
from hypersum.plan.merging import HARD
from hypersum.plan.stored import Ref

Reductions = (
    Take | Pair | Summarize | Total | Tally | Tabulate | Bin | Compare | Sight | Regroup | Survey | Describe
)

SCAN_CELLS = 4_000_000  # Two tiles: 64 MB of IPv4, or 160 MB of IPv6.
MAX_SLICES = 1024  # Each may add a block to SCAN_CELLS. Of more, a scan keeps only the cells that it needs.
MAX_LAYERS = 1 + HARD.additions  # Of one tile, whose additions don't count towards MAX_SLICES.
MAX_SCANS, MAX_ROOM = 4096, 1 << 26  # In one job.
LIGHT_BYTES = 1 << 18


class Apart(Reduction[tuple[bytes, ...]], frozen=True):
    """Another reduction's encoded result for each layer, or nothing for an empty one.

    The hours of one table are reduced like this, so that its tiles are read once.
    """

    each: Reductions
    layers: Count

    def apply(self, layers: Sequence[Cells]) -> tuple[bytes, ...]:
        return tuple(pack(self.each.apply([layer])) if layer else b"" for layer in layers)

    @property
    def is_bounded(self) -> bool:
        return self.each.is_bounded

    @property
    def answer_bytes(self) -> int:
        return self.each.answer_bytes * (self.layers if self.is_bounded else 1)

    def is_small(self, result: bytes) -> bool:
        return False

    def merge(self, results: Iterable[tuple[bytes, ...]], section: Section) -> tuple[bytes, ...]:
        each: Reduction[Any] = self.each
        layers = ([unpack(one, each.result()) for one in own if one] for own in zip(*results, strict=True))
        return tuple(pack(each.merge(own, section)) if own else b"" for own in layers)


class Recipe(Struct, frozen=True):
    """What all scans of a sweep do: add each layer's tiles, select as `Selection` describes, and reduce."""

    section: Section
    reduction: Reductions | Apart
    filter: Filter = Filter()
    rollup: Rollup = Rollup()
    min_packets: Count = 1
    only_new: bool = False  # The last layer is not reduced: its links are dropped from the others.
    # With this, the second half of the layers is read in the other orientation, and added to the first. It
    # picks the cells of either as they were sent, and `filter` then picks among those of the sum.
    mirrored: Filter | None = None
    groups: GroupTable | None = None  # The columns are added up by these, as a roll-up does by prefixes.
    choices: tuple[RowChoice, ...] = ()  # Tiles name theirs by its number from 1, or by 0 if they need none.

    def __post_init__(self) -> None:
        if not self.section.has_links:
            is_known = self._each == Take() or (self.section.in_table and self._each.reads_rows)
            if not is_known or self.only_new or self.mirrored or self.groups:
                raise HypersumError("the table's rows can only be taken as they are")
        for addresses in filter(None, msgspec.structs.astuple(self.filter)):
            addresses.require_sendable()

    @property
    def _each(self) -> Reduction[Any]:
        return self.reduction.each if isinstance(self.reduction, Apart) else self.reduction

    @property
    def only_adds_up(self) -> bool:
        """Whether its answer is the same whichever links have the packets that pass the filter."""
        return self._each == Total() and self.min_packets <= 1 and not (self.only_new or self.mirrored)

    @property
    def keeps_links_whole(self) -> bool:
        """Whether it reduces the table's rows, so that its scans are cut between links and have no edges.

        A link with more rows than a scan may hold is an edge all the same, with only its lower ports.
        """
        return self.section.in_table and self._each.reads_rows

    @property
    def most_cells(self) -> int:
        # A survey fetches a slice of every hour, so its scans are large: 160 MB with the days' sums.
        if isinstance(self.reduction, Survey) and self.section.has_links and self.section.words == 1:
            return SCAN_CELLS * 3 // 2
        return SCAN_CELLS

    def sections(self, layers: int) -> list[Section]:
        """Return the section that each layer is read from."""
        turned = [self.section.transposed] * (layers // 2) if self.mirrored else []
        return [self.section] * (layers - len(turned)) + turned

    def stored(self, section: Section, choice: int) -> Section:
        """Return the section in which tiles with that choice have a layer's cells."""
        return self.choices[choice - 1].section(section) if choice else section


class Scan(Struct, frozen=True, array_like=True):
    """Some neighbouring ranges of keys, and each layer's tiles in them."""

    spans: Annotated[tuple[Span, ...], Meta(min_length=1, max_length=MAX_SLICES)]
    layers: Annotated[tuple[tuple[Ref, ...], ...], Meta(min_length=1, max_length=2 * MAX_DAYS)]
    rows: Addresses | None = None  # Those that are wanted, unless one span is exactly those.
    choices: tuple[tuple[int, ...], ...] = ()  # Of each tile of each layer, if any has one.
    cells: int = 0  # About how many it decodes,
    size: int = 0  # and their bytes.
    follows: bool = False  # It goes on where the scan before it in its job ends, so their results can merge.

    @property
    def is_narrow(self) -> bool:
        return all(is_narrow(*span) for span in self.spans)

    @property
    def is_light(self) -> bool:
        """Whether it takes less than handing it to another process would."""
        return self.is_narrow or sum(ref.size for ref in chain(*self.layers)) < LIGHT_BYTES


class Edge(Struct, frozen=True, array_like=True, tag=True):
    """What a scan holds of a rolled-up row, or of a link's rows, that may go on in its neighbour.

    It has a tile for each layer.
    """

    row: bytes
    layers: tuple[bytes, ...]


Found = Edge | bytes  # The bytes are a reduction's encoded result.


def size_of(found: Found) -> int:
    return sum(map(len, found.layers)) if isinstance(found, Edge) else len(found)


class Answer(Struct, frozen=True, array_like=True):
    """It has at most one of these."""

    found: tuple[Found, ...] = ()  # In key order.
    cuts: tuple[bytes, ...] = ()  # Where to split a scan that has too many cells.
    withheld_bytes: int = 0  # The size of what was found, if the job had no room for it.
