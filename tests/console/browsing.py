"""A console as users start it, and Chromium kept off the network."""

import json
import os
import shutil
import subprocess
import sys
import urllib.error
import urllib.parse
import urllib.request
from contextlib import contextmanager
from dataclasses import dataclass

import pytest

ANSWER_S = 180
FLAGS = [
    "--headless",
    "--disable-gpu",
    "--disable-quic",
    "--no-first-run",
    "--disable-background-networking",
    "--disable-component-update",
    "--disable-sync",
    "--disable-dev-shm-usage",
    "--no-proxy-server",
    "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1",
    "--window-size=1500,1100",
]


@dataclass
class Running:
    url: str
    token: str

    def get(self, name, token=None, **query):
        """Return the status and the JSON. The token defaults to the console's own."""
        request = urllib.request.Request(f"{self.url}api/{name}?{urllib.parse.urlencode(query)}")
        if token != "":
            request.add_header("Authorization", f"Bearer {token or self.token}")
        try:
            opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
            with opener.open(request, timeout=ANSWER_S) as reply:
                return reply.status, json.load(reply)
        except urllib.error.HTTPError as error:
            return error.code, json.load(error)


@contextmanager
def console(store, *options, stderr=None):
    command = [sys.executable, "-m", "hypersum", "console", "--store", store, "--port", "0", *options]
    with subprocess.Popen(command, stdout=subprocess.PIPE, stderr=stderr, text=True) as process:
        try:
            yield Running(*process.stdout.readline().strip().split("#token="))
        finally:
            process.terminate()
    assert process.returncode == 0


@contextmanager
def chromium():
    program, driver = shutil.which("chromium"), shutil.which("chromedriver")
    if not (program and driver):
        pytest.skip("needs chromium and chromedriver on PATH")
    from selenium import webdriver

    options = webdriver.ChromeOptions()
    options.binary_location = program
    options.set_capability("goog:loggingPrefs", {"browser": "SEVERE"})
    for flag in FLAGS + ["--no-sandbox"] * (os.geteuid() == 0):
        options.add_argument(flag)
    with webdriver.Chrome(options, webdriver.ChromeService(driver)) as browser:
        yield browser


def open_link(browser, running, fragment=""):
    browser.get("about:blank")
    browser.get(f"{running.url}#{fragment}")


def sign_in(browser, running, fragment=""):
    """Open a page as from the printed link, in a browser that has kept nothing."""
    open_link(browser, running)
    browser.execute_script("localStorage.clear(); sessionStorage.clear()")
    open_link(browser, running, f"token={running.token}&{fragment}")


def link(browser):
    return dict(urllib.parse.parse_qsl(browser.current_url.partition("#")[2]))


def texts(browser, selector):
    script = "return [...document.querySelectorAll(arguments[0])].map((element) => element.textContent)"
    return browser.execute_script(script, selector)


def click(browser, selector, text=""):
    found = wait_for(browser, selector, text)
    next(each for each in found if text in each.get_attribute("textContent")).click()


def enter(browser, name, text):
    """Replace a field's text, and press Enter."""
    from selenium.webdriver import Keys

    wait_for(browser, f"[name={name}]")[0].send_keys(Keys.CONTROL, "a", Keys.NULL, text, Keys.ENTER)


def clipboard(browser, write=None):
    browser.execute_cdp_cmd(
        "Browser.grantPermissions", {"permissions": ["clipboardReadWrite", "clipboardSanitizedWrite"]}
    )
    call = "readText()" if write is None else "writeText(arguments[0])"
    return browser.execute_script(f"return navigator.clipboard.{call}", write)


def wait_for(browser, selector, text=""):
    """Return the matches once one has the text and every panel has loaded."""
    from selenium.webdriver.support.wait import WebDriverWait

    script = """const found = [...document.querySelectorAll(arguments[0])];
        const ready = found.some((element) => element.textContent.includes(arguments[1]));
        return ready && !document.querySelector(".loading") && found"""
    return WebDriverWait(browser, ANSWER_S, 0.05).until(
        lambda _: browser.execute_script(script, selector, text), f"no {selector} with {text!r}"
    )
