"""The records of format 1, and what each is in today's terms. Tiles and pages are the same in both.

A receipt of format 1 knew its capture by a digest of the decompressed bytes, and stored which packets it
had skipped. Converted, it is a segment of one piece that keeps that digest in place of an identity.
"""

from collections.abc import Mapping, Sequence

import msgspec
from msgspec import Struct

from hypersum.capture.census import HourCount, PieceCensus
from hypersum.errors import InvariantError
from hypersum.plan import records
from hypersum.plan.day import Snapshot
from hypersum.plan.manifest import Manifest, Part, Period, ReceiptList, TapHours
from hypersum.plan.receipt import Comparison, OldDigest, Receipt, Segment
from hypersum.plan.stored import LeafEntry, Piece, Ref, pack
from hypersum.store import layout

RULE = 1


class OldCensus(Struct, frozen=True):
    digest: bytes
    size: int
    head: bytes
    packets: int
    cut_short: bool
    skipped: int
    hours: tuple[HourCount, ...]
    unaddressed: dict[str, int]


class OldStored(Struct, frozen=True):
    """Three whole copies, or one and stripes of which any one may be missing."""

    whole: Ref
    checksum: bytes
    stripe_holders: tuple[str, ...] = ()


class OldReceipt(Struct, frozen=True):
    tap: str
    name: str
    received_s: float
    census: OldCensus
    leaves: tuple[LeafEntry, ...]
    stored: OldStored | None = None
    path: bytes | None = None
    days: tuple[str, ...] = ()


class OldDay(Struct, frozen=True):
    day: str
    receipts: int = 0
    first_received_s: float = 0
    last_received_s: float = 0
    snapshots: tuple[Snapshot, ...] = ()
    last_version: int = 0
    requested: int = 0
    requested_s: float = 0
    rebuild: int = 0
    signed_off: tuple[str, ...] = ()
    secured: tuple[tuple[int, float], ...] = ()
    archive: Part | None = None
    deleted: int = 0


class OldManifest(Struct, frozen=True):
    day: str
    version: int
    cutoff: int
    created_s: float
    periods: dict[int, Period]
    coverage: Part
    taps: dict[str, TapHours]
    unsigned_taps: tuple[str, ...]
    timeline: dict[str, float]

    def converted(self, lists: Sequence[ReceiptList]) -> Manifest:
        head = self.day, self.version, self.cutoff, self.created_s, self.periods
        return Manifest(*head, tuple(lists), self.taps, self.unsigned_taps, self.timeline, rules=(RULE,))


def old_receipts(day: OldDay, archive: bytes | None, entries: Mapping[str, bytes]) -> list[OldReceipt]:
    """Return the archived receipts, overlaid with those that the catalog has."""
    archived, receipts = records.decode(archive, list[msgspec.Raw]) if archive else [], []
    for number in range(1, day.receipts + 1):
        data = entries.get(layout.receipt_key(day.day, number))
        if data is None and number > len(archived):
            raise InvariantError(f"{day.day}: the catalog has lost receipt {number}")
        receipts.append(records.decode(archived[number - 1] if data is None else data, OldReceipt))
    return receipts


def converted(day: OldDay, olds: Sequence[OldReceipt]) -> list[Receipt]:
    """Return a day's receipts, each adding just what it did. Their skips become comparisons."""
    receipts, families = list[Receipt](), dict[bytes, list[OldCensus]]()
    for old in olds:
        census, family = old.census, families.setdefault(old.census.head, [])
        shared = {other.digest.hex(): min(other.packets, census.packets) for other in family}
        counted = PieceCensus(
            first=0,
            end=census.packets,
            identity=b"",
            head=b"",
            start=b"",
            hours=census.hours,
            unaddressed=census.unaddressed,
            cut_short=census.cut_short,
            tunnelled={},
            rule=RULE,
        )
        segment = Segment(
            upload="",
            tap=old.tap,
            name=old.name,
            received_s=old.received_s,
            packed=pack([Piece(0, 0, counted, old.leaves, skip=census.skipped)]),
            path=old.path,
            comparisons=tuple(Comparison(key, n) for key, n in shared.items() if n <= census.skipped),
            old=OldDigest(census.digest, census.size, census.head),
        )
        other_days = tuple(sorted(set(old.days) - {day.day}))
        receipts.append(Receipt(segment, day.deleted, census.skipped, census.hours, (RULE,), other_days))
        family.append(census)
    return receipts
