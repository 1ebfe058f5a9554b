"""Finds the hours in which a tap saw far less than it should have, from the manifests alone."""

from collections import Counter
from collections.abc import Collection, Iterator, Sequence
from math import log10

import numpy as np
from msgspec.structs import replace

from hypersum.analysis.hunt.episodes import ONGOING_DAYS, episodes, goes_on, is_early
from hypersum.analysis.hunt.findings import Finding, command, finding_id, numbered
from hypersum.analysis.hunt.measures import Floats, Marks
from hypersum.analysis.hunt.ordinary import (
    PROVING_HOURS,
    QUIET_PACKETS,
    QUIET_RATIO,
    STRAY_SHARE,
    TRICKLE_PACKETS,
    is_weekend,
    tap_days,
    tap_hour,
    tap_profile,
    tap_usual,
    weekday,
    without_strays,
)
from hypersum.analysis.shared.addresses import Words
from hypersum.analysis.shared.times import hours_text
from hypersum.periods import DAY_S, HOURS, WHOLE_DAY, start_s
from hypersum.plan.manifest import Manifest

DEAD_SHARE = 0.01  # A tap with less of its usual hour says nothing of how busy the network is.


def tap_outages(
    manifest: Manifest,
    past: Sequence[Manifest],
    comparable: Collection[str],
    options: Sequence[str] = (),
    arrived: int = len(HOURS),
) -> list[Finding]:
    """Return a day's quiet taps. One that has gone through midnights has the id of its first day.

    `past` are the baseline's days in order, of which the `comparable` ones say what is usual.
    """

    def of_day(own: Manifest, before: Sequence[Manifest]) -> list[Finding]:
        usual = _for_taps(own.day, [old.day for old in before if old.day in comparable])
        earlier, latest = [old for old in before if old.day in usual], before[-1] if before else None
        found = list(quiet_taps(own, earlier, latest, options, arrived if own is manifest else len(HOURS)))
        lasting = {}
        if (
            latest
            and age(latest.day) - 1 == age(own.day) <= ONGOING_DAYS
            and any(is_early(f.hours) for f in found)
        ):
            lasting = {f.address: f for f in of_day(latest, before[:-1])}  # Each tap's last.
        counts = Counter[str]()

        def named(one: Finding) -> Finding:
            eve = lasting.get(one.address)
            if (
                eve
                and goes_on(eve.hours, one.hours)
                and age(since := eve.since or eve.day) - age(own.day) <= ONGOING_DAYS
            ):
                return replace(one, id=eve.id, since=since, why=f"{one.why}; it began on {since}")
            counts[one.id] += 1
            return replace(one, id=numbered(one.id, counts[one.id]))

        return list(map(named, found))

    def age(day: str) -> int:
        return (start_s(manifest.day) - start_s(day)) // DAY_S

    return of_day(manifest, past)


def _for_taps(day: str, comparable: Sequence[str]) -> Sequence[str]:
    """Return the days that say what a tap should see. A weekend's are weekend days, if there are any."""
    if not is_weekend(day):
        return comparable
    weekends = [old for old in comparable if is_weekend(old)]
    return [old for old in weekends if weekday(old) == weekday(day)] or weekends or comparable


