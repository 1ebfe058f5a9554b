"""T162: an append for which no room is made keeps a watcher from signing any tap off.

`--control` closes the file that doesn't fit, so that it is sent whole.
"""

import os
import time

import numpy as np
from lib import CONTROL, HEADER, TODAY_S, main, need, packets, until, write


def case(bench):
    up = "cluster", "up", "--dir", "cluster", "--nodes", 1, "--set", f"disk_bytes={2**23}", "--detach"
    bench.stack.callback(bench.run, "cluster", "down", "--dir", "cluster")
    bench.run(*up, check=True)
    bench.env["HYPERSUM_STORE"] = f"{bench.dir}/cluster/client.toml"
    bench.run("tap", "add", "east", check=True)
    write(bench.dir / "spool/east/a.pcap", packets(1, 500))
    watcher = bench.watch(bench.dir / "spool")
    bench.await_packets(500)
    rows = packets(2, 10_000, TODAY_S, size=1200)
    rows[:, 60:] = np.frombuffer(os.urandom(rows[:, 60:].size), np.uint8).reshape(len(rows), -1)
    with (bench.folder("spool/west") / "b.pcap").open("wb", buffering=0) as live:
        live.write(HEADER + rows.tobytes())
        if CONTROL:
            live.close()
        need(until(lambda: "too full" in watcher.said(), 40), f"it fits: {watcher.said()}")
        time.sleep(1)
        write(bench.dir / "c.pcap", packets(3, 500, TODAY_S)).rename(bench.dir / "spool/east/c.pcap")
        signed = until(lambda: bench.status()["signed_off"], 30, 0.5)
        return bool(signed), f"signed off by {signed} after 30 s. It said: {watcher.said()!r}"


main(case)
