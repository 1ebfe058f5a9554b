"""An operator's commands tell of a day's gaps, and a tap that has stopped sending is one."""

from itertools import cycle

import pytest

import hypersum
from hypersum.periods import DAY_S, start_s
from tests.capture import forms
from tests.client.commands import json_lines, run
from tests.ops.days import connect

FIRST, SECOND, THIRD = "2026-01-01", "2026-01-02", "2026-01-03"


def capture(day, seed, end_s=DAY_S):
    """A packet each minute from midnight on."""
    frames = cycle(frame for _, frame in forms.traffic(50, seed)[0])
    return forms.pcap([(start_s(day) + second, next(frames)) for second in range(seed, end_s, 60)])


def gaps_in(answer):
    return [(caveat["day"], caveat["kind"], caveat.get("gaps")) for caveat in answer.get("caveats", ())]


def gaps_for_readers(store, day):
    return gaps_in(*json_lines(run("manifest", day, "--json", "--store", store)))


@pytest.fixture
def two_taps(start_cluster):
    """A cluster whose first day is whole, from two taps that nobody has listed."""
    with connect(cluster := start_cluster(1)) as client:
        for seed, tap in enumerate(("east", "west")):
            client.upload(tap, "first", capture(FIRST, seed))
        client.publish(FIRST)
        yield client, cluster.client_file


def test_status_publish_and_verify_tell_of_a_gap(two_taps):
    client, store = two_taps
    client.upload("east", "second", capture(SECOND, 0))
    client.upload("west", "second", capture(SECOND, 1, end_s=12 * 3600))
    [(day, kind, gaps)] = gaps_in(*json_lines(run("publish", SECOND, "--json", "--store", store)))
    [(from_s, to_s)] = gaps["west"]
    assert (day, kind, [*gaps], from_s // 60, to_s) == (SECOND, "gaps", ["west"], 12 * 60 - 1, DAY_S)
    assert gaps_in(*json_lines(run("status", SECOND, "--json", "--store", store))) == [(day, kind, gaps)]
    assert gaps_in(*json_lines(run("status", FIRST, "--json", "--store", store))) == []
    told = f"{SECOND} may be incomplete: west"
    assert told in run("publish", SECOND, "--store", store).err
    assert told in run("status", SECOND, "--store", store).out
    assert told in run("status", "--store", store).out
    assert "is sound" in run("verify", FIRST, "--store", store).out
    assert "may be incomplete" in run("verify", SECOND, "--store", store).out


def test_a_tap_that_sent_the_day_before_is_named_until_it_sends(two_taps, tmp_path):
    client, store = two_taps
    for day in SECOND, THIRD:
        client.upload("east", day, capture(day, 0))
        client.publish(day)
    hypersum.open(store).archive(SECOND, to=tmp_path / "archive")
    for source in store, tmp_path / "archive":
        assert gaps_for_readers(source, SECOND) == [(SECOND, "gaps", {"west": [[0, DAY_S]]})]
    assert gaps_for_readers(store, THIRD) == []
    client.upload("west", "late", capture(SECOND, 1))
    client.publish(SECOND)
    assert gaps_for_readers(store, SECOND) == []


def test_a_tap_that_was_retired_is_not_missed(two_taps):
    client, store = two_taps
    run("tap", "retire", "west", "--store", store)
    client.upload("east", "second", capture(SECOND, 0))
    client.publish(SECOND)
    assert gaps_for_readers(store, SECOND) == []
