"""T161: a watcher signs a day off in silence, though files of it that it couldn't send have been deleted.

The cluster is down, and the writer's ring, as of `dumpcap -b files:3`, drops its oldest files.
`--control` has a ring that is large enough.
"""

import time

from lib import CONTROL, TODAY_S, YESTERDAY_S, main, need, packets, until, write

RING = 100 if CONTROL else 3


def case(bench):
    bench.cluster("east")
    watcher = bench.watch("--remove-sent", spool := bench.folder("east"))

    def rotate(number, start_s):
        (spool / f"east_{number - RING:05}.pcap").unlink(missing_ok=True)
        write(spool / f"east_{number:05}.pcap", packets(number, 1000, start_s))

    rotate(1, YESTERDAY_S)
    bench.await_packets(1000)
    bench.run("cluster", "down", "--dir", "cluster", check=True)
    for number in range(2, 7):
        rotate(number, YESTERDAY_S + 300 * number)
        time.sleep(2)
    rotate(7, TODAY_S)
    need(until(lambda: "not acknowledged" in watcher.said(), 60), "the watcher didn't notice the outage")
    bench.run("cluster", "up", "--dir", "cluster", "--detach", check=True)
    until(lambda: bench.status()["version"], 30, 0.5)
    status = bench.status()
    line = f"{status['packets']} of 6000 packets, signed off by {status['signed_off']}: {watcher.said()!r}"
    return status["packets"] == 6000 or not status["signed_off"], line


main(case)
