"""T403: in the manual's setup, one capture in a subfolder of the spool ends the watcher. It takes a minute.

Its token is sound. In the control, the capture lies beside the others.
"""

import os
import subprocess

from common import CLEANUP, CONTROL, DAY, HYPERSUM, Cluster, need, pcap, run, until


def case(folder):
    cluster, spool, client = Cluster(folder, 3), folder / "east", folder / "east.toml"

    def write(name, start):
        pcap(spool / name, [(start + second, "10.0.0.1", "10.9.0.1") for second in range(200)])

    def has(packets, seconds):
        return until(lambda: cluster.day(DAY).get("packets", 0) >= packets, seconds)

    cluster.ok("token", "create", "east", "--role", "tap", "--tap", "east", "--out", client)
    write("1.pcap", 0)
    words = [HYPERSUM, "send", "--watch", "--remove-sent", spool, "--store", client]
    watcher = subprocess.Popen(words, env=os.environ | {"XDG_STATE_HOME": str(folder / "state")})
    CLEANUP.callback(watcher.kill)
    need(has(200, 30), "the first file was not sent")
    write("copy.pcap" if CONTROL else "keep/1.pcap", 0)
    until(lambda: watcher.poll() is not None, 45)
    write("2.pcap", 200)
    return not has(400, 10), "that the next file is sent", f"a watcher whose exit status is {watcher.poll()}"


run(case)
