"""Cut, pad, flip and append at every offset. The result is the true records or a refusal.

SPOILING_SEEDS=50 tries more captures than the one of each kind.
"""

import os
import random
from contextlib import suppress

import pytest

from hypersum.capture.compression import NoHandOver
from tests.capture import forms, wire
from tests.capture.counting import outcome
from tests.capture.forms import NOON
from tests.support.capture.spoiling import KINDS, PACKINGS, Capture, packed, read

FILLS = {
    "zeros": bytes(700),
    "erased": b"\xff" * 700,
    "lines": wire.CLOSING_LINES,
    "more": wire.CLOSING_LINES * 3,
}
CHECKED = [name for name in PACKINGS if "unchecked" not in name]

each_seed = pytest.mark.parametrize("seed", range(int(os.environ.get("SPOILING_SEEDS", "1"))))
each_format = pytest.mark.parametrize("name", wire.FORMATS)
each_kind = pytest.mark.parametrize("kind", KINDS)


def check_beginning(result, capture, at, *, may_refuse):
    """The record that is cut did cross the link, so it may count under its true key."""
    assert result or may_refuse, at
    if result:
        (found, cut_short), whole = result, capture.whole_before(at)
        assert found in (capture.packets[:whole], capture.packets[: whole + 1]), at
        assert cut_short or len(found) > whole or at in capture.ends, at


@each_seed
@each_kind
@each_format
def test_a_cut_leaves_the_whole_records(name, kind, seed):
    capture = Capture(name, kind, seed)
    for at in capture.offsets():
        assert read(capture.data[:at]) == (
            capture.packets[: capture.whole_before(at)],
            at not in capture.ends,
        ), at


@each_seed
@each_kind
@each_format
@pytest.mark.parametrize("fill", FILLS)
def test_what_fills_a_cut_record_is_never_a_packet(name, kind, fill, seed):
    capture = Capture(name, kind, seed)
    for at in capture.offsets():
        may_refuse = fill != "zeros" and at not in capture.ends
        check_beginning(read(capture.data[:at] + FILLS[fill]), capture, at, may_refuse=may_refuse)


@each_seed
@each_kind
@each_format
def test_zeros_may_end_just_where_a_record_does(name, kind, seed):
    capture = Capture(name, kind, seed)
    for at in capture.offsets()[:-1]:
        end = capture.ends[capture.whole_before(at) + 1]
        check_beginning(read(capture.data[:at].ljust(end, b"\0")), capture, at, may_refuse=False)


@each_seed
@each_format
@pytest.mark.parametrize("kind", ["busy", "quiet"])
def test_noise_after_a_cut_is_never_a_packet(name, kind, seed):
    capture, rng = Capture(name, kind, seed), random.Random(seed)
    for at in capture.offsets()[:-1]:
        start, end = capture.ends[capture.whole_before(at) :][:2]
        missing = end - at
        # Noise that gives a record a length, and ends just where that says, makes a sound file.
        for more in () if (name, at - start) == ("erf", 11) else (8, 15, 40):
            check_beginning(
                read(capture.data[:at] + rng.randbytes(missing + more)), capture, at, may_refuse=True
            )


@each_seed
@each_kind
@each_format
@pytest.mark.parametrize(("count", "later_s"), [(1, 30), (3, 30), (40, 30), (3, -30), (40, 50 - NOON)])
def test_a_capture_that_is_appended_to_a_cut_one_is_never_lost(name, kind, count, later_s, seed):
    first = Capture(name, kind, seed, 5, sizes=range(250, 260))
    later = Capture(name, kind, seed + 1000, count, start_us=(NOON + later_s) * 10**6)
    for at in first.offsets()[-340:]:
        if result := read(first.data[:at] + later.data):
            assert result[0][-count:] == later.packets, at
            check_beginning((result[0][:-count], True), first, at, may_refuse=False)


@each_seed
@each_kind
@each_format
def test_a_gap_hides_no_record_after_it(name, kind, seed):
    capture, rng = Capture(name, kind, seed, 14), random.Random(seed)
    for at in range(capture.ends[2], capture.ends[9]):
        end = at + rng.randrange(1, 200)
        if result := read(capture.data[:at] + capture.data[end:]):
            after = capture.packets[capture.whole_before(end - 1) + 1 :]
            assert result[0][-len(after) :] == after, (at, end)


@each_seed
@each_kind
@each_format
def test_a_flipped_bit_changes_no_record_but_its_own(name, kind, seed):
    """Nothing in these formats guards a time or an address. A last record may seem cut, which is said."""
    capture = Capture(name, kind, seed, 6)
    for at in capture.offsets()[:-1]:
        own = capture.whole_before(at)
        for bit in range(8) if at - capture.ends[own] < 28 else [at % 8]:
            data = capture.data[:at] + bytes([capture.data[at] ^ 1 << bit]) + capture.data[at + 1 :]
            if result := read(data):
                found, cut_short = result
                others = capture.packets[:own] + capture.packets[own + 1 :]
                assert found[:own] + found[own + 1 :] == others, (at, bit)
                assert len(found) == 6 or cut_short, (at, bit)


