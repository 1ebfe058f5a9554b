"""Bytes and services in a folder, through each reader, against plain Python and tshark."""

import csv
import shutil
import subprocess
from collections import Counter

import pyarrow.parquet
import pytest
from msgspec.structs import replace

import hypersum
from hypersum.build import build, delete, rebuild
from hypersum.capture.piles import Entries
from hypersum.errors import HypersumError, NotFound
from hypersum.plan.bands import Shape
from tests.capture import wire
from tests.client.commands import run
from tests.measures.traffic import DAY, START_S, by_service, keyed, sums, traffic, write
from tests.support.measures.questions import HOST, PACKETS, ask, rows_of

SMALL = Shape(tile_cells=61)  # So tiles end between a link's services, and between packets and their bytes.


@pytest.fixture(scope="module")
def store(tmp_path_factory):
    folder = tmp_path_factory.mktemp("measures")
    for count in 400, 1500:  # The second has the first as its beginning.
        build([write(folder / f"tap/{count}.pcap", PACKETS[:count])], folder / "s", jobs=1, shape=SMALL)
    return folder / "s"


def test_every_link_and_service_has_its_packets_and_bytes(store, tmp_path):
    assert keyed(ask(store, "query", DAY, "--by-service"), "src", "dst", "service") == by_service(PACKETS)
    run("export", DAY, "--by-service", "--out", out := tmp_path / "a.parquet", "--store", store)
    assert keyed(pyarrow.parquet.read_table(out).to_pylist(), "src", "dst", "service") == by_service(PACKETS)
    assert rows_of(store) == by_service(PACKETS)
    assert ask(store, "verify", DAY)["bytes"] == sum(packet.wire for packet, _ in PACKETS)


@pytest.mark.parametrize("least", [2, 9, 20])
def test_min_packets_judges_a_link_and_not_its_services(store, least):
    links = sums(PACKETS, lambda packet, _: packet.pair)
    expected = {key: value for key, value in by_service(PACKETS).items() if links[key[:2]][0] >= least}
    assert any(packets < least for packets, _ in expected.values())
    rows = ask(store, "query", DAY, "--by-service", "--min-packets", least)
    assert keyed(rows, "src", "dst", "service") == expected
    done = run("export", DAY, "--by-service", "--min-packets", least, "--store", store)
    assert keyed(list(csv.DictReader(done.out.splitlines())), "src", "dst", "service") == expected


def test_each_hour_has_its_bytes(store):
    done = run("export", DAY, "--bytes", "--each", "hour", "--min-packets", 5, "--store", store)
    hourly = sums(PACKETS, lambda p, _: (*p.pair, f"{DAY}T{p.time_us // 3_600_000_000 % 24:02}:00:00Z"))
    expected = {key: value for key, value in hourly.items() if value[0] >= 5}
    assert keyed(list(csv.DictReader(done.out.splitlines())), "src", "dst", "hour") == expected != hourly


@pytest.mark.parametrize("name", ["tcp/445", "udp/0", "udp/none", "tcp/60003", "icmp", "253", "tcp/7"])
def test_one_service_is_an_ordinary_matrix(store, name):
    day, expected = (
        hypersum.open(store).day(DAY),
        sums(PACKETS, lambda p, own: p.pair if own == name else None),
    )
    for at, matrix in enumerate([day.service(name), day.bytes.service(name)]):
        cells = {pair: values[at] for pair, values in expected.items()}
        assert matrix.to_dict() == cells
        assert matrix.T.to_dict() == {pair[::-1]: value for pair, value in cells.items()}
        assert matrix[:, HOST].to_dict() == {pair: n for pair, n in cells.items() if pair[1] == HOST}
        assert matrix.rollup(24, 48).sum() == matrix.stats().n_packets == sum(cells.values())
        assert {row.address: row.value for row in matrix.top("fan-out")} == Counter(src for src, _ in cells)


def test_stats_top_and_host_have_bytes(store):
    sent = {key: size for key, (_, size) in sums(PACKETS, lambda p, _: p.pair[0]).items() if key[0] != "u"}
    assert ask(store, "stats", DAY)["n_bytes"] == sum(sent.values())
    ranked = [(row["address"], row["value"]) for row in ask(store, "top", DAY, "--by", "src-bytes")]
    assert ranked == Counter(sent).most_common()
    host = ask(store, "host", HOST, DAY)
    assert host["total"]["sent_bytes"] == sum(hour["sent_bytes"] for hour in host["hours"]) == sent[HOST]
    total = ask(store, "host", HOST, DAY, "--service", "TCP/445")["total"]
    received = sums(PACKETS, lambda p, service: (p.pair[1], service))[HOST, "tcp/445"]
    assert (total["received"], total["received_bytes"]) == received


