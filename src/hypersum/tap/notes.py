"""What a watcher remembers across restarts: what it has sent, and what holds its sign-offs.

Without the first it sends files again, which counts nothing twice. Without the second it could sign off a day
that it knew to lack a file, so if neither copy of that can be read, every day so far is held.
No failure here stops the watcher: on a full disk, sending is what makes room. Everything is kept in memory,
and the file is only read at the start.
"""

import json
import os
import sqlite3
import time
from collections import defaultdict
from collections.abc import Callable, Container, Iterable, Iterator, Mapping, Sequence
from contextlib import suppress
from pathlib import Path
from typing import Generic, NamedTuple, TypeVar

import msgspec

from hypersum.capture.census import SHARED_START
from hypersum.errors import HypersumError
from hypersum.periods import parse_day
from hypersum.plan.deleted_files import digest_with
from hypersum.plan.receipt import Ack, Parent
from hypersum.protocol import api
from hypersum.tap.disk.files import ANY_TAP, Disk, Stamp
from hypersum.tap.disk.openings import IDENTITY_DIGITS, forms_of
from hypersum.tap.holds import join_holds
from hypersum.tap.notes_file import HOLDS, OWNER, UNREAD, Entries, NotesFile, Rows

CATCH_UP_S = 10.0
KEPT_MARKS = 1000  # The latest. A file needs its mark only until it is closed and compressed.
KEPT_FILES = 50_000  # Of signed days. If an older one is deleted, it needs `send --done`.
NO_TIME = -1
_LIVES = "lives VALUES (?, ?, ?, ?, ?, ?, ?, ?, ?, ?, ?)"
_NOT_SAVED = "until it can be written, a restart sends files again and forgets those that went unsent"
K = TypeVar("K")
V = TypeVar("V")


class Mark(msgspec.Struct, frozen=True):
    """How far a file has been acknowledged."""

    parent: Parent
    offset: int
    digest: bytes  # Of the bytes before `offset`.
    ack: Ack  # As if those had been sent in one.
    # The digest of all of the closed file, as it was read for its last append. Up to release 0.7.0 this was
    # `whole`, which could cover unsent packets and so is ignored.
    content: bytes = b""


class _Held(NamedTuple):
    """So many of a file's packets were acknowledged in that life of a day."""

    packets: int
    life: int
    first_us: int
    credited: bool = False  # To this tap, in that life. Otherwise a deletion doesn't count it as its loss.
    resent: int = 0  # How many deletions it has made up for.
    own_resent: int = 0  # How many of those were counted as this tap's loss.
    own_packets: int = 0  # Its lengths before those. What it has gained since must hide no other file's lack.
    length: int = 0  # As a deletion would count it. Appends that have only later days don't add to it.

    def made_up_for(self) -> "_Held":
        return self._replace(
            resent=self.resent + 1,
            own_resent=self.own_resent + self.credited,
            own_packets=self.own_packets + self.length * self.credited,
            length=0,
        )


