"""Two watchers of 0.7.0 each run as `send --watch .` in its own folder, and are upgraded. No file is lost.

West has an open file, as a live tap always does. The control gave 0.7.0 whole paths.
It needs release 0.7.0's program in $HYPERSUM_0_7, since notes name their host and their folders' inodes.
Without that it shows nothing.
"""

import os

from common import CONTROL, DAY, DAY_S, HEADER, Watcher, need, packets, run, site, until, write


def case(folder):
    if not (old := os.environ.get("HYPERSUM_0_7")):
        return False, "a program in $HYPERSUM_0_7", "none, so nothing was tried"
    cluster, east, west = site(folder), folder / "east", folder / "west"
    west.mkdir()

    def watch(spool, **options):
        return Watcher(cluster, spool if CONTROL else ".", cwd=spool, **options)

    watchers = watch(west, program=old), watch(east, program=old)
    with (west / "west.pcap").open("wb", buffering=0) as file:
        file.write(HEADER + packets(1, 500, DAY_S))
        need(until(lambda: cluster.day(DAY).get("packets"), 30), "west sent nothing")
        for watcher in watchers:
            watcher.stop()
        watcher, other = watch(east), watch(west)
    other.wait_for("west.pcap")
    write(east / "east.pcap", packets(2, 86_430, DAY_S))
    return not watcher.signs_off(), "east's sign-off", watcher.said().splitlines()[-1]


run(case)
