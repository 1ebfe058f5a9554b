"""A file that is cut at any bytes, and decoded piece by piece, gives what one pass gives."""

import bz2
import gzip
import io
import lzma
import zlib
from itertools import cycle
from unittest.mock import patch

import lz4.frame
import numpy as np
import pytest
import zstandard
from hypothesis import given, settings
from hypothesis import strategies as st
from isal import isal_zlib
from xxhash import xxh64_intdigest

from hypersum.capture import compression, handover_gzip
from hypersum.capture.compression import Content, NoHandOver
from hypersum.capture.handover_checksum import Xxh64
from hypersum.errors import InvariantError, Refused
from tests.capture.counting import Trickle
from tests.support.capture.decoding import KINDS, SKIPPABLE, decode, every, outcome, traffic, zstd
from tests.support.capture.made_up_blocks import blocks as made_up


def small_steps():
    return patch.multiple(handover_gzip, STEP_BYTES=97, HEADER_BYTES=30)


@pytest.mark.parametrize("kind", KINDS)
@pytest.mark.parametrize("level", [-3, *range(1, 20)])
def test_one_zstd_frame_of_any_level(kind, level):
    """There is no checksum, so nothing but the hand-over makes it right."""
    data = traffic(kind, 700_000)
    packed = zstd(data, level, checksum=False, source_size=len(data), window_log=18)
    for pieces in 2, 23:
        assert decode(packed, every(len(packed) // pieces + 1, packed))[:2] == (data, False)


@pytest.mark.parametrize("kind", KINDS)
@pytest.mark.parametrize("level", [1, 3, 7])
def test_large_pieces_with_the_levels_own_window(kind, level):
    data = traffic(kind, 12_000_000)
    packed = zstd(data, level)
    content, cut_short, carries = decode(packed, every(len(packed) // 4 + 1, packed))
    assert (content == data, cut_short) == (True, False)
    assert max(map(len, carries)) < zstandard.get_frame_parameters(packed).window_size + (300 << 10)


def test_matches_as_far_back_as_the_largest_window():
    data = np.random.default_rng(1).bytes(300_000).ljust((8 << 20) - (129 << 10), b"\0") * 3
    packed = zstd(data, 3, window_log=23, checksum=False)
    assert len(packed) < 400_000
    assert decode(packed, range(len(packed) - 900, len(packed), 200))[0] == data


@settings(max_examples=60, deadline=None)
@given(
    st.sampled_from(KINDS),
    st.integers(1, 19),
    st.integers(10, 17),
    st.sampled_from([None, 150, 900, 5000]),
    st.booleans(),
    st.integers(200, 9000),
    st.integers(0, 3),
)
def test_small_blocks_windows_and_pieces(kind, level, window_log, flush_every, sized, step, seed):
    data = traffic(kind, 40_000, seed)
    options = {"flush_every": flush_every, "sized": sized, "window_log": window_log, "source_size": len(data)}
    packed = zstd(data, level, checksum=seed % 2, **options)
    assert decode(packed, every(step, packed))[:2] == (data, False)


def test_blocks_that_keep_repeating_their_tables():
    data = traffic("flood", 400_000)
    packed = zstd(data, 16, flush_every=2000, checksum=False, window_log=14, source_size=len(data))
    content, _, carries = decode(packed, every(300, packed))
    at, repeating = zstandard.frame_header_size(packed), 0
    while len(block := packed[at : at + 3 + (int.from_bytes(packed[at : at + 3], "little") >> 3)]) > 3:
        at += len(block)
        repeating += len(made_up.defined_tables(block[made_up.modes_at(block)])) < 3
    assert repeating > 150
    assert content == data
    assert max(map(len, carries)) < 20_000


def test_a_match_from_before_the_frames_start_is_refused():
    start = made_up.frame_header(1 << 20) + b"".join(made_up.raw(bytes(range(200))))
    end = made_up.head(made_up.RAW, 0, last=1)
    for distance, expected in (200, (bytes(range(200)) * 2, False)), (201, "the compressed data is damaged"):
        packed = start + made_up.match(distance + made_up.OLDEST_OFFSET, 200) + end
        assert outcome(packed, [len(start)], or_whole=True) == outcome(packed) == expected


@pytest.mark.parametrize("level", [1, 3, 19])
@pytest.mark.parametrize("flush_every", [None, 1500])
def test_no_reader_takes_a_match_from_beyond_the_window_of_a_frame_with_no_checksum(level, flush_every):
    noise = np.random.default_rng(level).bytes
    for distance, is_sound in (2**17, True), (2**17 + 1, False), (2**17 + 9000, False):
        again = noise(3000)
        data = again + bytes(distance - len(again) - 20_000) + traffic("flood", 20_000) + again
        packed = bytearray(zstd(data, level, checksum=False, window_log=18, flush_every=flush_every))
        assert packed.count(again[2000:2020]) == 1, "the second is a match"
        packed[5] -= 8  # It names half the window.
        for cuts in [], every(len(packed) // 7, packed), [len(packed) - 9]:
            expected = (data, False) if is_sound else "the compressed data is damaged"
            assert outcome(bytes(packed), cuts, or_whole=True) == expected, (distance, cuts)


@pytest.mark.parametrize("period", [1, 2, 3, 8, 254, 255, 256, 257, 511, 513, 770, 1023, 1025, 1282, 2047])
def test_repeat_offsets_near_the_lengths_that_probe_them(period):
    rng = np.random.default_rng(period)
    data = bytearray(rng.bytes(period) * (30_000 // period))
    data[5000::700] = rng.bytes(len(data[5000::700]))
    packed = zstd(bytes(data), 13, flush_every=1500, checksum=False, window_log=11, source_size=len(data))
    assert decode(packed, every(40, packed))[0] == data


@pytest.mark.parametrize("kind", KINDS)
@pytest.mark.parametrize("library, level", [(zlib, 0), (zlib, 1), (zlib, 9), (isal_zlib, 0), (isal_zlib, 1)])
def test_one_gzip_stream(kind, library, level):
    data = traffic(kind, 3_000_000)
    packed = library.compress(data, level, wbits=31)
    assert decode(packed, every(100_003, packed))[:2] == (data, False)
    with small_steps():
        assert decode(packed, every(len(packed) // 150, packed))[:2] == (data, False)


def small_files():
    data = traffic("mixed", 1500)
    one, other = data[:900], data[900:]
    return {
        "plain": data[:40],
        "zstd": zstd(data, 5, flush_every=300, window_log=10),
        "zstd frames": SKIPPABLE + zstd(one, sized=True) + zstd(b"", sized=True) + SKIPPABLE + bytes(9),
        "gzip": gzip.compress(data, mtime=0),
        "members": gzip.compress(one, mtime=0) + zstd(other, window_log=10) + gzip.compress(b"", mtime=0),
    }


each_small_file = pytest.mark.parametrize("packed", small_files().values(), ids=small_files())


@each_small_file
def test_a_piece_for_each_byte_and_empty_pieces(packed):
    with small_steps():
        assert decode(packed, sorted([0, *range(len(packed) + 1), 7, 7]))[:2] == outcome(packed)
        assert outcome(packed)[1] is False


@each_small_file
def test_a_file_that_ends_anywhere(packed):
    with small_steps():
        for size in range(len(packed)):
            cut = packed[:size]
            assert outcome(cut, sorted([size // 2, size - size % 3]), or_whole=True) == outcome(cut)
            assert decode(cut, buffer_bytes=50)[:2] == outcome(cut)


@each_small_file
@pytest.mark.parametrize("tail", [b"garbage!", bytes(20) + b"x", b"\x28\xb5", b"\x02\x21\x4c\x18..."])
def test_what_follows_the_last_member(packed, tail):
    with small_steps():
        assert outcome(packed + tail, range(len(packed) - 3, len(packed + tail))) == outcome(packed + tail)


@pytest.mark.parametrize("name", ["zstd", "gzip", "members"])
def test_damage_anywhere_is_met_as_in_one_pass(name):
    packed, refusals = small_files()[name], 0
    with small_steps():
        for at in range(14, len(packed)):
            damaged = packed[:at] + bytes([packed[at] ^ 0x10]) + packed[at + 1 :]
            expected = outcome(damaged)
            refusals += isinstance(expected, str)
            assert outcome(damaged, every(211, packed), or_whole=True) == expected
    assert refusals > 0.9 * len(packed)


@pytest.mark.parametrize("compress", [zstd, lambda data: gzip.compress(data, 0)])
def test_only_the_checksum_in_the_last_piece_shows_damage_in_the_first(compress):
    packed = bytearray(compress(np.random.default_rng(0).bytes(900_000)))
    packed[1000] ^= 1
    with pytest.raises(Refused, match="checksum"):
        decode(bytes(packed), every(300_000, packed), stored=True)


def test_a_frame_that_is_cut_before_its_last_block_is_still_read_in_pieces():
    packed = zstd(np.random.default_rng(0).integers(0, 16, 2_000_000, np.uint8).tobytes())
    for size in range(450_000, 900_000, 50_001):  # As in a cluster, the last piece is longer than any block.
        content, cut_short, _ = decode(packed[:size], [150_000, 300_000])
        assert cut_short and outcome(packed[:size]) == (content, True)


def test_a_frame_that_is_not_of_its_stated_size():
    packed = bytearray(zstd(traffic("flood", 5000), sized=True, checksum=False, window_log=10))
    for change in 1, -2:
        packed[6] += change
        for cuts in [], [300]:
            assert outcome(bytes(packed), cuts, or_whole=True) == "the compressed data is damaged"


@pytest.mark.parametrize("compress", [zstd, lambda data: zlib.compress(data, 6, wbits=31)])
@pytest.mark.parametrize("kind", KINDS)
def test_a_carry_does_not_depend_on_reads_or_buffers(compress, kind):
    packed = compress(traffic(kind, 3_000_000))
    cuts = every(len(packed) // 5 + 1, packed)
    trickled = decode(packed, cuts, wrap=lambda data: Trickle(data, cycle([7, 50_000])), buffer_bytes=9001)
    assert trickled == decode(packed, cuts)


@pytest.mark.parametrize("compress", [zstd, gzip.compress])
def test_a_piece_is_decoded_while_it_arrives(compress):
    stream = io.BytesIO(compress(traffic("ordinary", 9_000_000)))
    assert next(iter(Content(stream, last=False)))
    assert stream.tell() <= 1 << 19


def test_the_ratio_is_that_of_the_whole_file(monkeypatch):
    monkeypatch.setattr(compression, "FREE_BYTES", 20 << 20)
    packed = zstd(bytes(40 << 20))
    with pytest.raises(NoHandOver, match="whole file's size"):
        decode(packed, every(len(packed) // 8, packed))
    for cuts in [], every(len(packed) // 8, packed)[:3]:
        with pytest.raises(Refused, match="expands more than"):
            decode(packed, cuts)


@pytest.mark.parametrize(
    "compress", [lzma.compress, bz2.compress, lz4.frame.compress, lambda data: zstd(data, window_log=24)]
)
def test_what_cannot_be_handed_over(compress):
    data = traffic("ordinary", 9000)
    packed, first = compress(data), zstd(data)
    with pytest.raises(NoHandOver):
        decode(first + packed, [len(first) + 100])
    assert decode(first + packed, [100])[0] == data * 2


def test_a_foreign_or_damaged_carry_is_not_used(monkeypatch):
    packed = gzip.compress(traffic("full-size", 400_000))
    (carry,) = decode(packed, [200_000])[2]
    with pytest.raises(NoHandOver, match="damaged"):
        Content(io.BytesIO(), carry=carry[:-1])
    monkeypatch.setattr(handover_gzip, "_TAG", b"ISA-L 9\n")
    with pytest.raises(NoHandOver, match="ISA-L 9"):
        list(Content(io.BytesIO(packed[200_000:]), carry=carry))


def test_no_carry_before_the_end():
    with pytest.raises(InvariantError):
        Content(io.BytesIO(b"content"), last=False).hand_over()


@given(st.lists(st.binary(max_size=150), max_size=6))
def test_the_checksum_is_xxh64(parts):
    checksum = Xxh64()
    for part in parts:
        checksum.update(memoryview(part))
    assert checksum.digest() == xxh64_intdigest(b"".join(parts))


def test_refusals_name_the_form():
    data = traffic("ordinary", 70_000)
    dictionary = zstandard.train_dictionary(2000, [data[at : at + 700] for at in range(0, len(data), 700)])
    with pytest.raises(Refused, match=f"compressed with zstd dictionary {dictionary.dict_id()}: decompress"):
        decode(zstandard.ZstdCompressor(dict_data=dictionary).compress(data))
    with pytest.raises(Refused, match="legacy lz4 format"):
        decode(b"\x02\x21\x4c\x18" + data)
