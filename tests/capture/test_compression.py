"""Compression never changes the count, a cut is reported, and damage is refused."""

import gzip
import io
import lzma
import struct
import zlib
from collections import Counter
from contextlib import nullcontext
from itertools import cycle

import numpy as np
import pytest
import zstandard
from hypothesis import given
from hypothesis import strategies as st
from xxhash import xxh3_128_digest

from hypersum.capture import compression, parallel
from hypersum.capture.old_digest import digest_all, digest_prefix
from hypersum.capture.pieces import count_piece
from hypersum.capture.records import Records
from hypersum.errors import Refused
from hypersum.native import _loops
from tests.capture import forms
from tests.capture.counting import Trickle, count
from tests.capture.forms import COMPRESSORS, NOON, members

PACKETS, KEYS = forms.traffic(200)
DATA = forms.pcap(PACKETS)
SKIPPABLE = struct.pack("<II", 0x184D2A53, 5) + b"notes"

each_codec = pytest.mark.parametrize("compress", COMPRESSORS.values(), ids=COMPRESSORS)


@pytest.fixture
def small_pieces(monkeypatch):
    monkeypatch.setattr(parallel, "PIECE_BYTES", 600)
    monkeypatch.setattr(parallel, "CHUNK_BYTES", 500)
    monkeypatch.setattr(parallel, "MAX_PIECE_BYTES", 4000)
    monkeypatch.setattr(parallel, "MAX_PIECE_CONTENT", 5000)


def census_of(data, threads=1):
    return count_piece(
        io.BytesIO(data), None, last=True, on_leaf=lambda leaf: None, sample_stride=9, threads=threads
    )


@each_codec
@pytest.mark.parametrize("size", [3, 700, 4000, 10**6])
def test_members_of_any_size_give_the_plain_census(compress, size, small_pieces):
    data = DATA[:900] if size == 3 else DATA
    packed = compress(b"") + members(compress, data, size) + compress(b"") + bytes(8)
    expected = count(data)
    assert digest_all(io.BytesIO(packed))[:2] == (xxh3_128_digest(data), len(data))
    assert count(packed) == expected
    assert count(packed, threads=3) == expected
    assert count(Trickle(packed, cycle([1]))) == expected


@pytest.mark.parametrize("name", ["zstd", "lz4"])
def test_skippable_frames_anywhere(name):
    packed = members(lambda data: SKIPPABLE + COMPRESSORS[name](data), DATA, 5000) + SKIPPABLE
    assert count(packed) == count(DATA)
    assert count(packed[:-2]).census.cut_short


def test_gzip_headers_with_every_optional_field():
    header = b"\x1f\x8b\x08\x1e" + bytes(6) + b"\4\0ab\0\0" + b"tap.pcap\0" + b"a comment\0"
    packed = header + struct.pack("<H", zlib.crc32(header) % 65536) + gzip.compress(DATA)[10:]
    for sizes in [1], [5, 9], [10**6]:
        assert count(Trickle(packed, cycle(sizes))) == count(DATA)


@each_codec
def test_a_stream_cut_anywhere_is_a_prefix_of_the_whole(compress):
    data = forms.pcap(PACKETS[:12])
    first = compress(data[:400])
    packed, whole = first + compress(data[400:]), census_of(data)
    for size in range(1, len(packed)):
        census = census_of(packed[:size])
        assert census.cut_short
        digest, decoded, _ = digest_all(io.BytesIO(packed[:size]))
        assert decoded >= (400 if size >= len(first) else 0)
        assert digest == digest_prefix(io.BytesIO(packed), decoded)
        assert census.hours == census_of(data[:decoded]).hours
        assert census.head == (whole.head if census.end else b"")
    assert digest_prefix(io.BytesIO(packed), len(data) + 1) is None


@pytest.mark.parametrize("name", ["zstd", "gzip"])
def test_all_that_a_killed_compressor_flushed_is_counted(name):
    """The flushes fall where the reader's buffer fills in the middle of the last block."""
    data = forms.bulk([NOON] * 15_000, np.arange(15_000))
    if name == "zstd":
        writer, flush = zstandard.ZstdCompressor().compressobj(), zstandard.COMPRESSOBJ_FLUSH_BLOCK
    else:
        writer, flush = zlib.compressobj(wbits=31), zlib.Z_SYNC_FLUSH
    packed = b"".join(
        writer.compress(part) + writer.flush(flush) for part in (data[:500_000], data[500_000:])
    )
    census = census_of(packed)
    assert (census.end, digest_all(io.BytesIO(packed))[1], census.cut_short) == (15_000, len(data), True)


@each_codec
@pytest.mark.parametrize("threads", [1, 3])
def test_damage_in_the_middle_is_refused(compress, threads, small_pieces):
    parts = [compress(DATA[at : at + 1000]) for at in range(0, len(DATA), 1000)]
    before, part, after = b"".join(parts[:6]), parts[6], b"".join(parts[7:])
    middle = len(part) // 2
    for damaged in (
        part[:middle] + bytes([part[middle] ^ 0x55]) + part[middle + 1 :],
        part[:middle],
        b"?" + part[1:],
        bytes(len(part)),
    ):
        with pytest.raises(Refused, match=r"^offset \d+: "):
            census_of(before + damaged + after, threads)


