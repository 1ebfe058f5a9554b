"""How a node notices that the catalog has gone backwards: it remembers the last commit it saw."""

from msgspec import Struct

from hypersum.store.blobs import JOURNAL, epoch_of, owner_of

KEPT_TERMS = 64


class Witness(Struct, frozen=True, array_like=True):
    term_id: str
    commit: int


def journal_blob(owner: str, part: str, term_id: str) -> str:
    """Its name tells its holders of a commit, which the next heartbeat may never come to tell them."""
    return f"{JOURNAL}/{owner}.{part}-{term_id}"


def witness_of(blob: str) -> Witness:
    return Witness(blob.rpartition("-")[2], epoch_of(owner_of(blob)))


class Lineage(Struct, frozen=True):
    """The last commit of each earlier term. A bare number would go blind once it was passed again."""

    ends: tuple[Witness, ...] = ()
    forgotten: int = 0  # Commits up to this one are too old to check, or have been recovered.
    # The last restore found the journal up to the first of these, and went on from the second.
    skipped: tuple[int, int] = (0, 0)

    def after(self, end: Witness, *, may_forget: bool = True) -> "Lineage":
        ends = (*self.ends, end)
        if not may_forget:
            return Lineage(ends, self.forgotten, self.skipped)
        dropped = [old.commit for old in ends[:-KEPT_TERMS]]
        return Lineage(ends[-KEPT_TERMS:], max([self.forgotten, *dropped]), self.skipped)

    def includes(self, seen: Witness, term_id: str) -> bool:
        """Whether a commit is in the past of the catalog that `term_id` is writing."""
        if seen.term_id == term_id or seen.commit <= self.forgotten:
            return True
        return self._names(seen)

    def follows(self, seen: Witness, term_id: str) -> bool:
        """Whether it is in that past, with no restore since."""
        return self.includes(seen, term_id) and seen.commit > self.skipped[1]

    def has_skipped(self, seen: Witness, journalled: int) -> bool:
        """Whether a disk knows more of the journal than a restore did, which took old disks for sound."""
        found, resumed = self.skipped
        return found < journalled and seen.commit <= resumed and not self._names(seen)

    def _names(self, seen: Witness) -> bool:
        return any(end.term_id == seen.term_id and seen.commit <= end.commit for end in self.ends)
