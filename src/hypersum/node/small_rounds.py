"""Add up a small close's leaves on the coordinator, which then hands each lead its band's cells.

Otherwise every band would call every holder for a sliver. It is best effort: a leaf that doesn't come is
added as it is. journal/warm-rounds.md has the figures.
"""

import asyncio
from collections import defaultdict
from collections.abc import Awaitable, Callable, Sequence
from contextlib import suppress

from msgspec.structs import replace

from hypersum.errors import Corrupt, HypersumError
from hypersum.matrix.add import sum_tiles
from hypersum.matrix.keys import FIRST, LAST
from hypersum.matrix.tile import TileWriter, assemble, stored_blocks
from hypersum.node.storage import Storage
from hypersum.plan.bands import Band, Shape
from hypersum.plan.snapshot import BandResult
from hypersum.plan.stored import LeafEntry, Ref
from hypersum.protocol.messages import Read, ReadAll

MOST_HOLDERS = 128
PATIENCE_S = 0.3
BLOCK_WORDS = 1024  # A band takes whole blocks.
Lead = Callable[[Band], Awaitable[BandResult]]


class SmallRound:
    """The sums of one try of a round."""

    def __init__(self, storage: Storage, shape: Shape) -> None:
        self._storage, self._shape = storage, shape
        self._sums: dict[str, bytes] = {}  # By the name of a blob that is stored nowhere.

    async def fewer(self, leaves: Sequence[LeafEntry]) -> list[LeafEntry]:
        """Return leaves with the same sum. Bands that have them need `leading`."""
        held, hours = defaultdict[str, list[LeafEntry]](list), defaultdict[int, list[LeafEntry]](list)
        if sum(leaf.cells for leaf in leaves) > self._shape.tile_cells // 2:
            return list(leaves)
        for leaf in leaves:
            held[leaf.ref.holders[0]].append(leaf)
        found = await self._read(held) if len(held) <= MOST_HOLDERS else {}
        for leaf in leaves:
            if leaf.ref in found:
                hours[leaf.epoch_hour].append(leaf)
        try:
            sums = await self._storage.compute(lambda: [self._add(own, found) for own in hours.values()])
        except Corrupt:  # A task then finds which it is.
            return list(leaves)
        return [*sums, *(leaf for leaf in leaves if leaf.ref not in found)]

    async def _read(self, held: dict[str, list[LeafEntry]]) -> dict[Ref, bytes]:
        follower, found = self._storage.follower, dict[Ref, bytes]()

        async def read(holder: str, refs: list[Ref]) -> None:
            if (member := follower.layout.member(holder)) and member.id not in follower.down:
                call = ReadAll(tuple(Read(ref, (FIRST, LAST)) for ref in refs))
                with suppress(HypersumError, TimeoutError):
                    async with asyncio.timeout(PATIENCE_S):
                        found.update(zip(refs, await follower.peers.call(member.endpoint, call), strict=True))

        await asyncio.gather(*(read(holder, [leaf.ref for leaf in own]) for holder, own in held.items()))
        return found

    def _add(self, leaves: Sequence[LeafEntry], found: dict[Ref, bytes]) -> LeafEntry:
        writer, first = TileWriter(block_words=BLOCK_WORDS), leaves[0]
        for cells in sum_tiles([found[leaf.ref] for leaf in leaves], FIRST, LAST):
            writer.write(cells)
        data = self._sums[name := f"sum-{first.epoch_hour}"] = writer.finish()
        samples = tuple(sorted(key for leaf in leaves for key in leaf.samples))
        return LeafEntry(first.epoch_hour, Ref(name, first.ref.holders, 0, len(data)), writer.cells, samples)

    def leading(self, lead: Lead) -> Lead:
        """Return a `lead` that sends each band its cells of the sums."""

        def with_cells(band: Band) -> Awaitable[BandResult]:
            own = {name: assemble(stored_blocks(data, band.lo, band.hi)) for name, data in self._sums.items()}
            return lead(replace(band, carried=own))

        return with_cells if self._sums else lead
