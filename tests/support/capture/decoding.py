"""Captures of every kind, and decoding them whole or in pieces."""

import io
import re
import struct
from functools import cache
from itertools import pairwise

import numpy as np
import zstandard

from hypersum.capture.compression import Buffers, Content, NoHandOver
from hypersum.capture.streams import StoredPiece
from hypersum.errors import Refused

KINDS = ["ordinary", "flood", "full-size", "mixed"]
SKIPPABLE = struct.pack("<II", 0x184D2A53, 40) + bytes(range(40))


@cache
def traffic(kind, size, seed=0):
    """Bytes that compress as captures do. A flood uses little but repeat offsets and repeated tables."""
    rng = np.random.default_rng(seed)
    if kind == "mixed":
        part = size // 5
        kinds = [traffic(kind, part, seed) for kind in KINDS[:3]]
        return kinds[0] + rng.bytes(part) + kinds[1] + bytes(part) + kinds[2]
    width = 1530 if kind == "full-size" else 70
    count = size // width + 1
    records = np.tile(rng.integers(256, size=width, dtype=np.uint8), (count, 1))
    records[:, 4:8] = np.cumsum(rng.integers(60, size=count)).astype("<u4").view(np.uint8).reshape(-1, 4)
    records[:, 42:46] = rng.integers(256, size=(count, 4))
    if kind != "flood":
        flows = rng.integers(256, size=(3000, 16), dtype=np.uint8)
        records[:, 38:54] = flows[rng.zipf(1.2, count) % len(flows)]
        records[:, 54 : width - 6] = rng.integers(16 if kind == "ordinary" else 256, size=(count, width - 60))
    return records.tobytes()[:size]


def zstd(data, level=3, *, flush_every=None, checksum=True, sized=False, **parameters):
    parameters = zstandard.ZstdCompressionParameters.from_level(
        level, write_checksum=checksum, write_content_size=sized, **parameters
    )
    writer = zstandard.ZstdCompressor(compression_params=parameters).compressobj(len(data) if sized else -1)
    step = flush_every or len(data) + 1
    parts = [
        writer.compress(data[at : at + step]) + writer.flush(zstandard.COMPRESSOBJ_FLUSH_BLOCK)
        if flush_every
        else writer.compress(data)
        for at in range(0, len(data), step)
    ]
    return b"".join(parts) + writer.flush()


def contents(packed, cuts=(), *, wrap=io.BytesIO, buffer_bytes=0, stored=False):
    """Each piece's content, whether the file was cut short, and the carries."""
    parts, carries, bounds = [], [None], list(pairwise([0, *cuts, len(packed)]))
    buffers = Buffers(memoryview(bytearray(buffer_bytes)))
    for number, (start, end) in enumerate(bounds, 1):
        stream = wrap(packed[start:end])
        if stored:
            stream = StoredPiece(stream, io.BytesIO(packed[:end]))
        content = Content(stream, buffers, carry=carries[-1], last=number == len(bounds))
        parts.append(b"".join(map(bytes, content)))
        if number < len(bounds):
            assert not content.cut_short
            carries.append(content.hand_over())
    return parts, content.cut_short, carries[1:]


def decode(packed, cuts=(), **options):
    parts, cut_short, carries = contents(packed, cuts, **options)
    return b"".join(parts), cut_short, carries


def outcome(packed, cuts=(), *, or_whole=False):
    """With `or_whole`, zstd that can't be handed over is read whole. How far it was read is no cause."""
    try:
        return decode(packed, cuts)[:2]
    except NoHandOver:
        assert or_whole and b"\x28\xb5\x2f\xfd" in packed
        return outcome(packed)
    except Refused as error:
        return re.sub(r"^offset \d+: (the compressed data is damaged).*", r"\1", str(error))


def every(step, packed):
    return range(step, len(packed), step)
