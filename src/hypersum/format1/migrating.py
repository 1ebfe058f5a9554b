"""One day of format 1, written again in today's format. Nothing old is changed or deleted here.

Each receipt keeps its number, and each snapshot its version and cells. Captures that are still kept have
been counted again, and are compared with each other by today's rule. If that gives what a snapshot holds,
the snapshot stands. If not, format 1 miscounted, and the day is asked to be published again.
"""

import asyncio
import os
from collections import Counter
from collections.abc import Awaitable, Collection, Iterable, Sequence
from contextlib import suppress
from dataclasses import dataclass
from itertools import count
from typing import BinaryIO, Protocol, TypeVar, cast

from msgspec.structs import asdict, replace

from hypersum.capture.census import COUNTING_RULE, TRUSTING_RULE, WINDOW_PACKETS, PieceCensus
from hypersum.capture.pieces import count_piece
from hypersum.errors import Corrupt, InvariantError, NotFound, Refused
from hypersum.periods import DAY_S, day_of
from hypersum.plan import records, snapshot
from hypersum.plan.day import Day, Snapshot
from hypersum.plan.ledger import Ledger
from hypersum.plan.manifest import Page, Part, ReceiptList
from hypersum.plan.receipt import Comparison, OldDigest, Receipt, Segment
from hypersum.plan.stored import CAPTURES, Ref, Stored, Stripe, pack
from hypersum.store import layout
from hypersum.store.blob_names import epoch_of
from hypersum.store.format1 import OldDay, OldManifest, OldReceipt, converted
from hypersum.store.index import ARCHIVE_RECEIPTS
from hypersum.work.comparing import compare
from hypersum.work.gathering import CapturesMissing, gather
from hypersum.work.pages import save_parts
from hypersum.work.pieces import Pieces, first_carry, sums_before
from hypersum.work.site import Site

T = TypeVar("T")


class OldStore(Protocol):
    async def part(self, part: Part) -> bytes:
        """Raises NotFound or Corrupt if it is lost."""

    async def capture(self, receipt: OldReceipt) -> Segment | None:
        """Store and count a capture anew. Returns None if it is no longer to be had.

        One with a `refusal` is only stored.
        """

    async def adopt(self, ref: Ref, prefix: str) -> Ref:
        """Return where a tile or a leaf is from now on. A copy's name starts with `prefix`."""

    def lost(self, ref: Ref) -> Ref:
        """Return where a blob that no disk has belongs, so that audits report it."""


@dataclass(frozen=True)
class Migrated:
    day: Day
    receipts: Sequence[Receipt]
    notice: str  # What an operator should know, if anything.
    is_whole: bool = False  # All of its newest snapshot has been copied, and is right.

    def entries(self) -> dict[str, object]:
        """Return the catalog's records, with the day's own last."""
        day, numbered = self.day, list(enumerate(self.receipts, 1))[self.day.archived :]
        receipts = {layout.receipt_key(day.day, number): receipt for number, receipt in numbered}
        return {**receipts, layout.day_key(day.day): day}


async def _each_to_its_end(copyings: Iterable[Awaitable[T]]) -> list[T]:
    """One that was cut off by another's failure would leave blobs that nothing collects for now."""
    outcomes = await asyncio.gather(*copyings, return_exceptions=True)
    for outcome in outcomes:
        if isinstance(outcome, BaseException):
            raise outcome
    return cast(list[T], outcomes)


def _record_of(old: OldDay) -> Day:
    """Return the fields that mean the same in both formats."""
    same = {name: value for name, value in asdict(old).items() if name not in ("snapshots", "archive")}
    return Day(**same, recounted_for=COUNTING_RULE)


