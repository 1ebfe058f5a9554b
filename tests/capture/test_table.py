"""A piece's leaves of the table, and the sums that check them, against a count in plain Python."""

import io
import subprocess
import tracemalloc
from collections import Counter
from itertools import pairwise

import numpy as np
import pytest
from msgspec.structs import replace

from hypersum.capture import leaves
from hypersum.capture.census import ONLY_PACKETS, ONLY_TABLE, WITH_TABLE, Kind
from hypersum.capture.pieces import count_piece
from hypersum.matrix.cells import fingerprint
from hypersum.matrix.keys import FIRST, LAST, Section
from hypersum.matrix.table import factor
from hypersum.matrix.tile import decode, stored_blocks
from hypersum.plan.stored import agree, join_hours
from tests.capture import forms, wire
from tests.capture.counting import checked_cells
from tests.support.capture import columns
from tests.support.capture.columns import ACK, ICMP, ICMP6, START_S, SYN, TCP, UDP, Values, packet, seen_in
from tests.support.capture.endless import Endless
from tests.support.capture.public import READABLE
from tests.support.capture.tshark import needs_tshark

PACKETS = columns.traffic(3000)
V4, V6 = ("10.0.0.1", "10.0.0.2"), ("2001:db8::1", "2001:db8::2")
NOON_US = (START_S + 12 * 3600) * 10**6


def counted(data, cuts=(), kinds=WITH_TABLE, **options):
    """Return the hours, the rows and the minutes, once the links and the prints have been found to fit."""
    hours, chunks, carries = [], [], [None]
    for start, end in zip([0, *cuts], [*cuts, len(data)], strict=True):
        made, last = [], end == len(data)
        callbacks = {"on_leaf": made.append, "on_carry": carries.append}
        stream = io.BytesIO(data[start:end])
        census = count_piece(
            stream, carries[-1], last=last, sample_stride=16, kinds=kinds, **callbacks, **options
        )
        assert {leaf.kind for leaf in made} <= set(kinds)
        if Kind.PACKETS in kinds:
            checked_cells(census, [leaf for leaf in made if leaf.kind is Kind.PACKETS])
        if Kind.TABLE in kinds:
            check_prints(census, table := [leaf for leaf in made if leaf.kind is Kind.TABLE])
            chunks += (cells for leaf in table for cells in decode(leaf.data))
        hours += census.hours
    return join_hours(hours), *columns.read_cells(chunks)


def check_prints(census, table):
    found = Counter()
    for leaf in table:
        for cells in decode(leaf.data):
            if (section := cells.section).has_minutes or not section.by_destination:
                part = 0 if not section.has_minutes else 1 if section is Section.TAP_MINUTES else 2
                found[leaf.epoch_hour, part] += fingerprint(cells)
    for hour in census.hours:
        factors = factor(0, hour.epoch_hour % 24), factor(0), factor(0)
        for part, recorded in enumerate((hour.rows_print, hour.taps_print, hour.destinations_print)):
            assert (found[hour.epoch_hour, part] - recorded * factors[part]) % 2**64 == 0


def expected(packets):
    seen = {0: seen_in(packets)}
    return columns.rows(seen), columns.minutes(seen)


def tagged(packets):
    return [p._replace(frame=p.frame[:12] + b"\x81\0\0\7" + p.frame[12:], wire=p.wire + 4) for p in packets]


@pytest.mark.parametrize(
    "form", [wire.pcap, wire.pcapng, wire.erf, lambda packets: wire.pcap(packets, order=">")]
)
@pytest.mark.parametrize("packets", [PACKETS, tagged(PACKETS)], ids=["plain", "tagged"])
def test_every_column_is_right_in_every_form(form, packets):
    assert counted(form(packets))[1:] == expected(packets)


