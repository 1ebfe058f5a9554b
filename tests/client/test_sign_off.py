"""The watcher signs a day off only when every file that may hold its packets is acknowledged."""

# ruff: noqa: F811 (the fixture `tap` is imported)

import errno
import os
import time
from contextlib import nullcontext

import pytest
from msgspec.structs import replace

from hypersum.periods import DAY_S, start_s
from hypersum.plan.receipt import Ack
from hypersum.protocol import api
from hypersum.tap import days
from hypersum.tap.book import LIVES, Book
from hypersum.tap.disk import facts, writers
from hypersum.tap.sender import Sender
from hypersum.tap.sending import send
from tests.capture import forms
from tests.client.commands import Traffic, run, write
from tests.client.spools import NotingCluster
from tests.support.client import watcher as stepped
from tests.support.client.live import Capture, tap  # noqa: F401
from tests.support.client.removal import delete_day
from tests.support.client.sign_off import signs_off
from tests.support.client.watcher import MONDAY, TUESDAY, pcap


def packets_at_sign_off(tap):
    """Run the watcher as fast as it does when it is busy."""
    for _ in range(200):
        tap.watcher.step()
        if tap.link.signed:
            return tap.link.call(api.GetDay(tap.day)).packets
        tap.now_s += 0.05
    return None


@pytest.mark.parametrize("compressed", [False, True])
def test_a_followed_file_that_has_grown_since_it_was_closed_is_sent_first(tap, compressed):
    tap.remove_sent, capture = False, Capture(tap.noon_s)
    tap.restart()
    tap.follow(capture, [200])
    tap.close()
    tap.wait()
    if compressed:
        write(tap.folder / "a.pcap.gz", forms.COMPRESSORS["gzip"](capture.data()))
    else:
        write(tap.folder / "a.pcap", capture.data())
    tap.now_s += DAY_S
    write(tap.folder / "b.pcap", Capture(tap.now_s).data())
    tap.restart()
    assert packets_at_sign_off(tap) == 600


@pytest.mark.parametrize("closed", [False, True])
def test_late_packets_after_the_next_days_first_are_sent_first(tap, closed):
    midnight_s = start_s(tap.day) + DAY_S
    write(tap.folder / "a.pcap", Capture(tap.noon_s).data())
    tap.wait()
    tap.now_s, capture = midnight_s + 5, Capture(midnight_s, seed=1)
    capture.packets[1:4] = [(midnight_s - 1, frame) for _, frame in capture.packets[1:4]]
    tap.open("b.pcap")
    tap.grow(capture.data())
    if closed:
        tap.close()
    assert packets_at_sign_off(tap) == 603


def test_late_packets_in_a_file_that_is_too_short_to_be_sent_each_time_are_sent_first(tap):
    midnight_s = start_s(tap.day) + DAY_S
    tap.now_s, capture = midnight_s - 30, Capture(midnight_s - 1, 10, step_s=0)
    capture.packets[6:] = [(midnight_s - at % 2, frame) for at, (_, frame) in enumerate(capture.packets[6:])]
    tap.follow(capture, [1, 2, 3, 4])
    tap.now_s = midnight_s + 0.5
    tap.grow(capture.data(7))
    tap.watcher.step()
    assert tap.link.sent[-1][2] == 7
    tap.grow(capture.data(9))
    assert packets_at_sign_off(tap) == 7


def test_an_idle_open_file_with_packets_of_the_day_is_named_once(tap):
    tap.follow(Capture(tap.noon_s), [500])
    tap.now_s += DAY_S
    tap.wait(1000, steps=10)
    assert not tap.link.signed and sum("a.pcap, which is open" in note for note in tap.notes) == 1


@pytest.mark.usefixtures("as_if_rotated")
def test_a_stray_packet_that_is_sent_again_after_midnight_does_not_show_that_the_tap_has_moved_on(tap):
    midnight_s = start_s(tap.day) + DAY_S
    tap.now_s, capture = midnight_s - 30, Capture(midnight_s - 60, 41)
    capture.packets[20] = (midnight_s + 5, capture.packets[20][1])
    tap.follow(capture, [41])
    tap.now_s = midnight_s + 5
    tap.close()
    tap.wait(200, steps=10)
    assert not tap.names() and not tap.link.signed
    assert signs_off(tap)


