"""The reader's end of a sweep: it asks, follows up on what a reply leaves, and hands the results on in order.

Memory is bounded by the replies under way, plus at most GATHER_CELLS cells that were read in the
other orientation. Those, and the pieces of one rolled-up row, wait in a temporary file.
"""

from collections import deque
from collections.abc import Iterable, Iterator, Sequence
from concurrent.futures import Future
from functools import partial
from itertools import groupby, islice
from threading import Lock
from typing import Any

from msgspec.structs import astuple, replace

from hypersum.analysis.jobs.job import unpack
from hypersum.analysis.jobs.key_spans import section_end
from hypersum.analysis.jobs.reductions import Reduction, Take
from hypersum.analysis.jobs.scan import Apart, Found, Recipe, Scan
from hypersum.analysis.jobs.scan_plans import (
    MAX_RANGES,
    SLICE_CELLS,
    Period,
    moved,
    row_end,
    spans_within,
    touches,
)
from hypersum.analysis.jobs.sweep import Item, Rest, Sweep, finished_row, scan_here
from hypersum.analysis.reader.outline import Outline, fetch_summaries
from hypersum.analysis.reader.sites import ask, core_count
from hypersum.analysis.reader.spill import Spill
from hypersum.analysis.shared.addresses import Addresses
from hypersum.analysis.shared.selection import Filter, Selection
from hypersum.analysis.shared.threads import READERS, each, helpers
from hypersum.matrix.cells import concatenate, transpose
from hypersum.matrix.keys import FIRST, LAST, Section
from hypersum.matrix.tile import encode
from hypersum.plan.stored import Ref
from hypersum.store.source import Source

Pages = Sequence[Sequence[Outline]]  # Of each layer. A layer's periods are added.
Gathered = tuple[tuple[Ref, ...], ...]  # Each layer's tiles in a temporary file.

GATHER_CELLS = 16_000_000  # About 64 MB.
GATHER_COST = 8  # A cell that the reader turns round takes as long as so many that a core scans.
LEAST_GATHER_CELLS = 1_000_000  # A tenth of a second, which spares a large cluster the scan of a whole day.
MAX_LISTS = 50_000  # Of tiles, in one request whose layers are swept apart: 6 MB.
MAX_LED_CELLS = 10**10  # Of such a request, in one band. Its lead then plans about 10,000 scans at most.
_LIKELY_CELLS = 100  # Of a listed address.


def recipe_of(by: Selection, section: Section, reduction: Reduction[Any]) -> Recipe:
    # A long list goes to every node, so the other family's part stays here.
    sets = Filter(*(keys and keys.family(section.address_size) for keys in astuple(by.filter)))
    only_new = by.new_since is not None
    if section.links is Section.UNADDRESSED:
        is_kept = by.filter.keeps_unaddressed and by.service is None and not only_new
        sets = Filter() if is_kept else Filter(Addresses())
    return Recipe(section, reduction, sets, by.rollup, by.min_packets, only_new)  # type: ignore[arg-type]


def sweep(source: Source, layers: Pages, recipe: Recipe) -> Iterator[Any]:
    """Reduce the selected cells of one section, and yield the results in key order. None is empty."""
    with Spill() as spill:
        if (gathered := _gather(source, layers, recipe, spill)) is None:
            yield from results(recipe, (found for _, found in _replies(source, _job(layers, recipe))))
        else:
            yield from results(recipe, _scan_gathered(gathered, recipe, spill))


def sweep_each(source: Source, layers: Pages, recipe: Recipe) -> list[list[Any]]:
    """Return what `sweep` would give for each layer alone. They share their requests, and are all held."""
    found: list[list[Found]] = [[] for _ in layers]
    with Spill() as spill:
        if (gathered := _gather(source, layers, recipe, spill)) is None:
            for layer, part in sweep_apart(source, layers, recipe):
                found[layer].append(part)
        else:
            found = [list(_scan_gathered((tiles,), recipe, spill)) if tiles else [] for tiles in gathered]
    return [list(results(recipe, parts)) if parts else [] for parts in found]


