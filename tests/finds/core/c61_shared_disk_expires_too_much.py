"""C61: when the disk of a `cluster up` fills, several times more captures go early than it needs.

With --control, each node has a file system of its own, with a sixth of the room and of the filler.
It needs root, to mount small file systems.
"""

import json
import shutil
import subprocess
import time
from datetime import date, timedelta

from lib import CLEANUP, CONTROL, MB, capture, command, last_line, need, run, say, until

DAYS, NODES, DISK_BYTES = 10, 6, 600 * MB


def case(folder):
    cluster = folder / "disk/cluster"
    disks = [cluster / f"nodes/{node}" for node in range(NODES)] if CONTROL else [folder / "disk"]

    def up():
        words = "--dir", cluster, "--nodes", NODES, "--detach", "--set", "audit_every_s=3"
        made = command("cluster", "up", *words)
        need(made.returncode == 0, last_line(made))

    try:
        up()
    finally:
        command("cluster", "down", "--dir", cluster)
    for disk in disks:
        old = disk.rename(folder / f"old-{disk.name}")
        disk.mkdir()
        words = ["mount", "-t", "tmpfs", "-o", f"size={DISK_BYTES // len(disks)}", "tmpfs", disk]
        need(subprocess.run(words, check=False).returncode == 0, "can't mount")
        CLEANUP.callback(subprocess.run, ["umount", "-l", disk])
        shutil.copytree(old, disk, dirs_exist_ok=True)
    CLEANUP.callback(command, "cluster", "down", "--dir", cluster)
    up()

    def ok(*words):
        done = command("--store", cluster / "client.toml", *words)
        need(done.returncode == 0, last_line(done))
        return done.stdout

    def kept():
        return sum(day["capture_bytes"] > 0 for day in json.loads(ok("status", "--json"))["usage"])

    for number in range(DAYS):  # Each takes 30 MB on the disks.
        day = str(date(2020, 3, 1) + timedelta(number))
        capture(path := folder / "east/file.pcap", day, 14_000, seed=number, cells=50, snap=1400)
        ok("send", path)
        ok("publish", day)
    need(until(lambda: kept() == DAYS, 90), "the days were not audited")
    for disk in disks:  # A disk is full with 15% left, and a control node's with 18.75%.
        total, _, free = shutil.disk_usage(disk)
        (disk / "filler").write_bytes(bytes(free - int(0.09 * total)))
    say("another program has left 9% free")
    until(lambda: kept() < DAYS, 60)
    time.sleep(5)
    gone, free = DAYS - kept(), sum(shutil.disk_usage(disk).free for disk in disks)
    return gone > 4, "at most four days to lose their captures", f"{gone}, and {free / DISK_BYTES:.0%} free"


run(case)
