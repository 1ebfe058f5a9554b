"""The reading commands as users type them."""

import shutil
import subprocess
from collections import Counter
from types import SimpleNamespace
from unittest.mock import ANY

import numpy as np
import pytest
from msgspec.structs import replace

from hypersum.analysis.kept.conditions import Conditions
from hypersum.analysis.query.taps import taps
from hypersum.analysis.query.verify import verify
from hypersum.analysis.reader.store import open_source
from hypersum.analysis.reader.view import View
from hypersum.analysis.shared.selection import Selection
from hypersum.analysis.shared.times import hours_text
from hypersum.build import build
from hypersum.errors import Corrupt, NotFound
from hypersum.periods import WHOLE_DAY, start_s
from hypersum.store.folder import Folder
from tests.analysis import oracle
from tests.analysis.oracle import DAYS, SCANNER, SERVER
from tests.analysis.silences import silent_links  # noqa: F401
from tests.analysis.stores import ARP, pcap, publish, write_captures
from tests.support.analysis.commands import DAY, SMALL, counted_again, read, run

TRAFFIC = oracle.traffic()
TRAFFIC[DAY, 10].update({(SCANNER, f"172.17.0.{n}"): 1 for n in range(200)})


@pytest.fixture(scope="module")
def store(tmp_path_factory):
    return publish(tmp_path_factory.mktemp("days"), TRAFFIC, tile_cells=200)


@pytest.mark.usefixtures("silent_links")
def test_days_and_manifest(store):
    totals = {day: sum(oracle.select(TRAFFIC, day).values()) for day in DAYS}
    assert read(store, "days") == [{"day": day, "version": 1, "packets": totals[day]} for day in DAYS]
    manifest, cells = read(store, f"manifest {DAY}"), oracle.select(TRAFFIC, DAY)
    expected = {
        "day": DAY,
        "version": 1,
        "packets": totals[DAY],
        "cells": len(cells) - 1,
        "unaddressed": cells[ARP],
    }
    assert manifest.items() >= expected.items()
    hours = [oracle.select(TRAFFIC, DAY, str(hour)) for hour in range(24)]
    assert [(h["hour"], h["packets"], h["cells"]) for h in manifest["hours"]] == [
        (hour, sum(cells.values()), len(oracle.addressed(cells))) for hour, cells in enumerate(hours)
    ]


@pytest.mark.parametrize("options", [{}, {"rollup": "24,48"}, {"hour": "5"}])
def test_query_as_a_table_and_as_json(store, options):
    line = f"query {DAY} " + " ".join(f"--{name} {value}" for name, value in options.items())
    cells = [(*ends, packets) for ends, packets in oracle.select(TRAFFIC, DAY, **options).items()]
    assert [(c["src"], c["dst"], c["packets"]) for c in read(store, line)] == cells
    assert [(c["src"], c["dst"], c["packets"]) for c in read(store, line + " --limit 5")] == cells[:5]
    table = [row.split() for row in run(store, line).stdout.splitlines()]
    assert table == [["src", "dst", "packets"], *([src, dst, str(n)] for src, dst, n in cells)]


def test_top_and_stats(store, tmp_path):
    cells = oracle.select(TRAFFIC, DAY)
    told = (found := read(store, f"stats {DAY}")).pop("caveats")
    assert [one["gaps"] for one in told] == [{"tap": [[7200, 32400], [39600, 82800]]}]
    assert found == (nine := oracle.quantities(cells)) | {"n_bytes": ANY}
    assert read(store, f"stats {DAY} --bytes")["n_bytes"] >= 34 * nine["n_packets"]
    (fan_in,), (link,) = (read(store, f"top {DAY} --by {by} -n 1") for by in ("fan-in", "links"))
    assert fan_in == {"address": SERVER, "value": nine["max_fan_in"], "caveats": told}
    assert (link["src"], link["dst"], link["value"]) == oracle.ranking(cells, "links")[0]
    bins = read(store, f"stats {DAY} --degrees")["degrees"]["fan_out"]["bins"]
    degrees = [degree for _, degree in oracle.ranking(cells, "fan-out")]
    assert [rows for *_, rows in bins] == [sum(lo <= d <= hi for d in degrees) for lo, hi, _ in bins]

    (tmp_path / "lab.txt").write_text("10.0.0.0/8\n")
    names, values = (
        row.split("\t")
        for row in run(store, f"stats {DAY} --zone @{tmp_path}/lab.txt --tsv").stdout.splitlines()
    )
    table = dict(zip(names, values, strict=True))
    inside = oracle.select(TRAFFIC, DAY, src=["10.0.0.0/8"], dst=["10.0.0.0/8"])
    assert (len(table), table[""], table["sub-n_links-1_1"]) == (1 + 9 * 5, DAY, str(len(inside)))