def test_an_open_file_with_no_packet_holds_the_day_and_is_named_once(tap):
    write(tap.folder / "a.pcap", Capture(tap.noon_s).data())
    tap.open("b.pcap")
    tap.now_s += DAY_S
    tap.wait(1000, steps=10)
    assert not tap.link.signed and sum("b.pcap, which is open" in note for note in tap.notes) == 1
    tap.grow(Capture(tap.now_s).data())
    assert packets_at_sign_off(tap) == 600


def test_late_packets_may_be_in_the_buffer_of_a_writer_that_has_stopped_inside_a_record(tap):
    midnight_s = start_s(tap.day) + DAY_S
    write(tap.folder / "a.pcap", Capture(tap.noon_s).data())
    tap.wait()
    tap.now_s, capture = midnight_s + 5, Capture(midnight_s, seed=1)
    capture.packets[3] = (midnight_s - 1, capture.packets[3][1])
    tap.open("b.pcap")
    tap.grow(capture.data(2)[:-5])
    assert packets_at_sign_off(tap) is None
    tap.grow(capture.data())
    assert packets_at_sign_off(tap) == 601


def test_a_day_is_signed_off_again_once_it_has_been_deleted_and_spooled_again(tap):
    tap.now_s += DAY_S
    write(tap.folder / "b.pcap", Capture(tap.now_s).data())
    for _ in range(2):
        write(tap.folder / "a.pcap", Capture(tap.noon_s).data())
        tap.wait(10, steps=10)
        assert "east" in tap.link.publish(tap.day).signed_off
        tap.link.call(api.Delete(tap.day), busy_s=30)


@pytest.mark.parametrize("restarts", [False, True])
@pytest.mark.parametrize("followed", [False, True])
@pytest.mark.usefixtures("as_if_rotated")
def test_a_deleted_day_is_not_signed_off_until_it_has_all_its_files_again(tap, followed, restarts):
    first, second = Capture(tap.noon_s), Capture(tap.noon_s + 100, seed=1)
    tap.follow(first, [200, 600] if followed else [])
    tap.grow(first.data())
    tap.close()
    tap.wait(10, steps=10)
    assert not tap.names()
    delete_day(tap)
    if restarts:
        tap.restart()
    tap.now_s += DAY_S
    write(tap.folder / "next.pcap", Capture(tap.now_s).data())
    assert not signs_off(tap)
    assert len(tap.link.signed) == sum("has been deleted" in note for note in tap.notes) == 1
    for data in second.data(), first.data(300):
        write(tap.folder / "late.pcap", data)
        assert not signs_off(tap)
    write(tap.folder / "again.pcap.gz", forms.COMPRESSORS["gzip"](first.data()))
    assert signs_off(tap)
    assert tap.link.call(api.GetDay(tap.day)).packets == 1200


@pytest.mark.parametrize("notes", ["whole", "cut down", "of 0.5.0"])
@pytest.mark.usefixtures("as_if_rotated")
def test_a_late_file_does_not_sign_off_a_day_that_was_deleted_after_its_sign_off(tap, notes, monkeypatch):
    monkeypatch.setattr(days, "KEPT_FILES", 0 if notes == "cut down" else 10)
    tap.now_s += DAY_S
    write(tap.folder / "next.pcap", Capture(tap.now_s).data())
    write(tap.folder / "a.pcap", Capture(tap.noon_s).data())
    assert signs_off(tap)
    delete_day(tap)
    if notes == "of 0.5.0":
        for key in list((book := tap.watcher.book("east")).tables[LIVES]):
            book.put(LIVES, key, None)
    tap.restart()
    write(tap.folder / "late.pcap", Capture(tap.noon_s + 100, seed=1).data())
    assert not signs_off(tap)


def test_new_notes_do_not_vouch_for_a_day_that_was_deleted_before_they_knew_it(tap):
    write(tap.folder / "a.pcap", Capture(tap.noon_s).data())
    tap.wait(10, steps=10)
    tap.lose_notes()
    delete_day(tap)
    tap.now_s += DAY_S
    write(tap.folder / "b.pcap", Capture(tap.noon_s + 100, seed=1).data())
    write(tap.folder / "next.pcap", Capture(tap.now_s).data())
    assert not signs_off(tap)
    assert sum("--done" in note for note in tap.notes) == 1


