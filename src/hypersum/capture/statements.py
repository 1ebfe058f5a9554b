"""The one rule by which readings of a writer's counter of drops become drops in stretches of time.

    What a counter gains between two readings was dropped between them. That is certain only if the readings
    give their writer's start, and none has fallen. Otherwise it is an upper bound.

Without a start, nothing shows whether two files have one counter. One that falls has wrapped, or is two.
"""

from collections import defaultdict
from collections.abc import Iterable, Iterator
from typing import NamedTuple

from hypersum.capture.census import Statement

MOST_STATEMENTS = 256  # Of one upload.
MOST_TOLD = 2**53  # More than any tap can drop, and exact in JSON. Captures can state any sum.
_REST = -1  # The interface of an upper bound.
_WRAP = 2**32  # libpcap's counters do.
_HOUR_S = 3600


class Rise(NamedTuple):
    """What a reading adds to those before it."""

    reading: Statement
    since_s: int | None  # None if it is the first, and gives no start.
    packets: int
    doubtful: int


def _by_counter(statements: Iterable[Statement]) -> Iterable[list[Statement]]:
    found = defaultdict[tuple[int, int], list[Statement]](list)
    for one in sorted(set(statements), key=_order):
        found[one.start, one.interface].append(one)
    return found.values()


def _order(one: Statement) -> tuple[int, ...]:
    return one.end_s, one.start, one.interface, one.packets, one.start_s or 0


def rises(statements: Iterable[Statement]) -> Iterator[Rise]:
    """Yield one for each. Those without a start must be one file's."""
    for readings in _by_counter(statements):
        before, since_s, is_certain = 0, readings[0].start_s, bool(readings[0].start)
        for one in readings:
            if one.interface == _REST:
                before, since_s = 0, one.start_s
            if (rise := one.packets - before) < 0:
                is_certain, rise = False, rise + _WRAP if _WRAP // 2 <= before < _WRAP else one.packets
            yield Rise(one, since_s, rise * is_certain, rise * (not is_certain))
            before, since_s = one.packets, one.end_s


def thinned(statements: Iterable[Statement]) -> tuple[Statement, ...]:
    """Return them in order, without those that change no hour's drops."""
    kept = list[Statement]()
    for readings in _by_counter(statements):
        own = list[Statement]()
        for one in readings:
            if len(own) > 1 and one.interface != _REST and own[-2].packets <= own[-1].packets <= one.packets:
                is_one_hour = own[-2].end_s // _HOUR_S == one.end_s // _HOUR_S
                if is_one_hour or own[-2].packets == one.packets:
                    own.pop()
            own.append(one)
        kept += own
    return tuple(sorted(kept, key=_order))


def bounded(statements: Iterable[Statement]) -> tuple[Statement, ...]:
    """Return them thinned, and with an upper bound in the place of all but the first `MOST_STATEMENTS`."""
    if len(every := thinned(statements)) <= MOST_STATEMENTS + 1:
        return every
    later = set(every[MOST_STATEMENTS:])
    rest = [one for one in rises(every) if one.reading in later and one.packets + one.doubtful]
    if not rest:
        return every[:MOST_STATEMENTS]
    packets, times_s = sum(one.packets + one.doubtful for one in rest), [one.since_s for one in rest]
    since_s = None if None in times_s else min(at_s or 0 for at_s in times_s)
    return *every[:MOST_STATEMENTS], upper_bound(packets, since_s, every[-1].end_s)


def upper_bound(packets: int, since_s: int | None, end_s: int) -> Statement:
    """Return a statement of no counter, which only says that up to so many were dropped."""
    return Statement(0, _REST, min(packets, MOST_TOLD), since_s, end_s)
