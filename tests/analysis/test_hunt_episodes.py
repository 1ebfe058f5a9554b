"""An address's incident hides none that it has at another time of the day."""

from contextlib import closing

import numpy as np
import pytest
from msgspec import to_builtins
from msgspec.structs import replace

from hypersum.analysis.hunt.follow import Follower
from hypersum.analysis.shared.selection import Selection
from tests.support.analysis.episodes import FEW_DAYS, HOST, PEER, many
from tests.support.analysis.hunts import DAYS, HOME, cells, ip, news, on_the_last_day, store_of

CROWD = [cells(many(300), HOST, 1)], ("flood", HOST, 300)
HEAVY = [cells(many(60, 130), HOST, 1500)], ("flood", HOST, 90_000)
LIGHT = [cells(many(20, 140), HOST, 1000)], ("flood", HOST, 20_000)
DOWNLOAD = [cells(PEER, HOST, 60_000), cells(HOST, PEER, 9000)], ("transfer", PEER, 60_000)
UPLOAD = [cells(HOST, PEER, 30_000), cells(PEER, HOST, 6000)], ("transfer", HOST, 30_000)
WIDE = [cells(HOST, many(5000), 1)], ("scan", HOST, 5000)
NARROW = [cells(HOST, many(700, 130), 1)], ("scan", HOST, 700)


@pytest.mark.parametrize("days", [DAYS[-1:], FEW_DAYS], ids=len)
@pytest.mark.parametrize(
    ("first", "second", "hour"),
    [
        (CROWD, HEAVY, 15),
        (CROWD, HEAVY, 4),
        (HEAVY, LIGHT, 15),
        (DOWNLOAD, UPLOAD, 15),
        (DOWNLOAD, LIGHT, 15),
        (DOWNLOAD, LIGHT, 4),
        (WIDE, NARROW, 18),
    ],
)
def test_each_has_its_own_hours_size_and_id(days, first, second, hour):
    found = news(on_the_last_day({3: first[0], hour: second[0]}, days), site=HOME)
    assert sorted((f.hours, (f.kind, f.address, f.value)) for f in found) == [
        ([3], first[1]),
        ([hour], second[1]),
    ]
    assert len({f.id for f in found}) == 2


@pytest.mark.parametrize("days", [DAYS[-1:], FEW_DAYS], ids=len)
def test_an_upload_right_after_a_download_is_no_reply_to_it(days):
    found = news(on_the_last_day({3: DOWNLOAD[0], 4: UPLOAD[0]}, days), site=HOME)
    assert sorted((f.kind, f.address, f.value) for f in found) == [UPLOAD[1], DOWNLOAD[1]]


@pytest.mark.parametrize("days", [DAYS[-1:], FEW_DAYS], ids=len)
def test_a_flood_soon_after_a_smaller_one_is_given_with_its_size(days):
    found = news(on_the_last_day({3: CROWD[0], 5: [cells(many(250, 130), HOST, 360)]}, days), site=HOME)
    assert {f.value for f in found if 5 in f.hours} & {250, 90_000}  # Its sources, or its packets.


def test_a_short_pause_ends_no_incident():
    (found,) = news(on_the_last_day({3: WIDE[0], 6: NARROW[0]}, DAYS[-1:]), site=HOME)
    assert found.hours == [3, 6]


@pytest.mark.parametrize("order", [(3, 18), (18, 3)])
def test_a_follower_reports_each_once_in_whichever_order_their_files_come(tmp_path, order):
    told = []
    for hours in order[:1], order, (*order, 2, 19):
        store = on_the_last_day(dict.fromkeys(hours, NARROW[0]), DAYS[-1:])
        store.published[DAYS[-1]] = replace(store.published[DAYS[-1]], created_s=2.0**31)
        options = {"webhook": None, "on_finding": told.append, "on_note": lambda _: None}
        search = lambda *_, store=store: to_builtins(news(store, site=HOME))  # noqa: E731
        with closing(
            Follower(store, Selection((DAYS[-1],)), search, tmp_path / "state", **options)
        ) as follower:
            follower.turn()
            follower._collect(60)
    assert [finding["hours"] for finding in told] == [[hour] for hour in order]
    assert len({finding["id"] for finding in told}) == 2