def test_the_prints_are_as_the_format_defines_them():
    def prints_of(hour):
        return hour.opens, hour.accepts, hour.rows_print, hour.taps_print, hour.destinations_print

    right = columns.prints(seen_in(PACKETS), {"ethertype-0x0806": 1 << 32 | 0x0806})
    for kinds in ONLY_PACKETS, ONLY_TABLE, WITH_TABLE:
        hours, *_ = counted(wire.pcap(PACKETS), kinds=kinds)
        assert {hour.epoch_hour: prints_of(hour) for hour in hours} == right


def test_cuts_threads_and_a_jumping_clock_change_nothing():
    packets = [p._replace(time_us=p.time_us + n % 3 * 1800 * 10**6) for n, p in enumerate(PACKETS)]
    whole = counted(data := wire.pcapng(packets))
    assert whole[1:] == expected(packets)
    assert counted(data, threads=3) == counted(data, cuts=[1000, 1001, 77_777]) == whole


def test_skipped_packets_and_holes_are_in_no_column():
    kept = PACKETS[100:500] + PACKETS[900:]
    assert counted(wire.pcap(PACKETS), skip=100, holes=((500, 900),))[1:] == expected(kept)


def test_packets_before_the_first_timestamp_take_its_minute():
    ng, timed = forms.Ng("<"), packet(NOON_US + 17 * 60 * 10**6, V4, TCP, (40000, 22), SYN)
    untimed = ng.block(3, ng.pack("I", len(timed.frame)) + timed.frame)
    data = ng.section() + ng.interface() + 2 * untimed + wire.block(timed, ng)
    assert counted(data)[1:] == expected([timed] * 3)


@pytest.mark.parametrize(
    ("protocol", "ports", "sign", "kept", "opens", "accepts"),
    [
        (TCP, (22, 37215), SYN, (None, 37215), 1, 0),
        (TCP, (37215, 22), SYN | ACK, (37215, None), 0, 1),
        (TCP, (1023, 1024), ACK, (1023, None), 0, 0),
        (TCP, (65535, 0), 0, (None, 0), 0, 0),
        (TCP, (20, 21), ACK, (20, 21), 0, 0),
        (UDP, (1024, 37215), SYN, (1024, 37215), 0, 0),
        (ICMP, (0, 0), 8, (None, None), 1, 0),
        (ICMP, (0, 0), 0, (None, None), 0, 1),
        (ICMP, (0, 0), 128, (None, None), 0, 0),
        (ICMP6, (0, 0), 128, (None, None), 1, 0),
        (ICMP6, (0, 0), 129, (None, None), 0, 1),
    ],
)
def test_a_row_keeps_each_port_that_may_be_the_servers(protocol, ports, sign, kept, opens, accepts):
    one = packet(NOON_US, pair := V6 if protocol == ICMP6 else V4, protocol, ports, sign)
    _, rows, _ = counted(wire.pcap([one]))
    assert rows == {(*pair, protocol, *kept, 0, 12): (1, one.wire, opens, accepts)}


@pytest.mark.parametrize("pair", [V4, V6])
def test_a_packet_is_judged_by_the_bytes_that_it_shows(pair):
    whole = [packet(NOON_US, pair, *each) for each in ((TCP, (5000, 6000), SYN), (ICMP, (0, 0), 0))]
    packets = [one._replace(frame=one.frame[: len(one.frame) - cut]) for one in whole for cut in range(21)]
    _, rows, _ = counted(wire.pcapng(packets))
    assert rows == expected(packets)[0]
    assert sum(rows.values(), Values())[2:] == (7, 20)


def test_flags_are_found_behind_ipv6s_further_headers():
    tcp = packet(NOON_US, V6, TCP, (5000, 6000), SYN).frame[54:]
    chains = [(0, b"\6\0" + bytes(6)), (44, b"\6\0\0\1" + bytes(4)), (44, b"\6\0\0\x10" + bytes(4))]
    packets = [
        wire.Packet(NOON_US, forms.ethernet(wire.ip(*V6, one + tcp, first)), V6) for first, one in chains
    ]
    _, rows, _ = counted(wire.pcap(packets))
    assert {row[2:5]: values.opens for row, values in rows.items()} == {
        (6, None, 6000): 2,
        (6, None, None): 0,
    }


