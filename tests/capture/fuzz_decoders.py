"""Compare our own decoders of zstd and gzip with the libraries, on sound and on spoiled files.

    python -m tests.capture.fuzz_decoders CPU_SECONDS SEED

runs on a copy of the package that is built with AddressSanitizer and UndefinedBehaviorSanitizer.
"""

import os
import random
import sys
import time
import zlib
from collections import Counter
from contextlib import suppress
from itertools import repeat
from unittest.mock import patch

import numpy as np
import zstandard
from isal import isal_zlib

from hypersum.capture import handover_gzip, handover_zstd, loaded, recipes
from hypersum.capture.compression import NoHandOver
from hypersum.capture.loaded import ArrivingPiece, LoadedPiece
from hypersum.capture.recipes import NO_TABLES, Declined, History, Status, gzip_recipe, zstd_recipe
from hypersum.errors import Refused
from hypersum.native import _loops
from tests.capture.counting import Trickle
from tests.capture.fuzz import run_sanitized
from tests.support.capture.decoding import KINDS, SKIPPABLE, contents, traffic, zstd

STRATEGIES = [zlib.Z_DEFAULT_STRATEGY] * 4 + [zlib.Z_FIXED, zlib.Z_RLE, zlib.Z_HUFFMAN_ONLY]


def exact(data):
    """A copy with nothing around it, so that the sanitizer sees a read of one byte too many."""
    return np.frombuffer(data, np.uint8).copy().data


def unprepared(data):
    return LoadedPiece(lambda: exact(data))


def prepared(data):
    (piece := unprepared(data)).prepare()
    return piece


def arriving(data, margin_bytes=0):
    """With no margin, its recipes meet the end of the bytes so far, wherever that is."""
    piece, step = ArrivingPiece(len(data)), len(data) // 7 + 1
    with patch("hypersum.capture.loaded._MARGIN_BYTES", margin_bytes):
        for at in range(0, len(data), step):
            piece.extend(exact(data[at : at + step]))
    piece.prepare()
    return piece


