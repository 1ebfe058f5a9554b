"""The catalog's changes, kept on the nodes as well, so that its loss costs nothing that anyone was told.

A change is committed first and written here second, and only then answered. So every record on a node is
true: none is of an upload that was aborted, or of a publication that never took effect. Each batch says
which commits it covers, so a restore sees a gap. A checkpoint replaces the batches before it. That of a large
catalog has parts, which are blobs of their own.

The catalog notes which keys are committed but not yet here, and the next coordinator writes those again.
"""

import asyncio
import logging
from collections import Counter
from collections.abc import Awaitable, Callable, Mapping, Sequence
from contextlib import aclosing, suppress
from math import inf

import zstandard
from msgspec import Struct
from msgspec.structs import replace

from hypersum.errors import Busy, HypersumError, Unavailable
from hypersum.plan import records
from hypersum.plan.changes import Changes, in_turn
from hypersum.plan.stored import Ref
from hypersum.store import layout
from hypersum.store.catalog import HEAD
from hypersum.store.commits import Commits, decode_head
from hypersum.store.parts import read_parts
from hypersum.store.waiting import wait_at_most

log = logging.getLogger(__name__)

UNJOURNALLED = "state/"  # Keys that mean nothing to another catalog.
PENDING, BLOBS = "state/journal", "state/journal-blob/"
PART = "checkpoint-part"  # In a blob's name.
LAZY_S = 5.0  # A change that nobody waits for is written within this time.
RETRY_S = 0.2
PATIENCE_S = 4.0
MAX_BATCHES = 500  # Since the last checkpoint. A restore reads them all.
MAX_PENDING = 2**14  # Keys in the catalog's note. With more, it only says that a checkpoint is owed.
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
    parts: tuple[bytes, ...] = ()  # The digests of a checkpoint's parts, which come before its own changes.

    def with_only(self, changes: Changes) -> "Batch":
        return replace(self, changes=changes)

    def encode(self) -> bytes:
        return zstandard.compress(records.encode(self), 1)

    @classmethod
    def decode(cls, data: bytes) -> "Batch":
        return records.decode(zstandard.decompress(data), cls)

    @classmethod
    def of_catalog(cls, entries: Mapping[str, bytes], lineage: bytes) -> "Batch":
        head = decode_head(entries[HEAD])
        return cls(head.term_id, 0, head.commit, lineage, journalled(entries))


def _encode_part(changes: Changes) -> bytes:
    return zstandard.compress(records.encode(changes), 1)


def decode_part(data: bytes) -> Changes:
    return records.decode(zstandard.decompress(data), Changes)


class _Pending(Struct, frozen=True):
    after: int = 0  # The journal is whole up to this commit.
    keys: tuple[str, ...] = ()
    deletes: tuple[str, ...] = ()
    authority: str = ""  # Under which all of its blobs are signed, if they are.
    is_broken: bool = False  # It is owed a checkpoint: see `Journal.mend`.
    is_cramped: bool = False  # See `Journal.on_cramped`.


def journalled(puts: Mapping[str, bytes], deletes: Sequence[str] = ()) -> Changes:
    kept = {key: value for key, value in puts.items() if key != HEAD and not key.startswith(UNJOURNALLED)}
    return Changes(kept, tuple(prefix for prefix in deletes if not prefix.startswith(UNJOURNALLED)))


def _blob_key(through: int, kind: str) -> str:
    return f"{BLOBS}{through:020}-{kind}"


def _refs_in(key: str, value: bytes) -> tuple[Ref, ...]:
    return records.decode(value, tuple[Ref, ...]) if key.endswith(PART) else (records.decode(value, Ref),)


