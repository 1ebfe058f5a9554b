"""The SQLite file that keeps a tap's book for one cluster. The tap's watchers and `send` all write to it.

It is one table of JSON rows, each with the serial number of its last change, so a process reads only what is
new. Each use is one short transaction with a rollback journal, so the file may lie on NFS.

No failure stops the sending, since on a full disk that is what makes room. But a ledger that can't be read
may hold a day, so nothing is signed off meanwhile. What holds sign-offs has a second copy, in case of damage.
SQLite notices little of that, so each row has a checksum, and a start looks for holds that have gone missing.
"""

import os
import random
import sqlite3
import time
from base64 import b64decode
from collections.abc import Callable, Container, Iterable, Iterator
from contextlib import closing, suppress
from functools import lru_cache
from pathlib import Path
from typing import Any

import msgspec
from xxhash import xxh3_64_hexdigest

from hypersum import paths
from hypersum.store import durable
from hypersum.tap.book import DAYS, DISKS, FILES, IMPORTED, LIVES, MARKS, NOTES, UNREAD, Book
from hypersum.tap.days import Held
from hypersum.tap.disk.facts import Stamp, digest_of
from hypersum.tap.file import File, Key, Mark

SCHEMA = (
    "CREATE TABLE rows (serial INTEGER PRIMARY KEY AUTOINCREMENT, kind, key, value, UNIQUE (kind, key))",
    "CREATE INDEX dropped ON rows (serial) WHERE value IS NULL",  # These tell other processes of a removal.
)
TYPES: dict[str, tuple[Any, Any]] = {  # Of each table's keys and values.
    FILES: (Key, File),
    DAYS: (str, bool),  # Whether the day has been signed off since it was last sent anything.
    LIVES: (tuple[str, str], dict[str, Held]),  # By day and first packet: see `days.py`.
    MARKS: (bytes, Mark),  # By `Sight.start`.
    DISKS: (tuple[str, Path, str], str),  # By watcher and `Disk`, the last day on which files came to it.
    NOTES: (str, str),
}
KEPT_CHANGES = 50_000  # A process that misses a removal only holds a day longer.
LOCK_WAIT_S = 2.0
CATCH_UP_S = 10.0  # Between tries to write, after a failure.
GROWTH_S = 3.0  # That open files have grown is stored only so often, since each transaction syncs the disk.
REMAINS = ".holds", ".damaged"  # Either shows that there has been a ledger.
DAMAGE = sqlite3.SQLITE_ERROR, sqlite3.SQLITE_CORRUPT, sqlite3.SQLITE_NOTADB  # Not a lock or a full disk.
FAILURES = OSError, sqlite3.Error, ValueError

Row = tuple[str, Any, Any]  # Its table, key and value.


@lru_cache(maxsize=256)
def _path_in(_: type, text: Any) -> Path:
    return Path(os.fsdecode(b64decode(str(text))))


_encode = msgspec.json.Encoder(enc_hook=os.fsencode).encode  # A path may be no Unicode.
_DECODERS = {
    table: [msgspec.json.Decoder(kind, dec_hook=_path_in).decode for kind in (key, value | None)]
    for table, (key, value) in TYPES.items()
}


def _decode(table: Any, key: Any, value: Any) -> Row:
    try:
        return table, _DECODERS[table][0](key), _DECODERS[table][1](value or b"null")
    except (KeyError, TypeError) as error:
        raise ValueError("a row is damaged") from error


def _checksum(table: str, key: bytes, value: bytes) -> bytes:
    return xxh3_64_hexdigest(b"\n".join((table.encode(), key, value))).encode()


def _checked(table: Any, key: Any, value: Any) -> tuple[Row, bool]:
    """Return a stored row, and whether it is known to be sound. Those of release 0.10.0 have no checksum."""
    if not isinstance(value, bytes):
        return _decode(table, key, value), value is None
    data, _, checksum = value.partition(b"\n")
    row = _decode(table, key, data)
    if checksum and not (isinstance(key, bytes) and checksum == _checksum(table, key, data)):
        raise ValueError("a row is damaged")
    return row, bool(checksum)


