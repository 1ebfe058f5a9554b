"""The SQLite file of a watcher's notes: which one is its own, and what new notes take over from others.

Notes belong to one cluster, `--tap`, set of folders and host. One process has them locked, and SQLite then
needs no shared memory, so they may lie on NFS. What holds sign-offs has a second copy, in case of damage.

New notes take over all of others that are surely this watcher's, as after the authority was replaced.
See `holds.py` for what they take from the rest.
"""

import hashlib
import os
import socket
import sqlite3
from collections.abc import Callable, Iterator, Sequence
from contextlib import closing, suppress
from functools import partial
from pathlib import Path
from typing import Any, NamedTuple

import msgspec

from hypersum.paths import for_sqlite, real_path
from hypersum.protocol.config import ClientConfig
from hypersum.store import durable
from hypersum.tap.disk.files import identity_of, numbers_of, split_at_process
from hypersum.tap.folders import Folders
from hypersum.tap.state import state_folder

SCHEMA = """
PRAGMA journal_mode = WAL;
PRAGMA synchronous = NORMAL;
CREATE TABLE IF NOT EXISTS sent (path BLOB PRIMARY KEY, stamp TEXT);
CREATE TABLE IF NOT EXISTS days (tap TEXT, day TEXT, signed INTEGER, PRIMARY KEY (tap, day));
CREATE TABLE IF NOT EXISTS lives (
    tap TEXT, day TEXT, head TEXT, packets, life, first_us, credited, resent, own_resent, own_packets, length,
    PRIMARY KEY (tap, day, head)
);
CREATE TABLE IF NOT EXISTS disks (
    tap TEXT, point BLOB, shown TEXT, day TEXT, PRIMARY KEY (tap, point, shown)
);
CREATE TABLE IF NOT EXISTS entries (kind TEXT, key BLOB, value BLOB, PRIMARY KEY (kind, key));
CREATE TABLE IF NOT EXISTS marks (tap TEXT, start BLOB, mark BLOB, PRIMARY KEY (tap, start));
"""
TABLES = "days", "lives", "disks", "entries", "sent", "marks"
# Kinds of entries. UNREAD has the latest day on which holds may have been lost. See `holds.py` for the rest.
HOLDS = OWNER, DEBTS, UNREAD, NAME, TAKEN = "owner", "debts", "unread", "name", "taken"
LOCK_WAIT_S = 5.0  # For a watcher that is just ending.
_MACHINE_ID = Path("/etc/machine-id")
_BOOT_ID = Path("/proc/sys/kernel/random/boot_id")
_STARTED_FIELD = 19  # In /proc/PID/stat, after the program's name.

Rows = dict[str, list[Any]]  # By table.
Entries = dict[tuple[str, bytes], bytes]  # By kind and key.


class Owner(msgspec.Struct, frozen=True):
    """Digests of what a watcher was started with."""

    folders: str  # Their paths, and `--tap`.
    authority: str
    access: str  # The client file's token and addresses.
    host: str
    spool: str  # The folders' file systems and inodes.
    places: tuple[str, ...] = ()  # The same of each.

    def has_cluster_of(self, other: "Owner | None") -> bool:
        return bool(other and (self.authority == other.authority or self.access == other.access))

    def continues(self, other: "Owner") -> bool:
        """Return whether both are one watcher. A container gets another host name each time it is made."""
        same_machine = self.host == other.host or (bool(self.spool) and self.spool == other.spool)
        return self.folders == other.folders and self.has_cluster_of(other) and same_machine


class OtherNotes(NamedTuple):
    path: Path
    written_ns: int
    rows: Rows
    entries: Entries
    owner: Owner | None
    is_whole: bool  # Otherwise it has what could be read, and the second copy of its holds.
    is_lost: bool  # Both are damaged.

    @property
    def is_idle(self) -> bool:
        """Whether no watcher is known to be using them."""
        return self.is_whole or not self.owner

    @property
    def sent_from(self) -> set[Path]:
        paths = (path for path, _ in self.rows.get("sent", ()) if isinstance(path, bytes))
        return {Path(os.fsdecode(path)).parent for path in paths}


