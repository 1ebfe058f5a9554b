"""A watcher that has lost its state folder finds what held its sign-offs among its files."""

# ruff: noqa: F811 (the fixtures are imported)

import gzip
import os
import shutil

import pytest

from hypersum.periods import start_s
from hypersum.tap.disk.facts import IDLE_S
from hypersum.tap.disk.listing import POSTS
from hypersum.tap.sender import Sender
from hypersum.tap.sending import send
from hypersum.tap.state import state_folder
from tests.support.client.live import Capture
from tests.support.client.lost_files import capture_at
from tests.support.client.watcher import MONDAY, TUESDAY, WEDNESDAY, tap  # noqa: F401

CAPTURE = Capture(start_s(MONDAY) + 43200, 600)


@pytest.fixture(autouse=True)
def _in_an_outage(tap):
    tap.up = False
    tap.add("first.pcap", capture_at(MONDAY, 0))
    tap.add("unsent.pcap", CAPTURE.data(300))
    tap.wait()
    yield
    tap.watcher.close()


def lose_the_state(tap):
    tap.watcher.close()
    shutil.rmtree(state_folder())
    tap.restart()


def signs_off(tap):
    tap.up = True
    tap.wait()
    tap.wait(4 * IDLE_S)
    return tap.signed == [("east", MONDAY)]


@pytest.mark.parametrize("losses", [1, 2])
@pytest.mark.parametrize("is_noticed", [False, True])
def test_a_lost_file_holds_its_day_until_it_is_back(tap, is_noticed, losses):
    (tap.folder / "unsent.pcap").unlink()
    is_noticed and tap.wait()
    for _ in range(losses):
        lose_the_state(tap)
        tap.wait()
    assert not signs_off(tap) and any("unsent.pcap was removed" in note for note in tap.notes)
    tap.add("back.pcap", CAPTURE.data(300))
    assert signs_off(tap)


@pytest.mark.parametrize("change", ["none", "it grows and is compressed", "it is sent and removed"])
def test_a_file_that_is_not_lost_holds_nothing(tap, change):
    if change == "it is sent and removed":
        tap.up = True
        tap.wait()
    if change != "none":
        (tap.folder / "unsent.pcap").unlink()
    if change == "it grows and is compressed":
        tap.add("unsent.pcap.gz", gzip.compress(CAPTURE.data()))
    lose_the_state(tap)
    assert signs_off(tap)


def test_a_day_that_the_operator_has_signed_off_is_held_no_more(tap):
    (tap.folder / "unsent.pcap").unlink()
    assert not signs_off(tap)
    send(Sender(tap, "east"), [], done=[MONDAY, TUESDAY])
    tap.add("later.pcap", capture_at(WEDNESDAY, 0))
    tap.wait()
    lose_the_state(tap)
    tap.wait()
    assert not tap.watcher.book("east").away


@pytest.mark.parametrize("is_own", [False, True])
def test_a_damaged_copy_holds_every_day_unless_it_is_another_users(tap, monkeypatch, is_own):
    tap.watcher.close()
    (copy,) = (tap.folder / POSTS).glob("*.holds")
    copy.write_bytes(b"")
    if not is_own:
        copy.rename(str(copy).replace(f"-{os.geteuid()}-", "-12345-"))
        monkeypatch.setattr(os, "geteuid", lambda: 12345)
    lose_the_state(tap)
    assert signs_off(tap) != is_own


def test_an_open_file_that_comes_back_shorter_holds_its_day(tap):
    with (tap.folder / "unsent.pcap").open("ab", buffering=0) as file:
        for count in 400, 600:
            file.write(CAPTURE.data(count)[file.tell() :])
            tap.wait()
        tap.watcher.close()
        file.truncate(len(CAPTURE.data(500)))
    lose_the_state(tap)
    assert not signs_off(tap)


@pytest.mark.parametrize("name", [None, "east"])
def test_a_watcher_of_the_folder_above_takes_the_holds_and_leaves_none_that_is_paid(tap, name):
    (tap.folder / "unsent.pcap").unlink()
    tap.watcher.close()
    shutil.rmtree(state_folder())
    tap.folder = tap.folder.parent
    tap.restart(name)
    assert not signs_off(tap)
    tap.add("east/back.pcap", CAPTURE.data(300))
    assert signs_off(tap)
    (tap.folder / "east/back.pcap").unlink()
    tap.signed.clear()
    lose_the_state(tap)
    assert signs_off(tap)


@pytest.mark.parametrize("count", [300, 600])
@pytest.mark.parametrize("is_lost_first", [False, True])
def test_a_file_that_was_sent_and_removed_by_hand_holds_nothing(tap, is_lost_first, count):
    tap.watcher.close()
    is_lost_first and shutil.rmtree(state_folder())
    tap.up = True
    count > 300 and tap.add("unsent.pcap", CAPTURE.data(count))
    assert not send(Sender(tap), [tap.folder / "unsent.pcap"], remove_sent=True).failures
    shutil.rmtree(state_folder(), ignore_errors=True)
    tap.restart()
    assert signs_off(tap)
