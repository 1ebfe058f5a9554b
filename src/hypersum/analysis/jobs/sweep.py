"""The job that reduces a range of keys: it shares the scans out, and joins their results in key order.

The reader sends it to one node, the *root*. In a cluster of several teams, the root hands each band of keys
to the lead of the team that holds it. A lead reads its band's lists of tiles, and sends the scans to the
tiles' holders. A folder runs the same code, as one team of one node.

A reply has a bounded size, and names what it had no room for, which the reader then asks for. So no node
keeps anything between requests: any can answer the next, and a reader that stops asking costs nothing more.

A sweep is *small* or *wide* as a whole, in every role. A wide one gives way to a close, and a small one never
does, nor queues behind one that does. A few rows are small until a lead finds that they fill a tile.
"""

from collections import Counter
from collections.abc import Callable, Iterator, Sequence
from contextlib import nullcontext
from functools import partial
from itertools import chain, groupby, islice, pairwise
from typing import Annotated, Any, ClassVar, NamedTuple
from zlib import crc32

from msgspec import Meta, Struct
from msgspec.structs import replace

from hypersum.analysis.jobs.job import Job, pack
from hypersum.analysis.jobs.key_spans import Span, after
from hypersum.analysis.jobs.reductions import TILE_BYTES, cells_in
from hypersum.analysis.jobs.scan import MAX_ROOM, MAX_SCANS, Edge, Found, Recipe, Scan, size_of
from hypersum.analysis.jobs.scan_plans import (
    MAX_SPANS,
    Layer,
    choice_of,
    clip,
    overlapping,
    plan_scans,
    read_lists,
    row_end,
    spans_within,
    split,
    touches,
)
from hypersum.analysis.jobs.scanning import Scans, evaluate, merged
from hypersum.analysis.jobs.sharing import Run, Sharing
from hypersum.analysis.jobs.teams import Errand, run_errands
from hypersum.analysis.shared.selection import Rollup
from hypersum.errors import Wide
from hypersum.forks import Lock
from hypersum.matrix.add import sum_tiles
from hypersum.matrix.keys import FIRST, LAST, is_narrow
from hypersum.matrix.tile import encode, slice_tile
from hypersum.plan.manifest import Part
from hypersum.plan.stored import Ref
from hypersum.protocol.jobs import JobSite, Slices

REPLY_BYTES = 8 << 20  # A reply is larger only if one scan's answer is.
WAVE_BYTES = 32 << 20  # Of the answers that a sweep waits for at once,
ASKING_BYTES = 128 << 20  # and of its requests, each of which has the filter's lists.
ROW_CELLS = 1 << 17  # A longer rolled-up row could overfill a reply, so the reader finishes it.
WAVE_GROWTH = 32  # Answers that may be large are asked for a few at first, and then so many times more.

# Wide sweeps plan in turn. Each thread that computes in Python delays the event loop, and so heartbeats.
_planning = Lock()


class Rest(Struct, frozen=True, array_like=True, tag=True):
    """A range that a reply leaves to be asked for."""

    lo: bytes
    hi: bytes
    size: int = 0  # About how many bytes its answer has.
    layers: int = 1  # How many layers it stands for, if they are swept apart.


class Item(Struct, frozen=True, array_like=True):
    layer: int  # Its number, if they are swept apart. Each one's items come in key order.
    part: Edge | bytes | Rest


class _Step(NamedTuple):
    """What a sweep has yet to ask for."""

    layer: int
    rest: Rest
    plan: Any  # A run of scans, or the nodes that may lead a band.


Entry = Item | _Step
# Runs some steps with so much room for each, and returns what takes the place of each.
Wave = Callable[[Sequence[_Step], int], list[list[Entry]]]


