"""Matrices without a cluster: the same counting, planner and checks, on one machine's cores."""

import asyncio
import fcntl
import os
import shutil
import sys
import time
from collections.abc import Callable, Sequence
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, field
from functools import partial
from pathlib import Path
from tempfile import NamedTemporaryFile
from typing import TypeVar

from hypersum.capture.count import digest_prefix
from hypersum.capture.files import find_captures
from hypersum.errors import HypersumError, NotFound, Refused
from hypersum.matrix.cells import reuse_memory
from hypersum.plan import records
from hypersum.plan.bands import Shape, Worker
from hypersum.plan.ledger import Verdict
from hypersum.plan.manifest import DayInfo, Part
from hypersum.plan.receipt import Ack, Receipt, Ref
from hypersum.store import durable, layout
from hypersum.store.blobs import Blobs, new_owner
from hypersum.store.books import Books
from hypersum.store.catalog import HEAD
from hypersum.store.commits import Commits
from hypersum.store.folder import CATALOG_FILE, open_original
from hypersum.store.sqlite import SqliteCatalog
from hypersum.work.adding import perform
from hypersum.work.band import drive
from hypersum.work.intake import Packer, admit
from hypersum.work.round import Contents, Round, read_contents
from hypersum.work.site import all_of

T = TypeVar("T")
HERE = "folder"  # The one holder of a folder's blobs.
KEEP_VERSIONS_S = 3600


@dataclass
class BuildResult:
    days: list[DayInfo] = field(default_factory=list)  # Those that the files touch, if published.
    refused: list[HypersumError] = field(default_factory=list)
    skipped: list[tuple[Path, str]] = field(default_factory=list)


def build(
    paths: Sequence[Path | str],
    out: Path,
    *,
    jobs: int | None = None,
    tap: str | None = None,
    skip_refused: bool = False,
    on_file: Callable[[Ack | HypersumError], None] = lambda outcome: None,
    shape: Shape = Shape(),  # noqa: B008
) -> BuildResult:
    """Add captures to the store in `out`, and publish. A refused file stops that unless `skip_refused`."""
    reuse_memory()
    captures, skipped = find_captures([Path(path) for path in paths])
    captures = [path for path in captures if not _is_stored_in(path, out)]
    skipped = [(path, reason) for path, reason in skipped if not _is_stored_in(path, out)]
    durable.make_folder(out)
    with (out / "lock").open("w") as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)
        builder = _Builder(out, jobs or len(os.sched_getaffinity(0)), shape, BuildResult(skipped=skipped))
        return asyncio.run(builder.run(captures, tap, skip_refused, on_file))


def _is_stored_in(path: Path, out: Path) -> bool:
    """`build . --out store` must not read its own files."""
    path, out = path.absolute(), out.absolute()
    return path.is_relative_to(out / "blobs") or (path.parent == out and path.name.startswith(CATALOG_FILE))


class _Disk:
    """The `Site` of a folder."""

    def __init__(self, root: Path, jobs: int) -> None:
        self.blobs = Blobs(root)
        self.blobs.prepare()
        self.pool = ThreadPoolExecutor(jobs)

    async def slice(self, ref: Ref, lo: bytes, hi: bytes) -> bytes:
        return await asyncio.to_thread(self.blobs.slice, ref, lo, hi)

    async def part(self, part: Part) -> bytes:
        return records.checked(part, self.blobs.read(part.ref))

    async def save(self, blob: str, data: bytes, *, durable: bool) -> Ref:
        await asyncio.to_thread(self.blobs.put, blob, data, synced=durable)
        return Ref(blob, (HERE,), 0, len(data))

    async def compute(self, function: Callable[[], T]) -> T:
        return await asyncio.wrap_future(self.pool.submit(function))


@dataclass
class _File:
    """The `Intake` of one file, which is read where it lies."""

    builder: "_Builder"
    path: Path
    tap: str
    name: str
    threads: int

    async def recount(self, skip: int) -> Receipt:
        disk = self.builder.disk
        packer = Packer(new_owner(0), partial(disk.save, durable=True), self.builder.shape.sample_stride)
        with self.path.open("rb") as file:
            census = await disk.compute(partial(packer.count, file, skip=skip, threads=self.threads))
        return await packer.finish(Receipt(self.tap, self.name, time.time(), census, (), path=str(self.path)))

    async def offer(self, receipt: Receipt, compared: Sequence[bytes]) -> Verdict:
        return await self.builder.books.offer(receipt, compared, check=lambda: None)

    async def digest_prefix(self, receipt: Receipt, size: int) -> bytes | None:
        def digest(size: int) -> bytes | None:
            with open_original(receipt) as file:
                return digest_prefix(file, size)

        def of_unchanged_file() -> bytes | None:
            # A tap may have reused the name since, and another file's start proves nothing.
            try:
                if digest(receipt.census.size) == receipt.census.digest:
                    return digest(size)
            except Refused:
                pass
            raise NotFound(f"{receipt.path} has changed since `build` read it")

        return await self.builder.disk.compute(of_unchanged_file)


