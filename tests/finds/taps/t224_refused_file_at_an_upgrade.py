"""T224: after an upgrade, an old refused file makes dumpcap's sent files pass for a gap.

It needs dumpcap and rsync, and shows nothing unless EARLIER_HYPERSUM names the program of release 0.5.0.
With --control, the folder has no refused file.
"""

import os
import subprocess
import time
from pathlib import Path

import lib
from lib import CONTROL, DAY, HEADER, TODAY_S, YESTERDAY_S, main, need, packets, pcap, until


def case(bench):
    if not (earlier := os.environ.get("EARLIER_HYPERSUM")):
        return True, "nothing was tried, since EARLIER_HYPERSUM isn't set"
    present, lib.HYPERSUM = lib.HYPERSUM, Path(earlier)
    bench.cluster("east")
    spool, ring = bench.folder("east"), bench.folder("ring")
    if not CONTROL:
        data = bytearray(pcap(packets(2, 1000, old_s := YESTERDAY_S - 3 * 86400)))
        data[24 + 80 * 500 + 11] ^= 0x40
        spoiled = spool / time.strftime("east_00007_%Y%m%d%H%M%S.pcapng", time.gmtime(old_s))
        spoiled.write_bytes(data)
        os.utime(spoiled, (old_s + 100,) * 2)
    watcher, seconds = bench.watch(spool), iter(range(YESTERDAY_S, TODAY_S))
    command = "dumpcap", "-q", "-i", "-", "-b", "packets:500", "-w", ring / "east.pcapng"
    dumpcap = bench.spawn(command, stdin=subprocess.PIPE, bufsize=0)
    dumpcap.stdin.write(HEADER)

    def capture(*counts, start_s=None):
        for count in counts:
            dumpcap.stdin.write(packets(1, count, start_s or next(seconds)).tobytes())
            time.sleep(1.5)
            subprocess.run(["rsync", "-a", f"{ring}/", spool], check=True)
            time.sleep(1.5)

    capture(700, 500, 500)
    bench.await_packets(1700)
    time.sleep(2)
    watcher.terminate()
    watcher.wait()
    bench.run("cluster", "down", "--dir", "cluster", check=True)
    lib.HYPERSUM = present
    bench.run("cluster", "up", "--dir", "cluster", "--detach", check=True)
    watcher = bench.watch(spool)
    time.sleep(5)
    capture(500, 500, 300)
    capture(200, start_s=TODAY_S + 5)
    need(until(lambda: bench.status()["packets"] == 3000, 30), "not all was sent")
    signed = until(lambda: bench.status()["signed_off"], 15, 0.3)
    said = [line for line in watcher.said().splitlines() if "doesn't sign off" in line]
    return bool(signed), f"{DAY} has all 3000 packets, and is signed off by {signed}. {said[-1:]}"


main(case)
