"""A period as a reader sees it. Its top lists are fetched when they are needed, and its tile lists never."""

from collections.abc import Iterable, Sequence
from itertools import chain

from hypersum.analysis.jobs.row_choice import RowChoice
from hypersum.analysis.jobs.scan_plans import TileList
from hypersum.analysis.jobs.summaries import JoinSummaries, of_section
from hypersum.analysis.reader.sites import ask, read_parts
from hypersum.analysis.shared.recent import Recent
from hypersum.analysis.shared.threads import each
from hypersum.forks import cached
from hypersum.matrix.keys import FIRST, LAST, Section
from hypersum.matrix.summary import Summary
from hypersum.plan.manifest import BandPage, Part, Period, TileEntry
from hypersum.plan.pages import read_tiles, summary_of
from hypersum.store.source import Source

RECENT_BYTES = 2**23  # Of stored records, which take about ten times as much once decoded.

# A part is named by its digest, so this can't go stale, whichever store or version is opened next.
_recent = Recent[Part, Summary](RECENT_BYTES)


class Outline:
    """With a `choice`, only that part of the period is read, and its summaries don't describe the part."""

    def __init__(self, source: Source, period: Period, choice: RowChoice | None = None) -> None:
        self.source, self.period, self.choice = source, period, choice
        self._held: Summary | None = None

    @cached
    def cells(self) -> dict[Section, int]:
        """Of the sections that have any. A bare page's are upper bounds."""
        cells = dict[Section, int]()
        for section, count, _, _ in chain.from_iterable(band.sums for band in self.period.bands):
            cells[section] = cells.get(section, 0) + count
        return cells or {section: one.cells for section, one in self._stored().sections.items()}

    def stored(self, section: Section) -> Section:
        """Return the stored section that has the cells of this one."""
        return self.choice.section(section) if self.choice else section

    @property
    def is_summarized(self) -> bool:
        """Whether its stored totals and top lists are those of the cells that are read."""
        return not self.choice and self.period.cells is not None

    @property
    def tiles(self) -> Sequence[TileEntry]:
        return read_tiles(self.source.part, self.period)

    def lists(self, section: Section) -> list[TileList]:
        """Return where the tiles with cells of a section are listed."""
        if page := self.period.page:  # The page of some taps' sum is in no blob.
            return [TileList(FIRST, LAST, page if page.ref.blob else self.source.part(page))]
        return [TileList(band.lo, band.hi, band.tiles) for band in self._bands(section)]

    def _bands(self, section: Section) -> list[BandPage]:
        return [band for band in self.period.bands if any(sums[0] is section for sums in band.sums)]

    @property
    def summary(self) -> Summary | None:
        """Its top lists have `period.top` entries. A bare page has none."""
        return self._stored() if self.is_summarized else None

    def summary_to(self, top: int, section: Section) -> Summary | None:
        """Return one section's summary, if lists with that many entries are stored."""
        if top <= self.period.top:
            return self.summary and of_section(self.summary, section)
        if self.choice or self.period.page or any(top > band.top for band in self._bands(section)):
            return None
        parts = tuple(band.summary for band in self._bands(section) if band.summary)
        return ask(self.source, JoinSummaries(parts, section)) if parts else Summary()

    def _stored(self) -> Summary:
        fetch_summaries([self])
        assert self._held
        return self._held


def fetch_summaries(pages: Iterable[Outline]) -> None:
    """Those of one blob share a request."""

    def read(group: list[Outline]) -> None:
        source, parts = group[0].source, [page.period.summary_part for page in group]
        for page, part, data in zip(group, parts, read_parts(source, parts), strict=True):
            page._held = summary_of(data)
            _recent.put(part, page._held, part.ref.size)

    missing: dict[tuple[int, str], list[Outline]] = {}
    for page in pages:
        page._held = page._held or _recent.get(page.period.summary_part)
        if not page._held:
            missing.setdefault((id(page.source), page.period.summary_part.ref.blob), []).append(page)
    each(read, list(missing.values()))
