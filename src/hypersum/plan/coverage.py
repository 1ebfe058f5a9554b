"""The stretches of a day that a tap's files don't cover. A lost file must lie in one of them.

    A file covers the time from its first packet to its last. A tap has as many writers as it had files
    open at once for three hours, or for half the time that it had any. A gap is a stretch with fewer
    files open, in which a writer would have seen over 20 packets, and which lasts 3 seconds or more.
    Traffic comes in bursts, so one of under a minute and under half a usual file needs 1,000 packets.

"Would have seen" goes by the slowest file around the stretch, so a quiet night has no gap. Only the
receipts' times and counts are used: no name, no number of a file, and no order of arrival.
journal/coverage.md has the rules that lost, and what this one can't see.
"""

from bisect import bisect_left
from collections import Counter, defaultdict
from collections.abc import Iterable, Iterator, Mapping, Sequence
from dataclasses import dataclass, field
from functools import cached_property
from itertools import accumulate, groupby
from math import exp, log
from operator import attrgetter
from statistics import median

from msgspec import Struct

from hypersum.periods import DAY_S, day_of, start_s
from hypersum.plan.manifest import Gap
from hypersum.plan.receipt import Receipt

GAP_PACKETS = 20
MIN_GAP_S = 3
PAUSE_S, PAUSE_PACKETS = 60, 1000
PACE_PACKETS = 30  # The time between packets is measured over so many.
EDGE_PACKETS = 5  # The time of so many, at each end of a gap, may be an ordinary wait for the next packet.
ALIKE = 10  # One writer's pace seldom changes by more than this factor from a file to the next.
WRITERS_S = 3 * 3600  # More than a restart, or a clock that is set back by an hour, makes files overlap.
GAPS_AN_HOUR = (
    20  # A tap's longest are kept, so that a link which keeps falling silent can't fill a manifest.
)

Run = tuple[int, int, int]  # The seconds of a first and a last packet, from midnight, and how many there are.


