"""V14: one pasted row of an address and its mask selects only the address. It needs Chromium and Selenium.

The control pastes a second row too, after which the first is read as in a file.
"""

import os
import shutil
import subprocess

from lib import CONTROL, DAY, HYPERSUM, at, background, build, main, selected_sources
from selenium import webdriver
from selenium.webdriver.support.wait import WebDriverWait

FLAGS = [
    "--headless",
    "--disable-gpu",
    "--disable-background-networking",
    "--no-proxy-server",
    "--disable-dev-shm-usage",
    "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1",
]
SHOWN = """return !document.querySelector(".loading") && location.hash.includes("src=") === arguments[0]
    && document.querySelector("[name=src]")?.defaultValue.includes("10.") === arguments[0]
    && document.querySelector(".content").innerText"""


def case(folder):
    store = build(folder, [(at(DAY, 1, n), f"10.0.0.{n}", "10.9.9.9") for n in range(200)])
    text = "10.0.0.0,255.255.255.128\n" + "10.5.0.0,255.255.255.0\n" * CONTROL
    (listed := folder / "list.csv").write_text(text)
    named = len(selected_sources(store, listed))
    options = webdriver.ChromeOptions()
    options.binary_location = shutil.which("chromium")
    for flag in FLAGS + ["--no-sandbox"] * (os.geteuid() == 0):
        options.add_argument(flag)
    with (
        background(
            HYPERSUM, "console", "--store", store, "--port", 0, stdout=subprocess.PIPE, text=True
        ) as console,
        webdriver.Chrome(options, webdriver.ChromeService(shutil.which("chromedriver"))) as browser,
    ):
        browser.get(console.stdout.readline().strip())
        WebDriverWait(browser, 30).until(lambda _: browser.execute_script(SHOWN, False))
        (field := browser.find_element("name", "src")).click()
        browser.execute_cdp_cmd("Input.insertText", {"text": text})
        field.send_keys(webdriver.Keys.ENTER)
        words = (
            WebDriverWait(browser, 30).until(lambda _: browser.execute_script(SHOWN, True)).lower().split()
        )
        if browser.find_elements("css selector", ".mistake"):
            return True, "the row is refused"
    shown = int(words[words.index("packets") + 1])
    return shown == named, f"the console shows {shown} packets, where the same text in a file selects {named}"


main(case)
