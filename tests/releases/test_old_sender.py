"""Taps may go on running the `send` of release 0.4.0. Its source comes from this repository's history."""

import os
import subprocess
import sys
from pathlib import Path

import pytest

from hypersum.protocol import api
from tests.client.commands import Traffic, cells_of, write
from tests.ops.days import connect

DAY, RELEASE = "2027-01-04", "ded6683"


@pytest.fixture
def old_send(tmp_path):
    root = Path(__file__).parents[2]
    source = subprocess.run(["git", "archive", RELEASE, "src"], cwd=root, capture_output=True, check=False)
    if source.returncode:
        pytest.skip("needs the repository's history")
    subprocess.run(["tar", "x"], input=source.stdout, cwd=tmp_path, check=True)
    # Its `send` imports the native loops, and needs none of them.
    (tmp_path / "src/hypersum/native/_loops.py").write_text("use_vectors = lambda bits: None\n")
    environment = os.environ | {"PYTHONPATH": str(tmp_path / "src")}

    def run(*words):
        command = [sys.executable, "-m", "hypersum", *map(str, words)]
        done = subprocess.run(command, env=environment, capture_output=True, text=True, check=False)
        assert done.returncode == 0, done.stderr
        return done.stdout

    assert "drill" not in run("--help"), "it is the old program that runs"
    return run


def test_it_sends_a_growing_file_and_signs_the_day_off(old_send, start_cluster, tmp_path):
    cluster, traffic = start_cluster(3), Traffic(DAY, 1000)
    for packets, more in (600, []), (1000, ["--done", DAY]):
        path = write(tmp_path / "north/00.pcap", traffic.pcap(packets))
        old_send("send", path, *more, "--store", cluster.client_file)
    with connect(cluster) as client:
        assert client.call(api.GetDay(DAY)).signed_off == ("north",)
        assert [receipt.packets for receipt in client.receipts(DAY)] == [600, 400]
        client.publish(DAY)
    assert cells_of(cluster.client_file, DAY) == traffic.cells()
