"""A disk's blobs: what is set aside, and what is never deleted."""

import errno
import math
import os

import pytest

from hypersum.errors import Corrupt
from hypersum.store.blobs import Blobs, new_owner
from tests.client.commands import write

DAY = "2027-01-04"


def test_tidying_spares_a_users_own_files(tmp_path):
    own = [write(tmp_path / folder / "letter.txt", b"Dear") for folder in ("drafts", "quarantine")]
    blobs = Blobs(tmp_path)
    with blobs.draft() as left_by_a_crash:
        left_by_a_crash.write(b"half")
        blobs.prepare()
        blobs.empty_quarantine(math.inf)
        assert sorted(path for path in tmp_path.rglob("*") if path.is_file()) == own


def test_a_blob_on_a_bad_sector_is_set_aside(tmp_path, monkeypatch):
    def failing_read(*_):
        raise OSError(errno.EIO, "Input/output error")

    blobs, name = Blobs(tmp_path), f"{DAY}/{new_owner(0)}.tile"
    blobs.prepare()
    blobs.put(name, b"cells")
    monkeypatch.setattr(os, "preadv", failing_read)
    with pytest.raises(Corrupt):
        blobs.verify(name)
    assert (blobs.inventory(DAY), blobs.damaged) == ({}, 1)
    blobs.empty_quarantine(math.inf)
    assert not any((tmp_path / "quarantine").iterdir())


def test_a_start_drops_partials_since_they_were_never_synced(tmp_path):
    (blobs := Blobs(tmp_path)).prepare()
    tile, partial = (f"{DAY}/{new_owner(1)}.{kind}-00ff-0" for kind in ("tile", "partial"))
    blobs.put(tile, b"cells")
    blobs.put(partial, b"cells", synced=False)
    (again := Blobs(tmp_path)).prepare()
    assert again.inventory(DAY) == {tile: again.used_bytes}
