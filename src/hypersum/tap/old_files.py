"""Reads the notes that watchers kept up to release 0.9.0. `old_notes.py` says what they mean."""

import json
import os
import shutil
import sqlite3
import tempfile
from collections import defaultdict
from collections.abc import Iterator
from contextlib import closing, suppress
from functools import cache
from pathlib import Path
from typing import Any, NamedTuple

import msgspec

from hypersum import paths
from hypersum.errors import HypersumError
from hypersum.tap.disk.facts import day_at, digest_of

TABLES = "days", "lives", "disks", "entries", "sent", "marks"
DAMAGE = AttributeError, KeyError, TypeError, ValueError, HypersumError  # A row that has one is passed over.


class Notes(NamedTuple):
    """One watcher's."""

    name: str
    rows: dict[str, list[Any]]  # By table.
    entries: dict[str, dict[bytes, bytes]]  # By kind and key.
    unread: str  # The last day that lost debts may have held.

    def decoded(self, kind: str) -> Iterator[tuple[Any, Any]]:
        for key, value in self.entries[kind].items():
            with suppress(*DAMAGE):
                yield json.loads(key or b"0"), json.loads(value)

    @property
    def owner(self) -> dict[str, Any]:
        """Releases up to 0.6.0 noted none."""
        return next((owner for _, owner in self.decoded("owner")), {})


def read_notes(path: Path) -> Notes:
    """Return as much of them as can be read."""
    rows, is_whole = defaultdict[str, list[Any]](list), False
    with suppress(OSError, sqlite3.Error), tempfile.TemporaryDirectory() as folder:
        shutil.copyfile(path, copy := Path(folder, "notes"))
        with suppress(FileNotFoundError):
            shutil.copyfile(f"{path}-wal", f"{copy}-wal")
        with closing(sqlite3.connect(copy)) as db:
            present = {name for (name,) in db.execute("SELECT name FROM sqlite_master")}
            for table in present.intersection(TABLES):  # Earlier releases had fewer.
                rows[table].extend(db.execute(f"SELECT * FROM {table} ORDER BY rowid"))
        is_whole = bool(present)
    with suppress(OSError, ValueError):
        digest, _, data = path.with_suffix(".holds").read_bytes().partition(b"\n")
        if not is_whole and digest.decode() == digest_of(data):
            for table, copied in msgspec.msgpack.decode(data).items():
                rows[table] += copied
            is_whole = True
    entries = defaultdict[str, dict[bytes, bytes]](dict)
    for kind, key, value in rows["entries"]:
        entries[kind][key] = value
    unread = os.fsdecode(entries["unread"].get(b"", b"")) if is_whole else day_at(written_s(path))
    return Notes(path.stem, rows, entries, unread)


def written_s(path: Path) -> float:
    """Return when any of their files was last changed."""
    found = (
        paths.stat_of(Path(f"{path.with_suffix('')}{end}"))
        for end in (".sqlite", ".sqlite-wal", ".holds", ".damaged")
    )
    return max((status.st_mtime for status in found if status), default=0)


@cache
def digests_in(path: Path) -> tuple[str, str]:
    """Return the `digests_of` the cluster that some notes are for. If they don't say, it is no known one."""
    owner = read_notes(path).owner
    return owner.get("authority", "unknown"), owner.get("access", "unknown")
