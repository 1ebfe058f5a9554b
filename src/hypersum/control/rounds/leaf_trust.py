"""Whether a day's next round may use a leaf, or must count its piece again."""

from collections.abc import Iterable, Sequence

from hypersum.control.audit.copy_check import have_leaves
from hypersum.control.state.term import Term
from hypersum.plan.receipt import Receipt
from hypersum.plan.stored import Ref
from hypersum.store.blob_names import owner_of

LOST_HOLDERS = 4  # With leaves lost on more nodes than this, all are made again.


def _uploads(receipts: Iterable[Receipt]) -> set[str]:
    return {receipt.segment.owner for receipt in receipts}


class LeafTrust:
    """A node that has lost one leaf is doubted for all, except those that have been checked since."""

    def __init__(self) -> None:
        self._doubted: set[tuple[str, ...]] = set()  # Holders.
        self._checked: set[str] = set()  # Uploads.
        self._tried: set[str] = set()  # Those that had been checked when a round last missed a capture.

    def allows(self, leaf: Ref, *, is_absent: bool) -> bool:
        is_doubted = is_absent or leaf.holders in self._doubted or len(self._doubted) > LOST_HOLDERS
        return not is_doubted or owner_of(leaf.blob) in self._checked

    async def check(self, term: Term, receipts: Sequence[Receipt]) -> None:
        """Trust the leaves of these receipts if all of them are there."""
        if receipts and await have_leaves(term, receipts):
            self._checked |= _uploads(receipts)

    async def has_hope(self, term: Term, receipts: Sequence[Receipt]) -> bool:
        """Whether these receipts have leaves again, with which no round has failed yet."""
        return not _uploads(receipts) <= self._tried and await have_leaves(term, receipts)

    def on_lost(self, leaf: Ref) -> None:
        self._doubted.add(leaf.holders)
        self._checked.discard(owner_of(leaf.blob))

    def on_missed_capture(self) -> None:
        self._tried = set(self._checked)
