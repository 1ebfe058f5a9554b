"""A copy of what holds a watcher's sign-offs, among its files, for a watcher that has lost its state folder.

A folder's hidden one has a copy for each cluster, user and tap. A ledger takes it once, and then keeps it
current. It isn't synced, so that it delays no sign-off: after a power cut it is as if the last scans had not
been made. A folder that can't be written to has none.
"""

import os
from collections.abc import Callable, Sequence
from contextlib import suppress
from functools import cache
from pathlib import Path

from msgspec.structs import replace

from hypersum import paths
from hypersum.tap import ledger, state
from hypersum.tap.book import DISKS, FILES, IMPORTED, NOTES, UNREAD, Book
from hypersum.tap.disk.facts import digest_of
from hypersum.tap.disk.listing import POSTS
from hypersum.tap.file import File, State
from hypersum.tap.ledger import Row


class PostedHolds:
    """Those of one watcher, whose cluster has this authority."""

    def __init__(
        self, authority: str, reals: Sequence[Path], presence: state.Presence, on_note: Callable[[str], None]
    ) -> None:
        self._authority, self._reals, self._presence, self._on_note = authority, reals, presence, on_note
        self._written: dict[Path, set[object]] = {}

    def _path(self, folder: Path, tap: str) -> Path:
        return folder / POSTS / f"{self._authority}-{os.geteuid()}-{digest_of(tap)}.holds"

    def take(self, book: Book, today: str) -> None:
        """Call this before a scan tells the book anything."""
        for folder in self._reals:
            if (note := f"{IMPORTED}{digest_of(folder)}") in book.tables[NOTES]:
                continue
            book.put(NOTES, note, "yes")
            for table, key, value in self._read(self._path(folder, book.tap), today):
                if table != FILES:
                    book.put(table, key, max(value, book.tables[table].get(key, "")))
                elif key not in book.files:
                    book.put(FILES, key, replace(value, watcher=self._presence.watcher))

    def _read(self, path: Path, today: str) -> list[Row]:
        try:
            status = paths.stat_of(path, follow_links=False)  # Anybody may write beside it.
            return ledger.read_holds(path) if status and status.st_uid == os.geteuid() else []
        except (OSError, ValueError) as error:
            self._on_note(f"{path}: {error}: days up to {today} need `send --done`")
            return [(NOTES, UNREAD, today)]

    def keep_up(self, book: Book) -> None:
        """One that can't be written stays as it is, until the book's next change."""
        own, has = self._presence.watcher, cache(self._presence.claim.has)
        home = cache(lambda folder: next(filter(folder.is_relative_to, self._reals), self._reals[0]))
        rows: dict[Path, list[Row]] = {folder: [] for folder in self._reals}

        def is_own(file: File) -> bool:
            if file.state is State.LOST:
                return book.holds_an_unsigned_day(file) and (file.watcher == own or has(file.folder))
            return file.watcher == own

        for row in ledger.holds_of(book):
            table, key, value = row
            if table == FILES and is_own(value):
                rows[home(value.folder)].append(row)
            elif (table, key) == (NOTES, UNREAD) or (table == DISKS and key[0] == own):
                rows[self._reals[0]].append(row)
        for folder, its in rows.items():
            path, gist = self._path(folder, book.tap), ledger.gists(its)
            with suppress(OSError):
                if gist != self._written.get(path):
                    _write(path, its)
                    self._written[path] = gist


def _write(path: Path, rows: list[Row]) -> None:
    if not rows:
        return path.unlink(missing_ok=True)
    temporary = path.with_suffix(f".{os.urandom(4).hex()}.tmp")
    try:
        with open(temporary, "xb", opener=lambda name, flags: os.open(name, flags, 0o600)) as file:
            file.write(ledger.encoded_holds(rows))
        temporary.replace(path)
    finally:
        temporary.unlink(missing_ok=True)
