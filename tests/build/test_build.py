"""`build` with worker processes: the same answers, durable before they count, and nothing left running."""

import asyncio
import errno
import fcntl
import os
import signal
import subprocess
import sys
import threading
import time
from collections import Counter
from contextlib import closing
from ipaddress import ip_address
from pathlib import Path

import numpy as np
import pytest

from hypersum.analysis.reader.store import open_source
from hypersum.analysis.reader.view import View
from hypersum.analysis.shared.selection import Selection
from hypersum.build import build
from hypersum.errors import NotFound
from hypersum.plan.bands import Shape
from hypersum.store.commits import Commits
from hypersum.work.crew import Crew
from tests.capture.forms import bulk, bulk_cells
from tests.matrix.oracle import items, split

DAY, MIDNIGHT = "2027-01-04", 1799020800


def write_captures(folder, count=6, packets=20_000):
    """Return the files, and each one's cells by (hour, source, destination)."""
    folder.mkdir(exist_ok=True)
    files, cells = [folder / f"{number}.pcap" for number in range(count)], []
    for number, path in enumerate(files):
        rng = np.random.default_rng(number)
        seconds = np.sort(rng.integers(0, 3 * 3600, packets)) + MIDNIGHT
        sources = rng.zipf(1.3, packets) * 2654435761 % 2**32
        path.write_bytes(bulk(seconds, sources))
        cells.append(bulk_cells(seconds, sources))
    return files, cells


def check(store, cells):
    for hour in None, 0, 1, 2:
        expected = Counter()
        for (epoch_hour, *pair), packets in sum(cells, Counter()).items():
            expected[tuple(pair)] += packets if hour in (None, epoch_hour % 24) else 0
        view = View.open(open_source(store), Selection.parse(DAY, hour=None if hour is None else str(hour)))
        for order in 1, -1:
            found = items(view.cells(by_destination=order < 0))
            assert {
                tuple(str(ip_address(end)) for end in split(key)[::order]): n for key, n in found
            } == +expected


@pytest.mark.parametrize("jobs", [1, 3])
def test_files_added_over_two_runs_count_once(tmp_path, jobs):
    files, cells = write_captures(tmp_path / "tap")
    shape = Shape(tile_cells=3000, fan_in=3)
    build(files[:2], tmp_path / "store", jobs=jobs, shape=shape)
    check(tmp_path / "store", cells[:2])
    (day,) = build(files, tmp_path / "store", jobs=jobs, shape=shape).days
    assert (day.version, day.packets) == (2, 120_000)
    check(tmp_path / "store", cells)


def test_every_kept_blob_was_synced_before_the_last_commit(tmp_path, monkeypatch):
    synced, at_flush, fsync, flush = set(), [], os.fsync, Commits.flush

    def recording_fsync(descriptor):
        fsync(descriptor)
        synced.add(os.fstat(descriptor).st_ino)

    async def recording_flush(self):
        at_flush.append(set(synced))
        await flush(self)

    monkeypatch.setattr(os, "fsync", recording_fsync)
    monkeypatch.setattr(Commits, "flush", recording_flush)
    build(write_captures(tmp_path / "tap")[0], tmp_path / "store", jobs=2, shape=Shape(tile_cells=3000))
    kept = {path.stat().st_ino for path in (tmp_path / "store/blobs").rglob("*")}
    assert len(kept) > 10
    assert kept <= at_flush[-1]


def test_a_tile_whose_sync_is_slow_and_fails_is_never_named(tmp_path, monkeypatch):
    (files, cells), store, sync = write_captures(tmp_path / "tap"), tmp_path / "store", Crew._sync
    once = threading.Lock()

    def failing(crew, blobs):
        if ".tile-" in blobs[0] and once.acquire(blocking=False):
            time.sleep(1)  # The rest of the round ends meanwhile.
            raise OSError(errno.EIO, "the disk has failed")
        sync(crew, blobs)

    monkeypatch.setattr(Crew, "_sync", failing)
    with pytest.raises(OSError, match="the disk has failed"):
        build(files, store, jobs=2)
    assert not [*store.rglob("*.pages-*"), *store.rglob("*.manifest")]
    assert [day.version for day in build(files, store, jobs=2).days] == [1]
    check(store, cells)


def test_a_pipe_that_extends_a_counted_file_adds_only_its_new_packets(tmp_path):
    (whole,), cells = write_captures(tmp_path / "tap", count=1)
    (early := tmp_path / "early.pcap").write_bytes(whole.read_bytes()[: 24 + 36 * 5000])
    build([early], tmp_path / "store", tap="tap")
    with subprocess.Popen(["cat", whole], stdout=subprocess.PIPE) as cat:
        build([f"/dev/fd/{cat.stdout.fileno()}"], tmp_path / "store", tap="tap", jobs=2)
    check(tmp_path / "store", cells)


def test_a_folder_without_captures_is_an_error(tmp_path):
    (tmp_path / "notes.txt").write_text("hello\n")
    with pytest.raises(NotFound, match=r"no captures found in .*notes\.txt is skipped"):
        build([tmp_path], tmp_path / "store")
    assert not (tmp_path / "store").exists()


def test_a_worker_may_die_while_jobs_that_nobody_awaits_are_queued(tmp_path, monkeypatch):
    monkeypatch.setattr(threading, "excepthook", (errors := []).append)

    async def scenario(crew):
        worker = await crew._run(os.getpid)
        *unwanted, last = [asyncio.create_task(crew._run(signal.pause)) for _ in range(8)]
        await asyncio.sleep(0)
        for task in unwanted:
            task.cancel()
        await asyncio.wait(unwanted)
        os.kill(worker, signal.SIGKILL)
        while not (last.done() or errors):
            await asyncio.sleep(0.01)
        assert not errors and "a worker process was killed" in str(last.exception())

    with closing(Crew(tmp_path, 1, 1)) as crew:
        asyncio.run(scenario(crew))


@pytest.mark.parametrize("victim", ["parent", "worker", "interrupt"])
def test_a_killed_build_publishes_nothing_and_can_be_run_again(tmp_path, victim):
    files, cells = write_captures(tmp_path / "tap")
    (late, *files), store = files, tmp_path / "store"
    command = [sys.executable, "-m", "hypersum", "build", "-", *files, "--out", store, "--jobs", "2"]
    # It can't finish while its standard input is open.
    with subprocess.Popen(command, stdin=subprocess.PIPE, stderr=subprocess.PIPE) as process:
        while not list(store.glob("blobs/*/*")):
            assert process.poll() is None
            time.sleep(0.02)
        workers = Path(f"/proc/{process.pid}/task/{process.pid}/children").read_text().split()
        assert len(workers) == 2
        pid = int(workers[0]) if victim == "worker" else process.pid
        os.kill(pid, signal.SIGINT if victim == "interrupt" else signal.SIGKILL)
        while victim == "worker" and Path(f"/proc/{pid}").exists():
            time.sleep(0.02)
        _, errors = process.communicate(late.read_bytes())
    assert process.returncode
    assert b"Traceback" not in errors, errors.decode()
    assert (b"a worker process was killed" in errors) == (victim == "worker")
    with (store / "lock").open() as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)  # Returns once every worker has ended.
    assert open_source(store).days() == []

    build([late, *files], store, jobs=2)
    check(store, cells)
