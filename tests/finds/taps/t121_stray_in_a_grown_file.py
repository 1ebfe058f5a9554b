"""T121: a stray packet of the next day brings a sign-off forward if its file grows after midnight.

rsync copies a growing capture to the watcher's folder. The stray is acknowledged before midnight, and the
next copy adds only packets from before midnight. With --control there is no stray. It needs faketime.
"""

import subprocess
import time
from pathlib import Path

from lib import CONTROL, TODAY_S, main, need, packets, until, write

LEAD_S = 25


def case(bench):
    bench.cluster("east")
    source, spool, rows = bench.folder("source"), bench.folder("east"), packets(1, 3000, TODAY_S - 100)
    parts = [rows[:500], packets(2, 1, TODAY_S - 100 if CONTROL else TODAY_S + 7200)]

    def copy(count):
        write(source / "a.pcap", *parts, rows[500:count])
        subprocess.run(["rsync", "-a", f"{source}/", spool], check=True)

    copy(1000)
    midnight_s = time.time() + LEAD_S
    bench.env["NO_FAKE_STAT"] = bench.env["FAKETIME_DONT_FAKE_MONOTONIC"] = "1"
    bench.env["PYTHONPATH"] = str(Path(__file__).resolve().parents[2] / "faults/skewed")
    watcher = bench.watch(spool, before=["faketime", "-m", "-f", f"{TODAY_S - midnight_s:+.0f}"])
    need(until(lambda: "a.pcap" in watcher.said(), LEAD_S), f"nothing was sent: {watcher.said()}")
    need(time.time() < midnight_s - 1, "the first copy was sent too late")
    time.sleep(midnight_s + 2 - time.time())
    need(not bench.status()["signed_off"], "it was signed off before the file grew")
    copy(2000)
    bench.await_packets(2000)
    until(lambda: bench.status()["version"], 15, 0.5)
    status = bench.status()
    return not status["signed_off"], (
        f"with {status['packets']} packets, and 1,000 still to be copied, the day has version "
        f"{status['version']} and is signed off by {status['signed_off']}"
    )


main(case)
