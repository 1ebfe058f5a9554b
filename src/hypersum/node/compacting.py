"""A run of appends as the file that a compaction sends, read where it lies and at a steady pace."""

import asyncio
from bisect import bisect_right
from collections.abc import AsyncIterator, Sequence
from contextlib import AsyncExitStack, asynccontextmanager
from itertools import accumulate

from msgspec.structs import replace

from hypersum.node.captures import Captures
from hypersum.node.storage import Storage
from hypersum.plan.manifest import Part
from hypersum.protocol.messages import Compact
from hypersum.store.payload import Payload

SENT_SHARE = 1.5  # Of a file's bytes, with parity.
OPENING_PACE = 6  # Checking the appends, and fetching those that lie elsewhere, costs that much less a byte.
CREDIT_S = 3.0  # It makes up for so much of the time that it has left to a round.
CLOSE_RESTS = 4  # So a close leaves it a fifth of its pace. Its shards would be given up if it stood still.


class Pace:
    """Nobody waits for a compaction, and at full speed it would hold up its nodes' rounds and appends."""

    def __init__(self, storage: Storage, bytes_per_s: float) -> None:
        self._storage, self._bytes_per_s = storage, bytes_per_s
        self._free_s = asyncio.get_running_loop().time()

    async def wait_for(self, size: float) -> None:
        now_s, rests = asyncio.get_running_loop().time(), self._storage.follower.stands_back * CLOSE_RESTS
        self._free_s = max(self._free_s + size / self._bytes_per_s * (1 + rests), now_s - CREDIT_S)
        await asyncio.sleep(self._free_s - now_s)
        await self._storage.precedence.after_round()


class _Held:
    """A small append in memory, which reads like a `Payload`."""

    def __init__(self, data: bytes) -> None:
        self._data, self.size = data, len(data)

    def at(self, offset: int, size: int) -> bytes:
        return self._data[offset : offset + size]


class Joined:
    """A `Source`."""

    in_memory = False

    def __init__(self, payloads: Sequence[Payload | _Held], pace: Pace) -> None:
        self._payloads, self.pace = payloads, pace
        self._starts = list(accumulate((payload.size for payload in payloads), initial=0))
        self.size = self._starts[-1]

    def read_into(self, offset: int, buffer: memoryview) -> None:
        while buffer:
            index = bisect_right(self._starts, offset) - 1
            count = min(len(buffer), self._starts[index + 1] - offset)
            buffer[:count] = self._payloads[index].at(offset - self._starts[index], count)
            offset, buffer = offset + count, buffer[count:]


@asynccontextmanager
async def joined(storage: Storage, captures: Captures, call: Compact) -> AsyncIterator[Joined]:
    async with AsyncExitStack() as stack:
        payloads, pace = list[Payload | _Held](), Pace(storage, OPENING_PACE * call.bytes_per_s)
        for stored in call.appends:
            for stripe, index, offset, size in stored.spans(0, stored.size):
                if stored.excerpt:  # To open the shard would check, or fetch, all its bundle's appends.
                    ref = replace(stripe.ref(index), offset=offset, size=size)
                    payloads.append(_Held(await storage.part(Part(ref, stored.excerpt.checksum))))
                else:
                    payloads.append(await stack.enter_async_context(captures.open_shard(stripe, index)))
                await pace.wait_for(size)
        yield Joined(payloads, Pace(storage, SENT_SHARE * call.bytes_per_s))