@pytest.mark.parametrize("first", ["kept notes", "lost notes", "by hand"])
def test_a_deleted_day_waits_for_a_file_that_was_sent_before_the_watchers_restart(tap, first):
    if first == "by hand":
        tap.link.upload("east", "a.pcap", Capture(tap.noon_s).data())
    else:
        write(tap.folder / "a.pcap", Capture(tap.noon_s).data())
        tap.wait(10, steps=10)
    tap.lose_notes() if first == "lost notes" else tap.restart()
    write(tap.folder / "b.pcap", second := Capture(tap.noon_s + 100, seed=1).data())
    tap.wait(10, steps=10)
    for _ in range(2):
        delete_day(tap)
        tap.now_s += DAY_S
        write(tap.folder / "b.pcap", second)
        write(tap.folder / "next.pcap", Capture(tap.noon_s + DAY_S).data())
        assert not signs_off(tap)


def test_a_tap_that_lost_nothing_signs_a_deleted_day_off(tap):
    tap.link.upload("west", "a.pcap", Capture(tap.noon_s).data())
    delete_day(tap)
    tap.now_s += DAY_S
    write(tap.folder / "b.pcap", Capture(tap.noon_s + 100, seed=1).data())
    write(tap.folder / "next.pcap", Capture(tap.now_s).data())
    assert signs_off(tap)


@pytest.mark.usefixtures("as_if_rotated")
def test_a_deleted_day_waits_for_a_file_that_was_credited_to_another_tap(tap):
    tap.link.upload("west", "a.pcap", data := Capture(tap.noon_s).data())
    write(tap.folder / "a.pcap", data)
    tap.wait(10, steps=10)
    delete_day(tap)
    tap.now_s += DAY_S
    write(tap.folder / "next.pcap", Capture(tap.now_s).data())
    assert not signs_off(tap)


@pytest.mark.parametrize("followed", [False, True])
@pytest.mark.parametrize("has_unseen", [False, True])
def test_a_file_that_was_credited_to_another_tap_makes_up_for_none_of_this_ones(tap, has_unseen, followed):
    tap.link.upload("west", "a.pcap", (capture := Capture(tap.noon_s)).data())
    if has_unseen:
        tap.link.upload("east", "b.pcap", Capture(tap.noon_s + 100, seed=1).data())
    tap.follow(capture, [200, 400] * followed + [600])
    tap.close()
    tap.wait(10, steps=10)
    delete_day(tap)
    tap.restart()
    tap.now_s += DAY_S
    write(tap.folder / "a.pcap", capture.data())
    write(tap.folder / "next.pcap", Capture(tap.now_s).data())
    assert signs_off(tap) != has_unseen


@pytest.mark.parametrize("followed", [False, True])
@pytest.mark.usefixtures("as_if_rotated")
def test_a_corrected_file_takes_the_place_of_one_that_began_at_the_same_instant(tap, followed):
    tap.now_s += DAY_S
    write(tap.folder / "next.pcap", Capture(tap.now_s).data())
    for seed in 0, 1:
        tap.follow(Capture(tap.noon_s, seed=seed), [200, 400] * followed + [600])
        tap.close()
        assert signs_off(tap)
        delete_day(tap)
        tap.restart()
    write(tap.folder / "short.pcap", Capture(tap.noon_s, 599, seed=2).data())
    later = bytearray(Capture(tap.noon_s, 2000, seed=3).data())
    later[28] ^= 1  # A microsecond.
    write(tap.folder / "later.pcap", later)
    assert not signs_off(tap)
    write(tap.folder / "corrected.pcap", Capture(tap.noon_s, 2000, seed=4).data())
    assert signs_off(tap)


@pytest.mark.parametrize("seed", [0, 2])
def test_one_file_makes_up_for_only_one_of_two_that_began_together(tap, seed):
    tap.now_s += DAY_S
    write(tap.folder / "next.pcap", Capture(tap.now_s).data())
    for number in 0, 1:
        write(tap.folder / f"{number}.pcap", Capture(tap.noon_s, seed=number).data())
    assert signs_off(tap)
    delete_day(tap)
    for _ in range(2):
        write(tap.folder / "again.pcap", Capture(tap.noon_s, seed=seed).data())
        assert not signs_off(tap)
    write(tap.folder / "1.pcap", Capture(tap.noon_s, seed=1).data())
    assert signs_off(tap)


