"""A copy of what holds a watcher's sign-offs, among its files, for a watcher that has lost its state folder.

A folder's hidden one has a copy for each cluster, user and tap. A ledger takes it once, and then keeps it
current. It isn't synced, so that it delays no sign-off: after a power cut it is as if the last scans had not
been made. A folder that can't be written to has none.
"""

import os
from collections.abc import Callable, Collection, Iterable, Sequence
from contextlib import suppress
from functools import cache
from pathlib import Path

from msgspec.structs import replace

from hypersum import paths
from hypersum.tap import ledger, state
from hypersum.tap.book import DISKS, FILES, IMPORTED, NOTES, UNREAD, Book
from hypersum.tap.disk.facts import Stamp, digest_of
from hypersum.tap.disk.listing import POSTS
from hypersum.tap.disk.openings import sight_of
from hypersum.tap.file import File, Key, State
from hypersum.tap.ledger import Row
from hypersum.tap.run import measured


class PostedHolds:
    """Those of one watcher, whose cluster has this authority."""

    def __init__(
        self, authority: str, reals: Sequence[Path], presence: state.Presence, on_note: Callable[[str], None]
    ) -> None:
        self._authority, self._reals, self._presence, self._on_note = authority, reals, presence, on_note
        self._homes: dict[str, set[Path]] = {}  # By tap, the folders whose copies it keeps current.
        self._written: dict[Path, list[Row]] = {}

    def take(self, book: Book, inner: Iterable[Path], today: str) -> None:
        """Call this before a scan tells the book of files there. An `inner` folder may have been watched."""
        homes = self._homes.setdefault(book.tap, set())
        for folder in {*self._reals, *inner} - homes:
            path, failure = _path(self._authority, folder, book.tap), ""
            try:
                rows = _read(path)
            except (OSError, ValueError) as error:
                rows, failure = [(NOTES, UNREAD, today)], f"{path}: {error}"
            if not (rows or folder in self._reals):
                continue
            homes.add(folder)
            if (note := f"{IMPORTED}{digest_of(folder)}") in book.tables[NOTES]:
                continue
            book.put(NOTES, note, "yes")
            if failure:
                self._on_note(f"{failure}: days up to {today} need `send --done`")
            for table, key, value in rows:
                if table != FILES:
                    book.put(table, key, max(value, book.tables[table].get(key, "")))
                elif key not in book.files:
                    book.put(FILES, key, replace(value, watcher=self._presence.watcher))

    def keep_up(self, book: Book) -> None:
        """One that can't be written stays as it is, until the book's next change."""
        own, has = self._presence.watcher, cache(self._presence.claim.has)
        home = cache(lambda folder: next(filter(folder.is_relative_to, self._reals), self._reals[0]))
        rows: dict[Path, list[Row]] = {folder: [] for folder in self._homes[book.tap]}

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
            with suppress(OSError):
                if its != self._written.get(path := _path(self._authority, folder, book.tap)):
                    _write(path, its)
                    self._written[path] = its


def strike(authority: str, tap: str, sent: Collection[File]) -> None:
    """Take out of the copies what these files pay for, before `send` removes them."""
    for folder in {one for inner in {file.folder for file in sent} for one in (inner, *inner.parents)}:
        with suppress(OSError, ValueError):  # That only holds a day longer.
            if not (rows := _read(path := _path(authority, folder, tap))):
                continue
            book, paid = Book(tap), set[Key]()
            for row in rows:
                book.load(*row)
            for file in sent:
                file = measured(book, replace(file, sight=sight_of(file.path, file.stamp)))
                if Stamp.of(file.path.stat()) == file.stamp:
                    paid |= {file.key, *(one.key for one in book.alike(file) if file.covers(one))}
            _write(path, [row for row in rows if row[1] not in paid])


def _path(authority: str, folder: Path, tap: str) -> Path:
    return folder / POSTS / f"{authority}-{os.geteuid()}-{digest_of(tap)}.holds"


def _read(path: Path) -> list[Row]:
    status = paths.stat_of(path, follow_links=False)  # Anybody may write beside it.
    return ledger.read_holds(path) if status and status.st_uid == os.geteuid() else []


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
