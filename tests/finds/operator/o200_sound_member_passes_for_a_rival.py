"""O200: a sound member that catches up by itself after a partial start passes for a rival for good.

One of three control nodes is paused, while the other two restart and go on without it. One of those then
falls silent for good, and the paused one wakes. The power fails as soon as it has caught up, and the two
that are left return with the workers. With --control, the power fails five seconds later.
With --stalled, the first node's own process stalls at the waking, while its etcd runs. That needs no luck.
"""

import json
import signal
import sys
import time

from lib import CONTROL, Captures, Site, main, say, until

DAY, KEPT, GONE, PAUSED, WORKERS = "2026-03-02", 0, 1, 2, [3, 4]


def progress(site, node):
    record = json.loads((site.folder(node) / "etcd" / "progress").read_bytes()[8:])
    return record["revision"], record["partial_starts"], record["branches"]


def wake_and_cut(site, captures):
    """Return whether the power failed before the woken node had heard of the partial start."""
    site.signal([PAUSED], signal.SIGSTOP)
    site.stop([KEPT, GONE], kill=True)
    before = len(progress(site, KEPT)[2])
    site.start([KEPT, GONE])
    until(lambda: len(progress(site, KEPT)[2]) > before, 120, "the partial start")
    site.must("send", captures.make(DAY))
    time.sleep(3)
    reached = progress(site, KEPT)[0]
    site.signal([GONE], signal.SIGSTOP)
    time.sleep(5)
    if "--stalled" in sys.argv:
        site.processes[KEPT].send_signal(signal.SIGSTOP)
    site.signal([PAUSED], signal.SIGCONT)
    until(lambda: progress(site, PAUSED)[0] >= reached, 60, "it to catch up", every=0.01)
    time.sleep(5 * CONTROL)
    site.stop(kill=True)
    kept, woken = (progress(site, node) for node in (KEPT, PAUSED))
    say("revision, partial starts and names:", kept, woken)
    return woken[1] < kept[1]


def case(root):
    site, captures, tries = Site(root, 5).up(), Captures(root / "in"), 1 if CONTROL else 4
    while not wake_and_cut(site, captures) and (tries := tries - 1):
        site.up()
        time.sleep(10)
    site.start([KEPT, PAUSED, *WORKERS])
    serves = bool(until(site.serving, 90))
    say(*[line for line in site.log(KEPT).splitlines() if "isn't started" in line][-1:])
    return not serves, f"with two sound control nodes and the workers back, the cluster serves: {serves}"


main(case)
