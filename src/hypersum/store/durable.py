"""The one way that a file becomes durable: write, fsync, rename, fsync the folder."""

import os
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path
from typing import BinaryIO

from hypersum.paths import is_dir


def _sync(descriptor: int, path: Path) -> None:
    try:
        os.fsync(descriptor)
    except OSError as error:
        raise OSError(error.errno, f"its disk fails a sync: {error.strerror}", str(path)) from None


def sync_folder(folder: Path) -> None:
    descriptor = os.open(folder, os.O_RDONLY | os.O_DIRECTORY)
    try:
        _sync(descriptor, folder)
    finally:
        os.close(descriptor)


def make_folder(folder: Path) -> None:
    """Create a folder, and any above it, so that it survives a power loss."""
    if not is_dir(folder.parent):
        make_folder(folder.parent)
    folder.mkdir(exist_ok=True)
    # Even if it was there: another thread may have made it and not yet synced.
    sync_folder(folder.parent)


def start_in(folder: Path) -> None:
    """Make a folder for a node's start. If it is there, a failing disk is for the node's probe to report."""
    with suppress(*[OSError] * is_dir(folder)):
        make_folder(folder)


def settle(file: BinaryIO, temporary: Path, path: Path, *, alone: bool = True) -> None:
    """Give a finished file its name. It is on disk when this returns, unless it isn't `alone`.

    Several files of one folder can share a `sync_folder`, which is then the caller's to do.
    """
    file.flush()
    _sync(file.fileno(), path)
    temporary.replace(path)
    if alone:
        sync_folder(path.parent)


def hidden_stem(path: Path) -> str:
    """Return the start of a hidden name beside it. A name's limit is in bytes, and an ending must fit."""
    return "." + os.fsencode(path.name)[:200].decode(errors="ignore")


@contextmanager
def writing(path: Path, mode: int = 0o666) -> Iterator[BinaryIO]:
    """Yield a file that replaces `path` whole if the block ends well, and otherwise vanishes."""
    temporary = path.with_name(f"{hidden_stem(path)}.{os.urandom(4).hex()}.tmp")
    try:
        with open(temporary, "xb", opener=lambda name, flags: os.open(name, flags, mode)) as file:
            yield file
            settle(file, temporary, path)
    finally:
        temporary.unlink(missing_ok=True)
