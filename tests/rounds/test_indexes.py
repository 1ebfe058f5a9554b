"""The files of tiles' indexes: losing them costs only time, and they take only room that nothing wants."""

import asyncio
import random
import time

import pytest

from hypersum.errors import InvariantError
from hypersum.matrix.add import add_apart
from hypersum.plan.merging import HARD
from hypersum.store.cache import COLD_S, RETIRED_S, Cache
from hypersum.store.calls import Calls
from hypersum.store.room import Claims
from hypersum.work import adding, indexes
from hypersum.work.indexes import Indexes
from tests.placement.site import run
from tests.rounds.memory import Day, Site
from tests.support.rounds.additions import old_layers_read


def test_summaries_stay_right_whatever_happens_to_the_files(monkeypatch, tmp_path):
    rng = random.Random(0)
    (day := Day(folder=tmp_path)).add(5000, merge=False)
    for _ in range(12):
        for path in rng.sample(sorted(tmp_path.glob("*/*")), 6):
            data = path.read_bytes()
            at, other = rng.randrange(len(data) or 1), rng.choice(sorted(tmp_path.glob("*/*"))).read_bytes()
            overwritten = data[:at] + rng.randbytes(1) + data[at + 1 :]
            path.write_bytes(rng.choice([b"", data[:at], bytes(len(data)), other, overwritten, overwritten]))
            if rng.random() < 0.1:
                path.unlink()
        day.add(400, merge=True)
        day.check()
    day.add(3000, merge=True)
    assert old_layers_read(day, monkeypatch, 10) == 0


def test_a_round_that_is_never_committed_leaves_the_index_of_the_one_before(monkeypatch, tmp_path):
    (day := Day(folder=tmp_path)).add(10_000, merge=False)
    for _ in range(6):
        periods, truth = day.periods.copy(), day.truth.copy()
        day.add(3000, merge=True)
        day.periods, day.truth = periods, truth
        assert old_layers_read(day, monkeypatch, 100) == 0


@pytest.mark.parametrize("rounds", [1, 3])
def test_an_index_that_has_missed_some_rounds_reads_only_their_additions(monkeypatch, tmp_path, rounds):
    (day := Day(folder=tmp_path)).add(10_000, merge=False)
    own, day.indexes = day.indexes, None  # Another worker's attempts win.
    before = day.layers
    for _ in range(rounds):
        day.add(100, merge=False)
    day.indexes, missed = own, day.layers - before
    assert 0 < old_layers_read(day, monkeypatch, 100) <= len(missed)
    assert day.last_read <= missed


def test_an_index_that_is_made_from_a_lost_attempt_serves_the_next_round(monkeypatch, tmp_path):
    (day := Day()).add(10_000, merge=False)
    day.indexes = Indexes(Cache(tmp_path, Claims(), Calls()))
    for _ in range(2):  # An old tile gets its index at the second.
        periods, truth = day.periods.copy(), day.truth.copy()
        day.add(1000, merge=False)
        day.periods, day.truth = periods, truth
    assert old_layers_read(day, monkeypatch, 100) == 0


def test_an_owner_that_is_overtaken_for_lack_of_its_indexes_makes_them(monkeypatch, tmp_path):
    (day := Day()).add(10_000, merge=False)
    own, bases = Indexes(Cache(tmp_path, Claims(), Calls())), {tile.ref for tile in day.tiles}

    class Crawling(Site):
        async def slice(self, ref, lo, hi):
            await asyncio.sleep(100 * (ref in bases))
            return await super().slice(ref, lo, hi)

    def send(worker, orders):
        site, kept = (Crawling, own) if worker == "b" else (Site, None)
        return adding.perform_together(site(day.blobs, worker), orders, kept)

    monkeypatch.setattr(indexes, "LARGE_GAIN", 1)  # These tiles are so small that any round is a backlog's.
    day.send, day.indexes = send, own
    day.add(200, merge=False)
    owned = [tile for tile in day.tiles if tile.ref.holders == ("b",)]
    assert owned and all(tile.additions[-1].holders != ("b",) for tile in owned)
    day.add(200, merge=False)
    day.check()
    assert all(tile.additions[-1].holders == ("b",) for tile in day.tiles if tile.ref.holders == ("b",))


