"""A file cut anywhere counts as it does in one pass."""

import io
import random
import struct
import weakref
from collections import Counter
from itertools import cycle

import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from hypersum.capture import cutting, pieces
from hypersum.capture.cursor import read_packets
from hypersum.capture.evidence import PcapngWriter
from hypersum.capture.pieces import NoHandOver, count_piece, identities, resumed
from hypersum.errors import InvariantError
from tests.capture import forms
from tests.capture.counting import Trickle, copy_piece, count_pieces, outcome, summed
from tests.capture.forms import COMPRESSORS, FORMATS, HOUR, NOON, V4, Ng, bulk, bulk_cells, ethernet, ip

PACKETS, KEYS = forms.traffic(130)
FRAME = ethernet(ip(*V4))
NG = Ng()
START = NG.section() + NG.interface()
PACKINGS = {"plain": bytes, "gzip": COMPRESSORS["gzip"], "zstd": COMPRESSORS["zstd"]}


@pytest.mark.parametrize("name", FORMATS)
def test_a_cut_at_every_byte_gives_one_pass_and_the_same_carries(name):
    data = FORMATS[name](PACKETS[8:12])
    whole, bytewise = outcome(data), count_pieces(data, range(len(data) + 1))
    assert whole["cells"] == Counter(KEYS[8:12])
    assert outcome(data, range(len(data) + 1)) == whole
    for cut in range(1, len(data) + 1, 3):
        assert count_pieces(data, [cut])[1].carry == bytewise[cut + 1].carry


