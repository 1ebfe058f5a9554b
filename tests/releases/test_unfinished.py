"""A day that release 0.9.0 left filling, or without all its bytes, gets as much of a table as it can have."""

import json
import shutil
from pathlib import Path

import pytest

from hypersum.client.cluster import Cluster
from hypersum.deploy import local
from hypersum.periods import start_s
from hypersum.plan.table import NEW_COLUMNS, lacking
from hypersum.store.blobs import Blobs
from tests.client.commands import run
from tests.releases.archives import unpack
from tests.releases.stores import make_blank_cluster
from tests.releases.unfinished import FILLING, OWING, OWING_UNKEPT, WHOLE, WHOLE_UNKEPT, capture
from tests.support.capture import columns
from tests.support.rounds.stored_table import table_in

DISK = Path("running/nodes/0")


@pytest.fixture
def store(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    unpack("0.9.0-unfinished")
    make_blank_cluster(directory := tmp_path / "running")
    shutil.copytree("cluster", directory, dirs_exist_ok=True)
    yield local.up(directory).client_file
    local.down(directory)


def check(store, day, *, version, older=(), tabled=()):
    """The day has the bytes of all these taps' files. The `older` ones have no rows in its table."""
    seen = {tap: columns.seen_in(Path("captures", tap, day).read_bytes()) for tap in (*older, *tabled)}
    rows = json.loads(run("query", day, "--bytes", "--so-far", "--json", "--store", store).out)
    links = columns.summed(((row.src, row.dst), values) for row, values in columns.rows(seen).items())
    assert {(row["src"], row["dst"]): row["bytes"] for row in rows} == {k: v.bytes for k, v in links.items()}
    with Cluster(store) as cluster:
        manifest = cluster.manifest(day, so_far=True)
    assert (manifest.version, bool(manifest.measured)) == (version, bool(older))
    assert set(NEW_COLUMNS) <= lacking(manifest).keys() if older else not lacking(manifest)
    if own := {tap: seen[tap] for tap in tabled}:
        expected = columns.rows(own, start_s(day)), columns.minutes(own, start_s(day))
        assert table_in(manifest.table.root, Blobs(DISK).read) == expected
    run("verify", day, "--so-far", "--store", store)


def add_third(store, day):
    run("send", capture("third", day), "--store", store)
    run("publish", day, "--store", store)


def test_each_day_is_finished_without_a_new_version_and_then_grows(store):
    check(store, FILLING, version=0, tabled=["first", "second"])
    check(store, OWING, version=2, tabled=["first", "second"])
    check(store, OWING_UNKEPT, version=2, older=["first"], tabled=["second"])
    for day in WHOLE, WHOLE_UNKEPT:
        check(store, day, version=1, older=["first"])
    for day in FILLING, OWING_UNKEPT, WHOLE, WHOLE_UNKEPT:
        add_third(store, day)
    check(store, FILLING, version=1, tabled=["first", "second", "third"])
    check(store, OWING_UNKEPT, version=3, older=["first"], tabled=["second", "third"])
    check(store, WHOLE, version=2, tabled=["first", "third"])
    check(store, WHOLE_UNKEPT, version=2, older=["first"], tabled=["third"])


def test_a_day_that_has_lost_a_capture_keeps_its_older_bytes_until_it_is_rebuilt(store):
    with Cluster(store) as cluster:
        (receipt,) = cluster.receipts(WHOLE)
    Blobs(DISK).delete(receipt.stored.stripes[0].shard(0))
    local.down(store.parent)
    local.up(store.parent)  # So that its copies are counted.
    add_third(store, WHOLE)
    check(store, WHOLE, version=2, older=["first"], tabled=["third"])
    run("send", Path("captures/first", WHOLE), "--store", store)
    run("rebuild", WHOLE, "--store", store)
    check(store, WHOLE, version=3, tabled=["first", "third"])
