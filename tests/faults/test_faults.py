"""A short run on real processes, and errors planted in its history. The long run is in `__main__`."""

import shutil
import subprocess
import sys
import time
from pathlib import Path

import pytest

from tests.faults import runs, service
from tests.faults.__main__ import verdict
from tests.faults.history import History, Recorder
from tests.faults.judge import judge
from tests.faults.load import Shape, wait_until_clear
from tests.faults.plants import PLANTS
from tests.faults.readers import CAVEAT


def script(episodes):
    def coordinator_dies_and_worker_pauses():
        ends = [
            episodes.inject("kill", [episodes.coordinator()], "publication"),
            episodes.inject("pause", episodes.workers[:1], "upload"),
        ]
        time.sleep(5)
        for end in ends:
            end()

    def coordinator_wakes_late_and_worker_forgets():
        ends = [
            episodes.inject("pause", [episodes.coordinator()], "merge"),
            episodes.inject("old_disk", episodes.workers[1:2], "commit"),
        ]
        time.sleep(9)
        for end in ends:
            end()

    def all_die_and_two_disks_are_bad():
        restart = episodes.inject("kill", episodes.machines, "deletion")
        episodes.inject("flip_bits", episodes.workers[2:3])
        episodes.inject("empty_disk", episodes.controls[:1])
        restart()

    time.sleep(5)
    episodes.play(coordinator_dies_and_worker_pauses)
    episodes.play(coordinator_wakes_late_and_worker_forgets)
    episodes.play(all_die_and_two_disks_are_bad)


@pytest.mark.filterwarnings(f"ignore:{CAVEAT}")
def test_faults_break_no_promise_and_planted_errors_are_caught(tmp_path):
    if not (shutil.which("etcd") or shutil.which("etcd", path=Path(sys.executable).parent)):
        pytest.skip("needs etcd")
    shape = Shape(readers=2, files_per_s=3, reads_per_s=2, day_s=15, spread=1500)
    assert runs.local(tmp_path, 1, script, shape=shape, nodes=6, settings={"tile_cells": 1500}) == []
    for plant in PLANTS:
        history = History(tmp_path)
        promise = plant(history)
        assert promise in {violation.promise for violation in judge(history)}, plant.__name__


def test_the_checker_imports_nothing_from_the_product():
    code = "import sys, tests.faults.judge, tests.faults.captures; sys.exit('hypersum' in sys.modules)"
    assert subprocess.run([sys.executable, "-c", code], cwd=Path(__file__).parents[2]).returncode == 0


@pytest.mark.parametrize(
    ("moments_s", "violations"),
    [((30, 60, 90), 0), ((), 3), ((10, 20), 3), ((10, 90), 3), ((70, 90), 3), ((101,), 3)],
)
def test_a_load_with_a_long_gap_in_service_fails(tmp_path, moments_s, violations):
    record = Recorder(tmp_path)
    record.note("load", start=0, end=100, max_gap_s=60)
    for at_s in moments_s:
        record.note("send", end=at_s, reply={"duplicate": False})
        record.note("publish", end=at_s, day="2020-01-01", reply={"version": at_s})
        record.note("cells", end=at_s, reply="")
    record.note("send", end=50, reply={"duplicate": True})
    record.note("cells", end=50, error="no answer")
    assert len(list(service.stoppages(History(tmp_path)))) == violations


def test_a_peak_fails_if_a_node_has_logged_a_traceback(tmp_path, capsys):
    record, log = Recorder(tmp_path), tmp_path / "node.log"
    record.note("peak")
    for kind in "peak-send", "peak-read":
        record.note(kind, of="2020-01-01", packets=1, reply=None)
    record.note("finished")
    log.write_text("all is well\n")
    assert not verdict([tmp_path], [log]) and "UNCHECKED" not in capsys.readouterr().out
    assert not verdict([tmp_path]) and "UNCHECKED" in capsys.readouterr().out
    log.write_text("Traceback (most recent call last)\n")
    assert verdict([tmp_path], [log])


def test_a_recovery_that_is_seen_only_after_its_limit_fails():
    assert wait_until_clear(lambda: time.sleep(0.05), limit_s=0.01)
    assert not wait_until_clear(lambda: "", limit_s=60)