def test_a_drill_by_service_agrees_with_one_of_the_captures(store):
    day = hypersum.open(store).day(DAY)
    stored = day.drill("dst,proto,service", proto="tcp,icmp", sort="bytes")
    assert [row["bytes"] for row in stored] == sorted((row["bytes"] for row in stored), reverse=True)
    for row in day.drill("dst,proto", proto="tcp,icmp"):
        own = [one for one in stored if (one["dst"], one["proto"]) == (row["dst"], row["proto"])]
        assert [sum(one[unit] for one in own) for unit in ("packets", "bytes")] == [
            row["packets"],
            row["bytes"],
        ]
    assert keyed(day.drill("service"), "service") == sums(PACKETS, lambda _, service: (service,))


@pytest.mark.parametrize(
    ("question", "refusal"),
    [
        (lambda day: day.service("tcp"), "name one service"),
        (lambda day: day.service("icmp/8"), "name one service"),
        (lambda day: day.service("tcp/65536"), "name one service"),
        (lambda day: day.service("tcp/445").service("udp/53"), "only one service"),
        (lambda day: day.service("none"), "unaddressed packets have none"),
        (lambda day: day.drill("service,minute"), "only in the table"),
        (lambda day: day.bytes.drill("sport"), "only in the table"),
        (lambda day: day.service("icmp").hunt(), "own packets"),
        (lambda day: (day >= 5).top("src-bytes"), "min-packets"),
    ],
)
def test_what_is_not_kept_is_refused(store, question, refusal):
    with pytest.raises(HypersumError, match=refusal):
        question(hypersum.open(store).day(DAY))


@pytest.mark.skipif(not shutil.which("tshark"), reason="needs tshark")
@pytest.mark.parametrize("form", [wire.pcap, wire.pcapng])
def test_tshark_finds_the_same_ports_and_lengths(tmp_path, form):
    build([path := write(tmp_path / "tap/a", PACKETS, form)], tmp_path / "s", jobs=1)
    fields = [word for name in ("frame.len", "tcp.port", "udp.port") for word in ("-e", name)]
    expected = Counter()
    for line in subprocess.check_output(
        ["tshark", "-nr", path, "-T", "fields", *fields], text=True
    ).splitlines():
        size, *ports = line.split("\t")
        for name, both in zip(("tcp", "udp"), ports, strict=True):
            expected.update({f"{name}/{min(map(int, both.split(',')))}": int(size)} if both else {})
    rows = hypersum.open(tmp_path / "s").day(DAY).drill("service", proto="tcp,udp")
    assert {row["service"]: row["bytes"] for row in rows if row["service"] != "udp/none"} == expected


def test_pipes_midnights_empty_packets_and_deleted_days_count_right(tmp_path):
    packets = traffic(600, start_s=START_S + 86400 - 100)
    packets[20] = wire.Packet(packets[20][0].time_us, b"", ("unaddressed", "truncated"), 0), "none"
    for count in 200, 600:
        run("build", "-", "--out", tmp_path / "s", stdin=wire.pcapng([p for p, _ in packets[:count]]))
        assert rows_of(tmp_path / "s") == by_service(packets[:count])
    delete(tmp_path / "s", DAY, DAY)
    build([write(tmp_path / "tap/a.pcap", PACKETS[:50])], tmp_path / "s", jobs=1)
    assert rows_of(tmp_path / "s") == by_service(PACKETS[:50])


def test_a_day_without_them_says_so_until_it_is_rebuilt(tmp_path):
    build([write(tmp_path / "tap/a.pcap", PACKETS)], store := tmp_path / "s", jobs=1, packets_only=True)
    assert ask(store, "stats", DAY)["n_bytes"] is None
    assert {"bytes", "opens", "taps", "minutes"} <= {*ask(store, "manifest", DAY)["lacks"]}
    with pytest.raises(NotFound, match=r"has no bytes.*rebuild"):
        rows_of(store)
    assert rebuild(store, DAY).version == 2
    assert ask(store, "manifest", DAY)["lacks"] == []
    assert rows_of(store) == by_service(PACKETS)


def test_bytes_that_differ_from_the_receipts_are_not_kept(tmp_path, monkeypatch):
    def misplaced(*arguments, right=Entries.cells):
        for cells in right(*arguments):
            yield cells if cells.more is None else replace(cells, more=cells.more[::-1].copy())

    monkeypatch.setattr(Entries, "cells", misplaced)
    result = build([write(tmp_path / "tap/a.pcap", PACKETS)], tmp_path / "s", jobs=1)
    assert "the table's tiles have" in result.notices[0]
    with pytest.raises(NotFound, match="has no bytes"):
        rows_of(tmp_path / "s")
