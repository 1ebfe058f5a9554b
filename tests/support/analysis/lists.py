"""Saving and reading lists of addresses."""

from hypersum.analysis.shared.addresses import Addresses


def short(value):
    return repr(value)[:50]


def save(tmp_path, data):
    (path := tmp_path / "list").write_bytes(data.encode() if isinstance(data, str) else data)
    return path


def read(tmp_path, data, choice=""):
    return Addresses.parse([f"@{save(tmp_path, data)}{choice}"], files=True)