def _scan_gathered(gathered: Gathered, recipe: Recipe, spill: Spill) -> Iterator[Found]:
    whole = Scan(((recipe.section.prefix, section_end(recipe.section)),), gathered)
    return scan_here(replace(recipe, filter=Filter()), whole, spill.slices)


def sweep_apart(source: Source, layers: Pages, recipe: Recipe) -> Iterator[tuple[int, Found]]:
    """Sweep each layer by itself. Yield its number with each thing found, which `results` can read."""
    tables = dict[object, list[int]]()  # The layers that read just the same tables, such as one day's hours.
    for at, layer in enumerate(layers):
        is_chosen = layer and all(page.choice for page in layer)
        tables.setdefault(tuple(page.period.summary_part for page in layer) if is_chosen else at, []).append(
            at
        )
    alone = [own[0] for own in tables.values() if len(own) == 1]
    yield from ((alone[at], found) for at, found in _one_by_one(source, [layers[at] for at in alone], recipe))
    for own in (own for own in tables.values() if len(own) > 1):
        together = replace(recipe, reduction=Apart(recipe.reduction, len(own)))  # type: ignore[arg-type]
        job = _job([layers[at] for at in own], together)
        for parts in results(together, (found for _, found in _replies(source, job))):
            yield from ((at, found) for at, found in zip(own, parts, strict=True) if found)


