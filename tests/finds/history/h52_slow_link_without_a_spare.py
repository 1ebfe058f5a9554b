"""H52: among six nodes, `send` waits for one whose link is slow, though it does without one that is paused.

With --control, that node is paused instead. It needs tc, and what lib.py needs.
"""

import os
import time

from lib import CONTROL, Site, main, say, sh

NODES, WAIT_S = int(os.environ.get("NODES", "6")), int(os.environ.get("WAIT_S", "45"))


def script(folder):
    site = Site(folder, NODES, zones="abc" * NODES)
    slow, path = site.nodes[-1], site.write("east", 1, 60_000, pad=1400)
    if CONTROL:
        slow.pause()
    else:
        link = f"v{slow.ip.rpartition('.')[2]}"
        sh(*f"tc qdisc add dev {link} root tbf rate 500kbit burst 16kb latency 100ms".split())
    began_s, sending = time.monotonic(), site.spawn("send", path)
    while sending.poll() is None and time.monotonic() < began_s + WAIT_S:
        time.sleep(0.2)
    status, took_s = sending.poll(), time.monotonic() - began_s
    say(f"`health` says: {site.run('health', check=False).stdout.strip()}")
    if status:
        raise RuntimeError(sending.stderr.read())
    got = "it" if status == 0 else "none"
    return status is None, f"expected an acknowledgement in seconds; got {got} after {took_s:.0f} s"


main(script)
