"""V30: a page with selected text shows no withdrawn sign-off. Needs Chromium. `--control` selects none."""

from lib import CONTROL, DAY, comes_to_say, console_of_two_taps, main


def case(folder):
    with console_of_two_taps(folder) as (site, browser, open_page):
        from selenium.webdriver import ActionChains

        figure = open_page("view=hunt")[0]
        if not CONTROL:
            ActionChains(browser).double_click(figure).perform()
        site.run("tap", "withdraw", "west", DAY)
        is_shown = comes_to_say(browser, "no sign-off from west")
    return is_shown, f"the caveat is shown: {is_shown}"


main(case)
