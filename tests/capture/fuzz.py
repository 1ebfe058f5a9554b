"""Mutate captures of every form, and check that each is counted or refused, the same way twice.

    python -m tests.capture.fuzz CPU_SECONDS SEED

runs on a copy of the package that is built with AddressSanitizer and UndefinedBehaviorSanitizer.
"""

import io
import os
import random
import shutil
import struct
import subprocess
import sys
import sysconfig
import tempfile
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from functools import partial
from itertools import cycle
from pathlib import Path
from unittest import mock

import numpy as np

import hypersum
from hypersum.capture import parallel
from hypersum.capture.compression import codec_of
from hypersum.capture.evidence import PcapngWriter
from hypersum.capture.pieces import NoHandOver, count_piece
from hypersum.capture.records import DETAIL
from hypersum.capture.sample import SAMPLE_MARKS
from hypersum.capture.window import NOTES, RUN_WORDS, Position, Sampler, Window
from hypersum.errors import Refused
from hypersum.native import _loops
from tests.capture import counting, forms
from tests.capture.counting import Trickle, copy_piece

WORDS = [0, 1, 2, 3, 6, 12, 16, 20, 28, 32, 197, 0xFFFF, 2**24, 2**31 - 1, 2**31, 2**32 - 4, 2**32 - 1]
TOKENS = [struct.pack(order + "I", word) for word in WORDS for order in "<>"] + [
    bytes.fromhex(text)
    for text in [
        "0800",
        "86dd",
        "8100",
        "8847",
        "8864",
        "8926",
        "88e7",
        "aaaa03000000",
        "ff03",
        "0281",
        "45",
        "60",
        "88be",
        "12b5",
        "d4c3b2a102000400",
    ]
]
FRAMES = [
    (link, wrap(forms.ip(*pair))) for link, wrap in forms.LINKS.values() for pair in (forms.V4, forms.V6)
]
FRAMES += [
    (197, forms.erf_record(forms.NOON, FRAMES[0][1], kind, more)) for kind in (1, 2, 22) for more in (0, 2)
]


