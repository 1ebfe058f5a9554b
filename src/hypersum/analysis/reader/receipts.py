"""The receipts of a pinned snapshot, and the way to their captures, which can move while it is read."""

import math
from collections import defaultdict
from collections.abc import Callable, Iterator
from contextlib import suppress
from time import monotonic
from typing import TypeVar

from msgspec.structs import replace

from hypersum.capture.holes import joined
from hypersum.errors import Corrupt, HypersumError, NotFound, Unavailable
from hypersum.forks import Lock, cached
from hypersum.plan import records
from hypersum.plan.archived import is_archived
from hypersum.plan.ledger import Ledger
from hypersum.plan.manifest import Manifest
from hypersum.plan.receipt import VOID, Receipt
from hypersum.store.source import Source

T = TypeVar("T")
Use = Callable[[Receipt, Callable[[Receipt], T]], T]
_UNREADABLE = NotFound, Corrupt, Unavailable


class NotKept(NotFound):
    """The capture has expired or been deleted, which is no fault of the store."""


class Receipts:
    """`listed` has all, as the snapshot's own lists give them, and `included` those that it adds."""

    def __init__(self, source: Source, manifest: Manifest) -> None:
        self._source, self._day, self._lock = source, manifest.day, Lock()
        self._now: list[Receipt] = []  # As the catalog last listed them.
        self._known: dict[str, Receipt] = {}  # The same, by key.
        self._families: dict[bytes, list[Receipt]] = {}  # And by first packet.
        self._listed_s = -math.inf
        self._is_archived = any(is_archived(run.part.ref) for run in manifest.lists)
        self.listed = listed = [
            r
            for run in manifest.lists
            for r in records.each_listed(records.list_from(map(source.part, run.parts)))
        ]
        if len(listed) != manifest.cutoff:
            raise Corrupt(f"{self._day}: its manifest lists {len(listed)} receipts, not {manifest.cutoff}")
        self.included = [
            r for number, r in enumerate(listed, 1) if r is not VOID and number not in manifest.left_out
        ]

    def use(self, receipt: Receipt, action: Callable[[Receipt], T]) -> T:
        """Act on a capture. A re-send replaces its copies, and expiry ends them, at any moment."""
        receipt = self._current(receipt, since_s=0)
        while True:
            try:
                if refusal := receipt.segment.refusal:
                    raise NotKept(
                        f"{receipt.segment.origin}: only an earlier release could read it: {refusal}"
                    )
                if not receipt.segment.is_readable:
                    raise NotFound(f"{receipt.segment.origin}: the capture is no longer kept")
                return action(receipt)
            except HypersumError as error:
                if receipt.stored is None or receipt.segment.refusal:
                    raise (NotKept(str(error)) if isinstance(error, NotFound) else error) from None
                current = self._current(receipt, since_s=monotonic())
                if current.stored == receipt.stored:
                    if isinstance(error, NotFound) and receipt.segment.key not in self._known:
                        raise NotKept(f"{receipt.segment.origin}: {self._why_unlisted(receipt)}") from None
                    raise
                receipt = current

    def _why_unlisted(self, receipt: Receipt) -> str:
        if any(other.compacts_from and other.segment.head == receipt.segment.head for other in self._now):
            return "its appends have since been compacted: read the newest snapshot"
        return f"{self._day} has since been deleted"

    def use_or_compacted(self, receipt: Receipt, action: Callable[[Receipt], T]) -> T:
        """The same, or else act on the receipt that has since taken in this append's packets."""
        try:
            return self.use(receipt, action)
        except NotKept:
            # A run holds every receipt between its numbers that begins as it does. Forks of it may too.
            own, number = receipt.segment, self._numbers[receipt.segment.key]
            for other in self._now[number - 1 :]:
                whole = other.segment
                is_run = 0 < other.compacts_from <= number and (other.tap, whole.chain) == (
                    own.tap,
                    own.chain,
                )
                if is_run and whole.key != own.key and whole.first <= own.first and own.end <= whole.end:
                    return self.use(other, action)
            raise

    def or_in_a_copy(self, use: Use[T], receipt: Receipt, action: Callable[[Receipt], T]) -> T:
        """Act by one of those two. If the capture is lost, another that has all its packets stands in.

        A file that is sent again after one of its appends was lost is such a copy.
        """
        try:
            return use(receipt, action)
        except NotKept:
            raise
        except _UNREADABLE:
            for copy in self._copies(receipt):
                with suppress(*_UNREADABLE):
                    return self.use(copy, action)
            raise

    def _copies(self, receipt: Receipt) -> Iterator[Receipt]:
        """Yield it with the bytes of each such capture, whose further packets are a hole."""
        own = receipt.segment
        family = Ledger(self._families.get(own.head, ()))
        shared = dict(family.shared_with(own.key))
        for other in (one.segment for one in family.receipts):
            has_all = other.first <= own.first and own.end <= shared.get(other.key, 0)
            if has_all and other.mirror == own.mirror:
                holes = own.holes + ((own.end, other.end),) * (own.end < other.end)
                yield replace(receipt, segment=replace(other, holes=joined(holes)))

    @cached
    def _numbers(self) -> dict[str, int]:
        return {receipt.segment.key: number for number, receipt in enumerate(self.listed, 1)}

    def _current(self, receipt: Receipt, since_s: float) -> Receipt:
        """Return it with its bytes where they are now."""
        if self._is_archived:
            return replace(receipt, segment=receipt.segment.expired())
        with self._lock:
            # When a whole day expires at once, one new list serves every capture.
            known = self._known.get(key := receipt.segment.key, receipt)
            if known.stored == receipt.stored and self._listed_s < since_s:
                self._listed_s = monotonic()
                self._now = self._source.receipts(self._day)
                self._known = {other.segment.key: other for other in self._now}
                families = defaultdict[bytes, list[Receipt]](list)
                for other in self._known.values():
                    families[other.segment.head].append(other)
                self._families = families
            moved = self._known.get(key, receipt).segment
            return replace(receipt, segment=replace(moved, holes=receipt.segment.holes))
