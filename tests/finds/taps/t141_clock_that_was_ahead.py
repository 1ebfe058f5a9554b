"""T141: a tap whose clock was once in the next day signs off at midnight, before its last file has come.

The tap's clock is ahead while it captures and sends one file, and is then set right. The right time is
shortly before the cluster's last midnight. With --control that file isn't there. It needs faketime.
"""

import time
from pathlib import Path

from lib import CONTROL, TODAY, TODAY_S, end, main, need, packets, until, write

LEAD_S = 20


def case(bench):
    bench.cluster("east")
    spool = bench.folder("east")
    watcher = bench.watch("--remove-sent", spool)
    if not CONTROL:
        wrong = write(spool / "wrong.pcap", packets(2, 200, int(time.time())))
        bench.await_packets(200, TODAY)
        need(until(lambda: not wrong.exists(), 30), "it wasn't removed")
    end(watcher)
    midnight_s = time.time() + LEAD_S
    bench.env["NO_FAKE_STAT"] = bench.env["FAKETIME_DONT_FAKE_MONOTONIC"] = "1"
    bench.env["PYTHONPATH"] = str(Path(__file__).resolve().parents[2] / "faults/skewed")
    write(spool / "a.pcap", packets(1, 500, TODAY_S - 300))
    bench.watch("--remove-sent", spool, before=["faketime", "-m", "-f", f"{TODAY_S - midnight_s:+.0f}"])
    bench.await_packets(500)
    time.sleep(max(0, midnight_s - time.time()))
    until(lambda: bench.status()["version"], 15, 0.5)
    status = bench.status()
    return not status["signed_off"], (
        f"{time.time() - midnight_s:.0f} s after midnight, with the day's last file still to come, it has "
        f"version {status['version']} and is signed off by {status['signed_off']}"
    )


main(case)
