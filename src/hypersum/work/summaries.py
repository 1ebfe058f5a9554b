"""The summary of a tile that gains cells. Degrees and top lists don't add, so it needs the whole sum.

A worker remembers the tiles that it made last. One that gains nothing, as a scanner's row once the scan is
over, then costs nothing. One whose cells are still held isn't decoded again, which is most of the work.
"""

from collections import deque
from collections.abc import Awaitable, Callable, Sequence
from functools import partial
from itertools import groupby
from operator import attrgetter
from typing import NamedTuple

from hypersum.matrix.add import sum_tiles, summarize_sum
from hypersum.matrix.cells import Cells, add, concatenate
from hypersum.matrix.keys import Section
from hypersum.matrix.summarize import summarize
from hypersum.matrix.summary import Summary
from hypersum.plan.cuts import tile_weight
from hypersum.plan.manifest import TileEntry
from hypersum.plan.stored import Ref
from hypersum.work.site import Site

KNOWN_TILES = 256  # A summary takes up to 40 kB.
HELD_BYTES = 96 << 20  # For a core. Its share of a full day and of one hour is about 75 MB.


class Sum(NamedTuple):
    summary: Summary
    cells: Sequence[Cells] = ()  # One for each section, if they are held.

    @property
    def size(self) -> int:
        return sum(cells.keys.nbytes + cells.counts.nbytes for cells in self.cells)


class Summaries:
    def __init__(self, held_bytes: int = 0) -> None:
        self._held_bytes = held_bytes
        # By base, the least lately used first. A sum has no tile until its addition has been stored.
        self._known: dict[Ref, tuple[TileEntry | None, Sum, str]] = {}
        # Only cells that neither of these used give way, or a share that doesn't fit would push itself out.
        self._rounds = deque([""], maxlen=2)

    def begin(self, round_id: str) -> None:
        if round_id not in self._rounds:
            self._rounds.append(round_id)

    async def of(
        self, site: Site, tile: TileEntry, new: bytes, fetch: Callable[[], Awaitable[list[bytes]]]
    ) -> Sum:
        """Return the sum of a tile, whose layers `fetch` gives, and of a `new` layer unless that is empty."""
        known, old, _ = self._known.get(tile.ref, (None, None, ""))
        if old and known == tile and not new:
            return old
        if old and known == tile and old.cells:
            return self._keep(tile, None, await site.compute(partial(_grown, old.cells, new, tile)))
        layers = [*await fetch(), *filter(None, [new])]
        # After quick rounds, a close has far more to read than could be held, and mustn't wait for that.
        if new and tile.sums is None and self._make_room(16 * tile_weight(tile), tile):
            return self._keep(tile, None, await site.compute(partial(_decoded, layers, tile)))
        return Sum(await site.compute(partial(summarize_sum, layers, tile.lo, tile.hi)))

    def put(self, tile: TileEntry, total: Sum) -> None:
        self._keep(tile, tile, total)

    def _keep(self, tile: TileEntry, stored: TileEntry | None, total: Sum) -> Sum:
        self.forget(tile)
        held = total if self._make_room(total.size, tile) else Sum(total.summary)
        self._known[tile.ref] = stored, held, self._rounds[-1]
        if len(self._known) > KNOWN_TILES:
            del self._known[next(iter(self._known))]
        return held

    def forget(self, tile: TileEntry) -> None:
        self._known.pop(tile.ref, None)

    def _make_room(self, size: int, instead: TileEntry) -> bool:
        if not size or size > self._held_bytes:
            return not size
        others = {ref: entry for ref, entry in self._known.items() if entry[1].cells and ref != instead.ref}
        size += sum(total.size for _, total, _ in others.values())
        for ref, (tile, total, used) in others.items():
            if size > self._held_bytes and used not in self._rounds:
                self._known[ref], size = (tile, Sum(total.summary), used), size - total.size
        return size <= self._held_bytes


def _sections(layers: Sequence[bytes], tile: TileEntry) -> dict[Section, Cells]:
    chunks = groupby(sum_tiles(layers, tile.lo, tile.hi), attrgetter("section"))
    return {section: concatenate(list(own)) for section, own in chunks}


def _decoded(layers: Sequence[bytes], tile: TileEntry) -> Sum:
    cells = list(_sections(layers, tile).values())
    return Sum(summarize(cells), cells)


def _grown(old: Sequence[Cells], new: bytes, tile: TileEntry) -> Sum:
    """The new cells are decoded from what is stored, so that the round's check covers their encoding."""
    sums = _sections([new], tile)
    for cells in old:
        sums[cells.section] = add([cells, sums[cells.section]]) if cells.section in sums else cells
    total = [sums[section] for section in sorted(sums)]
    return Sum(summarize(total), total)
