"""A first record with no time or a wrong one hides no file from a watcher, and keeps none on its tap."""

# ruff: noqa: F811 (the fixtures are imported)

import os

import pytest

from hypersum.periods import DAY_S, start_s
from hypersum.protocol import api
from hypersum.tap.book import LIVES
from hypersum.tap.disk.facts import IDENTITY_DIGITS, IDLE_S
from tests.capture import forms
from tests.client.commands import write
from tests.client.spools import pretend_nfs
from tests.support.client.live import Capture, tap  # noqa: F401
from tests.support.client.lost_files import signs_monday_off, spool  # noqa: F401
from tests.support.client.removal import delete_day
from tests.support.client.sign_off import signs_off
from tests.support.client.watcher import MONDAY, TUESDAY

STRAYS_S = [0, 5, start_s("2000-01-01"), start_s("2100-01-01")]


def after_a_filler(stray_s, first_s, count=600):
    """Each of a recorder's files begins with the same record."""
    return forms.pcap([(stray_s, b"\xff" * 60), *Capture(first_s, seed=first_s).packets[:count]])


@pytest.mark.parametrize("stray_s", STRAYS_S)
@pytest.mark.parametrize("is_overwritten", [False, True])
def test_a_file_that_begins_like_a_sent_one_holds_its_day_if_it_goes_unsent(spool, stray_s, is_overwritten):
    sent, lost, later = (after_a_filler(stray_s, start_s(MONDAY) + second) for second in (300, 600, 900))
    if not stray_s:
        sent, lost, later = (data[:24] + bytes(8) + data[32:] for data in (sent, lost, later))
    spool.add("east/b.pcap", sent)
    spool.wait()
    spool.up = False
    with spool.open("east/c.pcap", lost):
        spool.wait()
    spool.add("east/c.pcap", later) if is_overwritten else (spool.folder / "east/c.pcap").unlink()
    spool.restart()
    spool.up = True
    spool.wait(3 * IDLE_S)
    assert ("east", MONDAY) not in spool.signed and any("c.pcap was removed" in note for note in spool.notes)
    spool.add("east/found.pcap", lost)
    spool.wait(3 * IDLE_S)
    assert ("east", MONDAY) in spool.signed


@pytest.mark.parametrize("stray_s", STRAYS_S)
def test_a_file_that_was_seen_with_only_its_filler_holds_nothing_once_it_is_sent(spool, stray_s):
    with spool.open("east/b.pcap", after_a_filler(stray_s, first_s := start_s(MONDAY) + 300, 0)) as file:
        spool.wait()
        file.write(after_a_filler(stray_s, first_s)[file.tell() :])
    signs_monday_off(spool)
    assert ("east", MONDAY) in spool.signed


@pytest.mark.parametrize("stray_s", STRAYS_S)
def test_the_filler_of_a_file_that_may_be_open_holds_no_other_day(spool, monkeypatch, stray_s):
    pretend_nfs(monkeypatch, spool.folder)
    spool.add("east/b.pcap", after_a_filler(stray_s, start_s(TUESDAY) + 5))
    spool.wait(3 * IDLE_S)
    assert spool.signed == [("east", MONDAY)]


@pytest.mark.parametrize("is_followed", [False, True])
@pytest.mark.parametrize("days_off", [-9000, 25_000])
def test_files_with_stray_times_are_removed_and_pass_for_one_writers(tap, days_off, is_followed):
    for number in range(4):
        first_s = start_s(tap.day) + DAY_S + 60 * (number - 3)
        tap.now_s = first_s + 60
        tap.open(name := f"{number}.pcap")
        for count in (200, 600) if is_followed else (600,):
            tap.grow(after_a_filler(tap.noon_s + days_off * DAY_S, first_s, count))
            if count == 600:
                tap.close()
            os.utime(tap.folder / name, (tap.now_s,) * 2)
            tap.wait(10, steps=10)
    assert tap.names() == ["3.pcap"] and "east" in tap.link.call(api.GetDay(tap.day)).signed_off


