"""A task's reads from other nodes. Those of one range and one holder share a call, as a tile's layers do."""

import asyncio
from collections import defaultdict
from contextlib import suppress
from functools import partial

from hypersum.errors import Corrupt, NotFound
from hypersum.node.storage import SLOW_READ_S, Storage
from hypersum.node.transport import first_answer
from hypersum.plan.stored import Ref
from hypersum.protocol.messages import Read, ReadSlices

READS_EACH = 2  # At once from one node. Each more needs a handshake, which costs more than a slice.
Holders = tuple[str, ...]
Keys = tuple[bytes, bytes]


class Slices:
    def __init__(self, storage: Storage) -> None:
        self._storage = storage
        self._turns = defaultdict[Holders, asyncio.Semaphore](lambda: asyncio.Semaphore(READS_EACH))
        self._open: dict[tuple[Holders, Keys], tuple[list[Ref], asyncio.Future[dict[Ref, bytes]]]] = {}

    async def read(self, ref: Ref, lo: bytes, hi: bytes) -> bytes:
        """The first of a turn of the event loop asks for all. Whoever that leaves without asks alone."""
        if batch := self._open.get(key := (ref.holders, (lo, hi))):
            batch[0].append(ref)
            found = await asyncio.shield(batch[1])
        else:
            found = await self._ask_for_all(key, ref)
        if ref in found:
            return found[ref]
        async with self._turns[ref.holders]:
            return await self._storage.slice(ref, lo, hi)

    async def _ask_for_all(self, key: tuple[Holders, Keys], ref: Ref) -> dict[Ref, bytes]:
        storage, found = self._storage, dict[Ref, bytes]()
        refs, reply = self._open[key] = [ref], asyncio.get_running_loop().create_future()
        try:
            try:
                await asyncio.sleep(0)
            finally:
                del self._open[key]
            if len(refs) > 1:
                ask = partial(storage.follower.peers.call, call=ReadSlices(tuple(refs), key[1]))
                with suppress(NotFound, Corrupt):  # Single reads then find which it is.
                    async with self._turns[ref.holders]:
                        attempts = (partial(ask, member.endpoint) for member in storage.sources(ref))
                        found = dict(zip(refs, await first_answer(attempts, SLOW_READ_S), strict=True))
            return found
        finally:
            reply.set_result(found)

    async def on_read_slices(self, call: ReadSlices) -> list[bytes]:
        return await asyncio.to_thread(
            lambda: [self._storage.read_local(Read(ref, call.keys)) for ref in call.refs]
        )
