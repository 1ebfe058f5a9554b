"""Where a result is written. A file appears whole or not at all, and is no more readable than it was."""

import os
import sys
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import BinaryIO

from hypersum.store import durable


@contextmanager
def writing(path: Path | None, *, beside: Path | None = None) -> Iterator[BinaryIO]:
    """None is standard output. A file that holds part of another, `beside`, is as private as that too."""
    if path is None:
        yield sys.stdout.buffer
    elif is_stream(path):
        with path.open("wb") as file:
            yield file
    else:
        olds = [each.stat() for each in (path, beside) if each and each.exists()]
        mode = 0o666
        for old in olds:
            mode &= old.st_mode
        with durable.writing(path.resolve(), mode) as file:
            if olds and os.fstat(file.fileno()).st_gid != olds[0].st_gid:
                try:
                    os.fchown(file.fileno(), -1, olds[0].st_gid)
                except PermissionError:  # Another group must not inherit what the old one was allowed.
                    os.fchmod(file.fileno(), os.fstat(file.fileno()).st_mode & 0o707)
            yield file


def is_stream(path: Path) -> bool:
    """Say whether this is a pipe or a device, such as /dev/null, which a rename would destroy."""
    return path.exists() and not path.is_file()
