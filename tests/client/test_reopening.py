"""Where closed files have grown, as under a file server, a file before a pause may be a silent writer's."""

# ruff: noqa: F811 (the fixture `spool` is imported)

import os
import shutil

import pytest

from hypersum.periods import DAY_S
from hypersum.tap import keeping
from hypersum.tap.disk import writers
from tests.support.client.rotations import MIDNIGHT_S, bring, covering, spool  # noqa: F401


def serve(spool, name, data):
    """As a file server does, which opens a file for each write and never makes it anew."""
    with (path := spool.folder / name).open("r+b") as file:
        file.write(data[file.seek(0, os.SEEK_END) :])
    os.utime(path, (spool.now_s, spool.now_s))
    spool.wait()


def fall_silent(spool):
    """A writer has got to about second 300. Return all that it will write."""
    data, spool.now_s = covering(0, 600), MIDNIGHT_S + 305
    spool.add("first.pcap", data[: len(data) // 4])
    spool.watcher.step()
    serve(spool, "first.pcap", data[: len(data) // 2])
    return data


@pytest.mark.parametrize("restarts", [False, True])
def test_a_silent_writer_loses_nothing_when_a_second_writer_begins(spool, restarts):
    data = fall_silent(spool)
    if restarts:
        spool.restart(remove_sent=True)
    for number in range(3):
        bring(spool, f"second-{number}.pcap", 310 + 50 * number, 360 + 50 * number)
    assert spool.names() == ["first.pcap", "second-2.pcap"]
    spool.now_s += 300
    serve(spool, "first.pcap", data)
    assert spool.sent[-1] == ("first.pcap", 120)


def test_its_file_stays_however_long_it_is_silent(spool):
    fall_silent(spool)
    bring(spool, "second.pcap", 310, 600)
    spool.wait(30 * DAY_S)
    assert spool.names() == ["first.pcap", "second.pcap"]


@pytest.mark.parametrize("lack", ["room", "files"])
def test_only_so_many_stay(spool, monkeypatch, lack):
    size, usage = len(fall_silent(spool)), shutil.disk_usage(spool.folder)
    if lack == "room":
        monkeypatch.setattr(shutil, "disk_usage", lambda _: usage._replace(free=19 * size))
    else:
        monkeypatch.setattr(keeping, "MOST_FILES", 2)
    for number in range(1, 5):
        bring(spool, f"{number}.pcap", 400 * number, 400 * number + 300)
    assert spool.names() == ["2.pcap", "3.pcap", "4.pcap"]


def test_a_week_without_a_sign_ends_it_for_later_files(spool):
    fall_silent(spool)
    for number in 0, 1:
        bring(spool, f"{number}.pcap", 8 * DAY_S + 400 * number, 8 * DAY_S + 400 * number + 300)
    assert spool.names() == ["1.pcap", "first.pcap"]


def test_a_local_writers_last_bytes_amid_a_scan_are_no_sign(spool, monkeypatch):
    def close_and_ask(path):
        if not file.closed:
            file.write(data[len(data) // 2 :])
            file.close()
        return ask(path)

    data, ask = covering(0, 300), writers.is_being_written
    monkeypatch.setattr(writers, "is_being_written", close_and_ask)
    with spool.open("a.pcap", data[: len(data) // 2]) as file:
        spool.watcher.step()
    os.utime(spool.folder / "a.pcap", (MIDNIGHT_S + 300,) * 2)
    bring(spool, "b.pcap", 310, 600)
    assert spool.names() == ["b.pcap"]
