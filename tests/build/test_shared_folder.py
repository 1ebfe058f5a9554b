"""A folder may hold both the captures and the store that `build` makes of them."""

import pytest

from hypersum.build import build
from tests.client.commands import Traffic, cells_of, write

DAY = "2027-01-04"
FIRST, SECOND = Traffic(DAY, 300), Traffic(DAY, 200, seed=1)


@pytest.mark.parametrize("folder", ["drafts", "drafts/west", "blobs", "blobs/west"])
def test_captures_are_counted_in_folders_that_the_store_uses_too(tmp_path, folder):
    write(tmp_path / "east/a.pcap", FIRST.pcap())
    build([tmp_path], tmp_path)
    write(tmp_path / folder / "b.pcap", SECOND.pcap())
    write(tmp_path / "drafts/left.hypersum-draft", Traffic(DAY, 100, seed=2).pcap())
    skipped = build([tmp_path], tmp_path).skipped
    assert cells_of(tmp_path, DAY) == FIRST.cells() + SECOND.cells()
    assert {path.name for path, _ in skipped} <= {"lock"}
