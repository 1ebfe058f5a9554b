"""A spool that has filled gets its room back once the cluster has its files."""

# ruff: noqa: F811 (the fixture `spool` is imported)

import errno
import os
from pathlib import Path

import pytest

from hypersum.errors import HypersumError
from hypersum.tap.disk import room
from hypersum.tap.disk.facts import Stamp
from hypersum.tap.removal import remove_sent
from tests.support.client.rotations import bring, covering, spool  # noqa: F401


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
    assert spool.names() == ["flood.pcap"] and spool.watcher.is_full("east")
    assert sum("disk is full" in note for note in spool.notes) == 1
    with (spool.folder / "flood.pcap").open("ab"):
        spool.up = True
        spool.wait()
        assert spool.names() == ["flood.pcap"]
    spool.wait()
    assert spool.names() == [] and not spool.watcher.is_full("east")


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
