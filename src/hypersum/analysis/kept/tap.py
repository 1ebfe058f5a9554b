"""The days of some taps alone. A day's table has their cells, and without one the nodes add up their leaves.

A period is added when it is first read, into tiles of scratch, and is checked against the receipts' packets
and fingerprints as a round's would be. Scans then run beside those tiles, as they do beside any other.
Scratch has one copy and lasts an hour, so a tile that is gone is made again.
"""

import weakref
from collections.abc import Callable, Iterator, Mapping, Sequence
from contextlib import suppress
from functools import partial
from itertools import pairwise
from typing import BinaryIO, Generic, TypeVar

from msgspec.structs import replace

from hypersum.analysis.jobs.job import Job
from hypersum.analysis.kept.captures import Found, Kept
from hypersum.analysis.kept.jobs import Share
from hypersum.analysis.kept.leaves import AddRange, Recount, Summed
from hypersum.analysis.kept.planning import Planned, fetch_plans
from hypersum.analysis.reader.caveats import with_taps
from hypersum.analysis.reader.measured import lack_of
from hypersum.analysis.reader.sites import Here, ask, open_site, perform_here
from hypersum.analysis.shared.selection import Selection
from hypersum.analysis.shared.threads import each
from hypersum.errors import Corrupt, InvariantError, NotFound, Unavailable
from hypersum.forks import Lock, cached
from hypersum.matrix.add import sum_tiles
from hypersum.matrix.keys import FIRST, LAST
from hypersum.matrix.summary import merge
from hypersum.matrix.tile import encode
from hypersum.periods import WHOLE_DAY, start_s
from hypersum.plan import records
from hypersum.plan.manifest import DayInfo, Manifest, Page, Part, Period, TileEntry
from hypersum.plan.receipt import Receipt
from hypersum.plan.stored import Ref
from hypersum.store.source import Source

T = TypeVar("T")

RANGE_CELLS = 2_000_000  # Of the inputs, in one job.
_GONE = NotFound, Unavailable, Corrupt


class _Periods(Mapping[int, T], Generic[T]):
    """Each is made once, when it is first wanted."""

    def __init__(self, numbers: Sequence[int], make: Callable[[int], T]) -> None:
        self._locks, self._make = {number: Lock() for number in numbers}, make
        self._made: dict[int, T] = {}

    def __getitem__(self, number: int) -> T:
        with self._locks[number]:
            if number not in self._made:
                self._made[number] = self._make(number)
            return self._made[number]

    def __contains__(self, number: object) -> bool:
        return number in self._locks

    def __iter__(self) -> Iterator[int]:
        return iter(self._locks)

    def __len__(self) -> int:
        return len(self._locks)

    def __eq__(self, other: object) -> bool:
        return self is other


