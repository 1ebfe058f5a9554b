"""Feed the tile reader damaged tiles whose checksums have been made to match.

    python -m tests.matrix.fuzz CPU_SECONDS SEED     # under AddressSanitizer and UBSan

A tile must be refused, or else give rising keys and positive counts that survive being added.
The seed also picks the loops: plain, AVX2 or AVX-512, in turn.
"""

import os
import random
import struct
import sys
import time
from collections import Counter
from contextlib import suppress
from itertools import accumulate, count, pairwise, takewhile

import msgspec
import numpy as np
import zstandard
from xxhash import xxh3_64_intdigest

from hypersum.errors import Corrupt, InvariantError
from hypersum.matrix import row_block
from hypersum.matrix.add import add_tiles, sum_tiles
from hypersum.matrix.cells import Cells, count_keys, transpose
from hypersum.matrix.keys import ALL_SECTIONS, FIRST, LAST, TABLE_SECTIONS, Section
from hypersum.matrix.sieve import Sieve
from hypersum.matrix.table import COLUMNS, FIELDS, fields, folded, links_of
from hypersum.matrix.tile import decode, decode_links, encode, slice_tile, stored_blocks
from hypersum.native import _loops
from tests.capture.fuzz import run_sanitized
from tests.matrix.oracle import ADDRESSED, in_range, items, random_bound, random_matrix, stamped, to_chunks


def seal(index, body, version=1):
    """A tile of these bytes, written from docs/formats.md."""
    return (
        struct.pack("<4sIIQ", b"HSUM", version, len(index), xxh3_64_intdigest(index, seed=version))
        + index
        + body
    )


def mutate(rng, data):
    data = bytearray(data)
    for _ in range(rng.choice([1, 1, 2, 8])):
        at, kind = rng.randrange(len(data) + 1), rng.random()
        if kind < 0.8 and at < len(data):
            data[at] = rng.choice(
                [0, 64, 65, 196, 197, 255, data[at] ^ 1 << rng.randrange(8), rng.getrandbits(8)]
            )
        else:
            data[at : at + rng.randrange(20)] = rng.randbytes(rng.randrange(20))
    return bytes(data)