class SentLog:
    def __init__(self, file: NotesFile, today: str, on_note: Callable[[str], None]) -> None:
        self._file, self._on_note, self._has_failed = file, on_note, False
        self._sent: dict[bytes, str] = {}
        self._signed: dict[tuple[str, str], bool] = {}  # By tap and day.
        # The same, and then by a file's name in `_note_file`. Releases up to 0.7.0 noted only its head.
        self._lives: dict[tuple[str, str], dict[str, _Held]] = {}
        self._started: dict[tuple[str, str], set[str]] = defaultdict(set)  # The heads in longer names.
        self._disks: dict[tuple[str, Disk], str] = {}  # When files of a tap last came to each.
        self._marks: dict[tuple[str, bytes], Mark] = {}
        self.entries: Entries = {}  # Of each `Table`.
        self._is_saved = False  # Then the file lacks something, and is written afresh.
        self._retry_s = 0.0
        self._needs_sync = True
        rows, is_whole = Rows(), False
        try:
            self._is_saved, is_whole = file.read(rows), True
        except (OSError, sqlite3.Error) as error:
            is_whole = file.read_copy(rows)
            held = "" if is_whole else f", and days up to {today} need `send --done`"
            self._fail(error, f"files are sent again{held}")
        self._load(defaultdict(list, rows))
        saved = dict(self.entries), dict(self._disks)
        self._load(defaultdict(list, disks=join_holds(file, self.entries, today)))
        self._place_disks()
        self._is_saved &= saved == (self.entries, self._disks)
        self.entries[OWNER, b""] = msgspec.json.encode(file.owner)
        if not is_whole:
            self.entries[UNREAD, b""] = today.encode()
        self.catch_up()
        self.sync()

    def _place_disks(self) -> None:
        """A disk holds the taps of the folders on it, whatever they were called when it was noted."""
        folders, latest = self._file.folders, dict[Disk, str]()
        for (_, disk), day in self._disks.items():
            latest[disk] = max(day, latest.get(disk, ""))
        for disk, day in latest.items():
            for folder in folders.all:
                if folder.real.is_relative_to(disk.point):
                    self._disks.setdefault((folders.tap_of(folder), disk), day)

    def may_lack_holds(self, day: str) -> bool:
        """Return whether notes that could not be read may have held this day."""
        return day.encode() <= self.entries.get((UNREAD, b""), b"")

    def _load(self, rows: Rows) -> None:
        for tap, day, signed in rows["days"]:
            with suppress(HypersumError):
                self._signed[str(tap), parse_day(str(day))] = bool(signed)
        for tap, day, head, *held in rows["lives"]:
            if all(isinstance(number, int) for number in held):
                self._lives.setdefault((tap, day), {})[head] = _Held(*held)
                if len(str(head)) > IDENTITY_DIGITS:
                    self._started[tap, day].add(head[:IDENTITY_DIGITS])
        for tap, point, shown, day in rows["disks"]:
            with suppress(TypeError):
                place = tap, Disk(Path(os.fsdecode(point)), shown)
                self._disks[place] = max(str(day), self._disks.get(place, ""))
        for kind, key, value in rows["entries"]:
            self.entries[kind, key] = value
        self._sent.update(rows["sent"])
        for tap, start, mark in rows["marks"]:
            with suppress(msgspec.DecodeError, TypeError, UnicodeError):
                self._marks[tap, start] = msgspec.msgpack.decode(mark, type=Mark)

    def _fail(self, error: OSError | sqlite3.Error, effect: str = _NOT_SAVED) -> None:
        if not self._has_failed:
            self._on_note(f"{self._file.path}: {error}: {effect}")
        self._has_failed, self._is_saved = True, False
        self._file.after_failure(error)

    def _write(self, statement: str, rows: Iterable[Sequence[object]]) -> None:
        """Call this once the change is made in memory."""
        if not self._is_saved:
            return self.catch_up()
        try:
            with self._file.connect() as db:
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
            _LIVES: (
                (*key, head, *held) for key, files in self._lives.items() for head, held in files.items()
            ),
            "disks VALUES (?, ?, ?, ?)": (_disk_row(*key, day) for key, day in self._disks.items()),
            "entries VALUES (?, ?, ?)": ((*key, value) for key, value in self.entries.items()),
            "days VALUES (?, ?, ?)": ((*key, signed) for key, signed in self._signed.items()),
            "marks VALUES (?, ?, ?)": ((*key, msgspec.msgpack.encode(m)) for key, m in self._marks.items()),
        }
        try:
            with self._file.connect() as db:
                db.execute("DELETE FROM lives")  # A replaced file's row would be counted twice.
                db.execute("DELETE FROM entries")
                for table, rows in tables.items():
                    db.executemany(f"REPLACE INTO {table}", rows)
            self._is_saved = self._needs_sync = True
            self._file.remove_superseded()
        except (OSError, sqlite3.Error) as error:
            self._fail(error)

    def close(self) -> None:
        self._file.close()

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

    def note_days(
        self,
        tap: str,
        first_us: int,
        ack: Ack,
        *,
        anew: Container[str],
        is_whole: bool = False,
        seen: str = "",
        is_steady: bool = False,
    ) -> None:
        """Days that were sent something `anew` are signed off again, since they may have been deleted.

        Stray times alone give a day no sign-off: they don't show that the tap was listening then.
        `seen` and `is_steady` are from the file's `Sight`, if that is known. The first is its head.
        """
        for day in ack.days:
            length = ack.packets if is_whole or day in anew else 0
            # A mark of 0.5.0 has no head.
            is_news = bool(ack.head) and self._note_file(
                tap, day, first_us or NO_TIME, ack, length, seen=seen, is_steady=is_steady
            )
            signed = self._signed.get((tap, day))
            if (signed is None and day not in ack.stray_days) or (signed and (day in anew or is_news)):
                self._put_day(tap, day, signed=False)

    def _note_file(
        self, tap: str, day: str, first_us: int, ack: Ack, length: int, *, seen: str, is_steady: bool
    ) -> bool:
        """Return whether it is news to the day's present life.

        A file makes up for one that a deletion took if it has at least as many packets, and is that file
        or, as a corrected one does, begins with another packet in the same microsecond. An equal first
        packet shows neither, since it may be a filler. It makes up for only one.
        """
        files, life = self._lives.setdefault((tap, day), {}), ack.lives.get(day, 0)
        name, started = ack.head + (ack.start or seen), self._started[tap, day]
        earlier = next(filter(files.get, [name, *(ack.head + form for form in forms_of(seen))]), "")
        if earlier == ack.head != name and life > files[earlier].life and not is_steady:
            earlier = ""  # Only its first packet was noted, and other files may begin with that.
        if not (earlier or ack.start) and ack.head in started:
            for other, held in files.items():  # A long file's name doesn't show what its beginnings are.
                if str(other).startswith(ack.head if held.packets >= SHARED_START else name):
                    return False  # It is too short for a start, and may be the beginning of that one.
        own = files.get(earlier) or _Held(0, life, NO_TIME)
        own = own._replace(first_us=first_us) if first_us != NO_TIME else own
        if ack.packets < own.packets or life < own.life:
            return False
        if name != ack.head:
            started.add(ack.head)
        if earlier and earlier != name:
            files[name] = files.pop(earlier)
            renaming = "UPDATE lives SET head = ? WHERE tap = ? AND day = ? AND head = ?"
            self._write(renaming, [(name, tap, day, earlier)])
        held = own.made_up_for() if life > own.life else own
        for head, old in files.items() if life and not held.resent and own.first_us != NO_TIME else ():
            is_corrected = old.first_us == own.first_us and not head.startswith(ack.head)
            if old.life < life and is_corrected and old.packets <= ack.packets:
                held = files.pop(head).made_up_for()
                self._write("DELETE FROM lives WHERE tap = ? AND day = ? AND head = ?", [(tap, day, head)])
                break
        is_news = name not in files or held.resent > own.resent
        held = held._replace(
            packets=ack.packets, life=life, credited=day not in ack.uncredited, length=length or held.length
        )
        if held != files.get(name):
            files[name] = held
            self._write(f"REPLACE INTO {_LIVES}", [(tap, day, name, *held)])
        return is_news

    def sign_off(self, tap: str, day: str) -> api.SignOff:
        """Return the call that says what these notes vouch for. The cluster counts the files they lack."""
        files = self._lives.get((tap, day), {}).values()
        since = min((held.life - 1 for held in files), default=None)
        resent, packets = sum(held.own_resent for held in files), sum(held.own_packets for held in files)
        digest = 0
        for name, held in self._lives.get((tap, day), {}).items():
            beginning = name if held.length >= SHARED_START else str(name)[:IDENTITY_DIGITS]
            digest = digest_with(digest, beginning, held.length, held.own_resent)
        return api.SignOff(
            tap,
            day,
            ended=True,
            since=since,
            resent=resent,
            resent_packets=packets,
            resent_digest=digest or None,
        )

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

    def put_entry(self, kind: str, key: bytes, value: bytes | None) -> None:
        self._needs_sync |= value is None or (kind, key) not in self.entries
        if value is None:
            self.entries.pop((kind, key), None)
            self._write("DELETE FROM entries WHERE kind = ? AND key = ?", [(kind, key)])
        else:
            self.entries[kind, key] = value
            self._write("REPLACE INTO entries VALUES (?, ?, ?)", [(kind, key, value)])

    def sync(self) -> None:
        """Make entries that have come or gone outlast a power cut, as a file's removal may."""
        if self._needs_sync:
            self._needs_sync = False
            self._file.sync()
            entries = [(*key, value) for key, value in self.entries.items() if key[0] in HOLDS]
            disks = [_disk_row(*key, day) for key, day in self._disks.items()]
            self._file.copy_holds({"entries": entries, "disks": disks})

    def note_disk(self, tap: str, disk: Disk, today: str) -> None:
        if self._disks.get(key := (tap, disk)) != today:
            self._disks[key], self._needs_sync = today, True
            self._write("REPLACE INTO disks VALUES (?, ?, ?, ?)", [_disk_row(*key, today)])

    def disks(self, tap: str, since: str) -> list[Disk]:
        """Return those to which files of the tap came on that day or later."""
        return [disk for (one, disk), day in self._disks.items() if one in (tap, ANY_TAP) and day >= since]

    def sign(self, tap: str, day: str) -> None:
        """Note that no sign-off is owed, until more of the day is sent."""
        self._put_day(tap, day, signed=True)
        count, unowed = 0, (key for key in self._lives if self._signed.get(key, True))
        for key in sorted(unowed, key=lambda key: key[1], reverse=True):
            if (count := count + len(self._lives[key])) > KEPT_FILES:
                del self._lives[key]
                self._started.pop(key, None)
                self._write("DELETE FROM lives WHERE tap = ? AND day = ?", [key])


