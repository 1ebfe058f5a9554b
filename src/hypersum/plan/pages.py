"""Read a period's tiles and summary, whether it has a page for each band or, as before format 3, only one."""

from collections.abc import Callable, Iterable, Sequence
from itertools import pairwise

from msgspec import Struct
from msgspec.structs import replace

from hypersum.errors import InvariantError
from hypersum.matrix.keys import Section
from hypersum.matrix.summary import Floors, SectionSummary, Summary, merge
from hypersum.plan import records
from hypersum.plan.archived import archived_tile, is_archived
from hypersum.plan.cuts import overlapping, stored_weight, tile_weight
from hypersum.plan.manifest import BandPage, Page, Part, Period, TileEntry

ReadPart = Callable[[Part], bytes]


class TileList(Struct, frozen=True):
    """What `BandPage.tiles` names. A whole `Page` decodes as one too."""

    tiles: tuple[TileEntry, ...]


class BandSummary(Struct, frozen=True):
    """What `BandPage.summary` names. With the `outlines`, a round skips the tiles that gain nothing."""

    summary: Summary
    outlines: tuple[Summary, ...] = ()
    floors: Floors = {}  # Its lists end at these, since the period has enough entries that reach them.


class _Summarized(Struct, frozen=True):
    summary: Summary


def tiles_of(data: bytes) -> tuple[TileEntry, ...]:
    """Decode one of `Period.tile_lists`."""
    return records.unpack(data, TileList).tiles


def listed_in(part: Part, data: bytes) -> tuple[TileEntry, ...]:
    """The same for a cluster's reader, given where the list was read from."""
    return tuple(map(archived_tile, tiles_of(data))) if is_archived(part.ref) else tiles_of(data)


def summary_of(data: bytes) -> Summary:
    """Decode the summary of a band, of a period, or of a whole page."""
    return records.unpack(data, _Summarized).summary


def read_tiles(read: ReadPart, period: Period) -> tuple[TileEntry, ...]:
    return tuple(tile for part in period.tile_lists() for tile in listed_in(part, read(part)))


def read_page(read: ReadPart, period: Period) -> Page:
    """Return the whole period. Its top lists have at most `period.top` entries."""
    return Page(summary_of(read(period.summary_part)), read_tiles(read, period))


def shortened(summary: Summary, top: int) -> Summary:
    """Return it with only the first entries of each top list."""

    def cut(part: SectionSummary) -> SectionSummary:
        rows = part.inner
        rows = replace(rows, by_packets=rows.by_packets[:top], by_degree=rows.by_degree[:top])
        return replace(part, top_cells=part.top_cells[:top], inner=rows)

    return Summary({section: cut(part) for section, part in summary.sections.items()})


def highest_floors(bands: Iterable[BandSummary]) -> Floors:
    """Return floors for a band that takes over keys of these."""
    found = dict[Section, tuple[int, ...]]()
    for band in bands:
        for section, own in (*band.floors.items(), *band.summary.floors().items()):
            found[section] = tuple(map(max, own, found.get(section, own)))
    return found


def next_page(
    old: Sequence[TileEntry],
    known: BandSummary | None,
    made: Sequence[tuple[TileEntry, Summary]],
    floors: Floors,
) -> Page:
    """Return a band's page, given the tiles that its tasks `made`, in order. Other `old` ones are unchanged.

    Values only grow. So each entry of a new top list is in the old list, or a task has reported it.
    """
    new, outlines = [tile for tile, _ in made], known.outlines if known else ()
    same = [pair for pair in zip(old, outlines, strict=False) if not overlapping(new, pair[0].lo, pair[0].hi)]
    every = [
        *((tile, one, shortened(one, 0)) for tile, one in made),
        *((tile, one, one) for tile, one in same),
    ]
    tiles, summaries, outlines = zip(*sorted(every, key=lambda one: one[0].lo), strict=True)
    sections = merge(summaries).sections
    for section, before in known.summary.sections.items() if known else ():
        sections[section] = sections[section].after(before)
    return Page(Summary(sections).above(floors), tiles, outlines)


def require_neighbours(tiles: Sequence[TileEntry]) -> None:
    for one, other in pairwise(tiles):
        if one.hi != other.lo:
            raise InvariantError(f"{one.ref.blob} and {other.ref.blob} leave a gap or overlap")


def band_page(page: Page, tiles: Part, summary: Part | None = None, top: int = 0) -> BandPage:
    """Return what a manifest says of a page that is stored in these parts."""
    require_neighbours(run := page.tiles)
    sums = tuple((at, one.cells, one.packets, one.fingerprint) for at, one in page.summary.sections.items())
    weights = sum(map(tile_weight, run)), sum(map(stored_weight, run))
    return BandPage(run[0].lo, run[-1].hi, tiles, summary, top, sums, *weights)
