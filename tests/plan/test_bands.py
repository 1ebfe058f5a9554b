"""Bands stay even, and tiles stay with their teams."""

import random
from itertools import pairwise

from hypersum.matrix.keys import FIRST, LAST
from hypersum.matrix.summary import merge
from hypersum.periods import WHOLE_DAY
from hypersum.plan import bands
from hypersum.plan.bands import Shape, Worker, plan_bands
from hypersum.plan.manifest import Page, TileEntry
from hypersum.plan.receipt import LeafEntry, Ref
from hypersum.plan.task import Result
from hypersum.plan.tree import levels


def test_leaves_of_one_size_do_not_all_offer_the_same_quantiles(monkeypatch):
    monkeypatch.setattr(bands, "MAX_SAMPLES", 2100)  # One sample in 16.
    rng, ref = random.Random(1), Ref("day/leaf", ("0",), 0, 1)
    leaves = [
        LeafEntry(0, ref, 0, tuple(sorted(b"\x01" + rng.randbytes(8) for _ in range(64)))) for _ in range(500)
    ]
    workers = [Worker(str(number), 1) for number in range(320)]
    planned = plan_bands(day="day", round_id="1", old={}, leaves=leaves, workers=workers, shape=Shape())
    shares = [sum(len(leaf.samples) for leaf in band.leaves) for band in planned]
    assert (len(shares), sum(shares)) == (10, 500 * 64)
    assert max(shares) < 1.25 * 500 * 64 / 10


def _bands_after(new_cells, made=(9, 11, 10), down=()):
    """Plan a round on a day whose tiles were made by three teams, with new cells in its first tile."""
    workers = [Worker(str(number), int(number not in down)) for number in range(96)]
    makers = [str(32 * team + at) for team, count in enumerate(made) for at in range(count)]
    cuts = [FIRST, *(bytes([1, at]) for at in range(1, len(makers))), LAST]
    tiles = tuple(
        TileEntry(lo, hi, Ref("day/tile", (maker,), 0, 1), 1_000_000)
        for (lo, hi), maker in zip(pairwise(cuts), makers, strict=True)
    )
    samples = tuple(b"\x01\x00" + at.to_bytes(2) for at in range(new_cells // Shape().sample_stride))
    leaves = [LeafEntry(0, Ref("day/leaf", ("0",), 0, 1), new_cells, samples)]
    old = {WHOLE_DAY: Page(merge([]), tiles, (FIRST, cuts[made[0]], cuts[made[0] + made[1]]))}
    return plan_bands(day="day", round_id="1", old=old, leaves=leaves, workers=workers, shape=Shape())


def _stay_home(planned):
    return all(
        int(tile.ref.holders[0]) // 32 == int(band.team[0].id) // 32
        for band in planned
        for tile in band.old[WHOLE_DAY]
    )


def test_tiles_stay_with_their_team_while_the_bands_are_near_even():
    planned = _bands_after(500_000, down=(0, 1, 2, 40))
    assert _stay_home(planned)
    assert [len(band.team) for band in planned] == [29, 31, 32]


def test_a_band_that_outgrows_its_share_is_cut_again():
    assert not _stay_home(_bands_after(20_000_000))


def test_a_tile_that_changes_band_is_kept_and_added_to_on_its_own_node():
    planned = _bands_after(20_000_000)
    tasks = [task for band in planned for task in _last_level(band) if task.kept]
    assert [task.near for task in tasks] == [task.old[0].ref.holders for task in tasks]
    assert sum(len(task.old) for task in tasks) == 29  # All but the swamped one.


def _last_level(band):
    results = {}
    for tasks in levels(band, results):
        results |= {task.id: Result() for task in tasks}
    return tasks


def test_the_tiles_of_a_team_that_is_down_go_to_the_others():
    planned = _bands_after(100_000, down=range(32, 64))
    assert [(band.lo, band.hi) for band in planned] == [(FIRST, planned[0].hi), (planned[0].hi, LAST)]
    assert [band.team[0].id for band in planned] == ["0", "64"]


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
    band = plan_bands(day="day", round_id="1", old={}, leaves=leaves, workers=workers, shape=Shape())[7]
    tasks = next(levels(band, {}))
    assert {piece.ref for task in tasks for piece in task.stored} == {leaf.ref for leaf in leaves}
    for task in tasks:
        assert {int(piece.ref.holders[0]) // 32 for piece in task.stored} == {int(task.near[0]) % 32}


def test_a_band_of_ipv6_tiles_has_a_quarter_of_the_cells():
    cuts = [FIRST, *(bytes([1, at]) for at in range(1, 80)), *(bytes([2, at]) for at in range(20)), LAST]
    tiles = tuple(
        TileEntry(lo, hi, Ref("day/tile", ("gone",), 0, (17 if lo >= b"\x02" else 4) * 1_200_000), 1_200_000)
        for lo, hi in pairwise(cuts)
    )
    leaves, old = [LeafEntry(0, Ref("day/leaf", ("0",), 0, 1), 1, ())], {WHOLE_DAY: Page(merge([]), tiles)}
    workers = [Worker(str(number), 1) for number in range(128)]
    planned = plan_bands(day="day", round_id="1", old=old, leaves=leaves, workers=workers, shape=Shape())
    assert [len(band.old[WHOLE_DAY]) for band in planned] == [40, 40, 10, 10]
