"""A day of format 1 whose catalog was lost before it could be migrated, put together from its blobs."""

from collections import defaultdict
from collections.abc import Collection, Iterable, Mapping, Sequence
from contextlib import suppress
from functools import partial

import msgspec
from msgspec import Struct
from msgspec.structs import replace

from hypersum.capture.old_digest import digest_all, digest_prefix
from hypersum.errors import Corrupt, NotFound, Unavailable
from hypersum.format1.old_disks import OldDisks
from hypersum.plan import records
from hypersum.plan.day import Snapshot
from hypersum.plan.manifest import Page, Part
from hypersum.plan.receipt import Receipt, Segment
from hypersum.plan.stored import Ref
from hypersum.store import layout
from hypersum.store.blob_names import epoch_of, owner_of
from hypersum.store.format1 import OldCensus, OldDay, OldManifest, OldReceipt, OldStored
from hypersum.work.pieces import Pieces, Recount

DIGEST_BYTES, NOTE_SIZE_BYTES = 16, 4


class _Note(Struct, frozen=True):
    """Ended an upload's last blob of leaves."""

    tap: str
    name: str
    received_s: float
    stored: OldStored


class _Version(Struct, frozen=True):
    """A manifest with a version's number. It may be of a round that never committed."""

    snapshot: Snapshot
    digests: Sequence[bytes]  # Of its receipts, in their order.
    is_whole: bool


class Noted:
    """The captures that uploads' notes describe, by day."""

    def __init__(self) -> None:
        self.receipts = defaultdict[str, list[OldReceipt]](list)
        # Those that are lost or refused, by their blobs. Each is under the day that it begins in.
        self.uncounted = defaultdict[str, dict[str, Segment | None]](dict)

    def left_out(self, day: OldDay, receipts: Iterable[OldReceipt]) -> list[Segment | None]:
        """Return those that a day may have acknowledged, and that nothing else records."""
        recorded = {receipt.stored.whole.blob for receipt in receipts if receipt.stored}
        found = self.uncounted[day.day].items()
        return [
            one for blob, one in found if blob not in recorded and epoch_of(owner_of(blob)) >= day.deleted
        ]


async def _each(disks: OldDisks, day: str, kind: str, since: int) -> list[tuple[Ref, bytes]]:
    """Return a day's readable blobs of one kind, the newest first."""
    found, refs = [], (await disks.folder(day)).values()
    for ref in sorted(refs, key=lambda ref: -epoch_of(owner_of(ref.blob))):
        if f".{kind}" in ref.blob and epoch_of(owner_of(ref.blob)) >= since:
            with suppress(NotFound, Corrupt):
                found.append((ref, await disks.read(ref)))
    return found


async def noted_receipts(disks: OldDisks, pieces: Pieces, folders: Iterable[str]) -> Noted:
    noted = Noted()
    for folder in folders:
        for _, data in reversed(await _each(disks, folder, "noted", 0)):
            size = int.from_bytes(data[-NOTE_SIZE_BYTES:])
            note = records.decode(data[-NOTE_SIZE_BYTES - size : -NOTE_SIZE_BYTES], _Note)
            unknown = OldCensus(b"", 0, b"", 0, False, 0, (), {})
            receipt = OldReceipt(note.tap, note.name, note.received_s, unknown, (), note.stored)
            if not (segment := await disks.capture(receipt)) or segment.refusal:
                noted.uncounted[folder][note.stored.whole.blob] = segment
                continue
            digest = await pieces.read(segment, digest_all)
            for day, part in segment.by_day():
                census = OldCensus(*digest, segment.end, segment.cut_short, 0, part.census.hours, {})
                noted.receipts[day].append(replace(receipt, census=census, days=segment.days))
    return noted


async def recovered_day(
    disks: OldDisks, pieces: Pieces, name: str, entries: Mapping[str, bytes], noted: Sequence[OldReceipt]
) -> tuple[OldDay, list[OldReceipt]]:
    """`entries` are an old catalog's or a backup's. Whatever is older than the last deletion is ignored."""
    known = records.decode(data, OldDay) if (data := entries.get(layout.day_key(name))) else OldDay(name)
    markers = await _markers(disks, name)
    day = max([known, *markers], key=lambda day: day.deleted)
    found = await _archived(disks, name, day.deleted)
    if day is known:
        prefix = layout.receipts_prefix(name)
        found += (
            records.decode(data, OldReceipt)
            for key, data in sorted(entries.items())
            if key.startswith(prefix)
        )
    noted = [r for r in noted if r.stored and epoch_of(owner_of(r.stored.whole.blob)) >= day.deleted]
    notes = {receipt.census.digest: receipt for receipt in noted}
    recorded = {receipt.census.digest: receipt for receipt in reversed(found)}
    receipts, expired = notes | recorded, await _expired(disks, name, found, notes)
    for digest, receipt in recorded.items():  # A record knows what was added, and a note where the bytes are.
        if digest in notes or digest in expired:
            receipts[digest] = replace(receipt, stored=notes[digest].stored if digest in notes else None)
    versions = await _versions(disks, day, list(dict.fromkeys(receipt.census.digest for receipt in found)))
    last_version = max(
        [*(v.snapshot.version for v in versions), *(d.last_version for d in (known, *markers))]
    )
    versions = [v for v in versions if len(receipts.keys() & v.digests) == v.snapshot.cutoff]
    standing = await _standing(disks, name, versions, receipts.keys() - notes.keys())
    ordered = [receipts.pop(digest) for digest in (standing.digests if standing else ())]
    ordered += sorted(receipts.values(), key=lambda r: r.received_s)
    for at, receipt in enumerate(ordered):
        if receipt.census.digest not in recorded:
            ordered[at] = await _with_skip(disks, pieces, name, receipt, ordered[:at])
    published = any(snapshot.version for snapshot in day.snapshots)
    times_s = [receipt.received_s for receipt in ordered] or [0]
    return OldDay(
        name,
        receipts=len(ordered),
        first_received_s=min(times_s),
        last_received_s=max(times_s),
        snapshots=(standing.snapshot,) if standing else (),
        last_version=last_version,
        requested=len(ordered) * bool(day.requested or last_version > day.last_version or published),
        signed_off=day.signed_off,
        deleted=day.deleted,
    ), ordered


