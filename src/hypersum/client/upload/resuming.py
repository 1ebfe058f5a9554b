"""Lets a sender that was stopped go on from the pieces that the cluster already has.

A bookmark is only a shortcut. If it is lost, stale or damaged, the file is sent from its start.
"""

import os
import time
from contextlib import suppress
from hashlib import sha256
from pathlib import Path

import msgspec

from hypersum.client.upload.bodies import FileSource
from hypersum.client.upload.shard_state import Progress

SAVE_S = 2.0  # A shorter upload isn't worth one.
KEEP_S = 86400


class Bookmark:
    def __init__(self, cluster: str, tap: str, file: FileSource) -> None:
        status, size = file.status, file.state.size
        key = cluster, tap, status.st_dev, status.st_ino, size, status.st_ctime_ns, file.head, file.form
        cache = os.environ.get("XDG_CACHE_HOME") or os.path.expanduser("~/.cache")  # noqa: PTH111
        self._path = Path(cache, "hypersum", "uploads", sha256(repr(key).encode()).hexdigest())
        self._due_s, self.is_saved = time.monotonic() + SAVE_S, False

    def load(self) -> Progress | None:
        with suppress(OSError, msgspec.DecodeError):
            saved = self._path.read_bytes()
            self.is_saved = True
            if sha256(saved[32:]).digest() == saved[:32]:
                return msgspec.msgpack.decode(saved[32:], type=Progress)
        return None

    def save_if_due(self, progress: Progress) -> None:
        if time.monotonic() < self._due_s or len(progress.runs) < 2:
            return
        self._due_s, data = time.monotonic() + SAVE_S, msgspec.msgpack.encode(progress)
        with suppress(OSError):  # A tap's disk may be full or read-only.
            self._path.parent.mkdir(0o700, parents=True, exist_ok=True)
            if not self.is_saved:
                for old in self._path.parent.iterdir():
                    if old.stat().st_mtime < time.time() - KEEP_S:
                        old.unlink()
            self._path.with_suffix(".new").write_bytes(sha256(data).digest() + data)
            self._path.with_suffix(".new").replace(self._path)
            self.is_saved = True

    def remove(self) -> None:
        if self.is_saved:
            with suppress(OSError):
                self._path.unlink()
