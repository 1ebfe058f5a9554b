"""Format 1 with a history opens whole: expired, miscounted, unpublished, growing and deleted days."""

import os
import random
import shutil
import signal
import subprocess
import tarfile
import time
from collections import Counter
from pathlib import Path

import pytest

from hypersum.client.cluster import Cluster
from hypersum.deploy import local
from hypersum.periods import day_of
from hypersum.protocol import api
from tests.capture import forms
from tests.client.commands import COMMAND, Traffic, cells_of, json_lines, run, wait_for, write
from tests.releases import history
from tests.releases.history import DELETED, EXPIRED, MISCOUNTED, NEXT, UNPUBLISHED
from tests.releases.stores import make_blank_cluster

MIDNIGHT = forms.bulk_cells(history.SECONDS, history.SOURCES)


@pytest.fixture(autouse=True)
def unpacked(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    with tarfile.open(Path(__file__).with_name("0.4.0-history.tar.xz")) as archive:
        archive.extractall(filter="data")
    for name, data in history.captures().items():
        write(Path("captures", name), data)


@pytest.fixture
def stopped(unpacked, tmp_path):
    make_blank_cluster(directory := tmp_path / "running", history.NODES)
    shutil.copytree("cluster", directory, dirs_exist_ok=True)
    yield directory
    local.down(directory)


def versions(store):
    return {day["day"]: day["version"] for day in json_lines(run("days", "--json", "--store", store))[0]}


def across_midnight(day):
    return Counter({key: packets for key, packets in MIDNIGHT.items() if day_of(key[0]) == day})


def check_cluster(directory):
    store = local.up(directory).client_file
    wait_for(lambda: versions(store) == {EXPIRED: 1, MISCOUNTED: 2}, "the miscounted day's new version")
    assert cells_of(store, EXPIRED) == Traffic(EXPIRED, 1000).cells(600)
    assert cells_of(store, MISCOUNTED) == Traffic(MISCOUNTED, 1000).cells()
    assert (
        json_lines(run("manifest", MISCOUNTED, "--version", 1, "--json", "--store", store))[0]["packets"]
        == 2600
    )
    run("send", write(Path("b/grown.pcap"), Traffic(UNPUBLISHED, 1000).pcap()), "--store", store)
    run("send", "captures/a/deleted.pcap", "--store", store)
    run("publish", f"{UNPUBLISHED}..{DELETED}", "--store", store)
    assert cells_of(store, UNPUBLISHED) == Traffic(UNPUBLISHED, 1000).cells() + across_midnight(UNPUBLISHED)
    assert cells_of(store, NEXT) == across_midnight(NEXT)
    assert versions(store)[DELETED] == 2
    run("verify", f"{EXPIRED}..{DELETED}", "--deep", "--store", store)
    return store


def test_a_cluster_migrates_and_says_which_day_it_published_again(stopped):
    store = check_cluster(stopped)
    logs = "".join(Path(node.log).read_text() for node in local.read_nodes(stopped))
    assert f"{MISCOUNTED} is published again" in logs
    assert "1,000 packets, where that had 2,600" in logs
    assert not list(stopped.glob("nodes/*/blobs/2027-01-03/*.capture*")), "the old copies are gone"
    wait_for(lambda: not subprocess.run([*COMMAND, "health", "--store", store]).returncode, "full redundancy")


def test_uploads_are_compared_with_expired_receipts_by_the_old_digest(stopped):
    store, traffic = local.up(stopped).client_file, Traffic(EXPIRED, 1000)

    def send(name, data, code=0):
        return run("send", write(Path("c", name), data), "--json", "--store", store, code=code)

    assert json_lines(send("same.pcap", forms.COMPRESSORS["zstd"](traffic.pcap(600))))[0]["duplicate"]
    assert "no longer kept to compare with" in send("early.pcap", traffic.pcap(450), code=1).err
    assert Cluster(store).call(api.GetDay(EXPIRED)).receipts == 2
    assert json_lines(send("grown.pcap", traffic.pcap()))[0]["new_packets"] == 400
    run("publish", EXPIRED, "--store", store)
    assert cells_of(store, EXPIRED) == traffic.cells()
    assert "counted by rule 1 and 2" in run("manifest", EXPIRED, "--store", store).err


def test_captures_come_from_their_stripes_if_the_whole_copy_and_a_stripe_are_gone(stopped):
    for pattern in "*.capture", "*.capture-stripe0":
        paths = list(stopped.glob(f"nodes/*/blobs/*/{pattern}"))
        assert paths
        for path in paths:
            path.unlink()
    check_cluster(stopped)


def test_a_migration_survives_the_death_of_every_node_at_any_step(stopped):
    nodes, chance = local.read_nodes(stopped), random.Random(0)

    def blobs():
        return sum(len(names) for _, _, names in os.walk(stopped / "nodes"))

    for _ in range(8):
        processes = [subprocess.Popen(node.command, stderr=subprocess.DEVNULL) for node in nodes]
        seen, changes, give_up_s = blobs(), chance.randint(1, 12), time.monotonic() + 10
        while changes and time.monotonic() < give_up_s:
            time.sleep(0.01)
            changes, seen = changes - ((now := blobs()) != seen), now
        for process in processes:
            process.send_signal(signal.SIGKILL)
        for process in processes:
            process.wait()
    check_cluster(stopped)


@pytest.mark.parametrize("files_are_gone", [False, True])
def test_a_folder_is_read_as_it_is_and_migrated_by_the_next_build(files_are_gone):
    assert cells_of("build", MISCOUNTED).total() == 2600
    if files_are_gone:
        shutil.rmtree("captures")
    told = run("build", write(Path("c/grown.pcap"), Traffic(EXPIRED, 1000).pcap()), "--out", "build")
    assert cells_of("build", EXPIRED) == Traffic(EXPIRED, 1000).cells()
    if files_are_gone:
        assert cells_of("build", MISCOUNTED).total() == 2600
    else:
        assert f"{MISCOUNTED} is published again" in told.err
        assert cells_of("build", MISCOUNTED) == Traffic(MISCOUNTED, 1000).cells()
    run("verify", f"{EXPIRED}..{MISCOUNTED}", "--deep", "--store", "build")
