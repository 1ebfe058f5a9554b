"""Sizes, settings and folders that a node mustn't trust."""

import shutil

import pytest

from hypersum.cluster import local
from hypersum.cluster.captures import _join_stripes
from hypersum.cluster.config import Settings
from hypersum.cluster.stripes import UNIT_BYTES
from hypersum.errors import Corrupt, HypersumError
from hypersum.store.blobs import Blobs
from tests.client.commands import run


def test_a_capture_is_not_padded_out_to_a_claimed_size(tmp_path):
    (blobs := Blobs(tmp_path)).prepare()
    with blobs.draft() as parity, blobs.draft() as whole:
        parity.write(b"short")
        with pytest.raises(Corrupt):
            _join_stripes([None, parity], 100 * UNIT_BYTES, whole)
        assert whole.size == 0


@pytest.mark.parametrize("name", ["repair_bytes_per_s", "scrub_bytes_per_s"])
def test_a_rate_of_zero_is_refused(name):
    with pytest.raises(HypersumError, match="at least 1"):
        Settings().changed([f"{name}=0"])


def test_another_clusters_disk_is_refused_in_one_line(start_cluster):
    ours, theirs = start_cluster(1), start_cluster(1)
    for cluster in ours, theirs:
        local.down(cluster.directory)
    shutil.copy(f"{theirs.nodes[0].dir}/disk.json", ours.nodes[0].dir)
    command = ours.nodes[0].command
    [line] = run(*command[command.index("node") :], code=1).err.splitlines()
    assert "belongs to cluster" in line