def test_a_finding_s_command_shows_it(store):
    (finding,) = (f for f in read(store, f"hunt {DAY} --all") if f["kind"] == "scan")
    assert finding.keys() >= {"kind", "address", "hours", "value", "baseline", "why", "command"}
    shown = read(store, finding["command"].removeprefix("hypersum "))
    cells = oracle.select(TRAFFIC, DAY, hours_text(finding["hours"]), src=[SCANNER])
    assert [(row["src"], row["service"]) for row in shown] == [(SCANNER, "253")]
    assert (shown[0]["packets"], shown[0]["bytes"]) == (sum(cells.values()), 34 * sum(cells.values()))
    for narrower in f"--ignore {SCANNER}", "--hour 11-23", "--dst 10.0.0.0/8":
        assert not [f for f in read(store, f"hunt {DAY} --all {narrower}") if f["kind"] == "scan"]
    (part,) = (f for f in read(store, f"hunt {DAY} --all --dst 172.17.0.0/25") if f["kind"] == "scan")
    shown = read(store, part["command"].removeprefix("hypersum "))
    assert shown[0]["packets"] == part["value"] == 128


def test_diff_lists_new_links(store):
    now, before = (oracle.select(TRAFFIC, day) for day in (DAY, DAYS[0]))
    found = read(store, f"diff {DAY} --against {DAYS[0]} --new")
    assert {(c["src"], c["dst"]): c["packets"] for c in found} == {
        k: now[k] for k in now.keys() - before.keys()
    }


@pytest.mark.parametrize(
    "line",
    [
        *(
            f"{command} {DAY}"
            for command in ("manifest", "verify", "query", "top", "hunt", "taps", f"host {SERVER}")
        ),
        f"stats {DAY} --degrees --zone lab=10.0.0.0/8",
        f"diff {DAY} --against {DAYS[0]} -n 3",
        f"packets {DAY} --src {SCANNER} --out -",
    ],
)
def test_every_command_names_unsigned_taps_and_snapshots(store, line, monkeypatch):
    real = Folder.manifest
    monkeypatch.setattr(
        Folder, "manifest", lambda *a, **k: replace(real(*a, **k), unsigned_taps=("east\x1b[2J",))
    )
    result = run(store, line + " --so-far")
    assert result.exit_code == 0
    assert result.stdout_bytes
    assert f"{DAY} so far" in result.stderr
    assert "no sign-off from east\\x1b[2J" in result.stderr
    assert line.startswith("packets") or "\x1b" not in result.stdout


def test_a_range_with_a_missing_day_is_refused(store):
    with pytest.raises(NotFound, match="2027-01-05"):
        run(store, f"stats {DAY}..2027-01-05")


def test_a_view_stays_on_its_version(tmp_path):
    store = publish(tmp_path, SMALL)
    view = View.open(open_source(store), Selection.parse(DAY))
    publish(tmp_path, {(DAY, 3): {("10.0.0.9", "10.0.0.2"): 5}})
    assert oracle.listed(view.where(hours=(1, 2, 3))) == list(oracle.select(SMALL, DAY).items())
    assert [read(store, f"manifest {DAY}{old}")["packets"] for old in ("", " --version 1")] == [13, 8]
    assert read(store, f"verify {DAY} --version 1 --deep")["recounted"] == 2
    assert [c["src"] for c in read(store, f"diff {DAY} --against {DAY} --against-version 1")] == ["10.0.0.9"]


