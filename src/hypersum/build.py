"""Matrices without a cluster: the same counting, planner and checks, on one machine's cores."""

import asyncio
import fcntl
import os
import threading
from collections.abc import AsyncIterator, Awaitable, Callable, Iterable, Iterator, Sequence
from concurrent.futures import Future
from contextlib import asynccontextmanager, closing, contextmanager, suppress
from dataclasses import dataclass, field
from io import FileIO
from pathlib import Path
from tempfile import NamedTemporaryFile
from typing import IO

from msgspec.structs import replace

from hypersum.capture import names
from hypersum.capture.census import ONLY_PACKETS, WITH_TABLE, Kind
from hypersum.errors import Copy, HypersumError, NotFound, Refused, Unavailable
from hypersum.matrix.cells import reuse_memory
from hypersum.paths import absolute, exists, is_dir, is_file, real_path
from hypersum.plan.bands import Shape
from hypersum.plan.manifest import MAX_WRITERS, DayInfo
from hypersum.plan.receipt import Ack
from hypersum.plan.stopped_taps import day_before
from hypersum.store import durable, layout
from hypersum.store.blob_names import NAME
from hypersum.store.blobs import Blobs
from hypersum.store.catalog import HEAD
from hypersum.store.commits import Commits, Deposed
from hypersum.store.drafts import DRAFT_SUFFIX
from hypersum.store.folder import CATALOG_FILE, is_old
from hypersum.store.index import DayIndex
from hypersum.store.sqlite import SqliteCatalog
from hypersum.tap.disk.listing import chunks_of, find_captures
from hypersum.work.crew import HERE, Crew, FileCount
from hypersum.work.folder_intake import take_in
from hypersum.work.folder_rounds import DAMAGE, FolderRounds
from hypersum.work.folder_sweep import sweep
from hypersum.work.line import Line, Place
from hypersum.work.scouts import Scouts
from hypersum.work.site import all_of

STDIN = Path("-")
PIPE_BYTES = 1 << 20
SMALL_FILES, SMALL_BYTES = 4, 1 << 20
OPEN_FILES = 1024  # That are being counted, or wait to be judged.


@dataclass
class BuildResult:
    days: list[DayInfo] = field(default_factory=list)  # Those that the files touch, if published.
    refused: list[HypersumError] = field(default_factory=list)
    copies: list[Copy] = field(default_factory=list)
    skipped: list[tuple[Path, str]] = field(default_factory=list)
    notices: list[str] = field(default_factory=list)  # Of a migration, of damage, or of a tap's name.


def build(
    paths: Sequence[Path | str],
    out: Path,
    *,
    jobs: int | None = None,
    tap: str | None = None,
    skip_refused: bool = False,
    separate: bool = False,
    writers: int | None = None,
    mirror: bool | None = None,
    packets_only: bool = False,
    on_file: Callable[[Ack | HypersumError], None] = lambda outcome: None,
    shape: Shape = Shape(),  # noqa: B008
) -> BuildResult:
    """Add captures to the store in `out`, and publish. A refused file stops that unless `skip_refused`.

    A copy or a merge of counted files is left out, unless they are said to be `separate` observations.
    A copy at a tap of one writer stops nothing.
    `writers` is how many files each of their taps writes at once, and `mirror` whether their packets count
    by what a tunnel carries. The folder remembers both.
    """
    if writers is not None and not 1 <= writers <= MAX_WRITERS:
        raise HypersumError(f"a tap can't have {writers} writers: give 1 to {MAX_WRITERS:,}")
    reuse_memory()
    captures, skipped = find_captures([Path(path) for path in paths])
    captures = [path for path in captures if not _is_stored_in(path, out)]
    skipped = [(path, reason) for path, reason in skipped if not _is_stored_in(path, out)]
    if not captures:
        first = "".join(f" ({names.text_of(path)} is skipped: {reason})" for path, reason in skipped[:1])
        raise NotFound(f"no captures found in {', '.join(map(names.text_of, paths))}{first}")
    if _is_a_clusters(out):
        raise HypersumError(f"{out} belongs to a cluster: use `hypersum send`, or another --out")
    if _is_an_archive(out):
        raise HypersumError(f"{out} is an archive, whose days a build would hide: give another --out")
    durable.make_folder(out)
    with _locked(out):
        processes = 0 if _is_small(captures, out) else jobs or len(os.sched_getaffinity(0))
        with closing(Crew(out, processes, shape.sample_stride)) as crew:
            crew.blobs.prepare()
            builder = _Builder(crew, max(1, processes), shape, BuildResult(skipped=skipped))
            builder.separate, builder.kinds = (
                separate,
                ONLY_PACKETS if packets_only else WITH_TABLE,
            )
            if not tap and (doubt := names.unlikely_tap(filter(_is_file, captures))):
                builder.result.notices.append(doubt)
            words = {
                name: word for name, word in (("writers", writers), ("mirror", mirror)) if word is not None
            }
            return asyncio.run(builder.run(captures, tap, words, skip_refused, on_file))