class _Builder:
    books: Books

    def __init__(self, out: Path, jobs: int, shape: Shape, result: BuildResult) -> None:
        self.out, self.jobs, self.shape, self.result = out, jobs, shape, result
        self.disk = _Disk(out, jobs)

    async def run(
        self,
        captures: list[Path],
        tap: str | None,
        skip_refused: bool,
        on_file: Callable[[Ack | HypersumError], None],
    ) -> BuildResult:
        catalog = SqliteCatalog(self.out / CATALOG_FILE)
        commits = await Commits.take_over(catalog, (await catalog.read(HEAD)).get(HEAD), HERE, {})
        self.books = Books(commits, layout.days(await catalog.read(layout.DAYS)), self.disk.part)
        committing = asyncio.create_task(commits.run())
        try:
            days = await self._count_all(captures, tap, on_file)
            if skip_refused or not self.result.refused:
                for day in sorted(days):
                    await self._publish(day)
                await commits.flush()
                for day in sorted(days):
                    await self._sweep(day)
                self.result.days = [info for day in sorted(days) if (info := self.books.day(day).info())]
        finally:
            committing.cancel()
            self.disk.pool.shutdown(wait=False, cancel_futures=True)
            await catalog.close()
        return self.result

    async def _count_all(
        self, captures: list[Path], tap: str | None, on_file: Callable[[Ack | HypersumError], None]
    ) -> set[str]:
        days: set[str] = set()
        waiting, threads = iter(captures), max(1, self.jobs // max(1, len(captures)))

        async def count(path: Path) -> Ack:
            if str(path) != "-":
                file = _File(self, path.absolute(), tap or path.resolve().parent.name, path.name, threads)
                return await admit(file, await file.recount(0))
            # Settling a capture's identity may take a second reading.
            with NamedTemporaryFile(dir=self.out / "drafts") as spool:
                await asyncio.to_thread(shutil.copyfileobj, sys.stdin.buffer, spool)
                spool.flush()
                file = _File(self, Path(spool.name).absolute(), tap or "stdin", "-", threads)
                return await admit(file, await file.recount(0))

        async def take_turns() -> None:
            for path in waiting:
                try:
                    days.update((ack := await count(path)).days)
                except (Refused, PermissionError, FileNotFoundError) as error:
                    self.result.refused.append(refusal := Refused(f"{path}: {error}"))
                    on_file(refusal)
                else:
                    on_file(ack)

        # More turns than threads, so that a core counts while other files' commits wait for the disk.
        await all_of(take_turns() for _ in range(self.jobs + 16))
        return days

    async def _publish(self, name: str) -> None:
        day, receipts = self.books.day(name), (await self.books.ledger(name)).receipts
        if day.published == day.receipts:
            return
        base = await read_contents(self.disk, day.newest.manifest) if day.newest else Contents()
        round_ = Round(self.disk, day=name, round_id=new_owner(0), receipts=receipts, shape=self.shape)
        contents = await round_.add(
            base,
            [leaf for receipt in receipts[base.cutoff :] for leaf in receipt.leaves],
            [Worker(HERE, self.jobs)],
            lambda band: drive(band, lambda _, order: perform(self.disk, order), down=tuple),
        )
        pointer, _ = await round_.write(contents, version=day.last_version + 1, unsigned_taps=())
        day = day.pointed_at(pointer).pruned(time.time(), keep_versions_s=KEEP_VERSIONS_S, keep_snapshots_s=0)
        self.books.put(day)

    async def _sweep(self, day: str) -> None:
        """Delete what the catalog doesn't name. The folder's lock keeps every other writer out."""
        live = {pack.blob for receipt in (await self.books.ledger(day)).receipts for pack in receipt.packs}
        for snapshot in self.books.day(day).snapshots:
            contents = await read_contents(self.disk, snapshot.manifest)
            live.update(ref.blob for ref in (snapshot.manifest.ref, *contents.refs()))
        for blob in self.disk.blobs.inventory(day).keys() - live:
            self.disk.blobs.delete(blob)
