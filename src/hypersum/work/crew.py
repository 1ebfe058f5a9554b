"""One machine's cores, counting and adding into a folder's blobs.

The work runs in processes. Threads would spend more time passing the interpreter's lock around than
adding, since a native call on one block lasts only some tens of microseconds.

A worker doesn't wait for the disk. Its blobs are synced here, while it starts on its next job, and
before any stored record names them.
"""

import asyncio
import gc
import multiprocessing
import os
import signal
import threading
import time
from collections.abc import Callable, Iterable, Sequence
from concurrent.futures import BrokenExecutor, Executor, Future, ProcessPoolExecutor, ThreadPoolExecutor
from dataclasses import dataclass
from functools import partial
from multiprocessing.connection import Connection
from pathlib import Path
from typing import BinaryIO, TypeVar

from hypersum.capture.census import ONLY_PACKETS, Kind
from hypersum.capture.old_digest import digest_all
from hypersum.capture.pieces import count_piece
from hypersum.capture.sample import Query
from hypersum.errors import HypersumError, NotFound, Refused
from hypersum.paths import exists, is_file
from hypersum.plan import records
from hypersum.plan.manifest import Part
from hypersum.plan.receipt import Segment
from hypersum.plan.stored import CAPTURES, Piece, Ref, pack
from hypersum.plan.task import Order, Result
from hypersum.store import durable
from hypersum.store.blob_names import new_owner
from hypersum.store.blobs import Blobs
from hypersum.store.format1 import OldReceipt
from hypersum.store.originals import count_again, identities_of, open_original, search_original, start_of
from hypersum.tap.disk.writers import Overwritten, State
from hypersum.work.adding import perform
from hypersum.work.pieces import Packer, Recount, first_carry
from hypersum.work.site import all_of, shielded

T = TypeVar("T")
HERE = "folder"  # The one holder of a folder's blobs.
_own = threading.local()  # A worker's site.


@dataclass(frozen=True)
class FileCount:
    """The job of counting one capture, which is read where it lies."""

    path: Path
    tap: str
    name: str
    sample_stride: int
    threads: int
    kinds: tuple[Kind, ...] = ONLY_PACKETS
    mirror: bool = False


class _WorkerSite:
    """The `Site` of a worker, which has one job at a time and so may block."""

    def __init__(self, root: Path) -> None:
        self.blobs = Blobs(root)

    async def slice(self, ref: Ref, lo: bytes, hi: bytes) -> bytes:
        return self.blobs.slice(ref, lo, hi)

    async def part(self, part: Part) -> bytes:
        return records.checked(part, self.blobs.read(part.ref))

    async def save(self, blob: str, data: bytes, *, durable: bool) -> Ref:
        try:
            self.blobs.put(blob, data, synced=False)
        except OSError as error:  # It mustn't pass for a fault of the file that is being read.
            raise HypersumError(f"{self.blobs.root}: {error.strerror}") from error
        return Ref(blob, (HERE,), 0, len(data))

    async def compute(self, function: Callable[[], T]) -> T:
        return function()


