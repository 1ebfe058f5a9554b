"""The process that holds SQLite's locks for a `SqliteCatalog`.

It takes a whole request before it locks anything, and unlocks before it replies, so nothing that
happens to its parent can block the other users of the file. It ends when its parent's pipe closes.
"""

import sqlite3
import sys
from contextlib import closing
from pathlib import Path
from typing import IO

import msgspec
from msgspec import Struct

BUSY_S = 4.0
LENGTH_BYTES = 8

Rows = list[tuple[bytes, bytes]]


class Select(Struct, tag=True):
    lo: bytes
    hi: bytes
    enough_bytes: int | None = None
    seal_bytes: int = 0  # Of each value, which don't count towards that.


class Commit(Struct, tag=True):
    head_key: bytes
    old_head: bytes | None
    puts: Rows
    deletes: Rows  # Half-open ranges.


class Reply(Struct):
    rows: Rows  # What was read; or after a commit, the head.
    error: str = ""


def send(pipe: IO[bytes], message: Struct) -> None:
    data = msgspec.msgpack.encode(message)
    pipe.write(len(data).to_bytes(LENGTH_BYTES))
    pipe.write(data)
    pipe.flush()


def receive(pipe: IO[bytes]) -> bytes:
    size = int.from_bytes(pipe.read(LENGTH_BYTES))
    data = pipe.read(size)
    if not size or len(data) < size:
        raise EOFError("its worker process ended")
    return data


def connect(path: Path) -> sqlite3.Connection:
    database = sqlite3.connect(path, timeout=BUSY_S, isolation_level=None)
    # A rollback journal, because reading a write-ahead log needs permission to write in the folder.
    # Keeping the journal's file saves a directory sync on each commit.
    database.execute("PRAGMA journal_mode = TRUNCATE")
    database.execute("PRAGMA synchronous = FULL")
    database.execute("CREATE TABLE IF NOT EXISTS catalog (key BLOB PRIMARY KEY, value BLOB NOT NULL)")
    return database


def perform(database: sqlite3.Connection, request: Select | Commit) -> Rows:
    if isinstance(request, Select):
        query = "SELECT key, value FROM catalog WHERE key >= ? AND key < ? ORDER BY key"
        rows, size = Rows(), 0
        with closing(database.execute(query, (request.lo, request.hi))) as found:
            for key, value in found:
                rows.append((key, value))
                size += len(key) + len(value) - request.seal_bytes
                if request.enough_bytes and size >= request.enough_bytes:
                    break
        return rows
    head = "SELECT key, value FROM catalog WHERE key = ?", (request.head_key,)
    with database:
        database.execute("BEGIN IMMEDIATE")
        if dict(database.execute(*head)).get(request.head_key) == request.old_head:
            database.executemany("DELETE FROM catalog WHERE key >= ? AND key < ?", request.deletes)
            database.executemany("REPLACE INTO catalog VALUES (?, ?)", request.puts)
        return database.execute(*head).fetchall()


def serve(path: Path) -> None:
    decoder = msgspec.msgpack.Decoder(Select | Commit)
    database = None
    try:
        while True:
            request = decoder.decode(receive(sys.stdin.buffer))
            try:
                database = database or connect(path)
                reply = Reply(perform(database, request))
            except (sqlite3.Error, OSError) as error:
                reply = Reply([], str(error))
            send(sys.stdout.buffer, reply)
    except (EOFError, BrokenPipeError):
        return


if __name__ == "__main__":
    serve(Path(sys.argv[1]))
