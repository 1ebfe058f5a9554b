"""Bytes and services through exports, `hunt`, the console and an archive, and in days that lacked them."""

import json
import shutil
from collections import Counter
from pathlib import Path

import pyarrow.parquet
import pytest

import hypersum
from hypersum.build import build, rebuild
from hypersum.deploy import local
from hypersum.errors import NotFound, Unavailable
from tests.client.commands import run
from tests.console.browsing import chromium, console, enter, sign_in, texts, wait_for
from tests.measures.traffic import DAY, START_S, by_service, keyed, sums, traffic, write
from tests.releases import stores
from tests.releases.archives import unpack
from tests.support.exports.readers import GRB
from tests.support.measures.questions import HOST, PACKETS, ask, rows_of


@pytest.fixture(scope="module")
def store(tmp_path_factory):
    folder = tmp_path_factory.mktemp("readers")
    build([write(folder / "tap/a.pcap", PACKETS)], folder / "s", jobs=1)
    return folder / "s"


@pytest.mark.parametrize("options", [[], ["--src", "0.0.0.0/0"], ["--rollup", "24,48"]])
@pytest.mark.parametrize("kind", ["mtx", GRB, "d4m"])
def test_a_matrix_of_bytes_is_read_back_as_one(store, tmp_path, kind, options):
    run("export", DAY, "--bytes", *options, "--out", out := tmp_path / f"a.{kind}", "--store", store)
    total = sum(packet.wire for packet, _ in PACKETS if "--src" not in options or "." in packet.pair[0])
    table = hypersum.read(out).to_pandas()
    assert table["bytes"].sum() == hypersum.read(table).sum() == total


@pytest.mark.parametrize("unit", ["packets", "bytes"])
@pytest.mark.parametrize("kind", ["csv", "parquet", "mtx", GRB, "d4m"])
def test_every_export_names_its_service_and_reads_back_in_its_unit(store, tmp_path, kind, unit):
    options = ["--service", "tcp/445", *["--bytes"] * (unit == "bytes")]
    run("export", DAY, *options, "--out", out := tmp_path / f"a.{kind}", "--store", store)
    if kind == "parquet":
        assert set(pyarrow.parquet.read_table(out)["service"].to_pylist()) == {"tcp/445"}
    else:
        assert b"tcp/445" in out.read_bytes()
    day = hypersum.open(store).day(DAY).service("tcp/445")
    expected = day.bytes if unit == "bytes" and kind not in ("csv", "parquet") else day
    assert expected.nnz and hypersum.read(out).to_arrow() == expected.to_arrow()


def test_triples_of_no_bytes_are_still_of_bytes(store, tmp_path):
    run("export", DAY, "--bytes", "--src", "240.0.0.1", "--out", out := tmp_path / "a.d4m", "--store", store)
    assert hypersum.read(out).to_arrow().to_pydict() == {"src": [], "dst": [], "bytes": []}


def test_no_report_calls_bytes_packets(store, tmp_path):
    day = hypersum.open(store).day(DAY).bytes
    total, (sighting,) = day.host(HOST).total, day.seen(HOST)
    assert sighting.bytes == total.sent + total.received == total.sent_bytes + total.received_bytes
    assert day.series().to_pandas()["bytes"].sum() == day.sum()
    assert not hasattr(sighting, "packets") and not hasattr(day.series()[0], "packets")
    (groups := tmp_path / "groups.csv").write_text("0.0.0.0/0,old\n::/0,new\n")
    assert day.group(groups).to_pandas()["bytes"].sum() == day.sum()
    ipv4 = day["0.0.0.0/0", :]
    pytest.importorskip("graphblas")
    for matrix in ipv4.to_graphblas(), ipv4.to_scipy():
        assert hypersum.read(matrix).to_arrow() == ipv4.to_arrow()


def test_parquet_records_that_it_has_one_service(store, tmp_path):
    run("export", DAY, "--service", "tcp/445", "--out", out := tmp_path / "a.parquet", "--store", store)
    selection = pyarrow.parquet.read_schema(out).metadata[b"hypersum.selection"]
    assert json.loads(selection)["service"] == "tcp/445"


def test_a_finding_has_its_bytes_and_busiest_services(store):
    findings = ask(store, "hunt", DAY, "--watch", HOST)
    assert findings
    for found in findings:
        address, ends = found["address"], {found["address"], found["peer"]} - {None, ""}
        own = [(packet, service) for packet, service in PACKETS if ends <= {*packet.pair}]
        sizes = [sum(packet.wire for packet, _ in own if packet.pair[end] == address) for end in (0, 1)]
        assert [found["sent_bytes"], found["received_bytes"]] == sizes
        counts = Counter(service for _, service in own)
        busiest = [n for _, n in counts.most_common(3) if 10 * n >= len(own)]
        assert busiest and [counts[name] for name in found["services"]] == busiest


@pytest.mark.slow
def test_the_console_shows_the_bytes_of_all_traffic_and_of_one_service(store):
    each = {name: size for name, (_, size) in sums(PACKETS, lambda _, service: service).items()}
    sent = sums(PACKETS, lambda packet, service: packet.pair[0] if service == "tcp/445" else None)
    with chromium() as browser, console(store) as running:
        sign_in(browser, running, f"view=bytes&day={DAY}")
        wait_for(browser, "main", f"{sum(each.values()):,}")
        assert f"{each['icmp']:,}" in texts(browser, "main")[0]
        enter(browser, "service", "tcp/445")
        wait_for(browser, "main", f"{max(size for _, size in sent.values()):,}")
        assert "icmp" not in texts(browser, "main")[0]
        enter(browser, "service", "<b>445")
        wait_for(browser, "main", "'<b>445': name one service")


@pytest.mark.slow
@pytest.mark.filterwarnings("ignore:.*may be incomplete")
def test_a_day_of_0_6_0_gains_them_by_a_rebuild_and_takes_them_to_an_archive(tmp_path, monkeypatch):
    def links(store, by):
        return hypersum.open(store).day(stores.DAY).drill(by)

    monkeypatch.chdir(tmp_path)
    unpack("0.6.0")
    stores.make_blank_cluster(directory := tmp_path / "running")
    shutil.copytree("cluster", directory, dirs_exist_ok=True)
    try:
        for store in Path("build"), local.up(directory).client_file:
            of_captures = keyed(links(store, "src,dst"), "src", "dst")
            with pytest.raises(NotFound, match="has no bytes"):
                links(store, "service")
            run("rebuild", stores.DAY, "--store", store)
            assert keyed(ask(store, "query", stores.DAY, "--bytes"), "src", "dst") == of_captures
        run("archive", stores.DAY, "--to", archive := tmp_path / "archive", "--store", store)
        assert keyed(ask(archive, "query", stores.DAY, "--bytes"), "src", "dst") == of_captures
        assert links(archive, "src,dst,service") == links(store, "src,dst,service")
    finally:
        local.down(directory)


def test_a_plain_build_adds_what_packets_only_left_out_though_earlier_files_have_gone(tmp_path):
    late = traffic(200, seed=1, start_s=START_S + 40000)
    build([first := write(tmp_path / "tap/a.pcap", PACKETS)], store := tmp_path / "s", jobs=1)
    first.unlink()
    build([second := write(tmp_path / "tap/b.pcap", late)], store, jobs=1, packets_only=True)
    with pytest.raises(Unavailable) as refusal:
        rebuild(store, DAY)
    assert build([second], store, jobs=1).days[0].version == 2
    assert rows_of(store) == by_service(PACKETS + late)
    refusal.match(r"without tap/a.pcap.*run `build`")
