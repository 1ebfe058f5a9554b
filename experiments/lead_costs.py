"""What one band of a full close costs its lead and its 31 workers, with partials carried and stored.

    python -m experiments.lead_costs

All run in one process without a network, so it counts the calls and bytes, and times only the rest.
"""

import asyncio
import tempfile
import time
from collections import Counter
from pathlib import Path
from unittest.mock import patch

import numpy as np

from hypersum.matrix.cells import count_keys, sample_keys
from hypersum.matrix.keys import Section
from hypersum.matrix.tile import encode
from hypersum.plan import records
from hypersum.plan.bands import Shape, Worker
from hypersum.plan.stored import LeafEntry, Ref
from hypersum.plan.task import Order, Result
from hypersum.work.adding import perform_together
from hypersum.work.band import lead
from hypersum.work.batching import Batching
from hypersum.work.round import Round
from tests.rounds.memory import Day, Site

WORKERS, SHAPE, DRAW = [Worker(str(n), 1) for n in range(31)], Shape(), np.random.default_rng(1)


def leaf(day: Day, packets: int, hour: int) -> LeafEntry:
    ends = (2 ** (23 * DRAW.random((2, packets)))).astype(np.uint64) * 2654435761 % 2**32
    cells, number = count_keys(Section.SRC4, ends[0] << 32 | ends[1]), len(day.blobs)
    day.blobs[blob := f"captures/1.leaves-{number}"] = data = encode([cells])
    samples = sample_keys([cells], SHAPE.sample_stride, int(DRAW.integers(2**30)))
    return LeafEntry(hour, Ref(blob, (str(number % 31),), 0, len(data)), len(cells), samples)


async def add(day: Day, leaves: list[LeafEntry]) -> Counter[str]:
    costs, turn = Counter[str](), asyncio.Lock()

    class Counting(Site):
        async def slice(self, ref, lo, hi):
            data = await super().slice(ref, lo, hi)
            if ".partial" in ref.blob and ref.holders != (self.name,):
                costs.update({"reads between workers": 1, "their MB": len(data) / 1e6})
            return data

    async def send(worker, orders):
        call = records.encode(orders)
        async with turn:
            started_s = time.process_time()
            asked = records.decode(call, list[Order])
            reply = records.encode(await perform_together(Counting(day.blobs, worker), asked, day.indexes))
            costs["ms of all workers"] += 1000 * (time.process_time() - started_s)
        costs.update({"calls of the lead": 1, "MB of the lead": (len(call) + len(reply)) / 1e6})
        return records.decode(reply, list[Result])

    site, started_s = Site(day.blobs, "0"), time.process_time()
    round_ = Round(site, day="day", round_id=str(len(day.blobs)), shape=SHAPE)
    day.periods = await round_.add_leaves(
        day.periods, leaves, WORKERS, lambda b: lead(site, b, Batching(send))
    )
    costs["ms of the lead"] = 1000 * (time.process_time() - started_s) - costs["ms of all workers"]
    await day.indexes.catch_up(site, 60)
    return costs


def show(name: str, costs: Counter[str]) -> None:
    print(f"{name}:", ", ".join(f"{key} {value:.1f}" for key, value in sorted(costs.items())))


def main() -> None:
    with tempfile.TemporaryDirectory() as folder:
        day = Day(folder=Path(folder))
        asyncio.run(add(day, [leaf(day, 10**6, 20 + n % 4) for n in range(40)]))
        for name, files, packets in ("a close", 480, 4000), ("late files", 40, 130), ("one", 1, 45):
            for is_carried in (False, True) * 2:
                with patch.object(Shape, "carried_weight", SHAPE.carried_weight if is_carried else -1):
                    costs = asyncio.run(add(day, [leaf(day, packets, 23) for _ in range(files)]))
                show(f"{name}, {'carried' if is_carried else 'stored'}", costs)
        rounds = [asyncio.run(add(day, [leaf(day, 4000, 23) for _ in range(12)])) for _ in range(40)]
        show("a close's 40 files, each as it comes", sum(rounds, Counter()))
        show("the last of those", rounds[-1])


if __name__ == "__main__":
    main()
