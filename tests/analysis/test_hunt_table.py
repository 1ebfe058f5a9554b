"""What an analyst looks for is found once, with who called, amid a routine that resembles it."""

import shutil
import warnings
from itertools import pairwise

import numpy as np
import pytest

import hypersum
from hypersum.analysis.hunt import days
from hypersum.analysis.hunt.measures import DAY as WHOLE
from hypersum.analysis.hunt.measures import HOST, HOURLY, MEASURE_SHIFT, SORT, Measure, Profile
from hypersum.analysis.hunt.site import Site
from hypersum.analysis.hunt.survey import MOST, Survey
from hypersum.analysis.reader import table
from hypersum.analysis.reader.store import open_source
from hypersum.analysis.reader.view import View
from hypersum.analysis.shared.addresses import Addresses
from hypersum.analysis.shared.recent import Recent
from hypersum.analysis.shared.rows import link_keys, run_starts
from hypersum.analysis.shared.selection import Selection
from hypersum.matrix.cells import Cells, concatenate
from hypersum.matrix.keys import Section
from hypersum.matrix.table import last_words
from tests.support.analysis.commands import read
from tests.support.analysis.hunts import DAYS, HOME, named, news
from tests.support.analysis.network import HOUR, RESET, SYN, SYN_ACK, UDP, Network, ip, times

*_, EVE, DAY = DAYS
WEB, SHOP, LOGIN, FILES, DOWN = "10.0.0.80", "10.0.0.81", "10.0.0.22", "10.0.0.45", "10.0.0.9"
DESKS, VISITORS = ip("10.1.0.1", 40), ip("60.0.0.1", 300, 4099)


def routine(net, number):
    """Visitors, an inbound monitor, pollers, a backup, a weekly audit, scanners and a lab behind a tap."""
    random, day = np.random.default_rng(number), times(0, 24 * HOUR, 288)
    net.calls(times(0, 24 * HOUR, 2880), np.resize(VISITORS, 2880), WEB, 443, sent=2, got=2)
    net.calls(day, "70.0.0.1", LOGIN, 22)
    net.calls(day, "70.0.0.2", SHOP, 443)
    for desk in DESKS:
        net.calls(day[::6], desk, "80.0.0.1", 443, sent=1, got=1)
        net.calls(random.uniform(0, 86000, 5), desk, FILES, 445)
    net.calls(2 * HOUR + 1200 * number, FILES, "81.0.0.1", 22, sent=5000, got=900, sizes=(1500, 60))
    net.calls(day, DOWN, FILES, 445)
    net.calls(day[: 120 if number == 7 else None], "10.5.0.1", "10.5.0.2", 80, sent=9, tap="lab")
    net.calls(day, "10.6.0.1", "10.6.0.2", 80, tap="core")
    if number % 7 == 0:
        net.calls(times(9 * HOUR, 600, 250), "10.0.0.4", ip("10.1.0.1", 250), 22, answer=RESET)
    for scanner in ip(f"90.{number}.0.1", 5, 256):
        net.calls(times(random.uniform(0, 80000), 900, 300), scanner, ip("10.2.0.0", 300), 23, answer=None)


def incidents(net):
    net.packets(times(14 * HOUR + 600, 60, 1500), np.resize(VISITORS, 1500), WEB, 50001, 443, SYN)
    net.packets(
        times(5 * HOUR + 1200, 600, 6000), ip("61.0.0.1", 6000, 257), "10.0.0.53", 123, 40000, proto=UDP
    )
    net.packets(
        times(20 * HOUR, 300, 15360),
        ip("62.0.0.1", 15360),
        np.resize(ip("10.3.0.0", 512), 15360),
        53,
        40000,
        proto=UDP,
    )
    net.calls(times(3 * HOUR, 300, 500), "10.1.0.1", ip("10.4.0.0", 500), 445, answer=RESET)
    net.calls(times(0, 20 * HOUR, 60), "10.1.0.2", ip("10.4.4.0", 60), 22, answer=None)
    net.calls(times(11 * HOUR, 900, 1000), "10.1.0.3", ip("63.0.0.1", 1000, 65537), 22)
    net.calls(times(7 * HOUR, 60, 1000), "10.1.0.4", FILES, 1 + np.arange(1000), answer=RESET)
    net.calls(times(8 * HOUR, 3000, 600), "64.0.0.1", LOGIN, 22, sent=10, got=10)
    gaps = 600 * np.random.default_rng(0).uniform(0.6, 1.4, 100)
    net.calls(4 * HOUR + np.cumsum(gaps), "10.1.0.5", "65.0.0.1", 443)
    for tap in "edge", "core":
        net.calls(
            16 * HOUR + 120, "10.1.0.6", "66.0.0.1", 443, sent=4700, got=2000, sizes=(1500, 60), tap=tap
        )
    net.calls(times(18 * HOUR, 600, 4), "67.0.0.1", "10.1.0.7", 4444, sent=8, got=8)
    reflected = times(21 * HOUR, 120, 2000), ip("69.0.0.1", 2000, 257)
    net.packets(*reflected, "10.0.0.54", 80, 40000, SYN_ACK)
    net.packets(reflected[0], "10.0.0.54", reflected[1], 40000, 80, RESET)
    # Ten bots ask for large pages, whose replies are no uploads.
    net.calls(
        times(9 * HOUR, 600, 3000),
        np.resize(ip("68.0.0.1", 10, 256), 3000),
        SHOP,
        443,
        sent=1,
        got=14,
        sizes=(200, 1500),
    )


