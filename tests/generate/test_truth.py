"""The truth must describe the files. A reader of a few lines, which shares nothing with either, decides."""

import csv
import gzip
import io
import struct
import subprocess
import sys
from collections import Counter
from ipaddress import ip_address
from itertools import pairwise

import msgspec
import numpy as np
import pytest
import zstandard
from hypothesis import given
from hypothesis import strategies as st

from hypersum.errors import HypersumError
from hypersum.generate.flows import SCANNER, SECOND_SCANNER, SERVER, VICTIM, Network
from hypersum.generate.records import Compression, stream
from hypersum.generate.traffic import (
    Kind,
    Late,
    Stretch,
    Traffic,
    late_files,
    parse_minutes,
    plan_files,
    sparse_files,
    totals,
)
from hypersum.generate.truth import ARP, Truth, checksum, every_cell, truth_of
from hypersum.periods import WHOLE_DAY, start_s

DAY = "2027-01-04"


def packets_in(pcap):
    """Yield each packet's microseconds from midnight, source and destination."""
    at = 24
    while at < len(pcap):
        seconds, micros, size, wire_size = struct.unpack_from("<4I", pcap, at)
        frame, at = pcap[at + 16 : at + 16 + size], at + 16 + size
        assert len(frame) == size <= wire_size and micros < 10**6
        ends = {b"\x08\x00": (frame[26:30], frame[30:34]), b"\x86\xdd": (frame[22:38], frame[38:54])}
        pair = ARP if frame[12:14] == b"\x08\x06" else (str(ip_address(end)) for end in ends[frame[12:14]])
        yield (seconds - start_s(DAY)) * 10**6 + micros, *pair


