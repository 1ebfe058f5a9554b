"""What a thinned day's hours tell of the minutes that it has lost. See journal/bugs/D1102.md."""

import numpy as np

from hypersum.analysis.hunt.measures import (
    HOST,
    HOURLY,
    MEASURE_SHIFT,
    SORT,
    UNITS,
    Floats,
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


def lost_peaks(measure: Measure, hunted: Profile, thinned: Profile, *, is_unknown: bool) -> Floats:
    """For each of the hunted day's records, return how much of its busiest minute the other may have had.

    That is the minute, less all by which its hour is larger. An hour that is too small for a record counts as
    empty, unless it `is_unknown`, since no other earlier day could show a small burst to be routine.
    """
    records, by_hour = hunted.of(measure), _BY_HOUR[measure]
    minutes = records[:, HOURLY].astype(float)
    hours = np.maximum(_hours(hunted, by_hour, records), minutes)
    before = _hours(thinned, by_hour, records, UNITS[by_hour].hour * is_unknown)
    peaks = (minutes - np.maximum(hours - before, 0)).max(axis=1, initial=0)
    if not measure.is_of_subnet:  # A busy host's minutes are still there.
        peaks[_hours(thinned, Measure.PACKETS_RECEIVED, records).sum(axis=1) >= BUSY_PACKETS] = 0
    return np.asarray(peaks)
