"""The catalog's changes, kept on the nodes as well, so that its loss costs nothing that anyone was told.

A change is committed first and written here second, and only then answered. So every record on a node is
true: none is of an upload that was aborted, or of a publication that never took effect. Each batch says
which commits it covers, so a restore sees a gap. A checkpoint replaces the batches before it.

The catalog notes which keys are committed but not yet here, and the next coordinator writes those again.
"""

import asyncio
import logging
from collections.abc import Awaitable, Callable, Mapping, Sequence
from math import inf

import zstandard
from msgspec import Struct

from hypersum.errors import HypersumError, Unavailable
from hypersum.plan import records
from hypersum.plan.changes import Changes
from hypersum.plan.stored import Ref
from hypersum.store.catalog import HEAD
from hypersum.store.commits import Commits, decode_head
from hypersum.store.waiting import wait_at_most

log = logging.getLogger(__name__)

UNJOURNALLED = "state/"  # Keys that mean nothing to another catalog.
PENDING, BLOBS = "state/journal", "state/journal-blob/"
LAZY_S = 5.0  # A change that nobody waits for is written within this time.
RETRY_S = 0.2
PATIENCE_S = 4.0
MAX_BATCHES = 500  # Since the last checkpoint. A restore reads them all.
MIN_CHECKPOINT_BYTES = 2**22
# Bytes alone call for one checkpoint in this time. Hundreds of live taps replace the catalog in seconds.
CHECKPOINT_GAP_S = 60.0

Save = Callable[[str, bytes], Awaitable[Ref]]  # Given a part's name, store a durable blob.


class Batch(Struct, frozen=True):
    """The changes of the commits above `after`, up to `through`. With `after` at 0, the whole catalog."""

    term_id: str
    after: int
    through: int
    lineage: bytes  # Which commits of earlier terms are in this one's past.
    changes: Changes

    def encode(self) -> bytes:
        return zstandard.compress(records.encode(self), 1)

    @classmethod
    def decode(cls, data: bytes) -> "Batch":
        return records.decode(zstandard.decompress(data), cls)

    @classmethod
    def of_catalog(cls, entries: Mapping[str, bytes], lineage: bytes) -> "Batch":
        head = decode_head(entries[HEAD])
        return cls(head.term_id, 0, head.commit, lineage, _journalled(entries))


class _Pending(Struct, frozen=True):
    after: int = 0  # The journal is whole up to this commit.
    keys: tuple[str, ...] = ()
    deletes: tuple[str, ...] = ()
    authority: str = ""  # Under which all of its blobs are signed, if they are.
    is_broken: bool = False  # It is owed a checkpoint: see `Journal.mend`.


def _journalled(puts: Mapping[str, bytes], deletes: Sequence[str] = ()) -> Changes:
    kept = {key: value for key, value in puts.items() if key != HEAD and not key.startswith(UNJOURNALLED)}
    return Changes(kept, tuple(prefix for prefix in deletes if not prefix.startswith(UNJOURNALLED)))


def _blob_key(through: int, kind: str) -> str:
    return f"{BLOBS}{through:020}-{kind}"


