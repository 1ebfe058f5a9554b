"""A file that goes before it is sent holds its days, and what one tap waits for holds up nothing else."""

# ruff: noqa: F811 (the fixture `tap` is imported)

import gzip
import os
import time
from contextlib import closing
from pathlib import Path

import pytest

from hypersum.client.upload.driver import lack_of_room
from hypersum.errors import Busy
from hypersum.periods import DAY_S, start_s
from hypersum.protocol import api
from hypersum.tap.disk import scanning, unfinished
from hypersum.tap.disk.facts import IDLE_S, RETRY_S
from hypersum.tap.ledger import Ledger
from hypersum.tap.sender import Sender
from hypersum.tap.sending import send
from tests.client.commands import write
from tests.client.fakes import fail
from tests.client.spools import entries_of, pretend_hidden_writers, pretend_nfs
from tests.support.client import watcher as stepped
from tests.support.client.live import Capture, tap  # noqa: F401
from tests.support.client.lost_files import capture_at, signs_monday_off, spool  # noqa: F401
from tests.support.client.removal import append_after_removal
from tests.support.client.sign_off import signs_off
from tests.support.client.watcher import MONDAY, TUESDAY


@pytest.mark.parametrize("restarts", [False, True])
@pytest.mark.parametrize("is_overwritten", [False, True])
def test_a_file_that_goes_unsent_is_named_and_holds_its_day_until_it_is_back(spool, is_overwritten, restarts):
    spool.up = False
    spool.add("east/b.pcap", lost := capture_at(MONDAY, 300))
    spool.wait()
    if not is_overwritten:
        (spool.folder / "east/b.pcap").unlink()
    spool.add("east/b.pcap" if is_overwritten else "east/c.pcap", capture_at(TUESDAY, 0))
    spool.up = True
    if restarts:
        spool.restart()
    spool.wait(3 * IDLE_S)
    assert spool.signed == [] and sum("b.pcap was removed" in note for note in spool.notes) == 1
    spool.add("east/found.pcap.gz", gzip.compress(lost))
    spool.wait()
    spool.wait(2 * IDLE_S)
    assert spool.signed == [("east", MONDAY)]


def test_a_copy_of_a_sent_file_that_goes_unsent_holds_nothing(spool):
    with spool.open("east/a.pcap.gz", gzip.compress(capture_at(MONDAY, 0))):
        spool.wait()
    (spool.folder / "east/a.pcap.gz").unlink()
    spool.wait(2 * IDLE_S)
    assert spool.signed == [("east", MONDAY)]


def test_a_file_that_goes_while_its_upload_waits_is_sent_all_the_same(spool, monkeypatch):
    upload = spool.upload

    def wait_out_an_outage(tap, name, *others, **options):
        if name == "b.pcap":
            (spool.folder / "east/b.pcap").unlink()
            spool.now_s += 12
        return upload(tap, name, *others, **options)

    monkeypatch.setattr(spool, "upload", wait_out_an_outage)
    spool.add("east/b.pcap", capture_at(MONDAY, 300))
    assert signs_monday_off(spool) and ("b.pcap", 600) in spool.sent


def step_with_a_pause_after_the_listing(spool, monkeypatch, meanwhile):
    def survey(*arguments):
        found = unfinished.survey(*arguments)
        meanwhile()
        return found

    with monkeypatch.context() as patch:
        patch.setattr(scanning, "survey", survey)
        spool.watcher.step()


def test_a_file_that_is_filled_inside_a_scan_and_then_compressed_holds_nothing(spool, monkeypatch):
    path, data = spool.folder / "east/b.pcap", capture_at(MONDAY, 300)
    spool.add("east/b.pcap", b"")
    spool.up = False
    step_with_a_pause_after_the_listing(spool, monkeypatch, lambda: path.write_bytes(data))
    spool.add("east/b.pcap.gz", gzip.compress(data))
    path.unlink()
    spool.up = True
    assert signs_monday_off(spool), spool.notes


@pytest.mark.parametrize("restarts", [False, True])
@pytest.mark.parametrize("is_longer", [False, True])
def test_a_compressed_copy_that_goes_unsent_holds_its_day_only_if_it_has_more(spool, is_longer, restarts):
    capture = Capture(start_s(MONDAY) + 300, seed=300)
    spool.add("east/b.pcap", capture.data(590))
    spool.wait()
    if restarts:
        spool.restart()
    spool.up = False
    spool.add("east/b.pcap.gz", gzip.compress(capture.data(600 if is_longer else 590)))
    spool.wait()
    (spool.folder / "east/b.pcap.gz").unlink()
    spool.up = True
    spool.restart()
    assert signs_monday_off(spool) != is_longer