@pytest.mark.parametrize("restarts", [False, True])
def test_a_packet_that_came_before_its_day_does_not_show_that_the_tap_has_moved_on(tmp_path, restarts):
    spool = stepped.Tap(tmp_path / "east")
    spool.now_s = start_s(TUESDAY) - 60
    spool.add("a.pcap", pcap(MONDAY))
    spool.add("stray.pcap", pcap(TUESDAY, 1))
    spool.wait()
    if restarts:
        spool.restart()
    spool.wait(100)
    assert spool.signed == []
    spool.add("b.pcap", pcap(TUESDAY))
    spool.wait()
    assert spool.signed == [("east", MONDAY)]


@pytest.mark.parametrize("is_copied_before_midnight", [False, True])
@pytest.mark.parametrize("stray", [150, 399], ids=["inside", "last"])
def test_a_stray_packet_in_a_copy_that_grows_does_not_show_that_the_tap_has_moved_on(
    tmp_path, stray, is_copied_before_midnight
):
    spool, capture = stepped.Tap(tmp_path / "east"), Capture(start_s(TUESDAY) - 50)
    capture.packets[stray] = (start_s(TUESDAY) + 7200, capture.packets[stray][1])
    spool.now_s = start_s(TUESDAY) - 20
    if is_copied_before_midnight:
        spool.add("a.pcap", capture.data(200))
    spool.wait(25)
    spool.add("a.pcap", capture.data(400))
    spool.wait(20)
    assert (spool.sent[-1], spool.signed) == (("a.pcap", 400), [])
    spool.add("a.pcap", capture.data())  # It ends ten seconds after midnight.
    spool.wait()
    assert spool.signed == [("east", MONDAY)]


@pytest.mark.usefixtures("as_if_rotated")
def test_a_stray_packet_in_a_backlog_does_not_show_that_the_tap_has_moved_on(tmp_path):
    spool, capture = stepped.Tap(tmp_path / "east"), Capture(start_s(MONDAY))
    capture.packets[300] = (start_s(TUESDAY), capture.packets[300][1])
    spool.add("a.pcap", capture.data())
    spool.add("stray.pcap", pcap(TUESDAY, 1))
    os.utime(spool.folder / "stray.pcap", (start_s(TUESDAY) - 1,) * 2)
    spool.wait(20)
    spool.restart(remove_sent=True)
    for _ in range(3):
        spool.watcher.step()
    spool.wait(20)
    assert (spool.names(), spool.signed) == ([], [])


def test_a_stray_packet_hides_no_lag(tap):
    capture, name = Capture(tap.noon_s), f"lagging-{tap.day}"
    capture.packets[300] = (tap.noon_s + 5 * 3600, capture.packets[300][1])
    tap.link.upload(name, "a.pcap", capture.data())
    [newest_s] = [one.newest_packet_s for one in tap.link.call(api.ListTaps()) if one.name == name]
    assert tap.noon_s <= newest_s < tap.noon_s + 3600


def test_a_stray_packet_signs_no_day_off(tap):
    tap.now_s += 3 * DAY_S
    capture = Capture(tap.noon_s + 3 * DAY_S)
    capture.packets[300] = (tap.noon_s - 7200, capture.packets[300][1])
    write(tap.folder / "b.pcap", capture.data())
    tap.wait(1000, steps=20)
    day = tap.link.call(api.GetDay(tap.day))
    assert day.packets == 1 and not day.signed_off
    write(tap.folder / "a.pcap", Capture(tap.noon_s).data())
    tap.wait(10, steps=10)
    tap.wait(1000, steps=20)
    assert "east" in tap.link.call(api.GetDay(tap.day)).signed_off


@pytest.mark.parametrize("restarts", [False, True])
def test_nor_does_one_that_is_alone_in_an_append(tap, restarts):
    tap.now_s += DAY_S
    capture = Capture(tap.now_s)
    capture.packets[300] = (tap.noon_s - 7200, capture.packets[300][1])
    tap.follow(capture, [300])
    if restarts:
        tap.restart()
    for count in 301, 600:
        tap.grow(capture.data(count))
        tap.wait(10, steps=10)
    tap.close()
    tap.wait(1000, steps=20)
    day = tap.link.call(api.GetDay(tap.day))
    assert ("a.pcap", 300, 301) in tap.link.sent and day.packets == 1 and not day.signed_off