def some_content(rng, size):
    data = bytearray()
    while len(data) < size:
        length, kind = rng.randrange(1, size + 1), rng.randrange(8)
        if kind < 4:
            data += traffic(KINDS[kind], 400_000, rng.randrange(3))[rng.randrange(999) :][:length]
        elif kind < 6:  # A short period, or an earlier stretch
            part = rng.randbytes(rng.randrange(1, 70)) * length if kind == 4 else data[rng.randrange(size) :]
            data += part[: length // 3]
        else:  # Some literals are very rare, so their codes are long.
            chance = np.random.default_rng(rng.getrandbits(32))
            data += chance.geometric(rng.choice([0.02, 0.3, 0.6, 0.97]), length).astype(np.uint8).tobytes()
    return bytes(data[:size])


def some_frame(rng, data, **options):
    options = {"checksum": rng.random() < 0.3, "sized": rng.random() < 0.3} | options
    flush_every = rng.choice([None, max(len(data) // rng.randrange(2, 60), 1)])
    level, window_log = rng.randrange(-5, 20 if len(data) < 50_000 else 10), rng.randrange(10, 21)
    return zstd(data, level, flush_every=flush_every, window_log=window_log, source_size=len(data), **options)


def some_member(rng, data, wbits=31):
    if rng.random() < 0.25:
        writer = isal_zlib.compressobj(rng.randrange(4), wbits=wbits)
    else:
        writer = zlib.compressobj(rng.randrange(10), 8, wbits, rng.randrange(1, 10), rng.choice(STRATEGIES))
    step = len(data) // rng.choice([1, 1, 3, 20]) + 1
    parts = [writer.compress(data[at : at + step]) + writer.flush(2) for at in range(0, len(data), step)]
    return b"".join(parts) + writer.flush()


def spoil(rng, packed):
    data = bytearray(packed)
    for _ in range(rng.choice([1, 1, 1, 2, 5])):
        at = rng.randrange(min(len(data), rng.choice([30, 200, len(data), len(data)])))
        match rng.randrange(10):
            case 0:
                data[at + 1 :] = bytes(rng.choice([0, 0, 3, 999]))
            case 1:
                data[at : at + rng.randrange(9)] = rng.randbytes(rng.randrange(1, 9))
            case 2:
                data[at] = rng.choice([0, 255, rng.randrange(256)])
            case _:
                data[at] ^= 1 << rng.randrange(8)
    return bytes(data)


def compare_blocks(packed):
    """With no fall-back: whatever we take of a frame, the library takes too, and with the same content."""
    ours, tables, at, data = [], NO_TABLES, 6, exact(packed)
    history = History(zstandard.get_frame_parameters(packed).window_size)
    _loops.zstd_guess(data, 7, len(data))
    with suppress(Declined):
        while (recipe := zstd_recipe(data, at, tables)).data:
            ours += [bytes(chunk) for chunk in history.follow(recipe)]
            at, tables = recipe.end, recipe.tables
            if recipe.status == Status.ENDED:
                break
    assert zstandard.ZstdDecompressor().decompressobj(1 << 24).decompress(packed[:at]) == b"".join(ours)
    return "zstd taken" if at == len(packed) else "zstd declined"


def compare_deflate(packed):
    ours, at, data, history = [], 0, exact(packed + bytes(40)), History(32 << 10)
    _loops.gzip_guess(data, 1, 8 * len(data))
    with suppress(Declined):
        while (recipe := gzip_recipe(data, at)).data:
            ours += [bytes(chunk) for chunk in history.follow(recipe)]
            at = recipe.end
    bits = int.from_bytes(data, "little") % (1 << at) | 3 << at  # An empty final block follows.
    for library in zlib, isal_zlib:
        assert library.decompress(bits.to_bytes(at // 8 + 3, "little"), -15) == b"".join(ours)
    return "gzip taken" if recipe.status == Status.ENDED else "gzip declined"


def verdict(packed, cuts=(), **options):
    try:
        return contents(packed, cuts, **options)
    except Refused:
        return None


def compare_file(rng, packed):
    """Every way to read a file gives what the library alone does, which a stream that can't seek gets."""
    cuts = sorted(rng.randrange(len(packed) + 1) for _ in range(rng.randrange(1, 5)))
    library = verdict(packed, wrap=lambda data: Trickle(data, repeat(1 << 20)))
    assert verdict(packed) == library
    try:
        ahead = verdict(packed, cuts, wrap=prepared)
    except NoHandOver:
        return "left to the library" if library else "refused by the library", library
    assert ahead == verdict(packed, cuts, wrap=unprepared), "the carries too"
    assert ahead == verdict(packed, cuts, wrap=arriving)
    assert (ahead and ([b"".join(ahead[0])], ahead[1], [])) == library
    assert not ahead or ahead[:2] == verdict(packed, cuts, stored=True)[:2], "each piece, in a rebuild"
    return "decoded" if library else "refused", library


@patch.multiple(handover_gzip, STEP_BYTES=997, HEADER_BYTES=300)
@patch.object(loaded, "GZIP_END_BYTES", 1400)
@patch.object(handover_zstd, "_LARGE_BLOCK_BYTES", 0)
def fuzz(seed, more):
    rng, outcomes = random.Random(seed), Counter()
    while more(outcomes):
        sizes = {"ENOUGH_BYTES": rng.choice([1, 9000, 1 << 19]), "_LEAST_LAP_BYTES": 0, "ROOM_BYTES": 1 << 20}
        with patch.multiple(recipes, **sizes):
            parts = [some_content(rng, int(10 ** rng.uniform(2, 5.6))) for _ in range(rng.choice([1, 1, 3]))]
            pack, between = rng.choice([(some_frame, b""), (some_frame, SKIPPABLE), (some_member, b"")])
            packed = between.join(pack(rng, part) for part in parts)
            assert compare_file(rng, packed) == ("decoded", ([b"".join(parts)], False, []))
            outcomes["sound"] += 1
            outcomes.update(compare_file(rng, spoil(rng, packed))[0] for _ in range(4))
            data = some_content(rng, int(10 ** rng.uniform(1.5, 4.3)))
            frame, stream = some_frame(rng, data, checksum=False, sized=False), some_member(rng, data, -15)
            for _ in range(30):
                outcomes[compare_blocks(frame[:6] + spoil(rng, frame[6:]))] += 1
                outcomes[compare_deflate(spoil(rng, stream))] += 1
    return outcomes


if __name__ == "__main__":
    if "SANITIZED" in os.environ:
        assert _loops.__file__.startswith(os.environ["SANITIZED"])
        print(dict(fuzz(int(sys.argv[2]), lambda _: time.process_time() < float(sys.argv[1]))))
    else:
        run_sanitized("-m", "tests.capture.fuzz_decoders", *sys.argv[1:])
