"""The captures that a day must keep on the nodes, followed so that an audit reads only the changes."""

from bisect import bisect_left
from collections.abc import Iterable, Sequence

from msgspec import Struct

from hypersum.plan.ledger import Ledger
from hypersum.plan.receipt import Receipt, Segment
from hypersum.plan.stored import Stripe
from hypersum.store.pacing import paced

# The owner of its blobs and a hash of its stripes: one ticket may end several files.
CaptureKey = tuple[str, int]


class Capture(Struct, frozen=True, gc=False):
    """What an audit needs of a receipt, in a fiftieth of its memory."""

    owner: str
    stripes: tuple[Stripe, ...]
    receipt: str  # These two name it in messages.
    origin: str


def captures_of(run: Iterable[Receipt], whole: Segment) -> list[Capture]:
    """Return those of appends, under the name of the segment that now stands for them."""
    names = whole.id, whole.origin
    return [Capture(one.segment.owner, one.stored.stripes if one.stored else (), *names) for one in run]


class KeptCaptures:
    """Those of a ledger's receipts after the first `expired`, and those of compacted appends for a while.

    A bundle's appends have one key, which stays for as long as any of them does.
    """

    def __init__(self, ledger: Ledger, expired: int, compacted: Iterable[Capture] = ()) -> None:
        self.ledger, self.expired = ledger, expired
        self.counts: dict[CaptureKey, int] = {}  # Of the receipts that have each.
        # Its one reader clears these two. A key that has gone has None.
        self.changes: dict[CaptureKey, Capture | None] = {}
        self.is_new = True
        self._read = expired  # It has yet to count the receipts from this index on.
        self._keep(compacted)

    async def catch_up(self) -> None:
        """Count at least the receipts that the ledger has at the call."""
        end = len(self.ledger.receipts)
        async for index in paced(self.ledger.real_from(self._read)):
            self._keep_receipt(index)
            self._read = index + 1
        self._read = end

    def on_relocated(self, index: int, old: Receipt) -> None:
        """Call this once the ledger's receipt has other bytes."""
        if self.expired <= index < self._read:
            self._keep_receipt(index)
            self.release(captures_of([old], old.segment))

    def on_compacted(self, indexes: Sequence[int], run: Sequence[Capture]) -> None:
        """Call this once the ledger has one receipt for them. They stay until they are released."""
        self._keep(run[bisect_left(indexes, self._read) :])
        if indexes[-1] < self._read:
            self._keep_receipt(indexes[-1])

    def release(self, captures: Iterable[Capture]) -> None:
        for key in ((one.owner, hash(one.stripes)) for one in captures if one.stripes):
            self.counts[key] -= 1
            if not self.counts[key]:
                del self.counts[key]
                self.changes[key] = None

    def _keep_receipt(self, index: int) -> None:
        own = self.ledger.receipts[index].segment
        stripes = own.stored.stripes if own.stored else ()
        if stripes and self._count(key := (own.owner, hash(stripes))) == 1:
            self.changes[key] = Capture(own.owner, stripes, own.id, own.origin)

    def _keep(self, captures: Iterable[Capture]) -> None:
        for one in (one for one in captures if one.stripes):
            if self._count(key := (one.owner, hash(one.stripes))) == 1:
                self.changes[key] = one

    def _count(self, key: CaptureKey) -> int:
        self.counts[key] = count = self.counts.get(key, 0) + 1
        return count
