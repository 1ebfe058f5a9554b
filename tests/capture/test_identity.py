"""A capture's identity follows its packets, and nothing else."""

import io
import random
import shutil
import struct
import subprocess
from itertools import permutations

import numpy as np
import pytest
from xxhash import xxh3_128_digest

from hypersum.capture.old_digest import digest_prefix, read_head
from hypersum.capture.pieces import identities, resumed
from hypersum.native import _loops
from tests.capture import forms
from tests.capture.counting import outcome
from tests.capture.forms import COMPRESSORS, FORMATS, NOON, V4, Ng, ethernet, ip
from tests.support.capture.hashing import mix

PACKETS, _ = forms.traffic(300)
FRAME = ethernet(ip(*V4, bytes(range(32))))
NG = Ng()


FACTORS = [(mix(place) << 3 | 5) % 2**32 for place in range(32)]


def defined(packets):
    """The identity of packets that are (link, microseconds or None, wire length, frame)."""
    sums = [0, 0]
    for index, (link, time_us, wire, frame) in enumerate(packets):
        first = mix(mix(link << 48 | index) ^ (2**64 - 1 if time_us is None else time_us))
        second = mix(first ^ (wire << 32 | len(frame)))
        for half, (start, seed) in enumerate([(first, second % 2**32 | 1), (second, second >> 32 | 1)]):
            keys, sums[half] = [seed] * 32, sums[half] + start
            for words in struct.iter_unpack("<32I", frame + bytes(-len(frame) % 128)):
                keys = [key * factor % 2**32 for key, factor in zip(keys, FACTORS, strict=True)]
                keyed = [(word + key) % 2**32 for word, key in zip(words, keys, strict=True)]
                sums[half] += sum(a * b for a, b in zip(keyed[::2], keyed[1::2], strict=True))
    return struct.pack("<2Q", *(total % 2**64 for total in sums))


def identity(data):
    return outcome(data)["identity"]


def record(frame=FRAME, second=NOON, fraction=0, wire=None):
    return struct.pack("<4I", second, fraction, len(frame), wire or len(frame)) + frame


def hashes(records, index):
    """Each record's own share of an identity, as packet `index` of a capture."""
    carry, header = resumed(packets=index, identity=bytes(16), latest_s=NOON), forms.pcap([])
    found = [
        identities(io.BytesIO(header + each + record()), carry, last=True, after=[index + 1])[0]
        for each in records
    ]
    return np.frombuffer(b"".join(found), np.uint64).reshape(-1, 2)


@pytest.mark.parametrize("bits", [0, 256, 512])
def test_every_width_of_vector_follows_the_definition(bits):
    rng = random.Random(1)
    frames = [(FRAME[:34] + rng.randbytes(size))[:size] for size in [*range(300), 1514, 9000]]
    packets = [(1, NOON * 10**6 + n, len(frame) + n % 3, frame) for n, frame in enumerate(frames)]
    data = forms.pcap([]) + b"".join(record(frame, NOON, us % 10**6, wire) for _, us, wire, frame in packets)
    _loops.use_vectors(bits)
    try:
        assert identity(data) == outcome(data, range(0, len(data), 997))["identity"] == defined(packets)
    finally:
        _loops.use_vectors(512)


def test_stored_identities_keep_their_value():
    assert identity(forms.pcap([])) == bytes(16)
    assert identity(forms.pcap([(NOON, FRAME)] * 3)).hex() == "6ce7ed7bcd2b28f33b2e4a80a86626ba"


