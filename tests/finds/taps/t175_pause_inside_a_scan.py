"""T175: a watcher that is paused inside a scan signs a day off without the files that went meanwhile.

It needs tcpdump. A cleanup job keeps the newest two files. The pause begins as the watcher opens
another tap's new files.
With --control, it begins between two scans.
"""

import ctypes
import os
import select
import signal
import subprocess
import time
from pathlib import Path

from lib import CONTROL, DAY, HEADER, TODAY, TODAY_S, YESTERDAY_S, main, need, packets, until, write

IN_OPEN = 0x20


def case(bench):
    bench.cluster("east")
    spool, other = bench.folder("east"), bench.folder("west")
    command = "tcpdump", "-r", "-", "-Z", "root", "-U", "-C", "1", "-w", spool / "east.pcap"
    tcpdump = bench.spawn(command, stdin=subprocess.PIPE, bufsize=0)
    watcher = bench.watch(spool, other)
    tcpdump.stdin.write(HEADER + packets(1, 1000, YESTERDAY_S + 100).tobytes())
    bench.await_packets(1000)
    new = bench.folder("new")
    for number in range(60):
        write(new / f"{number}.pcap", packets(2, 1, TODAY_S + number))
    libc = ctypes.CDLL(None)
    need(
        libc.inotify_add_watch(opens := libc.inotify_init(), bytes(new / "0.pcap"), IN_OPEN) > 0, "no inotify"
    )
    new.rename(other)
    need(select.select([opens], [], [], 30)[0], "the new file wasn't opened")
    if CONTROL:
        time.sleep(2)
        until(lambda: "nanosleep" in Path(f"/proc/{watcher.pid}/wchan").read_text(), 2, 0.001)
    os.kill(watcher.pid, signal.SIGSTOP)
    tcpdump.stdin.write(packets(1, 49_000, YESTERDAY_S + 200).tobytes())
    tcpdump.stdin.write(packets(1, 1000, TODAY_S + 5).tobytes())
    need(until((spool / "east.pcap4").exists, 20), "tcpdump didn't rotate")
    time.sleep(5)
    for old in sorted(spool.iterdir())[:-2]:
        old.unlink()
    os.kill(watcher.pid, signal.SIGCONT)
    bench.await_packets(1000, TODAY, 60)
    until(lambda: "east has signed off" in watcher.said() or "doesn't sign off" in watcher.said(), 20)
    status = bench.status()
    line = f"{DAY} has {status['packets']} of 50000 packets, and is signed off by {status['signed_off']}"
    return not status["signed_off"], line


main(case)
