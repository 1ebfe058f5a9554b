"""A set of addresses means the same however long it is."""

from random import Random

import msgspec
import numpy as np
import pytest

from hypersum.analysis.shared import addresses
from hypersum.analysis.shared.addresses import Addresses
from hypersum.errors import HypersumError


def test_a_long_list_is_packed_and_means_the_same(monkeypatch):
    random = Random(1)
    ranges = [
        (
            first.to_bytes(width),
            min(first + random.choice([0, 0, 300, 2 ** (7 * width - 14)]), 256**width - 1).to_bytes(width),
        )
        for width in (4, 16)
        for first in [0, 256**width - 1, *(random.getrandbits(8 * width) for _ in range(20_000))]
    ]
    sent = msgspec.msgpack.encode(Addresses.of(ranges))
    packed = msgspec.msgpack.decode(sent, type=Addresses)
    inverse, near = ~packed, packed.near(b"\x10\0\0\0", b"\xf0\0\0\0")
    monkeypatch.setattr(addresses, "PLAIN_BYTES", 2**30)
    plain = Addresses.of(ranges)
    assert len(sent) < 0.7 * len(plain.v4 + plain.v6) and packed.count() == plain.count() > 30_000
    assert list(packed.ranges()) == list(plain.ranges())
    assert (inverse.joined(), near.joined()) == (
        (~plain).joined(),
        plain.near(b"\x10\0\0\0", b"\xf0\0\0\0").joined(),
    )
    with pytest.raises(HypersumError, match="malformed"):
        Addresses(addresses.Packed(80, packed.v4.planes)).ends(4)


@pytest.mark.parametrize("count", [2, 300, 50_000])
def test_many_addresses_are_held_as_few_are(count):
    random = np.random.default_rng(count)
    firsts = np.append(random.integers(2**32, size=count), [0, 2**32 - 1]).astype(np.uint64)
    lasts = np.minimum(
        firsts + (2**30 // count >> random.integers(31, size=count + 2)).astype(np.uint64), 2**32 - 1
    )
    chosen = Addresses.covering([(firsts[:, None], lasts[:, None])])
    near = np.concatenate([firsts - 1, firsts, (firsts + lasts) // 2, lasts, lasts + 1]) % 2**32
    values = np.append(near, random.integers(2**32, size=5000, dtype=np.uint64))[:, None]
    few = np.concatenate([chosen.holds(some) for some in np.array_split(values, 100)])
    assert (chosen.holds(values) == few).all() and few[len(firsts) : 4 * len(firsts)].all() and not few.all()
