"""A command that has gone keeps no other analyst out, however it ended."""

import asyncio
import os
import signal
import subprocess
import time
from pathlib import Path

import pytest

from hypersum.analysis.reader import sites
from hypersum.analysis.reader.store import open_source
from hypersum.analysis.reader.view import View
from hypersum.analysis.shared.selection import Selection
from hypersum.errors import DiskFull
from hypersum.server import jobs
from hypersum.store.blob_names import SCRATCH, owner_of
from hypersum.store.blobs import Blobs
from tests.client.commands import COMMAND, Traffic, run, wait_for, write
from tests.support.kept.jobs import node_with

DAY = "2027-01-04"


@pytest.fixture(scope="module")
def filled(start_module_cluster, tmp_path_factory):
    cluster, traffic = start_module_cluster(3), Traffic(DAY, 40_000)
    capture = write(tmp_path_factory.mktemp("taps") / "east/a.pcap", traffic.pcap())
    run("send", capture, "--store", cluster.client_file)
    run("publish", DAY, "--store", cluster.client_file)
    return cluster


def scratch_of(*nodes):
    return {path for node in nodes for path in Path(node.dir).glob(f"blobs/{SCRATCH}/*")}


def age(paths):
    for path in paths:
        os.utime(path, (time.time() - 1800,) * 2)


@pytest.mark.parametrize("number", [signal.SIGTERM, signal.SIGHUP])
def test_a_signal_ends_a_command_whose_output_is_blocked_and_its_scratch_goes(filled, number):
    before = scratch_of(*filled.nodes)
    with subprocess.Popen(
        [*COMMAND, "packets", DAY, "--out", "-", "--store", filled.client_file],
        stdout=subprocess.PIPE,
        preexec_fn=lambda: signal.signal(number, signal.SIG_DFL),
    ) as command:
        assert command.stdout.read(10**5) and scratch_of(*filled.nodes) - before
        command.send_signal(number)
        status = command.wait(120)
    assert status == 128 + number
    wait_for(lambda: scratch_of(*filled.nodes) <= before, "the end of its scratch")


@pytest.mark.usefixtures("older_days")
def test_a_reader_that_asks_renews_its_scratch_on_every_node(filled, monkeypatch):
    before = scratch_of(*filled.nodes)
    with open_source(filled.client_file) as source:
        view = View.open(source, Selection((DAY,), taps=("east",)))
        assert list(view.where(hours=(12,)).cells())
        kept = [own for node in filled.nodes if (own := scratch_of(node) - before)]
        age(set().union(*kept))
        monkeypatch.setattr(sites, "RENEW_S", 0)
        asked_s = time.time() - 60
        assert kept and list(view.where(hours=(13,)).cells())
        for own in kept:
            wait_for(lambda own=own: all(path.stat().st_mtime > asked_s for path in own), "its renewal")


def test_only_the_scratch_of_a_long_silent_query_makes_room(tmp_path):
    (blobs := Blobs(tmp_path)).prepare()
    gone, live, new = (digit * 16 for digit in "abc")

    def keep(job, site):
        for _ in job:
            site.keep(bytes(1000))
        return b""

    async def scenario():
        runner = jobs.Jobs(node_with(keep, blobs=blobs, scratch_room=lambda: 21_000 - blobs.used_bytes))
        await runner.run(gone, b"12345")
        await runner.run(live, b"12")
        with pytest.raises(DiskFull):
            await runner.run(new, b"12345")
        age(map(blobs.path, blobs.inventory(SCRATCH)))
        await runner.run(live, b"1")
        assert len(blobs.inventory(SCRATCH)) == 8  # Nothing goes while there is room.
        await runner.run(new, b"12345")
        assert sorted(owner_of(blob)[-1] for blob in blobs.inventory(SCRATCH)) == list("bbbccccc")
        with pytest.raises(DiskFull):
            await runner.run(new, b"123")

    asyncio.run(scenario())
