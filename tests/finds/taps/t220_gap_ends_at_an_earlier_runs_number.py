"""T220: a lost file of dumpcap is missed if it has the last number of the run that the watcher first found.

It needs dumpcap and rsync. With --control, the watcher is there from the first run's file 1.
"""

import subprocess
import time

from lib import CONTROL, DAY, HEADER, TODAY_S, YESTERDAY_S, main, need, packets, until


def case(bench):
    bench.cluster("east")
    spool, ring = bench.folder("east"), bench.folder("ring")
    seconds = iter(range(YESTERDAY_S, TODAY_S))

    def start():
        command = "dumpcap", "-q", "-i", "-", "-b", "packets:500", "-b", "files:2", "-w", ring / "east.pcapng"
        dumpcap = bench.spawn(command, stdin=subprocess.PIPE, bufsize=0)
        dumpcap.stdin.write(HEADER)
        return dumpcap

    def copy(*options):
        subprocess.run(["rsync", "-a", *options, f"{ring}/", spool], check=True)
        time.sleep(1.5)

    def capture(dumpcap, *counts, start_s=None, is_linked=True):
        """Only closed files are copied."""
        for count in counts:
            dumpcap.stdin.write(packets(1, count, start_s or next(seconds)).tobytes())
            time.sleep(1.5)
            if is_linked:
                newest = max(ring.iterdir(), key=lambda path: path.stem.split("_")[::-1])
                copy("--exclude", newest.name)

    watcher = CONTROL and bench.watch(spool)
    capture(old := start(), 700, 500)
    watcher = watcher or bench.watch(spool)
    capture(old, 500)  # Its last file is number 4.
    old.stdin.close()
    old.wait(30)
    copy()
    capture(new := start(), 700, 500, 500)
    capture(new, 500, 300, is_linked=False)  # The ring drops file 4.
    capture(new, 200, start_s=TODAY_S + 5)
    new.stdin.close()
    new.wait(30)
    copy()
    need(len(list(spool.glob("east_00004_*"))) == 1, "the second run's file 4 wasn't lost")
    need(until(lambda: bench.status()["packets"] == 3700, 30), "not all the rest was sent")
    signed = until(lambda: bench.status()["signed_off"], 15, 0.3)
    said = [line for line in watcher.said().splitlines() if "doesn't sign off" in line]
    return not signed, f"{DAY} has 3700 of 4200 packets, and is signed off by {signed}. {said[-1:]}"


main(case)
