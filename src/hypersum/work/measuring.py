"""A pass: add the bytes and services of some receipts that a snapshot already has.

Each is a matrix with a manifest of its own, which ordinary rounds make from leaves of its kind. A cluster
reads the pieces a second time for those, so that no upload or close waits (journal/bytes-and-services.md).
"""

import os
from collections.abc import Awaitable, Callable, Sequence
from dataclasses import dataclass, field
from functools import partial

from msgspec import Struct
from msgspec.structs import replace

from hypersum.capture.census import MEASURES, Kind
from hypersum.plan import snapshot
from hypersum.plan.bands import Band, Shape, Worker
from hypersum.plan.manifest import Measured, Period
from hypersum.plan.receipt import Receipt, Recount
from hypersum.plan.schedule import InputLost
from hypersum.plan.snapshot import BandResult
from hypersum.plan.stored import LeafEntry, Ref
from hypersum.store.pacing import paced
from hypersum.work.gathering import RECEIPTS_A_TURN, CapturesMissing
from hypersum.work.pages import read_manifest
from hypersum.work.pieces import Pieces, Uncounted
from hypersum.work.round import Contents, Round
from hypersum.work.site import Site

UNRECORDED = "some of its captures were received before release 0.7.0"
TRIES = 4


def reach_of(receipts: Sequence[Receipt]) -> dict[int, int]:
    """Return, for each number at which a compaction may begin, where that capture's packets end here.

    The receipt that a compaction makes has a later number, so a pass must skip what earlier ones added.
    A capture's size is no guide, since one that is sent again may be stored in a smaller form.
    """
    reach, ends = dict[int, int](), dict[bytes, int]()
    for number, receipt in reversed(list(enumerate(receipts, 1))):
        if (segment := receipt.segment).stored:
            reach[receipt.compacts_from or number] = end = ends.get(segment.identity, segment.end)
            if segment.parent:
                ends[segment.parent.identity] = end
    return reach


def step_end(receipts: Sequence[Receipt], start: int, wanted: int) -> int:
    """Return where a pass from `start` may end: after every receipt that now stands for an earlier one."""
    later = enumerate(receipts[wanted:], wanted + 1)
    return max((number for number, receipt in later if 0 < receipt.compacts_from <= start), default=wanted)


class Step(Struct, frozen=True):
    """All that a pass needs to know. Its size follows the new receipts."""

    day: str
    round_ids: tuple[str, ...]  # One for each of `MEASURES`.
    shape: Shape
    base: Measured
    receipts: Sequence[Receipt]  # Those after the base's cutoff.
    reach: dict[int, int]  # Of all up to the last of those.
    merge: bool = True

    def foregone(self) -> "Outcome | None":
        """Return its outcome if some receipt records no bytes, against which sums could be checked."""
        is_unrecorded = any(hour.bytes is None for receipt in self.receipts for hour in receipt.hours)
        return Outcome(replace(self.base, lacks=UNRECORDED)) if is_unrecorded else None


class Outcome(Struct, frozen=True):
    measured: Measured
    holders: frozenset[tuple[str, ...]] = frozenset()  # Those of each new blob.
    missing: Sequence[Receipt] = ()  # If there are any, their captures can't be had, and nothing was added.


