"""Makes a day's links and table again from its table, without its retracted taps: see `plan/sifting.py`."""

import os
from collections.abc import Awaitable, Callable, Sequence
from dataclasses import dataclass
from itertools import accumulate

from msgspec.structs import replace

from hypersum.capture.census import Kind
from hypersum.matrix.add import sum_tiles
from hypersum.plan import table as tables
from hypersum.plan.bands import Band, Worker
from hypersum.plan.day import Snapshot
from hypersum.plan.manifest import Table
from hypersum.plan.receipt import Receipt
from hypersum.plan.sifting import Sifting, leaves_of
from hypersum.plan.snapshot import BandResult
from hypersum.plan.stored import LeafEntry, Ref
from hypersum.work.gathering import Gathered
from hypersum.work.pages import read_manifest, read_tiles
from hypersum.work.round import Contents, Round
from hypersum.work.site import Site, all_of


async def perform(site: Site, task: Sifting) -> list[LeafEntry]:
    """Carry out one task, on any node. Its leaves have one copy."""
    tile = task.tile
    layers = await all_of(site.slice(ref, tile.lo, tile.hi) for ref in tile.refs)
    if not (leaves := await site.compute(lambda: list(leaves_of(task, sum_tiles(layers, tile.lo, tile.hi))))):
        return []
    blob = f"{task.prefix}.partial-{os.urandom(6).hex()}"
    holders = (await site.save(blob, b"".join(leaf.data for leaf in leaves), durable=False)).holders
    offsets = accumulate((len(leaf.data) for leaf in leaves), initial=0)
    return [
        LeafEntry(
            leaf.epoch_hour, Ref(blob, holders, at, len(leaf.data)), leaf.cells, leaf.samples, leaf.kind
        )
        for leaf, at in zip(leaves, offsets, strict=False)
    ]


@dataclass(frozen=True)
class Sifted:
    """What a sifting has made and checked. The links still need their round's `write`."""

    gathered: Gathered
    links: Contents
    table: Table
    holders: set[tuple[str, ...]]  # Of each of the table's blobs.


async def sift(
    old: Snapshot,
    receipts: Sequence[Receipt],
    rounds: tuple[Round, Round],
    dispatch: Callable[[Sifting], Awaitable[list[LeafEntry]]],
    workers: Sequence[Worker],
    lead: Callable[[Band], Awaitable[BandResult]],
) -> Sifted:
    """Keep the taps that have packets in `receipts`. The `rounds` are for the links and for the table."""
    assert old.table and old.table.root
    (of_links, of_table), own = rounds, list(receipts[: old.cutoff])
    site, day, stride = of_links.site, of_links.day, of_links.shape.sample_stride
    manifest, staying = await read_manifest(site, old.table.root), {one.tap for one in own if one.hours}
    gone = tuple(at for at, name in enumerate(manifest.tap_names, 1) if name not in staying)
    tiles = await read_tiles(site, manifest.tile_lists())
    made = await all_of(dispatch(Sifting(day, of_links.prefix, tile, gone, stride)) for tile in tiles)
    links, rows = (
        [x for some in made for x in some if x.kind is kind] for kind in (Kind.PACKETS, Kind.TABLE)
    )
    gathered = Gathered(own, links, ())
    contents = await of_links.add(Contents(), (), gathered, workers, lead, merge=True)
    periods = await of_table.add_leaves(
        {}, rows, workers, lambda band: lead(replace(band, kind=Kind.TABLE)), merge=True
    )
    thinned = {name: totals for name, totals in manifest.thinned.items() if name in staying}
    await site.compute(lambda: tables.check(day, replace(manifest, periods=periods, thinned=thinned), own))
    pointer, written = await of_table.write(
        Contents(old.cutoff, periods, tap_names=manifest.tap_names, thinned=thinned), version=0
    )
    parts = {part.ref.holders for part in (pointer.manifest, *written.parts())}
    holders = parts.union(*(band.holders for band in of_table.bands))
    return Sifted(gathered, contents, replace(old.table, root=pointer.manifest), holders)
