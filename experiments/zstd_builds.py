"""Ways to decompress the same capture: python experiments/zstd_builds.py FILE.pcap.zst

They run in turn on its first 8 MB, at level 1, and the figures are ns for each 82 bytes. It needs cffi,
backports.zstd, cramjam, pyarrow and the system's libzstd. journal/build-speed.md has the results.
"""

import ctypes
import io
import statistics
import sys
import time
from pathlib import Path

import cramjam
import pyarrow
import zstandard
from backports import zstd
from zstandard._cffi import ffi, lib

BLOCK_BYTES, CHUNK_BYTES = 1 << 17, 1 << 19

content = zstandard.ZstdDecompressor().stream_reader(Path(sys.argv[1]).read_bytes()).read(8_200_000)
packed = zstandard.ZstdCompressor(level=1).compress(content)
checked = zstandard.ZstdCompressor(level=1, write_checksum=True).compress(content)
whole, chunk, decoder = bytearray(len(content)), bytearray(CHUNK_BYTES), zstandard.ZstdDecompressor()
ring, context = ffi.new("char[]", CHUNK_BYTES + 3 * BLOCK_BYTES), lib.ZSTD_createDCtx()
system = ctypes.CDLL("libzstd.so.1").ZSTD_decompress
system.argtypes = [ctypes.c_void_p, ctypes.c_size_t] * 2


def streamed(data: bytes) -> int:
    reader = decoder.stream_reader(data)
    return sum(iter(lambda: reader.readinto(chunk), 0))


def in_its_window() -> int:
    """A block at a time into a ring that is also the decoder's window, which saves copying out of it."""
    source, at, size = io.BytesIO(packed), 0, 0
    lib.ZSTD_decompressBegin(context)
    while wanted := lib.ZSTD_nextSrcSizeToDecompress(context):
        at = at if at + BLOCK_BYTES <= len(ring) else 0
        made = lib.ZSTD_decompressContinue(context, ring + at, len(ring) - at, source.read(wanted), wanted)
        at, size = at + made, size + made
    return size


def backport() -> int:
    stream = zstd.ZstdDecompressor()
    size = len(stream.decompress(packed, CHUNK_BYTES))
    while not stream.eof:
        size += len(stream.decompress(b"", CHUNK_BYTES))
    return size


WAYS = {
    "zstandard, streamed": lambda: streamed(packed),
    "The same with a checksum": lambda: streamed(checked),
    "zstandard, in its window": in_its_window,
    "zstandard, in one call": lambda: decoder.stream_reader(packed).readinto(whole),
    "backports.zstd, streamed": backport,
    "libzstd, in one call": lambda: system(
        (ctypes.c_char * len(whole)).from_buffer(whole), len(whole), packed, len(packed)
    ),
    "PyArrow, in one call": lambda: len(pyarrow.decompress(packed, len(content), "zstd")),
    "cramjam, in one call": lambda: cramjam.zstd.decompress_into(packed, whole),
}

times = {name: [] for name in WAYS}
for name in list(WAYS) * 100:
    start = time.perf_counter()
    if WAYS[name]() != len(content):
        sys.exit(f"{name} gave the wrong size")
    times[name].append((time.perf_counter() - start) / len(content) * 82e9)
for name, runs in times.items():
    print(f"{name:28} {statistics.median(runs):5.1f} (best {min(runs):.1f})")
