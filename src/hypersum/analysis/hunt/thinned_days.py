"""What a thinned day's hours tell of the minutes that it has lost. See journal/bugs/D1102.md."""

from collections.abc import Callable, Sequence

import numpy as np

from hypersum.analysis.hunt.measures import (
    HOST,
    HOURLY,
    MEASURE_SHIFT,
    SORT,
    UNITS,
    WIDTH,
    Floats,
    Marks,
    Measure,
    Profile,
)
from hypersum.analysis.shared.addresses import Words, comparable
from hypersum.periods import HOURS
from hypersum.plan.day import BUSY_PACKETS

_BY_HOUR = {
    Measure.OPENS_A_MINUTE: Measure.OPENS_RECEIVED,
    Measure.PACKETS_A_MINUTE: Measure.PACKETS_RECEIVED,
    Measure.SUBNET_A_MINUTE: Measure.SUBNET_PACKETS,
}


def _hours(profile: Profile, measure: Measure, records: Words, unrecorded: int = 0) -> Floats:
    """Return a measure's hours for the hosts of some records."""

    def names(some: Words) -> Words:
        return comparable(np.column_stack([some[:, SORT] % np.uint64(1 << MEASURE_SHIFT), some[:, HOST]]))

    own, found = profile.of(measure), np.full((len(records), len(HOURS)), float(unrecorded))
    _, ours, theirs = np.intersect1d(names(records), names(own), return_indices=True)
    found[ours] = own[theirs, HOURLY]
    return found


def with_hours(
    profile: Profile, measure: Measure, records: Words, count: Callable[[Words], Sequence[int]]
) -> Profile:
    """Add the hours that were too small to be recorded, for the hosts of some records of minutes.

    `count` returns the 24 values of each such record, one after another.
    """
    by_hour = _BY_HOUR[measure]
    if not len(lacking := records[~_hours(profile, by_hour, records).any(axis=1)]):
        return profile
    more = np.zeros((len(lacking), WIDTH), np.uint64)
    more[:, SORT] = lacking[:, SORT] % np.uint64(1 << MEASURE_SHIFT) + np.uint64(by_hour << MEASURE_SHIFT)
    more[:, HOST], more[:, HOURLY] = lacking[:, HOST], np.reshape(count(lacking), (-1, len(HOURS)))
    return Profile(np.concatenate([profile.records, more]), profile.cuts, profile.ends).in_order()


def lost_peaks(
    measure: Measure, hunted: Profile, heard: Marks, thinned: Profile, *, is_unknown: bool
) -> Floats:
    """For each of the hunted day's records, return how much of its busiest minute the other may have had.

    That is the minute, less all by which its hour is larger. It may also have come in another hour, if the
    hunted day has `heard` that one and lacks most of it. An hour that has no record counts as empty, unless
    it `is_unknown`, since no other earlier day could show a small burst to be routine.
    """
    records, by_hour = hunted.of(measure), _BY_HOUR[measure]
    minutes = records[:, HOURLY].astype(float)
    hours = np.maximum(_hours(hunted, by_hour, records), minutes)
    before = _hours(thinned, by_hour, records, UNITS[by_hour].hour * is_unknown)
    known = _hours(thinned, by_hour, records)
    moved = ((known - hours) * (heard & (known >= 2 * hours))).max(axis=1, keepdims=True)
    peaks = (minutes - np.maximum(hours - before - moved, 0)).max(axis=1, initial=0)
    if not measure.is_of_subnet:  # A busy host's minutes are still there.
        peaks[_hours(thinned, Measure.PACKETS_RECEIVED, records).sum(axis=1) >= BUSY_PACKETS] = 0
    return np.asarray(peaks)
