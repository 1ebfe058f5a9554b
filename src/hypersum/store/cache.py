"""Folders of files that can be made again, on room that nothing else wants. None is ever synced.

Their bytes count as free, and go as soon as a writer needs them: see `node.storage.Storage.limits`.
A folder's name is 32 hexadecimal digits, and all of a node's processes use the same folders.
Every method blocks, and may be called from any thread.
"""

import os
import time
from collections.abc import Sequence
from contextlib import suppress
from pathlib import Path

from hypersum.paths import listed
from hypersum.store.calls import Calls
from hypersum.store.room import Claim, Claims

COLD_S = 2 * 3600.0  # A folder goes when it has been unused for this long. Some taps send only once an hour.
LOOK_S = 10.0
RETIRED_S = 20.0  # Long enough for the next round to show that a folder is needed after all.


class Cache:
    def __init__(self, root: Path, claims: Claims, calls: Calls) -> None:
        self.root, self.claims, self.calls = root, claims, calls
        self._next_look_s = 0.0

    def write(self, path: Path, parts: Sequence[bytes | memoryview]) -> None:
        """Make or replace a file in a folder that exists. Raise DiskFull unless room is plentiful."""
        draft, size = path.with_name(os.urandom(8).hex()), sum(map(len, parts))
        with Claim(self.claims, "cache", size):
            try:
                with draft.open("xb") as file:
                    file.writelines(parts)
                self.remove(path)  # ext4 would write a file out at once if it replaced another.
                draft.rename(path)
            except OSError:
                draft.unlink(missing_ok=True)
                raise
            self.claims.add_cached(size)

    def remove(self, path: Path) -> None:
        with suppress(FileNotFoundError):
            size = path.stat().st_size
            path.unlink()
            self.claims.add_cached(-size)

    def retire(self, folder: Path) -> None:
        """Have a folder go soon unless it is used again, and at once if it is empty."""
        with suppress(OSError):
            os.utime(folder, (used_s := time.time() - COLD_S + RETIRED_S, used_s))
            folder.rmdir()

    def tidy(self, most_bytes: float) -> None:
        """Shrink if it takes more than this, and now and then anyway."""
        if self.claims.cached_bytes > max(0, most_bytes) or time.monotonic() > self._next_look_s:
            self._next_look_s = time.monotonic() + LOOK_S
            self.shrink(most_bytes)

    def shrink(self, most_bytes: float) -> None:
        """Remove the cold folders, and then the longest unused until the rest take no more than this."""
        found = []
        with self.calls:
            folders = []
            with suppress(OSError):  # What can't be listed can't be removed, and no answer rests on it.
                folders = listed(self.root, "[0-9a-f]" * 32)  # Whatever else is there is the user's.
            for folder in folders:
                self.calls.note_progress()
                with suppress(OSError), os.scandir(folder) as entries:
                    sizes = {entry.name: entry.stat().st_size for entry in entries}
                    found.append((folder.stat().st_mtime, folder, sizes))
            # Files may be left from before a restart, or somebody may have removed some.
            self.claims.add_cached(sum(sum(sizes.values()) for *_, sizes in found) - self.claims.cached_bytes)
            for used_s, folder, sizes in sorted(found):
                self.calls.note_progress()
                if self.claims.cached_bytes > max(0, most_bytes) or abs(time.time() - used_s) > COLD_S:
                    with suppress(OSError):
                        for name in sizes:
                            self.remove(folder / name)
                        folder.rmdir()
