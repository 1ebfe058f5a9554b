"""What readers need of a store, whether it is a folder or a cluster. All of it is thread-safe."""

from typing import BinaryIO, Protocol

from hypersum.plan.manifest import DayInfo, Manifest, Part
from hypersum.plan.receipt import Receipt
from hypersum.plan.stored import Ref


class Source(Protocol):
    def days(self) -> list[DayInfo]:
        """Return the published days, in order."""

    def manifest(self, day: str, *, version: int | None = None, so_far: bool = False) -> Manifest:
        """Return a publication, or with `so_far` the newest snapshot. Raises NotFound."""

    def part(self, part: Part) -> bytes:
        """Return a verified record, such as an encoded page."""

    def slice(self, ref: Ref, lo: bytes, hi: bytes) -> bytes:
        """Return a tile of just the blocks of `ref` that may hold keys in [lo, hi), checksums verified."""

    def receipts(self, day: str) -> list[Receipt]:
        """Return the day's receipts. Number n is at index n - 1, and is `VOID` once it is compacted."""

    def capture(self, receipt: Receipt) -> BinaryIO:
        """Open a capture as it was sent. Raises NotFound once it is no longer kept."""
