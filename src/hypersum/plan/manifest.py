"""Snapshots: a manifest, and for each period and band a page that lists its tiles. See plan/pages.py."""

from collections.abc import Collection

from msgspec import Struct
from msgspec.structs import replace

from hypersum.matrix.keys import Section
from hypersum.matrix.summary import Summary
from hypersum.plan.retracted import Retracted
from hypersum.plan.stored import Ref

FORMAT_VERSION, OLDEST_FORMAT = 4, 2
MAX_WRITERS = 1024  # That an operator may declare for one tap.
SHORT_TOP = 100  # The entries of each top list in a whole period's stored summary.
Sums = tuple[tuple[Section, int, int, int], ...]  # For each section: cells, packets and fingerprint.


class TileEntry(Struct, frozen=True, array_like=True, gc=False):
    """The cells of one period with keys in [lo, hi): the sum of a base and of later rounds' additions."""

    lo: bytes
    hi: bytes
    ref: Ref  # The base.
    cells: int  # Of the sum, over all sections.
    additions: tuple[Ref, ...] = ()  # Oldest first. Each is in the tile format, with keys in [lo, hi).
    # Of a tile of the table or of services, or in release 0.6.0. `cells` is then an upper bound.
    sums: Sums | None = None
    # The node that wrote the base, and so has the tile's index. It adds to the tile even if its copy moves.
    owner: str = ""

    def with_totals(self, summary: Summary) -> "TileEntry":
        sums = tuple((at, one.cells, one.packets, one.fingerprint) for at, one in summary.sections.items())
        is_bare = sums and (sums[0][0].in_table or self.lo >= Section.SRC4_SERVICE.prefix)
        return replace(self, cells=summary.stored_cells, sums=sums if is_bare else None)

    @property
    def refs(self) -> tuple[Ref, ...]:
        """Its layers."""
        return self.ref, *self.additions

    @property
    def size(self) -> int:
        return sum(ref.size for ref in self.refs)


class Page(Struct, frozen=True):
    """Neighbouring tiles of one period, in key order. Before format 3, a whole period was stored as one."""

    summary: Summary
    tiles: tuple[TileEntry, ...]
    outlines: tuple[Summary, ...] = ()  # Of each tile, without top lists. Only a band's lead has them.

    def total(self, by_destination: bool) -> tuple[int, int]:
        return self.summary.total(by_destination)

    def ranges(self) -> list[tuple[bytes, bytes]]:
        return [(tile.lo, tile.hi) for tile in self.tiles]


class Part(Struct, frozen=True, array_like=True):
    """An encoded record inside a blob, with the digest that a reader checks."""

    ref: Ref
    digest: bytes


class BandPage(Struct, frozen=True, array_like=True):
    """One period's tiles with keys in [lo, hi), as their band's lead stored them."""

    lo: bytes
    hi: bytes
    tiles: Part
    summary: Part | None  # None if `tiles` is a whole page from before format 3.
    top: int  # The entries of each of that summary's top lists.
    sums: Sums
    weight: int  # The sums of `cuts.tile_weight` and `cuts.stored_weight`, by which rounds are planned.
    stored_weight: int


class Period(Struct, frozen=True, omit_defaults=True):
    packets: int
    cells: int | None  # Addressed cells, counted once. None for a bare page, which has no top lists either.
    unaddressed: int  # Packets.
    page: Part | None = None  # Before format 3: the whole `Page`, in place of the next two.
    bands: tuple[BandPage, ...] = ()
    summary: Part | None = None  # Of all its bands.

    @property
    def top(self) -> int:
        """The entries of each top list in `summary_part`."""
        return SHORT_TOP

    @property
    def summary_part(self) -> Part:
        part = self.page or self.summary
        assert part
        return part

    def tile_lists(self) -> list[Part]:
        return [self.page] if self.page else [band.tiles for band in self.bands]

    def parts(self) -> list[Part]:
        return [self.summary_part, *(p for band in self.bands for p in (band.tiles, band.summary) if p)]

    def total(self, by_destination: bool) -> tuple[int, int]:
        """Return its bands' packets and fingerprint in one orientation, as `Summary.total` would."""
        each = (sums for band in self.bands for sums in band.sums)
        own = [
            one for one in each if one[0] is Section.UNADDRESSED or one[0].by_destination == by_destination
        ]
        return sum(sums[2] for sums in own), sum(sums[3] for sums in own) % 2**64

    def ranges(self) -> list[tuple[bytes, bytes]]:
        return [(band.lo, band.hi) for band in self.bands]


class TapHours(Struct, frozen=True):
    packets: tuple[int, ...]  # For each of the 24 hours.
    files: int


class ReceiptList(Struct, frozen=True, array_like=True, omit_defaults=True):
    """A run of a snapshot's receipts, each with the first packet that it added."""

    part: Part
    count: int
    amendment: Part | None = None  # What compactions have since changed in a long one.

    @property
    def parts(self) -> tuple[Part, ...]:
        """`records.list_from` makes the list of their bytes."""
        return (self.part, self.amendment) if self.amendment else (self.part,)


class Crowd(Struct, frozen=True, order=True, array_like=True, gc=False):
    """A stretch of a day in which so many of a tap's files cover one instant: see `plan/crowds.py`."""

    start_s: int  # From midnight.
    end_s: int  # Half-open.
    files: int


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


class Drop(Struct, frozen=True, array_like=True, gc=False):
    """Packets that a tap's captures say were dropped in a stretch of time: see `plan/drops.py`."""

    start_s: int  # From midnight. It may be -1, for any time before the day,
    end_s: int  # and this 86,401, for any after it. Half-open.
    packets: int
    doubtful: int = 0  # Further ones, which may be of another time.


