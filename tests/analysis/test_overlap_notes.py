"""Every reader is told of more files than writers."""

import json
import warnings

import pytest

import hypersum
from hypersum.console.panels import with_caveats
from hypersum.periods import DAY_S, start_s
from tests.capture import wire
from tests.client.commands import run
from tests.ops.days import connect
from tests.site.archives import view

DAY = "2026-01-05"
NOTE = "east has more files than its one writer from 14:00:00 to 14:10:01 UTC, up to 2 at once"


def capture(day, first_s=0, end_s=DAY_S, mark=b"a"):
    seconds = [*range(first_s, end_s - 1, 100), end_s - 1]
    return wire.pcap([wire.packet((start_s(day) + at) * 10**6, mark * 30) for at in seconds])


RESTART = {"old": capture(DAY, 0, 51_001), "new": capture(DAY, 50_400, DAY_S, b"b")}


def build(folder, tap, files, *options):
    (folder / tap).mkdir(exist_ok=True)
    for name, data in files.items():
        (folder / tap / f"{name}.pcap").write_bytes(data)
    run("build", folder / tap, "--out", folder / "out", *options)
    return folder / "out"


def told(store):
    return [(note.kind, note.taps) for note in view(store, DAY).notes()]


def test_a_folder_s_readers_are_told_until_the_writers_are_declared(tmp_path):
    store = build(tmp_path, "east", RESTART)
    shown = run("manifest", DAY, "--json", "--store", store)
    found = json.loads(shown.out)
    assert NOTE in shown.err and not found["may_be_incomplete"]
    assert found["overlaps"] == [{"tap": "east", "start_s": 50_400, "end_s": 51_001, "files": 2}]
    assert [note["overlaps"] for note in found["caveats"]] == [{"east": [[50_400, 51_001]]}]
    assert "14:00:00-14:10:01" in run("taps", DAY, "--store", store).out
    assert NOTE in run("days", "--store", store).err
    assert "is sound" in run("verify", DAY, "--store", store).out
    assert not run("top", DAY, "--hour", 3, "--store", store).err
    assert run("query", DAY, "--src", "192.0.2.1", "--json", "--store", store).out.strip() == "[]"
    for name in "out.csv", "out.parquet":
        run("export", DAY, "--out", tmp_path / name, "--store", store)
        with warnings.catch_warnings(action="ignore"):
            assert NOTE in hypersum.read(tmp_path / name).caveats[0]
    assert "  east 14:00:00-14:10:01\n" in (tmp_path / "out.csv.caveats.txt").read_text()
    with pytest.warns(UserWarning, match=NOTE):
        hypersum.open(store).day(DAY)
    assert [note.kind for note in with_caveats({"day": DAY}, [view(store, DAY)])["caveats"]] == ["overlap"]

    build(tmp_path, "east", {}, "--writers", 2)
    assert not told(store) and view(store, DAY).manifests[DAY].version == 1
    assert json.loads(run("taps", DAY, "--json", "--store", store).out)[0]["writers"] == 2


def test_a_cluster_s_readers_and_its_archive_s_are_told_until_the_writers_are_declared(
    start_cluster, tmp_path
):
    cluster, archive = start_cluster(1), tmp_path / "archive"
    store, at = cluster.client_file, ("--store", cluster.client_file)
    with connect(cluster) as client:
        for name, data in RESTART.items():
            client.upload("east", name, data)
        client.publish(DAY)
    assert NOTE in run("top", DAY, "--so-far", *at).err
    run("archive", "all", "--to", archive, *at)
    assert told(store) == told(archive) == [("overlap", ("east",))]
    run("tap", "add", "east", "--writers", 2, *at)
    run("archive", "all", "--to", archive, *at)
    assert told(store) == told(archive) == []
