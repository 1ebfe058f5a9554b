"""A disk that can lose power: an ext4 image of our own, kept in memory and loop-mounted.

Shutting the file system down without flushing its log drops whatever was not synced. ext4 commits
every create and rename with any fsync, so a missing fsync of a folder mostly goes unnoticed here.
"""

import contextlib
import fcntl
import os
import random
import struct
import subprocess
import time
from pathlib import Path

IMAGE_BYTES = 2 << 30
EXT4_IOC_SHUTDOWN, LOG_FLUSH, NO_LOG_FLUSH = 0x8004587D, 1, 2
PAGE_BYTES, RECENT_S = 4096, 30
UNMOUNT_S = 30


class Image:
    # ext4 would otherwise commit every five seconds, and sync a file that is renamed over another.
    OPTIONS = "loop,commit=3600,noauto_da_alloc"
    SHUTDOWN = NO_LOG_FLUSH

    def __init__(self, file, folder):
        self.file, self.folder = file, folder
        with file.open("xb") as image:
            image.truncate(IMAGE_BYTES)
        subprocess.run(["mkfs.ext4", "-q", file], check=True)
        self._mount()
        self._prove()

    def _mount(self):
        subprocess.run(["mount", "-o", self.OPTIONS, self.file, self.folder], check=True)

    def _prove(self):
        """A power loss that kept everything, or nothing, would make a run meaningless."""
        data = os.urandom(10000)
        (unsynced := self.folder / "unsynced").write_bytes(data)
        with (synced := self.folder / "synced").open("wb", buffering=0) as file:
            file.write(data)
            os.fsync(file.fileno())
        self.cut_power()
        self.restore_power()
        if synced.read_bytes() != data or (unsynced.exists() and unsynced.read_bytes() == data):
            raise RuntimeError(f"{self.file} doesn't lose exactly its unsynced writes")
        synced.unlink()
        unsynced.unlink(missing_ok=True)

    def _sizes(self):
        sizes = {}
        for folder, _, names in os.walk(self.folder):
            for name in names:
                with contextlib.suppress(FileNotFoundError):
                    sizes[folder, name] = Path(folder, name).stat().st_size
        return sizes

    def sync(self):
        subprocess.run(["sync", "--file-system", self.folder], check=True)

    def cut_power(self):
        # On any other file system, the call would stop the disk of the machine that runs the test.
        if not os.path.ismount(self.folder):
            raise RuntimeError(f"{self.file} isn't mounted on {self.folder}")
        self._before = self._sizes()
        descriptor = os.open(self.folder, os.O_RDONLY)
        try:
            fcntl.ioctl(descriptor, EXT4_IOC_SHUTDOWN, struct.pack("I", self.SHUTDOWN))
        finally:
            os.close(descriptor)

    def restore_power(self):
        """Return how many files have vanished or shrunk."""
        give_up_s = time.monotonic() + UNMOUNT_S
        # It is busy until the last killed process has gone.
        while (done := subprocess.run(["umount", self.folder], capture_output=True)).returncode:
            if time.monotonic() > give_up_s:
                raise RuntimeError(done.stderr.decode())
            time.sleep(0.05)
        self._mount()
        after = self._sizes()
        return sum(after.get(path, -1) < size for path, size in self._before.items())


class TearingImage(Image):
    """Names and sizes reach the disk before the data, and of that only some pages, in no order."""

    OPTIONS = Image.OPTIONS + ",data=writeback,nodelalloc"
    SHUTDOWN = LOG_FLUSH

    def _prove(self):
        pages = [os.urandom(PAGE_BYTES) for _ in range(64)]
        with (path := self.folder / "unsynced").open("wb", buffering=0) as file:
            file.writelines(pages)  # The kernel may keep one large write together.
        self.cut_power()
        self.restore_power()
        data = path.read_bytes()
        if len(data) != len(pages) * PAGE_BYTES or {page in data for page in pages} != {True, False}:
            raise RuntimeError(f"{self.file} doesn't tear its unsynced writes")
        path.unlink()

    def cut_power(self):
        for (folder, name), size in self._sizes().items():
            with contextlib.suppress(FileNotFoundError), Path(folder, name).open("rb") as file:
                if os.fstat(file.fileno()).st_mtime > time.time() - RECENT_S:
                    pages = range(0, size, PAGE_BYTES)
                    for at in random.Random(len(pages)).sample(
                        pages, min(len(pages) // 2, 32)
                    ):  # This starts their writing.
                        os.posix_fadvise(file.fileno(), at, PAGE_BYTES, os.POSIX_FADV_DONTNEED)
        time.sleep(0.02)
        super().cut_power()
