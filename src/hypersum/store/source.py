"""What readers need of a store, whether it is a folder, an archive or a cluster. All of it is thread-safe."""

from collections.abc import Callable
from typing import Any, BinaryIO, Protocol

from hypersum.plan.manifest import DayInfo, Manifest, Part
from hypersum.plan.receipt import Receipt
from hypersum.plan.stored import Ref


class Source(Protocol):
    """A subclass gets the defaults of a plain store: it has all taps' packets, and runs no jobs."""

    # Whether it is a `Cluster`, whose nodes run a reader's jobs. A folder's reader needn't import that class.
    is_cluster: bool = False

    @property
    def perform(self) -> Callable[[Any], Any] | None:
        """Its own way to run a job that only reads tiles, if it has one that is better than threads."""
        return None

    @property
    def all_taps(self) -> "Source":
        """The whole store. That is itself, unless it shows only some taps' packets."""
        return self

    def narrowed(self, manifest: Manifest) -> Manifest:
        """Return a day of `all_taps` as this source shows it."""
        return manifest

    def next_measured(self, manifest: Manifest) -> Manifest | None:
        """Return the first snapshot from this one on that has its table, or after a moment the newest.

        None means that there is nothing to wait for, since the store adds no tables by itself.
        """
        return None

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