def carpet(subnet, packets, first=40):
    return [cells(many(3000, first), ip(subnet) + 1 + np.arange(3000) % 200, packets)]


@pytest.mark.parametrize(
    ("subnet", "hours", "hour"),
    [("10.5.200.0", [3], 15), ("10.5.200.0", [3], 4), ("10.5.1.0", [3], 15), ("10.5.2.0", [3, 4], 6)],
)
@pytest.mark.parametrize("sizes", [(1, 10), (10, 1)])
def test_a_carpet_hides_no_other_in_its_16(subnet, hours, hour, sizes):
    talks = dict.fromkeys(hours, carpet("10.5.1.0", sizes[0])) | {hour: carpet(subnet, sizes[1], 130)}
    found = news(on_the_last_day(talks, DAYS[-2:]), site=HOME)
    assert sorted((f.hours, f.address, f.value) for f in found) == [
        (hours, "10.5.1.0/24", 3000 * sizes[0]),
        ([hour], f"{subnet}/24", 3000 * sizes[1]),
    ]


@pytest.mark.parametrize(
    ("first", "count", "is_told"),
    [
        ("10.7.0.0", 39, True),
        ("10.7.0.0", 5, False),
        ("40.0.0.0", 80, True),
        ("40.0.0.0", 39, False),
    ],
)
def test_a_burst_hides_no_scan_that_only_the_whole_day_shows(first, count, is_told):
    talks = {
        3: [cells(HOST, ip(first) + np.arange(199), 1)],
        15: [cells(HOST, ip(first) + 512 + np.arange(count), 1)],
    }
    found = news(on_the_last_day(talks, FEW_DAYS), site=HOME)
    assert sorted((f.hours, f.value) for f in found) == [([3], 199), *[([15], count)] * is_told]


@pytest.fixture(params=[5000, 700])
def past_midnight(request):
    talks = {
        (DAYS[-2], 3): many(request.param),
        (DAYS[-2], 23): many(700, 130),
        (DAYS[-1], 0): many(700, 140),
    }
    return store_of(lambda *when: [cells(HOST, talks[when], 1)] if when in talks else [], DAYS[-3:])


def test_a_second_incident_keeps_its_id_past_midnight(past_midnight):
    ids = {f.hours[0]: f.id for day in DAYS[-2:] for f in news(past_midnight, day, site=HOME)}
    assert ids[0] == ids[23] == f"{ids[3]}-2"
    both = news(past_midnight, f"{DAYS[-2]}..{DAYS[-1]}", site=HOME)
    assert {f.id: "went on" in f.why for f in both} == {ids[3]: False, ids[23]: True}


@pytest.mark.parametrize("days", [DAYS[-2:], DAYS[:-3:-1]])
def test_a_follower_reports_it_once_and_the_first_too(tmp_path, past_midnight, days):
    told = []
    options = {"webhook": None, "on_finding": told.append, "on_note": lambda _: None}
    for day in days:
        past_midnight.published[day] = replace(past_midnight.published[day], created_s=2.0**31)
        search = lambda *_, day=day: to_builtins(news(past_midnight, day, site=HOME))  # noqa: E731
        with closing(
            Follower(past_midnight, Selection((day,)), search, tmp_path / "state", **options)
        ) as follower:
            follower.turn()
            follower._collect(60)
    assert sorted(finding["hours"] == [3] for finding in told) == [False, True]


def test_an_upload_hides_no_earlier_beacon_on_its_link():
    talks = {hour: [cells(HOST, PEER, 12)] for hour in range(1, 9)} | {17: UPLOAD[0]}
    found = news(on_the_last_day(talks, FEW_DAYS), site=HOME)
    assert sorted((f.kind, f.hours) for f in found) == [("beacon", [*range(1, 9)]), ("transfer", [17])]


