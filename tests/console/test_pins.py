"""A page reads one version of each day, and each of its figures comes with what it lacks."""

import csv
import io

import pytest

from hypersum.build import build
from hypersum.client.cluster import Cluster
from hypersum.console.query import in_a_pages_words
from hypersum.periods import DAY_S, start_s
from hypersum.protocol import api
from tests.analysis.stores import pcap, publish, write_captures
from tests.client.commands import wait_for as eventually
from tests.console.browsing import click, clipboard, console, enter, link, open_link, sign_in, texts, wait_for

FIRST, BEFORE, DAY = "2020-02-01", "2020-02-02", "2020-02-03"
NIGHT = f"{BEFORE}T22..{DAY}T01"
STEADY, LATE, GONE = ((f"10.0.0.{n}", "10.9.9.9") for n in (1, 2, 3))
TRAFFIC = {
    (FIRST, 9): {GONE: 30},
    (BEFORE, 23): {STEADY: 20},
    (DAY, 1): {STEADY: 3, LATE: 4},
    (DAY, 5): {LATE: 50},
}


def add_late(folder, day, hour, tap="late"):
    build([write_captures(folder / tap, {(day, hour): {LATE: 100}}, tap)], folder / "store", jobs=1)


@pytest.fixture
def changing(tmp_path):
    with console(publish(tmp_path, TRAFFIC)) as running:
        yield running


@pytest.fixture(scope="module")
def running(tmp_path_factory):
    store = publish(folder := tmp_path_factory.mktemp("days"), TRAFFIC)
    scan = {("10.0.0.66", f"10.7.{n // 200}.{n % 200}"): 1 for n in range(600)}
    publish(folder, {("2020-03-02", hour): {STEADY: 700} | (scan if hour == 9 else {}) for hour in range(24)})
    for hour, tap in enumerate(["007", "1-2", "1e3", "mar-1", "TRUE", "12", "3 Rivers"]):
        add_late(folder, "2020-03-03", hour, tap)
    with console(store) as running:
        yield running


@pytest.fixture(scope="module")
def live(start_module_cluster):
    path = start_module_cluster(1).client_file
    with Cluster(path) as admin, console(path) as running:
        yield admin, running


def but_gaps(lines):
    """Each day of `TRAFFIC` has only some of its hours."""
    return [line for line in lines if "has no file from" not in line]


def copied(browser, card):
    clipboard(browser, "")
    click(browser, f"{card} button", "Copy")
    eventually(lambda: clipboard(browser), "the rows")
    return list(csv.DictReader(io.StringIO(clipboard(browser)), delimiter="\t"))


@pytest.mark.parametrize(
    ("fragment", "late", "then", "now"),
    [
        (f"day={NIGHT}", (DAY, 0), 27, 127),
        (f"day={DAY}T00..{DAY}T01", (DAY, 0), 7, 107),
        (f"day={DAY}&new_since=1d", (BEFORE, 3), 54, 0),
        (f"day={DAY}..2020-02-04", ("2020-02-04", 3), 57, 157),
    ],
)
def test_a_page_and_its_link_keep_the_version_of_each_day(
    browser, changing, tmp_path, fragment, late, then, now
):
    sign_in(browser, changing, fragment)
    wait_for(browser, ".figures", f"Packets{then}L")
    shared = browser.current_url.partition("#")[2]
    add_late(tmp_path, *late)
    wait_for(browser, "#version.unfinished", "superseded")
    open_link(browser, changing, shared)
    wait_for(browser, "#version.unfinished", "superseded")
    wait_for(browser, ".figures", f"Packets{then}L")
    click(browser, ".caveat a", "Version")
    wait_for(browser, ".figures", f"Packets{now}L")
    assert not texts(browser, "#version.unfinished, .content .failure")


def test_a_snapshot_holds_the_earlier_days_too(changing, tmp_path):
    asked = {"day": DAY, "version": "so-far", "new_since": "1d"}
    snapshot = changing.get("pin", **asked)[1]["snapshot"]
    add_late(tmp_path, BEFORE, 3)
    assert [
        changing.get("stats", **asked, **more)[1]["n_packets"] for more in ({"snapshot": snapshot}, {})
    ] == [54, 0]


def test_both_sides_of_a_comparison_have_the_same_version(changing, tmp_path):
    add_late(tmp_path, DAY, 4)
    found = changing.get("changes", day=f"{DAY}T05", version=1, against_day=f"{DAY}T04", only="new")[1]
    assert [entry["packets"] for entry in found["entries"]] == [50]


