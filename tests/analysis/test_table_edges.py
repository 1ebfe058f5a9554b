"""Answers from a table that is thinned, still filling or larger than the ranking can hold."""

from unittest.mock import Mock

import numpy as np
import pytest
from msgspec.structs import replace

from hypersum.analysis.hunt.days import Day
from hypersum.analysis.hunt.measures import BY_MINUTE, Measure
from hypersum.analysis.kept.conditions import Conditions
from hypersum.analysis.kept.drill import as_rows, drill
from hypersum.analysis.query import breakdown, minutes
from hypersum.analysis.query.rates import rates
from hypersum.analysis.reader import table
from hypersum.analysis.reader.view import View
from hypersum.analysis.shared.addresses import Addresses
from hypersum.analysis.shared.selection import Selection
from hypersum.errors import Denied, HypersumError
from hypersum.matrix.table import column_of
from hypersum.periods import start_s
from tests.support.analysis.hunts import news
from tests.support.analysis.tables import HEAVY, Fact, Tables, facts

EVE, DAY = "2027-01-01", "2027-01-02"
FACTS = facts(DAY, ["east", "west"], 400)


def opened(store, **options):
    return View.open(store, Selection.parse(DAY, **options))


def fact(minute, src, dst, packets=1, opens=0, day=DAY):
    return Fact(day, minute, "east", src, dst, 6, (-1, 443), packets, 100 * packets, opens, 0)


def test_a_hunt_has_every_destinations_hours_after_its_minutes_have_gone():
    thinned = Tables().add(FACTS, without=["quiet minutes"], has_minutes=lambda one: one.dst == HEAVY[1])
    inside = Addresses.parse(["10.0.0.0/8"])
    before, after = (Day(opened(store)).profile(inside) for store in (Tables().add(FACTS), thinned))
    assert len(before.of(Measure.PACKETS_RECEIVED)) > 5 and len(after.of(Measure.PACKETS_A_MINUTE)) == 1
    for measure in set(Measure) - BY_MINUTE - {Measure.SOURCES}:
        assert sorted(after.of(measure).tolist()) == sorted(before.of(measure).tolist()), measure


def test_the_table_lists_no_destinations_of_a_time_without_the_unaddressed_packets():
    view, conditions = opened(Tables().add(FACTS)), Conditions.parse([DAY], start="00:00", end="07:00")
    with (
        pytest.raises(HypersumError, match="of a selected destination"),
        drill(view, ["dst"], conditions, "opens"),
    ):
        pass


def test_a_minute_that_a_time_cuts_is_given_whole():
    view = opened(Tables().add([fact(843, "10.0.0.1", "10.0.0.2", 60)]))
    conditions = Conditions.parse([DAY], start="14:03:10", end="14:03:50")
    rows = [
        row
        for some in minutes.minutes(view, minutes.names_of([]), conditions, print)
        for row in as_rows(some)
    ]
    assert [(row["time"], row["packets"]) for row in rows] == [(f"{DAY}T14:03:00Z", 60)]


@pytest.mark.parametrize(("each", "count"), [("hour", 13), ("minute", 726)])
def test_a_filling_days_rates_show_that_a_host_has_fallen_silent(each, count):
    store = Tables().add([fact(180, "10.0.0.1", "10.0.0.2", 7), fact(725, "10.0.0.1", "10.0.0.3")])
    store.published[DAY] = replace(store.published[DAY], version=0)
    rows = rates(opened(store, so_far=True, dst=["10.0.0.2"]), each, Conditions())
    assert (len(rows), sum(row["packets"] for row in rows), rows[-1]["packets"]) == (count, 7, 0)


def test_a_taps_rates_have_no_zeros_for_hours_that_only_another_has_sent():
    stray = fact(1410, "10.0.0.1", "10.0.0.3")._replace(tap="west")
    store = Tables().add([fact(180, "10.0.0.1", "10.0.0.2", 7), stray])
    store.published[DAY] = replace(store.published[DAY], version=0)
    view = opened(store, so_far=True, tap=["east"])
    assert [len(rates(view, each, Conditions())) for each in ("hour", "minute")] == [4, 181]


@pytest.mark.parametrize(("now_s", "kinds"), [(86_399, ["so_far"]), (86_400, ["so_far", "early"])])
def test_once_a_day_has_ended_so_far_does_not_hide_that_it_was_published_early(now_s, kinds, monkeypatch):
    store = Tables().add([fact(180, "10.0.0.1", "10.0.0.2", 7)])
    store.published[DAY] = replace(store.published[DAY], created_s=start_s(DAY) + 43_200)
    monkeypatch.setattr("hypersum.analysis.reader.caveats.time", lambda: start_s(DAY) + now_s, raising=False)
    assert [note.kind for note in opened(store, so_far=True).notes()] == kinds


def test_a_drill_that_may_not_read_captures_waits_for_the_table(monkeypatch):
    store = Tables().add([fact(1, "10.0.0.1", "10.0.0.2", 7)])
    whole = store.published[DAY]
    store.published[DAY] = replace(whole, table=replace(whole.table, cutoff=0, root=None))
    monkeypatch.setattr(
        "hypersum.analysis.kept.drill._from_captures", Mock(side_effect=Denied("no captures"))
    )
    monkeypatch.setattr("hypersum.analysis.reader.view.wait_for", lambda *_, **__: whole)
    with drill(opened(store), ["src"], Conditions()) as found:
        assert [(row["src"], row["packets"]) for row in found.rows] == [("10.0.0.1", 7)]


