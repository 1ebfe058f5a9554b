"""An analyst's work in Chromium: filters, lists, findings and a comparison of two days."""

import csv
import io

import pytest

from hypersum.build import build
from tests.analysis.stores import publish
from tests.client.commands import wait_for as eventually
from tests.console.browsing import click, clipboard, console, enter, link, sign_in, texts, wait_for
from tests.kept import conftest as kept

MONDAY, TUESDAY = "2020-02-03", "2020-02-04"
SERVER, OTHER = "198.51.100.7", "203.0.113.5"
LONG_SRC, LONG_DST = "2001:db8:aaaa:bbbb:cccc:dddd:eeee:1111", "2001:db8:ffff:eeee:dddd:cccc:bbbb:2222"
USUAL = {(f"10.0.0.{n}", SERVER): n for n in range(1, 26)} | {
    ("10.0.0.3", OTHER): 100,
    (LONG_SRC, LONG_DST): 9,
}
TRAFFIC = {
    (MONDAY, 7): USUAL | {("10.9.9.9", SERVER): 40, ("10.0.0.25", SERVER): 1000},
    (TUESDAY, 7): USUAL | {("172.16.0.1", OTHER): 8},
    (TUESDAY, 9): {("10.0.0.3", SERVER): 50},
}


@pytest.fixture(scope="module")
def running(tmp_path_factory):
    with console(publish(tmp_path_factory.mktemp("days"), TRAFFIC)) as running:
        yield running


def rows(browser, card):
    wait_for(browser, f"{card} tbody tr")
    script = "return [...document.querySelectorAll(arguments[0])]"
    script += ".map((row) => [...row.cells].map((cell) => cell.textContent))"
    return browser.execute_script(script, f"{card} tbody tr")


def download(browser, card, folder):
    browser.execute_cdp_cmd("Browser.setDownloadBehavior", {"behavior": "allow", "downloadPath": str(folder)})
    click(browser, f"{card} button", "CSV")
    # The name is an empty file's for a moment, before the whole download takes its place.
    (path,) = eventually(lambda: [one for one in folder.glob("*.csv") if one.stat().st_size], "the download")
    return list(csv.reader(io.StringIO(path.read_text("utf-8-sig"))))


def test_a_list_goes_into_a_spreadsheet(browser, running, tmp_path):
    sign_in(browser, running, f"hour=7&dst={SERVER}")
    assert len(rows(browser, ".src-packets")) == 10
    click(browser, ".src-packets button", "More")
    wait_for(browser, ".src-packets .count", "All 25")
    expected = [["src", "packets"], *([f"10.0.0.{n}", str(n)] for n in range(25, 0, -1))]
    assert download(browser, ".src-packets", tmp_path) == expected
    clipboard(browser, "")
    click(browser, ".src-packets button", "Copy")
    assert [
        line.split("\t") for line in eventually(lambda: clipboard(browser), "the copy").splitlines()
    ] == expected
    select = (
        "getSelection().selectAllChildren(document.querySelector('.links tbody')); return `${getSelection()}`"
    )
    assert browser.execute_script(select).splitlines()[0] == f"10.0.0.25\t{SERVER}\t25"


@pytest.mark.parametrize("name", ["src", "dst", "either"])
def test_an_ipv6_filter_gets_an_ipv6_map_and_whole_addresses(browser, running, name):
    sign_in(browser, running, "rows=10.0.0.0/8")
    enter(browser, name, "2001:db8::/32")
    wait_for(browser, ".figures", "Packets9L")
    assert texts(browser, ".heat .readout") == ["9 packets. Click to zoom."]
    assert rows(browser, ".links") == [[LONG_SRC, LONG_DST, "9"]]
    cut = "return [...document.querySelectorAll('.lists :is(.rows, td)')]"
    cut += ".filter((element) => element.scrollWidth > element.clientWidth)"
    assert browser.execute_script(cut) == []


def test_filters_stay_on_an_addresss_page_and_back(browser, running):
    filters = {"hour": "7", "src": "10.0.0.0/30", "exclude": OTHER}
    sign_in(browser, running, "&".join(map("=".join, filters.items())))
    click(browser, ".src-packets a", "10.0.0.3")
    wait_for(browser, ".figures", "Packets sent3Destinations1")
    assert link(browser).items() >= filters.items()
    assert texts(browser, ".title a") == ["Hunt in its row", "Hunt in its column"]
    click(browser, ".peers a", SERVER)
    wait_for(browser, ".figures", "Packets received6Sources3")
    assert texts(browser, ".title a") == ["Hunt in its column"]  # Its row is outside the sources.
    click(browser, ".title a", "column")
    wait_for(browser, ".figures", "Packets6L")
    assert link(browser).items() >= (filters | {"dst": SERVER}).items()
    click(browser, "nav a", "Filling")
    wait_for(browser, ".grid")
    click(browser, "nav a", "Hunt")
    wait_for(browser, ".figures", "Packets6L")


