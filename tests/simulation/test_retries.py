"""However many attempts a task gets, and whichever wins, the tiles are the same byte for byte."""

import asyncio
import random

import pytest

from hypersum.periods import WHOLE_DAY
from hypersum.plan import schedule
from hypersum.plan.bands import Shape, Worker
from hypersum.plan.pages import read_page
from hypersum.work.adding import perform
from hypersum.work.band import lead
from hypersum.work.round import Contents, Round
from tests.simulation.captures import file_of
from tests.simulation.loop import DAY, simulate
from tests.simulation.rounds import Site, World


class PausingSite(Site):
    """Stops between adding and saving, until long after another attempt has been started."""

    async def compute(self, function):
        result = function()
        if random.random() < 0.3:
            await asyncio.sleep(random.uniform(2, 6))
        return result


async def add_in_rounds(kind):
    """Return the tiles after each round, and how many attempts there were beyond one for each task.

    The second round only stores additions, and the third also merges them.
    """
    world, contents, tiles, extra = World(), Contents(), [], 0
    sites = {name: kind(world, name) for name in "abc"}
    files = [file_of(stream, start_s=3600 - 5 * stream, packets=20) for stream in range(14)]
    batches, receipts = [await world.gathered(some) for some in (files[:6], files[6:10], files[10:])], []

    def run(band):
        return lead(Site(world, "x"), band, lambda worker, order: perform(sites[worker], order), frozenset)

    for new, merge in zip(batches, (False, False, True), strict=True):
        round_ = Round(
            Site(world, "x"), day=DAY, round_id=str(len(tiles)), shape=Shape(tile_cells=64, fan_in=3)
        )
        contents = await round_.add(
            contents, receipts, new, [Worker(name, 8) for name in sites], run, merge=merge
        )
        _, contents = await round_.write(contents, version=0)
        receipts += new.receipts
        extra += sum(band.attempts - sum(level.tasks for level in band.levels) for band in round_.bands)
        tiles.append(stored_tiles(world, contents))
    return tiles, extra


def stored_tiles(world, contents):
    def read(part):
        return world.blobs[part.ref.blob][part.ref.offset :][: part.ref.size]

    pages = {number: read_page(read, period) for number, period in contents.periods.items()}
    return {
        period: (
            page.summary,
            [
                (tile.lo, tile.hi, [world.blobs[ref.blob][ref.offset :][: ref.size] for ref in tile.refs])
                for tile in page.tiles
            ],
        )
        for period, page in pages.items()
    }


@pytest.fixture(scope="module")
def undisturbed():
    tiles, extra = simulate(add_in_rounds(Site), 0)
    _, added, merged = ([layers for *_, layers in pages[WHOLE_DAY][1]] for pages in tiles)
    assert len(added) > 3 and not extra
    assert any(len(old) > 1 and all(old[0] != new[0] for new in merged) for old in added)
    return tiles


@pytest.mark.parametrize("seed", range(3))
def test_workers_paused_in_mid_merge(undisturbed, seed):
    tiles, extra = simulate(add_in_rounds(PausingSite), seed)
    assert extra > 5 and tiles == undisturbed


@pytest.mark.parametrize("seed", range(3))
def test_every_attempt_duplicated_on_purpose(undisturbed, seed, monkeypatch):
    def all_running(self, _):
        alone = (attempts[0].task for attempts in self._running.values() if len(attempts) < 3)
        return [task for task in alone if task.id not in self.results]

    monkeypatch.setattr(schedule.Schedule, "_slow", all_running)
    tiles, extra = simulate(add_in_rounds(Site), seed)
    assert extra > 30 and tiles == undisturbed
