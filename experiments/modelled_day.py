"""A full day's rounds on virtual time: the real planner, leads and schedules, with modelled workers.

    python -m experiments.modelled_day WORKERS links|table STEP...

A step is a number of files, with `!` if somebody awaits it or `b` in a backlog, or else `close` or `scan`.
Each row stands for SCALE real ones, and is one integer. A worker has one core, which it also needs for each
byte that it moves. The costs are those of journal/table-steps.md. Disks, the coordinator and uploads aren't
modelled, so the seconds compare plans and predict no run.
"""

import asyncio
import gc
import random
import sys
from collections import Counter, defaultdict
from itertools import count, pairwise
from math import log2
from unittest.mock import patch

import numpy as np
from msgspec.structs import replace

from hypersum.capture.census import Kind
from hypersum.generate import traffic
from hypersum.generate.laws import DESTINATIONS, LINKS, MEAN_BURST, SOURCES, scramble
from hypersum.matrix.keys import ALL_SECTIONS, LAST
from hypersum.matrix.summary import SectionSummary, Summary
from hypersum.periods import WHOLE_DAY
from hypersum.plan import schedule
from hypersum.plan.bands import Shape, Worker
from hypersum.plan.cuts import thin
from hypersum.plan.manifest import TileEntry
from hypersum.plan.merging import HARD, layers_kept
from hypersum.plan.own_sums import groups_to_sum, order_of, sum_of
from hypersum.plan.pages import read_tiles
from hypersum.plan.stored import LeafEntry, Ref
from hypersum.plan.task import Result, ranges_of
from hypersum.work.adding import _joined, _steps
from hypersum.work.band import lead
from hypersum.work.batching import Batching
from hypersum.work.round import Round
from tests.simulation import loop

