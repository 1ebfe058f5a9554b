"""Tells a tap's writers apart by their packets' times, and never by names.

A writer closes one file before it begins the next, so files that cover the same time are different writers',
as with a file for each capture thread. Times show how many writers there are, but not always which of them
wrote a file. Both questions here need only the number: which files may be a writer's latest, and whether
every writer has got past a day.
"""

from bisect import bisect_left, bisect_right, insort
from collections.abc import Container, Iterable
from itertools import islice
from math import inf
from statistics import median_low
from typing import NamedTuple

from msgspec import Struct

from hypersum.plan.receipt import Ack
from hypersum.tap.disk.files import IDLE_S, LATE_S
from hypersum.tap.notes import SentLog, Table
from hypersum.tap.unsent_files import Beginning, Sight

KEPT_SPANS = 4096  # Several rotations of hundreds of writers.
LONGEST_WAIT_S = 3600  # By default a day is published after this long in any case.


class Span(NamedTuple):
    """The time that one capture covers."""

    first_us: int
    last_s: float  # Infinite while it is open.
    head: str = ""  # The identity of its first packet.

    @property
    def first_s(self) -> float:
        return self.first_us // 10**6


def captures_of(beginnings: Iterable[Beginning]) -> dict[Beginning, Beginning]:
    """Return the longest form of each, since an early copy of a capture may have a shorter head."""
    found, longest = {}, ("", 0, "")
    for one in sorted(beginnings, reverse=True):
        found[one] = longest = longest if longest[:2] == one[:2] and longest[2].startswith(one[2]) else one
    return found


def _chained(spans: Iterable[Span]) -> tuple[list[Span], dict[Span, Span]]:
    """Return each writer's latest span by its end, and the one that follows each of the others.

    A file continues the one that ended last before it, which needs the fewest writers.
    """
    latest, following = list[Span](), dict[Span, Span]()
    for span in sorted(spans):
        if at := bisect_right(latest, span.first_s + LATE_S, key=_end_of):
            following[latest.pop(at - 1)] = span
        insort(latest, span, key=_end_of)
    return latest, following


def _end_of(span: Span) -> float:
    return span.last_s


def may_be_latest(spans: Iterable[Span]) -> set[Span]:
    """Return those after which their writer may not have begun another.

    If two files had ended when a third began, it may continue either. So both count until a fourth begins.
    """
    latest, following = _chained(spans)
    found = set(latest)
    for span, after in following.items():
        first = bisect_left(latest, span.first_s, key=_end_of)
        rivals = latest[first : bisect_right(latest, after.first_s + LATE_S, key=_end_of)]
        if any(rival.first_us < after.first_us for rival in rivals):
            found.add(span)
    return found


class Awaited(NamedTuple):
    """A writer whose next file has not come."""

    last_s: float
    overdue_s: float


class _Seen(Struct, frozen=True, array_like=True):
    last_s: int  # So far.
    seen_s: float  # When it was first seen.
    first_us: int = 0  # Releases up to 0.7.0 went by the first packet, even if it was a stray.


class Rotations:
    """The latest captures of each tap, whether or not they are still in its folder."""

    def __init__(self, log: SentLog) -> None:
        self._spans = Table(log, "spans", tuple[str, int, str], _Seen)

    def note(self, sight: Sight, ack: Ack | None, now_s: float) -> None:
        if not sight.key[1]:
            return
        first_us, last_s = sight.span(ack)
        known = self._spans.get(sight.beginning) or _Seen(last_s, now_s, first_us)
        seen = _Seen(max(known.last_s, last_s), known.seen_s, first_us) if ack else known
        self._spans.put(sight.beginning, seen)
        for oldest in list(islice(self._spans, max(0, len(self._spans) - KEPT_SPANS))):
            self._spans.put(oldest, None)

    def awaited(self, tap: str, end_s: int, open_keys: Container[Beginning], now_s: float) -> list[Awaited]:
        """Return the tap's writers whose files end before `end_s`, but for those that seem to have ended.

        One has ended once the others have gone on for two rotations without it, and `IDLE_S` has passed since
        that was seen, in which a copier can bring its files too.
        """
        captures = captures_of(key for key in self._spans if key[0] == tap)
        seen_s = {
            Span(one.first_us or key[1], inf if key in open_keys else one.last_s, key[2]): one.seen_s
            for key, one in self._spans.items()
            if captures.get(key) == key
        }
        if not (behind := [span for span in _chained(seen_s)[0] if span.last_s < end_s]):
            return []
        usual_s = median_low(span.last_s - span.first_s for span in seen_s if span.last_s < inf)
        # The clock may have been set back since.
        settled = {span for span in seen_s if abs(now_s - seen_s[span]) >= IDLE_S}
        reached_s = max((min(span.last_s, now_s) for span in settled), default=-inf)
        found = []
        for span in behind:
            overdue_s = span.last_s + min(2 * max(usual_s, span.last_s - span.first_s), LONGEST_WAIT_S)
            if span not in settled or reached_s <= overdue_s:
                found.append(Awaited(span.last_s, overdue_s))
        return found