@pytest.mark.usefixtures("as_if_rotated")
def test_after_a_deletion_each_file_that_begins_with_one_filler_has_to_come_back(tap):
    def bring(second):
        write(tap.folder / f"{second}.pcap", after_a_filler(tap.noon_s - 9000 * DAY_S, tap.noon_s + second))
        tap.wait(10, steps=10)

    bring(0), bring(60)
    delete_day(tap)
    tap.restart()
    tap.now_s += DAY_S
    bring(0), bring(120)
    assert not signs_off(tap)
    bring(60)
    assert signs_off(tap)


@pytest.mark.parametrize("first", [30, 600])
def test_a_short_file_with_anothers_filler_makes_up_for_itself(tap, first):
    def bring_both():
        for second, count in (0, first), (100, 30):
            write(tap.folder / f"{second}.pcap", after_a_filler(0, tap.noon_s + second, count))
            tap.wait(10, steps=10)

    bring_both()
    delete_day(tap)
    tap.now_s += DAY_S
    bring_both()
    assert signs_off(tap)


def test_a_first_packet_at_the_very_end_of_9999_stops_nothing(spool):
    ng = forms.Ng()
    last_us = (start_s("9999-12-31") + DAY_S) * 10**6 - 1
    spool.add("east/b.pcapng", ng.section() + ng.interface() + ng.packet(last_us, b"\xff" * 60))
    assert signs_monday_off(spool)


@pytest.mark.parametrize("fillers, count", [(1, 50), (1, 300), (3, 300)])
@pytest.mark.parametrize("later_s", [1, 60])
def test_no_later_file_pays_for_a_first_one_whose_filler_has_its_time(spool, later_s, fillers, count):
    begun_s = start_s(MONDAY) + 300
    lost, later = (
        forms.pcap([(begun_s, b"\xff" * 60)] * fillers + Capture(first_s, size, size, step_s=0.001).packets)
        for first_s, size in ((begun_s, count), (begun_s + later_s, 600))
    )
    spool.up = False
    spool.add("east/b.pcap", lost)
    spool.wait()
    spool.add("east/c.pcap", later)
    (spool.folder / "east/b.pcap").unlink()
    spool.restart()
    spool.up = True
    spool.wait(3 * IDLE_S)
    assert ("east", MONDAY) not in spool.signed and any("b.pcap was removed" in note for note in spool.notes)
    spool.add("east/found.pcap", lost)
    spool.wait(3 * IDLE_S)
    assert ("east", MONDAY) in spool.signed


@pytest.mark.parametrize("is_timed, count", [(False, 90), (True, 90), (True, 300)])
@pytest.mark.usefixtures("as_if_rotated")
def test_a_new_file_does_not_make_up_for_a_deleted_one_with_its_filler(tap, is_timed, count):
    def bring(second, count):
        data = after_a_filler(tap.noon_s * is_timed, tap.noon_s + second, count)
        write(tap.folder / f"{second}.pcap", data)
        tap.wait(10, steps=10)

    bring(0, count)
    delete_day(tap)
    tap.restart()
    tap.now_s += DAY_S
    bring(60, 600)
    assert not signs_off(tap)
    bring(0, count)
    assert signs_off(tap)


def delete_with_notes_of_release_070(tap):
    for key, files in list((book := tap.watcher.book("east")).tables[LIVES].items()):
        book.put(LIVES, key, {name[:IDENTITY_DIGITS]: held for name, held in files.items()})
    delete_day(tap)
    tap.restart()
    tap.now_s += DAY_S


@pytest.mark.parametrize("is_timed", [False, True])
@pytest.mark.usefixtures("as_if_rotated")
def test_a_new_file_does_not_make_up_for_one_of_release_070_with_its_filler(tap, is_timed):
    def bring(second):
        write(tap.folder / f"{second}.pcap", after_a_filler(tap.noon_s * is_timed, tap.noon_s + second))
        tap.wait(10, steps=10)

    bring(0)
    delete_with_notes_of_release_070(tap)
    bring(60)
    assert not signs_off(tap) and f"--done {tap.day}" in tap.notes[-1]


@pytest.mark.usefixtures("as_if_rotated")
def test_a_file_of_release_070_without_a_filler_makes_up_for_itself(tap):
    write(tap.folder / "a.pcap", data := Capture(tap.noon_s).data())
    tap.wait(10, steps=10)
    delete_with_notes_of_release_070(tap)
    write(tap.folder / "a.pcap", data)
    assert signs_off(tap)
