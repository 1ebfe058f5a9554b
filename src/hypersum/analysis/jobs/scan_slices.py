"""Fetches the slices of one scan within a bounded memory, and adds them up.

A *slice* is the part of a tile that lies in a span of keys.
"""

from collections import defaultdict
from collections.abc import Iterable, Iterator, Sequence
from itertools import compress

import msgspec

from hypersum.analysis.jobs.key_spans import Span, link_size, moved_span
from hypersum.analysis.jobs.reductions import (
    Total,
)
from hypersum.analysis.jobs.row_choice import RowChoice, as_one, chosen_links, chosen_rows, chosen_totals
from hypersum.analysis.jobs.scan import (
    MAX_SLICES,
    Recipe,
    Scan,
)
from hypersum.analysis.shared.addresses import Addresses, words_of
from hypersum.analysis.shared.rows import filtered
from hypersum.analysis.shared.selection import Filter
from hypersum.forks import Lock
from hypersum.matrix.add import sum_tiles
from hypersum.matrix.block import BLOCK_CELLS, MAX_INPUTS, Addends, Block
from hypersum.matrix.cells import Cells, add, concatenate
from hypersum.matrix.keys import Section
from hypersum.matrix.tile import assemble, block_index, decode, encode, stored_blocks
from hypersum.plan.stored import Ref
from hypersum.protocol.jobs import Slices

Slice = tuple[Ref, bytes, bytes]
SLICE_BYTES = 120_000  # One more slice costs as much as decoding so many.
HELD_BYTES = 64 << 20  # Of a table's slices, before they are added up and let go.
FETCHED_FIRST, FETCHED_TOGETHER = 8, 32  # Slices. The first show whether a scan is too large.

# Threads overlap their waits for slices, but compute in turn: passing the interpreter's lock around
# made four of them a quarter slower than one. So a process also holds one scan's cells at a time.
computing = Lock()


