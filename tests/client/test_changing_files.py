"""All that a watcher believes of a file comes from the reading that it sent, however the file changes."""

# ruff: noqa: F811 (the fixtures are imported)

import gzip
import os
import random
import struct
import threading
from contextlib import ExitStack

import pytest

from hypersum.errors import Unavailable
from hypersum.periods import DAY_S, start_s
from hypersum.tap import appends
from hypersum.tap.disk.facts import IDLE_S
from tests.capture import forms
from tests.support.client.live import Capture, tap  # noqa: F401
from tests.support.client.lost_files import capture_at, signs_monday_off, spool  # noqa: F401
from tests.support.client.watcher import MONDAY, TUESDAY


@pytest.fixture
def _small_appends(monkeypatch):
    monkeypatch.setattr(appends, "READ_BYTES", 1000)
    monkeypatch.setattr(appends, "APPEND_CONTENT_BYTES", 15_000)


def during_next_upload(link, change):
    """Make a change once the cluster has the bytes, and before the watcher hears of that."""

    def upload(*arguments, **options):
        del link.upload
        ack = link.upload(*arguments, **options)
        change()
        return ack

    link.upload = upload


@pytest.mark.usefixtures("as_if_rotated", "_small_appends")
def test_a_file_that_is_opened_between_its_last_appends_is_not_taken_for_finished(tap):
    capture = Capture(tap.noon_s, 1200)
    tap.follow(capture, [200])
    tap.grow(capture.data())
    tap.close()
    tap.restart()
    with ExitStack() as stack:
        during_next_upload(tap.link, lambda: stack.enter_context((tap.folder / "a.pcap").open("r+b")))
        tap.wait()
        assert tap.lines == [] and not tap.watcher._following.is_busy
    tap.wait(steps=20)
    assert (tap.names(), tap.cells()) == ([], capture.cells())


@pytest.mark.usefixtures("as_if_rotated")
def test_packets_that_fill_reserved_room_during_the_last_append_are_sent(tap):
    def fill():
        with (tap.folder / "a.pcap").open("r+b") as file:
            file.write(capture.data())

    tap.follow(capture := Capture(tap.noon_s), [200])
    tap.grow(capture.data(400))
    tap.file.truncate(len(capture.data()))
    tap.close()
    during_next_upload(tap.link, fill)
    tap.wait(10, steps=10)
    assert (tap.names(), tap.cells()) == ([], capture.cells())


def test_a_file_whose_name_is_used_again_during_its_last_append_holds_nothing(spool):
    capture = Capture(start_s(MONDAY) + 300, seed=1)
    with spool.open("east/b.pcap", capture.data(200)) as file:
        spool.wait()
        file.write(capture.data()[file.tell() :])
    during_next_upload(spool, lambda: spool.add("east/b.pcap", capture_at(MONDAY, 600)))
    spool.wait()
    assert signs_monday_off(spool), spool.notes


def test_a_longer_copy_that_takes_a_compressed_files_name_during_its_upload_is_still_owed(spool):
    capture = Capture(start_s(MONDAY) + 300, seed=1)

    def replace_it():
        spool.add("east/b.pcap.gz", gzip.compress(capture.data()))
        spool.up = False

    spool.add("east/early.pcap", capture.data(150))
    spool.wait()
    spool.add("east/b.pcap.gz", gzip.compress(capture.data(300))[:-8])
    during_next_upload(spool, replace_it)
    spool.wait()
    (spool.folder / "east/b.pcap.gz").unlink()
    spool.up = True
    assert not signs_monday_off(spool) and "b.pcap.gz was removed" in spool.notes[-1]


class FickleWriter:
    """Writes one capture, and closes, opens, renames and lengthens its file at any time."""

    def __init__(self, path, capture, draw):
        self.path, self.capture, self.draw, self.count = path, capture, draw, 200
        self.file = path.open("wb", buffering=0)
        self.file.write(capture.data(self.count))

    def act(self):
        if self.path.exists():
            self.draw.choice([self.write, self.write, self.close, self.close, self.open, self.reserve])()

    def write(self):
        was_closed, start = self.file.closed, len(self.capture.data(self.count))
        self.open()
        self.count = min(len(self.capture.packets), self.count + self.draw.choice([1, 50, 500]))
        self.file.seek(start)
        self.file.write(self.capture.data(self.count)[start:])
        if was_closed:
            self.close()

    def open(self):
        if self.file.closed:
            self.file = self.path.open("r+b", buffering=0)

    def close(self):
        self.file.close()

    def reserve(self):
        os.truncate(self.path, len(self.capture.data()))

    def rename(self):
        if self.path.exists():
            self.path = self.path.rename(self.path.with_stem(f"{self.path.stem}a"))


@pytest.mark.parametrize("seed", range(10))
@pytest.mark.usefixtures("as_if_rotated", "_small_appends")
def test_whenever_a_followed_file_changes_each_removed_packet_was_counted(tap, monkeypatch, seed):
    draw = random.Random(seed)
    writer = FickleWriter(tap.folder / "a.pcap", Capture(tap.noon_s, 3000, seed), draw)

    def with_changes(step):
        def changed(*arguments, **options):
            if draw.random() < 0.3:
                writer.act()
            result = step(*arguments, **options)
            if draw.random() < 0.3:
                writer.act()
            return result

        return changed

    tap.wait()
    with monkeypatch.context() as patch:
        for owner, name in (appends.Chain, "cut"), (appends._Cut, "finish"), (appends.Chain, "advance"):
            patch.setattr(owner, name, with_changes(getattr(owner, name)))
        for _ in range(12):
            draw.choice([writer.act] * 4 + [writer.rename, tap.restart])()
            tap.link.after = Unavailable("no reply") if draw.random() < 0.1 else None
            tap.wait(draw.choice([0.1, 0.1, 4]), steps=2)
    writer.close()
    tap.link.after = None
    tap.wait(IDLE_S, steps=40)
    assert (tap.names(), tap.cells()) == ([], writer.capture.cells(writer.count))


