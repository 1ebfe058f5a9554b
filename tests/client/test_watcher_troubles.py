"""Only a lasting refusal of its token ends a watcher. Its output, notes and clock may fail."""

# ruff: noqa: F811 (the fixture `tap` is imported)

import errno
import fcntl
import os
import pty
import shutil
import sqlite3
import subprocess
import time
from contextlib import nullcontext
from types import SimpleNamespace

import pytest

from hypersum.errors import Denied, HypersumError, OtherTap
from hypersum.periods import DAY_S, start_s
from hypersum.tap import ledger, watch
from hypersum.tap.disk import mounts
from hypersum.tap.disk.facts import IDLE_S
from hypersum.tap.sender import Sender
from hypersum.tap.sending import send
from tests.client.commands import COMMAND, wait_for, write
from tests.client.spools import entries_of
from tests.support.client.live import Capture
from tests.support.client.watcher import MONDAY, TUESDAY, WEDNESDAY, Tap, at_dawn, pcap, tap  # noqa: F401


def fail_with(error):
    def fail(*_, **__):
        raise error

    return fail


def start(tap, **reports):
    tap.watcher.close()
    sender = Sender(tap, **reports)
    tap.watcher = watch.Watcher(sender, [tap.folder], remove_sent=True, clock=lambda: tap.now_s)


def two_days_are_sent_and_one_signed_off(tap):
    tap.add("a.pcap", pcap(MONDAY))
    tap.add("b.pcap", pcap(TUESDAY))
    tap.wait(10)
    return (tap.names(), tap.signed) == (["b.pcap"], [("east", MONDAY)])


def test_a_full_log_stops_nothing(tap):
    full = fail_with(OSError(errno.ENOSPC, "No space left on device"))
    start(tap, on_file=full, on_note=full)
    assert two_days_are_sent_and_one_signed_off(tap)


def test_a_broken_output_is_reported_once(tap):
    start(tap, on_file=fail_with(BrokenPipeError(errno.EPIPE, "Broken pipe")), on_note=(notes := []).append)
    assert two_days_are_sent_and_one_signed_off(tap)
    assert sum("Broken pipe" in note for note in notes) == 1


def test_a_sign_off_that_is_refused_is_reported_once_and_tried_later(tap, monkeypatch):
    start(tap, on_note=(notes := []).append)
    with monkeypatch.context() as patch:
        patch.setattr(tap, "sign_off", fail_with(HypersumError("it hasn't begun")))
        two_days_are_sent_and_one_signed_off(tap)
        tap.add("c.pcap", pcap(WEDNESDAY, 5))
        tap.wait(1000)
    assert (tap.names(), sum("hasn't begun" in note for note in notes)) == (["c.pcap"], 1)
    tap.wait(1000)
    assert tap.signed == [("east", MONDAY)]


def test_a_clock_that_is_set_back_holds_no_file_up(tap):
    tap.add("a.pcap", pcap(MONDAY))
    tap.watcher.step()
    tap.now_s -= 10**6
    tap.wait()
    assert tap.sent == [("a.pcap", 20)]


def test_days_are_signed_off_while_the_notes_disk_is_full_and_noted_once_it_is_not(tap, monkeypatch):
    class Full(sqlite3.Connection):
        def execute(self, statement, *values):
            self.require_room(statement)
            return super().execute(statement, *values)

        def executemany(self, statement, rows):
            self.require_room(statement)
            return super().executemany(statement, rows)

        def require_room(self, statement):
            if is_full and not statement.startswith(("SELECT", "PRAGMA", "BEGIN")):
                raise sqlite3.OperationalError("database or disk is full")

    is_full, connect = True, sqlite3.connect
    monkeypatch.setattr(sqlite3, "connect", lambda path, **options: connect(path, factory=Full, **options))
    monkeypatch.setattr(ledger, "CATCH_UP_S", 0)
    start(tap, on_note=(notes := []).append)
    assert two_days_are_sent_and_one_signed_off(tap)
    assert sum("disk is full" in note for note in notes) == 1
    is_full = False
    tap.wait()
    start(tap)
    tap.wait(3 * 86400)
    assert tap.signed == [("east", MONDAY), ("east", TUESDAY)]


