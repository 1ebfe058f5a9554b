import random
import struct
from itertools import accumulate

import msgspec
import numpy as np
import pytest
import zstandard
from xxhash import xxh3_64_intdigest

from hypersum.errors import Corrupt, InvariantError, Refused
from hypersum.matrix.add import add_apart
from hypersum.matrix.block import BLOCK_CELLS
from hypersum.matrix.cells import count_keys
from hypersum.matrix.keys import ALL_SECTIONS, TABLE_SECTIONS, Section
from hypersum.matrix.tile import (
    assemble,
    block_index,
    decode,
    encode,
    interleave,
    slice_stretches,
    slice_tile,
)
from tests.matrix.fuzz import fuzz, seal
from tests.matrix.oracle import in_range, items, joined, random_bound, random_matrix, to_chunks


def read_as_documented(tile):
    """A second reader, which follows docs/formats.md and uses nothing of the package."""
    magic, version, index_size, checksum = struct.unpack_from("<4sIIQ", tile)
    index, at = tile[20 : 20 + index_size], 20 + index_size
    assert (magic, version, checksum) == (b"HSUM", version, xxh3_64_intdigest(index, seed=version))
    for entry in msgspec.msgpack.decode(index):
        if isinstance(entry, int):
            at += entry
            continue
        first, _, cells, size, checksum = entry
        block, at = tile[at : at + size], at + size
        assert xxh3_64_intdigest(block) == checksum
        assert version == 1 + (first[0] >= 9)
        yield from (read_block if version == 1 else read_rows)(block, first[:1], len(first) // 8, cells)


def read_rows(block, section, words, cells):
    links, *sizes = struct.unpack_from("<9H", block)
    at, streams = len(block) - sum(sizes), []
    *bit_bytes, word = struct.unpack_from("<7IQ", block, at - 36)
    for size, count in zip(
        sizes, [(links - 1) * (words - 1), (links + 1) // 2, (cells + 1) // 2, *[cells] * 5], strict=True
    ):
        stored, at = block[at : at + size], at + size
        streams.append(stored if size == count else zstandard.decompress(stored) if size else bytes(count))
    takes = [taking(block[start:]) for start in accumulate(bit_bytes[:-1], initial=18)]
    runs = read_cells(takes[0], streams[0], streams[1], section, words - 1, links)
    rows = [(link, at == 0) for link, count in runs for at in range(count)]
    services, places, *values = map(read_strip, takes[2:], streams[3:])
    service, place = divmod(word, 2**21)
    columns = zip(read_counts(takes[1], streams[2]), *values, strict=False)
    for (link, is_first), symbol, new, change, own in zip(
        rows, streams[3], services, places, columns, strict=True
    ):
        old, service = service, new if symbol > 64 else service ^ new if is_first else service + new
        place = place ^ change if is_first or service != old else place + change
        yield link + (service << 21 | place).to_bytes(8), joined(own)


def read_strip(take, symbols):
    filled = take(32) if any(symbols) else 0
    common = [filled >> slot & 1 and 1 << (width := take(6)) | take(width) for slot in range(32)]
    return [common[one - 65] if one > 64 else one and 1 << one - 1 | take(one - 1) for one in symbols]


def taking(bits):
    used = 0

    def take(width):
        nonlocal used
        start, used = used, used + width
        return int.from_bytes(bits[start // 8 : start // 8 + 9], "little") >> start % 8 & (1 << width) - 1

    return take


def read_block(block, section, words, cells):
    bit_bytes, tag_bytes = struct.unpack_from("<II", block)
    frames = block[8 + bit_bytes :][:tag_bytes], block[8 + bit_bytes + tag_bytes :]
    return read_cells(taking(block[8:]), *map(zstandard.decompress, frames), section, words, cells)


def read_cells(take, tags, widths, section, words, cells):
    keys, tags = [[take(64) for _ in range(words)]], iter(tags)
    for _ in range(cells - 1):
        key = []
        for i, before in enumerate(keys[-1]):
            if (tag := next(tags)) <= 64:
                change = tag and 1 << tag - 1 | take(tag - 1)
                key.append(before + change if key == keys[-1][:i] else before ^ change)
            else:
                kind, row_width = divmod(tag - 65, 33)
                earlier = keys[-1 - take([0, 5, 9, 13][kind])][i]
                row = (before >> 32) + (1 << row_width) + take(row_width) - 1
                key.append(row << 32 | earlier % 2**32 if words == 1 else earlier)
        keys.append(key)
    return zip(
        (section + struct.pack(f">{words}Q", *key) for key in keys), read_counts(take, widths), strict=False
    )


def read_counts(take, widths):
    pairs = ((take(6), take(6)) if byte == 255 else (byte % 16, byte // 16) for byte in widths)
    return [1 << width | take(width) for pair in pairs for width in pair]


@pytest.mark.parametrize("seed", range(20))
@pytest.mark.parametrize(
    "sections", [tuple(Section), ALL_SECTIONS[5:9], TABLE_SECTIONS], ids=["links", "services", "table"]
)
def test_any_range_of_a_tile_or_its_slice_reads_back(seed, sections):
    rng = random.Random(seed)
    matrix = random_matrix(rng, rng.choice([0, 1, 2, 50, 1000]), sections)
    tile = encode(to_chunks(matrix, rng), is_leaf=seed % 4 == 0)
    assert items(decode(tile)) == list(read_as_documented(tile)) == in_range(matrix)
    for _ in range(10):
        lo, hi = random_bound(rng, matrix), random_bound(rng, matrix)
        part = slice_tile(lambda at, size: tile[at : at + size], len(tile), lo, hi)
        assert items(decode(tile, lo, hi)) == items(decode(part, lo, hi)) == in_range(matrix, lo, hi)
        assert all(len(cells) for cells in decode(tile, lo, hi))


@pytest.mark.parametrize("seed", range(20))
def test_tiles_that_share_blocks_each_read_back(seed):
    rng = random.Random(seed)
    matrix = random_matrix(rng, 300, TABLE_SECTIONS if seed % 3 == 2 else tuple(Section))
    cuts = sorted({b"", b"\xff", *rng.sample(sorted(matrix), 12)})
    blocks = add_apart([encode(to_chunks(matrix))], cuts)
    runs = [range(*sorted(rng.sample(range(len(blocks) + 1), 2))) for _ in range(6)]
    data, places = interleave(blocks, runs)
    for run in runs:
        tile, own = data[places[run][0] :][: places[run][1]], assemble(blocks[run.start : run.stop])
        assert items(decode(tile)) == list(read_as_documented(tile)) == items(decode(own))
        where = (lambda at, size, tile=tile: tile[at : at + size]), len(tile), b"", b"\xff"
        assert slice_tile(*where) == own
        sent = b"".join(tile[at : at + size] for at, size in slice_stretches(*where))
        assert sent == b"".join(data for _, data in blocks[run.start : run.stop])
    assert all(data.count(bytes(block)) <= 1 for _, block in blocks)


@pytest.mark.parametrize("section", [Section.SRC4, Section.SRC6])
@pytest.mark.parametrize("size", [BLOCK_CELLS, BLOCK_CELLS + 1])
def test_full_blocks_of_the_widest_values(section, size):
    rng = random.Random(size)
    columns = [rng.randbytes(section.address_size) for _ in range(3000)]
    keys = (
        section.prefix + rng.randbytes(section.address_size) + rng.choice(columns) for _ in range(2 * size)
    )
    matrix = {key: 2**64 - 1 - rng.getrandbits(8) for key in list(dict.fromkeys(keys))[:size]}
    tile = encode(to_chunks(matrix))
    assert items(decode(tile)) == list(read_as_documented(tile)) == in_range(matrix)
    assert len(block_index(tile)) == -(-size // BLOCK_CELLS)


@pytest.mark.parametrize("section", [Section.SRC4, Section.SRC6])
def test_the_longest_steps_between_keys(section):
    zero, ones = bytes(section.address_size), b"\xff" * section.address_size
    corners = [section.prefix + row + column for row in (zero, ones) for column in (zero, ones)]
    for chosen in range(1, 16):
        matrix = {key: 1 << 16 * i for i, key in enumerate(corners) if chosen >> i & 1}
        assert items(decode(encode(to_chunks(matrix)))) == in_range(matrix)


def test_a_narrow_slice_reads_the_index_and_one_block():
    cells = count_keys(Section.SRC4, np.random.default_rng(0).integers(0, 2**63, 500_000, np.uint64))
    tile, sizes = encode([cells]), []

    def read(at, size):
        sizes.append(size)
        return tile[at : at + size]

    lo, hi = cells.key(100_000), cells.key(100_003)
    assert items(decode(slice_tile(read, len(tile), lo, hi), lo, hi)) == items([cells[100_000:100_003]])
    assert len(sizes) == 3
    assert sum(sizes) < len(tile) / 50


def test_every_flipped_bit_and_every_cut_is_noticed():
    tile = encode(to_chunks(random_matrix(random.Random(0), 12)))
    damaged = [tile[:size] for size in range(len(tile))] + [tile + b"\0"]
    damaged += [(int.from_bytes(tile) ^ 1 << bit).to_bytes(len(tile)) for bit in range(8 * len(tile))]
    for data in damaged:
        with pytest.raises(Corrupt):
            list(decode(data))
        with pytest.raises(Corrupt):
            slice_tile(lambda at, size, data=data: data[at : at + size], len(data), b"", b"\xff")


def test_a_newer_format_is_refused_and_not_called_damaged():
    with pytest.raises(Refused, match=r"format 3 .* upgrade"):
        list(decode(seal(b"whatever that format says", b"", version=3)))


def test_a_tile_of_the_first_format_has_no_rows_of_the_table():
    tile = encode(to_chunks(random_matrix(random.Random(0), 3, TABLE_SECTIONS)))
    end = 20 + int.from_bytes(tile[8:12], "little")
    assert seal(tile[20:end], tile[end:], version=2) == tile
    with pytest.raises(Corrupt):
        list(decode(seal(tile[20:end], tile[end:], version=1)))


def test_cells_out_of_order_are_not_written():
    chunks = to_chunks({b"\x01" + bytes(8): 1, b"\x03" + bytes(8): 1})
    with pytest.raises(InvariantError, match="order"):
        encode(reversed(chunks))


def test_hostile_tiles_with_matching_checksums():
    outcomes = fuzz(seed=0, keep_going=lambda number: number < 4900)  # Half are of the table.
    assert outcomes["read"] > 200
    assert outcomes["refused"] > 200