def floods(facts_of, days, thinned):
    """Return those of the last of so many days, of which the first few are `thinned`."""
    store = Tables()
    for age in reversed(range(days)):
        day, is_old = f"2027-01-0{days - age}", days - age <= thinned
        own = [fact(0, "80.0.0.9", "10.9.0.1", 20_000, day=day), *facts_of(day, age)]
        store.add(
            own,
            without=["quiet minutes"] * is_old,
            has_minutes=lambda one, is_old=is_old: not is_old or one is own[0],  # noqa: B023
        )
    return [one.address for one in news(store, day) if one.kind == "flood"]


def burst(day, hosts, packets, sources=1):
    pairs = ((host, source) for host in range(hosts) for source in range(sources))
    return [fact(180, f"80.0.0.{source}", f"10.1.1.{host}", packets, day=day) for host, source in pairs]


@pytest.mark.parametrize(("days", "thinned", "every"), [(4, 3, 1), (8, 1, 7)], ids=["daily", "weekly"])
@pytest.mark.parametrize("shape", [(200, 30), (1, 30, 100)], ids=["subnet", "host"])
def test_a_routine_burst_is_no_flood_beside_thinned_days(shape, days, thinned, every):
    assert floods(lambda day, age: [] if age % every else burst(day, *shape), days, thinned) == []


def test_nor_is_one_that_is_too_small_for_their_hours_to_show():
    assert floods(lambda day, _: burst(day, 1, 4, 100), 4, 3) == []


@pytest.mark.parametrize(("days", "thinned"), [(4, 3), (8, 1)])
def test_a_minutes_flood_still_stands_out_of_a_thinned_days_steady_hours(days, thinned):
    def facts_of(day, age):
        steady = [fact(180 + at % 60, "80.0.1.1", f"10.1.1.{at}", 40, day=day) for at in range(240)]
        return steady + burst(day, 200, 30) * (not age)

    assert floods(facts_of, days, thinned) == ["10.1.1.0/24"]


def test_one_thinned_day_hides_no_small_flood_of_a_quiet_host():
    assert floods(lambda day, age: burst(day, 1, 4, 100) * (not age), 8, 1) == ["10.1.1.0"]


@pytest.mark.parametrize("hour", [3, 15], ids=["same hour", "moved"])
@pytest.mark.parametrize("packets", [4, 30], ids=["small", "large"])
def test_a_weekly_burst_that_only_a_thinned_day_had_is_no_flood(hour, packets):
    def facts_of(day, age):
        own = [one._replace(minute=60 * (hour if age else 3)) for one in burst(day, 1, packets, 100)]
        return own * (age % 7 == 0) + [
            fact(60 * at, "80.0.0.8", "10.9.0.2", 500, day=day) for at in range(24)
        ]

    assert floods(facts_of, 8, 1) == []


def test_a_thinned_days_small_steady_hours_hide_no_small_flood():
    def facts_of(day, age):
        steady = [fact(at, "80.0.1.1", "10.1.1.0", 4, day=day) for at in range(1440)]
        return steady + burst(day, 1, 3, 100) * (not age)

    assert floods(facts_of, 8, 1) == floods(facts_of, 4, 3) == ["10.1.1.0"]


def test_new_links_without_opens_keep_their_bytes_in_a_roll_up():
    today = [fact(1, "10.0.0.1", "10.1.0.1", opens=1), fact(1, "10.0.0.2", "10.1.0.2", 50)]
    store = Tables().add([fact(1, "10.7.0.1", "10.7.0.2", day=EVE)]).add(today)
    view = opened(store, count="opens", rollup="24", new_since="1d")
    assert sum(int(np.sum(column_of(rows, "bytes"))) for rows in table.rows(view, ())) == 5100


@pytest.mark.parametrize("top", [1, 5, 12])
@pytest.mark.parametrize("protocols", [(), (6,), (6, 17)], ids=["all", "tcp", "two"])
def test_a_ranking_holds_little_more_than_the_rows_that_it_lists(protocols, top, monkeypatch):
    own = [fact(1, f"10.0.{at // 200}.{at % 200}", "10.9.0.1", 1 + at % 7) for at in range(600)]
    own += [one._replace(protocol=protocol) for one in own[::2] for protocol in (1, 17)]
    view = opened(Tables().add(own))

    def listed(top):
        found = breakdown.Breakdown(view, ["src"], Conditions(protocols), "packets", top)
        return found.count, [row for some in found.batches() for row in as_rows(some)]

    count, whole = listed(None)
    assert (count, whole[0]["packets"]) == (600, {0: 21, 1: 7, 2: 14}[len(protocols)])
    usual = table.rows

    def in_small_chunks(*given, **options):
        return (rows[at : at + 15] for rows in usual(*given, **options) for at in range(0, len(rows), 15))

    monkeypatch.setattr(table, "rows", in_small_chunks)
    monkeypatch.setattr(breakdown, "MAX_ROWS", 3 * top)
    assert listed(top) == (count, whole[:top])


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="R1306: a row is named by its lower port")
def test_a_list_names_a_connection_by_the_port_that_its_handshake_shows():
    call = fact(1, "10.0.0.1", "10.0.0.2", opens=1)._replace(ports=(-1, 50051))
    view = opened(Tables().add([call, call._replace(ports=(40000, 50051), packets=9, opens=0)]))
    found = breakdown.Breakdown(view, ["service"], Conditions(), "packets", None)
    rows = [(row["service"], row["packets"]) for some in found.batches() for row in as_rows(some)]
    assert rows == [("tcp/50051", 10)]
