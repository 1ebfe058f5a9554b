"""The only writer of the catalog: it orders changes, commits them in groups, and is fenced.

Its owner changes its own memory first and stages the same change here. Nothing may be told to
anyone else until `flush` has returned. After `Deposed`, that memory must be thrown away.
"""

import asyncio
import os
from bisect import bisect_left, insort
from collections import deque
from collections.abc import Callable, Mapping, Sequence
from typing import Protocol

from msgspec import Struct, field
from msgspec.structs import replace

from hypersum.errors import HypersumError, Unavailable
from hypersum.plan import records
from hypersum.plan.changes import Changes
from hypersum.store.catalog import HEAD, MAX_COMMIT_BYTES, MAX_COMMIT_KEYS, Catalog
from hypersum.store.waiting import wait_at_most
from hypersum.store.whole import Counts, WholeCatalog

CATALOG_FORMAT = 8  # It only adds to 2 to 7, whose writers would drop the fields that they don't know.
BEAT_S = 0.5  # An idle writer commits this often, to show that it is alive.
PATIENCE_S = 6.0
FULL_BYTES = MAX_COMMIT_BYTES // 8  # A commit takes no further change beyond this.
MAX_JOINED_DELETES = 100  # Each upload ends with one, and those of a close should share a commit.


class Deposed(Unavailable):
    """Another writer has the catalog, or it can't be reached."""


class Head(Struct, frozen=True):
    term: int
    term_id: str  # Drawn afresh for each term, since a catalog that goes backwards repeats numbers.
    writer: str
    commit: int
    format: int = CATALOG_FORMAT
    counts: Counts | None = None
    machine: str = ""  # The writer's `Member.endpoint`. A replaced machine has its replacement's id.


class _OldHead(Struct, frozen=True):
    term: int
    writer: str
    commit: int
    term_id: str = field(name="reign")


def decode_head(data: bytes) -> Head:
    if (found := records.decode(data, records.Versioned).format) > CATALOG_FORMAT:
        raise HypersumError(f"the catalog has format {found}, from a newer hypersum: upgrade this one")
    if found == 1:
        old = records.decode(data, _OldHead)
        return Head(old.term, old.term_id, old.writer, old.commit, found)
    return records.decode(data, Head)


def _has_prefix(keys: Sequence[str], prefix: str) -> bool:
    """Whether one of some sorted keys has it. A commit may not put a key that it deletes."""
    return (at := bisect_left(keys, prefix)) < len(keys) and keys[at].startswith(prefix)


class Observer(Protocol):
    def before(self, commit: int, puts: Mapping[str, bytes], deletes: Sequence[str]) -> Mapping[str, bytes]:
        """Return more to put in a commit that is about to be tried."""

    def after(self, commit: int, puts: Mapping[str, bytes], deletes: Sequence[str]) -> None:
        """Learn that it is durable, before anyone who waits for it does."""


