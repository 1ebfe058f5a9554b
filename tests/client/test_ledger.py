"""What holds a sign-off outlasts a new authority, an upgrade, a shared home folder and damage."""

import fcntl
import os
import shutil
import socket
import sqlite3
from contextlib import closing
from types import SimpleNamespace

import msgspec
import pytest
from msgspec.structs import replace

from hypersum.periods import DAY_S, start_s
from hypersum.plan.receipt import Ack
from hypersum.tap.book import DAYS, LIVES, NOTES
from hypersum.tap.days import Held, note_days
from hypersum.tap.disk import mounts
from hypersum.tap.disk.facts import IDLE_S
from hypersum.tap.ledger import Ledger
from hypersum.tap.state import state_folder
from tests.support.client.live import Capture
from tests.support.client.notes import LOST, damage
from tests.support.client.watcher import MONDAY, TUESDAY, WEDNESDAY, Tap, pcap
from tests.support.permissions import unreadable


def tap_that_knows_monday(tmp_path, *, lacks_a_file=True):
    tap = Tap(tmp_path / "east")
    tap.add("a.pcap", Capture(start_s(MONDAY)).data())
    tap.wait()
    if lacks_a_file:
        tap.up = False
        tap.add("b.pcap", LOST)
        tap.wait()
        (tap.folder / "b.pcap").unlink()
    tap.watcher.close()
    tap.up, tap.sent = True, []
    return tap


def signs_monday_off(tap):
    tap.add("z.pcap", pcap(TUESDAY))
    tap.restart()
    tap.wait()
    tap.wait(3 * IDLE_S)
    return ("east", MONDAY) in tap.signed


def require_held_until_the_file_is_back(tap, *, sends_again):
    assert not signs_monday_off(tap) and "b.pcap was removed" in tap.notes[-1]
    assert (("a.pcap", 600) in tap.sent) == sends_again
    tap.add("found.pcap", LOST)
    assert signs_monday_off(tap)


def own_notes():
    [path] = state_folder().glob("ledger-*.sqlite")
    return path


@pytest.mark.parametrize("other", [{}, {"token": "another"}, {"addresses": ("elsewhere:1",)}], ids=str)
def test_holds_outlast_a_new_authority_and_all_else_does_if_the_cluster_is_surely_the_same(tmp_path, other):
    tap = tap_that_knows_monday(tmp_path)
    tap.config = replace(tap.config, ca_certificate="a new authority", **other)
    require_held_until_the_file_is_back(tap, sends_again=bool(other))


def test_a_token_and_then_the_authority_may_be_replaced_and_put_back(tmp_path):
    tap = tap_that_knows_monday(tmp_path)
    for change in {"token": "new"}, {"ca_certificate": "new"}, {"ca_certificate": tap.config.ca_certificate}:
        tap.config = replace(tap.config, **change)
        tap.restart()
    require_held_until_the_file_is_back(tap, sends_again=False)
    assert own_notes()


@pytest.mark.parametrize("name", ["east", "west"])
def test_other_folders_take_only_the_holds_of_their_own_tap(tmp_path, name):
    tap_that_knows_monday(tmp_path)
    (tmp_path / "other").mkdir()
    other = Tap(tmp_path / "other" / name)
    other.add("a.pcap", pcap(MONDAY))
    signs_monday_off(other)
    assert ((name, MONDAY) in other.signed) == (name == "west")


def test_a_container_that_gets_another_host_name_keeps_its_notes(tmp_path, monkeypatch):
    tap = tap_that_knows_monday(tmp_path)
    monkeypatch.setattr(socket, "gethostname", lambda: "made again")
    require_held_until_the_file_is_back(tap, sends_again=False)


def test_two_hosts_with_one_home_folder_and_the_same_paths_leave_other_taps_alone(tmp_path, monkeypatch):
    tap = tap_that_knows_monday(tmp_path)
    before = (first := own_notes()).read_bytes()
    with monkeypatch.context() as patch:
        patch.setattr(socket, "gethostname", lambda: "second")
        tap.folder.rename(away := tmp_path / "the first host's")
        second = Tap(tap.folder)
        second.restart(tap="west")
        second.add("found.pcap", LOST)
        second.wait()
        second.watcher.close()
    assert first.read_bytes() == before
    tap.folder.rename(tmp_path / "the second host's")
    away.rename(tap.folder)
    require_held_until_the_file_is_back(tap, sends_again=False)


def test_the_ledger_needs_no_shared_memory_and_two_watchers_of_one_folder_share_it(tmp_path):
    tap = tap_that_knows_monday(tmp_path)
    tap.restart()
    tap.wait()
    assert not list(state_folder().glob("*-shm"))
    first, tap.watcher = tap.watcher, None
    require_held_until_the_file_is_back(tap, sends_again=False)
    first.step()
    assert not first.book("east").away


def test_a_ledger_that_cannot_be_read_holds_every_day_and_no_file(tmp_path):
    tap = tap_that_knows_monday(tmp_path, lacks_a_file=False)
    with unreadable(state_folder()):
        assert not signs_monday_off(tap) and ("z.pcap", 20) in tap.sent
        assert any("no day is signed off" in note for note in tap.notes)
    tap.wait(100)
    assert tap.signed == [("east", MONDAY)]


