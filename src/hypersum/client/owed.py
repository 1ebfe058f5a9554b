"""The files that a watcher has seen and not yet sent in full. One that goes meanwhile holds its days.

A file is known by its tap and its first packet's time, so it may come back renamed or compressed.
"""

from collections.abc import Container, Iterable, Iterator
from pathlib import Path

from hypersum.client.sent_log import Debt, FileKey, SentLog
from hypersum.client.tapfiles import day_at, first_time_us

KEPT_SIZES = 10_000


def key_of(tap: str, path: Path) -> FileKey | None:
    """Return None if it has no packet yet. Reserved zeros read as one at time 0."""
    return (tap, first_us) if (first_us := first_time_us(path)) else None


class Owed:
    def __init__(self, log: SentLog) -> None:
        self._log = log
        self._sent_bytes: dict[FileKey, int] = {}  # Of the latest files that were settled.

    def note(self, files: Iterable[tuple[FileKey, Path, int]]) -> None:
        """Note unsent files with their sizes. A copy that is no longer than a settled one owes nothing."""
        owing = ((key, path) for key, path, size in files if size > self._sent_bytes.get(key, 0))
        self._log.put_debts({key: Debt(path) for key, path in owing})

    def note_present(self, present: Container[FileKey | None], today: str) -> None:
        debts = self._log.debts.items()
        gone = {key: debt for key, debt in debts if key not in present and not debt.gone_on}
        self._log.put_debts({key: Debt(debt.path, today) for key, debt in gone.items()})

    def settle(self, key: FileKey | None, size: int = 0) -> None:
        """It is closed and acknowledged with so many bytes, or has been reported as refused."""
        if key:
            self._log.drop_debt(key)
            self._sent_bytes[key] = max(size, self._sent_bytes.pop(key, 0))
            if len(self._sent_bytes) > KEPT_SIZES:
                del self._sent_bytes[next(iter(self._sent_bytes))]

    def lost(self, tap: str, day: str) -> Iterator[Path]:
        """Each may have had packets up to the day on which it was missed, as may unseen files after it."""
        for (other, first_us), debt in self._log.debts.items():
            if other == tap and debt.gone_on and day_at(first_us / 1e6) <= day <= debt.gone_on:
                yield debt.path
