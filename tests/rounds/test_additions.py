"""A round stores only what is new, and merging keeps the additions few without a close paying for it."""

import pytest

from hypersum.plan.merging import HARD, PACE, SOFT
from hypersum.plan.task import ranges_of
from hypersum.work.batching import Batching
from tests.rounds.memory import SHAPE, Day
from tests.support.rounds.additions import old_layers_read


def test_a_late_file_writes_in_proportion_to_itself_and_shares_the_rest():
    whole = (day := Day()).add(60_000, merge=False)
    before = day.tiles
    assert day.add(600, merge=False) < whole / 10
    assert [tile.ref for tile in day.tiles] == [tile.ref for tile in before]
    before = day.tiles
    assert day.add(1, merge=False) < 400
    assert sum(old != new for old, new in zip(before, day.tiles, strict=True)) == 1
    day.check()


@pytest.mark.parametrize("seed", range(2))
def test_a_steady_day_writes_at_a_level_rate_and_leaves_room_for_a_close(seed):
    new = (day := Day(seed)).add(20_000, merge=True) / 20
    written = [day.add(1000, merge=True) for _ in range(60)]
    day.check()
    assert sum(written[40:]) < 1.3 * sum(written[20:40]) and sum(written) < 60 * PACE * new
    assert max(len(tile.additions) for tile in day.tiles) <= SOFT.additions + 2
    before = {ref for tile in day.tiles if tile.cells > SHAPE.tile_cells / 4 for ref in tile.refs}
    day.add(2000, merge=False)
    assert before <= {ref for tile in day.tiles for ref in tile.refs}
    day.check()


def test_closes_alone_stay_within_the_hard_limits():
    (day := Day()).add(20_000, merge=False)
    for packets in [200] * 15 + [5000] * 15:
        day.add(packets, merge=False)
        assert all(tile.size <= (1 + HARD.share) * tile.ref.size for tile in day.tiles)
        assert all(len(tile.additions) <= HARD.additions for tile in day.tiles)
    day.check()


def test_a_scanner_in_a_close_rewrites_only_the_tile_that_it_lands_in():
    (day := Day()).add(60_000, merge=False)
    before = {tile.ref for tile in day.tiles}
    day.add(30_000, merge=False, row=3000)
    assert len(before - {tile.ref for tile in day.tiles}) == 1
    day.check()


def test_a_close_takes_as_many_calls_and_no_larger_tasks_however_large_the_day():
    calls = []
    for packets in 40_000, 200_000:
        (day := Day()).add(packets, merge=False)
        day.orders.clear()
        calls.append(-day.calls)
        day.add(2000, merge=False)
        calls[-1] += day.calls
        assert max(sum(tile.cells for tile in order.old) for order in day.orders) <= SHAPE.tile_cells
    assert calls[1] <= 2 * calls[0] and len(day.tiles) > 2 * calls[1]


@pytest.mark.parametrize("tasks", [1, 3, 6])
def test_a_merge_that_is_killed_leaves_the_day_as_it_was(tasks):
    class Killed(Exception):
        pass

    def killing(_, dispatch):
        async def until_killed(worker, order):
            result = await dispatch(worker, order)
            if len(day.orders) >= tasks:
                raise Killed
            return result

        return until_killed

    (day := Day()).add(20_000, merge=False)
    for _ in range(SOFT.additions + 1):
        day.add(1000, merge=False)
    truth, leaves = day.truth.copy(), [day.leaf(1000)]
    day.orders.clear()
    with pytest.raises(Killed):
        day.run(day.plan(leaves, merge=True), killing)
    day.truth, truth = truth, day.truth
    day.check()
    day.truth = truth
    day.run(day.plan(leaves, merge=True))
    day.check()
    assert min(len(tile.additions) for tile in day.tiles) < SOFT.additions


def test_each_worker_adds_a_close_to_the_hour_and_the_day_in_one_call():
    (day := Day()).add(60_000, merge=False)
    leaves, before = [day.leaf(400, holder=holder) for holder in "abcdef"], day.calls
    day.run(day.plan(leaves))
    assert day.calls - before == 6 + 6  # To gather the leaves, and to add them.
    day.check()


def test_without_indexes_only_the_tiles_that_gain_cells_are_read(monkeypatch):
    (day := Day()).add(60_000, merge=False)
    assert old_layers_read(day, monkeypatch, 1) == 2  # One of the hour, and one of the day.


def test_no_tile_that_has_an_index_is_read(monkeypatch, tmp_path):
    (day := Day(folder=tmp_path)).add(30_000, merge=False)
    for _ in range(3):
        assert old_layers_read(day, monkeypatch, 500) == 0
        for _ in range(4):  # These merge additions, and write tiles again.
            day.add(1500, merge=True)


def test_the_hour_and_the_day_store_their_new_cells_once():
    (day := Day()).add(200_000, merge=False)
    written = day.add(30_000, merge=False)
    assert written < 0.6 * sum(
        tile.size - tile.ref.size for page in day.pages.values() for tile in page.tiles
    )
    day.check()


def test_a_worker_gets_one_call_for_tiles_that_lie_apart():
    (day := Day()).add(40_000, merge=False)
    calls = []

    def wrap(band, _):
        def send(worker, orders):
            calls.append((band.lo, worker, ranges_of(orders)) if orders[0].final else None)
            return day.send(worker, orders)

        batching = Batching(send)  # A team's first worker gets the last one's tiles too.
        return lambda worker, order: batching({"c": "a", "f": "d"}.get(worker, worker), order)

    assert not day.run(day.plan([day.leaf(2000), day.leaf(2000)]), wrap)
    day.check()
    final = list(filter(None, calls))
    assert len({call[:2] for call in final}) == len(final) and max(len(call[2]) for call in final) > 1
