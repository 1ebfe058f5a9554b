"""A short run on real processes, and errors planted in its history. The long run is in `__main__`."""

import subprocess
import sys
import time
from dataclasses import replace
from pathlib import Path

import pytest

from tests.faults import runs, service
from tests.faults.__main__ import verdict
from tests.faults.history import History, Recorder
from tests.faults.judge import judge
from tests.faults.load import Shape, wait_until_clear
from tests.faults.plants import PLANTS, WATCHED_PLANTS
from tests.faults.readers import CAVEAT
from tests.faults.restores import Recoveries
from tests.ops.etcd_rig import needs_etcd

pytestmark = pytest.mark.filterwarnings(f"ignore:{CAVEAT}")
LIGHT = replace(
    runs.WATCHED, taps=8, readers=1, files_per_s=1, reads_per_s=1, relay_s=20, bundle_s=20, live=False
)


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


def require_caught(folder, plants):
    for plant in plants:
        history = History(folder)
        promise = plant(history)
        assert promise in {violation.promise for violation in judge(history)}, plant.__name__


@pytest.mark.slow
@needs_etcd
def test_faults_break_no_promise_and_planted_errors_are_caught(tmp_path):
    shape = Shape(readers=2, files_per_s=3, reads_per_s=2, day_s=15, spread=1500)
    assert runs.local(tmp_path, 1, script, shape=shape, nodes=6, settings={"tile_cells": 1500}) == []
    require_caught(tmp_path, PLANTS)


@pytest.mark.slow
@needs_etcd
def test_a_restore_under_load_keeps_every_blob_and_revocation_and_obeys_no_late_call(tmp_path):
    def script(episodes):
        assert not wait_until_clear(lambda: not episodes.load.steward.kept_token)
        episodes.play(episodes.catalog_and_disks)
        days = set(episodes.load.steward.days)
        assert not wait_until_clear(lambda: len(episodes.load.steward.days - days) < 2)  # One has ended.

    assert runs.local(tmp_path, 1, script, shape=LIGHT, nodes=6, kind=Recoveries) == []
    require_caught(tmp_path, WATCHED_PLANTS)


@pytest.mark.slow
def test_a_migration_under_load_and_faults_keeps_every_capture(tmp_path):
    assert runs.migration(tmp_path, 1, 0, isolated=False, shape=LIGHT) == []
    assert any(event.get("migrating") for event in History(tmp_path).of("fault"))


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
