"""A standby keeps the lists of a large day's receipts at hand, since a term's first answer needs them all.

They are immutable and go by their digests, so one that is out of date is merely never asked for.
"""

import asyncio
import time
from contextlib import suppress
from typing import NoReturn

from hypersum.node.storage import Storage
from hypersum.plan.manifest import Part
from hypersum.store import layout
from hypersum.store.catalog import Catalog
from hypersum.store.index import read_lists

EVERY_S = 10.0
FILLING_S = 3600  # Since a day's last file.


class ReadyLists:
    def __init__(self, catalog: Catalog, storage: Storage) -> None:
        self._catalog, self._storage = catalog, storage
        self._held: dict[bytes, bytes] = {}

    async def part(self, part: Part) -> bytes:
        """For the node's own term, which reads each once."""
        return self._held.pop(part.digest, None) or await self._storage.part(part)

    async def run(self) -> NoReturn:
        follower, day = self._storage.follower, ""
        while True:
            await asyncio.sleep(EVERY_S)
            if not (beat := follower.heartbeat) or beat.coordinator == follower.me.address:
                self._held = {}
                continue
            day = beat.bands[-1][0] if beat.bands else day  # Only a day of several bands is named.
            if day and beat.trusted and not beat.closing:
                with suppress(Exception):  # A term then reads for itself, and says what is wrong.
                    await self._follow(day)

    async def _follow(self, name: str) -> None:
        async def read(part: Part) -> bytes:
            async with turn:  # No hurry.
                held[part.digest] = self._held.get(part.digest) or await self._storage.part(part)
            return held[part.digest]

        held, turn = dict[bytes, bytes](), asyncio.Lock()
        day = layout.days(await self._catalog.read(layout.day_key(name))).get(name)
        if day and time.time() - day.last_received_s < FILLING_S:
            await read_lists(day, read)
        self._held = held
