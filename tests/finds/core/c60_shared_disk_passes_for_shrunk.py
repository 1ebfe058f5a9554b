"""C60: when the disk of a `cluster up` fills, its emptiest node passes for shrunk, and no room is ever made.

One tap sends files of 3 MB, which go to three of the six nodes. With --control they go to all,
since they have 20 MB.
It needs root, to mount a small file system.
"""

import os
import shutil
import subprocess
from datetime import date, timedelta

from lib import CLEANUP, CONTROL, MB, capture, command, last_line, need, run, say

WAIT_S = int(os.environ.get("WAIT_S", "35"))  # Room is made after 10 s and a few audits.


def case(folder):
    (disk := folder / "disk").mkdir()
    mount = subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={500 * MB}", "tmpfs", disk], check=False)
    need(mount.returncode == 0, "can't mount")
    CLEANUP.callback(subprocess.run, ["umount", "-l", disk])
    CLEANUP.callback(command, "cluster", "down", "--dir", disk / "cluster")
    made = command("cluster", "up", "--dir", disk / "cluster", "--nodes", 6, "--detach")
    need(made.returncode == 0, last_line(made))
    store = "--store", disk / "cluster/client.toml"
    for number in range(20 if CONTROL else 9):
        day, spool = str(date(2020, 3, 1) + timedelta(number)), folder / "east"
        shutil.rmtree(spool, ignore_errors=True)
        for file in range(1 if CONTROL else 7):
            packets = 14_000 if CONTROL else 2000
            capture(spool / f"{file}.pcap", day, packets, seed=10 * number + file, cells=50, snap=1400)
        sent = command(*store, "send", spool, "--timeout", WAIT_S, seconds=WAIT_S + 120)
        say(f"`send` of {day} exits {sent.returncode}, with {shutil.disk_usage(disk).free // MB} MB free")
        if sent.returncode:
            health = command(*store, "health").stdout.strip()
            return "lost much of its room" in health, "the oldest captures to make room", health
        need(command(*store, "publish", day).returncode == 0, "not published")
    return False, "the oldest captures to make room", "every file was acknowledged"


run(case)