class NotesFile:
    def __init__(self, config: ClientConfig, tap: str | None, folders: Sequence[Path]) -> None:
        reals, machine, places = [real_path(folder) for folder in folders], b"", list[str]()
        with suppress(OSError):
            machine = _MACHINE_ID.read_bytes()
        with suppress(OSError):
            places = sorted(map(identity_of, reals))
        self.folders = Folders(folders, tap)
        near = {one.identity for one in (*self.folders.all, *self.folders.above)}
        self._near = {digest_of(places), *map(digest_of, near), *(digest_of([place]) for place in near)}
        self.owner = owner = Owner(
            _digest_of_folders(tap, reals),
            digest_of(config.ca_certificate),
            digest_of((config.token, sorted(config.addresses))),
            digest_of((machine, socket.gethostname())),
            digest_of(places) if places else "",
            tuple(map(digest_of, places)),
        )
        self.path = _path_for((owner.folders, owner.authority, owner.host))
        self._copy, self._copied = self.path.with_suffix(".holds"), b""
        self._aside = self.path.with_suffix(".damaged")
        self._old_paths = list(_paths_of_earlier_releases(config.ca_certificate, tap, reals))
        self._db: sqlite3.Connection | None = None
        self._has_tables = False
        self._superseded: Path | None = None
        self._is_unread = False  # Then it may have holds that writing would destroy.

    def read(self, rows: Rows) -> bool:
        """Fill `rows`, and return whether this file has just those.

        Raises OSError or sqlite3.Error if there are notes that can't be read in full.
        """
        if os.path.isfile(self.path) and self.path.stat().st_size:  # noqa: PTH113
            self._is_unread = True
            self._db = _open(self.path, LOCK_WAIT_S)
            _read(self._db, rows)
            self._is_unread = False
            if owner := _owner_in(rows):
                return owner == self.owner
        if any(map(os.path.exists, (self._aside, self._copy))):
            raise OSError("it is missing or empty")
        self._take_over(rows)
        return False

    def read_copy(self, rows: Rows) -> bool:
        """Add the second copy of the holds to `rows`, and return whether there is a sound one."""
        return _read_copy(self._copy, rows)

    def copy_holds(self, holds: Rows) -> None:
        """Write their second copy. One that can't be kept current is removed, since it would be believed."""
        if (data := msgspec.msgpack.encode(holds)) == self._copied or self._is_unread:
            return
        try:
            with durable.writing(self._copy, 0o600) as file:
                file.write(digest_of(data).encode() + b"\n" + data)
            self._copied = data
        except OSError:
            self._copied = b""
            with suppress(OSError):
                self._copy.unlink()

    def _take_over(self, rows: Rows) -> None:
        for other in self.others():
            if other.is_whole and other.owner and self.owner.continues(other.owner):
                rows.update(other.rows)
                self._superseded = other.path
                return
        # These stay, since hosts with one home folder shared them.
        if old := next(filter(os.path.isfile, self._old_paths), None):
            with closing(_open(old, LOCK_WAIT_S)) as db:
                _read(db, rows)

    def others(self) -> Iterator[OtherNotes]:
        """Yield all other notes, the latest first."""
        paths = set()
        with suppress(OSError):
            paths = {path.with_suffix(".sqlite") for path in state_folder().glob("watch-*")}
        for path in sorted(paths - {self.path}, key=_written_ns, reverse=True):
            if path != self._superseded and not path.is_symlink():
                yield _other_notes(path)

    def shares_a_folder(self, other: Owner | None) -> bool:
        """Whether one of its folders is, holds or lies in one of these. 0.7.0 noted only `spool`."""
        return bool(other and self._near & {other.spool, *other.places})

    def connect(self) -> sqlite3.Connection:
        """Return the database, for writing."""
        if self._is_unread:
            raise OSError("it could not be read at the start")
        if not self._db:
            self.path.parent.mkdir(parents=True, exist_ok=True)
            self._db = _open(self.path, 0)
        if not self._has_tables:
            self._db.executescript(SCHEMA)
            self._has_tables = True
        return self._db

    def remove_superseded(self) -> None:
        """Call this once all that was taken over is written. Left behind, it could pass for current."""
        if self._superseded:
            self.sync()
            with suppress(OSError):
                for suffix in ".holds", ".damaged":
                    self._superseded.with_suffix(suffix).unlink(missing_ok=True)
                self._superseded.unlink()
            self._superseded = None

    def sync(self) -> None:
        with suppress(OSError), Path(f"{self.path}-wal").open("rb") as file:
            os.fsync(file.fileno())

    def after_failure(self, error: OSError | sqlite3.Error) -> None:
        """Close it. If it is damaged, make way for a new one, and leave the sign that holds may be lost."""
        was_open = bool(self._db)
        self.close()
        if was_open and type(error) is sqlite3.DatabaseError:  # Its subclasses have other causes.
            with suppress(OSError):
                self.path.replace(self._aside)
                self._is_unread = False
                Path(f"{self.path}-wal").replace(f"{self._aside}-wal")

    def close(self) -> None:
        if self._db:
            self._db.close()
        self._db, self._has_tables = None, False


