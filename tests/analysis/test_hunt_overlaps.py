"""One incident neither hides nor multiplies another, and a hunt says truly what it went by."""

import numpy as np
import pytest

import hypersum
from hypersum.analysis.hunt.site import Known, Site
from hypersum.analysis.shared.addresses import Addresses
from hypersum.matrix.cells import count_keys
from hypersum.matrix.keys import Section
from tests.analysis import planted
from tests.analysis.stores import publish
from tests.support.analysis.following import DAY, USUAL
from tests.support.analysis.hunts import DAYS, HOME, cells, ip, named, news, on_the_last_day, store_of
from tests.support.analysis.misses import (
    MOSTLY_OTHERS,
)


@pytest.mark.parametrize("days", [DAYS[-1:], DAYS])
@pytest.mark.parametrize("scanner", ["10.2.0.1", "192.0.2.9"])
def test_the_subnets_that_answer_a_sweep_are_no_scanners(days, scanner):
    swept = ip("10.64.0.0") + np.arange(2048)
    store = on_the_last_day({9: [cells(scanner, swept, 1), cells(swept[::2], scanner, 1)]}, days)
    assert named(news(store, site=HOME)) == [("scan", scanner)]


@pytest.mark.parametrize("sources", [5000, 100_000])
def test_a_flood_does_not_cover_its_victim_s_upload(sources):
    forged = (40 << 24) + 4099 * np.arange(sources)
    upload = [cells("10.1.1.80", "192.0.2.96", 20_000), cells("192.0.2.96", "10.1.1.80", 1000)]
    store = on_the_last_day({9: [cells(forged, "10.1.1.80", 1), *upload]})
    assert named(news(store, site=HOME)) == [("flood", "10.1.1.80"), ("transfer", "10.1.1.80", "192.0.2.96")]


def test_long_replies_to_a_flood_are_no_transfers():
    bots = (40 << 24) + 65537 * np.arange(200)
    store = on_the_last_day({9: [cells(bots, "10.1.1.80", 3000), cells("10.1.1.80", bots, 6000)]})
    assert [f.address for f in news(store, site=HOME)] == ["10.1.1.80"]


@pytest.mark.parametrize("days", [DAYS[-1:], DAYS])
@pytest.mark.parametrize(
    ("sources", "answers"), [(10, 6000), (10, 4000), pytest.param(3, 24_000, marks=MOSTLY_OTHERS), (40, 3000)]
)
def test_a_few_sources_are_a_flood_though_their_victim_answers_with_more(days, sources, answers):
    bots = (40 << 24) + 65537 * np.arange(sources)
    store = on_the_last_day({9: [cells(bots, "10.1.1.80", 3000), cells("10.1.1.80", bots, answers)]}, days)
    (found,) = news(store, site=HOME)
    assert (found.kind, found.address, found.direction) == ("flood", "10.1.1.80", None)
    assert f"{sources} sources" in found.why
    assert (f"sources, and it sent {sources * answers:,};" in found.why) == (answers > 3000)


def test_uploads_that_are_only_acknowledged_are_no_flood():
    sinks = (40 << 24) + 65537 * np.arange(3)
    store = on_the_last_day({9: [cells("10.1.1.80", sinks, 20_000), cells(sinks, "10.1.1.80", 1000)]})
    assert [(f.kind, f.address) for f in news(store, site=HOME)] == [("transfer", "10.1.1.80")] * 3


@pytest.mark.parametrize(
    ("days", "outside", "inside", "hour"),
    [(DAYS, 5000, 150, 18), (DAYS, 5000, 12, 18), (DAYS, 200, 3000, 3), (DAYS[-1:], 300, 2000, 18)],
)
def test_a_host_s_scans_of_the_internet_and_of_its_neighbours_are_two(tmp_path, days, outside, inside, hour):
    talks = {3: [cells("10.2.0.1", (40 << 24) + 4099 * np.arange(outside), 1)]}
    talks.setdefault(hour, []).append(cells("10.2.0.1", ip("10.30.0.0") + np.arange(inside), 1))
    found = news(store := on_the_last_day(talks, days), site=HOME)
    assert {f.direction: (f.kind, f.hours, f.value) for f in found} == {
        "internal": ("scan", [hour], inside),
        None: ("scan", [3], outside),
    }
    assert len({f.id for f in found}) == len(found) == 2
    for dismissed, left in ("internal", outside), ("outbound", inside):
        (tmp_path / "known").write_text(f"scan,10.2.0.1,{dismissed}")
        assert [f.value for f in news(store, site=Site(HOME.home, Known.read(tmp_path / "known")))] == [left]


