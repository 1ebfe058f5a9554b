"""Writes an archived version again without its hours and minutes. Each link keeps its whole day's sums.

A new blob is named by its content. So a run that follows a killed one, or overlaps another, adds no more.
"""

from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from itertools import chain, groupby
from operator import attrgetter

from msgspec.structs import astuple, replace

from hypersum.archive.reading import Archive, with_checksum
from hypersum.errors import Corrupt, InvariantError
from hypersum.matrix.add import add_tiles, sum_tiles
from hypersum.matrix.cells import Cells, concatenate
from hypersum.matrix.summary import TOP, Summary, merge
from hypersum.matrix.table import COLUMNS, FIELDS, column_of, folded, unstamped
from hypersum.matrix.tile import encode
from hypersum.periods import WHOLE_DAY
from hypersum.plan import pages, records
from hypersum.plan import table as tables
from hypersum.plan.cuts import overlapping
from hypersum.plan.day import Snapshot
from hypersum.plan.manifest import SHORT_TOP, BandPage, Manifest, Page, Part, Period, TileEntry, Totals
from hypersum.plan.stored import Ref

TILES_AT_ONCE = 4  # Each takes up to 300 MB.
_WITHOUT = "minutes", "hours"


def is_thinned(snapshot: Snapshot) -> bool:
    return bool(snapshot.table and "hours" in snapshot.table.without)


def can_thin(snapshot: Snapshot) -> bool:
    """Only a table tells readers that the hours are gone. An earlier release's bytes have none."""
    table = snapshot.table if snapshot.packets else None  # A day without packets has no hours to lose.
    return bool(table and table.root and snapshot.is_whole and not (table.after or snapshot.measured))


class Thinner:
    def __init__(self, archive: Archive, day: str) -> None:
        self._archive, self._day = archive, day

    def thinned(self, snapshot: Snapshot) -> Snapshot:
        """Return it once all its new blobs have been read back."""
        assert snapshot.table and snapshot.table.root
        with ThreadPoolExecutor(TILES_AT_ONCE) as self._pool:
            links, rows = (
                self._links(self._read(snapshot.manifest)),
                self._table(self._read(snapshot.table.root)),
            )
        table = replace(snapshot.table, root=self._part(records.encode_manifest(rows)), without=_WITHOUT)
        return replace(snapshot, manifest=self._part(records.encode_manifest(links)), table=table)

    def _read(self, root: Part) -> Manifest:
        return records.decode_manifest(self._archive.part(root), root.ref)

    def _put(self, data: bytes) -> Ref:
        name, archive, stored = records.digest(data).hex(), self._archive, with_checksum(data)
        archive.put_blob(blob := f"{self._day}/0-{name[:16]}.thin-{name[16:]}", stored, mends=False)
        if archive.blob(blob) != stored:
            raise Corrupt(f"{archive.address} has other bytes under the name {blob}")
        return Ref(blob, (), 0, len(data))

    def _part(self, data: bytes) -> Part:
        return Part(self._put(data), records.digest(data))

    def _layers(self, tile: TileEntry, lo: bytes, hi: bytes) -> list[bytes]:
        return [self._archive.slice(ref, lo, hi) for ref in tile.refs]

    def _links(self, manifest: Manifest) -> Manifest:
        """The whole day's tiles share blobs with the hours', so they are copied. An hour keeps its totals."""

        def copied(tile: TileEntry) -> TileEntry:
            layers = self._layers(tile, tile.lo, tile.hi)
            [new] = add_tiles(layers, tile.lo, tile.hi, max_cells=tile.cells + 1, summarize=False)
            if new.cells != tile.cells:
                raise InvariantError(f"{tile.ref.blob} has {new.cells:,} cells, not {tile.cells:,}")
            return replace(tile, ref=self._put(new.data), additions=())

        def band(old: BandPage) -> BandPage:
            tiles = tuple(self._pool.map(copied, pages.tiles_of(self._archive.part(old.tiles))))
            summary = old.summary and self._part(self._archive.part(old.summary))
            return replace(old, tiles=self._part(records.pack(pages.TileList(tiles))), summary=summary)

        periods = {n: replace(one, bands=()) for n, one in manifest.periods.items()}
        whole = manifest.periods[WHOLE_DAY]
        periods[WHOLE_DAY] = replace(whole, bands=tuple(map(band, whole.bands)))
        return replace(manifest, periods=periods)

    def _table(self, manifest: Manifest) -> Manifest:
        lists = [pages.tiles_of(self._archive.part(part)) for part in manifest.tile_lists()]
        every, bands, summaries = list(chain.from_iterable(lists)), list[BandPage](), list[Summary]()
        for own in lists:
            if made := list(chain.from_iterable(self._pool.map(partial(self._folded, every), own))):
                tiles, outlines = zip(*made, strict=True)
                summaries.append(summary := merge(outlines))
                listed, summed = map(records.pack, (pages.TileList(tiles), pages.BandSummary(summary)))
                bands.append(
                    pages.band_page(Page(summary, tiles), self._part(listed), self._part(summed), TOP)
                )
        total = pages.shortened(merge(summaries), SHORT_TOP)
        part = self._part(records.pack(pages.BandSummary(total)))
        periods = {WHOLE_DAY: Period(total.packets, total.cells, total.unaddressed, None, tuple(bands), part)}
        # No packet may go from the rows, and both orientations must have changed alike.
        before, after = tables.stored_totals(manifest.periods), tables.stored_totals(periods)
        gone = replace(tables.added([before, Totals(*(-one for one in astuple(after)))]), packets=0)
        tables.require_totals(self._day, periods, before, gone)
        return replace(
            manifest, periods=periods, thinned={"": tables.added([*manifest.thinned.values(), gone])}
        )

    def _folded(self, every: Sequence[TileEntry], tile: TileEntry) -> list[tuple[TileEntry, Summary]]:
        """A tile may end among the hours of one row, so each bound moves down to its service's first row."""
        if (lo := unstamped(tile.lo)) == (hi := unstamped(tile.hi)):
            return []
        spans = ((one, max(lo, one.lo), min(hi, one.hi)) for one in overlapping(every, lo, hi))
        chunks = (cells for one, *keys in spans for cells in sum_tiles(self._layers(one, *keys), *keys))
        sections = groupby((one for one in chunks if not one.section.has_minutes), attrgetter("section"))
        data = encode(_without_hours(concatenate(list(own))) for _, own in sections)
        found = []
        for new in add_tiles([data], lo, hi, max_cells=max(tile.cells, 1), summarize=True):
            assert new.summary is not None
            entry = TileEntry(new.lo, new.hi, self._put(new.data), new.cells)
            found.append((entry.with_totals(new.summary), new.summary))
        return found


def _without_hours(rows: Cells) -> Cells:
    new = folded(rows, [name for name in FIELDS if name != "time"])
    if any(column_of(new, name).sum() != column_of(rows, name).sum() for name in COLUMNS):
        raise InvariantError("the sums of a day's rows differ from those of their hours")
    return new
