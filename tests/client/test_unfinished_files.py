"""A file that was seen only half copied, unreadable or at a greater length holds its day until it is sent."""

# ruff: noqa: F811 (the fixtures are imported)

import gzip
import sqlite3
from contextlib import closing, nullcontext

import pytest

from hypersum.periods import start_s
from hypersum.tap import ledger
from hypersum.tap.disk.facts import IDLE_S
from hypersum.tap.sender import Sender
from hypersum.tap.sending import send
from hypersum.tap.watch import Watcher
from tests.capture import forms
from tests.support.client.live import Capture
from tests.support.client.lost_files import capture_at, signs_monday_off, spool  # noqa: F401
from tests.support.client.watcher import MONDAY, TUESDAY
from tests.support.permissions import unreadable

WHOLE = capture_at(MONDAY, 300)
NAMES = [".b.pcap.Qx81Lm", "b.pcap.part", ".incoming/b.pcap"]


def other_watcher(spool, folder):
    return closing(Watcher(Sender(spool), [folder], clock=lambda: spool.now_s))


def step(spool, watcher):
    for _ in range(4):
        spool.now_s += 1
        watcher.step()


@pytest.mark.parametrize("restarts", [False, True])
@pytest.mark.parametrize("name", NAMES)
def test_a_copy_that_breaks_off_and_is_cleared_away_holds_its_day(spool, name, restarts):
    with spool.open(f"east/{name}", WHOLE[:20_000]):
        spool.wait()
    (spool.folder / "east" / name).unlink()  # As rsync does when its link drops.
    if restarts:
        spool.restart()
    assert not signs_monday_off(spool) and "b.pcap" in spool.notes[-1]
    spool.add("east/early.pcap", WHOLE[:15_000])
    assert not signs_monday_off(spool)
    spool.add("east/b.pcap.gz", gzip.compress(WHOLE))
    assert signs_monday_off(spool)


def test_a_closed_copy_that_the_operator_removes_as_told_holds_nothing(spool):
    with spool.open("east/b.pcap.part", WHOLE[:20_000]):
        spool.wait()
    assert not signs_monday_off(spool) and any("complete or remove it" in note for note in spool.notes)
    (spool.folder / "east/b.pcap.part").unlink()
    assert signs_monday_off(spool)


@pytest.mark.parametrize("pack", [bytes, gzip.compress])
@pytest.mark.parametrize("name", NAMES)
def test_a_copy_that_is_completed_holds_nothing(spool, name, pack):
    data = pack(WHOLE)
    with spool.open(f"east/{name}", b"") as file:
        for start in range(0, len(data), step := len(data) // 3):
            file.write(data[start : start + step])
            spool.wait()
    (spool.folder / "east" / name).rename(spool.folder / "east/b.pcap")
    assert signs_monday_off(spool)


@pytest.mark.parametrize("back", ["put back", "sent by hand"])
def test_a_file_that_goes_before_it_could_be_read_holds_its_day(spool, tmp_path, back):
    spool.add("east/b.pcap", WHOLE)
    with unreadable(path := spool.folder / "east/b.pcap"):
        spool.wait()
    path.rename(away := tmp_path / "b.pcap")
    assert not signs_monday_off(spool) and "b.pcap" in spool.notes[-1]
    away.rename(path) if back == "put back" else send(Sender(spool, "east"), [away])
    assert signs_monday_off(spool)


@pytest.mark.parametrize("then", ["stays", "is renamed", "grows", "was sent and goes"])
def test_a_file_that_could_not_be_read_for_a_while_holds_nothing_once_it_is_sent(spool, then):
    spool.add("east/b.pcap", WHOLE[:20_000])
    if then == "was sent and goes":
        spool.wait()
    with unreadable(path := spool.folder / "east/b.pcap"):
        spool.wait()
    if then == "grows":
        spool.add("east/b.pcap", WHOLE)
    elif then != "stays":
        path.rename(path.with_name("c.pcap")) if then == "is renamed" else path.unlink()
    assert signs_monday_off(spool)


@pytest.mark.parametrize("name", [".b.pcap.Qx81Lm", "b.pcap"])
def test_such_a_file_holds_its_taps_other_watcher_too(spool, name):
    spool.add(f"../second/east/{name}", WHOLE)
    path = spool.folder.parent / "second/east" / name
    with other_watcher(spool, path.parent) as other:
        with unreadable(path) if name == "b.pcap" else nullcontext():
            other.step()
            assert not signs_monday_off(spool)
        path.rename(path.with_name("b.pcap"))
        step(spool, other)
        spool.wait(3 * IDLE_S)
    assert ("east", MONDAY) in spool.signed


@pytest.mark.parametrize("trouble", ["its folder can't be read", "the ledger's disk is full"])
def test_a_watcher_that_cannot_tell_the_ledger_everything_holds_its_taps_others(spool, monkeypatch, trouble):
    def fail(_):
        raise sqlite3.OperationalError("database or disk is full")

    spool.add("../second/east/early.pcap", capture_at(MONDAY, 100))
    monkeypatch.setattr(ledger, "CATCH_UP_S", 0)
    with other_watcher(spool, folder := spool.folder.parent / "second/east") as other:
        step(spool, other)
        spool.add("../second/east/b.pcap", WHOLE)
        with monkeypatch.context() as patch, unreadable(folder) if "folder" in trouble else nullcontext():
            if "full" in trouble:
                patch.setattr(ledger.Ledger, "_changed_rows", fail)
            other.step()
            assert not signs_monday_off(spool) and "another of its watchers" in spool.notes[-1]
        step(spool, other)
        spool.wait(3 * IDLE_S)
    assert ("east", MONDAY) in spool.signed and ("b.pcap", 600) in spool.sent


@pytest.mark.parametrize("padding", [0, 500])
@pytest.mark.parametrize("is_new", [False, True])
def test_an_open_file_that_comes_back_shorter_holds_its_day_unless_only_zeros_went(spool, is_new, padding):
    spool.up = False
    with spool.open("east/b.pcap", WHOLE[:10_000]) as file:
        if not is_new:
            spool.restart()
            spool.watcher.step()
        file.write(WHOLE[10_000:] + bytes(padding))
        spool.wait()
        spool.watcher.close()
        file.truncate(len(WHOLE) if padding else 20_000)  # As a power cut may.
    spool.up = True
    spool.restart()
    assert signs_monday_off(spool) == bool(padding)
    spool.signed = []
    spool.add("east/found.pcap", WHOLE)
    assert signs_monday_off(spool)


def test_a_lost_file_holds_the_day_of_the_packets_that_follow_its_first_ones(spool):
    packets = Capture(start_s(TUESDAY)).packets
    packets[3:6] = [(start_s(TUESDAY) - 1, frame) for _, frame in packets[3:6]]
    spool.up = False
    spool.add("east/b.pcap", forms.pcap(packets))
    spool.wait()
    (spool.folder / "east/b.pcap").unlink()
    spool.up = True
    assert not signs_monday_off(spool) and "b.pcap was removed" in spool.notes[-1]