def test_another_process_goes_on_from_the_same_files(monkeypatch, tmp_path):
    (day := Day(folder=tmp_path)).add(10_000, merge=False)
    for _ in range(3):
        day.indexes = Indexes(Cache(tmp_path, Claims(), Calls()))
        assert old_layers_read(day, monkeypatch, 300) == 0


def test_a_tile_that_gains_much_is_read_and_its_index_is_made_again(monkeypatch, tmp_path):
    monkeypatch.setattr(indexes, "BLOCK_CELLS", 50)
    (day := Day(folder=tmp_path)).add(10_000, merge=False)
    assert old_layers_read(day, monkeypatch, 2000) > 0
    assert old_layers_read(day, monkeypatch, 100) == 0
    day.check()


def test_a_tile_has_few_files_and_those_of_replaced_or_cold_tiles_go(monkeypatch, tmp_path):
    (day := Day(folder=tmp_path)).add(5000, merge=False)
    for _ in range(25):
        day.add(300, merge=True)
    assert max(len(list(folder.iterdir())) for folder in tmp_path.iterdir()) <= 4
    cache, now_s = Cache(tmp_path, Claims(), Calls()), time.time()
    tiles = sum(len(page.tiles) for page in day.pages.values())
    assert len(list(tmp_path.iterdir())) > tiles
    for later_s, left in (RETIRED_S + 1, tiles), (COLD_S + 1, 0):
        monkeypatch.setattr(time, "time", lambda later_s=later_s: now_s + later_s)
        cache.shrink(2**40)
        assert len(list(tmp_path.iterdir())) == left
    assert cache.claims.cached_bytes == 0


def test_rounds_without_a_pause_merge_the_files_themselves(monkeypatch, tmp_path):
    (day := Day(folder=tmp_path)).add(5000, merge=False)
    monkeypatch.setattr(Indexes, "catch_up", lambda *_: asyncio.sleep(0))
    monkeypatch.setattr(indexes, "MOST_FILES", 4)
    for _ in range(10):
        assert old_layers_read(day, monkeypatch, 100) == 0
    assert max(len(list(indexes._chain(path))) for path in tmp_path.glob("*/*")) <= 5


def test_a_backlog_makes_no_index_until_a_round_adds_little(tmp_path):
    (day := Day(folder=tmp_path)).pause_s = -60
    for _ in range(3):
        day.add(10_000, merge=True)
    assert not list(tmp_path.glob("*/*"))
    day.add(300, merge=False)
    assert len(list(tmp_path.glob("*/*"))) > len(day.tiles)


def test_a_merge_that_loses_cells_fails_its_round(monkeypatch, tmp_path):
    (day := Day(folder=tmp_path)).add(10_000, merge=False)
    monkeypatch.setattr(adding, "add_apart", lambda inputs, cuts, **_: add_apart(inputs[-1:], cuts))
    with pytest.raises(InvariantError, match="in a merge"):
        for _ in range(HARD.additions + 1):  # A background round would write such small tiles again instead.
            day.add(100, merge=False)


def test_indexes_give_their_room_to_any_writer(tmp_path):
    async def scenario(site):
        machines = await site.found("abc")
        await site.fill([0])
        await asyncio.sleep(2 * indexes.PAUSE_S)
        node = max((machine.host.node for machine in machines), key=lambda it: it.blobs.claims.cached_bytes)
        assert list(node.storage.cache.root.glob("*/*"))
        _, spare = node.storage.room()
        with node.blobs.claim("spare", spare - 1):
            assert not list(node.storage.cache.root.glob("*/*"))
        assert node.storage.room()[1] == spare

    run(scenario, tmp_path, disk_bytes=2_000_000)


def test_top_lists_stay_whole_when_the_bands_are_cut_again(tmp_path):
    (day := Day(folder=tmp_path)).add(10_000, merge=False)
    day.add(100, merge=False)
    before = day.starts
    while day.starts == before:
        day.add(4000, merge=True, row=3000)
        day.check()


def test_one_late_file_makes_no_index_of_a_cold_day_and_a_second_does(monkeypatch, tmp_path):
    (day := Day()).add(10_000, merge=False)
    day.indexes = Indexes(Cache(tmp_path, Claims(), Calls()))
    day.add(300, merge=False)
    assert not list(tmp_path.glob("*/*"))
    day.add(300, merge=False)
    assert old_layers_read(day, monkeypatch, 10) == 0
