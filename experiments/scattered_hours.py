"""The calls of one band's first level on 2,000 nodes. journal/two-thousand-nodes.md has the figures.

    python -m experiments.scattered_hours

The plan, the lead and its schedule are real. A worker makes one call at a time, at a speed of its own, and
its first call to a holder costs three. Holders always answer, so the seconds only compare plans.
"""

import asyncio
import random
from collections import Counter, defaultdict
from unittest.mock import patch

from msgspec.structs import replace

from hypersum.matrix.keys import FIRST
from hypersum.plan.bands import Plan, Shape, Worker
from hypersum.plan.stored import LeafEntry, Ref
from hypersum.plan.task import Result
from hypersum.plan.tree import levels
from hypersum.work.band import drive
from hypersum.work.batching import Batching
from tests.simulation.loop import simulate

NODES, BANDS, HOURS, LEAVES, SAMPLES = 2000, 44, 24, 33_195, 125  # As on the real machines.
CALL_S, SEEDS = 0.01, 5


def first_band(draw):
    sampled = Counter(draw.randrange(LEAVES) for _ in range(SAMPLES))
    leaves = [
        LeafEntry(
            draw.randrange(HOURS),
            Ref(f"leaf-{n}", (str(draw.randrange(NODES)),), 0, 9),
            1,
            tuple(b"\0" + draw.randbytes(8) for _ in range(sampled[n])),
        )
        for n in range(LEAVES)
    ]
    plan = Plan({}, leaves, [Worker(str(n), 1) for n in range(NODES)], Shape())
    starts = [FIRST, *(bytes([2, n]) for n in range(BANDS - 1))]
    return replace(plan.bands(starts, "day", "1")[0], helpers=())


async def measure(draw):
    band, counts, pairs, cores = first_band(draw), Counter(), set(), defaultdict(asyncio.Lock)
    slowness = {worker.id: draw.lognormvariate(0, 0.5) for worker in band.team}

    async def send(worker, orders):
        holders = Counter(one.ref.holders for order in orders for one in order.inputs)
        counts.update(attempts=len(orders), reads=len(holders))
        for holder in holders:
            cost = 1 if (worker, holder) in pairs else 3
            pairs.add((worker, holder))
            async with cores[worker]:
                await asyncio.sleep(CALL_S * cost * slowness[worker])
        return [Result()] * len(orders)

    with patch("hypersum.work.band.levels", lambda *given: [next(levels(*given))]):
        [level] = (await drive(band, Batching(send), tuple)).levels
    print(f"{dict(counts)}, {len(pairs)} connections, {level.ended_s:.1f} s")


if __name__ == "__main__":
    for seed in range(SEEDS):
        simulate(measure(random.Random(seed)), 0)
