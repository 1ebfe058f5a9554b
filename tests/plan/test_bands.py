"""Bands stay even, and tiles stay with their teams."""

import random
import time
from itertools import pairwise

import pytest

from hypersum.matrix.keys import FIRST, LAST
from hypersum.matrix.summary import merge as merge_summaries
from hypersum.periods import WHOLE_DAY
from hypersum.plan import bands
from hypersum.plan.bands import Plan, Shape, Worker
from hypersum.plan.cuts import overlapping
from hypersum.plan.manifest import Page, Part, Period, TileEntry
from hypersum.plan.pages import band_page
from hypersum.plan.stored import LeafEntry, Ref
from hypersum.plan.task import Result
from hypersum.plan.tiling import Tiling
from hypersum.plan.tree import levels


def plan_bands(leaves, workers, shape, tiles=(), starts=(FIRST,), merge=False):
    """Return a round's bands as their leads see them, on a day of these tiles."""
    part, by_id = Part(Ref("day/pages", ("0",), 0, 1), b""), {worker.id: worker for worker in workers}
    runs = (overlapping(tiles, lo, hi) for lo, hi in pairwise([*starts, LAST]))
    pages = tuple(band_page(Page(merge_summaries([]), run), part) for run in runs if run)
    plan = Plan({WHOLE_DAY: Period(0, 0, 0, bands=pages)}, leaves, workers, shape, merge=merge)
    planned = plan.bands(plan.kept_starts() or plan.new_starts(tiles), "day", "1")
    return [
        band.with_tiles(dict.fromkeys(band.pages, ()) | {WHOLE_DAY: tiles}, by_id.get) for band in planned
    ]


def test_leaves_of_one_size_do_not_all_offer_the_same_quantiles(monkeypatch):
    monkeypatch.setattr(bands, "MAX_SAMPLES", 2100)  # One sample in 16.
    rng, ref = random.Random(1), Ref("day/leaf", ("0",), 0, 1)
    leaves = [
        LeafEntry(0, ref, 0, tuple(sorted(b"\x01" + rng.randbytes(8) for _ in range(64)))) for _ in range(500)
    ]
    workers = [Worker(str(number), 1) for number in range(320)]
    planned = plan_bands(leaves=leaves, workers=workers, shape=Shape())
    shares = [sum(len(leaf.samples) for leaf in band.leaves) for band in planned]
    assert (len(shares), sum(shares)) == (19, 500 * 64)
    assert max(shares) < 1.25 * 500 * 64 / 19


def test_a_leaf_with_very_many_samples_does_not_hold_up_its_lead():
    samples = tuple(b"\x01" + at.to_bytes(4) for at in range(60_000))
    leaves = [LeafEntry(0, Ref("day/leaf", ("0",), 0, 1), len(samples), samples)]
    [band] = plan_bands(leaves=leaves, workers=[Worker("0", 1)], shape=Shape())
    began_s = time.thread_time()
    assert band.leaves == leaves
    assert time.thread_time() - began_s < 1