def test_a_snapshot_without_a_publication_has_nothing_to_differ_from(tmp_path, monkeypatch):
    def manifest(self, day, real=Folder.manifest, *, so_far=False, version=None):
        if not so_far:
            raise NotFound("read it with --so-far")
        return replace(real(self, day, so_far=True), version=0)

    store = publish(tmp_path, SMALL)
    monkeypatch.setattr(Folder, "manifest", manifest)
    monkeypatch.setattr(Folder, "days", lambda _: [])
    with pytest.raises(NotFound, match="no publication to compare"):
        run(store, f"diff {DAY} --so-far --against {DAY}")


def test_an_array_of_no_dimensions_is_one_port():
    assert Conditions.parse([DAY], port=np.array(53)) == Conditions.parse([DAY], port=53)


def test_diff_without_a_second_day_stays_on_the_first(tmp_path):
    store = publish(tmp_path, SMALL)
    publish(tmp_path, {(DAY, 2): {("10.0.0.1", "10.0.0.4"): 5}})
    for options, expected in {
        "--hour 1 --against-hour 2": [3, -4, -5],
        "--hour 1 --against-hour 2 --version 1": [3, -4],
        "--against-version 1": [5],
    }.items():
        assert [link["change"] for link in read(store, f"diff {DAY} {options}")] == expected
    assert run(store, f"diff {DAY}").exit_code == 2


def test_hunt_names_an_earlier_day_that_is_too_small_to_compare_with(tmp_path):
    link = ("10.0.0.1", "10.0.0.2")
    store = publish(tmp_path, {(DAYS[0], 1): {link: 2}, (DAY, 1): {link: 9}})
    assert f"{DAYS[0]} had under 1/4 of its traffic" in run(store, f"hunt {DAY}").stderr


def test_verify_names_a_damaged_tile(tmp_path):
    store = publish(tmp_path, SMALL)
    ref = View.open(open_source(store), Selection.parse(DAY, hour="2")).pages()[0].tiles[0].ref
    with (store / "blobs" / ref.blob).open("r+b") as file:
        file.seek(ref.offset + ref.size - 3)
        file.write(b"\xa5\x5a")
    with pytest.raises(Corrupt, match=f"hour 2: {ref.blob}"):
        run(store, f"verify {DAY}")


def test_verify_notices_wrong_cells_under_right_totals_and_checksums(tmp_path):
    """Each lie takes one thing from a store with the same totals, and one cell elsewhere."""
    moved = SMALL | {(DAY, 2): {("10.0.0.1", "10.0.0.4"): 4}}
    source, other = (open_source(publish(tmp_path / name, day)) for name, day in (("a", SMALL), ("b", moved)))
    shutil.copytree(tmp_path / "b/store/blobs", tmp_path / "a/store/blobs", dirs_exist_ok=True)
    view, wrong = View.open(source, Selection.parse(DAY)), other.manifest(DAY)
    true = view.manifests[DAY]
    lies = {
        "hour 2: packets and fingerprint": {"periods": true.periods | {2: wrong.periods[2]}},
        f"{DAY}: packets and fingerprint": {"periods": true.periods | {WHOLE_DAY: wrong.periods[WHOLE_DAY]}},
        "the manifest's totals": {"periods": true.periods | {1: replace(true.periods[1], cells=7)}},
        ": packets and fingerprint": {"lists": wrong.lists},
        "lists 0 receipts": {"lists": ()},
        "packets by tap": {"taps": {}},
    }
    for message, lie in lies.items():
        (problem,) = verify(View(source, view.selection, {DAY: replace(true, **lie)}), DAY).problems
        assert message in problem


def test_deep_verify_tells_a_changed_capture_from_one_that_is_gone(tmp_path):
    store = publish(tmp_path, SMALL)
    (tmp_path / f"captures/tap/{DAY}-01.pcap").unlink()
    assert read(store, f"verify {DAY} --deep").items() >= {"ok": True, "recounted": 1, "expired": 1}.items()
    write_captures(tmp_path / "captures", {(DAY, 2): {("10.0.0.1", "10.0.0.4"): 4}})
    with pytest.raises(Corrupt, match="has changed since"):
        run(store, f"verify {DAY} --deep")


