"""The job that runs scans beside their tiles. Any reader may send it, so it is validated."""

from collections.abc import Iterable, Iterator, Sequence
from itertools import chain, groupby
from typing import Annotated, Any, ClassVar

from msgspec import Meta

from hypersum.analysis.jobs.grouping import regrouped
from hypersum.analysis.jobs.job import Job, pack, unpack
from hypersum.analysis.jobs.key_spans import after, link_size, section_end
from hypersum.analysis.jobs.reductions import (
    Piece,
    Reduction,
    Summarize,
    Take,
)
from hypersum.analysis.jobs.scan import (
    MAX_LAYERS,
    MAX_ROOM,
    MAX_SCANS,
    MAX_SLICES,
    Answer,
    Edge,
    Found,
    Recipe,
    Scan,
    size_of,
)
from hypersum.analysis.jobs.scan_slices import ScanSlices, Slice, computing
from hypersum.analysis.shared.rows import both_ways, lacked_by, of_links_with, rolled_up
from hypersum.errors import HypersumError
from hypersum.matrix.add import summarize_sum
from hypersum.matrix.cells import Cells, add
from hypersum.matrix.keys import FIRST, LAST
from hypersum.matrix.table import with_lower_ports
from hypersum.matrix.tile import encode
from hypersum.protocol.jobs import JobSite, Slices


class Scans(Job[list[Answer]], frozen=True):
    """One core's share of a sweep. They share a request, since that costs as much as ten narrow slices."""

    queue: ClassVar[None] = None  # Each scan takes a turn of its own, so that other readers get in between.
    is_shared: ClassVar[bool] = True
    recipe: Recipe
    scans: Annotated[tuple[Scan, ...], Meta(max_length=MAX_SCANS)]
    room: Annotated[int, Meta(ge=0, le=MAX_ROOM)] | None = (
        None  # For the answers. None takes one of any size.
    )
    is_wide: bool = True  # As its sweep is.

    def run(self, site: JobSite) -> list[Answer]:
        answers, held = list[Answer](), 0
        for scan in self.scans:
            _validate(self.recipe, scan)
        for scan in self.scans:
            answer = self._work_out(scan, site)
            size = sum(map(size_of, answer.found))
            fits = not held or not size if self.room is None else held + size <= self.room
            answers.append(answer if fits else Answer(withheld_bytes=size))
            held += size * fits
        return self._merged(answers)

    def _merged(self, answers: list[Answer]) -> list[Answer]:
        """Give the first of each run of scans what they all found, so that the lead has little to merge."""
        runs = list[list[int]]()
        for at, (scan, answer) in enumerate(zip(self.scans, answers, strict=True)):
            if not (answer.cuts or answer.withheld_bytes):
                is_next = scan.follows and runs and runs[-1][-1] == at - 1
                runs.append([*(runs.pop() if is_next else ()), at])
        for first, *others in runs:
            if others:
                found = [one for at in (first, *others) for one in answers[at].found]
                answers[first : others[-1] + 1] = [
                    Answer(tuple(merged(self.recipe, found))),
                    *[Answer()] * len(others),
                ]
        return answers

    def _work_out(self, scan: Scan, site: JobSite) -> Answer:
        """A small sweep's scans don't queue behind wide ones, and only those give way to a close."""

        def fetch(wanted: Sequence[Slice]) -> list[bytes]:
            slices = site.slices(wanted)
            site.stand_back()  # A close may have begun meanwhile.
            return slices

        with site.turn("core" if self.is_wide else "rows"):
            if self.is_wide:
                site.pause()
            return evaluate(self.recipe, scan, fetch if self.is_wide else site.slices)


def merged(recipe: Recipe, parts: Iterable[Found]) -> Iterator[Found]:
    """Merge the neighbours that are small, among the results of ranges that follow one another."""

    def is_merged(part: Found) -> bool:
        return isinstance(part, bytes) and (reduction.is_bounded or reduction.is_small(part))

    reduction: Reduction[Any] = recipe.reduction
    for are_merged, group in groupby(parts, is_merged):
        own: list[Any] = list(group)
        if are_merged and len(own) > 1:
            own = [pack(reduction.merge((unpack(part, reduction.result()) for part in own), recipe.section))]
        yield from own


