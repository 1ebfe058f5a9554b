"""Names, sizes, settings and folders that a node mustn't trust."""

import shutil
from pathlib import Path

import pytest
from msgspec.structs import replace

from hypersum.deploy import local
from hypersum.errors import HypersumError, NotFound
from hypersum.plan.stored import Stored
from hypersum.protocol.config import Settings
from tests.client.commands import Traffic, run, write
from tests.ops.days import connect


def test_names_are_only_text_and_captures_are_private(cluster):
    names = ["{tap}", "a{1}.pcap", "..", "%2F%25%", "a?b#c;d e+\\", "é" * 255]
    with connect(cluster) as client:
        for seed, name in enumerate(names):
            client.upload(name, name, Traffic("2027-01-04", seed=seed).pcap())
        assert [(r.tap, r.name) for r in client.receipts("2027-01-04")] == [(name, name) for name in names]
    assert {path.stat().st_mode & 0o077 for path in Path(cluster.nodes[0].dir).glob("blobs/*")} == {0}


@pytest.mark.parametrize("offset", [-5, 2**70])
def test_a_slice_outside_any_file_is_not_found(cluster, offset):
    with connect(cluster) as client:
        client.upload("tap", "00.pcap", Traffic("2027-01-03").pcap())
        pack = client.receipts("2027-01-03")[0].stored.stripes[0].ref(0)
        with pytest.raises(NotFound, match="no such stretch"):
            client.slice(replace(pack, offset=offset), b"", b"\xff")


@pytest.mark.parametrize("sizes", [(2**40,), (2**40,) * 4, (1, 2)])
def test_a_capture_is_not_padded_out_to_a_claimed_size(cluster, sizes):
    with connect(cluster) as client:
        client.upload("tap", "00.pcap", Traffic("2027-01-02").pcap())
        [receipt] = client.receipts("2027-01-02")
        stored = Stored((replace(receipt.stored.stripes[0], sizes=sizes),))
        with pytest.raises(HypersumError):
            client.capture(replace(receipt, segment=replace(receipt.segment, stored=stored))).read(2**20)


@pytest.mark.parametrize("name", ["repair_bytes_per_s", "scrub_bytes_per_s"])
def test_a_rate_of_zero_is_refused(name):
    with pytest.raises(HypersumError, match="at least 1"):
        Settings().changed([f"{name}=0"])


def test_a_builds_folder_is_refused(cluster, tmp_path):
    run("build", write(tmp_path / "00.pcap", Traffic("2027-01-04").pcap()), "--out", tmp_path / "store")
    options = "--config", cluster.directory / "cluster.toml", "--address", cluster.nodes[0].address
    assert "made by `build`" in run("node", *options, "--dir", tmp_path / "store", code=1).err


def test_another_clusters_disk_is_refused_in_one_line(start_cluster):
    ours, theirs = start_cluster(1), start_cluster(1)
    for cluster in ours, theirs:
        local.down(cluster.directory)
    shutil.copy(f"{theirs.nodes[0].dir}/disk.json", ours.nodes[0].dir)
    command = ours.nodes[0].command
    [line] = run(*command[command.index("node") :], code=1).err.splitlines()
    assert "belongs to cluster" in line
