"""The indexes of a node's open tiles, from which a round gets a tile's summary without reading the tile.

Each base has a folder in the cache. A file there is named after some layers of that tile. It has their
summary without its top lists, a run for each section, and the name of the file with the runs before. So a
round adds one small file and changes none, and an attempt that is repeated or never committed does no harm.

An index that lacks the last additions, as when another worker's attempt has won, catches up by reading those.
A round reads a tile that gains much, or whose index is missing or damaged. The index is then made again
between rounds.
"""

import asyncio
import mmap
import os
import struct
from collections.abc import Awaitable, Callable, Iterable, Iterator, Sequence
from contextlib import suppress
from functools import partial, reduce
from itertools import accumulate, groupby, takewhile
from operator import attrgetter
from pathlib import Path
from time import monotonic
from typing import NamedTuple

import msgspec
from xxhash import xxh3_64_intdigest, xxh3_128_hexdigest

from hypersum.errors import Corrupt, DiskFull, HypersumError
from hypersum.matrix.add import sum_tiles
from hypersum.matrix.block import BLOCK_CELLS, Addends, StoredBlock
from hypersum.matrix.cells import Cells, concatenate
from hypersum.matrix.index import Map, Run, grow, overlay
from hypersum.matrix.keys import Section
from hypersum.matrix.summary import Floors, Summary
from hypersum.matrix.tile import assemble
from hypersum.paths import exists, is_dir
from hypersum.plan import records
from hypersum.plan.manifest import TileEntry
from hypersum.plan.pages import shortened
from hypersum.plan.stored import Ref
from hypersum.plan.task import Order
from hypersum.store.cache import Cache
from hypersum.store.room import Claim
from hypersum.work.site import Site, all_of

FORMAT_VERSION = 3  # It is part of every name, so files of another format are never opened.
RATIO = 4  # Files are merged until each is this many times as large as all later ones.
MOST_FILES = 12  # With more for one tile, a round merges them itself.
# Reading an old cell costs about this share of looking a new one up. A tile that has just gained more
# is in a backlog, and would be written again before an index paid. So it waits until such rounds pause.
LARGE_GAIN, PAUSE_S = 1 / 16, 5.0
SIZE_RATIO = 3  # An index takes about twice the bytes of its tile.
NO_LISTS: Floors = dict.fromkeys(Section, (2**64,) * 3)
_PREFIX = struct.Struct("<QI4x")  # The head's checksum and size.


class _Head(msgspec.Struct, array_like=True, gc=False):
    before: str
    packets: int  # Over all sections, so each round's file has more than the last one's.
    maps: list[tuple[Section, int, int, int]]  # Size, entries and seed: for the cells, and then for the rows.
    summary: msgspec.Raw


class _File(NamedTuple):
    path: Path
    size: int
    head: _Head
    runs: dict[Section, Run]


class Growth(NamedTuple):
    """An order that adds to one tile, what that becomes, and the blocks that it gains."""

    step: Order
    new: TileEntry
    blocks: Sequence[StoredBlock]

    def is_large(self, missed: Sequence[Ref] = ()) -> bool:
        """Whether reading the tile costs less than looking these cells up, and those of `missed` layers."""
        tile = self.step.old[0]
        cells = sum(block.cells for block, _ in self.blocks)
        cells += tile.cells * sum(ref.size for ref in missed) // tile.size
        return cells > max(BLOCK_CELLS, LARGE_GAIN * tile.cells)


class Due(NamedTuple):
    """A tile whose index is to be made or tidied."""

    tile: TileEntry
    gain: float  # The share of its bytes that its last round brought.
    is_new: bool = True