def test_only_a_refusal_that_lasts_is_believed(tap, monkeypatch):
    for name in "a.pcap", "b.pcap":
        with monkeypatch.context() as patch:
            patch.setattr(tap, "upload", fail_with(Denied("the token is unknown or revoked")))
            tap.add(name, pcap(TUESDAY))
            tap.wait(25)
        tap.wait()
    assert len(tap.sent) == 2
    monkeypatch.setattr(tap, "upload", fail_with(Denied("the token is unknown or revoked")))
    tap.add("c.pcap", pcap(TUESDAY))
    with pytest.raises(Denied):
        tap.wait(60)


def test_a_missing_folder_is_named_once_and_holds_only_the_sign_offs(tap):
    (west := tap.folder.with_name("west")).mkdir()
    sender = Sender(tap, on_note=(notes := []).append)
    tap.watcher.close()
    tap.watcher = watch.Watcher(sender, [tap.folder, west], remove_sent=True, clock=lambda: tap.now_s)
    shutil.rmtree(west)
    assert not two_days_are_sent_and_one_signed_off(tap)
    assert (len(tap.sent), tap.names(), tap.signed) == (2, ["b.pcap"], [])
    assert sum(str(west) in note for note in notes) == 1
    west.mkdir()
    tap.wait()
    assert tap.signed == [("east", MONDAY)]


def test_a_watcher_goes_on_when_nothing_reads_its_output(cluster, past_day, tmp_path):
    reading, writing = os.pipe()
    os.write(writing, bytes(fcntl.fcntl(writing, fcntl.F_GETPIPE_SZ)))
    first = write(tmp_path / "east/a.pcap", at_dawn(past_day))
    words = ["send", "--watch", "--remove-sent", first.parent, "--store", cluster.client_file]
    with (tmp_path / "notes").open("wb") as notes:
        watcher = subprocess.Popen([*COMMAND, *words], stdout=writing, stderr=notes)
    try:
        second = write(tmp_path / "east/b.pcap", pcap(past_day, 30))
        wait_for(lambda: not first.exists(), "the first file's removal")
        write(tmp_path / "east/c.pcap", Capture(start_s(past_day) + 20 * 3600).data())
        wait_for(lambda: not second.exists(), "the second file's removal")
    finally:
        watcher.kill()
        watcher.wait()
        os.close(reading)
        os.close(writing)
    assert (tmp_path / "notes").read_text().count("its output is being lost") == 1


def test_a_watcher_goes_on_when_nothing_reads_its_terminal(cluster, past_day, tmp_path):
    reading, writing = pty.openpty()
    spool = tmp_path / "east"
    for number in range(150):  # Their lines are more than a terminal holds.
        write(spool / f"{number:0200}.pcap", Capture(start_s(past_day) + number, 2, number).data())
    words = ["send", "--watch", "--remove-sent", spool, "--store", cluster.client_file]
    watcher = subprocess.Popen([*COMMAND, *words], stdout=writing, stderr=subprocess.DEVNULL)
    try:
        wait_for(lambda: len(entries_of(spool)) == 1, "the removal of all but the latest")
    finally:
        watcher.kill()
        watcher.wait()
        os.close(reading)
        os.close(writing)


