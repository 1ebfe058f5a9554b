"""The jobs that answer with a summary: of what one tile really holds, or of a period's bands together."""

from itertools import chain
from typing import Annotated, ClassVar

from msgspec import Meta

from hypersum.analysis.jobs.job import Job
from hypersum.analysis.jobs.scan import MAX_SLICES
from hypersum.analysis.jobs.scan_slices import FETCHED_TOGETHER, computing
from hypersum.errors import Corrupt
from hypersum.matrix.add import summarize_sum
from hypersum.matrix.keys import FIRST, LAST, Section
from hypersum.matrix.summary import Floors, Summary, merge
from hypersum.matrix.tile import block_index
from hypersum.plan.manifest import Part, TileEntry
from hypersum.plan.pages import summary_of
from hypersum.plan.stored import Ref
from hypersum.protocol.jobs import JobSite, Queue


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
        with computing:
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
