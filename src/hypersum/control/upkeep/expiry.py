"""When replaced snapshots and published captures are let go. No I/O.

A capture expires only after an audit has had all copies of its publication read. When the cluster is out
of room, replaced versions go first, and then the oldest days' captures.
"""

import math
from collections.abc import Callable, Collection, Mapping

from msgspec.structs import replace

from hypersum.periods import start_s
from hypersum.plan.day import Day, Snapshot
from hypersum.protocol.config import Settings

MILESTONES = 8  # Captures outstay their time by at most an eighth.
SHORT_GRACE_S = 3.0  # What a replaced version gets when disks are full.
SPARE_RECEIPT_BYTES = 2**25  # So many stay in the catalog though snapshots list them, and outlast those.


def pruned(
    days: Collection[Day], now_s: float, settings: Settings, is_redundant: Callable[[Day], bool]
) -> list[Day]:
    """Return the days that have a snapshot to forget, without it."""
    versions_s, snapshots_s = settings.keep_versions_s, settings.keep_snapshots_s
    return [
        less
        for day in days
        if len(day.snapshots) > 1
        # The notes of audits go by cutoff, so they can't tell the newest version from the one before.
        if day.keeps_all or day.snapshots[-2].cutoff != day.included or is_redundant(day)
        if (less := day.pruned(now_s, keep_versions_s=versions_s, keep_snapshots_s=snapshots_s)) != day
    ]


def hastened(settings: Settings, *, versions: bool) -> Settings:
    """Return the settings by which replaced snapshots, and perhaps `versions`, go when room is short."""
    versions_s = min(SHORT_GRACE_S if versions else math.inf, settings.keep_versions_s)
    return replace(
        settings, keep_versions_s=versions_s, keep_snapshots_s=min(SHORT_GRACE_S, settings.keep_snapshots_s)
    )


def dated(days: Collection[Day], now_s: float) -> list[Day]:
    """Return the days with a snapshot that was made before the clocks agreed, with this time for it."""
    return [
        replace(
            day,
            snapshots=tuple(
                replace(s, committed_s=now_s) if math.isinf(s.committed_s) else s for s in day.snapshots
            ),
        )
        for day in days
        if any(math.isinf(snapshot.committed_s) for snapshot in day.snapshots)
    ]


def secured(
    days: Collection[Day], now_s: float, settings: Settings, is_redundant: Callable[[Day], bool]
) -> list[Day]:
    """Return the days whose publication is now first seen at full redundancy, with a note of that."""
    return [
        day.secured_at(day.published, now_s, settings.keep_captures_s / MILESTONES)
        for day in days
        if day.published > day.secured_before(math.inf) and is_redundant(day)
    ]


def strengthened(days: Collection[Day], is_redundant: Callable[[Day], bool]) -> list[Day]:
    """Return the days whose newest snapshot has gained the copies that it was made without."""
    return [
        _strengthened(day, day.newest) for day in days if day.newest and day.newest.weak and is_redundant(day)
    ]


def _strengthened(day: Day, newest: Snapshot) -> Day:
    if day.shares and not newest.left_out:  # Its lists have them.
        day = replace(day, archived=newest.cutoff, shares=())
    return replace(day, snapshots=(*day.snapshots[:-1], replace(newest, weak=False)))


def only_listed(
    days: Mapping[str, Day], receipt_bytes: Mapping[str, int], is_redundant: Callable[[Day], bool]
) -> list[Day]:
    """Return the oldest days whose receipts the catalog has no room for, with those left to their lists."""
    found, size = [], sum(receipt_bytes.values())
    for name in sorted(receipt_bytes.keys() & days.keys()) if size > SPARE_RECEIPT_BYTES else ():
        day, newest = days[name], days[name].newest
        is_listed = newest and not (newest.weak or newest.left_out or day.shares or day.retracting)
        if size > SPARE_RECEIPT_BYTES and is_listed and day.archived < day.included and is_redundant(day):
            found.append(replace(day, archived=day.included))
            size -= receipt_bytes[name]
    return found


def overdue(days: Collection[Day], before_s: float, *, now_s: float) -> list[Day]:
    """Return the days with captures that were secured before a time, oldest first.

    A day that was published before it began keeps its stray captures, or its real ones could not be rebuilt.
    """
    return [
        day
        for day in sorted((day for day in days if day.expired < day.receipts), key=lambda day: day.day)
        if day.secured_before(before_s) > day.expired
        if start_s(day.day) <= min(before_s, now_s) and day.rebuild <= day.last_version
    ]


def to_thin(days: Collection[Day], before_s: float) -> list[Day]:
    """Return the days with quiet minutes whose captures were all secured before a time, and may have gone."""
    return [
        day
        for day in days
        if day.may_be_thinned
        and day.secured_before(before_s) == day.receipts
        and start_s(day.day) <= before_s
    ]


def expired(
    days: Collection[Day], before_s: float, is_redundant: Callable[[Day], bool], *, now_s: float
) -> list[Day]:
    """Return those of them that have their bytes, and all their copies, without those captures."""
    return [
        replace(day, expired=day.secured_before(before_s))
        for day in overdue(days, before_s, now_s=now_s)
        if not day.owes_table and is_redundant(day)
    ]
