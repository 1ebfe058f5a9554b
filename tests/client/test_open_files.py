"""Only what an open file's writer has got past is sent: no older capture's end, and no reserved room."""

# ruff: noqa: F811 (the fixture `tap` is imported)

import gzip
import os
import threading
from collections import Counter
from contextlib import ExitStack
from types import SimpleNamespace

import pytest

from hypersum.tap import sending
from hypersum.tap.disk import facts, writers
from hypersum.tap.pipes import Pipes
from tests.client.commands import run, write
from tests.client.spools import NotingCluster, pretend_hidden_writers, pretend_mounted
from tests.support.client import watcher as stepped
from tests.support.client.live import Capture, tap  # noqa: F401


@pytest.fixture(params=["visible", "hidden"])
def writer(request, monkeypatch, tmp_path):
    if request.param == "hidden":
        pretend_hidden_writers(monkeypatch, tmp_path / "east")
    return request.param


def test_a_rotation_of_many_files_lists_the_processes_descriptors_once(tap, monkeypatch):
    def noting(path=".", usual=os.scandir):
        listed.append(str(path))
        return usual(path)

    listed, captures = [], [Capture(tap.noon_s, seed=seed) for seed in range(8)]
    monkeypatch.setattr(os, "scandir", noting)
    with ExitStack() as stack:
        for number, capture in enumerate(captures):
            stack.enter_context((tap.folder / f"{number}.pcap").open("wb", 0)).write(capture.data())
        tap.wait(10, steps=10)
        assert listed.count(f"/proc/{os.getpid()}/fd") == 1
        assert tap.cells() == sum((capture.cells() for capture in captures), Counter())


@pytest.mark.parametrize("size", [0, 24])
def test_a_silent_links_new_file_is_not_said_to_be_written_in_place(tmp_path, monkeypatch, size):
    spool = stepped.Tap(tmp_path / "east")
    pretend_hidden_writers(monkeypatch, spool.folder)
    with write(spool.folder / "a.pcap", Capture(10**9).data()[:size]).open("ab"):
        spool.wait(20)
    assert spool.notes == []


def test_a_file_that_was_only_guessed_to_be_closed_is_read_once_it_is_still(tap, monkeypatch):
    pretend_hidden_writers(monkeypatch, tap.folder)
    monkeypatch.setattr(writers, "is_refused_a_lease", lambda _: None)  # It is another user's.
    tap.remove_sent, capture, other = False, Capture(tap.noon_s), Capture(tap.noon_s, seed=1)
    tap.restart()
    for name, data, after_s in (
        ("a.pcap", capture.data(200), 20),
        ("b.pcap", other.data(), 21),
        ("a.pcap", capture.data(), 60),
    ):
        os.utime(write(tap.folder / name, data), (tap.noon_s + after_s,) * 2)
        tap.watcher.scan()
    tap.wait(20, steps=20)
    assert tap.cells() == capture.cells() + other.cells()


@pytest.mark.parametrize("restart", ["no", "with notes", "without notes"])
def test_a_capture_that_is_copied_over_another_in_place_is_never_joined_to_it(tap, writer, restart):
    tap.remove_sent = False
    tap.restart()
    old, new = Capture(tap.noon_s), Capture(tap.noon_s + 600)  # Their records have the same offsets.
    tap.follow(old, [600])
    tap.close()
    tap.wait()
    tap.file = (tap.folder / "a.pcap").open("r+b", buffering=0)
    for count in 200, 400:
        tap.grow(new.data(count))
        {"no": tap.names, "with notes": tap.restart, "without notes": tap.lose_notes}[restart]()
        tap.wait(2 * facts.IDLE_S)
    tap.grow(new.data())
    tap.close()
    tap.wait()
    assert tap.cells() == old.cells() + new.cells()


@pytest.mark.parametrize("spare", [0, 2**20])
@pytest.mark.usefixtures("as_if_rotated")
def test_reserved_zeros_never_finish_a_record(tap, writer, spare):
    capture = Capture(tap.noon_s)
    capture.packets[-1] = (capture.packets[-1][0], capture.packets[-1][1] + b"payload")
    tap.wait()
    tap.open("a.pcap")
    os.posix_fallocate(tap.file.fileno(), 0, len(capture.data()) + spare)
    tap.grow(capture.data()[:-3])
    tap.wait()
    assert tap.link.sent == [("a.pcap", 0, 599)]
    tap.grow(capture.data())
    tap.file.truncate()
    tap.close()
    tap.wait()
    assert (tap.names(), tap.cells()) == ([], capture.cells())


@pytest.mark.usefixtures("as_if_rotated")
def test_a_writer_that_fills_its_room_between_two_reads_leaves_no_hole(tap, writer, monkeypatch):
    capture, pread = Capture(tap.noon_s), os.pread
    capture.packets = [(second, frame.ljust(1000, b"U")[:1000]) for second, frame in capture.packets]
    data = capture.data()

    def read_and_then_write(descriptor, size, offset):
        chunk = pread(descriptor, size, offset)
        if offset == 0 and size > 2**16:
            tap.grow(data)
        return chunk

    tap.wait()
    tap.open("a.pcap")
    os.posix_fallocate(tap.file.fileno(), 0, len(data) + 2**20)
    tap.grow(data[: 2**17 - 3])  # The first read ends within the same record.
    with monkeypatch.context() as patch:
        patch.setattr(os, "pread", read_and_then_write)
        tap.wait()
    assert tap.file.tell() == len(data)
    tap.file.truncate()
    tap.close()
    tap.wait()
    assert (tap.names(), tap.cells().total()) == ([], 600)


