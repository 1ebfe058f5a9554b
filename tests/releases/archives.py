"""The stores that releases wrote, as archives beside this file."""

import tarfile
from pathlib import Path


def unpack(name):
    """Into the current folder."""
    with tarfile.open(Path(__file__).with_name(f"{name}.tar.xz")) as archive:
        archive.extraction_filter = getattr(tarfile, "data_filter", None)  # Since Python 3.11.4.
        archive.extractall()
