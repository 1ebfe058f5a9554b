"""One machine's cores, counting and adding into a folder's blobs.

The work runs in processes. Threads would spend more time passing the interpreter's lock around than
adding, since a native call on one block lasts only some tens of microseconds.

A worker doesn't wait for the disk. Its blobs are synced here, while it starts on its next job, and
before any stored record names them.
"""

import asyncio
import multiprocessing
import os
import signal
import threading
import time
from collections.abc import Callable, Iterable
from concurrent.futures import BrokenExecutor, Executor, Future, ProcessPoolExecutor, ThreadPoolExecutor
from dataclasses import dataclass
from functools import partial
from multiprocessing.connection import Connection
from pathlib import Path
from typing import TypeVar

from hypersum.errors import HypersumError
from hypersum.plan import records
from hypersum.plan.manifest import Part
from hypersum.plan.receipt import Receipt, Ref
from hypersum.plan.task import Order, Result
from hypersum.store import durable
from hypersum.store.blobs import Blobs, new_owner
from hypersum.work.adding import perform
from hypersum.work.intake import Packer
from hypersum.work.site import all_of

T = TypeVar("T")
HERE = "folder"  # The one holder of a folder's blobs.
_own = threading.local()  # A worker's site.


@dataclass(frozen=True)
class Counting:
    """The job of counting one capture, which is read where it lies."""

    path: Path
    tap: str
    name: str
    sample_stride: int
    threads: int


class _WorkerSite:
    """The `Site` of a worker, which has one job at a time and so may block."""

    def __init__(self, root: Path) -> None:
        self.blobs = Blobs(root)

    async def slice(self, ref: Ref, lo: bytes, hi: bytes) -> bytes:
        return self.blobs.slice(ref, lo, hi)

    async def part(self, part: Part) -> bytes:
        return records.checked(part, self.blobs.read(part.ref))

    async def save(self, blob: str, data: bytes, *, durable: bool) -> Ref:
        self.blobs.put(blob, data, synced=False)
        return Ref(blob, (HERE,), 0, len(data))

    async def compute(self, function: Callable[[], T]) -> T:
        return function()


class Crew(_WorkerSite):
    """The `Site` of a folder. Make it before starting any thread, since it forks."""

    def __init__(self, root: Path, processes: int) -> None:
        """With no processes, one thread does the work."""
        super().__init__(root)
        self._disk = ThreadPoolExecutor()
        self._syncing: list[Future[None]] = []
        self._lifeline = multiprocessing.Pipe(duplex=False)
        self._pool: Executor = ThreadPoolExecutor(1, initializer=_settle_in, initargs=(root,))
        if processes:
            # Forked workers needn't import anything, and they share the folder's lock until they end.
            context = multiprocessing.get_context("fork")
            self._pool = ProcessPoolExecutor(processes, context, _start_process, (root, *self._lifeline))
            self._pool.submit(int)  # The first job starts them all.

    async def count(self, job: Counting, skip: int) -> Receipt:
        """Count a capture and store its leaves."""
        receipt = await self._run(partial(_count, job, skip))
        await asyncio.wrap_future(self._disk.submit(self._sync, [pack.blob for pack in receipt.packs]))
        return receipt

    async def perform(self, order: Order) -> Result:
        result = await self._run(partial(_perform, order))
        if order.final:
            blobs = {ref.blob for tile in result.tiles for ref in tile.refs}
            blobs -= {ref.blob for tile in order.old for ref in tile.refs}
            # The next level can read the tiles meanwhile.
            self._syncing.append(self._disk.submit(self._sync, sorted(blobs)))
        return result

    async def save(self, blob: str, data: bytes, *, durable: bool) -> Ref:
        """Save a page or a manifest, once the tiles that it may name are on disk."""
        syncing, self._syncing = self._syncing, []
        await all_of(map(asyncio.wrap_future, syncing))
        await asyncio.to_thread(self.blobs.put, blob, data, synced=durable)
        return Ref(blob, (HERE,), 0, len(data))

    def close(self) -> None:
        """End the workers, whatever they are doing. Nothing names a blob that they leave half done."""
        for end in self._lifeline:
            end.close()
        self._pool.shutdown(cancel_futures=True)
        self._disk.shutdown(cancel_futures=True)

    async def _run(self, job: Callable[[], T]) -> T:
        try:
            return await asyncio.wrap_future(self._pool.submit(job))
        except BrokenExecutor:
            raise HypersumError(
                f"{self.blobs.root}: a worker process was killed, perhaps for lack of memory: "
                "run it again with fewer --jobs"
            ) from None

    def _sync(self, blobs: Iterable[str]) -> None:
        for path in map(self.blobs.path, blobs):
            self.blobs.make_folder(path.parent)
            with path.open("rb") as file:
                durable.settle(file, path, path)


def _settle_in(root: Path) -> None:
    _own.site = _WorkerSite(root)


def _start_process(root: Path, lifeline: Connection, parents_end: Connection) -> None:
    def end_with_parent() -> None:
        # However the parent ends, its end closes, so no orphan keeps the folder locked.
        lifeline.poll(None)
        os._exit(1)

    parents_end.close()
    threading.Thread(target=end_with_parent, daemon=True).start()
    signal.signal(signal.SIGINT, signal.SIG_IGN)  # Ctrl-C reaches the parent too, which reports it once.
    _settle_in(root)


def _count(job: Counting, skip: int) -> Receipt:
    async def count() -> Receipt:
        packer = Packer(new_owner(0), partial(_own.site.save, durable=True), job.sample_stride)
        with job.path.open("rb") as file:
            census = await asyncio.to_thread(packer.count, file, skip=skip, threads=job.threads)
        return await packer.finish(Receipt(job.tap, job.name, time.time(), census, (), path=bytes(job.path)))

    return asyncio.run(count())


def _perform(order: Order) -> Result:
    return asyncio.run(perform(_own.site, order))
