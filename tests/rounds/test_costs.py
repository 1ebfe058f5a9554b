"""A small round's tasks, calls and bytes follow its new cells, and not the size of its day."""

import asyncio
import random

import pytest
from msgspec.structs import replace

from hypersum.matrix.keys import Section
from hypersum.periods import WHOLE_DAY
from hypersum.plan.bands import Worker
from hypersum.plan.pages import read_tiles
from hypersum.work.band import lead
from hypersum.work.batching import Batching
from hypersum.work.round import Round
from tests.rounds.memory import SHAPE, Day, Site


@pytest.mark.parametrize("packets", [20_000, 200_000])
def test_a_small_round_costs_the_same_on_a_small_day_and_a_large_one(packets, tmp_path, monkeypatch):
    (day := Day(folder=tmp_path)).add(packets, merge=False)
    leaves, read, original = [day.leaf(1, holder=holder) for holder in "abc"], [], Site.slice
    monkeypatch.setattr(
        Site, "slice", lambda site, ref, *keys: read.append(ref) or original(site, ref, *keys)
    )
    before, day.orders, day.calls = set(day.blobs), [], 0
    assert not day.run(day.plan(leaves))
    day.check()
    new = {blob: len(day.blobs[blob]) for blob in day.blobs.keys() - before}
    assert (
        2 <= sum(len(order.old) for order in day.orders) <= 2 * 3
    )  # A cell's tiles of the hour and the day.
    assert day.calls <= 2 + 3 * 2 and len(day.orders) <= 2 + 3 * 2  # Each band also gathers the leaves.
    assert len(read) == 2 * 3 and set(read) == {leaf.ref for leaf in leaves}
    assert not any(".partial" in blob for blob in new)
    assert sum(size for blob, size in new.items() if ".tile" in blob) < 1000


def test_each_owner_gets_one_call_though_its_tiles_that_gain_are_no_neighbours():
    (day := Day()).add(200_000, merge=False)
    day.orders, day.calls = [], 0
    day.add(30, merge=False)
    assert day.calls <= 2 + 6 < len(day.orders) / 4
    day.check()


def test_a_worker_gets_a_call_for_each_of_its_cores():
    (day := Day()).add(200_000, merge=False)
    day.calls = 0
    assert not day.run(day.plan([day.leaf(5000)]), lambda *_: Batching(day.send, lambda _: 3))
    assert 6 * 3 <= day.calls < 6 * 4
    day.check()


@pytest.mark.parametrize("seed", range(3))
def test_top_lists_stay_exact_though_most_tiles_are_not_asked(seed):
    (day := Day(seed)).add(30_000, merge=False)
    draw, day.orders = random.Random(seed), []
    for _ in range(12):
        day.add(draw.choice([1, 5, 100]), merge=draw.random() < 0.3, row=draw.randrange(1, 4100))
        day.check()
    assert sum(len(order.old) for order in day.orders) < 12 * len(day.tiles) / 2


def test_floors_never_fall_when_the_bands_are_cut_again():
    def floors_of_a_round():
        day.orders.clear()
        day.add(300, merge=False)
        return [order.floors[Section.SRC4][0] for order in day.orders if order.final]

    (day := Day()).add(20_000, merge=True)
    before, starts = floors_of_a_round(), day.starts
    day.orders.clear()
    day.add(30_000, merge=True, row=3000)
    during = [order.floors[Section.SRC4][0] for order in day.orders if order.final]
    assert day.starts != starts and 0 < min(before) <= min(during) <= min(floors_of_a_round())
    day.check()


def test_a_late_file_rewrites_no_tile_of_an_hour_that_ended_under_other_bands():
    async def add(packets, hour, row=None):
        round_, leaf = Round(site, day="day", round_id="1", shape=SHAPE), day.leaf(packets, row=row)
        workers, leaves = [Worker(name, 1) for name in "abcdef"], [replace(leaf, epoch_hour=hour)]
        day.periods = await round_.add_leaves(
            day.periods, leaves, workers, lambda band: lead(site, band, Batching(day.send)), merge=True
        )
        return [tile.ref for tile in read_tiles(day.part, day.periods[0])]

    site = Site((day := Day()).blobs, "a")
    before = asyncio.run(add(20_000, 0))
    asyncio.run(add(30_000, 1, row=3000))
    assert day.periods[0].ranges() != day.periods[WHOLE_DAY].ranges()
    assert asyncio.run(add(20, 0)) == before
    assert [period.packets for period in day.periods.values()] == [20_020, 30_000, 50_020]