def test_a_hidden_writers_last_packet_is_sent_though_it_ends_in_zeros(tap, monkeypatch):
    pretend_hidden_writers(monkeypatch, tap.folder)
    capture = Capture(tap.noon_s)
    capture.packets = [(second, frame + bytes(6)) for second, frame in capture.packets]
    tap.wait()
    tap.follow(capture, [200, 400])
    assert tap.cells() == Counter(capture.keys[:400])


@pytest.mark.parametrize("size", [20, 600], ids=["tiny", "larger"])
def test_send_never_joins_a_capture_to_the_one_that_it_overwrites(tmp_path, size):
    old, new, cluster = Capture(10**9, size), Capture(10**9 + 600, size), NotingCluster()
    paths = [write(tmp_path / "east/a.pcap", old.data()), write(tmp_path / "east/b.pcap", old.data(3))]
    with paths[0].open("r+b", buffering=0) as file:
        file.write(new.data(10))
        result = sending.send(sending.Sender(cluster), paths)
    assert dict(cluster.sent) == {"b.pcap": 3} and "written in place" in str(result.failures)


@pytest.mark.parametrize("size", [20, 600], ids=["tiny", "larger"])
def test_send_stops_where_the_writer_stands_in_reserved_room(tmp_path, size):
    capture, cluster = Capture(10**9, size), NotingCluster()
    capture.packets[10] = (10**9 + 1, capture.packets[10][1] + b"payload")
    path = write(tmp_path / "east/a.pcap", bytes(len(capture.data())))
    with path.open("r+b", buffering=0) as file:
        file.write(capture.data(11)[:-3])
        sending.send(sending.Sender(cluster), [path])
    assert cluster.sent == [("a.pcap", 10)]


def test_send_refuses_a_file_that_a_hidden_writer_changes_in_place(tmp_path, monkeypatch):
    path, cluster = write(tmp_path / "east/a.pcap", Capture(10**9).data()), NotingCluster()
    pretend_hidden_writers(monkeypatch, path.parent)
    watch, new = writers.Progress.watch, Capture(10**9 + 600)
    with path.open("r+b", buffering=0) as file:
        file.write(new.data(200))
        monkeypatch.setattr(writers, "STILL_S", 1e6)

        def write_on(progress):
            file.write(new.data(400)[file.tell() :])
            os.utime(path, ns=(0, path.stat().st_mtime_ns + 1))
            monkeypatch.setattr(writers, "STILL_S", 0.1)
            return watch(progress)

        monkeypatch.setattr(writers.Progress, "watch", write_on)
        result = sending.send(sending.Sender(cluster), [path])
    assert cluster.sent == [] and "written in place" in str(result.failures)


def test_a_pipe_that_does_not_block_is_read_to_its_end(tmp_path):
    reading, writing = os.pipe2(os.O_NONBLOCK)
    with open(reading, "rb", 0) as pipe, open(writing, "wb", 0) as feed:  # noqa: PTH123
        threading.Timer(0.2, lambda: (feed.write(b"late"), feed.close())).start()
        assert list(Pipes().chunks(pipe, print)) == [b"late"]


@pytest.mark.parametrize("offset", [0, 24])
def test_packets_beyond_a_still_writers_offset_get_their_file_refused(tmp_path, offset):
    path, cluster = write(tmp_path / "east/a.pcap", b""), NotingCluster()
    with path.open("r+b", buffering=0) as file:
        os.pwrite(file.fileno(), Capture(10**9).data(), 0)
        file.seek(offset)
        os.utime(path, (10**9, 10**9))
        result = sending.send(sending.Sender(cluster), [path])
        built = run("build", path.parent, "--out", tmp_path / "store", "--jobs", 1, code=1)
    assert cluster.sent == [] and "written in place" in str(result.failures)
    assert "a.pcap" in built.err and "once it is closed" in built.err


def test_a_file_whose_writer_has_no_offset_waits_aloud_until_it_grows(tap):
    capture = Capture(tap.noon_s)
    tap.open("a.pcap")
    os.pwrite(tap.file.fileno(), capture.data(200), 0)
    tap.wait()
    assert tap.link.sent == [] and any("it waits to grow" in note for note in tap.notes)
    os.pwrite(tap.file.fileno(), capture.data(), 0)
    tap.wait()
    assert tap.cells() == capture.cells()


def test_a_small_compressed_file_that_stays_open_is_sent_whole(tap):
    capture = Capture(tap.noon_s, 5)
    tap.open("a.pcap.gz")
    tap.grow(gzip.compress(capture.data()))
    tap.wait(3 * facts.IDLE_S, steps=20)
    assert (tap.link.sent, tap.cells()) == ([("a.pcap.gz", 0, 5)], capture.cells())


def test_a_size_that_a_file_system_has_cached_is_fetched_afresh(tmp_path, monkeypatch):
    def statx(_, __, flags, *___):
        if flags & 0x2000:  # AT_STATX_FORCE_SYNC
            path.write_bytes(capture.data())
            os.utime(path, (10**9, 10**9))

    capture = Capture(10**9)
    path = write(tmp_path / "east/a.pcap", capture.data(200))
    pretend_mounted(monkeypatch, path.parent, "fuse.bindfs")
    monkeypatch.setattr(writers.ctypes, "CDLL", lambda _: SimpleNamespace(statx=statx))
    with path.open("rb") as file:
        assert writers.State.of(file.fileno()).size == len(capture.data())