def test_a_typed_prefix_keeps_the_filter_for_either_end(browser, running):
    sign_in(browser, running, f"either={OTHER}")
    enter(browser, "address", "10.0.0.0/24")
    wait_for(browser, ".figures", "Packets sent100Destinations1")
    assert (link(browser)["either"], rows(browser, ".peers")) == (OTHER, [[OTHER, "100"]])


def test_the_map_takes_prefixes_as_typed_and_select_only_narrows(browser, running):
    sign_in(browser, running, "hour=7&src=10.0.0.2,10.0.0.3,10.0.0.20,172.16.0.1")
    wait_for(browser, ".figures", "Packets133L")
    enter(browser, "rows", "10.0.0.0/28")
    wait_for(browser, ".heat .readout", "105 packets")
    assert [field.get_attribute("value") for field in wait_for(browser, ".window input")] == [
        "10.0.0.0/28",
        "0.0.0.0/0",
    ]
    click(browser, ".window a", "Select")
    wait_for(browser, ".figures", "Packets105L")
    assert (link(browser)["hour"], link(browser)["src"], link(browser).get("dst")) == (
        "7",
        "10.0.0.2/31",
        None,
    )


def test_600_pasted_addresses_work(browser, running):
    from selenium.webdriver import Keys

    sign_in(browser, running, "hour=7")
    (field,) = wait_for(browser, "[name=src]")
    column = [*(f"2001:db8:1:2:3:4:5:{2 * n:x}" for n in range(597)), "10.0.0.4", "10.0.0.6", LONG_SRC]
    clipboard(browser, "\r\n".join(column))
    field.send_keys(Keys.CONTROL, "v", Keys.NULL, Keys.ENTER)
    wait_for(browser, ".figures", "Packets19L")
    assert texts(browser, ".failure:not([hidden]), .mistake") == []


@pytest.mark.parametrize(("name", "typo"), [("dst", "10.0.0.0/33"), ("hour", "25"), ("rows", "10.0.0/8x")])
def test_a_typo_gets_one_message_at_its_field(browser, running, name, typo):
    sign_in(browser, running)
    enter(browser, name, typo)
    (field,) = wait_for(browser, "[aria-invalid]")
    assert (field.get_attribute("name"), field.get_attribute("value")) == (name, typo)
    (message,) = texts(browser, "[role=alert]:not([hidden])")
    assert typo in message
    enter(browser, name, {"hour": "7"}.get(name, "0.0.0.0/0"))
    wait_for(browser, ".heat .readout", "packets")


def test_two_days_are_compared_under_the_filters(browser, running):
    sign_in(browser, running, "exclude=2001:db8::/32")
    click(browser, "nav a", "Compare")
    wait_for(browser, ".compared option:checked", MONDAY)
    assert rows(browser, ".totals")[0] == ["Packets", "483", "1,440", "-957", "-66.5%"]
    assert rows(browser, ".changed") == [
        ["10.0.0.25", SERVER, "25", "1,000", "-975"],
        ["10.0.0.3", SERVER, "53", "3", "50"],
        ["10.9.9.9", SERVER, "0", "40", "-40"],
        ["172.16.0.1", OTHER, "8", "0", "8"],
    ]
    assert (rows(browser, ".new"), rows(browser, ".gone")) == (
        [["172.16.0.1", OTHER, "8"]],
        [["10.9.9.9", SERVER, "40"]],
    )
    enter(browser, "hour", "7")
    wait_for(browser, ".changed .count", "All 3")
    click(browser, ".gone a", "10.9.9.9")
    wait_for(browser, ".figures", "Packets sent40")
    assert link(browser)["day"] == MONDAY


def test_labels_name_addresses_in_lists_pages_and_downloads(browser, tmp_path):
    name = '=<b>Zürich</b>, "rack" 9'
    with (tmp_path / "labels.txt").open("w", newline="") as file:
        csv.writer(file).writerows([["prefix", "name"], ["10.0.0.0/8", "campus"], [SERVER, name]])
    with console(publish(tmp_path, TRAFFIC), "--labels", tmp_path / "labels.txt") as running:
        sign_in(browser, running, "src=10.0.0.3")
        assert rows(browser, ".links") == [
            ["10.0.0.3 campus", OTHER, "100"],
            ["10.0.0.3 campus", f"{SERVER} {name}", "53"],
        ]
        assert download(browser, ".links", tmp_path) == [
            ["src", "src_label", "dst", "dst_label", "packets"],
            ["10.0.0.3", "campus", OTHER, "", "100"],
            ["10.0.0.3", "campus", SERVER, f"'{name}", "53"],
        ]
        click(browser, ".links a", SERVER)
        wait_for(browser, ".title .label", name)


