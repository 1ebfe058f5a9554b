"""No list hides a digit, at any usual width of the window."""

import pytest

from tests.analysis.stores import publish
from tests.console.browsing import click, console, sign_in, wait_for

MONDAY, TUESDAY = "2020-02-03", "2020-02-04"
WIDE = {("192.168.100.100", f"203.100.{100 + n // 100}.{100 + n % 100}"): 1 for n in range(1200)}
LONG = {("2001:db8:aaaa:bbbb:cccc:dddd:eeee:1111", "2001:db8:ffff:eeee:dddd:cccc:bbbb:2222"): 1234}
DRILL = "view=drill&fields=src,dst,sport,dport,proto,tap,hour,minute"
CUT = """return [...document.querySelectorAll("td, th, dd")].filter((cell) => {
    const text = document.createRange();
    text.selectNodeContents(cell);
    const box = cell.closest(".rows, .card, .figures");
    const edge = Math.min(box.getBoundingClientRect().left + box.clientWidth + 1, document.body.clientWidth);
    return text.getBoundingClientRect().right > edge;
}).map((cell) => cell.textContent)"""


@pytest.fixture(scope="module")
def running(tmp_path_factory):
    with console(
        publish(tmp_path_factory.mktemp("days"), {(MONDAY, 7): LONG, (TUESDAY, 7): WIDE})
    ) as running:
        yield running


@pytest.mark.parametrize(
    "page", [f"day={TUESDAY}", f"day={MONDAY}", "view=compare", "view=host&address=192.168.100.100", DRILL]
)
def test_every_digit_is_in_sight(browser, running, page):
    sign_in(browser, running, page)
    wait_for(browser, ".ranking td")
    if MONDAY not in page:  # A long list has a scroll bar, which takes room too.
        click(browser, "footer button", "More")
        wait_for(browser, ".count", "Top 100")
    for width in (1920, 1440, 1366, 1280, 1152, 1024, 800, 721, 500):
        browser.set_window_size(width, 1100)
        assert browser.execute_script(CUT) == [], width
    browser.set_window_size(1500, 1100)
