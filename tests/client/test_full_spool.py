"""A spool that has filled gets its room back once the cluster has its files."""

# ruff: noqa: F811 (the fixture `spool` is imported)

import errno
import os
from pathlib import Path
from types import SimpleNamespace

import pytest

from hypersum.deploy.pauses import Moment, write_pause
from hypersum.errors import HypersumError
from hypersum.periods import DAY_S, start_s
from hypersum.tap.disk import room
from hypersum.tap.disk.facts import IDLE_S, Stamp
from hypersum.tap.keeping import SILENT_S
from hypersum.tap.removal import remove_sent
from tests.client.commands import run, write
from tests.support.client.rotations import bring, covering, spool  # noqa: F401
from tests.support.client.watcher import MONDAY


def is_full_beyond(monkeypatch, spool, size):
    def refuses(_):
        return sum((spool.folder / name).stat().st_size for name in spool.names()) >= size

    monkeypatch.setattr(room, "refuses_a_file", refuses)


def test_the_latest_file_goes_from_a_full_disk_but_only_once_it_is_closed_and_acknowledged(
    spool, monkeypatch
):
    is_full_beyond(monkeypatch, spool, 1)
    spool.up = False
    bring(spool, "flood.pcap", -600, -500)
    spool.add("next.pcap", b"")
    assert spool.watcher.is_full("east")
    assert sum("disk is full" in note for note in spool.notes) == 1
    with (spool.folder / "flood.pcap").open("ab"):
        spool.up = True
        spool.wait()
        assert spool.names() == ["flood.pcap", "next.pcap"]
    spool.wait()
    assert "flood.pcap" not in spool.names() and not spool.watcher.is_full("east")


@pytest.mark.parametrize(("cut", "patience_s"), [(0, SILENT_S), (9, IDLE_S)])
def test_a_file_with_no_later_one_outlasts_a_disk_that_is_full_for_a_while(
    spool, monkeypatch, cut, patience_s
):
    spool.add("live.pcap", (data := covering(-600, -500))[: len(data) - cut])
    spool.wait(2 * SILENT_S)
    is_full_beyond(monkeypatch, spool, 1)
    spool.wait(patience_s - 10)
    assert spool.names() == ["live.pcap"]
    for _ in range(2):
        spool.wait(10)
    assert spool.names() == []


def test_the_latest_file_stays_if_the_earlier_ones_make_room(spool, monkeypatch):
    is_full_beyond(monkeypatch, spool, 2 * len(covering(-600, -500)) - 1000)
    spool.up = False
    bring(spool, "1.pcap", -600, -500)
    bring(spool, "2.pcap", -499, -400)
    assert spool.watcher.is_full("east")
    spool.up = True
    spool.wait()
    assert spool.names() == ["2.pcap"]


@pytest.mark.parametrize("obstacle", [None, "unconfirmed", "another link", "a reader"])
def test_a_sent_file_that_finds_no_room_for_a_new_name_is_emptied(tmp_path, monkeypatch, obstacle):
    def refuse(*_):
        raise OSError(errno.ENOSPC, os.strerror(errno.ENOSPC))

    (path := tmp_path / "a.pcap").write_bytes(data := covering(-600, -500))
    if obstacle == "another link":
        (tmp_path / "backup").hardlink_to(path)
    monkeypatch.setattr(Path, "rename", refuse)
    with (path if obstacle == "a reader" else Path(os.devnull)).open("rb"):
        if obstacle:
            with pytest.raises(HypersumError, match="No space"):
                remove_sent(path, Stamp.of(path.stat()), confirmed=obstacle != "unconfirmed")
        else:
            assert not remove_sent(path, Stamp.of(path.stat()))
    assert path.read_bytes() == (data if obstacle else b"")


@pytest.mark.parametrize("comes", ["first", "last"])
def test_readers_are_told_of_a_short_pause_of_the_recorder(tmp_path, comes):
    end_s, store = start_s(MONDAY) + DAY_S, tmp_path / "store"
    write(tmp_path / "east/1.pcap", covering(-3600, -500)[:-9])
    write(tmp_path / "east/2.pcap", covering(-498, -1))
    (pauses := tmp_path / "pauses/east").mkdir(parents=True)
    write_pause(pauses / "a.pcapng", Moment(end_s - 501, 50), Moment(end_s - 498, 9050))
    write_pause(pauses / "b.pcapng", Moment(end_s - 200, 50), Moment(end_s - 199, 57))
    write_pause(pauses / "none.pcapng", Moment(end_s - 100, 50), Moment(end_s - 99, 50))
    for folder in (pauses, tmp_path / "east", pauses)[comes == "last" :]:
        run("build", folder, "--out", store)
    told = run("top", MONDAY, "--hour", 23, "--store", store).err
    assert "may be incomplete" in told and "up to 9,007 packets between 23:51:39 and 23:56:42" in told


def test_a_disk_is_full_for_root_too_once_others_can_write_no_trial_file(tmp_path, monkeypatch):
    monkeypatch.setattr(os, "statvfs", lambda _: SimpleNamespace(f_blocks=2048, f_bavail=3, f_frsize=1024))
    assert room.is_full(tmp_path)