class Indexes:
    """One for each process. All that it remembers is what it has yet to do."""

    def __init__(self, cache: Cache) -> None:
        self._cache = cache
        self._due: dict[Path, Due] = {}  # By folder.
        self._paused_at_s = 0.0
        self._has_work, self._unnoted = asyncio.Event(), list[Due]()

    def missed(self, tile: TileEntry) -> Sequence[Ref]:
        """Return the last additions of a tile, if it has an index of only the layers before. It blocks."""
        with suppress(OSError), self._cache.calls:
            for count in range(len(tile.refs), 0, -1):
                if exists(self._folder(tile) / _name(tile, tile.refs[:count])):
                    return tile.refs[count:]
        return ()

    def summary(self, growth: Growth, missed: Sequence[bytes] = ()) -> Summary | None:
        """Extend the index and return the summary of `grow`, or None without a sound index. It blocks.

        It is given the cells of the additions that it has `missed`.
        """
        folder, summary = self._folder(tile := growth.step.old[0]), None
        old = folder / _name(tile, tile.refs[: len(tile.refs) - len(missed)])
        new = folder / _name(growth.new, growth.new.refs)
        with suppress(OSError, Corrupt, DiskFull), self._cache.calls:
            newest = next(chain := _chain(old))
            if old == new:
                summary = _summary_of(newest)
                os.utime(old.parent)
            else:
                if len(files := [newest, *chain]) > MOST_FILES:
                    files = self._merge(files, least=MOST_FILES // 2)
                # They are decoded from what is stored, so that the round's check covers their encoding.
                sections = groupby(growth.blocks, lambda stored: stored[0].first[0])
                cells = (Addends([list(own)]).sum(tile.lo, tile.hi) for _, own in sections)
                every = _by_section(tile, [*missed, assemble(growth.blocks)]) if missed else cells
                summary, runs = _grown(files, every, growth.step.floors)
                self._write(new, old.name, summary, runs)
        return summary

    async def note(self, tiles: Sequence[Due], replaced: Sequence[TileEntry]) -> None:
        """Have the indexes of tiles made or tidied after the round, and let those of the `replaced` go."""

        def mark() -> None:
            """An old tile gets only a folder at first, since one late file is seldom worth an index."""
            with suppress(OSError), self._cache.calls:
                for tile in replaced:
                    self._cache.retire(self._folder(tile))
                for folder, one in list(due.items()):
                    if not (one.is_new or is_dir(folder)):
                        del due[folder]
                    folder.mkdir(parents=True, exist_ok=True)

        if (due := {self._folder(one.tile): one for one in tiles}) or replaced:
            for tile in replaced:
                self._due.pop(self._folder(tile), None)
            await asyncio.to_thread(mark)
            self._due |= due
            self._has_work.set()
            if any(one.gain > LARGE_GAIN for one in tiles):
                self._paused_at_s = monotonic() + PAUSE_S

    def note_soon(self, tiles: Sequence[Due]) -> None:
        """The same, for an attempt that is being cancelled."""
        self._unnoted += tiles
        self._has_work.set()

    async def keep_up(self, site: Site, give_way: Callable[[], Awaitable[None]]) -> None:
        """Work between rounds for ever. Rounds without a pause still leave it a fifth of the time."""
        while await self._has_work.wait():
            asked_s = monotonic()
            await give_way()
            if not await self.catch_up(site, min(1, 0.01 + (monotonic() - asked_s) / 4)):
                self._has_work.clear()
                if self._due or self._unnoted:
                    asyncio.get_running_loop().call_later(PAUSE_S / 5, self._has_work.set)

    async def catch_up(self, site: Site, most_s: float) -> bool:
        """Do what is due, for about so long at most. Return whether there was anything."""
        unnoted, self._unnoted = self._unnoted, []
        await self.note(unnoted, ())
        until_s, is_paused = monotonic() + most_s, monotonic() >= self._paused_at_s
        ready = [folder for folder, due in self._due.items() if is_paused or due.gain <= LARGE_GAIN]
        for folder in takewhile(lambda _: monotonic() < until_s, filter(self._due.__contains__, ready)):
            tile = self._due.pop(folder).tile
            with suppress(OSError, HypersumError):  # The tile's next round asks again.
                if await site.compute(partial(self._tidy, tile)):
                    layers = await all_of(site.slice(ref, tile.lo, tile.hi) for ref in tile.refs)
                    await site.compute(partial(self._make, tile, layers))
        return bool(ready)

    def _tidy(self, tile: TileEntry) -> bool:
        """Merge an index's files, and remove those that are outdated. Return whether it has to be made."""
        path = self._path(tile)
        with self._cache.calls:
            try:
                # The newest stays apart, since the next round starts from the one before if this one fails.
                newest, *older = _chain(path)
                needed = {path, *(file.path for file in self._merge(older))}
            except (FileNotFoundError, Corrupt):
                Claim(self._cache.claims, "cache", SIZE_RATIO * tile.size).release()
                return is_dir(path.parent)  # Or else the tile has been replaced since.
            for other in set(path.parent.iterdir()) - needed:
                with suppress(FileNotFoundError, Corrupt):
                    if _open(other).head.packets >= newest.head.packets:  # Another process is further on.
                        continue
                self._cache.remove(other)
        return False

    def _make(self, tile: TileEntry, layers: Sequence[bytes]) -> None:
        """The last addition gets a file of its own, since it may be of an attempt that lost."""
        files, done = list[_File](), 0
        for count in sorted({max(1, len(layers) - 1), len(layers)}):
            summary, runs = _grown(files, _by_section(tile, layers[done:count]), NO_LISTS)
            path = self._folder(tile) / _name(tile, tile.refs[:count])
            with self._cache.calls:
                self._write(path, files[0].path.name if files else "", summary, runs)
                files, done = [_open(path)], count
        self._tidy(tile)

    def _merge(self, files: list[_File], least: int = 0) -> list[_File]:
        """Return them once the first has taken in those that are due, which keeps it right for any reader."""
        later = accumulate(file.size for file in files)
        due = [
            at for at, size in zip(range(1, len(files)), later, strict=False) if RATIO * size > files[at].size
        ]
        if not (last := max([least, *due])):
            return files
        runs = {}
        for section in {section for file in files[: last + 1] for section in file.runs}:
            own = (file.runs[section] for file in files[: last + 1] if section in file.runs)
            runs[section] = reduce(partial(overlay, section), own)
        self._write(files[0].path, files[last].head.before, _summary_of(files[0]), runs)
        return [_open(files[0].path), *files[last + 1 :]]

    def _write(self, path: Path, before: str, summary: Summary, runs: dict[Section, Run]) -> None:
        maps = [(section, one) for section, run in runs.items() for one in run]
        places = [(section, len(one.data), one.entries, one.seed) for section, one in maps]
        packets = min(sum(part.packets for part in summary.sections.values()), 2**64 - 1)
        outline = msgspec.Raw(records.encode(shortened(summary, 0)))
        head = records.encode(_Head(before, packets, places, outline))
        prefix = _PREFIX.pack(xxh3_64_intdigest(path.name.encode() + head), len(head))
        self._cache.write(path, [prefix, head, bytes(-len(head) % 8), *(one.data for _, one in maps)])

    def _folder(self, tile: TileEntry) -> Path:
        return self._cache.root / _name(tile, [tile.ref])

    def _path(self, tile: TileEntry) -> Path:
        return self._folder(tile) / _name(tile, tile.refs)


def _name(tile: TileEntry, layers: Sequence[Ref]) -> str:
    places = [(ref.blob, ref.offset, ref.size) for ref in layers]
    return xxh3_128_hexdigest(records.encode((FORMAT_VERSION, tile.lo, tile.hi, places)))


def _by_section(tile: TileEntry, layers: Sequence[bytes]) -> Iterator[Cells]:
    sections = groupby(sum_tiles(layers, tile.lo, tile.hi), attrgetter("section"))
    return (concatenate(list(chunks)) for _, chunks in sections)


def _grown(
    files: Sequence[_File], new: Iterable[Cells], floors: Floors
) -> tuple[Summary, dict[Section, Run]]:
    sections, runs = _summary_of(files[0]).sections if files else {}, {}
    for cells in new:
        at = cells.section
        older = [file.runs[at] for file in files if at in file.runs]
        sections[at], runs[at] = grow(sections.get(at), older, cells, floors.get(at, (0, 0, 0)))
    return Summary(dict(sorted(sections.items()))), runs


def _summary_of(file: _File) -> Summary:
    return records.decode(bytes(file.head.summary), Summary)


def _chain(path: Path) -> Iterator[_File]:
    """Yield a file and those before it."""
    yield (file := _open(path))
    while file.head.before:
        yield (file := _open(path.with_name(file.head.before)))


def _open(path: Path) -> _File:
    """It stays mapped only while its runs are held, so the kernel decides how much of it is in memory."""
    with path.open("rb") as file:
        checksum, size = _PREFIX.unpack(file.read(_PREFIX.size).ljust(_PREFIX.size))
        encoded = file.read(min(size, 1 << 20))
        if xxh3_64_intdigest(path.name.encode() + encoded) != checksum:
            raise Corrupt(f"{path} is damaged")
        data = memoryview(mmap.mmap(file.fileno(), 0, prot=mmap.PROT_READ))
    head, start = records.decode(encoded, _Head), _PREFIX.size + size + -size % 8
    maps, at = dict[Section, list[Map]](), start
    for section, size, entries, seed in head.maps:
        maps.setdefault(section, []).append(Map(data[at : (at := at + size)], entries, seed))
    if at != len(data):
        raise Corrupt(f"{path} is damaged")
    return _File(
        path, mmap.PAGESIZE + at - start, head, {section: Run(*own) for section, own in maps.items()}
    )