class ScanSlices:
    """The slices of one scan, and then the sum of each of its layers."""

    def __init__(self, recipe: Recipe, scan: Scan) -> None:
        self._recipe, self._scan, section = recipe, scan, recipe.section
        self._by = recipe.filter.within(**{"dst" if section.by_destination else "src": scan.rows})
        self._sections = recipe.sections(len(scan.layers))
        self._plain: list[list[Ref]] = [[] for _ in scan.layers]  # Each layer's tiles that need no choice.
        self._wanted = dict[
            Slice, list[tuple[int, int, Span]]
        ]()  # The layers, choices and spans that read it.
        for layer, (refs, own) in enumerate(zip(scan.layers, self._sections, strict=True)):
            for ref, choice in zip(
                refs, scan.choices[layer] if scan.choices else [0] * len(refs), strict=True
            ):
                if choice and recipe.keeps_links_whole and recipe.choices[choice - 1].takes_all:
                    choice = 0
                self._plain[layer] += [ref] * (not choice)
                for span in self._stretches(ref):
                    one = ref, *moved_span(span, section, recipe.stored(own, choice))
                    self._wanted.setdefault(one, []).append((layer, choice, span))
        self._held = dict[Slice, bytes]()
        self._chosen = defaultdict[int, list[Cells]](list)  # By layer.

    def _stretches(self, ref: Ref) -> Sequence[Span]:
        """A small tile, such as an hour's or an addition, is read through the gaps."""
        spans = self._scan.spans
        is_small = self._scan.rows is not None and ref.size < SLICE_BYTES * len(spans)
        return [(spans[0][0], spans[-1][1])] if is_small else spans

    def fetch_all(self, fetch: Slices) -> tuple[bytes, ...]:
        """Fetch them, or return the keys at which to split a scan that has too many cells."""
        section, wanted, most = self._recipe.section, list(self._wanted), self._recipe.most_cells
        starts, cells, end, step, unread = list[bytes](), 0, 0, FETCHED_FIRST, list[Slice]()
        first_link = list[Block]()  # Its rows are held too, if they aren't added up.
        while some := wanted[end : end + step]:
            self._held.update(zip(some, fetched := fetch(some), strict=True))
            end += len(some)
            for one, tile in zip(some, fetched, strict=True):
                is_any_cut = one[1][0] == section and not self._recipe.keeps_links_whole
                blocks, size = block_index(tile), None if is_any_cut else link_size(section)
                inside = [block for block in blocks if block.first[:size] > one[1]]
                starts += (section.prefix + block.first[1:size] for block in inside)
                cells += sum(block.cells for block in inside) * max(1, self._plain_uses(one))
                if self._recipe.keeps_links_whole:
                    first_link += (block for block in blocks if block.first[:size] <= one[1] < block.first)
            if cells > most:
                return _cuts(starts, pieces=2 * (cells * len(wanted) // end) // most)
            if (rows := sum(block.cells for block in first_link)) > most + BLOCK_CELLS * len(wanted):
                return _cuts([block.first for block in first_link], pieces=2 * rows // most)
            unread += (one for one in some if self._plain_uses(one) < len(self._wanted[one]))
            step = FETCHED_FIRST if unread and sum(map(len, fetched)) > HELD_BYTES // 4 else FETCHED_TOGETHER
            if end == len(wanted) or sum(len(self._held[one]) for one in unread) > HELD_BYTES:
                with computing:
                    while unread:
                        self._choose(unread.pop())
            if end > MAX_SLICES:
                plain = filter(self._plain_uses, some)
                self._held |= {one: encode(decode(self._held[one], *one[1:])) for one in plain}
        return ()

    def _plain_uses(self, one: Slice) -> int:
        return sum(not choice for _, choice, _ in self._wanted[one])

    def _choose(self, one: Slice) -> None:
        """Give each layer its part of a slice that needs a choice, and let the slice go."""
        recipe, (_, lo, hi) = self._recipe, one
        tile = self._narrowed(self._held[one] if self._plain_uses(one) else self._held.pop(one), lo, hi)
        alike = defaultdict[tuple[Span, RowChoice], list[tuple[int, RowChoice]]](list)
        for layer, number, span in self._wanted[one]:
            if number:
                choice = recipe.choices[number - 1]
                alike[span, msgspec.structs.replace(choice, hours=())].append((layer, choice))
        for (span, _), uses in alike.items():
            layers, choices = [layer for layer, _ in uses], [choice for _, choice in uses]
            if recipe.section.in_table:
                sums = chosen_rows(tile, (lo, hi), span, choices, self._by, recipe.rollup)
            elif recipe.only_adds_up and choices[1:] and choices[0].form == "rows":
                sums = chosen_totals(tile, lo, hi, choices, self._by)
            else:
                sums = list(map(self._selected, chosen_links(tile, lo, hi, choices)))
                if recipe.only_adds_up:  # A tile's layers then need no merging.
                    sums = [own and as_one(own, Total().apply([own])) for own in sums]
            for layer, cells in zip(layers, sums, strict=True):
                self._chosen[layer] += [cells] if cells else []

    def _narrowed(self, tile: bytes, lo: bytes, hi: bytes) -> bytes:
        return tile if self._scan.rows is None else _blocks_with(self._scan.rows, tile, lo, hi)

    def _selected(self, sums: Iterable[Cells]) -> Cells:
        section = self._recipe.section
        sent = (filtered(chunk, self._recipe.mirrored or Filter()) for chunk in sums)
        chunks = [filtered(Cells(section, one.keys, one.counts, one.more), self._by) for one in sent]
        return concatenate(chunks or [Cells.allocate(section, 0)])

    def of_layer(self, layer: int) -> list[bytes]:
        """Return the slices of a layer that needs no choice, in a scan of one span."""
        return [self._held[ref, *self._scan.spans[0]] for ref in self._plain[layer]]

    def layers(self) -> list[Cells]:
        """Return each layer's selected cells."""

        def summed(refs: Sequence[Ref], own: Section) -> Iterator[Cells]:
            for span in self._stretches(refs[0]) if refs else ():
                lo, hi = moved_span(span, self._recipe.section, own)
                tiles = [self._held[ref, lo, hi] for ref in refs]
                if own.in_table and self._by == Filter() and len(tiles) <= MAX_INPUTS:
                    # All of it is kept, so it is added in one call, and never copied.
                    inputs = sorted(filter(None, (stored_blocks(one, lo, hi) for one in tiles)), key=len)
                    yield from [Addends(inputs).sum(lo, hi)] if inputs else ()
                    continue
                yield from (
                    sum_tiles(tiles, lo, hi)
                    if tiles[1:]
                    else decode(self._narrowed(tiles[0], lo, hi), lo, hi)
                )

        def total(layer: int, refs: Sequence[Ref], own: Section) -> Cells:
            # A list leaves far fewer cells to add.
            groups = [[ref] for ref in refs] if self._scan.rows is not None and refs else [refs]
            return add(
                [*(self._selected(summed(some, own)) for some in groups), *self._chosen.pop(layer, ())]
            )

        return list(map(total, range(len(self._plain)), self._plain, self._sections))


def _blocks_with(rows: Addresses, tile: bytes, lo: bytes, hi: bytes) -> bytes:
    """Return a tile without the blocks that lie between two of these rows."""
    blocks, width = stored_blocks(tile, lo, hi), Section(lo[0]).address_size
    ends = b"".join(key[1 : 1 + width] for block, _ in blocks for key in (block.first, block.last))
    return assemble(list(compress(blocks, rows.meets((words := words_of(ends, width))[::2], words[1::2]))))


def _cuts(starts: Sequence[bytes], pieces: int) -> tuple[bytes, ...]:
    """Cut as if the slices not yet read were like those that were. If not, a piece is cut again."""
    keys = sorted(starts)
    return tuple(sorted({keys[len(keys) * n // pieces] for n in range(1, pieces)}))
