"""T173: the files of a dumpcap that is started again stand for an earlier run's lost ones.

It needs dumpcap and rsync, which mirrors a ring and misses one of its files.
With --control, dumpcap's second run ends before it reaches the missing number.
"""

import subprocess
import time

from lib import CONTROL, DAY, HEADER, TODAY_S, YESTERDAY_S, main, need, packets, until


def case(bench):
    bench.cluster("east")
    ring, spool = bench.folder("ring"), bench.folder("east")
    watcher = bench.watch(spool)

    def start():
        command = "dumpcap", "-q", "-i", "-", "-b", "packets:500", "-b", "files:3", "-w", ring / "east.pcapng"
        dumpcap = bench.spawn(command, stdin=subprocess.PIPE, bufsize=0)
        dumpcap.stdin.write(HEADER)
        return dumpcap

    def capture(dumpcap, number, start_s):
        """Fill one file, and return it once the next is open."""
        before = set(ring.glob(f"east_{number + 1:05}_*"))
        dumpcap.stdin.write(packets(number, 500, start_s + number).tobytes())
        need(until(lambda: set(ring.glob(f"east_{number + 1:05}_*")) - before, 20), "dumpcap didn't rotate")
        return max(ring.glob(f"east_{number:05}_*"))

    def mirror(*files):
        subprocess.run(["rsync", "-a", *files, spool], check=True)

    dumpcap = start()
    mirror(capture(dumpcap, 1, YESTERDAY_S))
    bench.await_packets(500)
    files = [capture(dumpcap, number, YESTERDAY_S) for number in (2, 3, 4)]  # The link is down.
    need(until(lambda: not files[0].exists(), 10), "the ring didn't turn")
    mirror(*files[1:])
    mirror(capture(dumpcap, 5, TODAY_S))
    need(until(lambda: "00002, which" in watcher.said(), 30), "the gap wasn't noticed")
    dumpcap.stdin.close()
    dumpcap.wait(30)
    time.sleep(1.1)
    dumpcap = start()
    for number in (1,) if CONTROL else (1, 2):
        mirror(capture(dumpcap, number, TODAY_S + 10))
    signed = until(lambda: bench.status()["signed_off"], 12, 0.3)
    return not signed, f"{DAY} has {bench.status()['packets']} of 2000 packets, and is signed off by {signed}"


main(case)
