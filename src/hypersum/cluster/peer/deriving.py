"""A new tile's other holders make their copies themselves, from the old tile and the round's additions.

A holder that codes cells as the worker does needn't do it while the round waits. It checks its old tile,
and syncs the recipe as a blob beside it. Then it *owes* the tile, and survives as much as if it had it.
It makes the tile when the round has ended, or sooner if that is read, the disk is listed for an audit,
or anything of the day is to be deleted. So no audit counts a recipe, and no recipe outlives its inputs.
"""

import asyncio
import logging
import threading
from collections.abc import Callable
from contextlib import suppress
from functools import partial
from importlib.metadata import version
from time import monotonic

import zstandard

from hypersum.cluster.messages import Derive, Read
from hypersum.errors import Corrupt, NotFound
from hypersum.matrix.add import add_tiles
from hypersum.plan import records
from hypersum.plan.task import Recipe
from hypersum.store.blobs import TRAILER_BYTES, Blobs
from hypersum.work.site import Site

log = logging.getLogger(__name__)

TILE, OWED = ".tile-", ".owed-"
CALM_S = 2.0  # Without a new recipe, after which the round has probably ended.


class Deriver:
    def __init__(self, site: Site, blobs: Blobs, read: Callable[[Read], bytes], tile_cells: int) -> None:
        self._site, self._blobs, self._read, self._tile_cells = site, blobs, read, tile_cells
        self._coder = f"{version('hypersum')} {zstandard.ZSTD_VERSION} {tile_cells}"
        self._owed: list[str] = []
        self._calm_s = 0.0
        self._making = threading.RLock()
        blobs.on_missing = self._make

    def call(self, blob: str, data: bytes, recipe: Recipe) -> Derive:
        return Derive(blob, recipe, records.digest(data), self._coder)

    async def take(self, call: Derive, *, has_room: bool) -> None:
        """Return once the tile, or all that makes it, is on this disk."""
        if call.coder != self._coder or not has_room:
            data = await self._site.compute(partial(self._derive, call))
            return await asyncio.to_thread(self._blobs.put, call.blob, data)

        def owe() -> None:
            self._old_tiles(call.recipe)
            self._blobs.put(call.blob.replace(TILE, OWED), records.encode(call))

        await asyncio.to_thread(owe)
        self._owed.append(call.blob)
        self._calm_s = monotonic() + CALM_S

    async def run(self) -> None:
        while True:
            await asyncio.sleep(CALM_S / 4)
            while self._owed and monotonic() > self._calm_s:
                await self._site.compute(partial(self._make, self._owed.pop()))

    def make_all(self, day: str) -> None:
        """Make what the disk owes of a day, whichever process or run of the node took it on."""
        for name in self._blobs.inventory(day):
            if OWED in name:
                self._make(name.replace(OWED, TILE))

    def _make(self, tile: str) -> None:
        """Make a tile if it is owed. One that can't be made is a missing copy, which an audit restores."""
        if TILE not in tile:
            return
        owed, blobs = tile.replace(TILE, OWED), self._blobs
        with self._making, suppress(NotFound):
            try:
                blobs.verify(owed)
                with blobs.open(owed) as payload:
                    call = records.decode(payload.read(), Derive)
                blobs.put(tile, data := self._derive(call))
                if not blobs.delete(owed):  # Another process made it too, and has counted its bytes.
                    blobs.account(-len(data) - TRAILER_BYTES)
            except (Corrupt, OSError) as error:
                log.warning("can't make %s: %s", tile, error)

    def _old_tiles(self, recipe: Recipe) -> list[bytes]:
        return [self._read(Read(ref, (recipe.lo, recipe.hi))) for ref in recipe.old]

    def _derive(self, call: Derive) -> bytes:
        recipe = call.recipe
        inputs = [*self._old_tiles(recipe), *recipe.additions]
        data = next(add_tiles(inputs, recipe.lo, recipe.hi, max_cells=self._tile_cells, summarize=False)).data
        if records.digest(data) != call.digest:
            raise Corrupt(f"{call.blob} comes out differently on this node")
        return data
