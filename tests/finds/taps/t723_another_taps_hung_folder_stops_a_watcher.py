"""One host has two taps, each with its own watcher. West's folder is on a file server, which then hangs.

East's watcher stops at its next sign-off. The control has no hang. It needs bindfs, which is that server.
"""

import signal
import subprocess
import time

from common import CLEANUP, CONTROL, DAY_S, TODAY_S, Watcher, need, packets, run, site, until, write


def case(folder):
    cluster, east, west = site(folder), folder / "east", folder / "west"
    west.mkdir()
    (folder / "served").mkdir()
    server = subprocess.Popen(["bindfs", "-f", folder / "served", west])
    CLEANUP.callback(server.kill)
    CLEANUP.callback(subprocess.run, ["fusermount", "-uz", west])
    need(until(west.is_mount, 30), "bindfs did not mount the folder")
    watcher, _ = Watcher(cluster, east), Watcher(cluster, west)
    CLEANUP.callback(server.send_signal, signal.SIGCONT)
    write(west / "1.pcap", packets(2, 500, TODAY_S))
    time.sleep(3)
    if not CONTROL:
        server.send_signal(signal.SIGSTOP)
    write(east / "1.pcap", packets(1, 8640, DAY_S, 10))
    write(east / "2.pcap", packets(1, 500, TODAY_S))
    watcher.wait_for("1.pcap")
    watcher.wait_for("2.pcap")
    time.sleep(3)
    write(east / "3.pcap", packets(1, 500, TODAY_S + 500))
    goes_on = until(lambda: "3.pcap" in watcher.said() and "signed off" in watcher.said(), 20)
    return not goes_on, "a sign-off and east's next file", "both" if goes_on else "silence"


run(case)