@pytest.mark.parametrize("restarts", [False, True])
@pytest.mark.parametrize("before", [0, 200])
def test_a_stray_packet_at_an_open_files_end_does_not_let_its_day_go(tmp_path, before, restarts):
    spool, capture = stepped.Tap(tmp_path / "east"), Capture(start_s(MONDAY), 300)
    capture.packets[before] = (start_s(TUESDAY) + 5, capture.packets[before][1])
    spool.now_s = start_s(TUESDAY) - 60
    spool.add("a.pcap", pcap(MONDAY))
    with spool.open("b.pcap", capture.data(before + 1)) as file:
        spool.wait(20)
        if restarts:
            spool.restart()
        spool.wait(1000)
        assert spool.signed == []
        file.write(capture.data()[len(capture.data(before + 1)) :])  # It was in the writer's buffer.
    spool.wait()
    spool.wait(1000)
    assert (spool.sent[-1], spool.signed) == (("b.pcap", 300), [("east", MONDAY)])


@pytest.mark.parametrize("name", ["b.pcap", "b.pcap.part"])
def test_a_file_that_begins_with_a_stray_packet_holds_the_day_of_the_rest(tmp_path, name):
    spool, capture = stepped.Tap(tmp_path / "east"), Capture(start_s(MONDAY))
    capture.packets[0] = (start_s(TUESDAY) + 5, capture.packets[0][1])
    spool.add("a.pcap", pcap(MONDAY))
    spool.wait()
    spool.add(name, capture.data())
    spool.add("c.pcap", pcap(TUESDAY))
    for _ in range(5):
        spool.watcher.step()
    spool.wait(0.5)
    assert spool.signed == []
    (spool.folder / name).rename(spool.folder / "b.pcap")
    spool.wait()
    assert ("b.pcap", 600) in spool.sent and spool.signed == [("east", MONDAY)]


@pytest.mark.parametrize("name", ["bad.pcap", "b.pcap.part"])
def test_a_time_from_before_a_files_first_packet_does_not_let_its_day_go(tmp_path, name):
    spool = stepped.Tap(tmp_path / "east")
    spool.add("a.pcap", pcap(MONDAY))
    spool.add("c.pcap", pcap(TUESDAY))
    os.utime(write(spool.folder / name, Traffic(MONDAY).corrupt()), (start_s(MONDAY) - DAY_S,) * 2)
    spool.wait(1000)
    assert spool.signed == []
    (spool.folder / name).unlink()
    if name == "bad.pcap":  # Only a refused file is owed.
        spool.add("corrected.pcap", Traffic(MONDAY).pcap())
    spool.wait()
    assert spool.signed == [("east", MONDAY)]


def test_a_sent_file_that_is_opened_again_holds_its_day(tmp_path):
    spool = stepped.Tap(tmp_path / "east")
    spool.add("a.pcap", pcap(MONDAY))
    spool.wait()
    with (spool.folder / "a.pcap").open("ab"):
        spool.add("b.pcap", pcap(TUESDAY))
        spool.wait()
        assert spool.signed == []
    spool.wait()
    assert spool.signed == [("east", MONDAY)]


def test_a_file_that_could_not_be_read_for_a_moment_is_not_taken_for_closed(tmp_path, monkeypatch):
    def fail(_):
        raise PermissionError(errno.EACCES, "Permission denied")

    spool = stepped.Tap(tmp_path / "east")
    spool.add("b.pcap", pcap(TUESDAY))
    with spool.open("a.pcap", pcap(MONDAY)):
        with monkeypatch.context() as patch:
            patch.setattr(writers, "is_being_written", fail)
            spool.wait(100)
            assert spool.signed == []
        spool.wait(100)
        assert spool.signed == []
    spool.wait()
    assert spool.signed == [("east", MONDAY)]


def test_a_file_that_is_sent_again_as_it_grows_counts_as_one(tap):
    tap.follow(Capture(tap.noon_s), [30, 60, 200, 400])
    tap.link.publish(tap.day)
    assert len(tap.link.sent) >= 3 and tap.link.manifest(tap.day).files == 1
    run("verify", tap.day, "--store", tap.store)


@pytest.mark.parametrize("followed", [False, True])
def test_a_finished_file_that_arrives_compressed_beside_its_early_copy_holds_its_day(
    tap, tmp_path, monkeypatch, followed
):
    # Each of its hundreds of steps looks for the writer, which is this process, among all that are shown.
    (shown := tmp_path / "proc").mkdir()
    (shown / str(os.getpid())).symlink_to("/proc/self")
    monkeypatch.setattr(writers, "PROCESSES", shown)
    tap.remove_sent, capture = False, Capture(tap.noon_s)
    tap.restart()
    tap.follow(capture, [200]) if followed else write(tap.folder / "a.pcap", capture.data(200))
    tap.close()
    tap.wait()
    tap.now_s, packed = tap.now_s + DAY_S, forms.COMPRESSORS["gzip"](capture.data())
    tap.open("a.pcap.gz")
    tap.grow(packed[:-2000])
    write(tap.folder / "b.pcap", Capture(tap.now_s).data())
    assert packets_at_sign_off(tap) is None
    tap.grow(packed)
    tap.close()
    assert packets_at_sign_off(tap) == 600


