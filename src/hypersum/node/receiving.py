"""Get a shard's bytes from the network to the disk, with one copy."""

import asyncio
from collections.abc import AsyncIterator, Callable
from contextlib import AbstractAsyncContextManager

from hypersum.protocol.stripes import Bytes, Sketch
from hypersum.store.blobs import Draft
from hypersum.store.direct import aligned

SENDER_SILENCE_S = 60.0
WRITE_BYTES = 2**20


async def write_shard(
    draft: Draft,
    sketch: Sketch | None,
    chunks: AsyncIterator[Bytes],
    size: int,
    turn: Callable[[], AbstractAsyncContextManager[None]],
) -> memoryview:
    """Write and sketch whole blocks, and return the rest. It stops soon after more than `size` have come."""
    block, filled = aligned(min(WRITE_BYTES, size + 1)), 0

    def write() -> None:
        if sketch:
            sketch.update(block)
        draft.write_direct(block)

    async with asyncio.timeout(SENDER_SILENCE_S) as silence:
        async for chunk in chunks:
            left = memoryview(chunk)
            while left:
                part, left = left[: len(block) - filled], left[len(block) - filled :]
                block[filled:][: len(part)] = part
                filled += len(part)
                if draft.size + filled > size:
                    return block[:filled]
                if filled == len(block):
                    async with turn():
                        await asyncio.to_thread(write)
                    filled = 0
            silence.reschedule(asyncio.get_running_loop().time() + SENDER_SILENCE_S)
    return block[:filled]
