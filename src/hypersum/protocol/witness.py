"""How a node notices that the catalog has gone backwards: it remembers the last commit it saw."""

from msgspec import Struct

KEPT_REIGNS = 64


class Witness(Struct, frozen=True, array_like=True):
    reign: str
    commit: int


class Lineage(Struct, frozen=True):
    """The last commit of each earlier reign. A bare number would go blind once it was passed again."""

    ends: tuple[Witness, ...] = ()
    forgotten: int = 0  # Commits up to this one are too old to check, or have been recovered.

    def after(self, end: Witness) -> "Lineage":
        ends = (*self.ends, end)
        dropped = [old.commit for old in ends[:-KEPT_REIGNS]]
        return Lineage(ends[-KEPT_REIGNS:], max([self.forgotten, *dropped]))

    def includes(self, seen: Witness, reign: str) -> bool:
        """Whether a commit is in the past of the catalog that `reign` is writing."""
        if seen.reign == reign or seen.commit <= self.forgotten:
            return True
        return any(end.reign == seen.reign and seen.commit <= end.commit for end in self.ends)
