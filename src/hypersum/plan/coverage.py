"""The stretches of a day that a tap's files don't cover. A lost file must lie in one of them.

A file covers the time from its first packet to its last, without those of `strays.py`. A tap has as many
writers as it had files open at once for three hours, or for half the time that it had any. `stretches.py`
judges the times with fewer.

A tap's day is gone through in steps, and what was known after each is kept. New receipts repeat only the
steps that they can change, so a round's work follows its own receipts, and their order changes no result.
"""

from bisect import bisect_left, insort
from collections import defaultdict
from collections.abc import Collection, Iterable, Mapping, Sequence
from dataclasses import dataclass, field
from operator import attrgetter, itemgetter
from typing import TypeVar

from msgspec import Struct

from hypersum.capture.census import SHARED_START
from hypersum.capture.holes import within
from hypersum.capture.sample import HOUR_US
from hypersum.periods import DAY_S, start_s
from hypersum.plan.file_runs import real_days
from hypersum.plan.manifest import Gap
from hypersum.plan.receipt import Common, Parent, Receipt, Segment
from hypersum.plan.strays import BURST, ELSEWHERE, SMALLER, number_of, numbers_of
from hypersum.plan.stretches import BEGINS, Edge, File, Habits, Pace, Run, Sweep, edges_of, mirrored

WRITERS_S = 3 * 3600  # More than a restart, or a clock that is set back by an hour, makes files overlap.
STEP_S = 600
ROTATION_BITS = 4  # The usual file's length is rounded down to so many, since a change repeats every step.

Part = tuple[int, Common]  # The end of a hole, and a file that has some of its packets.
Sortable = TypeVar("Sortable", int, Run, File, tuple[int, File])


class _Step(Struct, frozen=True, gc=False):
    """The files that begin or end in `STEP_S` seconds, and how many were open from midnight until then."""

    until_s: int
    edges: Sequence[Edge] = ()
    seamless: Sequence[File] = ()
    open_files: int = 0
    since_s: int = 0  # When that number last changed.
    seconds: Mapping[int, int] = {}  # For how long each number of files had been open by then.

    def then(self, until_s: int, edges: Sequence[Edge], seamless: Sequence[File]) -> "_Step":
        files, since_s, seconds = self.open_files, self.since_s, self.seconds
        if edges:
            seconds = dict(seconds)
            for at_s, kind, _ in edges:
                seconds[files] = seconds.get(files, 0) + at_s - since_s
                files, since_s = files + (1 if kind == BEGINS else -1), at_s
        return _Step(until_s, edges, seamless, files, since_s, seconds)

    def writers(self) -> int:
        seconds = {files: time_s for files, time_s in self.seconds.items() if files > 0 and time_s}
        needed_s = min(WRITERS_S, sum(seconds.values()) / 2)
        for files in sorted(seconds, reverse=True):
            if (needed_s := needed_s - seconds[files]) <= 0:
                return files
        return 1