class _Snapshots:
    """Copies a day's snapshots, and each tile that they share once."""

    def __init__(self, old: OldDay, store: OldStore, site: Site, prefix: str) -> None:
        self._old, self._store, self._site, self._prefix = old, store, site, prefix
        self._tiles: dict[Ref, Ref] = {}

    @property
    def has_all(self) -> bool:
        return all(copy.blob != tile.blob for tile, copy in self._tiles.items())

    async def read(self, before: Snapshot) -> tuple[OldManifest, dict[int, Page]] | None:
        with suppress(NotFound, Corrupt):
            manifest = records.decode(await self._store.part(before.manifest), OldManifest)
            parts = {number: period.summary_part for number, period in manifest.periods.items()}
            return manifest, {n: records.unpack(await self._store.part(p), Page) for n, p in parts.items()}
        return None

    def lost(self, part: str) -> Part:
        return Part(self._store.lost(Ref(f"{self._prefix}.lost-{part}", (), 0, 0)), b"lost")

    async def copy(
        self,
        before: Snapshot,
        manifest: OldManifest,
        pages: dict[int, Page],
        listed: Sequence[Receipt] | None,
    ) -> Snapshot:
        """`listed` is None if its receipts are lost."""
        prefix, number, tiles = self._prefix, os.urandom(6).hex(), self._tiles  # Each try has the same owner.
        refs = list({tile.ref for page in pages.values() for tile in page.tiles} - tiles.keys())
        tiles.update(
            zip(refs, await _each_to_its_end(self._store.adopt(ref, prefix) for ref in refs), strict=True)
        )
        moved = [
            replace(p, tiles=tuple(replace(t, ref=tiles[t.ref]) for t in p.tiles)) for p in pages.values()
        ]
        *saved, part = await save_parts(
            self._site, f"{prefix}.pages-{number}", [*map(records.encode, (*moved, listed))]
        )
        new = replace(
            manifest.converted(
                [ReceiptList(self.lost("receipts") if listed is None else part, before.cutoff)]
            ),
            periods={
                n: replace(manifest.periods[n], page=page) for n, page in zip(pages, saved, strict=True)
            },
            signed_off=tuple(tap for tap in self._old.signed_off if tap not in manifest.unsigned_taps),
        )
        if listed is not None:
            rules = tuple(sorted({rule for receipt in listed for rule in receipt.rules}))
            new = replace(new, taps=snapshot.tap_hours(listed), rules=rules)
        [root] = await save_parts(self._site, f"{prefix}.manifest-{number}", [records.encode(new)])
        return replace(before, manifest=root, rules=new.rules)


async def migrate_matrix(old: OldDay, store: OldStore, site: Site, owner: str) -> Migrated:
    """Keep what can be read of a day whose receipts are lost. Like any such day, it takes no more files."""
    day, copies = _record_of(old), _Snapshots(old, store, site, f"{old.day}/{owner}")
    for before in old.snapshots[-1:]:
        found = await copies.read(before)
        new = (
            await copies.copy(before, *found, None)
            if found
            else replace(before, manifest=copies.lost("manifest"))
        )
        day = replace(day, snapshots=(new,), packets=new.packets, archived=day.receipts, expired=new.cutoff)
    notice = f"{old.day} has lost its receipts, so it can be read or deleted, but not added to"
    if late := day.receipts - day.included:
        notice += f": {late} captures that were acknowledged after its last snapshot are lost"
    return Migrated(replace(day, doubtful=bool(late)), (), notice)


