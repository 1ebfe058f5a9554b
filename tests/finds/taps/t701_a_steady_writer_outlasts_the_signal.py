"""`send -` gets SIGTERM, and its pipe's writer goes on with a packet every 20 ms.

In the control it goes on with two packets a second.
"""

import os
import subprocess
import time

from common import CLEANUP, CONTROL, DAY, DAY_S, HEADER, HYPERSUM, need, packets, run, site, until

WAIT_S = 30


def case(folder):
    cluster, spool = site(folder), folder / "tmp"
    spool.mkdir()
    words = [HYPERSUM, "send", "-", "--tap", "east", "--store", cluster.dir / "client.toml"]
    sender = subprocess.Popen(
        words, stdin=subprocess.PIPE, bufsize=0, env=os.environ | {"TMPDIR": str(spool)}
    )
    CLEANUP.callback(sender.kill)
    sender.stdin.write(HEADER + packets(1, 1000, DAY_S))
    need(until(lambda: any(path.stat().st_size for path in spool.iterdir()), 60, 0.05), "nothing was read")
    sender.terminate()
    began_s = time.monotonic()
    try:
        while (now_s := time.monotonic() - began_s) < WAIT_S:
            sender.stdin.write(packets(2, 1, DAY_S + 1000 + now_s))
            time.sleep(0.5 if CONTROL else 0.02)
    except BrokenPipeError:
        pass
    is_reading, counted = sender.poll() is None and now_s >= WAIT_S, cluster.day(DAY).get("packets", 0)
    came = f"{'no' if is_reading else 'an'} end after {now_s:.0f} s, with {counted:,} packets acknowledged"
    return is_reading, "an end soon after three seconds", came


run(case)
