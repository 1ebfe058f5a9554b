"""A selection of cells, pinned to one version of each of its days.

A view and everything derived from it read the manifests that were current when it was opened, so
a later publication never shows through. Views are immutable and thread-safe.
"""

from collections.abc import Iterable, Iterator, Sequence
from dataclasses import dataclass, field
from functools import partial
from typing import Any, Literal, TypeVar

from msgspec import Struct
from msgspec.structs import replace

from hypersum.analysis.asking import recipe_of, sweep
from hypersum.analysis.caveats import Caveat, caveats, is_unfinished
from hypersum.analysis.outline import Outline, fetch_summaries
from hypersum.analysis.reductions import Reduction, Summarize, Take, Tally
from hypersum.analysis.rows import Rows, joined
from hypersum.analysis.selection import Selection, days_text
from hypersum.analysis.threads import READERS, each
from hypersum.errors import NotFound
from hypersum.matrix.cells import Cells
from hypersum.matrix.keys import Section, addressed_sections
from hypersum.matrix.summary import Summary, merge
from hypersum.periods import HOURS, parse_day
from hypersum.plan.manifest import SHORT_TOP, Manifest, Part
from hypersum.plan.pages import shortened
from hypersum.store.source import Source

R = TypeVar("R")


class Totals(Struct, frozen=True):
    packets: int  # With the unaddressed.
    cells: int  # Addressed cells.
    unaddressed: int  # Packets.


