"""One round: add new receipts to a snapshot, check the sum, and write the next snapshot.

Tiles land before the pages that name them, and pages before the manifest. The caller then makes
all of it count, or none, by swapping one pointer.
"""

import asyncio
import logging
import time
from collections.abc import Awaitable, Callable, Mapping, Sequence
from dataclasses import dataclass, field, replace
from itertools import chain, count

from msgspec import structs

from hypersum.errors import Corrupt, NotFound, Unavailable
from hypersum.matrix.summary import merge
from hypersum.periods import WHOLE_DAY
from hypersum.plan import records, snapshot
from hypersum.plan.bands import Band, Plan, Shape, Worker
from hypersum.plan.compaction import Compaction
from hypersum.plan.coverage import Coverage
from hypersum.plan.credit import credited, repeating_heads
from hypersum.plan.day import Snapshot
from hypersum.plan.manifest import (
    SHORT_TOP,
    Manifest,
    Opening,
    Page,
    Part,
    Period,
    ReceiptList,
    TapHours,
    Totals,
)
from hypersum.plan.pages import BandSummary, band_page, shortened
from hypersum.plan.receipt import VOID, Receipt
from hypersum.plan.retracted import Retracted
from hypersum.plan.schedule import InputLost
from hypersum.plan.snapshot import BandResult
from hypersum.plan.stored import LeafEntry, Ref
from hypersum.store.index import read_list
from hypersum.work.gathering import Gathered
from hypersum.work.lists import write_lists
from hypersum.work.pages import read_manifest, read_tiles, save_parts
from hypersum.work.site import Site, all_of

log = logging.getLogger(__name__)

TRACED_S = 0.7
CALL_S = 0.002  # About what it takes to encode a band and send it.


@dataclass(frozen=True)
class Contents:
    """What a round needs of a snapshot. The default is the empty one that a day starts from."""

    cutoff: int = 0
    periods: Mapping[int, Period] = field(default_factory=dict)  # Each has `bands`.
    lists: tuple[ReceiptList, ...] = ()
    taps: Mapping[str, TapHours] = field(default_factory=dict)
    rules: tuple[int, ...] = ()
    left_out: tuple[int, ...] = ()
    coverage: Coverage | None = None  # Only a round has it: one that starts from the store works it out.
    unchecked: bool = False  # That has failed.
    tap_names: tuple[str, ...] = ()  # Only a table has these two.
    thinned: Mapping[str, Totals] = field(default_factory=dict)

    def parts(self) -> list[Part]:
        """Return every record that its manifest names."""
        return [
            *(part for one in self.periods.values() for part in one.parts()),
            *(part for run in self.lists for part in run.parts),
        ]


async def read_contents(site: Site, root: Part) -> Contents:
    async def with_bands(period: Period) -> Period:
        """A page from before format 3 is taken for one band's."""
        if period.bands:
            return period
        page = records.unpack(await site.part(period.summary_part), Page)
        return structs.replace(period, bands=(band_page(page, period.summary_part),))

    found = await read_manifest(site, root)
    periods = dict(zip(found.periods, await all_of(map(with_bands, found.periods.values())), strict=True))
    contents = Contents(found.cutoff, periods, found.lists, found.taps, found.rules, found.left_out)
    return replace(contents, tap_names=found.tap_names, thinned=found.thinned)


