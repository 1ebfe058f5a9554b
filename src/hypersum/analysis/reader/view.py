"""A selection of cells, pinned to one version of each of its days.

A view and everything derived from it read the manifests that were current when it was opened, so
a later publication never shows through. A question looks each day up once: its other sides come from
`View.beside`. Views are immutable and thread-safe.
"""

import dataclasses
from collections.abc import Collection, Iterable, Iterator, Mapping, Sequence
from dataclasses import dataclass, field
from functools import partial
from itertools import groupby
from operator import attrgetter
from typing import Any, Literal, TypeVar, get_args

from msgspec import Struct
from msgspec.structs import replace

from hypersum.analysis.jobs.grouping import GroupTable
from hypersum.analysis.jobs.job import unpack
from hypersum.analysis.jobs.reductions import Piece, Reduction, Summarize, Take, Tally
from hypersum.analysis.jobs.scan import Apart
from hypersum.analysis.reader.asking import recipe_of, sweep, sweep_each
from hypersum.analysis.reader.caveats import Caveat, caveats, is_unfinished
from hypersum.analysis.reader.measured import (
    fetch_manifests,
    has_older_matrices,
    lack_of,
    link_pages,
    needs_of,
    wait_for,
)
from hypersum.analysis.reader.outline import Outline, fetch_summaries
from hypersum.analysis.shared.rows import Rows, joined
from hypersum.analysis.shared.selection import MAX_PERIODS, Column, Selection
from hypersum.analysis.shared.services import port_of
from hypersum.analysis.shared.threads import READERS, each
from hypersum.analysis.shared.times import days_text, parse_since
from hypersum.errors import HypersumError, NotFound
from hypersum.matrix.cells import Cells
from hypersum.matrix.keys import Section, addressed_sections
from hypersum.matrix.summary import Summary, merge
from hypersum.periods import HOURS, parse_day
from hypersum.plan.manifest import SHORT_TOP, Manifest, Part, Period, Table
from hypersum.plan.pages import shortened
from hypersum.plan.table import may_come
from hypersum.store.source import Source

R = TypeVar("R")
Each = Literal["hour", "day"]
Found = Mapping[str, Manifest | NotFound]  # Days as the store gave them: the packets of all taps.

