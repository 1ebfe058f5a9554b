"""Turns a selection into scans, runs them in parallel, and hands their results on in key order.

Memory is bounded by the scans under way, plus at most GATHER_CELLS cells that were read in the
other orientation. Those, and the pieces of one rolled-up row, wait in a temporary file.
"""

from bisect import bisect_left, bisect_right
from collections import Counter, defaultdict, deque
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import Future, ThreadPoolExecutor
from functools import lru_cache
from itertools import accumulate, chain, count, pairwise
from operator import itemgetter
from random import Random
from typing import Any, NamedTuple, TypeVar

import msgspec
from msgspec.structs import replace

from hypersum.analysis.addresses import Addresses
from hypersum.analysis.outline import Outline, fetch
from hypersum.analysis.reductions import TILE_BYTES, Reduction, Take
from hypersum.analysis.scan import (
    MAX_SLICES,
    Answer,
    Scan,
    Span,
    Together,
    after,
    evaluate,
    pack,
    section_end,
    unpack,
)
from hypersum.analysis.selection import Filter, Rollup, Selection
from hypersum.analysis.sites import Clustered, choose_sites, nodes_of, parallelism, shared_nodes, tried_first
from hypersum.analysis.spill import Spill
from hypersum.errors import HypersumError
from hypersum.matrix.cells import concatenate, transpose
from hypersum.matrix.keys import Section
from hypersum.matrix.tile import encode
from hypersum.plan.stored import Ref
from hypersum.store.source import Source

R = TypeVar("R")
Layers = Sequence[Sequence[Outline]]  # The periods of a layer are added.
Group = tuple[str, list[tuple[int, int]]]  # A node, and the positions of the keys and layers that it holds.

GATHER_CELLS = 16_000_000  # About 64 MB.
WAITING_BYTES = 256 << 20  # Of answers that are fetched ahead.
MAX_SPANS = 32  # With more in one tile, it is cheaper to read through the gaps.
MAX_RANGES = 16_384  # A longer list is planned as if its narrowest gaps were closed.
PLAN_SHARE = 0.7  # Of the cells that a scan may hold, since the plan is a guess.
MAX_AHEAD = 512  # Scans. Each answer costs a pass over them.
_GROUP_LAYERS = 32
_CONTROL_COST = 8  # Every query also asks the control nodes for its version, so they are spared.
_SLICE_CELLS = 10_000  # What a narrow slice costs, about a block.


class Job(NamedTuple):
    layers: Layers
    section: Section
    selection: Selection
    reduction: Reduction[Any]

    @property
    def model(self) -> Scan:
        by, width = self.selection, self.section.address_size
        # A long list goes with every scan, so the other family's part stays here.
        sets = Filter(*(keys and keys.family(width) for keys in msgspec.structs.astuple(by.filter)))
        if self.section is Section.UNADDRESSED:
            sets = Filter() if by.filter.keeps_unaddressed else Filter(Addresses())
        return Scan(self.section, (), (), self.reduction, sets, by.rollup, by.min_packets)  # type: ignore[arg-type]


def sweep(source: Source, job: Job) -> Iterator[Any]:
    """Reduce the selected cells of one section, range by range. Empty ranges yield nothing."""
    model = job.model
    with Spill() as spill:
        gathered = _gather(source, job.layers, job.section, model.filter, spill)
        if gathered is None:
            yield from _results(model, _ask(source, job.layers, model))
        else:
            yield from _reduce_here(spill, gathered, replace(model, filter=Filter()))


def sweep_together(source: Source, node: str, jobs: Sequence[Job]) -> list[list[Any]]:
    """Sweep for up to MAX_TOGETHER jobs. Those that are one scan of `node`'s own tiles share a request."""
    node_of = nodes_of(source)

    def is_local(scan: Scan) -> bool:
        return all(node in map(node_of, ref.holders) or not ref.holders for ref in chain(*scan.layers))

    plans = (plan_scans(job.layers, job.model) for job in jobs)
    scans = {n: plan[0] for n, plan in enumerate(plans) if len(plan) == 1 and is_local(plan[0])}
    done = {}
    replies = send_together(source, node, tuple(scans.values())) if scans else []
    for (n, scan), reply in zip(scans.items(), replies, strict=False):
        if not (answer := unpack(reply, jobs[n].reduction)).cuts:
            done[n] = _results(scan, iter([answer]))
    return [list(done[n] if n in done else sweep(source, job)) for n, job in enumerate(jobs)]


