"""Reads what a file's packets say of it: which capture it is, and which days it may have packets of.

The decoders are imported late, since an idle watcher and a `send` without `--done` have no use for them.
"""

import os
from bisect import bisect_left
from collections import Counter
from contextlib import suppress
from functools import lru_cache
from pathlib import Path
from typing import BinaryIO

from msgspec.structs import replace

from hypersum.capture.census import SHARED_START, WINDOW_PACKETS, HourCount
from hypersum.errors import HypersumError
from hypersum.periods import DAY_S, day_of
from hypersum.plan.strays import stray_hours
from hypersum.tap.disk.facts import LATE_S, ROOM_BYTES, Opening, Sight, Stamp

ROOM = bytes(ROOM_BYTES)


def sight_of(path: Path, stamp: Stamp) -> Sight:
    """Read a file's beginning and end. Raises OSError, so that an unreadable one can't pass for empty."""
    from hypersum.capture.compression import MAGIC_BYTES, codec_of
    from hypersum.capture.pieces import identities

    with path.open("rb") as file:
        codec, start = codec_of(os.pread(file.fileno(), MAGIC_BYTES, 0)), b""
        sight = _first_packets(file)
        with suppress(HypersumError):
            file.seek(0)
            start = identities(file, None, last=True, after=[SHARED_START])[0]
        file.seek(0)
        end = os.pread(file.fileno(), min(stamp.size, len(ROOM)), max(0, stamp.size - len(ROOM)))
        return replace(
            sight,
            codec=codec.name if codec else "",
            start=start,
            opening=_opening(file),
            has_room=end == ROOM,
            zeros=_reserved(file, stamp.size) if end == ROOM else len(end) - len(end.rstrip(b"\0")),
            length=0 if codec else stamp.size,
        )


def _reserved(file: BinaryIO, size: int) -> int:
    """There may be gigabytes, so they are bisected. A packet's long run of zeros may pass for their start."""

    def data_before(end: int) -> bytes:
        return os.pread(file.fileno(), min(end, ROOM_BYTES), max(0, end - ROOM_BYTES)).rstrip(b"\0")

    end = bisect_left(range(size), True, lo=ROOM_BYTES, key=lambda end: not data_before(end))
    return size - (end - ROOM_BYTES)


@lru_cache(maxsize=1024)
def opening_of(path: Path, _: Stamp) -> Opening | None:
    """Return None if no packet can be read. Raises OSError."""
    with path.open("rb") as file:
        return _opening(file)


def _opening(file: BinaryIO) -> Opening | None:
    from hypersum.capture.cursor import Cursor
    from hypersum.capture.window import UNTIMED

    opening, packets = None, Counter[int]()
    with suppress(HypersumError):
        cursor = Cursor(file, None, last=True)
        while cursor.step((SHARED_START if opening.is_complete else WINDOW_PACKETS) if opening else 1):
            seconds = cursor.window.seconds[: len(cursor.window)]
            packets.update(seconds[seconds != UNTIMED].tolist())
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


def _first_packets(file: BinaryIO) -> Sight:
    import numpy as np

    from hypersum.capture.cursor import Column, Cursor, describe
    from hypersum.capture.records import DETAIL

    found, details = Sight(), np.empty(1, DETAIL)
    with suppress(HypersumError):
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
                found, end = Sight(first_us=time_us, earliest_us=time_us), window.packets + SHARED_START
                cursor.records.may_grow = True  # A half-written packet would make it another capture.
            elif jumps:
                found, has_jumped = replace(found, earliest_us=min(found.first_us, time_us)), True
            is_steady = count == window.packets > 1 and not has_jumped
            found = replace(found, head=found.head + window.position.identity.hex(), is_steady=is_steady)
    return found


def length_of(path: Path, stamp: Stamp) -> int:
    """Return the length of a compressed file's content, or 0 if it has changed or can't all be decoded."""
    from hypersum.capture.compression import Content

    with suppress(HypersumError, OSError), path.open("rb") as file:
        length = sum(map(len, content := Content(file)))
        if not content.cut_short and Stamp.of(os.fstat(file.fileno())) == stamp:
            return length
    return 0


def last_time_s(path: Path, stamp: Stamp) -> int | None:
    """Return the second of a file's last packet, unless the file has changed. This reads all of it."""
    from hypersum.capture.cursor import Cursor
    from hypersum.capture.window import UNTIMED

    with suppress(HypersumError, OSError), path.open("rb") as file:
        cursor = Cursor(file, None, last=True)
        while cursor.step(WINDOW_PACKETS):
            pass
        if cursor.window.latest_s != UNTIMED and Stamp.of(os.fstat(file.fileno())) == stamp:
            return cursor.window.latest_s
    return None


def is_compressed_copy(compressed: Path, of: Path) -> bool:
    """Return whether one file decompresses to exactly the other's bytes."""
    from hypersum.capture.compression import Content

    with suppress(HypersumError, OSError), compressed.open("rb") as packed, of.open("rb") as plain:
        return all(plain.read(len(chunk)) == bytes(chunk) for chunk in Content(packed)) and not plain.read(1)
    return False