FETCHED_CELLS = 10_000_000  # About 40 MB, as they come.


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
    earlier: "View | None" = None  # The hours of `new_since`, with all taps' packets.
    skipped: tuple[Caveat, ...] = ()  # One for each day that `skip_missing` has passed over.
    found: Found = field(default_factory=dict, repr=False, compare=False)  # All that was looked up for it.
    serves: tuple[str, ...] = ()  # The days that the reader selected, if this is only their other side.
    borrowed: tuple[str, ...] = ()  # The caveats of the vectors that chose its addresses.

    @classmethod
    def open(cls, source: Source, selection: Selection, known: Found | None = None) -> "View":
        """Raises NotFound if a day is missing, and not skipped, since the rest would pass for the whole.

        The days that are `known` are not looked up again.
        """
        store, known = source.all_taps, known or {}

        def find(day: str) -> Manifest | NotFound:
            if day in known:
                return known[day]
            try:
                return store.manifest(day, version=selection.version, so_far=selection.so_far)
            except NotFound as error:
                if day == parse_day("today") and not selection.so_far and selection.version is None:
                    return NotFound(f"{day} has not ended, so it is not published: read it with --so-far")
                return error

        before = _earlier_selection(selection)
        found = dict(zip(selection.days, each(find, selection.days), strict=True))
        manifests = {day: manifest for day, manifest in found.items() if isinstance(manifest, Manifest)}
        errors = {day: error for day, error in found.items() if isinstance(error, NotFound)}
        if errors and not (selection.skip_missing and manifests):
            first = next(iter(errors.values()))
            if len(found) == 1:
                raise first
            rest = (
                f". The other days are {days_text(list(manifests))}: --skip-missing reads them"
                if manifests
                else ""
            )
            raise NotFound(f"the range lacks {days_text(list(errors))}: {first}{rest}")
        skipped = tuple(Caveat(day, "missing", f"{day} is left out: {why}") for day, why in errors.items())
        manifests = {day: source.narrowed(manifest) for day, manifest in manifests.items()}
        chosen = replace(selection, days=tuple(manifests))
        view = cls(source, chosen, manifests, skipped=skipped, found={**known, **found})._after(before)
        if selection.taps or not selection.is_of_all_packets:
            movable = manifests.keys() - known.keys()
            view = view._completed(movable=movable, only_expired=selection.is_of_all_packets)
        return (view.of_taps(selection.taps) if selection.taps and source is store else view).requiring()

    @property
    def store(self) -> Source:
        """Its source with the packets of all taps."""
        return self.source.all_taps

    def beside(self, selection: Selection) -> "View":
        """Open another side of the same question. It has this view's taps, or else those of all."""
        source = self.source if selection.taps else self.store
        return View.open(source, selection, self.found)._with(serves=self.serves or self.selection.days)

    @property
    def asked(self) -> Selection:
        """The selection with its skipped days. A relative time counts from this, so no gap can move it."""
        days = sorted([*self.selection.days, *(caveat.day for caveat in self.skipped)])
        return replace(self.selection, days=tuple(days))

    def new_since(self, since: str) -> "View":
        """Keep only the links that some time before this view lacks. See `times.parse_since`."""
        self.require_all_links("a second `since` can't be applied")
        before = _earlier_selection((view := self.where(new_since=since)).asked)
        return view._after(before)

    def _after(self, before: Selection | None) -> "View":
        if before is None:
            return self
        try:
            earlier = self.beside(before)
        except NotFound as error:  # Not even `skip_missing` skips them all, or every link would pass for new.
            raise NotFound(f"which links are new can't be told without the earlier days: {error}") from None
        return dataclasses.replace(self, earlier=earlier, found=earlier.found)

    def whole(self, day: str) -> Manifest:
        """Return one of its days as the store gave it, with the packets of all taps."""
        if isinstance(found := self.found.get(day) or self.manifests[day], NotFound):
            raise found
        return found

    def require_all_links(self, what: str) -> None:
        if self.earlier:
            raise HypersumError(f"{what} for new links alone: select by address instead")

    @property
    def known_taps(self) -> set[str]:
        """Those that sent any of these days, or were expected to."""
        days = map(self.whole, self.manifests)
        return {tap for day in days for tap in (*day.taps, *day.unsigned_taps, *day.signed_off)}

    def require_taps(self, taps: Collection[str], *, expected: Iterable[str] = ()) -> None:
        """Refuse a tap that is neither known to these days nor `expected`, since it may be mistyped."""
        stopped = (tap for day in self.manifests for tap in self.whole(day).silent_taps)
        known = self.known_taps.union(expected, stopped)
        if not taps or not known.issuperset(taps):
            name, days = min(set(taps) - known, default=""), days_text(self.selection.days)
            raise NotFound(f"{days} has no tap {name!r}: the taps are {', '.join(sorted(known)) or 'none'}")

    def of_taps(self, taps: Iterable[str], *, expected: Iterable[str] = ()) -> "View":
        """Keep the packets of these taps. A day whose table lacks them needs its captures for that."""
        from hypersum.analysis.kept.tap import OfTaps  # It brings all that reads captures.

        self.require_taps(chosen := tuple(sorted(set(taps))), expected=expected)
        if dropped := set(chosen).difference(self.selection.taps or chosen):
            raise NotFound(f"this selection has no tap {min(dropped)!r}: select it from the whole day")
        # Captures that are kept can be counted again at once, so only the others wait for a table.
        source, view = OfTaps(self.source, chosen), self.completed(only_expired=True)
        manifests = {day: source.narrowed(view.whole(day)) for day in view.manifests}
        return view.with_sums(chosen, source, manifests).requiring()

    def with_sums(self, taps: tuple[str, ...], source: Source, manifests: dict[str, Manifest]) -> "View":
        """Like `of_taps`, with the source and the manifests that it gave for the same snapshots."""
        selection = replace(self.selection, taps=taps)
        return self._with(source=source, selection=selection, manifests=manifests, _pages={})

    def completed(self, *, may_move: bool = False, only_expired: bool = False) -> "View":
        """Wait for any columns still to come. One that nobody has read `may_move` to later snapshots.

        A question that the captures can answer too waits only for the days of which some have expired.
        """
        return self._completed(movable=self.manifests.keys() if may_move else (), only_expired=only_expired)

    def _completed(self, *, movable: Collection[str], only_expired: bool = False) -> "View":
        def wait(day: str) -> Manifest:
            return wait_for(
                self.store, self.whole(day), may_move=day in movable and not self.selection.version
            )

        days = [
            day for day, one in self.manifests.items() if may_come(one) and (one.expired or not only_expired)
        ]
        if not days:
            return self
        found = dict(zip(days, each(wait, days), strict=True))
        own = {day: self.source.narrowed(manifest) for day, manifest in found.items()}
        view = self._with(manifests=self.manifests | own, found={**self.found, **found})
        return view._after(self.earlier.asked if self.earlier else None)

    def without_table(self, day: str, why: str) -> "View":
        """Take a day that it has looked up to have only its links, as views beside it then will."""
        manifest = replace(self.whole(day), table=Table(lacks=why), measured=None)
        own = {day: self.source.narrowed(manifest)} if day in self.manifests else {}
        return self._with(manifests=self.manifests | own, found={**self.found, day: manifest})

    def _with(self, **changes: Any) -> "View":
        """Return a plain view, since what a subclass holds is true only of its own cells."""
        return View(**{own.name: getattr(self, own.name) for own in dataclasses.fields(View)} | changes)

    def lack(self, *columns: str) -> str:
        """Say why one of its days lacks one of these now, or what its selection needs, if any does.

        The names are those of `measured.lack_of`.
        """
        lacks = (
            lack_of(one, [*needs_of(self.selection, day), *columns]) for day, one in self.manifests.items()
        )
        return next(filter(None, lacks), "")

    def requiring(self, *columns: str) -> "View":
        """Wait for these and for what its selection needs, and raise NotFound if a day will not have them."""
        view = self.completed() if columns or not self.selection.is_of_all_packets else self
        view._require(*columns)
        return view

    def _require(self, *columns: str) -> None:
        if lack := self.lack(*columns):
            raise NotFound(lack)

    def reading(self, **changes: Any) -> "View":
        """Like `where`, for the column and the service. It waits for those."""
        return self._with(selection=replace(self.selection, **changes)).requiring()

    def require_packets(self) -> None:
        if not self.selection.is_of_all_packets:
            raise HypersumError("this needs a day's own packets: select no other count, and no service")

    def counting(self, column: Column) -> "View":
        """Return the same cells with another of their sums."""
        if self.selection.min_packets > 1 and self.selection.column != column:
            raise HypersumError(_picked_text(column))
        return self.reading(column=column)

    def in_bytes(self) -> "View":
        return self.counting("bytes")

    @property
    def lack_of_bytes(self) -> str:
        """Why `in_bytes` would wait or fail, if it would."""
        if self.selection.min_packets > 1 and not self.selection.of_bytes:
            return _picked_text("bytes")
        return self.where(days=self.selection.days, column="bytes").lack()

    @property
    def lack_of_hours(self) -> str:
        """Why one of its days has only the whole day's sums, if any does."""
        return next(filter(None, (lack_of(one, ["hours"]) for one in self.manifests.values())), "")

    def where(self, **changes: Any) -> "View":
        """Replace fields of the selection. `days` may only be narrowed."""
        selection = replace(self.selection, **changes)
        manifests = {day: self.manifests[day] for day in selection.days}
        skipped = () if "days" in changes else self.skipped
        return self._with(selection=selection, manifests=manifests, skipped=skipped)

    def split(self, each: Each) -> dict[tuple[str, int | None], "View"]:
        """Return a view of each day, or of each of its selected hours."""
        if each not in get_args(Each):
            raise HypersumError(f"{each!r} is no period: use hour or day")
        days, hours = self.selection.days, self.selection.hours_of
        if each == "day":
            return {(day, None): self.where(days=(day,)) for day in days}
        return {(day, hour): self.where(days=(day,), hours=(hour,)) for day in days for hour in hours(day)}

    def noting(self, notes: Iterable[str]) -> "View":
        return self._with(borrowed=tuple(dict.fromkeys([*self.borrowed, *notes])))

    def notes(self) -> list[Caveat]:
        """Return all that a reader should know before trusting the selected hours and taps."""
        earlier = self.earlier.notes() if self.earlier else []
        own = [*self.skipped, *caveats(self.source, self.selection, self.manifests, self.serves)]
        own += self._lower_ports()
        told = {note.text for note in (*earlier, *own)}
        own += (Caveat(self.selection.days[0], "index", text) for text in self.borrowed if text not in told)
        return [note for note in earlier if note not in own] + sorted(own, key=attrgetter("day"))

    def _lower_ports(self) -> Iterator[Caveat]:
        for day, manifest in self.manifests.items() if port_of(self.selection.service) > 0 else ():
            if has_older_matrices(manifest):
                text = f"{day} has only each packet's lower port, since an earlier release counted it"
                yield Caveat(
                    day, "lower_port", f"{text}, so this service lacks any packets with a lower port"
                )

    def caveats(self) -> list[str]:
        """The same, a line for each."""
        return [caveat.text for caveat in self.notes()]

    def shortfalls(self) -> list[str]:
        """Say why the matrices may hold less than the whole of their days."""
        return [caveat.text for caveat in self.notes() if caveat.is_shortfall]

    def warnings(self) -> list[str]:
        """The shortfalls that a reader doesn't expect."""
        return [caveat.text for caveat in self.surprises() if caveat.is_shortfall]

    def surprises(self) -> list[Caveat]:
        """The doubts, less the sign-offs that a reader of `so_far` knows are yet to come."""
        notes = self.notes()
        filling = {
            note.day for note in notes if note.kind == "so_far" and is_unfinished(self.whole(note.day))
        }
        return [
            note for note in notes if note.is_doubt and (note.kind != "unsigned" or note.day not in filling)
        ]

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
        return totals_of([self])[0]

    @property
    def is_stored(self) -> bool:
        """Whether this is one period as it was published, which its page already summarizes."""
        chosen = self.selection
        if not (len(chosen.days) == chosen.period_count == 1 and all(map(chosen.keeps_all, Section))):
            return False
        return len(pages := self.pages()) <= 1 and all(page.is_summarized for page in pages)

    def summary(self, sections: Iterable[Section] = Section) -> Summary:
        """Summarize these sections, given in order. It reads no tile where a page has the answer."""
        return summaries_of([self], list(sections))[0]

    def stored_summary(self, sections: Sequence[Section], top: int) -> Summary | None:
        """Return their summary, if one is stored whose top lists are exact that far."""
        if len(pages := self.pages()) != 1 or not all(map(self.selection.keeps_all, sections)):
            return None
        found = each(partial(pages[0].summary_to, top), sections)
        return None if None in found else merge(filter(None, found))

    def reduce(
        self,
        section: Section,
        reduction: Reduction[R],
        layers: Sequence["View"] = (),
        groups: GroupTable | None = None,
    ) -> Iterator[R]:
        """Run a reduction beside the tiles. With `layers`, their periods replace this view's."""
        pages = pages_of([*(layers or [self]), *filter(None, [self.earlier])])
        return sweep(
            self.source, pages, replace(recipe_of(self.selection, section, reduction), groups=groups)
        )

    def _outlines(self) -> list[Outline]:
        _require_few(sum(view.selection.period_count for view in (self, self.earlier) if view))
        self._require()
        return [page for manifest in self.manifests.values() for page in self._outlines_of(manifest)]

    def _outlines_of(self, manifest: Manifest) -> list[Outline]:
        if not self._reads_links(manifest):
            return link_pages(self.source, manifest, self.selection)
        periods = map(manifest.periods.get, self.selection.periods_of(manifest.day))
        return [self._pages.setdefault(one.summary_part, Outline(self.source, one)) for one in periods if one]

    def _reads_links(self, manifest: Manifest) -> bool:
        """Whether a day's own periods have its cells. `OfTaps` gives it those if its table lacks taps."""
        return self.selection.is_of_all_packets and not (
            self.selection.taps and not lack_of(manifest, ["taps"])
        )


