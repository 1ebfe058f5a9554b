"""What a watcher remembers across restarts. Losing it costs re-sends, which count nothing twice.

So no failure here stops the watcher: on a full disk, sending is what makes room. Everything is kept in
memory, and the file is only read at the start.
"""

import hashlib
import os
import sqlite3
import time
from collections.abc import Callable, Container, Iterable, Sequence
from contextlib import suppress
from pathlib import Path
from typing import NamedTuple

import msgspec

from hypersum.client.chain import Mark
from hypersum.client.tapfiles import Stamp
from hypersum.errors import HypersumError
from hypersum.periods import parse_day
from hypersum.plan.receipt import Ack

SCHEMA = """
PRAGMA journal_mode = WAL;
PRAGMA synchronous = NORMAL;
CREATE TABLE IF NOT EXISTS sent (path BLOB PRIMARY KEY, stamp TEXT);
CREATE TABLE IF NOT EXISTS days (tap TEXT, day TEXT, signed INTEGER, PRIMARY KEY (tap, day));
CREATE TABLE IF NOT EXISTS lives (tap TEXT, day TEXT, head TEXT, packets, life, PRIMARY KEY (tap, day, head));
CREATE TABLE IF NOT EXISTS early (tap TEXT, day TEXT, PRIMARY KEY (tap, day));
CREATE TABLE IF NOT EXISTS marks (tap TEXT, start BLOB, mark BLOB, PRIMARY KEY (tap, start));
"""
CATCH_UP_S = 10.0
KEPT_MARKS = 1000  # The latest. A file needs its mark only until it is closed and compressed.
KEPT_FILES = 50_000  # Of signed days. Older days keep only their earliest life.
UNKNOWN = ""  # In place of a head, for files that couldn't be known again.


class _Held(NamedTuple):
    """So many of a file's packets were acknowledged in that life of a day."""

    packets: int
    life: int


def state_folder() -> Path:
    return Path(os.environ.get("XDG_STATE_HOME") or Path.home() / ".local/state") / "hypersum"


