"""A folder's rounds: publishing a day's links, and then adding its table."""

import asyncio
import time
from collections.abc import Callable, Sequence
from contextlib import suppress

from msgspec.structs import replace

from hypersum.capture.census import COUNTING_RULE
from hypersum.errors import Corrupt, InvariantError, NotFound, Unavailable
from hypersum.paths import exists
from hypersum.plan import records, sifting, stopped_taps
from hypersum.plan.bands import Band, Shape, Worker
from hypersum.plan.day import Day
from hypersum.plan.ledger import Ledger
from hypersum.plan.manifest import Table
from hypersum.plan.receipt import Receipt
from hypersum.plan.retraction import indexes_of
from hypersum.plan.schedule import InputLost
from hypersum.plan.snapshot import BandResult
from hypersum.plan.stored import LeafEntry, Ref
from hypersum.store.blob_names import new_owner
from hypersum.store.index import DayIndex
from hypersum.work.band import lead
from hypersum.work.crew import HERE, Crew
from hypersum.work.gathering import CapturesMissing, gather
from hypersum.work.retracting import as_listed, leaving, ledger_to_add
from hypersum.work.round import Contents, Round, read_contents
from hypersum.work.sifting import perform, sift
from hypersum.work.site import all_of
from hypersum.work.table import Step

KEEP_VERSIONS_S = 3600
DAMAGE = Corrupt, NotFound, InputLost
PACKETS_ONLY = "it was built with --packets-only"


def _is_never(_: str) -> bool:
    """A folder publishes at once, so a tap is retired only afterwards, and its readers apply that."""
    return False


