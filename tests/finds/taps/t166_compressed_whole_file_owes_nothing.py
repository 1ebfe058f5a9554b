"""A whole file that comes compressed after an early copy, and goes unsent, doesn't hold its day.

rsync mirrors a spool with `-z gzip`, so it brings the open a.pcap, and later a.pcap.gz. That is removed
during an outage, in which the watcher is restarted. `--control` doesn't compress. It needs rsync and gzip.
"""

import os
import signal
import subprocess
import time

from lib import CONTROL, DAY, TODAY, TODAY_S, end, main, need, packets, until, write


def case(bench):
    bench.cluster("east")
    source, spool = bench.folder("source"), bench.folder("east")

    def mirror():
        subprocess.run(["rsync", "-a", "--delete", f"{source}/", spool], check=True)

    watcher, whole = bench.watch(spool), packets(1, 1000)
    path = write(source / "a.pcap", whole[:500])
    mirror()
    need(until(lambda: "a.pcap" in watcher.said().replace(".a.pcap", ""), 30), "the early copy wasn't sent")
    bench.await_packets(500)
    try:
        for pid in bench.nodes():
            os.killpg(os.getpgid(pid), signal.SIGSTOP)
        write(path, whole)
        if not CONTROL:
            subprocess.run(["gzip", path], check=True)
        mirror()
        time.sleep(5)
        next(source.iterdir()).unlink()
        write(source / "b.pcap", packets(2, 200, TODAY_S + 2))
        mirror()
        end(watcher)
    finally:
        for pid in bench.nodes():
            os.killpg(os.getpgid(pid), signal.SIGCONT)
    watcher = bench.watch(spool)
    bench.await_packets(200, TODAY, 60)
    until(lambda: "signed off" in watcher.said() or "doesn't sign off" in watcher.said(), 20)
    status = bench.status()
    print(watcher.said())
    right = status["packets"] == 1000 or not status["signed_off"]
    return right, f"{DAY} has {status['packets']} of 1000 packets, signed off by {status['signed_off']}"


main(case)
