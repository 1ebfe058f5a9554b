"""One block of a tile: some thousand cells of one section, checksummed and decodable alone.

Decoding trusts nothing. Bytes that match their checksum still either raise `Corrupt` or give
strictly rising keys, between the two that the index names, with counts of at least 1.
`row_block.py` has the layout of the table's blocks.

Many blocks go through each native call. One block takes about as long as handing the GIL to
another thread, so threads that coded them singly would mostly wait for each other.
"""

import struct
from collections.abc import Collection, Iterator, Sequence
from itertools import chain
from typing import Annotated, Any

import numpy as np
import numpy.typing as npt
import xxhash
import zstandard
from msgspec import Meta, Struct

from hypersum.errors import Corrupt, InvariantError
from hypersum.matrix import row_block
from hypersum.matrix.cells import Cells, Records, Stop, check_sums
from hypersum.matrix.frames import zstd
from hypersum.matrix.keys import Section
from hypersum.matrix.pausing import pause
from hypersum.matrix.sieve import Sieve
from hypersum.matrix.table import COLUMNS, stamp_of
from hypersum.native import _loops

BLOCK_CELLS = 8192
MAX_INPUTS = 64  # Each has three blocks of scratch: 63 MB for IPv6, of which a third is usually touched.
PLAN = np.dtype([("cells", "u8"), ("size", "u8"), ("first", "V40"), ("last", "V40")])  # A block to write.

Room = npt.NDArray[np.uint8]

_SIZES = struct.Struct("<II")  # Of the bits, and of the tags' frame. The widths' frame takes the rest.
_STAMP = struct.Struct("<4Q")  # And the number of rows, and the column of their links.
_READ_AHEAD = 8  # The native loops move bits a word at a time.
_ROOM_CELLS = 1 << 20  # 20 MB, which holds about 4 million usual cells. The allocator reuses up to 32.
_NOTHING: Any = np.empty(0, np.uint8)


class Block(Struct, frozen=True, array_like=True, gc=False):
    """A block's entry in its tile's index."""

    first: bytes
    last: bytes
    cells: Annotated[int, Meta(ge=1, le=BLOCK_CELLS)]
    size: Annotated[int, Meta(ge=_SIZES.size)]
    checksum: int

    @property
    def stamp(self) -> tuple[int, int]:
        """The bits to set in each key's last word as it is read, and those that must have been clear."""
        return 0, 0

    def verify(self, data: bytes | memoryview) -> None:
        if len(data) != self.size or xxhash.xxh3_64_intdigest(data) != self.checksum:
            raise Corrupt(f"the tile's block at key {self.first.hex()} fails its checksum")


class Stamped(Block, frozen=True, array_like=True, gc=False):
    """The entry of a leaf's block as it reads with a tap's number in each key. It is never stored."""

    bits: int
    field: int

    @property
    def stamp(self) -> tuple[int, int]:
        return self.bits, self.field

    @classmethod
    def of(cls, block: Block, tap: int) -> "Stamped":
        bits, field = stamp_of(Section(block.first[0]), tap)
        first, last = int.from_bytes(block.first), int.from_bytes(block.last)
        if (first | last) & field:
            raise InvariantError(f"the rows near key {block.first.hex()} have a tap already")
        keys = ((key | bits).to_bytes(len(block.first)) for key in (first, last))
        return cls(next(keys), next(keys), block.cells, block.size, block.checksum, bits, field)


StoredBlock = tuple[Block, memoryview]
_Streams = tuple[Any, ...]  # As `_loops.sum_blocks` takes them.


def encode_blocks(cells: Cells, sizes: Sequence[int], *, is_leaf: bool = False) -> list[StoredBlock]:
    """Encode the cells as blocks of these sizes, each of 1 to BLOCK_CELLS. See `tile.encode` for a leaf."""
    plan, room = _plan(sizes), _room(cells.section, len(cells), len(sizes))
    _loops.pack(cells.section.words, cells.keys, cells.counts, plan, room, *cells.further)
    return _finish(cells.section, plan, room, is_leaf=is_leaf)


