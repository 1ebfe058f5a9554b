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
from itertools import count, takewhile

import msgspec
import numpy as np
import zstandard
from xxhash import xxh3_64_intdigest

from hypersum.errors import Corrupt, InvariantError
from hypersum.matrix.add import add_tiles
from hypersum.matrix.cells import Cells, count_keys, transpose
from hypersum.matrix.keys import FIRST, LAST, Section
from hypersum.matrix.tile import decode, encode, slice_tile, stored_blocks
from hypersum.native import _loops
from tests.capture.fuzz import run_sanitized
from tests.matrix.oracle import ADDRESSED, items, random_bound, random_matrix, to_chunks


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
        _loops.sum_blocks(*runs, (words, b"", b""), (words, *[bytearray()] * 3), (words, *exact, *entry[:2]))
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
        parts[at] = damage_block(rng, index[at], parts[at])
        index[at][3:] = len(parts[at]), xxh3_64_intdigest(parts[at])
    elif kind < 0.9:
        values = [0, 1, -1, 8192, 8193, 2**64 - 1, b"", None, rng.choice(index)[0], mutate(rng, index[at][1])]
        index[at][rng.randrange(5)] = rng.choice(values)
    encoded = msgspec.msgpack.encode(index)
    return seal(mutate(rng, encoded) if kind >= 0.9 else encoded, b"".join(parts))


def read(tile, intact, lo, hi):
    chunks = list(decode(tile))
    cells = items(chunks)
    assert [key for key, _ in cells] == sorted({key for key, _ in cells})
    assert all(packets for _, packets in cells)
    part = slice_tile(lambda at, size: tile[at : at + size], len(tile), lo, hi)
    assert items(decode(part, lo, hi)) == [(key, packets) for key, packets in cells if lo <= key < hi]
    for chunk in chunks:
        if chunk.section != Section.UNADDRESSED:
            assert items([transpose(transpose(chunk))]) == items([chunk])
        count_keys(chunk.section, np.repeat(chunk.keys[::-1], 2, axis=0))
    total = Counter(dict(cells)) + Counter(dict(items(decode(intact))))
    tiles = add_tiles([tile, intact], FIRST, LAST, max_cells=500, summarize=True)
    assert items(cells for tile in tiles for cells in decode(tile.data)) == sorted(total.items())


def fuzz(seed, keep_going):
    outcomes = Counter()
    for number in takewhile(keep_going, count()):
        if number % 100 == 0:
            rng = random.Random(f"{seed}/{number}")
            matrix = random_matrix(rng, rng.choice([1, 3, 10, 40, 300]), rng.sample(list(Section), 2))
            if number % 400 == 100:
                matrix += random_matrix(rng, rng.choice([3, 40, 300]), [rng.choice(ADDRESSED).with_service])
            if number % 5000 == 4900:
                matrix = random_matrix(rng, 20_000, [rng.choice(list(Section))])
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
