"""The receipts of a pinned snapshot, and the way to their captures, which can move while it is read."""

import threading
from collections.abc import Callable
from time import monotonic
from typing import TypeVar

from hypersum.errors import Corrupt, HypersumError, NotFound
from hypersum.plan.manifest import Manifest
from hypersum.plan.receipt import Receipt
from hypersum.store.source import Source

T = TypeVar("T")


class NotKept(NotFound):
    """The capture has expired or been deleted, which is no fault of the store."""


class Receipts:
    """`included` has those that the snapshot covers, checked against its own list of them."""

    def __init__(self, source: Source, manifest: Manifest) -> None:
        self._source, self._day, self._lock = source, manifest.day, threading.Lock()
        self.included = self._list()[: manifest.cutoff]
        if b"".join(receipt.census.digest for receipt in self.included) != source.part(manifest.coverage):
            raise Corrupt(f"{self._day}: its first {manifest.cutoff} receipts are not those of its manifest")

    def use(self, receipt: Receipt, action: Callable[[Receipt], T]) -> T:
        """Act on a capture. A re-send replaces its copies, and expiry ends them, at any moment."""
        while True:
            try:
                return action(receipt)
            except HypersumError as error:
                if receipt.stored is None:
                    raise (NotKept(str(error)) if isinstance(error, NotFound) else error) from None
                current = self._current(receipt, since_s=monotonic())
                if current.stored == receipt.stored:
                    raise
                receipt = current

    def _current(self, receipt: Receipt, since_s: float) -> Receipt:
        with self._lock:
            # When a whole day expires at once, one new list serves every capture.
            known = self._known.get(receipt.id, receipt)
            if known.stored == receipt.stored and self._listed_s < since_s:
                self._list()
            return self._known.get(receipt.id, receipt)

    def _list(self) -> list[Receipt]:
        self._listed_s = monotonic()
        receipts = self._source.receipts(self._day)
        self._known = {receipt.id: receipt for receipt in receipts}
        return receipts