@pytest.mark.parametrize("packets", [1900, 3000])
def test_a_slow_upload_adds_up_at_any_rate(packets):
    talks = {hour: [cells(HOST, PEER, packets)] for hour in range(5)}
    (found,) = news(on_the_last_day(talks, FEW_DAYS), site=HOME)
    assert (found.kind, found.value) == ("transfer", 5 * packets)


def test_a_download_beside_two_smaller_ones_is_no_flood():
    talks = {9: [cells(PEER, HOST, 60_000), cells(many(2), HOST, 20_000), cells(many(30, 130), HOST, 80)]}
    assert {f.kind for f in news(on_the_last_day(talks, FEW_DAYS), site=HOME)} == {"transfer"}


@pytest.mark.parametrize("days", [DAYS[-1:], FEW_DAYS], ids=len)
@pytest.mark.parametrize(
    ("sender", "receiver", "packets", "others", "each"),
    [(HOST, PEER, 15_000, ip("10.3.0.1") + 256 * np.arange(30), 100), (PEER, HOST, 30_000, many(5), 3000)],
)
def test_a_transfer_is_named_beside_a_smaller_crowd(days, sender, receiver, packets, others, each):
    talks = {9: [cells(sender, receiver, packets), cells(others, receiver, each)]}
    found = news(on_the_last_day(talks, days), site=HOME)
    first, *rest = (f for f in found if f.kind == "transfer")
    assert (first.address, first.peer, first.hours) == (sender, receiver, [9])
    assert [f.value for f in rest] == [3000] * 5 * (each == 3000 and len(days) > 1)


@pytest.mark.parametrize("days", [DAYS[-1:], FEW_DAYS], ids=len)
@pytest.mark.parametrize("minutes", [(10, 60), (1, 60, 60, 5), (60, 10)], ids=str)
def test_a_steady_flood_is_one_at_whatever_minute_it_begins(days, minutes):
    talks = {hour: [cells(many(300), HOST, count)] for hour, count in enumerate(minutes, 3)}
    found = news(on_the_last_day(talks, days), site=HOME)
    assert [(f.kind, f.hours, f.value) for f in found] == [("flood", [*talks], 18_000)]


@pytest.mark.parametrize("packets", [300, 4000, 20_000])
def test_a_busy_hour_hides_no_beacon(packets):
    talks = {hour: [cells(HOST, PEER, packets if hour == 12 else 20)] for hour in range(24)}
    found = news(on_the_last_day(talks, FEW_DAYS), site=HOME)
    assert [(f.value, len(f.hours)) for f in found if f.kind == "beacon"] == [(20, 24)]
    assert [f.hours for f in found if f.kind != "beacon"] == [[12]] * (packets > 300)


@pytest.mark.parametrize("busy", [(5, 12, 19), (11, 12, 13), range(8, 14)], ids=str)
def test_many_busy_hours_hide_no_beacon(busy):
    talks = {hour: [cells(HOST, PEER, 200 + 20 * hour if hour in busy else 20)] for hour in range(24)}
    found = news(on_the_last_day(talks, FEW_DAYS), site=HOME)
    assert [(f.kind, f.value, len(f.hours)) for f in found] == [("beacon", 20, 24)]


@pytest.mark.parametrize("is_answered", [True, False])
@pytest.mark.parametrize(
    ("sources", "victims", "name"),
    [
        (ip("10.20.0.1") + 256 * np.arange(300), HOST, HOST),
        (many(600), ip("10.5.1.1") + np.arange(600) % 50, "10.5.1.0/24"),
    ],
    ids=["inside", "carpet"],
)
def test_no_floods_links_are_beacons(sources, victims, name, is_answered):
    flood = [cells(sources, victims, 10), *[cells(victims, sources, 10)] * is_answered]
    talks = {hour: [*flood, cells("10.3.0.1", PEER, 20)] for hour in range(10, 24)}
    found = news(on_the_last_day(talks, FEW_DAYS), site=HOME)
    assert [(f.address, f.peer) for f in found if f.kind == "beacon"] == [("10.3.0.1", PEER)]
    assert name in {f.address for f in found}


