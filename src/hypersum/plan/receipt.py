"""Receipts: the catalog's record of each acknowledged capture, and of where its bytes are."""

from msgspec import Struct

from hypersum.capture.census import Census


class Ref(Struct, frozen=True, array_like=True):
    """A stretch of an immutable blob, and the nodes that it was first written to."""

    blob: str  # `<day>/<owner>.<part>`. The owner is the id of an upload or a round.
    holders: tuple[str, ...]
    offset: int
    size: int


class LeafEntry(Struct, frozen=True, array_like=True):
    epoch_hour: int
    ref: Ref
    cells: int
    samples: tuple[bytes, ...]


class Stored(Struct, frozen=True):
    """A capture as it was sent: one whole copy, and stripes that can replace it."""

    whole: Ref
    data_stripes: int  # Any this many stripes rebuild the file. With 1, each is a whole copy.
    stripe_holders: tuple[str, ...]


class Receipt(Struct, frozen=True):
    """One capture. Every day that it touches has its own copy, under that day's next number."""

    tap: str
    name: str  # For people only: taps reuse names.
    received_s: float
    census: Census
    leaves: tuple[LeafEntry, ...]
    stored: Stored | None = None  # None in a `build` folder, and once the capture has expired.
    path: str | None = None  # Where `build` read it.

    @property
    def id(self) -> str:
        return self.census.digest.hex()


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