async def migrate_day(
    old: OldDay,
    olds: Sequence[OldReceipt],
    store: OldStore,
    site: Site,
    pieces: Pieces,
    owner: str,
    now_s: float,
    let_go: int = 0,
) -> Migrated:
    """The first `let_go` captures are taken as expired, if they are published."""
    name, prefix = old.day, f"{old.day}/{owner}"
    published = max((found.cutoff for found in old.snapshots if found.version), default=0)
    gone = {at for at, r in enumerate(olds[:published]) if at < let_go or not (r.stored or r.path)}
    expired = next(at for at in count() if at not in gone)
    ledger = await _identified(old, olds, store, pieces, owner, gone)
    day = replace(_record_of(old), expired=expired, unkept=max(gone) + 1 if len(gone) > expired else 0)
    receipts, right = list(ledger.receipts), None
    if not any(receipt.segment.old and receipt.segment.old.head for receipt in receipts):
        with suppress(CapturesMissing):
            right = (
                await gather(pieces, day, ledger, start=0, prefix=prefix, distrusts=lambda _: False)
            ).receipts
    copies, snapshots, sound = _Snapshots(old, store, site, prefix), list[Snapshot](), True
    for before in old.snapshots:
        if not (found := await copies.read(before)):
            sound = False
            if gone and before is old.snapshots[-1]:  # It can't be made again, so it must be missed.
                snapshots.append(replace(before, manifest=copies.lost("manifest")))
                included = receipts[: before.cutoff]
            continue
        manifest, pages = found
        listed = receipts[: before.cutoff]
        sound = not right or _adds_up(pages, right[: before.cutoff])
        if right and sound:
            listed = right[: before.cutoff]
        elif not (before.version and _adds_up(pages, listed)) and (right or not sound):
            continue  # Nobody is promised a snapshot that was never published.
        snapshots.append(await copies.copy(before, manifest, pages, listed))
        included = listed
    day = replace(day, snapshots=tuple(snapshots))
    receipts = [*(included if snapshots else ()), *(right or receipts)[day.included :]]
    archived = day.included if day.included >= ARCHIVE_RECEIPTS else min(expired, day.included)
    day = replace(day, packets=sum(receipt.packets for receipt in receipts), archived=archived)
    notice = ""
    if published and not sound and right:
        day = replace(day.request_rebuild(now_s), wrong_version=day.last_version)
        before_packets, packets = old.snapshots[-1].packets, sum(r.packets for r in right[:published])
        notice = (
            f"{name} is published again, since its captures hold other cells than its last version: "
            f"{packets:,} packets, where that had {before_packets:,}"
        )
    elif published and not sound:
        notice = f"{name} has lost its newest matrix, and captures that it needs"
    elif not right and _repeats(ledger):
        notice = f"{name} counts some packets twice, and can't be mended, since not all its captures are kept"
    refused = [
        f"{name} keeps {one.origin} as it was first counted, since this release can't read it: {one.refusal}"
        for one in (receipt.segment for receipt in receipts)
        if one.refusal
    ]
    return Migrated(day, receipts, "; ".join(filter(None, [notice, *refused])), sound and copies.has_all)


async def _identified(
    old: OldDay,
    olds: Sequence[OldReceipt],
    store: OldStore,
    pieces: Pieces,
    owner: str,
    gone: Collection[int],
) -> Ledger:
    """Return the receipts as they added, but each with today's identity if its capture could be read."""
    kept = [at for at in range(len(olds)) if at not in gone]
    taken = await _each_to_its_end(store.capture(olds[at]) for at in kept)
    segments = dict[int, Segment | None]()
    for at, outcome in zip(kept, taken, strict=True):
        if outcome and (strays := await _strays(pieces, outcome, olds[at], old.day)):
            # No receipt would add those packets, so they stay where they were acknowledged.
            outcome = outcome.as_misdated(min(strays))
        elif (
            outcome
            and _may_cross_otherwise(outcome, old.day, olds[: at + 1])
            and await _is_redated(pieces, outcome)
        ):
            # Its other day may not be counted again, so no packet may move between the two.
            outcome = outcome.as_misdated("another day")
        segments[at] = outcome
    ledger, keys = Ledger(), dict[str, str]()
    for index, receipt in enumerate(converted(old, olds)):
        before, segment = receipt.segment, segments.get(index)
        facts = [Comparison(keys[fact.other], fact.shared) for fact in before.comparisons]
        if not segment or segment.refusal:
            own = replace(before, comparisons=tuple(facts))
            segment = (
                own.expired() if index in gone else await _uncounted(own, olds[index], segment, store, owner)
            )
        elif ledger.index_of(segment.key) is not None:
            # It is another form of an earlier capture, so it needs no bytes, and no upload need meet it.
            twin = OldDigest(before.identity, 0, b"")
            segment = replace(before.expired(), old=twin, comparisons=(Comparison(segment.key, before.end),))
        else:
            relatives = [ledger.receipts[at].segment for at in ledger.relatives(segment)]
            compared = await compare(pieces, segment, relatives)
            facts = [fact for fact in facts if fact.other not in {other.key for other in relatives}]
            labels = {"tap": before.tap, "name": before.name, "received_s": before.received_s}
            segment = replace(segment.within(old.day), comparisons=(*facts, *compared), **labels)
        keys[before.key] = segment.key
        ledger.append(replace(receipt, segment=segment))
    return ledger