def test_600_findings_are_counted_and_filtered_and_show_their_hours(browser, tmp_path):
    def reach(host, peers):
        return {(host, peers.format(n // 256, n % 256)): 1 for n in range(120)}

    daily, long = reach("192.0.2.1", "10.1.{}.{}"), reach("192.0.2.2", "10.2.{}.{}")
    traffic = {(day, hour): {("10.0.0.1", SERVER): 3000} for day in (MONDAY, TUESDAY) for hour in range(24)}
    for day in (MONDAY, TUESDAY):
        traffic[day, 20] |= daily
    for hour in range(3, 9):
        traffic[TUESDAY, hour] |= long
    for n in range(200):
        traffic[TUESDAY, 10 + n % 5] |= reach(f"2001:db8:{n:x}::1", f"fd00:{n:x}:{{}}:{{}}::1")
        traffic[TUESDAY, 10 + n % 5] |= {
            (src, dst): 16 for dst, src in reach(f"101.{n}.0.1", f"20.{n}.{{}}.{{}}")
        }
        traffic[TUESDAY, 15 + n % 5] |= reach(f"100.65.{n}.1", f"30.{n}.{{}}.{{}}") if n < 198 else {}
    with console(publish(tmp_path, traffic)) as running:
        found = running.get("findings", day=TUESDAY, all=1)[1]["found"]
        assert [sum(each["kind"] == kind for each in found) for kind in ("scan", "flood")] == [400, 200]
        sign_in(browser, running)
        wait_for(browser, ".findings .count", f"{sum(not each['recurring'] for each in found)} findings")
        click(browser, ".findings a", "Also what recurs")
        wait_for(browser, ".findings .count", f"{len(found)} findings")
        assert "192.0.2.2 hours 3-8" in " ".join(items := texts(browser, ".findings li"))
        assert [item for item in items if item.startswith("scan 192.0.2.1 hour 20 · recurring")]
        click(browser, ".findings option", "flood (200)")
        assert texts(browser, ".findings li .badge") == ["flood"] * 200
        browser.refresh()
        wait_for(browser, ".findings .count", "200 findings")
        assert [row[0] for row in download(browser, ".findings", tmp_path)] == ["kind", *["flood"] * 200]


def test_an_address_leads_to_its_ports_and_bytes(browser, running):
    sign_in(browser, running, "view=host&address=10.0.0.3")
    click(browser, ".peers a", "Ports and bytes")
    found = [[*row[:3], *row[-2:]] for row in rows(browser, ".drill")]
    assert found == [[OTHER, "253", "\u2013", "3,400", "100"], [SERVER, "253", "\u2013", "1,802", "53"]]
    assert texts(browser, ".drill tbody a") == [OTHER, SERVER]
    enter(browser, "fields", "hour,tap")
    wait_for(browser, ".drill tbody", "T09:00:00Ztap")
    assert [(*row[:2], row[-1]) for row in rows(browser, ".drill")] == [
        (f"{TUESDAY}T07:00:00Z", "tap", "103"),
        (f"{TUESDAY}T09:00:00Z", "tap", "50"),
    ]
    enter(browser, "port", "99999")
    wait_for(browser, ".drill-by .mistake", "0 to 65535")
    assert link(browser).items() >= {"src": "10.0.0.3", "fields": "hour,tap"}.items()


def test_a_tap_narrows_every_panel(browser, tmp_path):
    build([kept.write(tmp_path / "in")], tmp_path / "store", jobs=1)
    west = [p for (tap, _), own in kept.FILES.items() if tap == "west" for p in own if p.hour < kept.NEXT_DAY]
    with console(tmp_path / "store") as running:
        sign_in(browser, running, f"day={kept.DAY}")
        enter(browser, "tap", "north")
        wait_for(browser, ".filters .mistake", "the taps are east, west")
        enter(browser, "tap", "west")
        wait_for(browser, "main", f"{len(west):,}")
        sign_in(browser, running, f"view=drill&day={kept.DAY}&tap=west&fields=tap")
        assert [(row[0], row[-1]) for row in rows(browser, ".drill")] == [("west", f"{len(west):,}")]
