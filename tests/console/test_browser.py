"""The pages, in real Chromium."""

from functools import partial

import pytest

from tests.analysis.stores import ARP, publish, write_captures
from tests.console.browsing import click, console, open_link, sign_in, wait_for
from tests.exports.samples import DAY, hypersum

SCANNER = "203.0.113.9"
MARKUP = "<img src=x onerror=alert(1)>&amp;"
QUIET = {(f"10.0.0.{n}", "198.51.100.7"): n for n in range(1, 21)} | {("2001:db8::1", "::1"): 2, ARP: 1}
SCAN = {(SCANNER, f"10.7.{n // 256}.{n % 256}"): 1 for n in range(3000)}
TRAFFIC = {(DAY, hour): QUIET | (SCAN if hour == 14 else {}) for hour in range(24)}


@pytest.fixture(scope="module")
def running(browser, tmp_path_factory):
    """Version 2 has one more packet than version 1, from a tap and a file whose names are markup."""
    folder = tmp_path_factory.mktemp("day")
    store = publish(folder, TRAFFIC)
    late = write_captures(folder / "late", {(DAY, 2): {("1.1.1.1", "2.2.2.2"): 1}}, tap=MARKUP)
    next(late.glob("*/*")).rename(late / MARKUP / "<b>x.pcap")
    hypersum("build", late, "--out", store, check=True)
    with console(store) as running:
        yield running


@pytest.fixture
def visit(browser, running):
    sign_in(browser, running)
    wait_for(browser, "#version", "version 2")
    browser.get_log("browser")
    return partial(open_link, browser, running)


def test_the_hunt_leads_from_a_finding_to_its_host(browser, running, visit):
    assert running.token not in browser.current_url
    wait_for(browser, ".figures", f"Packets{24 * 213 + 3001:,}")
    assert len(wait_for(browser, ".degrees circle")) > 2
    assert wait_for(browser, ".fan-out tbody tr")[0].text.split() == [SCANNER, "3,000"]
    loaded = browser.execute_script("return performance.getEntriesByType('resource').map((e) => e.name)")
    assert loaded and all(url.startswith(running.url) for url in loaded)

    click(browser, ".findings a", SCANNER)
    wait_for(browser, "h1", SCANNER)
    wait_for(browser, ".figures", "Destinations3,000")
    click(browser, ".bar", "14:00 UTC: 3,000 packets")
    wait_for(browser, ".figures", "Packets3,000")
    assert f"{DAY}:2&hour=14&src={SCANNER}" in browser.current_url
    assert browser.get_log("browser") == []


def test_the_map_zooms_and_its_link_can_be_shared(browser, visit):
    from selenium.webdriver import ActionChains

    def window():
        return [field.get_attribute("value") for field in wait_for(browser, ".window input")]

    (field,) = wait_for(browser, ".map .field")
    size = field.rect["width"]
    offset = [round((first_octet / 256 - 0.5) * size) for first_octet in (10, 202)]
    ActionChains(browser).move_to_element_with_offset(field, *offset).perform()
    wait_for(browser, ".readout", "200.0.0.0/6 → 8.0.0.0/6: 3,000 packets")
    ActionChains(browser).click().perform()
    wait_for(browser, ".window a", "Out")
    assert window() == ["192.0.0.0/4", "0.0.0.0/4"]

    visit(browser.current_url.split("#")[1])
    assert window() == ["192.0.0.0/4", "0.0.0.0/4"]
    click(browser, ".window a", "IPv6")
    wait_for(browser, ".map text", "8000::")
    wait_for(browser, ".readout", "48 packets")


def test_a_link_stays_on_its_version(browser, visit):
    assert browser.current_url.endswith(f",{DAY}:2")
    visit(f"day={DAY}&version=1")
    wait_for(browser, "#version", "version 1")
    wait_for(browser, ".figures", f"Packets{24 * 213 + 3000:,}")
    click(browser, ".caveat a", "Version 2")
    wait_for(browser, "#version", "version 2")


def test_filters_apply_and_a_bad_one_stays_text(browser, visit):
    wait_for(browser, "[name=exclude]")[0].send_keys(f"{SCANNER}, 2001:DB8::/32\n")
    wait_for(browser, ".figures", f"Packets{24 * 211 + 1:,}")
    wait_for(browser, "[name=src]")[0].send_keys("<i>x\n")
    wait_for(browser, ".mistake", "'<i>x' is not an address")


def test_the_filling_view_shows_names_as_text(browser, visit):
    click(browser, "nav a", "Filling")
    wait_for(browser, ".figures", "Files included25")
    assert [name.get_attribute("textContent") for name in wait_for(browser, ".name")] == [MARKUP, "tap"]
    wait_for(browser, ".files td", "<b>x.pcap")
    wait_for(browser, ".steps", " s")
    assert browser.execute_script("return document.querySelectorAll('main img, td b').length") == 0
    assert browser.get_log("browser") == []


def test_without_a_token_there_is_only_the_sign_in(browser, running, visit):
    click(browser, "header button", "Sign out")
    wait_for(browser, "input[name=token]")[0].send_keys("wrong\n")
    (page,) = wait_for(browser, "body", "the token is wrong")
    assert DAY not in page.text
    wait_for(browser, "input[name=token]")[0].send_keys(running.token + "\n")
    wait_for(browser, "#version", "version 2")