def test_a_scan_of_random_addresses_is_one_though_a_few_lie_inside():
    targets = np.random.default_rng(1).integers(2**32, size=40_000)
    (found,) = news(on_the_last_day({3: [cells("10.2.0.1", targets, 1)]}), site=HOME)
    assert (found.kind, found.direction) == ("scan", None)


def test_a_carpet_s_many_hosts_crowd_out_no_weaker_flood():
    both = planted.carpet("10.20.64.0/22", 150, [9]), planted.flood("10.99.0.6", 110, [9])
    store, notes = on_the_last_day({9: [event.cells[9] for event in both]}, DAYS[-1:]), []
    assert named(news(store, on_note=notes.append)) == [("flood", "10.20.64.0/22"), ("flood", "10.99.0.6")]
    assert not notes


def test_a_subnet_s_rise_in_packets_does_not_hide_a_sweep_from_it():
    def traffic(day, hour):
        is_due = (day, hour) == (DAYS[-1], 9)
        for server in range(1, 6):
            yield cells(f"10.0.0.{server}", ip("10.1.0.0") + np.arange(90), (20 + hour) * (1 + 9 * is_due))
        yield from [cells("10.0.0.6", ip("10.30.0.0") + np.arange(150), 1)] * is_due

    assert ("scan", "10.0.0.6") in named(news(store_of(traffic), site=HOME))


def test_a_listed_address_that_many_hosts_call_ranks_first_and_every_host_that_it_reaches_is_named():
    hosts = ip("10.1.0.1") + np.arange(40)
    talks = [cells(hosts, "192.0.2.1", 30), cells("192.0.2.1", hosts, 40)]
    talks += cells("192.0.2.2", hosts, 3), cells(hosts[:5], "192.0.2.2", 5)  # A scanner, and a few answers.
    talks += cells("192.0.2.3", hosts[:2], 1), cells(hosts[:1], "192.0.2.3", 1)
    found = news(on_the_last_day({9: talks}), site=Site(HOME.home, watch=Addresses.parse(["192.0.2.0/24"])))
    assert [
        (f.address, f.peer, f.command.split(" --hour")[0].replace(f" {DAYS[-1]}", "")) for f in found
    ] == [
        ("192.0.2.1", None, "hypersum host 192.0.2.1"),
        ("192.0.2.2", None, "hypersum host 192.0.2.2"),
        ("192.0.2.3", "10.1.0.1", "hypersum query --src 192.0.2.3,10.1.0.1 --dst 192.0.2.3,10.1.0.1"),
        ("192.0.2.3", "10.1.0.2", "hypersum query --src 192.0.2.3,10.1.0.2 --dst 192.0.2.3,10.1.0.2"),
    ]


def test_in_a_range_an_incident_ranks_by_its_strongest_day():
    def traffic(day, hour):
        size = {(DAYS[-2], 23): 200, (DAYS[-1], 0): 20_000}.get((day, hour), 0)
        yield cells("10.2.0.1", ip("20.0.0.0") + 256 * (1000 * hour + np.arange(size)), 1)
        yield from [cells("10.3.0.1", ip("30.0.0.0") + 256 * np.arange(2000), 1)] * (size == 200)

    assert [f.address for f in news(store_of(traffic), "..".join(DAYS[-2:]))] == ["10.2.0.1", "10.3.0.1"]