def _bands_after(new_cells, made=(31, 33, 32), down=(), merge=False):
    """Plan a round on a day whose tiles were made by three teams, with new cells in its first tile."""
    workers = [Worker(str(number), int(number not in down)) for number in range(24)]
    makers = [str(8 * team + 8 * at // count) for team, count in enumerate(made) for at in range(count)]
    cuts = [FIRST, *(bytes([1, at]) for at in range(1, len(makers))), LAST]
    layers = [(Ref("day/tile", (maker,), 0, 4_000_000), Ref("day/more", (maker,), 0, 9)) for maker in makers]
    tiles = tuple(
        TileEntry(lo, hi, base, 1_000_000, (addition,))
        for (lo, hi), (base, addition) in zip(pairwise(cuts), layers, strict=True)
    )
    samples = tuple(b"\x01\x00" + at.to_bytes(2) for at in range(new_cells // Shape().sample_stride))
    leaves = [LeafEntry(0, Ref("day/leaf", ("0",), 0, 1), new_cells, samples)]
    starts = FIRST, cuts[made[0]], cuts[made[0] + made[1]]
    shape = Shape(fan_in=16)
    return plan_bands(leaves, workers, shape, tiles, starts, merge=merge)


def _stay_home(planned):
    return all(tile.ref.holders[0] in band.seats for band in planned for tile in band.old[WHOLE_DAY])


@pytest.mark.parametrize("merge", [False, True])
def test_tiles_stay_with_their_team_while_the_bands_are_near_even(merge):
    planned = _bands_after(500_000, down=(0, 1, 2, 10), merge=merge)
    assert _stay_home(planned)
    assert [len(band.team) for band in planned] == [5, 7, 8]


def test_other_teams_make_the_tiles_of_a_burst_and_the_bands_stay():
    planned = _bands_after(20_000_000)
    assert _stay_home(planned)
    assert [len(band.helpers) for band in planned] == [16, 0, 0]
    helpers = {worker.id for worker in planned[0].helpers}
    assert {cut.near[0] for cut in _day_cuts(planned[0]) if not cut.kept} == helpers


@pytest.mark.parametrize(("cells", "merge", "count"), [(10**6, 0, 1), (10**6, 1, 3), (10**7, 0, 3)])
def test_only_its_own_work_has_a_close_cut_more_bands(cells, merge, count):
    cuts = [FIRST, *(bytes([1, at]) for at in range(1, 12)), LAST]
    tiles = tuple(TileEntry(*ends, Ref("day/tile", ("0",), 0, 4 * 10**6), 10**6) for ends in pairwise(cuts))
    samples = tuple(bytes([1, at % 12]) + at.to_bytes(2) for at in range(cells // Shape().sample_stride))
    leaves = [LeafEntry(0, Ref("day/leaf", ("0",), 0, 1), cells, samples)]
    workers = [Worker(str(number), 1) for number in range(24)]
    assert len(plan_bands(leaves, workers, Shape(fan_in=16), tiles, merge=merge)) == count


def _day_cuts(band):
    marks = [(key, band.shape.sample_stride) for key, _ in band.samples]
    return Tiling(band, WHOLE_DAY, marks).cuts()


def test_only_a_background_round_moves_the_bands_for_good_and_then_their_tiles():
    assert _stay_home(_bands_after(1_000_000, made=(48, 24, 24)))
    planned = _bands_after(1_000_000, made=(48, 24, 24), merge=True)
    assert [len(band.old[WHOLE_DAY]) for band in planned] == pytest.approx([32] * 3, abs=1)
    moved = [task for task in _last_level(planned[1]) if task.period == WHOLE_DAY and not task.kept]
    assert {task.near[0] for task in moved} <= set(planned[1].seats)
    assert any(task.old[0].ref.holders[0] in planned[0].seats for task in moved)


def test_a_tile_that_changes_band_is_added_to_on_its_own_node_until_it_is_moved():
    planned = _bands_after(1_000_000, made=(48, 24, 24), merge=True)
    tasks = [task for band in planned for task in _last_level(band) if task.kept]
    assert [task.near for task in tasks] == [task.old[0].ref.holders for task in tasks]
    assert any(task.near[0] not in band.seats for band in planned for task in _last_level(band))


def _last_level(band):
    results = {}
    for tasks in levels(band, results):
        results |= {task.id: Result() for task in tasks}
    return tasks


def test_the_tiles_of_a_team_that_is_down_go_to_the_others():
    planned = _bands_after(100_000, down=range(8, 16))
    assert [band.lo for band in planned] == [band.lo for band in _bands_after(100_000)]
    assert [worker.id for worker in planned[1].team] == ["5", "6", "7", "16", "17"]


def test_a_worker_gathers_the_leaves_of_one_team_only():
    rng, workers = random.Random(2), [Worker(str(number), 1) for number in range(1024)]
    leaves = [
        LeafEntry(
            hour % 3,
            Ref(f"day/leaf{hour}", (rng.choice(workers).id,), 0, 1),
            0,
            tuple(sorted(b"\x01" + rng.randbytes(8) for _ in range(8))),
        )
        for hour in range(1500)
    ]
    band = plan_bands(leaves=leaves, workers=workers, shape=Shape())[7]
    tasks = next(levels(band, {}))
    assert {piece.ref for task in tasks for piece in task.stored} == {leaf.ref for leaf in leaves}
    for task in tasks:
        assert {int(piece.ref.holders[0]) // 32 for piece in task.stored} == {int(task.near[0]) % 32}


def test_a_band_of_ipv6_tiles_has_a_quarter_of_the_cells():
    cuts = [FIRST, *(bytes([1, at]) for at in range(1, 80)), *(bytes([2, at]) for at in range(20)), LAST]
    tiles = tuple(
        TileEntry(lo, hi, Ref("day/tile", ("gone",), 0, (16 if lo >= b"\x02" else 4) * 1_200_000), 1_200_000)
        for lo, hi in pairwise(cuts)
    )
    leaves = [LeafEntry(0, Ref("day/leaf", ("0",), 0, 1), 1, ())]
    workers = [Worker(str(number), 1) for number in range(32)]
    planned = plan_bands(tiles=tiles, leaves=leaves, workers=workers, shape=Shape(fan_in=8))
    assert [len(band.old[WHOLE_DAY]) for band in planned] == [40, 40, 10, 10]
