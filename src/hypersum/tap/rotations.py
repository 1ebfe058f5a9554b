"""Tells a tap's writers apart by their packets' times, and never by names.

A writer closes one file before it begins the next, so files that cover the same time are different writers',
as with a file for each capture thread. Times show how many writers there are, but not always which of them
wrote a file. The questions here need only the number: which files may be a writer's latest, and whether
every writer has got past a time.
"""

from bisect import bisect_left, bisect_right, insort
from collections.abc import Iterable, Iterator, Sequence
from heapq import heappop, heappush
from math import inf
from statistics import median_low
from typing import NamedTuple

from hypersum.tap.disk.facts import IDLE_S, LATE_S
from hypersum.tap.file import SETTLED, File, State

LATEST_FILES = 4096  # Several rotations of hundreds of writers.
LONGEST_WAIT_S = 3600  # By default a day is published after this long in any case.


class Span(NamedTuple):
    """The time that one capture covers."""

    first_us: int
    last_s: float  # Infinite while it is open.
    head: str = ""  # The identity of its first packet.

    @property
    def first_s(self) -> float:
        return self.first_us // 10**6


def captures_in(files: Iterable[File]) -> Iterator[list[File]]:
    """Yield the forms of each capture, the one with the longest head first."""
    forms = list[File]()
    for file in sorted(files, key=lambda file: (file.sight.first_us, file.sight.head), reverse=True):
        if forms and not forms[0].is_alike(file):
            yield forms
            forms = []
        forms += [file] * bool(file.sight.first_us)
    if forms:
        yield forms


def span_of(forms: Sequence[File]) -> Span:
    """Return the time that a capture is known to cover. Until it is acknowledged, that is its beginning."""
    sight = forms[0].sight
    known = [file.span for file in forms if file.span] or [(sight.earliest_us, sight.earliest_us // 10**6)]
    first_us, last_s = max(known, key=lambda span: span[1])
    # A compressor's output is open too, but gains no packets.
    is_open = any(
        one.is_open and one.state is not State.LOST and not (one.sight.codec and forms[1:]) for one in forms
    )
    return Span(first_us, inf if is_open else last_s, sight.head)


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


def all_writing_s(spans: Iterable[Span], writers: float) -> float:
    """Return the last time that so many spans cover. Each writer has left all that end earlier."""
    covering = list[float]()  # Their beginnings, negated.
    for span in sorted(spans, key=_end_of, reverse=True):
        heappush(covering, -span.first_s)
        while covering and -covering[0] + LATE_S >= span.last_s:
            heappop(covering)
        if len(covering) >= writers:
            return span.last_s
    return -inf


class Awaited(NamedTuple):
    """A writer whose next file has not come."""

    last_s: float
    overdue_s: float


def awaited(files: Iterable[File], end_s: int, now_s: float) -> list[Awaited]:
    """Return a tap's writers whose files end before `end_s`, but for those that seem to have ended.

    One has ended once the others have gone on for two rotations without it, and `IDLE_S` has passed since
    that was seen, in which a copier can bring its files too. Copies, and files sent by hand, show no writer.
    """
    own = (file for file in files if file.watcher and (file.span or file.state not in SETTLED))
    latest = sorted(own, key=lambda file: (file.begun[0], file.sight.first_us))[-LATEST_FILES:]
    seen_s = {span_of(forms): min(file.begun for file in forms)[1] for forms in captures_in(latest)}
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
