"""An outage that goes on through midnight is one incident."""

import pytest

from hypersum.periods import HOURS
from hypersum.plan.manifest import TapHours
from tests.analysis.stores import Memory
from tests.support.analysis.hunts import DAYS, HOME, cells, news, store_of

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


@pytest.mark.parametrize(
    ("down", "since"),
    [
        ({*range(20, 52)} - {36}, FIRST),
        ([*range(20, 28), *range(44, 52)], SECOND),
    ],
)
def test_a_host_that_was_back_in_between_is_still_missed(down, since):
    store = store_without(HOST, down)
    (began,) = (found for found in news(store, since, site=HOME) if not found.since)
    found = news(store, THIRD, site=HOME)
    assert [(f.address, f.id, f.since, f.hours) for f in found] == [(HOST, began.id, since, [0, 1, 2, 3])]


@pytest.mark.parametrize(("hourly", "is_listed"), [(150, True), (2000, False)])
def test_a_quiet_tap_explains_only_a_silence_that_it_could_have_carried(hourly, is_listed):
    store, notes = Memory(tile_cells=2000), []
    for day in WEEKDAYS:
        sent = [2000 * (day != THIRD or not 10 <= hour < 16) for hour in HOURS]
        seen = [hourly * (day != THIRD or not 9 <= hour < 15) for hour in HOURS]
        taps = {"west": TapHours((9000,) * 24, 1), "lab": TapHours((*seen,), 1)}
        others, own = cells("10.0.1.1", "10.0.0.5", 9000), cells(HOST, "10.0.0.6", 2000)
        store.publish(day, {hour: [others, *[own] * bool(sent[hour])] for hour in HOURS}, taps)
    found = news(store, THIRD, site=HOME, on_baseline=notes.append)
    assert {f.address for f in found} == {"lab", *[HOST] * is_listed}
    assert any("put down to quiet taps" in note for note in notes) != is_listed


@pytest.mark.parametrize("what", [HOST, "east"])
@pytest.mark.parametrize("pause", [{23}, {24}, {23, 24}], ids=str)
def test_a_short_pause_at_midnight_ends_no_outage(what, pause):
    store = store_without(what, {*range(14, 36)} - pause)
    (began,) = news(store, FIRST, site=HOME)
    assert [(f.address, f.id, f.since) for f in news(store, SECOND, site=HOME)] == [(what, began.id, FIRST)]


@pytest.mark.parametrize("off", [[-13], [-24 + 3], [46, 47]], ids=str)
def test_a_taps_gap_on_an_earlier_day_hides_no_outage_behind_it(off):
    store = Memory(tile_cells=2000)
    for number, day in enumerate(WEEKDAYS, -2):
        is_on = [24 * number + hour not in off for hour in HOURS]
        is_up = [is_on[hour] and not (day == THIRD and 10 <= hour < 16) for hour in HOURS]
        west, own, beside = (
            cells("10.0.1.1", "10.0.0.5", 9000),
            cells(HOST, "10.0.0.6", 500),
            cells("10.7.0.1", "10.7.0.2", 4000),
        )
        hours = {hour: [west, *[own] * is_up[hour], *[beside] * is_on[hour]] for hour in HOURS}
        east = tuple(500 * up + 4000 * on for up, on in zip(is_up, is_on, strict=True))
        store.publish(day, hours, {"west": TapHours((9000,) * 24, 1), "east": TapHours(east, 1)})
    assert [(f.address, f.hours) for f in news(store, THIRD, site=HOME)] == [(HOST, [*range(10, 16)])]


def test_a_quiet_tap_explains_its_hosts_silence_on_a_holiday_too():
    store = Memory(tile_cells=2000)
    for day in WEEKDAYS:
        others, sent = (
            3000 if day == THIRD else 9000,
            [2000 * (day != THIRD or not 10 <= h < 16) for h in HOURS],
        )
        west, own = cells("10.0.1.1", "10.0.0.5", others), cells(HOST, "10.0.0.6", 2000)
        taps = {"west": TapHours((others,) * 24, 1), "east": TapHours((*sent,), 1)}
        store.publish(day, {hour: [west, *[own] * bool(sent[hour])] for hour in HOURS}, taps)
    assert [f.address for f in news(store, THIRD, site=HOME)] == ["east"]
