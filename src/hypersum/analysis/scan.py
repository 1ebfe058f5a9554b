"""The jobs that run beside the tiles, and their answers.

A job comes from any reader, so it is validated, and it may only read. A scan holds a few
tiles' worth of cells: given more, it answers with the keys at which to split it instead.
"""

from collections.abc import Iterator, Sequence
from itertools import chain, compress, pairwise
from typing import Annotated, ClassVar

import msgspec
from msgspec import Meta, Struct

from hypersum.analysis.addresses import Addresses, words_of
from hypersum.analysis.grouping import GroupTable, Regroup, regrouped
from hypersum.analysis.hunt.by_service import ByService
from hypersum.analysis.hunt.meetings import Meet
from hypersum.analysis.hunt.survey import Survey
from hypersum.analysis.job import Job, pack
from hypersum.analysis.reductions import Bin, Compare, Piece, Sight, Summarize, Tabulate, Take, Tally
from hypersum.analysis.rows import both_ways, filtered, lacked_by, rolled_up
from hypersum.analysis.selection import Count, Filter, Rollup
from hypersum.analysis.times import MAX_DAYS
from hypersum.errors import Corrupt, HypersumError
from hypersum.forks import Lock
from hypersum.matrix.add import sum_tiles, summarize_sum
from hypersum.matrix.block import Block
from hypersum.matrix.cells import Cells, add, concatenate
from hypersum.matrix.keys import FIRST, LAST, Section, is_narrow
from hypersum.matrix.services import links_with
from hypersum.matrix.summary import Floors, Summary, merge
from hypersum.matrix.tile import assemble, block_index, decode, encode, stored_blocks
from hypersum.plan.manifest import Part, TileEntry
from hypersum.plan.merging import HARD
from hypersum.plan.pages import summary_of
from hypersum.plan.stored import Ref
from hypersum.protocol.jobs import JobSite, Queue, Slices

Span = tuple[bytes, bytes]

SCAN_CELLS = 4_000_000  # Two tiles: 64 MB of IPv4, or 160 MB of IPv6.
MAX_SLICES = 1024  # Each may add a block to SCAN_CELLS. Of more, a scan keeps only the cells that it needs.
MAX_LAYERS = 1 + HARD.additions  # Of one tile, whose additions don't count towards MAX_SLICES.
MAX_SCANS = 4096  # In one job.
SLICE_BYTES = 120_000  # One more slice costs as much as decoding so many.
LIGHT_BYTES = 1 << 18
FETCHED_FIRST, FETCHED_TOGETHER = 8, 32  # Slices. The first show whether a scan is too large.

# Threads overlap their waits for slices, but compute in turn: passing the interpreter's lock around
# made four of them a quarter slower than one. So a process also holds one scan's cells at a time.
_computing = Lock()


