"""One block of a tile: some thousand cells of one section, checksummed and decodable alone.

Decoding trusts nothing. Bytes that match their checksum still either raise `Corrupt` or give
strictly rising keys, between the two that the index names, with counts of at least 1.

Blocks are coded several to a native call. One block takes about as long as handing the GIL to
another thread, so threads that coded them singly would mostly wait for each other.
"""

import struct
import threading
from collections.abc import Sequence
from typing import Annotated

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


class _Scratch(threading.local):
    def __init__(self) -> None:
        # Symbols seldom repeat in long runs, so the match finder is all but turned off.
        settings = zstandard.ZstdCompressionParameters.from_level(1, min_match=7, hash_log=6, window_log=16)
        self.compress = zstandard.ZstdCompressor(compression_params=settings).compress
        self.decompress = zstandard.ZstdDecompressor().decompress


_scratch = _Scratch()


def encode_blocks(parts: Sequence[Cells]) -> list[tuple[Block, bytes]]:
    """Encode one or more parts of one section, each of 1 to BLOCK_CELLS cells."""
    words, jobs = parts[0].section.words, []
    for cells in parts:
        tag_count, width_count = _symbol_counts(words, len(cells))
        room = np.empty(tag_count + width_count + 8 * (words + 2) * len(cells) + 24, np.uint8).data
        tags, rest = room[:tag_count], room[tag_count:]
        jobs.append((words, cells.keys, cells.counts, tags, rest[:width_count], rest[width_count:]))
    blocks = []
    for cells, (*_, tags, widths, bits), bit_bytes in zip(parts, jobs, _loops.pack(*jobs), strict=True):
        tag_frame, width_frame = _scratch.compress(tags), _scratch.compress(widths)
        data = b"".join((_SIZES.pack(bit_bytes, len(tag_frame)), bits[:bit_bytes], tag_frame, width_frame))
        checksum = xxhash.xxh3_64_intdigest(data)
        blocks.append((Block(cells.key(0), cells.key(-1), len(cells), len(data), checksum), data))
    return blocks


def decode_runs(runs: Sequence[tuple[Sequence[StoredBlock], Cells]]) -> None:
    """Fill the cells of each run from its blocks, which have their section and, together, their size."""
    places, jobs = [], []
    for blocks, out in runs:
        words, start = out.section.words, 0
        for block, data in blocks:
            cells = out[start : start + block.cells]
            places.append((block, cells))
            jobs.append((words, cells.keys, cells.counts, *_streams(block, data, words)))
            start += block.cells
    for (block, cells), sound in zip(places, _loops.unpack(*jobs), strict=True):
        if not (sound and cells.key(0) == block.first and cells.key(-1) == block.last):
            raise _malformed(block)


def _streams(block: Block, data: memoryview, words: int) -> tuple[bytes, bytes, memoryview]:
    """The block's tags, widths and bits, each of the right size."""
    block.verify(data)
    bit_bytes, tag_bytes = _SIZES.unpack_from(data)
    body = data[_SIZES.size :]
    tag_count, width_count = _symbol_counts(words, block.cells)
    tags = _expand(body[bit_bytes : bit_bytes + tag_bytes], tag_count)
    widths = _expand(body[bit_bytes + tag_bytes :], width_count)
    bits = body[: bit_bytes + _READ_AHEAD]  # Two frames follow, so those bytes exist.
    if (len(tags), len(widths), len(bits)) != (tag_count, width_count, bit_bytes + _READ_AHEAD):
        raise _malformed(block)
    return tags, widths, bits


def _symbol_counts(words: int, cells: int) -> tuple[int, int]:
    """A tag for each word after the first key, and a byte of widths for each two counts."""
    return (cells - 1) * words, (cells + 1) // 2


def _expand(frame: memoryview, size: int) -> bytes:
    """The frame's content, or nothing if it is malformed."""
    try:
        # The library allocates whatever size a frame claims.
        return _scratch.decompress(frame) if zstandard.frame_content_size(frame) == size else b""
    except zstandard.ZstdError:
        return b""


def _malformed(block: Block) -> Corrupt:
    return Corrupt(f"the tile's block at key {block.first.hex()} is malformed")