@each_seed
@pytest.mark.parametrize("name", ["pcap", "pcap-big-endian", "erf"])
@pytest.mark.parametrize("snap", [None, 96])
def test_no_contents_and_no_clock_get_a_sound_file_refused(name, snap, seed):
    """Payloads are rich in small numbers and in the time of day, and the clock goes anywhere."""
    rng, time_s, packets, arp = random.Random(seed), NOON, [], wire.traffic(6)[5]
    for _ in range(1500):
        time_s = rng.choice([time_s] * 6 + [time_s + 1, time_s - 1, NOON, NOON + 400 * 86_400, 40, 5000])
        time_s = max(time_s, 1)
        words = [
            rng.choice([0, 0, 1, 2, 4, 60, 64, 1500, 65_535, time_s - 9, rng.getrandbits(32)])
            for _ in range(40)
        ]
        data = b"".join((word % 2**32).to_bytes(4, rng.choice(["little", "big"])) for word in words)
        one = wire.packet(
            time_s * 10**6 + rng.randrange(10**6), data[: rng.randrange(160)], offloaded=rng.random() < 0.5
        )
        other = forms.MACS + b"\x88\xb5" + data[:46], ("unaddressed", "ethertype-0x88b5")
        one = rng.choice([one, one, one, arp._replace(time_us=one.time_us), wire.Packet(one.time_us, *other)])
        packets.append(one._replace(frame=one.frame[:snap], wire=len(one.frame)))
    counted = outcome(wire.FORMATS[name](packets))
    assert not isinstance(counted, str), counted
    assert (counted["cells"], counted["cut_short"]) == (wire.cells(packets), False)


@each_seed
@pytest.mark.parametrize("packing", PACKINGS)
@pytest.mark.parametrize("sizes", [range(20, 70), [39]], ids=["varied", "one-size"])
def test_zeros_after_cut_compressed_data_add_nothing(packing, sizes, seed):
    capture, data = packed(packing, seed, sizes=sizes)
    assert read(data) == read(data + bytes(999)) == (capture.packets, False)
    refusals = 0
    for at in range(24, len(data)):
        found, cut_short = read(data[:at])
        assert found == capture.packets[: len(found)] and (cut_short or packing in ("pzstd", "lz4-frames")), (
            at
        )
        for zeros in len(data) - at, 5000:
            if result := read(data[:at] + bytes(zeros)):
                assert result[0] == capture.packets[: len(result[0])] and len(result[0]) >= len(found) - 1, at
                assert result[1] or len(result[0]) == 20 or packing in ("pzstd", "lz4-frames"), at
            refusals += not result
    assert refusals <= 24  # Where the zeros have taken part of a checksum, it may just be wrong.


@each_seed
@pytest.mark.parametrize("packing", PACKINGS)
@pytest.mark.parametrize("fill", ["erased", "lines"])
def test_text_after_cut_compressed_data_adds_nothing(packing, fill, seed):
    capture, data = packed(packing, seed)
    for at in range(24, len(data)):
        if result := read(data[:at] + FILLS[fill]):
            assert result[0] == capture.packets[: len(result[0])], at


@each_seed
@pytest.mark.parametrize("packing", PACKINGS)
@pytest.mark.parametrize("count", [1, 20])
def test_a_compressed_capture_that_is_appended_to_a_cut_one_is_never_lost(packing, count, seed):
    _, data = packed(packing, seed, "pcapng")
    later = Capture("pcapng", "busy", seed + 1000, count, start_us=(NOON + 30) * 10**6)
    appended = PACKINGS[packing](later.data)
    for at in range(1, len(data)):
        if result := read(data[:at] + appended):
            assert result[0][-count:] == later.packets, at


@each_seed
@pytest.mark.parametrize("packing", CHECKED)
def test_a_flipped_bit_in_compressed_data_with_a_checksum_loses_nothing(packing, seed):
    capture, data = packed(packing, seed)
    for at in range(len(data)):
        for bit in (
            range(8) if min(at, len(data) - at) < 40 or packing in ("pzstd", "zstd-blocks") else [at % 8]
        ):
            if result := read(data[:at] + bytes([data[at] ^ 1 << bit]) + data[at + 1 :]):
                assert result[0] == capture.packets, (at, bit)


@each_seed
@pytest.mark.parametrize("packing", ["plain", "gzip", "zstd", "zstd-blocks", "pzstd"])
@each_format
def test_pieces_and_threads_agree_on_a_spoiled_file(name, packing, seed):
    rng, pack = random.Random(seed), PACKINGS.get(packing, bytes)
    data, later = (pack(Capture(name, "quiet", seed + n, count).data) for n, count in enumerate((20, 2)))
    for _ in range(25):
        at = rng.randrange(30, len(data))
        flipped = bytes([data[at] ^ 1 << rng.randrange(8)]) + data[at + 1 :]
        spoiled = data[:at] + rng.choice([*FILLS.values(), later, flipped, b""])
        results = [outcome(spoiled), outcome(spoiled, threads=3)]
        with suppress(NoHandOver):
            results.append(outcome(spoiled, [rng.randrange(len(spoiled)), at, len(spoiled) - 1]))
        first, *others = (None if isinstance(result, str) else result for result in results)
        assert all(other == first for other in others), at
