"""The tile format: a header, an index of blocks, then the blocks. docs/formats.md defines it.

Any key range can be read from the index and the blocks that overlap it. An index may skip bytes, so that
tiles can share blocks. Damaged bytes raise `Corrupt`, and an intact tile of a newer format raises `Refused`.
"""

import struct
from bisect import bisect_left
from collections import defaultdict
from collections.abc import Callable, Collection, Iterable, Iterator, Sequence
from functools import lru_cache
from itertools import groupby, pairwise
from operator import attrgetter
from typing import Annotated

import msgspec
import xxhash

from hypersum.errors import Corrupt, InvariantError, Refused
from hypersum.matrix.block import BLOCK_CELLS, Addends, Block, StoredBlock, encode_blocks
from hypersum.matrix.cells import Cells, add
from hypersum.matrix.keys import ALL_SECTIONS, FIRST, LAST, Section
from hypersum.matrix.sieve import EVERY_ROW, Sieve
from hypersum.matrix.table import COLUMNS

LINKS_VERSION, TABLE_VERSION = 1, 2  # Of the format. Only the second has the table's sections.
CHUNK_BLOCKS = 8  # Decoded together: 1 MiB of IPv4 cells, which stays in a core's cache.
ENCODED_TOGETHER = 48  # Blocks, each with up to 430 kB of scratch. Only what it fills is touched.

_SLICE_INDEX_BYTES = 2048  # Smaller ones are mostly those of slices, which are read only once.
_MAGIC = b"HSUM"
# Magic, version, index size, and the index's checksum, seeded with the version. Every version
# keeps this header, so that a newer tile can be told from a damaged one.
_HEADER = struct.Struct("<4sIIQ")
_KEY_SIZES = {section.prefix: 1 + 8 * section.words for section in ALL_SECTIONS}
_index_decoder = msgspec.msgpack.Decoder(list[Block | Annotated[int, msgspec.Meta(ge=1)]])

Read = Callable[[int, int], bytes | memoryview]  # (offset, size)


