"""All that a snapshot has beside its links, as one value. Archives and restores move that whole."""

from typing import NamedTuple, Self

from msgspec.structs import replace

from hypersum.plan.day import Snapshot
from hypersum.plan.manifest import Measured, Part, Table


class Columns(NamedTuple):
    """A table, an earlier release's bytes and services, or those and a table that goes on from them."""

    measured: Measured | None = None
    table: Table | None = None

    @classmethod
    def of(cls, snapshot: Snapshot) -> Self:
        return cls(snapshot.measured, snapshot.table)

    def __bool__(self) -> bool:
        return bool(self.measured or self.table)

    @property
    def cutoff(self) -> int:
        """They have the receipts up to this one."""
        return own.cutoff if (own := self.table or self.measured) else 0

    @property
    def roots(self) -> tuple[Part, ...]:
        """Their manifests."""
        table = (self.table.root,) if self.table and self.table.root else ()
        return *(self.measured.roots if self.measured else ()), *table

    @property
    def form(self) -> tuple[int, tuple[str, ...]] | None:
        """What sets them apart from others of the same receipts: where a table begins, and what it lacks."""
        return (self.table.after, self.table.without) if self.table else None

    def spent(self, receipts: int) -> Self:
        """Return them for a day that may have let go of the leaves of so many receipts."""
        return self._replace(table=self.table and replace(self.table, spent=receipts))

    def given_to(self, snapshot: Snapshot) -> Snapshot:
        """Return a snapshot with these in place of its own."""
        return replace(snapshot, measured=self.measured, table=self.table)