class _Sums:
    """One attempt at a day's tiles: each hour's from its leaves, and the day's from the hours'."""

    def __init__(self, kept: Kept, day: str, hours: Sequence[int]) -> None:
        self._kept, self._site, self._day, self._hours = kept, kept.site, day, hours
        self._planning = Lock()
        self._pieces: list[Planned] = []
        self._totals: list[tuple[int, tuple[int, int]]] = []
        self._old_hours: set[int] = set()
        self.periods = _Periods([*hours, WHOLE_DAY], self._checked)

    def _plan(self) -> None:
        with self._planning:
            if not self._pieces:
                plans = self._kept.plan(samples=True)
                parts = [run.part(*ends) for p in plans for run in p.runs for ends in pairwise(run.marks)]
                self._totals = [total for own in plans for total in own.totals.items()]
                self._old_hours = {hour for own in plans for hour in own.old_hours}
                self._pieces = fetch_plans(self._site, parts)

    def _checked(self, number: int) -> Summed:
        self._plan()
        summed = self._whole_day() if number == WHOLE_DAY else self._hour(start_s(self._day) // 3600 + number)
        if summed.lost:
            raise Unavailable(f"{self._day}: a node that had some of the taps' sums has failed: ask again")
        own = [total for hour, total in self._totals if number in (hour % 24, WHOLE_DAY)]
        expected = sum(packets for packets, _ in own), sum(fingerprint for _, fingerprint in own) % 2**64
        if any(number in (hour % 24, WHOLE_DAY) for hour in self._old_hours):
            expected = expected[0], summed.page.summary.total(False)[1]  # Only its packets must agree.
        if not summed.page.summary.total(False) == summed.page.summary.total(True) == expected:
            raise InvariantError(
                f"{self._day}: the taps' captures don't add up to their receipts: "
                "run `hypersum verify --deep`"
            )
        return summed

    def _whole_day(self) -> Summed:
        hours = each(self.periods.__getitem__, self._hours, workers=len(self._hours))
        tiles = [tile for hour in hours for tile in hour.page.tiles]
        return self._add(tiles, [key for hour in hours for key in hour.samples])

    def _hour(self, epoch_hour: int) -> Summed:
        """A leaf has one copy, so the pieces of those that are gone are counted again."""
        leaves = {
            piece.stretch.share: [leaf for leaf in piece.leaves if leaf.epoch_hour == epoch_hour]
            for piece in self._pieces
            if epoch_hour in piece.stretch.hours
        }
        gone, recounted = [share for share, own in leaves.items() if not own], list[Summed]()
        while True:
            recounted += self._recount(gone, epoch_hour)
            kept = [leaf for own in leaves.values() for leaf in own]
            tiles = [TileEntry(FIRST, LAST, leaf.ref, leaf.cells) for leaf in kept]
            tiles += (tile for one in recounted for tile in one.page.tiles)
            samples = [*(leaf.samples for leaf in kept), *(one.samples for one in recounted)]
            summed = self._add(tiles, [key for own in samples for key in own])
            lost = set(summed.lost)
            if not (gone := [share for share, own in leaves.items() if lost & {leaf.ref for leaf in own}]):
                return summed
            leaves |= {share: [] for share in gone}

    def _recount(self, shares: Sequence[Share], epoch_hour: int) -> list[Summed]:
        outcome, missing = self._kept.retry(shares, Recount(epoch_hour))
        Found(outcome.selected, outcome.chosen, 0, outcome.captures, outcome.runs, missing).require_all()
        refs = [run.data for run in outcome.runs if isinstance(run.data, Ref)]
        sampled = self._site.run_all([AddRange([ref], FIRST, LAST) for ref in refs])
        if any(one.lost for one in sampled):
            raise Unavailable(f"{self._day}: a node that counted a piece again has failed: ask again")
        return sampled

    def _add(self, tiles: Sequence[TileEntry], samples: Sequence[bytes]) -> Summed:
        step = max(1, len(samples) * RANGE_CELLS // max(1, sum(tile.cells for tile in tiles)))
        ranges = pairwise([FIRST, *sorted(set(sorted(samples)[step::step])), LAST])
        jobs = [AddRange([tile.ref for tile in _overlapping(tiles, *ends)], *ends) for ends in ranges]
        parts = self._site.run_all(jobs)
        if lost := [ref for part in parts for ref in part.lost]:
            return Summed(lost=lost)
        page = Page(merge([p.page.summary for p in parts]), tuple(t for p in parts for t in p.page.tiles))
        return Summed(page, [key for part in parts for key in part.samples])


def _overlapping(tiles: Sequence[TileEntry], lo: bytes, hi: bytes) -> list[TileEntry]:
    return [tile for tile in tiles if tile.lo < hi and lo < tile.hi]


class _Day:
    """A day's tiles, which are made again when any is found to be gone."""

    def __init__(self, begin: Callable[[], _Sums], site: Here) -> None:
        self._begin, self._site, self._lock = begin, site, Lock()
        self._sums = begin()

    def use(self, number: int, action: Callable[[Page], T]) -> T:
        with suppress(*_GONE):
            return action((sums := self._sums).periods[number].page)
        with self._lock:
            if self._sums is sums:
                self._sums = self._begin()
        return action(self._sums.periods[number].page)

    def slice(self, number: int, first: TileEntry, lo: bytes, hi: bytes) -> bytes:
        """Read a tile as it was `first` made, from those that now have its keys."""

        def read(page: Page) -> bytes:
            if first in page.tiles:
                return self._site.slice(first.ref, lo, hi)
            ends = max(lo, first.lo), min(hi, first.hi)
            return encode(
                sum_tiles([self._site.slice(t.ref, *ends) for t in _overlapping(page.tiles, *ends)], *ends)
            )

        return self.use(number, read)


class OfTaps(Source):
    """A `Source` whose days have only these taps' packets."""

    def __init__(self, source: Source, taps: tuple[str, ...]) -> None:
        self._whole, self._taps = source.all_taps, taps
        self._pages: dict[bytes, bytes] = {}  # By digest.
        self._slicers: dict[Ref, Callable[[bytes, bytes], bytes]] = {}
        self._has_lost = False

    @property
    def all_taps(self) -> Source:
        return self._whole

    @cached
    def _site(self) -> Here:
        weakref.finalize(self, (site := open_site(self.all_taps)).close)
        return site

    def days(self) -> list[DayInfo]:
        return self.all_taps.days()

    def manifest(self, day: str, *, version: int | None = None, so_far: bool = False) -> Manifest:
        return self.narrowed(self.all_taps.manifest(day, version=version, so_far=so_far))

    def part(self, part: Part) -> bytes:
        return self.all_taps.part(part) if part.ref.blob else self._pages[part.digest]

    def slice(self, ref: Ref, lo: bytes, hi: bytes) -> bytes:
        return own(lo, hi) if (own := self._slicers.get(ref)) else self.all_taps.slice(ref, lo, hi)

    def perform(self, job: Job[T]) -> T:
        if not self._pages:  # Nothing has been counted again.
            return ask(self.all_taps, job)
        if self.all_taps.is_cluster and not self._has_lost:
            with suppress(*_GONE):
                return ask(self.all_taps, job, patient=False)
            self._has_lost = True  # Jobs name the first tiles, and only `slice` knows their stand-ins.
        return perform_here(self, job)

    def receipts(self, day: str) -> list[Receipt]:
        return self.all_taps.receipts(day)

    def capture(self, receipt: Receipt) -> BinaryIO:
        return self.all_taps.capture(receipt)

    def is_kept(self, day: str) -> bool:
        """Whether all these taps' captures of a day can still be read."""
        own = (
            receipt.segment for receipt in self.receipts(day) if receipt.hours and receipt.tap in self._taps
        )
        return all(segment.is_readable for segment in own)

    def narrowed(self, manifest: Manifest) -> Manifest:
        """Return a day with only these taps. If its table has them, its periods state only their packets."""
        own = with_taps(manifest, self._taps)
        hourly = map(sum, zip(*(seen.packets for seen in own.taps.values()), strict=True))
        packets = {hour: count for hour, count in enumerate(hourly) if count}
        packets |= {WHOLE_DAY: sum(packets.values())} if packets else {}
        periods: Mapping[int, Period] = {number: Period(count, None, 0) for number, count in packets.items()}
        return replace(
            own, periods=self._recounted(manifest, list(packets)) if lack_of(manifest, ["taps"]) else periods
        )

    def _recounted(self, manifest: Manifest, periods: Sequence[int]) -> Mapping[int, Period]:
        chosen = Selection((manifest.day,), taps=self._taps)
        kept = Kept(self.all_taps, self._site, chosen, {manifest.day: manifest})
        day = _Day(partial(_Sums, kept, manifest.day, periods[:-1]), self._site)

        def make(number: int) -> Period:
            page = day.use(number, lambda page: page)
            self._slicers.update({tile.ref: partial(day.slice, number, tile) for tile in page.tiles})
            data = records.encode(page)
            self._pages[digest := records.digest(data)] = data
            part = Part(Ref("", (), 0, len(data)), digest)
            return Period(page.summary.packets, page.summary.cells, page.summary.unaddressed, part)

        return _Periods(periods, make)