@dataclass(frozen=True)
class View:
    source: Source
    selection: Selection
    manifests: dict[str, Manifest]
    _pages: dict[Part, Outline] = field(default_factory=dict, repr=False, compare=False)

    @classmethod
    def open(cls, source: Source, selection: Selection) -> "View":
        """Raises NotFound if any day is missing, since a sum without it would pass for the whole."""

        def find(day: str) -> Manifest | NotFound:
            try:
                return source.manifest(day, version=selection.version, so_far=selection.so_far)
            except NotFound as error:
                if day == parse_day("today") and not selection.so_far and selection.version is None:
                    return NotFound(f"{day} has not ended, so it is not published: read it with --so-far")
                return error

        found = dict(zip(selection.days, each(find, selection.days), strict=True))
        manifests = {day: manifest for day, manifest in found.items() if isinstance(manifest, Manifest)}
        if errors := {day: error for day, error in found.items() if isinstance(error, NotFound)}:
            first = next(iter(errors.values()))
            if len(found) == 1:
                raise first
            rest = f". The other days are {days_text(list(manifests))}" if manifests else ""
            raise NotFound(f"the range lacks {days_text(list(errors))}: {first}{rest}")
        view = cls(source, selection, manifests)
        return view.of_taps(selection.taps) if selection.taps and not hasattr(source, "all_taps") else view

    @property
    def known_taps(self) -> set[str]:
        """Those that sent any of these days, or were expected to."""
        return {tap for m in self.manifests.values() for tap in (*m.taps, *m.unsigned_taps, *m.signed_off)}

    def of_taps(self, taps: Iterable[str], *, expected: Iterable[str] = ()) -> "View":
        """Keep the packets of these taps. Reading them raises NotFound once their captures have expired.

        So does a tap that is neither known to these days nor `expected`, since it may be mistyped.
        """
        from hypersum.analysis.kept.tap import OfTaps  # It brings all that reads captures.

        known = self.known_taps.union(expected)
        if not (chosen := tuple(sorted(set(taps)))) or not known.issuperset(chosen):
            name, days = min(set(chosen) - known, default=""), days_text(self.selection.days)
            raise NotFound(f"{days} has no tap {name!r}: the taps are {', '.join(sorted(known)) or 'none'}")
        source = OfTaps(self.source, chosen)
        manifests = {day: source.narrowed(manifest) for day, manifest in self.manifests.items()}
        return View(source, replace(self.selection, taps=chosen), manifests)

    def where(self, **changes: Any) -> "View":
        """Replace fields of the selection. `days` may only be narrowed."""
        selection = replace(self.selection, **changes)
        return View(self.source, selection, {day: self.manifests[day] for day in selection.days}, self._pages)

    def split(self, each: Literal["hour", "day"]) -> dict[tuple[str, int | None], "View"]:
        """Return a view of each day, or of each of its selected hours."""
        days, hours = self.selection.days, self.selection.hours
        if each == "day":
            return {(day, None): self.where(days=(day,)) for day in days}
        return {(day, hour): self.where(days=(day,), hours=(hour,)) for day in days for hour in hours}

    def notes(self) -> list[Caveat]:
        """Return all that a reader should know before trusting the selected hours and taps."""
        return caveats(self.source, self.selection, self.manifests)

    def caveats(self) -> list[str]:
        """The same, a line for each."""
        return [caveat.text for caveat in self.notes()]

    def shortfalls(self) -> list[str]:
        """Say why the matrices may hold less than the whole of their days."""
        return [caveat.text for caveat in self.notes() if caveat.is_shortfall]

    def is_unfinished(self, day: str) -> bool:
        """Whether the day's later hours may simply not have arrived."""
        return is_unfinished(self.manifests[day])

    def pages(self) -> list[Outline]:
        """Return the pages of the selected periods that have packets."""
        return pages_of([self])[0]

    def cells(self, by_destination: bool = False, *, unaddressed: bool = True) -> Iterator[Cells]:
        """Stream the cells in key order, the unaddressed first. No chunk is empty."""
        for section in (Section.UNADDRESSED, *addressed_sections(by_destination))[not unaddressed :]:
            for piece in self.reduce(section, Take()):
                yield from piece.cells()

    def rows(self, by_destination: bool = False) -> Iterator[Rows]:
        """Stream the packets and degree of each source, or of each destination, in order."""
        for section in addressed_sections(by_destination):
            yield from joined(self.reduce(section, Tally()))

    def totals(self) -> Totals:
        if self.is_stored:
            (manifest,), (period,) = self.manifests.values(), self.selection.periods
            held = manifest.periods.get(period)
            return Totals(held.packets, held.cells or 0, held.unaddressed) if held else Totals(0, 0, 0)
        # Either orientation has the same totals, so read the one whose rows are selected.
        by_destination = self.selection.filter.src is None and self.selection.filter.dst is not None
        summary = self.summary([Section.UNADDRESSED, *addressed_sections(by_destination)])
        cells = sum(part.cells for at, part in summary.sections.items() if at is not Section.UNADDRESSED)
        return Totals(summary.total(by_destination)[0], cells, summary.unaddressed)

    @property
    def is_stored(self) -> bool:
        """Whether this is one period as it was published, which its page already summarizes."""
        chosen = self.selection
        if not (len(chosen.days) == len(chosen.periods) == 1 and all(map(chosen.keeps_all, Section))):
            return False
        held = self.manifests[chosen.days[0]].periods.get(chosen.periods[0])
        return not held or held.cells is not None

    def summary(self, sections: Iterable[Section] = Section) -> Summary:
        """Summarize these sections, given in order. It reads no tile where a page has the answer."""
        if len(pages := self.pages()) == 1 and any(map(self.selection.keeps_all, Section)):
            fetch_summaries(pages)  # Once, before the threads start.
        found = each(self._summary, list(sections), workers=1 if self.is_stored else READERS)
        return shortened(merge(found), SHORT_TOP)

    def _summary(self, section: Section) -> Summary:
        return self.stored_summary([section], SHORT_TOP) or merge(self.reduce(section, Summarize()))

    def stored_summary(self, sections: Sequence[Section], top: int) -> Summary | None:
        """Return their summary, if one is stored whose top lists are exact that far."""
        if len(pages := self.pages()) != 1 or not all(map(self.selection.keeps_all, sections)):
            return None
        found = each(partial(pages[0].summary_to, top), sections)
        return None if None in found else merge(filter(None, found))

    def reduce(self, section: Section, reduction: Reduction[R], layers: Sequence["View"] = ()) -> Iterator[R]:
        """Run a reduction beside the tiles. With `layers`, their periods replace this view's."""
        return sweep(self.source, pages_of(layers or [self]), recipe_of(self.selection, section, reduction))

    def _outlines(self) -> list[Outline]:
        periods = (m.periods.get(n) for m in self.manifests.values() for n in self.selection.periods)
        return [self._pages.setdefault(one.summary_part, Outline(self.source, one)) for one in periods if one]


def pages_of(views: Sequence[View]) -> list[list[Outline]]:
    """Return each view's pages."""
    if of_taps := [view for view in views if hasattr(view.source, "all_taps")]:  # Added up side by side.
        periods = [(m, n) for v in of_taps for m in v.manifests.values() for n in v.selection.periods]
        each(lambda period: period[0].periods.get(period[1]), periods, workers=len(HOURS))
    return [view._outlines() for view in views]
