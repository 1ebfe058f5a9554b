"""The walk finds the drops that a capture states, and its merged packets, wherever the file is cut."""

import gzip
import struct

import pytest

from hypersum.capture.census import MAX_FRAME_BYTES, Statement
from hypersum.plan.stored import Piece, pack
from tests.capture import forms, wire
from tests.capture.counting import count, count_pieces
from tests.support.capture.drops import US, Writer

NOON = wire.NOON


def census_of(data):
    whole = count(data).census
    for cuts in [97], range(40, len(data), len(data) // 23), [len(data) - 30]:
        parts = pack([Piece(0, 0, piece.census, ()) for piece in count_pieces(data, cuts)]).census
        assert (parts.hours, parts.stated) == (whole.hours, whole.stated)
    assert count(gzip.compress(data), threads=2).census.stated == whole.stated
    return whole


@pytest.mark.parametrize("order", "<>")
def test_each_interfaces_statements_stand_and_change_no_identity(order):
    writer = Writer(order).packets(NOON).stating(5, NOON - 1, NOON + 200).packets(NOON + 200)
    writer.stating(7, NOON - 1, NOON + 400, by_system=2).stating(3, NOON - 1, NOON + 400, interface=1)
    census, start = census_of(writer.data), (NOON - 1) * US
    expected = [(0, 5, NOON - 1, NOON + 200), (0, 9, NOON - 1, NOON + 400), (1, 3, NOON - 1, NOON + 400)]
    assert census.stated == tuple(Statement(start, *one) for one in expected)
    plain = count(Writer(order).packets(NOON, 400).data).census
    assert (census.identity, census.hours) == (plain.identity, plain.hours)


@pytest.mark.parametrize(
    ("unit", "times_s"), [(10**9, (NOON, NOON + 300)), (US, (NOON, NOON + 300)), (1, (None, NOON + 199))]
)
def test_a_statements_times_are_in_its_interfaces_unit_or_in_dumpcaps(unit, times_s):
    [found] = census_of(
        Writer(resolution=9).packets(NOON).stating(5, NOON, NOON + 300, unit=unit).data
    ).stated
    assert (found.packets, found.start_s, found.end_s) == (5, *times_s)


@pytest.mark.parametrize("low", [0x08000000, 0xF8000000])
def test_a_start_with_swapped_halves_is_read_as_dpdk_means_it(low):
    writer, begun = Writer(resolution=9).packets(NOON), ((NOON * 10**9 >> 32) - 1 << 32) + low
    options = writer.option(2, writer.pack("Q", begun)) + writer.option(5, writer.pack("Q", 4))
    writer.data += writer.block(5, writer.pack("III", 0, *divmod((NOON + 200) * 10**9, 2**32)) + options)
    assert [one.start_s for one in census_of(writer.data).stated] == [begun // 10**9]


@pytest.mark.parametrize("order", "<>")
def test_a_packets_count_of_all_ones_is_unknown(order):
    assert [
        hour.dropped for hour in census_of(Writer(order).packets(NOON, dropped=2**64 - 1).data).hours
    ] == [0]


def test_unknown_counts_and_damaged_statistics_state_nothing_and_refuse_nothing():
    writer = Writer().packets(NOON).stating(2**64 - 1, NOON, NOON + 200).stating(5, NOON, NOON, interface=2)
    writer.data += writer.block(5, b"") + writer.block(5, bytes(12) + writer.pack("HH", 5, 800) + b"x" * 8)
    census = census_of(writer.packets(NOON + 200).data)
    assert (census.end, [one.packets for one in census.stated]) == (400, [0])


@pytest.mark.parametrize("order", "<>")
@pytest.mark.parametrize("step_s", [0, 1])
def test_a_packets_own_count_goes_with_it(order, step_s):
    writer = (
        Writer(order).packets(NOON + 3600, step_s=step_s, dropped=2).packets(NOON, step_s=step_s, dropped=3)
    )
    frame = forms.ethernet(forms.ip("10.0.0.1", "10.0.0.2"))
    nine = writer.obsolete((NOON + 300) * US, frame)
    writer.data += nine + nine[:10] + b"\xff\xff" + nine[12:]
    assert [hour.dropped for hour in census_of(writer.data).hours] == [609, 400]
    assert [hour.dropped for hour in count(writer.data, skip=150).census.hours] == [609, 100]


@pytest.mark.parametrize(("kind", "dropped"), [(2, 1200), (11, 0), (16, 0), (20, 0)])
def test_erfs_loss_counter_is_read_unless_it_is_a_colour(kind, dropped):
    records = (forms.erf_record(NOON, one.frame, kind) for one in wire.traffic(200))
    data = b"".join(record[:12] + struct.pack(">H", 6) + record[14:] for record in records)
    assert [hour.dropped for hour in census_of(data).hours] == [dropped]


@pytest.mark.parametrize("write", [wire.pcap, wire.pcapng, wire.erf])
def test_only_frames_too_long_for_ethernet_are_merged(write):
    sizes = [1514, 9018, MAX_FRAME_BYTES, MAX_FRAME_BYTES + 1, 65_000] * 40
    whole = (wire.packet(NOON * US + at, b"x" * (size - 42)) for at, size in enumerate(sizes))
    data = write([one._replace(frame=one.frame[:128], wire=len(one.frame)) for one in whole])
    assert [(hour.packets, hour.merged) for hour in census_of(data).hours] == [(200, 80)]