def _validate(recipe: Recipe, scan: Scan) -> None:
    if len(scan.spans) * sum(map(len, scan.layers)) > max(MAX_SLICES, 2 * len(scan.layers)) * MAX_LAYERS:
        raise HypersumError(f"a scan may read {MAX_SLICES} slices at most: select fewer periods")
    bounds = [recipe.section.prefix, *chain(*scan.spans), section_end(recipe.section)]
    if bounds != sorted(bounds):
        raise HypersumError("a scan's spans must be in order, and inside its section")


def evaluate(recipe: Recipe, scan: Scan, fetch: Slices) -> Answer:
    section, reduction = recipe.section, recipe.reduction
    is_plain_sum = recipe == Recipe(section, reduction) and scan.rows is None
    is_plain_sum &= len(scan.spans) == len(scan.layers) == 1
    if is_plain_sum and reduction == Take():
        sizes, span = [ref.size for ref in scan.layers[0]], scan.spans[0]
        # A tile and its additions are less work for the reader to add than for this node to encode.
        if 0 < len(sizes) <= MAX_LAYERS and sum(sizes) <= 2 * sizes[0]:
            return Answer((pack(Piece(tuple(fetch([(ref, *span) for ref in scan.layers[0]])), *span)),))

    slices = ScanSlices(recipe, scan)
    if cuts := slices.fetch_all(fetch):
        return Answer(cuts=cuts)
    with computing:
        if is_plain_sum and isinstance(reduction, Summarize):  # Its cells need never be held.
            summary = summarize_sum(slices.of_layer(0), *scan.spans[0], top=reduction.top)
            return Answer((pack(summary),) if summary.sections else ())
        layers = slices.layers()
        if recipe.only_new:
            layers = [lacked_by(layer, layers[-1]) for layer in layers[:-1]]
        if recipe.mirrored:
            pairs = zip(layers[: (half := len(layers) // 2)], layers[half:], strict=True)
            layers = [add(pair) if recipe.groups else both_ways(*pair) for pair in pairs]
        head = tail = None
        if rolls := recipe.rollup.changes(section):
            layers = [rolled_up(layer, *recipe.rollup.bits(section)) for layer in layers]
        if recipe.groups:
            layers = [regrouped(layer, None, recipe.groups) for layer in layers]
        if rolls or recipe.groups or (section.in_table and scan.choices and not recipe.keeps_links_whole):
            size = 1 + section.address_size if rolls or recipe.groups else link_size(section)
            head, layers = _take_edge(layers, size, first=True)
            tail, layers = _take_edge(layers, size, first=False)
        elif recipe.keeps_links_whole and scan.choices and not section.has_minutes:
            head, layers = _take_cut_link(recipe, layers, scan.spans[0][0])
            tail, layers = _take_cut_link(recipe, layers, scan.spans[-1][1])
        if recipe.min_packets > 1 and not section.in_table:
            layers = [layer[layer.counts >= recipe.min_packets] for layer in layers]
        elif recipe.min_packets > 1 and scan.choices:  # Only then are its links whole. See `table.rows`.
            layers = [of_links_with(layer, recipe.min_packets) for layer in layers]
        result = pack(reduction.apply(layers)) if any(layers) else None
        return Answer(tuple(found for found in (head, result, tail) if found is not None))


def _take_cut_link(recipe: Recipe, layers: list[Cells], bound: bytes) -> tuple[Edge | None, list[Cells]]:
    """Take the rows of the link that a scan's bound lies in, if any, to be reduced with all its others."""
    link = bound[: link_size(recipe.section)]
    if link == bound or not any(parts := [layer.between(link, after(link)) for layer in layers]):
        return None, layers
    fewer = (with_lower_ports(part, keeps_taps=recipe.reduction.tells_taps_apart) for part in parts)
    others = [layer.between(FIRST, link) or layer.between(after(link), LAST) for layer in layers]
    return Edge(link, tuple(encode([part]) for part in fewer)), others


def _take_edge(layers: list[Cells], size: int, *, first: bool) -> tuple[Edge | None, list[Cells]]:
    ends = [layer.key(0 if first else -1)[:size] for layer in layers if layer]
    if not ends:
        return None, layers
    row = min(ends) if first else max(ends)
    edge = Edge(row, tuple(encode([layer.between(row, after(row))]) for layer in layers))
    return edge, [layer.between(after(row), LAST) if first else layer.between(FIRST, row) for layer in layers]