def test_python_warns_of_what_it_lacks(tmp_path):
    day = hypersum.open(publish(tmp_path, USUAL)).day(DAY)
    with pytest.warns(UserWarning, match="without --home|no earlier day") as caught:
        day.hunt(0)
    assert len(caught) == 2


def test_a_carpet_is_named_without_the_hosts_that_were_busy_beside_it():
    def traffic(day, hour):
        if (day, hour) == (DAYS[-1], 9):
            yield planted.carpet("10.20.64.0/22", 40, [hour]).cells[hour]
            links = np.arange(60 * 40)
            yield cells((30 << 24) + 4099 * links, ip("10.20.1.1") + 256 * (links % 60), 1)

    assert named(news(store_of(traffic))) == [("flood", "10.20.64.0/22")]


def test_a_flood_of_one_host_does_not_hide_a_carpet_on_its_subnet():
    both = planted.carpet("10.20.64.0/24", 150, [9]), planted.flood("10.20.64.6", 90_000, [9])
    store = store_of(lambda day, hour: [e.cells[hour] for e in both if (day, hour) == (DAYS[-1], 9)])
    assert named(news(store)) == [("flood", "10.20.64.0/24"), ("flood", "10.20.64.6")]


def test_a_host_s_small_scan_hides_no_large_flood_of_it():
    talks = [cells("10.2.0.1", (50 << 24) + 4099 * np.arange(100), 1)]
    talks.append(cells((40 << 24) + 4099 * np.arange(50), "10.2.0.1", 2000))
    found = news(on_the_last_day({9: talks}), site=HOME)
    assert named(found) == [("flood", "10.2.0.1"), ("scan", "10.2.0.1")]


def test_without_earlier_days_a_slow_inside_sweep_is_found_among_pollers():
    def traffic(_, hour):
        yield cells(ip("10.1.0.0") + np.arange(20), "10.0.0.123", 30)
        yield cells("10.6.6.6", ip("10.6.7.0") + 10 * hour + np.arange(10), 1)

    found = news(store_of(traffic, DAYS[-1:]))
    assert [(f.kind, f.address, f.value) for f in found] == [("scan", "10.6.6.6", 240)]


BOTS = (40 << 24) + 65537 * np.arange(10)


@pytest.mark.parametrize(
    "more",
    [
        pytest.param(cells(BOTS[:1], "10.1.1.80", 30_000), marks=MOSTLY_OTHERS),
        cells("10.1.1.80", BOTS, 40_000),
    ],
)
def test_a_flood_with_one_large_source_or_with_long_replies_is_a_flood(more):
    store = on_the_last_day({9: [cells(BOTS, "10.1.1.80", 3000), more]}, DAYS[-1:])
    assert ("flood", "10.1.1.80") in named(news(store, site=HOME))


@pytest.mark.parametrize("days", [DAYS, DAYS[2:]], ids=len)
def test_a_finding_says_what_it_was_compared_with_and_a_note_that_no_day_is_like(days):
    store, notes = on_the_last_day({3: [cells("10.9.0.1", "10.8.0.1", 90_000)]}, days), []
    (found,) = news(store, site=HOME, on_lack=notes.append)
    assert 5000 < found.baseline < 6000 and f"against {found.baseline:,} on earlier days" in found.why
    lack = f"{DAYS[-1]}: no earlier day is a weekend day too, so its routine may look new"
    assert (lack in notes) == (days != DAYS)


def test_a_carpet_of_one_family_leaves_the_other_s_incidents_alone():
    keys = np.array([[0x2001 << 48, n, 0xFD00 << 48, n % 200] for n in range(6000)], np.uint64)
    talks = {hour: [cells("10.2.0.1", "198.51.100.7", 20)] for hour in range(12)}
    talks[9] += count_keys(Section.SRC6, keys), cells(BOTS, "10.1.1.80", 3000)
    assert named(news(on_the_last_day(talks, DAYS[-2:]))) == [
        ("beacon", "10.2.0.1", "198.51.100.7"),
        ("flood", "10.1.1.80"),
        ("flood", "fd00::/48"),
    ]
