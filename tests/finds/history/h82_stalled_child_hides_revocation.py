"""H82: with one child of a node stalled, its other processes take a token whose revocation has returned.

Each child is paused in turn, since only the one that has the heartbeats' connection matters.
--control   no child is paused.
"""

import http.client
import os
import signal
import time
import tomllib
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path

from lib import CONTROL, Site, main, say

WATCH_S = 10


def ask(link, token):
    link.request("POST", "/v1/get-roster", "{}", {"Authorization": f"Bearer {token}"})
    (reply := link.getresponse()).read()
    return reply.status


def taken_for_s(link, token):
    """Return when the last request began that was answered with 200, if one was."""
    began_s, last_s = time.monotonic(), None
    with suppress(OSError, http.client.HTTPException):
        while (now_s := time.monotonic() - began_s) < WATCH_S and (status := ask(link, token)) != 403:
            last_s = now_s if status == 200 else last_s
            time.sleep(0.1)
    return last_s


def script(folder):
    site = Site(folder, 4, cores=2)
    worker, store = site.workers[0], site.client_file(site.control)
    tasks = Path(f"/proc/{worker.process.pid}/task").glob("*/children")
    children = [int(pid) for task in tasks for pid in task.read_text().split()]
    for number, child in enumerate([*children, *reversed(children)]):
        site.run(
            "token", "create", f"t{number}", "--role", "read", "--out", path := folder / f"{number}.toml"
        )
        token = tomllib.loads(path.read_text())["token"]
        links = [http.client.HTTPSConnection(worker.id, context=site.context, timeout=5) for _ in range(4)]
        for link in links:
            ask(link, token)
        os.kill(child, signal.SIGCONT if CONTROL else signal.SIGSTOP)
        site.run("token", "revoke", f"t{number}", store=store)
        with ThreadPoolExecutor(4) as pool:
            times_s = [one for one in pool.map(taken_for_s, links, [token] * 4) if one is not None]
        os.kill(child, signal.SIGCONT)
        say(f"child {child}: taken on {len(times_s)} of 4 connections")
        if times_s:
            return True, f"expected 403 or 503; got 200 for {max(times_s):.1f} s after the revocation"
        site.settle()
    return False, "expected 403 or 503; got that"


main(script)
