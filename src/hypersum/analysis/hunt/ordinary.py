"""Which hours of a day can say what is usual: neither those of stray packets, nor only a flood's."""

from collections.abc import Sequence
from datetime import date
from statistics import median, median_high, median_low

import numpy as np
from numpy.lib.stride_tricks import sliding_window_view
from numpy.typing import NDArray

from hypersum.periods import HOURS
from hypersum.plan.manifest import Manifest

SATURDAY = 5
FULL_SHARE = 4  # An hour or an earlier day with under a quarter of the usual traffic is no baseline.
QUIET_RATIO = 4  # A tap is quiet with under a quarter of its usual hour,
QUIET_PACKETS = 100  # if that has so many packets. With fewer, a silence may be chance.
STRAY_SHARE = 32  # Far beyond a day's swing.
STRAY_PACKETS = 100  # With no other day to go by, an hour with so many is traffic.
PROVING_HOURS = 3  # So many show what a day is like. Fewer may be an event.
EVENT_HOURS = 6  # On a small tap, so many hours of traffic may still be a flood.
LASTING_HOURS = 4  # What is over sooner is a burst, such as a backup.
TRICKLE_PACKETS = 10  # In an hour. With more, the tap may be small and sound.


def tap_hour(packets: Sequence[int]) -> float:
    """Return a tap's ordinary hour: the median of its hours of traffic, unless they may be a flood."""
    heard = [hour for hour in HOURS if packets[hour]]
    large = [hour for hour in heard if packets[hour] >= STRAY_PACKETS]
    small = [packets[hour] for hour in heard if hour not in large]
    has_died = (
        bool(large) and heard.index(large[0]) < PROVING_HOURS and median(small or [0]) < TRICKLE_PACKETS
    )
    hours = large if len(large) > EVENT_HOURS or has_died else heard
    return median([packets[hour] for hour in hours] or [0])


def tap_days(tap: str, earlier: Sequence[Manifest]) -> list[Sequence[int]]:
    """Return a tap's hours on each earlier day. Days of nothing but strays count only if it has no other."""
    days: list[Sequence[int]] = [old.taps[tap].packets for old in earlier if tap in old.taps]
    return [day for day in days if max(day) >= STRAY_PACKETS or tap_hour(day) >= TRICKLE_PACKETS] or days


def tap_usual(earlier: Sequence[Sequence[int]]) -> NDArray[np.float64]:
    """Return the median of each hour over the days on which a tap had lasting traffic in it.

    An hour that never had any gets what most days had, so a burst counts only if it is a habit.
    """
    if not earlier:
        return np.zeros(len(HOURS))
    days = np.array(earlier, np.float64)
    # One day shows no habit.
    habits = np.minimum(days, tap_hour(earlier[0])) if len(days) == 1 else days
    return np.array(
        [
            median_high([*lasting[lasting >= STRAY_PACKETS]] or [median_low(counts)])
            for lasting, counts in zip(_without_bursts(days).T, habits.T, strict=True)
        ]
    )


def tap_profile(today: Sequence[int], earlier: Sequence[Sequence[int]]) -> NDArray[np.float64]:
    """Return what a tap should hear in each hour: the usual, or a guess where its days say too little."""
    if not earlier:
        return np.full(len(HOURS), float(tap_hour(today)))
    usual = tap_usual(earlier)
    idle, seen = usual < STRAY_PACKETS, np.array(today)
    # It has grown only if most of its idle hours have more. Fewer may be a flood.
    grown = np.maximum(usual, float(median([*seen[idle & (seen > 0)]] or [0])))
    if idle.all():
        return grown
    # One day's silence may have been a fault. Strays show that the tap was listening.
    if len(earlier) == 1 and sum(0 < count < STRAY_PACKETS for count in earlier[0]) < PROVING_HOURS:
        return np.where(idle, tap_hour(earlier[0]), usual)
    if len(seen[idle & (seen >= STRAY_PACKETS)]) <= max(EVENT_HOURS, len(seen[idle]) // 2):
        return usual
    # A night's flood leaves the other idle hours as they were, so only those that lost their trickle count.
    return np.where(idle & (usual >= TRICKLE_PACKETS) & (FULL_SHARE * seen < usual), grown, usual)


def without_strays(packets: Sequence[int]) -> list[int]:
    """Return each hour's packets, or 0 for an hour of strays, where no other day says what is usual."""
    large, heard = [count for count in packets if count >= STRAY_PACKETS], sum(map(bool, packets))
    if not large or heard - len(large) >= 0.75 * len(HOURS):  # A small network, and perhaps an event.
        return list(packets)
    least = min(STRAY_PACKETS, median_low(large) / STRAY_SHARE)
    return [count if count >= least else 0 for count in packets]


def _without_bursts(days: NDArray[np.float64]) -> NDArray[np.float64]:
    """Lower each hour to the most that its day kept up for LASTING_HOURS around it."""
    kept_up = sliding_window_view(days, LASTING_HOURS, axis=1).min(axis=2)
    padded = np.pad(kept_up, [(0, 0), (LASTING_HOURS - 1, LASTING_HOURS - 1)])
    return np.asarray(sliding_window_view(padded, LASTING_HOURS, axis=1).max(axis=2))


def hourly_packets(manifest: Manifest) -> list[int]:
    return [manifest.periods[hour].packets if hour in manifest.periods else 0 for hour in HOURS]


def weekday(day: str) -> int:
    return date.fromisoformat(day).weekday()


def is_weekend(day: str) -> bool:
    return weekday(day) >= SATURDAY


def sizes_beside(manifest: Manifest, earlier: Sequence[Manifest]) -> list[float]:
    """Return each earlier day's traffic as a share of this day's median hour, which no flood can move."""
    usual = max(median_low(hourly_packets(manifest)), 1)
    return [sum(hourly_packets(old)) / len(HOURS) / usual for old in earlier]


def heard_hours(manifests: Sequence[Manifest]) -> NDArray[np.bool_]:
    """Mark each day's hours that were captured. The others have next to nothing."""
    packets = np.array([without_strays(hourly_packets(one)) for one in manifests], float)
    return np.asarray(STRAY_SHARE * packets > np.median(packets, axis=0))