@pytest.mark.parametrize("link", ["east", "east/b.pcap"])
def test_a_link_whose_disk_goes_missing_holds_the_sign_off(tmp_path, link):
    spool, disk = Tap(tmp_path / "spool"), tmp_path / "disk"
    write(disk / "east/b.pcap", pcap(MONDAY, 5))
    (spool.folder / link).parent.mkdir(exist_ok=True)
    (spool.folder / link).symlink_to(disk / link)
    spool.add("east/a.pcap", pcap(MONDAY))
    spool.wait()
    disk.rename(away := tmp_path / "away")
    disk.mkdir()
    spool.wait(1000)
    result = send(Sender(spool, tap="east"), [spool.folder], done=[MONDAY])
    assert spool.signed == [] and f"{link} is a link to nothing" in str(result.failures)
    away.replace(disk)
    spool.wait()
    spool.wait(1000)
    assert spool.signed == [("east", MONDAY)]


@pytest.mark.parametrize("target", ["a.pcap", "snort.log.1799020800", "trace7"])
@pytest.mark.parametrize("name", ["latest", "latest.pcap"])
@pytest.mark.usefixtures("as_if_rotated")
def test_a_link_to_a_file_that_has_been_removed_holds_nothing(tmp_path, name, target):
    spool = Tap(tmp_path / "east")
    spool.restart(remove_sent=True)
    spool.add(target, pcap(MONDAY))
    (spool.folder / name).symlink_to(target)
    spool.wait()
    spool.wait(1000)
    assert (spool.names(), spool.signed) == ([name], [("east", MONDAY)])


@pytest.mark.parametrize("restarts", [False, True])
def test_a_disk_that_is_no_longer_mounted_holds_the_days_that_it_may_have(tmp_path, monkeypatch, restarts):
    spool = Tap(tmp_path / "east")
    mounted = {spool.folder}
    monkeypatch.setattr(mounts, "is_mounted", mounted.__contains__)
    spool.add("a.pcap", at_dawn(MONDAY))
    spool.add("b.pcap.part", pcap(MONDAY, 5))
    spool.wait()
    spool.folder.rename(tmp_path / "away")
    spool.folder.mkdir()
    mounted.clear()
    if restarts:
        spool.restart()
    spool.wait(2 * DAY_S)
    spool.add("c.pcap", pcap(WEDNESDAY))
    spool.wait()
    spool.wait(1000)
    assert spool.signed == [("east", WEDNESDAY)]
    spool.folder.rename(tmp_path / "beneath")
    (tmp_path / "away").rename(spool.folder)
    (spool.folder / "b.pcap.part").rename(spool.folder / "b.pcap")
    mounted.add(spool.folder)
    spool.wait()
    assert spool.signed[1:] == [("east", MONDAY)]


@pytest.mark.parametrize("restarts", [False, True])
@pytest.mark.usefixtures("as_if_rotated")
def test_a_day_that_a_wrong_clock_reached_does_not_count_when_it_comes(tap, restarts):
    tap.restart(remove_sent=True)
    tap.add("wrong.pcap", pcap(TUESDAY))
    tap.wait()
    tap.now_s -= 100
    if restarts:
        tap.restart(remove_sent=True)
    tap.add("a.pcap", pcap(MONDAY))
    tap.wait(120)
    assert (tap.names(), tap.signed) == ([], [])
    tap.wait(2 * IDLE_S)
    assert tap.signed == [("east", MONDAY)]


def test_a_volume_that_shows_the_hosts_empty_folder_holds_the_days_of_its_disk(tap, tmp_path, monkeypatch):
    monkeypatch.setattr(mounts, "is_mounted", tap.folder.__eq__)
    tap.add("a.pcap", pcap(MONDAY))
    tap.add("b.pcap.part", pcap(MONDAY, 5))
    tap.wait()
    tap.folder.rename(disk := tmp_path / "disk")
    tap.folder.mkdir()
    tap.restart()
    tap.wait(1000)
    assert tap.signed == []
    (disk / "b.pcap.part").rename(disk / "b.pcap")
    shutil.rmtree(tap.folder)
    disk.replace(tap.folder)
    tap.wait()
    tap.wait(1000)
    assert tap.signed == [("east", MONDAY)]


