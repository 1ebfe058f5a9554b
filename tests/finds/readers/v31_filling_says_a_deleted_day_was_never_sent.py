"""V31: an open Filling page doesn't say that its day was deleted. Needs Chromium. `--control`: Hunt."""

from lib import CONTROL, DAY, comes_to_say, console_of_two_taps, main


def case(folder):
    with console_of_two_taps(folder) as (site, browser, open_page):
        open_page("view=hunt" if CONTROL else "view=filling")
        site.run("delete", DAY)
        is_shown = comes_to_say(browser, "deleted")
        badge = browser.execute_script("return document.querySelector('#version').textContent")
    return is_shown, f"the deleted day's badge says {badge!r}"


main(case)
