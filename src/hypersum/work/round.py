"""One round: add new receipts to a snapshot, check the sum, and write the next snapshot.

Tiles land before the pages that name them, and pages before the manifest. The caller then makes
all of it count, or none, by swapping one pointer.
"""

import asyncio
import time
from collections.abc import Awaitable, Callable, Collection, Mapping, Sequence
from dataclasses import dataclass, field, replace
from itertools import chain, count, pairwise

from hypersum.plan import records, snapshot
from hypersum.plan.bands import NO_HOMES, Band, Shape, Worker, plan_bands
from hypersum.plan.compaction import Compaction
from hypersum.plan.coverage import Coverage
from hypersum.plan.credit import credited, repeating_heads
from hypersum.plan.day import Snapshot
from hypersum.plan.manifest import Manifest, Overlap, Page, Part, Period, ReceiptList, TapHours
from hypersum.plan.receipt import VOID, Receipt
from hypersum.plan.schedule import InputLost
from hypersum.plan.snapshot import BandResult
from hypersum.plan.stored import Ref
from hypersum.work.gathering import Gathered
from hypersum.work.site import Site, all_of

LIST_RECEIPTS = 256  # Shorter lists are joined, and a round writes no more old receipts than this again.
LISTS_AT_ONCE = 4
MAX_OVERLAPS = 100


@dataclass(frozen=True)
class Contents:
    """A snapshot, read into memory. The default is the empty one that a day starts from."""

    cutoff: int = 0
    pages: Mapping[int, Page] = field(default_factory=dict)
    parts: Mapping[int, Part] = field(default_factory=dict)  # Of the pages that are already stored.
    lists: tuple[ReceiptList, ...] = ()
    taps: Mapping[str, TapHours] = field(default_factory=dict)
    rules: tuple[int, ...] = ()
    overlaps: tuple[Overlap, ...] = ()
    left_out: tuple[int, ...] = ()
    coverage: Coverage | None = None  # Only a round has it: one that starts from the store works it out.

    @property
    def is_bare(self) -> bool:
        return any(page.is_bare for page in self.pages.values())

    def refs(self, periods: Collection[int] | None = None) -> list[Ref]:
        """Given `periods`, it leaves out the tiles of the others."""
        pages = self.pages.values() if periods is None else [self.pages[period] for period in periods]
        parts = [*self.parts.values(), *(run.part for run in self.lists)]
        tiles = (tile for page in pages for tile in page.tiles)
        return [part.ref for part in parts] + [ref for tile in tiles for ref in tile.refs]


async def read_contents(site: Site, root: Part) -> Contents:
    found = records.decode_manifest(await site.part(root))
    parts = {number: period.page for number, period in found.periods.items()}
    encoded = await all_of(map(site.part, parts.values()))
    pages = {number: records.unpack(data, Page) for number, data in zip(parts, encoded, strict=True)}
    return Contents(
        found.cutoff, pages, parts, found.lists, found.taps, found.rules, found.overlaps, found.left_out
    )


async def save_parts(site: Site, blob: str, encoded: Sequence[bytes]) -> list[Part]:
    if not encoded:
        return []
    holders, offset, parts = (await site.save(blob, b"".join(encoded), durable=True)).holders, 0, []
    for data in encoded:
        parts.append(Part(Ref(blob, holders, offset, len(data)), records.digest(data)))
        offset += len(data)
    return parts