def quiet_taps(
    manifest: Manifest,
    earlier: Sequence[Manifest],
    latest: Manifest | None,
    options: Sequence[str],
    arrived: int,
) -> Iterator[Finding]:
    """Find the hours in which a tap saw far less than it usually does, given what the others saw.

    `earlier` are the baseline's days, and `latest` is the last earlier day, even if it is too small for that.
    """
    known = {tap for old in earlier for tap in old.taps}
    gone = {*known, *latest.unsigned_taps} - {*latest.taps} if latest else set()
    names = sorted({*known, *manifest.taps, *manifest.unsigned_taps})
    busy = sorted(hour for hour in manifest.periods if hour != WHOLE_DAY)
    if not busy or not names:
        return
    seen = np.array(
        [manifest.taps[tap].packets if tap in manifest.taps else [0] * len(HOURS) for tap in names]
    )
    pasts = [tap_days(tap, earlier) for tap in names]
    if latest:  # It was dead then too, but for strays.
        gone |= {
            tap
            for tap, past in zip(names, pasts, strict=True)
            if tap in latest.taps
            and max(latest.taps[tap].packets) < TRICKLE_PACKETS <= max(map(max, past), default=0)
        }
    rates = np.array(list(map(tap_profile, seen.tolist(), pasts)))
    usual = np.array(list(map(tap_usual, pasts)))
    # The median tap that was heard sets each hour's level, so a flood on one can't make the rest look quiet.
    fallen = np.array(list(map(_fallen, seen, usual)))
    telling = np.where(fallen | (rates < QUIET_PACKETS), 0, seen / np.maximum(rates, 1))
    heard = [hour[hour > DEAD_SHARE] for hour in telling.T]
    expected = rates * [min(np.median(shares), 1) if len(shares) else 1 for shares in heard]
    # Where no tap was heard, nothing speaks for a guess against a tap's earlier days.
    expected = np.where(np.outer(list(map(bool, pasts)), [not len(own) for own in heard]), usual, expected)
    # Without earlier days, a day that has ended may simply be short, and a few strays don't make it longer.
    real = _hours(np.array(without_strays(seen.sum(axis=0).tolist())) > 0)
    is_short = arrived == len(HOURS) and len(busy) - len(real) < PROVING_HOURS
    # Nor does a night like the one with which it began.
    if real and (is_short or sum(hour < real[0] for hour in busy) >= PROVING_HOURS):
        busy = real
    first, last = (0, HOURS[-1]) if earlier else (busy[0], busy[-1])
    watched = np.isin(HOURS, range(first, min(arrived, last + 1)))
    quiet = (QUIET_RATIO * seen < expected) & (np.maximum(expected, usual) >= QUIET_PACKETS) & watched
    like = [old for old in earlier if is_weekend(old.day) == is_weekend(manifest.day)]
    for tap, packets, due, marks in zip(names, seen, expected, quiet, strict=True):
        # A large job that drifts leaves an hour as low as it was on other days.
        as_low = sum(np.array(hours) < 2 * packets for hours in tap_days(tap, like))
        marks = marks & ((packets < QUIET_PACKETS) | (as_low < 2))
        if not packets.any() and (tap in manifest.unsigned_taps or arrived == len(HOURS)):
            marks = watched
        for hours in map(list, episodes(_hours(marks))):
            value, baseline = int(packets[hours].sum()), round(due[hours].sum())
            why = f"saw {value:,} packets in hours {hours_text(hours)}, "
            unexpected = "and has not signed off" if tap in manifest.unsigned_taps else "and is absent"
            yield Finding(
                id=finding_id(manifest.day, "quiet-tap", tap),
                kind="quiet-tap",
                address=tap,
                hours=hours,
                value=value,
                baseline=baseline,
                why=why + (f"where {baseline:,} were expected" if baseline else unexpected),
                command=command("taps", manifest.day, *options),
                day=manifest.day,
                score=_score(max(baseline, QUIET_PACKETS), value, QUIET_PACKETS),
                recurring=tap in gone,
            )


def _fallen(packets: Words, usual: Floats) -> Marks:
    """Mark the hours far below both a tap's other hours and the same hours of its earlier days.

    A quiet night is like the nights before, and a holiday's hours are like each other.
    """
    if not usual.any():
        return np.asarray(STRAY_SHARE * packets < tap_hour(packets.tolist()))
    matched = np.sort(np.minimum(packets, usual))[-PROVING_HOURS]
    return np.asarray(QUIET_RATIO * packets < np.minimum(usual, matched))


def _score(high: int, low: int, least: int) -> float:
    # A baseline far below the least that fires is as good as none.
    return round(log10(high / max(low, least / 10)) + log10(high / least), 2)


def _hours(marks: Marks) -> list[int]:
    return [int(hour) for hour in np.flatnonzero(marks)]
