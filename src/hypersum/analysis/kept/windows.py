"""The nine quantities of every N consecutive addressed packets of a tap. See `shapes` for how."""

from collections import defaultdict
from collections.abc import Iterable, Iterator, Sequence
from contextlib import closing
from itertools import accumulate

from msgspec import Struct
from msgspec.structs import asdict

from hypersum.analysis.kept import shapes
from hypersum.analysis.kept.conditions import as_list, second_text
from hypersum.analysis.kept.jobs import Run
from hypersum.analysis.kept.keys import KeepKeys, Marks
from hypersum.analysis.kept.merging import SortSlice, in_time_order
from hypersum.analysis.kept.reading import Reading, twice_if_need_be
from hypersum.analysis.kept.resuming import resumed
from hypersum.analysis.kept.shapes import Measure, Row
from hypersum.analysis.kept.spans import Keys, MeasureSpan
from hypersum.analysis.query.distributions import Distribution
from hypersum.analysis.query.stats import Stats
from hypersum.analysis.reader.view import View
from hypersum.capture.threads import ahead
from hypersum.errors import HypersumError, InvariantError
from hypersum.plan import records

MAX_WINDOWS = 1_000_000  # Every size from 2^17 up gives 920,000 for a day of 60 billion packets.
MAX_SIZE = 2**32  # Which is a sum of 2,048 blocks of IPv4.
SPAN_BLOCKS = 32  # The least that a team gets at once, if the tap has so many.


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


def parse_sizes(items: Iterable[str | int] | str | int) -> list[int]:
    """Read `131072`, `2^17`, `1e5`, or `2^17..2^27` for every doubling, with commas between."""
    sizes: set[int] = set()
    for word in ",".join(map(str, as_list(items))).split(","):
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
    measure, by = Measure(degrees, view.selection.min_packets), view.selection.filter

    def work() -> list[tuple[int, str, int, Run]]:
        """Return the size, the tap, the first index and the rows of each run of windows."""
        if by.keeps_unaddressed and not by.exclude:
            _require_few(reading.packets(), sizes)
        (found := reading.read(KeepKeys(view.selection.rollup))).require_all()
        _require_few(sum(Marks.of(run).packets for run in found.runs), sizes)
        spans = [
            (tap, *span)
            for tap, runs in _in_order(reading, found.runs).items()
            for span in _spans(Keys([(run, 0, run.marks[0]) for run in runs]), sizes, measure)
        ]
        spans.sort(key=lambda span: -span[2].packets)  # The longest jobs start first.
        measured = reading.site.lead_all([job for _, _, job in spans])
        return [
            (size, tap, start // size + before, run)
            for (tap, start, job), own in zip(spans, measured, strict=True)
            for size, runs in zip(job.sizes, own, strict=True)
            for run, before in zip(runs, accumulate((run.marks[0] for run in runs), initial=0), strict=False)
        ]

    def fetch(found: list[tuple[int, str, int, Run]]) -> Iterator[list[Window]]:
        found.sort(key=lambda rows: rows[:3])
        with closing(ahead((run.read(reading.site) for *_, run in found), depth=4)) as fetched:
            for (size, tap, first, _), data in zip(found, fetched, strict=True):
                for index, row in enumerate(records.decode(data, list[Row]), first):
                    stats, seconds = Stats(*row.measured.stats), (second_text(s) + "Z" for s in row.seconds)
                    if stats.n_packets != size and measure.min_packets <= 1:
                        raise InvariantError(f"{tap}: a window of {size:,} packets has {stats.n_packets:,}")
                    yield [Window(tap, size, index, next(seconds), next(seconds), stats, row.measured.laws)]

    with Reading(view) as reading:
        for batch in resumed(twice_if_need_be(work), lambda: twice_if_need_be(work), fetch):
            yield from batch


def _in_order(reading: Reading, runs: Sequence[Run]) -> dict[str, list[Run]]:
    """Return each tap's keys in order of time, in runs that are marked with their number of packets."""
    by_capture, files = defaultdict[int, list[Run]](list), defaultdict[str, list[list[Run]]](list)
    for run in sorted(runs, key=lambda run: Marks.of(run).place):
        by_capture[Marks.of(run).capture].append(run)
    for file in reading.files(by_capture):
        files[file[0].tap].append([run for capture in file for run in by_capture[capture.number]])
    steps = {tap: list(in_time_order(own)) for tap, own in files.items()}
    jobs = [step for own in steps.values() for step in own if isinstance(step, SortSlice)]
    merged = iter(reading.site.run_all(jobs))
    return {
        tap: [run for step in own for run in ([step] if isinstance(step, Run) else next(merged))]
        for tap, own in steps.items()
    }


def _spans(keys: Keys, sizes: Sequence[int], measure: Measure) -> Iterator[tuple[int, MeasureSpan]]:
    """Cut a tap's packets where windows of all a chain's sizes end. Yield each span's start and job."""
    for chain in _chains([size for size in sizes if size <= keys.packets]):
        least = SPAN_BLOCKS * shapes.block_packets(chain[0])
        step, total = least - least % -chain[-1], keys.packets - keys.packets % chain[0]
        for start in range(0, total, step):
            end = min(start + step, total)
            own = tuple(size for size in chain if size <= end - start)
            parts = keys.between(start, end)
            block = shapes.block_packets(own[0], (run for run, _, _ in parts))
            yield start, MeasureSpan({"": 1}, parts, own, measure, block)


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