SCALE, PIECE_PACKETS, BLOCK = 1000, 300_000, 8
SHAPE = Shape(tile_cells=2_000_000 // SCALE)
WORDS = np.array([section.words for section in ALL_SECTIONS])
SENT_NS, RECEIVED_NS, CALL_S = 5, 6, 0.0005
ADDED_NS = {Kind.TABLE: 55, Kind.PACKETS: 26}  # For each word of a key.
DECODED_NS = {Kind.TABLE: 40, Kind.PACKETS: 10}  # For each row.
U = np.uint64


def key_of(row):
    return bytes([(row := int(row)) >> 59]) + (row % 2**59).to_bytes(8)


def within(rows, lo, hi):
    ends = [
        U(2**64 - 1 if key == LAST else int.from_bytes(key[:1]) << 59 | int.from_bytes(key[1:]))
        for key in (lo, hi)
    ]
    return rows[slice(*rows.searchsorted(ends))]


def unique(rows):
    rows = np.sort(rows)
    return rows[np.append(True, rows[1:] != rows[:-1])] if len(rows) else rows


def words(rows):
    return WORDS[rows >> 59]


def rows_of(kind, stretch, tap, draw):
    """Return a piece's leaf. A link's rank is divided by SCALE, so each is as busy as a real one."""
    sizes = [len(numbers) / SCALE for numbers in stretch.kinds]
    flows, scans = (draw.poisson(n) for n in (sum(sizes[2:7]) / MEAN_BURST, sizes[0]))
    links = LINKS.ranks(draw.random(flows)) // SCALE
    src, dst = (
        law.ranks((scramble(links + U(salt)) >> 11).view(np.int64) / 2**53)
        for law, salt in ((SOURCES, 2**50), (DESTINATIONS, 2**51))
    )
    six = np.append(scramble(links + U(9)) % 17 == 0, np.zeros(scans, bool)).astype(U)
    src = np.append(src, np.full(scans, 2**40 + stretch.second_scanner, U))
    dst = np.append(dst, draw.integers(2**40, size=scans, dtype=U))
    a, b, minute = scramble(src + U(1)) >> 40, scramble(dst + U(2)) >> 40, stretch.start_us // 60_000_000
    first, detail = (10, tap << 5 | stretch.hour) if kind is Kind.TABLE else (1, 0)
    parts = [(first + six) << 59 | a << 35 | b << 11, (first + 2 + six) << 59 | b << 35 | a << 11]
    parts = [part | detail for part in parts]
    if kind is Kind.TABLE:
        parts.append((15 + six) << 59 | scramble(dst // SCALE) >> 24 << 19 | tap << 11 | minute)
    return unique(np.concatenate(parts))


class Model:
    """It is also the `Site` of the coordinator and the leads."""

    def __init__(self, count_, kind):
        self.kind, self.blobs, self.names, self.periods = kind, {}, count(), {}
        self.workers = [Worker(f"w{at:04}", 1) for at in range(count_)]
        self.draw = np.random.default_rng(0)
        self.slowness = {one.id: self.draw.lognormal(0, 0.12) for one in self.workers}
        self.cores, self.busy, self.totals = defaultdict(asyncio.Lock), Counter(), Counter()
        self.has_indexes, self.blocks = False, {}

    async def save(self, blob, data, *, durable):
        self.blobs[blob] = data
        return Ref(blob, ("w0000",), 0, len(data))

    async def part(self, part):
        return self.blobs[part.ref.blob][part.ref.offset :][: part.ref.size]

    async def compute(self, function):
        return function()

    def size(self, rows):
        return int((5 if self.kind is Kind.TABLE else 4) * len(rows) + 3 * (words(rows) > 2).sum() * 4)

    def keep(self, rows, worker, name="t"):
        self.blobs[blob := f"day/{name}.{next(self.names)}"] = rows
        return Ref(blob, (worker,), 0, self.size(rows) + 1)

    def leaves(self, file):
        for whole in file.stretches:
            for start in range(0, whole.packets, PIECE_PACKETS):
                stretch = whole.cut(start, min(start + PIECE_PACKETS, whole.packets))
                if len(rows := rows_of(self.kind, stretch, int(file.tap[3:]), self.draw)):
                    keys = np.repeat(rows, words(rows))[
                        random.randrange(stride := SHAPE.sample_stride) :: stride
                    ]
                    ref = self.keep(rows, random.choice(self.workers).id, "leaf")
                    hour = -1 if self.kind is Kind.TABLE else stretch.hour
                    yield LeafEntry(hour, ref, len(rows), tuple(map(key_of, keys)), self.kind)

    async def spend(self, worker, seconds):
        self.busy[worker] += (seconds := seconds * self.slowness[worker])
        await asyncio.sleep(seconds)

    async def work(self, worker, seconds):
        async with self.cores[worker]:
            await self.spend(worker, seconds)

    async def move(self, source, target, size):
        """A byte takes its time on both cores, but doesn't queue behind a task."""
        if source != target:
            self.totals["moved GB"] += size * SCALE / 1e9
            for worker, each_ns in (source, SENT_NS), (target, RECEIVED_NS):
                self.busy[worker] += (seconds := CALL_S + size * SCALE * each_ns / 1e9)
                self.debts[worker] += seconds
            await self.pay(target)

    async def pay(self, worker):
        async with self.cores[worker]:
            await asyncio.sleep(self.debts.pop(worker, 0))

    async def fetch(self, worker, refs, lo, hi):
        found, sizes = [within(self.blobs[ref.blob], lo, hi) for ref in refs], Counter()
        for ref, rows in zip(refs, found, strict=True):
            # A slice takes whole blocks.
            extra = min(len(self.blobs[ref.blob]) - len(rows), self.blocks.get(ref.blob, BLOCK))
            sizes[ref.holders[0]] += (self.size(rows) + 5 * extra) * (2 if "leaf" in ref.blob else 1)
            self.debts[worker] += (seconds := extra * SCALE * DECODED_NS[self.kind] / 1e9)
            self.busy[worker] += seconds
        await asyncio.gather(*(self.move(holder, worker, size) for holder, size in sizes.items()))
        return found

    async def add(self, worker, inputs):
        rows = np.concatenate([np.empty(0, U), *inputs])
        each_ns = ADDED_NS[self.kind] + 1.5 * log2(len(inputs) + 1)
        self.totals["added G rows"] += len(rows) * SCALE / 1e9
        await self.work(worker, 3e-5 * len(inputs) + words(rows).sum() * SCALE * each_ns / 1e9)
        return unique(rows)

    async def store(self, worker, rows, round_id):
        self.totals["stored GB"] += (size := self.size(rows)) * SCALE / 1e9
        near = (self.workers[(int(worker[1:]) + step) % len(self.workers)].id for step in (1, 2))
        await asyncio.gather(*(self.move(worker, other, size) for other in near))
        return self.keep(rows, worker, round_id)

    @staticmethod
    def summary(rows):
        pairs = zip(*np.unique(rows >> 59, return_counts=True), strict=True)
        return Summary({ALL_SECTIONS[at]: SectionSummary.bare(int(n), int(n), 0) for at, n in pairs})

    async def write(self, worker, order, new):
        old = await self.fetch(worker, [ref for tile in order.old for ref in tile.refs], order.lo, order.hi)
        rows = await self.add(worker, [*old, *new])
        keys = [order.lo, *map(key_of, rows[order.tile_cells :: order.tile_cells]), order.hi]
        parts, tiles = [within(rows, *ends) for ends in pairwise(keys)], []
        for (lo, hi), own in zip(pairwise(keys), parts, strict=True):
            ref = await self.store(worker, own, order.round_id) if order.final else self.keep(own, worker)
            if order.readers > 1:
                self.blocks[ref.blob] = min(BLOCK, max(0.5, ref.size / 128 / order.readers))
            tiles.append(TileEntry(lo, hi, ref, len(own)))
        marks = thin(((key_of(row), BLOCK * int(words(row))) for row in rows[::BLOCK]), order.sample_stride)
        return Result(tuple(tiles), tuple(map(self.summary, parts)) * order.final, tuple(marks))

    async def extend(self, worker, step, new):
        if not step.kept:
            return await self.write(worker, step, [new])
        [tile], [kept] = step.old, step.kept
        if (cells := tile.cells + len(new)) > step.tile_cells:
            return await self.write(
                worker, replace(step, tile_cells=min(step.tile_cells, cells // 2 + 1)), [new]
            )
        if len(new) and not (kept := min(kept, layers_kept(tile, self.size(new), HARD))):
            return await self.write(worker, step, [new])
        rows = np.concatenate([new, *(self.blobs[ref.blob] for ref in tile.refs)])
        if self.kind is Kind.PACKETS:
            each_ns = 60 if self.has_indexes else 4 + 2 * log2(len(tile.refs) + 1)
            await self.work(worker, words(new if self.has_indexes else rows).sum() * SCALE * each_ns / 1e9)
            rows = unique(rows)
        if merged := tile.refs[kept:]:
            new = await self.add(worker, [*await self.fetch(worker, merged, tile.lo, tile.hi), new])
        last = (await self.store(worker, new, step.round_id),) if len(new) else ()
        return Result(
            (replace(tile, additions=(*tile.additions[: kept - 1], *last), cells=len(rows)),),
            (self.summary(rows),),
        )

    async def perform(self, worker, orders):
        if len(orders) > 1 and not orders[0].final:
            return [
                result for [result] in await asyncio.gather(*(self.perform(worker, [one]) for one in orders))
            ]
        inputs = list(dict.fromkeys(one for order in orders for one in order.inputs))
        self.totals["calls"] += 1
        slices = [
            await self.fetch(worker, [one.ref for one in inputs if one.lo < hi and lo < one.hi], lo, hi)
            for lo, hi in ranges_of(orders)
        ]
        if len(orders) == 1 and not orders[0].kept:
            return [await self.write(worker, orders[0], slices[0])]
        new = np.concatenate([await self.add(worker, own) for own in slices])
        each = [
            [self.extend(worker, step, within(new, step.lo, step.hi)) for step in _steps(o)] for o in orders
        ]
        return list(map(_joined, await asyncio.gather(*(asyncio.gather(*own) for own in each))))

    async def round(self, name, files, *, merge):
        self.busy, self.totals, self.debts = Counter(), Counter(), Counter()
        leaves = [leaf for file in files for leaf in self.leaves(file)]
        round_ = Round(self, day="day", round_id=str(next(self.names)), shape=SHAPE)
        rows, groups = sum(leaf.cells for leaf in leaves), groups_to_sum(leaves, len(self.workers), SHAPE)

        async def own_sum(group):
            [result] = await self.perform(group[0].ref.holders[0], [order_of(group, "day", round_.id, SHAPE)])
            return sum_of(group, result)

        summed = {id(leaf) for group in groups for leaf in group}
        leaves = [leaf for leaf in leaves if id(leaf) not in summed] + await asyncio.gather(
            *map(own_sum, groups)
        )
        round_.note("summed")

        def run(band):
            return lead(
                self,
                replace(band, kind=self.kind, in_backlog=name.endswith("b")),
                Batching(self.perform),
                worker_of=lambda id_: Worker(id_, 1),
            )

        self.periods = await round_.add_leaves(self.periods, leaves, self.workers, run, merge=merge)
        busy, bands = sorted(self.busy[one.id] for one in self.workers), round_.bands
        tasks = sum(level.tasks for band in bands for level in band.levels)
        print(
            f"{name:>7}: {round_.timeline['added']:5.1f} s;",
            f"a worker's CPU {np.mean(busy):4.1f}, at most {busy[-1]:4.1f};",
            f"{rows * SCALE / 1e9:.2f} G rows, {len(leaves)} inputs, {tasks} tasks,",
            f"{sum(band.attempts for band in bands) - tasks} more attempts;",
            ", ".join(f"{what} {total:.0f}" for what, total in self.totals.items()),
            {step: round(float(at_s), 1) for step, at_s in round_.timeline.items() if step[0] in "sl"},
        )
        if "-v" in sys.argv:
            for number, band in enumerate(bands):
                team = self.workers[len(busy) * number // len(bands) : len(busy) * (number + 1) // len(bands)]
                own = [self.busy[one.id] for one in team]
                print(
                    f"{band.stored[WHOLE_DAY].lo[:3].hex():6} CPU {np.mean(own):.1f} to {max(own):.1f}",
                    "   ",
                    *(f"{x.tasks:4} tasks {x.weight // 1000:4}M {x.ended_s:5.1f} s |" for x in band.levels),
                )
        for blob in [blob for blob in self.blobs if blob.startswith(("day/t.", "day/leaf."))]:
            del self.blobs[blob]
        return round_.timeline["added"], np.mean(busy)


async def main(workers, kind, steps):
    model = Model(workers, Kind.TABLE if kind == "table" else Kind.PACKETS)
    day = traffic.Traffic("2026-01-05", min(60 * 10**9, 112_000_000 * workers))
    files, sums = sorted(traffic.plan_files(day), key=lambda file: file.stretches[-1].end_us), np.zeros(2)
    for step in steps:
        model.has_indexes = step in ("close", "scan")
        if model.has_indexes:
            shape = traffic.Late(day.file_packets, 5, scan=day.file_packets // 2 * (step == "scan"))
            own = list(traffic.late_files(day, [shape] * 40))
        else:
            own, files = files[: (size := int(step.rstrip("!b")))], files[size:]
        sums += await model.round(step, own, merge=step.isdigit())
    tiles = read_tiles(
        lambda part: model.blobs[part.ref.blob][part.ref.offset :][: part.ref.size], model.periods[WHOLE_DAY]
    )
    layers = sum(len(tile.refs) for tile in tiles) / len(tiles)
    print(
        f"The day has {len(tiles)} tiles of {layers:.1f} layers,",
        f"and {sum(t.size for t in tiles) * SCALE / 1e9:.1f} GB",
    )
    print(f"In all {sums[0]:.1f} s, and {sums[1]:.1f} s of each worker's CPU")


if __name__ == "__main__":
    random.seed(0)
    gc.disable()
    with (
        patch.object(loop, "END_S", 1e9),
        patch.object(schedule, "SLOW_S_EACH", schedule.SLOW_S_EACH * SCALE),
        patch.object(schedule, "PLACE_WEIGHT", schedule.PLACE_WEIGHT / SCALE),
        asyncio.Runner(loop_factory=loop.Loop) as runner,
    ):
        runner.run(main(int(sys.argv[1]), sys.argv[2], [word for word in sys.argv[3:] if word != "-v"]))