def rebuild(out: Path, day: str, first: Callable[[DayIndex], Awaitable[bool]] | None = None) -> DayInfo:
    """Count a folder's day again from its files, which must be where `build` read them.

    `first` may change the catalog, and returns whether to go on.
    """
    _require_folder(out)
    jobs, shape = len(os.sched_getaffinity(0)), Shape()
    with _locked(out), closing(Crew(out, jobs, shape.sample_stride)) as crew:
        crew.blobs.prepare()
        return asyncio.run(_Builder(crew, jobs, shape, BuildResult()).rebuild(day, first))


def delete(out: Path, first: str, last: str, *, dry_run: bool = False, wrong: bool = False) -> dict[str, int]:
    """Have a folder forget its days from `first` to `last`, so that their files can be built afresh.

    Returns how many captures each had. The captures themselves lie elsewhere, and stay.
    If the days are `wrong`, the next one isn't to miss their taps.
    """
    _require_folder(out)
    with _locked(out), closing(Crew(out, 0, (shape := Shape()).sample_stride)) as crew:
        crew.blobs.prepare()
        return asyncio.run(
            _Builder(crew, 1, shape, BuildResult()).delete(first, last, dry_run=dry_run, wrong=wrong)
        )


def retire(out: Path, taps: Sequence[str]) -> None:
    """Have a folder miss these taps on no day after the last that each is in."""
    _require_folder(out)
    with _locked(out), closing(Crew(out, 0, (shape := Shape()).sample_stride)) as crew:
        crew.blobs.prepare()
        asyncio.run(_Builder(crew, 1, shape, BuildResult()).retire(taps))


def _require_folder(out: Path) -> None:
    if _is_a_clusters(out) or not exists(out / CATALOG_FILE):
        raise NotFound(f"{out} is no folder made by `build`: name one, or a cluster's client.toml")


@contextmanager
def _locked(out: Path) -> Iterator[None]:
    with (out / "lock").open("a") as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)
        yield


def _is_a_clusters(out: Path) -> bool:
    """A node's blobs would be swept away as garbage, and a cluster's catalog would name ours."""
    # A cluster keeps the two apart. `build` makes the blobs' folder, then the catalog, then blobs.
    return not is_dir(out / "blobs") if exists(out / CATALOG_FILE) else bool(Blobs(out).folders())


def _is_an_archive(out: Path) -> bool:
    if not is_dir(out / "versions"):  # The import takes long, for a small build.
        return False
    from hypersum.archive.reading import has_entries

    return has_entries(out)


def _is_stored_in(path: Path, out: Path) -> bool:
    """`build . --out store` must not read its own files. The user's may lie in the same folders."""
    path, out = real_path(path), real_path(out)
    in_own_folder = any(path.is_relative_to(out / folder) for folder in ("blobs", "drafts"))
    has_own_name = path.suffix == DRAFT_SUFFIX or bool(NAME.fullmatch(f"{path.parent.name}/{path.name}"))
    return (in_own_folder and has_own_name) or (path.parent == out and path.name.startswith(CATALOG_FILE))


def _is_small(captures: Sequence[Path], out: Path) -> bool:
    """Whether the work would be over before worker processes had started."""
    if exists(out / CATALOG_FILE) or len(captures) > SMALL_FILES:
        return False
    return all(_is_file(path) and _size(path) < SMALL_BYTES for path in captures)


def _is_file(path: Path) -> bool:
    try:
        return path != STDIN and is_file(path)
    except OSError:
        return False  # Reading it will say why.


def _tap_of(path: Path) -> str:
    return names.tap_of(path) if _is_file(path) else "stdin"


def _size(path: Path) -> int:
    try:
        return path.stat().st_size
    except OSError:
        return 0  # Reading it will say why.


async def _copy(pipe: Path, spool: IO[bytes]) -> None:
    """A pipe may be idle for good, so its thread is a daemon with no buffer, which holds up no exit."""

    def chunks() -> Iterator[bytes]:
        try:
            with FileIO(0, closefd=False) if pipe == STDIN else FileIO(pipe) as stream:
                yield from chunks_of(stream, PIPE_BYTES)
        except OSError as error:
            raise Refused(error.strerror) from error

    def copy() -> None:
        try:
            spool.writelines(chunks())
            spool.flush()
        except Exception as error:
            done.set_exception(error)
        else:
            done.set_result(None)

    (done := Future[None]()).set_running_or_notify_cancel()
    threading.Thread(target=copy, daemon=True).start()
    await asyncio.wrap_future(done)


