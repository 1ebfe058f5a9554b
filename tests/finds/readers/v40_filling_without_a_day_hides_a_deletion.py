"""V40: Filling whose link names no day drops the notice of a deletion. `--control` names the day."""

import time

from lib import CONTROL, DAY, comes_to_say, console_of_two_taps, main


def case(folder):
    with console_of_two_taps(folder) as (site, browser, open_page):
        open_page("view=filling", day=DAY if CONTROL else None)
        site.run("delete", DAY)
        comes_to_say(browser, "has been deleted", 15)
        time.sleep(5)
        text = browser.execute_script("return document.querySelector('main').textContent")
    return "has been deleted" in text, f"the page says: {text[:100]}"


main(case)