class FolderRounds:
    """The rounds of one run of `build`. It tells `notify` of damage, and of a table that can't be made."""

    def __init__(
        self, crew: Crew, index: DayIndex, jobs: int, shape: Shape, notify: Callable[[str], None]
    ) -> None:
        self._crew, self._index, self._jobs, self._shape, self._notify = crew, index, jobs, shape, notify

    async def publish(self, name: str) -> None:
        """Give a day a version that has all its receipts, unless its newest has."""
        day = self._index.day(name)
        if day.rebuild > day.last_version:
            return await self._round(day, Contents(), recount=False)
        if day.has_old_rule(COUNTING_RULE):
            with suppress(CapturesMissing):  # Then it keeps its rule, and its manifest says so.
                return await self._round(day, Contents(), recount=True)
        if day.published < day.receipts:
            if day.newest:
                try:
                    base = await read_contents(self._crew, day.newest.manifest)
                    await all_of(map(self._crew.part, base.parts()))
                    return await self._round(day, base, recount=False)
                except DAMAGE as error:
                    self._notify(f"{name} is added up again from its receipts: {error}")
            await self._round(day, Contents(), recount=False)

    async def rebuild(self, name: str) -> None:
        """Give a day a version that is counted again from its files."""
        day = self._index.day(name).request_rebuild(time.time())
        try:
            await self._round(day, Contents(), recount=True)
        except CapturesMissing as error:
            files = leaving(self._index, name, ledger := await self._index.ledger(name))
            if day.retracting and not sifting.obstacle(day, ledger, indexes_of(ledger, files)):
                return await self._sift(day)
            raise Unavailable(
                f"{name} can't be rebuilt without {error.files}: run `build` on them where they now are"
            ) from None

    async def _sift(self, day: Day) -> None:
        """Give a day a version that is made from its table, without its retracted taps."""
        assert day.publication
        ledger, turn = await ledger_to_add(self._index, self._crew, day), asyncio.Lock()
        rounds = self._new_round(day.day), self._new_round(day.day)

        async def dispatch(task: sifting.Sifting) -> list[LeafEntry]:
            async with turn:
                return await perform(self._crew, task)

        sifted = await sift(day.publication, ledger.receipts, rounds, dispatch, self._workers(), self._lead)
        await self._point(day, ledger, rounds[0], sifted.links, sifted.table)

    async def _round(self, day: Day, base: Contents, *, recount: bool) -> None:
        index = self._index
        ledger, round_ = await ledger_to_add(index, self._crew, day), self._new_round(day.day)
        new = await gather(
            self._crew,
            day,
            ledger,
            start=base.cutoff,
            prefix=round_.prefix,
            distrusts=lambda ref: recount or not self._has(ref),
        )
        contents = await round_.add(
            base,
            ledger.receipts[: base.cutoff],
            new,
            self._workers(),
            self._lead,
            merge=True,  # A folder has no other rounds.
        )
        await self._point(day, ledger, round_, contents, Table(spent=contents.cutoff) if recount else None)

    async def _point(
        self, day: Day, ledger: Ledger, round_: Round, contents: Contents, table: Table | None
    ) -> None:
        """Publish what a round has added. With a `table`, that takes the place of the day's."""
        index = self._index
        retracted = as_listed(index, day, ledger, contents.cutoff)
        before = await self.with_senders(stopped_taps.day_before(day.day))
        silent = stopped_taps.silent_taps(index.day(day.day), before, contents.taps, _is_never)
        pointer, _ = await round_.write(
            contents, version=day.last_version + 1, silent_taps=silent, retracted=retracted
        )
        index.point(day.day, replace(pointer, table=table, silent=silent), round_.listed)
        day = replace(index.day(day.day), unlisted_senders=tuple(sorted(contents.taps)))
        index.put(
            stopped_taps.after(await self.with_senders(stopped_taps.day_after(day.day)), day, _is_never)
        )
        day = day.with_only(table) if table else day
        index.put(day.pruned(time.time(), keep_versions_s=KEEP_VERSIONS_S, keep_snapshots_s=0))

    async def with_senders(self, name: str) -> Day:
        """Return a day with its taps, which an earlier release noted only in the manifest."""
        if (day := self._index.day(name)).publication and not day.unlisted_senders:
            with suppress(*DAMAGE):
                data = await self._crew.part(root := day.publication.manifest)
                taps = records.decode_manifest(data, root.ref).taps
                self._index.put(replace(self._index.day(name), unlisted_senders=tuple(sorted(taps))))
        return self._index.day(name)

    async def add_table(self, name: str, *, packets_only: bool = False) -> None:
        """Give the day's newest version its table, or record why it has none.

        Each `build` of the day tries again, since a file may only have been away.
        """
        day = self._index.day(name)
        if not (newest := day.newest) or not (newest.table or newest.measured) or newest.is_whole:
            return
        base = day.next_table
        table = replace(base, lacks=PACKETS_ONLY)
        if not packets_only:
            receipts = (await self._index.ledger(name)).receipts[: day.included]
            afresh = Table(spent=base.spent)
            starts = dict.fromkeys([base, afresh, *filter(None, [day.table_after_measured])])
            if (table := await self._first_made(name, list(starts), receipts)).lacks:
                self._notify(f"{name} has only its packets, since {table.lacks}")
        self._index.put(self._index.day(name).with_table(day, table))

    async def _first_made(self, name: str, starts: Sequence[Table], receipts: Sequence[Receipt]) -> Table:
        """Try each start in turn. If none will do, return the first with the last one's cause."""
        for start in starts:
            means = self._workers, self._lead, self._has
            try:
                table = await Step(self._new_round(name), self._crew, start, receipts, *means).run()
                if not (cause := table.lacks):
                    return table
            except (*DAMAGE, CapturesMissing, InvariantError) as error:
                cause = "some of its files have gone" if isinstance(error, CapturesMissing) else str(error)
        return replace(starts[0], lacks=cause)

    def _new_round(self, day: str) -> Round:
        return Round(self._crew, day=day, round_id=new_owner(0), shape=self._shape)

    async def _lead(self, band: Band) -> BandResult:
        return await lead(self._crew, band, lambda _, order: self._crew.perform(order))

    def _has(self, leaf: Ref) -> bool:
        return exists(self._crew.blobs.path(leaf.blob))

    def _workers(self) -> list[Worker]:
        return [Worker(HERE, self._jobs)]
