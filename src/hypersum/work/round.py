"""One round: add new leaves to a snapshot, check the sum, and write the next snapshot.

Tiles land before the pages that name them, and pages before the manifest. The caller then makes
all of it count, or none, by swapping one pointer.
"""

import asyncio
import time
from collections.abc import Awaitable, Callable, Mapping, Sequence
from dataclasses import dataclass, field

from hypersum.plan import records, snapshot
from hypersum.plan.bands import NO_HOMES, Band, Shape, Worker, plan_bands
from hypersum.plan.day import Snapshot
from hypersum.plan.manifest import Manifest, Page, Part, Period
from hypersum.plan.receipt import LeafEntry, Receipt, Ref
from hypersum.plan.schedule import InputLost
from hypersum.plan.snapshot import BandResult
from hypersum.work.site import Site, all_of


@dataclass(frozen=True)
class Contents:
    """A snapshot, read into memory. The default is the empty one that a day starts from."""

    cutoff: int = 0
    pages: Mapping[int, Page] = field(default_factory=dict)
    parts: Mapping[int, Part] = field(default_factory=dict)  # Of the pages that are already stored.
    coverage: Part | None = None

    def refs(self) -> list[Ref]:
        parts = [*self.parts.values(), *([self.coverage] if self.coverage else [])]
        tiles = (tile for page in self.pages.values() for tile in page.tiles)
        return [part.ref for part in parts] + [ref for tile in tiles for ref in tile.refs]


async def read_contents(site: Site, root: Part) -> Contents:
    manifest = records.decode_manifest(await site.part(root))
    parts = {number: period.page for number, period in manifest.periods.items()}
    pages = [records.decode(data, Page) for data in await all_of(map(site.part, parts.values()))]
    return Contents(manifest.cutoff, dict(zip(parts, pages, strict=True)), parts, manifest.coverage)


async def save_parts(site: Site, blob: str, encoded: Sequence[bytes]) -> list[Part]:
    holders, offset, parts = (await site.save(blob, b"".join(encoded), durable=True)).holders, 0, []
    for data in encoded:
        parts.append(Part(Ref(blob, holders, offset, len(data)), records.digest(data)))
        offset += len(data)
    return parts


class Round:
    def __init__(
        self, site: Site, *, day: str, round_id: str, receipts: Sequence[Receipt], shape: Shape
    ) -> None:
        """The round covers `receipts`, which are the day's first so many."""
        self.site, self.day, self.id, self.receipts, self.shape = site, day, round_id, receipts, shape
        self.bands: list[BandResult] = []
        self._timeline: dict[str, float] = {}
        self._clock = asyncio.get_running_loop().time
        self.started_s = self._clock()

    def note(self, step: str) -> float:
        self._timeline[step] = round(self._clock() - self.started_s, 3)
        return self._timeline[step]

    async def add(
        self,
        base: Contents,
        leaves: Sequence[LeafEntry],
        workers: Sequence[Worker],
        lead: Callable[[Band], Awaitable[BandResult]],
        *,
        homes: Mapping[str, str] = NO_HOMES,
        merge: bool = False,
    ) -> Contents:
        """Return `base` plus `leaves`, which must be those of the receipts that it lacks.

        With `merge` it also merges some old additions, which only a round that nobody awaits should do.
        """

        async def run(band: Band) -> BandResult:
            if (result := await lead(band)).lost:
                raise InputLost(result.lost)
            return result

        bands = await self.site.compute(
            lambda: plan_bands(
                day=self.day,
                round_id=self.id,
                old=base.pages,
                leaves=leaves,
                workers=workers,
                shape=self.shape,
                homes=homes,
                merge=merge,
            )
        )
        planned_s = self.note("planned")
        runs = list(map(run, bands))
        del bands  # Each then goes as it ends. Freeing a full day's at once takes most of a second.
        self.bands = await all_of(runs)
        for band in self.bands:
            for number, level in enumerate(band.levels, 1):
                ended_s = round(planned_s + level.ended_s, 3)
                self._timeline[f"level {number}"] = max(self._timeline.get(f"level {number}", 0), ended_s)
        self.note("added")
        new = snapshot.join_pages(part for band in self.bands for part in band.pages.items())
        pages = {**base.pages, **new}
        await self.site.compute(lambda: snapshot.check(self.day, pages, self.receipts))
        self.note("checked")
        kept = {period: part for period, part in base.parts.items() if period not in new}
        return Contents(len(self.receipts), pages, kept)

    async def write(
        self, contents: Contents, *, version: int, unsigned_taps: Sequence[str]
    ) -> tuple[Snapshot, Contents]:
        """Store the pages and the manifest, and return what the day's pointer should become."""
        new = [period for period in contents.pages if period not in contents.parts]
        encoded = [b"".join(receipt.census.digest for receipt in self.receipts)]
        encoded += [records.encode(contents.pages[period]) for period in new]
        coverage, *saved = await save_parts(self.site, f"{self.day}/{self.id}.pages", encoded)
        parts = {**contents.parts, **dict(zip(new, saved, strict=True))}
        taps = await self.site.compute(lambda: snapshot.tap_hours(self.receipts))
        self.note("written")
        manifest = Manifest(
            day=self.day,
            version=version,
            cutoff=contents.cutoff,
            created_s=time.time(),
            periods={
                period: Period(
                    page.summary.packets, page.summary.cells, page.summary.unaddressed, parts[period]
                )
                for period, page in sorted(contents.pages.items())
            },
            coverage=coverage,
            taps=taps,
            unsigned_taps=tuple(unsigned_taps),
            timeline=dict(sorted(self._timeline.items(), key=lambda step: step[1])),
        )
        [root] = await save_parts(self.site, f"{self.day}/{self.id}.manifest", [records.encode(manifest)])
        packets = sum(sum(tap.packets) for tap in taps.values())
        pointer = Snapshot(root, version, contents.cutoff, packets, committed_s=time.time())
        return pointer, Contents(contents.cutoff, contents.pages, parts, coverage)
