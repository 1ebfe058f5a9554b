"""A day of format 1 whose catalog was lost before it could be migrated, put together from its blobs."""

from collections import defaultdict
from collections.abc import Iterable, Mapping, Sequence
from contextlib import suppress

import msgspec
from msgspec import Struct
from msgspec.structs import replace

from hypersum.capture.old_digest import digest_all
from hypersum.control.old_disks import OldDisks
from hypersum.errors import Corrupt, NotFound
from hypersum.plan import records
from hypersum.plan.day import Snapshot
from hypersum.plan.manifest import Page, Part
from hypersum.plan.receipt import Ref, Segment
from hypersum.store import layout
from hypersum.store.blobs import epoch_of, owner_of
from hypersum.store.format1 import OldCensus, OldDay, OldManifest, OldReceipt, OldStored
from hypersum.work.pieces import Pieces

DIGEST_BYTES, NOTE_SIZE_BYTES = 16, 4


class _Note(Struct, frozen=True):
    """Ended an upload's last blob of leaves."""

    tap: str
    name: str
    received_s: float
    stored: OldStored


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
    disks: OldDisks, name: str, entries: Mapping[str, bytes], noted: Sequence[OldReceipt]
) -> tuple[OldDay, list[OldReceipt]]:
    """`entries` are an old catalog's or a backup's. Whatever is older than the last deletion is ignored."""
    known = records.decode(data, OldDay) if (data := entries.get(layout.day_key(name))) else OldDay(name)
    markers = [records.decode(data, OldDay) for _, data in await _each(disks, name, "deleted", 0)]
    day = max([known, *markers], key=lambda day: day.deleted)
    found = [r for _, data in await _each(disks, name, "archive", day.deleted) for r in _listed(data)]
    if day is known:
        prefix = layout.receipts_prefix(name)
        found += (
            records.decode(data, OldReceipt)
            for key, data in sorted(entries.items())
            if key.startswith(prefix)
        )
    noted = [r for r in noted if r.stored and epoch_of(owner_of(r.stored.whole.blob)) >= day.deleted]
    receipts = {receipt.census.digest: receipt for receipt in noted}
    for receipt in reversed(found):  # A record knows what was added, and a note where the bytes are now.
        note = receipts.get(receipt.census.digest, receipt)
        receipts[receipt.census.digest] = replace(receipt, stored=note.stored)
    versions, snapshots, order = [m.last_version for m in (known, *markers)], list[Snapshot](), list[bytes]()
    for ref, data in await _each(disks, name, "manifest", day.deleted):
        with suppress(NotFound, Corrupt, msgspec.DecodeError):
            versions.append((manifest := records.decode(data, OldManifest)).version)
            coverage = await disks.part(manifest.coverage)
            digests = [coverage[at : at + DIGEST_BYTES] for at in range(0, len(coverage), DIGEST_BYTES)]
            pages = [records.unpack(await disks.part(p.page), Page) for p in manifest.periods.values()]
            tiles = {tile.ref.blob for page in pages for tile in page.tiles}
            whole = tiles <= (await disks.folder(name)).keys() and set(digests) <= receipts.keys()
            if manifest.version and whole and not snapshots:
                packets = sum(sum(tap.packets) for tap in manifest.taps.values())
                root, order = Part(ref, records.digest(data)), digests
                snapshots.append(
                    Snapshot(root, manifest.version, manifest.cutoff, packets, manifest.created_s)
                )
    ordered = [receipts.pop(digest) for digest in order] + sorted(
        receipts.values(), key=lambda r: r.received_s
    )
    published = any(snapshot.version for snapshot in day.snapshots)
    times_s = [receipt.received_s for receipt in ordered] or [0]
    return OldDay(
        name,
        receipts=len(ordered),
        first_received_s=min(times_s),
        last_received_s=max(times_s),
        snapshots=tuple(snapshots),
        last_version=max(versions),
        requested=len(ordered) * bool(day.requested or max(versions) > day.last_version or published),
        signed_off=day.signed_off,
        deleted=day.deleted,
    ), ordered


def _listed(archive: bytes) -> list[OldReceipt]:
    return records.decode(archive, list[OldReceipt])
