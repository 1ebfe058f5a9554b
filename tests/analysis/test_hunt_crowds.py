"""A light crowd hides no heavier incident of its hours, and its links are no findings."""

from contextlib import closing

import numpy as np
import pytest
from msgspec import to_builtins
from msgspec.structs import replace

from hypersum.analysis.hunt.follow import Follower
from hypersum.analysis.hunt.search import hunt
from hypersum.analysis.selection import Selection
from hypersum.analysis.view import View
from tests.support.analysis.episodes import HOST, PEER, many
from tests.support.analysis.hunts import DAYS, HOME, cells, ip, named, news, on_the_last_day, store_of


@pytest.mark.parametrize("first", ["crowd", "flood", "crowd flood"])
def test_a_follower_reports_a_flood_and_the_slow_crowd_around_it_once_each(tmp_path, first):
    told = []
    for parts in first, "crowd flood", "crowd flood":
        talks = {hour: [cells(many(25, 40 + hour), HOST, 1)] * ("crowd" in parts) for hour in range(24)}
        talks[17] += [cells(many(40, 130), HOST, 2000)] * ("flood" in parts)
        found = to_builtins(news(store := on_the_last_day(talks, DAYS[-2:]), site=HOME))
        store.published[DAYS[-1]] = replace(store.published[DAYS[-1]], created_s=2.0**31)
        options = {"webhook": None, "on_finding": told.append, "on_note": lambda _: None}
        follower = Follower(
            store, Selection((DAYS[-1],)), lambda *_, f=found: f, tmp_path / "state", **options
        )
        with closing(follower):
            follower.turn()
            follower._collect(600)
    assert sorted(len(one["hours"]) for one in told) == [1, 24] and told[0]["id"] != told[1]["id"]


@pytest.mark.parametrize(
    ("sender", "crowd", "victim"),
    [(HOST, ip("10.50.0.1") + 256 * np.arange(120), PEER), (PEER, many(150), HOST)],
)
def test_single_packets_from_a_crowd_hide_no_transfer(sender, crowd, victim):
    store = on_the_last_day({9: [cells(sender, victim, 15_000), cells(crowd, victim, 1)]}, DAYS[-2:])
    assert named(news(store, site=HOME)) == [("flood", victim), ("transfer", sender, victim)]


@pytest.mark.parametrize("is_answered", [True, False])
@pytest.mark.parametrize("scanner", ["203.0.113.1", HOST])
def test_a_repeated_scans_links_are_no_beacons(scanner, is_answered):
    targets = ip("10.50.0.1") + 256 * np.arange(300)
    scan = [cells(scanner, targets, 3), *[cells(targets, scanner, 3)] * is_answered]
    talks = {hour: scan + [cells(HOST, PEER, 20)] * (hour < 13) for hour in range(5, 19)}
    found = news(on_the_last_day(talks, DAYS[-2:]), site=HOME)
    assert named(found) == [("beacon", HOST, PEER), ("scan", scanner)]


@pytest.mark.parametrize("hours", [{*range(24)} - {13}, range(0, 24, 2)], ids=len)
def test_a_busy_hour_beside_a_silent_one_hides_no_beacon(hours):
    talks = {hour: [cells(HOST, PEER, 420 if hour == 12 else 20)] for hour in hours}
    assert named(news(on_the_last_day(talks, DAYS[-2:]), site=HOME)) == [("beacon", HOST, PEER)]


@pytest.mark.parametrize("is_answered", [True, False])
@pytest.mark.parametrize("hourly", [5, 200])
def test_a_scan_of_other_hosts_hides_no_beacons_to_the_scanner(hourly, is_answered):
    callers = ip("10.2.0.1") + 256 * np.arange(12)
    calls = [cells(callers, PEER, 12), *[cells(PEER, callers, 12)] * is_answered]
    talks = {
        hour: [*calls, cells(PEER, ip(f"10.{50 + hour}.0.9") + 256 * np.arange(hourly), 1)]
        for hour in range(24)
    }
    found = news(on_the_last_day(talks, DAYS[-2:]), site=HOME)
    assert named(found) == sorted([("scan", PEER), *(("beacon", f"10.2.{n}.1", PEER) for n in range(12))])