def _open(path: Path, wait_s: float) -> sqlite3.Connection:
    db = sqlite3.connect(for_sqlite(path), timeout=wait_s)
    db.execute("PRAGMA locking_mode = EXCLUSIVE")  # This reads nothing, and must come before what does.
    return db


def _read(db: sqlite3.Connection, rows: Rows) -> None:
    """Fill `rows` as far as the file can be read. Earlier releases had fewer tables."""
    present = {name for (name,) in db.execute("SELECT name FROM sqlite_master")}
    for table in TABLES:
        rows[table] = []
        if table in present:
            rows[table].extend(db.execute(f"SELECT * FROM {table} ORDER BY rowid"))


def _read_copy(path: Path, rows: Rows) -> bool:
    with suppress(OSError, ValueError):
        digest, _, data = path.read_bytes().partition(b"\n")
        if digest.decode() == digest_of(data):
            for table, copied in msgspec.msgpack.decode(data).items():
                rows[table] = [*rows.get(table, ()), *copied]
            return True
    return False


def _other_notes(path: Path) -> OtherNotes:
    rows, written_ns, is_whole = Rows(entries=[]), _written_ns(path), False
    is_lost = os.access(copy := path.with_suffix(".holds"), os.R_OK)  # Not another user's.
    try:
        if path.stat().st_size:
            with closing(_open(path, 0)) as db:
                _read(db, rows)
            is_whole = True
    except (OSError, sqlite3.Error) as error:
        is_lost |= type(error) is sqlite3.DatabaseError
    is_lost &= not (is_whole or _read_copy(copy, rows))
    entries = {(kind, key): value for kind, key, value in rows["entries"] if isinstance(value, bytes)}
    return OtherNotes(path, written_ns, rows, entries, _owner_in(rows), is_whole, is_lost)


def _owner_in(rows: Rows) -> Owner | None:
    with suppress(msgspec.DecodeError, TypeError):
        for kind, _, value in rows["entries"]:
            if kind == OWNER:
                return msgspec.json.decode(value, type=Owner)
    return None


def _written_ns(path: Path) -> int:
    with suppress(OSError):  # Its watcher has just ended.
        files = filter(os.path.exists, (path, Path(f"{path}-wal")))
        return max((file.stat().st_mtime_ns for file in files), default=0)
    return 0


def digest_of(value: object) -> str:
    return hashlib.sha256(repr(value).encode()).hexdigest()[:16]


def _path_for(identity: object) -> Path:
    return state_folder() / f"watch-{digest_of(identity)}.sqlite"


def _digest_of_folders(tap: str | None, reals: Sequence[Path]) -> str:
    """Name the folders. While a process lasts, a link keeps the name of its folder that has lost its disk."""
    digest = digest_of((tap, sorted(map(str, reals))))
    with suppress(OSError):
        digest = digest_of((tap, sorted(_lasting_name(real, identity_of) for real in reals)))
        if (passing := digest_of((tap, sorted(map(_passing_name, reals))))) != digest:
            (link := state_folder() / f"folders-{passing}").parent.mkdir(parents=True, exist_ok=True)
            if not link.is_symlink():
                link.symlink_to(digest)
            return link.readlink().name
    return digest


def _lasting_name(real: Path, identify: Callable[[Path], str]) -> str:
    """A folder under /proc/PID is known by what it is, since the PID changes with each restart."""
    process, inner = split_at_process(real)
    device = real.stat().st_dev if process and not os.statvfs(real).f_fsid else ""
    return f"{device}:{identify(real)}:{inner}" if process else inner


def _passing_name(real: Path) -> str:
    """A PID is used again, but not by a process that starts at the same time after the same boot."""
    if not (process := split_at_process(real)[0]):
        return str(real)
    started = Path(process).with_name("stat").read_bytes().rpartition(b")")[2].split()[_STARTED_FIELD]
    return f"{_BOOT_ID.read_text()}{int(started)}{real}"


def _paths_of_earlier_releases(authority: str, tap: str | None, reals: Sequence[Path]) -> Iterator[Path]:
    """Yield where 0.6.0 kept the notes, and then where 0.5.0 and 0.4.0 did."""
    namers: list[Callable[[Path], str]] = [_passing_name, partial(_lasting_name, identify=numbers_of)]
    for name_of in [*namers, lambda real: str(real.resolve())]:
        with suppress(OSError):
            yield _path_for((authority, tap, sorted(map(name_of, reals))))
