"""How a node notices that the catalog has gone backwards: it remembers the last commit it saw."""

from msgspec import Struct
from msgspec.structs import replace

from hypersum.store.blob_names import JOURNAL, epoch_of, owner_of

KEPT_TERMS = 64


class Witness(Struct, frozen=True, array_like=True):
    term_id: str
    commit: int


NO_COMMIT = Witness("", 0)


class Proof(Struct, frozen=True):
    """A coordinator's word that it has made a commit, and how far the journal then reached."""

    witness: Witness
    written: Witness
    signature: bytes = b""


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
    unnamed: int = 0  # Commits up to this one may be of terms that it has dropped, or a restore gave up.

    @property
    def horizon(self) -> int:
        """It names every batch of its past above this commit. Restores of 0.5.0 didn't note that."""
        return self.unnamed if self.skipped[1] else self.forgotten

    def trimmed(self) -> "Lineage":
        last = max((old.commit for old in self.ends[:-KEPT_TERMS]), default=0)
        forgotten, unnamed = max(self.forgotten, last), max(self.unnamed, last)
        return Lineage(self.ends[-KEPT_TERMS:], forgotten, self.skipped, unnamed)

    def after(self, end: Witness, *, may_forget: bool = True) -> "Lineage":
        longer = replace(self, ends=(*self.ends, end))
        return longer.trimmed() if may_forget else longer

    def term_of(self, commit: int, term_id: str) -> str:
        """Return the term that made a commit since the last restore, where `term_id` is the present one."""
        later = (end for end in self.ends if end.commit >= commit)
        return min(later, key=lambda end: end.commit, default=Witness(term_id, commit)).term_id

    def includes(self, seen: Witness, term_id: str) -> bool:
        """Whether a commit is in the past of the catalog that `term_id` is writing."""
        if seen.term_id == term_id or seen.commit <= self.forgotten:
            return True
        return self._names(seen)

    def follows(self, seen: Witness, term_id: str) -> bool:
        """Whether it is in that past, with no restore since."""
        return self.includes(seen, term_id) and seen.commit > self.skipped[1]

    def has_skipped(self, seen: Witness, written: Witness) -> bool:
        """Whether a disk knows more of the journal than a restore did, which took old disks for sound."""
        found, resumed = self.skipped
        is_unknown = bool(written.term_id) and written.commit > self.horizon and not self._names(written)
        return (found < written.commit or is_unknown) and seen.commit <= resumed and not self._names(seen)

    def lacks(self, seen: Witness, written: Witness, term_id: str) -> bool:
        return not self.includes(seen, term_id) or self.has_skipped(seen, written)

    def _names(self, seen: Witness) -> bool:
        return any(end.term_id == seen.term_id and seen.commit <= end.commit for end in self.ends)
