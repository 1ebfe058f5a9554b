"""The real planner, leads and tasks of many one-core machines in one process, with a record of each call."""

import asyncio
import time
from collections import Counter
from collections.abc import Callable, Hashable, Sequence
from dataclasses import dataclass
from unittest.mock import patch

from msgspec.structs import replace

from experiments.memory_rounds import Contents, Counted, Memory, add_files, input_cells
from hypersum.matrix.tile import block_index
from hypersum.plan.bands import Band, Shape
from hypersum.plan.stored import Ref
from hypersum.plan.task import Order, Result
from hypersum.work.adding import perform_together
from hypersum.work.band import drive
from hypersum.work.batching import Batching


@dataclass
class Call:
    """Orders that one machine performed together."""

    worker: str
    band: Band
    orders: Sequence[Order]
    cpu_s: float = 0
    cells: int = 0  # That it read, old and new.
    reads: int = 0  # From other machines.
    fetched: int = 0  # Their bytes.
    stored: int = 0  # Bytes that need copies.
    inputs: Sequence[int] = ()  # The cells of each order, with old tiles that it needn't read.


class Machine(Memory):
    def __init__(self, blobs: dict[str, bytes], call: Call) -> None:
        self.blobs, self.call = blobs, call

    async def slice(self, ref: Ref, lo: bytes, hi: bytes) -> bytes:
        data = await super().slice(ref, lo, hi)
        self.call.cells += sum(block.cells for block in block_index(data))
        if self.call.worker not in ref.holders:
            self.call.reads, self.call.fetched = self.call.reads + 1, self.call.fetched + len(data)
        return data

    async def save(self, blob: str, data: bytes, *, durable: bool) -> Ref:
        self.call.stored += len(data) * durable
        return replace(self.keep(blob, data), holders=(self.call.worker,))


class MemoryCluster:
    def __init__(self, site: Memory, machines: int, shape: Shape) -> None:
        self.site, self.machines, self.shape, self.contents = site, machines, shape, Contents()

    def add(self, receipts: Sequence[Counted], *, merge: bool = False) -> list[Call]:
        """Run a round that covers the receipts, with no second attempts."""
        calls, turn = list[Call](), asyncio.Lock()

        async def lead(band: Band):
            async def send(worker: str, orders: Sequence[Order]) -> list[Result]:
                async with turn:  # A task that ran beside others would be charged for them.
                    calls.append(call := Call(worker, band, orders))
                    started_s = time.thread_time()
                    results = await perform_together(Machine(self.site.blobs, call), orders)
                    call.cpu_s = time.thread_time() - started_s
                    call.inputs = [await input_cells(self.site, order) for order in orders]
                    return results

            return await drive(band, Batching(send), tuple)

        with patch("hypersum.plan.schedule.SLOW_S", 1e9):
            added = add_files(self.contents, receipts, self.machines, lead, self.shape, merge=merge)
            self.contents = asyncio.run(added)
        named = {ref.blob for ref in self.contents.refs()}
        for blob in [blob for blob in self.site.blobs if blob.startswith("day/") and blob not in named]:
            del self.site.blobs[blob]
        return calls


def unevenness(calls: Sequence[Call], measure: str, by: Callable[[Call], Hashable], count: int = 0) -> float:
    """Return the largest total of a measure over the mean, among `count` or among those that have a call."""
    totals = Counter[Hashable]()
    for call in calls:
        totals[by(call)] += getattr(call, measure)
    return max(totals.values()) * (count or len(totals)) / (totals.total() or 1)
