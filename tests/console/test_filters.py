"""A page's figures are those of exactly what was typed, pasted or clicked."""

import socket
from urllib.parse import urlencode, urlsplit

import pytest

from hypersum.build import build
from tests.analysis.stores import publish, write_captures
from tests.console.browsing import click, clipboard, console, enter, link, open_link, sign_in, texts, wait_for

DAY, SERVER, SCANNER, MAPPED = "2020-02-03", "198.51.100.7", "203.0.113.9", "::ffff:10.0.0.1"
USUAL = {("10.0.0.1", SERVER): 200, ("10.0.0.2", SERVER): 30, ("10.0.0.3", SERVER): 7, (MAPPED, "::1"): 4}
SCAN = {(SCANNER, f"10.7.{n // 256}.{n % 256}"): 1 for n in range(1500)}
TAPS = {"east": 200, "west": 30, "east west": 7, "rack 2": 5, "hall 1, left": 3, "east,west": 2}


@pytest.fixture(scope="module")
def store(tmp_path_factory):
    return publish(tmp_path_factory.mktemp("day"), {(DAY, 3): USUAL, (DAY, 14): SCAN})


@pytest.fixture(scope="module")
def running(store):
    with console(store) as running:
        yield running


def type_in(browser, name, text):
    wait_for(browser, f"[name={name}]")[0].send_keys(text)


def paste(browser, name, text):
    from selenium.webdriver import Keys

    clipboard(browser, text)
    wait_for(browser, f"[name={name}]")[0].send_keys(Keys.CONTROL, "av", Keys.NULL, Keys.ENTER)


def test_a_taps_name_may_have_spaces_and_commas(browser, tmp_path):
    for tap, packets in TAPS.items():
        write_captures(tmp_path / "in", {(DAY, 3): {(f"10.0.0.{packets}", SERVER): packets}}, tap)
    build([tmp_path / "in"], tmp_path / "store", jobs=1)
    with console(tmp_path / "store") as running:
        sign_in(browser, running)
        for typed, packets in [
            ("east west", 7),
            ("rack 2", 5),
            ("east, west", 230),
            ("hall 1, left", 3),
            ('"east,west", rack 2', 7),
            ("east\nrack 2\n", 205),
        ]:
            paste(browser, "tap", typed)
            wait_for(browser, ".figures", f"Packets{packets}L")
        enter(browser, "tap", "east,west")
        wait_for(browser, ".mistake", "may be one tap or several")
        enter(browser, "tap", "west east")
        wait_for(browser, ".mistake", "has no tap 'west east'")


def test_each_form_applies_what_was_typed_in_the_others(browser, running):
    sign_in(browser, running, "view=drill&fields=proto")
    type_in(browser, "src", "10.0.0.2")
    click(browser, "button", "Drill")
    wait_for(browser, ".drill td:last-child", "30")
    type_in(browser, "port", "443")
    click(browser, "button", "Apply")
    wait_for(browser, ".drill .empty", "Nothing")
    assert link(browser).items() >= {"src": "10.0.0.2", "port": "443"}.items()

    sign_in(browser, running)
    type_in(browser, "src", "10.0.0.3")
    enter(browser, "rows", "10.0.0.0/24")
    wait_for(browser, ".figures", "Packets7L")
    assert link(browser)["rows"] == "10.0.0.0/24"


def test_clear_empties_a_field_that_was_never_applied(browser, running):
    sign_in(browser, running)
    type_in(browser, "src", "10.0.0.2")
    click(browser, ".filters a", "Clear")
    assert wait_for(browser, "[name=src]")[0].get_attribute("value") == ""


def test_a_finding_leads_to_its_packets_whatever_the_filters(browser, running):
    sign_in(browser, running, "hour=3&src=10.0.0.1&exclude=10.7.0.0/24")
    click(browser, ".findings a", SCANNER)
    wait_for(browser, "h1", SCANNER)
    assert texts(browser, ".figures dd")[0] == f"{1500 - 256:,}"


@pytest.mark.parametrize(
    ("pasted", "shown"),
    [
        ("10.0.0.1\n- 10.0.0.3", "line 2: it has more words than an entry"),
        ("10.0.0.2\r\n255.255.255.0", "Packets30L"),
        ("# scanners\n10.0.0.2", "Packets30L"),
        (":src\nsrc\tpackets\n10.0.0.2\t30\n10.0.0.3\t7\n", "Packets37L"),
        ("\tsrc\na\t10.0.0.2\nb\t10.0.0.3", "Packets37L"),
    ],
)
def test_a_pasted_list_is_read_as_a_file_would_be(browser, running, pasted, shown):
    sign_in(browser, running)
    paste(browser, "src", pasted)
    wait_for(browser, ".figures, .mistake", shown)
    browser.refresh()
    wait_for(browser, ".figures, .mistake", shown)
    assert wait_for(browser, "[name=src]")[0].get_attribute("value") == pasted.replace("\r", "")


