"""Every byte is claimed before it is written, so writers that come together can't all take the same room.

A claim lasts until its bytes are a blob, which `Blobs.used_bytes` counts, or are gone.
"""

import os
import threading
from collections.abc import Callable, MutableSequence
from pathlib import Path
from typing import Literal, Self

from xxhash import xxh3_64_hexdigest

# What bytes are for, which decides how much of a disk they may take: see `node.storage.RESERVE_LEFT`.
Purpose = Literal[
    "cache", "spare", "upload", "spool", "read", "repair", "matrix", "count", "round", "journal"
]
SUMS = 4  # For each process: the bytes held, those unwritten, those held for spools, and those cached.


def volume_of(folder: Path, machine: str) -> str:
    """Return a name that only the folders of one file system on one machine have, or none.

    Clones of a running virtual machine have the same boot id and devices, so its name must differ too.
    """
    try:
        boot_id = Path("/proc/sys/kernel/random/boot_id").read_text()
        return xxh3_64_hexdigest(f"{machine} {boot_id} {_device(folder)}".encode())
    except OSError:
        return ""


def _device(folder: Path) -> str:
    """Go by its mount, since each subvolume of btrfs has its own device number, but not its own room."""
    descriptor = os.open(folder, os.O_PATH)
    try:
        mount_id = Path(f"/proc/self/fdinfo/{descriptor}").read_text().partition("mnt_id:")[2].split()[:1]
    finally:
        os.close(descriptor)
    mounts = map(str.split, Path("/proc/self/mountinfo").read_text(errors="replace").splitlines())
    return next((fields[2] for fields in mounts if fields[:1] == mount_id), str(folder.stat().st_dev))


class Claims:
    """The sums of one disk's claims."""

    def __init__(self) -> None:
        # Raises DiskFull if so many bytes, which are already in the sums, should not have been claimed.
        self.check: Callable[[int, Purpose], None] = lambda size, purpose: None
        self._lock = threading.Lock()
        self.share([0] * SUMS, 0)

    def share(self, sums: MutableSequence[int], process: int) -> None:
        """Keep the sums in memory that has `SUMS` for each process. So none ever waits for another."""
        self._sums, self._at = sums, SUMS * process

    @property
    def held_bytes(self) -> int:
        return sum(self._sums[::SUMS])

    @property
    def unwritten_bytes(self) -> int:
        """Those of the held ones that the file system still calls free."""
        return sum(self._sums[1::SUMS])

    @property
    def spooled_bytes(self) -> int:
        return sum(self._sums[2::SUMS])

    @property
    def cached_bytes(self) -> int:
        """Those of the files in `store.cache`, which are not among the held ones."""
        return sum(self._sums[3::SUMS])

    def add_cached(self, size: int) -> None:
        with self._lock:
            self._sums[self._at + 3] += size

    def add(self, held: int, unwritten: int, purpose: Purpose) -> None:
        with self._lock:
            self._sums[self._at] += held
            self._sums[self._at + 1] += unwritten
            self._sums[self._at + 2] += held * (purpose == "spool")


class Claim:
    """Room for one file. One thread at a time may use it."""

    def __init__(self, claims: Claims, purpose: Purpose, size: int = 0) -> None:
        self._claims, self._purpose = claims, purpose
        self._held = self._written = 0
        self.cover(size)

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.release()

    def cover(self, size: int) -> None:
        """Grow to so many bytes in all, or raise DiskFull. It counts first, so that a rival sees it."""
        if (more := size - self._held) > 0:
            self._claims.add(more, more, self._purpose)
            try:
                self._claims.check(more, self._purpose)
            except BaseException:
                self._claims.add(-more, -more, self._purpose)
                raise
            self._held = size

    def note_written(self, size: int) -> None:
        self._claims.add(0, self._written - size, self._purpose)
        self._written = size

    def release(self) -> None:
        self._claims.add(-self._held, self._written - self._held, self._purpose)
        self._held = self._written = 0
