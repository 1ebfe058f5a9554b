"""Count stored captures again, for a rebuild, for lost leaves or for `verify --deep`.

A node counts the captures that it holds. An idle member of its group takes over those that it
could fetch and count sooner, so a slow machine doesn't set the time of a rebuild.
"""

import asyncio
import os
from contextlib import suppress
from functools import partial
from time import monotonic

from msgspec.structs import replace

from hypersum.errors import Corrupt, HypersumError, NotFound, Refused, Unavailable
from hypersum.node.captures import Captures, as_stream
from hypersum.node.storage import Storage
from hypersum.plan.bands import Shape
from hypersum.plan.receipt import Receipt, Ref, Stored
from hypersum.protocol.api import Call, Day, Member
from hypersum.protocol.messages import CountAgain, HelpCount, Leaves
from hypersum.store.blobs import PARTIAL, Payload
from hypersum.work.intake import Packer

ASK_S = 1.0  # How often each member of the group is offered a capture.
FETCH_FACTOR = 3  # Fetching and counting a capture takes about this many times as long as counting it.


class Count(Call[Leaves | None], frozen=True):
    """A node's call to itself for one capture, which any of its processes may answer."""

    day: Day
    round_id: str
    receipt: Receipt
    helping: bool


class Recounter:
    def __init__(self, storage: Storage, captures: Captures, shape: Shape) -> None:
        self._storage, self._captures, self._shape = storage, captures, shape
        self._follower = storage.follower
        # A lone core counts one capture while the next is fetched. Among several, an extra one would
        # queue behind a core's last, while the others fall idle.
        self._turns = asyncio.Semaphore(max(2, self._follower.me.cores))
        self._jobs = 0
        self._capture_s = 0.0  # What one capture took a core, in this node's last share.

    async def _check(self, receipt: Receipt, day: str | None, packer: Packer, payload: Payload) -> Receipt:
        count = partial(packer.count, as_stream(payload), skip=receipt.census.skipped)
        again = await packer.finish(replace(receipt, census=await self._storage.compute(count)))
        if day and (again := again.within(day)).census.hours != receipt.census.hours:
            raise Corrupt(f"{receipt.tap}/{receipt.name} no longer counts as its receipt {receipt.id} says")
        if again.census.digest != receipt.census.digest:
            raise Corrupt(f"{receipt.tap}/{receipt.name} is not the capture of receipt {receipt.id}")
        return again

    async def verify(self, receipt: Receipt, day: str | None, packer: Packer) -> None:
        """Count a capture again, and raise Corrupt unless that agrees with a day's receipt."""
        async with self._turns, self._captures.open(_stored(receipt)) as payload:
            await self._check(receipt, day, packer, payload)

    async def on_count(self, call: Count) -> Leaves | None:
        async def save(_: str, data: bytes) -> Ref:
            blob = f"{call.day}/{call.round_id}.{PARTIAL}-{os.urandom(6).hex()}"
            return await self._storage.save(blob, data, durable=False)

        async def leaves(payload: Payload) -> Leaves:
            packer = Packer(call.round_id, save, self._shape.sample_stride)
            return (await self._check(call.receipt, call.day, packer, payload)).leaves

        try:
            # The receipt's digest vouches for the content, so a sound copy needs only one reading.
            with (
                suppress(NotFound, Corrupt, Refused, OSError),
                self._storage.blobs.open(_stored(call.receipt).whole.blob) as payload,
            ):
                return await leaves(payload)
            async with self._captures.open(_stored(call.receipt), from_stripes=call.helping) as payload:
                return await leaves(payload)
        except (Unavailable, NotFound, Corrupt):
            return None

    async def _count(self, day: str, round_id: str, receipt: Receipt, *, helping: bool) -> Leaves | None:
        self._jobs += 1
        try:
            async with self._turns:
                call = Count(day, round_id, receipt, helping)
                return await self._follower.peers.call(self._follower.me.address, call)
        finally:
            self._jobs -= 1

    async def on_help_count(self, call: HelpCount) -> Leaves | None:
        if self._jobs or call.due_s < max(2 * ASK_S, FETCH_FACTOR * self._capture_s):
            return None
        return await self._count(call.day, call.round_id, call.receipt, helping=True)

    async def on_count_again(self, call: CountAgain) -> list[Leaves | None]:
        follower, started_s = self._follower, monotonic()
        own = [
            asyncio.ensure_future(self._count(call.day, call.round_id, receipt, helping=False))
            for receipt in call.receipts
        ]
        helped: dict[int, Leaves | None] = {}  # None while a helper is at it.

        def pace_s() -> float:
            counted = sum(task.done() and not task.cancelled() for task in own)
            return (monotonic() - started_s) / max(1, counted)

        async def seek_help(member: Member) -> None:
            pause_s = ASK_S
            while True:
                await asyncio.sleep(pause_s)
                pause_s = ASK_S
                if left := [at for at, task in enumerate(own) if not task.done() and at not in helped]:
                    helped[last := left[-1]] = None
                    offer = HelpCount(call.day, call.round_id, call.receipts[last], pace_s() * len(left))
                    with suppress(HypersumError):
                        helped[last] = await follower.peers.call(member.address, offer)
                    if helped[last] is None:
                        del helped[last]
                    else:
                        own[last].cancel()
                        pause_s = 0

        group = follower.layout.group(follower.me)
        seeking = [
            asyncio.ensure_future(seek_help(member)) for member in group if member.id != follower.me.id
        ]
        try:
            await asyncio.wait(own)
            self._capture_s = pace_s() * min(follower.me.cores, len(own))
            return [helped[at] if task.cancelled() else task.result() for at, task in enumerate(own)]
        finally:
            for task in (*own, *seeking):
                task.cancel()


def _stored(receipt: Receipt) -> Stored:
    if receipt.stored is None:
        raise NotFound(f"{receipt.tap}/{receipt.name} is no longer kept")
    return receipt.stored
