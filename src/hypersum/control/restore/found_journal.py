"""Reads the journal's blobs from the nodes for a restore. A blob that can't be read is named, with why."""

import asyncio
from collections.abc import Sequence
from functools import partial

from hypersum.control.restore.histories import FoundBatch
from hypersum.control.restore.spill import Layer, Spill
from hypersum.control.state.term import Term
from hypersum.errors import Corrupt, NotFound, Unavailable
from hypersum.node.storage import read_stretch
from hypersum.plan import records
from hypersum.plan.changes import Changes
from hypersum.plan.stored import Ref
from hypersum.store.journal import PART, Batch, decode_part
from hypersum.work.site import all_of

READERS = 8


class FoundJournal:
    """It keeps what it has read from one survey to the next."""

    def __init__(self, term: Term, *, trust_unsigned: bool) -> None:
        self._term, self._trust_unsigned = term, trust_unsigned
        self._spill = Spill(term.storage.blobs.root)
        self._batches, self._parts = dict[str, tuple[Batch, Layer]](), dict[bytes, Layer]()
        self.read = set[str]()
        self.unsigned = set[str]()  # The holders of blobs that were left out for lack of a signature.
        self.unreadable = dict[str, str]()  # By blob, why none of its holders gave it.

    async def catch_up(self, refs: Sequence[Ref]) -> None:
        self.unsigned, self.unreadable = set(), {}
        waiting = iter([ref for ref in refs if ref.blob not in self.read])

        async def read() -> None:
            for ref in waiting:
                await self._read(ref)

        await all_of(read() for _ in range(READERS))

    async def _read(self, ref: Ref) -> None:
        follower, unsigned, failure = self._term.follower, None, ""
        for node in ref.holders:
            call = partial(follower.peers.call, self._term.state.members[node].endpoint)
            try:
                data, may_be_forged = follower.signing.batch_in(await read_stretch(call, ref, verified=True))
            except (NotFound, Corrupt, Unavailable) as error:
                failure = f"node {node}: {error}"
                continue
            if not may_be_forged:
                return await asyncio.to_thread(self._take, ref.blob, data)
            unsigned = data
        if unsigned is None:
            self.unreadable[ref.blob] = failure
        elif self._trust_unsigned:
            await asyncio.to_thread(self._take, ref.blob, unsigned)
        else:
            self.unsigned.update(ref.holders)

    def _take(self, blob: str, data: bytes) -> None:
        if f".{PART}-" in blob:
            self._parts[records.digest(data)] = self._spill.layer(decode_part(data))
        else:
            batch = Batch.decode(data)
            self._batches[blob] = batch.with_only(Changes()), self._spill.layer(batch.changes)
        self.read.add(blob)

    def batches(self) -> list[FoundBatch]:
        def whole(batch: Batch, last: Layer) -> FoundBatch:
            parts = [self._parts[digest] for digest in batch.parts if digest in self._parts]
            return FoundBatch.of(batch, [*parts, last], lacks_parts=len(parts) < len(batch.parts))

        return [whole(*found) for _, found in sorted(self._batches.items())]