class Journal:
    def __init__(self, commits: Commits, lineage: bytes, after: int, unwritten: Changes) -> None:
        self.written = after  # Every change up to this commit is on the nodes.
        self._commits, self._lineage, self._authority = commits, lineage, ""
        self._writing, self._unwritten = Changes(), unwritten
        self._changed = commits.head.commit  # A new term is news too: it shows where the last one ended.
        self._blobs: dict[str, Ref] = {}
        self.notes: Mapping[str, bytes] = {}  # All that the catalog had under `PENDING` when the term began.
        self._unnoted: dict[str, bytes] = {}
        self._noted: _Pending | None = None
        self._wanted, self._progressed = asyncio.Event(), asyncio.Condition()
        self._failure, self._is_too_long = "", asyncio.Event()
        self._breaks = self._mended = 0  # Calls of `mend`, and those that a checkpoint has followed.

    @classmethod
    async def attach(cls, commits: Commits, lineage: bytes, authority: str = "") -> "Journal":
        """Follow `commits` from now on. Nothing else may have been staged in this term.

        If its blobs will be signed under an `authority`, and the earlier ones weren't, it starts afresh.
        """
        entries = await commits.catalog.read(PENDING)
        pending = records.decode(entries[PENDING], _Pending) if PENDING in entries else _Pending()
        if authority not in ("", pending.authority):
            pending = _Pending()
        found: dict[str, bytes] = {}
        for prefix in sorted({key[: key.rfind("/") + 1] or key for key in pending.keys}):
            found |= await commits.catalog.read(prefix)
        unwritten = Changes({key: found[key] for key in pending.keys if key in found}, pending.deletes)
        journal = commits.observer = cls(commits, lineage, pending.after, unwritten)
        journal._blobs = {key: records.decode(v, Ref) for key, v in entries.items() if key.startswith(BLOBS)}
        journal.notes, journal._authority, journal._breaks = entries, authority, int(pending.is_broken)
        return journal

    def refs(self) -> list[Ref]:
        """Return the blobs that a restore would read."""
        return list(self._blobs.values())

    def before(self, commit: int, puts: Mapping[str, bytes], deletes: Sequence[str]) -> Mapping[str, bytes]:
        owed = self._writing.then(self._unwritten).then(_journalled(puts, deletes))
        more, self._unnoted = self._unnoted, {}
        pending = _Pending()
        if self.written:
            pending = _Pending(self.written, tuple(owed.puts), owed.deletes, self._authority, self._is_broken)
        if pending != self._noted:
            more[PENDING], self._noted = records.encode(pending), pending
        return {key: value for key, value in more.items() if not key.startswith(tuple(deletes))}

    def after(self, commit: int, puts: Mapping[str, bytes], deletes: Sequence[str]) -> None:
        if changes := _journalled(puts, deletes):
            self._unwritten, self._changed = self._unwritten.then(changes), commit

    async def secure(self, *, patiently: bool = False) -> None:
        """Return once all staged changes are committed and on the nodes.

        It waits `patiently` for as long as a write is under way and none has failed.
        """
        await self._commits.flush()
        wanted = self._changed
        while wanted > self.written:
            self._wanted.set()
            try:
                async with asyncio.timeout(PATIENCE_S), self._progressed:
                    await self._progressed.wait_for(lambda: self.written >= wanted)
            except TimeoutError:
                if patiently and self._writing and not self._failure:
                    continue
                cause = self._failure or "the nodes are slow to answer"
                raise Unavailable(
                    f"the catalog's last changes are not yet copied to the nodes: {cause}"
                ) from None

    def mend(self) -> None:
        """Write a checkpoint before any more is answered, since the earlier blobs can't be relied on."""
        self._breaks += 1

    def condense(self) -> None:
        """Have a checkpoint replace the batches soon, to give their room back. No answer waits for it."""
        if any(key.endswith("batch") for key in self._blobs):
            self._is_too_long.set()

    @property
    def _is_broken(self) -> bool:
        return self._mended < self._breaks

    async def run(
        self, save: Save, on_written: Callable[[Batch], Mapping[str, bytes]] = lambda _: {}
    ) -> None:
        """`on_written` hears of each new end of the journal. What it returns is committed with that end."""

        async def advance(write: Callable[[], Awaitable[Batch]]) -> None:
            batch = await self._persistently(write)
            self.written, self._writing = batch.through, Changes()
            self._unnoted |= on_written(batch)
            async with self._progressed:
                self._progressed.notify_all()

        async with asyncio.TaskGroup() as group:
            if not self.written:
                await advance(lambda: self._checkpoint(save))
            group.create_task(self._compact(save))
            while True:
                if self._changed > self.written:
                    await advance(lambda: self._checkpoint(save) if self._is_broken else self._batch(save))
                await wait_at_most(self._wanted, LAZY_S)
                self._wanted.clear()

    async def _persistently(self, write: Callable[[], Awaitable[Batch]]) -> Batch:
        while True:
            try:
                batch, self._failure = await write(), ""
                return batch
            except (HypersumError, OSError) as error:
                if str(error) != self._failure:
                    log.warning("can't write the journal: %s", error)
                self._failure = str(error)
                await asyncio.sleep(RETRY_S)

    async def _batch(self, save: Save) -> Batch:
        head = self._commits.head
        self._writing, self._unwritten = self._writing.then(self._unwritten), Changes()
        batch = Batch(head.term_id, self.written, head.commit, self._lineage, self._writing)
        self._keep(_blob_key(head.commit, "batch"), await save("batch", batch.encode()))
        return batch

    async def _checkpoint(self, save: Save) -> Batch:
        breaks = self._breaks
        batch = Batch.of_catalog(await self._commits.catalog.read(""), self._lineage)
        if batch.term_id != self._commits.head.term_id:
            raise Unavailable("the coordinator has changed")
        ref = await save("checkpoint", await asyncio.to_thread(batch.encode))
        self._keep(key := _blob_key(batch.through, "checkpoint"), ref)
        replaced = [other for other in self._blobs if other < key]
        for other in replaced:
            del self._blobs[other]
            self._unnoted.pop(other, None)
        self._commits.stage({}, replaced[: 2 * MAX_BATCHES])
        self._mended = max(self._mended, breaks)
        return batch

    def _keep(self, key: str, ref: Ref) -> None:
        self._blobs[key], self._unnoted[key] = ref, records.encode(ref)

    async def _compact(self, save: Save) -> None:
        now_s, rested_s = asyncio.get_running_loop().time, -inf
        while True:
            await wait_at_most(self._is_too_long, LAZY_S)
            checkpoints = [ref.size for key, ref in self._blobs.items() if key.endswith("checkpoint")]
            batch_bytes = sum(ref.size for ref in self._blobs.values()) - sum(checkpoints)
            is_large = batch_bytes > max(MIN_CHECKPOINT_BYTES, sum(checkpoints)) and now_s() >= rested_s
            if is_large or len(self._blobs) > MAX_BATCHES or self._is_broken or self._is_too_long.is_set():
                self._is_too_long.clear()
                await self._persistently(lambda: self._checkpoint(save))
                rested_s = now_s() + CHECKPOINT_GAP_S