class _File(Struct, frozen=True, gc=False):
    """A file with all its appends. One that crosses midnight covers the day from there, or up to there."""

    first_s: int
    last_s: int
    packets: int
    hours: tuple[Run, ...]

    def joined(self, other: "_File") -> "_File":
        hours = {run[0] // 3600: run for run in self.hours}
        for first_s, last_s, packets in other.hours:
            own = hours.get(first_s // 3600, (first_s, last_s, 0))
            hours[first_s // 3600] = min(own[0], first_s), max(own[1], last_s), own[2] + packets
        times_s = min(self.first_s, other.first_s), max(self.last_s, other.last_s)
        return _File(*times_s, self.packets + other.packets, tuple(sorted(hours.values())))


@dataclass(frozen=True)
class Coverage:
    """Some receipts' files and gaps, by tap. More receipts cost only a look at their own taps."""

    files: Mapping[str, Mapping[bytes, _File]] = field(default_factory=dict)  # By their first packets.
    gaps: Mapping[str, tuple[Gap, ...]] = field(default_factory=dict)  # Only of the taps that have some.

    def adding(self, day: str, receipts: Iterable[Receipt]) -> "Coverage":
        midnight = start_s(day)
        before, after = day_of(midnight // 3600 - 24), day_of(midnight // 3600 + 24)
        changed: dict[str, dict[bytes, _File]] = {}
        for receipt in receipts:
            if not receipt.hours:
                continue
            segment, days = receipt.segment, receipt.other_days
            if segment.parent:
                days += tuple(dict(segment.parent.days))
            hours = [(h.first_s - midnight, h.last_s - midnight, h.packets) for h in receipt.hours]
            hours.sort()
            times_s = 0 if before in days else hours[0][0], DAY_S - 1 if after in days else hours[-1][1]
            file = _File(*times_s, sum([run[2] for run in hours]), tuple(hours))
            if (own := changed.get(segment.tap)) is None:
                own = changed[segment.tap] = dict(self.files.get(segment.tap, {}))
            known = own.get(head := segment.head or segment.identity)
            own[head] = known.joined(file) if known else file
        gaps = {**self.gaps, **{tap: _gaps(list(own.values())) for tap, own in changed.items()}}
        return Coverage({**self.files, **changed}, {tap: gaps[tap] for tap in sorted(gaps) if gaps[tap]})


def _gaps(files: Sequence[_File]) -> tuple[Gap, ...]:
    edges, seamless = _edges(files)
    writers = _writers(edges)
    gaps = _merged(_stretches(edges, seamless, writers, _Spacing(files, writers)), writers)
    # One that reaches into another hour is always kept, so every hour that has a gap still shows one.
    by_hours = groupby(gaps, lambda gap: (gap.start_s // 3600, (gap.end_s - 1) // 3600))
    longest = (sorted(own, key=attrgetter("length_s"))[-GAPS_AN_HOUR:] for _, own in by_hours)
    return tuple(sorted((gap for own in longest for gap in own), key=attrgetter("start_s")))


# Within a second, files end before others begin. One that begins in that second too can only end after.
_ENDS, _BEGINS, _ENDS_AT_ONCE = range(3)
Edge = tuple[int, int, _File]


def _edges(files: Sequence[_File]) -> tuple[list[Edge], list[_File]]:
    """Return when files begin and end, in order, and apart from that the busy ones that follow seamlessly.

    Such a one begins within a second of another's end, which has no edge either. That is nearly every
    rotation. Times are whole seconds, so there may have been no pause at all.
    """
    seamless: list[_File] = []
    busy = [file for file in files if file.packets >= PACE_PACKETS]
    begins = [file for file in files if file.packets < PACE_PACKETS]
    ends, ending, at = begins.copy(), sorted(busy, key=attrgetter("last_s", "first_s")), 0
    for file in sorted(busy, key=attrgetter("first_s", "last_s")):
        while (ended := ending[at]).last_s < file.first_s - 1:
            ends.append(ended)
            at += 1
        if ended.last_s <= file.first_s and ended is not file and file.first_s:  # None precedes midnight.
            seamless.append(file)
            at += 1
        else:
            begins.append(file)
    edges = [(file.first_s, _BEGINS, file) for file in begins]
    for file in *ends, *ending[at:]:
        edges.append((file.last_s, _ENDS if file.first_s < file.last_s else _ENDS_AT_ONCE, file))
    return sorted(edges, key=lambda edge: (edge[0], edge[1], edge[2].hours)), seamless


def _writers(edges: Iterable[Edge]) -> int:
    seconds, files, since_s = Counter[int](), 0, 0  # For how long each number of files was open.
    for at_s, kind, _ in edges:
        seconds[files] += at_s - since_s
        files, since_s = files + (1 if kind == _BEGINS else -1), at_s
    del seconds[0]
    needed_s = min(WRITERS_S, seconds.total() / 2)
    for files in sorted(seconds, reverse=True):
        if seconds[files] and (needed_s := needed_s - seconds[files]) <= 0:
            return files
    return 1


class _Pace:
    """How long the packets after some moment took to come. Those of a run count as evenly spread."""

    def __init__(self, runs: Iterable[Run], *, backwards: bool) -> None:
        self._sign, self._limit_s = (-1, 1) if backwards else (1, DAY_S)
        self._runs = sorted([(-last, -first, n) for first, last, n in runs] if backwards else runs)
        self._before = [0, *accumulate(run[2] for run in self._runs)]

    def spacing_s(self, from_s: int, packets: int) -> float:
        """Return the mean time between the next so many, or between those that the day has left."""
        from_s *= self._sign
        passed = self._before[bisect_left(self._runs, (from_s,))]
        if (at := bisect_left(self._before, passed + packets) - 1) == len(self._runs):
            return (self._limit_s - from_s) / max(self._before[-1] - passed, 1)
        first_s, last_s, count = self._runs[at]
        share = (passed + packets - self._before[at]) / count
        return (first_s + share * (last_s + 1 - first_s) - from_s) / packets


class _Spacing:
    """The time between one writer's packets, near the beginning or the end of one of its files."""

    def __init__(self, files: Sequence[_File], writers: int) -> None:
        self._files, self._writers = files, writers

    @cached_property
    def _of_tap(self) -> list[_Pace]:
        runs = [run for file in self._files for run in file.hours]
        return [_Pace(runs, backwards=backwards) for backwards in (False, True)]

    @cached_property
    def _rotation_s(self) -> float:
        return median(file.last_s - file.first_s for file in self._files)

    def is_gap(self, length_s: float, spacing_s: float) -> bool:
        if length_s < MIN_GAP_S or length_s <= GAP_PACKETS * spacing_s:
            return False
        return length_s >= min(PAUSE_S, self._rotation_s / 2, PAUSE_PACKETS * spacing_s)

    def near(self, file: _File, *, end: bool) -> float:
        first_s, last_s = file.hours[0][0], file.hours[-1][1]
        from_s = last_s if end else first_s
        if file.packets >= PACE_PACKETS and len(file.hours) > 1:
            return _Pace(file.hours, backwards=end).spacing_s(from_s, PACE_PACKETS)
        own_s = (last_s + 1 - first_s) / file.packets
        if file.packets >= PACE_PACKETS:
            return own_s
        # So few packets say little, so the tap's neighbouring files are asked too. Those of busier writers
        # only show how long it was open, unless midnight has cut it short.
        if self._writers > 1 and 0 < file.first_s <= file.last_s < DAY_S - 1:
            own_s = max(own_s, self._rotation_s / file.packets)
        return max(own_s, self._writers * self._of_tap[end].spacing_s(from_s, self._writers * PACE_PACKETS))


class _Stretch:
    """The time since one writer's file ended, while no file has taken its place."""

    def __init__(self, start_s: int, spacing_s: float) -> None:
        self.start_s, self.is_gap = start_s, False
        self.spacing_s = self.before_s = spacing_s  # That which it was last judged by, and that before it.
        self._explained_s: float = start_s  # Up to when it may be only pauses between files.
        self._files, self._logs = 0, 0.0  # Those that have begun in it, for their spacings' geometric mean.

    def reach(self, at_s: int, spacing_s: float, spacing: _Spacing) -> None:
        """Take in that a file begins, or with no spacing that the day ends.

        Slow writers' pauses between files can overlap for a whole night. So each file that begins
        explains the time of one of its packets.
        """
        if self.is_gap or at_s < self.start_s:
            return
        if spacing_s:
            self._files, self._logs = self._files + 1, self._logs + log(spacing_s)
        self.spacing_s = max(self.before_s, exp(self._logs / self._files) if self._files else 0, spacing_s)
        self.is_gap = spacing.is_gap(at_s - self._explained_s, self.spacing_s)
        self._explained_s = min(self._explained_s + spacing_s, at_s)


def _stretches(
    edges: Iterable[Edge], seamless: Sequence[_File], writers: int, spacing: _Spacing
) -> Iterator[tuple[_Stretch, int]]:
    """Yield each stretch that is a gap, with its end. They lie within each other where several files lack."""
    lacking, spare, passed = [_Stretch(0, 0) for _ in range(writers)], 0, 0

    def begin(file: _File) -> float:
        spacing_s = spacing.near(file, end=False)
        for stretch in lacking:
            stretch.reach(file.first_s, spacing_s, spacing)
        return spacing_s

    def pass_until(at_s: int) -> None:
        nonlocal passed
        start, passed = passed, bisect_left(seamless, at_s, passed, key=attrgetter("first_s"))
        for file in seamless[start:passed] if lacking else ():
            if all(stretch.is_gap for stretch in lacking):
                break
            begin(file)

    for at_s, kind, file in edges:
        pass_until(at_s)
        if kind != _BEGINS:
            if spare:
                spare -= 1
            else:
                lacking.append(_Stretch(at_s + 1, spacing.near(file, end=True)))
        elif lacking:
            # It takes the place of the file that ended last, of those with a pace like its own if any.
            own_s = begin(file)
            alike = [one for one in lacking if own_s / ALIKE < one.before_s < own_s * ALIKE]
            lacking.remove(stretch := (alike or lacking)[-1])
            if stretch.is_gap:
                yield stretch, at_s
        else:
            spare += 1
    pass_until(DAY_S)
    for stretch in lacking:
        stretch.reach(DAY_S, 0, spacing)
        if stretch.is_gap:
            yield stretch, DAY_S


def _merged(stretches: Iterable[tuple[_Stretch, int]], writers: int) -> list[Gap]:
    """Join the stretches that meet, and count the most files that each of the results lacks at once."""
    changes: dict[int, list[tuple[int, float]]] = defaultdict(list)
    for stretch, end_s in stretches:
        changes[stretch.start_s].append((1, stretch.spacing_s))
        changes[end_s].append((-1, stretch.spacing_s))
    gaps, lacking, most, first_s, slowest_s = [], 0, 0, 0, 0.0
    for at_s, own in sorted(changes.items()):
        if not lacking:
            first_s, most, slowest_s = at_s, 0, 0
        lacking += sum(change for change, _ in own)
        most, slowest_s = max(most, lacking), max(slowest_s, *(spacing_s for _, spacing_s in own))
        if not lacking:
            edge_s = min(int(EDGE_PACKETS * slowest_s), (at_s - first_s) // 4)
            gaps.append(Gap(first_s, at_s, most, writers, edge_s))
    return gaps
