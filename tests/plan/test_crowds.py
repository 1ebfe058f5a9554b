"""When more of a tap's files cover an instant than it has writers."""

import random

import pytest

from hypersum.capture.census import Span
from hypersum.capture.sample import US
from hypersum.periods import DAY_S
from hypersum.plan import crowds
from hypersum.plan.crowds import MOST_CROWDS, STEP_US, Crowding, beyond
from hypersum.plan.manifest import Crowd


def crowded_seconds(spans, writers):
    """The rule, file by file. All times are multiples of a quarter second, so each eighth is tried."""

    def is_inside(other, own, at):
        slack = min(US, max(own.disorder_us, other.disorder_us))
        return other.first_us + slack < at < other.last_us - slack

    return {
        at // US
        for number, own in enumerate(spans)
        for at in range(own.first_us, own.last_us + 1, US // 8)
        if sum(is_inside(other, own, at) for other in spans[:number] + spans[number + 1 :]) >= writers
    }


def some_span(rng):
    first_us = STEP_US + rng.randrange(-30, 30) * US // 4
    return Span(
        first_us, first_us + rng.choice([0, 1, 3, 9, 25]) * US // 4, rng.choice([0, 0, 1, 2, 40]) * US // 4
    )


@pytest.mark.parametrize("seed", range(40))
def test_each_change_gives_what_the_rule_does_for_all_spans_at_once(seed):
    rng, crowding, spans = random.Random(seed), Crowding(), {}
    for _ in range(12):
        changed = {rng.randrange(7): some_span(rng) if rng.random() < 0.85 else None for _ in range(2)}
        crowding, spans = crowding.replacing(changed), spans | changed
        assert crowding == Crowding().replacing(spans)
        for writers in 1, 2, 3:
            wanted, found = (
                crowded_seconds([*filter(None, spans.values())], writers),
                beyond(crowding.crowds, writers),
            )
            told = {second for crowd in found for second in range(crowd.start_s, crowd.end_s)}
            assert wanted <= told and (min(told, default=0), max(told, default=0)) == (
                min(wanted, default=0),
                max(wanted, default=0),
            )


def threads(rng, count, rotation_s=300):
    """Each rotates at its own time, and misses some seconds when it does."""
    starts = ((n, at + 17 * n) for n in range(count) for at in range(0, DAY_S - 2 * rotation_s, rotation_s))
    return {(n, at): Span(at * US, (at + rotation_s - rng.randrange(1, 90)) * US, 0) for n, at in starts}


def test_sixteen_slow_threads_take_little_room_and_leave_a_restart_to_be_told_by_itself():
    restart = {("again", n): Span(50_400 * US, 50_405 * US, 0) for n in range(16)}
    found = Crowding().replacing(threads(random.Random(0), 16) | restart).crowds
    assert len(found) <= 16 * MOST_CROWDS
    assert [(crowd.start_s, crowd.end_s) for crowd in beyond(found, 16)] == [(50_400, 50_405)]
    assert len(beyond(found, 1)) == 1


def test_of_many_overlaps_the_nearest_are_joined():
    brief = {
        at: Span(at * US, (at + 5) * US, 0) for at in (*range(0, 20 * 600, 600), *range(20_400, DAY_S, 6000))
    }
    found = Crowding().replacing({"day": Span(0, DAY_S * US - 1, 0), **brief}).crowds
    assert len(found) == MOST_CROWDS and Crowd(26_400, 26_406, 2) in found
    assert all(any(crowd.start_s <= at < crowd.end_s for crowd in found) for at in brief)


def test_a_growing_file_repeats_only_the_steps_at_its_end(monkeypatch):
    base = Crowding().replacing({n: Span(n, 80_100 * US, 0) for n in range(16)})
    steps, crowds_in = [], crowds._crowds_in
    monkeypatch.setattr(
        crowds, "_crowds_in", lambda step, spans: steps.append(step) or crowds_in(step, spans)
    )
    base.replacing({3: Span(3, 80_102 * US, 0)})
    assert steps == [80_100 * US // STEP_US]
