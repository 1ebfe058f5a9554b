"""Incidents that `hunt` finds, but doesn't yet describe as an analyst would."""

import numpy as np
import pytest

from tests.support.analysis.episodes import FEW_DAYS, HOST, PEER
from tests.support.analysis.hunts import DAYS, HOME, cells, ip, named, news, on_the_last_day, store_of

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


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="R605: new links are counted by the day")
def test_a_sweep_with_heavy_new_links_in_another_hour_hides_no_burst_to_old_peers():
    def traffic(day, hour):
        is_last = day == FEW_DAYS[-1]
        if hour == 3 or (is_last and hour == 17):
            yield cells(HOST, ip("10.60.0.1") + 256 * np.arange(20), 5 if hour == 3 else 1000)
        if is_last:
            yield cells(HOST, ip(f"10.9.{hour}.1") + np.arange(2), 600 if hour < 12 else 1)

    assert ("change", [17]) in [(f.kind, f.hours) for f in news(store_of(traffic, FEW_DAYS), site=HOME)]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="R622: so many callers pass for its targets")
def test_a_fast_scan_of_other_hosts_hides_no_hundred_beacons_to_the_scanner():
    calls = cells(ip("10.2.0.1") + 256 * np.arange(120), PEER, 12)
    talks = {h: [calls, cells(PEER, ip(f"10.{50 + h}.0.9") + 256 * np.arange(200), 1)] for h in range(24)}
    assert "beacon" in {f.kind for f in news(on_the_last_day(talks, DAYS[-2:]), site=HOME)}
