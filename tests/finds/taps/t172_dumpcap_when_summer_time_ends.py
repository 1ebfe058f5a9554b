"""T172: when local time is set back, dumpcap's unbroken numbers pass for a gap, and the day is held.

It needs dumpcap, which reads yesterday's packets from a pipe, in a zone whose summer time ends meanwhile.
With --control, summer time ends an hour later.
"""

import subprocess
import time

from lib import CONTROL, DAY, HEADER, TODAY_S, YESTERDAY_S, last_line, main, need, packets, until


def case(bench):
    bench.cluster("east")
    spool = bench.folder("east")
    watcher = bench.watch("--remove-sent", spool)
    change = time.gmtime(time.time() + 9 + 3600 * CONTROL)
    zone = f"WIN1SUM0,{(change.tm_yday + 180) % 365}/0,{change.tm_yday - 1}/{time.strftime('%T', change)}"
    command = "dumpcap", "-q", "-i", "-", "-b", "duration:3", "-w", spool / "east.pcapng"
    dumpcap = bench.spawn(command, stdin=subprocess.PIPE, bufsize=0, env={**bench.env, "TZ": zone})
    dumpcap.stdin.write(HEADER)
    for turn in range(80):
        dumpcap.stdin.write(packets(1, 50, YESTERDAY_S + 3600 + turn).tobytes())
        time.sleep(0.2)
    dumpcap.stdin.write(packets(2, 200, TODAY_S).tobytes())
    dumpcap.stdin.close()
    need(dumpcap.wait(30) == 0, f"dumpcap failed: {last_line(dumpcap.said())}")
    bench.await_packets(4000, seconds=60)
    until(lambda: bench.status()["signed_off"] or "doesn't sign off" in watcher.said(), 40, 0.3)
    signed = until(lambda: bench.status()["signed_off"], 5, 0.3)
    need(signed or "doesn't sign off" in watcher.said(), f"no verdict: {last_line(watcher.said())}")
    said = [line for line in watcher.said().splitlines() if "doesn't sign off" in line]
    return bool(signed), f"{DAY} has all 4000 packets, and is signed off by {signed}. {said}"


main(case)
