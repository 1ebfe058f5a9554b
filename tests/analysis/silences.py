"""For tests of other things than gaps, on folders that have only a few hours."""

import pytest
from msgspec.structs import replace

from hypersum.periods import DAY_S
from hypersum.store.folder import Folder


@pytest.fixture
def silent_links(monkeypatch):
    """A folder's taps may be silent all day, as after `tap add --silence 24h`, so they have no gaps."""

    def manifest(self, day, stored=Folder.manifest, **how):
        return replace(found := stored(self, day, **how), silences=dict.fromkeys(found.taps, DAY_S))

    monkeypatch.setattr(Folder, "manifest", manifest)
