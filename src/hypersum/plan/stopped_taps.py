"""A tap that is in one day and not in the next is a gap there, until its own packets fill that. No I/O.

What a day has learnt of the one before stays in its own publication, whatever becomes of that other day.
See journal/stopped-taps.md.
"""

from collections.abc import Callable, Container, Iterable
from datetime import date

from msgspec.structs import replace

from hypersum.periods import DAY_S, day_of, start_s
from hypersum.plan.day import Day
from hypersum.plan.manifest import Manifest


def day_before(day: str) -> str:
    return day_of(start_s(day) // 3600 - 1)


def day_after(day: str) -> str:
    """The calendar's last day, which a stray time can reach, stands for its own successor."""
    return day if day == date.max.isoformat() else day_of((start_s(day) + DAY_S) // 3600)


def silent_taps(
    day: Day, before: Day, senders: Container[str], is_retired: Callable[[str], bool]
) -> tuple[str, ...]:
    """Return the taps that a day's next version misses, if it has these senders."""
    due = {tap for tap in before.unlisted_senders if not is_retired(tap)}
    due.update(day.publication.silent if day.publication else ())
    return tuple(sorted(tap for tap in due if tap not in senders))


def missing(day: Day, taps: Iterable[str]) -> Day:
    """Return a day whose publication, if it has one here or in an archive, misses these taps too."""
    if day.off_site:
        return replace(day, missed=tuple(sorted({*day.missed, *taps})))
    if not (own := day.publication):
        return day
    return replace(
        day, snapshots=(*day.snapshots[:-1], replace(own, silent=tuple(sorted({*own.silent, *taps}))))
    )


def after(day: Day, before: Day, is_retired: Callable[[str], bool]) -> Day:
    """Return a day once the one before has been published, which may be later than its own publication."""
    return missing(day, silent_taps(day, before, set(day.unlisted_senders), is_retired))


def with_silent(manifest: Manifest, taps: Iterable[str]) -> Manifest:
    """Return a manifest as its readers must see it, given the `silent` of its snapshot."""
    news = {tap for tap in taps if tap not in manifest.taps}.difference(manifest.silent_taps)
    return replace(manifest, silent_taps=tuple(sorted((*manifest.silent_taps, *news)))) if news else manifest
