"""On days that have only links, scans and quiet taps are found, and quiet days raise no alarm."""

import numpy as np
import pytest

from hypersum.analysis.hunt.search import hunt
from hypersum.analysis.hunt.site import Site
from hypersum.analysis.reader.view import View
from hypersum.analysis.shared.addresses import Addresses
from hypersum.analysis.shared.selection import Selection
from hypersum.matrix.cells import count_keys
from hypersum.matrix.keys import Section
from hypersum.periods import HOURS, start_s
from hypersum.plan.manifest import TapHours
from tests.analysis import planted
from tests.analysis.stores import Memory, ipv4_cells
from tests.support.analysis.hunts import DAYS, news, on_the_last_day
from tests.support.analysis.misses import (
    DAY_BY_DAY,
    MOSTLY_OTHERS,
    NO_SUBNETS,
    THIN_CARPET,
)

*EARLIER, DAY = "2027-01-02", "2027-01-03", "2027-01-04"
NIGHTLY = planted.flood("198.18.9.1", 5, hours=(2,), each=50_000)
SMALL = {hour: [ipv4_cells([1], 2, 10_000 + 100 * hour**2)] for hour in HOURS}
APART = Site(Addresses.parse(["192.168.0.0/16"]))  # No planted address lies in it.


@pytest.fixture(scope="module")
def quiet():
    return {day: planted.quiet_day(day, 600_000) for day in (*EARLIER, DAY)}


def store_with(quiet, events, earlier_events=None):
    store = Memory(tile_cells=30_000).publish(DAY, planted.with_events(quiet[DAY], events))
    for day in EARLIER if earlier_events is not None else ():
        store.publish(day, planted.with_events(quiet[day], earlier_events))
    return store


def findings(store, **options):
    """Without earlier days, some of a backbone's links look like beacons."""
    found = hunt(View.open(store, Selection.parse(DAY, **options)), recurring=False)
    return [one for one in found if one.kind != "beacon" or "on a new link" in one.why]


@pytest.mark.parametrize("earlier_events", [None, []])
def test_a_quiet_day_raises_no_alarm(quiet, earlier_events):
    assert findings(store_with(quiet, [], earlier_events)) == []


def test_an_ipv6_scan(quiet):
    keys = np.array([[0x20010DB8 << 32, 9, 0x20010DB9 << 32, n] for n in range(500)], np.uint64)
    event = planted.Event("scan", "2001:db8::9", {7: count_keys(Section.SRC6, keys)})
    assert [(f.kind, f.address, f.value) for f in findings(store_with(quiet, [event]))] == [(*event[:2], 500)]


def test_a_sweep_of_a_prefix_is_no_carpet(quiet):
    sweep = planted.Event("scan", "198.18.0.1", {9: ipv4_cells(0xC6120001, 0xC6130000 + np.arange(2**16), 5)})
    assert [(f.kind, f.address) for f in findings(store_with(quiet, [sweep])) if f.kind != "change"] == [
        sweep[:2]
    ]


def test_a_day_that_was_published_early_lacks_nothing_in_its_future(quiet):
    taps = {"a": TapHours((1000,) * 24, 1), "b": TapHours((1000,) * 24, 1)}
    so_far = {"a": TapHours((1000,) * 8 + (9,) + (0,) * 15, 1), "b": TapHours((1000,) * 3 + (0,) * 21, 1)}
    evening = planted.subnet("198.18.7.0", 5000, range(18, 24))
    store = Memory().publish(EARLIER[1], planted.with_events(quiet[EARLIER[1]], [evening]), taps)
    hours = {hour: quiet[DAY][hour] for hour in range(8)} | {8: [ipv4_cells([1], 2, 9)]}
    store.publish(DAY, hours, so_far, made_s=start_s(DAY) + 8.5 * 3600)
    assert [(f.address, f.hours) for f in findings(store)] == [("b", [3, 4, 5, 6, 7])]
    (caveat,) = View.open(store, Selection((DAY,))).caveats()
    assert "published at 2027-01-04 08:30 UTC, before the day had ended" in caveat


def test_a_stray_earlier_day_is_no_baseline(quiet):
    assert findings(store_with(quiet, []).publish(EARLIER[1], {3: [ipv4_cells([1], 2, 3)]})) == []