def _picked_text(column: Column) -> str:
    option = "--bytes" if column == "bytes" else "--opens"
    return f"{column} can't be added up over cells that --min-packets picks: list those with `query {option}`"


def _earlier_selection(chosen: Selection) -> Selection | None:
    if chosen.new_since is None:
        return None
    before = Selection((), so_far=chosen.so_far, skip_missing=chosen.skip_missing)
    return before.during(parse_since(chosen.new_since, chosen.start))


def days_read(chosen: Selection) -> set[str]:
    """Return the days that a view of it looks up."""
    return {day for side in (chosen, _earlier_selection(chosen)) if side for day in side.days}


def totals_of(views: Sequence[View]) -> list[Totals]:
    """The views differ only in their periods, here and in the next two."""
    each_own = pages_of(views)  # Side by side, if taps must be counted again.
    if all(view.is_stored for view in views):
        held = [pages[0].period if pages else Period(0, 0, 0) for pages in each_own]
        return [Totals(period.packets, period.cells or 0, period.unaddressed) for period in held]
    # Either orientation has the same totals, so read the one whose rows are selected.
    by_destination = (by := views[0].selection.filter).src is None and by.dst is not None
    sections = addressed_sections(by_destination)

    def totals(summary: Summary) -> Totals:
        cells = sum(part.cells for at, part in summary.sections.items() if at in sections)
        return Totals(summary.total(by_destination)[0], cells, summary.unaddressed)

    return list(map(totals, summaries_of(views, [Section.UNADDRESSED, *sections])))


