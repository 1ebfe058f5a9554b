"""Nodes know which of them share a file system."""

import os
from pathlib import Path
from types import SimpleNamespace
from unittest.mock import patch

from hypersum.store.room import volume_of


def test_subvolumes_of_one_file_system_are_one_volume(tmp_path):
    """On btrfs, each has its own device number."""
    for folder in (folders := [tmp_path / "a", tmp_path / "b"]):
        folder.mkdir()
    with patch.object(Path, "stat", lambda path: SimpleNamespace(st_dev=os.lstat(path).st_ino)):
        (name,) = set(map(volume_of, folders))
    assert name and name != volume_of(Path("/proc"))