def lookalikes(net):
    net.calls(times(0, 24 * HOUR, 72), "71.0.0.1", WEB, 8728, answer=RESET)  # Its resets are no beacon.
    net.packets(
        times(6 * HOUR, 600, 4000), "72.0.0.1", ip("10.8.0.0", 4000, 13), 80, 40000, SYN_ACK
    )  # Backscatter.
    net.calls(times(13 * HOUR, 50, 12), "10.1.0.8", ip("73.0.0.1", 12), 443, sent=50, got=150)  # Downloads.


EXPECTED = {
    ("flood", WEB): ("inbound", "peer", ["tcp/443"], "14:10"),
    ("flood", "10.0.0.53"): ("inbound", None, ["udp/123"], "05:20"),
    ("flood", "10.3.0.0/23"): ("inbound", None, ["udp/53"], "20:00"),
    ("flood", "10.0.0.54"): ("inbound", None, ["tcp/80"], "21:00"),
    ("flood", SHOP): ("inbound", "peer", ["tcp/443"], "09:00"),
    ("scan", "10.1.0.1"): ("internal", "address", ["tcp/445"], None),
    ("scan", "10.1.0.2"): ("internal", "address", ["tcp/22", "tcp/445"], None),
    ("scan", "10.1.0.3"): ("outbound", "address", ["tcp/22"], None),
    ("scan", "10.1.0.4", FILES): ("internal", "address", [], "07:00"),
    ("guessing", "64.0.0.1", LOGIN): ("inbound", "address", ["tcp/22"], "08:00"),
    ("beacon", "10.1.0.5", "65.0.0.1"): ("outbound", "address", ["tcp/443"], "04:11"),
    ("transfer", "10.1.0.6", "66.0.0.1"): ("outbound", "address", ["tcp/443"], "16:02"),
    ("service", "10.1.0.7"): ("inbound", "peer", ["tcp/4444"], None),
    ("change", DOWN): (None, "address", [], None),
    ("quiet-tap", "lab"): (None, None, [], None),
}


def week():
    net = Network()
    for number, net.day in enumerate(DAYS):
        routine(net, number)
    incidents(net)
    lookalikes(net)
    net.drop(DOWN, 10 * HOUR, 16 * HOUR)
    return net


@pytest.fixture(scope="module")
def folder(tmp_path_factory):
    store = week().publish(folder := tmp_path_factory.mktemp("week"))
    shutil.rmtree(folder / "captures")
    return store


@pytest.fixture(scope="module")
def found(folder):
    return {named([one])[0]: one for one in news(open_source(folder), site=HOME)}


def test_each_incident_is_one_finding_and_nothing_else_is(folder):
    assert named(news(open_source(folder), site=HOME)) == sorted(EXPECTED)


def test_a_day_of_routine_has_none(folder):
    assert news(open_source(folder), EVE, site=HOME) == []


@pytest.mark.parametrize("name", sorted(EXPECTED.keys() - {("change", DOWN)}), ids="-".join)
def test_it_has_its_direction_caller_services_and_start(found, name):
    one = found[name]
    assert (one.direction, one.caller, one.services, one.start and one.start[11:16]) == EXPECTED[name]


def test_the_figures_are_those_that_were_planted(found):
    flood, upload = found["flood", "10.0.0.53"], found["transfer", "10.1.0.6", "66.0.0.1"]
    assert (flood.value, flood.rate, flood.hours, flood.taps) == (600, 10, [5], ["edge"])
    assert "6,000 sources, most as replies that it never asked for" in flood.why
    assert (found["scan", "10.1.0.4", FILES].value, found["guessing", "64.0.0.1", LOGIN].value) == (1000, 600)
    assert (found["change", DOWN].hours, found["change", DOWN].value) == ([*range(10, 16)], 0)
    assert "core and edge saw the same traffic, so about 4,701 packets and 7,050,060 bytes" in upload.why


