"""O145: with a SQLite catalog and one node of three off, a quick restart of the coordinator halts the rest.

The restarted node need only be faster than the standby, which takes about 2.5 s. On a busy machine it is
not, so the standby is paused meanwhile. With --control, the standby takes over before the restart.
"""

import json
import signal
import subprocess
import time
from pathlib import Path

import lib
from lib import CONTROL, Site, main, program, say, until


class OneMachine(Site):
    """Made by `cluster up`, and then run by the commands in its `cluster.json`."""

    def __init__(self, root):
        self.root, self.dir, self.program = root, root / "site", program("HYPERSUM")
        self.client, self.nodes, self.processes = self.dir / "client.toml", [0, 1, 2], {}
        try:
            self.must("cluster", "up", "--dir", self.dir, "--nodes", 3, "--detach")
        finally:
            self.run("cluster", "down", "--dir", self.dir)
        listed = json.loads((self.dir / "cluster.json").read_text())
        self.listed = listed["nodes"] if isinstance(listed, dict) else listed
        self.founding = subprocess.Popen(["true"])
        lib._sites.append(self)

    def id(self, node):
        return self.listed[node]["address"]

    def number(self, node_id):
        return int(node_id)

    def start(self, nodes):
        for node in nodes:
            with Path(self.root / f"node{node}.log").open("ab") as log:
                command = self.listed[node]["command"]
                self.processes[node] = subprocess.Popen(command, stderr=log, start_new_session=True)


def case(root):
    site = OneMachine(root)
    site.start(site.nodes)
    site.must("cluster", "wait", *site.nodes, "--timeout", 90)
    until(site.serving, 60, "the cluster")
    site.stop([(site.coordinator() + 1) % 3])
    time.sleep(5)
    [standby] = set(site.processes) - {first := site.coordinator()}
    terms, began = site.log(first).count("coordinating term"), time.monotonic()
    site.stop([first], kill=True)
    if CONTROL:
        until(lambda: site.coordinator() == standby, 60, "the standby")
    else:
        site.signal([standby], signal.SIGSTOP)
    site.start([first])
    if not CONTROL:
        until(lambda: site.log(first).count("coordinating term") > terms, 60, "its new term", every=0.1)
        site.signal([standby], signal.SIGCONT)
    say(f"no coordinator for {time.monotonic() - began:.1f} s")
    if until(lambda: site.call("list-days") is not None, 25):
        return False, "the two nodes serve"
    return True, f"no list of days in 25 s: {site.halted()}"


main(case)
