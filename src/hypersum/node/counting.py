"""Count one piece on this node. The walk comes first, since the next piece waits for its carry."""

import asyncio
import threading
from collections.abc import Callable, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from typing import BinaryIO, TypeVar

from hypersum.capture.census import PieceCensus
from hypersum.capture.pieces import count_piece
from hypersum.node.storage import Storage
from hypersum.plan.receipt import LeafEntry, Ref
from hypersum.work.pieces import Packer

T = TypeVar("T")
GIVE_WAY_S = 0.1  # About one walk. So a shard gets a few megabytes a second, however many there are.
COUNTS_PER_CORE = 3  # Each may hold 150 MB.


class Counting:
    def __init__(self, storage: Storage, sample_stride: int) -> None:
        self._storage, self._sample_stride = storage, sample_stride
        self.on_leaves: Callable[[Sequence[LeafEntry]], None] = lambda _: None  # Of an upload's piece.
        self._walks: set[asyncio.Future[None]] = set()  # Those that an upload's next piece waits for.
        self.use_cores(storage.follower.me.cores)

    def use_cores(self, cores: int) -> None:
        self._threads = ThreadPoolExecutor(COUNTS_PER_CORE * cores, "count")
        self._sorting = threading.Semaphore(cores)  # More would only take the core from the walks.

    async def run(self, work: Callable[[], T]) -> T:
        with self._storage.precedence.working():
            return await asyncio.wrap_future(self._threads.submit(work))

    async def give_way(self) -> None:
        """Let the walks under way have the core. Meanwhile a connection's bytes wait in the kernel."""
        self._storage.precedence.note_work()
        if self._walks:
            await asyncio.wait(self._walks, timeout=GIVE_WAY_S)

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
        urgent: bool = False,
    ) -> tuple[PieceCensus, tuple[LeafEntry, ...]]:
        """With no prefix the leaves are dropped. `on_carry` is called on the event loop."""
        loop, packer = asyncio.get_running_loop(), Packer(prefix or "", self.save)

        walk: asyncio.Future[None] = loop.create_future()

        def end_walk() -> None:
            if walk in self._walks:
                self._walks.remove(walk)
                walk.set_result(None)

        def count() -> PieceCensus:
            with ExitStack() as turn:

                def hand_over(carry: bytes) -> None:
                    loop.call_soon_threadsafe(on_carry, carry)
                    loop.call_soon_threadsafe(end_walk)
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

        if urgent:
            self._walks.add(walk)
        try:
            census = await self.run(count)
        finally:
            end_walk()
        return census, await packer.finish()