class Table(Mapping[K, V], Generic[K, V]):
    """A mapping that is kept in the notes. It is JSON, since a damaged time may not fit in 64 bits."""

    def __init__(self, log: SentLog, kind: str, key_type: type[K], value_type: type[V]) -> None:
        self._log, self._kind = log, kind
        self._values: dict[K, V] = {}
        for (other, key), value in log.entries.items():
            if other == kind:
                with suppress(msgspec.DecodeError, TypeError, ValueError):
                    decoded = msgspec.json.decode(value, type=value_type)
                    self._values[msgspec.convert(json.loads(key), key_type)] = decoded

    def __getitem__(self, key: K) -> V:
        return self._values[key]

    def __iter__(self) -> Iterator[K]:
        return iter(self._values)

    def __len__(self) -> int:
        return len(self._values)

    def put(self, key: K, value: V | None) -> None:
        """An empty value removes it."""
        if (value or None) == self._values.get(key):
            return
        if value:
            self._values[key] = value
        else:
            del self._values[key]
        encoded = json.dumps(msgspec.to_builtins(key)).encode()  # A tap's name may be no Unicode.
        self._log.put_entry(self._kind, encoded, msgspec.json.encode(value) if value else None)


def _disk_row(tap: str, disk: Disk, day: str) -> tuple[str, bytes, str, str]:
    return tap, _key(disk.point), disk.shown, day


def _key(path: Path) -> bytes:
    return os.fsencode(path.absolute())
