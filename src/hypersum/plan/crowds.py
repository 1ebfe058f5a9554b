"""The times in which several of a tap's files cover one instant, which one writer's files never do.

Files that follow each other may still meet by as much as their packets are out of order. So when a file is
compared with another, the other's ends are trimmed by the larger of their disorders, up to a second.

The result doesn't depend on the tap's writers, which an operator may declare later. Its size is bounded: for
each number of files, it has at most `MOST_CROWDS` stretches.
"""

from collections import defaultdict
from collections.abc import Hashable, Iterable, Mapping, Sequence
from itertools import chain, pairwise
from operator import attrgetter

from msgspec import Struct

from hypersum.capture.census import Span
from hypersum.capture.sample import US
from hypersum.periods import DAY_S
from hypersum.plan.manifest import Crowd

STEP_US = 600 * US  # Within one, only the first and the last second of each number of files are kept.
MOST_CROWDS = 24


class Crowding(Struct, frozen=True):
    """One tap's spans in one day. A change repeats only the steps that it can affect."""

    spans: Mapping[Hashable, Span] = {}
    members: Mapping[int, frozenset[Hashable]] = {}  # By step, the files that have some of its time.
    found: Mapping[int, Sequence[Crowd]] = {}  # By step, if it has any.
    crowds: tuple[Crowd, ...] = ()

    def replacing(self, changed: Mapping[Hashable, Span | None]) -> "Crowding":
        """Return it with these spans in place of the files' earlier ones. None takes a file away."""
        spans, stale = dict(self.spans), set[int]()
        moved = defaultdict[int, set[Hashable]](set)  # By step, the files that join or leave it.
        for name, new in changed.items():
            if (old := spans.pop(name, None)) != new:
                for step in {*_steps_of(old)}.symmetric_difference(_steps_of(new)):
                    moved[step].add(name)
                for at_us, _ in _ends_of(old) ^ _ends_of(new):
                    stale.update(((at_us - US) // STEP_US, (at_us + US) // STEP_US))
            if new:
                spans[name] = new
        members, found = dict(self.members), dict(self.found)
        for step in stale.union(moved):
            names = members.pop(step, frozenset()) ^ moved[step]
            found.pop(step, None)
            if names:
                members[step] = names
            if own := _crowds_in(step, [spans[name] for name in names]):
                found[step] = own
        crowds = self.crowds if found == self.found else _bounded(chain(*found.values()))
        return Crowding(spans, members, found, crowds)


def _steps_of(span: Span | None) -> range:
    return range(span.first_us // STEP_US, span.last_us // STEP_US + 1) if span else range(0)


def _ends_of(span: Span | None) -> set[tuple[int, tuple[int, bool]]]:
    """Return each end's time, with all else that has a say within a second of it."""
    if not span:
        return set()
    slack_us = min(span.disorder_us, US)
    return {(span.first_us, (slack_us, False)), (span.last_us, (slack_us, True))}


def _crowds_in(step: int, spans: Sequence[Span]) -> list[Crowd]:
    """Go through a step's time. It is doubled, so that the inside of a span has ends of its own.

    A file's *core* is the inside of its span, less its own slack at each end. The rest is its *fringe*. All
    cores at an instant count. So does one fringe, if each of those cores still has the instant when it is
    trimmed by that file's slack.
    """
    if all(
        one.last_us < later.first_us for one, later in pairwise(sorted(spans, key=attrgetter("first_us")))
    ):
        return []  # As for nearly every step of one writer.
    slacks = [min(span.disorder_us, US) for span in spans]
    fringes, firsts, lasts = dict[int, int](), dict[int, int](), dict[int, int]()
    edges = [(2 * step * STEP_US, -1, False), (2 * (step + 1) * STEP_US, -1, False)]
    (start, *_), (stop, *_) = edges
    for at, (span, slack) in enumerate(zip(spans, slacks, strict=True)):
        edges += (2 * span.first_us, at, False), (2 * span.last_us + 1, at, False)
        if (lo := 2 * (span.first_us + slack) + 1) < (hi := 2 * (span.last_us - slack)):
            edges += (lo, at, True), (hi, at, True)
    times: dict[int, tuple[int, int]] = {}  # By the number of files.

    def note(files: int, lo: int, hi: int) -> None:
        if files > 1 and lo < hi:
            times[files] = times.get(files, (lo, hi))[0], hi

    for (lo, at, is_core), (hi, _, _) in pairwise(sorted(edges)):
        if at in fringes:
            del fringes[at]
            if is_core:
                firsts[at], lasts[at] = spans[at].first_us, spans[at].last_us
        elif at >= 0:
            fringes[at] = slacks[at]
            if is_core:
                del firsts[at], lasts[at]
        if firsts and start <= lo < hi <= stop:
            note(len(firsts), lo, hi)
            if fringes:
                slack = min(fringes.values())
                inner = 2 * (max(firsts.values()) + slack) + 1, 2 * (min(lasts.values()) - slack)
                note(len(firsts) + 1, max(lo, inner[0]), min(hi, inner[1]))
    crowds = list[Crowd]()
    for files, (lo, hi) in sorted(times.items(), reverse=True):
        start_s, end_s = lo // (2 * US) % DAY_S, (hi - 1) // (2 * US) % DAY_S + 1
        if not any(more.start_s <= start_s and end_s <= more.end_s for more in crowds):
            crowds.append(Crowd(start_s, end_s, files))
    return crowds


def _bounded(crowds: Iterable[Crowd]) -> tuple[Crowd, ...]:
    """Join those of one number of files, except at the longest pauses between them."""
    by_files = defaultdict[int, list[Crowd]](list)
    for crowd in sorted(crowds):
        by_files[crowd.files].append(crowd)
    joined = list[Crowd]()
    for files, own in by_files.items():
        pauses = sorted((own[at].start_s - own[at - 1].end_s, at) for at in range(1, len(own)))
        cuts = sorted(at for pause_s, at in pauses[1 - MOST_CROWDS :] if pause_s)
        joined += (
            Crowd(own[lo].start_s, own[hi - 1].end_s, files) for lo, hi in pairwise([0, *cuts, len(own)])
        )
    return tuple(sorted(joined))


def beyond(crowds: Iterable[Crowd], writers: int) -> list[Crowd]:
    """Return the stretches with more files than so many writers, each with the most that it has."""
    found = list[Crowd]()
    for crowd in sorted(crowd for crowd in crowds if crowd.files > writers):
        if found and crowd.start_s <= found[-1].end_s:
            last = found.pop()
            crowd = Crowd(last.start_s, max(last.end_s, crowd.end_s), max(last.files, crowd.files))
        found.append(crowd)
    return found