def test_ignored_addresses_give_no_findings(quiet):
    store = store_with(quiet, [planted.scan("198.18.0.1", 5000), planted.scan("198.18.1.1", 500)])
    assert [f.address for f in findings(store, exclude=["198.18.0.0/24"])] == ["198.18.1.1"]


def test_quiet_taps():
    swing = [round(10_000 * (1 + 0.7 * np.cos(hour * np.pi / 12))) for hour in HOURS]
    taps = {
        "steady": swing,
        "flooded": [packets * (100 if hour == 3 else 1) for hour, packets in enumerate(swing)],
        "tiny": [hour % 2 for hour in HOURS],
        "gap": [0 if hour in (5, 6) else packets for hour, packets in enumerate(swing)],
        "died": [packets if hour < 4 else 0 for hour, packets in enumerate(swing)],
        "other": swing,
    }
    hours = {hour: [ipv4_cells([1], 2, 1000 + hour**2)] for hour in HOURS}
    reported = {name: TapHours(tuple(packets), 1) for name, packets in taps.items()}
    store = Memory().publish(DAY, hours, reported, unsigned=("absent",))
    store.publish(EARLIER[1], hours, reported | {"vanished": reported["steady"]})
    assert {f.address: f.hours for f in findings(store) if f.kind == "quiet-tap"} == {
        "gap": [5, 6],
        "died": list(range(4, 24)),
        "absent": list(HOURS),
        "vanished": list(HOURS),
    }


@pytest.mark.parametrize("others", [0, 1, 2])
@pytest.mark.parametrize("trickle", [(5,) + (0,) * 23, (3,) * 24])
def test_a_few_packets_do_not_hide_a_dead_tap(trickle, others):
    hours = {hour: [ipv4_cells([1], 2, 1000 + hour**2)] for hour in HOURS}
    taps = {name: TapHours((1500,) * 24, 1) for name in ["west", "east", "north"][: others + 1]}
    store = Memory().publish(EARLIER[1], hours, taps)
    store.publish(DAY, hours, taps | {"west": TapHours(trickle, 1)})
    assert [(f.kind, f.address, f.hours) for f in findings(store)] == [("quiet-tap", "west", list(HOURS))]
    holiday = dict.fromkeys(taps, TapHours((200,) * 24, 1))
    assert findings(store.publish(DAY, hours, holiday)) == []


def test_a_busy_server_with_short_exchanges_is_no_flood(quiet):
    def clients(address, packets):
        cells = {}
        for hour in HOURS:
            counts = np.random.default_rng(hour).geometric(1 / packets, 2000)
            cells[hour] = ipv4_cells(np.arange(1, 2001) << 16, address, counts)
        return planted.Event("", "", cells)

    store = store_with(quiet, [clients(0xC6120101, 1.75), clients(0xC6120201, 1.45)])
    assert [f.address for f in findings(store) if f.kind == "flood"] == []


def lone_tap(store, day, counts):
    hours = {hour: [ipv4_cells([1], 2, count + hour**2 * (count > 2000))] for hour, count in counts.items()}
    return store.publish(day, hours, {"east": TapHours(tuple(counts.get(hour, 0) for hour in HOURS), 1)})


def falling(hour, trickle):
    return {h: 30_000 if h < hour else trickle for h in HOURS}


def kinds(store):
    return [(f.kind, f.hours) for f in findings(store) if f.kind != "beacon"]


@pytest.mark.parametrize(
    ("counts", "has_earlier"),
    [
        (falling(8, 1), False),
        (falling(2, 1), True),
        (falling(8, 2000), True),
    ],
)
def test_hours_of_stray_packets_make_no_flood_of_the_others(counts, has_earlier):
    store = lone_tap(Memory(), EARLIER[1], falling(24, 0)) if has_earlier else Memory()
    assert not {kind for kind, _ in kinds(lone_tap(store, DAY, counts))} - {"quiet-tap"}


def test_an_earlier_day_with_hours_of_stray_packets_is_still_a_baseline():
    store, notes = lone_tap(lone_tap(Memory(), EARLIER[1], falling(8, 1)), DAY, falling(24, 0)), []
    assert hunt(View.open(store, Selection((DAY,))), on_baseline=notes.append) == []
    assert notes[0] == f"{DAY}: compared with {EARLIER[1]}"


