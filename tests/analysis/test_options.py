"""Repeated options, labels, `seen`, series of `stats`, and the files that commands write."""

import os
import struct
from pathlib import Path

import pytest
from mmdb_writer import MMDBWriter
from netaddr import IPSet
from typer.testing import CliRunner
from yacryptopan import CryptoPAn

from hypersum.build import build
from hypersum.cli.main import make_app
from hypersum.errors import HypersumError, NotFound
from tests.analysis import oracle
from tests.analysis.silences import silent_links  # noqa: F401
from tests.analysis.stores import ARP, publish
from tests.support.analysis.commands import counted_again, read, run

EARLIER, DAY = oracle.DAYS
A, B, C = "10.0.0.1", "10.0.1.2", "2001:db8::3"
TRAFFIC = {
    (EARLIER, 22): {(A, B): 1},
    (DAY, 3): {(A, B): 3, ("10.0.0.2", "10.0.1.3"): 2, ARP: 1},
    (DAY, 9): {(B, "8.8.8.8"): 50},
    (DAY, 14): {(C, "::1"): 4, (B, A): 7},
}


@pytest.fixture(scope="module")
def store(tmp_path_factory):
    return publish(tmp_path_factory.mktemp("days"), TRAFFIC)


def test_an_option_that_is_repeated_is_added_up_or_refused(store):
    assert read(store, f"stats {DAY} --hour 3 --hour 14")["n_packets"] == 16
    changes = read(store, f"diff {DAY} --hour 0 --against-hour 9 --against-hour 14")
    assert [link["against"] for link in changes] == [25, 4, 2]  # The mean of the two hours.
    assert len(read(store, f"top {DAY} -n 1 -n 1")) == 1
    for option, line in {
        "--by": f"top {DAY} --by links --by=fan-in",
        "--role": "token create x --role tap --role admin",
    }.items():
        result = run(store, line)
        assert result.exit_code == 2 and f"{option} takes one value" in result.stderr


def test_one_end_is_rolled_up_alone(store):
    assert read(store, f"top {DAY} --hour 3 --rollup-src 24") == [{"address": "10.0.0.0/24", "value": 2}]
    assert read(store, f"top {DAY} --hour 3 --rollup 24") == [{"address": "10.0.0.0/24", "value": 1}]


@pytest.mark.usefixtures("silent_links")
def test_seen_takes_a_feed(store, tmp_path):
    (tmp_path / "feed.csv").write_text(f"indicator,tag\n{A}:443,x\n9.9.9.9,y\n10.0.0.0/16,z\n{A},again\n")
    line = f"seen 2d..{DAY} --either @{tmp_path}/feed.csv"
    assert [tuple(row.values()) for row in read(store, line)] == [
        ("9.9.9.9", None, None, 0, 0),
        ("10.0.0.0/16", f"{EARLIER}T22:00:00Z", f"{DAY}T14:00:00Z", 63, 5),
        (A, f"{EARLIER}T22:00:00Z", f"{DAY}T14:00:00Z", 11, 1),
    ]
    assert run(store, line).stdout.split()[-5:] == [A, f"{EARLIER}T22:00:00Z", f"{DAY}T14:00:00Z", "11", "1"]
    (sent,) = read(store, f"seen {DAY} --src {B} --dst 8.0.0.0/8")
    assert (sent["first"], sent["last"], sent["packets"]) == (f"{DAY}T09:00:00Z", f"{DAY}T09:00:00Z", 50)


def test_labels_from_a_table_and_a_maxmind_database(store, tmp_path):
    table = (
        'network,vlan,name\n10.0.0.0/8,1,Campus\n10.0.0.0/25,2,"Zürich, lab #2\x1b"\n2001:db8::/32,3,東京\n'
    )
    (tmp_path / "names.csv").write_text(table)
    writer = MMDBWriter()
    writer.insert_network(
        IPSet(["8.8.8.0/24"]), {"autonomous_system_number": 64500, "autonomous_system_organization": "Ex"}
    )
    writer.to_db_file(str(tmp_path / "asn.mmdb"))
    labels, lab = f"--labels {tmp_path}/names.csv --labels {tmp_path}/asn.mmdb", "Zürich, lab #2\x1b"
    assert [(cell["src_label"], cell["dst_label"]) for cell in read(store, f"query {DAY} {labels}")] == [
        (None, None),
        (lab, "Campus"),
        (lab, "Campus"),
        ("Campus", "AS64500 Ex"),
        ("Campus", lab),
        ("東京", None),
    ]
    wide = read(store, f"top {DAY} --by dst-packets --rollup 16 {labels}")
    assert [(row["address"], row["label"]) for row in wide[:2]] == [
        ("8.8.0.0/16", None),
        ("10.0.0.0/16", "Campus"),
    ]
    for line in (
        f"query {DAY}",
        f"top {DAY}",
        f"host {B} {DAY}",
        f"seen {DAY} --src {A}",
        f"diff {DAY} --against {EARLIER} -n 9",
    ):
        assert "Zürich, lab #2\\x1b" in run(store, f"{line} {labels}").stdout, line


