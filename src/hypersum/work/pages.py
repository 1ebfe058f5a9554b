"""Store a snapshot's records, and list the blobs that it names."""

from collections.abc import Iterable, Mapping, Sequence
from itertools import chain

from hypersum.matrix.summary import TOP, Floors
from hypersum.plan import records
from hypersum.plan.manifest import BandPage, Manifest, Page, Part, TileEntry
from hypersum.plan.pages import BandSummary, TileList, band_page, tiles_of
from hypersum.plan.stored import Ref
from hypersum.work.site import Site, all_of

READS_AT_ONCE = 32


async def save_parts(site: Site, blob: str, encoded: Sequence[bytes]) -> list[Part]:
    if not encoded:
        return []
    holders, offset, parts = (await site.save(blob, b"".join(encoded), durable=True)).holders, 0, []
    for data in encoded:
        parts.append(Part(Ref(blob, holders, offset, len(data)), records.digest(data)))
        offset += len(data)
    return parts


async def save_pages(
    site: Site, blob: str, pages: Mapping[int, Page], floors: Mapping[int, Floors]
) -> dict[int, BandPage]:
    """Store one band's pages. The lists of tiles lie together, so that a reader gets them in one request."""
    lists = [records.pack(TileList(page.tiles)) for page in pages.values()]
    summaries = [
        records.pack(BandSummary(page.summary, page.outlines, floors.get(n, {}))) for n, page in pages.items()
    ]
    parts = await save_parts(site, blob, [*lists, *summaries])
    return {
        period: band_page(page, parts[at], parts[len(pages) + at], TOP)
        for at, (period, page) in enumerate(pages.items())
    }


async def read_manifest(site: Site, root: Part) -> Manifest:
    return records.decode_manifest(await site.part(root), root.ref)


async def read_tiles(site: Site, lists: Iterable[Part]) -> tuple[TileEntry, ...]:
    """Return the tiles of some of `Manifest.tile_lists`, in their order."""
    found = dict.fromkeys(lists, tuple[TileEntry, ...]())
    waiting = iter(list(found))

    async def read() -> None:
        for part in waiting:
            found[part] = tiles_of(await site.part(part))

    await all_of(read() for _ in range(min(len(found), READS_AT_ONCE)))
    return tuple(chain.from_iterable(found.values()))


async def snapshot_refs(site: Site, root: Part) -> list[Ref]:
    """Return every stretch of a blob that a snapshot names, with its manifest's."""
    manifest = await read_manifest(site, root)
    tiles = await read_tiles(site, manifest.tile_lists())
    return [root.ref, *(part.ref for part in manifest.parts()), *(ref for tile in tiles for ref in tile.refs)]