def summaries_of(views: Sequence[View], sections: Sequence[Section]) -> list[Summary]:
    def of_section(section: Section) -> list[Summary]:
        stored = [view.stored_summary([section], SHORT_TOP) for view in views]
        others = [view for view, known in zip(views, stored, strict=True) if not known]
        scanned = map(merge, reduce_each(others, section, Summarize()))
        return [known or next(scanned) for known in stored]

    pages = [own[0] for own in pages_of(views) if len(own) == 1 and own[0].is_summarized]
    if any(map(views[0].selection.keeps_all, sections)):
        fetch_summaries(pages)  # Once, before the threads start.
    found = each(of_section, sections, workers=1 if views[0].is_stored else READERS)
    return [shortened(merge(own), SHORT_TOP) for own in zip(*found, strict=True)]


def reduce_each(views: Sequence[View], section: Section, reduction: Reduction[R]) -> list[list[R]]:
    """Return each view's results, which must be small. One request does for all, but for new links."""
    if len(views) > 1 and views[0].earlier and any(page.choice for own in pages_of(views) for page in own):
        days = [list(own) for _, own in groupby(views, attrgetter("selection.days"))]
        return [found for own in each(partial(_new_links_apart, section, reduction), days) for found in own]
    if len(views) <= 1 or views[0].earlier:
        return each(lambda view: list(view.reduce(section, reduction)), views)
    return sweep_each(views[0].source, pages_of(views), recipe_of(views[0].selection, section, reduction))