class SentLog:
    def __init__(
        self, cluster_id: str, tap: str | None, folders: Sequence[Path], on_note: Callable[[str], None]
    ) -> None:
        """Open the one for this cluster, tap and folders, so that another cluster gets every file."""
        identity = repr((cluster_id, tap, sorted(str(folder.resolve()) for folder in folders)))
        self._path = state_folder() / f"watch-{hashlib.sha256(identity.encode()).hexdigest()[:16]}.sqlite"
        self._on_note, self._has_failed = on_note, False
        self._db: sqlite3.Connection | None = None
        self._sent: dict[bytes, str] = {}
        self._signed: dict[tuple[str, str], bool] = {}  # By tap and day.
        self._lives: dict[tuple[str, str], dict[str, _Held]] = {}  # The same, and then by a file's head.
        self._early: set[tuple[str, str]] = set()  # Days whose packets all came before they had begun.
        self._marks: dict[tuple[str, bytes], Mark] = {}
        self._is_saved = True  # Otherwise the file lacks something, and is written afresh.
        self._retry_s = 0.0
        try:
            self._load(self._connect())
        except (OSError, sqlite3.Error) as error:
            self._fail(error)
        # Notes from before release 0.6.0 name no lives, so their files may have been in a day's first.
        for tap, day in self._signed.keys() - self._lives.keys():
            self._put_life(tap, day, UNKNOWN, _Held(0, 0))

    def _connect(self) -> sqlite3.Connection:
        if not self._db:
            self._path.parent.mkdir(parents=True, exist_ok=True)
            self._db = sqlite3.connect(self._path)
            self._db.executescript(SCHEMA)
        return self._db

    def _load(self, db: sqlite3.Connection) -> None:
        # The days come first, since nothing else can tell of those whose files are gone.
        for tap, day, signed in db.execute("SELECT * FROM days"):
            with suppress(HypersumError):
                self._signed[str(tap), parse_day(str(day))] = bool(signed)
        for tap, day, head, *held in db.execute("SELECT * FROM lives"):
            sound = all(isinstance(number, int) and number >= 0 for number in held)
            self._lives.setdefault((tap, day), {})[head] = _Held(*held) if sound else _Held(0, 0)
        self._early.update(db.execute("SELECT * FROM early"))
        self._sent.update(db.execute("SELECT * FROM sent"))
        for tap, start, mark in db.execute("SELECT * FROM marks ORDER BY rowid"):
            with suppress(msgspec.DecodeError, TypeError, UnicodeError):
                self._marks[tap, start] = msgspec.msgpack.decode(mark, type=Mark)

    def _fail(self, error: OSError | sqlite3.Error) -> None:
        if not self._has_failed:
            self._on_note(f"{self._path}: {error}: without it, files are sent again after each restart")
        self._has_failed, self._is_saved = True, False
        self.close()
        if type(error) is sqlite3.DatabaseError:  # It is damaged. Its subclasses have other causes.
            for suffix in "", "-wal", "-shm":
                with suppress(OSError):
                    Path(f"{self._path}{suffix}").unlink()

    def _write(self, statement: str, rows: Iterable[Sequence[object]]) -> None:
        """Call this once the change is made in memory."""
        if not self._is_saved:
            return self.catch_up()
        try:
            with self._connect() as db:
                db.executemany(statement, rows)
        except (OSError, sqlite3.Error) as error:
            self._fail(error)

    def catch_up(self) -> None:
        """After a failure, try now and then to write everything."""
        if self._is_saved or time.monotonic() < self._retry_s:
            return
        self._retry_s = time.monotonic() + CATCH_UP_S
        tables: dict[str, Iterable[Sequence[object]]] = {
            "sent VALUES (?, ?)": self._sent.items(),
            "lives VALUES (?, ?, ?, ?, ?)": (
                (*key, head, *held) for key, files in self._lives.items() for head, held in files.items()
            ),
            "early VALUES (?, ?)": self._early,
            "days VALUES (?, ?, ?)": ((*key, signed) for key, signed in self._signed.items()),
            "marks VALUES (?, ?, ?)": ((*key, msgspec.msgpack.encode(m)) for key, m in self._marks.items()),
        }
        try:
            with self._connect() as db:
                for table, rows in tables.items():
                    db.executemany(f"REPLACE INTO {table}", rows)
            self._is_saved = True
        except (OSError, sqlite3.Error) as error:
            self._fail(error)

    def close(self) -> None:
        if self._db:
            self._db.close()
            self._db = None

    def was_sent(self, path: Path, stamp: Stamp) -> bool:
        # Notes from before release 0.6.0 have no change time. They get the one that is found first.
        if self._sent.get(_key(path)) == repr(stamp).partition(", changed_ns")[0] + ")":
            self.record(path, stamp)
        return self._sent.get(_key(path)) == repr(stamp)

    def record(self, path: Path, stamp: Stamp) -> None:
        self._sent[_key(path)] = repr(stamp)
        self._write("REPLACE INTO sent VALUES (?, ?)", [(_key(path), repr(stamp))])

    def forget(self, path: Path) -> None:
        self._sent.pop(_key(path), None)
        self._write("DELETE FROM sent WHERE path = ?", [(_key(path),)])

    def note_days(self, tap: str, ack: Ack, today: str, *, anew: Container[str]) -> None:
        """Days that were sent something `anew` are signed off again, since they may have been deleted."""
        for day in ack.days:
            held = _Held(ack.packets, ack.lives.get(day, 0))
            if (key := (tap, day)) not in self._signed and day > today:
                self._early.add(key)
                self._write("REPLACE INTO early VALUES (?, ?)", [key])
            elif key in self._early and day in anew and day <= today:
                self._early.remove(key)
                self._write("DELETE FROM early WHERE tap = ? AND day = ?", [key])
            if held.life and key not in self._lives:  # Other notes may have known of files that went with it.
                self._put_life(tap, day, UNKNOWN, _Held(0, 0))
            before = self._lives.get((tap, day), {}).get(ack.head)
            is_news = not before or held.life > before.life or day in anew
            # A shorter copy doesn't make up for a file that went with an earlier life.
            if is_news := is_news and (not before or held.packets >= before.packets):
                self._put_life(tap, day, ack.head, held)
            if (tap, day) not in self._signed or (self._signed[tap, day] and (day in anew or is_news)):
                self._put_day(tap, day, signed=False)

    def _put_life(self, tap: str, day: str, head: str, held: _Held) -> None:
        self._lives.setdefault((tap, day), {})[head] = held
        self._write("REPLACE INTO lives VALUES (?, ?, ?, ?, ?)", [(tap, day, head, *held)])

    def since(self, tap: str, day: str) -> int:
        """Return a commit after which a deletion of the day has taken one of the tap's files with it."""
        return min(held.life for held in self._lives[tap, day].values()) - 1

    def _put_day(self, tap: str, day: str, *, signed: bool) -> None:
        self._signed[tap, day] = signed
        self._write("REPLACE INTO days VALUES (?, ?, ?)", [(tap, day, signed)])

    def has_marks(self) -> bool:
        return bool(self._marks)

    def mark(self, tap: str, start: bytes) -> Mark | None:
        return self._marks.get((tap, start))

    def put_mark(self, tap: str, mark: Mark) -> None:
        if self._marks.get(key := (tap, mark.parent.start)) == mark:
            return
        self._marks.pop(key, None)
        self._marks[key] = mark
        self._write("REPLACE INTO marks VALUES (?, ?, ?)", [(*key, msgspec.msgpack.encode(mark))])
        if len(self._marks) > KEPT_MARKS:
            self.drop_mark(*next(iter(self._marks)))

    def drop_mark(self, tap: str, start: bytes) -> None:
        self._marks.pop((tap, start), None)
        self._write("DELETE FROM marks WHERE tap = ? AND start = ?", [(tap, start)])

    def keep_only(self, paths: Iterable[Path]) -> None:
        gone = self._sent.keys() - set(map(_key, paths))
        for key in gone:
            del self._sent[key]
        self._write("DELETE FROM sent WHERE path = ?", [(key,) for key in gone])

    def unsigned(self, *, before: str) -> list[tuple[str, str]]:
        """Return each (tap, day) with acknowledged packets and no sign-off."""
        return [(tap, day) for (tap, day), signed in self._signed.items() if not signed and day < before]

    def days(self, tap: str) -> list[str]:
        """Return those that the tap has reached."""
        return [day for other, day in self._signed if other == tap and (tap, day) not in self._early]

    def sign(self, tap: str, day: str) -> None:
        """Note that no sign-off is owed, until more of the day is sent."""
        self._put_day(tap, day, signed=True)
        count = 0
        for key in sorted(filter(self._signed.get, self._lives), key=lambda key: key[1], reverse=True):
            if (count := count + len(files := self._lives[key])) > KEPT_FILES and files.keys() != {UNKNOWN}:
                del self._lives[key]
                self._put_life(*key, UNKNOWN, _Held(0, min(held.life for held in files.values())))
                self._write("DELETE FROM lives WHERE tap = ? AND day = ? AND head != ?", [(*key, UNKNOWN)])


def _key(path: Path) -> bytes:
    return os.fsencode(path.absolute())