async def write_lists(
    site: Site,
    prefix: str,
    lists: Sequence[ReceiptList],
    earlier: Sequence[Receipt],
    new: Sequence[Receipt],
    compactions: Sequence[Compaction] = (),
) -> tuple[ReceiptList, ...]:
    """Store the new receipts, with those of the last lists if they are few or a compaction changes them."""
    lists, kept = list(lists), len(earlier)
    changed = min((one.indexes[0] for one in compactions), default=kept)
    while lists and (
        kept > changed
        or lists[-1].count <= min(2 * ((again := len(earlier) - kept) + len(new)), LIST_RECEIPTS - again)
    ):
        kept -= lists.pop().count
    receipts = [*earlier[kept:], *new]
    for one in compactions:
        for index in one.indexes:
            receipts[index - kept] = one.receipt if index == one.indexes[-1] else VOID
    # The next compaction writes a list again until none of its appends is left, so those are kept short.
    step = LIST_RECEIPTS if compactions else 8 * LIST_RECEIPTS
    cuts = [at for at, receipt in enumerate(receipts) if receipt is not VOID][step::step]
    runs = [receipts[lo:hi] for lo, hi in pairwise([0, *cuts, len(receipts)]) if lo < hi]

    async def write(number: int, run: list[Receipt]) -> ReceiptList:
        [part] = await save_parts(site, f"{prefix}.receipts-{number}", [records.encode_receipts(run)])
        return ReceiptList(part, len(run))

    for first in range(0, len(runs), LISTS_AT_ONCE):
        lists += await all_of(write(*job) for job in enumerate(runs[first : first + LISTS_AT_ONCE], first))
    return tuple(lists)


