"""What comparing and adding need of stored captures, wherever they lie, and how a piece's leaves are kept."""

import asyncio
import os
from collections.abc import Awaitable, Callable, Sequence
from typing import BinaryIO, Protocol, TypeVar

from hypersum.capture.census import COUNTING_RULE, Kind, Leaf
from hypersum.capture.pieces import beginning, resumed
from hypersum.capture.sample import Query
from hypersum.errors import Unavailable
from hypersum.plan.receipt import Parent, Recount, Segment
from hypersum.plan.stored import LeafEntry, Piece, Ref
from hypersum.store.blob_names import TABLE_LEAVES

__all__ = ["Packer", "Pieces", "Recount", "Uncounted", "first_carry", "sums_before"]

T = TypeVar("T")

PACK_BYTES = 16 * 2**20  # Leaves share blobs of about this size, which bounds memory and fsyncs.


def first_carry(
    parent: Parent | None, taken_under: int = COUNTING_RULE, mirror: bool = False
) -> bytes | None:
    """A stored capture is read by the rule that it was `taken_under` and the `mirror` of its census."""
    if parent is None:
        return beginning(taken_under, mirror)
    ends = {"packets": parent.packets, "latest_s": parent.latest_s, "taken_under": taken_under}
    return resumed(identity=parent.identity, framing=parent.framing, mirror=mirror, **ends)


class Uncounted(Unavailable):
    """Some pieces couldn't be counted now, though they may be sound. The message is the cause."""

    def __init__(self, cause: str, pieces: list[Piece | None], *, is_absence: bool) -> None:
        super().__init__(cause)
        self.pieces = pieces  # None for each that wasn't counted.
        self.is_absence = is_absence  # Only silent nodes were in the way, and no full or failing disk.


class Pieces(Protocol):
    async def count(self, jobs: Sequence[Recount], prefix: str | None) -> list[Piece | None]:
        """Return each piece with new leaves, or None if its bytes are gone or no longer have its identity.

        Raises `Uncounted` if some piece failed for another cause, which says nothing of its bytes.
        The leaves go in blobs whose names start with `prefix`, which is `<folder>/<owner>`. With no
        prefix they are dropped. The pieces have the hours of all their days.
        """

    async def identities(self, segment: Segment, index: int, after: Sequence[int]) -> list[bytes]:
        """Return the identity after each of these packet counts, which lie in one piece.

        Raises NotFound if its bytes are gone for good, and Unavailable if they may yet come back.
        """

    async def search(self, segment: Segment, index: int, query: Query) -> bytes:
        """Return the marks or prints that a query asks for of one piece. Raises as `identities` does."""

    async def read(self, segment: Segment, reader: Callable[[BinaryIO], T]) -> T:
        """Run a blocking function on a whole capture, as it was sent."""

    async def is_whole(self, segment: Segment) -> bool:
        """Whether every copy or shard of it is there now."""


async def sums_before(pieces: Pieces, segment: Segment, end: int) -> dict[int, tuple[int, int]]:
    """Return, by hour, the number and the fingerprint of an upload's packets before an index."""
    sums = {hour.epoch_hour: (hour.packets, hour.fingerprint) for hour in segment.census.hours}
    for index, skip in segment.added_from(end):
        piece = segment.counted(index, skip)
        if not (piece := piece or (await pieces.count([Recount(segment, index, skip)], None))[0]):
            raise Unavailable("the upload has lost some of its pieces: send it again")
        for hour in piece.census.hours:
            packets, fingerprint = sums[hour.epoch_hour]
            sums[hour.epoch_hour] = packets - hour.packets, (fingerprint - hour.fingerprint) % 2**64
    return sums


class Packer:
    """Stores the leaves that a thread makes, as they come."""

    def __init__(self, prefix: str, save: Callable[[str, bytes], Awaitable[Ref]]) -> None:
        self._prefix, self._save = prefix, save
        self._loop = asyncio.get_running_loop()
        self._waiting: list[Leaf] = []
        self._entries: list[LeafEntry] = []

    def on_leaf(self, leaf: Leaf) -> None:
        """Call this from any thread but the event loop's."""
        if sum(len(waiting.data) for waiting in self._waiting) >= PACK_BYTES:
            asyncio.run_coroutine_threadsafe(self._store(), self._loop).result()
        self._waiting.append(leaf)

    async def _store(self) -> None:
        leaves, self._waiting = self._waiting, []
        for kind, part in (Kind.PACKETS, "leaves"), (Kind.TABLE, TABLE_LEAVES):  # Each has a life of its own.
            if own := [leaf for leaf in leaves if leaf.kind is kind]:
                await self._store_together(part, own)

    async def _store_together(self, part: str, leaves: Sequence[Leaf]) -> None:
        blob, offset = f"{self._prefix}.{part}-{os.urandom(6).hex()}", 0
        pack = await self._save(blob, b"".join(leaf.data for leaf in leaves))
        for leaf in leaves:
            ref = Ref(pack.blob, pack.holders, offset, len(leaf.data))
            self._entries.append(LeafEntry(leaf.epoch_hour, ref, leaf.cells, leaf.samples, leaf.kind))
            offset += ref.size

    async def finish(self, more: Sequence[Leaf] = ()) -> tuple[LeafEntry, ...]:
        self._waiting += more
        if self._waiting:
            await self._store()
        return tuple(self._entries)