class Journal:
    def __init__(self, commits: Commits, lineage: bytes, after: int, unwritten: Changes) -> None:
        self.written = after  # Every change up to this commit is on the nodes.
        self._commits, self._lineage, self._authority = commits, lineage, ""
        self._writing, self._unwritten = Changes(), unwritten
        self._changed = commits.head.commit  # A new term is news too: it shows where the last one ended.
        self._blobs: dict[str, tuple[Ref, ...]] = {}  # Only a checkpoint's parts share a key.
        self._drafts = dict[int, list[Ref]]()  # The parts of each checkpoint that is being written.
        self.receipt_bytes = Counter[str]()  # By day, as of this term's last checkpoint.
        self.notes: Mapping[str, bytes] = {}  # All that the catalog had under `PENDING` when the term began.
        self._unnoted: dict[str, bytes] = {}
        self._noted: _Pending | None = None
        self._wanted, self._progressed = asyncio.Event(), asyncio.Condition()
        self._failure, self._is_too_long = "", asyncio.Event()
        self._breaks = self._mended = 0  # Calls of `mend`, and those that a checkpoint has followed.
        self._cramps = self._eased = 0  # The same for `on_cramped`.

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
        journal._blobs = {key: _refs_in(key, v) for key, v in entries.items() if key.startswith(BLOBS)}
        journal.notes, journal._authority, journal._breaks = entries, authority, int(pending.is_broken)
        journal._cramps = int(pending.is_cramped)
        return journal

    def refs(self) -> list[Ref]:
        """Return the blobs that a restore would read, or soon will."""
        return [ref for refs in (*self._blobs.values(), *self._drafts.values()) for ref in refs]

    def abandon(self) -> None:
        """Follow no more commits, since the catalog is being replaced. The next term starts afresh."""
        self._commits.observer = None
        self._commits.stage({}, [PENDING])

    def before(self, commit: int, puts: Mapping[str, bytes], deletes: Sequence[str]) -> Mapping[str, bytes]:
        owed = self._writing.then(self._unwritten).then(journalled(puts, deletes))
        more, self._unnoted = self._unnoted, {}
        pending = _Pending()
        if self.written and len(owed.puts) + len(owed.deletes) <= MAX_PENDING:
            debts = self._is_broken, self._eased < self._cramps
            pending = _Pending(self.written, tuple(owed.puts), owed.deletes, self._authority, *debts)
        if pending != self._noted:
            more[PENDING], self._noted = records.encode(pending), pending
        return {key: value for key, value in more.items() if not key.startswith(tuple(deletes))}

    def after(self, commit: int, puts: Mapping[str, bytes], deletes: Sequence[str]) -> None:
        if changes := journalled(puts, deletes):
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
                if any(self._drafts.values()) and not self._failure:
                    raise Busy("the catalog is being copied to the nodes") from None
                cause = self._failure or "the nodes are slow to answer"
                raise Unavailable(
                    f"the catalog's last changes are not yet copied to the nodes: {cause}"
                ) from None

    def on_cramped(self) -> None:
        """Note that a blob has been saved on too few machines. Only `spread` waits for that to be undone."""
        self._cramps += 1

    async def spread(self) -> None:
        """Return once all that is written is on enough machines, so that a tap may forget its file."""
        if (wanted := self._cramps) <= self._eased:
            return
        self._is_too_long.set()
        while self._eased < wanted and self._cramps == wanted and not self._failure:
            with suppress(TimeoutError):
                async with asyncio.timeout(PATIENCE_S), self._progressed:
                    await self._progressed.wait()
        if self._eased < self._cramps:
            raise Busy("too few machines have taken the record of this upload: send the file again")
        await self._commits.flush()  # The next coordinator would delete a checkpoint that the catalog lacks.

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
        """What it returns lacks the receipts."""
        breaks, cramps, parts = self._breaks, self._cramps, list[Ref]()
        self._drafts[id(parts)] = parts
        try:
            batch, ref = await self._save_catalog(save, parts)
        finally:
            del self._drafts[id(parts)]
        self._keep(key := _blob_key(batch.through, "checkpoint"), ref)
        if parts:
            self._blobs[parts_key := _blob_key(batch.through, PART)] = tuple(parts)
            self._unnoted[parts_key] = records.encode(parts)
        replaced = [other for other in self._blobs if other < key]
        for other in replaced:
            del self._blobs[other]
            self._unnoted.pop(other, None)
        self._commits.stage({}, replaced[: 2 * MAX_BATCHES])
        self._mended, self._eased = max(self._mended, breaks), max(self._eased, cramps)
        return batch

    async def _save_catalog(self, save: Save, parts: list[Ref]) -> tuple[Batch, Ref]:
        digests, rest, sizes = list[bytes](), list[Changes](), Counter[str]()
        async with aclosing(read_parts(self._commits)) as reading:
            async for part, is_last in reading:
                changes = journalled(part.puts, part.deletes)
                rest.append(layout.without_receipts(changes))
                for key in changes.puts.keys() - rest[-1].puts.keys():
                    sizes[key.split("/")[1]] += len(changes.puts[key])
                if not is_last:
                    data = await asyncio.to_thread(_encode_part, changes)
                    parts.append(await save(PART, data))
                    digests.append(records.digest(data))
        if (head := decode_head(part.puts[HEAD])).term_id != self._commits.head.term_id:
            raise Unavailable("the coordinator has changed")
        batch = Batch(head.term_id, 0, head.commit, self._lineage, changes, tuple(digests))
        ref, self.receipt_bytes = await save("checkpoint", await asyncio.to_thread(batch.encode)), sizes
        return batch.with_only(in_turn(rest)), ref

    def _keep(self, key: str, ref: Ref) -> None:
        self._blobs[key], self._unnoted[key] = (ref,), records.encode(ref)

    async def _compact(self, save: Save) -> None:
        now_s, rested_s = asyncio.get_running_loop().time, -inf
        while True:
            await wait_at_most(self._is_too_long, LAZY_S)
            batch_bytes = sum(refs[0].size for key, refs in self._blobs.items() if key.endswith("batch"))
            other_bytes = sum(ref.size for refs in self._blobs.values() for ref in refs) - batch_bytes
            is_large = batch_bytes > max(MIN_CHECKPOINT_BYTES, other_bytes) and now_s() >= rested_s
            if is_large or len(self._blobs) > MAX_BATCHES or self._is_broken or self._is_too_long.is_set():
                self._is_too_long.clear()
                await self._persistently(lambda: self._checkpoint(save))
                rested_s = now_s() + CHECKPOINT_GAP_S
                async with self._progressed:
                    self._progressed.notify_all()