@pytest.mark.parametrize(("caller", "is_answered"), [("10.3.0.1", True), (HOST, False)])
def test_a_long_floods_sources_are_no_beacons(caller, is_answered):
    flood = [cells(many(300), HOST, 10), *[cells(HOST, many(300), 10)] * is_answered]
    talks = {hour: flood + [cells(caller, PEER, 20)] * (hour < 18) for hour in range(10, 24)}
    found = news(on_the_last_day(talks, FEW_DAYS), site=HOME)
    assert sorted((f.kind, f.address, f.peer) for f in found) == [
        ("beacon", caller, PEER),
        ("flood", HOST, None),
    ]


@pytest.mark.parametrize("is_outward", [True, False])
def test_a_slow_sweep_explains_no_packets_to_the_internet(is_outward):
    talks = {hour: [cells(HOST, ip(f"10.9.{hour}.1") + np.arange(2), 1)] for hour in range(24)}
    talks[17].append(cells(HOST, many(20) if is_outward else ip("10.9.0.1") + 256 * np.arange(16), 500))
    found = news(on_the_last_day(talks, FEW_DAYS), site=HOME)
    assert [(f.kind, f.hours) for f in found if f.kind != "scan"] == [("change", [17])] * is_outward
    assert [f.address for f in found if f.kind == "scan"] == [HOST]


def test_a_slow_sweep_explains_no_packets_to_old_peers():
    def traffic(day, hour):
        is_burst = (day, hour) == (FEW_DAYS[-1], 17)
        if is_burst or hour == 3:
            yield cells(HOST, ip("10.60.0.1") + 256 * np.arange(20), 1000 if is_burst else 5)
        if day == FEW_DAYS[-1]:
            yield cells(HOST, ip(f"10.9.{hour}.1") + np.arange(2), 1)

    found = news(store_of(traffic, FEW_DAYS), site=HOME)
    assert sorted((f.kind, f.address, f.value) for f in found) == [
        ("change", HOST, 20_002),
        ("scan", HOST, 68),  # With its old peers.
    ]


@pytest.mark.parametrize("counts", [(20, 20, 20), (20, 20, 20, 4), (15, 15, 15, 15)], ids=str)
def test_small_sweeps_are_not_listed_again_as_their_sum(counts):
    sweeps = dict(zip((2, 8, 14, 20), counts, strict=False))
    talks = {hour: [cells(HOST, ip(f"10.9.{hour}.1") + np.arange(n), 1)] for hour, n in sweeps.items()}
    found = news(on_the_last_day(talks, FEW_DAYS), site=HOME)
    assert sorted((f.hours, f.value) for f in found) == [([hour], n) for hour, n in sweeps.items() if n > 4]


def test_a_slow_scan_explains_no_heavy_traffic():
    def traffic(day, hour):
        yield cells(HOST, many(32, 140), 1875 if (day, hour) == (DAYS[-1], 15) else 6)
        if (day, hour) == (DAYS[-1], 3):
            yield cells(HOST, many(60), 1)

    found = news(store_of(traffic, FEW_DAYS), site=HOME)
    assert sorted((f.kind, f.value) for f in found) == [("scan", 60), ("transfer", 1875)]
    assert any("31 other links did the like" in f.why for f in found)


def test_a_sweep_with_heavy_new_links_in_another_hour_hides_no_burst_to_old_peers():
    def traffic(day, hour):
        is_last = day == FEW_DAYS[-1]
        if hour == 3 or (is_last and hour == 17):
            yield cells(HOST, ip("10.60.0.1") + 256 * np.arange(20), 5 if hour == 3 else 1000)
        if is_last:
            yield cells(HOST, ip(f"10.9.{hour}.1") + np.arange(2), 600 if hour < 12 else 1)

    assert ("change", [17]) in [(f.kind, f.hours) for f in news(store_of(traffic, FEW_DAYS), site=HOME)]