def damage_rows(rng, entry, data):
    """Damage a block of the table anywhere, or in one stream of bits or symbols, whose size is mended."""
    if rng.random() < 0.15:
        return mutate(rng, data)
    [[front, *symbols]] = row_block.expanded([(entry[2], data)], len(entry[0]) // 8, row_block.STREAMS)
    *sizes, word = struct.unpack("<7IQ", front[-36:])
    bits = [bytes(front[start:end]) for start, end in pairwise(accumulate(sizes, initial=18))]
    symbols = list(map(bytes, symbols))
    streams = rng.choice([bits, symbols])
    at = rng.randrange(len(streams))
    streams[at] = mutate(rng, streams[at] or bytes(entry[2] * (streams is symbols)))
    front = b"".join([front[:18], *bits, struct.pack("<7IQ", *map(len, bits), word)])
    # As in `damage_block`, the index is made to agree.
    cells, out = (Cells.allocate(Section(entry[0][0]), entry[2]) for _ in range(2))
    cells.keys[:], words = 0, cells.section.words
    exact = [np.frombuffer(stream, np.uint8).copy() for stream in (front, *symbols)]
    block = words, *entry[:2], struct.pack("<4Q", 0, 0, entry[2], 0), *exact
    _loops.sum_blocks(cells.run, out.run, out.run, (words, b"", b""), (words, *[bytearray()] * 3), block)
    entry[:2] = cells.key(0), cells.key(-1)
    head = front[:2] + struct.pack("<8H", *map(len, symbols))
    return next(row_block.compressed([(entry[2], memoryview(b"".join([head, front[18:], *symbols])))]))


def damage_block(rng, entry, data):
    bit_bytes, tag_bytes = struct.unpack_from("<II", data)
    frames = data[8 + bit_bytes :][:tag_bytes], data[8 + bit_bytes + tag_bytes :]
    streams = [bytes(data[8 : 8 + bit_bytes]), *map(zstandard.decompress, frames)]
    if rng.random() < 0.15:
        return mutate(rng, data)
    which = rng.randrange(3)
    streams[which] = mutate(rng, streams[which])
    bits, tags, widths = streams
    # The index is made to agree with whatever the streams now say. Each is in a buffer of its exact size.
    cells, out = (Cells.allocate(Section(entry[0][0]), entry[2]) for _ in range(2))
    cells.keys[:], words = 0, cells.section.words
    exact = [np.frombuffer(stream, np.uint8).copy() for stream in (tags, widths, bits + bytes(8))]
    runs = [(words, run.keys, run.counts) for run in (cells, out, out)]
    try:
        _loops.sum_blocks(*runs, (words, b"", b""), (words, *[bytearray()] * 3), (words, *entry[:2], *exact))
        entry[:2] = cells.key(0), cells.key(-1)
    except TypeError:
        pass  # The streams' sizes are wrong, and the reader must notice that too.
    tags, widths = zstandard.compress(tags), zstandard.compress(widths)
    return struct.pack("<II", len(bits), len(tags)) + bits + tags + widths


def damage(rng, tile):
    blocks = stored_blocks(tile, FIRST, LAST)
    index, parts = [list(msgspec.structs.astuple(block)) for block, _ in blocks], [data for _, data in blocks]
    at, kind = rng.randrange(len(index)), rng.random()
    if kind < 0.8:
        parts[at] = (damage_rows if Section(index[at][0][0]).in_table else damage_block)(
            rng, index[at], parts[at]
        )
        index[at][3:] = len(parts[at]), xxh3_64_intdigest(parts[at])
    elif kind < 0.9:
        values = [0, 1, -1, 8192, 8193, 2**64 - 1, b"", None, rng.choice(index)[0], mutate(rng, index[at][1])]
        index[at][rng.randrange(5)] = rng.choice(values)
    encoded = msgspec.msgpack.encode(index)
    return seal(mutate(rng, encoded) if kind >= 0.9 else encoded, b"".join(parts), tile[4])


def read(tile, intact, lo, hi):
    if intact[4] == 2:
        with suppress(Corrupt):  # It reads less, so it may take a tile that is refused below.
            sieve = Sieve(taps=(0, 2), hours=range(20)) if len(tile) % 3 else Sieve()
            links = list(decode_links(tile, b"\x0a", b"\x0e", COLUMNS[len(tile) % 4], sieve))
            assert (keys := [key for key, _ in items(links)]) == sorted(set(keys))
            assert all(cells.counts.all() for cells in links)
    chunks = list(decode(tile))
    cells = items(chunks)
    assert [key for key, _ in cells] == sorted({key for key, _ in cells})
    assert all(chunk.counts.all() for chunk in chunks)
    part = slice_tile(lambda at, size: tile[at : at + size], len(tile), lo, hi)
    assert items(decode(part, lo, hi)) == [(key, packets) for key, packets in cells if lo <= key < hi]
    for chunk in chunks:
        if chunk.section.links and not chunk.section.has_minutes:
            assert items([transpose(transpose(chunk))]) == items([chunk])
        more = [np.repeat(values >> 1, 2, axis=0) for values in chunk.further]
        count_keys(chunk.section, np.repeat(chunk.keys[::-1], 2, axis=0), None, *more)
        if more:
            folded(chunk, FIELDS[len(chunk) % 5 :][:3]), links_of(chunk, COLUMNS[len(chunk) % 4])
    total = Counter(dict(cells)) + Counter(dict(items(decode(intact))))
    tiles = add_tiles([tile, intact], FIRST, LAST, max_cells=500, summarize=True)
    assert items(cells for tile in tiles for cells in decode(tile.data)) == sorted(total.items())
    if all(chunk.section.in_table and not fields(chunk).tap.any() for chunk in chunks):
        found = items(sum_tiles([tile], lo, hi, taps=[7]))
        assert found == in_range(stamped(dict(cells), 7), lo, hi)


def skewed_rows(seed):
    """Return a leaf and its rows, whose strips have any number of symbols, however uneven or in runs."""
    rng = np.random.default_rng(seed)
    size, columns = rng.choice([255, 256, 257, 259, 1023, 8191, 8192]), []
    for _ in range(3):
        lengths = rng.permutation(65)[: rng.choice([1, 2, 3, 20, 65])].astype(np.uint64)
        shares = rng.choice([1.0, 0.9, 0.62, 0.5, 0.1]) ** np.arange(len(lengths))
        drawn = np.repeat(rng.choice(lengths, size, p=shares / shares.sum()), rng.choice([1, 1, 1, 9]))[:size]
        columns.append((rng.integers(2**63, 2**64, size, np.uint64) >> 64 - drawn) * (drawn > 0))
    keys = np.column_stack([np.arange(size), rng.integers(3, size=size) << 21]).astype(np.uint64)
    rows = Cells(Section.SRC4_ROWS, keys, np.ones(size, np.uint64), np.column_stack(columns))
    [found] = decode(leaf := encode([rows], is_leaf=True))
    assert all(map(np.array_equal, found.run, rows.run))
    return leaf, rows


def fuzz(seed, keep_going):
    outcomes = Counter()
    for number in takewhile(keep_going, count()):
        if number % 100 == 0:
            skewed_rows(number)
            rng = random.Random(f"{seed}/{number}")
            matrix = random_matrix(rng, rng.choice([1, 3, 10, 40, 300]), rng.sample(list(Section), 2))
            if number % 400 == 100:
                matrix += random_matrix(rng, rng.choice([3, 40, 300]), [rng.choice(ADDRESSED).with_service])
            if number % 200 == 0:
                taps = rng.choice([[0], [0, 1, 2**16 - 1]])
                matrix = random_matrix(rng, rng.choice([1, 3, 40, 150]), rng.sample(TABLE_SECTIONS, 2), taps)
            if number % 5000 == 4900:
                matrix = random_matrix(rng, 20_000, [rng.choice(ALL_SECTIONS)])
            intact = encode(to_chunks(matrix, rng if number % 300 == 0 else None))
        try:
            read(damage(rng, intact), intact, random_bound(rng, matrix), random_bound(rng, matrix))
            outcomes["read"] += 1
        except Corrupt:
            outcomes["refused"] += 1
        except InvariantError as error:
            assert "64 bits" in str(error)
            outcomes["overflowed"] += 1
    return outcomes


if __name__ == "__main__":
    if "SANITIZED" in os.environ:
        assert _loops.__file__.startswith(os.environ["SANITIZED"])
        _loops.use_vectors(int(sys.argv[2]) % 3 * 256)
        print(dict(fuzz(int(sys.argv[2]), lambda _: time.process_time() < float(sys.argv[1]))))
    else:
        run_sanitized("-m", "tests.matrix.fuzz", *sys.argv[1:])