def test_a_ledger_that_is_removed_under_a_running_watcher_is_written_again(tmp_path):
    tap = tap_that_knows_monday(tmp_path)
    tap.restart()
    tap.wait()
    shutil.rmtree(state_folder())
    tap.add("c.pcap", pcap(TUESDAY, 7))
    tap.wait()
    require_held_until_the_file_is_back(tap, sends_again=False)


@pytest.mark.parametrize("kept_bytes", [0, 4096])
@pytest.mark.parametrize("lacks_a_file", [False, True])
def test_damaged_notes_are_named_and_replaced_and_lose_no_hold(tmp_path, kept_bytes, lacks_a_file):
    tap = tap_that_knows_monday(tmp_path, lacks_a_file=lacks_a_file)
    damage(path := own_notes(), kept_bytes)
    tap.restart()
    if lacks_a_file:
        require_held_until_the_file_is_back(tap, sends_again=True)
    assert signs_monday_off(tap) and sum(path.name in note for note in tap.notes) == 1
    tap.watcher.close()
    assert Ledger(path).book.tables[DAYS] == {MONDAY: True, TUESDAY: False}


def test_if_both_copies_are_damaged_the_days_so_far_are_left_to_the_operator(tmp_path):
    tap = tap_that_knows_monday(tmp_path)
    for path in list(state_folder().iterdir()):
        damage(path, 30)
    tap.restart()
    assert not signs_monday_off(tap) and f"--done {MONDAY}" in tap.notes[-1]
    tap.now_s += 2 * DAY_S
    tap.add("later.pcap", pcap(WEDNESDAY))
    tap.wait()
    tap.wait(3 * IDLE_S)
    assert tap.signed == [("east", WEDNESDAY)]


def test_a_disk_whose_id_is_its_device_number_is_known_by_its_uuid(tmp_path, monkeypatch):
    """So it is on XFS, whose disks also all have the same inode at their top."""
    monkeypatch.setattr(mounts, "is_mounted", tmp_path.__eq__)
    monkeypatch.setattr(os, "statvfs", lambda _: SimpleNamespace(f_fsid=tmp_path.stat().st_dev))
    monkeypatch.setattr(fcntl, "ioctl", lambda *_: bytes(64) + uuid + bytes(32))
    uuid = b"a" * 16
    disk, noted_by_060 = mounts.Disk.at(tmp_path), mounts.Disk(tmp_path, mounts.numbers_of(tmp_path))
    assert disk.is_there([]) and noted_by_060.is_there([])
    uuid = b"b" * 16
    assert not disk.is_there([])


def test_a_writer_that_waits_for_the_ledger_does_not_keep_the_other_from_finishing(tmp_path, monkeypatch):
    def refused_and_then_waiting():
        """SQLite's wait is a series of such tries."""
        (db := connect()).execute("PRAGMA busy_timeout = 0")
        return Waiting(db)

    class Waiting:
        def __init__(self, db):
            self.db, self.close, self.executemany = db, db.close, db.executemany

        def execute(self, statement, *values):
            if statement == "BEGIN IMMEDIATE":
                with pytest.raises(sqlite3.OperationalError, match="locked"):
                    self.db.execute(statement)
                first.execute("COMMIT")
            return self.db.execute(statement, *values)

    def copy_holds():
        with pytest.raises(sqlite3.OperationalError, match="locked"):
            first.execute("SELECT * FROM rows")

    notes = []
    second = Ledger(tmp_path / "ledger.sqlite", "east", str, notes.append)
    second.book.put(NOTES, "a", "yes")
    second.save()
    with closing(sqlite3.connect(second.path, timeout=0, isolation_level=None)) as first:
        first.execute("BEGIN IMMEDIATE")
        first.execute("DELETE FROM rows")
        connect = second._connect
        monkeypatch.setattr(second, "_connect", refused_and_then_waiting)
        monkeypatch.setattr(second, "_copy_holds", copy_holds)
        second.book.put(NOTES, "b", "yes")
        second.save()
    assert not notes and Ledger(second.path).book.tables[NOTES] == {"b": "yes"}


def test_a_days_files_are_noted_as_release_0_11_0_reads_them():
    """Its watcher may still run on the same ledger, and takes a longer row for damage."""
    assert msgspec.json.encode(Held(1, 2, 3)) == b"[1,2,3,0,0,0,0,0]"


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="N1303: a row is replaced whole")
def test_two_watchers_that_note_files_with_one_filler_at_once_keep_both(tmp_path):
    ledgers = [Ledger(tmp_path / "ledger.sqlite", "east", str) for _ in range(2)]
    for ledger, start in zip(ledgers, "ab", strict=True):
        ack = Ack("file", start, 600, 600, 1, False, False, {}, (MONDAY,))
        note_days(ledger.book, None, replace(ack, head="f" * 32, start=start * 32), anew=(), is_whole=True)
    for ledger in ledgers:
        ledger.save()
    assert sum(map(len, Ledger(ledgers[0].path).book.tables[LIVES].values())) == 2
