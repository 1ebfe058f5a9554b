"""A link and a copied command go on showing what their page did, and ranges can be typed on both sides."""

from dataclasses import replace

import pytest
from msgspec import structs

from hypersum.analysis.reader.store import open_source
from hypersum.analysis.reader.view import View
from hypersum.analysis.shared.selection import Selection
from hypersum.build import build
from hypersum.client.cluster import Cluster
from hypersum.console.pins import Pins
from hypersum.periods import HOURS, start_s
from tests.analysis.stores import pcap, publish, write_captures
from tests.console.browsing import click, console, enter, link, open_link, sign_in, texts, wait_for
from tests.support.analysis.commands import read

FIRST, BEFORE, DAY = "2020-02-03", "2020-02-04", "2020-02-05"
NIGHT, NIGHT_BEFORE = f"{BEFORE}T22..{DAY}T01", f"{FIRST}T22..{BEFORE}T01"
STEADY, SCANNER = ("10.0.0.1", "10.9.9.9"), "10.0.0.66"
SCAN = {(SCANNER, f"10.7.{n}.1"): 1 for n in range(200)}


def steady(day, packets):
    return {(day, hour): {STEADY: packets + hour**2, STEADY[::-1]: 1 + hour} for hour in HOURS}


def store_in(folder):
    traffic = steady(FIRST, 100) | steady(BEFORE, 110) | steady(DAY, 120)
    traffic[DAY, 9] |= SCAN
    return publish(folder, traffic)


def add_scan(folder, day, hour):
    """A new day gets ordinary traffic too, since one of stray packets is no baseline."""
    traffic = {} if day in (FIRST, BEFORE, DAY) else steady(day, 100)
    traffic[day, hour] = traffic.get((day, hour), {}) | SCAN
    build([write_captures(folder / "late", traffic)], folder / "store", jobs=1)


@pytest.fixture
def changing(tmp_path):
    with console(store_in(tmp_path)) as running:
        yield running


@pytest.fixture(scope="module")
def running(tmp_path_factory):
    with console(store_in(tmp_path_factory.mktemp("days"))) as running:
        yield running


def scans(browser):
    return len(texts(browser, ".findings .badge.scan"))


@pytest.mark.parametrize("late", [FIRST, "2020-01-30"], ids=["a late file", "a day that was missing"])
def test_a_link_keeps_the_earlier_days_of_its_findings(browser, changing, tmp_path, late):
    sign_in(browser, changing, f"day={DAY}")
    wait_for(browser, ".findings li", SCANNER)
    shared = browser.current_url.partition("#")[2]
    add_scan(tmp_path, late, 9)  # The scan is then a habit.
    wait_for(browser, ".caveat", f"compared with {late}, which has changed")
    open_link(browser, changing, shared)
    wait_for(browser, ".caveat", f"compared with {late}, which has changed")
    assert scans(browser) == 1 and texts(browser, "#version") == ["version 1"]
    click(browser, ".caveat a", "Compare with the newest")
    wait_for(browser, ".findings .empty", "no findings")
    assert not texts(browser, ".caveat a")


def test_a_visit_to_another_view_keeps_the_earlier_days_too(browser, changing, tmp_path):
    sign_in(browser, changing, f"day={DAY}")
    wait_for(browser, ".findings li", SCANNER)
    add_scan(tmp_path, FIRST, 9)
    click(browser, ".fan-out a", SCANNER)
    wait_for(browser, ".figures", "Packets sent")
    assert not texts(browser, ".caveat")
    click(browser, "nav a", "Hunt")
    wait_for(browser, ".caveat", f"compared with {FIRST}, which has changed")
    assert scans(browser) == 1


def test_a_link_does_not_take_a_folder_that_was_built_again_for_its_own(browser, changing, tmp_path):
    sign_in(browser, changing, f"day={DAY}")
    wait_for(browser, ".findings li", SCANNER)
    shared = browser.current_url.partition("#")[2]
    browser.get("about:blank")
    (tmp_path / "store").rename(tmp_path / "old")
    (tmp_path / "new").mkdir()
    publish(tmp_path / "new", steady(DAY, 7)).rename(tmp_path / "store")
    open_link(browser, changing, shared)
    wait_for(browser, ".failure", "built again, so its version 1 is not the one in this link")
    assert not texts(browser, ".figures")
    click(browser, "a", "Open the newest version")
    wait_for(browser, ".figures")
    assert texts(browser, "#version") == ["version 1"] and link(browser)["made"] not in shared