def _new_links_apart(section: Section, reduction: Reduction[R], views: Sequence[View]) -> list[list[R]]:
    """One day's hours share a reading of its table."""
    found = list(views[0].reduce(section, Apart(reduction, len(views)), views))  # type: ignore[arg-type]
    return [[unpack(own[at], reduction.result()) for own in found if own[at]] for at in range(len(views))]


@dataclass(frozen=True, kw_only=True)
class _Fetched(View):
    pieces: Sequence[Piece]  # All its cells, by source.

    def cells(self, by_destination: bool = False, *, unaddressed: bool = True) -> Iterator[Cells]:
        if by_destination or not unaddressed:
            return super().cells(by_destination, unaddressed=unaddressed)
        return (cells for piece in self.pieces for cells in piece.cells())


def with_cells(views: Sequence[View]) -> Sequence[View]:
    """If a filter leaves them few cells, return views that hold those, having asked for all at once."""
    if views[0].selection.filter.keeps_unaddressed or views[0].earlier:
        return views
    if sum(totals.cells for totals in totals_of(views)) > FETCHED_CELLS:
        return views
    families = (reduce_each(views, section, Take()) for section in addressed_sections(False))
    return [_Fetched(**vars(view), pieces=v4 + v6) for view, v4, v6 in zip(views, *families, strict=True)]


def require_summable(chosen: Selection) -> None:
    """Only a reader that takes the days one by one, as `seen` does, may have more."""
    before = _earlier_selection(chosen)
    _require_few(chosen.period_count + (before.period_count if before else 0))


def _require_few(periods: int) -> None:
    if periods > MAX_PERIODS:
        raise HypersumError(
            f"a selection may add {MAX_PERIODS} days or separate hours at most, and this has {periods:,}: "
            "use whole days, or fewer"
        )


def pages_of(views: Sequence[View]) -> list[list[Outline]]:
    """Return each view's pages."""
    days = [(view, one, view._reads_links(one)) for view in views for one in view.manifests.values()]
    if others := [one for _, one, reads_links in days if not reads_links]:
        fetch_manifests(views[0].source, others)
    if of_taps := [(view, one) for view, one, reads_links in days if reads_links and view.selection.taps]:
        periods = [(one, n) for view, one in of_taps for n in view.selection.periods_of(one.day)]
        each(lambda period: period[0].periods.get(period[1]), periods, workers=len(HOURS))
    return [view._outlines() for view in views]
