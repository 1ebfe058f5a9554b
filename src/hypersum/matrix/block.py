"""One block of a tile: some thousand cells of one section, checksummed and decodable alone.

Decoding trusts nothing. Bytes that match their checksum still either raise `Corrupt` or give
strictly rising keys, between the two that the index names, with counts of at least 1.
"""

import struct
import threading
from typing import Annotated

import xxhash
import zstandard
from msgspec import Meta, Struct

from hypersum.errors import Corrupt
from hypersum.matrix.cells import Cells
from hypersum.matrix.keys import Section
from hypersum.native import _loops

BLOCK_CELLS = 8192

_SIZES = struct.Struct("<II")  # Of the bits, and of the tags' frame. The widths' frame takes the rest.
_MAX_WORDS = max(section.words for section in Section)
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


class _Scratch(threading.local):
    def __init__(self) -> None:
        # Symbols seldom repeat in long runs, so the match finder is all but turned off.
        settings = zstandard.ZstdCompressionParameters.from_level(1, min_match=7, hash_log=6, window_log=16)
        self.compress = zstandard.ZstdCompressor(compression_params=settings).compress
        self.decompress = zstandard.ZstdDecompressor().decompress
        self.tags = memoryview(bytearray(_MAX_WORDS * BLOCK_CELLS))
        self.widths = memoryview(bytearray(BLOCK_CELLS // 2))
        self.bits = memoryview(bytearray(8 * (_MAX_WORDS + 2) * BLOCK_CELLS))


_scratch = _Scratch()


def encode_block(cells: Cells) -> tuple[Block, bytes]:
    """Encode 1 to BLOCK_CELLS cells."""
    tag_count, width_count = _symbol_counts(cells)
    tags, widths, bits = _scratch.tags[:tag_count], _scratch.widths[:width_count], _scratch.bits
    bit_bytes = _loops.pack(cells.section.words, cells.keys, cells.counts, tags, widths, bits)
    tag_frame, width_frame = _scratch.compress(tags), _scratch.compress(widths)
    data = b"".join((_SIZES.pack(bit_bytes, len(tag_frame)), bits[:bit_bytes], tag_frame, width_frame))
    return Block(cells.key(0), cells.key(-1), len(cells), len(data), xxhash.xxh3_64_intdigest(data)), data


def decode_block(block: Block, data: memoryview, out: Cells) -> None:
    """Fill `out`, which has the block's section and size."""
    block.verify(data)
    bit_bytes, tag_bytes = _SIZES.unpack_from(data)
    body = data[_SIZES.size :]
    tag_count, width_count = _symbol_counts(out)
    tags = _expand(body[bit_bytes : bit_bytes + tag_bytes], tag_count)
    widths = _expand(body[bit_bytes + tag_bytes :], width_count)
    bits = body[: bit_bytes + _READ_AHEAD]  # Two frames follow, so those bytes exist.
    if not (
        (len(tags), len(widths), len(bits)) == (tag_count, width_count, bit_bytes + _READ_AHEAD)
        and _loops.unpack(out.section.words, out.keys, out.counts, tags, widths, bits)
        and (out.key(0), out.key(-1)) == (block.first, block.last)
    ):
        raise Corrupt(f"the tile's block at key {block.first.hex()} is malformed")


def _symbol_counts(cells: Cells) -> tuple[int, int]:
    """A tag for each word after the first key, and a byte of widths for each two counts."""
    size, words = cells.keys.shape
    return (size - 1) * words, (size + 1) // 2


def _expand(frame: memoryview, size: int) -> bytes:
    """The frame's content, or nothing if it is malformed."""
    try:
        # The library allocates whatever size a frame claims.
        return _scratch.decompress(frame) if zstandard.frame_content_size(frame) == size else b""
    except zstandard.ZstdError:
        return b""
