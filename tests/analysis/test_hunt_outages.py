"""An outage that goes on through midnight is one incident."""

import pytest

from hypersum.periods import HOURS
from hypersum.plan.manifest import TapHours
from tests.analysis.stores import Memory
from tests.analysis.test_hunt_news import DAYS, HOME, cells, news, store_of

HOST, WEEKDAYS = "10.2.0.1", DAYS[2:7]
FIRST, SECOND, THIRD = WEEKDAYS[2:]


def store_without(what, down):
    """`down` counts hours from the start of the first day. The tap `east` sees only the host."""
    store = Memory(tile_cells=2000)
    for number, day in enumerate(WEEKDAYS, -2):
        sent = [500 * (24 * number + hour not in down) for hour in HOURS]
        taps = {"west": TapHours((1500,) * 24, 1)} | ({what: TapHours((*sent,), 1)} if what != HOST else {})
        others, own = cells("10.0.1.1", "10.0.0.5", 1500), cells(HOST, "10.0.0.6", 500)
        store.publish(day, {hour: [others, *[own] * bool(sent[hour])] for hour in HOURS}, taps)
    return store


@pytest.mark.parametrize("what", [HOST, "east"])
@pytest.mark.parametrize("down", [range(20, 52), [*range(2, 6), *range(20, 52)], range(52)], ids=len)
def test_it_keeps_its_id_and_is_listed_once(what, down):
    store = store_without(what, down)
    began = max(news(store, FIRST, site=HOME), key=lambda found: found.hours)
    assert (began.address, began.since) == (what, None)
    for day, hours in (SECOND, [*HOURS]), (THIRD, [0, 1, 2, 3]):
        found = news(store, day, site=HOME)
        assert [(f.address, f.id, f.since, f.hours) for f in found] == [(what, began.id, FIRST, hours)]
    found = news(store, f"{FIRST}..{THIRD}", site=HOME)
    assert {f.day for f in found} == {FIRST}
    assert [f.id for f in found if f"went on in hours 0-3 of {THIRD}" in f.why] == [began.id]


def test_a_tap_that_was_back_before_midnight_has_another_outage():
    found = news(store_without("east", [*range(10, 15), *range(24, 28)]), f"{FIRST}..{SECOND}", site=HOME)
    assert sorted((f.day, f.since) for f in found) == [(FIRST, None), (SECOND, None)]


def test_an_outsider_that_came_by_for_some_days_has_no_lasting_outage():
    store = store_of(lambda day, _: [cells("198.51.100.7", "10.8.0.1", 500)] * (day in DAYS[2:5]), DAYS[1:7])
    assert news(store, THIRD, baseline_days=4) == []
