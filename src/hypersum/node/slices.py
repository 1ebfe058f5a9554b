"""A task's reads from other nodes. Those of one holder share a call, as a tile's layers do."""

import asyncio
from collections import defaultdict
from collections.abc import Awaitable
from contextlib import suppress
from functools import partial
from typing import TypeVar

from hypersum.errors import Corrupt, NotFound, Unavailable
from hypersum.node.detours import or_round_about
from hypersum.node.storage import Storage
from hypersum.node.transport import first_answer
from hypersum.plan.stored import Ref
from hypersum.protocol.api import Call
from hypersum.protocol.messages import Read, ReadAll
from hypersum.work.site import shielded

T = TypeVar("T")
READS_EACH = 2  # At once from one node. Each more needs a handshake, which costs more than a slice.
Holders = tuple[str, ...]
Found = dict[Read, bytes] | Unavailable


class Slices:
    def __init__(self, storage: Storage) -> None:
        self._storage = storage
        self._turns = defaultdict[Holders, asyncio.Semaphore](lambda: asyncio.Semaphore(READS_EACH))
        self._open: dict[Holders, tuple[list[Read], asyncio.Future[Found]]] = {}

    async def read(self, ref: Ref, lo: bytes, hi: bytes) -> bytes:
        """The first of a turn of the event loop asks for all. Whoever that leaves without asks alone.

        If no holder answers, all fail together, since to ask again one by one would add to a holder's load.
        """
        read = Read(ref, (lo, hi))
        if batch := self._open.get(ref.holders):
            batch[0].append(read)
            found = await shielded(batch[1])
        else:
            found = await self._ask_for_all(read)
        if isinstance(found, Unavailable):
            raise Unavailable(str(found))
        if read in found:
            return found[read]
        async with self._turns[ref.holders]:
            return await self._or_relayed(ref, read, self._storage.slice(ref, lo, hi))

    async def _or_relayed(self, ref: Ref, call: Call[T], direct: Awaitable[T]) -> T:
        follower = self._storage.follower
        holder = follower.layout.member(ref.holders[0]) if len(ref.holders) == 1 else None
        return await (or_round_about(follower, holder, call, direct) if holder else direct)

    async def _ask_for_all(self, first: Read) -> Found:
        storage, ref = self._storage, first.ref
        found: Found = {}
        reads, reply = self._open[ref.holders] = [first], asyncio.get_running_loop().create_future()
        try:
            try:
                await asyncio.sleep(0)
            finally:
                del self._open[ref.holders]
            if len(reads) > 1:
                ask = partial(storage.follower.peers.call, call=(call := ReadAll(tuple(reads))))
                with suppress(NotFound, Corrupt):  # Single reads then find which it is.
                    async with self._turns[ref.holders]:
                        attempts = (partial(ask, member.endpoint) for member in storage.sources(ref))
                        direct = first_answer(
                            attempts, storage.patience_s(sum(one.ref.size for one in reads))
                        )
                        found = dict(zip(reads, await self._or_relayed(ref, call, direct), strict=True))
        except Unavailable as error:
            found = Unavailable(str(error))
        finally:
            reply.set_result(found)
        return found
