"""A light crowd hides no heavier incident of its hours, and its links are no findings."""

from contextlib import closing

import numpy as np
import pytest
from msgspec import to_builtins
from msgspec.structs import replace

from hypersum.analysis.hunt.follow import Follower
from hypersum.analysis.hunt.search import hunt
from hypersum.analysis.reader.view import View
from hypersum.analysis.shared.selection import Selection
from tests.support.analysis.episodes import HOST, PEER, many
from tests.support.analysis.hunts import DAYS, HOME, cells, ip, named, news, on_the_last_day, store_of
from tests.support.analysis.misses import (
    SHORT_BEACON,
)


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
    assert named(found) == [("beacon", "10.2.0.1", PEER), ("scan", PEER)]
    assert any("11 other links did the like" in one.why for one in found)


@pytest.mark.parametrize("count", [2, 3, 10])
def test_single_packets_from_a_crowd_hide_no_few_transfers(count):
    senders, crowd = ip("10.2.0.1") + 256 * np.arange(count), ip("10.50.0.1") + 256 * np.arange(150)
    store = on_the_last_day({9: [cells(senders, PEER, 40_000), cells(crowd, PEER, 1)]}, DAYS[-2:])
    transfers = [("transfer", f"10.2.{n}.1", 40_000) for n in range(count)]
    found = sorted((f.kind, f.address, f.value) for f in news(store, site=HOME))
    assert found == ([("flood", PEER, 150 + count), *transfers] if count < 10 else [("flood", PEER, 400_150)])


@pytest.mark.parametrize("count", [15, 120])
def test_a_floods_many_heavy_sources_are_no_transfers(count):
    talks = {9: [cells(many(count, 40), HOST, 40_000), cells(many(150, 130), HOST, 1)]}
    assert named(news(on_the_last_day(talks, DAYS[-2:]), site=HOME)) == [("flood", HOST)]


@pytest.mark.parametrize("busy", [22, 23, 24])
@SHORT_BEACON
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


@pytest.mark.parametrize("is_answered", [True, False])
@pytest.mark.parametrize(("sources", "hourly"), [(300, 10), (30, 100)])
def test_a_returning_floods_sources_are_no_beacons(sources, hourly, is_answered):
    def traffic(day, hour):
        if day in DAYS[-2:] and 4 <= hour < 18:
            yield cells(many(sources), "10.7.0.1", hourly)
            yield from [cells("10.7.0.1", many(sources), hourly)] * is_answered
        if day == DAYS[-1] and 8 <= hour < 16:
            yield cells(HOST, PEER, 20)

    assert named(news(store_of(traffic), site=HOME)) == [("beacon", HOST, PEER), ("flood", "10.7.0.1")]


def test_a_busy_hosts_many_beacons_are_listed_though_they_began_the_day_before():
    def traffic(day, hour):
        yield cells(HOST, "10.8.0.1", 30_000 + 997 * (hour % 7))
        if day == DAYS[-1] or (day == DAYS[-2] and hour >= 20):
            yield cells(HOST, ip("198.18.0.1") + 256 * np.arange(12), 180)

    found = named(news(store_of(traffic), site=HOME))
    assert found == sorted(("beacon", HOST, f"198.18.{n}.1") for n in range(12))


def test_a_fast_scan_of_other_hosts_hides_no_hundred_beacons_to_the_scanner():
    calls = cells(ip("10.2.0.1") + 256 * np.arange(120), PEER, 12)
    talks = {h: [calls, cells(PEER, ip(f"10.{50 + h}.0.9") + 256 * np.arange(200), 1)] for h in range(24)}
    assert "beacon" in {f.kind for f in news(on_the_last_day(talks, DAYS[-2:]), site=HOME)}


@pytest.mark.parametrize(("count", "expected"), [(10, 10), (11, 1), (64, 1)])
def test_many_neighbours_that_share_a_scan_are_one_finding(count, expected):
    hosts = ip("203.0.113.0") + np.arange(100 * count) % count
    found = news(on_the_last_day({9: [cells(hosts, many(100 * count), 1)]}, DAYS[-2:]), site=HOME)
    assert [(f.kind, f.value) for f in found] == [("scan", 100)] * expected
    assert (
        (f"{count} of its hosts stand out alike" in found[0].why)
        == ("/" in found[0].address)
        == (expected == 1)
    )


def test_a_carpet_that_adds_little_to_a_busy_subnet_is_one_finding_and_hides_no_larger_flood():
    def traffic(day, hour):
        yield cells("10.8.0.1", "10.5.1.1", 90_000)
        if (day, hour) == (DAYS[-1], 9):
            yield cells(many(32 * 150), ip("10.5.1.64") + np.arange(32 * 150) % 32, 1)
            yield cells(many(5000, 130), "10.5.1.70", 1)

    found = news(store_of(traffic, DAYS[-2:]), site=HOME)
    assert [(f.kind, f.address, f.value) for f in found] == [
        ("flood", "10.5.1.70", 5150),
        ("flood", "10.5.1.64/27", 150),
    ]


def calling(calls, others):
    """On each earlier day another host has a new link with the `others` calls an hour, for 16 hours."""

    def traffic(day, hour):
        if day == DAYS[-1] and hour < 16:
            yield cells(HOST, PEER, calls[hour % 2])
        elif day != DAYS[-1] and hour < 16:
            yield cells(f"10.3.0.{DAYS.index(day)}", f"50.{DAYS.index(day)}.0.1", others[hour % 2])

    return named(news(store_of(traffic), site=HOME))


def test_a_beacon_is_news_if_it_is_far_more_even_than_new_links_commonly_are():
    assert calling((40, 41), (400, 510)) == [("beacon", HOST, PEER)]
    assert calling((40, 41), (400, 410)) == calling((40, 51), (400, 510)) == []


@pytest.mark.parametrize("hours", [12, 14])
def test_without_the_table_a_beacon_need_only_outlast_what_is_common(hours):
    def traffic(day, hour):
        yield from [cells(HOST, PEER, 20)] * (day == DAYS[-1] and hour < hours)
        yield from [cells(f"10.3.0.{DAYS.index(day)}", f"50.{DAYS.index(day)}.0.1", 90)] * (6 <= hour < 18)

    assert named(news(store_of(traffic), site=HOME)) == [("beacon", HOST, PEER)] * (hours > 12)


def test_a_beacon_s_hours_before_midnight_count_towards_what_is_common():
    def traffic(day, hour):
        at = hour + 24 * (DAYS.index(day) - DAYS.index(DAYS[-1]))
        yield from [cells(HOST, PEER, 20)] * (-9 <= at < 9)
        yield from [cells(f"10.3.0.{DAYS.index(day)}", f"50.{DAYS.index(day)}.0.1", 90)] * (8 <= hour < 18)

    assert named(news(store_of(traffic), site=HOME)) == [("beacon", HOST, PEER)]
