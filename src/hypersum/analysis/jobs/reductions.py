"""What a scan can do with the cells of a key range, so that only a small result crosses the network.

A reduction is a pure function of one `Cells` for each layer of the scan. A range may begin or end
inside a row, so a reduction that judges rows always reports the first and the last.
"""

from collections.abc import Iterable, Iterator, Sequence
from itertools import zip_longest
from typing import Annotated, ClassVar, Generic, Literal, TypeVar

import numpy as np
from msgspec import Meta, Struct
from msgspec.structs import astuple
from numpy.typing import NDArray

from hypersum.analysis.jobs.job import unpack
from hypersum.analysis.shared import rows as row_ops
from hypersum.analysis.shared.addresses import Words
from hypersum.analysis.shared.rows import Rows, largest, rows_of, table
from hypersum.analysis.shared.selection import Count, Lengths
from hypersum.matrix.add import sum_tiles
from hypersum.matrix.cells import MORE_VALUES, Cells, add, concatenate, transpose
from hypersum.matrix.keys import FIRST, LAST, Section
from hypersum.matrix.summarize import summarize
from hypersum.matrix.summary import Summary, merge
from hypersum.matrix.table import NO_HOUR, last_words
from hypersum.matrix.tile import block_index, decode, encode
from hypersum.plan.manifest import SHORT_TOP
from hypersum.plan.pages import shortened

R = TypeVar("R")

MAX_TOP = 100_000
TILE_BYTES = 8 << 20  # A full tile, encoded.
_ARRAY_BYTES = 48 << 20  # The same as arrays.
_ENTRY_BYTES = 48
# Smaller results are merged, since each would cost the reader more than its cells do.
SMALL_BYTES, SMALL_CELLS = 1 << 15, 1 << 15
Top = Annotated[int, Meta(ge=1, le=MAX_TOP)]


class Reduction(Struct, Generic[R], frozen=True, tag=True):
    reads_rows: ClassVar[bool] = False  # Whether it takes the table's rows or minutes, in place of links.
    tells_taps_apart: ClassVar[bool] = True

    def apply(self, layers: Sequence[Cells]) -> R:
        raise NotImplementedError

    @property
    def is_bounded(self) -> bool:
        """Whether the result for many ranges is no larger than that for one."""
        return False

    def merge(self, results: Iterable[R], section: Section) -> R:
        """Return the result for neighbouring ranges together, from theirs in key order."""
        raise NotImplementedError

    def is_small(self, result: bytes) -> bool:
        """Tiles are judged by their cells too, since a scan in address order encodes to next to nothing."""
        if len(result) >= SMALL_BYTES:
            return False
        return self.result() is not Piece or cells_in(unpack(result, Piece).tiles) < SMALL_CELLS

    @property
    def answer_bytes(self) -> int:
        """About the most that a result takes, which decides how many are first asked for."""
        return 1 << 16

    @classmethod
    def result(cls) -> type[R]:
        return cls.__orig_bases__[0].__args__[0]  # type: ignore[attr-defined,no-any-return]


class Piece(Struct, frozen=True, array_like=True):
    """The sum of some tiles, with keys in [lo, hi)."""

    tiles: tuple[bytes, ...]
    lo: bytes = FIRST
    hi: bytes = LAST

    def cells(self) -> Iterator[Cells]:
        """Chunks in key order, none of them empty."""
        if len(self.tiles) == 1:
            return decode(self.tiles[0], self.lo, self.hi)
        return sum_tiles(self.tiles, self.lo, self.hi)


def cells_in(tiles: Iterable[bytes]) -> int:
    """Count without decoding."""
    return sum(block.cells for tile in tiles for block in block_index(tile))


def batched(chunks: Iterable[Cells]) -> Iterator[Cells]:
    """Join small chunks of one section, since each costs more to handle than its cells do."""
    batch, held = list[Cells](), 0
    for chunk in chunks:
        batch.append(chunk)
        if (held := held + len(chunk)) >= SMALL_CELLS:
            yield concatenate(batch)
            batch, held = [], 0
    if held:
        yield concatenate(batch)


class Take(Reduction[Piece], frozen=True):
    """The cells themselves, or only the `top` largest."""

    top: Top | None = None

    @property
    def answer_bytes(self) -> int:
        return self.top * _ENTRY_BYTES if self.top else TILE_BYTES

    def apply(self, layers: Sequence[Cells]) -> Piece:
        cells = layers[0]
        if self.top is not None:
            kept = largest(cells.counts, self.top)
            cells = Cells(cells.section, cells.keys[kept], cells.counts[kept])
        return Piece((encode([cells]),))

    @property
    def is_bounded(self) -> bool:
        return self.top is not None

    def merge(self, results: Iterable[Piece], section: Section) -> Piece:
        chunks = (cells for piece in results for cells in piece.cells())
        if self.top is None:
            return Piece((encode(batched(chunks)),))
        return self.apply([concatenate(held)]) if (held := list(chunks)) else Piece(())


