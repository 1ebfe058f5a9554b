"""One step of a day's table: add the leaves of some receipts that the links already have.

The table follows the links, in commits of its own, so nothing here can hold a publication back
(journal/table-rounds.md). A step is an ordinary round over one period. Uploads have made its leaves, and a
piece is read again only if they are lost or spent, or if an earlier release took it.
"""

import asyncio
from collections.abc import Awaitable, Callable, Mapping, Sequence
from contextlib import AbstractContextManager, nullcontext
from dataclasses import dataclass, field

from msgspec.structs import replace

from hypersum.capture.census import ONLY_TABLE, Kind
from hypersum.errors import HypersumError, InvariantError
from hypersum.matrix.table import MAX_TAP
from hypersum.plan import restamping
from hypersum.plan import table as tables
from hypersum.plan.bands import Band, Worker
from hypersum.plan.batches import WholeBatch, whole_batches
from hypersum.plan.manifest import Manifest, Period, Table, Totals
from hypersum.plan.receipt import Receipt, Recount
from hypersum.plan.schedule import InputLost
from hypersum.plan.snapshot import BandResult
from hypersum.plan.stored import LeafEntry, Piece, Ref, agree
from hypersum.store.pacing import paced
from hypersum.work.gathering import RECEIPTS_A_TURN, CapturesMissing
from hypersum.work.pages import read_manifest
from hypersum.work.pieces import Pieces, Uncounted
from hypersum.work.round import Contents, Round

TRIES = 4


class Misfit(InvariantError):
    """The table that a step began with isn't the sum of its receipts, as they are now."""


class _Impossible(HypersumError):
    """No step can add these receipts, however often it is tried."""


@dataclass
class _Source:
    """A piece whose packets a receipt adds."""

    at: int  # The receipt's place in the step.
    job: Recount
    piece: Piece | None  # None while it has no leaves that can be read.


