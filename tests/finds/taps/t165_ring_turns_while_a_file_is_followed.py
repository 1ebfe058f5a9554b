"""A ring drops files during an outage, and the watcher signs the day off without them, in silence.

The real dumpcap keeps three files. The watcher is following one when the cluster stops answering.
`--control` keeps every file, and `--paused` stops the watcher and not the cluster. It needs dumpcap.
"""

import os
import signal
import subprocess
import sys
import time

from lib import CONTROL, DAY, HEADER, TODAY, TODAY_S, YESTERDAY_S, main, need, packets, until


def case(bench):
    bench.cluster("east")
    spool = bench.folder("east")
    ring = () if CONTROL else ("-b", "files:3")
    command = "dumpcap", "-q", "-i", "-", "-P", "-b", "packets:1000", *ring, "-w", spool / "east.pcap"
    dumpcap = bench.spawn(command, stdin=subprocess.PIPE, bufsize=0)
    watcher = bench.watch(spool)

    def capture(count, start_s):
        dumpcap.stdin.write(packets(1, count, start_s).tobytes())
        time.sleep(1)

    dumpcap.stdin.write(HEADER)
    capture(400, YESTERDAY_S + 100)
    bench.await_packets(300)
    stopped = [watcher.pid] if "--paused" in sys.argv else bench.nodes()
    try:
        for pid in stopped:
            os.killpg(os.getpgid(pid), signal.SIGSTOP)
        capture(400, YESTERDAY_S + 200)
        time.sleep(4)  # The watcher's next append now waits for the cluster.
        capture(200, YESTERDAY_S + 300)
        for number in range(5):
            capture(1000, YESTERDAY_S + 400 + number)
        capture(500, TODAY_S + 2)
        need(until(lambda: any("_00007_" in path.name for path in spool.iterdir()), 20), dumpcap.said())
    finally:
        for pid in stopped:
            os.killpg(os.getpgid(pid), signal.SIGCONT)
    bench.await_packets(400, TODAY, 60)
    until(lambda: "signed off" in watcher.said() or "doesn't sign off" in watcher.said(), 20)
    status = bench.status()
    print(watcher.said())
    right = status["packets"] == 6000 or not status["signed_off"]
    return right, f"{DAY} has {status['packets']} of 6000 packets, signed off by {status['signed_off']}"


main(case)
