"""Which files stay because their writer may only be silent, though another file has begun after them.

That is so where a closed file has been seen to grow, as under a file server. There a file that begins after a
pause may be a second writer's first. A busy writer's files have no pause between them, and a quiet one's are
small, so keeping the files before pauses takes little room.
"""

import shutil
from bisect import bisect_left
from collections import Counter, defaultdict
from collections.abc import Collection, Iterator
from contextlib import suppress
from functools import cache
from pathlib import Path

from hypersum.capture.sample import US
from hypersum.periods import DAY_S
from hypersum.tap.disk.files import LATE_S, day_at
from hypersum.tap.notes import SentLog, Table
from hypersum.tap.watched import WatchedFile

REMEMBERED_S = 7 * DAY_S
SILENT_S = DAY_S  # After this long, a writer is taken to have ended.
# A full spool loses packets too, and each file costs every scan some time. So only the latest stay.
ROOM_SHARE, MOST_FILES = 1 / 10, 1000


class Reopening:
    def __init__(self, log: SentLog) -> None:
        self._days = Table(log, "reopened", str, str)  # By tap, when a closed file last grew.

    def note(self, earlier: WatchedFile, file: WatchedFile, now_s: float) -> None:
        """Compare what two scans in a row found under one name."""
        is_same = (earlier.stamp.inode, earlier.sight.key) == (file.stamp.inode, file.sight.key)
        if (
            is_same
            and earlier.was_seen_closed
            and earlier.sight.head
            and earlier.stamp.size < file.stamp.size
        ):
            self._days.put(file.sight.key[0], day_at(now_s))

    def may_grow(self, files: Collection[WatchedFile], now_s: float) -> set[Path]:
        taps = {tap for tap, day in self._days.items() if day >= day_at(now_s - REMEMBERED_S)}
        paused = _before_pauses([file for file in files if file.sight.key[0] in taps])
        recent = (file for file in paused if now_s - file.stamp.modified_ns / 1e9 < SILENT_S)
        kept, taken, disk_of = set[Path](), Counter[int](), cache(_disk_of)
        for file in sorted(recent, key=lambda file: file.stamp.modified_ns, reverse=True):
            disk, free = disk_of(file.sight.path.parent)
            if len(kept) < MOST_FILES and taken[disk] + file.stamp.size <= ROOM_SHARE * free:
                taken[disk] += file.stamp.size
                kept.add(file.sight.path)
        return kept


def _before_pauses(files: Collection[WatchedFile]) -> Iterator[WatchedFile]:
    """Yield the acknowledged ones after whose last packet there is a pause, and then another file."""
    beginnings = defaultdict[Path, list[int]](list)
    for first_us, folder in sorted((one.sight.span(one.ack)[0], one.sight.path.parent) for one in files):
        beginnings[folder].append(first_us)
    for file in (file for file in files if file.state == "acknowledged"):
        (first_us, last_s), others = file.sight.span(file.ack), beginnings[file.sight.path.parent]
        at = bisect_left(others, max(first_us + 1, (last_s - LATE_S) * US))
        if at < len(others) and others[at] // US > last_s + LATE_S:
            yield file


def _disk_of(folder: Path) -> tuple[int, int]:
    """Return its device and its free bytes."""
    with suppress(OSError):
        return folder.stat().st_dev, shutil.disk_usage(folder).free
    return 0, 0
