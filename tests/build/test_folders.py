"""`build` among files that change under it, and in folders that aren't its own."""

import os

import pytest

from hypersum.analysis.reader.store import open_source
from hypersum.build import build
from hypersum.deploy import local
from hypersum.work.crew import Crew
from tests.client.commands import Traffic, cells_of, run, write

DAY = "2027-01-04"
TRAFFIC = Traffic(DAY)


def rewrite_after_reading(monkeypatch, data):
    read = Crew.take

    async def reading(crew, job):
        segment = await read(crew, job)
        job.path.write_bytes(data)
        return segment

    monkeypatch.setattr(Crew, "take", reading)


def test_a_file_whose_name_is_reused_before_it_is_compared_is_refused(tmp_path, monkeypatch):
    store = tmp_path / "store"
    build([write(tmp_path / "tap/first.pcap", TRAFFIC.pcap(100))], store, jobs=1)
    rewrite_after_reading(monkeypatch, Traffic(DAY, seed=1).pcap())
    result = build([write(tmp_path / "tap/second.pcap", TRAFFIC.pcap(200))], store, jobs=1)
    assert cells_of(store, DAY) == TRAFFIC.cells(100)
    assert "changed while it was read" in str(result.refused)


@pytest.mark.parametrize(("counted", "read"), [(100, 200), (250, 100)])
def test_a_file_that_grows_after_it_is_read_counts_as_it_was_read(tmp_path, monkeypatch, counted, read):
    store = tmp_path / "store"
    build([write(tmp_path / "tap/first.pcap", TRAFFIC.pcap(counted))], store, jobs=1)
    rewrite_after_reading(monkeypatch, TRAFFIC.pcap())
    build([path := write(tmp_path / "tap/second.pcap", TRAFFIC.pcap(read))], store, jobs=1)
    assert cells_of(store, DAY) == TRAFFIC.cells(max(counted, read))
    build([path], store, jobs=1)
    assert cells_of(store, DAY) == TRAFFIC.cells()


def test_a_capture_whose_path_is_not_utf8_can_be_read_again(tmp_path):
    path = write(tmp_path / os.fsdecode(b"caf\xe9/\xff.pcap"), TRAFFIC.pcap())
    build([path], store := tmp_path / "store")
    run("verify", DAY, "--deep", "--store", store)
    source = open_source(store)
    with source.capture(*source.receipts(DAY)) as capture:
        assert capture.read() == TRAFFIC.pcap()


def test_a_clusters_folders_are_refused(start_cluster, tmp_path):
    cluster, path = start_cluster(1), write(tmp_path / "tap/00.pcap", TRAFFIC.pcap())
    run("send", path, "--store", cluster.client_file)
    local.down(cluster.directory)
    for folder in cluster.directory, cluster.nodes[0].dir:
        assert "belongs to a cluster" in run("build", path, "--out", folder, code=1).err
    local.up(cluster.directory)
    run("publish", DAY, "--store", cluster.client_file)
    assert cells_of(cluster.client_file, DAY) == TRAFFIC.cells()