class Commits:
    def __init__(self, catalog: Catalog, head: Head) -> None:
        self._store, self.head = catalog, head
        self.catalog = WholeCatalog(catalog, self._require_head)
        self._staged: deque[tuple[Mapping[str, bytes], Sequence[str], Mapping[str, Struct]]] = deque()
        self._waiters: deque[tuple[int, asyncio.Future[None]]] = deque()
        self._staged_count = self._committed_count = self._staged_bytes = self._jump = 0
        self._wake = asyncio.Event()
        self._has_taken_over = self._deposed = False
        self.observer: Observer | None = None
        self.listeners = set[Callable[[Changes], None]]()  # They hear of each commit once it is durable.
        self.pause_s = 0.0  # After each commit, so that more changes share the next.

    @classmethod
    async def take_over(
        cls,
        catalog: Catalog,
        old_head: bytes | None,
        writer: str,
        puts: Mapping[str, bytes],
        machine: str = "",
    ) -> "Commits":
        """Start a new term, if nothing has been committed since `old_head` was read."""
        old = decode_head(old_head) if old_head else Head(0, "", "", 0)
        commits = cls(catalog, old)
        await commits.catalog.load(old.counts)
        counts = commits.catalog.change(puts, ())
        term_id = os.urandom(8).hex()
        head = commits.head = Head(
            old.term + 1, term_id, writer, old.commit + 1, counts=counts, machine=machine
        )
        if not await catalog.commit(old_head=old_head, new_head=records.encode(head), puts=puts, deletes=()):
            raise Deposed("another coordinator took over first")
        commits.catalog.on_taken_over(puts)
        commits._has_taken_over = True
        return commits

    async def _require_head(self) -> None:
        """Another writer's changes are no damage. This one's own may be under way."""
        known, found = self.head, (await self._store.read(HEAD)).get(HEAD)
        head = decode_head(found) if found else None
        if not head or head.term_id != known.term_id or head.commit < known.commit:
            raise Deposed(f"the catalog's {HEAD} has moved")
        if head.commit > known.commit and not self._has_taken_over:
            raise Deposed("the last coordinator is still at work")

    def stage(self, puts: Mapping[str, object], deletes: Sequence[str] = ()) -> None:
        """Queue one all-or-nothing change."""
        self.stage_encoded({key: records.encode(value) for key, value in puts.items()}, deletes)

    def stage_encoded(
        self, puts: Mapping[str, bytes], deletes: Sequence[str] = (), shared: Mapping[str, Struct] = {}
    ) -> None:
        """`shared` has more to put: immutable records that many changes write. A commit encodes the last."""
        self._staged.append((puts, deletes, shared))
        self._staged_count += 1
        self._staged_bytes += sum(map(len, puts.values()))
        self._wake.set()

    @property
    def is_behind(self) -> bool:
        """Whether over a full commit is staged. A heartbeat waits for all that was staged before it."""
        return self._staged_bytes > FULL_BYTES

    def jump_past(self, commit: int) -> None:
        """Number the next commit after `commit`, which a lost catalog may have reached."""
        self._jump = commit

    async def flush(self) -> None:
        """Return once all staged changes are durable, and this was still the writer after the call."""
        if self._deposed:
            raise Deposed("the coordinator has changed")
        self.stage({})
        self._waiters.append((self._staged_count, waiter := asyncio.get_running_loop().create_future()))
        await waiter

    async def run(self) -> None:
        """Commit until deposed."""
        try:
            while True:
                await wait_at_most(self._wake, BEAT_S)
                batch, full = self._take_batch(), bool(self._staged)
                await self._commit(*batch)
                while self._waiters and self._waiters[0][0] <= self._committed_count:
                    if not (waiter := self._waiters.popleft()[1]).done():
                        waiter.set_result(None)
                if self.pause_s and not full:
                    await asyncio.sleep(self.pause_s)
        finally:
            self._deposed = True
            for _, waiter in self._waiters:
                if not waiter.done():
                    waiter.set_exception(Deposed("the coordinator has changed"))

    def _take_batch(self) -> tuple[dict[str, bytes], Sequence[str], int]:
        puts, keys = dict[str, bytes](), list[str]()  # The keys are sorted.
        replaced = dict[str, Struct]()  # The shared records that `puts` has in an earlier state.
        deletes: tuple[str, ...] = ()
        count = size = 0
        while self._staged:
            encoded, prefixes, shared = self._staged[0]
            more = {**encoded, **{key: b"" if key in puts else records.encode(shared[key]) for key in shared}}
            size += sum(map(len, more.values()))
            if count and (
                size > FULL_BYTES
                or len(puts) + len(more) >= MAX_COMMIT_KEYS // 2
                or (prefixes and len(deletes) + len(prefixes) > MAX_JOINED_DELETES)
                or (deletes and any(key.startswith(deletes) for key in more))
                or any(_has_prefix(keys, prefix) for prefix in prefixes)
                or (prefixes and not puts.keys().isdisjoint(more))  # A day's last state before its deletion.
            ):
                break
            self._staged.popleft()
            self._staged_bytes -= sum(map(len, encoded.values()))
            for key in more:
                if key not in puts:
                    insort(keys, key)
                elif key in shared:
                    replaced[key] = shared[key]
                else:
                    replaced.pop(key, None)
            puts.update(more)
            deletes += tuple(prefixes)
            count += 1
        else:
            self._wake.clear()
        return puts | {key: records.encode(record) for key, record in replaced.items()}, deletes, count

    async def _commit(self, puts: dict[str, bytes], deletes: Sequence[str], count: int) -> None:
        head = replace(self.head, commit=max(self.head.commit, self._jump) + 1)
        observer = self.observer
        puts |= observer.before(head.commit, puts, deletes) if observer else {}
        head = replace(head, counts=self.catalog.change(puts, deletes))
        old, new = records.encode(self.head), records.encode(head)
        give_up_s = asyncio.get_running_loop().time() + PATIENCE_S
        while True:
            try:
                if not await self._store.commit(old_head=old, new_head=new, puts=puts, deletes=deletes):
                    raise Deposed(f"the catalog's {HEAD} has moved")
                break
            except Deposed:
                raise
            except Unavailable as error:
                if asyncio.get_running_loop().time() > give_up_s:
                    raise Deposed(f"the catalog doesn't answer: {error}") from error
                await asyncio.sleep(0.05)
        self.head = head
        self.catalog.confirm()
        self._committed_count += count
        for listener in self.listeners:
            listener(Changes(puts, tuple(deletes)))
        if observer:
            observer.after(head.commit, puts, deletes)
