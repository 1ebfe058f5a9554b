"""Numbers that a process shows on a folder which it may only read, for as long as it runs.

Each is a shared lock on one byte. The kernel shows it through every mount, and to every user.
"""

import errno
import fcntl
import os
import struct
from collections.abc import Iterator
from pathlib import Path

NUMBERS = 2**61  # Only every other byte is used, since adjacent locks would merge.
_FLOCK = struct.Struct("hhqqi4x")  # `struct flock`.


def lock_byte(descriptor: int, byte: int, *, is_held: bool = True) -> None:
    """Take or free a shared lock, which lasts until this very descriptor is closed."""
    kind = fcntl.F_RDLCK if is_held else fcntl.F_UNLCK
    fcntl.fcntl(descriptor, fcntl.F_OFD_SETLK, _FLOCK.pack(kind, 0, byte, 1, 0))


def lock_within(descriptor: int, first: int, count: int = 1) -> tuple[int, int] | None:
    """Return the start and length of any lock of another's there. Asking takes no lock."""
    answer = fcntl.fcntl(descriptor, fcntl.F_OFD_GETLK, _FLOCK.pack(fcntl.F_WRLCK, 0, first, count, 0))
    kind, _, start, length, _ = _FLOCK.unpack(answer)
    return None if kind == fcntl.F_UNLCK else (start, length)


class Board:
    """One folder's numbers. While it is open, the folder's disk can't be unmounted."""

    def __init__(self, folder: Path) -> None:
        self._folder, self._descriptor = folder, os.open(folder, os.O_RDONLY | os.O_DIRECTORY)
        self._shown = set[int]()

    def close(self) -> None:
        os.close(self._descriptor)

    def is_in_place(self) -> bool:
        """Whether the path still leads to it."""
        return os.path.samestat(os.fstat(self._descriptor), self._folder.stat())

    def show(self, numbers: set[int]) -> None:
        """Show just these."""
        for number in numbers ^ self._shown:
            lock_byte(self._descriptor, 2 * number, is_held=number in numbers)
            self._shown ^= {number}

    def has(self, number: int) -> bool:
        """Whether another process shows it."""
        return lock_within(self._descriptor, 2 * number) == (2 * number, 1)

    def between(self, first: int, end: int) -> Iterator[int]:
        """Yield those that others show. Raises OSError if another kind of lock may hide some."""
        if first < end and (found := lock_within(self._descriptor, 2 * first, 2 * (end - first))):
            if found[1] != 1:
                raise OSError(errno.EAGAIN, "another program has locked it", str(self._folder))
            yield (number := found[0] // 2)
            yield from self.between(first, number)
            yield from self.between(number + 1, end)
