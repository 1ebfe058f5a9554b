"""A hold ends when its own packets are acknowledged: no sooner, and no later."""

# ruff: noqa: F811 (the fixtures are imported)

import gzip
import os
import sqlite3
from contextlib import closing
from pathlib import Path

import pytest
from msgspec.structs import replace

from hypersum.errors import Denied, NotFound
from hypersum.periods import start_s
from hypersum.tap import ledger, watch
from hypersum.tap.book import DAYS
from hypersum.tap.disk import room
from hypersum.tap.disk.facts import IDLE_S
from hypersum.tap.sender import Sender
from hypersum.tap.sending import send
from hypersum.tap.state import state_folder
from tests.client.spools import NotingCluster
from tests.support.client.live import Capture
from tests.support.client.lost_files import capture_at
from tests.support.client.watcher import MONDAY, tap  # noqa: F401

NOON_S = start_s(MONDAY) + 43200
WHOLE = Capture(NOON_S, 600)


@pytest.fixture(autouse=True)
def _has_sent(tap):
    tap.add("first.pcap", capture_at(MONDAY, 0))
    tap.wait()
    yield
    tap.watcher.close()


def signs_off(tap):
    tap.up = True
    tap.wait()
    tap.wait(4 * IDLE_S)
    return tap.signed == [("east", MONDAY)]


def put(path, data, at_s):
    path.write_bytes(data)
    os.utime(path, (at_s, at_s))


@pytest.fixture
def closed_names(monkeypatch):
    """The files of these names can't be read, even by root."""
    names, usual = set(), Path.open

    def guarded(path, mode="r", *others, **options):
        if path.name in names and mode == "rb":
            raise PermissionError(13, "Permission denied")
        return usual(path, mode, *others, **options)

    monkeypatch.setattr(Path, "open", guarded)
    return names


@pytest.mark.parametrize("turn", ["it grows", "it is cut short", "its inode gets another name"])
def test_an_unreadable_file_is_not_forgotten_for_the_next_of_its_inode(tap, closed_names, turn):
    closed_names |= {"0.pcap", "1.pcap"}
    put(path := tap.folder / "0.pcap", WHOLE.data(300), NOON_S + 30)
    tap.wait()
    if turn == "its inode gets another name":
        path = path.rename(tap.folder / "1.pcap")
    later = Capture(NOON_S + 100, 200 if turn == "it is cut short" else 900, seed=1)
    put(path, (WHOLE if turn == "it grows" else later).data(), NOON_S + 200)
    tap.wait()
    closed_names.clear()
    assert signs_off(tap) == (turn == "it grows")


@pytest.mark.parametrize("packets", [0, 200, 600])
def test_an_unreadable_copy_is_owed_by_the_name_that_it_is_bound_for(tap, closed_names, packets):
    closed_names.add((temporary := tap.folder / ".b.pcap.Qx81Lm").name)
    for count in 100, 300:
        put(temporary, WHOLE.data(count), NOON_S + 100)
        tap.wait()
    temporary.unlink()
    if packets:
        tap.add("b.pcap", WHOLE.data(packets))
    assert signs_off(tap) == (packets == 600)


@pytest.mark.parametrize("room", [0, 2**20])
@pytest.mark.parametrize("left", [300, 600])
def test_an_open_file_may_come_back_without_its_zeros_but_not_without_packets(tap, room, left):
    tap.watcher.close()
    tap.up = False
    with tap.open("b.pcap", WHOLE.data() + bytes(room)):
        tap.restart()
        tap.watcher.scan()
        tap.watcher.close()
    os.truncate(tap.folder / "b.pcap", len(WHOLE.data(left)))
    tap.restart()
    assert signs_off(tap) == (left == 600)


def test_a_file_that_gave_back_its_room_and_was_compressed_unseen_holds_nothing(tap):
    with tap.open("b.pcap", WHOLE.data() + bytes(2**20)):
        tap.watcher.scan()
        tap.watcher.close()
    tap.add("b.pcap.gz", gzip.compress(WHOLE.data()))
    (tap.folder / "b.pcap").unlink()
    tap.restart()
    assert signs_off(tap)


def test_an_unfinished_copy_may_be_removed_while_the_watcher_is_stopped(tap):
    tap.add("b.pcap.part", WHOLE.data(300))
    assert not signs_off(tap)
    tap.watcher.close()
    (tap.folder / "b.pcap.part").unlink()
    tap.restart()
    assert signs_off(tap)


@pytest.mark.parametrize("damage", ["a bit", "a bit of a row without a checksum", "a missing row"])
def test_damage_that_sqlite_does_not_notice_lifts_no_hold(tap, damage):
    tap.add("b.pcap", WHOLE.data())
    tap.watcher.scan()
    (tap.folder / "b.pcap").unlink()
    tap.watcher.scan()
    tap.watcher.close()
    [path] = state_folder().glob("ledger-*.sqlite")
    with closing(sqlite3.connect(path)) as db, db:
        [(serial, value)] = (
            row for row in db.execute("SELECT serial, value FROM rows") if b"lost" in (row[1] or b"")
        )
        value = value.replace(b'"last_day":"2027', b'"last_day":"2026')
        value = value.partition(b"\n")[0] if "checksum" in damage else value
        db.execute("UPDATE rows SET value = ? WHERE serial = ?", [value, serial])
        db.execute("DELETE FROM rows WHERE serial = ? AND ?", [serial, damage == "a missing row"])
    tap.restart()
    assert not signs_off(tap)
    tap.add("found.pcap", WHOLE.data())
    assert signs_off(tap)


