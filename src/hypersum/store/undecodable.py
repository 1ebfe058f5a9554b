"""Keeps a record that passes its checksum, and yet can't be decoded, from stopping any day but its own.

Nothing is guessed of such a day. A stand-in takes its place in memory, with one receipt that can't be read.
So it takes no upload, raises an alarm and keeps its blobs, until it is given up or a release can decode it.
"""

from collections import defaultdict
from collections.abc import Mapping
from contextlib import suppress

from msgspec import DecodeError, Struct

from hypersum.plan import records
from hypersum.plan.day import Day, Snapshot
from hypersum.plan.retracted import Retracted
from hypersum.store import equals, layout, retractions

KINDS: dict[str, type[object]] = {
    layout.DAYS: Day,
    layout.SHELVES: tuple[Snapshot, ...],
    retractions.PREFIX: Retracted,
    equals.PREFIX: equals.Equal,
}


class _Numbers(Struct, frozen=True):
    """Those of a `Day` that must never go back."""

    last_version: int = 0
    deleted: int = 0


def stand_ins(entries: Mapping[str, bytes]) -> dict[str, Day]:
    """Return one for each day that has such a record among these."""
    keys, found = defaultdict[str, list[str]](list), dict[str, Day]()
    for key, value in entries.items():
        if kind := KINDS.get(key.partition("/")[0] + "/"):
            try:
                records.decode(value, kind)
            except (DecodeError, UnicodeDecodeError):
                keys[key.split("/")[1]].append(key)
    for name, own in keys.items():
        numbers = _Numbers()
        with suppress(DecodeError, UnicodeDecodeError):
            numbers = records.decode(entries.get(layout.day_key(name), b""), _Numbers)
        found[name] = Day(
            name, 1, last_version=numbers.last_version, deleted=numbers.deleted, undecodable=(*sorted(own),)
        )
    return found


def without(entries: Mapping[str, bytes], days: Mapping[str, Day]) -> dict[str, bytes]:
    """Return the entries that can be decoded, given the stand-ins."""
    keys = {key for day in days.values() for key in day.undecodable}
    return {key: value for key, value in entries.items() if key not in keys}