def by_holder(source: Source, layers: Layers, keys: Sequence[bytes]) -> list[Group]:
    """Share each layer's tile at each key among a few nodes. What no node holds comes last."""
    node_of = nodes_of(source)
    fetch((layer[0] for layer in layers if layer), [(key, after(key)) for key in sorted(keys)])
    holders = {
        (k, n): shared_nodes(layer[0].within(key, after(key))[0].refs, node_of) if layer else ()
        for k, key in enumerate(keys)
        for n, layer in enumerate(layers)
    }
    groups, random = list[Group](), Random(keys[0])
    cost = Counter(chain(*holders.values()))  # A node that holds more gets more work when it is taken.
    for node in source.control_nodes() if isinstance(source, Clustered) else ():
        cost[node] *= _CONTROL_COST
    while counts := Counter(chain(*holders.values())):
        # Always taking the node with the most would send every reader to the same one.
        good = [node for node, count in counts.items() if 3 * count >= max(counts.values())]
        (best,) = random.choices(good, [1 / cost[node] for node in good])
        groups.append((best, [n for n, nodes in holders.items() if best in nodes]))
        holders = {n: nodes for n, nodes in holders.items() if best not in nodes}
    groups.append(("", list(holders)))
    step = _GROUP_LAYERS
    return [(node, group[at : at + step]) for node, group in groups for at in range(0, len(group), step)]


def spans_of(section: Section, by: Filter) -> list[Span]:
    """Return the key ranges outside which no cell passes the filter."""
    whole = [(section.prefix, section_end(section))]
    if section is Section.UNADDRESSED:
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
    return [(section.prefix + first, after(section.prefix + last)) for first, last in ranges]


_recent_spans = lru_cache(maxsize=2)(spans_of)  # Each hour of a day is planned with the same list.


def _clip(spans: Sequence[Span], lo: bytes, hi: bytes) -> tuple[Span, ...]:
    inside = spans[bisect_right(spans, lo, key=itemgetter(1)) : bisect_left(spans, hi, key=itemgetter(0))]
    return tuple((max(start, lo), min(end, hi)) for start, end in inside)


