"""What a file's first packets say of it: which capture it is, and which days it may have packets of.

A recorder may begin each file with the same filler, which has no time or a wrong one. That decides neither.
The decoders are imported late, since a `send` without `--done` has no use for them.
"""

from collections import Counter
from contextlib import suppress
from functools import lru_cache
from pathlib import Path
from typing import NamedTuple

from hypersum.capture.census import SHARED_START, WINDOW_PACKETS, HourCount
from hypersum.errors import HypersumError
from hypersum.periods import DAY_S, day_of
from hypersum.plan.strays import stray_hours
from hypersum.tap.disk.files import LATE_S, Stamp

IDENTITY_DIGITS = 32


class Opening(NamedTuple):
    """The times of a file's first packets, as far as any of the day before could follow them.

    One may be a stray with a wrong time, so it rests on a hundred at least, and names the strays' days apart.
    """

    first_s: int
    earliest_s: int
    is_complete: bool  # A packet has come that is too late for that.
    stray_days: frozenset[str]
    cut_short: bool = True


def opening_of(path: Path, stamp: Stamp) -> Opening | None:
    """Return None if no packet can be read."""
    with suppress(OSError):  # It may pass, so it isn't cached.
        return _opening_of(path, stamp)
    return None


@lru_cache(maxsize=1024)
def _opening_of(path: Path, _: Stamp) -> Opening | None:
    import numpy as np

    from hypersum.capture.cursor import Cursor
    from hypersum.capture.window import UNTIMED

    opening, packets = None, Counter[int]()
    with suppress(HypersumError), path.open("rb") as file:
        cursor = Cursor(file, None, last=True)
        while cursor.step((SHARED_START if opening.is_complete else WINDOW_PACKETS) if opening else 1):
            seconds = cursor.window.seconds[: len(cursor.window)]
            seconds, counts = np.unique(seconds[seconds != UNTIMED], return_counts=True)
            packets.update(dict(zip(seconds.tolist(), counts.tolist(), strict=True)))
            opening = _opening_with(packets) if packets else None
            if opening and opening.is_complete and cursor.window.packets >= SHARED_START:
                break
        return opening and opening._replace(cut_short=cursor.records.cut_short)
    return opening


def _opening_with(packets: Counter[int]) -> Opening:
    """They are counted by second, in the order in which those came."""
    hours = Counter[int]()
    for second in sorted(packets):
        hours[second // 3600] += packets[second]
    strays = stray_hours(tuple(HourCount(hour, count, 0, (), 0, 0) for hour, count in hours.items()))
    own = [second for second in packets if second // 3600 not in strays]
    is_complete = max(own) >= own[0] - own[0] % DAY_S + LATE_S
    return Opening(own[0], min(own), is_complete, frozenset(map(day_of, strays)))


class FirstPackets(NamedTuple):
    """What a capture is known by. Packets with no time, or of second 0 as in reserved room, don't count."""

    first_us: int = 0
    # The identity after the first packet, since two threads may begin in one microsecond. That may be a
    # filler, so those after the second, after the first jump in time and after a hundred more follow.
    # A head thus grows with its file, and begins with each of its earlier forms.
    head: str = ""
    earliest_us: int = 0  # Of the first packet and the one after that jump.
    is_steady: bool = False  # Each has a time, and none jumps. So the first is no filler.


def first_packets(path: Path) -> FirstPackets:
    import numpy as np

    from hypersum.capture.cursor import Column, Cursor, describe
    from hypersum.capture.records import DETAIL

    found, details = FirstPackets(), np.empty(1, DETAIL)
    with suppress(HypersumError, OSError), path.open("rb") as file:
        cursor, last_s, end = Cursor(file, None, last=True), 0, WINDOW_PACKETS
        count, has_jumped = 0, False
        while (window := cursor.window).packets < end and cursor.step(1, details):
            if window.latest_s <= 0:
                continue
            before_s, last_s, count = last_s, window.latest_s, count + 1
            jumps = count > 1 and not has_jumped and abs(last_s - before_s) > LATE_S
            if not (count <= 2 or jumps or window.packets == end):
                continue
            time_us = int(describe(cursor.records.data, details)[Column.TIME_US][0])
            if count == 1:
                found, end = FirstPackets(time_us, "", time_us), window.packets + SHARED_START
                cursor.records.may_grow = True  # A half-written packet would make it another capture.
            elif jumps:
                found, has_jumped = found._replace(earliest_us=min(found.first_us, time_us)), True
            is_steady = count == window.packets > 1 and not has_jumped
            found = found._replace(head=found.head + window.position.identity.hex(), is_steady=is_steady)
    return found


def forms_of(head: str) -> list[str]:
    """Return the heads that a capture has had as it grew, from this one back to the empty one."""
    return [head[:digits] for digits in range(len(head), -1, -IDENTITY_DIGITS)]


def may_be_one(head: str, other: str) -> bool:
    """Return whether two heads can be one capture's. An empty one is unknown."""
    return head.startswith(other) or other.startswith(head)


def share_only_a_filler(head: str, other: str) -> bool:
    return head[:IDENTITY_DIGITS] == other[:IDENTITY_DIGITS] and not may_be_one(head, other)
