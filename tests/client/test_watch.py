"""The watcher's decisions, a step at a time, on a clock that the test turns."""

import gzip
import io
import os

import pytest

from hypersum.capture.count import count_capture
from hypersum.client import tapfiles, watch
from hypersum.client.sending import Sender
from hypersum.client.tapfiles import Stamp
from hypersum.errors import HypersumError, Unavailable
from hypersum.periods import day_of, start_s
from hypersum.plan.receipt import Ack
from hypersum.protocol.config import ClientConfig
from tests.client.commands import Traffic, write

MONDAY, TUESDAY, WEDNESDAY = "2027-01-04", "2027-01-05", "2027-01-06"


class Tap:
    """A folder, its watcher, and a stand-in for the cluster that notes what it is asked."""

    config = ClientConfig((), "", "one cluster")

    def __init__(self, folder):
        self.folder, self.now_s, self.up = folder, start_s(TUESDAY) + 10, True
        self.sent, self.signed, self.errors = [], [], []
        folder.mkdir()
        self.restart()

    def restart(self, **options):
        sender = Sender(self, on_file=lambda result: isinstance(result, Ack) or self.errors.append(result))
        self.watcher = watch.Watcher(sender, [self.folder], clock=lambda: self.now_s, **options)

    def wait(self, seconds=5):
        for _ in range(5):
            self.watcher.step()
            self.now_s += seconds / 5
        self.watcher.step()

    def add(self, name, data):
        os.utime(write(self.folder / name, data), (self.now_s, self.now_s))
        self.now_s += 0.01

    def open(self, name, data):
        self.add(name, data)
        return (self.folder / name).open("ab", buffering=0)

    def names(self):
        return sorted(path.name for path in self.folder.iterdir())

    def upload(self, tap, name, body, **_):
        if not self.up:
            raise Unavailable("down")
        census = count_capture(io.BytesIO(b"".join(body.chunks())), on_leaf=id, sample_stride=1)
        self.sent.append((name, census.packets))
        days = tuple({day_of(hour.epoch_hour) for hour in census.hours})
        return Ack(name, "", census.packets, census.packets, 1, False, False, {}, days)

    def call(self, sign_off, **_):
        self.signed.append((sign_off.tap, sign_off.day))


@pytest.fixture
def tap(tmp_path):
    return Tap(tmp_path / "east")


def pcap(day, size=20):
    return Traffic(day, size).pcap()


def test_an_open_file_is_left_alone_until_it_is_closed(tap):
    tap.restart(remove_sent=True)
    with tap.open("a.pcap", pcap(TUESDAY)):
        tap.add("newer.pcap", pcap(TUESDAY, 5))
        tap.wait(100)
        assert (tap.sent, tap.names()) == ([("newer.pcap", 5)], ["a.pcap"])
    tap.wait()
    assert (tap.sent[1:], tap.names()) == ([("a.pcap", 20)], [])


def test_a_quiet_taps_open_file_is_sent_but_neither_removed_nor_signed_off(tap):
    tap.restart(remove_sent=True)
    traffic = Traffic(MONDAY, 20)
    with tap.open("a.pcap", traffic.pcap(8)) as file:
        tap.wait(10 * watch.IDLE_S)
        assert (tap.sent, tap.names(), tap.signed) == ([("a.pcap", 8)], ["a.pcap"], [])
        file.write(traffic.pcap()[len(traffic.pcap(8)) :])
    tap.wait()
    assert (tap.sent[1:], tap.names()) == ([("a.pcap", 20)], [])


def test_nothing_is_removed_or_signed_off_during_hours_of_outage(tap):
    tap.restart(remove_sent=True)
    tap.up = False
    tap.add("a.pcap", pcap(MONDAY))
    tap.add("b.pcap", pcap(TUESDAY))
    tap.wait(6 * 3600)
    assert (tap.names(), tap.signed) == (["a.pcap", "b.pcap"], [])
    tap.up = True
    tap.wait()
    assert (tap.names(), tap.signed) == ([], [("east", MONDAY)])


