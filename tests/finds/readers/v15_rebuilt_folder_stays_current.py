"""V15: a folder is replaced by one with as many packets, and an open page keeps the old figures.

In the control the new one has a packet more. It needs Chromium and Selenium.
"""

import os
import shutil
import subprocess
import time

from lib import CONTROL, DAY, HYPERSUM, at, background, build, main, wait_until
from selenium import webdriver

FLAGS = [
    "--headless",
    "--disable-gpu",
    "--disable-background-networking",
    "--no-proxy-server",
    "--disable-dev-shm-usage",
    "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1",
]


def case(folder):
    store = build(folder / "old", [(at(DAY, 1, n), "10.1.1.1", "10.9.9.9") for n in range(50)])
    new = build(folder / "new", [(at(DAY, 1, n), "10.2.2.2", "10.9.9.9") for n in range(50 + CONTROL)])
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

        def text():
            return browser.execute_script("return document.body.innerText")

        browser.get(console.stdout.readline().strip())
        wait_until(
            lambda: "10.1.1.1" in text() and not browser.find_elements("class name", "loading"), 30, "no page"
        )
        store.rename(folder / "removed")
        new.rename(store)
        end = time.monotonic() + 20
        while time.monotonic() < end:
            if "10.2.2.2" in (shown := text()) or "deleted" in shown:
                return True, "the page has followed the folder"
            time.sleep(0.5)
    return False, "after 20 s the page still shows the old folder's source, with no notice"


main(case)
