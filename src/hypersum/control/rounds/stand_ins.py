"""Makes a leaf again when it is silent or lost, while the rest of its round goes on.

A *stand-in* has the same cells as its leaf, so each band may use whichever of the two it gets.
"""

import asyncio
import logging
from collections.abc import Callable, Sequence
from functools import cached_property

from msgspec.structs import replace

from hypersum.capture.census import Kind
from hypersum.control.rounds.head_start import Begun
from hypersum.node.own_sums import OwnSums
from hypersum.plan.batches import WholeBatch
from hypersum.plan.receipt import Recount
from hypersum.plan.stored import Piece, Ref
from hypersum.work.gathering import checked
from hypersum.work.pieces import Pieces, Uncounted
from hypersum.work.round import Round
from hypersum.work.site import all_of, shielded

log = logging.getLogger(__name__)
Made = dict[Ref, Ref]
PAUSES_S = 0, 0.3, 0.7  # Before each try. Until a heartbeat has missed them, dead nodes are asked too.


def _outline(piece: Piece, kind: Kind) -> object:
    """A piece's leaves can be exchanged one by one only if both counts divided its packets alike."""
    return piece.census.hours, [(leaf.epoch_hour, leaf.cells) for leaf in piece.leaves_of(kind)]


class StandIns:
    """Those of one round, whose leaves are of one kind and come from these `sources` and `batches`."""

    def __init__(
        self,
        pieces: Pieces,
        sums: OwnSums,
        sources: Sequence[tuple[Recount, Piece]],
        round_: Round,
        kind: Kind = Kind.PACKETS,
        batches: Sequence[WholeBatch] = (),
        begun: Callable[[Recount], Begun | None] = lambda _: None,
    ) -> None:
        self._pieces, self._sums, self._sources, self._round = pieces, sums, sources, round_
        self._kind, self._batches, self._begun = kind, batches, begun
        self._making: dict[Ref, asyncio.Future[Made]] = {}
        self._originals: Made = {}  # Of the stand-ins, which may be lost in their turn.

    @cached_property
    def _source_of(self) -> dict[Ref, int]:
        each = (piece.leaves_of(self._kind) for _, piece in self._sources)
        return {leaf.ref: at for at, leaves in enumerate(each) for leaf in leaves}

    @cached_property
    def _batch_of(self) -> dict[Ref, WholeBatch]:
        return {leaf.ref: batch for batch in self._batches for leaf in batch.leaves}

    def start(self, leaves: Sequence[Ref]) -> None:
        if new := [leaf for leaf in leaves if leaf not in self._making]:
            self._making |= dict.fromkeys(new, asyncio.ensure_future(self._make(new)))

    async def find(self, leaves: Sequence[Ref]) -> list[Ref | None]:
        """Return a stand-in for each, or None. Every band asks for the same ones, and each is made once."""
        self.start(leaves)
        return [(await shielded(self._making[leaf])).get(leaf) for leaf in leaves]

    def close(self) -> None:
        for task in self._making.values():
            task.cancel()

    async def _make(self, leaves: Sequence[Ref]) -> Made:
        originals = {leaf: self._originals.get(leaf, leaf) for leaf in leaves}
        sums = [self._add_again(one) for one in originals.values() if one in self._sums.groups]
        sums += (self._sum_again(one) for one in originals.values() if one in self._batch_of)
        parts = await asyncio.gather(self._count_again(list(originals.values())), *sums)
        made = {leaf: again for part in parts for leaf, again in part.items()}
        self._originals |= {again: leaf for leaf, again in made.items()}
        fields = {"holders": sorted({leaf.holders[0] for leaf in leaves})[:8], "kind": self._kind.name}
        log.warning(
            "a round of %s has made %d leaves again", self._round.day, len(made), extra={"fields": fields}
        )
        return {leaf: made[original] for leaf, original in originals.items() if original in made}

    async def _count_again(self, leaves: Sequence[Ref]) -> Made:
        numbers = sorted({self._source_of[leaf] for leaf in leaves if leaf in self._source_of})
        sources, made, kind = [self._sources[at] for at in numbers], Made(), self._kind
        for (_, before), again in zip(sources, await self._join([job for job, _ in sources]), strict=True):
            if again and _outline(again, kind) == _outline(before, kind):
                pairs = zip(before.leaves_of(kind), again.leaves_of(kind), strict=True)
                made |= {old.ref: new.ref for old, new in pairs}
        return made

    async def _join(self, jobs: Sequence[Recount]) -> list[Piece | None]:
        """Count those that have had no head start, beside those that have."""

        async def finish(job: Recount, counting: Begun) -> Piece | None:
            piece = await counting
            return checked(job, piece.within(self._round.day)) if piece else (await self._count([job]))[0]

        begun = {at: counting for at, job in enumerate(jobs) if (counting := self._begun(job))}
        rest = [at for at in range(len(jobs)) if at not in begun]
        ahead = all_of(finish(jobs[at], counting) for at, counting in begun.items())
        first, second = await all_of([ahead, self._count([jobs[at] for at in rest])])
        found = dict(zip([*begun, *rest], [*first, *second], strict=True))
        return [found[at] for at in range(len(jobs))]

    async def _count(self, jobs: Sequence[Recount]) -> list[Piece | None]:
        found: list[Piece | None] = [None] * len(jobs)
        for pause_s in PAUSES_S:
            await asyncio.sleep(pause_s)
            left = [at for at, piece in enumerate(found) if not piece]
            try:
                counted, has_hope = (
                    await self._pieces.count([jobs[at] for at in left], self._round.prefix),
                    False,
                )
            except Uncounted as error:
                counted, has_hope = error.pieces, error.is_absence
            for at, piece in zip(left, counted, strict=True):
                found[at] = piece and checked(jobs[at], piece.within(self._round.day))
            if not has_hope:
                break
        return found

    async def _sum_again(self, total: Ref) -> Made:
        """Make a batch's leaf from those of its members."""
        batch = self._batch_of[total]
        [hour] = (leaf.epoch_hour for leaf in batch.leaves if leaf.ref == total)
        jobs = [Recount(member.segment, 0, 0, (self._kind,)) for member in batch.members]
        pieces = list(filter(None, await self._count(jobs)))
        leaves = tuple(leaf for piece in pieces for leaf in piece.all_leaves if leaf.epoch_hour == hour)
        again = await self._sums.add(leaves, self._round.id) if len(pieces) == len(jobs) else None
        return {total: again.ref} if again else {}

    async def _add_again(self, total: Ref) -> Made:
        """The leaves of a node's own sum lay on that node too."""
        group = self._sums.groups[total]
        found = zip(group, await self.find([leaf.ref for leaf in group]), strict=True)
        leaves = tuple(replace(leaf, ref=ref, samples=()) for leaf, ref in found if ref)
        again = await self._sums.add(leaves, self._round.id) if len(leaves) == len(group) else None
        return {total: again.ref} if again else {}
