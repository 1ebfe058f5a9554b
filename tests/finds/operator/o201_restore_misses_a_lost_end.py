"""O201: a restore passes for whole although the three disks that held the journal's end are old or empty.

A worker joins while only two control nodes are up, and a file is acknowledged. Those two go back to images,
and the worker loses its disk. It joins the old catalog. Then two nodes return that know of the lost
history, though not of its end. With --control, they stay up until the worker has joined.
"""

import time

from lib import CONTROL, Captures, Site, main, say, until

DAY, ROLLED_BACK, STOPPED, WITNESSES, NEW = "2026-03-02", [0, 1], [2], [3, 4], 5


def take_down(site, nodes):
    site.stop(nodes, kill=True)
    time.sleep(8)


def case(root):
    site, captures = Site(root, 3).up(), Captures(root / "in")
    site.stop()
    site.image(ROLLED_BACK, "image")
    site.up().start(WITNESSES)
    site.wait()
    take_down(site, STOPPED)
    site.must("send", captures.make(DAY))
    time.sleep(3)
    if not CONTROL:
        take_down(site, WITNESSES)
    site.start([NEW])
    site.wait([NEW])
    if CONTROL:
        time.sleep(3)
        take_down(site, WITNESSES)
    site.must("send", captures.make(DAY, start_s=9000))
    site.stop(kill=True)
    site.roll_back(ROLLED_BACK, "image")
    site.wipe([NEW])
    site.start([*site.controls, NEW])
    until(site.serving, 90, "the old catalog to serve")
    site.wait([NEW])
    site.start(WITNESSES)
    until(site.halted, 90, "the halt")
    site.wait()
    done = site.run("cluster", "restore")
    say(done.stdout.strip(), done.stderr.strip())
    if done.returncode:
        return "--without" not in done.stderr, "the restore is refused"
    site.must("publish", DAY)
    cells, note = site.cells(DAY)
    say(site.health())
    line = f"the restore exits 0; {cells.total()} of {captures.total(DAY)} packets; note: {note!r}"
    return cells != captures.truth[DAY], line


main(case)