class Round:
    def __init__(
        self, site: Site, *, day: str, round_id: str, shape: Shape, after: "Round | None" = None
    ) -> None:
        """It may use the results of failed rounds that it comes `after`, whose blobs the caller spares."""
        self.id: str = round_id
        self.resumes: tuple[str, ...] = (*after.resumes, after.id) if after else ()
        self.starts: tuple[bytes, ...] = after.starts if after else ()  # Of its bands.
        self.site, self.day, self.shape = site, day, shape
        self.prefix = f"{day}/{round_id}"  # Of the names of its blobs.
        self.bands: list[BandResult] = []
        self.listed: Sequence[Receipt] = ()  # The last receipts of its snapshot, as far as it wrote them.
        self._timeline: dict[str, float] = {}
        self._clock = asyncio.get_running_loop().time
        self.started_s = self._clock()

    def note(self, step: str) -> float:
        self._timeline[step] = round(self._clock() - self.started_s, 3)
        return self._timeline[step]

    async def add(
        self,
        base: Contents,
        earlier: Sequence[Receipt],
        new: Gathered,
        workers: Sequence[Worker],
        lead: Callable[[Band], Awaitable[BandResult]],
        *,
        homes: Mapping[str, str] = NO_HOMES,
        merge: bool = False,
        quick: bool = False,
        compactions: Sequence[Compaction] = (),
        relists: bool = False,
    ) -> Contents:
        """Return `base`, whose receipts are the `earlier`, plus the `new` ones.

        With `merge` it also merges some old additions, which only a round that nobody awaits should do.
        A `quick` one leaves the pages that gain cells bare. Any other bare page gets its summary.
        One that `relists` takes the taps from `earlier`, since `base` may be older than a change of credit.
        """
        numbered = dict(zip(chain(base.left_out, count(base.cutoff + 1)), new.receipts, strict=False))
        self.listed, kept = new.receipts, base.lists
        if base.left_out:  # The receipts that a salvage left out take their places, so all are listed again.
            runs = await all_of(self.site.part(run.part) for run in base.lists)
            before = (receipt for data in runs for receipt in records.each_listed(data))
            self.listed, kept = list((dict(enumerate(before, 1)) | numbered).values()), ()
        recredited: list[Receipt] = []
        if (heads := repeating_heads(self.listed)) or relists:
            whole, out = [*earlier, *new.receipts] if kept else self.listed, set(new.left_out)
            counted = [VOID if number in out else receipt for number, receipt in enumerate(whole, 1)]
            if (right := await self.site.compute(lambda: credited(counted, heads))) != counted or relists:
                self.listed = [whole[at] if at + 1 in out else receipt for at, receipt in enumerate(right)]
                recredited, kept = right, ()
        listing = asyncio.ensure_future(
            write_lists(self.site, self.prefix, kept, earlier if kept else (), self.listed, compactions)
        )
        try:
            changed = await self._add_leaves(base, new, workers, lead, homes, merge, quick)
            lists = await listing
        finally:
            listing.cancel()
        added, pages = (
            [r for number, r in numbered.items() if number not in new.left_out],
            {**base.pages, **changed},
        )

        def check_and_cover() -> Coverage:
            snapshot.check(self.day, pages, added, base.pages)
            if base.coverage and not recredited:
                return base.coverage.adding(self.day, added)
            included = (r for number, r in enumerate(earlier, 1) if number not in base.left_out)
            return Coverage().adding(self.day, recredited or chain(included, added))

        coverage = await self.site.compute(check_and_cover)
        self.note("checked")
        overlaps = (Overlap(r.tap, r.name, other) for r in added for other in r.overlaps)
        return Contents(
            cutoff=base.cutoff + len(new.receipts) - len(base.left_out),
            pages=pages,
            parts={period: part for period, part in base.parts.items() if period not in changed},
            lists=lists,
            taps=snapshot.tap_hours(recredited) or snapshot.tap_hours(added, base.taps),
            rules=tuple(sorted({*base.rules, *(rule for receipt in added for rule in receipt.rules)})),
            overlaps=(*base.overlaps, *overlaps)[:MAX_OVERLAPS],
            left_out=new.left_out,
            coverage=coverage,
        )

    async def _add_leaves(
        self,
        base: Contents,
        new: Gathered,
        workers: Sequence[Worker],
        lead: Callable[[Band], Awaitable[BandResult]],
        homes: Mapping[str, str],
        merge: bool,
        quick: bool,
    ) -> dict[int, Page]:
        """Return the pages that change."""

        async def run(band: Band) -> BandResult:
            if (result := await lead(band)).lost:
                raise InputLost(result.lost)
            return result

        bands = await self.site.compute(
            lambda: plan_bands(
                day=self.day,
                round_id=self.id,
                old=base.pages,
                leaves=new.leaves,
                workers=workers,
                shape=self.shape,
                homes=homes,
                merge=merge,
                quick=quick,
                resumes=self.resumes,
                starts=self.starts,
            )
        )
        planned_s = self.note("planned")
        runs, self.starts = list(map(run, bands)), tuple(band.lo for band in bands)
        del bands  # Each then goes as it ends. Freeing a full day's at once takes most of a second.
        self.bands = await all_of(runs)
        for band in self.bands:
            for number, level in enumerate(band.levels, 1):
                ended_s = round(planned_s + level.ended_s, 3)
                self._timeline[f"level {number}"] = max(self._timeline.get(f"level {number}", 0), ended_s)
        self.note("added")
        pages = snapshot.join_pages(part for band in self.bands for part in band.pages.items())
        pages |= {n: snapshot.with_sums(page) for n, page in pages.items() if page.is_bare}
        return snapshot.with_bands(pages, self.starts)

    async def write(
        self,
        contents: Contents,
        *,
        version: int,
        unsigned_taps: Sequence[str] = (),
        signed_off: Sequence[str] = (),
        now_s: float | None = None,
    ) -> tuple[Snapshot, Contents]:
        """Store the pages and the manifest, and return what the day's pointer should become."""
        new = [period for period in contents.pages if period not in contents.parts]
        encoded = [records.pack(contents.pages[period]) for period in new]
        saved = await save_parts(self.site, f"{self.prefix}.pages", encoded)
        parts = {**contents.parts, **dict(zip(new, saved, strict=True))}
        self.note("written")
        manifest = Manifest(
            day=self.day,
            version=version,
            cutoff=contents.cutoff,
            created_s=now_s or time.time(),
            periods={
                period: Period(
                    page.summary.packets,
                    None if page.is_bare else page.summary.cells,
                    page.summary.unaddressed,
                    parts[period],
                )
                for period, page in sorted(contents.pages.items())
            },
            lists=contents.lists,
            taps=dict(contents.taps),
            unsigned_taps=tuple(unsigned_taps),
            timeline=dict(sorted(self._timeline.items(), key=lambda step: step[1])),
            signed_off=tuple(signed_off),
            rules=contents.rules,
            overlaps=contents.overlaps,
            left_out=contents.left_out,
            gaps=dict(contents.coverage.gaps) if contents.coverage else None,
        )
        [root] = await save_parts(self.site, f"{self.prefix}.manifest", [records.encode(manifest)])
        packets = sum(sum(tap.packets) for tap in contents.taps.values())
        pointer = Snapshot(
            root, version, contents.cutoff, packets, manifest.created_s, contents.rules, contents.left_out
        )
        return pointer, replace(contents, parts=parts)
