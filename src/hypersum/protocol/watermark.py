"""Which uploads and rounds are aborted. An aborted id can never commit, so its blobs may be deleted."""

from collections.abc import Iterable

from msgspec import Struct

from hypersum.store.blob_names import epoch_of


class Watermark(Struct, frozen=True):
    floor: int = 0
    spared: frozenset[str] = frozenset()  # Older than the floor, and still running.

    @property
    def oldest_open(self) -> int:
        """Every id with a lower epoch has committed by now, or never will."""
        return min([self.floor, *map(epoch_of, self.spared)])

    def is_aborted(self, owner: str) -> bool:
        return epoch_of(owner) < self.floor and owner not in self.spared

    def raised(self, floor: int, running: Iterable[str]) -> "Watermark":
        """What is aborted stays so, even if its node wakes up and reports it as running."""
        floor = max(floor, self.floor)
        spared = (owner for owner in running if epoch_of(owner) < floor and not self.is_aborted(owner))
        return Watermark(floor, frozenset(spared))