@pytest.mark.parametrize("count", [2, 3, 10])
def test_single_packets_from_a_crowd_hide_no_few_transfers(count):
    senders, crowd = ip("10.2.0.1") + 256 * np.arange(count), ip("10.50.0.1") + 256 * np.arange(150)
    store = on_the_last_day({9: [cells(senders, PEER, 40_000), cells(crowd, PEER, 1)]}, DAYS[-2:])
    found = [(f.address, f.value) for f in news(store, site=HOME) if f.kind == "transfer"]
    assert sorted(found) == [(f"10.2.{n}.1", 40_000) for n in range(count)]


@pytest.mark.parametrize("count", [15, 120])
def test_a_floods_many_heavy_sources_are_no_transfers(count):
    talks = {9: [cells(many(count, 40), HOST, 40_000), cells(many(150, 130), HOST, 1)]}
    assert named(news(on_the_last_day(talks, DAYS[-2:]), site=HOME)) == [("flood", HOST)]


@pytest.mark.parametrize("busy", [22, 23, 24])
def test_a_busy_hour_at_midnight_hides_no_beacon(busy):
    def traffic(day, hour):
        if 19 <= (at := hour + 24 * (DAYS.index(day) - DAYS.index(DAYS[-2]))) < 29:
            yield cells(HOST, PEER, 420 if at == busy else 20)

    assert named(news(store_of(traffic), site=HOME)) == [("beacon", HOST, PEER)]


def test_what_began_on_a_day_that_is_not_published_yet_keeps_its_id(monkeypatch):
    def traffic(day, hour):
        return [cells(many(1500), HOST, 3)] * ((day, hour) in {(DAYS[-2], 22), (DAYS[-2], 23), (DAYS[-1], 0)})

    (began,) = news(store := store_of(traffic), DAYS[-2], site=HOME)
    published, notes = store.days()[:-2], []
    monkeypatch.setattr(store, "days", lambda: published)
    for day in DAYS[-2:]:
        store.published[day] = replace(store.published[day], version=0, created_s=2.0**31)
    view = View.open(store, Selection((DAYS[-1],), so_far=True))
    found = hunt(view, site=HOME, recurring=False, on_note=notes.append)
    assert [(f.id, f.since) for f in found] == [(began.id, DAYS[-2])]
    assert any(f"{DAYS[-2]} may be incomplete: it is not published" in note for note in notes)


LIKE_CALLS = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="R705: a victim's even replies look like its own beacons"
)


@pytest.mark.parametrize("is_answered", [pytest.param(True, marks=LIKE_CALLS), False])
@pytest.mark.parametrize(("sources", "hourly"), [(300, 10), (30, 100)])
def test_a_returning_floods_sources_are_no_beacons(sources, hourly, is_answered):
    def traffic(day, hour):
        if day in DAYS[-2:] and 4 <= hour < 18:
            yield cells(many(sources), "10.7.0.1", hourly)
            yield from [cells("10.7.0.1", many(sources), hourly)] * is_answered
        if day == DAYS[-1] and 8 <= hour < 16:
            yield cells(HOST, PEER, 20)

    assert named(news(store_of(traffic), site=HOME)) == [("beacon", HOST, PEER)]


@pytest.mark.parametrize("pause", [{23}, {24}, {22, 23}, {23, 24}, {24, 25}], ids=str)
def test_a_short_pause_at_midnight_ends_no_flood(pause):
    def traffic(day, hour):
        at = hour + 24 * (DAYS.index(day) - DAYS.index(DAYS[-2]))
        return [cells(many(250, 40 + at), HOST, 2)] if 10 <= at < 38 and at not in pause else []

    (began,) = news(store := store_of(traffic), DAYS[-2], site=HOME)
    assert [(f.kind, f.id, f.since) for f in news(store, site=HOME)] == [("flood", began.id, DAYS[-2])]


def test_a_busy_hosts_many_beacons_are_listed_though_they_began_the_day_before():
    def traffic(day, hour):
        yield cells(HOST, "10.8.0.1", 30_000 + 997 * (hour % 7))
        if day == DAYS[-1] or (day == DAYS[-2] and hour >= 20):
            yield cells(HOST, ip("198.18.0.1") + 256 * np.arange(12), 180)

    found = named(news(store_of(traffic), site=HOME))
    assert found == sorted(("beacon", HOST, f"198.18.{n}.1") for n in range(12))