@pytest.mark.parametrize("is_compressed", [False, True])
def test_a_short_copy_does_not_stand_for_a_file_that_has_gone_unsent(spool, is_compressed):
    spool.up = False
    spool.add("east/b.pcap", data := capture_at(MONDAY, 300))
    copy = gzip.compress(data) if is_compressed else data
    spool.add("east/b.pcap.gz" if is_compressed else "east/c.pcap", copy[: len(copy) // 2])
    spool.wait()
    (spool.folder / "east/b.pcap").unlink()
    spool.up = True
    assert not signs_monday_off(spool)


@pytest.mark.parametrize("begun", [0, 2000])
def test_a_sent_file_that_is_compressed_and_archived_holds_nothing(tmp_path, begun):
    spool = stepped.Tap(tmp_path / "east")
    spool.add("a.pcap", data := capture_at(MONDAY, 0))
    spool.wait()
    spool.restart()
    with spool.open("a.pcap.gz", gzip.compress(data)[:begun]):
        spool.wait()
    for path in entries_of(spool.folder):
        path.unlink()
    spool.now_s += 12
    spool.wait(2 * IDLE_S)
    assert spool.signed == [("east", MONDAY)]


def test_a_refused_file_that_goes_holds_its_day_until_it_is_corrected(spool):
    spool.add("east/b.pcap", (data := capture_at(MONDAY, 300)) + b"\xff" * 100 + data[24:])
    spool.wait()
    (spool.folder / "east/b.pcap").unlink()
    assert not signs_monday_off(spool)
    spool.add("east/corrected.pcap", data)
    assert signs_monday_off(spool)


@pytest.mark.parametrize("restarts", [False, True])
@pytest.mark.parametrize("is_overwritten", [False, True])
def test_a_refused_file_without_a_first_packet_holds_its_day_until_it_is_corrected(
    spool, is_overwritten, restarts
):
    spool.add("east/b.pcap", b"\x94" + (data := capture_at(MONDAY, 300))[1:])
    spool.wait()
    if restarts:
        spool.up = False
        spool.restart()
        spool.wait()
    if is_overwritten:
        spool.add("east/b.pcap", capture_at(TUESDAY, 600))
    else:
        (spool.folder / "east/b.pcap").unlink()
    spool.up = True
    assert not signs_monday_off(spool) and "b.pcap was removed or overwritten" in spool.notes[-1]
    spool.add("east/b.pcap.gz", gzip.compress(data))
    assert signs_monday_off(spool), spool.notes


@pytest.mark.parametrize("grows", [False, True])
def test_an_unreadable_file_that_is_refused_while_open_holds_its_day_until_it_is_corrected(spool, grows):
    data = capture_at(MONDAY, 300)
    with spool.open("east/b.pcap", b"\x94" + data[1 : 20_000 if grows else None]) as file:
        spool.wait(2 * IDLE_S)
        file.write(data[file.tell() :])
        spool.wait()
    (spool.folder / "east/b.pcap").unlink()
    assert not signs_monday_off(spool) and "b.pcap was removed" in spool.notes[-1]
    spool.add("east/b.pcap", data)
    assert signs_monday_off(spool), spool.notes


@pytest.mark.parametrize(("written", "reserved"), [(0, 0), (10, 0), (24, 0), (30, 0), (0, 4096), (24, 4096)])
@pytest.mark.parametrize("pretend", [None, pretend_hidden_writers, pretend_nfs])
@pytest.mark.usefixtures("as_if_rotated")
def test_an_open_file_that_is_long_without_a_packet_holds_nothing_once_it_is_sent(
    spool, monkeypatch, written, reserved, pretend
):
    data = capture_at(TUESDAY, 1200)
    if pretend:
        pretend(monkeypatch, spool.folder)
    spool.add("east/b.pcap", data[:written] + bytes(reserved))
    with (spool.folder / "east/b.pcap").open("r+b", buffering=0) as file:
        file.seek(written)
        spool.wait(4 * IDLE_S)
        file.write(data[written:])
    assert signs_monday_off(spool), spool.notes


@pytest.mark.parametrize("is_readable", [False, True])
@pytest.mark.parametrize("changes", [False, True])
@pytest.mark.usefixtures("as_if_rotated")
def test_a_refused_file_that_was_renamed_and_corrected_holds_nothing_once_it_goes(
    spool, is_readable, changes
):
    path, data = spool.folder / "east/b.pcap", capture_at(MONDAY, 300)
    spool.add(
        "east/b.pcap", spoiled := data + b"\xff" * 100 + data[24:] if is_readable else b"\x94" + data[1:]
    )
    spool.wait()
    path = path.rename(f"{path}.bad")
    spool.wait()
    spool.add("east/b.pcap", data)
    spool.wait()
    spool.restart()
    if changes:
        spool.add("east/b.pcap.bad", spoiled + data[24:])
    spool.wait()
    path.unlink()
    assert signs_monday_off(spool) != changes, spool.notes


def test_a_rings_next_file_that_send_removes_does_not_stand_for_an_unreadable_one(spool):
    spool.add("east/b.pcap", b"\x94" + capture_at(MONDAY, 300)[1:])
    spool.wait()
    spool.add("east/b.pcap", capture_at(TUESDAY, 600))
    assert not send(Sender(spool), [spool.folder], remove_sent=True).failures
    assert not signs_monday_off(spool)


def test_a_rings_earlier_file_that_send_removed_does_not_stand_for_an_unreadable_one(spool):
    spool.add("east/b.pcap", capture_at(MONDAY, 200))
    assert not send(Sender(spool), [spool.folder], remove_sent=True).failures
    spool.add("east/b.pcap", b"\x94" + capture_at(MONDAY, 300)[1:])
    os.utime(path := spool.folder / "east/b.pcap", (max(time.time() + 1, spool.now_s),) * 2)
    spool.wait()
    path.unlink()
    spool.restart()  # It reads the list of removed files again.
    assert not signs_monday_off(spool)


@pytest.mark.parametrize("is_readable", [False, True])
@pytest.mark.parametrize("goes_first", [False, True])
def test_only_a_later_copy_that_send_removes_stands_for_a_longer_refused_one(spool, is_readable, goes_first):
    path, data = spool.folder / "east/b.pcap", capture_at(MONDAY, 300)

    def send_by_hand(after_ns=0):
        spool.add("east/b.pcap", data)
        while path.stat().st_ctime_ns <= after_ns:
            path.touch()
        assert not send(Sender(spool), [path], remove_sent=True).failures

    send_by_hand()
    spool.add("east/b.pcap", (data if is_readable else b"\x94" + data[1:]) + b"\xff" * 100 + data[24:])
    os.utime(path, (start_s(MONDAY) + 3600,) * 2)  # As rsync does.
    refused_ns = path.stat().st_ctime_ns
    spool.wait()
    if not goes_first:
        spool.restart()  # It reads the list of removed files again.
        spool.wait()
    path.unlink()
    if goes_first:
        spool.wait()
        spool.restart()
    assert not signs_monday_off(spool) and "b.pcap was removed" in spool.notes[-1]
    send_by_hand(refused_ns)
    assert signs_monday_off(spool), spool.notes


def add_holed(spool, name, data, modified_s):
    append_after_removal(path := spool.folder / "east" / name, data, 20_000)
    os.utime(path, (modified_s,) * 2)
    spool.wait()
    assert path.with_name(f"holed-1-{name}").exists()


@pytest.mark.parametrize("remover", ["watcher", "send", "another"])
def test_a_holed_file_holds_nothing_once_its_whole_copy_is_sent_whatever_its_time(spool, remover):
    add_holed(spool, "b.pcap", data := capture_at(MONDAY, 300), start_s(MONDAY) + 290)
    if remover == "another":
        (spool.folder / "east/holed-1-b.pcap").unlink()
    else:
        spool.add("east/b.pcap", data)
    if remover == "send":
        send(Sender(spool), [spool.folder / "east/b.pcap"], remove_sent=True)
    assert signs_monday_off(spool) == (remover != "another"), spool.notes


@pytest.mark.parametrize("is_compressed", [False, True])
def test_files_that_send_removes_while_the_watcher_is_stopped_hold_nothing(spool, is_compressed):
    name, data = "east/ring_0000{0}_2027010400000{0}.pcap".format, capture_at(MONDAY, 300)
    with spool.open(name(1), data[:20_000]):
        spool.wait()
    spool.watcher.close()
    (spool.folder / name(1)).write_bytes(data)
    if is_compressed:
        spool.add(name(1) + ".gz", gzip.compress(data))
        (spool.folder / name(1)).unlink()
    spool.add(name(2), capture_at(MONDAY, 400))
    assert not send(Sender(spool), [spool.folder], remove_sent=True).failures
    spool.add(name(3), capture_at(MONDAY, 500))
    spool.restart()
    assert signs_monday_off(spool)


@pytest.mark.usefixtures("as_if_rotated")
def test_the_ledger_has_an_acknowledgement_before_its_file_is_removed(spool, monkeypatch):
    path, stored, rename = spool.folder / "east/b.pcap", [], Path.rename

    def note_and_rename(self, target):
        files = Ledger(spool.watcher.ledgers["east"].path).book.files.values()
        stored.extend(file.state for file in files if file.path == self)
        return rename(self, target)

    monkeypatch.setattr(Path, "rename", note_and_rename)
    spool.add("east/b.pcap", capture_at(MONDAY, 300))
    spool.wait()
    assert stored == ["acknowledged"] and not path.exists()
    with closing(spool.watcher.ledgers["east"]._connect()) as db:  # Each commit syncs the disk.
        assert db.execute("PRAGMA synchronous").fetchone()[0] >= 2


@pytest.mark.parametrize("restarts", [False, True])
@pytest.mark.parametrize("before", [0, 300])
@pytest.mark.usefixtures("as_if_rotated")
def test_an_open_file_that_leaves_the_folder_is_followed_to_its_end(tap, tmp_path, before, restarts):
    tap.follow(capture := Capture(tap.noon_s), [before])
    (tap.folder / "a.pcap").rename(tmp_path / "a.pcap")
    write(tap.folder / "a.pcap", Capture(tap.noon_s + 100, seed=1).data())
    tap.wait()
    tap.grow(capture.data(400))
    tap.wait()
    tap.now_s += DAY_S
    assert not signs_off(tap) and not tap.names()
    if restarts:
        tap.restart()
    tap.grow(capture.data())
    tap.close()
    assert signs_off(tap) != restarts
    assert tap.link.call(api.GetDay(tap.day)).packets == (1000 if restarts else 1200)


def test_a_sign_off_that_must_wait_holds_up_no_file(spool, monkeypatch):
    def refuse(_, timeout_s):
        spool.now_s += timeout_s
        raise Busy("an upload from east is still under way")

    with monkeypatch.context() as patch:
        patch.setattr(spool, "sign_off", refuse)
        spool.add("east/b.pcap", capture_at(TUESDAY, 0))
        spool.wait(10)
        spool.add("east/c.pcap", capture_at(TUESDAY, 1))
        spool.wait(10)
        assert spool.sent[-1] == ("c.pcap", 600) and spool.now_s < start_s(TUESDAY) + 60
        assert sum("still under way" in note for note in spool.notes) == 1
    spool.wait()
    assert spool.signed == [("east", MONDAY)]


def test_a_sign_off_with_no_time_to_wait_is_asked_for_once(fakes):
    node = fakes.node(sign_off=fail(429, "an upload from east is still under way"))
    with fakes.client(node) as client, pytest.raises(Busy):
        client.sign_off(api.SignOff("east", MONDAY), 0)
    assert node.asked.count("sign-off") == 1


@pytest.mark.usefixtures("as_if_rotated")
def test_an_append_for_which_no_room_is_made_holds_up_no_other_tap(spool, monkeypatch):
    upload, tries, refusal = spool.upload, [], "no room is made for it"

    def refuse_west(tap, *others, on_retry, **options):
        if tap == "west" and refusal:
            tries.append(tap)
            on_retry(error := lack_of_room("its request", refusal))
            raise error
        return upload(tap, *others, **options)

    monkeypatch.setattr(spool, "upload", refuse_west)
    monkeypatch.setattr(spool, "call", lambda _: refusal)
    with spool.open("west/b.pcap", capture_at(TUESDAY, 0)):
        spool.wait()
        spool.add("east/c.pcap", capture_at(TUESDAY, 1))
        spool.wait()
        assert (spool.sent[-1], spool.signed) == (("c.pcap", 600), [("east", MONDAY)])
        spool.wait(3 * RETRY_S)
        refusal = ""
        spool.wait(2 * RETRY_S)
        assert (tries, spool.sent[-1]) == (["west"], ("b.pcap", 600))
