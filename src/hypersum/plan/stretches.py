"""The rule for gaps: which of the stretches between a tap's files are too long for a pause of its link.

A gap is a stretch of 3 seconds or more with fewer files open than the tap has writers, in which a writer
would have seen over 20 packets. Traffic comes in bursts, so one that is too short to be a usual file needs
100 packets, or 1,000 if it is under a minute.

"Would have seen" goes by the slowest file around the stretch, so a quiet night has no gap. Only the
receipts' times and counts are used: no name, no number of a file, and no order of arrival.
journal/coverage.md has the rules that lost, and what this one can't see.
"""

from bisect import bisect_left
from collections import defaultdict
from collections.abc import Iterable, Sequence
from copy import copy
from itertools import groupby
from math import exp, log
from operator import attrgetter

from msgspec import Struct

from hypersum.periods import DAY_S
from hypersum.plan.manifest import Gap

MIN_GAP_S = 3
GAP_PACKETS = 20  # If the stretch is as long as half a usual file.
LONG_PAUSE_S, LONG_PAUSE_PACKETS = 60, 100
PAUSE_PACKETS = 1000
PACE_PACKETS = 30  # The time between packets is measured over so many.
EDGE_PACKETS = 5  # The time of so many, at each end of a gap, may be an ordinary wait for the next packet.
ALIKE = 10  # One writer's pace seldom changes by more than this factor from a file to the next.
GAPS_AN_HOUR = 20  # A tap's longest are kept, so that a link that keeps pausing can't fill a manifest.

Run = tuple[int, int, int]  # The seconds of a first and a last packet, from midnight, and how many there are.


