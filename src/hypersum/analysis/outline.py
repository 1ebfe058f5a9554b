"""A period as a reader sees it. Its bands' pages and its top lists are fetched only when they are needed."""

from bisect import bisect_left, bisect_right
from collections.abc import Callable, Iterable, Sequence
from itertools import chain
from operator import attrgetter, itemgetter
from typing import Any

from hypersum.analysis.sites import Clustered
from hypersum.analysis.threads import each
from hypersum.forks import Lock, cached
from hypersum.matrix.keys import FIRST, LAST, Section
from hypersum.matrix.summary import Summary, merge
from hypersum.plan.cuts import overlapping
from hypersum.plan.manifest import Part, Period, TileEntry
from hypersum.plan.pages import summary_of, tiles_of
from hypersum.store.source import Source

RECENT_BYTES = 2**23  # Of stored records, which take about ten times as much once decoded.
FETCHES_AT_ONCE = 32  # A full day has about as many bands, whose pages lie on different nodes.

# A part is named by its digest, so this can't go stale, whichever store or version is opened next.
_recent: dict[tuple[Part, object], Any] = {}
_recent_lock = Lock()


class Outline:
    def __init__(self, source: Source, period: Period) -> None:
        self.source, self.period = source, period
        self._held: dict[tuple[Part, object], Any] = {}  # By record, and the function that decoded it.

    @cached
    def cells(self) -> dict[Section, int]:
        """Of the sections that have any. A bare page's are upper bounds."""
        cells = dict[Section, int]()
        for section, count, _, _ in chain.from_iterable(band.sums for band in self.period.bands):
            cells[section] = cells.get(section, 0) + count
        return cells or {section: one.cells for section, one in self._stored().sections.items()}

    @property
    def tiles(self) -> Sequence[TileEntry]:
        return self.within(FIRST, LAST)

    def within(self, lo: bytes, hi: bytes) -> Sequence[TileEntry]:
        """Return the tiles that share keys with [lo, hi)."""
        bands, key = self.period.bands, attrgetter("lo")
        own = bands[bisect_right(bands, lo, key=key) - 1 : bisect_left(bands, hi, key=key)]
        parts = [band.tiles for band in own] if bands else self.period.tile_lists()
        return [tile for run in self._read(parts, tiles_of) for tile in overlapping(run, lo, hi)]

    @property
    def summary(self) -> Summary | None:
        """Its top lists have `period.top` entries. A bare page has none."""
        return None if self.period.cells is None else self._stored()

    def summary_to(self, top: int, section: Section) -> Summary | None:
        """Return one section's summary, if lists with that many entries are stored."""
        bands = [band for band in self.period.bands if any(sums[0] is section for sums in band.sums)]
        if top <= self.period.top:
            found = [self.summary]
        elif not self.period.page and all(top <= band.top for band in bands):
            found = self._read([band.summary for band in bands if band.summary], summary_of)
        else:
            return None
        own = (Summary({section: one.sections[section]}) for one in found if one and section in one.sections)
        return None if None in found else merge(own)

    def _stored(self) -> Summary:
        summary: Summary = self._read([self.period.summary_part], summary_of)[0]
        return summary

    def _read(self, parts: Sequence[Part], decode: Callable[[bytes], Any]) -> list[Any]:
        if any((part, decode) not in self._held for part in parts):
            _fetch((self, part, decode) for part in parts)
        return [self._held[part, decode] for part in parts]


_Wanted = tuple[Outline, Part, Callable[[bytes], Any]]  # A record, and what decodes it.


def fetch(pages: Iterable[Outline], spans: Sequence[tuple[bytes, bytes]]) -> None:
    """Fetch together what `within` and `cells` will need for these key ranges, which are in order."""
    wanted = list[_Wanted]()
    for page in pages:
        if not page.period.bands:
            wanted += ((page, page.period.summary_part, decode) for decode in (tiles_of, summary_of))
        for band in page.period.bands:
            if (at := bisect_right(spans, band.lo, key=itemgetter(1))) < len(spans) and spans[at][
                0
            ] < band.hi:
                wanted.append((page, band.tiles, tiles_of))
    _fetch(wanted)


def fetch_summaries(pages: Iterable[Outline]) -> None:
    _fetch((page, page.period.summary_part, summary_of) for page in pages)


def _fetch(wanted: Iterable[_Wanted]) -> None:
    """The records of one blob share a request."""

    def read(group: list[_Wanted]) -> None:
        source, parts = group[0][0].source, list(dict.fromkeys(part for _, part, _ in group))
        replies = source.parts(parts) if isinstance(source, Clustered) else map(source.part, parts)
        found = dict(zip(parts, replies, strict=True))
        for page, part, decode in group:
            page._held[part, decode] = decode(found[part])

    missing: dict[tuple[int, str], list[_Wanted]] = {}
    for page, part, decode in wanted:
        if (key := (part, decode)) not in page._held:
            if (known := _recent.get(key)) is None:
                missing.setdefault((id(page.source), part.ref.blob), []).append((page, part, decode))
            else:
                page._held[key] = known
    if missing:
        each(read, list(missing.values()), FETCHES_AT_ONCE)
        with _recent_lock:
            for page, part, decode in chain.from_iterable(missing.values()):
                _recent[part, decode] = page._held[part, decode]
            excess = sum(part.ref.size for part, _ in _recent) - RECENT_BYTES
            while excess > 0:
                del _recent[oldest := next(iter(_recent))]
                excess -= oldest[0].ref.size