class Round:
    def __init__(self, site: Site, *, day: str, round_id: str, shape: Shape) -> None:
        self.id = round_id
        self.site, self.day, self.shape = site, day, shape
        self.prefix = f"{day}/{round_id}"  # Of the names of its blobs.
        self.manifest_blob = f"{self.prefix}.manifest"
        self.bands: list[BandResult] = []
        self.listed: Sequence[Receipt] = ()  # The last receipts of its snapshot, as far as it wrote them.
        self._summaries: list[bytes] = []  # They go in front of the manifest, which saves a wait for copies.
        self.opening = Opening()  # Of what `write` has stored.
        self._timeline: dict[str, float] = {}
        self.is_led = asyncio.Event()  # Every lead has had time to be called.
        self._clock = asyncio.get_running_loop().time
        self.started_s = self._clock()

    @property
    def timeline(self) -> dict[str, float]:
        return dict(sorted(self._timeline.items(), key=lambda step: step[1]))

    @property
    def trace(self) -> dict[str, object]:
        """Return where the time went, for the log, if the round was slow."""
        if self._clock() - self.started_s < TRACED_S:
            return {}
        bands = [(band.attempts, band.slowest, *map(structs.astuple, band.levels)) for band in self.bands]
        return {"timeline": self.timeline, "trace": bands}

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
        merge: bool = False,
        compactions: Sequence[Compaction] = (),
        relists: bool = False,
    ) -> Contents:
        """Return `base`, whose receipts are the first of `earlier`, plus the `new` ones.

        With `merge` it also merges some old additions, which only a round that nobody awaits should do.
        One that `relists` takes the taps from `earlier`, since `base` may be older than a change of credit.
        """
        numbered = dict(zip(chain(base.left_out, count(base.cutoff + 1)), new.receipts, strict=False))
        self.listed, kept = new.receipts, base.lists
        if base.left_out:  # The receipts that a salvage left out take their places, so all are listed again.
            runs = await all_of(read_list(self.site.part, run) for run in base.lists)
            before = (receipt for data in runs for receipt in records.each_listed(data))
            self.listed, kept = list((dict(enumerate(before, 1)) | numbered).values()), ()
        recredited: list[Receipt] = []
        if (heads := repeating_heads(self.listed)) or relists:
            whole, out = [*earlier[: base.cutoff], *new.receipts] if kept else self.listed, set(new.left_out)
            counted = [VOID if number in out else receipt for number, receipt in enumerate(whole, 1)]
            if (right := await self.site.compute(lambda: credited(counted, heads))) != counted or relists:
                self.listed = [whole[at] if at + 1 in out else receipt for at, receipt in enumerate(right)]
                recredited, kept = right, ()
        added = [receipt for number, receipt in numbered.items() if number not in new.left_out]

        def cover() -> Coverage:
            if base.coverage and not (recredited or base.left_out):
                return base.coverage.adding(self.day, added)
            # A file's receipts must come in their order, even those that a salvage had left out.
            every = dict(enumerate(earlier[: base.cutoff], 1)) | numbered
            included = (receipt for number, receipt in every.items() if number not in new.left_out)
            return Coverage().adding(self.day, recredited or included)

        def cover_if_able() -> Coverage | None:
            """The counts don't rest on it, so nothing that goes wrong there may keep them from readers."""
            try:
                found = cover()
                records.encode((found.gaps, found.crowds, found.remarks.drops, found.remarks.merged))
            except Exception:
                log.exception("the gaps, overlaps and drops of %s can't be worked out", self.day)
                return None
            return found

        async def beside() -> tuple[tuple[ReceiptList, ...], Coverage | None]:
            """Do what needs only the receipts, while the leads work."""
            await self.is_led.wait()
            lists = await write_lists(self.site, self.prefix, kept, earlier, self.listed, compactions)
            return lists, await self.site.compute(cover_if_able)

        listing = asyncio.ensure_future(beside())
        try:
            periods = await self.add_leaves(base.periods, new.leaves, workers, lead, merge=merge)
            self.is_led.set()
            lists, coverage = await listing
        finally:
            listing.cancel()
        await self.site.compute(lambda: snapshot.check(self.day, periods, added, base.periods))
        self.note("checked")
        return Contents(
            cutoff=base.cutoff + len(new.receipts) - len(base.left_out),
            periods=periods,
            lists=lists,
            taps=snapshot.tap_hours(recredited) or snapshot.tap_hours(added, base.taps),
            rules=tuple(sorted({*base.rules, *(rule for receipt in added for rule in receipt.rules)})),
            left_out=new.left_out,
            coverage=coverage,
            unchecked=coverage is None,
        )

    async def add_leaves(
        self,
        old: Mapping[int, Period],
        leaves: Sequence[LeafEntry],
        workers: Sequence[Worker],
        lead: Callable[[Band], Awaitable[BandResult]],
        *,
        merge: bool = False,
    ) -> dict[int, Period]:
        """Return the periods with the leaves added. They are unchecked, and need this round's `write`."""

        async def run(band: Band) -> BandResult:
            if (result := await lead(band)).lost:
                raise InputLost(result.lost)
            return result

        plan = await self.site.compute(lambda: Plan(old, leaves, workers, self.shape, merge=merge))
        if plan.is_empty:
            return dict(old)
        kept = plan.kept_starts()
        groups = plan.by_bands(kept) if kept else {await self._recut(plan): []}

        def bands_of(starts: tuple[bytes, ...], only: list[int]) -> list[Band]:
            own = [leaf for leaf in leaves if WHOLE_DAY in only or leaf.period in only]
            part = plan if len(groups) == 1 else Plan(old, own, workers, self.shape, merge=merge, only=only)
            return part.bands(starts, self.day, self.id)

        bands = await self.site.compute(
            lambda: [band for group in groups.items() for band in bands_of(*group)]
        )
        planned_s, runs = self.note("planned"), list(map(run, bands))
        asyncio.get_running_loop().call_later(CALL_S * len(runs), self.is_led.set)
        del bands  # Each then goes as it ends. Freeing a full day's at once takes most of a second.
        self.bands = results = await all_of(runs)
        for band in results:
            for number, level in enumerate(band.levels, 1):
                ended_s = round(planned_s + level.ended_s, 3)
                self._timeline[f"level {number}"] = max(self._timeline.get(f"level {number}", 0), ended_s)
        self.note("added")
        changed = sorted({period for band in results for period in band.stored})
        joined = {n: self.joined([band for band in results if n in band.stored], n) for n in changed}
        return dict(sorted({**old, **joined}.items()))

    async def _recut(self, plan: Plan) -> tuple[bytes, ...]:
        try:
            tiles = await read_tiles(self.site, (page.tiles for page in plan.day_pages))
        except (Corrupt, NotFound, Unavailable) as error:
            raise InputLost(plan.day_pages[0].tiles.ref) from error
        return await self.site.compute(lambda: plan.new_starts(tiles))

    def joined(self, bands: Sequence[BandResult], period: int) -> Period:
        """Return a period of these bands' pages. Its summary is stored by `write`."""
        summary = shortened(merge(band.pages[period].summary for band in bands), SHORT_TOP)
        data = records.pack(BandSummary(summary))
        ref = Ref(self.manifest_blob, (), sum(map(len, self._summaries)), len(data))
        self._summaries.append(data)
        if period == WHOLE_DAY:
            self.opening = Opening(summary=data)
        pages, part = tuple(band.stored[period] for band in bands), Part(ref, records.digest(data))
        return Period(summary.packets, summary.cells, summary.unaddressed, bands=pages, summary=part)

    async def write(
        self,
        contents: Contents,
        *,
        version: int,
        unsigned_taps: Sequence[str] = (),
        signed_off: Sequence[str] = (),
        silent_taps: Sequence[str] = (),
        declared: Mapping[str, int] = {},
        retracted: Sequence[Retracted] = (),
        now_s: float | None = None,
    ) -> tuple[Snapshot, Contents]:
        """Store the manifest, and return what the day's pointer should become."""
        self.note("written")
        manifest = Manifest(
            day=self.day,
            version=version,
            cutoff=contents.cutoff,
            created_s=now_s or time.time(),
            periods=dict(contents.periods),
            lists=contents.lists,
            taps=dict(contents.taps),
            unsigned_taps=tuple(unsigned_taps),
            timeline=self.timeline,
            signed_off=tuple(signed_off),
            silent_taps=tuple(silent_taps),
            declared=dict(declared),
            retracted=tuple(retracted),
            rules=contents.rules,
            crowds=dict(contents.coverage.crowds) if contents.coverage else {},
            left_out=contents.left_out,
            gaps=dict(contents.coverage.gaps) if contents.coverage else None,
            unchecked=contents.unchecked,
            tap_names=contents.tap_names,
            thinned=dict(contents.thinned),
            drops=dict(contents.coverage.remarks.drops) if contents.coverage else {},
            merged=dict(contents.coverage.remarks.merged) if contents.coverage else {},
        )
        encoded = records.encode_manifest(manifest)
        *_, root = await save_parts(self.site, self.manifest_blob, [*self._summaries, encoded])
        self.opening = Opening(root.digest, encoded, self.opening.summary)
        manifest = records.placed(manifest, root.ref)
        packets = sum(sum(tap.packets) for tap in contents.taps.values())
        pointer = Snapshot(
            root, version, contents.cutoff, packets, manifest.created_s, contents.rules, contents.left_out
        )
        return pointer, replace(contents, periods=manifest.periods)