def test_format_resolution_and_compression_do_not_matter():
    def ng(order, resolution, ticks_per_s, offset_s=0):
        ng = Ng(order)
        blocks = [ng.packet((s - offset_s) * ticks_per_s + ticks_per_s // 4, frame) for s, frame in PACKETS]
        return ng.section() + ng.interface(1, resolution, offset_s) + b"".join(blocks)

    nanoseconds = [record(frame, second, 250_000_999) for second, frame in PACKETS]
    files = [
        FORMATS[name](PACKETS) for name in ("pcap", "pcap-big-endian", "pcap-modified", "erf", "erf-in-pcap")
    ]
    files += [forms.pcap([], magic=0xA1B23C4D) + b"".join(nanoseconds), forms.pcap(PACKETS, snap_length=999)]
    files += [ng("<", 6, 10**6), ng(">", 9, 10**9), ng("<", 2, 100), ng("<", 0x80 | 20, 2**20, NOON)]
    files += [compress(files[0]) for compress in COMPRESSORS.values()]
    expected = defined([(1, second * 10**6 + 250_000, len(frame), frame) for second, frame in PACKETS])
    assert {identity(data) for data in files} == {expected}


def test_a_packet_without_a_possible_time_has_none():
    blocks = [NG.packet(NOON * 10**6, FRAME), NG.simple(FRAME), NG.packet(2**64 - 1, FRAME)]
    expected = defined([(1, time_us, len(FRAME), FRAME) for time_us in (NOON * 10**6, None, None)])
    assert identity(NG.section() + NG.interface() + b"".join(blocks)) == expected


@pytest.mark.skipif(not shutil.which("editcap"), reason="editcap is not installed")
@pytest.mark.parametrize("to", ["pcapng", "pcap", "nsecpcap"])
def test_editcap_keeps_the_identity(to, tmp_path):
    # ERF's binary fraction falls just short of most microseconds.
    erf = [struct.pack("<I", (n << 32) // 10**6) + forms.erf_record(NOON, FRAME)[4:] for n in range(99)]
    files = [FORMATS[name](PACKETS) for name in ("pcap", "pcap-nano-big-endian", "pcapng")] + [b"".join(erf)]
    for name in "raw-12", "raw-14", "ppp-hdlc", "sll", "sll2", "null", "loop", "cisco-hdlc":
        link, wrap = forms.LINKS[name]
        files.append(forms.pcap([(NOON, wrap(ip(*V4)))] * 2, link))
    for data in files:
        (tmp_path / "in").write_bytes(data)
        subprocess.run(["editcap", "-F", to, tmp_path / "in", tmp_path / "out"], check=True)
        assert identity((tmp_path / "out").read_bytes()) == identity(data)


@pytest.mark.parametrize("frame", [FRAME, bytes(300), b"\xff" * 300], ids=["ip", "zeros", "ones"])
def test_near_identical_packets_differ_in_both_halves_and_no_two_changes_cancel(frame):
    def flipped(bit):
        return (int.from_bytes(frame) ^ 1 << bit).to_bytes(len(frame))

    records = [record(frame)] + [record(flipped(bit)) for bit in range(8 * len(frame))]
    records += [record(frame, fraction=n) for n in range(1, 200)] + [record(frame, NOON + 1)]
    records += [record(frame, wire=len(frame) + n) for n in range(1, 200)]
    records += [record(frame + bytes(n), wire=999) for n in range(200)]
    shares = [hashes(records, index) for index in (0, 1, 2**32)]
    assert len(np.unique(shares)) == 6 * len(records)
    # A change to one packet, and any change to another, or the same two packets in the other order.
    changes = np.concatenate([share[1:] - share[0] for share in shares])
    sizes = [np.minimum(column, -column) for column in changes.T]
    assert len(np.unique(np.stack(sizes, 1), axis=0)) == len(changes)


def test_a_flood_of_equal_packets_has_unbiased_identities_that_never_repeat():
    data = forms.pcap([(NOON, FRAME)] * 20_000)
    found = b"".join(identities(io.BytesIO(data), None, last=True, after=range(1, 20_001)))
    words = np.frombuffer(found, np.uint64).reshape(-1, 2)
    steps = np.diff(words, axis=0)
    assert len(np.unique(words)) == words.size and len(np.unique(steps)) == steps.size
    ones = np.unpackbits(steps.view(np.uint8), axis=1).mean(axis=0)
    assert abs(ones - 0.5).max() < 0.015  # Four standard deviations.


def test_order_and_link_type_matter():
    packets = [(NOON, ip(f"10.0.0.{a}", f"10.0.0.{b}")) for a in (1, 2) for b in (1, 2)]
    files = [forms.pcap(order, link) for order in permutations(packets) for link in (101, 228)]
    assert len({identity(data) for data in files}) == 48


@pytest.mark.parametrize("name", ["pcap", "pcap-modified-big-endian", "pcapng", "erf"])
def test_the_digests_of_version_1(name):
    data, header, first = FORMATS[name](PACKETS), FORMATS[name]([]), FORMATS[name](PACKETS[:1])
    for stored in data, first, COMPRESSORS["gzip"](data):
        assert read_head(io.BytesIO(stored)) == xxh3_128_digest(first[len(header) :])
        assert digest_prefix(io.BytesIO(stored), len(first)) == xxh3_128_digest(first)
    assert read_head(io.BytesIO(header)) == b""
    assert digest_prefix(io.BytesIO(first), len(first) + 1) is None


def test_version_1_took_leading_filler_for_the_first_packet():
    filler = struct.pack("<4I", 0, 0, 40, 0) + b"\xff" * 40
    assert read_head(io.BytesIO(forms.pcap([]) + filler + record())) == xxh3_128_digest(filler)
