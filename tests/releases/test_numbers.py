"""An earlier release would drop what it doesn't know, so it must see a newer number and stop."""

from pathlib import Path

from hypersum.protocol.messages import PROTOCOL
from hypersum.store.catalog import HEAD
from hypersum.store.commits import CATALOG_FORMAT, decode_head
from hypersum.store.sqlite import read_file
from tests.releases.archives import unpack


def test_no_release_would_take_todays_catalog_or_nodes_for_its_own(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    unpack("0.10.0")
    released = decode_head(read_file(Path("cluster/catalog.sqlite"), HEAD)[HEAD]).format
    assert released == 7 and CATALOG_FORMAT == PROTOCOL > released
