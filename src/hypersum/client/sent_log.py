"""What a watcher remembers across restarts. Losing it costs re-sends, which count nothing twice.

So no failure here stops the watcher: on a full disk, sending is what makes room.
"""

import hashlib
import os
import sqlite3
from collections.abc import Callable, Iterable, Sequence
from contextlib import suppress
from pathlib import Path

import msgspec

from hypersum.client.chain import Mark
from hypersum.client.tapfiles import Stamp

SCHEMA = """
PRAGMA journal_mode = WAL;
PRAGMA synchronous = NORMAL;
CREATE TABLE IF NOT EXISTS sent (path BLOB PRIMARY KEY, stamp TEXT);
CREATE TABLE IF NOT EXISTS days (tap TEXT, day TEXT, signed INTEGER, PRIMARY KEY (tap, day));
CREATE TABLE IF NOT EXISTS marks (tap TEXT, start BLOB, mark BLOB, PRIMARY KEY (tap, start));
"""
NOTE_DAY = "INSERT OR IGNORE INTO days VALUES (?, ?, 0)"
KEPT_MARKS = 1000  # The latest. A file needs its mark only until it is closed and compressed.


def state_folder() -> Path:
    return Path(os.environ.get("XDG_STATE_HOME") or Path.home() / ".local/state") / "hypersum"


class SentLog:
    def __init__(
        self, cluster_id: str, tap: str | None, folders: Sequence[Path], on_note: Callable[[str], None]
    ) -> None:
        """Open the one for this cluster, tap and folders, so that another cluster gets every file."""
        identity = repr((cluster_id, tap, sorted(str(folder.resolve()) for folder in folders)))
        home = state_folder()
        path = home / f"watch-{hashlib.sha256(identity.encode()).hexdigest()[:16]}.sqlite"
        try:
            home.mkdir(parents=True, exist_ok=True)
            self._db = sqlite3.connect(path)
            self._db.executescript(SCHEMA)
        except (OSError, sqlite3.Error) as error:
            on_note(f"{path}: {error}: without it, files are sent again after each restart")
            self._db = sqlite3.connect(":memory:")
            self._db.executescript(SCHEMA)
        self._marks: dict[tuple[str, bytes], Mark] = {}  # Also in memory, since the disk may be full.
        self._fresh: set[tuple[str, bytes]] = set()
        for tap, start, mark in self._db.execute("SELECT * FROM marks ORDER BY rowid"):
            with suppress(msgspec.DecodeError):
                self._marks[tap, start] = msgspec.msgpack.decode(mark, type=Mark)

    def close(self) -> None:
        self._db.close()

    def was_sent(self, path: Path, stamp: Stamp) -> bool:
        row = self._db.execute("SELECT stamp FROM sent WHERE path = ?", [_key(path)]).fetchone()
        return bool(row == (repr(stamp),))

    def record(self, path: Path, stamp: Stamp, tap: str, days: Iterable[str]) -> None:
        with suppress(sqlite3.OperationalError), self._db:
            self._db.execute("REPLACE INTO sent VALUES (?, ?)", [_key(path), repr(stamp)])
            self._db.executemany(NOTE_DAY, [(tap, day) for day in days])

    def note_days(self, tap: str, days: Iterable[str]) -> None:
        with suppress(sqlite3.OperationalError), self._db:
            self._db.executemany(NOTE_DAY, [(tap, day) for day in days])

    def has_marks(self) -> bool:
        return bool(self._marks)

    def mark(self, tap: str, start: bytes) -> Mark | None:
        return self._marks.get((tap, start))

    def is_fresh(self, tap: str, start: bytes) -> bool:
        """Whether the cluster has acknowledged that mark to this very process."""
        return (tap, start) in self._fresh

    def put_mark(self, tap: str, mark: Mark, *, fresh: bool) -> None:
        if self._marks.get(key := (tap, mark.parent.start)) == mark and fresh == (key in self._fresh):
            return
        self._marks.pop(key, None)
        self._marks[key] = mark
        (self._fresh.add if fresh else self._fresh.discard)(key)
        with suppress(sqlite3.OperationalError), self._db:
            self._db.execute("REPLACE INTO marks VALUES (?, ?, ?)", [*key, msgspec.msgpack.encode(mark)])
        if len(self._marks) > KEPT_MARKS:
            self.drop_mark(*next(iter(self._marks)))

    def drop_mark(self, tap: str, start: bytes) -> None:
        self._marks.pop((tap, start), None)
        self._fresh.discard((tap, start))
        with suppress(sqlite3.OperationalError), self._db:
            self._db.execute("DELETE FROM marks WHERE tap = ? AND start = ?", [tap, start])

    def keep_only(self, paths: Iterable[Path]) -> None:
        gone = set(self._db.execute("SELECT path FROM sent")) - {(_key(path),) for path in paths}
        with suppress(sqlite3.OperationalError), self._db:
            self._db.executemany("DELETE FROM sent WHERE path = ?", gone)

    def unsigned(self, *, before: str) -> list[tuple[str, str]]:
        """Return each (tap, day) with acknowledged packets and no sign-off."""
        return self._db.execute("SELECT tap, day FROM days WHERE NOT signed AND day < ?", [before]).fetchall()

    def days(self, tap: str) -> list[str]:
        return [day for (day,) in self._db.execute("SELECT day FROM days WHERE tap = ?", [tap])]

    def sign(self, tap: str, day: str) -> None:
        with suppress(sqlite3.OperationalError), self._db:
            self._db.execute("UPDATE days SET signed = 1 WHERE tap = ? AND day = ?", [tap, day])


def _key(path: Path) -> bytes:
    return os.fsencode(path.absolute())
