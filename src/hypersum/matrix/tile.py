"""The tile format: a header, an index of blocks, then the blocks. docs/formats.md defines it.

Any key range can be read from the index and the blocks that overlap it. Damaged bytes raise
`Corrupt`, and an intact tile of a newer format raises `Refused`.
"""

import struct
from bisect import bisect_left
from collections.abc import Callable, Iterable, Iterator, Sequence
from functools import lru_cache
from itertools import accumulate, groupby, pairwise
from operator import attrgetter

import msgspec
import xxhash

from hypersum.errors import Corrupt, InvariantError, Refused
from hypersum.matrix.block import BLOCK_CELLS, Addends, Block, StoredBlock, encode_blocks
from hypersum.matrix.cells import Cells
from hypersum.matrix.keys import FIRST, LAST, Section

FORMAT_VERSION = 1
CHUNK_BLOCKS = 8  # Decoded together: 1 MiB of IPv4 cells, which stays in a core's cache.
ENCODED_TOGETHER = 48  # Blocks, each with up to 430 kB of scratch. Only what it fills is touched.

_SLICE_INDEX_BYTES = 2048  # Smaller ones are mostly those of slices, which are read only once.
_MAGIC = b"HSUM"
# Magic, version, index size, and the index's checksum, seeded with the version. Every version
# keeps this header, so that a newer tile can be told from a damaged one.
_HEADER = struct.Struct("<4sIIQ")
_KEY_SIZES = {section.prefix: 1 + 8 * section.words for section in Section}
_index_decoder = msgspec.msgpack.Decoder(list[Block])

Read = Callable[[int, int], bytes | memoryview]  # (offset, size)


class TileWriter:
    """Encodes chunks of cells as they come, in key order."""

    def __init__(self) -> None:
        self.cells = 0
        self._index: list[Block] = []
        self._data: list[bytes | memoryview] = []

    def write(self, cells: Cells) -> None:
        # Equal parts, so that no chunk leaves a tiny block behind.
        count = -(-len(cells) // BLOCK_CELLS)
        for start in range(0, count, ENCODED_TOGETHER):
            cuts = [len(cells) * i // count for i in range(start, min(start + ENCODED_TOGETHER, count) + 1)]
            self.extend(encode_blocks(cells[cuts[0] : cuts[-1]], [b - a for a, b in pairwise(cuts)]))

    def extend(self, blocks: Iterable[StoredBlock]) -> None:
        for block, data in blocks:
            if self._index and block.first <= self._index[-1].last:
                raise InvariantError("a tile's cells were written out of key order")
            self._index.append(block)
            self._data.append(data)
            self.cells += block.cells

    def finish(self) -> bytes:
        return _assemble(self._index, self._data)


def encode(cells: Iterable[Cells]) -> bytes:
    """Make a tile of chunks in key order."""
    writer = TileWriter()
    for chunk in cells:
        writer.write(chunk)
    return writer.finish()


def decode(tile: bytes, lo: bytes = FIRST, hi: bytes = LAST) -> Iterator[Cells]:
    """The tile's cells with keys in [lo, hi), as chunks in key order. No chunk is empty."""
    for _, group in groupby(stored_blocks(tile, lo, hi), key=lambda stored: stored[0].first[0]):
        blocks = list(group)
        for start in range(0, len(blocks), CHUNK_BLOCKS):
            if chunk := Addends([blocks[start : start + CHUNK_BLOCKS]]).sum(lo, hi):
                yield chunk


def slice_tile(read: Read, size: int, lo: bytes, hi: bytes) -> bytes:
    """A tile of only the blocks that overlap [lo, hi), verified but not decoded, in three reads."""
    blocks = _read_blocks(read, size, lo, hi)
    for block, data in blocks:
        block.verify(data)
    return _assemble([block for block, _ in blocks], [data for _, data in blocks])


def block_index(tile: bytes) -> list[Block]:
    """Where the tile's cells lie, without decoding any."""
    return [block for block, _ in stored_blocks(tile, FIRST, LAST)]


def stored_blocks(tile: bytes, lo: bytes, hi: bytes) -> list[StoredBlock]:
    """The blocks that overlap [lo, hi), not yet verified."""
    view = memoryview(tile)
    return _read_blocks(lambda offset, size: view[offset : offset + size], len(tile), lo, hi)


def _assemble(index: Sequence[Block], data: Sequence[bytes | memoryview]) -> bytes:
    encoded = msgspec.msgpack.encode(index)
    checksum = xxhash.xxh3_64_intdigest(encoded, seed=FORMAT_VERSION)
    return b"".join((_HEADER.pack(_MAGIC, FORMAT_VERSION, len(encoded), checksum), encoded, *data))


def _read_blocks(read: Read, size: int, lo: bytes, hi: bytes) -> list[StoredBlock]:
    index, offsets = _read_index(read, size)
    start = bisect_left(index, lo, key=attrgetter("last"))
    stop = bisect_left(index, hi, key=attrgetter("first"))
    if start >= stop or lo >= hi:
        return []
    base = offsets[start]
    data = memoryview(read(base, offsets[stop] - base))
    return [(index[i], data[offsets[i] - base : offsets[i + 1] - base]) for i in range(start, stop)]


def _read_index(read: Read, size: int) -> tuple[Sequence[Block], Sequence[int]]:
    """The blocks, and the offset of each and of the tile's end."""
    header = read(0, min(size, _HEADER.size))
    if len(header) != _HEADER.size or header[:4] != _MAGIC:
        raise Corrupt("the bytes are not a tile")
    _, version, index_size, checksum = _HEADER.unpack(header)
    encoded = read(_HEADER.size, min(index_size, size - _HEADER.size))
    if len(encoded) != index_size or xxhash.xxh3_64_intdigest(encoded, seed=version) != checksum:
        raise Corrupt("the tile's index fails its checksum")
    if version != FORMAT_VERSION:
        raise Refused(f"the tile has format {version} and this hypersum reads {FORMAT_VERSION}: upgrade it")
    index, offsets = (_parse_index if index_size < _SLICE_INDEX_BYTES else _cached_index)(bytes(encoded))
    if offsets[-1] != size:
        raise Corrupt(f"the tile has {size} bytes, but its index describes {offsets[-1]}")
    return index, offsets


def _parse_index(encoded: bytes) -> tuple[Sequence[Block], Sequence[int]]:
    try:
        index = _index_decoder.decode(encoded)
    except (msgspec.DecodeError, RecursionError) as error:
        raise Corrupt(f"the tile's index is malformed: {error}") from error
    before = FIRST
    for block in index:
        first, last = block.first, block.last
        sized = _KEY_SIZES.get(first[:1]) == len(first) == len(last)
        if not (sized and before < first <= last and first[0] == last[0]):
            raise Corrupt(f"the tile's index is malformed at key {first[:33].hex()}")
        before = last
    return index, list(accumulate((block.size for block in index), initial=_HEADER.size + len(encoded)))


# Of about 70 kB for a full tile, so 36 MB. Parsing is most of the cost of a narrow read.
_cached_index = lru_cache(maxsize=512)(_parse_index)
