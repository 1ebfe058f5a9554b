"""A capture's sample follows its definition, however the capture is written or cut."""

import io
import struct

import pytest

from hypersum.capture.pieces import count_piece
from hypersum.capture.sample import SAMPLE_MARKS, Mark, Query, packed_marks, read_marks
from hypersum.capture.searching import search
from hypersum.periods import DAY_S
from tests.capture import forms, wire
from tests.capture.counting import outcome
from tests.support.capture.hashing import mix

PACKETS = wire.traffic(3000, step_us=3001, sizes=range(20, 200))
ALL = {forms.NOON // DAY_S: ((0, 2**32),)}


def fold(a, b):
    high, low = divmod(a * (b ^ 0x9E3779B97F4A7C15), 2**64)
    return high ^ low


def mark_of(number, packet):
    ip, content = packet.frame[14:], 0
    if packet.pair[0] == "unaddressed":
        header = packet.frame[:16] + packet.wire.to_bytes(4, "little")
    else:
        header, content = ip[: 40 if ":" in packet.pair[0] else 20], len(ip[:128])
        for at in range(0, len(ip[:128]), 8):
            content = mix(content ^ int.from_bytes(ip[at : at + 8], "little"))
        after = ip[len(header) : len(header) + 8]
        opening = mix(int.from_bytes(after, "little")) % 0xFFFF + 1 if len(after) == 8 else 0
        content = opening << 16 | content % 2**16 | 1
    first, second, *rest, last = struct.unpack("<5Q" if len(header) == 40 else "<2QI", header)
    folded = fold(first ^ mix(packet.time_us // 10**6), second)
    folded = fold(folded ^ rest[0], rest[1]) if rest else folded
    return Mark((folded ^ last) * 0xBF58476D1CE4E5B9 % 2**64 >> 32, content, number, packet.time_us)


def defined(packets):
    marks = (mark_of(number, packet) for number, packet in enumerate(packets))
    return sorted(marks, key=lambda mark: (mark.rank, mark.time_us, mark.number))[:SAMPLE_MARKS]


@pytest.mark.parametrize("count", [1, 63, 129, 3000])
@pytest.mark.parametrize("form", wire.FORMATS)
def test_every_format_and_every_cut_gives_the_defined_sample(form, count):
    data = wire.FORMATS[form](PACKETS[:count])
    for cuts in (), range(0, len(data), 9973):
        sample = outcome(data, cuts)["sample"]
        assert list(read_marks(sample.marks)) == defined(PACKETS[:count])
        assert (sample.first_us, sample.last_us) == (PACKETS[0].time_us, PACKETS[count - 1].time_us)
        assert sample.is_ordered and sample.is_complete == (count < SAMPLE_MARKS)


def test_stored_marks_keep_their_value():
    [mark] = read_marks(outcome(wire.pcap([wire.packet(forms.NOON * 10**6)]))["sample"].marks)
    assert mark[:2] == (185239918, 3747356183)


def test_a_flood_is_sampled_by_its_first_packets():
    flood = [wire.packet(forms.NOON * 10**6 + 500 - abs(500 - n)) for n in range(1000)]
    assert list(read_marks(outcome(wire.pcap(flood))["sample"].marks)) == defined(flood)


@pytest.mark.parametrize("cut", [False, True])
def test_only_a_capture_in_order_is_searched_no_further_than_the_time(cut):
    data = wire.pcap(packets := PACKETS[2000:] + PACKETS[:2000])
    assert not outcome(data, [len(wire.pcap(packets[:1000])) + 16] * cut)["sample"].is_ordered
    probe = mark_of(1007, PACKETS[7])
    query = Query(((probe.time_us, probe.time_us + 1),), ALL, packed_marks([probe]))
    assert list(read_marks(search(io.BytesIO(data), None, query, last=True, is_ordered=False))) == [probe]
    stream = io.BytesIO(long := forms.bulk([forms.NOON + n // 1000 for n in range(10**6)], [1] * 10**6))
    search(stream, None, query, last=True, is_ordered=True)
    assert stream.tell() < len(long) / 2


def test_a_search_finds_only_the_probes_in_its_ranges():
    marks = [mark_of(number, PACKETS[number]) for number in (990, 1010, 2900)]
    query = Query(((0, 2**62),), {forms.NOON // DAY_S: ((1000, 3000),)}, packed_marks(marks))
    found = search(io.BytesIO(wire.pcap(PACKETS)), None, query, last=True, is_ordered=True)
    assert list(read_marks(found)) == marks[1:]


def test_a_sample_says_whether_its_capture_has_a_packet_or_that_it_cannot_tell():
    sample = outcome(wire.pcap(PACKETS[::2]))["sample"]
    answers = [sample.has(mark_of(0, packet)) for packet in PACKETS]
    assert answers[::2].count(True) == SAMPLE_MARKS and False not in answers[::2]
    assert answers[1::2].count(False) > SAMPLE_MARKS / 2 and True not in answers[1::2]


@pytest.mark.parametrize(("after_us", "number"), [(0, 3), (1, 0)])
def test_a_packet_at_exactly_midnight_is_noted_wherever_it_stands_in_its_second(after_us, number):
    midnight_us = (forms.NOON // DAY_S + 1) * DAY_S * 10**6
    data = wire.pcap([wire.packet(midnight_us + us) for us in (5, 6, after_us, 7, 8)])
    census = count_piece(io.BytesIO(data), None, last=True, on_leaf=id, sample_stride=16)
    assert census.first_at_midnight == number
