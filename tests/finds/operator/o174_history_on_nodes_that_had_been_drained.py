"""O174: an old catalog deletes the journal that a lost history rests on, if drained nodes hold that history.

Three workers are drained, and later started again. Two control nodes go back to images from before that, and
serve with the third, which was off. A new node gives that catalog a checkpoint. Then the workers return.
With --control, the workers are new ones. With --soon they are too, and the power fails just after they join.
"""

import sys
import time

from lib import CONTROL, Captures, Site, main, say, until

DAY, ROLLED_BACK, STOPPED, WORKERS, LAST = "2026-03-02", [0, 1], 2, [3, 4, 5], 6
SOON = "--soon" in sys.argv


def checkpoints(site):
    return {path.name for node in site.processes for path in site.blobs(node, "checkpoint")}


def case(root):
    site, captures = Site(root, 3, settings=["audit_every_s=1"]).up(), Captures(root / "in")
    site.must("send", captures.make(DAY))
    site.must("publish", DAY)
    if not (CONTROL or SOON):
        site.start(WORKERS)
        site.wait()
        for node in WORKERS:
            site.must("cluster", "drain", site.id(node))
            site.stop([node])
    time.sleep(8)
    site.stop()
    site.image(ROLLED_BACK, "image")
    site.up()
    time.sleep(3)
    shared = checkpoints(site)
    site.stop([STOPPED])
    time.sleep(4)
    site.start(WORKERS)
    if SOON:
        until(lambda: site.id(WORKERS[0]) in site.log(0) + site.log(1), 60, "a join", every=0.05)
        time.sleep(1.2)
    else:
        site.wait(WORKERS)
        time.sleep(10)
        site.must("send", captures.make(DAY, start_s=9000))
    site.stop(kill=True)
    site.roll_back(ROLLED_BACK, "image")
    site.start(site.controls)
    until(site.serving, 90, "the old catalog to serve")
    site.start([LAST])
    site.wait([LAST])
    time.sleep(6)
    site.must("cluster", "drain", site.id(LAST))  # Otherwise O176 shows.
    site.stop([LAST])
    site.must("send", captures.make(DAY, start_s=20000))
    until(lambda: not shared & checkpoints(site), 60)
    site.start(WORKERS)
    until(site.halted, 60, "the halt")
    if refused := (done := site.run("cluster", "restore")).returncode:
        say(done.stderr.strip())
        site.must("cluster", "restore", "--without", 4)
    site.must("publish", DAY)
    cells, note = site.cells(DAY)
    line = f"the restore exits {refused}; {cells.total()} of {captures.total(DAY)} packets; {note}"
    return refused or cells != captures.truth[DAY], line


main(case)