@pytest.mark.parametrize(("usual", "hours"), [(5, 1), (5, 4), (500, 10)])
def test_a_flood_does_not_make_strays_of_a_small_networks_hours(usual, hours):
    counts = {hour: 10**6 if hour < hours else usual for hour in HOURS}
    assert ("transfer", list(range(hours))) in kinds(lone_tap(Memory(), DAY, counts))


@pytest.mark.parametrize(("hour", "trickle"), [(14, 400), (14, 6000), (5, 400)])
def test_a_lone_tap_that_falls_to_a_trickle_is_quiet_unless_it_does_so_every_day(hour, trickle):
    store = lone_tap(lone_tap(Memory(), EARLIER[1], falling(24, 0)), DAY, falling(hour, trickle))
    assert kinds(store) == [("quiet-tap", list(range(hour, 24)))]
    assert "quiet-tap" not in dict(kinds(lone_tap(store, EARLIER[1], falling(hour, trickle))))


@pytest.mark.parametrize(
    "event",
    [
        planted.carpet("198.18.4.0/24", 20),
        planted.carpet("198.18.4.0/22", 150, hours=(16, 17)),  # Each host would be a flood by itself.
        planted.carpet("198.18.4.0/22", 30, sources=12),  # Each source would be a scanner.
        pytest.param(planted.carpet("198.18.16.0/20", 6), marks=THIN_CARPET),  # No /24 stands out.
        planted.carpet("198.18.4.0/23", 10, hours=HOURS),
    ],
    ids=range(5),
)
def test_a_carpet_bombed_prefix_is_one_finding(quiet, event):
    found, *others = findings(store_with(quiet, [event], []))
    assert others == []
    totals = [int(cells.counts.sum()) for cells in event.cells.values()]
    assert (found.kind, found.address, found.hours) == (*event[:2], list(event.cells))
    assert found.value == max(totals)


@NO_SUBNETS
def test_subnets_that_wake_or_stop(quiet):
    events = [
        planted.subnet("198.18.7.0", 5000, range(18, 24)),
        planted.subnet("198.18.8.0", 5000, range(20)),
    ]
    assert sorted((f.kind, f.address, f.hours) for f in findings(store_with(quiet, events))) == [
        ("change", "198.18.7.0/24", list(range(18, 24))),
        ("change", "198.18.8.0/24", list(range(20, 24))),
    ]


def test_each_event_is_found_once_with_its_hours_and_size(quiet):
    sizes = [
        (planted.scan("198.18.0.1", 100_000), 100_000),  # Its row spans tiles.
        (planted.scan("198.18.1.1", 120, hours=range(9, 15)), 6 * 120),
        (planted.scan("198.18.2.1", 1500, hours=HOURS), 24 * 1500 - 1),  # It drew one twice.
        (planted.scan("198.18.10.1", 150, hours=HOURS, tries=3), 24 * 150),
        (planted.flood("198.18.3.1", 40_000), 40_000),
        (planted.flood("198.18.4.1", 8, hours=(22, 23), each=400), 3200),
        (planted.beacon("198.18.5.1", 1), 1),
        (planted.beacon("198.18.6.1", 60, absent=(4, 5)), 60),
    ]
    found = news(store_with(quiet, [event for event, _ in sizes], []), DAY, site=APART)
    expected = [(event.kind, event.address, list(event.cells), size) for event, size in sizes]
    assert sorted((f.kind, f.address, f.hours, f.value) for f in found) == sorted(expected)
    assert [f.address for f in sorted(found, key=lambda f: -f.score)[:2]] == ["198.18.0.1", "198.18.3.1"]


@MOSTLY_OTHERS
def test_three_sources_are_a_flood_though_none_is_a_transfer():
    store = on_the_last_day({9: [planted.flood("198.18.4.1", 3, [9], each=1000).cells[9]]}, DAYS[-2:])
    assert [(f.kind, f.value) for f in news(store)] == [("flood", 3000)]


