"""O708: `cluster down` doesn't see a killed node whose threads still wait for the disk. It needs root.

In the control, the disk doesn't hang.
"""

import fcntl
import json
import os
import signal
import subprocess
from pathlib import Path

from lib import CLEANUP, CONTROL, HYPERSUM, capture, need, run, said, until


def command(*words):
    return subprocess.run(list(map(str, words)), capture_output=True, text=True, stdin=subprocess.DEVNULL)


def ok(*words):
    need((done := command(*words)).returncode == 0, said(done))


def case(folder):
    cluster, image = folder / "cluster", folder / "disk.img"
    up, down = ([HYPERSUM, "cluster", word, "--dir", cluster] for word in ("up", "down"))
    ok(*up, "--nodes", 1, "--detach")
    ok(*down)
    (disk := cluster / "nodes" / "0").rename(folder / "data")
    disk.mkdir()
    ok("mkfs.ext4", "-q", "-d", folder / "data", image, "900M")
    ok("mount", "-o", "loop", image, disk)
    for words in ["umount", "-l", disk], down, ["fsfreeze", "-u", disk]:
        CLEANUP.callback(command, *words)
    ok(*up, "--detach")
    pid = json.loads((cluster / "cluster.json").read_text())[0]["pid"]
    if not CONTROL:
        ok("fsfreeze", "-f", disk)
    file = capture(folder / "east" / "1.pcap")
    command("timeout", 10, HYPERSUM, "send", file, "--store", cluster / "client.toml")
    os.kill(pid, signal.SIGKILL)
    until(lambda: not Path(f"/proc/{pid}").exists(), 3)
    done = command(*down)
    with (disk / "lock").open("rb") as lock:
        try:
            fcntl.flock(lock, fcntl.LOCK_EX | fcntl.LOCK_NB)
        except BlockingIOError:
            return not done.returncode, "a free folder, or a failure", f"{said(done)} The folder is held."
    return False, "a free folder, or a failure", "a free folder"


run(case)