@pytest.mark.parametrize("waits_in", ["upload", "sign_off"])
def test_a_ring_file_that_comes_and_goes_while_the_cluster_is_silent_holds_its_day(
    spool, monkeypatch, waits_in
):
    scans, scan = threading.Semaphore(0), spool.watcher.scan
    monkeypatch.setattr(spool.watcher, "scan", lambda **how: (scan(**how), scans.release()))

    def silent(*arguments, **options):
        delattr(spool, waits_in)
        spool.add("east/ring.pcap", capture_at(TUESDAY, 300))
        while scans.acquire(blocking=False):
            pass
        assert scans.acquire(timeout=30) and scans.acquire(timeout=30)
        (spool.folder / "east/ring.pcap").unlink()
        return getattr(spool, waits_in)(*arguments, **options)

    setattr(spool, waits_in, silent)
    with spool.open("east/b.pcap", capture_at(TUESDAY, 0)):
        spool.wait(3 * IDLE_S)
    spool.wait(2 * DAY_S)
    assert spool.signed == [("east", MONDAY)] and "ring.pcap was removed" in spool.notes[-1]


def test_reserved_room_that_is_filled_after_it_was_sent_is_owed_again(spool):
    capture = Capture(start_s(MONDAY) + 300, seed=1)
    spool.add("east/b.pcap", capture.data(200).ljust(len(capture.data()), b"\0"))
    spool.wait()
    spool.up = False
    spool.add("east/b.pcap", capture.data())
    spool.wait()
    (spool.folder / "east/b.pcap").unlink()
    spool.up = True
    assert not signs_monday_off(spool) and "b.pcap was removed" in spool.notes[-1]
    spool.add("east/found.pcap", capture.data())
    assert signs_monday_off(spool)


@pytest.mark.parametrize("is_seen_away", [False, True])
@pytest.mark.parametrize("count", [80, 600])
def test_a_short_file_that_is_moved_away_is_sent_to_its_end(spool, tmp_path, count, is_seen_away):
    capture = Capture(start_s(MONDAY) + 300, seed=1)
    with spool.open("east/b.pcap", capture.data(50)) as file:
        spool.wait()
        (spool.folder / "east/b.pcap").rename(tmp_path / "b.pcap")
        if is_seen_away:
            spool.wait(0)
        file.write(capture.data(count)[file.tell() :])
    spool.wait(0)
    assert signs_monday_off(spool) and ("b.pcap", count) in spool.sent


@pytest.mark.usefixtures("as_if_rotated")
def test_a_followed_file_that_ends_with_a_packet_of_no_wire_length_is_refused_and_kept(tap):
    tap.follow(Capture(tap.noon_s), [200])
    frame = forms.ethernet(forms.ip("10.0.0.1", "10.0.0.2", b"x" * 1000))[:70]
    tap.file.write(struct.pack("<4I", tap.noon_s + 30, 0, len(frame), 0) + frame)
    tap.close()
    tap.wait(10, steps=10)
    assert tap.names() == ["a.pcap"] and "wire length of 0" in str(tap.lines[-1])


def test_a_short_followed_file_that_is_moved_just_after_its_close_is_sent_to_its_end(spool, tmp_path):
    capture = Capture(start_s(MONDAY) + 300, seed=1)
    with spool.open("east/b.pcap", capture.data(50)) as file:
        spool.wait()
        file.write(capture.data()[file.tell() :])
    spool.wait(0)
    (spool.folder / "east/b.pcap").rename(tmp_path / "b.pcap")
    assert signs_monday_off(spool) and ("b.pcap", 600) in spool.sent


def test_reserved_room_that_is_filled_during_its_upload_stays_owed(spool, monkeypatch):
    capture, upload = Capture(start_s(MONDAY) + 300, seed=1), spool.upload
    is_read, is_seen = threading.Event(), threading.Event()

    def upload_slowly(*args, **options):
        ack = upload(*args, **options)
        if ack.file == "b.pcap":
            is_read.set()
            while not is_seen.wait(0.01):
                spool.now_s += 0.1  # Or the watcher's next scan would never be due.
        return ack

    monkeypatch.setattr(spool, "upload", upload_slowly)
    spool.add("east/b.pcap", capture.data(200).ljust(len(capture.data()), b"\0"))
    while not is_read.is_set():
        spool.wait(1)
    spool.up = False
    spool.add("east/b.pcap", capture.data())
    spool.watcher.step()
    is_seen.set()
    spool.wait()
    (spool.folder / "east/b.pcap").unlink()
    monkeypatch.setattr(spool, "upload", upload)
    spool.up = True
    assert not signs_monday_off(spool) and "b.pcap was removed" in spool.notes[-1]
    spool.add("east/found.pcap", capture.data())
    assert signs_monday_off(spool)