class Crew(_WorkerSite):
    """The `Site` and the `Pieces` of a folder. Make it before starting any thread, since it forks."""

    def __init__(self, root: Path, processes: int, sample_stride: int) -> None:
        """With no processes, one thread does the work."""
        super().__init__(root)
        self._sample_stride = sample_stride
        self._disk = ThreadPoolExecutor()
        self._syncing: list[Future[None]] = []
        self._lifeline = multiprocessing.Pipe(duplex=False)
        self._pool: Executor = ThreadPoolExecutor(1, initializer=_settle_in, initargs=(root,))
        if processes:
            # Forked workers needn't import anything, and they share the folder's lock until they end.
            context = multiprocessing.get_context("fork")
            self._pool = ProcessPoolExecutor(processes, context, _start_process, (root, *self._lifeline))
            self._pool.submit(int)  # The first job starts them all.

    async def take(self, job: FileCount) -> Segment:
        """Count a file and store its leaves."""
        segment = await self._run(partial(_read, job))
        await self._sync_leaves(segment.pieces)
        return segment

    async def take_old(self, receipt: OldReceipt) -> Segment:
        """Count a file of format 1 again. Raises NotFound unless it is just as it was."""
        path, census = Path(os.fsdecode(receipt.path or b"")), receipt.census
        if not is_file(path) or await self._run(partial(_old_digest, path)) != (census.digest, census.size):
            raise NotFound(f"{receipt.name} has changed since `build` read it")
        return await self.take(FileCount(path, receipt.tap, receipt.name, self._sample_stride, 1))

    async def count(self, jobs: Sequence[Recount], prefix: str | None) -> list[Piece | None]:
        pieces = await all_of(self._run(partial(_recount, job, prefix, self._sample_stride)) for job in jobs)
        await self._sync_leaves(filter(None, pieces))
        return pieces

    async def identities(self, segment: Segment, index: int, after: Sequence[int]) -> list[bytes]:
        return await self._run(partial(identities_of, segment, after))

    async def search(self, segment: Segment, index: int, query: Query) -> bytes:
        return await self._run(partial(search_original, segment, query))

    async def read(self, segment: Segment, reader: Callable[[BinaryIO], T]) -> T:
        with open_original(segment) as file:
            return await asyncio.to_thread(reader, file)

    async def is_whole(self, segment: Segment) -> bool:
        """Whether its leaves are there, and its file still holds it. That takes a reading."""
        leaves = (leaf for piece in segment.pieces for leaf in piece.leaves)
        try:
            await self.identities(segment, 0, ())
        except NotFound:
            return False
        return all(exists(self.blobs.path(leaf.ref.blob)) for leaf in leaves)

    async def _sync_leaves(self, pieces: Iterable[Piece]) -> None:
        blobs = sorted({leaf.ref.blob for piece in pieces for leaf in piece.all_leaves})
        await asyncio.wrap_future(self._disk.submit(self._sync, blobs))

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
            # No job is cancelled: Python 3.11's pool would fail on it if a worker died, and answer no other.
            done = asyncio.wrap_future(self._pool.submit(job))
            done.add_done_callback(lambda _: done.cancelled() or done.exception())  # Nobody may await it.
            return await shielded(done)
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

    gc.freeze()  # A collection would walk, and so copy, every page that is shared with the parent.
    parents_end.close()
    threading.Thread(target=end_with_parent, daemon=True).start()
    signal.signal(signal.SIGINT, signal.SIG_IGN)  # Ctrl-C reaches the parent too, which reports it once.
    _settle_in(root)


def _read(job: FileCount) -> Segment:
    async def count(file: BinaryIO, size: int) -> Segment:
        packer = Packer(f"{CAPTURES}/{(upload := new_owner(0))}", partial(_own.site.save, durable=True))
        census = await asyncio.to_thread(
            lambda: count_piece(
                file,
                first_carry(None, mirror=job.mirror),
                last=True,
                on_leaf=packer.on_leaf,
                sample_stride=job.sample_stride,
                threads=job.threads,
                kinds=job.kinds,
                links_only=job.kinds == ONLY_PACKETS,
            )
        )
        piece = Piece(0, size, census, ()).with_leaves(await packer.finish())
        return Segment(upload, job.tap, job.name, time.time(), pack([piece]), path=bytes(job.path))

    try:
        with job.path.open("rb") as file:
            state, segment = State.of(descriptor := file.fileno()), None
            before = state.status
            if not state.is_open and state.size == before.st_size:
                segment = asyncio.run(count(file, state.size))  # Its chunks can be read side by side.
            if not segment or os.fstat(descriptor).st_size != state.size:
                os.lseek(descriptor, 0, os.SEEK_SET)  # Its tap is writing, so say exactly what is counted.
                segment = asyncio.run(count(start_of(file, state.size, owns=False), state.size))
            state.require(descriptor)
            after = os.fstat(descriptor)
    except OSError as error:
        raise Refused(error.strerror) from error
    except Overwritten as error:
        raise Refused("it is being overwritten: try again once it is closed") from error
    in_place = (
        after.st_size == before.st_size and after.st_mtime_ns != before.st_mtime_ns
    ) and not state.is_open
    if in_place or after.st_size < state.size:
        raise Refused("it changed while it was read: try again")
    return segment


def _old_digest(path: Path) -> tuple[bytes, int]:
    with path.open("rb") as file:
        return digest_all(file)[:2]


def _recount(job: Recount, prefix: str | None, sample_stride: int) -> Piece | None:
    async def count() -> Piece:
        if prefix is None:
            return count_again(job)
        packer = Packer(prefix, partial(_own.site.save, durable=True))
        piece = await asyncio.to_thread(count_again, job, packer.on_leaf, sample_stride)
        return piece.with_leaves(await packer.finish())

    try:
        return asyncio.run(count())
    except NotFound:
        return None


def _perform(order: Order) -> Result:
    return asyncio.run(perform(_own.site, order))
