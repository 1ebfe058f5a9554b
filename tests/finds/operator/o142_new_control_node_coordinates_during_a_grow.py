"""O142: while a control node that a grow has added coordinates, no node with the earlier file can join.

Between steps 2 and 3 of a grow, the coordinator fails over to a new control node. A worker is off until it
is given up on, and is then started as it was. With --control, one of the first three coordinates.
With --lost, the whole catalog is lost instead, and the restore finds the running nodes absent.
"""

import shutil
import signal
import sys
import time

from lib import CONTROL, Captures, Site, Trouble, main, until

FIRST, NEW, WORKER = [0, 1, 2], [5, 6], 4


def coordinator(site):
    status = site.status()
    return status and [site.number(status["coordinator"])]


def hand_over(site, wanted):
    for _ in range(20):
        if (node := until(lambda: coordinator(site), 60, "a coordinator"))[0] in wanted:
            return
        site.signal(node, signal.SIGSTOP)
        time.sleep(5)
        site.signal(node, signal.SIGCONT)
        site.run("cluster", "wait", "--timeout", 10)  # It may have been given up on, and so can't join.
    raise Trouble("the coordinator didn't change as wanted")


def is_out(site):
    members = site.status().get("roster", {}).get("members", ())
    return any(one["id"] == site.id(WORKER) and one["state"] == "out" for one in members)


def lose_catalog(root, site, before):
    site.must("send", Captures(root / "in").make("2026-03-02"))
    site.stop(kill=True)
    site.wipe(FIRST + NEW, "etcd")
    site.start(config=before)
    if CONTROL:
        until(site.halted, 90, "the halt")
    site.start(NEW)
    time.sleep(20)
    done = site.run("cluster", "restore")
    return done.returncode, f"with every node running, the restore says: {done.stderr.strip()}"


def case(root):
    site = Site(root, 5, settings=["give_up_node_s=10"]).up()
    before = shutil.copy(site.dir / "cluster.toml", site.dir / "before.toml")
    site.must("cluster", "grow", "--dir", site.dir, "--control", ",".join(map(site.host, NEW)))
    site.start(NEW)
    site.wait(NEW)
    if "--lost" in sys.argv:
        return lose_catalog(root, site, before)
    hand_over(site, FIRST if CONTROL else NEW)
    site.stop([WORKER], kill=True)
    until(lambda: is_out(site), 60, "the worker to be given up on")
    site.start([WORKER], config=before)
    done = site.run("cluster", "wait", site.id(WORKER), "--timeout", 30)
    return done.returncode, f"`cluster wait` for the worker exits {done.returncode}: {done.stderr.strip()}"


main(case)
