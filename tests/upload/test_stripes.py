"""The code, against multiplication done bit by bit, and the sketches that check a sender's parity.

python -m tests.upload.test_stripes     # the same under AddressSanitizer and UBSan
"""

import random
from contextlib import nullcontext
from itertools import combinations

import pytest
from hypothesis import given
from hypothesis import strategies as st

from hypersum.client.upload.bodies import Spool, shard_chunks
from hypersum.native import _loops
from hypersum.protocol import stripes
from tests.capture.fuzz import run_sanitized


def times(a, b):
    product = 0
    for bit in reversed(range(8)):
        product = (product << 1) ^ (0x11D if product & 128 else 0) ^ (a if b >> bit & 1 else 0)
    return product


def encode(pieces, chunk_bytes=1000):
    with Spool() as spool:
        spool.extend([b"before", *pieces])
        sizes = [len(piece) for piece in pieces]
        return [b"".join(map(bytes, shard_chunks(spool, 6, sizes, index, chunk_bytes))) for index in range(6)]


def sketch(shard, seed=7, step=1000):
    result = stripes.Sketch(seed)
    for at in range(0, len(shard), step):
        result.update(shard[at : at + step])
    return result.finish()


def test_every_product_is_right():
    data = bytes(range(256)) * 33
    for factor in range(256):
        assert (
            stripes.combine([factor], [data], len(data)) == bytes(times(a, factor) for a in range(256)) * 33
        )


@given(st.lists(st.binary(max_size=300), min_size=4, max_size=4), st.integers(1, 400))
def test_any_four_shards_give_the_others(pieces, chunk_bytes):
    shards = encode(pieces, chunk_bytes)
    assert shards[:4] == pieces
    for known in combinations(range(6), 4):
        for wanted in range(6):
            factors = stripes.factors(wanted, known[::-1])
            again = stripes.combine(factors, [shards[at] for at in known[::-1]], len(shards[wanted]))
            assert again == shards[wanted]


@given(st.lists(st.binary(max_size=3000), min_size=4, max_size=4), st.integers(0, 2**64 - 1), st.data())
def test_a_true_stripe_passes_however_its_bytes_arrive(pieces, seed, data):
    assert stripes.is_true([sketch(shard, seed, data.draw(st.integers(1, 999))) for shard in encode(pieces)])


def flip_a_bit(shard, rng):
    shard[rng.randrange(len(shard))] ^= 1 << rng.randrange(8)


def flip_it_in_two_blocks(shard, rng):
    """A plain sum of the blocks would miss this."""
    for block in rng.sample(range(len(shard) // 64), 2):
        shard[64 * block] ^= 1


def swap_two_blocks(shard, rng):
    a, b = (slice(64 * block, 64 * block + 64) for block in rng.sample(range(len(shard) // 64), 2))
    shard[a], shard[b] = shard[b], shard[a]


@pytest.mark.parametrize("damage", [flip_a_bit, flip_it_in_two_blocks, swap_two_blocks])
@pytest.mark.parametrize("index", range(6))
def test_a_false_shard_is_caught(damage, index):
    rng = random.Random(index)
    shards = encode([rng.randbytes(size) for size in (5000, 5000, 5000, 5003)])
    for _ in range(40):
        damage(false := bytearray(shards[index]), rng)
        seed = rng.getrandbits(64)
        sketches = [sketch(bytes(false) if at == index else s, seed, 9999) for at, s in enumerate(shards)]
        assert not stripes.is_true(sketches)


@given(st.integers(0, 9000), st.integers(0, 9000), st.integers(0, 255))
def test_the_loops_stay_within_buffers_of_any_size(out_size, size, factor):
    data, out = bytes(range(256)) * (size // 256) + bytes(size % 256), bytearray(out_size)
    with pytest.raises(ValueError) if size > out_size else nullcontext():
        _loops.add_scaled(out, data, factor)
    assert not any(out[size:])
    with pytest.raises(ValueError):
        _loops.scatter(out, data, factor, size)


if __name__ == "__main__":
    run_sanitized("-m", "pytest", "-q", "--noconftest", __file__)
