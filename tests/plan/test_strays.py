"""Which hours of a file are stray."""

import pytest

from hypersum.capture.census import HourCount
from hypersum.periods import day_of
from hypersum.plan.strays import ELSEWHERE, stray_hours

MIDNIGHT = 24 * 20_000
NOON = MIDNIGHT + 12


def hours(packets):
    return tuple(HourCount(at, packets[at], 0, (), 3600 * at, 3600 * at) for at in sorted(packets))


@pytest.mark.parametrize(
    ("packets", "strays"),
    [
        ({0: 5}, set()),
        ({0: 2, NOON: 1000, NOON + 10**5: 1}, {0, NOON + 10**5}),
        ({0: 900, NOON: 10}, {0}),  # A quiet link's file is mostly fillers.
        ({NOON: 1000, NOON + 1: 1}, set()),
        ({NOON: 1000, NOON + 2: 1}, {NOON + 2}),
        ({NOON: 1000, NOON + 2: 101}, set()),
        (dict.fromkeys(range(MIDNIGHT, MIDNIGHT + 24, 2), 1), set()),  # A quiet writer.
    ],
)
def test_a_small_run_apart_from_the_largest_is_stray(packets, strays):
    assert stray_hours(hours(packets)) == strays


@pytest.mark.parametrize(
    ("packets", "elsewhere", "other", "strays"),
    [
        ({NOON: 1000}, 1, NOON - 24, {ELSEWHERE}),
        ({NOON: 1}, 1000, NOON - 24, {NOON}),
        ({MIDNIGHT: 1}, 1000, NOON - 24, set()),
        ({MIDNIGHT + 23: 1}, 1000, NOON + 24, set()),
        ({NOON: 10}, 900, 0, {ELSEWHERE}),
        ({0: 900}, 10, NOON, {0}),
        ({NOON: 10}, 10, NOON - 24, set()),
    ],
)
def test_one_days_part_is_judged_with_the_rest_of_its_file(packets, elsewhere, other, strays):
    assert stray_hours(hours(packets), elsewhere=elsewhere, other_days=(day_of(other),)) == strays
