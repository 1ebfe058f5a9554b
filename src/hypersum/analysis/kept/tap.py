"""The matrices of some taps alone. None is stored, so the reader adds up those taps' leaves.

A period is added when it is first read, into a temporary file, and is checked against the receipts' packets
and fingerprints as a round's would be.
"""

import threading
import weakref
from collections.abc import Callable, Iterator, Mapping, Sequence
from itertools import groupby, pairwise
from typing import BinaryIO

import numpy as np
from msgspec.structs import replace

from hypersum.analysis.export.workers import on_all_cores
from hypersum.analysis.kept.conditions import Conditions
from hypersum.analysis.kept.jobs import Chosen, Collector, Output
from hypersum.analysis.kept.reading import Reading, Share
from hypersum.analysis.kept.sites import open_site
from hypersum.analysis.receipts import Receipts
from hypersum.analysis.scan import answer
from hypersum.analysis.selection import Selection
from hypersum.analysis.spill import Spill
from hypersum.analysis.threads import each
from hypersum.capture.census import LEAF_WINDOWS, WINDOW_PACKETS
from hypersum.errors import Corrupt, InvariantError, NotFound, Unavailable
from hypersum.matrix.add import Tile, add_tiles
from hypersum.matrix.cells import count_packets, transpose
from hypersum.matrix.keys import FIRST, LAST, Section
from hypersum.matrix.summary import merge
from hypersum.matrix.tile import block_index, encode
from hypersum.periods import WHOLE_DAY
from hypersum.plan import records
from hypersum.plan.manifest import DayInfo, Manifest, Page, Part, Period, TileEntry
from hypersum.plan.receipt import Receipt, Ref
from hypersum.plan.snapshot import expected_totals
from hypersum.store.source import Source

LEAF_PACKETS = LEAF_WINDOWS * WINDOW_PACKETS // 8
RANGE_BLOCKS = 256  # Of the inputs, added at once: about 2 million cells.
TILE_CELLS = 2_000_000
Held = tuple[Ref, list[bytes]]  # A tile in the temporary file, and the first key of each of its blocks.


class Recount(Collector, frozen=True):
    """Tiles to stand in for leaves that are gone."""

    def collect(self, batches: Iterator[Chosen], output: Output) -> None:
        packets = 0

        def leaf_number(batch: Chosen) -> int:
            nonlocal packets
            return (packets := packets + len(batch.details)) // LEAF_PACKETS

        for _, own in groupby(batches, leaf_number):
            parts = [(section, keys.copy()) for batch in own for section, keys in batch.keys.items()]
            chunks = [
                count_packets(section, np.concatenate([keys for of, keys in parts if of is section]))
                for section in sorted({section for section, _ in parts})
            ]
            chunks += [transpose(cells) for cells in chunks if cells.section is not Section.UNADDRESSED]
            output.put(encode(filter(len, chunks)))


class _Periods(Mapping[int, Period]):
    def __init__(self, numbers: Sequence[int], make: Callable[[int], Period]) -> None:
        self._locks, self._make = {number: threading.Lock() for number in numbers}, make
        self._made: dict[int, Period] = {}

    def __getitem__(self, number: int) -> Period:
        with self._locks[number]:
            if number not in self._made:
                self._made[number] = self._make(number)
            return self._made[number]

    def __contains__(self, number: object) -> bool:
        return number in self._locks

    def __iter__(self) -> Iterator[int]:
        return iter(self._locks)

    def __len__(self) -> int:
        return len(self._locks)

    def __eq__(self, other: object) -> bool:
        return self is other