def count(pcaps):
    return Counter((us // 3_600_000_000, src, dst) for pcap in pcaps for us, src, dst in packets_in(pcap))


def made(traffic, files):
    return [b"".join(stream(Network(traffic), file, Compression.NONE)) for file in files]


def generate(folder, *options):
    command = [sys.executable, "-m", "hypersum", "generate", folder, "--day", DAY, "--jobs", "1", *options]
    return subprocess.run(command, capture_output=True, text=True)


def test_the_truth_describes_the_files_late_ones_included():
    traffic = Traffic(DAY, 60_000, taps=3, scanner=(1435, 1440), flood=(90, 200), file_packets=9000)
    files = [*plan_files(traffic), *late_files(traffic, [Late(2000, 5), Late(2000, 5), Late(5000, 60)])]
    truth, cells = truth_of(Network(traffic), files), count(made(traffic, files))
    assert sum(truth.packets) == cells.total() == 69_000
    for hour in range(24):
        in_hour = {(src, dst): n for (at, src, dst), n in cells.items() if at == hour}
        unaddressed, total = in_hour.pop(ARP, 0), 0
        for pair, n in in_hour.items():
            key = np.frombuffer(b"".join(ip_address(end).packed for end in pair), ">u8").astype(np.uint64)
            total += checksum(key[None], np.array([n]))
        assert truth.period(hour) == (sum(in_hour.values()) + unaddressed, unaddressed, total % 2**64)

    day = Counter()
    for (_, src, dst), n in cells.items():
        day[src, dst] += n
    assert Counter(src for src, _ in day).most_common(1) == list(truth.fan_out.items())
    assert dict(Counter(dst for _, dst in day).most_common(2)) == truth.fan_in
    assert truth.rows == {host: {d: n for (s, d), n in day.items() if s == host} for host in truth.rows}
    assert truth.columns == {host: {s: n for (s, d), n in day.items() if d == host} for host in truth.columns}
    assert all(truth.rows.values()) and all(truth.columns.values())
    assert {hour for hour, src, _ in cells if src == str(SCANNER)} == {23}
    assert {hour for hour, _, dst in cells if dst == str(VICTIM)} == {1, 2, 3}


def test_parts_make_the_same_files_and_truth_as_the_whole(tmp_path):
    options = "--packets", "3e4", "--taps", "4", "--file-packets", "4000"
    assert generate(tmp_path / "whole", *options, "--cells").returncode == 0
    for part in "1/2", "2/2":
        assert generate(tmp_path / "parts", *options, "--part", part).returncode == 0
    whole, parts = (
        {path.relative_to(folder): path.read_bytes() for path in folder.glob("*/*")}
        for folder in (tmp_path / "whole", tmp_path / "parts")
    )
    assert whole == parts and len(whole) > 4
    paths = *tmp_path.glob("parts/*.json"), tmp_path / "whole/truth.json"
    added, second, of_whole = (msgspec.json.decode(path.read_bytes(), type=Truth) for path in paths)
    added.add(second)
    assert added == of_whole
    with (tmp_path / "whole/truth.csv").open() as table:
        listed = {(int(r["hour"]), r["src"], r["dst"]): int(r["packets"]) for r in csv.DictReader(table)}
    assert listed == count(zstandard.open(io.BytesIO(data)).read() for data in whole.values())


def test_a_second_scanner_and_a_flood_can_be_in_late_files_alone():
    traffic = Traffic(DAY, 20_000, taps=2)
    late = list(late_files(traffic, [Late(3000, 5, scan=1000), Late(3000, 5, 700, 900)]))
    truth, cells = truth_of(Network(traffic), late), count(made(traffic, [*plan_files(traffic), *late]))
    assert truth.fan_out == {str(SECOND_SCANNER): 1700} and truth.fan_in[str(VICTIM)] == 900
    assert [hour for hour, src, _ in cells if src == str(SECOND_SCANNER)] == [23] * 1700
    assert [hour for hour, _, dst in cells if dst == str(VICTIM)] == [23] * 900


def test_sparse_files_multiply_the_cells():
    traffic = Traffic(DAY, 20_000, taps=2, file_packets=5000)
    day, sparse = plan_files(traffic), sparse_files(traffic, 10, parts=3)
    before, after = ({key[1:] for key in count(made(traffic, files))} for files in (day, day + sparse))
    assert len(after) == pytest.approx(10 * len(before), rel=0.05)
    assert len(sparse) % 3 == 0


def test_files_are_in_time_order_and_about_50_bytes_a_packet():
    traffic = Traffic(DAY, 60 * 10**9)
    (file,) = late_files(traffic, [Late(70_000, 5)])
    plain, zipped, zstd = (
        b"".join(stream(Network(traffic), file, Compression(c))) for c in ("none", "gzip", "zstd")
    )
    assert gzip.decompress(zipped) == zstandard.open(io.BytesIO(zstd)).read() == plain
    assert 47 < len(zstd) / 70_000 < 53
    times = [us for us, _, _ in packets_in(plain)]
    assert times == sorted(times) and times[0] >= 86_100 * 10**6 and times[-1] < 86_400 * 10**6


def test_a_full_day_is_planned_to_its_calibration():
    traffic = Traffic(DAY, 60 * 10**9)
    files, kinds = plan_files(traffic), totals(traffic)
    assert sum(file.packets for file in files) == traffic.packets
    assert all(5.1e6 < file.packets < 5.3e6 for file in files)
    assert kinds[Kind.SCAN] == pytest.approx(500e6, rel=0.02)
    assert kinds[Kind.SERVER] + kinds[Kind.NEW_CLIENT] == 4.8e9
    by_tap = Counter(file.tap for file in files)
    assert len(by_tap) == 40 and max(by_tap.values()) > 5 * min(by_tap.values())


@pytest.mark.parametrize(
    ("flood", "scanner_share", "flood_share"), [(None, 1 / 4, 0), ((0, 60), 1 / 8, 1 / 2)]
)
def test_the_planted_hosts_hold_their_share_of_cells(flood, scanner_share, flood_share):
    traffic = Traffic(DAY, 1_000_000, taps=2, flood=flood)
    matrices = dict(every_cell(Network(traffic), plan_files(traffic)))[WHOLE_DAY]
    keys, cells = matrices[1].keys[:, 0], len(matrices[1].keys) + len(matrices[4].keys)
    assert (keys >> 32 == int(SCANNER)).sum() / cells == pytest.approx(scanner_share, abs=0.01)
    assert (keys % 2**32 == int(VICTIM)).sum() / cells == pytest.approx(flood_share, abs=0.01)
    assert matrices[1].packets[keys % 2**32 == int(SERVER)].sum() == 80_000


@pytest.mark.parametrize("packets", [1, 2, 7, 41, 999])
def test_tiny_days_have_exactly_their_packets(packets):
    traffic = Traffic(DAY, packets, flood=(0, 1))
    assert count(made(traffic, plan_files(traffic))).total() == packets


def test_seeds_and_days_differ():
    days = [Traffic(DAY, 2000, 1), Traffic(DAY, 2000, 1, seed=1), Traffic("2027-01-05", 2000, 1)]
    truths = [truth_of(Network(traffic), plan_files(traffic)) for traffic in days]
    assert len({truth.period(WHOLE_DAY) for truth in truths}) == 3
    assert truths[0].rows.keys() == truths[2].rows.keys() != truths[1].rows.keys()
    with pytest.raises(ValueError, match="different days"):
        Truth(days[0]).add(truths[1])


@given(st.lists(st.integers(0, 50), min_size=1, max_size=8).filter(any), st.data())
def test_cuts_share_out_every_packet_once(sizes, data):
    whole = Stretch(0, 10**6, tuple(range(7, 7 + size) for size in sizes))
    edges = sorted({0, whole.packets, *data.draw(st.lists(st.integers(0, whole.packets)))})
    cuts = [whole.cut(start, stop) for start, stop in pairwise(edges)]
    assert [cut.packets for cut in cuts] == np.diff(edges).tolist()
    for kind, numbers in enumerate(whole.kinds):
        assert [number for cut in cuts for number in cut.kinds[kind]] == list(numbers)


def test_parts_of_a_day_are_read_as_people_write_them():
    assert [parse_minutes(t) for t in ("14", "9-14", "23:55-24:00")] == [(840, 900), (540, 900), (1435, 1440)]
    for text in "24", "14-9", "23:55-24:01", "noon", "":
        with pytest.raises(HypersumError, match="not a part of a day"):
            parse_minutes(text)


@pytest.mark.parametrize(
    "options",
    [
        ["--packets", "0"],
        ["--packets", "nan"],
        ["--packets", "1e15"],
        ["--packets", "10", "--part", "3/2"],
        ["--packets", "10", "--taps", "0"],
        ["--packets", "1e9", "--cells"],
    ],
)
def test_bad_options_get_one_line_and_write_nothing(tmp_path, options):
    result = generate(tmp_path / "out", *options)
    assert result.returncode == 1 and len(result.stderr.splitlines()) == 1
    assert not (tmp_path / "out").exists()
