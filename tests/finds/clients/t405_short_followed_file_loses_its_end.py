"""T405: an open file of under 100 packets is moved out of the spool, and its last packets are never sent.

In the control, the file has 150 packets before it is moved.
"""

import os
import subprocess

from common import CLEANUP, CONTROL, DAY, HYPERSUM, Cluster, need, pcap, run, until

PACKETS, RECORD_BYTES = 1000, 44


def case(folder):
    cluster, spool, log = Cluster(folder, 3), folder / "east", folder / "watcher.log"
    data = pcap(folder / "made.pcap", [(at, "10.0.0.1", "10.9.0.1") for at in range(PACKETS)]).read_bytes()
    first = 150 if CONTROL else 50
    spool.mkdir()
    words = [HYPERSUM, "send", "--watch", spool, "--store", cluster.dir / "client.toml"]
    with log.open("w") as notes:
        environment = os.environ | {"XDG_STATE_HOME": str(folder / "state")}
        CLEANUP.callback(subprocess.Popen(words, stderr=notes, env=environment).kill)
    with (spool / "a.pcap").open("wb", buffering=0) as file:
        written = file.write(data[: 24 + RECORD_BYTES * first])
        need(until(lambda: cluster.day(DAY).get("packets") == first, 30), "the beginning was not sent")
        (spool / "a.pcap").rename(folder / "a.pcap")
        need(until(lambda: "followed until it is closed" in log.read_text(), 10, 0.05), "it is not followed")
        file.write(data[written:])
    until(lambda: cluster.day(DAY).get("packets") == PACKETS, 12)
    counted = cluster.day(DAY).get("packets")
    return counted != PACKETS, f"{PACKETS:,} packets", counted


run(case)