class Pair(Take, frozen=True):
    """Rows as the table has them, from a layer of packets and then one of bytes for each of some hours."""

    hours: tuple[Annotated[int, Meta(ge=0, le=NO_HOUR)], ...] = ()

    def apply(self, layers: Sequence[Cells]) -> Piece:
        section, rows = layers[0].section.rows, []
        for hour, packets, sizes in zip(self.hours, layers[::2], layers[1::2], strict=True):
            more = np.zeros((len(packets), MORE_VALUES), np.uint64)
            # A link of no bytes has no cell among them.
            at = row_ops.find(sizes.keys, packets.keys)[1] if len(sizes) < len(packets) else slice(None)
            more[at, 0], words = sizes.counts, np.full(len(packets), last_words(section, time=hour))
            rows.append(Cells(section, np.column_stack([packets.keys, words]), packets.counts, more))
        return Piece((encode([add(rows)]),))


class Summarize(Reduction[Summary], frozen=True):
    top: Top = SHORT_TOP  # Longer top lists take longer to merge than a tile does to scan.

    def apply(self, layers: Sequence[Cells]) -> Summary:
        return summarize(layers[:1], self.top)

    @property
    def is_bounded(self) -> bool:
        return True

    def merge(self, results: Iterable[Summary], section: Section) -> Summary:
        return shortened(merge(results), self.top)


class Total(Reduction[int], frozen=True):
    """The sum of the cells. The table's rows need not be added up by link for it."""

    @property
    def answer_bytes(self) -> int:
        return _ENTRY_BYTES

    def apply(self, layers: Sequence[Cells]) -> int:
        counts = layers[0].counts
        return (int((counts >> np.uint64(32)).sum()) << 32) + int(
            counts.astype(np.uint32).sum(dtype=np.uint64)
        )

    @property
    def is_bounded(self) -> bool:
        return True

    def merge(self, results: Iterable[int], section: Section) -> int:
        return sum(results)