@settings(max_examples=150, deadline=None, derandomize=True)
@given(
    st.sampled_from(list(FORMATS)),
    st.sampled_from(list(PACKINGS)),
    st.sampled_from([500, 10**6]),
    st.integers(0, 2**32),
    st.sampled_from([0, 0, 1, 17, 100, 200]),
    st.sampled_from([7, 64, 100]),
)
def test_any_cuts_skip_and_windows_give_one_pass(name, packing, member_bytes, seed, skip, window):
    rng = random.Random(seed)
    data = forms.members(PACKINGS[packing], FORMATS[name](PACKETS), member_bytes)
    cuts = [rng.randint(0, len(data)) for _ in range(rng.randint(1, 6))]
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(cutting, "WINDOW_PACKETS", window)
        patch.setattr(pieces, "AHEAD_BYTES", rng.choice([0, 5000, 10**6]))
        whole = outcome(data, skip=skip)
        assert outcome(data, cuts, skip=skip, threads=rng.choice([1, 3])) == whole
        slowly = count_pieces(data, cuts, skip=skip, wrap=lambda part: Trickle(part, cycle([1, 90, 13])))
        assert slowly == count_pieces(data, cuts, skip=skip)
    assert whole["cells"] == Counter(KEYS[skip:])
    assert whole["windows"] == {(key[0], index // window) for index, key in enumerate(KEYS) if index >= skip}
    assert [whole["head"], whole["start"]] == [
        outcome(FORMATS[name](PACKETS[:n]))["identity"] for n in (1, 100)
    ]


@pytest.mark.parametrize("packing", PACKINGS)
@pytest.mark.parametrize("kind", ["flood", "scan", "full-size", "zero-filled"])
def test_large_files_cut_anywhere(kind, packing):
    rng = np.random.default_rng(3)
    if kind in ("flood", "scan"):
        seconds = NOON + 3590 + np.arange(330_000) // 20_000
        sources = rng.integers(0, 20_000 if kind == "scan" else 1, len(seconds))
        data, cells = bulk(seconds, sources), bulk_cells(seconds, sources)
    else:
        fill = rng.bytes if kind == "full-size" else bytes
        data = forms.pcap((NOON, ethernet(ip(*V4, fill(size)))) for size in [1480] * 2500 + [900_000] * 2)
        cells = {(HOUR, *V4): 2502}
    data = PACKINGS[packing](data)
    whole = outcome(data)
    assert (whole["cells"], whole["cut_short"]) == (cells, False)
    assert outcome(data, rng.integers(0, len(data), 7).tolist()) == whole


@pytest.mark.parametrize("name", ["xz", "bzip2", "lz4"])
def test_a_stream_that_cannot_be_handed_over_says_so(name):
    data = COMPRESSORS[name](forms.pcap(PACKETS))
    with pytest.raises(NoHandOver):
        count_pieces(data, [len(data) // 2])
    assert outcome(data) == outcome(forms.pcap(PACKETS))


def test_a_carry_of_another_rule_is_not_used():
    piece = count_pieces(forms.pcap(PACKETS), [500])[1]
    with pytest.raises(NoHandOver, match="another version"):
        count_pieces(piece.data, carry=piece.carry[:1] + b"\1" + piece.carry[2:])


def test_untimed_packets_take_the_time_of_an_earlier_piece_but_not_of_a_later():
    timed, untimed = NG.packet(NOON * 10**6, FRAME), NG.simple(FRAME)
    cut = len(START + timed + untimed) + 1
    assert outcome(START + timed + untimed * 5, [cut])["cells"] == {(HOUR, *V4): 6}
    with pytest.raises(NoHandOver, match="timestamp"):
        count_pieces(START + untimed * 5 + timed, [cut])


@pytest.mark.parametrize(("step_s", "limit"), [(3600, 2000), (86400, 400)])
def test_limits_hold_for_the_whole_file(step_s, limit):
    data = bulk(NOON + np.arange(limit + 1) * step_s, np.arange(limit + 1))
    cuts = [len(data) // 3, len(data) // 2]
    assert outcome(data[:-36], cuts)["packets"] == limit
    assert "limit of 2,000 hours or 400 days" in outcome(data, cuts)


@pytest.mark.parametrize(("ahead_bytes", "early"), [(pieces.AHEAD_BYTES, True), (10**6, False)])
def test_the_carry_comes_before_any_leaf_unless_too_much_waits(ahead_bytes, early, monkeypatch):
    monkeypatch.setattr(pieces, "AHEAD_BYTES", ahead_bytes)
    monkeypatch.setattr(cutting, "WINDOW_PACKETS", 1000)
    events, data = [], bulk(np.full(300_000, NOON), np.arange(300_000))
    on = {"on_leaf": lambda _: events.append("leaf"), "on_carry": lambda _: events.append("carry")}
    count_piece(io.BytesIO(data), None, last=False, sample_stride=64, **on)
    assert sorted(events) == ["carry"] + ["leaf"] * 5
    assert (events[0] == "carry") == early


def test_identities_within_each_piece_are_those_of_shorter_files():
    data = forms.pcap(PACKETS)
    expected = [outcome(forms.pcap(PACKETS[:n]))["identity"] for n in range(len(PACKETS) + 1)]
    for piece in count_pieces(data, [10, 3000, 3001, 7000]):
        first, end = piece.census.first, piece.census.end
        after = [first, *range(first, end + 1)]
        found = identities(io.BytesIO(piece.data), piece.carry, last=piece.last, after=after)
        assert found == [expected[n] for n in after]
        for outside in first - 1, end + 1:
            with pytest.raises(InvariantError):
                identities(io.BytesIO(piece.data), piece.carry, last=piece.last, after=[outside])
    stream = Trickle(data, cycle([100]))
    assert identities(stream, None, last=True, after=[3]) == [expected[3]]
    assert stream.file.tell() < 500


@pytest.mark.parametrize("threads", [1, 3])
def test_live_appends_in_any_form_continue_a_capture(threads):
    carry, appends = None, []
    for end, name, compress in (
        (40, "pcap", bytes),
        (41, "erf", COMPRESSORS["xz"]),
        (130, "pcap-big-endian", COMPRESSORS["zstd"]),
    ):
        first = appends[-1].census.end if appends else 0
        appends += count_pieces(compress(FORMATS[name](PACKETS[first:end])), carry=carry, threads=threads)
        carry = resumed(packets=end, identity=appends[-1].census.identity, latest_s=PACKETS[end - 1][0])
    assert summed(appends) == outcome(forms.pcap(PACKETS))
    assert outcome(START + NG.simple(FRAME), carry=carry)["cells"] == {(KEYS[-1][0], *V4): 1}


@pytest.mark.parametrize("packing", PACKINGS)
def test_evidence_from_pieces_is_the_range_that_was_asked_for(packing):
    data, copy = PACKINGS[packing](forms.pcap(PACKETS)), io.BytesIO()
    options = {"skip": 9, "end": 120, "writer": PcapngWriter(copy, [""])}
    copied = [
        copy_piece(io.BytesIO(piece.data), piece.carry, last=piece.last, **options)
        for piece in count_pieces(data, [300, 900, 901, 2500])
    ]
    assert sum(copied) == 111
    assert outcome(copy.getvalue()) == outcome(forms.pcap(PACKETS[9:120]))


@pytest.mark.parametrize(("skip", "end"), [(0, 9), (1, 2), (2, 5), (4, 9)])
def test_packets_before_the_first_timestamp_are_read_with_its_second(skip, end):
    frames = [ethernet(ip(*V4, bytes([n]))) for n in range(5)]
    blocks = [
        NG.packet(NOON * 10**6, frame) if n == 3 else NG.simple(frame) for n, frame in enumerate(frames)
    ]
    stream = Trickle(START + b"".join(blocks), cycle([70]))
    found = [
        (packets.first + n, row["second"], bytes(packets.data[row["ip"] : row["frame"] + row["captured"]]))
        for packets in read_packets(stream, None, last=True, skip=skip, end=end)
        for n, row in enumerate(packets.details)
    ]
    assert found == [(n, NOON, frame[14:]) for n, frame in enumerate(frames)][skip:end]


@pytest.mark.parametrize("form", ["zstd", "gzip"])
def test_a_piece_that_is_left_unread_is_freed_at_once(form):
    """A drill stops at each piece's last packet, and once kept every piece in memory for good."""
    records = (struct.pack("<4I", 1_800_000_000, n, 60, 60) + n.to_bytes(60) for n in range(30_000))
    data = COMPRESSORS[form](struct.pack("<IHH8xII", 0xA1B2C3D4, 2, 4, 96, 1) + b"".join(records))
    freed = weakref.ref(stream := io.BytesIO(data[:-9]))
    assert [len(p.details) for p in read_packets(stream, None, last=False, skip=0, end=5)] == [5]
    del stream
    assert freed() is None