def _one_by_one(source: Source, layers: Pages, recipe: Recipe) -> Iterator[tuple[int, Found]]:
    lists = sum(len(page.lists(page.stored(recipe.section))) for layer in layers for page in layer)
    periods = [page.period for layer in layers for page in layer]
    led = sum((period.cells or 0) // (len(period.bands) or 1) for period in periods)
    step = max(min(len(layers) * MAX_LISTS // (lists or 1), len(layers) * MAX_LED_CELLS // (led or 1)), 1)
    for first in range(0, len(layers), step):
        job = replace(_job(layers[first : first + step], recipe), apart=True)
        yield from ((first + layer, found) for layer, found in _replies(source, job))


def results(recipe: Recipe, parts: Iterable[Found]) -> Iterator[Any]:
    """Decode what was found in key order, and finish here each rolled-up row that no node had whole."""
    reduction: Reduction[Any] = recipe.reduction
    decode: Any = partial(unpack, kind=reduction.result())
    for row, group in groupby(parts, lambda part: getattr(part, "row", None)):
        if row is None:
            yield from map(decode, group)
            continue
        with Spill() as spill:
            pieces = [[spill.put(tile) for tile in edge.layers] for edge in group]  # type: ignore[union-attr]
            yield from map(decode, finished_row(recipe, row, list(zip(*pieces, strict=True)), spill.slices))


def _job(layers: Pages, recipe: Recipe) -> Sweep:
    spans = spans_within(recipe, FIRST, LAST)
    choices = dict.fromkeys(page.choice for layer in layers for page in layer if page.choice)
    numbers = {choice: number for number, choice in enumerate(choices, 1)}

    def needed(page: Outline, own: Section) -> Period:
        lists = moved(page.lists(stored := page.stored(own)), stored, recipe)
        choice = numbers[page.choice] if page.choice else 0
        return tuple(replace(one, choice=choice) for one in lists if touches(spans, one.lo, one.hi))

    pairs = zip(layers, recipe.sections(len(layers)), strict=True)
    lists = tuple(tuple(filter(None, (needed(page, own) for page in layer))) for layer, own in pairs)
    return Sweep(replace(recipe, choices=tuple(choices)), lists)


def _replies(source: Source, job: Sweep) -> Iterator[tuple[int, Found]]:
    """Yield all that a sweep finds, with its layer. A few of the rests are asked for ahead."""

    def follow_up(first: int, rest: Rest) -> list[Item]:
        return [replace(item, layer=first + item.layer) for item in ask(source, job.only(first, rest))]

    if not any(job.layers[: -1 if job.recipe.only_new else None]):
        return
    queue, asked = deque(ask(source, job)), dict[Item, Future[list[Item]]]()
    with helpers(READERS) as pool:
        while queue:
            if not isinstance(part := queue[0].part, Rest):
                yield queue.popleft().layer, part
                continue
            for item in islice((item for item in queue if isinstance(item.part, Rest)), READERS):
                if item not in asked and (item is queue[0] or len(asked) < 2 * READERS):
                    asked[item] = pool.submit(follow_up, item.layer, item.part)  # type: ignore[arg-type]
            queue.extendleft(reversed(asked.pop(queue.popleft()).result()))


def _gather(source: Source, layers: Pages, recipe: Recipe, spill: Spill) -> Gathered | None:
    """Read a few columns as the rows of the other orientation. None if a scan of the rows is quicker."""
    section, by = recipe.section, recipe.filter
    if section.links is Section.UNADDRESSED or section.has_minutes:
        return None
    if recipe.mirrored:
        half, plain = len(layers) // 2, replace(recipe, mirrored=None)
        first = _gather(source, layers[:half], plain, spill)
        turned = replace(plain, section=section.transposed, filter=by.transposed)
        second = _gather(source, layers[half:], turned, spill) if first else None
        return first + second if first and second else None
    own, other, width = row_end(section), row_end(section.transposed), section.address_size
    if getattr(by, other) is not None:
        passes = [(section.transposed, by)]
    elif by.either is not None and by.either.count(width) <= MAX_RANGES:
        # Both orientations ask the same, which the root then works out once.
        sent = by.within(src=by.either), by.within(src=~by.either, dst=by.either)
        passes = [(read, sent[read.by_destination]) for read in (section, section.transposed)]
    else:
        return None
    fetch_summaries(
        page for layer in layers for page in layer if page.period.page
    )  # Only they have the cells.
    counts = [page.cells.get(page.stored(section), 0) for layer in layers for page in layer]

    def cost(rows: Addresses | None) -> float:
        """Guess the cells read, as if they were spread evenly over the addresses."""
        if rows is None or rows.count(width) > MAX_RANGES:
            return sum(counts)
        share, slices = rows.share(width), rows.count(width) * SLICE_CELLS
        return sum(min(cells, cells * share + slices) for cells in counts)

    # A site's few prefixes may hold most cells, so the end that names fewer addresses is the one to read.
    rows, columns = getattr(by, own), getattr(passes[-1][1], other)
    direct = cost(None if rows is None or columns.share(width) < rows.share(width) else rows)
    if 2 * sum(cost(getattr(narrowed, row_end(read))) for read, narrowed in passes) >= direct:
        return None
    # The more cores share a scan, the fewer cells are worth passing through this one.
    room = min(GATHER_CELLS, max(LEAST_GATHER_CELLS, sum(counts) // (GATHER_COST * core_count(source))))
    if sum(counts) * columns.share(width) + columns.count(width) * _LIKELY_CELLS > room:
        return None
    tiles, noting = [list[Ref]() for _ in layers], Lock()

    def take(read: Section, narrowed: Filter) -> None:
        nonlocal room
        for layer, found in sweep_apart(source, layers, taking := Recipe(read, Take(), narrowed)):
            chunks = []
            for cells in (cells for piece in results(taking, [found]) for cells in piece.cells()):
                with noting:
                    if (room := room - len(cells)) < 0:
                        return
                chunks.append(cells)
            if chunks:
                cells = concatenate(chunks)
                tiles[layer].append(spill.put(encode([cells if read is section else transpose(cells)])))

    each(lambda pair: take(*pair), passes)
    return tuple(map(tuple, tiles)) if room >= 0 else None
