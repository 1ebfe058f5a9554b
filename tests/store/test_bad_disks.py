"""Blobs on a disk that is slow, refuses, loses its folders or has rotted under the page cache."""

import errno
import fcntl
import math
import os
import shutil
import threading
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path
from unittest.mock import Mock

import pytest

from hypersum.errors import Corrupt
from hypersum.store import calls
from hypersum.store.blob_names import new_owner
from hypersum.store.blobs import Blobs
from hypersum.store.direct import aligned
from hypersum.store.payload import DIRECT_BYTES

DAY = "2027-01-04"
NAME = f"{DAY}/{new_owner(0)}.tile"


@pytest.fixture
def blobs(tmp_path):
    (blobs := Blobs(tmp_path)).prepare()
    return blobs


def failing(number):
    def call(*_, **__):
        raise OSError(number, os.strerror(number))

    return call


class Slow:
    """Holds up a function of `os` until `go` is set."""

    def __init__(self, monkeypatch, name):
        self.begun, self.go, self._function = threading.Event(), threading.Event(), getattr(os, name)
        monkeypatch.setattr(os, name, self)

    def __call__(self, descriptor, *given):
        self.descriptor = descriptor
        self.begun.set()
        assert self.go.wait(60)
        return self._function(descriptor, *given)


def test_a_file_that_is_closed_during_a_read_keeps_its_number_until_the_read_ends(blobs, monkeypatch):
    blobs.put(NAME, data := os.urandom(DIRECT_BYTES))
    slow = Slow(monkeypatch, "preadv")
    with ThreadPoolExecutor() as threads:
        with blobs.open(NAME) as payload:
            reading = threads.submit(payload.direct, 0, len(data))
            assert slow.begun.wait(60)
        with (blobs.root / "next").open("wb") as other:
            number = other.fileno()
            slow.go.set()
            reading.exception()
    assert number != slow.descriptor and reading.result() == data
    assert not Path(f"/proc/self/fd/{slow.descriptor}").resolve().is_relative_to(blobs.root)


def test_a_draft_that_is_closed_during_a_write_writes_into_no_other_file(blobs, monkeypatch):
    slow = Slow(monkeypatch, "pwrite")
    with ThreadPoolExecutor() as threads:
        with blobs.draft() as draft:
            writing = threads.submit(draft.write_direct, aligned(4096))
            assert slow.begun.wait(60)
        with (blobs.root / "next").open("wb"):
            slow.go.set()
            writing.exception()
    assert not (blobs.root / "next").stat().st_size
    assert not any((blobs.root / "drafts").iterdir()) and not blobs.claims.held_bytes


def test_a_disk_is_hung_only_while_a_call_has_lasted_too_long(blobs, monkeypatch):
    slow = Slow(monkeypatch, "fsync")
    with ThreadPoolExecutor() as threads:
        putting = threads.submit(blobs.put, NAME, b"cells")
        assert slow.begun.wait(60)
        monkeypatch.setattr(calls, "HUNG_S", 3600)
        soon = blobs.is_hung
        monkeypatch.setattr(calls, "HUNG_S", 0)
        later = blobs.is_hung
        slow.go.set()
        putting.result()
    assert (soon, later, blobs.is_hung) == (False, True, False)


def test_the_probe_fails_while_syncs_do_and_leaves_nothing(blobs, monkeypatch):
    with monkeypatch.context() as patch, pytest.raises(OSError, match="Input/output"):
        patch.setattr(os, "fsync", failing(errno.EIO))
        blobs.probe()
    blobs.probe()
    assert not [path for path in blobs.root.rglob("*") if path.is_file()]


def test_a_blob_whose_name_could_not_be_synced_is_no_copy(blobs, monkeypatch):
    def sync(descriptor):
        if Path(f"/proc/self/fd/{descriptor}").readlink().name == DAY:
            failing(errno.EIO)()

    blobs.put(older := f"{DAY}/{new_owner(0)}.tile", b"cells")
    monkeypatch.setattr(os, "fsync", sync)
    for write in (
        lambda: blobs.put(NAME, b"cells"),
        lambda: blobs.put_all({NAME: b"", older: b"cells"}, "round"),
    ):
        with pytest.raises(OSError, match="Input/output"):
            write()
        assert blobs.inventory(DAY) == {older: blobs.used_bytes}
    with pytest.raises(OSError, match="Input/output"):
        blobs.probe()


def test_damage_under_the_page_cache_is_found(blobs, monkeypatch):
    def read(descriptor, buffers, offset, preadv=os.preadv):
        count = preadv(descriptor, buffers, offset)
        buffers[0][0] ^= descriptor in direct
        return count

    def control(descriptor, command, flags=0):
        if command == fcntl.F_SETFL:
            (direct.add if flags & os.O_DIRECT else direct.discard)(descriptor)
        return 0

    direct = set()
    blobs.put(NAME, b"cells")
    blobs.verify(NAME, from_disk=True)
    monkeypatch.setattr(os, "preadv", read)
    monkeypatch.setattr(fcntl, "fcntl", control)
    blobs.verify(NAME)
    with pytest.raises(Corrupt):
        blobs.verify(NAME, from_disk=True)


