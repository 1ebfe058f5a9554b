"""The jobs behind `--tap`, which add some leaves into tiles of scratch."""

from contextlib import suppress
from itertools import groupby

import numpy as np
from msgspec import Struct

from hypersum.analysis.jobs.job import Job
from hypersum.analysis.kept.batches import Batch
from hypersum.analysis.kept.jobs import HOUR_US, Chosen, Collector, Output, require_room
from hypersum.analysis.shared.threads import each
from hypersum.capture.census import LEAF_WINDOWS, WINDOW_PACKETS
from hypersum.capture.cursor import Column
from hypersum.errors import Corrupt, NotFound, Unavailable
from hypersum.matrix.add import add_tiles
from hypersum.matrix.cells import count_packets, transpose
from hypersum.matrix.keys import Section
from hypersum.matrix.summary import Summary, merge
from hypersum.matrix.tile import block_index, encode
from hypersum.plan.manifest import Page, TileEntry
from hypersum.plan.stored import Ref
from hypersum.protocol.jobs import JobSite

LEAF_PACKETS = LEAF_WINDOWS * WINDOW_PACKETS // 8
TILE_CELLS = 2_000_000
SAMPLE_BLOCKS = 4


class Recount(Collector, frozen=True):
    """Tiles to stand in for one hour's leaves that are gone."""

    epoch_hour: int

    def collect(self, batches: Chosen, output: Output) -> None:
        packets = 0

        def leaf_number(batch: Batch) -> int:
            nonlocal packets
            return (packets := packets + len(batch)) // LEAF_PACKETS

        wanted = (
            batch.where(batch.columns[Column.TIME_US] // HOUR_US == self.epoch_hour) for _, batch in batches
        )
        for _, own in groupby(wanted, leaf_number):
            parts = [(section, keys.copy()) for batch in own for section, keys in batch.keys.items()]
            chunks = [
                count_packets(section, np.concatenate([keys for of, keys in parts if of is section]))
                for section in sorted({section for section, _ in parts})
            ]
            chunks += [transpose(cells) for cells in chunks if cells.section is not Section.UNADDRESSED]
            output.keep(encode(filter(len, chunks)))


class Summed(Struct, frozen=True, array_like=True):
    page: Page = Page(Summary({}), ())
    samples: list[bytes] = []  # Of its keys, evenly.
    lost: list[Ref] = []  # Instead of those: the inputs that couldn't be read.


class AddRange(Job[Summed], frozen=True):
    inputs: list[Ref]
    lo: bytes
    hi: bytes

    def run(self, site: JobSite) -> Summed:
        sizes = list[int]()

        def fetch(ref: Ref) -> bytes | None:
            require_room(sizes)
            with suppress(NotFound, Unavailable, Corrupt):  # A leaf has one copy, as scratch has.
                sizes.append(len(tile := site.slice(ref, self.lo, self.hi)))
                return tile
            return None

        site.pause()
        slices = each(fetch, self.inputs)
        if lost := [ref for ref, tile in zip(self.inputs, slices, strict=True) if tile is None]:
            return Summed(lost=lost)
        entries, summaries, samples = [], [], list[bytes]()
        for tile in add_tiles(
            [*filter(None, slices)], self.lo, self.hi, max_cells=TILE_CELLS, summarize=True
        ):
            site.pause()
            entries.append(TileEntry(tile.lo, tile.hi, site.keep(tile.data), tile.cells))
            summaries += [tile.summary] if tile.summary else []
            samples += (block.first for block in block_index(tile.data)[::SAMPLE_BLOCKS])
        return Summed(Page(merge(summaries), tuple(entries)), samples)
