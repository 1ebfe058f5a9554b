"""Snapshots: a small root manifest, and a page for each period that lists its tiles."""

from collections.abc import Collection

from msgspec import Struct
from msgspec.structs import replace

from hypersum.matrix.keys import Section
from hypersum.matrix.summary import Summary
from hypersum.plan.stored import Ref

FORMAT_VERSION = 2
Sums = tuple[tuple[Section, int, int, int], ...]  # For each section: cells, packets and fingerprint.


class TileEntry(Struct, frozen=True, array_like=True, gc=False):
    """The cells of one period with keys in [lo, hi): the sum of a base and of later rounds' additions."""

    lo: bytes
    hi: bytes
    ref: Ref  # The base.
    cells: int  # Of the sum, over all sections.
    additions: tuple[Ref, ...] = ()  # Oldest first. Each is in the tile format, with keys in [lo, hi).
    sums: Sums | None = None  # Of its layers, after a quick round. `cells` is then only an upper bound.

    @property
    def refs(self) -> tuple[Ref, ...]:
        """Its layers."""
        return self.ref, *self.additions

    @property
    def size(self) -> int:
        return sum(ref.size for ref in self.refs)


class Page(Struct, frozen=True):
    """One period. Its tiles are in key order, and cover the key space once."""

    summary: Summary
    tiles: tuple[TileEntry, ...]
    bands: tuple[bytes, ...] = ()  # Of a whole day: where each band of its last round began.

    @property
    def is_bare(self) -> bool:
        """Whether a quick round made it, so that its summary has only totals."""
        return any(tile.sums is not None for tile in self.tiles[:1])


class Part(Struct, frozen=True, array_like=True):
    """An encoded record inside a blob, with the digest that a reader checks."""

    ref: Ref
    digest: bytes


class Period(Struct, frozen=True):
    packets: int
    cells: int | None  # Addressed cells, counted once. A quick round leaves them uncounted.
    unaddressed: int  # Packets.
    page: Part


class TapHours(Struct, frozen=True):
    packets: tuple[int, ...]  # For each of the 24 hours.
    files: int


class ReceiptList(Struct, frozen=True, array_like=True):
    """A run of a snapshot's receipts, each with the first packet that it added."""

    part: Part
    count: int


class Overlap(Struct, frozen=True):
    """Two files of a tap that cover the same time, as those of its capture threads do."""

    tap: str
    file: str
    other: str


class Gap(Struct, frozen=True, array_like=True, gc=False):
    """A stretch of a day in which a tap has fewer files than writers: see `plan/coverage.py`."""

    start_s: int  # From midnight.
    end_s: int  # Half-open.
    lacking: int  # The most files that it lacks at once.
    writers: int
    edge_s: int = 0  # So much of each end may be an ordinary wait for the next packet.

    @property
    def length_s(self) -> int:
        return self.end_s - self.start_s


class Manifest(Struct, frozen=True):
    """A snapshot of the day's receipts 1 to `cutoff`."""

    day: str
    version: int  # 0 for a snapshot that isn't a publication.
    cutoff: int
    created_s: float
    periods: dict[int, Period]  # Hours with packets, and `periods.WHOLE_DAY`.
    lists: tuple[ReceiptList, ...]  # Those receipts, in order. The tiles are the sum of what they add.
    taps: dict[str, TapHours]
    unsigned_taps: tuple[str, ...]  # Listed taps that had not signed the day off.
    timeline: dict[str, float]  # Seconds from the request to the end of each step.
    signed_off: tuple[str, ...] = ()  # The taps that had.
    rules: tuple[int, ...] = ()  # The counting rules of its packets.
    overlaps: tuple[Overlap, ...] = ()
    left_out: tuple[int, ...] = ()  # The numbers of lost receipts. A publication has none.
    doubtful: bool = False  # Never stored: a cluster's reader sets it if the day may lack captures.
    format: int = FORMAT_VERSION
    expired: int = 0  # Never stored either: the first so many receipts' captures are no longer kept.
    gaps: dict[str, tuple[Gap, ...]] | None = None  # Of the taps that have some. None before release 0.7.0.
    of_cluster: bool = False  # Never stored: a cluster's reader sets it. Its days are meant to be whole.
    silences: dict[str, int] = {}  # Never stored either: the seconds of each `tap add --silence`.

    @property
    def files(self) -> int:
        return sum(tap.files for tap in self.taps.values())

    def without_sign_offs(self, taps: Collection[str]) -> "Manifest":
        """Return it as its readers must see it, once those have been withdrawn."""
        if not (withdrawn := set(taps).intersection(self.signed_off)):
            return self
        signed_off = tuple(tap for tap in self.signed_off if tap not in withdrawn)
        return replace(
            self, signed_off=signed_off, unsigned_taps=tuple(sorted({*self.unsigned_taps, *withdrawn}))
        )


class DayInfo(Struct, frozen=True):
    """A day's newest publication."""

    day: str
    version: int
    packets: int
