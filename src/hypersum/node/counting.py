"""Count one piece on this node. The walk comes first, since the next piece waits for its carry."""

import asyncio
import threading
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from typing import BinaryIO, TypeVar

from hypersum.capture.census import PieceCensus
from hypersum.capture.pieces import count_piece, resumed
from hypersum.node.storage import Storage
from hypersum.plan.receipt import LeafEntry, Parent, Ref
from hypersum.work.pieces import Packer

T = TypeVar("T")
COUNTS_PER_CORE = 4  # Each may hold 150 MB.


def first_carry(parent: Parent | None) -> bytes | None:
    if parent is None:
        return None
    return resumed(packets=parent.packets, identity=parent.identity, latest_s=parent.latest_s)


class Counting:
    def __init__(self, storage: Storage, sample_stride: int) -> None:
        self._storage, self._sample_stride = storage, sample_stride
        self.use_cores(storage.follower.me.cores)

    def use_cores(self, cores: int) -> None:
        self._threads = ThreadPoolExecutor(COUNTS_PER_CORE * cores, "count")
        self._sorting = threading.Semaphore(cores)  # More would only take the core from the walks.

    async def run(self, work: Callable[[], T]) -> T:
        return await asyncio.wrap_future(self._threads.submit(work))

    async def save(self, blob: str, data: bytes, *, synced: bool = True) -> Ref:
        """Keep the one copy of something that can be made again."""
        await asyncio.to_thread(self._storage.blobs.put, blob, data, synced=synced)
        return Ref(blob, (self._storage.follower.me.id,), 0, len(data))

    async def count(
        self,
        stream: BinaryIO,
        carry: bytes | None,
        prefix: str | None,
        *,
        last: bool,
        skip: int = 0,
        on_carry: Callable[[bytes], object] = lambda _: None,
    ) -> tuple[PieceCensus, tuple[LeafEntry, ...]]:
        """With no prefix the leaves are dropped. `on_carry` is called on the event loop."""
        loop, packer = asyncio.get_running_loop(), Packer(prefix or "", self.save)

        def count() -> PieceCensus:
            with ExitStack() as turn:

                def hand_over(carry: bytes) -> None:
                    loop.call_soon_threadsafe(on_carry, carry)
                    turn.enter_context(self._sorting)

                return count_piece(
                    stream,
                    carry,
                    last=last,
                    on_leaf=packer.on_leaf if prefix else lambda _: None,
                    on_carry=hand_over,
                    skip=skip,
                    sample_stride=self._sample_stride,
                )

        return await self.run(count), await packer.finish()