class OfTaps:
    """A `Source` whose days have only these taps' packets."""

    def __init__(self, source: Source, taps: tuple[str, ...]) -> None:
        self.all_taps: Source = getattr(source, "all_taps", source)
        self._taps, self._spill = taps, Spill()
        self._adding = threading.Lock()  # One sum at a time has the cores, which bounds memory.
        weakref.finalize(self, self._spill.__exit__)

    def days(self) -> list[DayInfo]:
        return self.all_taps.days()

    def manifest(self, day: str, *, version: int | None = None, so_far: bool = False) -> Manifest:
        return self.narrowed(self.all_taps.manifest(day, version=version, so_far=so_far))

    def part(self, part: Part) -> bytes:
        return self.all_taps.part(part) if part.ref.blob else self._spill.read(part.ref.offset, part.ref.size)

    def slice(self, ref: Ref, lo: bytes, hi: bytes) -> bytes:
        return self._spill.slice(ref, lo, hi)

    def scan(self, near: Ref, request: bytes) -> bytes:
        return answer(request, self.slice)

    def receipts(self, day: str) -> list[Receipt]:
        return self.all_taps.receipts(day)

    def capture(self, receipt: Receipt) -> BinaryIO:
        return self.all_taps.capture(receipt)

    def is_kept(self, day: str) -> bool:
        own = (
            receipt.segment for receipt in self.receipts(day) if receipt.hours and receipt.tap in self._taps
        )
        return all(segment.stored or segment.path for segment in own)

    def narrowed(self, manifest: Manifest) -> Manifest:
        taps = {tap: seen for tap, seen in manifest.taps.items() if tap in self._taps}
        hours = sorted({hour for seen in taps.values() for hour, count in enumerate(seen.packets) if count})
        listed: list[Receipts] = []
        held: dict[int, list[Held]] = {}

        def make(number: int) -> Period:
            for hour in hours if number == WHOLE_DAY else ():
                periods[hour]
            with self._adding:
                listed[:] = listed or [Receipts(self.all_taps, manifest)]
                if number == WHOLE_DAY:
                    page, _ = self._add([tile for hour in hours for tile in held[hour]])
                else:
                    page, held[number] = self._add(self._leaves(manifest.day, number, listed[0]))
            own = (receipt for receipt in listed[0].included if receipt.tap in taps)
            summary, expected = page.summary, expected_totals(own, {})[number]
            if not summary.total(False) == summary.total(True) == expected:
                raise InvariantError(
                    f"{manifest.day}: the taps' captures don't add up to their receipts: "
                    "run `hypersum verify --deep`"
                )
            part = Part(self._spill.put(data := records.encode(page)), records.digest(data))
            return Period(summary.packets, summary.cells, summary.unaddressed, part)

        periods = _Periods([*hours, WHOLE_DAY] if hours else [], make)
        return replace(
            manifest,
            periods=periods,
            taps=taps,
            unsigned_taps=tuple(tap for tap in manifest.unsigned_taps if tap in self._taps),
            signed_off=tuple(tap for tap in manifest.signed_off if tap in self._taps),
            overlaps=tuple(overlap for overlap in manifest.overlaps if overlap.tap in self._taps),
        )

    def _hold(self, tile: bytes) -> Held:
        return self._spill.put(tile), [block.first for block in block_index(tile)]

    def _leaves(self, day: str, hour: int, listed: Receipts) -> list[Held]:
        def fetch(leaves: Sequence[Ref]) -> list[Held]:
            try:
                return [self._hold(site.leaf(leaf)) for leaf in leaves]
            except (NotFound, Unavailable, Corrupt):  # A leaf has one copy.
                return []

        reading = Reading({day: listed}, Selection((day,), (hour,), taps=self._taps), Conditions())
        with open_site(self.all_taps) as site:
            pieces = list(reading.leaves())
            found = each(fetch, [leaves for _, leaves in pieces])
            gone: list[Share] = [share for (share, _), own in zip(pieces, found, strict=True) if not own]
            (again := reading.read(site, Recount(), gone)).require_all()
            return [*(tile for own in found for tile in own), *(self._hold(r.read(site)) for r in again.runs)]

    def _add(self, inputs: Sequence[Held]) -> tuple[Page, list[Held]]:
        def add(bounds: tuple[bytes, bytes]) -> list[Tile]:
            slices = [self.slice(ref, *bounds) for ref, firsts in inputs if firsts and firsts[0] < bounds[1]]
            return list(add_tiles(slices, *bounds, max_cells=TILE_CELLS, summarize=True))

        cuts = sorted({key for _, firsts in inputs for key in firsts})[RANGE_BLOCKS::RANGE_BLOCKS]
        entries, summaries, held = [], [], []
        for tiles in on_all_cores(add, pairwise([FIRST, *cuts, LAST])):
            for tile in tiles:
                held.append(self._hold(tile.data))
                entries.append(TileEntry(tile.lo, tile.hi, held[-1][0], tile.cells))
                summaries += [tile.summary] if tile.summary else []
        return Page(merge(summaries), tuple(entries)), held