def test_a_token_that_stays_refused_ends_the_watcher_though_some_steps_hear_nothing(tap, monkeypatch):
    def refuse():
        raise Denied("no")

    with pytest.raises(Denied):
        for step in range(2 * int(watch.DENIED_S)):
            monkeypatch.setattr(tap.watcher, "_step", refuse if step % 2 else lambda: None)
            tap.now_s += 1
            tap.watcher.step()


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="K1084: nothing shows what it was")
def test_an_unreadable_file_that_was_no_capture_holds_nothing_once_it_has_gone(tap, closed_names):
    closed_names.add("core")
    put(tap.folder / "core", b"no capture" * 100, NOON_S)
    tap.wait()
    (tap.folder / "core").unlink()
    assert signs_off(tap)


def test_a_watcher_that_began_after_a_days_end_says_what_its_sign_off_waits_for(tap):
    tap.restart()
    tap.wait(60)
    assert not tap.signed and sum("five quiet minutes" in note for note in tap.notes) == 1
    assert signs_off(tap)


def test_a_file_that_send_could_not_note_in_a_locked_ledger_stays_and_holds_nothing(tap, monkeypatch):
    monkeypatch.setattr(ledger, "LOCK_WAIT_S", 0)
    tap.up = False
    tap.add("b.pcap", WHOLE.data())
    tap.wait()
    tap.up = True
    with closing(sqlite3.connect(next(state_folder().glob("ledger-*.sqlite")))) as db:
        db.execute("BEGIN IMMEDIATE")
        result = send(Sender(tap), [tap.folder / "b.pcap"], remove_sent=True)
    assert signs_off(tap) and "is locked" in str(result.failures)


def test_a_hold_from_another_clusters_ledger_is_paid_by_a_compressed_file_that_was_sent_before(tap):
    other = NotingCluster()
    other.up, other.config = False, replace(other.config, ca_certificate="other", token="other")
    tap.watcher.close()
    put(tap.folder / "b.pcap", WHOLE.data(300), NOON_S + 30)
    with closing(watch.Watcher(Sender(other), [tap.folder], clock=lambda: tap.now_s)) as watcher:
        watcher.step()
        (tap.folder / "b.pcap").unlink()
        put(tap.folder / "b.pcap.gz", gzip.compress(WHOLE.data()), NOON_S + 60)
        tap.restart()
        tap.wait()
    assert signs_off(tap)


@pytest.mark.parametrize("is_full", [False, True])
def test_a_watcher_that_is_locked_out_of_its_ledger_removes_only_from_a_full_disk(tap, monkeypatch, is_full):
    monkeypatch.setattr(ledger, "LOCK_WAIT_S", 0)
    monkeypatch.setattr(ledger, "CATCH_UP_S", 0)
    monkeypatch.setattr(room, "is_full", lambda _: is_full)
    tap.restart(remove_sent=True)
    with closing(sqlite3.connect(next(state_folder().glob("ledger-*.sqlite")))) as db:
        db.execute("BEGIN IMMEDIATE")
        tap.add("b.pcap", WHOLE.data())
        tap.wait()
        assert tap.names() == ["b.pcap", "first.pcap"][: 2 - is_full]
    tap.wait()
    assert tap.names() == ["b.pcap"]


@pytest.mark.parametrize("is_sent_by_then", [False, True])
def test_a_refused_sign_off_is_tried_again_if_another_watcher_has_met_a_file_meanwhile(
    tap, tmp_path, is_sent_by_then
):
    def refuse_slowly(call, _):
        del tap.sign_off
        put(folder / "back.pcap", WHOLE.data(), NOON_S + 60)
        fellow.scan()
        while is_sent_by_then and fellow.book("east").busy:
            tap.now_s += 1
            fellow.step()
        raise NotFound("it has been deleted with files that east hasn't sent again")

    def upload(*given, usual=tap.upload, **options):
        return replace(usual(*given, **options), head="ab" * 16, lives={MONDAY: 5})

    (folder := tmp_path / "other").mkdir()
    with closing(watch.Watcher(Sender(tap, "east"), [folder], clock=lambda: tap.now_s)) as fellow:
        fellow.scan()
        tap.sign_off, tap.upload, fellow._sign_off = refuse_slowly, upload, lambda _: None
        tap.wait(4 * IDLE_S)
        assert "sign_off" not in vars(tap) and tap.watcher.book("east").tables[DAYS][MONDAY] == bool(
            tap.signed
        )
        while fellow.book("east").busy:
            tap.now_s += 1
            fellow.step()
        assert signs_off(tap)
