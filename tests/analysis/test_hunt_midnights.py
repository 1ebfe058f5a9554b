"""A rise that goes on through midnights stays one finding."""

import numpy as np
import pytest

from tests.support.analysis.hunts import DAYS, HOME, cells, ip, news, store_of

VICTIM = "10.1.1.80"


def flood_store(first_day, hours, each):
    def traffic(day, hour):
        at = hour + 24 * (DAYS.index(day) - DAYS.index(first_day))
        return (
            [cells(ip(f"{40 + at % 50}.0.0.1") + 256 * np.arange(250), VICTIM, each)] if at in hours else []
        )

    return store_of(traffic)


@pytest.mark.parametrize("pause", [{23}, {24}, {22, 23}, {23, 24}, {24, 25}], ids=str)
def test_a_short_pause_at_midnight_ends_no_flood(pause):
    store = flood_store(DAYS[-2], {*range(10, 38)} - pause, 2)
    (began,) = news(store, DAYS[-2], site=HOME)
    assert [(f.kind, f.id, f.since) for f in news(store, site=HOME)] == [("flood", began.id, DAYS[-2])]


@pytest.mark.parametrize("each", [2, 16, 40])
def test_it_keeps_its_id_and_is_news_for_three_more_days(each):
    store = flood_store(DAYS[3], range(10, 5 * 24), each)
    (began,), *later, old = (news(store, day, site=HOME) for day in DAYS[3:])
    assert (began.kind, began.address, began.since) == ("flood", VICTIM, None)
    assert [[(f.id, f.since) for f in found] for found in later] == 3 * [[(began.id, DAYS[3])]]
    assert old == []
