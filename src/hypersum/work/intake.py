"""From a counted capture to its acknowledgement: store the leaves, and settle its identity."""

import asyncio
import os
from collections.abc import Awaitable, Callable, Sequence
from typing import BinaryIO, Protocol

from msgspec.structs import replace

from hypersum.capture.census import Census, Leaf
from hypersum.capture.count import count_capture
from hypersum.errors import NotFound, Refused
from hypersum.periods import day_of
from hypersum.plan.ledger import Verdict
from hypersum.plan.receipt import Ack, LeafEntry, Receipt, Ref

PACK_BYTES = 16 * 2**20  # Leaves share blobs of about this size, which bounds memory and fsyncs.


class Packer:
    """Counts one capture in a thread of the caller's, and stores its leaves as they come."""

    def __init__(self, owner: str, save: Callable[[str, bytes], Awaitable[Ref]], sample_stride: int) -> None:
        self.day = ""  # Of the first packet, once that has been read.
        self.day_known = asyncio.Event()
        self._owner, self._save, self._sample_stride = owner, save, sample_stride
        self._loop = asyncio.get_running_loop()
        self._waiting: list[Leaf] = []
        self._entries: list[LeafEntry] = []
        self._packs: list[Ref] = []

    def count(self, stream: BinaryIO, *, skip: int = 0, threads: int = 1) -> Census:
        return count_capture(
            stream,
            on_leaf=self._on_leaf,
            on_start=self._on_start,
            skip=skip,
            sample_stride=self._sample_stride,
            threads=threads,
        )

    def _on_start(self, epoch_hour: int) -> None:
        self.day = day_of(epoch_hour)
        self._loop.call_soon_threadsafe(self.day_known.set)

    def _on_leaf(self, leaf: Leaf) -> None:
        if sum(len(waiting.data) for waiting in self._waiting) >= PACK_BYTES:
            asyncio.run_coroutine_threadsafe(self._store("leaves", b""), self._loop).result()
        self._waiting.append(leaf)

    async def _store(self, kind: str, note: bytes) -> None:
        leaves, self._waiting, offset = self._waiting, [], 0
        blob = f"{self.day}/{self._owner}.{kind}-{os.urandom(4).hex()}"
        self._packs.append(pack := await self._save(blob, b"".join([*(leaf.data for leaf in leaves), note])))
        for leaf in leaves:
            ref = Ref(pack.blob, pack.holders, offset, len(leaf.data))
            self._entries.append(LeafEntry(leaf.epoch_hour, ref, leaf.cells, leaf.samples))
            offset += ref.size

    async def finish(self, receipt: Receipt, note: bytes = b"") -> Receipt:
        """Store the last leaves, with `note` after them, and complete the receipt."""
        if self._waiting or note:
            await self._store("noted" if note else "leaves", note)
        days = _days_of(receipt.census)
        return replace(receipt, leaves=tuple(self._entries), packs=tuple(self._packs), days=days)


def _days_of(census: Census) -> tuple[str, ...]:
    if census.first_hour is None:
        return ()
    return tuple(dict.fromkeys(map(day_of, (census.first_hour, *(hour.epoch_hour for hour in census.hours)))))


class Intake(Protocol):
    """A capture whose bytes are safely stored, and can be read again."""

    async def offer(self, receipt: Receipt, compared: Sequence[bytes]) -> Verdict: ...

    async def recount(self, skip: int) -> Receipt: ...

    async def digest_prefix(self, receipt: Receipt, size: int) -> bytes | None:
        """Digest the start of this or an earlier capture. Raises NotFound if that is no longer kept."""


async def admit(intake: Intake, receipt: Receipt) -> Ack:
    """Commit a receipt for just the packets that no earlier version of the file has added."""
    compared: list[Receipt] = []
    while not (verdict := await intake.offer(receipt, [other.census.digest for other in compared])).ack:
        skip = verdict.skip
        if skip is None:
            skip = await _shared_packets(intake, receipt, verdict.relatives, known=receipt.census.skipped)
            compared += verdict.relatives
        if skip != receipt.census.skipped:
            before, receipt = receipt, await intake.recount(skip)
            # `build` reads a file where it lies, and its tap may have gone on writing or begun again.
            if receipt.id != before.id and await _shared_packets(intake, receipt, compared, known=0) != skip:
                raise Refused("it changed while it was read: try again")
    return verdict.ack


async def _shared_packets(
    intake: Intake, receipt: Receipt, relatives: Sequence[Receipt], *, known: int
) -> int:
    """Return how many of the file's leading packets, at least `known`, are in one of its relatives too."""
    own, shared, unchecked = receipt.census, known, None
    for relative in sorted(relatives, key=lambda relative: -relative.census.size):
        other = relative.census
        if min(own.packets, other.packets) <= shared:
            continue
        if other.size < own.size and await intake.digest_prefix(receipt, other.size) == other.digest:
            shared = other.packets
        elif other.size > own.size:
            try:
                if await intake.digest_prefix(relative, own.size) == own.digest:
                    return own.packets
            except NotFound:
                unchecked = relative
    if unchecked:
        raise Refused(
            f"it starts like the longer {unchecked.name} (receipt {unchecked.id}), which is no longer kept "
            "to compare with: if it is an early copy of that file, it has been counted already"
        )
    return shared
