"""O173: a member that missed a partial start starts cold beside those that made it, and their copies differ.

Of five control nodes, two lag, and one goes back to an image. Those three serve. After a power cut all five
start together, and one restore should mend that. With --partial, three of them start 35 s before the rest.
With --control there is no power cut, and the two that hold the lost commits join the others.
"""

import json
import signal
import sys
import time

from lib import CONTROL, Captures, Site, main, say, until

DAY, LAGGING, IMAGED, NEWEST = "2026-03-02", [0, 4], [3], [1, 2]


def pause(site, nodes, seconds):
    site.signal(nodes, signal.SIGSTOP)
    time.sleep(seconds)
    site.signal(nodes, signal.SIGCONT)


def revision(site, node):
    return json.loads((site.folder(node) / "etcd" / "progress").read_bytes()[8:])["revision"]


def case(root):
    site, captures = Site(root, 5, controls=5, settings=["audit_every_s=2"]).up(), Captures(root / "in")
    site.signal(site.nodes, signal.SIGSTOP)
    time.sleep(0.3)
    site.image(IMAGED, "image")
    site.stop(LAGGING, kill=True)
    pause(site, site.nodes, 3)
    site.must("send", captures.make(DAY))
    time.sleep(25)
    site.stop(kill=True)
    site.roll_back(IMAGED, "image")
    site.start(LAGGING + IMAGED)
    until(site.serving, 90, "the old catalog to serve")
    site.must("send", captures.make(DAY, start_s=7200))
    if not CONTROL:
        site.stop(kill=True)
    if "--partial" in sys.argv:
        site.start(LAGGING[:1] + NEWEST)
        time.sleep(35)
    site.start([node for node in site.nodes if node not in site.processes])
    if not until(site.halted, 120):
        return True, f"with all five up for 120 s, there is no halt to restore: {site.health()}"
    time.sleep(15)
    site.must("cluster", "restore")
    say("after the restore:", site.health())
    say("etcd's revisions:", [revision(site, node) for node in site.nodes])
    troubles = []
    for node in site.nodes:
        pause(site, [node], 8)
        time.sleep(5)
        if halted := site.halted():
            say(f"after a pause of node {node}: {halted}")
            troubles.append(node)
            site.must("cluster", "restore")
    site.must("publish", DAY)
    is_exact = site.cells(DAY)[0] == captures.truth[DAY]
    return troubles or not is_exact, f"{len(troubles)} of 5 pauses halted the cluster; exact: {is_exact}"


main(case)
