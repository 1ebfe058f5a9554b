"""Makes a leaf again when it is silent or lost, while the rest of its round goes on.

A *stand-in* has the same cells as its leaf, so each band may use whichever of the two it gets.
"""

import asyncio
import logging
from collections.abc import Sequence
from functools import cached_property

from hypersum.node.own_sums import OwnSums
from hypersum.plan.stored import LeafEntry, Piece, Ref
from hypersum.work.gathering import Gathered, checked
from hypersum.work.pieces import Pieces, Uncounted
from hypersum.work.round import Round
from hypersum.work.site import shielded

log = logging.getLogger(__name__)
Made = dict[Ref, Ref]
PAUSES_S = 0, 0.3, 0.7  # Before each try. Until a heartbeat has missed them, dead nodes are asked too.


def _outline(piece: Piece) -> object:
    """A piece's leaves can be exchanged one by one only if both counts divided its packets alike."""
    return piece.census.hours, [(leaf.epoch_hour, leaf.cells) for leaf in piece.leaves]


class StandIns:
    def __init__(self, pieces: Pieces, sums: OwnSums, new: Gathered, round_: Round) -> None:
        self._pieces, self._sums, self._sources, self._round = pieces, sums, new.sources, round_
        self._making: dict[Ref, asyncio.Future[Made]] = {}
        self._originals: Made = {}  # Of the stand-ins, which may be lost in their turn.

    @cached_property
    def _source_of(self) -> dict[Ref, int]:
        return {leaf.ref: at for at, (_, piece) in enumerate(self._sources) for leaf in piece.leaves}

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
        parts = await asyncio.gather(self._count_again(list(originals.values())), *sums)
        made = {leaf: again for part in parts for leaf, again in part.items()}
        self._originals |= {again: leaf for leaf, again in made.items()}
        log.warning("a round of %s has made %d leaves again", self._round.day, len(made))
        return {leaf: made[original] for leaf, original in originals.items() if original in made}

    async def _count_again(self, leaves: Sequence[Ref]) -> Made:
        numbers = sorted({self._source_of[leaf] for leaf in leaves if leaf in self._source_of})
        sources, made = [self._sources[at] for at in numbers], Made()
        for pause_s in PAUSES_S:
            await asyncio.sleep(pause_s)
            try:
                counted, has_hope = (
                    await self._pieces.count([job for job, _ in sources], self._round.prefix),
                    False,
                )
            except Uncounted as error:
                counted, has_hope = error.pieces, error.is_absence
            for (job, before), piece in zip(sources, counted, strict=True):
                if piece and _outline(piece := checked(job, piece.within(self._round.day))) == _outline(
                    before
                ):
                    made |= {old.ref: new.ref for old, new in zip(before.leaves, piece.leaves, strict=True)}
            if not has_hope:
                break
            sources = [source for source, piece in zip(sources, counted, strict=True) if not piece]
        return made

    async def _add_again(self, total: Ref) -> Made:
        """The leaves of a node's own sum lay on that node too."""
        group = self._sums.groups[total]
        found = zip(group, await self.find([leaf.ref for leaf in group]), strict=True)
        leaves = tuple(LeafEntry(leaf.epoch_hour, ref, leaf.cells, ()) for leaf, ref in found if ref)
        again = await self._sums.add(leaves, self._round.id) if len(leaves) == len(group) else None
        return {total: again.ref} if again else {}
