"""A piece's entropy coding is undone before its carry comes, and no guess can change its content."""

import gzip
import io
import random
import tracemalloc
import zlib
from itertools import pairwise
from unittest.mock import patch

import numpy as np
import pytest

from hypersum.capture import handover_checksum, loaded
from hypersum.capture.compression import Content, NoHandOver
from hypersum.capture.streams import StoredPiece
from hypersum.errors import InvariantError, Unavailable
from hypersum.native import _loops
from tests.capture.fuzz_decoders import arriving, fuzz, prepared, unprepared
from tests.support.capture import made_up_blocks
from tests.support.capture.decoding import KINDS, SKIPPABLE, contents, decode, every, traffic, zstd
from tests.support.capture.made_up_blocks import blocks as made_up
from tests.support.capture.made_up_blocks.__main__ import compare_many


def in_parts(pack, data, between=b""):
    return between.join(pack(data[at : at + 1_500_000]) for at in range(0, len(data), 1_500_000))


PACKINGS = {
    "zstd": zstd,
    "zstd with no checksum": lambda data: zstd(data, 1, checksum=False),
    "zstd in small blocks": lambda data: zstd(data, flush_every=3000),
    "zstd frames": lambda data: in_parts(zstd, data, SKIPPABLE),
    "gzip": lambda data: gzip.compress(data, 1),
    "gzip members": lambda data: in_parts(lambda part: gzip.compress(part, 1), data),
}


def test_random_files_are_decoded_as_the_libraries_do():
    outcomes = fuzz(1, lambda outcomes: outcomes["sound"] < 120)
    kinds = "decoded", "refused", "left to the library", "zstd declined", "gzip declined"
    assert min(outcomes[kind] for kind in kinds) > 20


@pytest.mark.parametrize("packing", PACKINGS)
@pytest.mark.parametrize("missing", [0, 350_001], ids=["whole", "cut"])
def test_little_is_left_to_decode_once_the_carry_comes(packing, missing):
    packed = PACKINGS[packing](traffic("ordinary", 8_000_000))
    packed, start, decoded = packed[: len(packed) - missing], 300_007, []
    (_, expected), cut_short, (carry,) = contents(packed, [start])
    piece, zstd_recipe, inflate = prepared(packed[start:]), _loops.zstd_recipe, _loops.inflate

    def noting(step):
        return lambda *arguments: decoded.append((result := step(*arguments))[1]) or result

    with patch.multiple(_loops, zstd_recipe=noting(zstd_recipe), inflate=noting(inflate), gzip_recipe=None):
        content = Content(piece, carry=carry)
        assert b"".join(map(bytes, content)) == expected
    assert content.cut_short == cut_short == bool(missing)
    assert sum(decoded) < len(packed) * (0.4 if "gzip" in packing else 0.1)


@pytest.mark.parametrize("start", [0, 300_007])
def test_most_of_a_zstd_piece_is_decoded_by_the_time_it_has_arrived(start):
    packed, decoded, usual = zstd(traffic("ordinary", 30_000_000)), [], _loops.zstd_recipe
    *earlier, expected, _ = (found := contents(packed, cuts := [start, len(packed) - 9][not start :]))[0]
    with patch.object(loaded.LoadedPiece, "prepare"):
        piece = arriving(packed[start : cuts[-1]], loaded._MARGIN_BYTES)

    def noting(*arguments):
        decoded.append((result := usual(*arguments))[1] - arguments[1])
        return result

    with patch.object(_loops, "zstd_recipe", noting):
        content = Content(piece, carry=found[2][0] if earlier else None, last=False)
        assert b"".join(map(bytes, content)) == expected
    assert content.hand_over() == found[2][-1]
    assert sum(decoded) < 2**21 < len(packed) / 2


@pytest.mark.parametrize("pack", [zstd, lambda data: gzip.compress(data, 1)], ids=["zstd", "gzip"])
def test_blocks_that_packets_merely_carry_are_not_taken_for_the_files_own(pack):
    """Compressed data doesn't shrink again, so it stands in the file as it is."""
    carried, after = pack(traffic("ordinary", 3_000_000, 1)), traffic("ordinary", 2_000_000)
    data, packed = (
        carried + after,
        (zstd(carried, -5) if pack is zstd else gzip.compress(carried, 0)) + pack(after),
    )
    assert sum(carried[at : at + 99] in packed for at in range(0, 500_000, 10_000)) > 25
    for start in range(100, 1_100_000, 170_001):
        assert decode(packed, [start], wrap=prepared) == decode(packed, [start], wrap=unprepared)
        assert decode(packed, [start], wrap=prepared)[0] == data


