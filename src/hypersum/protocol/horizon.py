"""Which uploads and rounds are aborted. An aborted id can never commit, so its blobs may be deleted."""

from collections.abc import Iterable

from msgspec import Struct

from hypersum.store.blobs import epoch_of


class Horizon(Struct, frozen=True):
    floor: int = 0
    spared: frozenset[str] = frozenset()  # Older than the floor, and still running.

    def is_aborted(self, owner: str) -> bool:
        return epoch_of(owner) < self.floor and owner not in self.spared

    def raised(self, floor: int, running: Iterable[str]) -> "Horizon":
        """What is aborted stays so, even if its node wakes up and reports it as running."""
        floor = max(floor, self.floor)
        return Horizon(floor, frozenset(o for o in running if epoch_of(o) < floor and not self.is_aborted(o)))