async def _archived(disks: OldDisks, day: str, since: int) -> list[OldReceipt]:
    """Return the newest archive's first."""
    archives = await _each(disks, day, "archive", since)
    return [receipt for _, data in archives for receipt in records.decode(data, list[OldReceipt])]


async def _expired(
    disks: OldDisks, day: str, found: Sequence[OldReceipt], noted: Collection[bytes]
) -> set[bytes]:
    """Return the digests that any record says are let go. Only a capture's first day had to record that."""
    unnoted = [r for r in found if r.days and r.stored and r.census.digest not in noted]
    expired = {receipt.census.digest for receipt in found if not receipt.stored}
    for first in sorted({receipt.days[0] for receipt in unnoted} - {day}):
        expired |= {r.census.digest for r in await _archived(disks, first, 0) if not r.stored}
        deleted = max((marker.deleted for marker in await _markers(disks, first)), default=0)
        blobs = ((r.census.digest, r.stored.whole.blob) for r in unnoted if r.stored and r.days[0] == first)
        expired |= {digest for digest, blob in blobs if epoch_of(owner_of(blob)) < deleted}
    return expired


async def _markers(disks: OldDisks, day: str) -> list[OldDay]:
    return [records.decode(data, OldDay) for _, data in await _each(disks, day, "deleted", 0)]


async def _versions(disks: OldDisks, day: OldDay, numbered: Sequence[bytes]) -> list[_Version]:
    """Return the newest first. The receipts that records have `numbered` stand in for a list that is lost."""
    versions, blobs = list[_Version](), await disks.folder(day.day)
    for ref, data in await _each(disks, day.day, "manifest", day.deleted):
        with suppress(msgspec.DecodeError):
            manifest = records.decode(data, OldManifest)
            digests, is_whole = numbered[: manifest.cutoff], False
            with suppress(NotFound, Corrupt):
                coverage = await disks.part(manifest.coverage)
                digests = [coverage[at : at + DIGEST_BYTES] for at in range(0, len(coverage), DIGEST_BYTES)]
            with suppress(NotFound, Corrupt):
                pages = [
                    records.unpack(await disks.part(p.summary_part), Page) for p in manifest.periods.values()
                ]
                is_whole = all(tile.ref.blob in blobs for page in pages for tile in page.tiles)
            packets = sum(sum(tap.packets) for tap in manifest.taps.values())
            root = Part(ref, records.digest(data))
            snapshot = Snapshot(root, manifest.version, manifest.cutoff, packets, manifest.created_s)
            versions.append(_Version(snapshot, digests, is_whole))
    versions += (_Version(known, numbered[: known.cutoff], False) for known in day.snapshots[-1:])
    return [one for one in versions if one.snapshot.version]


async def _standing(
    disks: OldDisks, day: str, versions: Sequence[_Version], gone: Collection[bytes]
) -> _Version | None:
    """Return the version to go on from. `gone` are the receipts that can't be added up again.

    Unless one is whole and has all of those, any tile may be the last trace of their packets, and is kept.
    """
    best = max(versions, key=lambda v: (len(set(v.digests).intersection(gone)), v.is_whole), default=None)
    if gone and not (best and best.is_whole and set(best.digests).issuperset(gone)):
        owners = {owner_of(blob) for blob in await disks.folder(day) if ".tile" in blob}
        disks.spare(f"{day} has lost captures, and no matrix that has them is whole", owners)
    return best if best and (best.is_whole or not set(best.digests).isdisjoint(gone)) else None


async def _with_skip(
    disks: OldDisks, pieces: Pieces, day: str, noted: OldReceipt, earlier: Sequence[OldReceipt]
) -> OldReceipt:
    """A note doesn't say which packets its tap had sent before, as the file's earlier versions."""
    skip, own = 0, noted.census
    for other in (r for r in earlier if (r.tap, r.census.head) == (noted.tap, own.head)):
        shorter, longer = sorted((noted, other), key=lambda receipt: receipt.census.size)
        reader, kept = partial(digest_prefix, size=shorter.census.size), await disks.capture(longer)
        # What starts like a longer file that is gone was either a part of it, or refused.
        if not kept or await pieces.read(kept, reader) == shorter.census.digest:
            skip = max(skip, shorter.census.packets)
    if not skip or not (segment := await disks.capture(noted)):
        return noted
    counted = await pieces.count([Recount(segment, *pair) for pair in segment.added_from(skip)], None)
    if None in counted:
        raise Unavailable(f"{noted.tap}/{noted.name} can't be read")
    whole = Receipt(segment.within(day), 0, 0, own.hours, segment.packed.rules, ())
    hours = whole.adding(skip, [piece.within(day) for piece in counted if piece]).hours
    return replace(noted, census=replace(own, skipped=skip, hours=hours))
