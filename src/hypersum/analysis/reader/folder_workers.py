"""A folder whose long queries run on every core.

Threads can't do it: a native call on one block lasts some tens of microseconds, so they spend more
time passing the interpreter's lock around than adding. Workers are plain subprocesses, because
forking is unsafe among threads, and `multiprocessing` would run a user's script again in each.
"""

import os
import signal
import socket
import sys
import threading
import weakref
from contextlib import suppress
from multiprocessing.connection import Connection
from pathlib import Path
from time import monotonic
from typing import TypeVar, cast

import msgspec

from hypersum.analysis.jobs.job import Job, pack
from hypersum.analysis.jobs.scanning import Scans
from hypersum.analysis.jobs.summaries import Check
from hypersum.analysis.reader.sites import LOCAL_WORKERS, Here, perform_here
from hypersum.errors import HypersumError, from_status
from hypersum.forks import per_process
from hypersum.matrix.cells import reuse_memory
from hypersum.paths import absolute, exists
from hypersum.store.folder import CATALOG_FILE, Folder
from hypersum.store.source import Source

R = TypeVar("R")

START_S = 0.2  # What starting a worker costs. They start once large scans have taken that long in all.
LOOK_S = 0.01
FEW_SCANS = 8  # More are worth handing to a worker, even if each is light.


class _Worker:
    def __init__(self, root: Path) -> None:
        ours, theirs = socket.socketpair()
        with theirs:
            command = [sys.executable, "-P", "-m", __name__, str(root)]
            # In a group of its own, so that Ctrl-C reaches only the parent. It ends when its socket does.
            # `subprocess` would wait on a pipe, which a child that is forked meanwhile keeps open.
            self.pid = os.posix_spawn(
                sys.executable,
                command,
                os.environ | {"OPENBLAS_NUM_THREADS": "1"},
                file_actions=[
                    (os.POSIX_SPAWN_DUP2, theirs.fileno(), 0),
                    (os.POSIX_SPAWN_OPEN, 1, os.devnull, os.O_WRONLY, 0),
                ],
                setpgroup=0,  # conda-forge's Python lacks `setsid` here.
            )
        self._connection = Connection(ours.detach())
        weakref.finalize(self, _stop, self.pid, os.getpid())
        self._has_greeted = False

    def is_ready(self) -> bool:
        """Whether it has started, or has ended."""
        return self._has_greeted or self._connection.poll()

    def scan(self, request: bytes) -> tuple[int, bytes]:
        if not self._has_greeted:
            self._has_greeted = not self._connection.recv_bytes()
        self._connection.send_bytes(request)
        return msgspec.msgpack.decode(self._connection.recv_bytes(), type=tuple[int, bytes])


class Parallel(Source):
    """Scans run one at a time in this process, until they have taken as long as starting workers would."""

    def __init__(self, root: Path) -> None:
        """It is mixed into a `Source`, which workers open again from `root`."""
        self._root = root
        per_process(self, Parallel._start_pool)

    def _start_pool(self) -> None:
        self._here, self._worked_s = threading.Lock(), 0.0
        self._room = threading.Semaphore(LOCAL_WORKERS)
        self._idle: list[_Worker] = []

    def perform(self, job: Job[R]) -> R:
        if type(job) not in (Scans, Check):
            return perform_here(self, job)
        scans = asked.scans if isinstance(asked := cast(object, job), Scans) else ()
        is_light = 0 < len(scans) <= FEW_SCANS and all(scan.is_light for scan in scans)
        # Once there are workers, this process only plans and merges, for which they all wait.
        stays = is_light or self._worked_s < START_S or LOCAL_WORKERS == 1
        if stays and self._here.acquire(timeout=START_S):
            return self._perform_here(job, is_light)
        with self._room:
            try:
                worker = self._idle.pop()
            except IndexError:
                worker = _Worker(self._root)
            while not worker.is_ready():  # This process goes on meanwhile, and may be done first.
                if self._here.acquire(timeout=LOOK_S):
                    self._idle.append(worker)
                    return self._perform_here(job, is_light)
            try:
                status, reply = worker.scan(job.encoded())
            except (EOFError, OSError):
                raise HypersumError(
                    f"{self._root}: a worker process ended, perhaps for lack of memory"
                ) from None
            self._idle.append(worker)
        if status:
            raise from_status(status, reply.decode())
        return job.decoded(reply)

    def _perform_here(self, job: Job[R], is_light: bool) -> R:
        """The caller has acquired `_here`."""
        began_s = monotonic()
        try:
            return job.perform(Here(self))
        finally:
            self._worked_s += (monotonic() - began_s) * (not is_light)
            self._here.release()


class ParallelFolder(Folder, Parallel):
    def __init__(self, path: Path) -> None:
        super().__init__(absolute(path))
        Parallel.__init__(self, absolute(path))


def _open(root: Path) -> Source:
    if exists(root / CATALOG_FILE):
        return Folder(root)
    from hypersum.archive.reading import Archive

    return Archive(root)


def _stop(worker: int, parent: int) -> None:
    if os.getpid() == parent:  # A forked child drops its copy, and leaves the worker to its owner.
        with suppress(ChildProcessError):  # The program may have reaped it, and its id is then another's.
            if not os.waitpid(worker, os.WNOHANG)[0]:
                os.kill(worker, signal.SIGKILL)
                os.waitpid(worker, 0)


def _serve(root: Path) -> None:
    reuse_memory()
    connection, site = Connection(sys.stdin.fileno()), Here(_open(root))
    jobs = msgspec.msgpack.Decoder(Scans | Check)
    with suppress(EOFError, ConnectionError):
        connection.send_bytes(b"")
        while True:
            request = connection.recv_bytes()
            try:
                reply = 0, pack(jobs.decode(request).perform(site))
            except (HypersumError, OSError) as error:
                reply = getattr(error, "status", HypersumError.status), str(error).encode(errors="replace")
            connection.send_bytes(msgspec.msgpack.encode(reply))


if __name__ == "__main__":
    _serve(Path(sys.argv[1]))