def test_a_real_block_does_not_get_its_tables_from_a_false_one_before_it():
    def block(offset_code, modes=0x54):
        """Four literals, and a match whose offset is 2 ** `offset_code` - 3."""
        tables = bytes([4, offset_code, 9]) if modes == 0x54 else b""
        return made_up.compressed(b"\x20abcd\1" + bytes([modes]) + tables + bytes([1 << offset_code]))

    false = made_up.compressed(block(5)[3:].replace(bytes([4, 5, 9]), bytes([4, 5, 20])))
    start = made_up.frame_header(1 << 17) + b"".join(made_up.raw(bytes(range(1, 200)))) + block(5)
    rest = b"".join(made_up.raw(b"\xff" * 9 + false * 2)) + block(5, 0xFC) * 9 + made_up.head(0, 1, 1) + b"!"
    with patch("hypersum.capture.recipes.ENOUGH_BYTES", 1):
        assert prepared(rest).next_recipe("zstd", 13).start == 12 + 2 * len(false)
        assert decode(start + rest, [len(start)], wrap=prepared)[0] == decode(start + rest)[0]


@pytest.mark.parametrize("pack", [zstd, lambda data: gzip.compress(data, 1)], ids=["zstd", "gzip"])
def test_recipes_that_wait_take_a_bounded_memory(pack):
    two_letters = random.Random(0).randbytes(32 << 20).translate(b"ab" * 128)
    packed = pack(data := traffic("ordinary", 1_000_000) + bytes(40 << 20) + two_letters)
    rest = packed[1000:]
    tracemalloc.start()
    _piece, (size, _) = prepared(rest), tracemalloc.get_traced_memory()
    tracemalloc.stop()
    assert abs(size - loaded.prepared_bytes(len(packed))) < 3 << 19
    assert decode(packed, [1000], wrap=prepared)[0] == data


def test_a_deflate_match_from_before_its_members_start_is_not_followed():
    data = traffic("ordinary", 2_000_000)
    writer = zlib.compressobj(1, wbits=-15, zdict=data[:30_000])
    packed = gzip.compress(b"")[:10] + writer.compress(data) + writer.flush() + bytes(range(1, 9))
    with pytest.raises(NoHandOver, match="before its member's start"):
        decode(packed, [10], wrap=prepared)


@pytest.mark.parametrize("kind", KINDS)
@pytest.mark.parametrize("flush_every", [None, 2000])
def test_the_carries_of_earlier_releases_are_read_as_they_are(kind, flush_every):
    packed = zstd(traffic(kind, 900_000), 7, window_log=18, flush_every=flush_every)
    cuts = every(len(packed) // 11 + 1, packed)
    with made_up_blocks.in_use():
        parts, _, carries = contents(packed, cuts)
    for (start, end), part, carry in zip(pairwise([0, *cuts, None]), parts, [None, *carries], strict=True):
        content = Content(io.BytesIO(packed[start:end]), carry=carry, last=end is None)
        assert b"".join(map(bytes, content)) == part
        if end:  # As when the next one's carry is lost.
            rest = Content(io.BytesIO(packed[end:]), carry=content.hand_over())
            assert b"".join(map(bytes, rest)) == b"".join(parts[cuts.index(end) + 1 :])


def test_spoiled_files_that_earlier_releases_took_are_read_again_alike():
    """Among these are some that only the larger window of those releases' pieces let pass."""
    outcomes = compare_many(1500, 1)
    assert outcomes.keys() == {"read again alike", "refused", "counted whole"}


def test_the_library_reads_a_frame_that_only_it_takes():
    """A match reaches a little beyond the window, and the checksum shows that it found the right bytes."""
    noise = np.random.default_rng(0).bytes(2**17 + 100)
    data, header = noise + noise[:200] + noise, bytearray(made_up.frame_header(2**17))
    header[4] |= 4
    blocks = (
        *made_up.raw(noise),
        made_up.match(len(noise) + 3, 200),
        *made_up.raw(noise),
        made_up.head(0, 0, 1),
    )
    packed = b"".join((header, *blocks, zstd(data)[-4:]))
    cuts = every(len(packed) // 5 + 1, packed)
    with pytest.raises(NoHandOver):
        decode(packed, cuts)
    assert decode(packed)[:2] == decode(packed, cuts, stored=True)[:2] == (data, False)
    assert decode(zstd(noise) + packed, [len(noise)])[0] == noise + data, (
        "the last piece has all of that frame"
    )
    far = noise.ljust(40 << 20, b"\0") + noise  # The last piece may have a frame with a far larger window.
    long = zstd(far, 1, window_log=26, enable_ldm=True)
    assert len(long) < 2 * len(noise) and decode(packed + long, cuts, stored=True)[0] == data + far
    with pytest.raises(Unavailable, match="earlier pieces"):
        decode(packed, cuts, wrap=lambda piece: StoredPiece(io.BytesIO(piece), None))


def test_content_is_not_counted_on_the_librarys_word_if_our_checksum_of_it_failed(monkeypatch):
    monkeypatch.setattr(handover_checksum.Xxh64, "digest", lambda _: 7)
    with pytest.raises(InvariantError):
        decode(zstd(traffic("ordinary", 90_000)))
