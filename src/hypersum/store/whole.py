"""Shows that a read of the catalog has left no record out.

A record's checksum is checked only if the record is returned, and one whose key is damaged may not be. So the
head counts the keys of each kind, and the writer knows them all. Receipts are left out, since they are many,
and their day's record numbers them.
"""

import asyncio
from bisect import bisect_left, bisect_right, insort
from collections import Counter
from collections.abc import Awaitable, Callable, Collection, Iterable, Mapping, Sequence
from functools import partial

from hypersum.errors import Corrupt
from hypersum.plan.changes import size_of
from hypersum.store.catalog import HEAD, Catalog
from hypersum.store.layout import RECEIPTS

Counts = tuple[tuple[str, int], ...]  # Of keys, by kind.

TRIES = 5  # One for each of etcd's members.


def _kind(key: str) -> str:
    return key[: key.find("/") + 1] or key


def _counted(keys: Iterable[str]) -> list[str]:
    return [key for key in keys if key != HEAD and not key.startswith(RECEIPTS)]


class WholeCatalog:
    """The catalog as its writer reads it. `require_head` raises if that is not the writer any more."""

    def __init__(self, catalog: Catalog, require_head: Callable[[], Awaitable[None]]) -> None:
        self._catalog, self._require_head = catalog, require_head
        self._keys, self._counts = list[str](), Counter[str]()
        self._unsure: Collection[str] = ()  # Their commit is under way.
        self._loaded: dict[str, bytes] = {}
        self._values: dict[str, bytes] | None = None  # Of those keys, until one changes or `forget_values`.

    async def load(self, counts: Counts | None) -> None:
        """Learn the keys. Earlier releases counted none, and a read of everything checks every checksum."""
        found = await self._catalog.read("") if counts is None else {}
        for some in await asyncio.gather(*(self._read_kind(*pair) for pair in counts or ())):
            found |= some
        self.change(found, ())
        self.confirm()
        self._loaded = found

    def on_taken_over(self, puts: Mapping[str, bytes]) -> None:
        """The swap shows that what was loaded is current, and saves a new term some 25 reads in turn."""
        self.confirm()
        self._values, self._loaded = {**self._loaded, **puts}, {}

    def forget_values(self) -> None:
        self._values = None

    async def _read_kind(self, kind: str, count: int) -> dict[str, bytes]:
        def fault(found: Mapping[str, bytes]) -> str:
            there = sum(_kind(key) == kind for key in found)
            return f"it has {there} of its {count} records under {kind!r}" if there != count else ""

        found = await self._read(partial(self._catalog.read, kind), fault)
        return {key: value for key, value in found.items() if _kind(key) == kind}

    async def read(self, prefix: str) -> dict[str, bytes]:
        is_counted = _counted([prefix]) and not (HEAD.startswith(prefix) or RECEIPTS.startswith(prefix))
        if self._values is not None and is_counted:
            return {key: self._values[key] for key in self._keys[self._span(prefix)]}
        return await self._read(partial(self._catalog.read, prefix), self._loss(self._span(prefix)))

    async def read_counted(self) -> dict[str, bytes]:
        """Return all but the receipts and the head."""
        found = await asyncio.gather(*map(self.read, sorted(+self._counts)))
        return {key: value for some in found for key, value in some.items()}

    async def read_from(self, start: str, enough_bytes: int) -> dict[str, bytes]:
        loss = self._loss(slice(bisect_left(self._keys, start), None))

        def fault(found: Mapping[str, bytes]) -> str:
            return loss(found, max(found) if size_of(found) >= enough_bytes else None)

        return await self._read(partial(self._catalog.read_from, start, enough_bytes), fault)

    def _loss(self, span: slice) -> Callable[..., str]:
        """Return what says whether a read that begins now has left out such a key before its `last`."""
        expected = {key for key in self._keys[span] if key not in self._unsure}

        def fault(found: Mapping[str, bytes], last: str | None = None) -> str:
            absent = (key for key in expected - found.keys() if last is None or key < last)
            lost = [key for key in absent if self._has(key) and key not in self._unsure]
            return f"it has lost the record {min(lost)!r}" if lost else ""

        return fault

    async def _read(
        self, read: Callable[[], Awaitable[dict[str, bytes]]], fault: Callable[[Mapping[str, bytes]], str]
    ) -> dict[str, bytes]:
        for _ in range(TRIES):
            if not (cause := fault(found := await read())):
                return found
            await self._require_head()
            self._catalog.pass_over()
        raise Corrupt(
            f"the catalog is damaged: {cause}. In a cluster, set it aside and run `hypersum cluster restore`"
        )

    def change(self, puts: Collection[str], deletes: Sequence[str]) -> Counts:
        """Note a commit that is about to be tried, and return the counts that it leaves."""
        if puts or deletes:
            self.forget_values()
        for span in map(self._span, deletes):
            self._counts.subtract(map(_kind, self._keys[span]))
            del self._keys[span]
        self._unsure = new = {key for key in _counted(puts) if not self._has(key)}
        for key in sorted(new):
            insort(self._keys, key)
        self._counts.update(map(_kind, new))
        return tuple(sorted((+self._counts).items()))

    def confirm(self) -> None:
        """The commit has been made."""
        self._unsure = ()

    def _span(self, prefix: str) -> slice:
        end = bisect_right(self._keys, prefix, key=lambda key: key[: len(prefix)])
        return slice(bisect_left(self._keys, prefix), end)

    def _has(self, key: str) -> bool:
        at = bisect_left(self._keys, key)
        return self._keys[at : at + 1] == [key]
