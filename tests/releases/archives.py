"""The stores that releases wrote, as archives beside this file."""

import contextlib
import sys
import tarfile
import tempfile
from pathlib import Path


def unpack(name):
    """Into the current folder."""
    with tarfile.open(Path(__file__).with_name(f"{name}.tar.xz")) as archive:
        archive.extraction_filter = getattr(tarfile, "data_filter", None)  # Since Python 3.11.4.
        archive.extractall()


def write_from_new_folder(write_archive):
    """A script's one argument is the archive to write."""
    target = Path(sys.argv[1]).absolute()
    with tempfile.TemporaryDirectory() as folder, contextlib.chdir(folder):
        write_archive(target)