def test_stats_as_a_series_and_five_distributions_for_each_zone(store):
    hours = read(store, f"stats {DAY} --each hour --hour 3-9")
    assert all(row.pop("n_bytes") == 34 * row["n_packets"] for row in hours[:1])
    assert all(row.pop("n_bytes") >= 34 * row["n_packets"] for row in hours[1:])
    assert hours == [
        {"day": DAY, "hour": hour} | oracle.quantities(oracle.select(TRAFFIC, DAY, str(hour)))
        for hour in range(3, 10)
    ]
    line = f"stats {EARLIER}..{DAY} --each day --degrees --zone in=10.0.0.0/8"
    first, second = read(store, line)
    assert (first["day"], first["n_packets"], second["n_packets"]) == (EARLIER, 1, 66)
    inside = oracle.select(TRAFFIC, DAY, src=["10.0.0.0/8"], dst=["10.0.0.0/8"])
    found = second["zones"][0]["degrees"]
    assert len(found) == 5 and [n for *_, n in found["link_packets"]["bins"]] == oracle.binned(
        inside, "links"
    )
    assert f"fan_in {DAY} from in to in" in run(store, line).stdout
    assert [row[:10] for row in run(store, f"stats 2d..{DAY} --each day --tsv").stdout.splitlines()[1:]] == [
        EARLIER,
        DAY,
    ]


def test_anonymize_maps_prefixes_as_the_export_maps_their_addresses(store, tmp_path):
    (tmp_path / "key").write_bytes(key := bytes(range(32)))
    words = ["anonymize", f"{tmp_path}/key", "10.0.0.0/23", "2001:db8::/32", "1.1.1.1-1.1.1.3"]
    mapped = {
        str(oracle.network(f"{CryptoPAn(key).anonymize(first)}/{bits}")).removesuffix(
            "/32" * (":" not in first)
        )
        for first, bits in [(B, 23), (C, 32), ("1.1.1.1", 32), ("1.1.1.2", 31)]
    }
    assert CliRunner().invoke(make_app("anonymize"), words).stdout.split() == sorted(mapped, key=oracle.order)


def test_a_day_that_has_not_ended_says_so(tmp_path, today):
    store = publish(tmp_path, {(today, 0): {(A, B): 1}})
    for line in "days", f"stats {today}", f"manifest {today}":
        assert "before the day had ended" in run(store, line).stderr
    with pytest.raises(NotFound, match=r"has not ended.*--so-far"):
        run(publish(tmp_path / "other", {(DAY, 0): {(A, B): 1}}), "stats today")


def test_packets_replaces_no_capture(tmp_path):
    store = publish(tmp_path, TRAFFIC)
    line, source = f"packets {DAY} --src {A} --out", tmp_path / f"captures/tap/{DAY}-03.pcap"
    for _ in range(2):
        run(store, f"{line} {tmp_path}/mine.pcapng")
    build([tmp_path / "mine.pcapng"], store, jobs=1)
    (tmp_path / "link.pcapng").symlink_to(source)
    for path in source, tmp_path / "link.pcapng", tmp_path / "mine.pcapng":
        before = path.read_bytes()
        with pytest.raises(HypersumError, match="is a capture"):
            run(store, f"{line} {path}")
        assert path.read_bytes() == before


def test_packets_named_pcap_are_pcap_and_stay_private(store, tmp_path):
    (out := tmp_path / "x.pcap").touch(0o600)
    run(store, f"packets {DAY} --either {B} --out {out}")
    assert (out.read_bytes()[:4], out.stat().st_mode & 0o777) == (struct.pack("<I", 0xA1B23C4D), 0o600)
    assert counted_again(tmp_path, out) == oracle.select(TRAFFIC, DAY, either=[B])


@pytest.mark.usefixtures("silent_links")
def test_the_rest_of_an_export_is_as_private_and_as_old_as_its_file(store, tmp_path, monkeypatch):
    out, rest = tmp_path / "x.mtx", tmp_path / "x.mtx.rest.csv"
    out.touch(0o600)
    run(store, f"export {DAY} --out {out}")
    assert [path.stat().st_mode & 0o777 for path in (out, rest)] == [0o600] * 2
    before, sync = [out.read_bytes(), rest.read_bytes()], os.fsync

    def full_for_the_matrix(descriptor):
        if (
            ".rest.csv" not in (name := Path(f"/proc/self/fd/{descriptor}").resolve().name)
            and "x.mtx" in name
        ):
            raise OSError(28, "No space left on device")
        sync(descriptor)

    monkeypatch.setattr(os, "fsync", full_for_the_matrix)
    with pytest.raises(OSError, match="No space"):
        run(store, f"export {DAY} --hour 3 --out {out}")
    assert [path.read_bytes() for path in sorted(tmp_path.iterdir())] == before