class Measured(Struct, frozen=True, omit_defaults=True):
    """A snapshot's bytes and services, as releases 0.7.0 to 0.10.0 added them up. They are only read."""

    cutoff: int = 0
    roots: tuple[Part, ...] = ()  # A manifest for each of `MEASURES`, of the receipts up to that one.
    lacks: str = ""  # Why they can get no further.


class Table(Struct, frozen=True, omit_defaults=True):
    """Where a snapshot's table is, and how far it has been added up. It follows the links."""

    root: Part | None = None  # Its manifest, once it has a receipt.
    after: int = 0  # It has the receipts after this one. If that isn't 0, `Measured` has the earlier ones.
    cutoff: int = 0  # It has them up to this one.
    without: tuple[str, ...] = ()  # Thinned away: "quiet minutes", "minutes", "hours".
    lacks: str = ""  # Why it can get no further.
    spent: int = 0  # It was begun again, so the leaves of the receipts up to this one are not to be used.
    credits: tuple[tuple[int, str], ...] = ()  # The number and tap of each receipt not under its sender.


class Totals(Struct, frozen=True, array_like=True, gc=False):
    """The sums by which a table is checked against receipts. All but the packets are fingerprints."""

    packets: int = 0  # Of its rows.
    rows: int = 0
    minute_packets: int = 0  # Of the taps' minutes.
    taps: int = 0
    destinations: int = 0


def is_whole(cutoff: int, left_out: Collection[int], table: Table | None, measured: Measured | None) -> bool:
    """Whether a snapshot's table has all its receipts. In an earlier release's, `measured` must have."""
    own = table or measured
    return bool(own and own.cutoff == cutoff and not left_out)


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
    crowds: dict[str, tuple[Crowd, ...]] = {}  # Of the taps that have some. None has before release 0.10.0.
    left_out: tuple[int, ...] = ()  # The numbers of lost receipts. A publication has none.
    doubtful: bool = False  # Never stored: a cluster's reader sets it if the day may lack captures.
    format: int = FORMAT_VERSION
    expired: int = 0  # Never stored either: the first so many receipts' captures are no longer kept.
    gaps: dict[str, tuple[Gap, ...]] | None = None  # Of the taps that have some. None before release 0.7.0.
    of_cluster: bool = False  # Never stored: a cluster's reader sets it. Its days are meant to be whole.
    silences: dict[str, int] = {}  # Never stored either: the seconds of each `tap add --silence`.
    writers: dict[str, int] = {}  # Nor these: each `tap add --writers`. Any other tap has one.
    other_lives: dict[str, int] = {}  # Nor this: where an archive has the day too, with how many packets.
    measured: Measured | None = None  # Never stored either: that of its `Snapshot`.
    silent_taps: tuple[str, ...] = ()  # Unlisted taps that are in the day before, and not in this one.
    declared: dict[str, int] = {}  # The `writers` of the taps that had several when it was written.
    drops: dict[str, tuple[Drop, ...]] = {}  # Of the taps that have some. None has before release 0.10.0.
    merged: dict[str, dict[int, int]] = {}  # The same for `HourCount.merged`, by hour.
    retracted: tuple[Retracted, ...] = ()  # Every file that has ever been retracted from the day.
    unchecked: bool = False  # Its round failed to work out `gaps`, `crowds`, `drops` and `merged`.
    table: Table | None = None  # Never stored: that of its `Snapshot`.
    life: int = 0  # Never stored: a cluster's reader sets it. It changes when the day is deleted.
    # Only a table's own manifest has the next two.
    tap_names: tuple[str, ...] = ()  # From number 1 on.
    thinned: dict[str, Totals] = {}  # By tap, how far its tiles fall short of its receipts, modulo 2^64.

    @property
    def is_whole(self) -> bool:
        """Whether all its receipts' further columns have been added up. `table.lacking` says which."""
        return is_whole(self.cutoff, self.left_out, self.table, self.measured)

    def tile_lists(self) -> list[Part]:
        """Return the records that name its tiles. `pages.tiles_of` decodes each."""
        return [part for period in self.periods.values() for part in period.tile_lists()]

    def parts(self) -> list[Part]:
        """Return every record that it names."""
        pages = (part for period in self.periods.values() for part in period.parts())
        return [*pages, *(part for run in self.lists for part in run.parts)]

    @property
    def files(self) -> int:
        return sum(tap.files for tap in self.taps.values())

    def without_sign_offs(self, taps: Collection[str]) -> "Manifest":
        """Return it as its readers must see it, once those have been withdrawn."""
        if not (withdrawn := set(taps)):
            return self
        signed_off = tuple(tap for tap in self.signed_off if tap not in withdrawn)
        return replace(
            self, signed_off=signed_off, unsigned_taps=tuple(sorted({*self.unsigned_taps, *withdrawn}))
        )

    def with_sign_offs(self, taps: Collection[str]) -> "Manifest":
        """Return it with those of taps that have since vouched for just its files."""
        unsigned = tuple(tap for tap in self.unsigned_taps if tap not in taps)
        return replace(self, signed_off=tuple(sorted({*self.signed_off, *taps})), unsigned_taps=unsigned)


class Opening(Struct, frozen=True):
    """The records that a snapshot's readers ask for first, as they are stored."""

    digest: bytes = b""  # Of the manifest.
    manifest: bytes = b""
    summary: bytes = b""  # Of the whole day, if it is at hand.


class DayInfo(Struct, frozen=True):
    """A day's newest publication."""

    day: str
    version: int
    packets: int | None  # None, with version 0, if an archive can't tell which life of the day is right.
