"""T163: a watcher lets go of a file that is still being written once its name is gone, and signs off.

The spool's disk is mounted late, over the folder in which the writer has begun. With `--moved`, the open file
is moved to an archive instead. `--control` does neither.
"""

import sys
import time

from lib import CONTROL, TODAY_S, YESTERDAY_S, main, own_mounts, packets, pcap, until, write


def case(bench):
    own_mounts()
    bench.cluster("east")
    watcher = bench.watch("--remove-sent", spool := bench.folder("east"))
    with (spool / "a.pcap").open("wb", buffering=0) as live:
        live.write(pcap(packets(1, 500)))
        bench.await_packets(500)
        if "--moved" in sys.argv:
            (spool / "a.pcap").rename(bench.folder("archive") / "a.pcap")
        elif not CONTROL:
            bench.tmpfs("east", "10m")
        time.sleep(5)
        live.write(packets(1, 500, YESTERDAY_S + 4000).tobytes())
    write(spool / "b.pcap", packets(2, 500, TODAY_S))
    until(lambda: bench.status()["version"], 30, 0.5)
    status = bench.status()
    line = f"{status['packets']} of 1000 packets, signed off by {status['signed_off']}: {watcher.said()!r}"
    return status["packets"] == 1000 or not status["signed_off"], line


main(case)