@pytest.mark.parametrize(
    "options",
    [
        {"days": DAY, "src": [SCANNER], "dst": ["172.16.0.0/24"]},
        {"days": "..".join(DAYS), "either": [SERVER, "10.1.0.0/16"], "hour": "1-9"},
        {"days": DAY, "exclude": ["10.0.0.0/8"]},
    ],
)
def test_packets_are_exactly_those_of_the_selection(store, tmp_path, options):
    words = [f"--{k} {','.join(v) if k != 'hour' else v}" for k, v in options.items() if k != "days"]
    run(store, f"packets {options['days']} {' '.join(words)} --out {tmp_path}/out.pcapng")
    assert counted_again(tmp_path, tmp_path / "out.pcapng") == oracle.select(TRAFFIC, **options)


@pytest.mark.skipif(not shutil.which("tshark"), reason="needs tshark")
def test_tshark_opens_the_packets_and_only_one_capture_is_read(store, tmp_path):
    result = run(store, f"packets {DAY} --dst 172.17.0.0/24 --out {tmp_path}/out.pcapng")
    assert "200 packets from 1 capture" in result.stderr
    command = ["tshark", "-n", "-r", tmp_path / "out.pcapng", "-T", "fields", "-e", "ip.src"]
    assert Counter(subprocess.check_output(command, text=True).split()) == {SCANNER: 200}


def test_a_capture_that_grew_gives_each_counted_packet_once(tmp_path):
    packets = [(start_s(DAY) + n, "10.0.0.1", f"10.0.0.{n}", 1) for n in range(9)]
    for count in 3, 6, 9:
        (tmp_path / "growing.pcap").write_bytes(pcap(packets[:count]))
        if count < 9:
            build([tmp_path / "growing.pcap"], tmp_path / "store", jobs=1)
    run(tmp_path / "store", f"packets {DAY} --src 10.0.0.1 --out {tmp_path}/out.pcapng")
    assert counted_again(tmp_path, tmp_path / "out.pcapng") == {packet[1:3]: 1 for packet in packets[:6]}
    assert read(tmp_path / "store", f"verify {DAY} --deep")["recounted"] == 2


def test_packets_that_are_no_longer_kept_fail_the_command(tmp_path):
    store, line = publish(tmp_path, SMALL), f"packets {DAY} --src 10.0.0.1 --out {tmp_path}/out.pcapng"
    write_captures(tmp_path / "captures", {(DAY, 2): {("10.0.0.1", "10.0.0.4"): 4}})  # The name is reused.
    with pytest.raises(NotFound, match="only 3 of the 7"):
        run(store, line)
    (tmp_path / "out.pcapng").unlink()
    shutil.rmtree(tmp_path / "captures")
    with pytest.raises(NotFound, match="none of the 7"):
        run(store, line)
    assert not (tmp_path / "out.pcapng").exists()


def test_taps_shows_gaps_and_a_fast_clock(tmp_path, monkeypatch):
    for n, (tap, hours) in enumerate(
        {"a": range(24), "b": [*range(5), *range(7, 24)], "fast": range(24)}.items()
    ):
        write_captures(
            tmp_path / "in", {(DAY, h): {(f"10.0.0.{n}", "10.0.0.9"): 99, ARP: 1} for h in hours}, tap
        )
    build([tmp_path / "in"], tmp_path / "store", jobs=1)
    source = open_source(tmp_path / "store")
    delays = {"a": 5, "b": 5, "fast": -295}
    sent = [
        replace(r, segment=replace(r.segment, path=None, received_s=r.hours[0].last_s + delays[r.tap]))
        for r in source.receipts(DAY)
    ]
    monkeypatch.setattr("hypersum.analysis.query.taps.Receipts", lambda *_: SimpleNamespace(included=sent))
    assert [(r.tap, r.packets, r.gaps, r.skew_s) for r in taps(View.open(source, Selection.parse(DAY)))] == [
        ("a", 2400, [], 0),
        ("b", 2200, [(5 * 3600, 7 * 3600)], 0),
        ("fast", 2400, [], 300),
    ]