async def _strays(pieces: Pieces, segment: Segment, old: OldReceipt, day: str) -> set[str]:
    """Return the days without a receipt of a capture that today's parser dates some of its own packets in.

    Format 1 gave none to a day that had only skipped packets, since another receipt adds those.
    """
    days = set(segment.days) - {day, *old.days} if old.days else set[str]()
    if not (days and old.census.skipped):
        return days
    skipped = await sums_before(pieces, segment, old.census.skipped)
    return days & {day_of(h.epoch_hour) for h in segment.census.hours if h.packets > skipped[h.epoch_hour][0]}


def _may_cross_otherwise(segment: Segment, day: str, olds: Sequence[OldReceipt]) -> bool:
    """Whether the day seems to have had another number of the last receipt's packets than it gets today.

    Format 1 didn't carry a fraction of one whole second into the second, which matters just at midnight.
    The receipts that are taken for its shorter lengths may be of captures that only begin alike.
    """
    own = olds[-1].census
    if not any(hour.first_s % DAY_S == 0 for hour in segment.census.hours[1:]) or segment.end != own.packets:
        return False
    if own.skipped == own.packets:
        return False  # The day's receipts don't show how many that was.
    before, end = 0, own.packets
    for census in (one.census for one in reversed(olds)):
        if census.head == own.head and census.skipped < census.packets <= end:
            before, end = before + sum(hour.packets for hour in census.hours), census.skipped
    return before != sum(hour.packets for hour in segment.census.hours if day_of(hour.epoch_hour) == day)


async def _is_redated(pieces: Pieces, segment: Segment) -> bool:
    """Read it again by the trusting rule, which dates packets as format 1 did."""

    def by_day(census: PieceCensus) -> Counter[str]:
        return sum((Counter({day_of(hour.epoch_hour): hour.packets}) for hour in census.hours), Counter())

    def read(stream: BinaryIO) -> PieceCensus:
        carry = first_carry(None, TRUSTING_RULE)
        return count_piece(stream, carry, last=True, on_leaf=lambda _: None, sample_stride=WINDOW_PACKETS)

    try:
        return by_day(await pieces.read(segment, read)) != by_day(segment.census)
    except Refused:
        return True


async def _uncounted(
    before: Segment, old: OldReceipt, kept: Segment | None, store: OldStore, owner: str
) -> Segment:
    """Its leaves can still be added. Unless its bytes are `kept`, a cluster reports it as a lost upload."""
    [piece], same_each_try = before.pieces, records.digest(owner.encode() + before.identity)[:8].hex()
    upload = kept.upload if kept else f"{epoch_of(owner)}-{same_each_try}"
    prefix, stored = f"{CAPTURES}/{upload}", kept.stored if kept else None
    leaves = [replace(leaf, ref=await store.adopt(leaf.ref, prefix)) for leaf in piece.leaves]
    if old.stored and not stored:
        lost = store.lost(Ref(f"{prefix}.lost-capture", (), 0, old.stored.whole.size))
        stored = Stored((Stripe(lost.blob, lost.holders, (lost.size,), (old.stored.checksum,)),))
    piece = replace(piece, size=stored.size if stored else 0, leaves=tuple(leaves))
    return replace(
        before, upload=upload, packed=pack([piece]), stored=stored, refusal=kept.refusal if kept else ""
    )


def _adds_up(pages: dict[int, Page], receipts: Sequence[Receipt]) -> bool:
    try:
        snapshot.check("", pages, receipts)
    except InvariantError:
        return False
    return True


def _repeats(ledger: Ledger) -> bool:
    """Whether the captures that could be compared share packets that were added for more than one."""
    firsts = ledger.share_out(0, len(ledger.receipts), (), adds_last=True)
    return any(receipt.hours and firsts[at] > receipt.first for at, receipt in enumerate(ledger.receipts))
