"""The stretches of a day that a tap's files don't cover, and those that several of them do.

A lost file must lie in one of the first. A file covers the time of its track (`tracks.py`). For gaps, a tap
has as many writers as it had files open at once for three hours, or for half the time that it had any.
`stretches.py` judges the times with fewer files, and `crowds.py` finds those with several.

A tap's day is gone through in steps, and what was known after each is kept. New receipts repeat only the
steps that they can change, so a round's work follows its own receipts, and their order changes no result.
"""

from bisect import bisect_left, insort
from collections import ChainMap, defaultdict
from collections.abc import Container, Hashable, Iterable, Mapping, Sequence
from dataclasses import dataclass, field
from operator import attrgetter, itemgetter
from typing import TypeVar

from msgspec import Struct

from hypersum.capture.census import SHARED_START, Span
from hypersum.capture.holes import within
from hypersum.periods import DAY_S, start_s
from hypersum.plan.crowds import Crowding
from hypersum.plan.drops import Remarks
from hypersum.plan.manifest import Crowd, Gap
from hypersum.plan.receipt import VOID, Common, Receipt, Segment
from hypersum.plan.strays import number_of
from hypersum.plan.stretches import BEGINS, Edge, File, Habits, Pace, Run, Sweep, edges_of, mirrored
from hypersum.plan.tracks import Track, with_receipt

