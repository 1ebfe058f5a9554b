"""What readers need of a store, whether it is a folder or a cluster. All of it is thread-safe."""

from collections.abc import Callable
from typing import BinaryIO, Protocol

from hypersum.plan.manifest import DayInfo, Manifest, Part
from hypersum.plan.receipt import Receipt
from hypersum.plan.stored import Ref

# Returns a tile of just the blocks of `ref` that may hold keys in [lo, hi), checksums verified.
Slicer = Callable[[Ref, bytes, bytes], bytes]
# Answers an encoded request from the tiles that it names. A store runs it beside them.
Scanner = Callable[[bytes, Slicer], bytes]


class Source(Protocol):
    def days(self) -> list[DayInfo]:
        """Return the published days, in order."""

    def manifest(self, day: str, *, version: int | None = None, so_far: bool = False) -> Manifest:
        """Return a publication, or with `so_far` the newest snapshot. Raises NotFound."""

    def part(self, part: Part) -> bytes:
        """Return a verified record, such as an encoded page."""

    def slice(self, ref: Ref, lo: bytes, hi: bytes) -> bytes:
        """See `Slicer`."""

    def scan(self, near: Ref, request: bytes) -> bytes:
        """Run the `Scanner` on a holder of `near`."""

    def receipts(self, day: str) -> list[Receipt]:
        """Return the day's receipts. Number n is at index n - 1, and is `VOID` once it is compacted."""

    def capture(self, receipt: Receipt) -> BinaryIO:
        """Open a capture as it was sent. Raises NotFound once it is no longer kept."""