class Recipe(Struct, frozen=True):
    """What all scans of a sweep do: add each layer's tiles, select as `Selection` describes, and reduce."""

    section: Section
    reduction: (
        Take | Summarize | Tally | Tabulate | Bin | Compare | Sight | Regroup | Survey | Meet | ByService
    )
    filter: Filter = Filter()
    rollup: Rollup = Rollup()
    min_packets: Count = 1
    only_new: bool = False  # The last layer is not reduced: its links are dropped from the others.
    # With this, the second half of the layers is read in the other orientation, and added to the first. It
    # picks the cells of either as they were sent, and `filter` then picks among those of the sum.
    mirrored: Filter | None = None
    service: Count | None = None  # The tiles are of services, and only cells with this last word are read.
    groups: GroupTable | None = None  # The columns are added up by these, as a roll-up does by prefixes.

    def __post_init__(self) -> None:
        if self.section.has_service and (
            self.reduction not in (Take(), ByService()) or self.service is not None
        ):
            raise HypersumError("cells with their services can only be taken as they are")
        for addresses in filter(None, msgspec.structs.astuple(self.filter)):
            addresses.require_sendable()

    @property
    def most_cells(self) -> int:
        # A survey fetches a slice of every hour, so its scans are large: 160 MB with the days' sums.
        if isinstance(self.reduction, Survey) and self.section.words == 1:
            return SCAN_CELLS * 3 // 2
        return SCAN_CELLS

    def sections(self, layers: int) -> list[Section]:
        """Return the section that each layer is read from."""
        turned = [self.section.transposed] * (layers // 2) if self.mirrored else []
        own = [self.section] * (layers - len(turned)) + turned
        return own if self.service is None else [section.with_service for section in own]


class Scan(Struct, frozen=True, array_like=True):
    """Some neighbouring ranges of keys, and each layer's tiles in them."""

    spans: Annotated[tuple[Span, ...], Meta(min_length=1, max_length=MAX_SLICES)]
    layers: Annotated[tuple[tuple[Ref, ...], ...], Meta(min_length=1, max_length=2 * MAX_DAYS)]
    rows: Addresses | None = None  # Those that are wanted, unless one span is exactly those.

    @property
    def is_narrow(self) -> bool:
        return all(is_narrow(*span) for span in self.spans)

    @property
    def is_light(self) -> bool:
        """Whether it takes less than handing it to another process would."""
        return self.is_narrow or sum(ref.size for ref in chain(*self.layers)) < LIGHT_BYTES


class Edge(Struct, frozen=True, array_like=True, tag=True):
    """What a scan holds of a rolled-up row that may go on in its neighbour. A tile for each layer."""

    row: bytes
    layers: tuple[bytes, ...]


Found = Edge | bytes  # The bytes are a reduction's encoded result.


def size_of(found: Found) -> int:
    return sum(map(len, found.layers)) if isinstance(found, Edge) else len(found)


class Answer(Struct, frozen=True, array_like=True):
    """It has at most one of these."""

    found: tuple[Found, ...] = ()  # In key order.
    cuts: tuple[bytes, ...] = ()  # Where to split a scan that has too many cells.
    withheld_bytes: int = 0  # The size of what was found, if the job had no room for it.


class Scans(Job[list[Answer]], frozen=True):
    """One core's share of a sweep. They share a request, since that costs as much as ten narrow slices."""

    queue: ClassVar[None] = None  # Each scan takes a turn of its own, so that other readers get in between.
    is_shared: ClassVar[bool] = True
    recipe: Recipe
    scans: Annotated[tuple[Scan, ...], Meta(max_length=MAX_SCANS)]
    room: Annotated[int, Meta(ge=0, le=1 << 26)] | None = None  # For the answers. None takes one of any size.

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
        return answers

    def _work_out(self, scan: Scan, site: JobSite) -> Answer:
        """Narrow scans don't queue behind wide ones, and only those give way to uploads and rounds."""
        with site.turn("rows" if (is_narrow := scan.is_narrow) else "core"):
            if not is_narrow:
                site.pause()
            return evaluate(self.recipe, scan, site.slices)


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

    sections = recipe.sections(len(scan.layers))
    spans = {own: [moved_span(span, section, own) for span in scan.spans] for own in set(sections)}

    def stretches(ref: Ref, own: Section) -> list[Span]:
        """A small tile, such as an hour's or an addition, is read through the gaps."""
        is_small = scan.rows is not None and ref.size < SLICE_BYTES * len(scan.spans)
        return [(spans[own][0][0], spans[own][-1][1])] if is_small else spans[own]

    wanted = [
        (ref, *span)
        for refs, own in zip(scan.layers, sections, strict=True)
        for ref in refs
        for span in stretches(ref, own)
    ]
    slices: dict[tuple[Ref, bytes, bytes], bytes] = {}
    blocks, held = list[Block](), 0
    for at, end in pairwise([0, *range(FETCHED_FIRST, len(wanted), FETCHED_TOGETHER), len(wanted)]):
        some = wanted[at:end]
        slices.update(zip(some, fetch(some), strict=True))
        inside = [block for one in some for block in block_index(slices[one]) if block.first > one[1]]
        blocks += inside
        if (held := held + sum(block.cells for block in inside)) > recipe.most_cells:
            pieces = 2 * (held * len(wanted) // end) // recipe.most_cells
            return Answer(cuts=_cuts(section, blocks, pieces))
        if end > MAX_SLICES:
            slices |= {one: encode(decode(slices[one], *one[1:])) for one in some}

    by = recipe.filter.within(**{"dst" if section.by_destination else "src": scan.rows})

    def summed(refs: Sequence[Ref], lo: bytes, hi: bytes) -> Iterator[Cells]:
        tiles = [slices[ref, lo, hi] for ref in refs]
        if len(tiles) != 1:
            return sum_tiles(tiles, lo, hi)
        return decode(tiles[0] if scan.rows is None else _blocks_with(scan.rows, tiles[0], lo, hi), lo, hi)

    def selected(refs: Sequence[Ref], own: Section) -> Cells:
        sums = chain.from_iterable(summed(refs, lo, hi) for ref in refs[:1] for lo, hi in stretches(ref, own))
        links = (one if recipe.service is None else links_with(one, recipe.service) for one in sums)
        sent = (filtered(chunk, recipe.mirrored or Filter()) for chunk in links)
        chunks = [filtered(Cells(section, chunk.keys, chunk.counts), by) for chunk in sent]
        return concatenate(chunks or [Cells.allocate(section, 0)])

    # Neither may call itself: that cycle would keep `slices` until Python next collects garbage.
    def total(refs: Sequence[Ref], own: Section) -> Cells:
        if scan.rows is not None and len(refs) > 1:  # A list leaves far fewer cells to add.
            return add([selected([ref], own) for ref in refs])
        return selected(refs, own)

    with _computing:
        if is_plain_sum and isinstance(reduction, Summarize):  # Its cells need never be held.
            summary = summarize_sum([slices[one] for one in wanted], *scan.spans[0], top=reduction.top)
            return Answer((pack(summary),) if summary.sections else ())
        layers = list(map(total, scan.layers, sections))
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
        if rolls or recipe.groups:
            head, layers = _take_edge(layers, first=True)
            tail, layers = _take_edge(layers, first=False)
        if recipe.min_packets > 1:
            layers = [layer[layer.counts >= recipe.min_packets] for layer in layers]
        result = pack(reduction.apply(layers)) if any(layers) else None
        return Answer(tuple(found for found in (head, result, tail) if found is not None))


def _blocks_with(rows: Addresses, tile: bytes, lo: bytes, hi: bytes) -> bytes:
    """Return a tile without the blocks that lie between two of these rows."""
    blocks, width = stored_blocks(tile, lo, hi), Section(lo[0]).address_size
    ends = b"".join(key[1 : 1 + width] for block, _ in blocks for key in (block.first, block.last))
    return assemble(list(compress(blocks, rows.meets((words := words_of(ends, width))[::2], words[1::2]))))


def section_end(section: Section) -> bytes:
    return bytes([section + 1])


def moved_span(span: Span, old: Section, new: Section) -> Span:
    """Return the same rows and columns in another section. What lies outside the old one is cut off."""
    if old is new:
        return span
    lo, hi = (
        new.prefix + key[1:] * (key > old.prefix) if key < section_end(old) else section_end(new)
        for key in span
    )
    return lo, hi


def after(prefix: bytes) -> bytes:
    """Return the least bound above every key that starts with `prefix`."""
    kept = prefix.rstrip(b"\xff")
    return kept[:-1] + bytes([kept[-1] + 1])


def _cuts(section: Section, blocks: list[Block], pieces: int) -> tuple[bytes, ...]:
    """Cut as if the slices not yet read were like those that were. If not, a piece is cut again."""
    keys = sorted(section.prefix + block.first[1:] for block in blocks)
    return tuple(sorted({keys[len(keys) * n // pieces] for n in range(1, pieces)}))


def _take_edge(layers: list[Cells], *, first: bool) -> tuple[Edge | None, list[Cells]]:
    ends = [layer.key(0 if first else -1)[: 1 + layer.section.address_size] for layer in layers if layer]
    if not ends:
        return None, layers
    row = min(ends) if first else max(ends)
    edge = Edge(row, tuple(encode([layer.between(row, after(row))]) for layer in layers))
    return edge, [layer.between(after(row), LAST) if first else layer.between(FIRST, row) for layer in layers]


class Check(Job[Summary], frozen=True):
    """Read a whole tile, and answer with the summary of what it really holds."""

    tile: TileEntry
    floors: Floors

    def run(self, site: JobSite) -> Summary:
        def name(ref: Ref) -> str:
            return f"{ref.blob}: the tile at offset {ref.offset}"

        site.pause()
        entry = self.tile
        layers = site.slices([(ref, FIRST, LAST) for ref in entry.refs])
        for ref, blocks in zip(entry.refs, map(block_index, layers), strict=True):
            if blocks and not entry.lo <= blocks[0].first <= blocks[-1].last < entry.hi:
                raise Corrupt(f"{name(ref)} holds keys outside its range")
        with _computing:
            summary = summarize_sum(layers, FIRST, LAST, self.floors)  # Decoding checks each block's keys.
        if (held := summary.stored_cells) > entry.cells or (held < entry.cells and entry.sums is None):
            raise Corrupt(f"{name(entry.ref)} holds {held} cells, and its page says {entry.cells}")
        return summary


class JoinSummaries(Job[Summary], frozen=True):
    """Merge the long top lists that a period's bands have stored, each on other nodes."""

    queue: ClassVar[Queue] = "root of rows"
    is_shared: ClassVar[bool] = True
    parts: Annotated[tuple[Part, ...], Meta(max_length=MAX_SLICES)]
    section: Section

    def run(self, site: JobSite) -> Summary:
        stored = (
            site.parts(self.parts[at : at + FETCHED_TOGETHER])
            for at in range(0, len(self.parts), FETCHED_TOGETHER)
        )
        return merge(of_section(summary_of(data), self.section) for data in chain.from_iterable(stored))


def of_section(summary: Summary, section: Section) -> Summary:
    return Summary({at: part for at, part in summary.sections.items() if at is section})
