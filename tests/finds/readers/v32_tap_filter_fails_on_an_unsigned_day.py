"""V32: the Taps filter fails while another tap is unsigned. Needs Chromium. `--control` names both taps."""

from lib import CONTROL, at, console_of_two_taps, main, write

NEXT = "2026-03-11"


def case(folder):
    with console_of_two_taps(folder) as (site, browser, open_page):
        from tests.console.browsing import enter, texts, wait_for

        for number, tap in enumerate(("east", "west")):
            path = write(folder / "next.pcap", [(at(NEXT), f"10.{number}.0.1", "192.0.2.1")])
            site.run("send", path, "--tap", tap)
        site.run("publish", NEXT)
        open_page(f"day={NEXT}")
        old = browser.find_element("css selector", ".figures")
        enter(browser, "tap", "east,west" if CONTROL else "east")
        from selenium.webdriver.support.expected_conditions import staleness_of
        from selenium.webdriver.support.wait import WebDriverWait

        WebDriverWait(browser, 60).until(staleness_of(old))
        wait_for(browser, ".card")
        failures = [text for text in texts(browser, ".failure") if text]
    return not failures, f"{len(failures)} panels failed: {set(failures)}"


main(case)
