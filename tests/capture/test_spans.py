"""Each hour's first and last microsecond and its disorder, against plain Python."""

import random
import struct
from collections import defaultdict
from itertools import accumulate

import pytest
from msgspec.structs import replace

from hypersum.capture.census import HourCount, Span
from hypersum.capture.sample import US
from hypersum.plan.stored import agree, join_hours
from hypersum.plan.strays import time_of
from tests.capture import wire
from tests.capture.counting import count_pieces

NOON_US, HOUR_US = wire.NOON * US, 3600 * US


def hours_of(data, cuts=(), **options):
    return join_hours(hour for piece in count_pieces(data, cuts, **options) for hour in piece.census.hours)


def spans_of(times_us):
    by_hour = defaultdict(list)
    for at in times_us:
        by_hour[at // HOUR_US].append(at)
    late = {hour: max(map(int.__sub__, accumulate(own, max), own)) for hour, own in by_hour.items()}
    return {hour: Span(min(own), max(own), late[hour]) for hour, own in by_hour.items()}


@pytest.mark.parametrize("write", [wire.pcap, wire.pcapng])
@pytest.mark.parametrize("seed", range(12))
def test_spans_are_exact_wherever_a_file_is_cut_and_without_what_is_skipped(write, seed):
    rng = random.Random(seed)
    step_us, jitter_us = rng.choice([3, 900, 4 * US]), rng.choice([0, 50, US, 2 * HOUR_US])
    times = [NOON_US + (at - 1000) * step_us + rng.randint(0, jitter_us) for at in range(3000)]
    data, skip = write(list(map(wire.packet, times))), rng.choice([0, 777])
    for cuts in (), rng.sample(range(len(data)), 4):
        found = {hour.epoch_hour: hour.span for hour in hours_of(data, cuts, skip=skip)}
        assert found == spans_of(times[skip:])


def test_a_damaged_fraction_stays_in_its_second():
    data = bytearray(wire.pcap([wire.packet(NOON_US + at) for at in range(1, 4)]))
    struct.pack_into("<I", data, len(data) - (len(data) - 24) // 3 + 4, 5 * US)
    assert [hour.span for hour in hours_of(bytes(data))] == [Span(NOON_US + 1, NOON_US + US - 1, 0)]


def test_a_file_s_time_leaves_out_its_strays():
    times = [NOON_US + 7 * at for at in range(50)]
    hours = hours_of(wire.pcap(list(map(wire.packet, [*times[:9], NOON_US + 5 * HOUR_US, *times[9:]]))))
    assert time_of(hours) == Span(times[0], times[-1], 0)
    assert time_of(hours, {hour.epoch_hour for hour in hours}) is None


def test_an_hour_of_an_earlier_release_gets_a_second_s_slack_and_agrees_with_a_new_count():
    def old(first_s, last_s):
        return time_of((HourCount(24, 9, 0, (), 86400 + first_s, 86400 + last_s),))

    assert not old(0, 100).crosses(old(99, 200)) and old(0, 100).crosses(old(98, 200))
    assert old(0, 100).disorder_us == US
    [new] = hours_of(wire.pcap([wire.packet(NOON_US + 5)]))
    assert agree([replace(new, span=None)], [new]) and not agree([replace(new, span=Span())], [new])