@pytest.mark.parametrize("size", [0, 1, 4072, 4080, 4096, 2**20, 2**20 + 4090])
def test_a_sound_blob_passes_from_the_disk_wherever_its_trailer_falls(blobs, size):
    blobs.put(NAME, os.urandom(size))
    assert blobs.is_sound(NAME, from_disk=True)


@pytest.mark.parametrize(
    ("owner", "function", "number"),
    [(Path, "open", errno.EACCES), (os, "pread", errno.EIO), (os, "pread", errno.EUCLEAN)],
    ids=["wrong owner", "bad sector", "damaged file system"],
)
def test_a_blob_that_cannot_be_read_is_no_copy_but_is_kept(blobs, monkeypatch, owner, function, number):
    blobs.put(NAME, b"cells")
    with monkeypatch.context() as patch:
        patch.setattr(owner, function, failing(number))
        for _ in range(2):
            with pytest.raises(Corrupt, match="can't be read"):
                blobs.verify(NAME)
    assert (blobs.inventory(DAY), blobs.damaged) == ({}, 1)
    blobs.verify(NAME)
    assert NAME in blobs.inventory(DAY)


def test_a_sound_blob_that_was_misread_comes_back_from_the_quarantine(blobs, monkeypatch):
    blobs.put(NAME, b"cells")
    with monkeypatch.context() as patch:
        patch.setattr(os, "pread", lambda _, size, __: bytes(size))
        with pytest.raises(Corrupt):
            blobs.verify(NAME)
    blobs.empty_quarantine(math.inf)
    assert blobs.is_sound(NAME) and blobs.inventory(DAY) == {NAME: blobs.used_bytes}


def test_a_quarantined_blob_is_not_deleted_for_lack_of_a_descriptor_to_read_it(blobs, monkeypatch):
    blobs.put(NAME, b"cells")
    with monkeypatch.context() as patch:
        patch.setattr(os, "pread", lambda _, size, __: bytes(size))
        with pytest.raises(Corrupt):
            blobs.verify(NAME)
        patch.setattr(blobs, "_open", Mock(side_effect=OSError(errno.EMFILE, "no descriptors")))
        with suppress(OSError):
            blobs.empty_quarantine(math.inf)
    blobs.empty_quarantine(math.inf)
    assert blobs.is_sound(NAME)


def test_the_journals_latest_rotten_blob_keeps_its_name_and_no_room(blobs):
    for commit in 9, 10:
        blobs.put(name := f"journal/{new_owner(commit)}.batch-1", b"changes")
        blobs.path(name).write_bytes(blobs.path(name).read_bytes().replace(b"changes", b"rotted!"))
        with pytest.raises(Corrupt):
            blobs.verify(name)
        for _ in range(2):
            blobs.empty_quarantine(math.inf)
            assert (blobs.quarantined_in("journal"), blobs.used_bytes) == ([name], 0)
    blobs.put(name, b"changes")
    blobs.empty_quarantine(0)
    assert not blobs.quarantined_in("journal")


def test_a_process_without_descriptors_blames_no_blob(blobs, monkeypatch):
    blobs.put(NAME, b"cells")
    monkeypatch.setattr(Path, "open", failing(errno.EMFILE))
    with pytest.raises(OSError, match="Too many"):
        blobs.verify(NAME)
    assert NAME in blobs.inventory(DAY) and not blobs.damaged


def test_folders_that_were_removed_are_made_again_and_their_bytes_are_free(blobs):
    blobs.put(f"{DAY}/{new_owner(0)}.tile", bytes(1000))
    for folder in "blobs", "drafts":
        shutil.rmtree(blobs.root / folder)
    blobs.put(NAME, b"cells")
    assert blobs.survey(None) == {NAME: blobs.used_bytes}


@pytest.mark.parametrize(
    ("folder", "number"),
    [("blobs", errno.EMFILE), ("blobs", errno.EACCES), ("blobs", errno.EIO), ("quarantine", errno.EMFILE)],
)
def test_a_disk_that_cannot_be_listed_does_not_pass_for_an_empty_one(blobs, monkeypatch, folder, number):
    def refusing(real):
        return lambda path: failing(number)() if Path(path).name == folder else real(path)

    for name in NAME, (spoiled := f"{DAY}/{new_owner(0)}.tile"):
        blobs.put(name, b"cells")
    blobs.path(spoiled).write_bytes(blobs.path(spoiled).read_bytes()[::-1])
    with pytest.raises(Corrupt):
        blobs.verify(spoiled)
    before = blobs.used_bytes
    for function in "listdir", "scandir":
        monkeypatch.setattr(os, function, refusing(getattr(os, function)))
    with pytest.raises(OSError, match=os.strerror(number)):
        blobs.survey(None)
    assert blobs.used_bytes == before