WRITERS_S = 3 * 3600  # More than a restart, or a clock that is set back by an hour, makes files overlap.
STEP_S = 600
WHOLE_DAY_GAP = (Gap(0, DAY_S, 1, 1),)  # Of a tap that has no file, or only strays.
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

    files: Mapping[bytes, File] = {}  # By what `_name_of` calls them.
    beginning: Sequence[File] = ()
    ending: Sequence[tuple[int, File]] = ()  # By the second after their last, when the next one is due.
    lengths_s: Sequence[int] = ()
    pace: Pace = Pace()
    steps: Sequence[_Step] = (_Step(0),)  # Midnight, and then those in which a file begins or ends.
    sweeps: Sequence[Sweep] = ()  # One for each step.

    def replacing(self, changed: Mapping[bytes, File | None]) -> "_Tap":
        """Return it with these in place of the files of their names. None takes a file away."""
        changed = {name: file for name, file in changed.items() if file != self.files.get(name)}
        named = {**self.files, **{name: file for name, file in changed.items() if file}}
        for name in (name for name, file in changed.items() if not file):
            del named[name]
        if not (changed and named):
            return self if named else _Tap()
        both = [self.files[name] for name in changed if name in self.files], [*filter(None, changed.values())]
        runs = [[run for file in files for run in file.hours] for files in both]
        beginning = _replaced(self.beginning, *both)
        ending = _replaced(self.ending, *([(file.last_s + 1, file) for file in files] for files in both))
        lengths_s = _replaced(self.lengths_s, *([f.last_s - f.first_s for f in files] for files in both))
        pace = Pace(_replaced(self.pace.runs, *runs), _replaced(self.pace.backwards, *map(mirrored, runs)))

        from_s = min(file.first_s for files in both for file in files)
        steps = list(self.steps[: bisect_left(self.steps, from_s + 1, key=attrgetter("until_s"))])
        kept = min(len(steps), bisect_left(self.sweeps, from_s, key=attrgetter("read_s")))
        _step_on(steps, beginning, ending)
        habits = Habits(steps[-1].writers(), _rounded(lengths_s[len(lengths_s) // 2]))
        goes_on = kept and self.sweeps[0].habits == habits
        sweeps = list(self.sweeps[:kept]) if goes_on else [Sweep.at_midnight(habits)]
        for step in steps[len(sweeps) :]:
            sweeps.append(sweeps[-1].after(step.edges, step.seamless, pace))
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


def _name_of(receipt: Receipt, grown: dict[bytes, bytes], known: Container[bytes]) -> bytes:
    """Name a file by its `start`, since all may begin with one filler, or else by its key.

    One that was taken while it was too short for a `start` keeps that first name, which `grown` notes.
    """
    segment = receipt.segment
    if segment.old or segment.parent:
        return _whole(segment.file, grown)
    key = segment.key.encode()
    name = _whole(segment.start or key, grown)
    if name in known or (segment.start and not 0 < receipt.first <= SHARED_START):
        return name
    ends = receipt.first or segment.end, segment.end
    copies = (_whole(fact.other.encode(), grown) for fact in segment.comparisons if fact.shared in ends)
    whole = next((copy for copy in copies if copy in known), name)
    grown.update({alias: whole for alias in (key, name) if alias != whole})
    return whole


def _file_of(tracks: Iterable[Track], midnight: int) -> File | None:
    """Join the tracks of files that begin alike. They would otherwise pass for several writers'."""
    whole = None
    for track in tracks:
        if hours := tuple((h.first_s - midnight, h.last_s - midnight, h.packets) for h in track.real_hours):
            times_s = (
                0 if track.reach.before else hours[0][0],
                DAY_S - 1 if track.reach.after else hours[-1][1],
            )
            file = File(*times_s, sum(run[2] for run in hours), hours)
            whole = whole.joined(file) if whole else file
    return whole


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
    """Some receipts' files, with the gaps between them and the times that several cover. All is by tap."""

    tracks: Mapping[str, Mapping[bytes, tuple[Track, ...]]] = field(default_factory=dict)  # By `_name_of`.
    taps: Mapping[str, _Tap] = field(default_factory=dict)
    crowding: Mapping[str, Crowding] = field(default_factory=dict)
    gaps: Mapping[str, tuple[Gap, ...]] = field(default_factory=dict)  # Only of the taps that have some.
    grown: Mapping[bytes, bytes] = field(default_factory=dict)  # See `_name_of` and `_whole`.
    last_parts: Mapping[bytes, tuple[Part, ...]] = field(default_factory=dict)  # See `_parts_inside`.
    remarks: Remarks = field(default_factory=Remarks)  # What the files say of themselves.

    @property
    def crowds(self) -> dict[str, tuple[Crowd, ...]]:
        """Those of the taps that have some."""
        return {tap: own.crowds for tap, own in sorted(self.crowding.items()) if own.crowds}

    def adding(self, day: str, receipts: Iterable[Receipt]) -> "Coverage":
        remarks = self.remarks.adding(day, receipts := [one for one in receipts if one is not VOID])
        grown, last_parts = dict(self.grown), dict(self.last_parts)
        changed: dict[str, ChainMap[bytes, tuple[Track, ...]]] = {}  # Each one's first map has the changes.
        for receipt in (receipt for receipt in receipts if receipt.hours or receipt.segment.end):
            if (tap := receipt.tap) not in changed:
                changed[tap] = ChainMap({}, dict(self.tracks.get(tap, {})))
            name = _name_of(receipt, grown, own := changed[tap])
            inside = _parts_inside(receipt.segment, last_parts)
            if not (tracks := with_receipt(own.get(name, ()), receipt, number_of(day))):
                continue
            for part in sorted(
                {_whole(grown.get(one.other.encode(), one.file), grown) for one in inside} - {name}
            ):
                grown[part], tracks, own[part] = name, (*tracks, *own.get(part, ())), ()
            own[name] = tracks
        every, taps, crowding, gaps = dict(self.tracks), dict(self.taps), dict(self.crowding), dict(self.gaps)
        for tap, (new, old) in ((tap, own.maps) for tap, own in changed.items() if own.maps[0]):
            files = {name: _file_of(tracks, start_s(day)) for name, tracks in new.items()}
            taps[tap] = taps.get(tap, _Tap()).replacing(files)
            gaps[tap] = taps[tap].sweeps[-1].gaps() if taps[tap].files else WHOLE_DAY_GAP
            spans: dict[Hashable, Span | None] = {}
            for name, tracks in new.items():
                spans |= {(name, at): None for at in range(len(old.get(name, ())))}
                spans |= {(name, at): track.span for at, track in enumerate(tracks)}
            crowding[tap] = crowding.get(tap, Crowding()).replacing(spans)
            old.update(new)
            every[tap] = old
        gaps = {tap: gaps[tap] for tap in sorted(gaps) if gaps[tap]}
        return Coverage(every, taps, crowding, gaps, grown, last_parts, remarks)