def plain_records(format, link):
    """Stretches of IPv6 and of IPv4, with a new second inside the last."""
    frames = enumerate(forms.LINKS[link][1](forms.ip(*pair)) for pair in [forms.V6] * 3 + [forms.V4] * 5)
    if format == 0:
        return forms.pcap([(forms.NOON + n // 6, frame) for n, frame in frames])[24:]
    return b"".join(forms.Ng().packet(forms.NOON * 10**6 + n - 6, frame) for n, frame in frames)


PLAIN = [(format, plain_records(format, link)) for format in (0, 2) for link in ("ethernet", "vlan")]


def seeds():
    packets, _ = forms.traffic(12)
    files = [write(packets) for write in forms.FORMATS.values()]
    for ng in forms.Ng("<"), forms.Ng(">"):
        frame, start = packets[0][1], ng.section() + ng.interface(snap_length=40) + ng.interface(197, 0x8A, 9)
        blocks = ng.simple(frame[:40], 60) + ng.obsolete(5, frame) + ng.block(5, bytes(12))
        files += [start + blocks + ng.packet(7, FRAMES[-3][1], 1) + files[6]] * 4
    return files + [forms.pcap([(forms.NOON, frame)] * 2, link) for link, frame in FRAMES[::5]]


def mutate(rng, data):
    data = bytearray(data)
    for _ in range(rng.choice([1, 1, 2, 3, 8])):
        at, other, kind = rng.randint(0, len(data)), rng.randint(0, len(data)), rng.randrange(8)
        token = rng.choice(TOKENS) if kind % 2 else rng.randbytes(1)
        if kind < 4:
            at -= at % len(token) * (kind == 1)
            data[at : at + len(token)] = token
        elif kind < 6:
            data[at:at] = token if kind == 5 else data[other : other + rng.randrange(64)]
        else:
            del data[at : at + rng.randrange(16) if kind == 6 else None]
    return bytes(data)


def walk_exactly(rng, files):
    """Call the native loop on buffers with no spare byte, so that the sanitizer sees any overrun."""
    link, frame = rng.choice(FRAMES)
    if (draw := rng.random()) < 0.3:  # Records that the loop for plain IP would take, but for the damage.
        link, big, (format, data) = 1, False, rng.choice(PLAIN)
        data = mutate(rng, data)
    elif draw < 0.4:  # What `editcap` would rewrite.
        link, frame = rng.choice([one for one in FRAMES if one[0] in (117, 239)])
        format, big, data = 0, True, forms.pcap([(1, mutate(rng, frame))], link, ">")[24:]
    elif draw < 0.65:  # A sound record, whose damaged frame ends where the buffer does.
        format, big, data = 0, False, forms.pcap([(1, mutate(rng, frame))], link)[24:]
    else:
        file = rng.choice(files)
        format = 2 if file[:1] == b"\n" else rng.choice([0, 0, 1, 3, 4])
        big = rng.random() < 0.4
        data = mutate(rng, file)[rng.choice([0, 24]) if format != 2 else rng.choice([0, 84, 140]) :]
    _loops.use_vectors(rng.choice([0, 256, 512]))
    limit = rng.choice([1, 2, 20])
    interfaces = struct.pack(
        "qqQq", link, rng.choice([0, 40]), rng.choice([1, 2**20, 10**6]), rng.choice([0, -9, 2**63 - 1])
    )
    exact = [np.frombuffer(each, np.uint8).copy() for each in (data, interfaces * rng.choice([1, 2]))]
    trust = rng.randrange(3)
    compare_walks(data, format, big, limit, exact, trust, is_mirror=False)
    if len(data) % 3 == 0:  # A mirror takes no short cut, so it can't stand for that walk.
        compare_walks(data, format, big, limit, exact, trust, is_mirror=True)


def compare_walks(data, format, big, limit, exact, trust, is_mirror):
    """A walk gives the same with and without details, and with and without short cuts."""
    results, described, noted = [], [], len(data) % 2
    notes = NOTES * noted
    for room, is_plodding in (0, False), (limit, False), (limit, True):
        described.append(details := np.zeros(room, DETAIL))
        filled, sampler = Window(Position(), 1, noted=noted).filled.copy(), Sampler(SAMPLE_MARKS + 1)
        outputs = [
            np.zeros(limit * words, np.uint64) for words in (RUN_WORDS, 1 + notes, 1 + notes, 4 + notes)
        ]
        stop, at, size, _ = _loops.walk(
            format,
            big,
            0,
            limit,
            *exact,
            details,
            filled,
            *outputs,
            sampler.data,
            trust,
            is_mirror,
            is_plodding,
        )
        results.append(
            (stop, at, stop and size, sampler.sample(), [array.tobytes() for array in (filled, *outputs)])
        )
    assert results[0] == results[1] == results[2] and (described[1] == details).all(), data.hex()
    packets = int(filled[:3].sum())
    assert 0 <= at <= len(data) and packets <= limit and (stop == 0) == (packets == limit)
    for start, frame_at, captured, *_ in details[:packets].tolist():
        assert 0 <= start < frame_at <= frame_at + captured <= at


def outcome(stream, threads=1):
    try:
        return count_piece(
            stream, None, last=True, on_leaf=lambda leaf: None, sample_stride=8, threads=threads
        )
    except Refused as error:
        assert str(error).startswith("offset ")
        return None


def read_whole(rng, files):
    data = rng.choice(files)
    compress = rng.choice([None] * 10 + list(forms.COMPRESSORS.values()))
    data = mutate(rng, forms.members(compress, data, rng.choice([300, 9000])) if compress else data)
    census = outcome(io.BytesIO(data))
    assert outcome(Trickle(data, cycle([rng.randint(1, 99) for _ in range(5)]))) == census, data.hex()
    if compress:
        with mock.patch.object(parallel, "PIECE_BYTES", rng.choice([30, 400])):
            assert outcome(io.BytesIO(data), threads=3) == census, data.hex()
    else:
        with (
            tempfile.TemporaryFile() as file,
            mock.patch.object(parallel, "FILE_CHUNK_BYTES", rng.randint(40, 400)),
        ):
            os.pwrite(file.fileno(), data, 0)
            assert outcome(file.raw, threads=3) == census, data.hex()
    if census is None:
        return "refused"
    assert sum(hour.packets for hour in census.hours) == census.end
    writer = PcapngWriter(copy := io.BytesIO(), [""])
    copy_piece(io.BytesIO(data), None, last=True, skip=0, end=census.end, writer=writer)
    again = outcome(io.BytesIO(copy.getvalue()))
    assert [(hour.epoch_hour, hour.packets, hour.fingerprint) for hour in again.hours] == [
        (hour.epoch_hour, hour.packets, hour.fingerprint) for hour in census.hours
    ], data.hex()
    return "cut short" if census.cut_short else "counted"


def read_in_pieces(rng, files):
    """Any cuts agree with one pass, and a damaged carry is at worst refused."""
    data = mutate(rng, rng.choice(files)) + rng.choice(
        [b"", b"", bytes(rng.randrange(99)), b"9 packets captured\n"]
    )
    whole, is_compressed = counting.outcome(data), codec_of(data)
    compress = rng.choice([bytes, bytes, forms.COMPRESSORS["gzip"], forms.COMPRESSORS["zstd"]])
    data = compress(data)
    whole = counting.outcome(data) if is_compressed else whole  # What is compressed twice is refused.
    cuts = [rng.randint(0, len(data)) for _ in range(rng.randint(1, 4))]
    with suppress(NoHandOver):
        assert counting.outcome(data, cuts) == whole, (data.hex(), cuts)
    with suppress(NoHandOver, Refused):
        piece = counting.count_pieces(rng.choice(files), [rng.randrange(400)])[1]
        carry = bytearray(piece.carry)
        carry[rng.randrange(len(carry))] = rng.choice([0, 1, 4, 0xC2, 0xC3, 0xFF, rng.randrange(256)])
        counting.count_pieces(piece.data, carry=rng.choice([bytes(carry), mutate(rng, piece.carry)]))


def fuzz(seed, more):
    rng, files, outcomes = random.Random(seed), seeds(), Counter()
    while more(outcomes):
        outcomes[read_whole(rng, files)] += 1
        read_in_pieces(rng, files)
        for _ in range(100):
            walk_exactly(rng, files)
    _loops.use_vectors(512)
    return outcomes


def build_sanitized(native):
    """Replace the module in this folder. Compiling takes longer than a short run, and far longer with -O2."""
    compiler = ["cc", "-O1", "-g1", "-fsanitize=address,undefined", "-fno-sanitize-recover", "-fPIC"]
    run, include = partial(subprocess.run, cwd=native, check=True), sysconfig.get_paths()["include"]
    sources = sorted(native.glob("*.c"), key=lambda source: -source.stat().st_size)
    with ThreadPoolExecutor(len(os.sched_getaffinity(0))) as pool:
        list(pool.map(run, ([*compiler, f"-I{include}", "-c", source] for source in sources)))
    run([*compiler, "-shared", *native.glob("*.o"), "-o", Path(_loops.__file__).name])


def run_sanitized(*arguments):
    """Run Python with these arguments on a sanitized build of the package."""
    with tempfile.TemporaryDirectory() as folder:
        package = shutil.copytree(Path(hypersum.__file__).parent, Path(folder, "hypersum"))
        build_sanitized(package / "native")
        environment = {
            "PYTHONPATH": os.pathsep.join([folder, str(Path(__file__).parents[2])]),
            "LD_PRELOAD": subprocess.check_output(["cc", "-print-file-name=libasan.so"], text=True).strip(),
            "ASAN_OPTIONS": "detect_leaks=0",
            "PYTHONMALLOC": "malloc",
            "OPENBLAS_NUM_THREADS": "1",
            "SANITIZED": folder,
        }
        subprocess.run([sys.executable, *arguments], env=os.environ | environment, check=True)


if __name__ == "__main__":
    if "SANITIZED" in os.environ:
        assert _loops.__file__.startswith(os.environ["SANITIZED"])
        print(dict(fuzz(int(sys.argv[2]), lambda _: time.process_time() < float(sys.argv[1]))))
    else:
        run_sanitized("-m", "tests.capture.fuzz", *sys.argv[1:])
