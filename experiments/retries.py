"""A day's cells when attempts are duplicated and workers pause in mid-merge, beside adding in place.

    python -m experiments.retries [PACKETS [MACHINES [JOBS]]]

The real planner, scheduler and tasks add a whole day. A paused worker has read and added its inputs, and
stores its result only after others have been given its task. The naive variant suffers the same, but each
attempt adds a leaf to one shared matrix. journal/retries.md has the result.
"""

import asyncio
import random
import sys
from collections import Counter
from collections.abc import Sequence

import numpy as np

from experiments.memory_rounds import SHAPE, Contents, Counted, Memory, add_files, ingest
from hypersum.cli.common import print_table
from hypersum.generate.traffic import Traffic, plan_files
from hypersum.matrix.add import add_tiles
from hypersum.matrix.keys import FIRST, LAST
from hypersum.matrix.tile import decode
from hypersum.periods import WHOLE_DAY
from hypersum.work.adding import perform
from hypersum.work.band import drive

PAUSE_S, NAIVE_TIMEOUT_S = 6.0, 1.0
TROUBLES = {"none": (0, 0), "30% duplicated": (0.3, 0), "10% paused": (0, 0.1), "both": (0.3, 0.1)}


class Trouble:
    def __init__(self, duplicated: float, paused: float) -> None:
        self._shares, self._random = (duplicated, paused), random.Random(0)
        self.tally, self.attempts = Counter[str](), list[asyncio.Task]()

    def start(self, attempt) -> asyncio.Task:
        """Run `attempt(pause_s)`, perhaps twice. Nothing stops it, as nothing can reach a paused worker."""
        copies = 1 + (self._random.random() < self._shares[0])
        pauses = [PAUSE_S * (self._random.random() < self._shares[1]) for _ in range(copies)]
        self.tally.update(attempts=copies, paused=sum(map(bool, pauses)))
        self.attempts += (started := [asyncio.create_task(attempt(pause_s)) for pause_s in pauses])

        async def first():
            done, _ = await asyncio.wait(started, return_when=asyncio.FIRST_COMPLETED)
            return done.pop().result()

        return asyncio.create_task(first())


class Pausing(Memory):
    def __init__(self, site: Memory, pause_s: float) -> None:
        self.blobs, self._pause_s = site.blobs, pause_s

    async def compute(self, function):
        result = await asyncio.to_thread(function)
        await asyncio.sleep(self._pause_s)
        return result


async def planned(site: Memory, receipts: Sequence[Counted], trouble: Trouble, machines: int) -> list[bytes]:
    def dispatch(_, order):
        return trouble.start(lambda pause_s: perform(Pausing(site, pause_s), order))

    contents = await add_files(Contents(), receipts, machines, lambda band: drive(band, dispatch, frozenset))
    await asyncio.gather(*trouble.attempts)  # The late ones must have had their chance to do harm.
    return [site.blobs[tile.ref.blob] for tile in contents.pages[WHOLE_DAY].tiles]


async def in_place(site: Memory, receipts: Sequence[Counted], trouble: Trouble, _: int) -> list[bytes]:
    added: list[bytes] = []

    async def add(leaf: bytes) -> None:
        async def attempt(pause_s: float) -> None:
            await asyncio.sleep(pause_s)
            added.append(leaf)

        while not (await asyncio.wait([trouble.start(attempt)], timeout=NAIVE_TIMEOUT_S))[0]:
            pass

    await asyncio.gather(*(add(site.blobs[leaf.ref.blob]) for r in receipts for leaf in r.leaves))
    await asyncio.gather(*trouble.attempts)
    return [tile.data for tile in add_tiles(added, FIRST, LAST, max_cells=SHAPE.tile_cells, summarize=False)]


def by_source(tiles: list[bytes]) -> tuple[np.ndarray, np.ndarray]:
    """Return the words of all keys, and the counts."""
    chunks = [cells for tile in tiles for cells in decode(tile) if not cells.section.by_destination]
    return np.concatenate([c.keys.ravel() for c in chunks]), np.concatenate([c.counts for c in chunks])


if __name__ == "__main__":
    given = [int(float(word)) for word in sys.argv[1:]]
    packets, machines, jobs = given + [3 * 10**8, 5, 4][len(given) :]
    site, traffic, rows, right = Memory(), Traffic("2027-01-04", packets), [], None
    receipts = ingest(site, traffic, plan_files(traffic), jobs)
    for variant in planned, in_place:
        for name, shares in TROUBLES.items():
            keys, counts = by_source(
                asyncio.run(variant(site, receipts, trouble := Trouble(*shares), machines))
            )
            right_keys, right_counts = right = right or (keys, counts)
            wrong = int((counts != right_counts).sum()) if np.array_equal(keys, right_keys) else len(counts)
            tally = trouble.tally["attempts"], trouble.tally["paused"]
            rows.append([variant.__name__, name, *tally, int(counts.sum()), len(counts), wrong])
    print_table(["variant", "trouble", "attempts", "paused", "packets", "cells", "wrong cells"], rows)