class Addends:
    """Blocks of one section from up to MAX_INPUTS tiles, ready to be added over any range.

    Each tile's blocks come in key order, and it is fastest if the smallest tile is first.
    Of the table's further values, those that aren't among `columns` are not decoded, and read as 0.
    `as_links` reads the rows that pass it as an ordinary matrix of their one column, without zeros.
    """

    def __init__(
        self,
        inputs: Sequence[Sequence[StoredBlock]],
        columns: Collection[str] = COLUMNS,
        *,
        as_links: Sieve | None = None,
    ) -> None:
        stored = list(chain.from_iterable(inputs))
        self._blocks = [block for block, _ in stored]
        own = Section(self._blocks[0].first[0])
        self.section = own.links if as_links else own
        self._streams = (
            _expand_rows(stored, own.words, columns, as_links) if own.in_table else _expand(stored, own.words)
        )
        sizes = [block.cells for block in self._blocks]
        self._cells, self._step_cells = sum(sizes), len(inputs) * max(sizes)

    def sum(self, lo: bytes, hi: bytes) -> Cells:
        out = Cells.allocate(self.section, self._cells)
        return out[: self._add(lo, hi, out, _NOTHING, _NOTHING, _NOTHING)]

    def outline_sum(self, lo: bytes, hi: bytes, outline: Records) -> None:
        """Take the sum into `outline` while it is in cache, and keep none of it."""
        self._add(
            lo, hi, Cells.allocate(self.section, self._step_cells + BLOCK_CELLS), _NOTHING, _NOTHING, outline
        )

    def encode_sum(
        self, lo: bytes, hi: bytes, max_cells: int, outline: Records | None, block_cells: int
    ) -> tuple[list[StoredBlock], bytes | None]:
        """The sum's first blocks, which also go into `outline`, and the next key if there are more."""
        whole, rest = divmod(cells := min(max_cells, self._cells), block_cells)
        plan = _plan([block_cells] * whole + [rest])
        room = _room(self.section, min(cells, _ROOM_CELLS // _width(self.section)), whole + 1)
        out = Cells.allocate(self.section, self._step_cells + BLOCK_CELLS)
        more = self._add(lo, hi, out, plan, room, _NOTHING if outline is None else outline) == Stop.MORE
        blocks = _finish(self.section, plan, room)
        return blocks, _key(self.section, plan["first"][len(blocks)].tobytes()) if more else None

    def _add(self, lo: bytes, hi: bytes, out: Cells, plan: Records, room: Room, outline: Records) -> int:
        pause()
        section, words = self.section, self.section.words
        streams = [own for block, own in zip(self._blocks, self._streams, strict=True) if block.last >= lo]
        windows, spare = (Cells.allocate(section, self._step_cells) for _ in range(2))
        result = _loops.sum_blocks(
            windows.run,
            out.run,
            spare.run,
            (words, section.bound(lo), section.bound(hi)),
            (words, plan, room, outline),
            *streams,
        )
        if result == Stop.MALFORMED:
            raise _malformed(self._blocks[0])
        return check_sums(result)


def _expand(blocks: Sequence[StoredBlock], words: int) -> list[_Streams]:
    frames: list[memoryview] = []
    bits = []
    try:
        for block, data in blocks:
            block.verify(data)
            bit_bytes, tag_bytes = _SIZES.unpack_from(data)
            tags_at = _SIZES.size + bit_bytes
            tags, widths = data[tags_at : tags_at + tag_bytes], data[tags_at + tag_bytes :]
            # The library allocates whatever size a frame claims, and refuses content of another size.
            claimed = zstandard.frame_content_size(tags), zstandard.frame_content_size(widths)
            if tags_at + _READ_AHEAD > len(data) or claimed != _symbol_counts(words, block.cells):
                raise _malformed(block)
            frames += tags, widths
            bits.append(data[_SIZES.size : tags_at + _READ_AHEAD])
        symbols = zstd.decompress(frames)
    except zstandard.ZstdError as error:
        raise _malformed(block) from error
    return [
        (words, block.first, block.last, symbols[2 * i], symbols[2 * i + 1], bits[i])
        for i, (block, _) in enumerate(blocks)
    ]


def _expand_rows(
    blocks: Sequence[StoredBlock], words: int, columns: Collection[str], as_links: Sieve | None
) -> list[_Streams]:
    column = COLUMNS.index(min(columns)) if as_links else 0
    wanted = {*columns, *(as_links.streams if as_links else [*row_block.LAST_WORD, "packets"])}
    sieve = as_links.encoded() if as_links else b""
    for block, data in blocks:
        block.verify(data)
    try:
        found = row_block.expanded([(block.cells, data) for block, data in blocks], words, wanted)
    except (zstandard.ZstdError, struct.error, ValueError) as error:
        raise _malformed(blocks[0][0]) from error
    return [
        (words, block.first, block.last, _STAMP.pack(*block.stamp, block.cells, column) + sieve, *streams)
        for (block, _), streams in zip(blocks, found, strict=True)
    ]


def _plan(sizes: Sequence[int]) -> Records:
    plan = np.zeros(len(sizes) + 1, PLAN)
    plan["cells"][:-1] = sizes
    return plan


def _room(section: Section, cells: int, blocks: int) -> Room:
    """Enough for the streams of so many cells at their largest. Only what they fill is touched."""
    return np.empty(
        cells * (9 * _width(section) + 11) + (2080 if section.in_table else 32) * blocks, np.uint8
    )


def _width(section: Section) -> int:
    """The words of a cell less its count, and in the table its five strips."""
    return section.words + 5 * section.in_table


def _finish(section: Section, plan: Records, room: Room, *, is_leaf: bool = False) -> list[StoredBlock]:
    """Make blocks of the streams that a native loop has written."""
    entries, rest, written = plan[plan["size"] > 0].tolist(), room.data, []
    for cells, size, _, _ in entries:
        written.append((cells, rest[:size]))
        rest = rest[size:]
    if not section.in_table:
        made = _compressed(written, section.words)
    else:
        made = row_block.compressed(written, only_strips=is_leaf)
    return [
        (
            Block(
                _key(section, first), _key(section, last), cells, len(data), xxhash.xxh3_64_intdigest(data)
            ),
            memoryview(data),
        )
        for (cells, _, first, last), data in zip(entries, made, strict=True)
    ]


def _compressed(written: Sequence[tuple[int, memoryview]], words: int) -> Iterator[bytes]:
    symbols: list[memoryview] = []
    bits = []
    for cells, streams in written:
        tags, widths = _symbol_counts(words, cells)
        symbols += streams[:tags], streams[tags : tags + widths]
        bits.append(streams[tags + widths :])
    frames = zstd.compress(symbols)
    for i, own in enumerate(bits):
        yield b"".join((_SIZES.pack(len(own), len(frames[2 * i])), own, frames[2 * i], frames[2 * i + 1]))


def _key(section: Section, padded: bytes) -> bytes:
    return section.prefix + padded[: 8 * section.words]


def _symbol_counts(words: int, cells: int) -> tuple[int, int]:
    """A tag for each word after the first key, and a byte of widths for each two counts."""
    return (cells - 1) * words, (cells + 1) // 2


def _malformed(block: Block) -> Corrupt:
    return Corrupt(f"a tile's block near key {block.first.hex()} is malformed")