def test_compared_nights_are_charted_by_their_own_hours(browser, running):
    sign_in(browser, running, f"view=compare&day={NIGHT}&against={NIGHT_BEFORE}")
    wait_for(browser, ".hours .chart")
    assert [text.partition(" on ")[0] for text in texts(browser, ".hours .bar title")] == [
        f"{day} {hour:02}:00 UTC: {packets + hour**2 + 1 + hour} packets"
        for day, hours, packets in [
            *[(BEFORE, (22, 23), 110), (DAY, (0, 1), 120)],
            *[(FIRST, (22, 23), 100), (BEFORE, (0, 1), 110)],
        ]
        for hour in hours
    ]
    click(browser, ".hours .bar", f"{FIRST} 23:00")
    wait_for(browser, ".figures", "Packets653L")


def test_compared_versions_are_named_in_their_columns_and_over_their_caveats(browser, changing, tmp_path):
    build([write_captures(tmp_path / "late", {(DAY, 9): SCAN}, "late")], tmp_path / "store", jobs=1)
    sign_in(browser, changing, f"view=compare&day={DAY}&version=2&against={DAY}&against_version=1")
    wait_for(browser, ".totals th")
    names = [f"{DAY}, version {number}" for number in (2, 1)]
    assert texts(browser, ".totals th")[1:3] == names
    assert texts(browser, ".side-notes h2") == [f"Caveats of {name}" for name in names]
    is_shown = [one.is_displayed() for one in wait_for(browser, ".side-notes")]
    assert is_shown == [bool(texts(browser, f".side-notes:nth-of-type({n}) .caveat")) for n in (1, 2)]


def test_a_comparison_has_just_the_caveats_of_its_two_sides(changing, tmp_path):
    def told(day, against):
        _, answer = changing.get("changes", day=day, against_day=against)
        return sorted((one["day"], one["kind"], *one["taps"]) for one in answer.get("caveats", []))

    before = told(DAY, FIRST)
    build([write_captures(tmp_path / "late", {(BEFORE, 9): SCAN}, "late")], tmp_path / "store", jobs=1)
    assert before == []
    assert told(FIRST, BEFORE) == told(BEFORE, FIRST) == [(BEFORE, "gaps", "late")]
    assert told(DAY, BEFORE) == [(BEFORE, "gaps", "late"), (DAY, "gaps", "late")]


def test_a_version_of_an_earlier_day_that_is_gone_fails_only_the_findings(browser, running):
    sign_in(browser, running, f"day={DAY}&version={FIRST}:7,{DAY}:1")
    wait_for(browser, ".findings .failure", FIRST)
    assert len(texts(browser, ".content .failure")) == 1 and texts(browser, ".links td")
    click(browser, ".caveat a", "Compare with the newest")
    wait_for(browser, ".findings li", SCANNER)


@pytest.mark.parametrize("days", [DAY, f"{BEFORE}..{DAY}", NIGHT, f"{DAY}&new_since=1d"])
def test_a_copied_command_reads_its_pages_version(browser, changing, tmp_path, days):
    sign_in(browser, changing, f"day={days}")
    (command,) = (code.text for code in wait_for(browser, ".findings code") if SCANNER in code.text)
    late = {(DAY, 9): {(SCANNER, "10.8.0.1"): 7}}
    build([write_captures(tmp_path / "late", late, "late")], tmp_path / "store", jobs=1)
    rows = read(tmp_path / "store", command.removeprefix("hypersum "))
    assert [row["packets"] for row in rows] == [len(SCAN)]


def test_a_day_that_comes_is_no_longer_called_unpublished(browser, start_cluster):
    def send(day):
        admin.upload("east", day, pcap((start_s(day) + 60 * n, *STEADY, 1) for n in range(1440)))

    with Cluster(path := start_cluster(1).client_file) as admin, console(path) as running:
        send(BEFORE)
        admin.publish(BEFORE)
        sign_in(browser, running, f"day={BEFORE}..{DAY}")
        wait_for(browser, ".caveat", f"{DAY} is left out")
        browser.find_element("name", "src").send_keys("10.0.")  # So the page isn't drawn again.
        send(DAY)
        wait_for(browser, ".caveat", "is not published")
        admin.publish(DAY)
        wait_for(browser, ".caveat", "was missing when this page was first opened")
        assert texts(browser, ".caveat a") == ["Version 1"]
        assert "is not published" not in "".join(texts(browser, ".caveat"))


