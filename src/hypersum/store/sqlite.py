"""The catalog in one SQLite file, which the processes of one machine share.

A commit is synced before it returns. A process that is paused never blocks the others, because the
locks are taken by a worker process in a session of its own, which a signal to this one misses.
"""

import asyncio
import contextlib
import shutil
import sqlite3
import subprocess
import sys
from collections.abc import Mapping, Sequence
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from tempfile import TemporaryDirectory

import msgspec

from hypersum.errors import Unavailable
from hypersum.paths import for_sqlite
from hypersum.store import sqlite_worker
from hypersum.store.catalog import HEAD, SEAL_BYTES, key_range, seal, sealed_puts, unseal
from hypersum.store.sqlite_worker import Commit, Reply, Rows, Select


def read_file(path: Path, prefix: str) -> dict[str, bytes]:
    """Read at once in this process, as a folder's readers do. It needs no permission to write."""
    try:
        while True:
            try:
                return _read(path, prefix)
            except sqlite3.Error as error:
                if error.sqlite_errorcode != sqlite3.SQLITE_READONLY_ROLLBACK:
                    raise
            if (found := _read_copy(path, prefix)) is not None:
                return found
    except (sqlite3.Error, OSError) as error:
        raise Unavailable(f"{path}: can't read the catalog: {error}") from error


def _read(path: Path, prefix: str) -> dict[str, bytes]:
    uri = for_sqlite(path).absolute().as_uri()
    with contextlib.closing(sqlite3.connect(f"{uri}?mode=rw", uri=True)) as database:
        return dict(unseal(*row) for row in sqlite_worker.perform(database, Select(*key_range(prefix))))


def _read_copy(path: Path, prefix: str) -> dict[str, bytes] | None:
    """Undoing a killed writer's commit takes writing, so do it in a copy. None if a writer came meanwhile."""
    journal = path.with_name(f"{path.name}-journal")
    with TemporaryDirectory() as folder:
        try:
            before = journal.read_bytes()
            shutil.copyfile(path, copy := Path(folder, path.name))
            # Each commit's journal has a random number of its own.
            if not before or journal.read_bytes() != before:
                return None
        except FileNotFoundError:
            return None
        Path(folder, journal.name).write_bytes(before)
        return _read(copy, prefix)


class SqliteCatalog:
    def __init__(self, path: Path, *, shared: bool = True) -> None:
        """A writer that keeps others out by itself isn't `shared`, and saves starting the worker."""
        self._path, self._shared = path, shared
        self._database: sqlite3.Connection | None = None
        self._worker: subprocess.Popen[bytes] | None = None
        # One thread, so that a cancelled call still takes its reply off the pipe before the next.
        self._thread = ThreadPoolExecutor(1, "catalog")

    async def read(self, prefix: str) -> dict[str, bytes]:
        return await asyncio.wrap_future(self._thread.submit(self._ask, Select(*key_range(prefix))))

    async def read_from(self, start: str, enough_bytes: int) -> dict[str, bytes]:
        request = Select(start.encode(), key_range("")[1], enough_bytes, SEAL_BYTES)
        return await asyncio.wrap_future(self._thread.submit(self._ask, request))

    async def commit(
        self, *, old_head: bytes | None, new_head: bytes, puts: Mapping[str, bytes], deletes: Sequence[str]
    ) -> bool:
        request = Commit(
            head_key=HEAD.encode(),
            old_head=None if old_head is None else seal(HEAD, old_head),
            puts=sealed_puts(new_head, puts, deletes),
            deletes=[key_range(prefix) for prefix in deletes],
        )
        return await asyncio.wrap_future(self._thread.submit(self._ask, request)) == {HEAD: new_head}

    def pass_over(self) -> None:
        pass

    async def close(self) -> None:
        await asyncio.wrap_future(self._thread.submit(self._disconnect))
        self._thread.shutdown()

    def _ask(self, request: Select | Commit) -> dict[str, bytes]:
        try:
            rows = self._ask_worker(request) if self._shared else self._ask_here(request)
        except (OSError, EOFError, sqlite3.Error) as error:
            self._disconnect()
            raise Unavailable(f"{self._path}: can't use the catalog: {error}") from error
        return dict(unseal(*row) for row in rows)

    def _ask_here(self, request: Select | Commit) -> Rows:
        self._database = self._database or sqlite_worker.connect(for_sqlite(self._path))
        return sqlite_worker.perform(self._database, request)

    def _ask_worker(self, request: Select | Commit) -> Rows:
        self._worker = self._worker or subprocess.Popen(
            [sys.executable, "-P", sqlite_worker.__file__, str(for_sqlite(self._path))],
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            start_new_session=True,
            umask=0o077,  # A cluster's catalog holds what tokens are checked against.
        )
        assert self._worker.stdin and self._worker.stdout
        sqlite_worker.send(self._worker.stdin, request)
        reply = msgspec.msgpack.decode(sqlite_worker.receive(self._worker.stdout), type=Reply)
        if reply.error:
            raise sqlite3.Error(reply.error)
        return reply.rows

    def _disconnect(self) -> None:
        if self._database:
            self._database.close()
            self._database = None
        if self._worker:
            # Leaving the block closes the pipes and waits.
            with contextlib.suppress(BrokenPipeError), self._worker:
                self._worker = None
