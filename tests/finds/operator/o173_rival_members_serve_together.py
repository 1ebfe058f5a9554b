"""O173: a member that missed a partial start takes part in the next, and the members' copies then differ.

Of five control nodes, two lag, and one goes back to an image. Those three serve. After a power cut, one of
them starts with the two that hold the lost commits, and later the rest return. One restore should mend that.
With --control, all five start together after the power cut.
"""

import signal
import time

from lib import CONTROL, Captures, Site, main, say, until

DAY, LAGGING, IMAGED, NEWEST = "2026-03-02", [0, 4], [3], [1, 2]


def pause(site, nodes, seconds):
    site.signal(nodes, signal.SIGSTOP)
    time.sleep(seconds)
    site.signal(nodes, signal.SIGCONT)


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
    site.stop(kill=True)
    if not CONTROL:
        site.start(LAGGING[:1] + NEWEST)
        time.sleep(35)
    site.start([node for node in site.nodes if node not in site.processes])
    until(site.halted, 120, "the halt")
    time.sleep(15)
    site.must("cluster", "restore")
    say("after the restore:", site.health(), "and then", site.run("cluster", "wait", "--timeout", 30).stderr)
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