@pytest.mark.parametrize("threads", [1, 3])
def test_a_lost_member_is_not_taken_for_padding(threads, small_pieces):
    """It ends between records, so nothing else would notice."""
    part = gzip.compress(forms.pcap(PACKETS[:30])[24:])
    with pytest.raises(Refused, match="zeros"):
        census_of(gzip.compress(DATA) + part * 2 + bytes(len(part)) + part * 2, threads)


def test_xz_may_pad_between_streams():
    assert count(members(lambda data: lzma.compress(data, preset=0) + bytes(8), DATA, 5000)) == count(DATA)


def test_a_members_magic_inside_a_member_misleads_no_thread(small_pieces):
    inner = gzip.compress(DATA[24:300], mtime=0)
    data = forms.pcap([(NOON, forms.ethernet(forms.ip(*forms.V4, inner)))] * 200)
    packed = members(lambda part: gzip.compress(part, 0), data, 1500)
    assert count(packed, threads=4) == count(data)


@each_codec
def test_a_cut_gives_the_same_census_on_threads(compress, small_pieces):
    packed = members(compress, DATA, 700)[:-200]
    counted = count(packed, threads=3)
    assert counted == count(packed)
    assert counted.census.cut_short and counted.cells == Counter(KEYS[: counted.census.end])


@each_codec
def test_threads_decode_pieces_that_expand_a_lot(compress, monkeypatch):
    data = forms.bulk([NOON] * 3000, np.arange(3000) % 7)
    monkeypatch.setattr(parallel, "PIECE_BYTES", 300)
    decode, sizes = parallel._decode, []
    monkeypatch.setattr(parallel, "_decode", lambda *job: sizes.append(len(out := decode(*job))) or out)
    assert count(members(compress, data, 9000), threads=3) == count(data)
    assert len(sizes) > 1 and sum(sizes) == len(data) - 9000


def test_a_file_that_shrinks_under_its_readers_is_refused(tmp_path, monkeypatch):
    monkeypatch.setattr(parallel, "FILE_CHUNK_BYTES", 500)
    (path := tmp_path / "a.pcap").write_bytes(DATA)
    feed = Records.feed
    monkeypatch.setattr(Records, "feed", lambda *arguments: (path.write_bytes(b""), feed(*arguments)))
    with path.open("rb") as file, pytest.raises(Refused, match="shrank"):
        count_piece(file, None, last=True, on_leaf=id, sample_stride=9, threads=2)


@given(st.lists(st.integers(0, 2)), st.lists(st.integers(0, 2), min_size=1, max_size=3), st.integers(0, 9))
def test_the_native_search_finds_what_bytes_would(data, wanted, at):
    assert _loops.find(memoryview(bytes(data)), bytes(wanted), at) == bytes(data).find(bytes(wanted), at)


def test_windows_past_the_limit_are_refused():
    parameters = zstandard.ZstdCompressionParameters(window_log=28)
    writer = zstandard.ZstdCompressor(compression_params=parameters).compressobj()
    xz = bytearray(lzma.compress(DATA, preset=0))
    xz[16] = 36  # A dictionary of 1 GiB.
    xz[20:24] = struct.pack("<I", zlib.crc32(xz[12:20]))
    for packed in writer.compress(DATA) + writer.flush(), bytes(xz):
        with pytest.raises(Refused, match="window over the limit of 128 MiB"):
            census_of(packed)


@pytest.mark.parametrize("threads", [1, 2])
def test_a_bomb_is_refused_after_the_free_allowance(threads):
    ng = forms.Ng()
    compress = COMPRESSORS["zstd"]
    bomb = compress(ng.section()) + compress(ng.block(0xBAD, bytes(15 << 20))) * 2000
    with pytest.raises(Refused, match=f"offset {len(bomb)}: .* more than {compression.MAX_RATIO} times"):
        count(bomb, threads=threads)


def test_a_flood_may_come_before_the_bytes_that_make_up_for_it(monkeypatch):
    monkeypatch.setattr(compression, "FREE_BYTES", 1 << 20)
    ng, noise = forms.Ng(), np.random.default_rng(0).bytes
    flood = ng.section() + ng.block(0xBAD, bytes(15 << 20)) * 20
    for size, refused in (1 << 20, False), (1 << 19, True):
        packed = COMPRESSORS["zstd"](flood + ng.block(0xBAD, noise(size)))
        for stream, threads in (packed, 1), (packed, 4), (Trickle(packed, cycle([999])), 1):
            with pytest.raises(Refused, match="expands") if refused else nullcontext():
                count(stream, threads=threads)


def test_a_file_compressed_twice_says_so():
    with pytest.raises(Refused, match="compressed twice"):
        census_of(gzip.compress(gzip.compress(DATA)))
