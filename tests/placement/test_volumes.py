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
        (name,) = {volume_of(folder, "m") for folder in folders}
    assert name and name != volume_of(Path("/proc"), "m")


def test_clones_of_a_running_machine_have_volumes_of_their_own(tmp_path):
    """They have the same boot id and device numbers, as one folder has."""
    assert volume_of(tmp_path, "clone1") != volume_of(tmp_path, "clone2")