def test_reflections_in_an_hour_all_day_and_on_a_busy_host():
    bursts = {h: np.random.default_rng(h).geometric(0.1, 2000 + 40 * h) for h in HOURS}
    clients = {h: [ipv4_cells(np.arange(1, len(n) + 1) << 16, 0xC6120201, n)] for h, n in bursts.items()}
    events = [planted.reflection(f"198.18.{n}.1", 6000, hours) for n, hours in enumerate([(3,), HOURS, (3,)])]
    store = Memory().publish(EARLIER[1], clients).publish(DAY, planted.with_events(clients, events))
    assert sorted((f.kind, f.address, f.hours, f.value) for f in findings(store)) == [
        (*event[:2], list(event.cells), value)
        for event, value in zip(events, (9000, 6000, 8920), strict=True)  # Packets, and the day's sources.
    ]


def test_earlier_days_show_slow_events_and_rank_the_habitual_last(quiet):
    slow, habit = planted.scan("198.18.0.1", 30, HOURS), planted.beacon("198.18.5.1", 12)
    found = news(store_with(quiet, [slow, NIGHTLY, habit], [NIGHTLY, habit]), DAY, recurring=True)
    assert (found[0].kind, found[0].address) == slow[:2]
    assert [f.recurring for f in found] == [False] + [True] * (len(found) - 1)
    ends = {(f.kind, end) for f in found[1:] for end in (f.address, f.peer or "") if "198.18." in end}
    assert ends == {("transfer", NIGHTLY.address), habit[:2]}


def test_a_finding_that_goes_on_keeps_its_id_and_is_news_for_three_more_days():
    store, days = Memory(), [f"2027-01-{n:02}" for n in range(1, 13)]
    link = {h: ipv4_cells([0xC6120101], 0xC6120201, 5000 + 300 * (h % 5)) for h in HOURS}
    for n, day in enumerate(days):
        events = [planted.slow_scan("198.18.0.1", 360, day), planted.Event("", "", link)] if n >= 5 else []
        store.publish(day, planted.with_events(SMALL, events))
    first, *later, old = (news(store, days[n]) for n in (5, 6, 8, 11))
    assert {(f.kind, f.address, f.since) for f in first} == {
        ("scan", "198.18.0.1", None),
        ("transfer", "198.18.1.1", None),
    }
    for found in later:
        assert {(f.id, f.since, f.recurring) for f in found} == {(f.id, days[5], False) for f in first}
    assert old == []


@pytest.mark.parametrize("scanner", ["198.18.7.200", "198.18.7.201"])
def test_a_small_scan_does_not_hide_a_transfer_from_its_subnet(quiet, scanner):
    transfer = planted.Event("", "", {14: ipv4_cells([0xC61207C8], 0x0B000001, 60_000)})
    events = [planted.subnet("198.18.7.0", 2400, HOURS), transfer, planted.scan(scanner, 120)]
    assert sorted((f.kind, f.address, f.hours) for f in findings(store_with(quiet, events))) == [
        ("scan", scanner, [14]),
        ("transfer", "198.18.7.200", [14]),
    ]


@pytest.mark.parametrize(("count", "is_cut"), [(140, False), (420, True)])
def test_every_carpet_is_a_flood_or_a_note_says_that_there_were_more(count, is_cut):
    events = [planted.carpet(f"{200 + n // 256}.{n % 256}.1.0/24", 10, sources=500) for n in range(count)]
    view = View.open(Memory().publish(DAY, planted.with_events(SMALL, events)), Selection((DAY,)))
    notes = []
    floods = {f.address for f in hunt(view, on_note=notes.append) if f.kind == "flood"}
    assert len(floods) >= min(count, 200) and floods <= {event.address for event in events}
    assert any("stand out" in note for note in notes) == is_cut


@DAY_BY_DAY
def test_a_scan_that_adds_up_over_days_but_not_a_host_that_keeps_its_peers(quiet):
    store = Memory(tile_cells=3000)
    for day in *EARLIER, DAY:
        events = [planted.slow_scan("198.18.0.1", 150, day), planted.slow_scan("198.18.1.1", 150, DAY)]
        store.publish(day, planted.with_events(quiet[day], events))
    assert [(f.kind, f.address, f.value, f.recurring) for f in findings(store)] == [
        ("scan", "198.18.0.1", 150, True)
    ]
