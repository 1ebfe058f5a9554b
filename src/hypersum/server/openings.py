"""What every new reader fetches first: a day's manifest, and perhaps the roster. Both grow with the cluster.

So each is fetched and encoded once for all of a process's readers. See journal/bugs/S1001.md.
"""

import asyncio
from collections.abc import Awaitable, Callable
from contextlib import suppress
from functools import lru_cache

import msgspec
import zstandard
from msgspec.structs import replace

from hypersum.errors import HypersumError
from hypersum.node.roots import find_roots
from hypersum.node.storage import Storage
from hypersum.plan.manifest import Opening
from hypersum.protocol import api
from hypersum.protocol.view import View

MANIFEST_S = 1.0
OPENINGS_KEPT = 16


class Openings:
    def __init__(self, storage: Storage) -> None:
        self._storage, self._follower = storage, storage.follower
        # By what is asked for, a list that holds the last that was found.
        self._last_of = lru_cache(OPENINGS_KEPT)(lambda *_: [Opening()])
        self._view: View | None = None
        self._states: tuple[frozenset[str], ...] = ()
        self._plain = self._packed = b""

    async def find(
        self, call: api.FindManifest, ask: Callable[[api.FindManifest], Awaitable[api.Found]]
    ) -> api.Found:
        """Add the roots, and the manifest unless the reader knows it or it can't be read at once.

        The coordinator is asked every time, so what is kept here is never out of date.
        """
        if call.known is None:  # It wants only to know where the manifest is.
            return await ask(call)
        (kept,) = last = self._last_of(call.day, call.version, call.so_far)
        found = await ask(replace(call, known=kept.digest))
        if found.manifest:
            last[0] = kept = Opening(found.digest, found.manifest, found.summary)
        found = replace(found, roots=find_roots(self._follower), manifest=b"", summary=b"")
        if found.digest not in (call.known, kept.digest):
            with suppress(HypersumError, TimeoutError):
                async with asyncio.timeout(MANIFEST_S):
                    last[0] = kept = Opening(found.digest, await self._storage.part(found))
        is_wanted = call.known != found.digest == kept.digest
        return replace(found, manifest=kept.manifest, summary=kept.summary) if is_wanted else found

    def roster(self, *, packed: bool) -> bytes:
        """Return its JSON, or that compressed with zstd."""
        own = self._follower
        view, states = own.require_view(), (own.down, own.quiet, own.slow, own.full)
        if view is not self._view or states != self._states:
            self._plain = msgspec.json.encode(own.roster())
            self._view, self._states, self._packed = view, states, zstandard.compress(self._plain, 1)
        return self._packed if packed else self._plain