def test_a_tap_whose_clock_is_ahead_does_not_sign_off_a_day_that_is_still_going_on(tap):
    day = facts.day_at(time.time() + 1800)  # It won't end during the test.
    tap.now_s = start_s(day) + DAY_S + facts.IDLE_S
    write(tap.folder / "a.pcap", Capture(start_s(day)).data())
    tap.wait(10 * facts.IDLE_S, steps=30)
    assert day in tap.link.signed and not tap.link.call(api.GetDay(day)).signed_off
    assert sum("hasn't ended" in note for note in tap.notes) == 1


def test_a_file_that_crosses_midnight_may_come_back_in_appends_after_a_deletion(tap):
    capture, tap.now_s = Capture(start_s(tap.day) + DAY_S - 20), start_s(tap.day) + DAY_S + 100
    write(tap.folder / "a.pcap", capture.data())
    assert signs_off(tap)
    delete_day(tap)
    tap.follow(capture, [300, 450, 600])
    tap.close()
    assert signs_off(tap)


def test_a_busy_tap_does_not_hold_up_a_quiet_one_of_the_same_watcher(tmp_path):
    spool = stepped.Tap(tmp_path / "spool")
    spool.add("west/a.pcap", pcap(MONDAY))
    for number in range(1, 8):
        spool.add(f"east/{number}.pcap", pcap(TUESDAY, number))
        spool.wait(60)
        assert number > 4 or not spool.signed
    assert spool.signed == [("west", MONDAY)]


@pytest.mark.parametrize("linked", [False, True])
@pytest.mark.parametrize("remove_sent", [False, True])
def test_done_names_a_tap_whose_folder_has_no_captures(tmp_path, remove_sent, linked):
    for name in ".disk/east" if linked else "east", ".hidden/x", "west/old":
        (tmp_path / name).mkdir(parents=True)
    for name, target in {"east": ".disk/east", "east/loop": ".", "also": "west"}.items() if linked else ():
        (tmp_path / name).symlink_to(target)
    write(tmp_path / "west/a.pcap", pcap(MONDAY))
    said, cluster = [], NotingCluster()
    sender = Sender(cluster, on_file=said.append, on_note=said.append)
    result = send(sender, [tmp_path], done=[MONDAY], remove_sent=remove_sent)
    [line] = [str(line) for line in said if "--tap" in str(line)]
    assert "--tap east" in line and len(result.failures) == remove_sent
    assert cluster.signed == [("west", MONDAY)]


@pytest.mark.parametrize("followed", [False, True])
def test_a_file_that_keeps_ending_in_a_later_day_shows_it_though_its_clock_is_ahead(tmp_path, followed):
    spool, capture = stepped.Tap(tmp_path / "east"), Capture(start_s(TUESDAY) - 100)
    for at in range(200, 600):
        capture.packets[at] = (start_s(TUESDAY) + 3600 + at, capture.packets[at][1])
    spool.add("a.pcap", b"")
    with (spool.folder / "a.pcap").open("ab") if followed else nullcontext():
        for count in 300, 400:
            assert spool.signed == []
            with (spool.folder / "a.pcap").open("ab") as file:
                file.write(capture.data(count)[file.tell() :])
            os.utime(spool.folder / "a.pcap", (spool.now_s,) * 2)
            spool.wait(20)
        assert spool.signed == [("east", MONDAY)]


def test_a_mark_of_release_050_leaves_no_file_in_the_ledger_that_nothing_makes_up_for():
    book, old = Book("east"), Ack("a.pcap", "", 10, 10, 1, False, False, {}, (MONDAY,))
    for ack in old, (new := replace(old, packets=20, head="ab")), replace(new, lives={MONDAY: 9}):
        days.note_days(book, None, ack, anew=(), is_whole=False)
    assert days.sign_off_call(book, MONDAY).since == 8


