"""A short copy settles the debt of the whole file, which has gone unsent.

During an outage the folder has a.pcap, and the a.pcap.gz that a killed gzip has left cut short. A cleanup
then removes *.pcap, and the watcher is restarted. `--control` has no such copy.
"""

import gzip
import os
import signal
import time

from lib import CONTROL, DAY, TODAY, TODAY_S, YESTERDAY_S, end, main, packets, until, write


def case(bench):
    bench.cluster("east")
    spool = bench.folder("east")
    write(spool / "0.pcap", packets(3, 200, YESTERDAY_S + 60))
    watcher = bench.watch(spool)
    until(lambda: "0.pcap" in watcher.said(), 30)
    try:
        for pid in bench.nodes():
            os.killpg(os.getpgid(pid), signal.SIGSTOP)
        path = write(spool / "a.pcap", packets(1, 10_000))
        if not CONTROL:
            packed = gzip.compress(path.read_bytes())
            (spool / "a.pcap.gz").write_bytes(packed[: len(packed) // 2])
        time.sleep(5)
        end(watcher)
        path.unlink()
        write(spool / "b.pcap", packets(2, 200, TODAY_S + 2))
    finally:
        for pid in bench.nodes():
            os.killpg(os.getpgid(pid), signal.SIGCONT)
    watcher = bench.watch(spool)
    bench.await_packets(200, TODAY, 60)
    until(lambda: "signed off" in watcher.said() or "doesn't sign off" in watcher.said(), 20)
    status = bench.status()
    print(watcher.said())
    right = status["packets"] == 10_200 or not status["signed_off"]
    return right, f"{DAY} has {status['packets']} of 10200 packets, signed off by {status['signed_off']}"


main(case)