@pytest.mark.usefixtures("as_if_rotated")
def test_a_day_that_a_wrong_clock_reached_does_not_count_for_a_watcher_that_starts_in_it(tap):
    tap.restart(remove_sent=True)
    tap.add("a.pcap", pcap(MONDAY))
    tap.add("wrong.pcap", pcap(TUESDAY))
    tap.add("b.pcap.part", pcap(MONDAY, 5))
    tap.wait()
    (tap.folder / "b.pcap.part").rename(tap.folder / "b.pcap")
    tap.restart(remove_sent=True)  # Meanwhile the clock was set right, and came to the same time again.
    tap.wait(120)
    assert (tap.names(), tap.signed) == ([], [])
    tap.wait(2 * IDLE_S)
    assert tap.signed == [("east", MONDAY)]


def test_a_day_that_a_wrong_clock_reached_does_not_count_for_a_watcher_that_was_paused(tap, monkeypatch):
    tap.add("wrong.pcap", pcap(TUESDAY))
    tap.wait()
    monotonic = time.monotonic
    monkeypatch.setattr(time, "monotonic", lambda: monotonic() + 3600)  # The clock was set back by as much.
    tap.add("a.pcap", pcap(MONDAY))
    tap.wait(120)
    assert tap.signed == []
    tap.wait(2 * IDLE_S)
    assert tap.signed == [("east", MONDAY)]


@pytest.mark.usefixtures("as_if_rotated")
def test_another_disk_with_the_same_inode_at_its_top_holds_the_days_of_the_first(tap, monkeypatch):
    monkeypatch.setattr(mounts, "is_mounted", tap.folder.__eq__)
    tap.restart(remove_sent=True)
    tap.add("a.pcap", pcap(MONDAY))
    tap.wait()
    with monkeypatch.context() as patch:
        other = SimpleNamespace(f_fsid=os.statvfs(tap.folder).f_fsid + 1, f_blocks=0)
        patch.setattr(os, "statvfs", lambda _: other)
        tap.restart()
        tap.wait(1000)
        assert tap.signed == []
    tap.wait()
    assert tap.signed == [("east", MONDAY)]


@pytest.mark.parametrize("name", [".rsync-partial/b.pcap", ".incoming/1/b.pcap"])
def test_a_disk_that_had_only_a_copy_in_a_hidden_folder_holds_its_day(tmp_path, monkeypatch, name):
    spool, disk = Tap(tmp_path / "spool"), tmp_path / "spool/second/east"
    monkeypatch.setattr(mounts, "is_mounted", (mounted := {disk}).__contains__)
    spool.add("first/east/a.pcap", pcap(MONDAY))
    write(disk / name, pcap(MONDAY, 5))
    spool.wait()
    disk.rename(away := tmp_path / "away")
    disk.mkdir()
    mounted.clear()
    spool.wait(1000)
    assert spool.signed == []
    (away / name).rename(away / "b.pcap")
    shutil.rmtree(disk)
    away.replace(disk)
    mounted.add(disk)
    spool.wait()
    spool.wait(1000)
    assert (spool.sent[-1], spool.signed) == (("b.pcap", 5), [("east", MONDAY)])


@pytest.mark.parametrize("is_revoked", [False, True])
def test_a_sign_off_that_is_owed_for_a_subfolders_tap_needs_no_token_for_it(tap, monkeypatch, is_revoked):
    tap.add("keep/a.pcap", pcap(MONDAY))
    tap.wait()
    cause = "is unknown or revoked" if is_revoked else "'east' is for the tap 'east', not 'keep'"
    monkeypatch.setattr(
        tap, "sign_off", fail_with((Denied if is_revoked else OtherTap)(f"the token {cause}"))
    )
    tap.restart()
    with pytest.raises(Denied) if is_revoked else nullcontext():
        tap.wait(10 * IDLE_S)
        tap.add("b.pcap", pcap(WEDNESDAY, 5))
        tap.wait()
        assert tap.sent[-1] == ("b.pcap", 5) and sum(cause in note for note in tap.notes) == 1