def holds_of(book: Book) -> list[Row]:
    """Return the rows that hold sign-offs."""
    rows: list[Row] = [(FILES, file.key, file) for file in (*book.busy.values(), *book.away.values())]
    rows += ((DISKS, *row) for row in book.tables[DISKS].items())
    notes = book.tables[NOTES].items()
    return rows + [(NOTES, key, value) for key, value in notes if key == UNREAD or key.startswith(IMPORTED)]


def encoded_holds(rows: list[Row]) -> bytes:
    """Return what `read_holds` reads."""
    return digest_of(data := _encode(rows)).encode() + b"\n" + data


def read_holds(path: Path) -> list[Row]:
    """Return the second copy of a ledger's holds. Raises OSError or ValueError."""
    digest, _, data = path.with_suffix(".holds").read_bytes().partition(b"\n")
    if digest.decode() != digest_of(data):
        raise ValueError("it is damaged")
    return [
        _decode(*row) for row in msgspec.json.decode(data, type=list[tuple[str, msgspec.Raw, msgspec.Raw]])
    ]


class Ledger:
    """Keeps a `book` and its file in step. Without `today`, it is another's, and is only read."""

    def __init__(
        self,
        path: Path,
        tap: str = "",
        today: Callable[[], str] | None = None,
        on_note: Callable[[str], None] = print,
    ) -> None:
        self.path, self.book, self._today, self._on_note = path, Book(tap), today, on_note
        self.is_current = False  # The book has all that the file had at the last `read`.
        self._id, self._serial = (
            0,
            0,
        )  # Of the file, which may be replaced, and of the last row that was read.
        self._was_locked = False  # By another process, at the last failure.
        self._stamp: Stamp | None = None
        self._copied: object = None
        self._saved_s, self._retry_s, self._has_failed = 0.0, 0.0, False
        self.read()

    @property
    def is_behind(self) -> bool:
        """Whether the book has changes that could not be stored."""
        return self._has_failed and bool(self.book.changes)

    @property
    def is_locked_out(self) -> bool:
        """Whether that is only for another process's lock, so that removing a file would not help."""
        return self.is_behind and self._was_locked

    def read(self, *, is_thorough: bool = True) -> bool:
        """Bring what others have written, and return whether that worked."""
        try:
            stamp = Stamp.of(found) if (found := paths.stat_of(self.path)) else Stamp()
            if self.is_current and stamp == self._stamp and not is_thorough:
                return True
            if stamp.size:
                with closing(self._connect()) as db:
                    db.execute("BEGIN")
                    self._read(db)
            elif not self.is_current and any(paths.exists(self.path.with_suffix(one)) for one in REMAINS):
                raise ValueError("it is missing or empty")
            else:
                self._start_afresh(0)
            self.is_current, self._stamp = True, stamp
        except FAILURES as error:
            self.is_current = self._on_failure(error, "no day is signed off until it can be read")
        return self.is_current

    def save(self, *, at_once: bool = False) -> None:
        """Store the book's changes, so that they outlast a power cut."""
        book, now_s = self.book, time.monotonic()
        is_due = now_s >= self._retry_s and (book.is_urgent or now_s >= self._saved_s + GROWTH_S)
        if not (book.changes and (is_due or at_once) and (self.is_current or self.read())):
            return
        try:
            durable.make_folder(self.path.parent)
            with closing(self._connect()) as db:
                db.execute("BEGIN IMMEDIATE")
                # Until the second copy is written too. One that waited in this mode would block the commit.
                db.execute("PRAGMA locking_mode = EXCLUSIVE")
                if not db.execute("PRAGMA user_version").fetchone()[0]:
                    for statement in (
                        *SCHEMA,
                        f"PRAGMA user_version = {random.SystemRandom().randrange(1, 2**31)}",
                    ):
                        db.execute(statement)
                self._read(db)
                db.executemany("REPLACE INTO rows (kind, key, value) VALUES (?, ?, ?)", self._changed_rows())
                (serial,) = db.execute("SELECT max(serial) FROM rows").fetchone()
                db.execute("DELETE FROM rows WHERE value IS NULL AND serial < ?", [serial - KEPT_CHANGES])
                db.execute("COMMIT")
                book.changes.clear()
                book.is_urgent, self._serial, self._saved_s, self._has_failed = False, serial, now_s, False
                self._copy_holds()
        except FAILURES as error:
            if not self._on_failure(
                error, "until it can be written, a restart forgets files that went unsent"
            ):
                self._retry_s = now_s + CATCH_UP_S

    def _connect(self) -> sqlite3.Connection:
        return sqlite3.connect(paths.for_sqlite(self.path), timeout=LOCK_WAIT_S, isolation_level=None)

    def _read(self, db: sqlite3.Connection) -> None:
        if (found := db.execute("PRAGMA user_version").fetchone()[0]) != self._id:
            self._start_afresh(found)
        news, is_first, sound = "SELECT * FROM rows WHERE serial > ? ORDER BY serial", not self._serial, set()
        for serial, *stored in db.execute(news, [self._serial]) if found else ():
            row, is_sound = _checked(*stored)
            self.book.load(*row)
            self._serial, self._copied = serial, None
            if is_first and is_sound:
                sound.add(row[:2])
        if is_first and found and self._today:
            self._take_missing_holds(sound)

    def _take_missing_holds(self, sound: Container[tuple[str, Any]]) -> None:
        """The copy is written before the file is unlocked. After a crash it may lack only the last change."""
        known = _gists(holds_of(self.book))
        with suppress(OSError, ValueError):
            for row in read_holds(self.path):
                if row[:2] not in sound and not _gists([row]) <= known:
                    self.book.put(*row)

    def _start_afresh(self, found: int) -> None:
        """The file is new, so it lacks all that this process has read or written."""
        if self._id and self._today:
            self.book.changes |= {(name, key) for name, table in self.book.tables.items() for key in table}
        self._id, self._serial, self._copied = found, 0, None

    def _changed_rows(self) -> Iterator[tuple[str, bytes, bytes | None]]:
        for table, key in self.book.changes:
            value = self.book.tables[table].get(key)
            name, data = _encode(key), _encode(value)
            yield table, name, None if value is None else data + b"\n" + _checksum(table, name, data)

    def _copy_holds(self) -> None:
        """One that can't be kept current is removed, since it would be believed."""
        rows, copy = holds_of(self.book), self.path.with_suffix(".holds")
        gist = _gists(rows)
        try:
            if gist != self._copied:
                with durable.writing(copy, 0o600) as file:
                    file.write(encoded_holds(rows))
            self._copied = gist
        except OSError:
            self._copied = None
            copy.unlink(missing_ok=True)

    def _on_failure(self, error: Exception, effect: str) -> bool:
        """Report it. If the file is damaged, go on from the second copy, and return True."""
        is_mended, code = False, getattr(error, "sqlite_errorcode", 0) & 0xFF
        is_damaged = isinstance(error, ValueError) or code in DAMAGE
        self._was_locked = code == sqlite3.SQLITE_BUSY
        if self._today and is_damaged:
            with suppress(OSError):
                effect, is_mended = self._mend(self._today()), True
        if self._today and not self._has_failed:
            self._on_note(f"{self.path}: {error}: {effect}")
        self._has_failed = True
        return is_mended

    def _mend(self, today: str) -> str:
        with suppress(FileNotFoundError):
            self.path.replace(self.path.with_suffix(".damaged"))
        Path(f"{self.path}-journal").unlink(missing_ok=True)
        self._start_afresh(0)
        self.book.put(NOTES, "mended", today)
        try:
            for table, key, value in read_holds(self.path):
                self.book.put(table, key, self.book.tables[table].get(key, value))
        except (OSError, ValueError):
            self.book.put(NOTES, UNREAD, today)
            return f"files are sent again, and days up to {today} need `send --done`"
        return "files are sent again"


def _gists(rows: Iterable[Row]) -> set[object]:
    return {(key, value) if name != FILES else _gist(value) for name, key, value in rows}


def _gist(file: File) -> object:
    """All that the second copy needs of a record, which is not each length of an open file."""
    size = None if file.is_open else file.stamp
    days = file.first_day, file.last_day
    return file.stamp.inode, size, file.sight.head, file.watcher, days, file.refusal, file.is_broken_off