@dataclass
class Step:
    """The adding of `receipts` from `base.cutoff` on. They are the day's first, with what the links added."""

    round_: Round
    pieces: Pieces
    base: Table
    receipts: Sequence[Receipt]
    workers: Callable[[], Sequence[Worker]]
    lead: Callable[[Band], Awaitable[BandResult]]
    trusts: Callable[[Ref], bool]  # Whether an upload's leaf is worth asking for.
    merge: bool = True
    # `receipts` may begin at `base.cutoff` if the base is known to fit the earlier ones. This is that cutoff.
    start: int = 0
    # By index, the receipts that begin elsewhere for this step, since they stand in for a lost capture.
    firsts: Mapping[int, int] = field(default_factory=dict)
    # Given leaves and a round's id, it returns fewer with the same sum.
    fewer: Callable[[Sequence[LeafEntry], str], Awaitable[list[LeafEntry]]] | None = None
    # Given the pieces and the batches, it has their lost leaves made again while a try goes on.
    standing_in: Callable[
        [Sequence[tuple[Recount, Piece]], Sequence[WholeBatch]], AbstractContextManager[object]
    ] = lambda *_: nullcontext()
    give_way: Callable[[], Awaitable[None]] = lambda: asyncio.sleep(0)  # Between receipts.
    on_lost: Callable[[Ref], None] = lambda _: None  # Of a leaf.
    holders: set[tuple[str, ...]] = field(default_factory=set)  # Those of each blob that it has made.
    recounted: int = 0  # The pieces that it has read again.
    _again: set[int] = field(default_factory=set)  # The places of the receipts that those pieces are of.
    _new: list[Receipt] = field(default_factory=list)  # What it adds, by place.
    _split: set[int] = field(default_factory=set)  # The places of those that are only parts of a receipt.
    _batches: list[WholeBatch] = field(default_factory=list)  # Their members have no sources.

    @property
    def _unadded(self) -> Sequence[Receipt]:
        return self.receipts[self.base.cutoff - self.start :]

    async def run(self) -> Table:
        """Return the table with them added and checked, or the base with the cause why they never can be."""
        try:
            return await self._run()
        except _Impossible as error:
            return replace(self.base, lacks=str(error))

    async def _run(self) -> Table:
        round_, base, site, day = self.round_, self.base, self.round_.site, self.round_.day
        old = (
            await read_manifest(site, base.root) if base.root else Manifest(day, 0, 0, 0, {}, (), {}, (), {})
        )
        new, cutoff = self._unadded, self.start + len(self.receipts)
        if any(0 < receipt.compacts_from <= base.after for receipt in new):
            raise _Impossible("an earlier release had added only a part of one of its captures")
        try:
            await site.compute(lambda: self._fit(old))
        except InvariantError as error:
            raise Misfit(str(error)) from None
        if len(names := tables.tap_names(old.tap_names, self._new)) > MAX_TAP:
            raise _Impossible(f"it has more than {MAX_TAP:,} taps")
        start, usable = base.cutoff, range(max(0, base.spent - base.cutoff), len(self._new))
        firsts = ((at, self._new[at], self.firsts.get(start + at, self._new[at].first)) for at in usable)
        self._batches = whole_batches(firsts, Kind.TABLE, self.trusts)
        summed = {at for batch in self._batches for at in batch.places}
        sources = await self._sources([at for at in range(len(self._new)) if at not in summed])
        periods, counted = await self._add(old.periods, sources, names)

        def checked() -> dict[str, Totals]:
            own = tables.totals_by_tap(names, counted)
            expected = tables.added((tables.stored_totals(old.periods), *own.values()))
            tables.require_totals(day, periods, expected, Totals())
            pairs = [(new[at - base.cutoff], counted[at - base.cutoff]) for at in self.firsts]
            thinned = tables.with_stand_ins(day, old.thinned, names, pairs)
            if self._split:
                now = replace(old, periods=periods, tap_names=names, thinned=thinned)
                tables.check(day, now, self.receipts[base.after :])
            return thinned

        contents = Contents(cutoff, periods, tap_names=names, thinned=await site.compute(checked))
        pointer, _ = await round_.write(contents, version=0)
        pages = (page.tiles for band in round_.bands for page in band.stored.values())
        self.holders.update(part.ref.holders for part in (pointer.manifest, *pages))
        self.holders.update(*(band.holders for band in round_.bands))
        credits = await site.compute(lambda: restamping.credits_of(self.receipts, self.start))
        credits = (*base.credits, *credits) if self.start else credits
        return replace(base, root=pointer.manifest, cutoff=contents.cutoff, lacks="", credits=credits)

    def _fit(self, old: Manifest) -> None:
        """Check the base against its receipts, and settle what to add so that each tap has its own."""
        if self.start:
            self._new = list(self.receipts)
            return
        base, receipts = self.base, self.receipts
        stamps = restamping.outdated(base, receipts)
        had = list(receipts[base.after : base.cutoff])
        for at, tap in stamps.items():
            had[at - base.after] = receipts[at].credited_to(tap)
        tables.check(self.round_.day, old, had)
        new, moves = receipts[base.cutoff :], [(receipts[at], tap) for at, tap in stamps.items()]
        parts = restamping.exchange(moves, new, {at - base.cutoff for at in self.firsts})
        self._new, self._split = list((dict(enumerate(new)) | parts).values()), set(parts)

    async def _sources(self, places: Sequence[int]) -> list[_Source]:
        sources, start = list[_Source](), self.base.cutoff
        async for count, at in paced(enumerate(places), stride=RECEIPTS_A_TURN):
            if not count % RECEIPTS_A_TURN:
                await self.give_way()
            segment = (receipt := self._new[at]).segment
            for index, skip in segment.added_from(self.firsts.get(start + at, receipt.first)):
                piece = segment.counted(index, skip) if start + at >= self.base.spent else None
                if not (piece and piece.table and all(self.trusts(leaf.ref) for leaf in piece.table)):
                    piece = None
                if not piece and segment.refusal:
                    raise _Impossible(f"{segment.origin} can no longer be read")
                sources.append(_Source(at, Recount(segment, index, skip, ONLY_TABLE), piece))
        return sources

    async def _count(self, sources: Sequence[_Source]) -> None:
        """Count the pieces that have no leaves."""
        wanted = [source for source in sources if not source.piece]
        try:
            jobs = [source.job for source in wanted]
            pieces = await self.pieces.count(jobs, self.round_.prefix) if jobs else []
        except Uncounted as error:
            if not error.is_absence:
                raise
            pieces = error.pieces
        self.recounted += len(wanted)
        self._again.update(source.at for source in wanted)
        async for source, piece in paced(zip(wanted, pieces, strict=True)):
            source.piece = piece and piece.within(self.round_.day)
        if missing := {source.job.segment.key for source in wanted if not source.piece}:
            raise CapturesMissing([r for r in self._unadded if r.segment.key in missing])

    def _as_counted(self, sources: Sequence[_Source]) -> list[Receipt]:
        """Return the step's receipts with their pieces' hours. Those have prints, and agree."""
        start, new, counted = self.base.cutoff, self._new, list[Receipt]()
        pieces = [list[Piece]() for _ in new]
        for source in sources:
            assert source.piece
            pieces[source.at].append(source.piece)
        for at, (receipt, own) in enumerate(zip(new, pieces, strict=True), start):
            is_as_listed = at not in self.firsts and at - start not in self._split
            is_as_sent = is_as_listed and at - start not in self._again
            if is_as_sent and all(hour.has_prints for hour in receipt.hours):
                counted.append(receipt)  # The count that made its leaves made its prints too.
                continue
            counted.append(found := receipt.adding(self.firsts.get(at, receipt.first), own))
            if is_as_listed and not agree(receipt.hours, found.hours):
                if found.rules != receipt.rules:
                    raise _Impossible("an earlier release counted some of its packets by another rule")
                origin = receipt.segment.origin
                raise InvariantError(f"{origin} no longer counts as its receipt {receipt.id} says")
        return counted

    async def _add(
        self, old: Mapping[int, Period], sources: list[_Source], names: Sequence[str]
    ) -> tuple[dict[int, Period], list[Receipt]]:
        """If a lost leaf gets no stand-in, its node's pieces are counted again for another try."""
        round_, numbers, tries = self.round_, {name: at for at, name in enumerate(names, 1)}, 0

        async def lead(band: Band) -> BandResult:
            return await self.lead(replace(band, kind=Kind.TABLE))

        def prepare() -> tuple[list[Receipt], list[LeafEntry]]:
            counted = self._as_counted(sources)
            each = [(source.at, leaf) for source in sources if source.piece for leaf in source.piece.table]
            each += ((batch.places[0], leaf) for batch in self._batches for leaf in batch.leaves)
            return counted, [replace(leaf, epoch_hour=-1, tap=numbers[counted[at].tap]) for at, leaf in each]

        while True:
            await self._count(sources)
            counted, leaves = await round_.site.compute(prepare)
            round_.note("counted")
            if self.fewer:
                leaves = await self.fewer(leaves, round_.id)
                round_.note("summed")
            try:
                pieces = [(source.job, source.piece) for source in sources if source.piece]
                with self.standing_in(pieces, self._batches):
                    periods = await round_.add_leaves(old, leaves, self.workers(), lead, merge=self.merge)
                return periods, counted
            except InputLost as error:
                if all(leaf.ref != error.ref for leaf in leaves):
                    raise
                self.on_lost(error.ref)
                if (tries := tries + 1) == TRIES:
                    raise
                absent = {*error.ref.holders, *(worker.id for worker in self.workers() if not worker.cores)}
                for source in sources:
                    if source.piece and any(absent.intersection(x.ref.holders) for x in source.piece.table):
                        source.piece = None
                lost = [one for one in self._batches if absent.intersection(one.leaves[0].ref.holders)]
                self._batches = [one for one in self._batches if one not in lost]
                sources += await self._sources([at for one in lost for at in one.places])
