"""T174: two runs of dumpcap that are copied in without their times pass for a gap, and the day is held.

It needs dumpcap, and rsync, which brings the files in the order of their names over a slow link.
With --control, rsync keeps their times.
"""

import subprocess
import time

from lib import CONTROL, DAY, HEADER, TODAY_S, YESTERDAY_S, last_line, main, need, packets, until


def case(bench):
    bench.cluster("east")
    source, spool = bench.folder("source"), bench.folder("east")
    command = "dumpcap", "-q", "-i", "-", "-b", "packets:1000", "-w", source / "east.pcapng"
    for start_s in YESTERDAY_S, TODAY_S:
        data = HEADER + packets(1, 2900, start_s + 5).tobytes()
        need(not subprocess.run(command, input=data, capture_output=True).returncode, "dumpcap failed")
        time.sleep(2)
    watcher = bench.watch("--remove-sent", spool)
    subprocess.run(["rsync", "-rt" if CONTROL else "-r", "--bwlimit=70", f"{source}/", spool], check=True)
    bench.await_packets(2900, seconds=60)
    need(until(lambda: not any(spool.iterdir()), 30), f"files are left: {last_line(watcher.said())}")
    said = [line for line in watcher.said().splitlines() if "doesn't sign off" in line]
    signed = until(lambda: bench.status()["signed_off"], 15, 0.3)
    return bool(signed), f"{DAY} has all 2900 packets, and is signed off by {signed}. {said[-1:]}"


main(case)
