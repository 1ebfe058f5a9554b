"""T223: a file that `rsync --append` has holed holds its day for good, if the packets' clock is ahead.

It needs rsync. The packets' times are 37 s ahead of the file's, as with TAI. With --control they agree.
"""

import os
import subprocess

from lib import CONTROL, DAY, TODAY_S, YESTERDAY_S, main, need, packets, until, write


def case(bench):
    bench.cluster("east")
    spool, ring = bench.folder("east"), bench.folder("ring")
    begun_s = YESTERDAY_S + 7200
    rows = packets(1, 2000, begun_s + (0 if CONTROL else 37), step_us=10_000)
    rsync = "rsync", "-a", "--append", f"{ring}/", spool

    os.utime(write(ring / "2.pcap", rows[:1000]), (begun_s + 10,) * 2)
    subprocess.run(rsync, check=True)
    os.utime(write(ring / "2.pcap", rows), (begun_s + 20,) * 2)
    # While this one is copied, the watcher removes the early copy, whose length rsync has noted.
    os.utime(write(ring / "1.pcap", packets(2, 20_000)), (begun_s,) * 2)
    slow = bench.spawn([*rsync, "--bwlimit=100"])
    need(until((spool / "1.pcap").exists, 10), "rsync didn't begin")
    watcher = bench.watch("--remove-sent", spool)
    slow.wait(60)
    need(until((spool / "holed-1-2.pcap").exists, 20), "no file was holed")
    subprocess.run(rsync, check=True)
    write(spool / "3.pcap", packets(3, 1000, TODAY_S))
    bench.await_packets(22_000)
    need(until(lambda: not any(spool.iterdir()), 20), "not all files were removed")
    signed = until(lambda: bench.status()["signed_off"], 15, 0.3)
    said = [line for line in watcher.said().splitlines() if "doesn't sign off" in line]
    return bool(signed), f"{DAY} has all 22000 packets, and is signed off by {signed}. {said[-1:]}"


main(case)
