"""Receipts: the catalog's record of each acknowledged capture, and of where its bytes are.

They can't form cycles, and are hidden from the garbage collector: each of its passes over a day's
receipts would stop the coordinator for most of a second.
"""

from msgspec import Struct
from msgspec.structs import replace

from hypersum.capture.census import Census
from hypersum.periods import day_of


class Ref(Struct, frozen=True, array_like=True, gc=False):
    """A stretch of an immutable blob, and the nodes that it was first written to."""

    blob: str  # `<day>/<owner>.<part>`. The owner is the id of an upload or a round.
    holders: tuple[str, ...]
    offset: int
    size: int


class LeafEntry(Struct, frozen=True, array_like=True, gc=False):
    epoch_hour: int
    ref: Ref
    cells: int
    samples: tuple[bytes, ...]


class Stored(Struct, frozen=True, gc=False):
    """A capture as it was sent: three whole copies, or one and the stripes that can replace it."""

    whole: Ref
    checksum: bytes
    stripe_holders: tuple[str, ...] = ()  # All but any one of them rebuild the file.


class Receipt(Struct, frozen=True, gc=False):
    """One capture. Each of its `days` has a copy that holds only that day's hours and leaves."""

    tap: str
    name: str  # For people only: taps reuse names.
    received_s: float
    census: Census
    leaves: tuple[LeafEntry, ...]  # Empty once the capture has expired.
    stored: Stored | None = None  # None in a `build` folder, and once the capture has expired.
    path: bytes | None = None  # Where `build` read it. A path needn't be UTF-8.
    packs: tuple[Ref, ...] = ()  # The blobs that hold its leaves, of all days.
    days: tuple[str, ...] = ()  # First the day of its first packet, whose folder holds its blobs.

    @property
    def id(self) -> str:
        return self.census.digest.hex()

    @property
    def origin(self) -> str:
        """Where it came from, for messages."""
        return self.path.decode(errors="replace") if self.path else f"{self.tap}/{self.name}"

    @property
    def packets(self) -> int:
        """The packets that this receipt adds."""
        return sum(hour.packets for hour in self.census.hours)

    def expired(self) -> "Receipt":
        """Return what is remembered of a capture that is no longer kept."""
        return replace(self, leaves=(), packs=(), stored=None)

    def within(self, day: str) -> "Receipt":
        hours = tuple(hour for hour in self.census.hours if day_of(hour.epoch_hour) == day)
        leaves = tuple(leaf for leaf in self.leaves if day_of(leaf.epoch_hour) == day)
        return replace(self, census=replace(self.census, hours=hours), leaves=leaves)


class Ack(Struct, frozen=True):
    """What a tap gets back for a file."""

    file: str
    receipt: str
    packets: int  # In the file.
    new_packets: int  # Added by this upload.
    windows: int
    duplicate: bool
    cut_short: bool
    unaddressed: dict[str, int]
    days: tuple[str, ...]