@pytest.mark.parametrize("wire_bytes", [60, 2**32 - 1])
def test_a_busy_row_keeps_all_its_sums(wire_bytes):
    ng, signs = forms.Ng("<"), [SYN] * 3 + [ACK]
    some = [packet(NOON_US, V4, TCP, (5000, 80), sign)._replace(wire=wire_bytes) for sign in signs]
    some.append(packet(NOON_US, V4, TCP, (80, 5000), SYN | ACK)._replace(wire=wire_bytes))
    _, rows, minutes = counted(
        ng.section() + ng.interface() + b"".join(wire.block(p, ng) for p in some) * 30_000
    )
    assert sorted(rows.values()) == [
        (30_000, 30_000 * wire_bytes, 0, 30_000),
        (120_000, 120_000 * wire_bytes, 90_000, 0),
    ]
    assert list(minutes.values()) == [(150_000, 150_000 * wire_bytes, 90_000, 30_000)] * 2


@pytest.mark.parametrize(
    ("pair", "protocol", "field", "distinct"),
    [(V4, TCP, 30, None), (V6, TCP, 50, None), (V4, TCP, 34, 2**16), (V4, UDP, 34, None)],
    ids=["scanner", "IPv6 scanner", "scan of all ports", "flood with random ports"],
)
def test_hostile_traffic_stays_exact_in_bounded_memory(pair, protocol, field, distinct, monkeypatch):
    monkeypatch.setattr(leaves, "LEAF_BYTES", 8 << 20)
    one, count, made = packet(NOON_US, pair, protocol, (5000, 6000), SYN), 2**20, []
    tracemalloc.start()
    try:
        stream = Endless(one, field, count)
        census = count_piece(
            stream, None, last=True, on_leaf=made.append, sample_stride=4096, kinds=ONLY_TABLE
        )
        peak = tracemalloc.get_traced_memory()[1] - sum(len(leaf.data) for leaf in made)
    finally:
        tracemalloc.stop()
    assert peak < 100 << 20  # All at once, their cells alone would take more.
    check_prints(census, made)
    rows = [cells for leaf in made for cells in decode(leaf.data) if cells.section.links in (1, 2)]
    sums = sum(np.r_[cells.counts.sum(), cells.more.sum(axis=0)] for cells in rows)
    assert sums.tolist() == [count, count * one.wire, count * (protocol == TCP), 0]
    if distinct:
        assert len(np.unique(np.concatenate([cells.keys[:, 1] for cells in rows]))) == distinct


def test_a_scan_of_every_port_takes_bounded_memory_and_little_room(monkeypatch):
    start, records = wire.record(packet(NOON_US, V4, TCP, (65535, 0), SYN)), []
    for n in range(6 << 16):  # The host's last byte, the source port and the destination port are adjacent.
        records.append(start[:4] + n.to_bytes(4, "little") + start[8:49] + bytes([n >> 16, 255, 255]))
        records.append((n * 7919 % 65536).to_bytes(2) + start[54:])
    stream, sizes = io.BytesIO(wire.pcap([]) + b"".join(records)), []
    monkeypatch.setattr(leaves, "LEAF_BYTES", 4 << 20)
    tracemalloc.start()
    try:
        count_piece(
            stream,
            None,
            last=True,
            on_leaf=lambda leaf: sizes.append((leaf.cells, len(leaf.data))),
            sample_stride=2**20,
            kinds=ONLY_TABLE,
        )
        peak = tracemalloc.get_traced_memory()[1]
    finally:
        tracemalloc.stop()
    cells, size = map(sum, zip(*sizes, strict=True))
    assert cells > 2 * (6 << 16)
    assert size < 4 * (6 << 16)
    assert peak < 64 << 20