def _cost(layers: Layers, section: Section, by: Filter) -> int:
    """Estimate the cells read. A tile that is read only in part counts as a narrow slice."""
    spans, cost = spans_of(section, by), 0
    is_whole = spans == [(section.prefix, section_end(section))]
    fetch(chain(*layers), () if is_whole else spans)
    for page in (page for layer in layers for page in layer if section in page.cells):
        whole = page.cells[section]
        if is_whole:
            cost += whole
        else:
            tiles = ((tile, lo, hi) for lo, hi in spans for tile in page.within(lo, hi))
            read = (
                t.cells if lo <= t.lo and t.hi <= hi else min(t.cells, _SLICE_CELLS) for t, lo, hi in tiles
            )
            cost += whole if len(spans) > max(MAX_SPANS, whole // _SLICE_CELLS) else min(whole, sum(read))
    return cost


def _gather(
    source: Source, layers: Layers, section: Section, by: Filter, spill: Spill
) -> list[list[Ref]] | None:
    """Read a few columns as the rows of the other orientation. None if that saves little."""
    if section is Section.UNADDRESSED:
        return None
    end = "src" if section.by_destination else "dst"
    columns: Addresses | None = getattr(by, end)
    wanted = columns or by.either
    if wanted is not None and wanted.count(section.address_size) > MAX_RANGES:
        return None
    if columns is not None:
        passes = [(section.transposed, by)]
    elif by.either is not None:
        own = "dst" if section.by_destination else "src"
        passes = [
            (section, by.within(**{own: by.either})),
            (section.transposed, by.within(**{own: ~by.either, end: by.either})),
        ]
    else:
        return None
    cost = sum(_cost(layers, *each) for each in passes)
    if cost > GATHER_CELLS or 2 * cost >= _cost(layers, section, by):
        return None
    tiles: list[list[Ref]] = [[] for _ in layers]
    room = GATHER_CELLS
    for kept, layer in zip(tiles, layers, strict=True):
        for read, narrowed in passes:
            model = Scan(read, (), (), Take(), narrowed)
            for piece in _results(model, _ask(source, [layer], model)):
                if chunks := list(piece.cells()):
                    cells = concatenate(chunks)
                    if (room := room - len(cells)) < 0:
                        return None
                    kept.append(spill.put(encode([cells if read is section else transpose(cells)])))
    return tiles


def _cuts(pages: Sequence[Outline], lo: bytes, hi: bytes, most_cells: int) -> list[bytes]:
    """Cut [lo, hi) at tiles' edges, into ranges that are likely to fit a scan.

    A scan costs a request for each period, so it takes in as many edges as it can.
    """
    tiles = [tile for page in pages for tile in page.within(lo, hi)]
    edges = sorted({lo, hi, *(tile.lo for tile in tiles if tile.lo > lo)})
    if len(pages) == 1:
        return edges
    # Guess that a tile's cells are spread evenly over the other periods' edges.
    steps = [0.0] * len(edges)
    for tile in tiles:
        first, last = bisect_left(edges, tile.lo), bisect_left(edges, min(tile.hi, hi))
        share = tile.cells / (last - first) if lo <= tile.lo and tile.hi <= hi else 0
        steps[first] += share
        steps[last] -= share
    starting = Counter(tile.lo for tile in tiles)
    cuts, cells, slices = [lo], 0.0, len(pages)
    for edge, more in zip(edges[:-1], accumulate(steps), strict=False):
        cells, slices = cells + more, slices + starting[edge] * (edge > lo)
        if edge > lo and (cells > PLAN_SHARE * most_cells or slices > min(2 * len(pages), MAX_SLICES)):
            cuts.append(edge)
            cells, slices = more, len(pages)
    return [*cuts, hi]


def plan_scans(layers: Layers, model: Scan) -> list[Scan]:
    section = model.section
    fetch(chain(*layers), spans := _recent_spans(section, model.filter))
    layers = [[page for page in layer if section in page.cells] for layer in layers]
    pages = [page for layer in layers for page in layer]
    if not spans or not pages:
        return []
    end_name = "dst" if section.by_destination else "src"
    rows: Addresses | None = getattr(model.filter, end_name)
    width = section.address_size
    scans = []
    for start, end in pairwise(_cuts(pages, spans[0][0], spans[-1][1], model.most_cells)):
        if inside := _clip(spans, start, end):
            hull = inside[0][0], inside[-1][1]
            refs = tuple(
                tuple(ref for page in layer for t in page.within(*hull) for ref in t.refs) for layer in layers
            )
            few = len(inside) <= min(MAX_SPANS, MAX_SLICES // sum(map(len, refs)))
            # Spans that are exact select the rows already. Otherwise a scan carries its own part of the list.
            needed = None
            if rows is not None and not (few and rows.count(width) <= MAX_RANGES):
                last = hull[1][1:] if hull[1] < section_end(section) else b"\xff" * width
                needed = rows.near(*(key[:width].ljust(width, b"\0") for key in (hull[0][1:], last)))
            by = replace(model.filter, **{end_name: needed})
            scans.append(replace(model, spans=inside if few else (hull,), layers=refs, filter=by))
    return scans


def _ask(source: Source, layers: Layers, model: Scan) -> Iterator[Answer[Any]]:
    return send_scans(source, plan_scans(layers, model), model)


def send_scans(source: Source, scans: list[Scan], model: Scan) -> Iterator[Answer[Any]]:
    node_of = nodes_of(source)
    sites = choose_sites(scans, node_of)
    size = max(model.reduction.answer_bytes, TILE_BYTES if model.rollup != Rollup() else 1)
    workers = max(min(parallelism(source, list(sites.values())), WAITING_BYTES // (2 * size)), 2)
    # Neighbouring tiles lie on the same few nodes, so scans that started in key order would queue there.
    queued = defaultdict[tuple[str, ...], Iterator[int]](count)
    turns = {layers: next(queued[tuple(map(node_of, near.holders[:1]))]) for layers, near in sites.items()}
    return _in_order(
        lambda scan: _send(source, sites[scan.layers], scan),
        scans,
        workers,
        ahead=min(WAITING_BYTES // size, MAX_AHEAD) if size < TILE_BYTES else 0,
        turn=lambda scan: turns[scan.layers],
    )


def _send(source: Source, near: Ref, scan: Scan) -> Answer[Any]:
    reduction: Reduction[Any] = scan.reduction
    return unpack(source.scan(near, pack(scan)), reduction)


def send_together(source: Source, node: str, scans: tuple[Scan, ...]) -> list[bytes]:
    """Return the first replies, or all. The other scans must go one by one."""
    near = tried_first(next(chain(*scans[0].layers)), node, nodes_of(source))
    try:
        return msgspec.msgpack.decode(source.scan(near, pack(Together(scans))), type=list[bytes])
    except HypersumError as error:
        if error.status != HypersumError.status:
            raise
        return []  # Such as a request that is too large. Any other refusal comes again.


def _reduce_here(spill: Spill, layers: Sequence[Sequence[Ref]], model: Scan) -> Iterator[Any]:
    """Run a scan over tiles that this process holds."""
    whole = (model.section.prefix, section_end(model.section))
    scan = replace(model, spans=(whole,), layers=tuple(map(tuple, layers)))
    return _results(model, _in_order(lambda scan: evaluate(scan, spill.slice), [scan], workers=2))


def _in_order(
    ask: Callable[[Scan], Answer[Any]],
    scans: list[Scan],
    workers: int,
    ahead: int = 0,
    turn: Callable[[Scan], int] = lambda _: 0,
) -> Iterator[Answer[Any]]:
    """Yield the answers in order. A scan that was too large gives way to its pieces.

    The next `ahead` scans, or two for each worker, start in the order of their `turn`.
    """
    queue: deque[Scan | Future[Answer[Any]]] = deque(scans)
    asked: dict[Future[Answer[Any]], Scan] = {}
    pool, window = ThreadPoolExecutor(workers), max(ahead, 2 * workers)

    def split_if_refused(item: Scan | Future[Answer[Any]]) -> Sequence[Scan | Future[Answer[Any]]]:
        if isinstance(item, Future) and item.done() and not item.exception() and item.result().cuts:
            return _split(asked.pop(item), item.result().cuts)
        return [item]

    try:
        while queue:
            # Pieces that started only when they were next would run one scan's at a time.
            front = [new for _ in range(min(window, len(queue))) for new in split_if_refused(queue.popleft())]
            queue.extendleft(reversed(front))
            # The first scan runs on this thread if it is alone, so a small query starts no thread.
            front = front[:window] if len(queue) > 1 else []
            for _, n, scan in sorted((turn(s), n, s) for n, s in enumerate(front) if isinstance(s, Scan)):
                queue[n] = future = pool.submit(ask, scan)
                asked[future] = scan
            item = queue.popleft()
            scan, answer = (item, ask(item)) if isinstance(item, Scan) else (asked.pop(item), item.result())
            if answer.cuts:
                queue.extendleft(reversed(_split(scan, answer.cuts)))
            else:
                yield answer
    finally:
        pool.shutdown(cancel_futures=True)


def _split(scan: Scan, cuts: Sequence[bytes]) -> list[Scan]:
    bounds = pairwise([scan.spans[0][0], *cuts, scan.spans[-1][1]])
    return [replace(scan, spans=_clip(scan.spans, lo, hi)) for lo, hi in bounds]


def _results(model: Scan, answers: Iterator[Answer[Any]]) -> Iterator[Any]:
    """Finish here each rolled-up row that lies at the edge of a scan."""
    edges: list[list[Ref]] = []  # The pieces of `row`, each with a tile for each layer.
    row = b""

    def finish() -> Iterator[Any]:
        if edges:
            layers = list(zip(*edges, strict=True))
            edges.clear()
            yield from _reduce_here(spill, layers, replace(model, filter=Filter(), rollup=Rollup()))
            spill.clear()

    with Spill() as spill:
        for answer in answers:
            for edge in answer.head, answer.tail:
                if edge is not None:
                    if edge.row != row:
                        yield from finish()
                    row = edge.row
                    edges.append([spill.put(tile) for tile in edge.layers])
            if answer.result is not None:  # It lies between the head, now finished, and the tail.
                yield answer.result
        yield from finish()
