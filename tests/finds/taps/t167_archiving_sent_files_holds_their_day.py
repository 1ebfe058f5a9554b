"""After a restart, a sent file that is compressed and then moved to an archive holds its day for good.

`--control` leaves out the restart. It needs gzip.
"""

import subprocess
import time

from lib import CONTROL, DAY, TODAY, TODAY_S, end, main, need, packets, until, write


def case(bench):
    bench.cluster("east")
    spool, archive = bench.folder("east"), bench.folder("archive")
    path = write(spool / "a.pcap", packets(1, 1_500_000))
    watcher = bench.watch(spool)
    need(until(lambda: "a.pcap" in watcher.said(), 60), "the file wasn't sent")
    bench.await_packets(1_500_000)
    if not CONTROL:
        end(watcher)
        watcher = bench.watch(spool)
    time.sleep(2)
    subprocess.run(["gzip", "-9", path], check=True)
    (spool / "a.pcap.gz").rename(archive / "a.pcap.gz")
    write(spool / "b.pcap", packets(2, 200, TODAY_S + 2))
    bench.await_packets(200, TODAY)
    until(lambda: "signed off" in watcher.said() or "doesn't sign off" in watcher.said(), 20)
    status = bench.status()
    print(watcher.said())
    line = f"{DAY} has {status['packets']} of 1500000 packets, signed off by {status['signed_off']}"
    return bool(status["signed_off"]), line


main(case)
