"""What a backlog's rounds cost when their leaves are many and small. journal/many-leaves.md has the figures.

    python -m experiments.many_leaves

The coordinator and the leads are real, and the 2,000 workers are the stand-ins of `bench.control_plane`.
A read takes READ_S of virtual time, and needs a handshake unless its holder is among the reader's last peers.
"""

import asyncio
import gc
import logging
import random
from collections import Counter, defaultdict
from math import inf
from unittest.mock import patch

from bench import made_up, stand_ins
from bench.control_plane import Meter
from hypersum.node.pool import MOST_IDLE
from hypersum.plan.bands import Shape
from hypersum.protocol.messages import FoundCatalog, Join
from tests.simulation.loop import DAY, simulate

NODES, ROUNDS = 2000, (163, 1381, 2762)  # Files, as on the real machines.
READ_S = 0.02
STRIDE, every_mark = Shape().sample_stride, made_up.marks


def marks(lo, hi, cells):
    """A small leaf has a sample only by chance."""
    return every_mark(lo, hi, cells) if random.random() * STRIDE < cells else []


class Fleet(stand_ins.Fleet):
    def reset(self):
        self.tasks, self.reads, self.handshakes, self.peers = 0, Counter(), Counter(), defaultdict(dict)

    async def _add(self, node, order):
        self.tasks += 1
        holders, peers = {one.ref.holders[0] for one in order.inputs}, self.peers[node.id]
        self.reads[node.id] += len(holders)
        for holder in holders:
            self.handshakes[node.id] += not peers.pop(holder, False)
            peers[holder] = True
            if len(peers) > MOST_IDLE:
                del peers[next(iter(peers))]
        await asyncio.sleep(READ_S * len(holders) * random.uniform(0.5, 1.5))
        return await super()._add(node, order)


async def measure(meter):
    await (fleet := Fleet(meter, NODES)).elect()
    await asyncio.gather(*(fleet.ask(worker, Join(worker, True)) for worker in fleet.workers))
    await fleet.ask(fleet.workers[0], FoundCatalog())
    await asyncio.sleep(20)
    for files in ROUNDS:
        with patch("hypersum.control.rounds.scheduler.Rounds._consider", return_value=False):
            await asyncio.gather(*(fleet.upload(made_up.FILE_PACKETS, n % 24) for n in range(files)))
        fleet.reset()
        meter.reset()
        with patch("hypersum.control.rounds.priority.STEP_RECEIPTS", files):
            while fleet.coordinator.index.day(DAY).is_behind:
                await asyncio.sleep(0.5)
        lead = max((worker.address for worker in fleet.workers), key=meter.cpu_s.__getitem__)
        print(
            f"{files:,} files: {fleet.tasks:,} attempts on {len(fleet.reads):,} workers, "
            f"{fleet.reads.total():,} reads (one node's most {max(fleet.reads.values()):,}), "
            f"{fleet.handshakes.total():,} handshakes (most {max(fleet.handshakes.values()):,}). "
            f"The busiest lead took {meter.cpu_s[lead]:.1f} s, and {meter.stall_s[lead]:.2f} in one turn",
            flush=True,
        )


if __name__ == "__main__":
    logging.disable(logging.INFO)
    gc.disable()
    with (
        patch.multiple(made_up, LEAF_CELLS_A_PACKET=0.008, marks=marks),
        patch.multiple(stand_ins, MANY_LEAVES=inf, marks=marks),
    ):
        simulate(measure(meter := Meter()), 0, meter)