class File(Struct, frozen=True, order=True, gc=False):
    """A file with all its appends. One that crosses midnight covers the day from there, or up to there."""

    first_s: int
    last_s: int
    packets: int
    hours: tuple[Run, ...]

    def joined(self, other: "File") -> "File":
        hours = {run[0] // 3600: run for run in self.hours}
        for first_s, last_s, packets in other.hours:
            own = hours.get(first_s // 3600, (first_s, last_s, 0))
            hours[first_s // 3600] = min(own[0], first_s), max(own[1], last_s), own[2] + packets
        times_s = min(self.first_s, other.first_s), max(self.last_s, other.last_s)
        return File(*times_s, self.packets + other.packets, tuple(sorted(hours.values())))


# Within a second, files end before others begin. One that begins in that second too can only end after.
ENDS, BEGINS, ENDS_AT_ONCE = range(3)
Edge = tuple[int, int, File]


def edges_of(beginning: Sequence[File], ending: Sequence[File]) -> tuple[list[Edge], list[File]]:
    """Return when these files begin and end, in order, and apart from that those that follow seamlessly.

    Such a one is busy, and begins within a second of another's end, which has no edge either. That is nearly
    every rotation. Times are whole seconds, so there may have been no pause at all.
    """
    edges, seamless = [], []
    ends = [file for file in ending if file.packets < PACE_PACKETS]
    busy = [file for file in reversed(ending) if file.packets >= PACE_PACKETS]
    for file in beginning:
        while busy and busy[-1].last_s < file.first_s - 1:
            ends.append(busy.pop())
        may_follow = file.packets >= PACE_PACKETS and file.first_s  # None precedes midnight.
        if may_follow and busy and busy[-1].last_s <= file.first_s and busy[-1] != file:
            seamless.append(file)
            busy.pop()
        else:
            edges.append((file.first_s, BEGINS, file))
    for file in ends + busy:
        edges.append((file.last_s, ENDS if file.first_s < file.last_s else ENDS_AT_ONCE, file))
    return sorted(edges), seamless


def mirrored(runs: Iterable[Run]) -> list[Run]:
    """Return the runs as they would be if time ran backwards from midnight, which is second 0 both ways."""
    return [(-last_s, -first_s, packets) for first_s, last_s, packets in runs]


def _pace(runs: Sequence[Run], from_s: int, packets: int, limit_s: int) -> tuple[float, int]:
    """Return the mean time between the next so many packets, and the beginning of the last run that it read.

    A run's packets count as evenly spread. If there are too few, it goes by the time up to `limit_s`.
    """
    passed = 0
    for at in range(bisect_left(runs, (from_s,)), len(runs)):
        first_s, last_s, count = runs[at]
        if passed + count >= packets:
            return (first_s + (packets - passed) / count * (last_s + 1 - first_s) - from_s) / packets, first_s
        passed += count
    return (limit_s - from_s) / max(passed, 1), limit_s


class Habits(Struct, frozen=True, gc=False):
    """What a tap's whole day says of it."""

    writers: int
    rotation_s: int  # How long its usual file lasts.

    def is_gap(self, length_s: float, spacing_s: float) -> bool:
        if length_s >= self.rotation_s / 2:
            packets = GAP_PACKETS
        else:
            packets = LONG_PAUSE_PACKETS if length_s >= LONG_PAUSE_S else PAUSE_PACKETS
        return length_s >= MIN_GAP_S and length_s > packets * spacing_s


class Pace(Struct, frozen=True):
    """The runs of all of a tap's files, in order, and the same `mirrored`."""

    runs: Sequence[Run] = ()
    backwards: Sequence[Run] = ()


class _Stretch(Struct, gc=False):
    """The time since one writer's file ended, while no file has taken its place."""

    start_s: int
    before_s: float  # The time between packets before it,
    spacing_s: float  # and that which it was last judged by.
    explained_s: float  # Up to when it may be only pauses between files.
    is_gap: bool = False
    files: int = 0  # Those that have begun in it,
    logs: float = 0  # for their spacings' geometric mean.

    def reach(self, at_s: int, spacing_s: float, habits: Habits) -> None:
        """Take in that a file begins, or with no spacing that the day ends.

        Slow writers' pauses between files can overlap for a whole night. So each file that begins
        explains the time of one of its packets.
        """
        if self.is_gap or at_s < self.start_s:
            return
        if spacing_s:
            self.files, self.logs = self.files + 1, self.logs + log(spacing_s)
        length_s = at_s - self.explained_s
        if length_s > GAP_PACKETS * spacing_s:  # Otherwise it can be no gap, which is nearly always so.
            self.spacing_s = max(self.before_s, exp(self.logs / self.files) if self.files else 0, spacing_s)
            self.is_gap = habits.is_gap(length_s, self.spacing_s)
        self.explained_s = self.explained_s + spacing_s if spacing_s < length_s else at_s


class Sweep(Struct):
    """What is known of a tap's gaps from its files' edges up to some moment."""

    habits: Habits
    lacking: list[_Stretch]  # One for each writer that has no file open.
    spare: int = 0  # Files that are open beyond one for each writer.
    found: tuple[tuple[_Stretch, int], ...] = ()  # Gaps and their ends. They nest where several files lack.
    read_s: int = -1  # The pace of runs that begin up to here has had a say.

    @classmethod
    def at_midnight(cls, habits: Habits) -> "Sweep":
        return cls(habits, [_Stretch(0, 0, 0, 0) for _ in range(habits.writers)])

    def after(self, edges: Sequence[Edge], seamless: Sequence[File], pace: Pace) -> "Sweep":
        """Return what is known after these too. This one stays as it is, so that a later round can go on."""
        if not edges and not self.lacking:
            return self
        sweep = Sweep(self.habits, list(map(copy, self.lacking)), self.spare, self.found, self.read_s)
        passing = list(reversed(seamless))
        for at_s, kind, file in edges:
            sweep._pass(passing, at_s, pace)
            if kind == BEGINS:
                sweep._begin(file, pace)
            elif sweep.spare:
                sweep.spare -= 1
            else:
                spacing_s = sweep._spacing_s(file, pace, end=True)
                sweep.lacking.append(_Stretch(at_s + 1, spacing_s, spacing_s, at_s + 1))
        sweep._pass(passing, DAY_S, pace)
        return sweep

    def gaps(self) -> tuple[Gap, ...]:
        """Return the day's, if no other file comes."""
        last = list(map(copy, self.lacking))
        for stretch in last:
            stretch.reach(DAY_S, 0, self.habits)
        found = *self.found, *((stretch, DAY_S) for stretch in last if stretch.is_gap)
        if not found:
            return ()
        # One that reaches into another hour is always kept, so every hour that has a gap still shows one.
        gaps = _merged(found, self.habits.writers)
        by_hours = groupby(gaps, lambda gap: (gap.start_s // 3600, (gap.end_s - 1) // 3600))
        longest = (sorted(own, key=attrgetter("length_s"))[-GAPS_AN_HOUR:] for _, own in by_hours)
        return tuple(sorted((gap for own in longest for gap in own), key=attrgetter("start_s")))

    def _pass(self, seamless: list[File], until_s: int, pace: Pace) -> None:
        """Take those that begin before then off the list's end. They fill no place, but they show a pace."""
        while seamless and seamless[-1].first_s < until_s:
            file = seamless.pop()
            if not all(stretch.is_gap for stretch in self.lacking):
                self._reach(file, pace)

    def _reach(self, file: File, pace: Pace) -> float:
        spacing_s = self._spacing_s(file, pace, end=False)
        for stretch in self.lacking:
            stretch.reach(file.first_s, spacing_s, self.habits)
        return spacing_s

    def _begin(self, file: File, pace: Pace) -> None:
        """Give it the place of the file that ended last, of those with a pace like its own if any."""
        if not self.lacking:
            self.spare += 1
            return
        own_s, place = self._reach(file, pace), -1
        for at in reversed(range(len(self.lacking))):
            if own_s / ALIKE < self.lacking[at].before_s < own_s * ALIKE:
                place = at
                break
        if (stretch := self.lacking.pop(place)).is_gap:
            self.found += ((stretch, file.first_s),)

    def _spacing_s(self, file: File, pace: Pace, *, end: bool) -> float:
        """Return the time between one writer's packets, near the beginning or the end of its file."""
        first_s, last_s = file.hours[0][0], file.hours[-1][1]
        own_s = (last_s + 1 - first_s) / file.packets
        if file.packets >= PACE_PACKETS and len(file.hours) == 1:
            return own_s
        from_s, limit_s = (-last_s, 1) if end else (first_s, DAY_S)
        if file.packets >= PACE_PACKETS:
            return _pace(mirrored(file.hours[::-1]) if end else file.hours, from_s, PACE_PACKETS, limit_s)[0]
        # So few packets say little, so the tap's neighbouring files are asked too. Those of busier writers
        # only show how long it was open, unless midnight has cut it short.
        writers = self.habits.writers
        if writers > 1 and 0 < file.first_s <= file.last_s < DAY_S - 1:
            own_s = max(own_s, self.habits.rotation_s / file.packets)
        spacing_s, read_s = _pace(
            pace.backwards if end else pace.runs, from_s, writers * PACE_PACKETS, limit_s
        )
        if not end:
            self.read_s = max(self.read_s, read_s)
        return max(own_s, writers * spacing_s)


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
