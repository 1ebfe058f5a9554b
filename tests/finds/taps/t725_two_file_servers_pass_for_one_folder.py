"""Two taps' folders are mounted from two file servers, and each has its own watcher on one host.

Both are their disks' roots, so they have one inode number. In the control they are folders with two.
It needs root, and bindfs for the servers.
"""

import subprocess
import time

from common import CLEANUP, CONTROL, DAY_S, TODAY_S, Watcher, packets, run, site, write


def mount(*words):
    subprocess.run(words, check=True)
    CLEANUP.callback(subprocess.run, ["umount", "-l", words[-1]])


def case(folder):
    cluster, east, west = site(folder), folder / "east", folder / "west"
    for point in east, west:
        point.mkdir(exist_ok=True)
        (disk := folder / f"disk-{point.name}").mkdir()
        if not CONTROL:
            mount("mount", "-t", "tmpfs", "tmpfs", disk)
        mount("bindfs", disk, point)
    watcher, _ = Watcher(cluster, east), Watcher(cluster, west)
    write(west / "1.pcap", packets(2, 8640, DAY_S, 10))
    time.sleep(3)
    write(east / "1.pcap", packets(1, 8640, DAY_S, 10))
    time.sleep(1)
    write(east / "2.pcap", packets(1, 500, TODAY_S))
    return not watcher.signs_off(), "east's sign-off", watcher.said().splitlines()[-1]


run(case)