def test_each_command_works_without_the_captures(folder, found):
    for one in found.values():
        assert read(folder, one.command.removeprefix("hypersum ")), one.command


def test_a_contact_says_who_called(folder):
    site = Site(HOME.home, watch=Addresses.parse(["70.0.0.1", "65.0.0.1"]))
    contacts = [one for one in news(open_source(folder), site=site) if one.kind == "contact"]
    assert {(one.address, one.direction, one.caller) for one in contacts} == {
        ("70.0.0.1", "inbound", "address"),
        ("65.0.0.1", "outbound", "peer"),
    }


def test_a_day_without_the_table_is_hunted_and_says_what_it_cannot_know(tmp_path):
    store, notes = week().publish(tmp_path, packets_only=True), []
    found = {named([one])[0]: one for one in news(open_source(store), site=HOME, on_lack=notes.append)}
    assert found.keys() >= {("flood", "10.0.0.53"), ("scan", "10.1.0.1"), ("beacon", "10.1.0.5", "65.0.0.1")}
    beacon = found["beacon", "10.1.0.5", "65.0.0.1"]
    assert (beacon.direction, beacon.caller, beacon.sent_bytes) == (None, None, None)
    assert "this day doesn't keep which end called" in beacon.why and "who called" in notes[0]
    assert all(read(store, one.command.removeprefix("hypersum ")) for one in found.values())


def test_with_no_earlier_day_a_short_list_says_so(folder):
    with warnings.catch_warnings(record=True) as notes:
        warnings.simplefilter("always")
        found = hypersum.open(folder).day(DAY).hunt(baseline_days=0, home="10.0.0.0/8")
    kinds = [one.kind for one in found]
    guesses = [kind for kind in kinds if kind not in ("largest", "quiet-tap")]
    assert kinds[-1] == "largest" and kinds.count("largest") <= 4 and len(guesses) == 6
    assert {*guesses} >= {"scan", "flood", "guessing", "transfer"}
    assert any("no earlier day to compare with" in str(note.message) for note in notes)


@pytest.mark.parametrize("sources", [1, 300])
def test_a_glance_finds_a_flood_of_a_minute_under_its_id(tmp_path, sources):
    net = Network()
    for number, net.day in enumerate(DAYS[-2:]):
        routine(net, number + 1)
    net.packets(times(23 * HOUR, 60, 1500), np.resize(VISITORS[:sources], 1500), WEB, 50001, 443, SYN)
    net.calls(times(23 * HOUR, 60, 2000), "10.1.0.4", FILES, 1 + np.arange(2000), answer=RESET)
    net.calls(23 * HOUR, "10.1.0.6", "66.0.0.1", 443, sent=4700, got=2000, sizes=(1500, 60))
    source = open_source(net.publish(tmp_path))
    (flood,) = news(source, site=HOME, is_glance=True)
    assert flood.id in {one.id for one in news(source, site=HOME)} and (flood.kind, flood.address) == (
        "flood",
        WEB,
    )


def test_a_flood_that_returns_and_an_answered_scan_are_no_beacons_and_hide_none(tmp_path):
    net, bots = Network(), ip("61.0.0.1", 300, 256)
    for number, net.day in enumerate(DAYS[-4:]):
        routine(net, number + 1)
        for hour in range(4, 18) if number > 1 else ():
            net.calls(hour * HOUR + np.arange(300), bots, SHOP, 443, sent=1, got=1)
    for hour in range(24):
        net.calls(hour * HOUR, "65.0.0.1", ip("10.7.0.0", 100) + 100 * hour, 23, answer=RESET)
        net.calls(hour * HOUR, ip("10.9.0.1", 100), "65.0.0.1", 443)
    (beacon,) = (one for one in news(open_source(net.publish(tmp_path)), site=HOME) if one.kind == "beacon")
    assert (beacon.peer, beacon.direction) == ("65.0.0.1", "outbound") and "99 other links" in beacon.why


def test_a_slow_sweep_hides_no_burst_to_known_servers(tmp_path):
    net, servers = Network(), ip("10.0.9.1", 20)
    for number, net.day in enumerate(DAYS[-2:]):
        routine(net, number + 1)
        net.calls(HOUR, "10.1.0.1", servers, 445)
    net.calls(times(0, 24 * HOUR, 96), "10.1.0.1", ip("10.4.0.0", 96), 22, answer=None)
    net.calls(17 * HOUR, "10.1.0.1", servers, 445, sent=1500, got=100, sizes=(1500, 60))
    found = [one for one in news(open_source(net.publish(tmp_path)), site=HOME) if one.address == "10.1.0.1"]
    assert sorted((one.kind, len(one.hours) > 1) for one in found) == [("scan", True), ("transfer", False)]


