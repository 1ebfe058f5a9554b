"""T176: a file that gets its first packets inside a scan, and is compressed before the next, holds its day.

It needs tcpdump, which runs without -U. A pause puts its flush inside the scan, and an outage delays
the next scan. With --control, the flush comes before the scan.
"""

import ctypes
import os
import select
import signal
import subprocess
import time

from lib import CONTROL, DAY, HEADER, TODAY_S, YESTERDAY_S, main, need, packets, until, write

IN_OPEN = 0x20


def case(bench):
    bench.cluster("east")
    spool, new = bench.folder("east"), bench.folder("new")
    watcher = bench.watch(spool)
    for number in range(60):
        write(new / f"{number:02}.pcap", packets(2, 1, TODAY_S + 5 + number))
    tcpdump = bench.spawn(
        ["tcpdump", "-r", "-", "-Z", "root", "-w", new / "z.pcap"], stdin=subprocess.PIPE, bufsize=0
    )
    tcpdump.stdin.write(HEADER + packets(1, 20, YESTERDAY_S + 100).tobytes())
    need(until((new / "z.pcap").exists, 20), "tcpdump didn't start")

    def flush():
        tcpdump.stdin.close()
        tcpdump.wait(20)

    if CONTROL:
        flush()
    libc = ctypes.CDLL(None)
    need(libc.inotify_add_watch(opens := libc.inotify_init(), bytes(new / "02.pcap"), IN_OPEN) > 0, "inotify")
    new.rename(spool)
    need(select.select([opens], [], [], 30)[0], "the new files weren't opened")
    os.kill(watcher.pid, signal.SIGSTOP)
    flush()
    try:
        for pid in bench.nodes():
            os.killpg(os.getpgid(pid), signal.SIGSTOP)
        time.sleep(1.5)
        os.kill(watcher.pid, signal.SIGCONT)
        time.sleep(2)
        subprocess.run(["gzip", spool / "z.pcap"], check=True)
    finally:
        for pid in bench.nodes():
            os.killpg(os.getpgid(pid), signal.SIGCONT)
    bench.await_packets(20, seconds=60)
    until(lambda: "has signed off" in watcher.said() or "doesn't sign off" in watcher.said(), 30)
    signed = until(lambda: bench.status()["signed_off"], 5, 0.3)
    said = [line for line in watcher.said().splitlines() if "doesn't sign off" in line]
    need(signed or said, "the watcher gave no verdict")
    return bool(signed), f"{DAY} has all 20 packets, and is signed off by {signed}. {said}"


main(case)
