"""Turns a range of keys into scans, and guesses what each costs."""

from bisect import bisect_left, bisect_right
from collections import Counter
from collections.abc import Mapping, Sequence
from functools import lru_cache
from itertools import accumulate, chain, islice, pairwise
from operator import attrgetter, itemgetter
from typing import TypeVar

from msgspec import Struct
from msgspec.structs import replace

from hypersum.analysis.jobs.key_spans import Span, after, moved_span, section_end
from hypersum.analysis.jobs.scan import MAX_SLICES, Recipe, Scan
from hypersum.analysis.jobs.scan_slices import FETCHED_TOGETHER
from hypersum.analysis.shared.addresses import Addresses
from hypersum.analysis.shared.recent import Recent
from hypersum.analysis.shared.selection import Filter
from hypersum.matrix.keys import LAST, Section, is_narrow
from hypersum.plan.manifest import Part, TileEntry
from hypersum.plan.pages import listed_in, tiles_of
from hypersum.protocol.jobs import JobSite

MAX_SPANS = 32  # With more in one tile, it is cheaper to read through the gaps.
MAX_RANGES = 16_384  # A longer list is planned as if its narrowest gaps were closed.
MAX_TILES = 16_384  # That one sweep plans. They and their scans take about 20 MB.
PLAN_SHARE = 0.7  # Of the cells that a scan may hold, since the plan is a guess.
SLICE_CELLS = 10_000  # What a narrow slice costs, about a block.
_REF_BYTES = 500  # What a decoded list takes for each layer of a tile.


class TileList(Struct, frozen=True, array_like=True, gc=False):
    """Where a period's tiles with keys in [lo, hi) are listed. A list that no store has comes as it is."""

    lo: bytes
    hi: bytes
    record: Part | bytes
    choice: int = 0  # The number of its tiles' choice in the recipe.


Ranged = TypeVar("Ranged", TileEntry, TileList)
Period = tuple[TileList, ...]  # In key order. Those that a sweep doesn't need are left out.
Layer = tuple[Period, ...]  # They are added.
Tiles = Sequence[TileEntry]

_lists = Recent[Part | bytes, Tiles](48 << 20)


def spans_of(section: Section, by: Filter) -> list[Span]:
    """Return the key ranges outside which no cell passes the filter."""
    whole = [(section.prefix, section_end(section))]
    if section.links is Section.UNADDRESSED:
        return whole if by.keeps_unaddressed else []
    width = section.address_size
    if any(each is not None and not each.count(width) for each in (by.src, by.dst, by.either)):
        return []
    rows, columns = (by.dst, by.src) if section.by_destination else (by.src, by.dst)
    if rows is None:
        return whole
    ranges = list(rows.coarse(MAX_RANGES).ranges(width))
    if columns is not None and len(ranges) == 1 and ranges[0][0] == ranges[0][1]:
        columns = columns.coarse(MAX_RANGES)
        ranges = [(ranges[0][0] + first, ranges[0][0] + last) for first, last in columns.ranges(width)]
    prefix = section.prefix
    return [(prefix + first, after(prefix + last)) for first, last in ranges]


_recent_spans = lru_cache(maxsize=4)(spans_of)  # Each reply of a long answer is planned with the same list.


def spans_within(recipe: Recipe, lo: bytes, hi: bytes) -> tuple[Span, ...]:
    return clip(_recent_spans(recipe.section, recipe.filter), lo, hi)


def clip(spans: Sequence[Span], lo: bytes, hi: bytes) -> tuple[Span, ...]:
    first, end = bisect_right(spans, lo, key=itemgetter(1)), bisect_left(spans, hi, key=itemgetter(0))
    if inside := list(spans[first:end]):
        inside[0] = max(inside[0][0], lo), inside[0][1]
        inside[-1] = inside[-1][0], min(inside[-1][1], hi)
    return tuple(inside)


def touches(spans: Sequence[Span], lo: bytes, hi: bytes) -> bool:
    at = bisect_right(spans, lo, key=itemgetter(1))
    return at < len(spans) and spans[at][0] < hi


