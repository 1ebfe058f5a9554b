"""No page cuts or breaks a number, an address or a prefix, at any usual width of the window."""

import pytest

from tests.analysis.stores import publish
from tests.console.browsing import click, console, link, sign_in, texts, wait_for

MONDAY, TUESDAY = "2020-02-03", "2020-02-04"
WIDE = {("192.168.100.100", f"203.100.{100 + n // 100}.{100 + n % 100}"): 1 for n in range(1200)}
FAR, NEAR = "2001:db8:aaaa:bbbb:cccc:dddd:eeee:1111", "2001:db8:ffff:eeee:dddd:cccc:bbbb:2222"
LONG = {(FAR, NEAR): 1234}
DRILL = "view=drill&fields=src,dst,sport,dport,proto,tap,hour,minute"
WIDTHS = (1920, 1440, 1366, 1280, 1152, 1100, 1024, 860, 800, 730, 721, 500, 470, 390)
# A full day has billions of packets, which no test can build. So every count that the page gets is scaled.
SCALED = """const parse = Response.prototype.json;
const isCount = (key) => /^(packets|against|change|value|bytes|sent|received|n_.*)$/.test(key);
const times = (value) => (typeof value === "number" ? value * 48_765_431 : value?.map?.(times) ?? value);
Response.prototype.json = async function () {
    const text = JSON.stringify(await parse.call(this));
    return JSON.parse(text, (key, value) => (isCount(key) ? times(value) : value));
};"""
# Each run of digits that is on two lines, or outside a box around it, and each field that hides some text.
DAMAGED = """const found = [];
const walker = document.createTreeWalker(document.querySelector("main"), NodeFilter.SHOW_TEXT);
for (let node; (node = walker.nextNode());) {
    const parent = node.parentElement;
    if (parent.closest("textarea, select, title, .name, .files td:nth-child(2)")) continue;
    if (!parent.checkVisibility({visibilityProperty: true})) continue;
    for (const {0: digits, index} of node.data.matchAll(/[0-9a-f]*[0-9]([0-9a-f.,/]*[0-9a-f])?/g)) {
        const range = document.createRange();
        range.setStart(node, index);
        range.setEnd(node, index + digits.length);
        const lines = [...range.getClientRects()].filter((line) => line.width);
        const boxes = ["td", "b", "svg", ".rows", ".files", ".card", ".figures", "body"]
            .map((name) => parent.closest(name));
        const isOutside = (box) => {
            const {left, width} = box.getBoundingClientRect();
            return lines[0].left < left - 1 || lines[0].right > left + (box.clientWidth || width) + 2;
        };
        if (lines.length > 1 || (lines.length && boxes.filter(Boolean).some(isOutside))) found.push(digits);
    }
}
const fields = [...document.querySelectorAll("main :is(input, textarea)")].filter((field) => field.value);
const isCut = (field) => field.scrollWidth > field.clientWidth || field.scrollHeight > field.clientHeight;
return [...found, ...fields.filter(isCut).map((field) => field.value)];"""


@pytest.fixture(scope="module")
def running(tmp_path_factory):
    with console(
        publish(tmp_path_factory.mktemp("days"), {(MONDAY, 7): LONG, (TUESDAY, 7): WIDE})
    ) as running:
        yield running


@pytest.fixture
def full_day(browser):
    script = browser.execute_cdp_cmd("Page.addScriptToEvaluateOnNewDocument", {"source": SCALED})
    yield
    browser.execute_cdp_cmd("Page.removeScriptToEvaluateOnNewDocument", script)
    browser.execute_cdp_cmd("Emulation.clearDeviceMetricsOverride", {})


def resize(browser, width):
    """A real window can't be as narrow as a phone."""
    size = {"width": width, "height": 1100, "deviceScaleFactor": 1, "mobile": False}
    browser.execute_cdp_cmd("Emulation.setDeviceMetricsOverride", size)
    browser.execute_async_script("requestAnimationFrame(() => requestAnimationFrame(arguments[0]))")


@pytest.mark.parametrize(
    "page",
    [
        f"day={TUESDAY}",
        f"day={MONDAY}",
        "view=compare",
        "view=host&address=192.168.100.100",
        f"view=host&day={MONDAY}&address={FAR}",
        DRILL,
        f"{DRILL}&day={MONDAY}",
        "view=filling",
        "src=192.168.100.96/28&dst=203.100.100.112/28, 203.100.101.112/28, 203.100.102.0/28&hour=0-5,7,9-14",
        f"day={MONDAY}&src={FAR}&dst={NEAR}",
    ],
)
def test_every_digit_is_in_sight(browser, running, full_day, page):
    sign_in(browser, running, page)
    wait_for(browser, "td")
    if "More" in texts(browser, "footer button"):  # A long list has a scroll bar, which takes room too.
        click(browser, "footer button", "More")
        wait_for(browser, "td")
    damaged = {}
    for width in WIDTHS:
        resize(browser, width)
        damaged[width] = browser.execute_script(DAMAGED)[:3]
    assert {width: found for width, found in damaged.items() if found} == {}


def test_filling_gives_a_taps_exact_total(browser, running):
    sign_in(browser, running, f"view=filling&day={MONDAY}")
    assert [total.text for total in wait_for(browser, ".grid b")] == ["1,234"]


def test_a_day_is_not_compared_with_itself(browser, running):
    sign_in(browser, running, f"view=compare&day={MONDAY}&against={MONDAY}")
    assert [option.text for option in wait_for(browser, ".compared option")] == [TUESDAY]
    assert link(browser)["against"] == TUESDAY
