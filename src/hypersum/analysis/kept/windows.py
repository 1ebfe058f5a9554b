"""The nine quantities of every N consecutive addressed packets of a tap. See `shapes` for how."""

from bisect import bisect_right
from collections.abc import Iterable, Iterator, Sequence
from itertools import accumulate, groupby
from typing import NamedTuple

from msgspec import Struct
from msgspec.structs import asdict

from hypersum.analysis.kept import shapes
from hypersum.analysis.kept.conditions import Conditions, second_text
from hypersum.analysis.kept.jobs import Run
from hypersum.analysis.kept.reading import start, twice_if_need_be
from hypersum.analysis.kept.shapes import AddBlock, AddTiles, Block, KeepKeys, Measure, Shape
from hypersum.analysis.kept.sites import Here
from hypersum.analysis.query.distributions import NAMES, Distribution, fitted
from hypersum.analysis.query.stats import Stats
from hypersum.analysis.view import View
from hypersum.errors import HypersumError, InvariantError
from hypersum.plan.receipt import Ref

MAX_WINDOWS = 500_000  # The reader holds about a kilobyte for each.
MAX_SIZE = 2**32  # Which is a sum of 2,048 blocks.
RANGE_SAMPLES = 128  # A job fetches 8 million words of keys at once, which take about 30 MB.


class Window(Struct, frozen=True):
    tap: str
    window: int  # Its size.
    index: int  # Among the tap's windows of that size.
    first: str  # The seconds of its first and last packets.
    last: str
    stats: Stats
    degrees: dict[str, Distribution]

    def as_json(self) -> dict[str, object]:
        place = {name: value for name, value in asdict(self).items() if name not in ("stats", "degrees")}
        return place | asdict(self.stats) | ({"degrees": self.degrees} if self.degrees else {})


class _Found(NamedTuple):
    size: int
    tap: str
    at: int
    seconds: tuple[int, int]
    shape: Shape


def parse_sizes(items: Iterable[str | int] | str | int) -> list[int]:
    """Read `131072`, `2^17`, `1e5`, or `2^17..2^27` for every doubling, with commas between."""
    sizes: set[int] = set()
    for word in ",".join(map(str, [items] if isinstance(items, str | int) else items)).split(","):
        least, _, most = word.partition("..")
        first, last = _parse_size(least), _parse_size(most or least)
        if first > last:
            raise HypersumError(f"--window {word!r}: put the smaller size first")
        sizes.update(first << n for n in range((last // first).bit_length()))
    return sorted(sizes)


def _parse_size(text: str) -> int:
    base, _, power = text.replace("**", "^").partition("^")
    try:
        size = float(base) ** int(power or 1)
    except (ValueError, ArithmeticError):
        size = 0.0
    if not (1 <= size <= MAX_SIZE and size.is_integer()):
        raise HypersumError(f"--window {text!r}: give 1 to 2^32 packets, as in 100000, 2^17 or 2^17..2^27")
    return int(size)


def windows(view: View, sizes: Sequence[int], *, degrees: bool = False) -> Iterator[Window]:
    """Yield them by size, tap and time. Raises NotFound if a capture that matters is gone."""
    reading, site = start(view, Conditions())
    measure = Measure(degrees, view.selection.min_packets)

    def work() -> list[_Found]:
        if view.selection.filter.keeps_unaddressed and not view.selection.filter.exclude:
            _require_few(reading.packets(), sizes)
        (found := reading.check(view, reading.read(site, KeepKeys(view.selection.rollup)))).require_all()
        _require_few(sum(run.marks[2] for run in found.runs), sizes)
        in_order = sorted(found.runs, key=lambda run: run.marks)
        taps = {
            t: list(own) for t, own in groupby(in_order, lambda r: reading.captures[r.marks[0]].receipt.tap)
        }
        return [one for chain in _chains(sizes) for one in _measure(site, taps, chain, measure)]

    with site:
        found = twice_if_need_be(work)
    for size, tap, index, seconds, shape in sorted(found, key=lambda one: one[:3]):
        if shape.packets != size and measure.min_packets <= 1:
            raise InvariantError(f"{tap}: a window of {size:,} packets adds up to {shape.packets:,}")
        laws = dict(zip(NAMES, map(fitted, shape.histograms), strict=True)) if degrees else {}
        first, last = (second_text(second) + "Z" for second in seconds)
        yield Window(tap, size, index, first, last, shape.stats, laws)


def _require_few(packets: int, sizes: Sequence[int]) -> None:
    if (count := sum(packets // size for size in sizes)) > MAX_WINDOWS:
        raise HypersumError(
            f"{count:,} windows are over the limit of {MAX_WINDOWS:,}: use larger ones, or select less"
        )


def _chains(sizes: Sequence[int]) -> list[list[int]]:
    """Share out the sizes so that, within a chain, each divides the next."""
    chains: list[list[int]] = []
    for size in sizes:
        if chain := next((chain for chain in chains if size % chain[-1] == 0), None):
            chain.append(size)
        else:
            chains.append([size])
    return chains


def _measure(site: Here, taps: dict[str, list[Run]], sizes: list[int], measure: Measure) -> Iterator[_Found]:
    most = min(shapes.BLOCK_PACKETS, sizes[0] * shapes.BLOCK_WINDOWS)
    small, large = [size for size in sizes if size <= most], [size for size in sizes if size > most]
    step = most - most % small[-1] if small else most
    places, jobs = list[tuple[str, int]](), list[AddBlock]()
    for tap, runs in taps.items():
        starts = list(accumulate((run.marks[2] for run in runs), initial=0))
        total, at = starts[-1] - starts[-1] % sizes[0], 0
        while at < total:
            edge = at - at % large[0] + large[0] if large else total  # No block lies in two large windows.
            end = min(at + step, edge, total)
            overlapping = range(bisect_right(starts, at) - 1, bisect_right(starts, end - 1))
            parts = (
                (runs[n], max(at - starts[n], 0), min(end, starts[n + 1]) - starts[n]) for n in overlapping
            )
            jobs.append(AddBlock(tuple(parts), tuple(small), measure, keep=bool(large) and edge <= total))
            places.append((tap, at))
            at = end
    blocks = list(zip(places, site.run_all(jobs), strict=True))
    for (tap, at), block in blocks:
        for size, own in zip(small, block.shapes, strict=True):
            for n, shape in enumerate(own):
                span = size // small[0]
                seconds = block.seconds[n * span][0], block.seconds[(n + 1) * span - 1][1]
                yield _Found(size, tap, at // size + n, seconds, shape)

    sums: dict[tuple[int, str, int], list[Block]] = {}
    totals = {tap: sum(run.marks[2] for run in runs) for tap, runs in taps.items()}
    for size in reversed(large):  # The longest jobs start first.
        for (tap, at), block in blocks:
            if at // size < totals[tap] // size:
                sums.setdefault((size, tap, at // size), []).append(block)
    halves = iter(site.run_all([_sum(own, by, measure) for own in sums.values() for by in (False, True)]))
    for place, members in sums.items():
        yield _Found(
            *place, (members[0].seconds[0][0], members[-1].seconds[-1][1]), next(halves) + next(halves)
        )


def _sum(blocks: Sequence[Block], by_destination: bool, measure: Measure) -> AddTiles:
    cuts = sorted(key for block in blocks for key in block.samples)[RANGE_SAMPLES::RANGE_SAMPLES]
    return AddTiles(
        tuple(run.data for block in blocks for run in block.runs if isinstance(run.data, Ref)),
        by_destination,
        tuple(cuts),
        measure,
    )