def overlapping(items: Sequence[Ranged], lo: bytes, hi: bytes) -> Sequence[Ranged]:
    return items[bisect_right(items, lo, key=attrgetter("hi")) : bisect_left(items, hi, key=attrgetter("lo"))]


def moved(items: Sequence[Ranged], old: Section, recipe: Recipe) -> Sequence[Ranged]:
    """Return those of one section, with the bounds that they would have among the recipe's keys."""
    if old is (new := recipe.section) and not recipe.keeps_links_whole:
        return items
    inside = overlapping(items, old.prefix, section_end(old))
    spans = (moved_span((item.lo, item.hi), old, new, is_widened=True) for item in inside)
    return [replace(item, lo=lo, hi=hi) for item, (lo, hi) in zip(inside, spans, strict=True)]


def choice_of(period: Period) -> int:
    return period[0].choice if period else 0


def read_lists(
    site: JobSite, recipe: Recipe, layers: Sequence[Layer], spans: Sequence[Span]
) -> tuple[list[list[Tiles]], bytes]:
    """Return the first tiles that the spans need of each period of each layer, and the key that all reach.

    They are about MAX_TILES at most, so that a plan's memory doesn't grow with the days.
    """
    sections = recipe.sections(len(layers))
    periods = [(period, own) for layer, own in zip(layers, sections, strict=True) for period in layer]
    most = MAX_TILES // (len(periods) or 1) + 1

    def first_tiles(period: Period, own: Section, known: Mapping[Part | bytes, Tiles]) -> tuple[Tiles, bytes]:
        own = recipe.stored(own, choice_of(period))
        hull = moved_span((spans[0][0], spans[-1][1]), recipe.section, own)
        lists = (moved(overlapping(known[one.record], *hull), own, recipe) for one in period)
        taken = list[TileEntry]()
        for tile in (tile for tiles in lists for tile in tiles if touches(spans, tile.lo, tile.hi)):
            if len(taken) >= most and tile.lo > max(taken[0].lo, spans[0][0]):  # Never within one link.
                return taken, tile.lo
            taken.append(tile)
        return taken, LAST

    found = list[tuple[Tiles, bytes]]()
    for at in range(0, len(periods), FETCHED_TOGETHER):
        some = periods[at : at + FETCHED_TOGETHER]
        known = _listed(site, [one.record for period, _ in some for one in period])
        found += [first_tiles(*pair, known) for pair in some]
    tiles = (own for own, _ in found)
    return [list(islice(tiles, len(layer))) for layer in layers], min((end for _, end in found), default=LAST)


def _listed(site: JobSite, records: Sequence[Part | bytes]) -> dict[Part | bytes, Tiles]:
    known = {record: tiles for record in records if (tiles := _lists.get(record)) is not None}
    stored = [record for record in records if record not in known and isinstance(record, Part)]
    fetched = dict(zip(stored, site.parts(stored), strict=True))
    for record in set(records) - known.keys():
        tiles = tiles_of(record) if isinstance(record, bytes) else listed_in(record, fetched[record])
        known[record] = tiles
        _lists.put(record, tiles, _REF_BYTES * sum(len(tile.refs) for tile in tiles))
    return known