def test_the_advice_for_hours_across_midnight_works(browser, running):
    sign_in(browser, running)
    enter(browser, "hour", "22-1")
    wait_for(browser, ".mistake", "in the field beside the day")
    enter(browser, "range", NIGHT)
    wait_for(browser, ".figures")
    assert link(browser)["day"] == NIGHT and "hour" not in link(browser)


@pytest.mark.parametrize(("view", "name"), [("hunt", "range"), ("compare", "against")])
def test_a_mistyped_range_stays_in_its_field_with_an_example(browser, running, view, name):
    sign_in(browser, running, f"view={view}")
    wait_for(browser, "td")
    enter(browser, name, typo := f"{BEFORE}T22..01")
    wait_for(browser, ".failure", "2027-01-04T22..2027-01-05T01")
    (field,) = wait_for(browser, "[aria-invalid]")
    assert (field.get_attribute("name"), field.get_attribute("value")) == (name, typo)
    assert typo not in "".join(texts(browser, "option"))
    enter(browser, name, NIGHT_BEFORE)
    wait_for(browser, "td")
    assert not texts(browser, ".content .failure, [aria-invalid]")


def test_a_night_is_compared_with_the_night_before_and_a_length_ends_where_it_begins(browser, running):
    sign_in(browser, running, f"view=compare&day={NIGHT}")
    enter(browser, "against", NIGHT_BEFORE)
    wait_for(browser, ".totals th", NIGHT_BEFORE)
    assert texts(browser, ".changed td") == [*STEADY, "1,474", "1,434", "40"]
    assert link(browser)["against_version"] == f"{FIRST}..{BEFORE}:1"
    enter(browser, "against", "4h")
    wait_for(browser, ".totals th", f"{BEFORE}T18..{BEFORE}T21")


def test_a_range_so_far_has_no_line_for_a_day_that_is_whole(running):
    asked = {"day": f"{FIRST}..2020-02-06", "version": "so-far", "skip_missing": 1}
    (line,) = running.get("pin", **asked)[1]["caveats"]
    assert line.startswith("2020-02-06 is left out")


@pytest.mark.parametrize(("menu", "name"), [("Day", "day"), ("Against", "against")])
def test_choosing_a_day_applies_what_was_typed(browser, running, menu, name):
    sign_in(browser, running, "view=compare")
    wait_for(browser, "[name=src]")[0].send_keys(SCANNER)
    click(browser, f"[aria-label={menu}] option", FIRST)
    wait_for(browser, ".totals th", FIRST)
    assert (link(browser)[name], link(browser)["src"]) == (FIRST, SCANNER)


def test_a_long_badge_leaves_the_header_on_one_line(browser, running):
    sign_in(browser, running, f"day={NIGHT}")
    wait_for(browser, ".figures")
    size = {"width": 1280, "height": 900, "deviceScaleFactor": 1, "mobile": False}
    browser.execute_cdp_cmd("Emulation.setDeviceMetricsOverride", size)
    script = """const header = document.querySelector("header"), height = header.offsetHeight;
        document.querySelector("#version").textContent = "versions 10 to 12, superseded";
        return [height, header.offsetHeight, header.lastChild.offsetHeight]"""
    short, long, button = browser.execute_script(script)
    browser.execute_cdp_cmd("Emulation.clearDeviceMetricsOverride", {})
    assert short == long < 2 * button


def test_an_empty_answer_says_whether_its_time_is_missing(browser, running):
    sign_in(browser, running, f"day={BEFORE}&src={SCANNER}")
    wait_for(browser, ".findings .empty")
    assert set(texts(browser, ".empty")) == {"Nothing.", "There are no findings."}
    for view in "hunt", f"host&address={SCANNER}", "bytes", "drill", f"compare&against={BEFORE}":
        open_link(browser, running, f"view={view}&day=2020-02-02..{FIRST}&exclude=10.0.0.0/8")
        wait_for(browser, ".empty")
        assert all("some may be missing" in text for text in texts(browser, ".empty")), view


def test_a_caveat_that_is_about_no_missing_packets_is_only_a_remark(tmp_path):
    store = store_in(tmp_path)
    view = View.open(open_source(store), Selection((DAY,)))
    older = replace(view, manifests={DAY: structs.replace(view.manifests[DAY], rules=(1,))})
    pin = Pins().pin(older, {})
    assert pin["remarks"] == pin["caveats"] != []