class Sweep(Job[list[Item]], frozen=True):
    queue: ClassVar[None] = None
    is_shared: ClassVar[bool] = True
    recipe: Recipe
    layers: Annotated[tuple[Layer, ...], Meta(min_length=1)]
    apart: bool = False  # Reduce each layer by itself, so that no tile crosses the network.
    lo: bytes = FIRST
    hi: bytes = LAST
    room: Annotated[int, Meta(ge=0, le=REPLY_BYTES)] | None = None  # If less than a whole reply.
    is_root: bool = True
    fills_tiles: bool = False  # Its rows have been found to.

    def only(self, first: int, rest: Rest) -> "Sweep":
        """Return the sweep of a part of this one, which begins with layer `first`."""
        layers = self.layers[first : first + rest.layers] if self.apart else self.layers
        lists = tuple(tuple(tuple(overlapping(own, rest.lo, rest.hi)) for own in layer) for layer in layers)
        return replace(self, layers=lists, lo=rest.lo, hi=rest.hi, room=None)

    @property
    def is_small(self) -> bool:
        spans = spans_within(self.recipe, FIRST, LAST)
        return not self.fills_tiles and len(spans) <= MAX_SPANS and all(is_narrow(*span) for span in spans)

    def run(self, site: JobSite) -> list[Item]:
        try:
            return self._run(site)
        except Wide:
            if not self.is_root:
                raise
        return replace(self, fills_tiles=True)._run(site)

    def _run(self, site: JobSite) -> list[Item]:
        if not (spans := spans_within(self.recipe, self.lo, self.hi)):
            return []
        # Roots wait for leads, so they can't share a queue. A few rows don't wait behind a whole day.
        queues = (("lead", "lead of rows"), ("root", "root of rows"))[self.is_root]
        with site.turn(queues[is_small := self.is_small]):  # type: ignore[arg-type]
            if self.is_root and (bands := self._bands(site, spans)):
                are_rows = all(is_narrow(*span) for span in spans[:MAX_SPANS])
                return self._collect(bands, partial(self._hand_out, site), are_rows=are_rows)
            if not is_small:
                site.stand_back()
            layers, end = read_lists(site, self.recipe, self.layers, spans)
            tiles = chain.from_iterable(chain(*layers))
            if is_small and any(clip(spans, tile.lo, tile.hi) == ((tile.lo, tile.hi),) for tile in tiles):
                raise Wide("the rows fill whole tiles")
            choices = [list(map(choice_of, layer)) for layer in self.layers]
            sums = [slice(at, at + 1) for at in range(len(layers))] if self.apart else [slice(None)]
            plans = (
                plan_scans(layers[own], self.recipe, clip(spans, FIRST, end), choices[own]) for own in sums
            )
            teams = self._teams(site)
            cores = {node: count for team in teams for node, count in team.items()}
            team = next((team for team in teams if site.me in team), {})
            sharing = Sharing(site.node_of, cores, team, is_costly=self.recipe.keeps_links_whole)
            with nullcontext() if is_small else _planning:
                if not is_small:
                    site.stand_back()
                runs = sharing.runs(list(plans), is_bounded=self.recipe.reduction.is_bounded)
            steps = [_step(layer, run) for layer, run in runs]
            later = Rest(end, self.hi, layers=len(sums))
            are_rows = all(run.scans[0].is_narrow for _, run in runs)
            found = self._collect(steps, partial(self._scan, site, sharing), are_rows=are_rows)
            return found + [Item(0, later)] * (end < spans[-1][1])

    def _teams(self, site: JobSite) -> list[dict[str, int]]:
        return site.prompt_teams if self.is_small else site.teams

    def _bands(self, site: JobSite, spans: Sequence[Span]) -> list[_Step]:
        """Cut at the bands of the period that has the most. Each goes to the team that wrote its tiles."""
        lists = max(chain(*self.layers), key=len, default=())
        # A root could lead one band itself, but would first have to open links to a list's and a tile's
        # holder, in turn. Their relay's are open. A crowd's roots soon have theirs, and spare the relay.
        least = 1 if self.is_small and not site.is_crowded else 2
        if len(lists) < least or len(teams := self._teams(site)) < 2:
            return []
        # One relay can't lead a crowd's wide sweeps, so each question then has its own node in every team.
        # A second root picks the same ones, which work its answer out only once.
        turn = crc32(pack(self.recipe)) if site.is_crowded and not self.is_small else 0
        turned = [(list(team) * 2)[turn % len(team) :][: len(team)] for team in teams]
        team_of, steps = {node: team for team in turned for node in team}, list[_Step]()
        led, is_small = Counter[str](), self.is_small
        bounds = pairwise([self.lo, *(max(one.lo, self.lo) for one in lists[1:]), self.hi])
        for one, (lo, hi) in zip(lists, bounds, strict=True):
            holders = map(site.node_of, one.record.ref.holders if isinstance(one.record, Part) else ())
            leads = next(filter(None, map(team_of.get, holders)), turned[len(steps) % len(teams)])
            if lo < hi and touches(spans, lo, hi):
                # A team may have several bands. Its relay leads the first, and its next nodes the others.
                first = 0 if is_small else led[leads[0]] % len(leads)
                led[leads[0]] += 1
                rest = Rest(lo, hi, layers=len(self.layers) if self.apart else 1)
                steps.append(_Step(0, rest, [*leads[first:], *leads[:first]]))
        return steps

    def _hand_out(self, site: JobSite, steps: Sequence[_Step], room: int) -> list[list[Entry]]:
        own = self.room if room >= REPLY_BYTES else room
        jobs = (replace(self.only(0, step.rest), room=own, is_root=False) for step in steps)
        errands = [Errand(job, step.plan, n) for n, (job, step) in enumerate(zip(jobs, steps, strict=True))]
        return [[*items] for items in run_errands(site, errands, is_wide=not self.is_small)]

    def _scan(self, site: JobSite, sharing: Sharing, steps: Sequence[_Step], room: int) -> list[list[Entry]]:
        """Each holder takes another job as it ends one. So a node that is slow or busy does less."""
        by = replace(self.recipe.filter, **{row_end(self.recipe.section): None})
        recipe, runs, errands = replace(self.recipe, filter=by), [step.plan for step in steps], []
        reduction, is_wide = recipe.reduction, not self.is_small
        for share in (shares := sharing.shares(runs)):
            scans = tuple(scan for at in share.places for scan in runs[at].scans)
            is_free = room >= REPLY_BYTES and len(scans) == 1
            # A run's bounded results take the room of one, but only once they have been merged.
            unmerged = (len(scans) - len(share.places)) * reduction.answer_bytes * reduction.is_bounded
            job_room = None if is_free else min(room * len(share.places) + unmerged, MAX_ROOM)
            job = Scans(recipe, scans, job_room, is_wide)
            # A node that is only slow for a moment must not fail the band, and so in the end the reader.
            nodes = [*dict.fromkeys([*share.nodes, *sharing.holders(scans[0]), site.me])]
            errands.append(Errand(job, nodes, crc32(scans[0].spans[0][0]), share.among))
        entries: list[list[Entry]] = [[] for _ in steps]
        asked = ((at, scan) for share in shares for at in share.places for scan in runs[at].scans)
        answers = run_errands(site, errands, sharing.cores, is_wide=is_wide)
        for (at, scan), answer in zip(asked, chain(*answers), strict=True):
            layer = steps[at].layer
            if answer.cuts:
                pieces = split(scan, answer.cuts)
                entries[at] += (_step(layer, Run((piece,), runs[at].nodes, piece.cells)) for piece in pieces)
            elif size := answer.withheld_bytes:
                entries[at].append(Item(layer, Rest(scan.spans[0][0], scan.spans[-1][1], size)))
            else:
                entries[at] += (Item(layer, found) for found in answer.found)
        return entries

    def _collect(self, steps: Sequence[_Step], run: Wave, *, are_rows: bool) -> list[Item]:
        """Run the steps in waves, each sized by the answers of the last, until the reply is full.

        Steps that `are_rows` of single hosts seldom have large answers, so their first wave is larger.
        """
        reduction, rolls = self.recipe.reduction, self.recipe.rollup != Rollup() or bool(self.recipe.groups)
        entries, room = list[Entry](steps), REPLY_BYTES if self.room is None else self.room
        held, expected = 0, max(reduction.answer_bytes, TILE_BYTES * (rolls and not self.apart))
        expected = min(expected, TILE_BYTES // WAVE_GROWTH) if are_rows else expected
        expected *= steps[0].rest.layers if steps and reduction.is_bounded else 1

        def weight(some: Sequence[Entry]) -> int:
            """Results that are merged into one take no more room than one does."""
            return sum(
                size_of(one) for one in _found(some) if isinstance(one, Edge) or not reduction.is_bounded
            )

        while True:
            fitting = WAVE_BYTES if reduction.is_bounded or not held else room - held
            count = min(fitting // expected, MAX_SCANS, 1 + ASKING_BYTES // len(pack(self.recipe)))
            due = (at for at, entry in enumerate(entries) if isinstance(entry, _Step))
            if held > room or not (places := list(islice(due, count or not held))):
                break
            wave: list[_Step] = [entries[at] for at in places]  # type: ignore[misc]
            answers = dict(zip(places, run(wave, WAVE_BYTES // len(wave)), strict=True))
            expected = max(sum(map(_size, answers.values())) // len(wave), expected // WAVE_GROWTH, 1)
            for at, step in zip(places, wave, strict=True):
                if (more := weight(answers[at])) and held + more > room and (held or self.room is not None):
                    answers[at] = [Item(step.layer, replace(step.rest, size=_size(answers[at])))]
                else:
                    held += more
            entries = [new for at, entry in enumerate(entries) for new in answers.get(at, [entry])]
            held = weight(entries := list(_joined(self.recipe, entries)))
        left = (e if isinstance(e, Item) else Item(e.layer, replace(e.rest, size=expected)) for e in entries)
        return _with_fewer_rests(left)


def _step(layer: int, run: Run) -> _Step:
    return _Step(layer, Rest(run.scans[0].spans[0][0], run.scans[-1].spans[-1][1]), run)


def _found(entries: Sequence[Entry]) -> list[Found]:
    return [one.part for one in entries if isinstance(one, Item) and not isinstance(one.part, Rest)]


def _size(entries: Sequence[Entry]) -> int:
    rests = (one.part.size for one in entries if isinstance(one, Item) and isinstance(one.part, Rest))
    return sum(rests) + sum(map(size_of, _found(entries)))


def _joined(recipe: Recipe, entries: Sequence[Entry]) -> Iterator[Entry]:
    """In each run of answers, finish the rolled-up rows that it has whole, and merge the results."""

    def run_of(entry: Entry) -> int | None:
        return None if isinstance(entry, _Step) or isinstance(entry.part, Rest) else entry.layer

    # Layers that are swept apart come band by band.
    runs = groupby(entries, lambda entry: run_of(entry) is None)
    by_layer = chain.from_iterable(sorted(run, key=lambda entry: run_of(entry) or 0) for _, run in runs)
    for layer, run in groupby(by_layer, run_of):
        if layer is None:
            yield from run
            continue
        parts = merged(recipe, _with_rows_finished(recipe, _found(list(run))))
        yield from (Item(layer, part) for part in parts)


def _with_rows_finished(recipe: Recipe, parts: Sequence[Found]) -> Iterator[Found]:
    groups: list[list[Any]] = [
        list(own) for _, own in groupby(parts, lambda part: getattr(part, "row", None))
    ]
    for at, group in enumerate(groups):
        if not isinstance(group[0], Edge):
            yield from group
            continue
        row, layers = group[0].row, list(zip(*(edge.layers for edge in group), strict=True))
        if 0 < at < len(groups) - 1 and (recipe.reduction.is_bounded or cells_in(chain(*layers)) < ROW_CELLS):
            refs = [[Ref("", (), n, at) for at in range(len(group))] for n in range(len(layers))]
            yield from finished_row(recipe, row, refs, partial(_slices_of, layers))
        else:
            sums = (own[0] if len(own) == 1 else encode(sum_tiles(own, FIRST, LAST)) for own in layers)
            yield Edge(row, tuple(sums))


def _slices_of(layers: Sequence[Sequence[bytes]], wanted: Sequence[tuple[Ref, bytes, bytes]]) -> list[bytes]:
    def cut(tile: bytes, lo: bytes, hi: bytes) -> bytes:
        return slice_tile(lambda at, size: tile[at : at + size], len(tile), lo, hi)

    return [cut(layers[ref.offset][ref.size], lo, hi) for ref, lo, hi in wanted]


def finished_row(
    recipe: Recipe, row: bytes, layers: Sequence[Sequence[Ref]], fetch: Slices
) -> Iterator[Found]:
    """Reduce the sum of all the pieces of a rolled-up row."""
    rest = Recipe(recipe.section, recipe.reduction, min_packets=recipe.min_packets)
    return scan_here(rest, Scan(((row, after(row)),), tuple(map(tuple, layers))), fetch)


def scan_here(recipe: Recipe, scan: Scan, fetch: Slices) -> Iterator[Found]:
    """Run a scan over tiles that this process holds."""
    answer = evaluate(recipe, scan, fetch)
    for piece in split(scan, answer.cuts) if answer.cuts else ():
        yield from scan_here(recipe, piece, fetch)
    yield from answer.found


def _with_fewer_rests(items: Iterator[Item]) -> list[Item]:
    """Join neighbouring rests, for as long as one reply is likely to hold their answer."""
    kept = list[Item]()
    for item in items:
        kept.append(item)
        if (
            len(kept) < 2
            or not isinstance(one := kept[-2].part, Rest)
            or not isinstance(two := item.part, Rest)
        ):
            continue
        layer, size = kept[-2].layer, one.size + two.size
        if size <= REPLY_BYTES // 2 and (layer, one.layers) == (item.layer, two.layers):
            kept[-2:] = [Item(layer, Rest(one.lo, two.hi, size, one.layers))]
        elif size <= REPLY_BYTES // 2 and (layer + one.layers, one.lo, one.hi) == (
            item.layer,
            two.lo,
            two.hi,
        ):
            kept[-2:] = [Item(layer, Rest(one.lo, one.hi, size, one.layers + two.layers))]
    return kept
