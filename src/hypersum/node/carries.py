"""How a carry gets from the node of one piece to that of the next. A whole file waits while it does."""

import asyncio
import re
import time
from collections import defaultdict
from collections.abc import Awaitable
from contextlib import suppress

from hypersum.errors import Corrupt, NotFound, Unavailable
from hypersum.node.counting import Counting
from hypersum.node.storage import MAX_READ_BYTES, Storage
from hypersum.plan.stored import CAPTURES, Ref
from hypersum.protocol.api import Member
from hypersum.protocol.messages import HasBlobs, PassCarry, Read
from hypersum.store.blob_names import PARTIAL
from hypersum.store.blobs import Blobs, Draft
from hypersum.store.payload import trailer

WAIT_S = 4.0  # Then the sender is asked, in case the carry was lost.
POLL_S = 0.005  # On a node of several processes, since another may receive it.


def commit_once(blobs: Blobs, draft: Draft, blob: str) -> None:
    """A sender chooses the name, and what has that name already may have been acknowledged."""
    with suppress(NotFound), blobs.open(blob) as earlier:
        if earlier.recorded_trailer() != trailer(draft.checksum):
            raise Corrupt(f"{blob} was sent before, with other bytes")
    draft.commit(blob)


def _names(upload: str, index: int) -> tuple[str, str]:
    """Return a carry's name once it is synced, and before. The walk doesn't wait for that."""
    return f"{CAPTURES}/{upload}.carry-{index}", f"{CAPTURES}/{upload}.{PARTIAL}-carry-{index}"


def is_carry(ref: Ref) -> bool:
    """Only nodes write under these names. A tap or a reader can shape the bytes of other blobs."""
    return bool(re.fullmatch(rf"{CAPTURES}/[^.]+\.carry-[0-9]+", ref.blob)) and not ref.offset


class Carries:
    def __init__(self, storage: Storage, counting: Counting) -> None:
        self._counting = counting
        self._storage, self._blobs, self._follower = storage, storage.blobs, storage.follower
        self._waiting: dict[tuple[str, int], list[asyncio.Future[bytes]]] = defaultdict(list)

    async def pass_on(self, target: Member, upload: str, index: int, carry: Awaitable[bytes]) -> bool:
        """Return whether the next node took it."""
        try:
            # This connects while the carry is being made. In a backlog no file gains from that.
            if not (self._follower.heartbeat and self._follower.heartbeat.pause_s):
                await self._follower.peers.call(target.endpoint, HasBlobs(()))
            call = PassCarry(upload, index, await carry)
            with self._counting.first():
                await self._follower.peers.call(target.endpoint, call)
        except Unavailable:
            await carry
            return False
        return True

    async def on_pass_carry(self, call: PassCarry) -> None:
        if not self._hand_over(call):
            await asyncio.to_thread(
                self._blobs.put, _names(call.upload, call.index)[1], call.carry, synced=False
            )
            self._hand_over(call)

    def _hand_over(self, call: PassCarry) -> bool:
        waiting = [future for future in self._waiting.get((call.upload, call.index), ()) if not future.done()]
        for future in waiting:
            future.set_result(call.carry)
        return bool(waiting)

    async def wait_for(self, upload: str, index: int) -> bytes:
        """Raises TimeoutError if it doesn't come."""
        came: asyncio.Future[bytes] = asyncio.get_running_loop().create_future()
        poll_s, give_up_s = POLL_S if self._follower.me.cores > 1 else WAIT_S / 4, time.monotonic() + WAIT_S
        self._waiting[upload, index].append(came)
        try:
            while not came.done():
                for blob in _names(upload, index):
                    with suppress(NotFound):
                        self._blobs.open(blob).close()  # Nearly always absent, which isn't worth a thread.
                        return await self._storage.on_read(
                            Read(Ref(blob, (), 0, MAX_READ_BYTES), verified=True)
                        )
                if time.monotonic() > give_up_s:
                    raise TimeoutError
                await asyncio.wait([came], timeout=poll_s)
            return came.result()
        finally:
            self._waiting[upload, index].remove(came)
            if not self._waiting[upload, index]:
                del self._waiting[upload, index]

    async def keep(self, upload: str, index: int, carry: bytes) -> Ref:
        synced, unsynced = _names(upload, index)

        def write() -> None:
            with self._blobs.draft("count", len(carry)) as draft:
                draft.write(carry)
                commit_once(self._blobs, draft, synced)
            self._blobs.delete(unsynced)

        await asyncio.to_thread(write)
        return Ref(synced, (self._follower.me.id,), 0, len(carry))