class Tally(Reduction[Rows], frozen=True):
    """Every row's packets and degree, or only those of rows that may be among the `top`."""

    top: Top | None = None
    by: Literal["packets", "degree"] = "packets"
    among: Count = 0  # How many rows the filter leaves at most, if that is known.

    @property
    def answer_bytes(self) -> int:
        rows = self.top or -(-self.among // 16)  # Where scans are many, none has more than that share.
        return min(rows * _ENTRY_BYTES, _ARRAY_BYTES) or _ARRAY_BYTES

    def apply(self, layers: Sequence[Cells]) -> Rows:
        return self._kept(rows_of(layers[0]))

    @property
    def is_bounded(self) -> bool:
        return self.top is not None

    def merge(self, results: Iterable[Rows], section: Section) -> Rows:
        return self._kept(row_ops.concatenate(list(row_ops.joined(results))))

    def _kept(self, rows: Rows) -> Rows:
        if self.top is None or len(rows) <= 2:
            return rows
        inner = largest(getattr(rows, self.by)[1:-1], self.top) + 1
        return rows[np.concatenate([[0], inner, [len(rows) - 1]])]


class Sight(Reduction[Words], frozen=True):
    """A line for each row: its address, its packets and degree in all layers, its first and last layer."""

    groups: Count = 0  # If the columns are so many groups, each of those has a line instead.

    @property
    def answer_bytes(self) -> int:
        return self.groups * _ENTRY_BYTES or TILE_BYTES // 64

    def apply(self, layers: Sequence[Cells]) -> Words:
        filled = {n: transpose(cells) if self.groups else cells for n, cells in enumerate(layers) if cells}
        rows = rows_of(add(list(filled.values())))
        first, last = np.full((2, len(rows)), max(filled), np.uint64)
        for n, cells in filled.items() if len(filled) > 1 else ():
            at = row_ops.find(rows_of(cells).addresses, rows.addresses)[1]
            first[at], last[at] = np.minimum(first[at], n), n
        return np.column_stack([rows.addresses, rows.packets, rows.degree, first, last])

    @property
    def is_bounded(self) -> bool:
        return self.groups > 0

    def merge(self, results: Iterable[Words], section: Section) -> Words:
        return row_ops.sightings_added(list(results))


class Tabulate(Reduction[Rows], frozen=True):
    """A table of every row, or of every prefix of rows, in every layer. It is meant for a few."""

    prefixes: Lengths = Lengths()

    def apply(self, layers: Sequence[Cells]) -> Rows:
        bits = self.prefixes.bits(layers[0].section.address_size)
        rows = list(map(rows_of, layers))
        if len(rows) == 1 and self.prefixes == Lengths():
            return Rows(rows[0].addresses, rows[0].packets[:, None], rows[0].degree[:, None])
        mask = row_ops.mask_of(rows[0].addresses.shape[1], bits)
        return table([own.addresses & mask for own in rows], bits, layers)

    def merge(self, results: Iterable[Rows], section: Section) -> Rows:
        return Tally().merge(results, section)


class Histogram(Struct, frozen=True, array_like=True):
    counts: tuple[int, ...] = ()  # Entry i counts the values in [2**i, 2**(i + 1)).
    largest: int = 0

    @classmethod
    def of(cls, values: NDArray[np.integer]) -> "Histogram":
        """None of the values may be zero."""
        counts, above = list[int](), values
        while len(above):  # Most values are small, so each pass has far fewer than the last.
            higher = above[above >> len(counts) > 1]
            counts.append(len(above) - len(higher))
            above = higher
        return cls(tuple(counts), int(values.max(initial=0)))

    def __add__(self, other: "Histogram") -> "Histogram":
        counts = map(sum, zip_longest(self.counts, other.counts, fillvalue=0))
        return Histogram(tuple(counts), max(self.largest, other.largest))


class Binned(Struct, frozen=True, array_like=True):
    cells: Histogram
    packets: Histogram  # Of the rows but for `ends`, as is the next.
    degrees: Histogram
    ends: Rows


class Bin(Reduction[Binned], frozen=True):
    """How many cells and rows there are of each size."""

    def apply(self, layers: Sequence[Cells]) -> Binned:
        rows = rows_of(layers[0])
        counted = layers[0].counts, rows.packets[1:-1], rows.degree[1:-1]
        cells, packets, degrees = map(Histogram.of, counted)
        return Binned(cells, packets, degrees, rows[np.unique([0, len(rows) - 1])])

    @property
    def is_bounded(self) -> bool:
        return True

    def merge(self, results: Iterable[Binned], section: Section) -> Binned:
        parts = list(results)
        ends = row_ops.concatenate(list(row_ops.joined(part.ends for part in parts)))
        return Binned(
            sum((part.cells for part in parts), Histogram()),
            sum((part.packets for part in parts), Histogram.of(ends.packets[1:-1])),
            sum((part.degrees for part in parts), Histogram.of(ends.degree[1:-1])),
            ends[np.unique([0, len(ends) - 1])],
        )


class Changes(Struct, frozen=True, array_like=True):
    keys: Words
    now: Words
    before: Words
    matched: int  # Before `top` was applied.


_Length = Annotated[int, Meta(ge=1, le=1 << 26)]


class Compare(Reduction[Changes], frozen=True):
    """The cells whose counts differ between two layers, of which one has at least `min_packets`."""

    new: bool = False  # Only cells that the second layer lacks,
    gone: bool = False  # or that the first lacks.
    min_packets: Count = 1
    top: Top | None = None
    lengths: tuple[_Length, _Length] = (1, 1)  # Of each layer's time. The second is scaled to the first.

    @property
    def answer_bytes(self) -> int:
        return self.top * _ENTRY_BYTES if self.top else _ARRAY_BYTES

    def _scaled(self, counts: Words) -> Words:
        """Round to the nearest packet, but never to 0, which says that a link was absent."""
        wanted, had = self.lengths
        if wanted == had:
            return counts
        whole, rest = np.divmod(counts, np.uint64(had))
        return np.asarray(np.maximum(whole * wanted + (rest * wanted + had // 2) // had, counts > 0))

    def apply(self, layers: Sequence[Cells]) -> Changes:
        first = layers[0]
        both = add(layers)
        # Adding a layer to a matrix of ones on the union spreads it over the union, in one merge.
        now = add([Cells(both.section, both.keys, np.ones_like(both.counts)), first]).counts - np.uint64(1)
        before = self._scaled(both.counts - now)
        keep = (now != before) & (np.maximum(now, before) >= self.min_packets)
        if self.new or self.gone:
            keep &= (self.new & (before == 0)) | (self.gone & (now == 0))
        kept = np.flatnonzero(keep)
        return self._largest(both.keys[kept], now[kept], before[kept], len(kept))

    @property
    def is_bounded(self) -> bool:
        return self.top is not None

    def merge(self, results: Iterable[Changes], section: Section) -> Changes:
        keys, now, before, matched = zip(*map(astuple, results), strict=True)
        return self._largest(np.concatenate(keys), np.concatenate(now), np.concatenate(before), sum(matched))

    def _largest(self, keys: Words, now: Words, before: Words, matched: int) -> Changes:
        if self.top is None:
            return Changes(keys, now, before, matched)
        kept = largest(np.maximum(now, before) - np.minimum(now, before), self.top)
        return Changes(keys[kept], now[kept], before[kept], matched)
