"""Pages and JSON calls over ranges of hours and days, with new links, groups and a list's peers."""

import pytest

from tests.analysis.stores import publish
from tests.console.browsing import click, console, enter, link, sign_in, texts, wait_for

OURS, OLD, NEW, NEIGHBOUR = "10.0.0.1", "198.51.100.7", "203.0.113.9", "10.0.0.2"
TRAFFIC = {
    ("2020-02-01", 9): {(OURS, OLD): 1000},
    ("2020-02-02", 21): {(OURS, OLD): 100},
    ("2020-02-02", 23): {(OURS, OLD): 20, (OURS, NEW): 4},
    ("2020-02-03", 1): {(OURS, NEW): 3, (NEW, OURS): 2, (OURS, NEIGHBOUR): 50},
}
NIGHT = "2020-02-02T22..2020-02-03T01"


@pytest.fixture(scope="module")
def running(tmp_path_factory):
    folder = tmp_path_factory.mktemp("days")
    (labels := folder / "sites.csv").write_text("10.0.0.0/8,<b>campus.example\n")
    with console(publish(folder, TRAFFIC), "--labels", labels) as running:
        yield running


def test_a_dashboard_asks_over_a_night(running):
    def get(call, **query):
        status, body = running.get(call, day=NIGHT, **query)
        assert status == 200, body
        return body

    assert [point["packets"] for point in get("series")] == [0, 24, 0, 55]
    assert [point["packets"] for point in get("series", each="day", new_since="1d")] == [4, 55]
    outbound = get("top", by="links", src="10.0.0.0/8", not_dst="10.0.0.0/8", new_since="1d", tap="tap")
    assert outbound["entries"] == [{"src": OURS, "dst": NEW, "value": 7}]
    assert get("top", by="dst-packets", group="sites.csv")["entries"][1] == {"address": "other", "value": 27}
    assert [get("stats", **by)["n_destinations"] for by in ({}, {"group_dst": "sites.csv"})] == [4, 2]
    (contact,) = get("seen", either=NEW, links="true")["entries"]
    assert list(contact.values()) == [NEW, OURS, 1, 2, 7, "2020-02-02T23:00:00Z", "2020-02-03T01:00:00Z"]


@pytest.mark.parametrize(
    ("query", "cause"),
    [({"scr": OURS}, "no parameter 'scr'"), ({"group": "other.csv"}, "no such file of labels")],
)
def test_what_a_call_does_not_know_is_refused(running, query, cause):
    status, body = running.get("top", day=NIGHT, by="links", **query)
    assert status == 400 and cause in body["error"]


@pytest.mark.parametrize("part", [{"hour": "23"}, {"day": NIGHT}, {"new_since": "1d"}, {"tap": "tap"}])
def test_part_of_a_day_has_its_services(running, part):
    asked = {"day": "2020-02-02", **part}
    packets = running.get("overview", **asked)[1]["totals"]["packets"]
    assert running.get("bytes", service="253", **asked)[1]["totals"]["packets"] == packets > 0
    (row,) = running.get("bytes", by="service", **asked)[1]["entries"]
    assert (row["service"], row["packets"]) == ("253", packets)


def test_a_page_takes_a_range(browser, running):
    sign_in(browser, running)
    enter(browser, "range", "4h..2020-02-03T01")
    wait_for(browser, ".figures", "Packets79L")
    assert link(browser)["day"] == NIGHT
    assert len(wait_for(browser, ".hours .bar")) == 2 * 4
    click(browser, ".groups summary")
    wait_for(browser, ".groups tbody tr", "<b>campus.exampleother27")
    enter(browser, "new_since", "1d")
    wait_for(browser, ".figures", "Packets59L")
    enter(browser, "new_since", " ")
    wait_for(browser, ".figures", "Packets79L")
    enter(browser, "either", NEW)
    wait_for(browser, ".figures", "Packets9L")
    click(browser, ".seen summary")
    wait_for(browser, ".seen tbody tr", "2020-02-03T01")
    assert not texts(browser, ".content .failure")
    click(browser, ".seen a", OURS)
    wait_for(browser, ".figures", "Packets sent7D")


@pytest.mark.slow
def test_a_range_is_compared_with_a_day_outside_it(browser, running):
    sign_in(browser, running)
    enter(browser, "range", NIGHT)
    wait_for(browser, ".figures", "Packets79L")
    click(browser, "nav a", "Compare")
    wait_for(browser, ".compared")
    assert link(browser)["against"] == "2020-02-01"
