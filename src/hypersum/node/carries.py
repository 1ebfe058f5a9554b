"""How a carry gets from the node of one piece to that of the next. A whole file waits while it does."""

import asyncio
import re
import time
from asyncio import Future
from collections import defaultdict
from collections.abc import Callable
from contextlib import suppress
from dataclasses import dataclass, field
from functools import partial
from typing import Literal

from hypersum.capture import ahead
from hypersum.errors import Corrupt, NotFound, Unavailable
from hypersum.node.counting import Counting
from hypersum.node.storage import MAX_READ_BYTES, Storage
from hypersum.plan.stored import CAPTURES, Ref
from hypersum.protocol.api import Member
from hypersum.protocol.messages import HasBlobs, PassCarry, Read
from hypersum.store.blob_names import PARTIAL
from hypersum.store.blobs import Blobs
from hypersum.store.drafts import Draft
from hypersum.store.payload import trailer
from hypersum.store.waiting import wait_at_most
from hypersum.work.site import all_of, shielded

Half = Literal["decoder", "rest"]
HALVES: tuple[Half, ...] = "decoder", "rest"
WAIT_S = 4.0  # Then the sender is asked, in case the carry was lost.
POLL_S = 0.005  # On a node of several processes, since another may receive it.


def commit_once(blobs: Blobs, draft: Draft, blob: str) -> None:
    """A sender chooses the name, and what has that name already may have been acknowledged."""
    with suppress(NotFound), blobs.open(blob) as earlier:
        if earlier.recorded_trailer() != trailer(draft.checksum):
            raise Corrupt(f"{blob} was sent before, with other bytes")
    draft.commit(blob)


def _name(upload: str, index: int, half: Half | None = None) -> str:
    """A half is stored only if no count is waiting for it, and isn't synced."""
    return f"{CAPTURES}/{upload}." + (f"{PARTIAL}-carry-{index}-{half}" if half else f"carry-{index}")


def is_carry(ref: Ref) -> bool:
    """Only nodes write under these names. A tap or a reader can shape the bytes of other blobs."""
    return bool(re.fullmatch(rf"{CAPTURES}/[^.]+\.carry-[0-9]+", ref.blob)) and not ref.offset


@dataclass(eq=False)
class _Waiter:
    halves: dict[Half, bytes] = field(default_factory=dict)
    changed: asyncio.Event = field(default_factory=asyncio.Event)


class Carries:
    def __init__(self, storage: Storage, counting: Counting) -> None:
        self._counting = counting
        self._storage, self._blobs, self._follower = storage, storage.blobs, storage.follower
        self._waiting: dict[tuple[str, int], list[_Waiter]] = defaultdict(list)

    async def pass_on(
        self, target: Member, upload: str, index: int, carry: Future[bytes], decoder: Future[bytes] | None
    ) -> bool:
        """Return whether the next node took it. The `decoder`'s half goes ahead, if it is made first."""

        async def send(halves: dict[Half, bytes]) -> None:
            with self._counting.first():
                await self._follower.peers.call(target.endpoint, PassCarry(upload, index, halves))

        # This connects while a half is being made. A large request closes its connection.
        greet = partial(self._follower.peers.call, target.endpoint, HasBlobs(()))
        try:
            if decoder:
                await greet()
                await asyncio.wait([decoder, carry], return_when=asyncio.FIRST_COMPLETED)
            if decoder and not carry.done():
                await all_of([send({"decoder": decoder.result()}), greet()])
                await send({"rest": ahead.halves(await carry)[1]})
            else:
                await send(dict(zip(HALVES, ahead.halves(await carry), strict=True)))
        except Unavailable:
            await carry
            return False
        return True

    async def on_pass_carry(self, call: PassCarry) -> None:
        def write() -> None:
            for half, data in call.halves.items():
                self._blobs.put(_name(call.upload, call.index, half), data, synced=False)

        if not self._hand_over(call):
            await asyncio.to_thread(write)
            self._hand_over(call)

    def _hand_over(self, call: PassCarry) -> bool:
        for waiter in (waiting := self._waiting.get((call.upload, call.index), ())):
            waiter.halves |= call.halves
            waiter.changed.set()
        return bool(waiting)

    async def _stored(self, blob: str) -> bytes | None:
        with suppress(NotFound):
            self._blobs.open(blob).close()  # Nearly always absent, which isn't worth a thread.
            return await self._storage.on_read(Read(Ref(blob, (), 0, MAX_READ_BYTES), verified=True))
        return None

    async def wait_for(self, upload: str, index: int, on_decoder: Callable[[bytes], None]) -> bytes:
        """Raises TimeoutError if it doesn't come. `on_decoder` may get that half several times."""
        poll_s, give_up_s = POLL_S if self._follower.me.cores > 1 else WAIT_S / 4, time.monotonic() + WAIT_S
        self._waiting[upload, index].append(waiter := _Waiter())
        halves = waiter.halves
        try:
            while True:
                if not halves and (whole := await self._stored(_name(upload, index))):
                    halves.update(zip(HALVES, ahead.halves(whole), strict=True))
                for half in HALVES:
                    if half not in halves and (data := await self._stored(_name(upload, index, half))):
                        halves[half] = data
                waiter.changed.clear()
                if "decoder" in halves:
                    on_decoder(halves["decoder"])
                    if "rest" in halves:
                        return ahead.joined(halves.pop("decoder"), halves.pop("rest"))
                if time.monotonic() > give_up_s:
                    raise TimeoutError
                await wait_at_most(waiter.changed, poll_s)
        finally:
            self._waiting[upload, index].remove(waiter)
            if not self._waiting[upload, index]:
                del self._waiting[upload, index]
            if halves:  # The piece will be asked for again, and the node before it may not be.
                shielded(self.on_pass_carry(PassCarry(upload, index, halves)))

    async def keep(self, upload: str, index: int, carry: bytes) -> Ref:
        synced = _name(upload, index)

        def write() -> None:
            with self._blobs.draft("count", len(carry)) as draft:
                draft.write(carry)
                commit_once(self._blobs, draft, synced)
            for half in HALVES:
                self._blobs.delete(_name(upload, index, half))

        await asyncio.to_thread(write)
        return Ref(synced, (self._follower.me.id,), 0, len(carry))