def plan_scans(
    layers: Sequence[Sequence[Tiles]],
    recipe: Recipe,
    spans: Sequence[Span],
    choices: Sequence[Sequence[int]] = (),
) -> list[Scan]:
    """Return scans in key order. They select the filter's rows, so their recipe needs only the rest of it.

    `choices` has the number of each period's choice, if any has one.
    """
    section, scans = recipe.section, []
    rows: Addresses | None = getattr(recipe.filter, row_end(section))
    width = section.address_size
    periods = [*chain(*layers)]
    if has_choices := any(chain(*choices)):  # A table's hours are one list of tiles, which is read once.
        periods = list({(len(tiles), *(tile.ref for tile in tiles[:1])): tiles for tiles in periods}.values())
    for start, end in pairwise(_cuts(periods, spans[0][0], spans[-1][1], recipe.most_cells)):
        if not (inside := clip(spans, start, end)):
            continue
        hull = inside[0][0], inside[-1][1]
        found = [[overlapping(tiles, *hull) for tiles in layer] for layer in layers]
        refs = tuple(tuple([ref for tile in chain(*layer) for ref in tile.refs]) for layer in found)
        numbers = tuple(
            tuple([choice for choice, own in zip(*pair, strict=True) for tile in own for _ in tile.refs])
            for pair in (zip(choices, found, strict=True) if has_choices else ())
        )
        few = len(inside) <= min(MAX_SPANS, MAX_SLICES // (sum(map(len, refs)) or 1))
        # One exact span selects the rows already. Otherwise a scan carries its own part of the list.
        needed = None
        if rows is not None and not (len(inside) == 1 and rows.count(width) <= MAX_RANGES):
            last = hull[1][1:] if hull[1] < section_end(section) else b"\xff" * width
            needed = rows.near(*(key[:width].ljust(width, b"\0") for key in (hull[0][1:], last)))
        read = {tile.ref: tile for layer in found for tiles in layer for tile in tiles}.values()
        are_narrow = is_narrow(*inside[len(inside) // 2])
        cells = size = 0
        for tile in read:
            cells += (own := _cells_read(tile, inside, are_narrow))
            size += tile.size * own // (tile.cells or 1)
        scans += [Scan(inside if few else (hull,), refs, needed, numbers, cells, size)] * any(refs)
    return scans


def _cells_read(tile: TileEntry, spans: Sequence[Span], are_narrow: bool) -> int:
    """Guess them. A table's tile may begin within the last link of the one before, and reach no further."""
    is_touched = are_narrow or tile.hi == after(spans[0][0])
    return min(tile.cells, len(spans) * len(tile.refs) * SLICE_CELLS) if is_touched else tile.cells


def row_end(section: Section) -> str:
    """Return the field of a filter that selects a section's rows."""
    return "dst" if section.by_destination else "src"


def split(scan: Scan, cuts: Sequence[bytes]) -> list[Scan]:
    """Small tiles are read through the gaps between spans, so a piece may lie in one. It is left out."""
    bounds = pairwise([scan.spans[0][0], *cuts, scan.spans[-1][1]])
    count = len(cuts) + 1
    piece = replace(scan, cells=scan.cells // count, size=scan.size // count, follows=False)
    return [replace(piece, spans=spans) for lo, hi in bounds if (spans := clip(scan.spans, lo, hi))]


def _cuts(periods: Sequence[Tiles], lo: bytes, hi: bytes, most_cells: int) -> list[bytes]:
    """Cut [lo, hi) at tiles' edges, into ranges that are likely to fit a scan.

    A scan costs a request for each period, so it takes in as many edges as it can.
    """
    tiles = [tile for period in periods for tile in overlapping(period, lo, hi)]
    edges = sorted({lo, hi, *(tile.lo for tile in tiles if tile.lo > lo)})
    if len(periods) == 1:
        return edges
    # Guess that a tile's cells are spread evenly over the other periods' edges.
    steps = [0.0] * len(edges)
    for tile in tiles:
        first, last = bisect_left(edges, tile.lo), bisect_left(edges, min(tile.hi, hi))
        share = tile.cells / (last - first) if lo <= tile.lo < tile.hi <= hi else 0
        steps[first] += share
        steps[last] -= share
    starting = Counter(tile.lo for tile in tiles)
    cuts, cells, slices = [lo], 0.0, len(periods)
    for edge, more in zip(edges[:-1], accumulate(steps), strict=False):
        cells, slices = cells + more, slices + starting[edge] * (edge > lo)
        if edge > lo and (cells > PLAN_SHARE * most_cells or slices > min(2 * len(periods), MAX_SLICES)):
            cuts.append(edge)
            cells, slices = more, len(periods)
    return [*cuts, hi]