class TileWriter:
    """Encodes chunks of cells as they come, in key order."""

    def __init__(self, *, is_leaf: bool = False, block_words: int | None = None) -> None:
        """`block_words` limits the words of a block's keys. A slice takes whole blocks."""
        self.cells, self._is_leaf, self._block_words = 0, is_leaf, block_words
        self.blocks: list[StoredBlock] = []

    def write(self, cells: Cells) -> None:
        # Equal parts, so that no chunk leaves a tiny block behind.
        most = (
            min(BLOCK_CELLS, self._block_words // cells.section.words) if self._block_words else BLOCK_CELLS
        )
        count = -(-len(cells) // most)
        for start in range(0, count, ENCODED_TOGETHER):
            cuts = [len(cells) * i // count for i in range(start, min(start + ENCODED_TOGETHER, count) + 1)]
            sizes = [b - a for a, b in pairwise(cuts)]
            self.extend(encode_blocks(cells[cuts[0] : cuts[-1]], sizes, is_leaf=self._is_leaf))

    def extend(self, blocks: Iterable[StoredBlock]) -> None:
        for block, data in blocks:
            if self.blocks and block.first <= self.blocks[-1][0].last:
                raise InvariantError("a tile's cells were written out of key order")
            self.blocks.append((block, data))
            self.cells += block.cells

    def finish(self) -> bytes:
        return assemble(self.blocks)


def encode(cells: Iterable[Cells], *, is_leaf: bool = False) -> bytes:
    """Make a tile of chunks in key order.

    A leaf of the table is read once and never copied, so only its strips are compressed.
    """
    writer = TileWriter(is_leaf=is_leaf)
    for chunk in cells:
        writer.write(chunk)
    return writer.finish()


def decode(
    tile: bytes, lo: bytes = FIRST, hi: bytes = LAST, *, columns: Collection[str] = COLUMNS
) -> Iterator[Cells]:
    """The tile's cells with keys in [lo, hi), as chunks in key order. No chunk is empty.

    Of the table's further values, those that aren't among `columns` are skipped, and read as 0.
    """
    for _, group in groupby(stored_blocks(tile, lo, hi), key=lambda stored: stored[0].first[0]):
        blocks = list(group)
        for start in range(0, len(blocks), CHUNK_BLOCKS):
            if chunk := Addends([blocks[start : start + CHUNK_BLOCKS]], columns).sum(lo, hi):
                yield chunk


def decode_links(tile: bytes, lo: bytes, hi: bytes, column: str, sieve: Sieve = EVERY_ROW) -> Iterator[Cells]:
    """One column of the table's rows in [lo, hi) that pass the sieve, added up by link and without zeros.

    It is `table.links_of` for what `decode` gives, but reads less. Each link is in one chunk.
    The bounds must lie between links. Minutes take no sieve.
    """

    def chunks() -> Iterator[Cells]:
        for number, group in groupby(stored_blocks(tile, lo, hi), key=lambda stored: stored[0].first[0]):
            run, own = list(group), Section(number)
            bounds = [own.links.prefix + own.bound(bound) for bound in (lo, hi)]
            for start in range(
                0, len(run), CHUNK_BLOCKS
            ):  # Two blocks may share a link, so each is an input.
                inputs = [[one] for one in run[start : start + CHUNK_BLOCKS]]
                yield Addends(inputs, [column], as_links=sieve).sum(*bounds)

    held = None
    for cells in filter(len, chunks()):
        if held and held.key(-1) == cells.key(0):
            cells.counts[:1], held = add([held[-1:], cells[:1]]).counts, held[:-1]
        if held:
            yield held
        held = cells
    if held:
        yield held


def slice_tile(read: Read, size: int, lo: bytes, hi: bytes) -> bytes:
    """A tile of only the blocks that overlap [lo, hi), verified but not decoded, in a few reads."""
    index, offsets = _read_index(read, size)
    found = _overlapping(index, offsets, lo, hi)
    # A tile that is wanted whole, and skips nothing, is its own slice. That saves a copy.
    unread = size - _HEADER.size - sum(block.size for block, _ in found)
    is_own = len(found) == len(index) > 0 and unread == _HEADER.unpack(read(0, _HEADER.size))[2]
    whole = bytes(read(0, size)) if is_own else b""
    blocks = _read_blocks(_reader(whole) if whole else read, found)
    for block, data in blocks:
        block.verify(data)
    return whole or assemble(blocks)


def slice_stretches(read: Read, size: int, lo: bytes, hi: bytes) -> list[tuple[int, int]]:
    """The offset and size of each unbroken run of the blocks that `slice_tile` takes."""
    runs: list[tuple[int, int]] = []
    for block, offset in _overlapping(*_read_index(read, size), lo, hi):
        start, length = runs.pop() if runs and sum(runs[-1]) == offset else (offset, 0)
        runs.append((start, length + block.size))
    return runs


def block_index(tile: bytes) -> list[Block]:
    """Where the tile's cells lie, without decoding any."""
    return [block for block, _ in stored_blocks(tile, FIRST, LAST)]


def stored_blocks(tile: bytes, lo: bytes, hi: bytes) -> list[StoredBlock]:
    """The blocks that overlap [lo, hi), not yet verified."""
    read = _reader(tile)
    return _read_blocks(read, _overlapping(*_read_index(read, len(tile)), lo, hi))


def _reader(tile: bytes) -> Read:
    view = memoryview(tile)
    return lambda offset, size: view[offset : offset + size]


def assemble(blocks: Sequence[StoredBlock]) -> bytes:
    """Make a tile of blocks in key order."""
    return b"".join((_head([block for block, _ in blocks]), *(data for _, data in blocks)))


def interleave(
    blocks: Sequence[StoredBlock], runs: Iterable[range]
) -> tuple[bytes, dict[range, tuple[int, int]]]:
    """Make a tile of each run of the blocks, storing no block twice. Return their offsets and sizes too.

    A tile's header and index lie just before its first block, and any tile that spans those skips them.
    """
    heads = defaultdict[int, list[tuple[range, bytes]]](list)  # By the block that they lie before.
    for run in sorted(set(runs), key=lambda run: (-run.start, run.stop)):
        index: list[Block | int] = []
        for at in run:
            skipped = sum(len(head) for _, head in heads[at])
            index += [skipped, blocks[at][0]] if skipped else [blocks[at][0]]
        heads[run.start].insert(0, (run, _head(index)))
    parts, starts, ends, size = list[bytes | memoryview](), {}, {}, 0
    for at in sorted(heads):
        for run, head in heads[at]:
            starts[run], size = size, size + len(head)
            parts.append(head)
        parts.append(blocks[at][1])
        ends[at + 1] = size = size + len(blocks[at][1])
    return b"".join(parts), {run: (start, ends[run.stop] - start) for run, start in starts.items()}


def _head(index: Sequence[Block | int]) -> bytes:
    encoded, version = msgspec.msgpack.encode(index), _version(index)
    return (
        _HEADER.pack(_MAGIC, version, len(encoded), xxhash.xxh3_64_intdigest(encoded, seed=version)) + encoded
    )


def _version(index: Sequence[Block | int]) -> int:
    """The oldest that can hold these blocks."""
    last = index[-1] if index else None
    return TABLE_VERSION if isinstance(last, Block) and Section(last.first[0]).in_table else LINKS_VERSION


def _overlapping(
    index: Sequence[Block], offsets: Sequence[int], lo: bytes, hi: bytes
) -> list[tuple[Block, int]]:
    """The blocks that overlap [lo, hi), each with its offset."""
    start = bisect_left(index, lo, key=attrgetter("last"))
    stop = bisect_left(index, hi, key=attrgetter("first")) if lo < hi else start
    return list(zip(index[start:stop], offsets[start:stop], strict=True))


def _read_blocks(read: Read, found: Sequence[tuple[Block, int]]) -> list[StoredBlock]:
    if not found:
        return []
    (_, base), (last, last_at) = found[0], found[-1]
    data = memoryview(read(base, last_at + last.size - base))
    return [(block, data[at - base : at - base + block.size]) for block, at in found]


def _read_index(read: Read, size: int) -> tuple[Sequence[Block], Sequence[int]]:
    """The blocks, and the offset of each and of the tile's end."""
    header = read(0, min(size, _HEADER.size))
    if len(header) != _HEADER.size or header[:4] != _MAGIC:
        raise Corrupt("the bytes are not a tile")
    _, version, index_size, checksum = _HEADER.unpack(header)
    encoded = read(_HEADER.size, min(index_size, size - _HEADER.size))
    if len(encoded) != index_size or xxhash.xxh3_64_intdigest(encoded, seed=version) != checksum:
        raise Corrupt("the tile's index fails its checksum")
    if not LINKS_VERSION <= version <= TABLE_VERSION:
        raise Refused(f"the tile has format {version} and this hypersum reads {TABLE_VERSION}: upgrade it")
    index, offsets = (_parse_index if index_size < _SLICE_INDEX_BYTES else _cached_index)(bytes(encoded))
    if version < _version(index):
        raise Corrupt(f"the tile has rows of the table, which its format {version} can't hold")
    if offsets[-1] != size:
        raise Corrupt(f"the tile has {size} bytes, but its index describes {offsets[-1]}")
    return index, offsets


def _parse_index(encoded: bytes) -> tuple[Sequence[Block], Sequence[int]]:
    try:
        entries = _index_decoder.decode(encoded)
    except (msgspec.DecodeError, RecursionError) as error:
        raise Corrupt(f"the tile's index is malformed: {error}") from error
    index, offsets, before = [], [_HEADER.size + len(encoded)], FIRST
    for block in entries:
        if isinstance(block, int):
            offsets[-1] += block
            continue
        first, last = block.first, block.last
        sized = _KEY_SIZES.get(first[:1]) == len(first) == len(last)
        if not (sized and before < first <= last and first[0] == last[0]):
            raise Corrupt(f"the tile's index is malformed at key {first[:33].hex()}")
        before = last
        index.append(block)
        offsets.append(offsets[-1] + block.size)
    return index, offsets


# Of about 70 kB for a full tile, so 36 MB. Parsing is most of the cost of a narrow read.
_cached_index = lru_cache(maxsize=512)(_parse_index)