class _Builder:
    index: DayIndex
    taps: dict[str, layout.FolderTap]
    separate = False
    kinds: tuple[Kind, ...] = WITH_TABLE

    def __init__(self, crew: Crew, jobs: int, shape: Shape, result: BuildResult) -> None:
        self.crew, self.out, self.jobs, self.shape, self.result = crew, crew.blobs.root, jobs, shape, result

    @property
    def writers(self) -> dict[str, int]:
        """By tap, how many files it writes at once, if that has been said. Any other has one writer."""
        return {name: tap.writers for name, tap in self.taps.items()}

    def _set_taps(self, names: Iterable[str], **words: int | str) -> None:
        told = {name: replace(self.taps.get(name, layout.FolderTap()), **words) for name in names}
        self.taps |= told
        self.index.commits.stage({layout.FOLDER_TAPS + name: tap for name, tap in told.items()})

    async def run(
        self,
        captures: list[Path],
        tap: str | None,
        words: dict[str, int],  # For the `FolderTap` of each of their taps.
        skip_refused: bool,
        on_file: Callable[[Ack | HypersumError], None],
    ) -> BuildResult:
        async with self._writing() as changed:
            if words:
                self._set_taps({tap or _tap_of(path) for path in captures}, **words)
            days = await self._count_all(captures, tap, on_file)
            if skip_refused or not self.result.refused:
                days |= {name for name, day in self.index.days.items() if day.awaited}
                # These may have been told only of drops, which no acknowledgement names.
                days |= {
                    name
                    for name in self.index.edits
                    if (own := self.index.day(name)).publication and own.published < own.receipts
                }
                for day in sorted(days):
                    await self._rounds().publish(day)
                    await self._rounds().add_table(day, packets_only=self.kinds == ONLY_PACKETS)
                self.result.days = [info for day in sorted(days) if (info := self.index.day(day).info())]
            changed += (info.day for info in self.result.days)
        return self.result

    async def rebuild(self, name: str, first: Callable[[DayIndex], Awaitable[bool]] | None) -> DayInfo:
        async with self._writing() as changed:
            if first and not await first(self.index):
                return self.index.day(name).info() or DayInfo(name, 0, 0)
            await self._rounds().rebuild(name)
            await self._rounds().add_table(name)
            changed.append(name)
        return DayInfo(name, (day := self.index.day(name)).last_version, day.packets)

    async def delete(self, first: str, last: str, *, dry_run: bool, wrong: bool) -> dict[str, int]:
        async with self._writing() as changed:
            days = sorted(self.index.days.items())
            found = {name: day.receipts for name, day in days if day.receipts and first <= name <= last}
            for name in () if dry_run else found:
                with suppress(*DAMAGE):  # Its receipts name its neighbours, but it goes all the same.
                    await self.index.ledger(name)
                await self._rounds().with_senders(name)
                self.index.delete(name)
                if wrong:
                    self.index.put(replace(self.index.day(name), unlisted_senders=()))
                changed.append(name)
        return found

    async def retire(self, taps: Sequence[str]) -> None:
        async with self._writing():
            days = [await self._rounds().with_senders(name) for name in sorted(self.index.days)]
            last = {
                tap: day_before(day.day) for day in days if day.publication for tap in day.publication.silent
            }
            last |= {tap: day.day for day in days for tap in day.unlisted_senders}
            if unknown := [tap for tap in taps if tap not in last]:
                raise NotFound(f"{self.out} has no tap {unknown[0]!r}: see `hypersum taps DAY`")
            for tap in taps:
                self._set_taps([tap], retired_after=last[tap])

    @asynccontextmanager
    async def _writing(self) -> AsyncIterator[list[str]]:
        """Open the catalog as `index`, and yield a list for the days that may then have garbage."""
        migrated, changed = await self._mend(), list[str]()
        if migrated:
            from hypersum.format1.old_folder import migrate_folder  # Seldom needed, and slow to import.

            await migrate_folder(self.crew, self.result.notices.append)
        catalog = SqliteCatalog(self.out / CATALOG_FILE, shared=False)
        commits = await Commits.take_over(catalog, (await catalog.read(HEAD)).get(HEAD), HERE, {})
        self.index = await DayIndex.load(commits, self.crew.part)
        self.taps = layout.folder_taps(await catalog.read(layout.FOLDER_TAPS))
        self.index.shelves_versions = False  # A folder's readers take a day from one read.
        self.index.archives_many = False  # A folder has one copy of each list, and the catalog is its spare.
        committing = asyncio.create_task(commits.run())
        try:
            yield changed
            await commits.flush()
        except Deposed:
            if committing.done():
                await committing  # It knows what is wrong with the catalog.
            raise
        finally:
            committing.cancel()
            await catalog.close()
        await sweep(self.crew, self.index.days if migrated else changed, self._say_once)

    async def _mend(self) -> bool:
        """Free the room that failed runs took, before any is needed. Return whether the folder is old."""
        try:
            if is_old(self.out / CATALOG_FILE):
                return True
        except Unavailable:
            if self.crew.blobs.folders():
                raise
            return False  # It is new, or its first run ended before it had made the catalog.
        await sweep(self.crew, (), self._say_once)
        return False

    async def _count_all(
        self, captures: list[Path], tap: str | None, on_file: Callable[[Ack | HypersumError], None]
    ) -> set[str]:
        days: set[str] = set()
        # The largest go first, so that no core is left alone with one at the end.
        largest_first, all_bytes = sorted(captures, key=_size, reverse=True), sum(map(_size, captures))
        # More than there are workers, so that a core counts while other files' leaves wait for the disk.
        counting, line, scouts = asyncio.Semaphore(2 * self.jobs + 16), Line(), Scouts(self.crew.search)

        async def count_file(
            path: Path, tap: str, name: str, place: Place, *, lasts: bool, insists: bool = False
        ) -> Ack:
            # A file that is much of the input gets as much of the cores.
            threads = max(1, min(self.jobs, self.jobs * _size(path) // max(1, all_bytes)))
            mirror = tap in self.taps and self.taps[tap].mirror
            job = FileCount(absolute(path), tap, name, self.shape.sample_stride, threads, self.kinds, mirror)
            try:
                async with counting:
                    segment = await self.crew.take(job)
                with scouts.waiting(segment):
                    await place.wait()
                    for day in segment.days:
                        await self._require_receipts(day)
                    ack = await take_in(
                        segment,
                        self.crew,
                        scouts,
                        self.index,
                        self.writers,
                        lasts=lasts,
                        separate=self.separate,
                        insists=insists,
                    )
            except Deposed:
                raise
            except (NotFound, Unavailable) as error:
                raise Refused("it changed while it was read: try again") from error
            place.leave()
            await self.index.commits.flush()
            return ack

        async def count(path: Path, place: Place, *, insists: bool) -> Ack:
            if _is_file(path):
                return await count_file(
                    path, tap or _tap_of(path), names.name_of(path), place, lasts=True, insists=insists
                )
            # Settling a capture's identity may take a second reading, which a pipe can't give.
            with NamedTemporaryFile(dir=self.out / "drafts", suffix=DRAFT_SUFFIX) as spool:
                await _copy(path, spool)
                return await count_file(
                    Path(spool.name), tap or _tap_of(path), names.name_of(path), place, lasts=False
                )

        async def take_turns(waiting: Iterator[Path], later: list[Path] | None) -> None:
            for path in waiting:
                try:
                    with line.place() as place:
                        ack = await count(path, place, insists=later is not None)
                except Copy as error:
                    self.result.copies.append(copy := Copy(f"{names.text_of(path)}: {error}"))
                    on_file(copy)
                except Refused as error:
                    # The file that it must be compared with may have moved, and be among the others.
                    if later is not None and isinstance(error.__cause__, NotFound) and _is_file(path):
                        later.append(path)
                        continue
                    self.result.refused.append(refusal := Refused(f"{names.text_of(path)}: {error}"))
                    on_file(refusal)
                else:
                    days.update(ack.days)
                    on_file(replace(ack, file=names.text_of(path)))

        waiting, later = iter(largest_first), list[Path]()
        await all_of(take_turns(waiting, later) for _ in range(min(len(captures), OPEN_FILES)))
        await take_turns(iter(sorted(later, key=_size, reverse=True)), None)
        return days

    async def _require_receipts(self, day: str) -> None:
        try:
            await self.index.ledger(day)
        except DAMAGE as error:
            raise Refused(
                f"the list of the files of {day} is damaged, so there is no telling whether it is among them "
                f"({error}): build that day into a new folder"
            ) from None

    def _rounds(self) -> FolderRounds:
        return FolderRounds(self.crew, self.index, self.jobs, self.shape, self._say_once)

    def _say_once(self, notice: str) -> None:
        if notice not in self.result.notices:
            self.result.notices.append(notice)