def test_a_drill_does_not_depend_on_an_earlier_call(running):
    assert (
        running.get("top", by="links", day=f"2020-01-20,{DAY},2020-02-20", skip_missing=1, tap="tap")[0]
        == 200
    )
    found = running.get("drill", day=DAY, tap="tap", fields="proto", **{"from": "05:00", "to": "06:00"})[1]
    assert [entry["packets"] for entry in found["entries"]] == [50]


@pytest.mark.parametrize(
    "view", ["view=hunt", f"view=host&address={LATE[0]}", f"view=compare&against={BEFORE}"]
)
def test_bars_judge_new_links_as_the_total_does(browser, running, view):
    sign_in(browser, running, f"{view}&day={DAY}&new_since=24h&hour=5")
    wait_for(browser, ".hours .bar")
    assert texts(browser, ".hours .bar:not(.faded) title")[0].startswith("05:00 UTC: 0 packets")


def test_scaled_figures_are_named_so_on_the_page_and_in_its_export(browser, running):
    sign_in(browser, running, f"view=compare&day={BEFORE}..{DAY}&against={FIRST}")
    wait_for(browser, ".gone td")
    assert "scaled from the 24 hours" in "".join(texts(browser, ".caveat"))
    assert copied(browser, ".gone") == [{"src": GONE[0], "dst": GONE[1], "packets_scaled": "60"}]
    open_link(browser, running, f"view=compare&day={BEFORE}&against={FIRST}")
    assert copied(browser, ".gone") == [{"src": GONE[0], "dst": GONE[1], "packets": "30"}]
    assert not but_gaps(texts(browser, ".caveat"))


def test_a_tap_that_the_other_side_lacks_is_compared_and_named(browser, changing, tmp_path):
    add_late(tmp_path, DAY, 7, "west")
    for other in {"against_day": "1d"}, {"against_day": DAY, "against_version": 1}:
        found = changing.get("changes", day=DAY, tap="west", **other)[1]
        assert [entry["change"] for entry in found["entries"]] == [100]
        assert [(one["kind"], one["taps"]) for one in found["caveats"]] == [
            ("gaps", ["west"]),
            ("no_tap", ["west"]),
        ]
        both, whole = (
            changing.get("changes", day=DAY, **other, **tap)[1] for tap in ({"tap": "tap,west"}, {})
        )
        assert both["entries"] == whole["entries"]
    assert changing.get("changes", day=DAY, tap="wets", against_day="1d")[0] == 400
    sign_in(browser, changing, f"view=compare&day={DAY}&against={BEFORE}&tap=west")
    wait_for(browser, ".new td")
    assert "nothing from west" in "".join(texts(browser, ".new .caveat"))


@pytest.mark.parametrize(
    ("call", "more"),
    [
        ("overview", {}),
        ("stats", {}),
        ("series", {"each": "day"}),
        ("top", {"by": "links"}),
        ("host", {"address": LATE[0]}),
        ("changes", {"against_day": FIRST}),
    ],
)
def test_a_dashboard_gets_the_caveats_with_each_answer(running, call, more):
    def kinds(day):
        status, found = running.get(call, day=day, skip_missing=1, **more)
        assert status == 200
        return [one["kind"] for one in (found[0] if call == "series" else found).get("caveats", ())]

    gaps = ["gaps"] * (call == "changes")  # Those of the other side.
    assert (kinds(DAY), kinds(f"{DAY}..2020-02-04")) == (["gaps", *gaps], ["gaps", "missing", *gaps])


def test_a_range_has_the_findings_of_its_whole_days_each_with_its_day(browser, running):
    sign_in(browser, running, "day=2020-03-02T22..2020-03-03T01")
    wait_for(browser, ".findings")
    assert "2020-03-02, hour 9" in "".join(texts(browser, ".findings .when"))
    assert ("10.0.0.66", "2020-03-02") in [
        (row["address"], row["day"]) for row in copied(browser, ".findings")
    ]


def test_a_name_that_a_spreadsheet_would_change_stays_text(browser, running):
    sign_in(browser, running, "view=drill&day=2020-03-03&fields=tap,src")
    rows = copied(browser, ".drill")
    assert {row["tap"] for row in rows} == {"'007", "'1-2", "'1e3", "'mar-1", "'TRUE", "12", "3 Rivers"}
    assert {row["src"] for row in rows} == {LATE[0]}


def test_many_missing_days_share_a_line(running):
    (line,) = but_gaps(running.get("pin", day=DAY, new_since="30d", skip_missing=1)[1]["caveats"])
    assert line.startswith("28 days are left out, 2020-01-04..2020-01-31")


