"""Reads expired days from the home archive for readers, with the node's own keys.

Only these threads wait for the archive, so one that hangs holds up no disk, heartbeat or round. See
journal/reading-through.md.
"""

import asyncio
import threading
from collections.abc import Callable, Sequence
from concurrent.futures import ThreadPoolExecutor
from functools import lru_cache, partial
from typing import TypeVar

from msgspec.structs import replace

from hypersum.archive.expiring import entry_of_expired
from hypersum.archive.objects import SILENT_S, ArchiveFailure, require_place
from hypersum.archive.reading import Archive, Undecided, mapped
from hypersum.errors import Corrupt, HypersumError, NotFound, Unavailable, from_status
from hypersum.node.follower import Follower
from hypersum.node.storage import MAX_OFFSET, MAX_READ_BYTES
from hypersum.plan import records
from hypersum.plan.archived import archived_part
from hypersum.plan.manifest import DayInfo, Part
from hypersum.plan.stored import Ref
from hypersum.protocol import api
from hypersum.protocol.messages import Read
from hypersum.store.blob_names import NAME

T = TypeVar("T")

THREADS = 16
HEAD_BYTES, HEADS_KEPT = 2**17, 256  # A full tile's index has about 70 kB.
FIND_S = api.CALL_S - 1
LOOK_S = 0.5
READ_S = 2 * SILENT_S  # Long enough for one request to be made again.


class _Remembering(Archive):
    """A slice needs a tile's header, its index and then its blocks. One request brings the first two."""

    def __init__(self, address: str) -> None:
        super().__init__(address)
        self._head = lru_cache(HEADS_KEPT)(
            lambda ref: self.stretch(ref.blob, ref.offset, min(ref.size, HEAD_BYTES))
        )

    def tile_stretch(self, ref: Ref, at: int, size: int) -> bytes:
        head = self._head(ref)
        return head[at : at + size] if at + size <= len(head) else super().tile_stretch(ref, at, size)


class Archived:
    def __init__(self, follower: Follower) -> None:
        self._follower, self._threads = follower, ThreadPoolExecutor(THREADS, "archive")
        self._home: api.Home | None = None
        self._open: tuple[api.Home, Archive] | None = None
        self._opening = threading.Lock()

    async def days(self, own: list[DayInfo]) -> list[DayInfo]:
        """Add the expired days to a list, unless this node has been given no way to the archive."""
        if not (expired := await self._follower.ask(api.ListExpired(), FIND_S)).home or not expired.days:
            return own
        try:
            await self._wait(partial(require_place, expired.home.place), LOOK_S)
        except NotFound:
            return own
        except Unavailable:  # Its threads all wait for the archive, which must not stop other days' readers.
            pass
        return sorted({one.day: one for one in (*own, *expired.days)}.values(), key=lambda one: one.day)

    async def find(self, call: api.FindManifest, absence: NotFound) -> api.Found:
        """Return a day that the cluster lacks, if that is because it has expired."""
        expired = await self._follower.ask(api.ListExpired(call.day), FIND_S)
        if not (expired.home and expired.held):
            raise absence
        if expired.held.is_removed:
            raise NotFound(f"{call.day} is older than `keep_archived_days`, so it is no longer kept")
        self._home = expired.home
        try:
            found = await self._use(partial(_found, expired.held, call.version), FIND_S)
        except NotFound as error:
            raise NotFound(f"{absence}, since {error}") from None
        return replace(found, manifest=b"") if found.digest == call.known else found

    async def read_all(self, calls: Sequence[Read]) -> list[bytes]:
        async def read(call: Read) -> bytes:
            async with turns:  # So that each is timed by itself, and other readers get their turns.
                return await self._use(partial(_read, call), READ_S)

        turns = asyncio.Semaphore(THREADS // 2)
        tasks = [asyncio.ensure_future(read(call)) for call in calls]
        try:
            return await asyncio.gather(*tasks)
        finally:
            for task in tasks:
                task.cancel()

    async def _use(self, work: Callable[[Archive], T], patience_s: float) -> T:
        """After a failure it begins afresh once, since the home may have moved or been mended."""
        if home := self._home:
            try:
                return await self._wait(lambda: work(self._opened(home)), patience_s)
            except (NotFound, Corrupt):
                self._open = None
            except Unavailable:  # The same place gets no second wait.
                if await self._follower.ask(api.GetHome(), FIND_S) == home:
                    raise
        self._home = new = await self._follower.ask(api.GetHome(), FIND_S)
        if not new:
            raise NotFound("the cluster has no home archive")
        return await self._wait(lambda: work(self._opened(new)), patience_s)

    async def _wait(self, work: Callable[[], T], patience_s: float) -> T:
        cause = f"node {self._follower.me.id} can't read the archive"
        try:
            async with asyncio.timeout(patience_s):
                return await asyncio.wrap_future(self._threads.submit(work))
        except TimeoutError:
            raise Unavailable(f"{cause}: it has not answered in {patience_s:g} s") from None
        except (Unavailable, NotFound, Corrupt) as error:
            raise from_status(error.status, f"{cause}: {error}") from None

    def _opened(self, home: api.Home) -> Archive:
        with self._opening:
            if not (known := self._open) or (known[0].id, known[0].place) != (home.id, home.place):
                if home.id not in (archive := _Remembering(require_place(home.place))).ids():
                    raise ArchiveFailure(f"{archive.address} is not the home: check that it is mounted")
                self._open = known = home, archive
            return known[1]


def _read(call: Read, archive: Archive) -> bytes:
    ref, most_bytes = call.ref, MAX_READ_BYTES if call.keys is None else MAX_OFFSET
    if not (NAME.fullmatch(ref.blob) and 0 <= ref.size <= most_bytes and 0 <= ref.offset <= MAX_OFFSET):
        raise HypersumError("a read names no stretch of a blob")
    return archive.slice(ref, *call.keys) if call.keys else archive.stretch(ref.blob, ref.offset, ref.size)


def _found(day: api.HeldDay, number: int | None, archive: Archive) -> api.Found:
    """Return the matrix that expired, with all that the archive and the cluster have been told of it."""
    if not (entry := entry_of_expired(archive, day)):
        raise NotFound(f"{archive.address} lacks {day.off_site}")
    if archive.is_set_aside(entry):
        raise NotFound(f"it has been withdrawn, or another life has been chosen in {archive.address}")
    if archive.is_replaced(entry):
        raise NotFound(f"a later life has other files, and only {archive.address} has that")
    try:
        if other := archive.preferred_to(entry, archive.newest(day.day)):
            raise NotFound(f"the archive's readers get other files, from {archive.life_text(other)}")
    except Undecided as error:
        raise NotFound(str(error)) from None
    if number not in (None, entry.version):
        raise NotFound(f"only its last version, {entry.version}, is read from the archive")
    version = archive.version(entry).joined(day.marks)
    snapshot = mapped(version.snapshot, Part, archived_part)
    root = snapshot.manifest
    manifest = records.decode_manifest(archive.part(root), root.ref).without_sign_offs(snapshot.withdrawn)
    manifest = replace(manifest.with_sign_offs(version.signed_off), version=snapshot.version)
    return api.Found(
        root.ref,
        records.digest(data := records.encode_manifest(manifest)),
        doubtful=version.doubtful,
        expired=manifest.cutoff,
        silences=version.silences,
        measured=snapshot.measured,
        manifest=data,
        writers=version.writers,
        table=snapshot.table,
        silent=snapshot.silent,
    )