class _Tap(Struct, frozen=True):
    """One tap's files, in the orders that are needed, and what each step has made of them."""

    files: Mapping[bytes, File] = {}  # By what `_file_of` calls them.
    beginning: Sequence[File] = ()
    ending: Sequence[tuple[int, File]] = ()  # By the second after their last, when the next one is due.
    lengths_s: Sequence[int] = ()
    pace: Pace = Pace()
    steps: Sequence[_Step] = (_Step(0),)  # Midnight, and then those in which a file begins or ends.
    sweeps: Sequence[Sweep] = ()  # One for each step.

    def adding(self, arrived: Iterable[tuple[bytes, File]], gone: Collection[bytes] = ()) -> "_Tap":
        """The files that are `gone` arrive again, as parts of others."""
        changed: dict[bytes, File] = {}
        for head, file in arrived:
            known = changed.get(head) or self.files.get(head)
            changed[head] = known.joined(file) if known else file
        both = [self.files[head] for head in (*changed, *gone) if head in self.files], list(changed.values())
        runs = [[run for file in files for run in file.hours] for files in both]
        beginning = _replaced(self.beginning, *both)
        ending = _replaced(self.ending, *([(file.last_s + 1, file) for file in files] for files in both))
        lengths_s = _replaced(self.lengths_s, *([f.last_s - f.first_s for f in files] for files in both))
        pace = Pace(_replaced(self.pace.runs, *runs), _replaced(self.pace.backwards, *map(mirrored, runs)))

        from_s = min(file.first_s for file in changed.values())
        steps = list(self.steps[: bisect_left(self.steps, from_s + 1, key=attrgetter("until_s"))])
        kept = min(len(steps), bisect_left(self.sweeps, from_s, key=attrgetter("read_s")))
        _step_on(steps, beginning, ending)
        habits = Habits(steps[-1].writers(), _rounded(lengths_s[len(lengths_s) // 2]))
        goes_on = kept and self.sweeps[0].habits == habits
        sweeps = list(self.sweeps[:kept]) if goes_on else [Sweep.at_midnight(habits)]
        for step in steps[len(sweeps) :]:
            sweeps.append(sweeps[-1].after(step.edges, step.seamless, pace))
        named = {**self.files, **changed}
        for head in gone:
            del named[head]
        return _Tap(named, beginning, ending, lengths_s, pace, steps, sweeps)


def _replaced(
    ordered: Sequence[Sortable], old: Sequence[Sortable], new: Sequence[Sortable]
) -> list[Sortable]:
    """Return a copy of a sorted list without `old` and with `new`, having compared as few as can be."""
    if not ordered:
        return sorted(new)
    result = list(ordered)
    for item in old:
        del result[bisect_left(result, item)]
    for item in new:
        insort(result, item)
    return result


def _step_on(steps: list[_Step], beginning: Sequence[File], ending: Sequence[tuple[int, File]]) -> None:
    """Append the steps that follow the last one."""
    begins, ends = defaultdict[int, list[File]](list), defaultdict[int, list[File]](list)
    for file in beginning[bisect_left(beginning, steps[-1].until_s, key=attrgetter("first_s")) :]:
        begins[file.first_s // STEP_S].append(file)
    for due_s, file in ending[bisect_left(ending, steps[-1].until_s, key=itemgetter(0)) :]:
        ends[due_s // STEP_S].append(file)
    for number in sorted({*begins, *ends}):
        steps.append(steps[-1].then((number + 1) * STEP_S, *edges_of(begins[number], ends[number])))


def _rounded(length_s: int) -> int:
    dropped = max(0, length_s.bit_length() - ROTATION_BITS)
    return length_s >> dropped << dropped


def _file_of(receipt: Receipt, grown: dict[bytes, bytes]) -> bytes:
    """Name a file by its `start`, since all may begin with one filler, or else by its first packet and time.

    One that was taken while it was too short for a `start` keeps its name, which `grown` notes.
    """
    segment = receipt.segment
    if segment.old or segment.parent or (segment.start and not 0 < receipt.first <= SHARED_START):
        return grown.get(segment.file, segment.file)
    first_s = min(hour.first_s for hour in segment.census.hours if hour.epoch_hour not in receipt.strays)
    name = b"%b@%d" % (segment.head, first_s)
    known_as = segment.start or segment.key.encode()
    return name if _whole(name, grown) == known_as else grown.setdefault(known_as, name)


def _goes_on_from(parent: Parent, day: int) -> bool:
    """Whether an append is the first to take its file from that day into the next. Strays take it nowhere."""
    both = day, day + 1
    days = real_days(parent.runs, both) if parent.runs else numbers_of((*dict(parent.days),))
    return days.intersection(both) == {day}


def _doubted_days(receipt: Receipt, before: int, after: int) -> set[int]:
    """Return the days next to its own from which strays may part its file, unless its sample rules that out.

    Releases before 0.8.0 didn't note strays. If the file does cross there, its packets reach midnight anyway.
    """
    own = receipt.segment
    if own.separate is not None or own.parent or not receipt.other_days:
        return set()
    if SMALLER * min(sizes := (own.elsewhere, own.end - own.elsewhere)) > max(sizes):
        return set()
    days = {before, after}.intersection(numbers_of(receipt.other_days))
    if sample := own.census.sample:
        days -= {before} if sample.first_us // HOUR_US == 24 * before + 23 else set()
        days -= {after} if sample.last_us // HOUR_US == 24 * after else set()
    return days


def _is_a_few_of_many(segment: Segment) -> bool:
    return segment.end - segment.elsewhere < min(BURST, segment.elsewhere)


def _whole(name: bytes, grown: Mapping[bytes, bytes]) -> bytes:
    """Return the name of the file that this one has become a part of, or its own."""
    while name in grown:
        name = grown[name]
    return name


def _parts_inside(segment: Segment, last_parts: dict[bytes, tuple[Part, ...]]) -> list[Common]:
    """Return what it shares with the files that have packets from its middle.

    They are one file with it. Otherwise they would pass for a second writer, and it for a quiet one.
    Those at its end wait in `last_parts`, since a longer copy or an append isn't compared with them again.
    """
    parts = list(last_parts.pop(segment.sure_file, ())) if last_parts else []
    for lo, hi in (hole for hole in segment.holes if hole[0]):
        parts += ((hi, common) for common in segment.commons if within(common.ours, lo, hi))
    if not parts:
        return []
    end = segment.end + bool(segment.parent)
    if waiting := tuple(part for part in parts if part[0] >= end):
        last_parts[segment.sure_file] = waiting
    return [common for hi, common in parts if hi < end]


@dataclass(frozen=True)
class Coverage:
    """Some receipts' files and gaps, by tap."""

    taps: Mapping[str, _Tap] = field(default_factory=dict)
    gaps: Mapping[str, tuple[Gap, ...]] = field(default_factory=dict)  # Only of the taps that have some.
    grown: Mapping[bytes, bytes] = field(default_factory=dict)  # See `_file_of` and `_whole`.
    last_parts: Mapping[bytes, tuple[Part, ...]] = field(default_factory=dict)  # See `_parts_inside`.

    def adding(self, day: str, receipts: Iterable[Receipt]) -> "Coverage":
        midnight = start_s(day)
        before, after = number_of(day) - 1, number_of(day) + 1
        arrived: dict[str, list[tuple[bytes, File]]] = defaultdict(list)
        grown, gone = dict(self.grown), defaultdict[str, list[bytes]](list)
        unheard = dict[str, tuple[Gap, ...]]()  # The taps that have only strays, unless a file follows.
        last_parts = dict(self.last_parts)
        for receipt in receipts:
            inside = _parts_inside(segment := receipt.segment, last_parts)
            doubted = _doubted_days(receipt, before, after)
            if not (main := receipt.covered_hours) or (doubted and _is_a_few_of_many(segment)):
                if receipt.hours and receipt.segment.tap not in self.taps:
                    unheard[receipt.segment.tap] = (Gap(0, DAY_S, 1, 1),)
                continue
            days = () if ELSEWHERE in receipt.strays else segment.strays.real(receipt.other_days)
            others, name = set(map(number_of, days)), _whole(_file_of(receipt, grown), grown)
            others -= doubted
            if segment.parent and _goes_on_from(segment.parent, before):
                others.add(before)
            if segment.holes:  # At a midnight in a hole, the other file is open.
                own = [hour for hour in segment.census.hours if hour.epoch_hour not in receipt.strays]
                others -= {before} if own[0].first_s < main[0].first_s else set()
                others -= {after} if own[-1].last_s > main[-1].last_s else set()
            hours = sorted([(h.first_s - midnight, h.last_s - midnight, h.packets) for h in main])
            times_s = 0 if before in others else hours[0][0], DAY_S - 1 if after in others else hours[-1][1]
            arrived[tap := segment.tap].append(
                (name, File(*times_s, sum([run[2] for run in hours]), tuple(hours)))
            )
            for part in {_whole(grown.get(one.other.encode(), one.file), grown) for one in inside} - {name}:
                grown[part] = name
                if tap in self.taps and part in self.taps[tap].files:
                    gone[tap].append(part)
                    arrived[tap].append((name, self.taps[tap].files[part]))
        changed = {
            tap: self.taps.get(tap, _Tap()).adding(
                [(_whole(name, grown), file) for name, file in files], gone[tap]
            )
            for tap, files in arrived.items()
        }
        gaps = {**self.gaps, **unheard, **{tap: own.sweeps[-1].gaps() for tap, own in changed.items()}}
        gaps = {tap: gaps[tap] for tap in sorted(gaps) if gaps[tap]}
        return Coverage({**self.taps, **changed}, gaps, grown, last_parts)