def test_a_restart_sends_only_what_changed_and_still_signs_off(tap):
    tap.add("a.pcap", pcap(MONDAY))
    tap.add("reused.pcap", pcap(MONDAY, 5))
    tap.wait()
    tap.add("reused.pcap", pcap(TUESDAY, 5))
    tap.sent.clear()
    tap.restart()
    tap.wait()
    assert (tap.sent, tap.signed) == ([("reused.pcap", 5)], [("east", MONDAY)])
    tap.config = ClientConfig((), "", "another cluster")
    tap.restart()
    tap.wait()
    assert len(tap.sent) == 3


def test_a_day_is_signed_off_as_soon_as_the_open_file_starts_in_the_next(tap):
    tap.add("a.pcap", pcap(MONDAY))
    with tap.open("b.pcap", b"") as file:
        tap.wait()
        assert tap.signed == []
        file.write(pcap(TUESDAY)[:-9])
        tap.wait()
        assert tap.signed == [("east", MONDAY)]


def test_a_day_is_not_signed_off_before_it_ends_nor_on_a_wrong_clocks_word(tap):
    tap.add("a.pcap", pcap(TUESDAY))
    tap.add("stray.pcap", pcap("2040-01-01"))
    tap.wait(3600)
    tap.now_s = start_s(WEDNESDAY)
    tap.wait(watch.IDLE_S - 10)
    assert tap.signed == []
    tap.wait(100)
    assert tap.signed == [("east", TUESDAY)]


def test_a_refused_file_is_kept_and_holds_back_only_its_own_days(tap):
    tap.restart(remove_sent=True)
    tap.now_s = start_s(TUESDAY) - 100
    tap.add("bad.pcap", Traffic(MONDAY).corrupt())
    tap.now_s = start_s(WEDNESDAY) + 100
    for day in (MONDAY, TUESDAY, WEDNESDAY):
        tap.add(f"{day}.pcap", pcap(day))
    tap.wait(1000)
    assert (tap.names(), len(tap.errors), tap.signed) == (["bad.pcap"], 1, [("east", TUESDAY)])


def test_only_the_compressed_file_is_sent(tap):
    tap.add("a.pcap", pcap(TUESDAY))
    with tap.open("a.pcap.gz", b"") as file:
        tap.wait(60)
        file.write(gzip.compress(pcap(TUESDAY)))
    (tap.folder / "a.pcap").unlink()
    tap.wait()
    assert tap.sent == [("a.pcap.gz", 20)]


def test_another_users_files_are_sent_by_rotation_but_never_removed(tap, monkeypatch):
    monkeypatch.setattr(tapfiles, "is_being_written", lambda _: None)
    tap.restart(remove_sent=True)
    tap.add("a.pcap", pcap(TUESDAY))
    tap.add("b.pcap", pcap(TUESDAY, 5))
    tap.wait()
    assert (tap.sent, tap.names()) == ([("a.pcap", 20)], ["a.pcap", "b.pcap"])
    (error,) = tap.errors
    assert isinstance(error, HypersumError) and "run as the file's owner" in str(error)


def test_a_name_reused_at_the_moment_of_removal_loses_nothing(tmp_path, monkeypatch):
    path = write(tmp_path / "east/a.pcap", b"sent")
    stamp, rename = Stamp.of(path.stat()), type(path).rename

    def reuse_then_rename(self, target):
        path.write_bytes(b"new packets")
        return rename(self, target)

    monkeypatch.setattr(type(path), "rename", reuse_then_rename)
    assert not tapfiles.remove_sent(path, stamp)
    assert [kept.read_bytes() for kept in path.parent.glob("*.pcap")] == [b"new packets"]


def test_a_watcher_that_cannot_keep_notes_still_works(tap, tmp_path, monkeypatch):
    monkeypatch.setenv("XDG_STATE_HOME", str(write(tmp_path / "not a folder", b"")))
    tap.restart(remove_sent=True)
    tap.add("a.pcap", pcap(MONDAY))
    tap.add("b.pcap", pcap(TUESDAY))
    tap.wait()
    assert (tap.names(), tap.signed) == ([], [("east", MONDAY)])


def test_a_folder_that_goes_missing_is_waited_for(tap):
    tap.folder.rmdir()
    tap.wait()
    tap.add("a.pcap", pcap(TUESDAY))
    tap.wait()
    assert tap.sent == [("a.pcap", 20)]