@dataclass
class Pass:
    site: Site
    pieces: Pieces
    step: Step
    workers: Callable[[], Sequence[Worker]]
    lead: Callable[[Band], Awaitable[BandResult]]
    # Given leaves and a round's id, it returns fewer with the same sum.
    fewer: Callable[[Sequence[LeafEntry], str], Awaitable[list[LeafEntry]]] | None = None
    _jobs: list[tuple[Receipt, Recount]] = field(default_factory=list)
    _leaves: dict[int, tuple[LeafEntry, ...]] = field(default_factory=dict)  # By job.

    async def run(self, has_leaf: Callable[[Ref], bool] = lambda _: False) -> Outcome:
        """Return the matrices with the step's receipts added. They have yet to pass `check`."""
        site, step, roots, holders = self.site, self.step, [], set[tuple[str, ...]]()
        old = [await read_manifest(site, root) for root in step.base.roots]
        await self._list_jobs(old[0].reach if old else {}, has_leaf)
        cutoff = step.base.cutoff + len(step.receipts)
        for at, (kind, round_id) in enumerate(zip(MEASURES, step.round_ids, strict=True)):
            round_ = Round(site, day=step.day, round_id=round_id, shape=step.shape)
            round_.manifest_blob += f"-{os.urandom(6).hex()}"  # A call may come twice, and no name may.
            try:
                periods = await self._add(round_, kind, old[at].periods if old else {})
            except CapturesMissing as error:
                return Outcome(step.base, missing=[r for r in step.receipts if r.segment.key in error.keys])
            pointer, _ = await round_.write(
                Contents(cutoff, periods, reach={} if at else step.reach), version=0
            )
            roots.append(pointer.manifest)
            pages = (page.tiles for band in round_.bands for page in band.stored.values())
            holders.update(part.ref.holders for part in (pointer.manifest, *pages))
            holders.update(*(band.holders for band in round_.bands))
        return Outcome(Measured(cutoff, tuple(roots)), frozenset(holders))

    async def _list_jobs(self, reach: dict[int, int], has_leaf: Callable[[Ref], bool]) -> None:
        async for receipt in paced(self.step.receipts, stride=RECEIPTS_A_TURN):
            for index, skip in receipt.segment.added_from(reach.get(receipt.compacts_from, receipt.first)):
                piece = receipt.segment.counted(index, skip)
                if piece and piece.measures and all(has_leaf(leaf.ref) for leaf in piece.measures):
                    self._leaves[len(self._jobs)] = piece.measures
                self._jobs.append((receipt, Recount(receipt.segment, index, skip, MEASURES)))

    async def _count(self, prefix: str) -> None:
        """Count the pieces that have no leaves."""
        jobs = {at: job for at, (_, job) in enumerate(self._jobs) if at not in self._leaves}
        try:
            pieces = await self.pieces.count([*jobs.values()], prefix) if jobs else []
        except Uncounted as error:
            if not error.is_absence:
                raise
            pieces = error.pieces
        counted = zip(jobs, pieces, strict=True)
        self._leaves |= {at: piece.within(self.step.day).measures for at, piece in counted if piece}
        if missing := [self._jobs[at][0] for at in jobs if at not in self._leaves]:
            raise CapturesMissing(missing)

    async def _add(self, round_: Round, kind: Kind, old: dict[int, Period]) -> dict[int, Period]:
        """A leaf has one copy. If its node falls silent, only that node's pieces are counted again."""

        async def lead(band: Band) -> BandResult:
            return await self.lead(replace(band, kind=kind))

        tries = 0
        while True:
            await self._count(round_.prefix)
            leaves = [leaf for own in self._leaves.values() for leaf in own if leaf.kind is kind]
            if kind is Kind.SERVICES:
                leaves = [replace(leaf, epoch_hour=-1) for leaf in leaves]
            if self.fewer:
                leaves = await self.fewer(leaves, round_.id)
            try:
                return await round_.add_leaves(old, leaves, self.workers(), lead, merge=self.step.merge)
            except InputLost as error:
                if (tries := tries + 1) == TRIES or all(leaf.ref != error.ref for leaf in leaves):
                    raise
                absent = {*error.ref.holders, *(worker.id for worker in self.workers() if not worker.cores)}
                self._leaves = {
                    at: own
                    for at, own in self._leaves.items()
                    if all(absent.isdisjoint(leaf.ref.holders) for leaf in own)
                }


async def check(site: Site, day: str, measured: Measured, receipts: Sequence[Receipt]) -> None:
    """Raise unless what a pass has stored is the sum of the day's receipts up to its cutoff."""
    for kind, root in zip(MEASURES, () if measured.lacks else measured.roots, strict=False):
        periods = (await read_manifest(site, root)).periods
        await site.compute(partial(snapshot.check, day, periods, receipts[: measured.cutoff], kind=kind))