def test_a_large_day_s_profile_is_kept_on_disk_and_a_damaged_one_is_made_again(
    folder, found, tmp_path, monkeypatch
):
    def surveys():
        monkeypatch.setattr(days, "_recent", Recent(1 << 20))
        asked.clear()
        assert {named([one])[0]: one for one in news(open_source(folder), site=HOME)} == found
        return asked.count(Survey)

    asked, reduce = [], days.Day.reduce
    monkeypatch.setattr(
        days.Day, "reduce", lambda day, at, job, *more: asked.append(type(job)) or reduce(day, at, job, *more)
    )
    monkeypatch.setattr(days, "LEAST_KEPT_CELLS", 0)
    monkeypatch.setenv("XDG_CACHE_HOME", str(tmp_path))
    assert (surveys(), surveys()) == (4 * len(DAYS), 0)
    path = min(tmp_path.glob("hypersum/profiles/*"))
    path.write_bytes(path.read_bytes()[:-9] + bytes(9))
    assert surveys() == 4


@pytest.fixture(scope="module")
def rows(folder):
    view = View.open(open_source(folder), Selection((DAY,)))
    return concatenate(list(table.rows(view, ["ports", "tap", "hour"])))


def profile_of(parts, most=MOST):
    results = (Survey(HOME.home, most).apply([part]) for part in parts)
    found = Profile.joined(map(Profile.expanded, results), most, is_whole=True)
    return found.completed(Profile.joined([], most), most).in_order()


def test_a_profile_is_the_same_wherever_scans_are_cut(rows):
    cuts = [*run_starts(link_keys(rows))[::211], len(rows)]
    whole, joined = profile_of([rows]), profile_of(rows[a:b] for a, b in pairwise(cuts))
    assert sorted(whole.records.tolist()) == sorted(joined.records.tolist())
    (sweep,) = (own for own in whole.of(Measure.PEERS) if own[HOST][1] == ip("10.1.0.3"))
    assert (sweep[HOURLY][11], sweep[WHOLE]) == (1001, 1001)


def test_a_cut_profile_keeps_the_largest_and_bounds_the_rest_whatever_the_counts(rows):
    heavy = Cells(rows.section, rows.keys, rows.counts * 1000, rows.more * 1000)
    whole, cut = profile_of([heavy], MOST), profile_of([heavy], 3)
    for sort in set(whole.of(Measure.PACKETS)[:, SORT].tolist()):
        all_, kept = (
            sorted(own.records[own.records[:, SORT] == sort, HOURLY].max(axis=1)) for own in (whole, cut)
        )
        assert sort >> MEASURE_SHIFT == Measure.PACKETS and kept == all_[-3:]
        assert int(cut.cuts[sort]) == (-(-int(all_[-4]) // 100) if len(all_) > 3 else 0)


def test_a_subnets_busiest_minute_is_the_same_wherever_scans_are_cut():
    hosts = np.arange(200, dtype=np.uint64)
    words = last_words(Section.DST4.minutes, tap=1, time=600 + hosts // 100)
    keys = np.column_stack([(hosts + np.uint64(ip("10.3.0.0"))) << np.uint64(32), words])
    minutes = Cells(Section.DST4.minutes, keys, np.full(200, 9, np.uint64), np.zeros((200, 3), np.uint64))
    for parts in [minutes], [minutes[:30], minutes[30:100], minutes[100:]]:
        (subnet,) = profile_of(parts).of(Measure.SUBNET_A_MINUTE)
        assert subnet[HOURLY].tolist() == [900 * (hour == 10) for hour in range(24)]


@pytest.mark.parametrize("most", [5, 100])
def test_a_profile_is_the_same_however_few_records_a_scan_may_send(folder, monkeypatch, most):
    def profile(each):
        monkeypatch.setattr(days, "_recent", Recent(1 << 20))
        monkeypatch.setattr(days, "LEAST_SCAN_RECORDS", each)
        found = days.Day(View.open(open_source(folder), Selection((DAY,)))).profile(HOME.home)
        return sorted(found.records.tolist()), found.cuts.tolist()

    monkeypatch.setattr(days, "MOST", most)
    monkeypatch.setattr(days, "SCAN_RECORDS", 0)
    assert profile(1) == profile(3) == (whole := profile(most))
    assert any(whole[1]) or most > 5
