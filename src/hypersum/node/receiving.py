"""Get bytes from the network to the disk in whole blocks, which bypass the page cache."""

import asyncio
from collections.abc import AsyncIterator, Awaitable, Callable

from hypersum.protocol.stripes import Bytes
from hypersum.store.direct import ALIGNMENT, aligned

SENDER_SILENCE_S = 60.0
WRITE_BYTES, SMALL_BYTES = 2**20, 2**16

OnBlock = Callable[[memoryview], Awaitable[None]]
# Passes on each whole block of a stream, in `aligned` memory that lasts for the call. Returns the rest.
BlockReader = Callable[[OnBlock], Awaitable[memoryview]]


async def read_blocks(chunks: AsyncIterator[Bytes], on_block: OnBlock, *, held: int = 0) -> memoryview:
    """A `BlockReader`, given its chunks. The stream's last `held` bytes are sure to be in the rest."""
    assert held <= ALIGNMENT
    room, filled = memoryview(b""), 0
    async with asyncio.timeout(SENDER_SILENCE_S) as silence:
        async for chunk in chunks:
            left = memoryview(chunk)
            if len(room) < WRITE_BYTES:  # Most blobs are small, and come in one chunk.
                size = len(left) + 1 if not room and len(left) < SMALL_BYTES else WRITE_BYTES + held
                room, earlier = aligned(size)[:size], room[:filled]
                room[:filled] = earlier
            while left:
                part, left = left[: len(room) - filled], left[len(room) - filled :]
                room[filled:][: len(part)] = part
                if (filled := filled + len(part)) == len(room):
                    await on_block(room[:WRITE_BYTES])
                    room[:held], filled = room[WRITE_BYTES:], held
            silence.reschedule(asyncio.get_running_loop().time() + SENDER_SILENCE_S)
    return room[:filled]
