"""H26: a node's process that is a second late calls a new token unknown. Needs what lib.py needs.

One child of a node of two cores stands still during a `create-token`, for about a second. A request with
the new token reaches it before it goes on. --control pauses nothing.
"""

import http.client
import os
import signal
import time
from pathlib import Path

from lib import CONTROL, Site, main, say

TRIES = 3


def script(folder):
    site = Site(folder, nodes=3, control=1, cores=2)
    node, statuses = site.workers[0], []
    pid = node.process.pid
    children = [*map(int, Path(f"/proc/{pid}/task/{pid}/children").read_text().split())]
    for number, child in enumerate(children * TRIES):
        links = [http.client.HTTPSConnection(node.id, context=site.context, timeout=10) for _ in children]
        for link in links:  # They are dealt to the children in turn.
            link.connect()
        began_s, secret = time.monotonic(), os.urandom(32).hex()
        os.kill(child, signal.SIGCONT if CONTROL else signal.SIGSTOP)
        made = site.call(site.control[0], "create-token", name=f"t{number}", secret=secret, grants="tap")
        assert made[0] == 200
        for link in links:
            link.request("POST", "/v1/get-roster", "{}", {"Authorization": f"Bearer {secret}"})
        os.kill(child, signal.SIGCONT)
        statuses += (found := [link.getresponse().status for link in links])
        say(f"after {time.monotonic() - began_s:.1f} s: {found}")
        time.sleep(1.5)
    return 403 in statuses, f"expected 200 or 503 for each new token; came {statuses}"


main(script)