def test_an_address_and_a_service_stay_selected(browser, running):
    sign_in(browser, running, f"view=host&address={LATE[0]}&day={DAY}")
    wait_for(browser, ".figures", "Packets sent54D")
    click(browser, "nav a", "Bytes")
    wait_for(browser, "[name=service]")
    assert "Packets54L" in texts(browser, ".figures")[0]
    open_link(browser, running, f"view=bytes&day={DAY}&service=253")
    click(browser, ".peers a", STEADY[0])
    wait_for(browser, ".figures", "Packets3L")
    assert link(browser)["service"] == "253"
    enter(browser, "service", "53")
    wait_for(browser, ".caveat", "udp/53")


def test_a_message_names_fields_but_keeps_the_options_of_a_command():
    remedy = "run `hypersum archive 2020-02-01 --from folder`, or read "
    assert in_a_pages_words(f"{remedy}--so-far") == f"{remedy}version=so-far"


def send(admin, day, tap, first_h, end_h):
    seconds = range(start_s(day) + first_h * 3600, start_s(day) + end_h * 3600, 60)
    admin.upload(tap, f"{day}.pcap", pcap((second, *STEADY, 1) for second in seconds))


def test_figures_of_the_whole_day_keep_its_caveats_when_hours_are_selected(browser, live):
    admin, running = live
    send(admin, FIRST, "short", 5, 24)
    admin.publish(FIRST)
    sign_in(browser, running, f"view=hunt&day={FIRST}&hour=20")
    wait_for(browser, ".bar.faded")
    assert "short has no file from 00:00:00 to 05:00:00" in "".join(texts(browser, ".caveat"))


def test_a_range_that_is_in_use_gains_a_caveat_and_learns_of_a_deletion(browser, live):
    admin, running = live
    admin.call(api.SetTap("east", listed=True, silence_s=DAY_S))
    for day in BEFORE, DAY:
        send(admin, day, "east", 0, 24)
        admin.call(api.SignOff("east", day), busy_s=30)
        admin.publish(day)
    sign_in(browser, running, f"day={NIGHT}")
    wait_for(browser, ".figures", "Packets240L")
    browser.find_element("name", "src").send_keys("10.0.")
    admin.call(api.WithdrawSignOff("east", DAY), busy_s=30)
    wait_for(browser, ".caveat", "no sign-off from east")
    admin.call(api.Delete(BEFORE), busy_s=30)
    wait_for(browser, ".caveat", f"{BEFORE} has been deleted")


def test_hours_of_a_filling_day_open_as_so_far(browser, live):
    admin, running = live
    send(admin, day := "2020-02-09", "west", 0, 3)
    eventually(lambda: running.get("pin", day=day, version="so-far")[0] == 200, "a snapshot")
    sign_in(browser, running, f"day={day}T01..{day}T02")
    wait_for(browser, ".figures", "Packets120L")
    assert link(browser)["version"] == "so-far"
    enter(browser, "range", "6h")
    wait_for(browser, ".content .failure")
    assert (link(browser)["day"], link(browser)["version"]) == ("6h", "so-far")


def test_an_address_says_why_it_has_no_bytes_and_gains_them(browser, live):
    admin, running = live
    send(admin, day := "2020-02-11", "north", 0, 3)
    eventually(lambda: running.get("pin", day=day, version="so-far")[0] == 200, "a snapshot")
    sign_in(browser, running, f"view=host&address={STEADY[0]}&day={day}&version=so-far")
    wait_for(browser, ".content", "still being added up")
    assert running.get("bytes", day=day, version="so-far")[1]["bytes"] == 180 * 34
    wait_for(browser, ".figures", "Bytes sent6,120")


def test_the_other_side_reads_an_unpublished_day_only_if_asked(live):
    admin, running = live
    for day in "2020-02-20", "2020-02-21":
        send(admin, day, "south", 0, 3)
        eventually(lambda day=day: running.get("pin", day=day, version="so-far")[0] == 200, "a snapshot")

    def status(**other):
        return running.get("changes", day="2020-02-21T02", version="so-far", **other)[0]

    assert status(against_day="2020-02-20") == 404
    assert status(against_day="2020-02-20", against_version="so-far") == 200
    assert status(against_day="2020-02-21T01") == 200


def test_a_pin_says_what_a_pasted_list_passed_over(running):
    (note,) = but_gaps(running.get("pin", day=DAY, src=":1=skip\n10.0.0.1\nhttp://10.0.0.2/a")[1]["caveats"])
    assert "line 3: passed over the address in 'http://10.0.0.2/a'" in note