def test_an_early_copy_does_not_make_up_for_a_longer_one_that_the_watcher_never_saw(tap):
    tap.follow(capture := Capture(tap.noon_s), [300])
    tap.close()
    tap.wait(10, steps=10)
    tap.link.upload("east", "a.pcap", capture.data())
    delete_day(tap)
    tap.restart()
    tap.now_s += DAY_S
    write(tap.folder / "a.pcap", capture.data(300))
    write(tap.folder / "next.pcap", Capture(tap.now_s).data())
    assert not signs_off(tap)


def test_the_next_days_packets_of_a_followed_file_hide_no_lack_in_another(tap):
    early, last = Capture(tap.noon_s), Capture(start_s(tap.day) + DAY_S - 20, seed=1)
    write(tap.folder / "a.pcap", early.data(500))
    tap.follow(last, [300, 600], "b.pcap")
    tap.close()
    tap.wait(10, steps=10)
    tap.link.upload("east", "a.pcap", early.data())
    delete_day(tap)
    tap.now_s += DAY_S
    write(tap.folder / "a.pcap", early.data(500))
    write(tap.folder / "b.pcap", last.data())
    assert not signs_off(tap) and tap.link.signed


@pytest.mark.parametrize("sent_whole_too", [False, True])
def test_a_followed_file_that_crosses_midnight_may_come_back_whole_after_a_deletion(tap, sent_whole_too):
    tap.follow(capture := Capture(start_s(tap.day) + DAY_S - 20), [150, 300, 600])
    tap.close()
    tap.wait(10, steps=10)
    if sent_whole_too:
        write(tap.folder / "a.pcap", capture.data())
        tap.wait(10, steps=10)
    delete_day(tap)
    tap.now_s += DAY_S
    write(tap.folder / "a.pcap", capture.data())
    assert signs_off(tap)


def test_so_may_one_whose_appends_parted_at_midnight(tap):
    tap.remove_sent, tap.now_s = False, start_s(tap.day) + DAY_S + 1300
    tap.restart()
    tap.follow(capture := Capture(start_s(tap.day) + DAY_S - 600, 1800, step_s=1), [300, 600, 900, 1800])
    tap.close()
    tap.wait(10, steps=10)
    delete_day(tap)
    write(tap.folder / "a.pcap", capture.data())
    assert signs_off(tap)


def test_a_whole_file_makes_up_for_itself_though_the_watcher_knew_only_its_early_copy(tap):
    write(tap.folder / "a.pcap", (capture := Capture(tap.noon_s)).data(300))
    tap.wait(10, steps=10)
    tap.link.upload("east", "a.pcap", capture.data())
    delete_day(tap)
    tap.now_s += DAY_S
    write(tap.folder / "a.pcap", capture.data())
    write(tap.folder / "next.pcap", Capture(tap.now_s).data())
    assert signs_off(tap)


def test_one_files_growth_does_not_make_up_for_what_the_watcher_never_saw_of_another(tap):
    one, other = Capture(tap.noon_s), Capture(tap.noon_s + 60, seed=1)
    write(tap.folder / "a.pcap", one.data(300))
    write(tap.folder / "b.pcap", other.data(300))
    tap.wait(10, steps=10)
    tap.link.upload("east", "a.pcap", one.data())
    delete_day(tap)
    tap.now_s += DAY_S
    write(tap.folder / "a.pcap", one.data(300))
    write(tap.folder / "b.pcap", other.data())
    write(tap.folder / "next.pcap", Capture(tap.now_s).data())
    assert not signs_off(tap) and tap.link.signed


@pytest.mark.parametrize("remove_sent", [False, True])
def test_a_quiet_taps_day_is_signed_off_though_its_files_are_copied_again_each_minute(tmp_path, remove_sent):
    spool = stepped.Tap(tmp_path / "east")
    spool.restart(remove_sent=remove_sent)
    for minute in range(8):
        assert minute > 5 or not spool.signed
        spool.add("a.pcap", pcap(MONDAY))
        spool.wait(60)
    assert set(spool.signed) == {("east", MONDAY)}


def test_a_day_waits_for_the_end_of_a_slow_copy_that_began_after_it(tmp_path):
    spool = stepped.Tap(tmp_path / "east")
    for _ in range(2):  # The first run may have listed its files before midnight.
        for number in range(1, 9):
            spool.add(f"{number}.pcap", pcap(MONDAY, number))
            spool.wait(60)
    assert spool.signed == []