@needs_tshark
@pytest.mark.parametrize("path", READABLE, ids=lambda path: path.name)
def test_public_captures_have_the_columns_that_tshark_finds(path):
    """Only where tshark sees one IP header, since it also looks inside tunnels and ICMP's errors."""
    names = (
        "frame.time_epoch frame.len frame.protocols ip.src ip.dst ipv6.src ipv6.dst tcp.srcport tcp.dstport"
    )
    names += " udp.srcport udp.dstport tcp.flags icmp.type icmpv6.type ip.cur_rt"
    command = ["tshark", "-n", "-r", path, "-T", "fields", *(f"-e{name}" for name in names.split())]
    command += ["-oip.defragment:FALSE", "-oipv6.defragment:FALSE", "-otcp.desegment_tcp_streams:FALSE"]
    seen, unsure = [], set()
    for line in subprocess.run(command, capture_output=True, text=True).stdout.splitlines():
        *told, next_hop = line.split("\t")
        time, size, layers, *ends, tcp_from, tcp_to, udp_from, udp_to, flags, icmp, icmp6 = told
        ends[1] = next_hop or ends[1]  # With a source route, tshark's destination isn't the header's.
        headers = [layer for layer in layers.split(":") if layer in ("ip", "ipv6")]
        pair = tuple(end.split(",")[0] for end in (ends[:2] if headers[:1] == ["ip"] else ends[2:]))
        protocol = TCP if flags else UDP if udp_to else ICMP if icmp else ICMP6 if icmp6 else None
        if len(headers) != 1 or not protocol or not time:
            unsure.add(pair)
            continue
        ports = {TCP: (tcp_from, tcp_to), UDP: (udp_from, udp_to)}.get(protocol)
        sign = int(flags, 16) & (SYN | ACK) if flags else None
        handshake = (
            sign == SYN or icmp == "8" or icmp6 == "128",
            sign == SYN | ACK or icmp == "0" or icmp6 == "129",
        )
        ports = tuple(map(int, ports)) if ports else (None, None)
        seen.append(
            columns.Seen(int(time.split(".")[0]), *pair, protocol, ports, Values(1, int(size), *handshake))
        )
    sure = {(one.src, one.dst) for one in seen} - unsure
    _, rows, _ = counted(path.read_bytes())
    right = columns.rows({0: [one for one in seen if (one.src, one.dst) in sure]})
    assert {row: values for row, values in rows.items() if row[:2] in sure} == right


def test_each_kinds_leaves_are_the_same_with_or_without_the_other(monkeypatch):
    """A round takes a recount's leaves in place of absent ones."""
    monkeypatch.setattr(leaves, "LEAF_BYTES", 4 << 20)

    def made(kinds):
        found, stream = [], Endless(packet(NOON_US, V4, TCP), 30, 2**19)
        count_piece(stream, None, last=True, on_leaf=found.append, sample_stride=4096, kinds=kinds)
        return found

    links, table = made(ONLY_PACKETS), made(ONLY_TABLE)
    assert 1 < len(links) == len(table)
    assert sorted(made(WITH_TABLE), key=lambda leaf: leaf.kind) == links + table


def test_a_count_of_links_only_has_the_same_leaves_and_no_prints():
    def made(**options):
        found, stream = [], io.BytesIO(wire.pcap(PACKETS))
        return count_piece(
            stream, None, last=True, on_leaf=found.append, sample_stride=16, **options
        ).hours, found

    (bare, own), (hours, usual) = made(links_only=True), made()
    assert own == usual and not any(hour.has_prints for hour in bare)
    assert agree(bare, hours) and agree(hours, bare)
    assert not agree(hours, [replace(hour, opens=hour.opens + 1) for hour in hours])


def test_sixteen_bands_take_little_more_than_a_pieces_leaves_hold():
    stream, made = Endless(packet(NOON_US, V4, TCP), 30, 2**17), []
    count_piece(stream, None, last=True, on_leaf=made.append, sample_stride=500, kinds=WITH_TABLE)
    for leaf in made:
        cuts = [FIRST, *(leaf.samples[len(leaf.samples) * at // 16] for at in range(1, 16)), LAST]
        taken = sum(block.size for lo, hi in pairwise(cuts) for block, _ in stored_blocks(leaf.data, lo, hi))
        assert taken < 1.3 * len(leaf.data)
