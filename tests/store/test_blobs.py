"""A disk's blobs: what is set aside, and what is never deleted."""

import math

import pytest

from hypersum.errors import Corrupt
from hypersum.store.blob_names import new_owner
from hypersum.store.blobs import Blobs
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


def test_a_damaged_blob_is_set_aside_and_takes_room_until_it_goes(tmp_path):
    blobs, name = Blobs(tmp_path), f"{DAY}/{new_owner(0)}.tile"
    blobs.prepare()
    blobs.put(name, b"cells")
    blobs.path(name).write_bytes(damaged := b"C" + blobs.path(name).read_bytes()[1:])
    with pytest.raises(Corrupt):
        blobs.verify(name)
    assert (blobs.inventory(DAY), blobs.damaged, blobs.used_bytes) == ({}, 1, len(damaged))
    blobs.empty_quarantine(math.inf)
    assert not any((tmp_path / "quarantine").iterdir()) and not blobs.used_bytes


def test_a_start_drops_partials_since_they_were_never_synced(tmp_path):
    (blobs := Blobs(tmp_path)).prepare()
    tile, partial = (f"{DAY}/{new_owner(1)}.{kind}-00ff-0" for kind in ("tile", "partial"))
    blobs.put(tile, b"cells")
    blobs.put(partial, b"cells", synced=False)
    (again := Blobs(tmp_path)).prepare()
    assert again.inventory(DAY) == {tile: again.used_bytes}
