"""Write a day's table again without its quiet minutes (`plan/thinning.py`). The tiles of its rows stay.

Each task says what it has dropped of each tap. The new table with that must come to the old one's totals.
"""

import os
from collections import Counter
from collections.abc import Awaitable, Callable, Iterable, Iterator, Sequence
from dataclasses import replace as changed
from itertools import chain

import numpy as np
from msgspec.structs import replace

from hypersum.matrix.add import Tile, add_tiles, sum_tiles
from hypersum.matrix.cells import Cells, fingerprint
from hypersum.matrix.summary import SectionSummary, Summary, merge
from hypersum.matrix.table import fields
from hypersum.matrix.tile import encode
from hypersum.periods import WHOLE_DAY
from hypersum.plan import table as tables
from hypersum.plan import thinning
from hypersum.plan.manifest import BandPage, Page, Table, TileEntry, Totals
from hypersum.plan.snapshot import BandResult
from hypersum.plan.thinning import Thinned, Thinning
from hypersum.work.pages import read_tiles, save_pages
from hypersum.work.round import Round, read_contents
from hypersum.work.site import Site, all_of

Holders = tuple[str, ...]


async def perform(site: Site, task: Thinning) -> Thinned:
    """Carry out one task, on any node."""
    (lo, hi), dropped = task.reach, Counter[int]()
    ranges = [(max(lo, tile.lo), min(hi, tile.hi)) for tile in task.tiles]
    layers = [
        await all_of(site.slice(ref, *keys) for ref in tile.refs)
        for tile, keys in zip(task.tiles, ranges, strict=True)
    ]

    def staying() -> Iterator[Cells]:
        chunks = chain.from_iterable(sum_tiles(own, *keys) for own, keys in zip(layers, ranges, strict=True))
        for cells, stays in thinning.judged(chunks, task.busy_packets):
            own = slice(cells.position(task.lo), cells.position(task.hi))
            gone = cells[own][~stays[own]]
            taps = fields(gone).tap
            dropped.update({tap: fingerprint(gone[taps == tap]) for tap in np.unique(taps).tolist()})
            yield cells[own][stays[own]]

    def make() -> list[Tile]:
        kept = encode(filter(len, staying()))
        return list(add_tiles([kept], task.lo, task.hi, max_cells=task.tile_cells, summarize=True))

    entries, summaries = [], []
    for tile in await site.compute(make):
        assert tile.summary is not None
        ref = await site.save(_name(task.day, task.round_id, "tile"), tile.data, durable=True)
        entries.append(TileEntry(tile.lo, tile.hi, ref, tile.cells).with_totals(tile.summary))
        summaries.append(tile.summary)
    return Thinned(tuple(entries), tuple(summaries), {tap: total % 2**64 for tap, total in dropped.items()})


async def thin(
    round_: Round, table: Table, dispatch: Callable[[Thinning], Awaitable[Thinned]]
) -> tuple[Table, set[Holders]]:
    """Return the thinned table once it has been checked, and the holders of each of its new blobs."""
    assert table.root
    site, day = round_.site, round_.day
    old = await read_contents(site, table.root)
    bands = old.periods[WHOLE_DAY].bands
    lists = [await read_tiles(site, [band.tiles]) for band in bands]
    every, dropped, holders = list(chain.from_iterable(lists)), Counter[int](), set[Holders]()

    async def remade(band: BandPage, own: Sequence[TileEntry]) -> BandResult:
        tasks = thinning.tasks(day, round_.id, own, every, round_.shape.tile_cells)
        done = await all_of(map(dispatch, tasks))
        kept, new = (
            [tile for tile in own if tile.hi <= thinning.START],
            [t for one in done for t in one.tiles],
        )
        outlines = (*map(_outline, kept), *(summary for one in done for summary in one.summaries))
        pages = {WHOLE_DAY: Page(merge(outlines), (*kept, *new), outlines)}
        if not tasks:
            return BandResult(pages, stored={WHOLE_DAY: band})
        stored = await save_pages(site, _name(day, round_.id, "pages"), pages, {})
        holders.update([stored[WHOLE_DAY].tiles.ref.holders], (tile.ref.holders for tile in new))
        for one in done:
            dropped.update(one.dropped)
        return BandResult(pages, stored=stored)

    periods = {WHOLE_DAY: round_.joined(await all_of(map(remade, bands, lists)), WHOLE_DAY)}
    gone = {old.tap_names[tap - 1]: Totals(destinations=total % 2**64) for tap, total in dropped.items()}
    tables.require_totals(day, periods, tables.stored_totals(old.periods), tables.added(gone.values()))
    thinned = {
        name: _sum(own.get(name) for own in (old.thinned, gone)) for name in sorted({*old.thinned, *gone})
    }
    pointer, _ = await round_.write(changed(old, periods=periods, thinned=thinned), version=0)
    holders.add(pointer.manifest.ref.holders)
    return replace(table, root=pointer.manifest, without=(*table.without, "quiet minutes")), holders


def _sum(totals: Iterable[Totals | None]) -> Totals:
    return tables.added(one for one in totals if one)


def _outline(tile: TileEntry) -> Summary:
    return Summary({section: SectionSummary.bare(*totals) for section, *totals in tile.sums or ()})


def _name(day: str, round_id: str, kind: str) -> str:
    """Each attempt has its own names, so a late one can't overwrite what was taken."""
    return f"{day}/{round_id}.{kind}-{os.urandom(6).hex()}"
