"""A page, decoded only as far as planning needs. Its top lists would cost most of a small query's time."""

from msgspec import Raw, Struct

from hypersum.forks import cached
from hypersum.matrix.keys import Section
from hypersum.matrix.summary import Summary
from hypersum.plan import records
from hypersum.plan.manifest import TileEntry


class _Page(Struct):
    summary: Raw
    tiles: tuple[TileEntry, ...]


class _SectionSummary(Struct, array_like=True):
    cells: int  # The fields after the first are skipped.


class _Summary(Struct, array_like=True):
    sections: dict[Section, _SectionSummary]


class Outline:
    def __init__(self, page: bytes) -> None:
        decoded = records.unpack(page, _Page)
        self.tiles, self._summary = decoded.tiles, bytes(decoded.summary)
        sections = records.decode(self._summary, _Summary).sections
        self.cells = {section: part.cells for section, part in sections.items()}  # Only those that have any.

    @cached
    def summary(self) -> Summary | None:
        """A bare page has none, and its `cells` are upper bounds."""
        is_bare = any(tile.sums is not None for tile in self.tiles[:1])
        return None if is_bare else records.decode(self._summary, Summary)
