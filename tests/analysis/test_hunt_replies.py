"""A host's replies in some hours hide nothing that it began in others."""

import pytest

from tests.support.analysis.hunts import DAYS, HOME, cells, news, on_the_last_day
from tests.support.analysis.incidents import HOST, answered, inside, outside
from tests.support.analysis.misses import (
    STEADY_AT_FIRST,
)

pytestmark = pytest.mark.parametrize("days", [DAYS[-1:], DAYS[-2:]], ids=len)
FLOOD = answered(outside(3000, 60), HOST)


def told(talks, days):
    found = news(on_the_last_day(talks, days), site=HOME)
    return sorted((f.kind, f.hours, f.value) for f in found if f.address == HOST)


@pytest.mark.parametrize("hour", [3, 5, 8])
@pytest.mark.parametrize(("targets", "answers"), [(500, 1), (5000, 1700), (12_000, 4000)])
def test_a_scan_and_an_answered_flood_each_keep_their_hours(days, hour, targets, answers):
    scan = [cells(HOST, outside(targets, hour), 1), cells(outside(answers, hour), HOST, 1)]
    assert told({hour: scan, 6: FLOOD}, days) == [("flood", [6], 3000), ("scan", [hour], targets)]


def test_the_answers_to_a_scan_hide_no_small_flood(days):
    scan = [cells(HOST, outside(3000, 6), 1), cells(outside(1000, 6), HOST, 1)]
    talks = {3: [cells(outside(500, 3), HOST, 1)], 6: scan}
    assert told(talks, days) == [("flood", [3], 500), ("scan", [6], 3000)]


def test_a_sweep_that_all_answer_is_no_reply_to_a_later_flood(days):
    talks = {3: answered(HOST, inside(200, 3)), 6: FLOOD}
    assert told(talks, days) == [("flood", [6], 3000), ("scan", [3], 200)]


def test_a_scan_of_all_hours_takes_no_answered_flood_in(days, request):
    if len(days) == 1:
        request.applymarker(marker=STEADY_AT_FIRST)
    talks = {hour: [cells(HOST, outside(120, hour), 1), *FLOOD * (hour == 17)] for hour in range(24)}
    assert told(talks, days) == [("flood", [17], 3000), ("scan", [*range(17), *range(18, 24)], 120)]


def test_a_burst_of_packets_is_no_reply_to_a_later_flood(days):
    talks = {3: [cells(HOST, outside(20, 3), 500)], 6: answered(outside(20, 6), HOST, 2000, 1000)}
    assert told(talks, days) == [("change", [3], 10_000), ("flood", [6], 40_000)]


def test_only_what_nobody_asked_for_is_a_small_scan_beside_a_flood(days):
    assert told({6: FLOOD, 7: answered(outside(90, 7), HOST)}, days) == [("flood", [6], 3000)]
    scan = [("scan", [7], 90)]
    assert told({6: FLOOD, 7: [cells(HOST, outside(90, 7), 1)]}, days) == [("flood", [6], 3000), *scan]


@pytest.mark.parametrize("answers", [1500, 5000, 10_000])
def test_a_flood_keeps_the_hours_in_which_its_victim_still_answered(days, answers):
    bots = outside(20, 6)
    talks = {10: answered(bots, HOST, 5000, answers), 11: [cells(bots, HOST, 700)]}
    found = news(on_the_last_day(talks, days), site=HOME)
    assert [(f.kind, f.address, f.hours, f.value) for f in found] == [("flood", HOST, [10, 11], 100_000)]


def test_replies_that_outweigh_a_flood_are_given_and_hide_no_burst(days):
    talks = {3: [cells(HOST, outside(20, 3), 500)], 6: answered(outside(20, 6), HOST, 1000, 3000)}
    assert told(talks, days) == [("change", [3], 10_000), ("flood", [6], 20_000)]
    assert any("60,000" in f.why for f in news(on_the_last_day(talks, days), site=HOME))