def test_a_pasted_table_in_doubt_gets_a_button_for_each_choice(browser, running):
    table = "from\tuntil\n10.0.0.1\t10.0.0.3\n"
    sign_in(browser, running)
    paste(browser, "src", table)
    wait_for(browser, ".mistake", "column 2 'until' has '10.0.0.3'")
    assert texts(browser, ".offers b") == [":from", ":until", ":from..until", ":all"]
    click(browser, ".offers button", ":from..until")
    wait_for(browser, ".figures", "Packets237L")
    open_link(browser, running, urlencode({"src": f":nowhere\n{table}"}))
    click(browser, ".offers button", ":until")
    wait_for(browser, ".figures", "Packets7L")
    assert link(browser)["src"] == f":until\n{table}"


def test_a_mapped_address_has_a_page_and_a_place_on_the_map(browser, running):
    sign_in(browser, running)
    click(browser, ".src-packets a", "ffff")
    wait_for(browser, ".figures", "Packets sent4D")
    open_link(browser, running, f"rows={MAPPED}")
    assert [each.text for each in wait_for(browser, ".heat :is(.readout, .mistake)")] == [
        "4 packets. Click to zoom."
    ]


def test_a_mapped_address_keeps_to_its_own_packets_on_every_page(browser, running):
    sign_in(browser, running, f"view=host&address={MAPPED}")
    click(browser, ".peers a", "Ports and bytes")
    assert [cell.text for cell in wait_for(browser, ".drill td:last-child")] == ["4"]
    open_link(browser, running, f"view=host&address={MAPPED}")
    click(browser, ".title a", "Hunt in its row")
    wait_for(browser, ".figures", "Packets4L")
    open_link(browser, running, "rows=::ffff:10.0.0.0/120")
    click(browser, ".window a", "Select")
    wait_for(browser, ".figures", "Packets4L")
    open_link(browser, running, f"src={MAPPED}")  # Typed, it still means both forms.
    wait_for(browser, ".figures", "Packets204L")


def test_a_list_that_is_too_long_is_refused_at_its_field(browser, running):
    sign_in(browser, running)
    fill = "arguments[0].value = '203.100.100.100\\n'.repeat(64_000); arguments[0].form.requestSubmit()"
    browser.execute_script(fill, wait_for(browser, "[name=dst]")[0])
    wait_for(browser, "label:has([name=dst]) .mistake", "too long")
    click(browser, ".filters a", "Clear")
    wait_for(browser, ".figures", "Packets1,741L")


def test_the_address_box_applies_a_filter_that_was_typed(browser, running):
    sign_in(browser, running)
    type_in(browser, "src", "10.0.0.2")
    enter(browser, "address", SERVER)
    wait_for(browser, ".figures", "Packets received30S")


@pytest.mark.parametrize(
    ("asked", "field", "message"),
    [
        ({"fields": "colour"}, "fields", "'colour': the fields are"),
        ({"from": "14:05", "to": "14:03"}, "to", "From must be before To"),
    ],
)
def test_a_mistake_names_fields_and_not_options(running, asked, field, message):
    _, body = running.get("drill", day=DAY, **asked)
    assert body["field"] == field and body["error"].startswith(message)


def test_a_click_on_an_hour_keeps_the_kind_of_finding(browser, running):
    sign_in(browser, running)
    click(browser, ".findings option", "scan")
    wait_for(browser, ".hours .bar rect:not(.target)")[14].click()
    wait_for(browser, ".figures", "Packets1,500L")
    assert link(browser).items() >= {"hour": "14", "kind": "scan"}.items()


def test_one_cause_is_given_once(browser, running):
    browser.execute_cdp_cmd("Network.enable", {})
    browser.execute_cdp_cmd(
        "Network.setBlockedURLs", {"urls": ["*/api/overview", "*/api/hourly", "*/api/heat"]}
    )
    try:
        sign_in(browser, running)
        assert len(wait_for(browser, ".content :is(.failure, .mistake)", "can't be reached")) == 1
    finally:
        browser.execute_cdp_cmd("Network.setBlockedURLs", {"urls": []})


def test_an_overlong_token_is_refused_like_any_other_and_not_logged(browser, store, tmp_path):
    with (tmp_path / "log").open("w") as log, console(store, stderr=log) as running:
        assert running.get("days", "x" * 20_000)[0] == 403
        with socket.create_connection(("127.0.0.1", urlsplit(running.url).port)) as raw:
            raw.sendall(b"GET /api/days HTTP/1.1\r\nAuthorization: Bearer " + b"x" * 70_000 + b"\r\n\r\n")
            assert b" 400 " in raw.recv(100)
        open_link(browser, running, f"token={'x' * 100_000}")
        wait_for(browser, ".sign-in", "a token is needed")
    _, refusal = (tmp_path / "log").read_text().splitlines()
    assert "LineTooLong" in refusal and "xxx" not in refusal
