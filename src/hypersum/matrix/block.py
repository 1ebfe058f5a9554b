"""One block of a tile: some thousand cells of one section, checksummed and decodable alone.

Decoding trusts nothing. Bytes that match their checksum still either raise `Corrupt` or give
strictly rising keys, between the two that the index names, with counts of at least 1.

Blocks are coded several to a native call. One block takes about as long as handing the GIL to
another thread, so threads that coded them singly would mostly wait for each other.
"""

import struct
import threading
from collections.abc import Sequence
from typing import Annotated, Any

import numpy as np
import xxhash
import zstandard
from msgspec import Meta, Struct

from hypersum.errors import Corrupt
from hypersum.matrix.cells import Cells
from hypersum.native import _loops

BLOCK_CELLS = 8192

_SIZES = struct.Struct("<II")  # Of the bits, and of the tags' frame. The widths' frame takes the rest.
_READ_AHEAD = 8  # The native loops move bits a word at a time.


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


class _Zstd(threading.local):
    """Codes lists of frames, to the same bytes whether together or one by one."""

    # These calls give up the GIL once for all the frames, but zstandard lacks them where it is built
    # on the system's zstd, as in conda.
    together = {"multi_compress_to_buffer", "multi_decompress_to_buffer"} <= zstandard.backend_features

    def __init__(self) -> None:
        # Symbols seldom repeat in long runs, so the match finder is all but turned off.
        settings = zstandard.ZstdCompressionParameters.from_level(1, min_match=7, hash_log=6, window_log=16)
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


def encode_blocks(parts: Sequence[Cells]) -> list[tuple[Block, bytes]]:
    """Encode one or more parts of one section, each of 1 to BLOCK_CELLS cells."""
    words, jobs = parts[0].section.words, []
    for cells in parts:
        tag_count, width_count = _symbol_counts(words, len(cells))
        room = np.empty(tag_count + width_count + 8 * (words + 2) * len(cells) + 24, np.uint8).data
        tags, rest = room[:tag_count], room[tag_count:]
        jobs.append((words, cells.keys, cells.counts, tags, rest[:width_count], rest[width_count:]))
    bit_sizes, blocks = _loops.pack(*jobs), []
    frames = _zstd.compress([symbols for *_, tags, widths, _ in jobs for symbols in (tags, widths)])
    for index, (cells, (*_, bits), bit_bytes) in enumerate(zip(parts, jobs, bit_sizes, strict=True)):
        tag_frame, width_frame = frames[2 * index], frames[2 * index + 1]
        data = b"".join((_SIZES.pack(bit_bytes, len(tag_frame)), bits[:bit_bytes], tag_frame, width_frame))
        checksum = xxhash.xxh3_64_intdigest(data)
        blocks.append((Block(cells.key(0), cells.key(-1), len(cells), len(data), checksum), data))
    return blocks


def decode_runs(runs: Sequence[tuple[Sequence[StoredBlock], Cells]]) -> None:
    """Fill the cells of each run from its blocks, which have their section and, together, their size."""
    words, places = runs[0][1].section.words, []
    frames: list[memoryview] = []
    try:
        for blocks, out in runs:
            start = 0
            for block, data in blocks:
                bits, *symbol_frames = _split(block, data, words)
                places.append((block, out[start : start + block.cells], bits))
                frames += symbol_frames
                start += block.cells
        symbols = _zstd.decompress(frames)
    except zstandard.ZstdError as error:
        raise Corrupt(f"a tile's block near key {block.first.hex()} is malformed") from error
    jobs = [
        (words, cells.keys, cells.counts, symbols[2 * index], symbols[2 * index + 1], bits)
        for index, (_, cells, bits) in enumerate(places)
    ]
    for (block, cells, _), sound in zip(places, _loops.unpack(*jobs), strict=True):
        if not (sound and cells.key(0) == block.first and cells.key(-1) == block.last):
            raise _malformed(block)


def _split(block: Block, data: memoryview, words: int) -> tuple[memoryview, memoryview, memoryview]:
    """The block's bits, and the frames of its tags and widths."""
    block.verify(data)
    bit_bytes, tag_bytes = _SIZES.unpack_from(data)
    body = data[_SIZES.size :]
    bits = body[: bit_bytes + _READ_AHEAD]  # Two frames follow, so those bytes exist.
    tags, widths = body[bit_bytes : bit_bytes + tag_bytes], body[bit_bytes + tag_bytes :]
    # The library allocates whatever size a frame claims, and refuses one whose content differs from it.
    claimed = zstandard.frame_content_size(tags), zstandard.frame_content_size(widths)
    if len(bits) != bit_bytes + _READ_AHEAD or claimed != _symbol_counts(words, block.cells):
        raise _malformed(block)
    return bits, tags, widths


def _symbol_counts(words: int, cells: int) -> tuple[int, int]:
    """A tag for each word after the first key, and a byte of widths for each two counts."""
    return (cells - 1) * words, (cells + 1) // 2


def _malformed(block: Block) -> Corrupt:
    return Corrupt(f"the tile's block at key {block.first.hex()} is malformed")
