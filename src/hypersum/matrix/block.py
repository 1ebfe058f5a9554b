"""One block of a tile: some thousand cells of one section, checksummed and decodable alone.

Decoding trusts nothing. Bytes that match their checksum still either raise `Corrupt` or give
strictly rising keys, between the two that the index names, with counts of at least 1.

Many blocks go through each native call. One block takes about as long as handing the GIL to
another thread, so threads that coded them singly would mostly wait for each other.
"""

import struct
import threading
from collections.abc import Sequence
from itertools import chain
from typing import Annotated, Any

import numpy as np
import numpy.typing as npt
import xxhash
import zstandard
from msgspec import Meta, Struct

from hypersum.errors import Corrupt
from hypersum.matrix.cells import Cells, Records, Stop, check_sums
from hypersum.matrix.keys import Section
from hypersum.native import _loops

BLOCK_CELLS = 8192
MAX_INPUTS = 64  # Each has three blocks of scratch: 63 MB for IPv6, of which a third is usually touched.
PLAN = np.dtype([("cells", "u8"), ("size", "u8"), ("first", "V40"), ("last", "V40")])  # A block to write.

Room = npt.NDArray[np.uint8]

_SIZES = struct.Struct("<II")  # Of the bits, and of the tags' frame. The widths' frame takes the rest.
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

    def verify(self, data: bytes | memoryview) -> None:
        if len(data) != self.size or xxhash.xxh3_64_intdigest(data) != self.checksum:
            raise Corrupt(f"the tile's block at key {self.first.hex()} fails its checksum")


StoredBlock = tuple[Block, memoryview]
_Streams = tuple[int, memoryview, memoryview, memoryview, bytes, bytes]  # As `_loops.sum_blocks` takes them.


class _Zstd(threading.local):
    """Codes lists of frames, to the same bytes whether together or one by one."""

    # These calls give up the GIL once for all the frames, but zstandard lacks them where it is built
    # on the system's zstd, as in conda.
    together = {"multi_compress_to_buffer", "multi_decompress_to_buffer"} <= zstandard.backend_features

    def __init__(self) -> None:
        # Symbols seldom repeat in long runs, so the match finder is all but turned off.
        settings = zstandard.ZstdCompressionParameters.from_level(1, min_match=7, hash_log=10, window_log=16)
        self._packer: Any = zstandard.ZstdCompressor(compression_params=settings)
        self._unpacker: Any = zstandard.ZstdDecompressor()

    def compress(self, contents: list[memoryview]) -> Any:
        if self.together:
            return self._packer.multi_compress_to_buffer(contents)
        return list(map(self._packer.compress, contents))

    def decompress(self, frames: list[memoryview]) -> Any:
        if self.together:
            return self._unpacker.multi_decompress_to_buffer(frames)
        return [self._unpacker.decompress(frame, allow_extra_data=False) for frame in frames]


_zstd = _Zstd()


def encode_blocks(cells: Cells, sizes: Sequence[int]) -> list[StoredBlock]:
    """Encode the cells as blocks of these sizes, each of 1 to BLOCK_CELLS."""
    plan, room = _plan(sizes), _room(cells.section, len(cells), len(sizes))
    _loops.pack(cells.section.words, cells.keys, cells.counts, plan, room)
    return _finish(cells.section, plan, room)


class Addends:
    """Blocks of one section from up to MAX_INPUTS tiles, ready to be added over any range.

    Each tile's blocks come in key order, and it is fastest if the smallest tile is first.
    """

    def __init__(self, inputs: Sequence[Sequence[StoredBlock]]) -> None:
        stored = list(chain.from_iterable(inputs))
        self._blocks = [block for block, _ in stored]
        self.section = Section(self._blocks[0].first[0])
        self._streams = _expand(stored, self.section.words)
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
        room = _room(self.section, min(cells, _ROOM_CELLS // self.section.words), whole + 1)
        out = Cells.allocate(self.section, self._step_cells + BLOCK_CELLS)
        more = self._add(lo, hi, out, plan, room, _NOTHING if outline is None else outline) == Stop.MORE
        blocks = _finish(self.section, plan, room)
        return blocks, _key(self.section, plan["first"][len(blocks)].tobytes()) if more else None

    def _add(self, lo: bytes, hi: bytes, out: Cells, plan: Records, room: Room, outline: Records) -> int:
        section, words = self.section, self.section.words
        streams = [block for block in self._streams if block[-1] >= lo]
        windows, spare = (Cells.allocate(section, self._step_cells) for _ in range(2))
        result = _loops.sum_blocks(
            (words, windows.keys, windows.counts),
            (words, out.keys, out.counts),
            (words, spare.keys, spare.counts),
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
        symbols = _zstd.decompress(frames)
    except zstandard.ZstdError as error:
        raise _malformed(block) from error
    return [
        (words, symbols[2 * i], symbols[2 * i + 1], bits[i], block.first, block.last)
        for i, (block, _) in enumerate(blocks)
    ]


def _plan(sizes: Sequence[int]) -> Records:
    plan = np.zeros(len(sizes) + 1, PLAN)
    plan["cells"][:-1] = sizes
    return plan


def _room(section: Section, cells: int, blocks: int) -> Room:
    """Enough for the streams of so many cells at their largest. Only what they fill is touched."""
    return np.empty(cells * (9 * section.words + 10) + 32 * blocks, np.uint8)


def _finish(section: Section, plan: Records, room: Room) -> list[StoredBlock]:
    """Make blocks of the streams that a native loop has written."""
    entries, words, rest = plan[plan["size"] > 0].tolist(), section.words, room.data
    symbols: list[memoryview] = []
    bits = []
    for cells, size, _, _ in entries:
        tags, widths = _symbol_counts(words, cells)
        symbols += rest[:tags], rest[tags : tags + widths]
        bits.append(rest[tags + widths : size])
        rest = rest[size:]
    frames, blocks = _zstd.compress(symbols) if symbols else (), []
    for i, (cells, _, first, last) in enumerate(entries):
        tag_frame, width_frame = frames[2 * i], frames[2 * i + 1]
        data = b"".join((_SIZES.pack(len(bits[i]), len(tag_frame)), bits[i], tag_frame, width_frame))
        checksum = xxhash.xxh3_64_intdigest(data)
        blocks.append(
            (Block(_key(section, first), _key(section, last), cells, len(data), checksum), memoryview(data))
        )
    return blocks


def _key(section: Section, padded: bytes) -> bytes:
    return section.prefix + padded[: 8 * section.words]


def _symbol_counts(words: int, cells: int) -> tuple[int, int]:
    """A tag for each word after the first key, and a byte of widths for each two counts."""
    return (cells - 1) * words, (cells + 1) // 2


def _malformed(block: Block) -> Corrupt:
    return Corrupt(f"a tile's block near key {block.first.hex()} is malformed")
