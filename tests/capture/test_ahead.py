"""A piece that is decoded before its walk counts as if it weren't, and its decoder's half is the carry's."""

import gzip
import io
from itertools import pairwise

import pytest

from hypersum.capture.ahead import DecodedAhead, halves, joined
from hypersum.capture.pieces import count_piece
from hypersum.errors import Refused
from tests.support.capture.decoding import zstd
from tests.support.upload.captures import capture

PLAIN = capture("2026-01-05", 150_000)[0]


def counted(data, room_bytes):
    """Return each third's census, leaves and carry, and how many halves were made early."""
    found, carry, early = [], None, 0
    for start, end in pairwise(len(data) * third // 3 for third in range(4)):
        stream, last, half, leaves, carries = io.BytesIO(data[start:end]), end == len(data), None, [], []
        if room_bytes is not None:
            stream = DecodedAhead(stream, carry=carry and halves(carry)[0], last=last)
            half = stream.decode(room_bytes)
        callbacks = {"on_leaf": lambda leaf, to=leaves: to.append(leaf.data), "on_carry": carries.append}
        census = count_piece(stream, carry, last=last, sample_stride=16, **callbacks)
        found.append((census, leaves, carry := None if last else carries[0]))
        assert not half or joined(half, halves(carry)[1]) == carry
        early += bool(half)
    return found, early


@pytest.mark.parametrize("pack", [bytes, gzip.compress, zstd])
@pytest.mark.parametrize(("room_bytes", "early"), [(0, 0), (len(PLAIN), 2)])
def test_any_room_gives_the_same_counts_and_carries(pack, room_bytes, early):
    assert counted(data := pack(PLAIN), room_bytes) == (counted(data, None)[0], early)


@pytest.mark.parametrize("has_bad_record", [False, True])
def test_the_first_fault_is_the_one_that_is_named(has_bad_record):
    plain = PLAIN[:-500_000] + b"\x7f" * 10_000 * has_bad_record + PLAIN[-500_000:]
    data, messages = zstd(plain) + b"not a frame", []
    for room_bytes in None, len(PLAIN):
        with pytest.raises(Refused) as refusal:
            counted(data, room_bytes)
        messages.append(str(refusal.value))
    assert messages[0] == messages[1] and ("something else stands" in messages[0]) != has_bad_record
