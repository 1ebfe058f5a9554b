"""Count one piece on this node. The walk comes first, since the next piece waits for its carry."""

import asyncio
import os
import threading
from collections.abc import AsyncIterator, Callable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, asynccontextmanager, contextmanager
from math import inf
from time import monotonic, sleep
from typing import Any, BinaryIO, TypeVar

from hypersum.capture.census import ONLY_PACKETS, WITH_TABLE, Kind, PieceCensus
from hypersum.capture.compression import Content
from hypersum.capture.holes import Holes
from hypersum.capture.pieces import count_piece
from hypersum.node.storage import Storage
from hypersum.plan.stored import LeafEntry, Ref
from hypersum.work.pieces import Packer

T = TypeVar("T")
MOVERS = 2  # Shards that are read at once. With twenty, a turn of the event loop took over a second.
MOVING_S = 0.24  # A shard that has moved no block of 2 MiB for this long is no load.
WALK_S = 0.6  # A longer one, of a flood that compresses well, mustn't hold up shards or other walks.
PASS_S = 0.05  # How long the sorting waits for the carry to leave.
COUNTS_PER_CORE = 3  # Each may hold 250 MB, if no key repeats.


class Walk:
    """The part of a count that an upload's next piece waits for."""

    def __init__(self, passed: threading.Event) -> None:
        self.ended: asyncio.Future[None] = asyncio.get_running_loop().create_future()
        self.passed = passed  # Its carry has left.

    def end(self) -> None:
        if not self.ended.done():
            self.ended.set_result(None)


class Counting:
    def __init__(self, storage: Storage, sample_stride: int) -> None:
        self._storage, self._sample_stride = storage, sample_stride
        # It hears of those of an upload's piece, and whether the upload has others.
        self.on_leaves: Callable[[Sequence[LeafEntry], bool], None] = lambda *_: None
        self._walks = storage.precedence.walks
        self._moving = asyncio.Semaphore(MOVERS)
        self._moving_until_s: dict[asyncio.Task[Any] | None, float] = {}  # By each shard's task.
        self.use_cores(storage.follower.me.cores)

    def use_cores(self, cores: int) -> None:
        self._cores = cores
        self._threads = ThreadPoolExecutor(COUNTS_PER_CORE * cores, "count")
        self._idle_threads = ThreadPoolExecutor(
            cores, "idle count", os.nice, (10,)
        )  # Linux has one a thread.
        self._walking = asyncio.Semaphore(cores)  # Sharing a core would make each of them late.
        self._sorting = threading.Semaphore(cores)  # More would only take the core from the walks.

    async def run(self, work: Callable[[], T]) -> T:
        with self._storage.precedence.working():
            return await asyncio.wrap_future(self._threads.submit(work))

    @asynccontextmanager
    async def moving(self) -> AsyncIterator[None]:
        """Take a turn with some of a shard's bytes, after the walks. The rest wait in their senders."""
        self._storage.precedence.note_work()
        self.note_moving(inf)
        try:
            async with self._moving:
                await self._storage.precedence.after_walks()
                yield
        finally:
            self.note_moving()

    def note_moving(self, for_s: float = MOVING_S) -> None:
        if (task := asyncio.current_task()) and task not in self._moving_until_s:
            task.add_done_callback(self._moving_until_s.pop)
        self._moving_until_s[task] = monotonic() + for_s

    def load(self) -> int:
        """Return the shards that are moving, and more for any counting or adding."""
        now_s = monotonic()
        return (
            sum(now_s < until_s for until_s in self._moving_until_s.values())
            + self._storage.precedence.is_working
        )

    @contextmanager
    def first(self) -> Iterator[None]:
        """Have shards give way to a carry, unless its other end holds it up."""
        loop = asyncio.get_running_loop()
        self._walks.add(urgent := loop.create_future())
        urgent.add_done_callback(self._walks.remove)
        timer = loop.call_later(2 * PASS_S, urgent.cancel)
        try:
            yield
        finally:
            timer.cancel()
            urgent.cancel()

    @asynccontextmanager
    async def walk(self, passed: threading.Event) -> AsyncIterator[Walk]:
        """Wait for a core, and keep it until the walk ends."""
        await self._walking.acquire()
        self._walks.add((walk := Walk(passed)).ended)
        walk.ended.add_done_callback(self._walks.remove)
        walk.ended.add_done_callback(lambda _: self._walking.release())
        timer = asyncio.get_running_loop().call_later(WALK_S, walk.end)
        try:
            yield walk
        finally:
            timer.cancel()
            walk.end()

    def await_free_core(self) -> None:
        """Block a thread while every core has a walk or a carry to pass on, but not for long."""
        until_s = monotonic() + PASS_S
        while len(self._walks) >= self._cores and monotonic() < until_s:
            sleep(PASS_S / 10)

    async def save(self, blob: str, data: bytes, *, synced: bool = True) -> Ref:
        """Keep the one copy of something that can be made again."""
        await asyncio.to_thread(self._storage.blobs.put, blob, data, synced=synced)
        return Ref(blob, (self._storage.follower.me.id,), 0, len(data))

    async def count(
        self,
        stream: BinaryIO | Content,
        carry: bytes | None,
        prefix: str | None,
        *,
        last: bool,
        skip: int = 0,
        holes: Holes = (),
        on_carry: Callable[[bytes], object] | None = None,
        walk: Walk | None = None,
        idly: bool = False,
        kinds: tuple[Kind, ...] | None = None,
    ) -> tuple[PieceCensus, tuple[LeafEntry, ...]]:
        """With no prefix it makes no leaves. `on_carry` is called on the event loop.

        What is counted `idly` holds up no other count, and gets a tenth of a core that has other work.
        """
        # A migration is a halt with uploads. It adds no table, whose leaves would only fill the disks.
        is_halted = (heartbeat := self._storage.follower.heartbeat) and heartbeat.halted
        wanted = kinds or (ONLY_PACKETS if is_halted else WITH_TABLE)
        loop, packer = asyncio.get_running_loop(), Packer(prefix or "", self.save)

        def count() -> PieceCensus:
            with ExitStack() as turn:

                def hand_over(carry: bytes) -> None:
                    assert on_carry
                    loop.call_soon_threadsafe(on_carry, carry)
                    if walk:
                        loop.call_soon_threadsafe(walk.end)
                        walk.passed.wait(PASS_S)
                    if not idly:
                        turn.enter_context(self._sorting)

                return count_piece(
                    stream,
                    carry,
                    last=last,
                    on_leaf=packer.on_leaf,
                    on_carry=hand_over if on_carry else None,
                    skip=skip,
                    holes=holes,
                    sample_stride=self._sample_stride,
                    kinds=wanted if prefix else (),
                )

        census = await (asyncio.wrap_future(self._idle_threads.submit(count)) if idly else self.run(count))
        if walk:
            walk.end()
        return census, await packer.finish()
