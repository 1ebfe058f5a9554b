"""How a cluster's reader names the blobs of a day that is only in the home archive.

Their stored holders are long out of date. So the node that finds such a day gives its manifest the holder
`ARCHIVE`, and whatever an archived record names is archived too. See journal/reading-through.md.
"""

from zlib import crc32

from msgspec.structs import replace

from hypersum.plan.manifest import BandPage, Manifest, Part, Period, ReceiptList, TileEntry
from hypersum.plan.stored import Ref

ARCHIVE = "/archive/"  # No node or slot has such a name. A tile's ends with a number, which spreads the work.


def is_archived(ref: Ref) -> bool:
    return bool(ref.holders) and ref.holders[0].startswith(ARCHIVE)


def archived_part(part: Part) -> Part:
    return replace(part, ref=replace(part.ref, holders=(ARCHIVE,)))


def archived_tile(tile: TileEntry) -> TileEntry:
    holders = (f"{ARCHIVE}{crc32(tile.ref.blob.encode() + tile.lo)}",)
    base, *additions = (replace(ref, holders=holders) for ref in tile.refs)
    return replace(tile, ref=base, additions=tuple(additions))


def archived_manifest(manifest: Manifest) -> Manifest:
    def band(one: BandPage) -> BandPage:
        summary = one.summary and archived_part(one.summary)
        return replace(one, tiles=archived_part(one.tiles), summary=summary)

    def period(one: Period) -> Period:
        page, summary = (part and archived_part(part) for part in (one.page, one.summary))
        return replace(one, page=page, summary=summary, bands=tuple(map(band, one.bands)))

    def listed(one: ReceiptList) -> ReceiptList:
        amendment = one.amendment and archived_part(one.amendment)
        return replace(one, part=archived_part(one.part), amendment=amendment)

    lists = tuple(map(listed, manifest.lists))
    return replace(manifest, periods={n: period(one) for n, one in manifest.periods.items()}, lists=lists)
