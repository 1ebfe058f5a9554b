"""Incidents that `hunt` finds, but doesn't yet describe as an analyst would."""

import numpy as np
import pytest

from tests.analysis.test_hunt_news import DAYS, HOME, cells, named, news
from tests.analysis.test_hunt_overlaps import on_the_last_day

VICTIM = "10.1.1.80"
BOTS = (40 << 24) + 65537 * np.arange(10)


LIKE_UPLOADS = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="J307: acknowledged uploads to ten hosts have the same counts"
)


@pytest.mark.parametrize(
    "more", [cells(BOTS[:1], VICTIM, 30_000), pytest.param(cells(VICTIM, BOTS, 40_000), marks=LIKE_UPLOADS)]
)
def test_a_flood_with_one_large_source_or_with_long_replies_is_a_flood(more):
    store = on_the_last_day({9: [cells(BOTS, VICTIM, 3000), more]}, DAYS[-1:])
    assert ("flood", VICTIM) in named(news(store, site=HOME))
