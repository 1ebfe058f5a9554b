"""V55: once a page has seen its folder built anew, it offers no newer version. The control removes nothing.

It needs chromium and chromedriver.
"""

import shutil
import subprocess
import sys
from pathlib import Path

from lib import CONTROL, DAY, HYPERSUM, START_S, built, capture

sys.path.insert(0, str(Path(__file__).parents[3]))
from tests.console.browsing import chromium, console, sign_in, texts, wait_for


def build(count):
    (path := store.with_name(f"{count}.pcap")).write_bytes(capture([(START_S + count, count, 1)] * count))
    subprocess.run([HYPERSUM, "build", path, "--out", store], check=True, capture_output=True)


with built() as store, console(store) as running, chromium() as browser:
    sign_in(browser, running, f"day={DAY}")
    wait_for(browser, ".figures", "Packets512L")
    if not CONTROL:
        shutil.rmtree(store)
        build(4)
        wait_for(browser, ".figures", "Packets4L")
    build(5)
    wait_for(browser, "#version", "superseded")
    is_offered = bool(texts(browser, ".caveat a"))
    print("RIGHT:" if is_offered else "BUG:", texts(browser, "#version"), texts(browser, ".caveat"))
sys.exit(0 if is_offered else 1)
